//! A legacy column whose values have several forms must give the results of an ordinary column.

use tenure_sql::schema::{Schema, SchemaCache};

use crate::database::Database;
use crate::definitions::{check_steps, get_outcome};

/// A type, three forms of one value of which the last is the stored form, and another value.
#[rustfmt::skip]
const VALUES: [(&str, [&str; 3], &str); 11] = [
    ("uuid", ["'a0eebc999c0b4ef8bb6d6bb9bd380a11'", "'{A0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11}'", "'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'"], "'a0000000-0000-0000-0000-000000000000'"),
    ("timestamp", ["'2024-05-06'", "'2024-05-06T00:00:00.000Z'", "'2024-05-06 00:00:00'"], "'2024-05-06 01:00:00'"),
    ("timestamp", ["'2024-05-06 07:08'", "'2024-05-06 07:08:00.0'", "'2024-05-06 07:08:00'"], "'infinity'"),
    ("timestamptz", ["'2024-05-06T07:08:09.500000Z'", "'2024-05-06 07:08:09.500'", "'2024-05-06 07:08:09.5'"], "'2024-05-06 08:00:00'"),
    ("timestamptz", ["'2024-05-07 01:00:00+02:00'", "'2024-05-06 23:00:00+00'", "'2024-05-06 23:00:00'"], "'2024-05-06 23:30:00'"),
    ("date", ["'2024-05-06 07:08:09'", "'2024-05-06T00:00:00Z'", "'2024-05-06'"], "'2024-05-07'"),
    ("time", ["'07:08'", "'07:08:00.000'", "'07:08:00'"], "'07:09:00'"),
    ("boolean", ["'f'", "'false'", "false"], "true"),
    ("bytea", ["'xyz'", "x'78797a'", "x'78797a'"], "x'00'"),
    ("uuid", ["'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11'", "x'a0eebc999c0b4ef8bb6d6bb9bd380a11'", "'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'"], "'a0000000-0000-0000-0000-000000000000'"),
    ("timestamp", ["'2024-05-06 00:00:00'"; 3], "'2024-05-06 01:00:00'"),
];

/// `$v` is the value that has several forms, and `$w` another.
const STATEMENTS: [&str; 24] = [
    "SELECT id FROM t WHERE v = $v ORDER BY 1",
    "SELECT id FROM t WHERE v IN ($v, NULL) ORDER BY 1",
    "SELECT v < $w, v <= $v, v > $v, $w >= v, v <> $v, v IS DISTINCT FROM $v, v NOT IN ($w, $w) FROM t ORDER BY id",
    "SELECT id FROM t WHERE v BETWEEN least($v, $w) AND greatest($v, $w) ORDER BY 1",
    "SELECT id FROM t WHERE v = (SELECT v FROM t WHERE id = 2) ORDER BY 1",
    "SELECT id FROM t WHERE v IN (SELECT v FROM t WHERE id = 2) ORDER BY 1",
    "SELECT id FROM t WHERE (v, 1) IN (SELECT $v, 1) AND (v, id) > ($v, 1)",
    "SELECT $v IN (SELECT v FROM t), $v NOT IN (SELECT v FROM t)",
    "SELECT count(*), count(b.id) FROM t a LEFT JOIN t b USING (v)",
    "SELECT count(*) FROM t a JOIN t b ON a.v = coalesce(b.v, $v)",
    "SELECT count(*) FROM t a JOIN (SELECT v FROM t) b (w) ON v = w",
    "SELECT v, count(*) FROM t GROUP BY v HAVING v = $v",
    "SELECT DISTINCT v FROM t ORDER BY 1",
    "SELECT id, v FROM t ORDER BY 2, id DESC LIMIT 2",
    "SELECT rank() OVER (ORDER BY v), CASE v WHEN $v THEN 1 END, nullif(v, $v) FROM t ORDER BY id",
    "SELECT v FROM t EXCEPT SELECT $v ORDER BY 1",
    "SELECT id FROM legacy_view WHERE w = $v ORDER BY 1",
    "CREATE VIEW matches AS SELECT a.id FROM t a JOIN t b USING (v) WHERE a.v = $v; SELECT count(*) FROM matches",
    "CREATE TABLE log (n int); CREATE TRIGGER g AFTER UPDATE ON t WHEN old.v = $v
     BEGIN INSERT INTO log SELECT count(*) FROM t WHERE v = old.v; END; UPDATE t SET id = id; TABLE log",
    "ALTER TABLE t ADD CHECK (v IN ($v, $w)); SELECT 1",
    "CREATE TABLE copy AS SELECT v FROM t; INSERT INTO copy SELECT v FROM t; SELECT count(DISTINCT v) FROM copy",
    "ALTER TABLE t RENAME v TO x; UPDATE t SET id = id; TABLE log",
    "UPDATE t SET x = $w WHERE x = $v AND id = 1 RETURNING id",
    "DELETE FROM t WHERE x = $v RETURNING id, x",
];

