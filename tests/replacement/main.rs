//! Replacing, draining and stopping a gateway's process on a cluster of real processes.

mod cancels;
mod failures;
mod load;
mod sessions;
mod shutdown;

use serde_json::{Value, json};
use support::{TestCluster, TestDatabase, is_process_alive, wait_until};
use tenure_test_support as support;

const GATEWAY: &str = "gateway-1";
const CLUSTER_ARGUMENTS: &[&str] = &["--controllers", "1", "--compute", "small=2", "--no-restart"];
const ENDLESS_QUERY: &str =
    "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n FROM r) SELECT count(*) FROM r";

/// Creates the database `shop` under `migrate`, with the rows 1 to 3 in `items`.
async fn create_shop(cluster: &TestCluster) -> TestDatabase {
    let options = json!({ "session_state": "migrate", "autoscale": false });
    let database = cluster.create_database("shop", options).await;
    let script = "CREATE TABLE items (id bigint PRIMARY KEY, n bigint DEFAULT 0);
        INSERT INTO items (id) VALUES (1), (2), (3)";
    let connect = async || cluster.try_connect(&database, 0).await.ok();
    let client = support::wait_for_value("the gateway accepts a session", connect).await;
    client.batch_execute(script).await.unwrap();
    database
}

async fn start_shop() -> (TestCluster, TestDatabase) {
    let cluster = TestCluster::start(CLUSTER_ARGUMENTS).await;
    let database = create_shop(&cluster).await;
    (cluster, database)
}

async fn restart_gateway(cluster: &TestCluster, edit_argv: impl FnOnce(&mut Vec<String>)) {
    cluster.kill_node(GATEWAY).await;
    cluster.wait_for_node_state(GATEWAY, "down").await;
    cluster.start_node_with(GATEWAY, edit_argv);
    cluster.wait_for_node_state(GATEWAY, "up").await;
}

#[derive(Debug, serde::Deserialize)]
struct Replacement {
    pid: u32,
    remaining_session_count: u32,
}

async fn try_replace_gateway(cluster: &TestCluster) -> Result<Replacement, String> {
    let output = cluster
        .run_cli(&["node", "replace", GATEWAY, "--json"])
        .await;
    match output.status.success() {
        true => Ok(serde_json::from_slice(&output.stdout).unwrap()),
        false => Err(String::from_utf8_lossy(&output.stderr).into_owned()),
    }
}

async fn replace_gateway(cluster: &TestCluster) -> Replacement {
    try_replace_gateway(cluster).await.unwrap()
}

async fn list_sessions(cluster: &TestCluster) -> Vec<Value> {
    let response = cluster.get("/v1/databases/shop/sessions").await;
    response.expect_status(200)["sessions"]
        .as_array()
        .unwrap()
        .clone()
}

async fn wait_for_session_count(cluster: &TestCluster, expected: usize) {
    let has_count = async || cluster.get_database("shop").await["session_count"] == expected;
    wait_until(&format!("shop has {expected} sessions"), has_count).await;
}

async fn wait_for_exit(pid: u32) {
    wait_until(&format!("process {pid} exits"), async || {
        !is_process_alive(pid)
    })
    .await;
}
