//! Writes and searches in which SQLite's own rules would store, find or remove another value.

use crate::database::{Database, check_cases};
use crate::definitions::{check_steps, get_outcome};

#[test]
fn a_json_number_does_not_match_a_boolean() {
    check_steps(
        "",
        &[
            (
                r#"CREATE TABLE t (id int, doc); INSERT INTO t VALUES (1, '{"k": 1}'), (2, '{"k": true}'), (3, '{"k": "true"}'), (4, '{}')"#,
                "",
            ),
            ("SELECT id FROM t WHERE doc ->> 'k' = '1'", "1"),
            ("SELECT id FROM t WHERE doc ->> 'k' = 'true'", "2; 3"),
            ("SELECT id FROM t WHERE doc ->> 'k' <> 'true'", "1"),
            (
                "SELECT id FROM t WHERE doc ->> 'k' NOT IN ('1', 'false')",
                "2; 3",
            ),
            (
                "SELECT id FROM t WHERE doc ->> 'k' NOT IN ('true', NULL)",
                "",
            ),
            ("SELECT id FROM t WHERE doc ->> 'k' IN (1, 'x')", "1; 2"),
        ],
    );
}

#[test]
fn a_legacy_column_refuses_a_number_that_it_would_change() {
    let schema = "CREATE TABLE t (n integer, j json, b jsonb); CREATE TABLE e (j text); INSERT INTO t (n) VALUES (253402300799);
        CREATE VIEW v AS SELECT n, n * 1000000000 AS large FROM t";
    check_steps(
        schema,
        &[
            ("INSERT INTO t (n) SELECT large FROM v", "22003"),
            ("UPDATE t SET n = (SELECT large FROM v)", "22003"),
            ("UPDATE t SET j = '12345678901234567890123'", "22003"),
            ("INSERT INTO t (b) SELECT '1e400'::jsonb", "22003"),
            (
                "UPDATE t SET n = (SELECT n FROM v), j = '19.90', b = '[1e400]' RETURNING n, j",
                "253402300799|19.9",
            ),
            (
                "CREATE TRIGGER g AFTER INSERT ON e BEGIN UPDATE t SET j = new.j::json; END",
                "",
            ),
            ("INSERT INTO e VALUES ('12345678901234567890123')", "22003"),
            ("INSERT INTO e VALUES ('1e400')", "22003"),
            (
                "INSERT INTO e VALUES ('{}'), (NULL), ('1.50'); SELECT j FROM t",
                "1.5",
            ),
        ],
    );
}

