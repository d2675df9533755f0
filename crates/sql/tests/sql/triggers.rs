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

#[test]
fn a_new_column_captures_no_name_of_a_trigger() {
    const SCHEMA: &str = "CREATE TABLE orders (account int); CREATE TABLE closed (id int); CREATE TABLE runs (n int);
        CREATE VIEW recent AS SELECT id FROM closed; INSERT INTO orders VALUES (1), (2); INSERT INTO closed VALUES (1)";
    const ADD: &str = "ALTER TABLE closed ADD account int DEFAULT 1";
    for (source, change) in [
        ("closed", ADD),
        ("(SELECT * FROM closed) c", ADD),
        (
            "closed",
            &format!("ALTER TABLE orders RENAME account TO owner; {ADD}"),
        ),
        (
            "closed",
            "ALTER TABLE closed ADD x int DEFAULT 1; ALTER TABLE closed RENAME x TO account",
        ),
        (
            "closed NATURAL JOIN runs",
            "ALTER TABLE closed ADD x int; ALTER TABLE runs ADD x int",
        ),
        (
            "recent",
            "CREATE OR REPLACE VIEW recent AS SELECT id, id AS account FROM closed",
        ),
        (
            "closed",
            "DROP TABLE closed CASCADE; CREATE TABLE closed (id int, account int); INSERT INTO closed VALUES (1, 1)",
        ),
    ] {
        let trigger = format!(
            "CREATE TRIGGER purge AFTER INSERT ON runs BEGIN
            DELETE FROM orders WHERE EXISTS (SELECT 1 FROM {source} WHERE id = account); END"
        );
        check_steps(
            "",
            &[
                (SCHEMA, ""),
                (&trigger, ""),
                (change, ""),
                ("INSERT INTO runs VALUES (1); TABLE orders", "2"),
            ],
        );
    }
}

