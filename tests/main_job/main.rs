//! The main job, as clients see it on a cluster of real processes.

mod activity;
mod advisory_locks;
mod clients;
mod copy_batches;
mod failover;
mod first_answers;
mod fleet_migration;
mod handoff;
mod idle_leases;
mod isolation_settings;
mod lifecycle;
mod limit_settings;
mod notifications;
mod pending_writers;
mod routines;
mod sequences;
mod session_settings;
mod statement_totals;
mod transactions;
mod user_types;

use serde_json::json;
use support::{TestCluster, TestDatabase};
use tenure_test_support as support;

/// Starts a cluster with the database `shop`, whose table `items` has no unique constraint on `tag`.
async fn start_shop(arguments: &[&str], options: serde_json::Value) -> (TestCluster, TestDatabase) {
    let cluster = TestCluster::start(arguments).await;
    let database = cluster.create_database("shop", options).await;
    let schema = "CREATE TABLE items (id INTEGER PRIMARY KEY, tag TEXT)";
    cluster
        .connect(&database)
        .await
        .batch_execute(schema)
        .await
        .unwrap();
    (cluster, database)
}

async fn start_default_shop() -> (TestCluster, TestDatabase) {
    start_shop(&["--gateways", "2", "--no-restart"], json!({})).await
}

async fn insert_item(
    client: &tokio_postgres::Client,
    tag: &str,
) -> Result<(), tokio_postgres::Error> {
    client
        .batch_execute(&format!("INSERT INTO items (tag) VALUES ('{tag}')"))
        .await
}

async fn count_items(client: &tokio_postgres::Client) -> i64 {
    support::query_integer(client, "SELECT count(*) FROM items")
        .await
        .unwrap()
}
