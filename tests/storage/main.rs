//! Branches, imports, exports, retention and disposable page servers, on a cluster of real processes.

mod branches;
mod exported_schemas;
mod formats;
mod generated_schemas;
mod handoffs;
mod imported_comparisons;
mod imported_definitions;
mod imported_functions;
mod imported_values;
mod index_builds;
#[cfg(debug_assertions)]
mod interrupted_exports;
mod large_transactions;
mod legacy_forms;
mod outages;
mod retention;
mod round_trips;
mod s3;
mod s3_write_faults;
mod stored_definitions;
mod transfer;
mod written_exports;
mod written_round_trips;

use std::path::{Path, PathBuf};
use std::process::Output;

use serde_json::{Value, json};
use support::{TestCluster, TestDatabase, query_integer, wait_until};
use tenure_test_support as support;
use tokio_postgres::Client;

const NO_GRACE_PERIOD: &str = "--deletion-grace-seconds=0";

/// Starts a cluster with the database `shop`, which has the empty table `items`.
async fn start_shop(arguments: &[&str], options: Value) -> (TestCluster, TestDatabase, Client) {
    let arguments = [&["--compute", "small=2", NO_GRACE_PERIOD], arguments].concat();
    let cluster = TestCluster::start(&arguments).await;
    let database = cluster.create_database("shop", options).await;
    let client = cluster.connect(&database).await;
    let schema = "CREATE TABLE items (id INTEGER PRIMARY KEY, payload BLOB)";
    client.batch_execute(schema).await.unwrap();
    (cluster, database, client)
}

/// Commits one transaction of about 1 kB for each row.
async fn insert_items(client: &Client, row_count: u32) {
    let sql = format!(
        "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < {row_count}) \
         INSERT INTO items (payload) SELECT randomblob(1000) FROM numbers"
    );
    client.batch_execute(&sql).await.unwrap();
}

/// It reads every page, and also asserts that SQLite finds them consistent.
async fn count_items(client: &Client) -> i64 {
    let rows = client
        .query_typed("PRAGMA integrity_check", &[])
        .await
        .unwrap();
    assert_eq!(rows[0].get::<_, &str>(0), "ok");
    query_integer(client, "SELECT count(*) FROM items")
        .await
        .unwrap()
}

async fn query_text(client: &Client, sql: &str) -> String {
    client.query_typed(sql, &[]).await.unwrap()[0].get(0)
}

/// Wakes the stopped `database`, so that its pages come from a page server, and stops it again.
async fn count_stored_items(cluster: &TestCluster, database: &TestDatabase) -> i64 {
    let client = cluster.connect(database).await;
    let item_count = count_items(&client).await;
    drop(client);
    stop_database(cluster, &database.name).await;
    item_count
}

async fn stop_database(cluster: &TestCluster, name: &str) {
    let path = format!("/v1/databases/{name}/stop");
    let is_stopped = async || cluster.post(&path, json!({})).await.status == 200;
    wait_until("the closed sessions permit a stop", is_stopped).await;
}

async fn delete_database(cluster: &TestCluster, name: &str) {
    stop_database(cluster, name).await;
    let response = cluster.delete(&format!("/v1/databases/{name}")).await;
    response.expect_status(204);
}

async fn create_branch(cluster: &TestCluster, name: &str, ancestor: Value) -> TestDatabase {
    cluster
        .create_database(name, json!({ "ancestor": ancestor }))
        .await
}

async fn get_commit_lsn(cluster: &TestCluster, name: &str) -> u64 {
    cluster.get_database(name).await["commit_lsn"]
        .as_u64()
        .unwrap()
}

/// Returns the directory of the database's objects, whether or not it exists.
async fn get_object_directory(cluster: &TestCluster, name: &str) -> PathBuf {
    let snapshot = cluster.get(&format!("/v1/databases/{name}/snapshot")).await;
    let id = snapshot.expect_status(200)["database_id"].to_string();
    get_store_path(cluster).join(id)
}

fn get_store_path(cluster: &TestCluster) -> PathBuf {
    cluster.get_data_path().join("object-store")
}

/// Returns the size of the files below `directory`.
fn measure_directory(directory: &Path) -> u64 {
    let entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    let measure_entry = |entry: std::fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => measure_directory(&entry.path()),
        metadata => metadata.map_or(0, |metadata| metadata.len()),
    };
    entries.map(measure_entry).sum()
}

fn count_entries(directory: &Path) -> usize {
    std::fs::read_dir(directory).unwrap().count()
}

fn count_stored_databases(cluster: &TestCluster) -> usize {
    let entries = std::fs::read_dir(get_store_path(cluster)).unwrap();
    let names = entries.map(|entry| entry.unwrap().file_name());
    names
        .filter(|name| name.to_string_lossy().parse::<u64>().is_ok())
        .count()
}

/// The cluster must have been started with [`NO_GRACE_PERIOD`].
async fn wait_for_empty_store(cluster: &TestCluster) {
    let is_empty = async || count_stored_databases(cluster) == 0;
    wait_until("the object store has no database", is_empty).await;
}

/// Runs a command that creates a database.
async fn create_with_cli(cluster: &TestCluster, arguments: &[&str]) -> TestDatabase {
    let output = cluster
        .run_cli(&[&["db", "--json"], arguments].concat())
        .await;
    assert!(output.status.success(), "{}", get_stderr(&output));
    serde_json::from_slice(&output.stdout).unwrap()
}

fn get_stderr(output: &Output) -> String {
    String::from_utf8_lossy(&output.stderr).into_owned()
}

#[track_caller]
fn assert_refusal(output: &Output, expected: &str) {
    let stderr = get_stderr(output);
    assert!(
        !output.status.success() && stderr.contains(expected),
        "expected {expected:?}: {stderr}"
    );
}