fn create_legacy_database(schema: &str) -> Database {
    let database = Database::new("");
    database.connection.execute_batch(schema).unwrap();
    database
}

#[test]
fn statements_give_the_results_of_an_ordinary_column() {
    for (type_name, [first, second, stored], other) in VALUES {
        for index in ["", "CREATE INDEX i ON t (v, id);"] {
            let format_schema = |first, second| {
                format!(
                "CREATE TABLE t (id int, v {type_name}); {index} CREATE VIEW legacy_view AS SELECT id, v AS w FROM t;
                 INSERT INTO t VALUES (1, {first}), (2, {second}), (3, {other}), (4, NULL)"
            )
            };
            let legacy = create_legacy_database(&format_schema(first, second));
            let ordinary = Database::new(&format_schema(stored, stored).replace("x'", "'\\x"));
            let [value, other] =
                [stored, other].map(|it| format!("{}::{type_name}", it.replace("x'", "'\\x")));
            for statement in STATEMENTS {
                let sql = statement.replace("$v", &value).replace("$w", &other);
                let expected = ordinary.run_script(&sql).expect(&sql).rows;
                assert_eq!(
                    get_outcome(&legacy, &sql),
                    expected,
                    "{first} {index} {sql}"
                );
            }
        }
    }
}

#[test]
fn every_write_refuses_a_key_that_exists_in_another_form() {
    for form in ["2024-05-06", "2024-05-06 02:00:00+02"] {
        let schema = format!(
            "CREATE TABLE t (id int UNIQUE, n int, at timestamptz DEFAULT '2024-05-06 00:00:00', UNIQUE (n, at));
             INSERT INTO t VALUES (1, 1, '{form}'), (2, 2, '2024-05-06 00:00:00'), (3, 1, NULL);
             CREATE TABLE p (at timestamptz, n int); CREATE UNIQUE INDEX i ON p (at) WHERE n > 0;
             INSERT INTO p VALUES ('{form}', 1), ('2024-05-07', 0); CREATE TABLE e (n int)"
        );
        check_steps(
            &schema,
            &[
                ("UPDATE t SET n = 1 WHERE id = 2", "23505"),
                ("UPDATE t SET n = 2 WHERE id = 1", "23505"),
                (
                    "UPDATE t SET at = o.at, id = 4 FROM t o WHERE t.id = 3 AND o.id = 2",
                    "23505",
                ),
                (
                    "UPDATE t SET (n, at) = (SELECT 1, timestamptz '2024-05-06') WHERE id = 3",
                    "0A000",
                ),
                ("INSERT INTO t (id, n) VALUES (4, 1)", "23505"),
                (
                    "INSERT INTO t (id) VALUES (3) ON CONFLICT (id) DO UPDATE SET at = excluded.at",
                    "23505",
                ),
                ("INSERT INTO p VALUES ('2024-05-06', 2)", "23505"),
                ("INSERT INTO p VALUES ('2024-05-07', 2)", ""),
                (
                    "CREATE TRIGGER g AFTER INSERT ON e BEGIN UPDATE t SET n = new.n WHERE id = 2;
              INSERT INTO p VALUES ('2024-05-08', new.n); END",
                    "",
                ),
                ("INSERT INTO e VALUES (1)", "23505"),
                (
                    "INSERT INTO e VALUES (5); UPDATE t SET at = at, id = -id, n = n; SELECT id, n FROM t ORDER BY 1",
                    "-3|1; -2|5; -1|1",
                ),
            ],
        );
    }
}

