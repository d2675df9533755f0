//! This build in a cluster that is still at version 4.

use serde_json::json;
use tokio_postgres::Client;

use crate::operator::expect_success;
use crate::start_cluster;
use crate::support::{RELEASED_TENURE, TENURE, TestCluster, get_sqlstate};

const ARGUMENTS: [&str; 3] = ["--no-restart", "--compute", "small=1"];

async fn connect_at_version_4() -> (TestCluster, Client) {
    let cluster = TestCluster::start_old_build(&ARGUMENTS).await;
    let database = cluster.create_database("shop", json!({})).await;
    let session = cluster.connect(&database).await;
    (cluster, session)
}

/// Runs `script` in a new database of `source`, and imports its export into `target`. Returns the error of that import.
async fn transfer_database(
    source: &TestCluster,
    target: &TestCluster,
    index: usize,
    script: &str,
) -> Option<String> {
    let name = format!("shop{index}");
    let database = source.create_database(&name, json!({})).await;
    source
        .connect(&database)
        .await
        .batch_execute(script)
        .await
        .unwrap();
    let path = source.get_data_path().join(&name);
    let path = path.to_str().unwrap();
    expect_success(source, &["db", "export", &name, path]).await;
    let output = target.run_cli(&["db", "import", &name, path]).await;
    (!output.status.success()).then(|| String::from_utf8_lossy(&output.stderr).into_owned())
}

#[tokio::test]
async fn import_of_a_file_that_needs_version_5_is_refused() {
    let source = start_cluster(&[]).await;
    let target = TestCluster::start_old_build(&ARGUMENTS).await;
    let scripts = [
        "CREATE TABLE t (id serial PRIMARY KEY, price numeric CHECK (price > 0)); CREATE VIEW v AS SELECT price + 1 FROM t",
        "CREATE TYPE color AS ENUM ('red'); CREATE TABLE t (color color)",
        "CREATE DOMAIN code AS text NOT NULL; CREATE TABLE t (code code)",
        "CREATE TABLE t (tags text[])",
        "CREATE TABLE t (address inet)",
        "CREATE TABLE t (position bigserial)",
        "CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY (INCREMENT 2) PRIMARY KEY)",
        "CREATE TABLE t (n int); INSERT INTO t VALUES (1); ALTER TABLE t ADD m int DEFAULT 1; ALTER TABLE t ALTER m SET DEFAULT 2",
        "CREATE TABLE t (n int); CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
         CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()",
        "CREATE VIEW v AS SELECT current_setting('TimeZone')",
    ];
    for (index, script) in scripts.into_iter().enumerate() {
        let stderr = transfer_database(&source, &target, index, script).await;
        assert_eq!(
            stderr.map(|it| it.contains("needs cluster version 5")),
            (index > 0).then_some(true),
            "{script}"
        );
    }
}

#[tokio::test]
async fn import_of_a_file_that_needs_version_6_is_refused() {
    let source = start_cluster(&[]).await;
    let mut target = TestCluster::new(&ARGUMENTS, &[]);
    target.install_build(("released", 4, 5));
    target.start_again().await;
    let function = "CREATE DOMAIN amount AS int; CREATE FUNCTION f(int) RETURNS int LANGUAGE sql AS 'SELECT 1'";
    for (index, script) in [
        "CREATE TABLE t (n amount)",
        "REVOKE EXECUTE ON FUNCTION f FROM PUBLIC",
        "REVOKE CONNECT ON DATABASE shop2 FROM PUBLIC",
        "CREATE FUNCTION g(amount) RETURNS int LANGUAGE sql AS 'SELECT 1'",
        "CREATE FUNCTION g() RETURNS amount LANGUAGE sql AS 'SELECT 1'",
        r#"CREATE TABLE t (word text COLLATE "C" CHECK (word ~ '\S'))"#,
        r#"CREATE DOMAIN word AS text CHECK (initcap(VALUE COLLATE "C") = VALUE)"#,
    ]
    .into_iter()
    .enumerate()
    {
        let stderr =
            transfer_database(&source, &target, index, &format!("{function}; {script}")).await;
        assert_eq!(
            stderr.map(|it| it.contains("needs cluster version 6")),
            (index > 0).then_some(true),
            "{script}"
        );
    }
}

async fn query_text(session: &Client, sql: &str) -> Option<String> {
    session.query_typed(sql, &[]).await.unwrap().first()?.get(0)
}

#[tokio::test]
async fn functions_and_the_catalog_follow_the_settings_at_version_4() {
    let (_cluster, session) = connect_at_version_4().await;
    let sql = "CREATE TABLE t (id serial PRIMARY KEY); SET TIME ZONE 'Asia/Tokyo'; SET application_name = '*/ \"'";
    session.batch_execute(sql).await.unwrap();
    for (path, schema, default) in [
        ("public", Some("public"), "nextval('t_id_seq'::regclass)"),
        ("", None, "nextval('public.t_id_seq'::regclass)"),
    ] {
        let sql = format!("SELECT pg_catalog.set_config('search_path', '{path}', false)");
        session.batch_execute(&sql).await.unwrap();
        for (sql, expected) in [
            ("SELECT current_schema()", schema),
            ("SELECT current_schema() FROM pg_settings", schema),
            (
                "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef",
                Some(default),
            ),
            (
                "SELECT setting FROM pg_settings WHERE name = 'TimeZone'",
                Some("Asia/Tokyo"),
            ),
            (
                "SELECT setting FROM pg_settings WHERE name = 'application_name'",
                Some("*/ \""),
            ),
        ] {
            assert_eq!(
                query_text(&session, sql).await.as_deref(),
                expected,
                "{sql}"
            );
        }
    }
}

/// psycopg sends this query when it closes a cursor that it has not declared.
#[tokio::test]
async fn lookup_of_a_cursor_works_at_version_4() {
    let (_cluster, session) = connect_at_version_4().await;
    session
        .batch_execute("BEGIN; DECLARE \"it's open\" CURSOR FOR SELECT 1")
        .await
        .unwrap();
    for (name, row_count) in [("undeclared", 0), ("it''s open", 1)] {
        let sql = format!("SELECT 1 FROM pg_catalog.pg_cursors WHERE name = '{name}'");
        assert_eq!(
            session.execute(&sql, &[]).await.unwrap(),
            row_count,
            "{name}"
        );
    }
}

#[tokio::test]
async fn view_calls_current_schema_at_version_4() {
    let (_cluster, session) = connect_at_version_4().await;
    let sql = "CREATE VIEW origin AS SELECT current_schema() AS schema_name; CREATE TABLE t (name text DEFAULT current_schema)";
    session.batch_execute(sql).await.unwrap();
    for sql in [
        "TABLE origin",
        "INSERT INTO t DEFAULT VALUES RETURNING name",
    ] {
        assert_eq!(query_text(&session, sql).await.as_deref(), Some("public"));
    }
    session.batch_execute("SET search_path = ''").await.unwrap();
    let result = session.batch_execute("TABLE public.origin").await;
    assert_eq!(get_sqlstate(&result), Some("0A000"));
}

#[tokio::test]
async fn cluster_update_works_with_controllers_of_version_4() {
    let mut cluster = TestCluster::new(&ARGUMENTS, &[]);
    cluster.install_executable(RELEASED_TENURE);
    cluster.start_again().await;
    cluster.install_executable(TENURE);
    let command = ["cluster", "update", "--default-session-state", "migrate"];
    expect_success(&cluster, &command).await;
    let settings = cluster.get("/v1/cluster").await.expect_status(200);
    assert_eq!(settings["default_session_state"], "migrate");
}