#[test]
fn the_name_of_a_missing_column_does_not_bind_to_an_outer_query() {
    check_steps("", &[
        (ORDERS, ""),
        ("CREATE TRIGGER purge AFTER INSERT ON events BEGIN DELETE FROM orders WHERE id IN (SELECT id FROM copies); END;
          DROP TABLE copies; CREATE TABLE copies (other int); INSERT INTO copies VALUES (7)", ""),
        ("INSERT INTO events VALUES (1)", "42703"),
    ]);
}

#[test]
fn a_star_follows_columns_that_are_added_in_separate_steps() {
    for condition in ["true", "at > '2020-01-01'"] {
        let schema = format!("CREATE TABLE live (a int, at timestamptz); CREATE TABLE archive (a int, at timestamptz);
            INSERT INTO live VALUES (1, now());
            CREATE TRIGGER g BEFORE DELETE ON live BEGIN INSERT INTO archive SELECT * FROM live WHERE a = old.a AND {condition}; END");
        check_steps(
            "",
            &[
                (&schema, ""),
                (
                    "ALTER TABLE live ADD note text DEFAULT 'x'; ALTER TABLE live RENAME a TO b; ALTER TABLE live ADD n int DEFAULT 7",
                    "",
                ),
                (
                    "ALTER TABLE archive ADD note text; ALTER TABLE archive RENAME a TO b",
                    "",
                ),
                ("DELETE FROM live", "42601"),
                (
                    "ALTER TABLE archive ADD n int; DELETE FROM live; SELECT b, note, n FROM archive",
                    "1|x|7",
                ),
            ],
        );
    }
}

/// The trigger is deaca46's translation of `INSERT INTO archive SELECT * FROM live WHERE a = old.a`.
const EARLIER_ARCHIVE: &str = r#"CREATE TABLE live (a int, b int); CREATE TABLE archive (a int, b int);
    CREATE TRIGGER "g" BEFORE DELETE ON "live" BEGIN
  INSERT INTO "archive" ("a", "b") SELECT "live"."a", "live"."b" FROM "live" AS "live" WHERE ("live"."a" = "old"."a");
END"#;

#[test]
fn an_earlier_releases_star_refuses_an_added_column() {
    check_steps(
        EARLIER_ARCHIVE,
        &[
            ("ALTER TABLE archive ADD note text", ""),
            ("ALTER TABLE live ADD note text", "2BP01"),
        ],
    );
    check_steps(
        &EARLIER_ARCHIVE.replace(r#""live"."b""#, "1"),
        &[("ALTER TABLE live ADD note text", "")],
    );
}

#[test]
fn an_earlier_releases_star_that_lacks_a_column_is_refused() {
    for (tables, is_usable) in [
        (&["archive"][..], true),
        (&["live"], true),
        (&["archive", "live"], false),
    ] {
        // The first kind of column gets a marker, and the second makes deaca46 copy the table and its triggers.
        for column in ["note text", "at timestamptz DEFAULT now()"] {
            let (schema, trigger) =
                EARLIER_ARCHIVE.split_at(EARLIER_ARCHIVE.find("CREATE TRIGGER").unwrap());
            let changes = String::from_iter(
                tables
                    .iter()
                    .map(|it| format!("ALTER TABLE {it} ADD {column};")),
            );
            let database = crate::database::Database::new(&format!("{schema}{changes}"));
            database.connection.execute_batch(trigger).unwrap();
            let result = tenure_sql::schema::Schema::new(&database, &Default::default())
                .check_stored_query("g");
            assert_eq!(result.is_ok(), is_usable, "{changes}");
        }
    }
}

#[test]
fn an_earlier_releases_explicit_list_is_not_taken_for_a_star() {
    let (tables, trigger) =
        EARLIER_ARCHIVE.split_at(EARLIER_ARCHIVE.find("CREATE TRIGGER").unwrap());
    let database = crate::database::Database::new(
        &tables.replace("b int", "b int, at timestamptz DEFAULT now()"),
    );
    database.connection.execute_batch(trigger).unwrap();
    tenure_sql::schema::Schema::new(&database, &Default::default())
        .check_stored_query("g")
        .unwrap();
    let schema = EARLIER_ARCHIVE.replace(
        r#""live"."a", "live"."b""#,
        r#"max("live"."a", "live"."b"), 1"#,
    );
    check_steps(&schema, &[("ALTER TABLE live ADD note text", "")]);
}

/// Creates an earlier release's trigger directly after its table, and returns whether it is usable. It omits `at` on purpose.
fn is_adjacent_trigger_usable(earlier_sql: &str) -> bool {
    let columns = "(a int, b int, at timestamptz DEFAULT now())";
    let database = crate::database::Database::new(&format!(
        "{earlier_sql}; CREATE TABLE archive {columns}; CREATE TABLE live {columns}"
    ));
    let trigger = &EARLIER_ARCHIVE[EARLIER_ARCHIVE.find("CREATE TRIGGER").unwrap()..];
    database.connection.execute_batch(trigger).unwrap();
    tenure_sql::schema::Schema::new(&database, &Default::default())
        .check_stored_query("g")
        .is_ok()
}

#[test]
fn an_earlier_releases_explicit_list_can_follow_its_table() {
    assert!(is_adjacent_trigger_usable("CREATE TABLE t (id int UNIQUE)"));
}

#[test]
fn an_earlier_releases_explicit_list_is_refused_if_its_table_may_be_a_copy() {
    let sql = "CREATE TABLE t (id int); CREATE TABLE u (id int); DROP TABLE t";
    assert!(!is_adjacent_trigger_usable(sql));
}

#[test]
fn an_earlier_releases_star_is_refused_if_the_added_names_differ() {
    let (tables, trigger) =
        EARLIER_ARCHIVE.split_at(EARLIER_ARCHIVE.find("CREATE TRIGGER").unwrap());
    for (changes, is_usable) in [
        (
            "ALTER TABLE live ADD note text; ALTER TABLE archive ADD last_note text",
            false,
        ),
        (
            "ALTER TABLE live ADD note text, ADD n int; ALTER TABLE archive ADD reason text",
            true,
        ),
        (
            "ALTER TABLE live ADD note text; DROP TABLE archive; CREATE TABLE archive (a int, b int, reason int)",
            true,
        ),
    ] {
        let database = crate::database::Database::new(&format!("{tables}{changes}"));
        database.connection.execute_batch(trigger).unwrap();
        let result =
            tenure_sql::schema::Schema::new(&database, &Default::default()).check_stored_query("g");
        assert_eq!(result.is_ok(), is_usable, "{changes}");
    }
}

/// Returns whether the trigger is refused after both tables gained a column of `definition`, with another name and with the same.
fn are_copied_stars_refused(definition: &str) -> [bool; 2] {
    // A copy removes the columns' markers, and `VACUUM` puts the trigger after all tables.
    ["last_note", "note"].map(|name| {
        let database = crate::database::Database::new("");
        let schema = format!(
            "{EARLIER_ARCHIVE}; ALTER TABLE live ADD note {definition}; ALTER TABLE archive ADD {name} {definition}"
        );
        database.connection.execute_batch(&schema).unwrap();
        tenure_sql::schema::Schema::new(&database, &Default::default())
            .check_stored_query("g")
            .is_err()
    })
}

#[test]
fn an_earlier_releases_star_is_refused_after_its_tables_were_copied() {
    for definition in ["text", "int NOT NULL DEFAULT 0"] {
        assert_eq!(
            are_copied_stars_refused(definition),
            [true; 2],
            "{definition}"
        );
    }
}

/// deaca46 stores this schema for an explicit list, and for a `*` that precedes both columns `at` and a `VACUUM`.
/// The results are those of deaca46 and 48f26e56.
#[test]
fn an_earlier_releases_trigger_runs_the_list_that_its_definition_shows() {
    assert_eq!(
        are_copied_stars_refused("timestamp DEFAULT CURRENT_TIMESTAMP"),
        [false; 2]
    );
    check_steps(
        &EARLIER_ARCHIVE.replace("b int", "b int, at timestamp DEFAULT CURRENT_TIMESTAMP"),
        &[
            (
                "INSERT INTO live VALUES (1, 2, '2000-01-01'); DELETE FROM live",
                "",
            ),
            ("SELECT a + b FROM archive WHERE at > '2020-01-01'", "3"),
        ],
    );
}

#[test]
fn restrict_applies_before_a_cascade_in_a_trigger() {
    let sql = "CREATE TABLE g (id int PRIMARY KEY); CREATE TABLE p (id int PRIMARY KEY REFERENCES g ON DELETE CASCADE);
        CREATE TABLE q (id int PRIMARY KEY REFERENCES g ON DELETE CASCADE); CREATE TABLE e (n int);
        CREATE TABLE c (a int REFERENCES p ON DELETE RESTRICT, b int REFERENCES q ON DELETE CASCADE);
        CREATE TRIGGER t AFTER INSERT ON e BEGIN DELETE FROM g; END;
        INSERT INTO g VALUES (1); INSERT INTO p VALUES (1); INSERT INTO q VALUES (1); INSERT INTO c VALUES (1, 1); INSERT INTO e VALUES (1)";
    check_steps("PRAGMA foreign_keys = ON", &[(sql, "23503")]);
}

#[test]
fn a_write_to_a_view_counts_its_rows() {
    let database = crate::database::Database::new("CREATE TABLE t (n int); CREATE VIEW v AS SELECT n FROM t;
        CREATE TRIGGER i INSTEAD OF INSERT ON v BEGIN SELECT RAISE(IGNORE) WHERE new.n = 0; INSERT INTO t VALUES (new.n); END;
        CREATE TRIGGER u INSTEAD OF UPDATE ON v BEGIN UPDATE t SET n = new.n WHERE n = old.n; END;
        CREATE TRIGGER d INSTEAD OF DELETE ON v BEGIN DELETE FROM t WHERE n = old.n; END");
    for (sql, expected_count) in [
        ("INSERT INTO v VALUES (0), (1), (2), (3)", 3),
        ("UPDATE v SET n = n + 10 WHERE n > 1 RETURNING n", 2),
        (
            "UPDATE v SET n = x.n FROM (VALUES (5)) x (n) WHERE v.n = 1",
            1,
        ),
        ("DELETE FROM v", 3),
    ] {
        database.run_script(sql).unwrap();
        assert_eq!(database.connection.changes(), expected_count, "{sql}");
    }
}

#[test]
fn an_earlier_releases_star_over_a_replaced_view_is_refused() {
    for (outputs, is_usable) in [("*", false), ("a, b", true)] {
        let database = crate::database::Database::new(&format!(
            "CREATE TABLE t (a int, b int); ALTER TABLE t ADD c int; CREATE VIEW v AS SELECT {outputs} FROM t"
        ));
        let trigger = r#"CREATE TRIGGER "g" INSTEAD OF INSERT ON "v" BEGIN
  INSERT INTO "t" ("a", "b") SELECT "new"."a", "new"."b";
END"#;
        database.connection.execute_batch(trigger).unwrap();
        let result =
            tenure_sql::schema::Schema::new(&database, &Default::default()).check_stored_query("g");
        assert_eq!(result.is_ok(), is_usable, "{outputs}");
    }
}
