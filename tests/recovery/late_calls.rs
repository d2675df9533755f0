//! An admin call neither takes effect after its 503, nor is answered by a deposed leader.

use reqwest::Method;
use serde_json::json;

use crate::ledger::Ledger;
use crate::operator::list_controllers_by_role;
use crate::start_cluster;
use crate::support::{wait_for_value, wait_until};

#[tokio::test]
async fn forwarded_deletion_does_not_run_after_its_503() {
    let cluster = start_cluster(&[]).await;
    let ids = cluster.list_node_ids("controller");
    let indexes = list_controllers_by_role(&cluster).await;
    let (follower_index, leader_index) = (indexes[0], indexes[2]);
    let path = "/v1/databases/ledger";
    cluster.create_database("ledger", json!({})).await;

    let failpoint = cluster.arm_failpoint("change-forwarded");
    let pause_leader = async {
        failpoint.wait_until_reached().await;
        cluster.pause_node(&ids[leader_index]);
    };
    let call = cluster.call_controller(follower_index, Method::DELETE, path, None);
    let (response, ()) = tokio::join!(call, pause_leader);
    response.unwrap().expect_status(503);
    cluster.resume_node(&ids[leader_index]);

    // Each other leader is paused in turn, until the controller that holds the call leads again.
    while let [.., other_index, current_index] = list_controllers_by_role(&cluster).await[..]
        && current_index != leader_index
    {
        cluster.pause_node(&ids[current_index]);
        wait_until("another controller leads", async || {
            let response = cluster
                .call_controller(other_index, Method::GET, path, None)
                .await;
            response.is_ok_and(|response| response.status == 200)
        })
        .await;
        cluster.resume_node(&ids[current_index]);
    }
    let response = wait_for_value("the repeated deletion ends", async || {
        Some(cluster.delete(path).await).filter(|response| response.status != 503)
    });
    assert!([204, 404].contains(&response.await.status));
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    ledger.stop(&cluster).await;
    drop(failpoint);
    wait_until("the leader has refused or run the call", async || {
        cluster
            .read_log(&ids[leader_index])
            .contains("refusing a forwarded call")
            || cluster.get(path).await.status == 404
    })
    .await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn leader_without_a_majority_does_not_answer_store_usage() {
    let cluster = start_cluster(&[]).await;
    let ids = cluster.list_node_ids("controller");
    let indexes = list_controllers_by_role(&cluster).await;
    indexes[..2]
        .iter()
        .for_each(|index| cluster.pause_node(&ids[*index]));
    let call = cluster.call_controller(indexes[2], Method::GET, "/v1/store-usage", None);
    assert_ne!(call.await.ok().map(|response| response.status), Some(200));
}

#[tokio::test]
async fn new_leader_that_has_answered_a_read_takes_a_forwarded_change() {
    let cluster = start_cluster(&[]).await;
    let ids = cluster.list_node_ids("controller");
    let leader_index = list_controllers_by_role(&cluster).await[2];
    let failpoint = cluster.arm_failpoint("before-leader-term");
    cluster.kill_node(&ids[leader_index]).await;
    failpoint.wait_until_reached().await;
    cluster.get("/v1/databases").await.expect_status(200);
    let release_leader = async {
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        drop(failpoint);
    };
    tokio::join!(cluster.create_database("ledger", json!({})), release_leader);
    assert_eq!(cluster.get_database("ledger").await["name"], "ledger");
}
