//! Counts SQLite's instructions for each class of query, and checks the rows that the rewrites must not evaluate.

use rusqlite::StatementStatus;
use tenure_sql::Optimizations;

use crate::database::Database;

const SCHEMA: &str = "
    CREATE TABLE author (id int PRIMARY KEY, name text NOT NULL, region int NOT NULL, code text, rate numeric);
    CREATE TABLE post (id int PRIMARY KEY, author_id int NOT NULL, topic int NOT NULL, at int NOT NULL, signature text, score int);
    INSERT INTO author SELECT n, 'Name' || n, n % 3, n::text, n / 2.0 FROM generate_series(1, 1000) n;
    INSERT INTO post SELECT n, 1 + n * 7 % 1000, n % 2500, n, 'name' || n % 1500, n % 9 FROM generate_series(1, 10000) n;
    CREATE UNIQUE INDEX ON author (name); CREATE INDEX ON author (region);
    CREATE INDEX ON author (rate); CREATE INDEX ON author (lower(code));
    CREATE INDEX ON post (author_id, at); CREATE INDEX ON post (topic); CREATE INDEX ON post (at);
    CREATE FUNCTION is_by(author_id int, id int) RETURNS boolean LANGUAGE sql STRICT AS 'SELECT author_id = id';
    CREATE VIEW totals AS SELECT author_id, sum(score) AS total FROM post GROUP BY 1; ANALYZE";
const TOTALS: &str = "SELECT author_id, sum(score) AS total FROM post GROUP BY 1";

fn count_instructions(database: &Database, sql: &str) -> i32 {
    let translation = database.translate(sql, &[]).unwrap();
    let mut statement = database
        .connection
        .prepare(&translation.statements[0])
        .unwrap();
    statement
        .query_map([], |_| Ok(()))
        .unwrap()
        .for_each(Result::unwrap);
    statement.get_status(StatementStatus::VmStep)
}

