//! What makes a restore fail, and what its repetition remembers.

use std::fs;
use std::time::Duration;

use serde_json::json;
use tokio::time::sleep;

use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::*;
use crate::start_cluster;
use crate::support::{TestCluster, wait_until};

/// acceptor-3 runs during an attempt that fails with `expected`, since the store lacks `object`.
async fn assert_omitted_acceptor_is_remembered(
    cluster: &TestCluster,
    object: &std::path::Path,
    expected: &str,
) {
    const NAMED_ACCEPTORS: &str = "acceptor-1,acceptor-2";
    create_backup(cluster).await;
    wipe_nodes(cluster, "controller").await;
    wait_for_node_list(cluster, "acceptor-3").await;
    let saved_path = cluster.get_data_path().join("saved");
    fs::rename(object, &saved_path).unwrap();
    expect_restore_failure_with(cluster, NAMED_ACCEPTORS, expected).await;
    fs::rename(&saved_path, object).unwrap();
    cluster.kill_node("acceptor-3").await;
    for id in cluster.list_node_ids("controller") {
        cluster.restart_node(&id).await;
    }
    cluster.wait_for_node_state("controller-1", "up").await;
    expect_restore_failure_with(cluster, NAMED_ACCEPTORS, "acceptor-3 does not answer").await;
    wait_for_node_list(cluster, "repeat `tenure catalog restore`").await;

    cluster.wait_for_node_state("acceptor-3", "down").await;
    expect_success(cluster, &["node", "remove", "acceptor-3"]).await;
    restore_backup(cluster, NAMED_ACCEPTORS).await;
    cluster.start_node("acceptor-3");
}

#[tokio::test]
async fn repeated_restore_requires_an_omitted_acceptor_of_the_backup() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    ledger.stop(&cluster).await;
    let directory = get_object_directory(&cluster, "ledger").await;
    assert_omitted_acceptor_is_remembered(&cluster, &directory, "damaged").await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn repeated_restore_requires_the_acceptors_of_an_attempt_without_the_store() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    let path = get_store_path(&cluster).join("owner");
    assert_omitted_acceptor_is_remembered(&cluster, &path, "no page server has").await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn corrupt_access_record_damages_only_a_database_that_needs_it() {
    let cluster = start_cluster(&[]).await;
    let mut earlier = Ledger::create(&cluster, "earlier").await;
    Ledger::create(&cluster, "later").await;
    expect_success(&cluster, &["db", "suspend", "earlier"]).await;
    create_backup(&cluster).await;
    expect_success(&cluster, &["db", "suspend", "later"]).await;
    let directory = get_store_path(&cluster).join("access");
    let list_records = || {
        let entries = fs::read_dir(&directory).into_iter().flatten();
        let records = entries.flat_map(|entry| fs::read_dir(entry.unwrap().path()).unwrap());
        let paths = records.map(|entry| entry.unwrap().path());
        Vec::from_iter(paths.filter(|path| !path.to_str().unwrap().contains('#')))
    };
    wait_until("both are recorded", async || list_records().len() == 2).await;
    wipe_nodes(&cluster, "controller").await;
    for path in list_records() {
        fs::write(path, "corrupt").unwrap();
    }
    expect_restore_failure(&cluster, "is newer than the backup").await;
    let report = restore_with_flags(&cluster, &["--acceptors", ACCEPTORS, "--skip-damaged"]).await;
    assert_eq!(report["skipped_databases"], json!(["later"]));
    expect_success(&cluster, &["db", "resume", "earlier"]).await;
    earlier.assert_complete(&cluster).await;
}

#[tokio::test]
async fn corrupt_access_record_does_not_hide_the_removal_of_a_tombstone() {
    let cluster = start_cluster(&[]).await;
    Ledger::create(&cluster, "shop").await;
    let id = cluster.get_database("shop").await["id"].clone();
    expect_success(&cluster, &["db", "delete", "shop", "--yes"]).await;
    create_backup(&cluster).await;
    wipe_nodes(&cluster, "controller").await;
    let store_path = get_store_path(&cluster);
    fs::remove_dir_all(store_path.join("deleted")).unwrap();
    for entry in fs::read_dir(store_path.join(format!("access/{id}"))).unwrap() {
        fs::write(entry.unwrap().path(), "corrupt").unwrap();
    }
    expect_restore_failure(&cluster, "its tombstone is missing").await;
}

#[tokio::test]
async fn acceptor_whose_logs_were_removed_can_restart_during_a_restore() {
    let cluster = start_cluster(&[]).await;
    Ledger::create(&cluster, "ledger").await;
    for name in ["ledger", "demo"] {
        expect_success(&cluster, &["db", "delete", name, "--yes"]).await;
    }
    cluster.create_database("unused", json!({})).await;
    create_backup(&cluster).await;
    expect_success(&cluster, &["db", "delete", "unused", "--yes"]).await;
    // The acceptors drop their tombstones from memory, in batches of 5 s.
    sleep(Duration::from_secs(12)).await;
    wipe_nodes(&cluster, "controller").await;
    // An acceptor without logs joins the empty catalog meanwhile.
    sleep(Duration::from_secs(5)).await;
    cluster.kill_node("acceptor-1").await;
    expect_restore_failure(&cluster, "acceptor-1 does not answer").await;
    cluster.start_node("acceptor-1");
    restore_backup(&cluster, ACCEPTORS).await;
    cluster.wait_for_node_state("acceptor-1", "up").await;
}

#[tokio::test]
async fn acceptor_that_cannot_write_its_cluster_id_in_a_restore_can_restart() {
    let (cluster, id) = (start_cluster(&[]).await, "acceptor-1");
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    cluster.kill_node(id).await;
    cluster.wipe_node(id);
    wipe_nodes(&cluster, "controller").await;
    cluster.start_node(id);
    cluster.wait_for_node_state(id, "up").await;
    let temporary_path = cluster
        .get_node(id)
        .data_dir
        .unwrap()
        .join("cluster.id.tmp");
    fs::create_dir(&temporary_path).unwrap();
    restore_backup(&cluster, ACCEPTORS).await;
    ledger.assert_complete(&cluster).await;
    cluster.wait_for_node_state(id, "up").await;
    cluster.kill_node(id).await;
    cluster.wait_for_node_state(id, "down").await;
    fs::remove_dir(&temporary_path).unwrap();
    cluster.start_node(id);
    cluster.wait_for_node_state(id, "up").await;
}
