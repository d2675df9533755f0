//! A schema change keeps every value and object that it does not name.

use crate::database::Database;
use crate::definitions::{check_steps, get_outcome};

#[test]
fn a_change_of_type_keeps_the_stored_rows() {
    check_steps(
        "",
        &[
            (
                "CREATE TABLE t (id integer PRIMARY KEY, n integer UNIQUE, b integer) WITHOUT ROWID; INSERT INTO t VALUES (1, 901, 100)",
                "",
            ),
            ("ALTER TABLE t ALTER id TYPE bigint; TABLE t", "1|901|100"),
            (
                "CREATE TABLE u (bits int, mask bigint AS (bits << 30), code UNIQUE); CREATE INDEX ON u (mask); INSERT INTO u VALUES (3, '5')",
                "",
            ),
            (
                "ALTER TABLE u ALTER bits TYPE bigint; SELECT bits FROM u WHERE mask = 3221225472",
                "3",
            ),
            (
                "ALTER TABLE u ALTER code TYPE any; SELECT bits FROM u WHERE code = '5'",
                "3",
            ),
            // The affinity changes from BLOB to TEXT, INTEGER and BLOB again, and the index must follow.
            (
                "INSERT INTO u VALUES (1, 7); ALTER TABLE u ALTER code TYPE text; SELECT bits FROM u WHERE code IN ('5', '7') ORDER BY code",
                "3; 1",
            ),
            (
                "ALTER TABLE u ALTER code TYPE int USING code::int; SELECT bits FROM u WHERE code = '5'",
                "3",
            ),
            (
                "ALTER TABLE u ALTER code TYPE any USING '0' || code::text; DELETE FROM u WHERE code = '07'; SELECT code FROM u WHERE code = '05'",
                "05",
            ),
            (
                "ALTER TABLE u ADD s varchar(3) DEFAULT 'ab    '; ALTER TABLE u ALTER s TYPE varchar(9); SELECT length(s) FROM u",
                "3",
            ),
            (
                "CREATE TABLE v (n int CHECK (n << 30 < 0)); INSERT INTO v VALUES (3); ALTER TABLE v ALTER n TYPE bigint",
                "23514",
            ),
            (
                "CREATE TABLE w (at timestamp(0) DEFAULT '2024-12-31 23:59:59.6'); ALTER TABLE w ALTER at TYPE timestamp",
                "",
            ),
            (
                "INSERT INTO w DEFAULT VALUES RETURNING at",
                "2024-12-31 23:59:59.6",
            ),
        ],
    );
}

#[test]
fn a_change_to_any_keeps_the_values_and_their_matches() {
    const QUERY: &str = "SELECT code FROM t WHERE code = '012'";
    let tables = [("any", "12"), ("int", "12"), ("", "012"), ("text", "012")];
    let create_table = |type_name: &str| {
        format!("CREATE TABLE t (code {type_name} UNIQUE); INSERT INTO t VALUES ('012')")
    };
    let change = format!("ALTER TABLE t ALTER code TYPE any; {QUERY}");
    for (type_name, expected) in tables {
        let setup = format!("{}; {QUERY}", create_table(type_name));
        check_steps(
            "",
            &[(&setup, expected), (&change, expected), (&change, expected)],
        );
    }
    for (type_name, expected) in tables.into_iter().chain([("string", "12")]) {
        check_steps(
            &create_table(type_name),
            &[(QUERY, expected), (&change, expected)],
        );
    }
}

#[test]
fn an_untyped_column_becomes_text_under_a_check_with_a_literal() {
    check_steps(
        "",
        &[
            (
                "CREATE TABLE t (zip any CHECK (zip <> '')); CREATE INDEX ON t (zip) WHERE zip IN ('a', 'b'); INSERT INTO t VALUES ('a')",
                "",
            ),
            ("ALTER TABLE t ALTER zip TYPE bytea USING 'x'", "0A000"),
            ("ALTER TABLE t ALTER zip TYPE text; SELECT zip FROM t", "a"),
            ("INSERT INTO t VALUES ('')", "23514"),
        ],
    );
}

