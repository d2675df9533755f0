//! An import or export cannot run the stored functions that a file's definitions call.

use serde_json::json;

use super::formats::read_credentials;
use super::round_trips::check_round_trips;
use super::start_shop;
use crate::support::{TestCluster, get_sqlstate, query_integer};

#[tokio::test]
async fn import_converts_a_file_whose_check_and_index_call_a_stored_function() {
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let database = cluster.create_database("shop", json!({})).await;
    let script = "
        CREATE FUNCTION is_positive(int) RETURNS boolean IMMUTABLE LANGUAGE sql AS 'SELECT $1 > 0';
        CREATE TABLE t (id int PRIMARY KEY, v int CHECK (is_positive(v)));
        CREATE INDEX ON t (is_positive(v - 1));
        INSERT INTO t VALUES (1, 1), (2, 2), (3, 3);
        CREATE TABLE events (created timestamp)";
    cluster
        .connect(&database)
        .await
        .batch_execute(script)
        .await
        .unwrap();
    let path = cluster.get_data_path().join("export.db");
    let path = path.to_str().unwrap();
    let output = cluster.run_cli(&["db", "export", "shop", path]).await;
    assert!(output.status.success(), "the export failed");
    rusqlite::Connection::open(path)
        .unwrap()
        .execute_batch("INSERT INTO events VALUES ('2024-05-06')")
        .unwrap();
    let output = cluster.run_cli(&["db", "import", "copy", path]).await;
    assert!(output.status.success(), "{output:?}");
    let client = cluster.connect(&read_credentials(&cluster, "copy")).await;
    let sql =
        "SELECT count(*) FROM t, events WHERE is_positive(v - 1) AND created = '2024-05-06 00:00'";
    assert_eq!(query_integer(&client, sql).await.unwrap(), 2);
    let result = client.batch_execute("INSERT INTO t VALUES (4, 0)").await;
    assert_eq!(get_sqlstate(&result), Some("23514"));
}

/// Runs `script`, which creates the table `t` and may call `multiply`, and exports and imports the database.
async fn check_round_trips_with_function(script: &str) {
    let (cluster, _, client) = start_shop(&[], json!({})).await;
    let function =
        "CREATE FUNCTION multiply(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * $1'";
    client.batch_execute(function).await.unwrap();
    client.batch_execute(script).await.unwrap();
    check_round_trips(&cluster, "shop", &client, "TABLE t").await;
}

#[tokio::test]
async fn table_with_a_stored_function_and_an_added_column_exports() {
    check_round_trips_with_function(
        "CREATE TABLE t (n int, doubled int GENERATED ALWAYS AS (multiply(n)) STORED);
        INSERT INTO t (n) VALUES (1); ALTER TABLE t ADD at timestamptz DEFAULT now()",
    )
    .await;
}

#[tokio::test]
async fn export_with_a_stored_function_in_a_virtual_column_imports() {
    check_round_trips_with_function(
        "CREATE TABLE t (n int, doubled int GENERATED ALWAYS AS (multiply(n)) VIRTUAL);
        INSERT INTO t (n) VALUES (1)",
    )
    .await;
}
