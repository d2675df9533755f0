//! Renames that must reach, or leave alone, the text of other definitions.

use crate::definitions::check_steps;

const TABLES: &str = "CREATE TABLE a (id int); CREATE TABLE b (id int, a_id int); CREATE TABLE c (id int, z int);
    CREATE TABLE other (p int, q int); INSERT INTO a VALUES (1); INSERT INTO b VALUES (2, 1); INSERT INTO c VALUES (2, 7)";

#[test]
fn a_rename_reaches_into_a_parenthesized_join() {
    for query in [
        "SELECT c.z FROM a LEFT JOIN (b JOIN c ON c.id = b.id) ON b.a_id = a.id",
        "SELECT max(z) FROM a LEFT JOIN (b JOIN c AS c ON c.id = b.id) ON a_id = a.id GROUP BY c.id",
        "SELECT (SELECT d.z) FROM a LEFT JOIN (b LEFT JOIN (c JOIN c AS d ON d.z = c.z) ON c.id = b.id) ON b.a_id = a.id",
    ] {
        let schema = format!("{TABLES}; CREATE TABLE log (n int); CREATE VIEW v (n) AS {query};
            CREATE TRIGGER g AFTER UPDATE ON a BEGIN INSERT INTO log {query}; UPDATE log SET n = n + c.z FROM b JOIN c ON c.id = b.id; END");
        for (legacy_schema, sql) in [("", &*schema), (&*schema, "")] {
            let changes = "ALTER TABLE other DROP COLUMN q; ALTER TABLE other RENAME p TO r; ALTER TABLE other RENAME TO renamed;
                ALTER TABLE c RENAME z TO y; ALTER TABLE c RENAME id TO z; ALTER TABLE c RENAME TO e; ALTER TABLE b RENAME TO f";
            let steps = [
                (sql, ""),
                (changes, ""),
                ("TABLE v", "7"),
                ("UPDATE a SET id = 1; TABLE log", "14"),
            ];
            check_steps(legacy_schema, &steps);
        }
    }
}

#[test]
fn a_rename_leaves_a_keyword_with_the_columns_name() {
    let sql = "CREATE TABLE t (precision int, varying int, CHECK (precision::double precision > length(varying::character varying)));
        ALTER TABLE t RENAME precision TO p; ALTER TABLE t RENAME varying TO v; ALTER TABLE t ALTER p TYPE bigint";
    check_steps("", &[(sql, ""), ("INSERT INTO t VALUES (1, 1)", "23514")]);
}

#[test]
fn a_view_of_a_sequence_is_refused() {
    check_steps(
        "",
        &[(
            "CREATE SEQUENCE s; CREATE VIEW v AS SELECT * FROM s",
            "0A000",
        )],
    );
}

#[test]
fn a_rename_reaches_a_common_table_that_reads_a_triggers_target() {
    let is_first = "(WITH w AS (SELECT a.id = 1 AS x) SELECT x FROM w)";
    for (write, expected) in [
        (format!("DELETE FROM a WHERE {is_first}"), "0"),
        (format!("UPDATE a SET id = 5 WHERE {is_first}"), "5"),
        (
            format!("UPDATE a SET id = c.z + {is_first}::int FROM c"),
            "8",
        ),
        (
            format!(
                "INSERT INTO a VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 6 WHERE {is_first}"
            ),
            "6",
        ),
    ] {
        let sql = format!(
            "{TABLES}; CREATE UNIQUE INDEX ON a (id); CREATE TRIGGER g AFTER INSERT ON b BEGIN {write}; END"
        );
        let steps = [
            (&*sql, ""),
            (
                "ALTER TABLE a RENAME id TO pk; ALTER TABLE a RENAME TO z",
                "",
            ),
            (
                "INSERT INTO b VALUES (3, 3); SELECT coalesce(max(pk), 0) FROM z",
                expected,
            ),
        ];
        check_steps("", &steps);
    }
}

#[test]
fn a_rename_reaches_a_correlated_common_table() {
    let sql = format!(
        "{TABLES}; CREATE VIEW v AS SELECT (WITH w AS (SELECT id FROM b WHERE a_id = a.id) SELECT max(id) FROM w) FROM a"
    );
    check_steps(
        "",
        &[
            (&sql, ""),
            ("ALTER TABLE a RENAME id TO pk; TABLE v", "2"),
            (
                "ALTER TABLE b RENAME a_id TO parent; ALTER TABLE a RENAME TO z; TABLE v",
                "2",
            ),
        ],
    );
}

#[test]
fn a_whole_row_in_a_view_follows_its_table() {
    let sql = "CREATE TABLE t (id int); INSERT INTO t VALUES (1); CREATE VIEW v AS SELECT to_json(t) FROM t";
    check_steps(
        "",
        &[
            (sql, ""),
            ("ALTER TABLE t RENAME id TO pk; TABLE v", r#"{"pk":1}"#),
            (
                "ALTER TABLE t RENAME TO u; ALTER TABLE u ADD n numeric DEFAULT 1.50, ADD s text; TABLE v",
                r#"{"pk":1,"n":1.50,"s":null}"#,
            ),
            (
                "CREATE VIEW w AS SELECT pk FROM u; CREATE VIEW x AS SELECT w::text || (w IS NOT NULL) || (w).pk FROM w; TABLE x",
                "(1)true1",
            ),
            (
                "CREATE OR REPLACE VIEW w AS SELECT pk, s FROM u; TABLE x",
                "(1,)false1",
            ),
            (
                "CREATE TABLE log (j json); CREATE TRIGGER g AFTER UPDATE ON u BEGIN INSERT INTO log VALUES (to_json(new)); END",
                "",
            ),
            (
                "ALTER TABLE u RENAME n TO m; UPDATE u SET s = ''; TABLE log",
                r#"{"pk":1,"m":1.50,"s":""}"#,
            ),
        ],
    );
}
