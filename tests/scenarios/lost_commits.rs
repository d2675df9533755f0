//! cloudflare/cloudflare-docs#18485: after a reset, applications must guess whether to retry a write.

use std::time::Duration;

use serde_json::json;

use crate::support::{TestCluster, get_sqlstate, wait_until};
use crate::{count_items, create_shop, insert_item};

/// Kills the writer once `copy_count` acceptors have an insert, and returns the rows that remain.
async fn kill_writer_in_a_commit(copy_count: usize) -> i64 {
    let cluster = TestCluster::start(&["--no-restart", "--compute", "small=3"]).await;
    let database = create_shop(&cluster, "shop", json!({})).await;
    let client = cluster.connect(&database).await;
    assert_eq!(count_items(&client).await, 0);
    let writer_node = cluster.get_writer_node("shop").await;
    let commit_lsn = cluster.get_database("shop").await["commit_lsn"].as_u64();
    let wait_for_copies = async |expected_count| {
        wait_until("acceptors have the record", async || {
            let log = cluster
                .get("/v1/databases/shop/log")
                .await
                .expect_status(200);
            let acceptors = log["acceptors"].as_array().unwrap().iter();
            acceptors
                .filter(|it| it["flush_lsn"].as_u64() > commit_lsn)
                .count()
                >= expected_count
        })
        .await;
    };

    let paused_acceptors = ["acceptor-1", "acceptor-2"];
    match copy_count {
        0 => cluster.pause_node(&writer_node),
        _ => paused_acceptors
            .iter()
            .for_each(|id| cluster.pause_node(id)),
    }
    let kill_writer = async {
        match copy_count {
            // The gateway sends the request meanwhile.
            0 => tokio::time::sleep(Duration::from_millis(500)).await,
            _ => wait_for_copies(1).await,
        }
        if copy_count == 2 {
            // The record waits in the sockets of the paused acceptors.
            cluster.pause_node(&writer_node);
            paused_acceptors
                .iter()
                .for_each(|id| cluster.resume_node(id));
            wait_for_copies(2).await;
        }
        cluster.kill_node(&writer_node).await;
        paused_acceptors
            .iter()
            .for_each(|id| cluster.resume_node(id));
    };
    let (result, ()) = tokio::join!(insert_item(&client, 1), kill_writer);
    let is_committed = result
        .as_ref()
        .is_err_and(tenure_bench::is_commit_confirmed);
    assert!(
        is_committed || get_sqlstate(&result) == Some("40001"),
        "{result:?}"
    );

    // What the error says is true and final.
    let row_count = count_items(&client).await;
    assert_eq!(row_count, i64::from(is_committed));
    cluster.move_writer("shop").await;
    assert_eq!(count_items(&client).await, row_count);
    row_count
}

#[tokio::test]
async fn commit_that_was_not_appended_is_not_replayed() {
    assert_eq!(kill_writer_in_a_commit(0).await, 0);
}

#[tokio::test]
async fn commit_on_one_acceptor_takes_effect_at_most_once() {
    assert!(kill_writer_in_a_commit(1).await <= 1);
}

#[tokio::test]
async fn commit_on_a_majority_takes_effect_once() {
    assert_eq!(kill_writer_in_a_commit(2).await, 1);
}
