//! Stock drivers and their pools, with default settings, through handoffs and wakes.

mod cancels;
mod copy;
mod cursors;
mod errors;
mod gateway_lists;
mod http;
mod locking_cursors;
mod migrations;
mod outcomes;
mod partial_results;
mod pgbench;
mod psql;
mod scripts;
mod session_state;
mod sqlx;
mod tokio_postgres;

use serde_json::json;
use support::{TestCluster, TestDatabase};
use tenure_test_support as support;

const ENDLESS_QUERY: &str =
    "WITH RECURSIVE r(n) AS (SELECT 1::bigint UNION ALL SELECT n + 1 FROM r) SELECT n FROM r";

async fn start_cluster() -> TestCluster {
    TestCluster::start(&["--controllers", "1", "--compute", "small=2,large=1"]).await
}

/// Starts a cluster with the running database `shop` under `migrate`, which has the table `items`.
async fn start_shop() -> (TestCluster, TestDatabase) {
    let cluster = start_cluster().await;
    let options = json!({ "session_state": "migrate", "autoscale": false });
    let database = cluster.create_database("shop", options).await;
    let schema = "CREATE TABLE items (id bigserial PRIMARY KEY, n bigint UNIQUE)";
    let client = cluster.connect(&database).await;
    client.batch_execute(schema).await.unwrap();
    (cluster, database)
}

#[tokio::test]
async fn psycopg_asyncpg_and_sqlalchemy_pass_their_suites() {
    let cluster = start_cluster().await;
    cluster.run_python_suite("tests/drivers/python").await;
}

#[tokio::test]
async fn node_postgres_passes_its_suite() {
    let cluster = start_cluster().await;
    cluster
        .run_node_suite("tests/drivers/node/pg.test.js")
        .await;
}

#[tokio::test]
async fn pgjdbc_passes_its_suite() {
    let cluster = start_cluster().await;
    cluster
        .run_java_suite("tests/drivers/java/JdbcTest.java")
        .await;
}