#[test]
fn each_optimization_bounds_the_work_of_its_queries() {
    const FEW_ROWS: i32 = 3000;
    const ALL_ROWS: i32 = 600_000;
    let database = Database::with_statistics(SCHEMA);
    #[rustfmt::skip]
    let cases = [
        (Optimizations::SEMI_JOINS, FEW_ROWS, "SELECT * FROM author a WHERE EXISTS (SELECT 1 FROM post WHERE author_id = a.id AND topic = 7)"),
        (Optimizations::SEMI_JOINS, FEW_ROWS, "SELECT * FROM author a WHERE EXISTS (SELECT 1 FROM post WHERE a.id = author_id AND topic = 7 LIMIT 1)"),
        (Optimizations::SEMI_JOINS, FEW_ROWS, "SELECT * FROM author WHERE id = 5 AND id IN (SELECT author_id FROM post WHERE score > 0)"),
        (Optimizations::SEMI_JOINS, FEW_ROWS, "SELECT * FROM author WHERE name = 'Name5' AND id NOT IN (SELECT author_id FROM post WHERE score > 0)"),
        (Optimizations::SEMI_JOINS, FEW_ROWS, "SELECT * FROM author WHERE id IN (SELECT author_id FROM post) ORDER BY name LIMIT 5"),
        (Optimizations::SEMI_JOINS, FEW_ROWS, "UPDATE author a SET code = code WHERE EXISTS (SELECT 1 FROM post WHERE author_id = a.id AND topic = 7)"),
        (Optimizations::CORRELATED_INDEXES, ALL_ROWS, "SELECT (SELECT count(*) FROM post WHERE signature = a.code) FROM author a"),
        (Optimizations::CORRELATED_INDEXES, ALL_ROWS, "SELECT * FROM author a WHERE NOT EXISTS (SELECT 1 FROM post WHERE signature = a.code AND score <> a.region)"),
        (Optimizations::EXPRESSION_KEYS, ALL_ROWS, "SELECT * FROM author JOIN post ON upper(name) = upper(signature)"),
        (Optimizations::EXPRESSION_KEYS, ALL_ROWS, "SELECT * FROM author a LEFT JOIN post p ON p.at + 1 = a.id"),
        (Optimizations::RIGHT_JOIN_INDEXES, ALL_ROWS, "SELECT * FROM author FULL JOIN post ON signature = code"),
        (Optimizations::IMPLIED_CONDITIONS, ALL_ROWS, "SELECT * FROM author, post WHERE code = signature AND score = 1 OR signature = code AND region = 2"),
        (Optimizations::SUBQUERY_KEYS, FEW_ROWS, &format!("SELECT * FROM author a LEFT JOIN ({TOTALS}) s ON s.author_id = a.id WHERE a.id IN (5, 6)")),
        (Optimizations::SUBQUERY_KEYS, FEW_ROWS, &format!("WITH s AS ({TOTALS}) SELECT * FROM author a JOIN s ON s.author_id = a.id WHERE name = 'Name5'")),
        (Optimizations::SUBQUERY_KEYS, FEW_ROWS, &format!("SELECT * FROM author a LEFT JOIN ({TOTALS}) s ON s.author_id = a.id ORDER BY name LIMIT 5")),
        (Optimizations::SUBQUERY_KEYS, FEW_ROWS, "SELECT * FROM author a LEFT JOIN (SELECT DISTINCT ON (author_id) * FROM post ORDER BY author_id, at DESC) s ON s.author_id = a.id ORDER BY a.id LIMIT 3"),
        (Optimizations::SUBQUERY_KEYS, FEW_ROWS, "SELECT * FROM author a LEFT JOIN totals s ON s.author_id = a.id WHERE a.id IN (5, 6)"),
        (Optimizations::SUBQUERY_KEYS, FEW_ROWS, "SELECT * FROM author WHERE id = 5 AND id IN (SELECT author_id FROM post GROUP BY 1 HAVING count(*) > 2)"),
        (Optimizations::SEMI_JOINS, FEW_ROWS, "SELECT * FROM author a WHERE EXISTS (SELECT 1 FROM post WHERE author_id = a.id AND topic = 7 AND score * 2 <> region)"),
        (Optimizations::SEMI_JOINS, FEW_ROWS, "WITH p AS (SELECT * FROM post WHERE topic = 7) SELECT * FROM author a WHERE EXISTS (SELECT 1 FROM p WHERE author_id = a.id)"),
        (Optimizations::SEMI_JOINS, FEW_ROWS, "SELECT * FROM post p WHERE EXISTS (SELECT 1 FROM author a WHERE a.id = p.author_id AND EXISTS (SELECT 1 FROM post WHERE author_id = a.id AND at = 7))"),
        (Optimizations::OUTER_JOINS, FEW_ROWS, "SELECT * FROM post RIGHT JOIN author a ON a.id = author_id WHERE a.id = 5"),
        (Optimizations::OUTER_JOINS, FEW_ROWS, "SELECT * FROM author a LEFT JOIN (post p JOIN post q ON q.topic = p.topic) ON p.author_id = a.id WHERE name = 'Name5'"),
        (Optimizations::OUTER_JOINS, FEW_ROWS, "SELECT * FROM author a LEFT JOIN (SELECT p.author_id, q.id FROM post q JOIN post p ON q.topic = p.topic) s ON s.author_id = a.id ORDER BY a.id LIMIT 3"),
        (Optimizations::EXPRESSION_KEYS, FEW_ROWS, "SELECT * FROM post JOIN author ON lower(code) = signature WHERE at < 5"),
        (Optimizations::LOOKUP_COSTS, ALL_ROWS, "SELECT * FROM author a LEFT JOIN author b ON b.code = a.code AND b.region = 1"),
        (Optimizations::COLLATED_DISJUNCTIONS, FEW_ROWS, "SELECT * FROM author WHERE name = 'Name5' OR rate = 7.5"),
        (Optimizations::LIMITED_PLANS, FEW_ROWS, "SELECT * FROM post p JOIN author a ON a.id = author_id WHERE region = 1 ORDER BY at DESC LIMIT 5"),
        (Optimizations::FIRST_ROWS, FEW_ROWS, "SELECT DISTINCT ON (author_id) * FROM post ORDER BY author_id, at DESC LIMIT 5"),
        (Optimizations::EXTREMES, FEW_ROWS, "SELECT max(at) - min(at), max(id) FROM post"),
        (Optimizations::HASHED_GROUPS, 100_000, "SELECT score, count(*) FROM post GROUP BY 1"),
    ];
    let failures = Vec::from_iter(cases.into_iter().filter_map(|(switch, max_count, sql)| {
        let counts = [Optimizations::ALL, Optimizations::ALL.without(switch)].map(|set| {
            database.optimizations.set(set);
            count_instructions(&database, sql)
        });
        (counts[0] > max_count || counts[1] <= max_count)
            .then(|| format!("{counts:?} with and without {switch:?}: {sql}"))
    }));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    database.optimizations.set(Optimizations::ALL);
    assert!(
        count_instructions(&database, "SELECT * FROM post WHERE is_by(author_id, 5)") < FEW_ROWS
    );
}

