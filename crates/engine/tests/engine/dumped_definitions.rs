//! The catalog's texts, from which `pg_dump` builds a copy. That copy must behave like the original.

use tenure_protocol::statement::Settings;

use crate::legacy_scans::{edit_file, open_file};
use crate::support::*;

const RESTORE_VIEW: &str = "CREATE PROCEDURE restore_view(name text) LANGUAGE plpgsql AS $$ BEGIN
    EXECUTE format('CREATE VIEW restored_%s AS %s', name, pg_get_viewdef(name::regclass)); END $$";
const AUDIT: &str = "CREATE TYPE stage AS ENUM ('open', 'done');; CREATE TABLE task (id int, stage stage);; CREATE TABLE log (id int);;
    CREATE FUNCTION log_task() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (NEW.id); RETURN NULL; END'";
const RESTORE_TRIGGER: &str = "DO $$ DECLARE sql text := pg_get_triggerdef((SELECT oid FROM pg_trigger WHERE tgname = 'audit'));
    BEGIN DROP TRIGGER audit ON task; EXECUTE sql; END $$";

#[tokio::test]
async fn dumped_view_keeps_its_columns() {
    let setup = &format!("{RESTORE_VIEW};;
        CREATE TABLE pair (a int, b int);; INSERT INTO pair VALUES (1, 2);;
        CREATE VIEW extended (x, y, z) AS SELECT *, 3 FROM pair;;
        CREATE VIEW swapped (a, b) AS SELECT b, a FROM pair WHERE b > 0;; ALTER TABLE pair ADD c int DEFAULT 9;;
        CALL restore_view('extended');;
        CALL restore_view('swapped')");
    let cases = [
        ("SELECT z FROM restored_extended", "3"),
        ("SELECT a, b FROM restored_swapped", "2|1"),
    ];
    assert_outcomes(setup, &cases).await;
}

#[tokio::test]
async fn dumped_view_keeps_its_literals_after_a_rename() {
    let setup = &format!("{RESTORE_VIEW};;
        CREATE TYPE stage AS ENUM ('open', 'done');; CREATE TABLE task AS SELECT 1 AS id;;
        CREATE VIEW constants AS SELECT true AS flag, 'done'::stage AS stage, '{{a}}'::text[] AS tags FROM task;;
        ALTER TABLE task RENAME TO job;;
        CALL restore_view('constants')");
    let cases = [("TABLE restored_constants", "t|done|{a}")];
    assert_outcomes(setup, &cases).await;
}

#[tokio::test]
async fn dumped_view_ignores_a_later_column() {
    let setup = &format!(
        "{RESTORE_VIEW};;
        CREATE TABLE task AS SELECT 1 AS id;; CREATE TABLE owner AS SELECT 1 AS id;;
        CREATE VIEW nested AS SELECT to_json(t)::text AS body FROM (SELECT * FROM task) t;;
        CREATE VIEW joined AS SELECT count(*) AS total FROM task NATURAL JOIN owner;;
        ALTER TABLE task ADD n int DEFAULT 2;; ALTER TABLE owner ADD n int DEFAULT 3;;
        CALL restore_view('nested');;
        CALL restore_view('joined')"
    );
    let cases = [
        ("TABLE restored_nested", r#"{"id":1}"#),
        ("TABLE restored_joined", "1"),
    ];
    assert_outcomes(setup, &cases).await;
}

#[tokio::test]
async fn dumped_trigger_follows_a_renamed_function() {
    let setup = &format!("{AUDIT};;
        CREATE FUNCTION is_audited(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 = 1';;
        CREATE TRIGGER audit AFTER INSERT ON task FOR EACH ROW WHEN (is_audited(NEW.id)) EXECUTE FUNCTION log_task();;
        ALTER FUNCTION is_audited RENAME TO is_first;;
        CREATE FUNCTION is_audited(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 = 2';;
        {RESTORE_TRIGGER}");
    let cases = [("INSERT INTO task VALUES (1), (2);; TABLE log", "1")];
    assert_outcomes(setup, &cases).await;
}

#[tokio::test]
async fn dumped_trigger_and_default_follow_a_renamed_label() {
    let setup = &format!(
        r#"{AUDIT};;
        CREATE TRIGGER audit AFTER INSERT ON task FOR EACH ROW WHEN (NEW.stage = 'done') EXECUTE FUNCTION log_task();;
        ALTER TYPE stage RENAME VALUE 'done' TO 'closed';; ALTER TYPE stage ADD VALUE 'done';;
        {RESTORE_TRIGGER};;
        CREATE TYPE size AS ENUM ('a"b');; CREATE TABLE part (sizes size[] DEFAULT '{{"a\"b"}}');;
        ALTER TYPE size RENAME VALUE 'a"b' TO 'c'"#
    );
    let cases = [
        (
            "INSERT INTO task VALUES (1, 'closed'), (2, 'done');; TABLE log",
            "1",
        ),
        (
            "SELECT pg_get_expr(adbin, adrelid) LIKE '%{c}%' FROM pg_attrdef",
            "t",
        ),
    ];
    assert_outcomes(setup, &cases).await;
}

#[tokio::test]
async fn dumped_time_literal_keeps_its_value() {
    let setup = "CREATE TABLE stamp (created timestamp DEFAULT 'now'::timestamp);; INSERT INTO stamp DEFAULT VALUES";
    let [mut author, mut dumper] = Fixture::create(setup).await.connect();
    author.state.time_zone = find_zone("Asia/Tokyo");
    let sql = "CREATE TABLE event (at timestamptz CONSTRAINT is_old CHECK (at < '2000-01-01'))";
    author.query(sql).await;
    let sql = "DO $$ BEGIN EXECUTE format('CREATE TABLE restored (at timestamptz %s, created timestamp DEFAULT %s)',
        (SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'is_old'),
        (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef)); END $$";
    dumper.query(sql).await;
    let mut outcomes = Vec::new();
    for sql in [
        "INSERT INTO restored (at) VALUES ('1999-12-31 20:00Z')",
        "INSERT INTO restored DEFAULT VALUES RETURNING created = (SELECT created FROM stamp)",
    ] {
        outcomes.push(dumper.query_outcome(sql).await);
    }
    assert_outcomes_equal(&outcomes, &["23514", "t"]);
}

/// `pg_dump` writes a column's collation only if it differs from that of its type.
#[tokio::test]
async fn catalog_shows_the_nocase_collation_of_a_column() {
    let setup = r#"CREATE TABLE person (name text, binary_name text COLLATE "C", folded_name text COLLATE NOCASE)"#;
    let sql = "SELECT attname FROM pg_attribute a JOIN pg_type t ON t.oid = a.atttypid
        WHERE attrelid = 'person'::regclass AND attcollation <> typcollation ORDER BY attnum";
    assert_outcomes(setup, &[(sql, "binary_name,folded_name")]).await;
}

/// A dump is written and restored with an empty `search_path`.
#[tokio::test]
async fn dumped_expression_has_the_schemas_of_extensions_and_functions() {
    let setup = r#"CREATE EXTENSION "uuid-ossp";; CREATE EXTENSION citext;;
        CREATE FUNCTION is_positive(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 > 0';;
        CREATE DOMAIN positive AS int CHECK (is_positive(VALUE));;
        CREATE TABLE person (id uuid DEFAULT uuid_generate_v4(), email citext DEFAULT 'a', flag bool DEFAULT is_positive(1));;
        CREATE TABLE pair (a citext, b citext, CHECK (a <> b))"#;
    let [mut client] = Fixture::create(setup).await.connect();
    let sql = "SELECT name FROM (
            SELECT attname::text, pg_get_expr(adbin, adrelid) FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
            UNION ALL SELECT conname::text, pg_get_constraintdef(oid) FROM pg_constraint WHERE conname IN ('pair_check', 'positive_check')
        ) expression (name, sql) WHERE sql NOT LIKE '%public.%' ORDER BY name";
    let settings = Settings::from_iter([("search_path", "")]);
    assert_outcomes_equal(&client.query_with_settings(sql, &settings).await, &[]);
}

/// Version 0.1.0 stored a `serial` key in this way.
#[tokio::test]
async fn catalog_has_the_sequence_of_a_legacy_autoincrement_key() {
    let sql = "CREATE TABLE task (id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO task VALUES (7); DELETE FROM task";
    let [mut client] = open_file(&edit_file(&[], sql)).connect();
    let sql =
        "SELECT atthasdef OR attidentity <> '', pg_get_serial_sequence('task', 'id') IS NOT NULL
        FROM pg_attribute WHERE attrelid = 'task'::regclass AND attname = 'id'";
    assert_outcomes_equal(&client.query(sql).await, &["t|t"]);
    let sequence = client
        .query("SELECT pg_get_serial_sequence('task', 'id')")
        .await
        .remove(0);
    let sql = format!("SELECT last_value >= 7 FROM {sequence}");
    assert_eq!(client.query(&sql).await, ["t"]);
}

/// A rename by fdb380dc or earlier has removed the source of each view.
#[tokio::test]
async fn view_without_its_source_is_restored_with_its_results_or_rejected() {
    #[rustfmt::skip]
    let cases = [
        ("int4", r#"SELECT "t"."id" AS "x" FROM "task" AS "t""#, "1,2"),
        ("int4", r#"SELECT "t"."id" AS "x" FROM "task" AS "t" WHERE ("t"."at" >= '2020-01-01 05:00:00')"#, "2"),
        ("bool", r#"SELECT 1 AS "x" FROM "task" AS "t""#, "42601"),
        ("float8", r#"SELECT CAST("t"."id" AS REAL) AS "x" FROM "task" AS "t""#, "42601"),
    ];
    for (data_type, query, expected) in cases {
        let sql = format!(
            r#"CREATE VIEW "v" /*tenure {{"revision":2,"types":["{data_type}"]}}*/ ("x") AS {query}"#
        );
        let [mut client] = open_file(&edit_file(&[], &sql)).connect();
        client.query(RESTORE_VIEW).await;
        client
            .query("CREATE TABLE task (id int, at timestamptz)")
            .await;
        client
            .query("INSERT INTO task VALUES (1, '2020-01-01 02:00Z'), (2, '2020-01-01 06:00Z')")
            .await;
        client.state.time_zone = find_zone("Asia/Tokyo");
        let outcome = client
            .query_outcome("CALL restore_view('v');; TABLE restored_v")
            .await;
        assert_eq!(outcome, expected, "{query}");
    }
}

#[tokio::test]
async fn view_is_shown_as_it_was_written_while_that_has_its_meaning() {
    let query = "SELECT *, upper(name) AS shout FROM person NATURAL JOIN team WHERE name <> 'now'";
    let setup = &format!(
        "CREATE TABLE person (id int, name text);; CREATE TABLE team (id int);; CREATE VIEW member AS {query}"
    );
    let cases = [
        ("SELECT pg_get_viewdef('member')", &*format!(" {query};")),
        (
            "ALTER TABLE team RENAME TO club;; SELECT pg_get_viewdef('member')",
            " SELECT *, upper(name) AS shout FROM public.person NATURAL JOIN public.club AS team WHERE name <> 'now';",
        ),
    ];
    assert_outcomes(setup, &cases).await;
}

#[tokio::test]
async fn catalog_has_a_sequence_for_a_legacy_key_without_autoincrement() {
    let sql = "CREATE TABLE task (id INTEGER PRIMARY KEY); CREATE TABLE detail (id INTEGER PRIMARY KEY REFERENCES task)";
    let [mut client] = open_file(&edit_file(&[], sql)).connect();
    #[rustfmt::skip]
    let cases = [
        ("SELECT objid::regclass FROM pg_depend WHERE refobjid = 'task'::regclass AND deptype = 'i'", "task_id_seq"),
        ("CREATE TABLE other (id INTEGER PRIMARY KEY);; SELECT relname FROM pg_class WHERE relkind = 'S'", "task_id_seq"),
        ("SELECT last_value, is_called FROM task_id_seq", "1|f"),
        ("INSERT INTO task VALUES (7);; SELECT last_value, is_called FROM public.task_id_seq", "7|t"),
        // An ORM runs this after it has loaded rows.
        ("SELECT setval(pg_get_serial_sequence('task', 'id'), 7) IS NULL", "t"),
        ("SELECT setval('task_id_seq', 7), setval('public.task_id_seq', 8, false)", "7|8"),
        ("SELECT setval('task_id_seq', 8)", "0A000"),
        ("SELECT nextval('task_id_seq')", "0A000"),
        ("INSERT INTO task DEFAULT VALUES RETURNING id", "8"),
        ("CREATE SEQUENCE task_id_seq;; SELECT nextval('task_id_seq'), last_value FROM task_id_seq1", "1|8"),
    ];
    for (sql, expected) in cases {
        assert_eq!(client.query_outcome(sql).await, expected, "{sql}");
    }
}

/// Django sends this before it alters a foreign key.
#[tokio::test]
async fn legacy_foreign_key_has_the_name_of_the_catalog_in_set_constraints() {
    let sql = "CREATE TABLE p (id INTEGER PRIMARY KEY); CREATE TABLE c (a int REFERENCES p DEFERRABLE INITIALLY DEFERRED,
        b int CONSTRAINT named REFERENCES p DEFERRABLE INITIALLY DEFERRED)";
    let [mut client] = open_file(&edit_file(&[], sql)).connect();
    for (name, values, expected) in [
        ("c_a_fkey", "1, NULL", "23503"),
        ("c_a_fkey", "NULL, 1", "ok"),
        ("named", "NULL, 1", "23503"),
        ("named", "1, NULL", "ok"),
    ] {
        let sql =
            format!("BEGIN;; INSERT INTO c VALUES ({values});; SET CONSTRAINTS {name} IMMEDIATE");
        assert_eq!(client.query_outcome(&sql).await, expected, "{sql}");
        client.query_outcome("ROLLBACK").await;
    }
}

/// A legacy definition compares the stored text, which is in UTC.
#[tokio::test]
async fn legacy_view_is_restored_with_its_times_or_rejected() {
    #[rustfmt::skip]
    let cases = [
        ("at >= '2020-01-01 05:00:00'", "3"),
        ("at < '2020-01-01'", "1"),
        ("at >= '2020-01-01' AND note <> '2020-01-02'", "2,3"),
        ("note = '2020-01-01'", "1"),
        ("at > '2020-01-01'", "42601"),
        ("at >= '2020-01-01' AND note <> '2020-01-01'", "42601"),
    ];
    for (condition, expected) in cases {
        let sql = format!(
            "CREATE TABLE task (id int, at timestamptz, note text); CREATE VIEW v AS SELECT id FROM task WHERE {condition};
            INSERT INTO task VALUES (1, '2019-12-31 20:00:00', '2020-01-01'), (2, '2020-01-01 00:00:00', ''), (3, '2020-01-01 06:00:00', '')"
        );
        let [mut client] = open_file(&edit_file(&[], &sql)).connect();
        client.query(RESTORE_VIEW).await;
        client.state.time_zone = find_zone("Asia/Tokyo");
        let sql = "CALL restore_view('v');; TABLE restored_v";
        assert_eq!(client.query_outcome(sql).await, expected, "{condition}");
    }
}

#[tokio::test]
async fn legacy_check_and_default_are_restored_with_their_times() {
    let sql = "CREATE TABLE event (at timestamptz DEFAULT '1999-01-01' CHECK (at < '2000-01-01'))";
    let [mut client] = open_file(&edit_file(&[], sql)).connect();
    client.state.time_zone = find_zone("Asia/Tokyo");
    let sql = "DO $$ BEGIN EXECUTE format('CREATE TABLE restored (at timestamptz DEFAULT %s %s)',
        (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef), (SELECT pg_get_constraintdef(oid) FROM pg_constraint)); END $$;;
        INSERT INTO restored VALUES (DEFAULT), ('1999-12-31 20:00Z') RETURNING at = '1999-01-01 00:00Z'";
    assert_eq!(client.query_outcome(sql).await, "t,f");
}

/// A full join with `USING` has no form that names the schema of its operator.
#[tokio::test]
async fn dump_rejects_a_citext_comparison_that_postgresql_would_make_by_case() {
    let setup = "CREATE EXTENSION citext;; CREATE TABLE person (email citext, name text);;
        CREATE VIEW merged AS SELECT email FROM person a FULL JOIN person b USING (email);;
        CREATE VIEW mixed AS SELECT CASE email WHEN name THEN 1 WHEN 'a' THEN 2 END AS n FROM person;;
        CREATE VIEW plain AS SELECT email IS DISTINCT FROM name AS a, (email = 'a') IS DISTINCT FROM true AS b FROM person";
    let [mut client] = Fixture::create(setup).await.connect();
    let sql = "SELECT viewname FROM pg_views WHERE definition LIKE ' NOT RESTORABLE%' ORDER BY 1";
    assert_outcomes_equal(&client.query(sql).await, &[]);
    let settings = Settings::from_iter([("search_path", "")]);
    let names = client.query_with_settings(sql, &settings).await;
    assert_outcomes_equal(&names, &["merged", "mixed"]);
}

#[tokio::test]
async fn dumped_view_with_the_fields_of_a_whole_row_ignores_a_later_column() {
    let setup = &format!(
        "{RESTORE_VIEW};; CREATE TABLE task AS SELECT 1 AS id;;
        CREATE VIEW fields AS SELECT (task).* FROM task;; ALTER TABLE task ADD note text"
    );
    assert_outcomes(
        setup,
        &[("CALL restore_view('fields');; TABLE restored_fields", "1")],
    )
    .await;
}

#[tokio::test]
async fn dumped_view_with_a_field_of_a_whole_row_follows_its_rename() {
    let setup = &format!(
        "{RESTORE_VIEW};; CREATE TABLE task AS SELECT 1 AS id;;
        CREATE VIEW fields AS SELECT (task).id FROM task;; ALTER TABLE task RENAME id TO key"
    );
    assert_outcomes(
        setup,
        &[("CALL restore_view('fields');; TABLE restored_fields", "1")],
    )
    .await;
}

/// An earlier release may have stored a query that this one refuses, and that PostgreSQL accepts.
#[tokio::test]
async fn refused_source_is_shown_unless_its_star_has_gained_a_column() {
    let sql = r#"CREATE VIEW "v" /*tenure {"revision":2,"types":["int4","int4"]}*/ ("id", "n") AS
        /*tenure {"source":"SELECT *, 1 AS n FROM task INTERSECT ALL SELECT 1, 1"}*/ SELECT "t"."id", 1 FROM "task" AS "t""#;
    let [mut client] = open_file(&edit_file(&[], sql)).connect();
    let is_rejected = "SELECT pg_get_viewdef('v') LIKE ' NOT RESTORABLE%'";
    client.query("CREATE TABLE task (id int)").await;
    assert_eq!(client.query(is_rejected).await, ["f"]);
    client.query("ALTER TABLE task ADD note text").await;
    assert_eq!(client.query(is_rejected).await, ["t"]);
}

#[tokio::test]
async fn dumped_view_with_all_fields_of_a_whole_row_follows_a_rename() {
    let setup = &format!(
        "{RESTORE_VIEW};; CREATE TABLE task AS SELECT 2 AS n, 1 AS id;;
        CREATE VIEW fields AS SELECT (task).* FROM task;; ALTER TABLE task RENAME id TO key"
    );
    assert_outcomes(
        setup,
        &[(
            "CALL restore_view('fields');; SELECT id FROM restored_fields",
            "1",
        )],
    )
    .await;
}

#[tokio::test]
async fn dumped_trigger_with_a_whole_row_keeps_its_columns() {
    let setup = &format!("{AUDIT};; ALTER TABLE task ADD is_admin bool, ADD is_active bool;;
        INSERT INTO task VALUES (1, NULL, false, true), (2, NULL, true, false);;
        CREATE TRIGGER audit AFTER UPDATE ON task FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.* AND NEW.is_active) EXECUTE FUNCTION log_task();;
        ALTER TABLE task RENAME stage TO phase;; ALTER TABLE task ADD extra int;;
        {RESTORE_TRIGGER}");
    assert_outcomes(setup, &[("UPDATE task SET extra = 1;; TABLE log", "1")]).await;
}

#[tokio::test]
async fn dumped_definition_keeps_each_of_several_namesakes() {
    let setup = &format!("{RESTORE_VIEW};; CREATE SCHEMA app;;
        CREATE FUNCTION lower(text) RETURNS text RETURN 'stored';;
        CREATE FUNCTION get_name(int) RETURNS text RETURN 'public';; CREATE FUNCTION app.get_name(int) RETURNS text RETURN 'app';;
        CREATE FUNCTION uuid_generate_v4() RETURNS uuid RETURN '00000000-0000-4000-8000-000000000001'::uuid;;
        CREATE TABLE task AS SELECT 1 AS id;; CREATE TABLE app.task AS SELECT 2 AS id");
    #[rustfmt::skip]
    let cases = [
        ("public, pg_catalog", "lower('A')", "stored"),
        ("public, pg_catalog", "pg_catalog.lower('A') || lower('A')", "astored"),
        ("public", "lower('A') || public.lower('A')", "astored"),
        ("app, public", "get_name(1) || public.get_name(1)", "apppublic"),
        ("public, app", "get_name(1) || app.get_name(1)", "publicapp"),
        ("app, public, pg_catalog", "public.get_name(1) || get_name(1) || lower('A')", "publicappstored"),
        ("public", "right(uuid_generate_v4()::text, 12)", "000000000001"),
        ("app, public", "(SELECT id FROM task) || '/' || (SELECT id FROM public.task) || (SELECT app.task + app.task FROM (SELECT 2 AS task) app)", "2/14"),
    ];
    for (path, value, expected) in cases {
        let [mut client] = Fixture::create(setup).await.connect();
        let settings = Settings::from_iter([("search_path", path)]);
        let sql = format!("CREATE VIEW public.v AS SELECT {value} AS value");
        client.query_with_settings(&sql, &settings).await;
        let outcome = client
            .query_outcome("CALL restore_view('v');; TABLE restored_v")
            .await;
        assert_eq!(outcome, expected, "view of {value} under {path}");
        if !value.contains("SELECT") {
            let sql = format!("CREATE TABLE public.t (value text DEFAULT {value})");
            client.query_with_settings(&sql, &settings).await;
            let settings = Settings::from_iter([("search_path", "")]);
            let sql = "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef";
            let text = client.query_with_settings(sql, &settings).await.remove(0);
            let values = client
                .query_with_settings(&format!("SELECT {text}"), &settings)
                .await;
            assert_eq!(values, [expected], "default {text}");
        }
    }
}

#[tokio::test]
async fn dumped_trigger_with_a_field_of_a_whole_row_follows_its_rename() {
    let setup = &format!("{AUDIT};;
        CREATE TRIGGER audit AFTER INSERT ON task FOR EACH ROW WHEN ((NEW).stage = 'done') EXECUTE FUNCTION log_task();;
        ALTER TABLE task RENAME stage TO phase;; ALTER TABLE task RENAME id TO stage;; ALTER TABLE task RENAME stage TO id");
    let sql = format!("{RESTORE_TRIGGER};; INSERT INTO task VALUES (1, 'done');; TABLE log");
    assert_outcomes(setup, &[(&sql, "1")]).await;
}

#[tokio::test]
async fn dump_keeps_an_alias_with_the_name_of_an_extensions_function() {
    let setup = "CREATE EXTENSION pgcrypto;; CREATE VIEW v AS SELECT a FROM (VALUES (1)) digest(a)";
    let [mut client] = Fixture::create(setup).await.connect();
    let sql = "SELECT pg_get_viewdef('public.v') LIKE '%public.digest%'";
    let settings = Settings::from_iter([("search_path", "")]);
    assert_outcomes_equal(&client.query_with_settings(sql, &settings).await, &["f"]);
}

/// SQLite's names match in any letter case.
#[tokio::test]
async fn dumped_legacy_view_quotes_a_name_with_capitals() {
    let sql = "CREATE TABLE Task (id int); CREATE VIEW v AS SELECT id FROM Task";
    let [mut client] = open_file(&edit_file(&[], sql)).connect();
    let sql = r#"SELECT pg_get_viewdef('v') LIKE '%"Task"%'"#;
    assert_outcomes_equal(&client.query(sql).await, &["t"]);
}

#[tokio::test]
async fn dumped_view_reads_no_other_field_of_a_functions_result() {
    let setup = &format!(
        "{RESTORE_VIEW};; CREATE TABLE pair AS SELECT 1 AS a, 2 AS b;;
        CREATE FUNCTION list_pairs() RETURNS SETOF pair LANGUAGE sql AS 'SELECT * FROM pair';;
        CREATE VIEW first AS SELECT a FROM list_pairs();; CREATE VIEW both_fields AS SELECT * FROM list_pairs();;
        ALTER TABLE pair ADD c int"
    );
    let swap = "ALTER TABLE pair RENAME a TO old_a;; ALTER TABLE pair RENAME b TO a;; CALL restore_view('first')";
    let cases = [
        ("CALL restore_view('first');; TABLE restored_first", "1"),
        (
            "CALL restore_view('both_fields');; TABLE restored_both_fields",
            "1|2",
        ),
        (
            &*format!("DROP VIEW IF EXISTS restored_first;; {swap}"),
            "42601",
        ),
    ];
    assert_outcomes(setup, &cases).await;
}

#[tokio::test]
async fn dumped_trigger_compares_the_fields_that_its_rows_had() {
    for condition in [
        "ROW(OLD.*) IS DISTINCT FROM ROW(NEW.*)",
        "ROW(OLD.*) <> ROW(NEW.*)",
    ] {
        let setup = &format!("{AUDIT};; INSERT INTO task VALUES (1, 'open');;
            CREATE TRIGGER audit AFTER UPDATE ON task FOR EACH ROW WHEN ({condition}) EXECUTE FUNCTION log_task();;
            ALTER TABLE task ADD note text DEFAULT ''");
        let sql = format!(
            "{RESTORE_TRIGGER};; UPDATE task SET note = 'a';; UPDATE task SET id = 2;; TABLE log"
        );
        assert_outcomes(setup, &[(&sql, "2")]).await;
    }
}

#[tokio::test]
#[should_panic(expected = "got <42601>")]
async fn known_issue_dumped_view_follows_a_renamed_field_of_a_functions_result() {
    let setup = &format!(
        "{RESTORE_VIEW};; CREATE TABLE pair AS SELECT 1 AS a;;
        CREATE FUNCTION list_pairs() RETURNS SETOF pair LANGUAGE sql AS 'SELECT * FROM pair';;
        CREATE VIEW first AS SELECT a FROM list_pairs();; ALTER TABLE pair RENAME a TO b"
    );
    assert_outcomes(
        setup,
        &[("CALL restore_view('first');; TABLE restored_first", "1")],
    )
    .await;
}

#[tokio::test]
#[should_panic(expected = "got <NOT RESTORABLE>")]
async fn known_issue_dumped_view_has_the_schema_of_a_type_in_a_column_definition_list() {
    let setup = r#"CREATE TYPE mood AS ENUM ('ok');;
        CREATE VIEW first AS SELECT m FROM jsonb_to_record('{"m": "ok"}') AS r (m mood);;
        CREATE FUNCTION dump_view() RETURNS text SET search_path = '' LANGUAGE sql AS $$ SELECT pg_get_viewdef('public.first'::regclass) $$"#;
    let select = "SELECT substring(dump_view() FROM 'NOT RESTORABLE|public.mood')";
    assert_outcomes(setup, &[(select, "public.mood")]).await;
}

#[tokio::test]
#[should_panic(expected = "got <f|f>")]
async fn known_issue_catalog_shows_a_conflict_clause_and_a_generated_plain_key() {
    let setup =
        "CREATE TABLE t (id integer PRIMARY KEY, a int CONSTRAINT k UNIQUE ON CONFLICT IGNORE)";
    let sql = "SELECT pg_get_constraintdef(oid) LIKE '%IGNORE%', EXISTS (SELECT FROM pg_sequence) FROM pg_constraint WHERE conname = 'k'";
    assert_outcomes(setup, &[(sql, "t|t")]).await;
}
