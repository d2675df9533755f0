//! An awake database without traffic causes no periodic work.

use std::time::Duration;

use serde_json::json;

use crate::fetch_from_node;
use crate::support::{TestCluster, wait_until};

async fn fetch_metric(cluster: &TestCluster, id: &str, name: &str) -> Option<u64> {
    let (_, metrics) = fetch_from_node(cluster, id, "/metrics").await?;
    (metrics.lines()).find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
}

async fn fetch_tick_count(cluster: &TestCluster, id: &str) -> Option<u64> {
    fetch_metric(cluster, id, "tenure_page_server_database_ticks_total").await
}

#[tokio::test]
async fn page_servers_stop_ticking_an_idle_database() {
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let database = cluster.create_database("shop", json!({})).await;
    let client = cluster.connect(&database).await;
    client
        .batch_execute("CREATE TABLE t (v TEXT)")
        .await
        .unwrap();
    for id in cluster.list_node_ids("page-server") {
        wait_until("a second passes without a tick", async || {
            let count = fetch_tick_count(&cluster, &id).await;
            tokio::time::sleep(Duration::from_secs(1)).await;
            count > Some(0) && count == fetch_tick_count(&cluster, &id).await
        })
        .await;
    }
}

#[tokio::test]
async fn idle_reports_do_not_accumulate_while_the_controller_is_silent() {
    let cluster = TestCluster::start(&["--controllers", "1", "--compute", "small=1"]).await;
    let database = cluster
        .create_database("shop", json!({"idle_timeout_ms": 100}))
        .await;
    let client = cluster.connect(&database).await;
    let fetch_call_count = async || {
        fetch_metric(
            &cluster,
            "compute-small-1",
            "tenure_compute_pending_controller_calls",
        )
        .await
    };
    wait_until("the wake is recorded", async || {
        fetch_call_count().await == Some(0)
    })
    .await;
    cluster.pause_node("controller-1");
    drop(client);
    wait_until("the writer is idle", async || {
        fetch_call_count().await > Some(0)
    })
    .await;
    // The writer reports once a second.
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(fetch_call_count().await, Some(1));
    cluster.resume_node("controller-1");
    cluster.wait_for_database_state("shop", "stopped").await;
}