#[test]
fn a_converted_legacy_column_keeps_its_expressions_and_rowids() {
    let schema = r#"CREATE TABLE t (id bigint PRIMARY KEY, doc text, name text AS (doc ->> '$.name') STORED, n int DEFAULT (length(CAST(9.9 AS integer))));
        CREATE VIRTUAL TABLE search USING fts5(doc, content='t'); INSERT INTO t (id, doc) VALUES (2, '{"name": "Ada"}')"#;
    check_steps(
        schema,
        &[
            ("ALTER TABLE t ALTER name TYPE text", "0A000"),
            (
                "ALTER TABLE t ALTER n TYPE int; INSERT INTO t (id) VALUES (1); SELECT rowid, name, n FROM t",
                "1|Ada|1; 2|NULL|1",
            ),
            ("ALTER TABLE t ALTER id TYPE bigint", "2BP01"),
            ("DROP TABLE search; ALTER TABLE t ALTER id TYPE bigint", ""),
        ],
    );
}

#[test]
fn unrelated_legacy_objects_stay() {
    let schema = r#"CREATE TABLE t (id INTEGER PRIMARY KEY, n int, "desc" text, "end" int, "like" int, fax text, memo text,
            CHECK (CASE WHEN n NOT LIKE '7' THEN n > 0 ELSE 1 END));
        CREATE UNIQUE INDEX by_n ON t (n DESC); CREATE TABLE log (memo text); CREATE TABLE u (price numeric);
        CREATE VIEW v AS SELECT n FROM t WHERE EXISTS (SELECT * FROM log WHERE memo > '') ORDER BY n DESC;
        CREATE VIEW w AS SELECT ALL * FROM u;
        CREATE TRIGGER a AFTER INSERT ON MAIN.t BEGIN INSERT INTO log VALUES ('a'); END;
        CREATE TRIGGER b AFTER INSERT ON t BEGIN INSERT INTO log WITH t AS (SELECT 1) SELECT 'b' FROM t; END"#;
    check_steps(
        schema,
        &[
            (
                r#"ALTER TABLE t DROP "desc" CASCADE, DROP "end", DROP "like", DROP fax CASCADE"#,
                "",
            ),
            ("ALTER TABLE t DROP memo CASCADE", "2BP01"),
            (
                "ALTER TABLE t ALTER n SET DEFAULT 1; INSERT INTO t DEFAULT VALUES; SELECT memo FROM log ORDER BY 1",
                "a; b",
            ),
            ("INSERT INTO t (n) VALUES (1)", "23505"),
            ("INSERT INTO t (n) VALUES (-1)", "23514"),
            ("TABLE v", "1"),
            ("ALTER TABLE u ALTER price TYPE numeric(10, 2)", "0A000"),
            (
                "DROP VIEW w; ALTER TABLE u ALTER price SET DEFAULT '1.5'; ALTER TABLE u ALTER price TYPE numeric",
                "",
            ),
        ],
    );
}

#[test]
fn cascade_drops_the_foreign_keys_of_a_parent_key() {
    check_steps(
        "",
        &[
            (
                "PRAGMA foreign_keys = ON; CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (id int REFERENCES p ON DELETE CASCADE)",
                "",
            ),
            (
                "CREATE UNIQUE INDEX p_id ON p (id); INSERT INTO p VALUES (1); INSERT INTO c VALUES (1)",
                "",
            ),
            ("ALTER TABLE p DROP CONSTRAINT p_pkey", "2BP01"),
            (
                "ALTER TABLE p DROP CONSTRAINT p_pkey CASCADE; DELETE FROM p; TABLE c",
                "1",
            ),
            (
                "CREATE UNIQUE INDEX c_id ON c (id); CREATE TABLE links (p int REFERENCES p (id), c int REFERENCES c (id))",
                "",
            ),
            (
                "CREATE UNIQUE INDEX other ON p (id); DROP INDEX other CASCADE",
                "0A000",
            ),
            (
                "DROP INDEX other; DROP INDEX p_id, c_id CASCADE; INSERT INTO links VALUES (7, 7)",
                "",
            ),
        ],
    );
}

