//! Statements that share a plan because they differ only in their literals.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tenure_protocol::SqlState;

use crate::support::*;

const COLUMNS: [&str; 11] = [
    "n", "r", "t", "b", "flag", "moment", "day", "uid", "doc", "price", "other",
];
const SCHEMA: &str = "CREATE TABLE t(id INTEGER PRIMARY KEY, n BIGINT, r REAL, t TEXT COLLATE NOCASE, \
     b bytea, flag boolean, moment timestamptz, day date, uid uuid, doc jsonb, price numeric(8, 2), other);; \
     CREATE INDEX t_n ON t(n);; CREATE VIEW v AS SELECT * FROM t";
/// Each statement draws its literals from one list, so that many have the same template.
const LITERALS: [&[&str]; 3] = [
    &[
        "0",
        "1",
        "2",
        "7",
        "-7",
        "- 7",
        "007",
        "0x7",
        "1_0",
        "9223372036854775807",
        "-9223372036854775808",
        "9223372036854775808",
    ],
    &[
        "0.1",
        "7.0",
        "-0.0",
        "7.",
        ".5",
        "1e2",
        "123456.789012345678",
        "3500000000000000.2500001",
    ],
    &[
        "''",
        "'7'",
        "'07'",
        "' 7'",
        "'7.0'",
        "'1e999'",
        "'a'",
        "'A'",
        "'it''s'",
        "'true'",
        "'\\x00ff'",
        "'\\xz'",
        "'2024-05-06'",
        "'2024-05-06 00:00:00'",
        "'2024-05-06T07:08:09+02'",
        "'{\"k\": 7}'",
        "'k'",
        "'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11'",
        "'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'",
    ],
];
/// `@` is a column, and each `#` a literal.
const STATEMENTS: &[&str] = &[
    "INSERT INTO t(@) VALUES (#) RETURNING @, typeof(@)",
    "INSERT INTO t(@, other) VALUES (#, #), (#, NULL)",
    "INSERT INTO t(id, @) VALUES (2, #) ON CONFLICT (id) DO UPDATE SET @ = # WHERE t.@ <> #",
    "SELECT id FROM t WHERE @ = #",
    "UPDATE t SET @ = #::timestamp(0) WHERE id = 5 OR uid = #::uuid RETURNING quote(@)",
    "INSERT INTO t(@) VALUES (#::date) RETURNING quote(@)",
    "SELECT count(*) FROM v WHERE v.@ >= # AND NOT (@ < # OR id = 3)",
    "SELECT id FROM t WHERE @ IN (#, #) OR @ BETWEEN # AND # ORDER BY 1 DESC LIMIT 5",
    "SELECT #, @ = #, (SELECT 1 WHERE @ = #) FROM t WHERE id = 2",
    "SELECT * FROM (SELECT @ = # FROM t WHERE id = 2) WHERE 5 = 5",
    "SELECT id FROM t WHERE doc ->> 'k' = # OR doc ->> t = # OR @ = #::text",
    "SELECT id FROM t WHERE @ LIKE # OR @ = # || # OR @ = # COLLATE BINARY",
    "SELECT other FROM t WHERE id = 2 UNION ALL VALUES (#)",
    "UPDATE t SET @ = #, other = other + # WHERE id = 3 RETURNING quote(@), quote(other)",
    "UPDATE t SET @ = @ - # WHERE id = 4 RETURNING quote(@)",
    "UPDATE t SET @ = coalesce(#, @, #), other = other * # WHERE id = 6 RETURNING quote(@)",
    "INSERT INTO t(@, other) VALUES (greatest(#, #), lower(#)) RETURNING quote(@)",
    "SELECT id FROM t WHERE lower(@) = upper(#) OR upper(@) IN (#, #) OR @ ILIKE #",
    "SELECT id FROM t WHERE coalesce(@, #) >= least(#, @)",
    "SELECT count(v.id) FROM t LEFT JOIN v ON v.@ = # AND v.id = t.id JOIN t u ON u.id = 2",
    "WITH w AS (SELECT id FROM t WHERE @ < #) SELECT 1 FROM w WHERE id IN (SELECT id FROM v WHERE @ <> #)",
    "DELETE FROM t WHERE @ = # AND id > 40",
    "SELECT quote(@), quote(other) FROM t",
];