#[test]
fn restrict_applies_before_another_keys_action() {
    check_steps("PRAGMA foreign_keys = ON", &[
        ("CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p VALUES (1), (2), (3);
          CREATE TABLE c (a int REFERENCES p ON DELETE RESTRICT, b int REFERENCES p ON DELETE CASCADE);
          INSERT INTO c VALUES (1, 1), (NULL, 2)", ""),
        ("DELETE FROM p WHERE id = 1", "23503"),
        ("DELETE FROM p", "23503"),
        ("DELETE FROM p AS q WHERE q.id > 1 RETURNING id", "2; 3"),
        ("TABLE c", "1|1"),
    ]);
}

#[test]
fn restrict_applies_to_cascades_triggers_and_updates() {
    let schema = "CREATE TABLE g (id int PRIMARY KEY); CREATE TABLE p (id int PRIMARY KEY REFERENCES g ON DELETE CASCADE ON UPDATE CASCADE);
        CREATE TABLE c (a int REFERENCES p ON DELETE RESTRICT ON UPDATE RESTRICT, b int REFERENCES p ON DELETE CASCADE,
            FOREIGN KEY (a) REFERENCES p ON UPDATE CASCADE);
        INSERT INTO g VALUES (1), (2); INSERT INTO p VALUES (1), (2); INSERT INTO c VALUES (1, 1), (NULL, 2);
        CREATE TABLE e (id int); CREATE TRIGGER purge AFTER INSERT ON e BEGIN DELETE FROM p WHERE id = new.id; END";
    check_steps(
        "PRAGMA foreign_keys = ON",
        &[
            (schema, ""),
            ("DELETE FROM g", "23503"),
            ("INSERT INTO e VALUES (1)", "23503"),
            ("UPDATE g SET id = 3 WHERE id = 1", "23503"),
            ("DELETE FROM g WHERE id = 2; TABLE c", "1|1"),
        ],
    );
}

/// Each row has the same two values, in forms that Tenure 0.1.0 could store.
const OTHER_FORMS: &str =
    "CREATE TABLE t (at timestamp UNIQUE, b bytea); INSERT INTO t VALUES ('2024-05-06', 'abc'),
    ('2024-05-06 00:00:00.000', x'616263'), ('2024-05-06 00:00:00.000000', 'abc');
    CREATE TABLE iso (at timestamptz); INSERT INTO iso VALUES ('2024-05-06T07:08:09.500Z')";

#[test]
fn a_legacy_value_in_another_form_is_found_by_its_value() {
    for (condition, expected) in [
        (
            "at = '2024-05-06 00:00:00' AND at = date('2024-05-06') AND b = 'abc'",
            "3",
        ),
        (
            "at BETWEEN '2024-05-06' AND '2024-05-06' AND '2024-05-06' <= at AND '2024-05-06' >= at",
            "3",
        ),
        (
            "at > '2024-05-05 23:59:59.999999' AND at < '2024-05-06 00:00:00.000001' AND at < 'infinity'",
            "3",
        ),
        (
            "at <> '2024-05-06' OR at < '2024-05-06' OR at > '2024-05-06' OR b <> 'abc' OR at <> NULL",
            "0",
        ),
        (
            "EXISTS (SELECT 1 FROM iso WHERE at = '2024-05-06 07:08:09.5+00')",
            "3",
        ),
    ] {
        check_steps(
            OTHER_FORMS,
            &[(
                &format!("SELECT count(*) FROM t WHERE {condition}"),
                expected,
            )],
        );
    }
}

#[test]
fn an_update_refuses_a_legacy_key_in_another_form() {
    check_steps(
        OTHER_FORMS,
        &[(
            "INSERT INTO t (at) VALUES (NULL); UPDATE t SET at = '2024-05-06' WHERE at IS NULL",
            "23505",
        )],
    );
}

#[test]
fn an_insert_refuses_a_legacy_key_in_another_form() {
    let schema = format!(
        "{OTHER_FORMS}; CREATE TABLE k (n int, b bytea, PRIMARY KEY (n, b)); INSERT INTO k VALUES (1, 'abc')"
    );
    check_steps(
        &schema,
        &[
            (
                "INSERT INTO t (at) VALUES ('2024-05-07'), ('2024-05-06')",
                "23505",
            ),
            (
                "INSERT INTO k VALUES (1, 'abc') ON CONFLICT DO NOTHING",
                "23505",
            ),
            ("INSERT INTO k VALUES (2, 'abc') RETURNING n", "2"),
            (
                "INSERT INTO k VALUES (2, 'abc') ON CONFLICT (n, b) DO UPDATE SET n = 3 RETURNING n",
                "3",
            ),
            (
                "INSERT INTO t (at) VALUES ('2024-05-07'), (NULL); SELECT count(*) FROM t",
                "5",
            ),
        ],
    );
}

#[test]
fn set_operations_equate_the_forms_of_a_legacy_value() {
    check_steps(
        OTHER_FORMS,
        &[
            (
                "SELECT count(*) FROM (SELECT * FROM t UNION SELECT * FROM t) u",
                "1",
            ),
            (
                "WITH RECURSIVE r (b) AS (SELECT b FROM t UNION SELECT t.b FROM r, t) SELECT count(*) FROM r",
                "1",
            ),
            ("SELECT at FROM t EXCEPT SELECT timestamp '2024-05-06'", ""),
        ],
    );
}

#[test]
fn a_join_without_two_indexes_does_not_miss_legacy_text() {
    for [text_key, blob_key] in [["UNIQUE", ""], ["", "UNIQUE"], ["", ""]] {
        let schema = format!(
            "CREATE TABLE p (b bytea {text_key}); CREATE TABLE c (b bytea {blob_key});
            INSERT INTO p VALUES ('abc'); INSERT INTO c VALUES (x'616263')"
        );
        let queries = ["c LEFT JOIN p", "p LEFT JOIN c", "p JOIN c", "c JOIN p"]
            .map(|join| format!("SELECT count(p.b || c.b) FROM {join} ON p.b = c.b"));
        check_steps(&schema, &queries.each_ref().map(|it| (&**it, "1")));
        check_steps(
            &schema.replace("'abc'", "x'616263'"),
            &queries.each_ref().map(|it| (&**it, "1")),
        );
    }
}

#[test]
fn joins_lists_and_groups_equate_the_forms_of_a_legacy_value() {
    let schema = format!("{OTHER_FORMS}; CREATE TABLE u (at timestamp, b bytea);
        INSERT INTO u VALUES ('2024-05-06T00:00:00Z', x'616263'), ('2024-05-06 00:00:10', x'00'), (NULL, NULL)");
    let long_list = ["'2024-05-06', now()::timestamp"; 600].join(", ");
    check_steps(
        &schema,
        &[
            (
                "SELECT count(*) FROM t WHERE at IN ('2024-05-06', '2020-01-01') AND b IN ('abc', 'x')",
                "3",
            ),
            (
                &format!("SELECT count(*) FROM t WHERE at IN ({long_list})"),
                "3",
            ),
            (
                "SELECT count(*) FROM t WHERE at = ANY ('{2024-05-06}')",
                "3",
            ),
            (
                "SELECT count(*) FROM u WHERE at NOT IN ('2024-05-06', '2020-01-01')",
                "1",
            ),
            (
                "SELECT count(*) FROM u WHERE at NOT IN ('2024-05-06', NULL)",
                "0",
            ),
            (
                "SELECT count(*) FROM t WHERE at IN (SELECT at FROM u) AND b IN (SELECT b FROM u)",
                "3",
            ),
            (
                "SELECT 1 WHERE timestamp '2024-05-06' IN (SELECT at FROM t)",
                "1",
            ),
            ("SELECT count(DISTINCT at), count(DISTINCT b) FROM t", "1|1"),
            ("SELECT count(*) FROM t GROUP BY at, b", "3"),
            ("SELECT count(*) FROM (SELECT DISTINCT at, b FROM t) d", "1"),
            ("SELECT count(*) OVER (PARTITION BY at) FROM t", "3; 3; 3"),
            ("SELECT count(*) FROM t JOIN u USING (at)", "3"),
            (
                "SELECT count(*), count(t.b) FROM u LEFT JOIN t USING (at)",
                "5|3",
            ),
            ("SELECT count(u.b) FROM t LEFT JOIN u USING (at)", "3"),
            ("SELECT count(*) FROM t, u WHERE t.at <> u.at", "3"),
            ("SELECT count(*) FROM t JOIN u USING (b)", "3"),
            (
                "CREATE INDEX ON t (b); CREATE INDEX ON u (b); SELECT count(*) FROM t JOIN u USING (b)",
                "3",
            ),
        ],
    );
}

#[test]
fn a_partial_index_on_a_legacy_timestamp_is_usable() {
    check_steps(
        "CREATE TABLE t (k int, valid_to datetime); INSERT INTO t VALUES (5, '9999-12-31 00:00:00'), (5, '2024-05-06 00:00:00');
         CREATE UNIQUE INDEX i ON t (k) WHERE valid_to = '9999-12-31 00:00:00'",
        &[
            ("SELECT k FROM t WHERE k = 5 AND valid_to = '2024-05-06 00:00:00'", "5"),
            ("SELECT k FROM t INDEXED BY i WHERE k = 5 AND valid_to = '9999-12-31 00:00:00'", "5"),
        ],
    );
}

#[test]
fn restrict_applies_before_the_cascade_of_another_parent() {
    let sql = "CREATE TABLE g (id int PRIMARY KEY); CREATE TABLE p (id int PRIMARY KEY REFERENCES g ON DELETE CASCADE);
        CREATE TABLE q (id int PRIMARY KEY REFERENCES g ON DELETE CASCADE);
        CREATE TABLE c (a int REFERENCES p ON DELETE RESTRICT, b int REFERENCES q ON DELETE CASCADE);
        INSERT INTO g VALUES (1); INSERT INTO p VALUES (1); INSERT INTO q VALUES (1); INSERT INTO c VALUES (1, 1); DELETE FROM g";
    check_steps("PRAGMA foreign_keys = ON", &[(sql, "23503")]);
}

#[test]
fn in_searches_the_index_of_a_legacy_column() {
    let database = Database::new("");
    let schema = "CREATE TABLE events (b blob PRIMARY KEY, at timestamp); CREATE INDEX by_time ON events (at);
        INSERT INTO events VALUES ('abc', '2024-05-06'), (x'78', '2024-05-07 00:00:00');
        CREATE TABLE alerts (id int, b bytea, at timestamp); CREATE TABLE keys (b blob UNIQUE, at timestamp UNIQUE);
        INSERT INTO alerts VALUES (1, x'616263', '2024-05-06 00:00:00'), (2, 'x', '2024-05-07T00:00:00Z'),
            (3, x'00', '2024-05-08'), (4, NULL, NULL)";
    database.connection.execute_batch(schema).unwrap();
    let get_plan = |sql: &str| get_outcome(&database, &format!("EXPLAIN QUERY PLAN {sql}"));
    for column in ["at", "b"] {
        let search = format!("IN (SELECT {column} FROM events)");
        for sql in [
            format!("SELECT id FROM alerts WHERE {column} {search}"),
            format!("DELETE FROM keys WHERE {column} NOT {search}"),
            format!("SELECT $1 {search}"),
        ] {
            let plan = get_plan(&sql);
            assert!(
                plan.contains("FOR IN-OPERATOR") && !plan.contains("LIST SUBQUERY"),
                "{sql}: {plan}"
            );
        }
        let plan = get_plan(&format!("SELECT * FROM keys WHERE {column} {search}"));
        assert!(plan.contains(&format!("({column}=?)")), "{plan}");

        let query =
            format!("SELECT {column} {search}, {column} NOT {search} FROM alerts ORDER BY id");
        let grouped = format!(
            "SELECT min(id) FROM alerts GROUP BY {column} HAVING {column} {search} ORDER BY 1"
        );
        let update = format!("UPDATE alerts SET id = id WHERE {column} NOT {search} RETURNING id");
        let with_null = format!("INSERT INTO events VALUES (NULL, NULL); {query}");
        let cases = [
            (&*query, "t|f; t|f; f|t; NULL|NULL"),
            (&grouped, "1; 2"),
            (&update, "3"),
            (&with_null, "t|f; t|f; NULL|NULL; NULL|NULL"),
            ("DELETE FROM events WHERE b IS NULL", ""),
        ];
        check_cases(&cases, |sql| get_outcome(&database, sql));
    }
}

#[test]
fn queries_on_an_indexed_legacy_column_copy_no_rows() {
    let database = Database::new("");
    let schema =
        "CREATE TABLE events (at timestamp UNIQUE); CREATE TABLE alerts (at timestamp UNIQUE)";
    database.connection.execute_batch(schema).unwrap();
    for sql in [
        "SELECT at FROM alerts WHERE at IN (SELECT at FROM events)",
        "SELECT count(*) FROM events GROUP BY at",
        "SELECT DISTINCT at FROM events",
    ] {
        let plan = database
            .run_script(&format!("EXPLAIN QUERY PLAN {sql}"))
            .unwrap()
            .rows;
        assert!(
            !plan.contains("LIST SUBQUERY") && !plan.contains("TEMP B-TREE"),
            "the plan copies rows: {plan}"
        );
    }
}

#[test]
fn restrict_applies_before_a_distant_cascade() {
    let chain = String::from_iter((1..=11).map(|index| format!("CREATE TABLE q{index} (id int PRIMARY KEY REFERENCES q{} ON DELETE CASCADE); INSERT INTO q{index} VALUES (1);", index - 1)));
    let sql = format!("CREATE TABLE q0 (id int PRIMARY KEY); CREATE TABLE p (id int PRIMARY KEY REFERENCES q0 ON DELETE CASCADE);
        INSERT INTO q0 VALUES (1); INSERT INTO p VALUES (1); {chain}
        CREATE TABLE c (a int REFERENCES p ON DELETE RESTRICT, b int REFERENCES q11 ON DELETE CASCADE); INSERT INTO c VALUES (1, 1)");
    let database = Database::new(&format!("PRAGMA foreign_keys = ON; {sql}"));
    check_cases(&[("DELETE FROM q0", "23503")], |sql| {
        get_outcome(&database, sql)
    });
}

#[test]
fn no_action_applies_before_a_later_cascade() {
    let database = Database::new("PRAGMA foreign_keys = ON; CREATE TABLE p (id int PRIMARY KEY);
        CREATE TABLE c (a int REFERENCES p, b int REFERENCES p ON DELETE CASCADE); INSERT INTO p VALUES (1); INSERT INTO c VALUES (1, 1)");
    check_cases(&[("DELETE FROM p", "23503")], |sql| {
        get_outcome(&database, sql)
    });
}