#[test]
fn quoted_types_identity_starts_and_legacy_constraint_names_hold() {
    check_steps(
        "CREATE TABLE users (email TEXT UNIQUE, other TEXT UNIQUE)",
        &[
            (
                "ALTER TABLE users RENAME email TO old; ALTER TABLE users RENAME other TO email",
                "",
            ),
            (
                "ALTER TABLE users DROP CONSTRAINT users_email_key; INSERT INTO users (email) VALUES ('a'), ('a')",
                "23505",
            ),
            (
                r#"CREATE TABLE t (id serial PRIMARY KEY, a "numeric", j "jsonb")"#,
                "",
            ),
            (
                "ALTER TABLE t ALTER id DROP DEFAULT, ALTER id ADD GENERATED BY DEFAULT AS IDENTITY (START WITH 1000)",
                "",
            ),
            (
                "INSERT INTO t (a, j) VALUES (1234567890123456789.10, '1.0'); TABLE t",
                "1000|1234567890123456789.10|1.0",
            ),
        ],
    );
}

#[test]
fn the_final_check_detects_each_planted_difference() {
    for (original, planted) in [
        ("*/ integer NOT NULL", "*/ bigint NOT NULL"),
        ("*/ text", "*/ blob"),
        ("*/ text", "*/ text COLLATE NOCASE"),
        (r#"UNIQUE ("s")"#, r#"UNIQUE ("s" DESC)"#),
        (r#""n" /*"#, r#""m", "n" /*"#),
        ("*/ text", "*/ text REFERENCES t"),
    ] {
        let database =
            Database::new("CREATE TABLE t (id integer PRIMARY KEY, s text UNIQUE) WITHOUT ROWID");
        let mut translation = database.translate("ALTER TABLE t ADD n int", &[]).unwrap();
        // The first statement updates the stored catalog.
        translation.statements[1] = translation.statements[1].replace(original, planted);
        let error = database
            .run_translation(&translation, &[])
            .expect_err(planted);
        assert!(error.message.contains("would damage"), "{planted}: {error}");
    }
}

#[test]
fn truncate_follows_a_long_chain_of_foreign_keys_with_few_queries() {
    const TABLE_COUNT: usize = 60;
    let database = Database::new(
        "CREATE SCHEMA app; CREATE TABLE app.t0 (id int PRIMARY KEY); INSERT INTO app.t0 VALUES (1)",
    );
    for index in 1..=TABLE_COUNT {
        let parent_index = index - 1;
        let sql = format!(
            "CREATE TABLE app.t{index} (id int PRIMARY KEY REFERENCES app.t{parent_index}); INSERT INTO app.t{index} VALUES (1)"
        );
        database.run_script(&sql).unwrap();
    }
    database.query_count.set(0);
    assert_eq!(
        get_outcome(
            &database,
            &format!("TRUNCATE app.t0 CASCADE; SELECT count(*) FROM app.t{TABLE_COUNT}")
        ),
        "0"
    );
    assert!(
        database.query_count.get() < 10 * TABLE_COUNT,
        "{:?}",
        database.query_count
    );
}

#[test]
fn a_rename_replaces_no_keyword_in_a_source() {
    check_steps(
        "",
        &[
            (
                r#"CREATE TABLE t ("when" int CHECK (CASE WHEN "when" > 0 THEN true ELSE false END))"#,
                "",
            ),
            (
                r#"ALTER TABLE t RENAME "when" TO n; ALTER TABLE t ALTER n TYPE bigint; INSERT INTO t VALUES (0)"#,
                "23514",
            ),
        ],
    );
}
