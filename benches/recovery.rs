//! Times an acceptor's restart and a catalog restore, on a real cluster with many databases.
//!
//! `cargo bench --bench recovery -- [DATABASE_COUNT]`. Every database has a committed row. One in
//! twenty stays awake, and the others are stopped.

use std::time::Instant;

use futures::{StreamExt, stream};
use reqwest::Method;
use serde_json::json;
use support::{TestCluster, TestDatabase, query_integer, wait_for_value, wait_until};
use tenure_test_support as support;
use tokio_postgres::Client;

const DEFAULT_DATABASE_COUNT: usize = 40_000;
const AWAKE_INTERVAL: usize = 20;
const CONCURRENCY: usize = 32;
const REPEAT_COUNT: usize = 3;
const ACCEPTOR: &str = "acceptor-1";

async fn connect_to_database(cluster: &TestCluster, database: &TestDatabase) -> Client {
    wait_for_value("a session opens", async || {
        cluster.try_connect(database, 0).await.ok()
    })
    .await
}

async fn create_database(cluster: &TestCluster, index: usize) -> TestDatabase {
    let idle_timeout_ms = if index.is_multiple_of(AWAKE_INTERVAL) {
        3_600_000
    } else {
        100
    };
    let body = json!({"name": format!("d{index}"), "idle_timeout_ms": idle_timeout_ms});
    let response = cluster.call_controller(0, Method::POST, "/v1/databases", Some(&body));
    let database = serde_json::from_value(response.await.unwrap().expect_status(201)).unwrap();
    let sql = format!("CREATE TABLE t (n INTEGER); INSERT INTO t VALUES ({index})");
    connect_to_database(cluster, &database)
        .await
        .batch_execute(&sql)
        .await
        .unwrap();
    database
}

/// Reads a sample that has both awake and stopped databases.
async fn check_databases(cluster: &TestCluster, databases: &[TestDatabase]) {
    for (index, database) in databases
        .iter()
        .enumerate()
        .step_by(AWAKE_INTERVAL * 10 + 1)
    {
        let value = query_integer(
            &connect_to_database(cluster, database).await,
            "SELECT n FROM t",
        )
        .await;
        assert_eq!(value.unwrap(), index as i64);
    }
}

fn print_duration(label: &str, started_at: Instant) {
    let load = std::fs::read_to_string("/proc/loadavg").unwrap_or_default();
    let load = load.split(' ').next().unwrap_or_default();
    println!(
        "{label}: {:.2?} (load average {load})",
        started_at.elapsed()
    );
}

async fn run_catalog_command(cluster: &TestCluster, command: &str, options: &[&str]) {
    let path = cluster.get_data_path().join("catalog.backup");
    let started_at = Instant::now();
    let output = cluster
        .run_cli(&[&["catalog", command, path.to_str().unwrap()], options].concat())
        .await;
    assert!(output.status.success(), "{output:?}");
    let size = path.metadata().unwrap().len();
    print_duration(&format!("catalog {command} of {size} bytes"), started_at);
}

#[tokio::main]
async fn main() {
    let count = std::env::args().find_map(|argument| argument.parse().ok());
    let cluster = &TestCluster::start(&["--no-restart"]).await;
    let started_at = Instant::now();
    let indexes = stream::iter(0..count.unwrap_or(DEFAULT_DATABASE_COUNT));
    let creations = indexes.map(|index| create_database(cluster, index));
    let databases: Vec<_> = creations.buffered(CONCURRENCY).collect().await;
    wait_until("the idle databases have stopped", async || {
        let response = cluster.get("/v1/databases?state=stopping&limit=1").await;
        response.expect_status(200)["databases"] == json!([])
    })
    .await;
    print_duration(
        &format!("creating {} databases", databases.len()),
        started_at,
    );

    for disk in ["current", "empty"].repeat(REPEAT_COUNT) {
        cluster.kill_node(ACCEPTOR).await;
        cluster.wait_for_node_state(ACCEPTOR, "down").await;
        if disk == "empty" {
            cluster.wipe_node(ACCEPTOR);
        }
        let started_at = Instant::now();
        cluster.start_node(ACCEPTOR);
        cluster.wait_for_node_state(ACCEPTOR, "up").await;
        print_duration(&format!("acceptor start to up, {disk} disk"), started_at);
    }
    check_databases(cluster, &databases).await;

    run_catalog_command(cluster, "backup", &[]).await;
    let controllers = cluster.list_node_ids("controller");
    for id in &controllers {
        cluster.kill_node(id).await;
        cluster.wipe_node(id);
    }
    controllers.iter().for_each(|id| cluster.start_node(id));
    cluster.wait_for_node_state(&controllers[0], "up").await;
    let started_at = Instant::now();
    let acceptors = cluster.list_node_ids("acceptor").join(",");
    run_catalog_command(cluster, "restore", &["--acceptors", &acceptors]).await;
    for node in &cluster.manifest.nodes {
        cluster.wait_for_node_state(&node.id, "up").await;
    }
    print_duration("restore to every node up", started_at);
    check_databases(cluster, &databases).await;
}
