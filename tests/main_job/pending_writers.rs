//! Faults and operations between a batch of failovers and the election of its writers.

use serde_json::json;
use tokio_postgres::Client;

use crate::support::{Failpoint, TestCluster, TestDatabase, wait_until};
use crate::{count_items, insert_item, start_default_shop};

/// Returns an idle session of a database with one item, and the node of its writer.
async fn start_with_item() -> (TestCluster, TestDatabase, Client, String) {
    let (cluster, database) = start_default_shop().await;
    let client = cluster.connect(&database).await;
    insert_item(&client, "before").await.unwrap();
    let node = cluster.get_writer_node("shop").await;
    (cluster, database, client, node)
}

/// Returns the failpoint that keeps the leader from starting the pending writer.
async fn lose_writer(cluster: &TestCluster, node: &str) -> Failpoint {
    let failpoint = cluster.arm_failpoint("after-failover-announcement");
    cluster.kill_node(node).await;
    failpoint.wait_until_reached().await;
    failpoint
}

#[tokio::test]
async fn request_starts_its_pending_writer_without_any_controller() {
    let (cluster, _, client, node) = start_with_item().await;
    let _failpoint = lose_writer(&cluster, &node).await;
    for id in cluster.list_node_ids("controller") {
        cluster.pause_node(&id);
    }
    insert_item(&client, "after").await.unwrap();
    assert_eq!(count_items(&client).await, 2);
}

#[tokio::test]
async fn next_leader_finishes_a_batch_that_was_not_announced() {
    let (cluster, _, client, node) = start_with_item().await;
    let failpoint = cluster.arm_failpoint("after-failover-batch");
    cluster.kill_node(&node).await;
    failpoint.wait_until_reached().await;
    let nodes = cluster.get("/v1/nodes").await.expect_status(200);
    let mut nodes = nodes["nodes"].as_array().unwrap().iter();
    let leader = nodes.find(|it| it["is_leader"] == true).unwrap();
    cluster.kill_node(leader["id"].as_str().unwrap()).await;
    insert_item(&client, "after").await.unwrap();
    assert_eq!(count_items(&client).await, 2);
}

#[tokio::test]
async fn pending_writer_is_replaced_if_its_node_and_an_acceptor_restart() {
    let (cluster, _, client, node) = start_with_item().await;
    let failpoint = lose_writer(&cluster, &node).await;
    let target = cluster.get_database("shop").await["node"].take();
    cluster.restart_node(target.as_str().unwrap()).await;
    cluster.restart_node("acceptor-1").await;
    let (result, ()) = tokio::join!(insert_item(&client, "after"), async { drop(failpoint) });
    result.unwrap();
    assert_eq!(count_items(&client).await, 2);
}

#[tokio::test]
async fn database_with_a_pending_writer_can_be_branched_and_connected_to() {
    let (cluster, database, _client, node) = start_with_item().await;
    let failpoint = lose_writer(&cluster, &node).await;
    let branch = cluster.post(
        "/v1/databases",
        json!({"name": "copy", "ancestor": {"name": "shop"}}),
    );
    let (branch, client, ()) = tokio::join!(branch, cluster.connect(&database), async {
        drop(failpoint)
    });
    let copy = serde_json::from_value(branch.expect_status(201)).unwrap();
    assert_eq!(count_items(&client).await, 1);
    assert_eq!(count_items(&cluster.connect(&copy).await).await, 1);
}

#[tokio::test]
async fn database_with_a_pending_writer_can_be_suspended_and_deleted() {
    let (cluster, _, client, node) = start_with_item().await;
    let failpoint = lose_writer(&cluster, &node).await;
    let suspension = cluster.post("/v1/databases/shop/suspend", json!({}));
    let (suspension, ()) = tokio::join!(suspension, async { drop(failpoint) });
    suspension.expect_status(200);
    wait_until("the session is closed", async || client.is_closed()).await;
    cluster
        .delete("/v1/databases/shop")
        .await
        .expect_status(204);
}
