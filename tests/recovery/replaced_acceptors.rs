//! A restore counts an acceptor's replacement, and never the process that it replaced.

use std::fs;

use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::*;
use crate::start_cluster;
use crate::support::{TestCluster, wait_until};

const SURVIVORS: &str = "acceptor-1,acceptor-3";
const REPLACEMENT_ERROR: &str = "was replaced by a process at";

/// Pauses acceptor-1 and replaces it after the backup. The last rows are then only on the
/// replacement and on acceptor-2, which is lost with the catalog.
async fn lose_catalog_after_replacement() -> (TestCluster, Ledger) {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    cluster.pause_node("acceptor-1");
    cluster.start_duplicate("acceptor-1", "replacement", |_| {});
    wait_for_log(&cluster, "replacement", "every log counts").await;
    let session = ledger.connect(&cluster).await;
    cluster.kill_node("acceptor-3").await;
    ledger.insert_rows(&session, 2).await;
    let path = get_store_path(&cluster).join("acceptors/acceptor-1");
    wait_until("the address is recorded", async || path.exists()).await;
    for id in ["acceptor-2", "compute-small-1"] {
        cluster.kill_node(id).await;
    }
    wipe_nodes(&cluster, "controller").await;
    for id in ["acceptor-3", "compute-small-1"] {
        cluster.start_node(id);
    }
    cluster.wait_for_node_state("compute-small-1", "up").await;
    (cluster, ledger)
}

async fn expect_refusal(cluster: &TestCluster, expected: &str) {
    expect_restore_failure_with(cluster, SURVIVORS, expected).await;
}

async fn assert_restore_keeps_commits(cluster: &TestCluster, mut ledger: Ledger) {
    cluster.kill_node("acceptor-1").await;
    restore_backup(cluster, SURVIVORS).await;
    cluster.wipe_node("acceptor-2");
    cluster.start_node("acceptor-2");
    ledger.assert_complete(cluster).await;
}

#[tokio::test]
async fn restore_refuses_a_replaced_acceptor_that_has_restarted() {
    let (cluster, ledger) = lose_catalog_after_replacement().await;
    cluster.restart_node("acceptor-1").await;
    wait_for_log(&cluster, "acceptor-1", "belong to another catalog").await;
    expect_refusal(&cluster, REPLACEMENT_ERROR).await;
    assert_restore_keeps_commits(&cluster, ledger).await;
}

#[tokio::test]
async fn restore_refuses_a_replaced_acceptor_while_its_replacement_is_down() {
    let (cluster, ledger) = lose_catalog_after_replacement().await;
    cluster.kill_duplicate("replacement");
    cluster.restart_node("acceptor-1").await;
    expect_refusal(&cluster, REPLACEMENT_ERROR).await;
    cluster.start_duplicate("acceptor-1", "replacement", |_| {});
    assert_restore_keeps_commits(&cluster, ledger).await;
}

/// The previous process never learns of its successor, and the store has no record of either.
#[tokio::test]
async fn restore_refuses_two_processes_with_one_id() {
    let (cluster, ledger) = lose_catalog_after_replacement().await;
    fs::remove_dir_all(get_store_path(&cluster).join("acceptors")).unwrap();
    cluster.resume_node("acceptor-1");
    expect_refusal(&cluster, "both run as acceptor-1").await;
    assert_restore_keeps_commits(&cluster, ledger).await;
}

#[tokio::test]
#[should_panic(expected = "Databases from the backup")]
async fn known_issue_restore_refuses_a_replaced_acceptor_without_a_record() {
    let (cluster, _) = lose_catalog_after_replacement().await;
    fs::remove_dir_all(get_store_path(&cluster).join("acceptors")).unwrap();
    cluster.kill_duplicate("replacement");
    cluster.restart_node("acceptor-1").await;
    expect_refusal(&cluster, REPLACEMENT_ERROR).await;
}