const TABLES: &str = "CREATE TABLE t (id int, at timestamp UNIQUE); CREATE TABLE e (id int, at timestamp);
    CREATE TABLE notes (note text, day timestamp); INSERT INTO notes VALUES ('2024-05-06 00:00', '2024-05-06')";

#[test]
fn a_translation_finds_the_forms_that_a_trigger_writes_later() {
    for statement in [
        "INSERT INTO t VALUES (1, date(new.at))",
        "REPLACE INTO t (at) VALUES (strftime('%Y-%m-%dT%H:%M:%fZ', new.at))",
        "INSERT INTO t (at) SELECT note FROM notes",
        "INSERT INTO t (at) VALUES ((SELECT max(day) FROM notes WHERE new.id = 1))",
        r#"INSERT INTO "t" ("at") VALUES (date("new"."at"))"#,
        "INSERT INTO t (at) SELECT at FROM (SELECT note AS at FROM notes)",
        "INSERT INTO t (at) SELECT NULL UNION SELECT day FROM notes",
        "INSERT INTO t (id) VALUES (1); UPDATE OR FAIL \"T\" SET id = 2, at = CASE WHEN 0 THEN new.at ELSE '2024-05-06' END",
        "INSERT INTO t (id) VALUES (1); UPDATE t SET (id, at) = (2, new.at || '.0')",
        "INSERT INTO t (at) VALUES (new.at), (new.at) ON CONFLICT DO UPDATE SET at = coalesce(NULL, date(at))",
        "UPDATE e SET at = date(at); INSERT INTO t SELECT * FROM e",
        "INSERT INTO v VALUES (1, date(new.at))",
        "INSERT INTO t (id) VALUES (1); UPDATE v SET at = date(new.at)",
        "INSERT INTO t (id) VALUES (1); UPDATE t SET (at, id) = (date(new.at), new.id > 0)",
        "INSERT INTO t (id) VALUES (1); UPDATE t SET (id, at) = (new.id > 0, date(new.at))",
        "INSERT INTO t (at) VALUES ((SELECT date(new.at) ORDER BY 1 = 1))",
        "INSERT INTO t (at) VALUES (datetime(new.at, 'sub' || 'sec'))",
        "INSERT INTO t (at) SELECT at FROM notes JOIN notes n ON (1), (SELECT note AS at FROM notes)",
        "INSERT INTO t (at) SELECT excluded.at FROM (SELECT note AS at FROM notes) excluded",
    ] {
        let database = create_legacy_database(&format!(
            "{TABLES}; CREATE VIEW v AS SELECT id, at FROM t;
             CREATE TRIGGER i INSTEAD OF INSERT ON v BEGIN INSERT INTO t (at) VALUES (new.at); END;
             CREATE TRIGGER u INSTEAD OF UPDATE ON v BEGIN UPDATE t SET at = new.at; END;
             CREATE TRIGGER \"g\" AFTER INSERT ON \"e\" BEGIN\n  {statement};\nEND"
        ));
        let translation = database
            .translate("SELECT count(*) FROM t WHERE at = '2024-05-06'", &[])
            .unwrap();
        database
            .run_script("INSERT INTO e VALUES (1, '2024-05-06')")
            .unwrap();
        assert_eq!(
            database.run_translation(&translation, &[]).unwrap().rows,
            "1",
            "{statement}"
        );
    }
}