#[tokio::test]
async fn shared_plans_give_the_replies_of_separate_ones() {
    let fixtures = [Fixture::create(SCHEMA).await, Fixture::create(SCHEMA).await];
    let [[mut client], [mut oracle]] = fixtures.each_ref().map(Fixture::connect);
    let mut random = SmallRng::seed_from_u64(1);
    let mut comment_count = 0;
    for column in COLUMNS {
        for (statement, literals) in STATEMENTS
            .iter()
            .flat_map(|sql| LITERALS.map(|it| (sql, it)))
        {
            for _ in 0..2 * literals.len() {
                let mut sql = statement.replace('@', column);
                while sql.contains('#') {
                    sql = sql.replacen('#', literals.choose(&mut random).unwrap(), 1);
                }
                // A comment is part of the template, so the oracle never sees one twice.
                comment_count += 1;
                let unique_sql = format!("/* {comment_count} */ {sql}");
                let create_steps = match random.random_ratio(1, 8) {
                    true => |sql: &str| vec![create_describe_step(sql)],
                    false => parse_steps,
                };
                let expected = oracle.send_steps(create_steps(&unique_sql)).await.reply;
                let reply = client.send_steps(create_steps(&sql)).await.reply;
                assert_eq!(reply, expected, "{sql}");
            }
        }
        for client in [&mut client, &mut oracle] {
            client.query("DELETE FROM t WHERE id > 20").await;
        }
    }
}

/// Returns how many of 20 statements, each with another number for `#`, got a plan of their own.
async fn count_separate_plans(schema: &str, statement: &str) -> usize {
    let fixture = Fixture::create(schema).await;
    let [mut client] = fixture.connect();
    fixture.database.release_memory();
    for number in 10..30 {
        (client.query(&statement.replace('#', &number.to_string()))).await;
    }
    fixture.database.list_hot_statements(100).len()
}

#[tokio::test]
async fn only_the_first_two_statements_are_compiled() {
    for statement in [
        "SELECT * FROM t WHERE id = #",
        "SELECT * FROM v WHERE v.t = 'a#' AND (n IN (#, 5) OR r BETWEEN 0.# AND #.5) LIMIT 3",
        "UPDATE t SET n = n + -#, moment = '20#-01-01T00:00:00Z' WHERE id = #",
        "INSERT INTO t(n, r, t, moment) VALUES (#, '#', 'a', now()), (-#, #.5, 'b#', NULL)",
        "DELETE FROM t WHERE n < #",
        "INSERT INTO t(day, b) VALUES ('20#-01-01'::date, '\\x#'::bytea)",
    ] {
        assert_eq!(
            count_separate_plans(SCHEMA, statement).await,
            if statement.contains("WHERE") { 1 } else { 2 },
            "{statement}"
        );
    }
}

#[tokio::test]
async fn conditions_keep_their_literals_where_those_can_select_an_index() {
    for change in [
        "CREATE INDEX partial ON t(r) WHERE n = 20",
        "CREATE INDEX computed ON t(n + 20)",
    ] {
        let schema = format!("{SCHEMA};; CREATE TABLE plain(n);; {change}");
        for (statement, expected_count) in [
            ("SELECT * FROM \"t\" WHERE n = #", 20),
            ("SELECT * FROM v WHERE n = #", 20),
            ("SELECT * FROM plain WHERE n = #", 1),
            ("INSERT INTO t(n) VALUES (#)", 2),
        ] {
            let count = count_separate_plans(&schema, statement).await;
            assert_eq!(count, expected_count, "{change}: {statement}");
        }
    }
}

#[tokio::test]
async fn plan_is_not_shared_if_its_column_types_could_not_be_read() {
    // The schema takes more pages than the cache holds, so each lookup of a table has a miss.
    let padding = "x".repeat(3000);
    let mut schema: String = (0..100)
        .map(|index| format!("CREATE TABLE other{index}(n DEFAULT '{padding}');; "))
        .collect();
    schema.push_str("CREATE TABLE t(moment timestamptz, data bytea)");
    let fixture = Fixture::create(&schema).await.reopen(8);
    let [mut client] = fixture.connect();
    client.query("SELECT * FROM other0").await;
    let sql = "INSERT INTO t(moment, data) VALUES ('2024-05-06T07:00+02', '\\x00ff')";
    fixture.storage.do_fetches_fail.set(true);
    for _ in 0..2 {
        client.expect_error(sql, SqlState::IO_ERROR).await;
    }
    fixture.storage.do_fetches_fail.set(false);
    client.query(sql).await;
    let rows = client
        .query("SELECT quote(moment), quote(data) FROM t")
        .await;
    assert_eq!(rows, ["'2024-05-06 05:00:00'|X'00FF'"]);
}
