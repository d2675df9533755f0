//! Autoscaling, placement, admission and drain on a cluster of real processes.

mod admission;
mod autoscaling;
mod drain;
mod large_state;
mod prefetch;
mod scenarios;
mod slow_candidate;
mod zones;

use serde_json::Value;
use support::{TestCluster, wait_until};
use tenure_bench::{Load, LoadOptions, Rate, Target, Workload};
use tenure_test_support as support;

/// Restarts a node of a `--no-restart` cluster with further flags, and waits until it is up.
async fn restart_with_flags(cluster: &TestCluster, id: &str, flags: &[&str]) {
    cluster.kill_node(id).await;
    if !id.starts_with("controller") {
        cluster.wait_for_node_state(id, "down").await;
    }
    cluster.start_node_with(id, |argv| {
        argv.extend(flags.iter().map(ToString::to_string))
    });
    cluster.wait_for_node_state(id, "up").await;
}

async fn get_node_status(cluster: &TestCluster, id: &str) -> Value {
    let response = cluster.get("/v1/nodes").await.expect_status(200);
    let mut nodes = response["nodes"].as_array().unwrap().iter();
    nodes.find(|node| node["id"] == id).unwrap().clone()
}

/// Returns 0 for a counter that `node` has not used yet.
async fn fetch_counter(cluster: &TestCluster, node: &str, name: &str) -> i64 {
    let url = format!("{}/metrics", cluster.get_node(node).monitoring_url.unwrap());
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]);
    let response = client.build().unwrap().get(url).send().await.unwrap();
    let text = response.text().await.unwrap();
    let value = (text.lines()).find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    value.map_or(0, |value| value.parse().unwrap())
}

async fn wait_for_node_count(cluster: &TestCluster, id: &str, field: &str, expected: u32) {
    let has_count = async || get_node_status(cluster, id).await[field] == expected;
    wait_until(&format!("{id} has a {field} of {expected}"), has_count).await;
}

async fn start_load(cluster: &TestCluster, database_count: usize) -> Load {
    let options = LoadOptions {
        workload: Workload::Writes,
        rate: Rate::PerSecond(500),
        key_count: Some(1000),
        session_count: 4 * database_count,
        database_count,
        ..LoadOptions::default()
    };
    let target = Target::from_data_dir(cluster.get_data_path()).unwrap();
    Load::start(&target, options).await.unwrap()
}

async fn check_load(load: Load) {
    load.wait_for_commits(200).await.unwrap();
    support::stop_error_free_load(load).await;
}