#[test]
fn triggers_and_views_that_keep_the_stored_form_keep_the_index() {
    let database = create_legacy_database(&format!(
        "{TABLES}; CREATE VIEW v AS SELECT * FROM t; CREATE VIEW w AS SELECT t.at AS at, e.id FROM t LEFT JOIN e USING (id);
         CREATE TRIGGER g AFTER UPDATE OF id ON e BEGIN UPDATE t SET at = CURRENT_TIMESTAMP, id = 1 WHERE id = new.id;
         INSERT INTO t VALUES (1, new.at), (2, coalesce(old.at, datetime('now'))); INSERT INTO t SELECT * FROM e WHERE id = 1;
         INSERT INTO t VALUES (1, new.at) ON CONFLICT (at) DO UPDATE SET at = excluded.at;
         INSERT INTO t (at, id) SELECT x.at, (SELECT count(*) FROM e) FROM e x; END"
    ));
    for relation in ["t", "v", "w"] {
        let plan = get_outcome(
            &database,
            &format!("EXPLAIN QUERY PLAN SELECT at FROM {relation} ORDER BY at LIMIT 1"),
        );
        assert!(
            plan.contains("autoindex_t") && !plan.contains("TEMP B-TREE"),
            "{relation}: {plan}"
        );
    }
}

/// The definitions are as deaca46 stores them.
#[test]
fn an_earlier_releases_definition_cannot_compare_other_forms() {
    let definitions = r#"
        CREATE VIEW "copies" /*tenure {"source":"SELECT at FROM t","types":["timestamp without time zone"]}*/ ("at")
            AS SELECT "t"."at" AS "at" FROM "t" AS "t" ORDER BY "t"."id" ASC;
        CREATE VIEW "sorted" /*tenure {"types":["timestamp without time zone"]}*/ ("at")
            AS SELECT "t"."at" AS "at" FROM "t" AS "t" ORDER BY 1 ASC;
        CREATE VIEW "groups" /*tenure {"source":"SELECT DISTINCT at FROM t","types":["timestamp without time zone"]}*/ ("at")
            AS SELECT DISTINCT "t"."at" AS "at" FROM "t" AS "t";
        CREATE TRIGGER "archive" AFTER DELETE ON "t" BEGIN
  INSERT INTO "e" ("id", "at") VALUES ("old"."id", "old"."at");
END;
        CREATE TRIGGER "purge" AFTER DELETE ON "e" BEGIN
  DELETE FROM "t" WHERE ("t"."at" = "old"."at");
END"#;
    for (form, is_stored_form) in [("2024-05-06", false), ("2024-05-06 00:00:00", true)] {
        let database = create_legacy_database(&format!(
            "{TABLES}; INSERT INTO t VALUES (1, '{form}'); {definitions}"
        ));
        let cache = SchemaCache::default();
        let are_usable = ["copies", "archive", "groups", "purge", "sorted"].map(|name| {
            Schema::new(&database, &cache)
                .check_stored_query(name)
                .is_ok()
        });
        assert_eq!(
            are_usable,
            [true, true, is_stored_form, is_stored_form, is_stored_form]
        );
        assert_eq!(
            get_outcome(
                &database,
                "SELECT count(*) FROM copies WHERE at = '2024-05-06'"
            ),
            "1"
        );
    }
}

#[test]
fn an_earlier_releases_check_cannot_compare_other_forms() {
    for (form, expected) in [("2024-05-06", "0A000"), ("2024-05-06 00:00:00", "23514")] {
        let schema = format!(
            r#"CREATE TABLE t (a timestamp, b timestamp, CONSTRAINT c CHECK (/*tenure {{"source":"a < b"}}*/ ("a" < "b")));
            INSERT INTO t VALUES ('{form}', NULL)"#
        );
        let database = create_legacy_database(&schema);
        database
            .run_script("CREATE TRIGGER g AFTER DELETE ON t BEGIN UPDATE t SET b = old.a; END")
            .unwrap();
        let result = Schema::new(&database, &SchemaCache::default()).check_stored_query("g");
        assert_eq!(result.is_err(), expected == "0A000");
        check_steps(
            &schema,
            &[
                ("UPDATE t SET b = '2024-05-06'", expected),
                (
                    "ALTER TABLE t DROP CONSTRAINT c; ALTER TABLE t ADD CHECK (a < b); UPDATE t SET b = '2024-05-07'",
                    "",
                ),
                ("UPDATE t SET b = '2024-05-06'", "23514"),
            ],
        );
    }
}

