//! A trigger keeps its meaning when the tables that it uses change.

use crate::definitions::check_steps;

const ORDERS: &str = "CREATE TABLE orders (id int PRIMARY KEY, customer int); CREATE TABLE copies (id int PRIMARY KEY);
    CREATE TABLE events (n int); INSERT INTO orders VALUES (1, 10), (2, 20); INSERT INTO copies VALUES (1), (2)";
const SWAP: &str = "ALTER TABLE orders RENAME TO archive; ALTER TABLE copies RENAME TO orders";

#[test]
fn a_renamed_table_is_not_mistaken_for_an_alias() {
    for source in [
        "orders",
        "orders orders",
        "orders AS \"orders\"",
        "(SELECT * FROM orders) orders",
    ] {
        let schema = format!(
            "{ORDERS}; CREATE TRIGGER erase AFTER INSERT ON events BEGIN DELETE FROM copies WHERE EXISTS
             (SELECT 1 FROM {source} WHERE orders.id = copies.id AND orders.customer = new.n); END"
        );
        let steps = [
            (SWAP, ""),
            ("INSERT INTO events VALUES (10); SELECT id FROM orders", "2"),
        ];
        check_steps(&schema, &steps);
        check_steps("", &[&[(&*schema, "")], &steps[..]].concat());
    }
}

#[test]
fn a_renamed_table_hides_no_name_of_a_legacy_view() {
    check_steps(
        &format!("{ORDERS}; DELETE FROM copies WHERE id = 1;
            CREATE VIEW v AS SELECT o.id FROM orders o WHERE EXISTS (SELECT 1 FROM copies WHERE id = o.id);
            CREATE VIEW w AS WITH c AS (SELECT 7 AS id) SELECT id FROM copies"),
        &[
            ("ALTER TABLE copies RENAME TO c", "0A000"),
            ("ALTER TABLE copies RENAME TO o; SELECT * FROM v", "2"),
        ],
    );
}

#[test]
fn a_trigger_follows_defaults_keys_and_columns_through_renames() {
    check_steps("", &[
        ("CREATE TABLE t (id int PRIMARY KEY, a int DEFAULT 16, b int); CREATE TABLE e (n int); CREATE TABLE log (n int)", ""),
        ("CREATE TRIGGER g AFTER INSERT ON e WHEN new.n > 0 BEGIN INSERT INTO t (id, a, b) VALUES (new.n, DEFAULT, DEFAULT); END;
          CREATE TRIGGER h AFTER DELETE ON e BEGIN DELETE FROM t USING e WHERE t.a = old.n; END;
          CREATE TRIGGER i AFTER UPDATE OF n ON e BEGIN INSERT INTO log SELECT * FROM e WHERE n = new.n; END", ""),
        ("ALTER TABLE t ALTER a SET DEFAULT 19, ALTER b SET DEFAULT 5; INSERT INTO e VALUES (1); TABLE t", "1|19|5"),
        ("ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a; ALTER TABLE t ADD b int; ALTER TABLE t RENAME TO u;
          CREATE TABLE t (x int); ALTER TABLE e RENAME n TO m; ALTER TABLE e RENAME TO f", ""),
        ("ALTER TABLE u ALTER c SET DEFAULT 0, DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (c, id)", ""),
        ("INSERT INTO f VALUES (1), (0); TABLE u", "1|19|5|NULL; 1|0|5|NULL"),
        ("DELETE FROM f WHERE m = 0; TABLE u", "1|19|5|NULL"),
        ("ALTER TABLE f ADD note text DEFAULT 'x'; ALTER TABLE log ADD note text", ""),
        ("UPDATE f SET m = 3 WHERE rowid = 1; TABLE log", "3|x"),
        ("DROP TABLE log; CREATE TABLE log (n numeric(3, 1), note text)", ""),
        ("UPDATE f SET m = 4 WHERE rowid = 1; TABLE log", "4.0|x"),
    ]);
}

#[test]
fn a_change_that_a_trigger_cannot_follow_is_refused() {
    // An earlier release stored no source.
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, a int DEFAULT 16, b int DEFAULT 17); CREATE TABLE e (n int);
        CREATE TRIGGER \"g\" AFTER INSERT ON \"e\" BEGIN\n  UPDATE \"t\" SET \"a\" = (16) WHERE (\"t\".\"id\" = 1);\nEND";
    check_steps(
        schema,
        &[
            ("ALTER TABLE t ALTER a SET DEFAULT 19", "2BP01"),
            ("ALTER TABLE t DROP CONSTRAINT t_pkey", "2BP01"),
            ("ALTER TABLE t ALTER b SET DEFAULT 19", ""),
            (
                "CREATE TABLE u (k text PRIMARY KEY, n int); CREATE TRIGGER h AFTER DELETE ON e BEGIN INSERT INTO e SELECT n FROM u GROUP BY k; END",
                "",
            ),
            ("ALTER TABLE u DROP CONSTRAINT u_pkey", "2BP01"),
        ],
    );
}
