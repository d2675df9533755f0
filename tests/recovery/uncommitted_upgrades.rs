//! This build in a cluster that is still at version 4.

use serde_json::json;
use tokio_postgres::Client;

use crate::operator::expect_success;
use crate::start_cluster;
use crate::support::{RELEASED_TENURE, TENURE, TestCluster};

const ARGUMENTS: [&str; 3] = ["--no-restart", "--compute", "small=1"];

async fn connect_at_version_4() -> (TestCluster, Client) {
    let cluster = TestCluster::start_old_build(&ARGUMENTS).await;
    let database = cluster.create_database("shop", json!({})).await;
    let session = cluster.connect(&database).await;
    (cluster, session)
}

/// A writer of 48f26e56 would return the enum's values as numbers.
#[tokio::test]
#[should_panic(expected = "the import has stored an enum at version 4")]
async fn known_issue_import_of_a_file_that_needs_version_5_is_refused() {
    let source = start_cluster(&[]).await;
    let database = source.create_database("shop", json!({})).await;
    let script = "CREATE TYPE color AS ENUM ('red'); CREATE TABLE shirts (color color)";
    let session = source.connect(&database).await;
    session.batch_execute(script).await.unwrap();
    let path = source.get_data_path().join("export.db");
    let path = path.to_str().unwrap();
    expect_success(&source, &["db", "export", "shop", path]).await;
    let target = TestCluster::start_old_build(&ARGUMENTS).await;
    let output = target.run_cli(&["db", "import", "shop", path]).await;
    assert!(
        !output.status.success(),
        "the import has stored an enum at version 4"
    );
    assert!(String::from_utf8_lossy(&output.stderr).contains("version"));
}

#[tokio::test]
#[should_panic(expected = "the current schema is Some(\"public\")")]
async fn known_issue_function_follows_an_empty_search_path_or_fails() {
    let (_cluster, session) = connect_at_version_4().await;
    let sql = "SELECT pg_catalog.set_config('search_path', '', false)";
    session.batch_execute(sql).await.unwrap();
    if let Ok(rows) = session.query_typed("SELECT current_schema()", &[]).await {
        let schema: Option<&str> = rows[0].get(0);
        assert_eq!(schema, None, "the current schema is {schema:?}");
    }
}

/// psycopg sends this query when it closes a cursor that it has not declared.
#[tokio::test]
#[should_panic(expected = "E0A000")]
async fn known_issue_lookup_of_a_cursor_works_at_version_4() {
    let (_cluster, session) = connect_at_version_4().await;
    let sql = "SELECT 1 FROM pg_catalog.pg_cursors WHERE name = 'undeclared'";
    session.batch_execute(sql).await.unwrap();
}

#[tokio::test]
#[should_panic(expected = "in this definition before cluster version 5")]
async fn known_issue_view_calls_current_schema_at_version_4() {
    let (_cluster, session) = connect_at_version_4().await;
    let sql = "CREATE VIEW origin AS SELECT current_schema() AS schema_name";
    session.batch_execute(sql).await.unwrap();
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