#[test]
fn a_condition_in_a_legacy_view_needs_no_conversion() {
    let database = create_legacy_database(
        "CREATE TABLE t (n int); CREATE VIEW v AS SELECT n > 1 AND n < 5 AS fits FROM t",
    );
    let statements = database
        .translate("SELECT 1 FROM v WHERE fits", &[])
        .unwrap()
        .statements;
    assert!(!statements[0].contains("pg_cast"), "{statements:?}");
}

#[test]
fn a_new_unique_key_refuses_one_value_in_two_forms() {
    let schema = "CREATE TABLE t (n int, m int, at timestamp); INSERT INTO t VALUES (1, NULL, '2024-05-06'), (2, NULL, '2024-05-06 00:00:00')";
    check_steps(
        schema,
        &[
            ("CREATE UNIQUE INDEX ON t (at)", "23505"),
            ("CREATE UNIQUE INDEX ON t (at, (n / 10))", "23505"),
            ("ALTER TABLE t ADD UNIQUE (at)", "23505"),
            ("ALTER TABLE t ADD PRIMARY KEY (at)", "23505"),
            (
                "CREATE UNIQUE INDEX ON t (at) WHERE n > 1; ALTER TABLE t ADD UNIQUE (n, at), ADD UNIQUE (m, at)",
                "",
            ),
        ],
    );
}