#[test]
fn no_rewrite_evaluates_an_expression_for_a_row_that_a_condition_has_rejected() {
    let database = Database::with_statistics(
        "CREATE TABLE owner (id int PRIMARY KEY, size int NOT NULL); INSERT INTO owner SELECT n, n FROM generate_series(1, 300) n;
         CREATE TABLE setting (owner_id int NOT NULL, value text NOT NULL); CREATE INDEX ON setting (owner_id);
         INSERT INTO setting SELECT n, CASE WHEN n <= 300 THEN n::text ELSE 'none' END FROM generate_series(1, 600) n; ANALYZE",
    );
    for (sql, expected) in [
        (
            "FROM owner o WHERE EXISTS (SELECT 1 FROM setting WHERE owner_id = o.id AND value::int = 7)",
            "1",
        ),
        (
            "FROM owner o WHERE NOT EXISTS (SELECT 1 FROM setting WHERE owner_id = o.id AND value::int = o.size)",
            "0",
        ),
        (
            "FROM owner o LEFT JOIN setting s ON s.owner_id + 0 <= o.id AND s.value::int = o.size",
            "300",
        ),
        (
            "FROM owner o LEFT JOIN setting s ON s.owner_id + 0 = o.id AND s.value::int = 1 OR s.owner_id + 0 = o.size AND s.value::int = 2",
            "300",
        ),
    ] {
        for set in [
            Optimizations::NONE,
            Optimizations::ALL,
            Optimizations::ALL | Optimizations::FORCE_SECOND_FORMS,
        ] {
            database.optimizations.set(set);
            let result = database.run_script(&format!("SELECT count(*) {sql}"));
            assert_eq!(
                result.map(|it| it.rows).as_deref(),
                Ok(expected),
                "{set:?}: {sql}"
            );
        }
    }
}

#[test]
fn a_statement_with_a_volatile_call_or_a_locking_clause_keeps_its_text() {
    let database = Database::with_statistics(SCHEMA);
    let query = "SELECT id FROM author a WHERE EXISTS (SELECT 1 FROM post WHERE author_id = a.id)";
    for (suffix, is_rewritten) in [
        ("", true),
        (" AND random() < 2", false),
        (" FOR UPDATE", false),
    ] {
        let [before, after] = [Optimizations::NONE, Optimizations::ALL].map(|set| {
            database.optimizations.set(set);
            database
                .translate(&format!("{query}{suffix}"), &[])
                .unwrap()
                .statements
        });
        assert_eq!(before != after, is_rewritten, "{suffix}");
    }
}

#[test]
fn large_statements_compile_and_their_text_grows_in_proportion() {
    let database = Database::with_statistics(SCHEMA);
    let joins = String::from_iter(
        (1..60).map(|it| format!(" JOIN author a{it} ON lower(a{it}.code) = a{}.name", it - 1)),
    );
    let probe = "EXISTS (SELECT 1 FROM post WHERE author_id = a0.id AND topic = 7)";
    let nested = (0..30).rfold("true".to_owned(), |inner, it| {
        format!(
            "EXISTS (SELECT 1 FROM author a{} WHERE a{0}.id = a{it}.region AND {inner})",
            it + 1
        )
    });
    for sql in [
        format!(
            "SELECT 1 FROM author a0{joins} WHERE {} ORDER BY a0.name LIMIT 1",
            [probe; 4].join(" AND ")
        ),
        format!(
            "SELECT 1 FROM author a0 WHERE {}",
            [probe; 300].join(" AND ")
        ),
        format!("SELECT 1 FROM author a0 WHERE {nested}"),
    ] {
        let text = database.translate(&sql, &[]).unwrap().statements.remove(0);
        assert!(
            text.len() < 4 * sql.len() + 50_000,
            "{} bytes became {}",
            sql.len(),
            text.len()
        );
        database.connection.prepare(&text).unwrap();
    }
}

/// A deferred seek overwrites the B-tree pointer of an ephemeral table, which a second opening of it then follows.
#[test]
fn a_full_join_defers_no_seek_in_a_subquery() {
    let database = Database::with_statistics(SCHEMA);
    let sql = "SELECT sum(n) FROM author a FULL JOIN (SELECT at, count(*) AS n FROM post GROUP BY at) p ON p.at = a.id";
    let opcodes = super::describe_program(&database, sql, Optimizations::ALL);
    let has_opcode = |name: &str| opcodes.iter().any(|it| it == name);
    assert!(
        has_opcode("OpenAutoindex") && !has_opcode("DeferredSeek"),
        "{opcodes:?}"
    );
    assert_eq!(database.run_script(sql).unwrap().rows, "10000");
}
