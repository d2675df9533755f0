//! An awake database without traffic causes no periodic work.

use std::time::Duration;

use serde_json::json;

use crate::fetch_from_node;
use crate::support::{TestCluster, wait_until};

async fn fetch_tick_count(cluster: &TestCluster, id: &str) -> Option<u64> {
    let (_, metrics) = fetch_from_node(cluster, id, "/metrics").await?;
    let prefix = "tenure_page_server_database_ticks_total ";
    (metrics.lines()).find_map(|line| line.strip_prefix(prefix)?.parse().ok())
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
