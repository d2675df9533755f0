//! Failures that users of other serverless databases and proxies have reported in public. Each test
//! names its report, and stages the same situation.
//!
//! Two more are in `tests/main_job`:
//!
//! - Pools that stay attached to a demoted writer (sidorares/node-mysql2#2050):
//!   `writer_paused_for_30_s_appends_nothing_and_serves_no_stale_read`.
//! - Connections that race the decision to stop: `connections_that_race_the_stop_all_succeed`.

mod handoffs;
mod idle_sessions;
mod lost_commits;
mod wakes;

use serde_json::Value;
use support::{TestCluster, TestDatabase, query_integer};
use tenure_test_support as support;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Error};

/// Creates a database with the table `items`, which has no unique constraint on `tag`.
async fn create_shop(cluster: &TestCluster, name: &str, options: Value) -> TestDatabase {
    let database = cluster.create_database(name, options).await;
    let client = cluster.connect(&database).await;
    client
        .batch_execute("CREATE TABLE items (tag integer)")
        .await
        .unwrap();
    database
}

async fn insert_item(client: &Client, tag: i64) -> Result<(), Error> {
    let insert = client
        .query_typed("INSERT INTO items VALUES ($1)", &[(&tag, Type::INT8)])
        .await;
    insert.map(drop)
}

async fn count_items(client: &Client) -> i64 {
    query_integer(client, "SELECT count(*) FROM items")
        .await
        .unwrap()
}