#[test]
fn a_qualifier_decides_which_column_a_definition_copies() {
    let database = create_legacy_database("CREATE TABLE users (id uuid PRIMARY KEY); CREATE TABLE profiles (id int, user_id uuid UNIQUE);
        CREATE TRIGGER g AFTER INSERT ON users BEGIN INSERT INTO profiles (user_id) VALUES (NEW.id); END;
        CREATE VIEW v AS SELECT u.id FROM users u JOIN profiles AS p ON user_id = u.id");
    let statements = database
        .translate("SELECT 1 FROM v JOIN profiles ON user_id = v.id", &[])
        .unwrap()
        .statements;
    assert!(!statements[0].contains("pg_cast"), "{statements:?}");
}

#[test]
fn a_child_takes_the_form_of_its_parent() {
    let id = "'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'";
    for form in [id.replace('-', ""), id.replace("a0", "A0")] {
        let schema = format!("PRAGMA foreign_keys = ON; CREATE TABLE p (id uuid PRIMARY KEY DEFAULT (lower(hex(randomblob(16)))));
            CREATE TABLE c (p uuid REFERENCES p ON UPDATE SET NULL ON DELETE CASCADE); INSERT INTO p VALUES ({form})");
        check_steps(
            &schema,
            &[
                (
                    &format!(
                        "INSERT INTO c SELECT id FROM p; INSERT INTO c VALUES ({id}), (NULL); UPDATE c SET p = {id}"
                    ),
                    "",
                ),
                (
                    &format!(
                        "UPDATE p SET id = id; UPDATE p SET id = {id}; SELECT count(*) FROM c WHERE p = {id}"
                    ),
                    "3",
                ),
                ("INSERT INTO c VALUES (gen_random_uuid())", "23503"),
                (
                    &format!("DELETE FROM p WHERE id = {id}; SELECT count(*) FROM c"),
                    "0",
                ),
            ],
        );
    }
}

#[test]
fn default_values_do_not_duplicate_a_key() {
    check_steps(
        "CREATE TABLE t (at timestamp UNIQUE DEFAULT (date('2024-05-06'))); INSERT INTO t VALUES ('2024-05-06 00:00:00')",
        &[
            ("INSERT INTO t DEFAULT VALUES", "23505"),
            (
                "DELETE FROM t; INSERT INTO t DEFAULT VALUES RETURNING at",
                "2024-05-06 00:00:00",
            ),
        ],
    );
}

#[test]
fn a_value_that_contradicts_its_column_equals_no_other() {
    check_steps(
        "CREATE TABLE t (at timestamp); INSERT INTO t VALUES (''), ('2024-05-06')",
        &[("SELECT count(*) FROM t WHERE at = '2024-05-06'", "1")],
    );
}

#[test]
fn an_unnamed_output_does_not_hide_the_forms_of_a_view_column() {
    check_steps(
        "CREATE TABLE t (paid timestamp, due timestamp UNIQUE); INSERT INTO t VALUES (NULL, '2024-05-06');
         CREATE VIEW v AS SELECT paid > due, due FROM t",
        &[("SELECT count(*) FROM v WHERE due = '2024-05-06'", "1")],
    );
}

#[test]
fn an_earlier_releases_condition_cannot_be_a_boolean_in_another_form() {
    for (form, expected) in [("'true'", "0A000"), ("1", "23505")] {
        let schema = format!(
            r#"CREATE TABLE t (n int, is_active boolean); INSERT INTO t VALUES (1, {form}); CREATE TABLE e (n int);
            CREATE UNIQUE INDEX "i" /*tenure {{}}*/ ON "t" ("n") WHERE /*tenure {{"source":"is_active"}}*/ "is_active";
            CREATE VIEW "v" /*tenure {{"types":["bigint"]}}*/ ("n") AS SELECT "t"."n" AS "n" FROM "t" AS "t" WHERE "t"."is_active";
            CREATE TRIGGER "g" AFTER DELETE ON "t" WHEN "old"."is_active" BEGIN
  INSERT INTO "e" ("n") VALUES ("old"."n");
END"#
        );
        let database = create_legacy_database(&schema);
        for name in ["v", "g"] {
            let result = Schema::new(&database, &SchemaCache::default()).check_stored_query(name);
            assert_eq!(result.is_err(), expected == "0A000", "{name}");
        }
        check_steps(
            &schema,
            &[
                ("INSERT INTO t VALUES (1, true)", expected),
                (
                    "DROP INDEX i; CREATE UNIQUE INDEX i ON t (n) WHERE is_active; CREATE UNIQUE INDEX ON t (is_active, n)",
                    "",
                ),
                ("INSERT INTO t VALUES (2, true)", ""),
                ("INSERT INTO t VALUES (1, true)", "23505"),
            ],
        );
    }
}

const DATE_PARENT: &str = "PRAGMA foreign_keys = ON; CREATE TABLE p (at timestamp PRIMARY KEY); INSERT INTO p VALUES ('2024-05-06')";

#[test]
fn a_new_foreign_key_does_not_become_legacy_after_unchecked_writes() {
    // 48f26e56 emptied the marker at a write with `foreign_keys` off.
    let table =
        "CREATE TABLE c (at timestamp, CONSTRAINT f FOREIGN KEY (at) /*tenure {}*/ REFERENCES p)";
    check_steps(
        &format!("{DATE_PARENT}; {table}"),
        &[("INSERT INTO c VALUES ('2024-05-06')", "23503")],
    );
}

#[test]
fn a_parents_form_cannot_defeat_a_legacy_check() {
    let database = create_legacy_database(&format!(
        "{DATE_PARENT}; CREATE TABLE c (a timestamp REFERENCES p, b timestamp, CHECK (a < b))"
    ));
    let outcome = get_outcome(
        &database,
        "INSERT INTO c VALUES ('2024-05-06', '2024-05-06')",
    );
    assert_eq!(outcome, "23514");
}

#[test]
fn a_new_foreign_key_cannot_cascade_a_form_that_a_view_would_miss() {
    let database = create_legacy_database(
        "PRAGMA foreign_keys = ON; CREATE TABLE p (at timestamp PRIMARY KEY); CREATE TABLE c (at timestamp UNIQUE);
         CREATE TRIGGER g AFTER INSERT ON c BEGIN UPDATE p SET at = date(at); END",
    );
    let sql = "CREATE VIEW v AS SELECT count(*) FROM c WHERE at = '2024-05-06';
        ALTER TABLE c ADD FOREIGN KEY (at) REFERENCES p ON UPDATE CASCADE;
        INSERT INTO p VALUES ('2024-05-06'); INSERT INTO c VALUES ('2024-05-06'); TABLE v";
    assert_eq!(get_outcome(&database, sql), "0A000");
    let sql = format!("DROP TRIGGER g; DROP VIEW IF EXISTS v; {sql}");
    assert_eq!(get_outcome(&database, &sql), "1");
}

#[test]
fn columns_with_other_forms_can_be_converted_under_a_foreign_key() {
    let schema = "PRAGMA foreign_keys = ON; CREATE TABLE log (n int);
        CREATE TABLE p (at timestamp PRIMARY KEY, up timestamp REFERENCES p);
        CREATE TABLE c (id integer PRIMARY KEY AUTOINCREMENT, At timestamp UNIQUE REFERENCES p ON DELETE CASCADE ON UPDATE SET NULL);
        CREATE TABLE d (at timestamp REFERENCES c (at) ON DELETE CASCADE, other timestamp REFERENCES p, n int); CREATE INDEX i ON d (other);
        CREATE TRIGGER g AFTER DELETE ON d BEGIN INSERT INTO log VALUES (old.n); END;
        INSERT INTO p VALUES ('2024-05-06', '2024-05-06'); INSERT INTO c SELECT 5, at FROM p; INSERT INTO d SELECT at, at, 7 FROM p";
    let changes = [
        "p ALTER at",
        "c ALTER at",
        "d ALTER other",
        "p ALTER up TYPE timestamp, ALTER at",
    ]
    .map(|it| format!("ALTER TABLE {it} TYPE timestamp"));
    for first in &changes {
        #[rustfmt::skip]
        check_steps(schema, &[
            (first, ""),
            ("PRAGMA foreign_key_check", ""),
            ("SELECT id, quote(d.other), (SELECT count(*) FROM log) FROM c JOIN d INDEXED BY i ON c.at = d.other", "5|'2024-05-06 00:00:00'|0"),
            (&changes.join("; "), ""),
            ("INSERT INTO d (other) VALUES ('2024-05-07')", "23503"),
            ("DELETE FROM p", "23503"),
            ("UPDATE d SET other = NULL; DELETE FROM p; TABLE log", "7"),
        ]);
    }
    let text_child =
        format!("{schema}; CREATE TABLE e (at text REFERENCES p); INSERT INTO e SELECT at FROM p");
    check_steps(
        &text_child,
        &[(&changes[1], "23503"), ("PRAGMA foreign_key_check", "")],
    );
    let schema = format!("{schema}; CREATE VIEW v AS SELECT n FROM d WHERE other = '2024-05-06'");
    check_steps(&schema, &[(&changes[0], "0A000"), ("TABLE v", "7")]);
}

#[test]
fn a_trigger_writes_the_form_of_the_parent() {
    let sql = "CREATE TABLE e (at timestamp); CREATE TRIGGER g AFTER INSERT ON e BEGIN INSERT INTO c VALUES (new.at); END;
        INSERT INTO e VALUES ('2024-05-06')";
    check_steps(
        &format!("{DATE_PARENT}; CREATE TABLE c (at timestamp REFERENCES p)"),
        &[
            (sql, ""),
            ("INSERT INTO e VALUES ('2024-05-07')", "23503"),
            (
                "ALTER TABLE p RENAME TO q; ALTER TABLE c RENAME at TO day; INSERT INTO e VALUES ('2024-05-06'), (NULL)",
                "",
            ),
            (
                "DROP TABLE q CASCADE; INSERT INTO e VALUES ('2024-05-06')",
                "",
            ),
            (
                "SELECT quote(day) FROM c",
                "'2024-05-06'; '2024-05-06'; NULL; '2024-05-06 00:00:00'",
            ),
        ],
    );
}
