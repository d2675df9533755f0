//! A restore counts an acceptor's replacement, and never the process that it replaced.

use std::fs;

use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::*;
use crate::restore_tests::start_restore_test;
use crate::start_cluster;
use crate::stopped_upgrades::{finish_upgrade, load_stopped_cluster};
use crate::support::{TIMEOUT, TestCluster, get_sqlstate, wait_until};

const SURVIVORS: &str = "acceptor-1,acceptor-3";
const REPLACEMENT_ERROR: &str = "was replaced by a process at";
const UNRECORDED_ERROR: &str = "has no record of the disk";

/// Pauses acceptor-1 and replaces it after the backup. The last rows are then only on the
/// replacement and on acceptor-2, which is lost with the catalog.
async fn lose_catalog_after_replacement() -> (TestCluster, Ledger) {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    cluster.pause_node("acceptor-1");
    cluster.start_duplicate("acceptor-1", "replacement", |_| {});
    wait_for_log(&cluster, "replacement", "every log counts").await;
    commit_and_lose_catalog(&cluster, &mut ledger).await;
    (cluster, ledger)
}

async fn commit_and_lose_catalog(cluster: &TestCluster, ledger: &mut Ledger) {
    let session = ledger.connect(cluster).await;
    cluster.kill_node("acceptor-3").await;
    ledger.insert_rows(&session, 2).await;
    for id in ["acceptor-2", "compute-small-1"] {
        cluster.kill_node(id).await;
    }
    wipe_nodes(cluster, "controller").await;
    for id in ["acceptor-3", "compute-small-1"] {
        cluster.start_node(id);
    }
    cluster.wait_for_node_state("compute-small-1", "up").await;
}

/// Restarts acceptor-1 at the same address on its other disk, which is empty at first.
async fn swap_disks(cluster: &TestCluster) {
    swap_node_disks(cluster, "acceptor-1").await;
}

async fn swap_all_disks(cluster: &TestCluster) {
    for id in ACCEPTORS.split(',') {
        cluster.kill_node(id).await;
    }
    for id in ACCEPTORS.split(',') {
        cluster.wait_for_node_state(id, "down").await;
    }
    for id in ACCEPTORS.split(',') {
        start_on_other_disk(cluster, id);
    }
}

async fn swap_node_disks(cluster: &TestCluster, id: &str) {
    cluster.kill_node(id).await;
    start_on_other_disk(cluster, id);
}

fn start_on_other_disk(cluster: &TestCluster, id: &str) {
    let path = cluster.get_node(id).data_dir.unwrap();
    let [other_path, temporary_path] = ["other", "tmp"].map(|it| path.with_extension(it));
    fs::create_dir_all(&path).unwrap();
    fs::create_dir_all(&other_path).unwrap();
    fs::rename(&path, &temporary_path).unwrap();
    fs::rename(&other_path, &path).unwrap();
    fs::rename(&temporary_path, &other_path).unwrap();
    cluster.start_node(id);
}

async fn lose_catalog_after_disk_swap(cluster: &TestCluster) -> Ledger {
    let mut ledger = Ledger::create(cluster, "ledger").await;
    create_backup(cluster).await;
    swap_disks(cluster).await;
    wait_for_second_recovery(cluster, "acceptor-1").await;
    commit_and_lose_catalog(cluster, &mut ledger).await;
    ledger
}

async fn wait_for_second_recovery(cluster: &TestCluster, name: &str) {
    wait_until("the replacement has caught up", async || {
        cluster.read_log(name).matches("every log counts").count() >= 2
    })
    .await;
}

async fn expect_refusal(cluster: &TestCluster, expected: &str) {
    expect_restore_failure_with(cluster, SURVIVORS, expected).await;
}

async fn assert_restore_keeps_commits(cluster: &TestCluster, mut ledger: Ledger, flags: &[&str]) {
    cluster.kill_node("acceptor-1").await;
    restore_with_flags(cluster, &[&["--acceptors", SURVIVORS], flags].concat()).await;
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
    assert_restore_keeps_commits(&cluster, ledger, &[]).await;
}

#[cfg(debug_assertions)]
#[tokio::test]
async fn replacement_is_not_superseded_by_a_registration_during_its_check() {
    let (cluster, ledger) = lose_catalog_after_replacement().await;
    cluster.kill_node("acceptor-1").await;
    let failpoint = cluster.arm_failpoint("acceptor-1-checks-in-restore");
    let register_previous_process = async {
        failpoint.wait_until_reached().await;
        cluster.start_node("acceptor-1");
        wait_until("the previous process has registered", async || {
            cluster
                .read_log("acceptor-1")
                .matches("registered incarnation")
                .count()
                >= 2
        })
        .await;
        drop(failpoint);
    };
    // If the check times out first, its repetition lets the replacement register instead.
    let register_previous_process = tokio::time::timeout(TIMEOUT / 3, register_previous_process);
    let fail_restore = expect_restore_failure(&cluster, "does not answer");
    _ = tokio::join!(fail_restore, register_previous_process);
    cluster.wait_for_node_state("acceptor-2", "down").await;
    assert_restore_keeps_commits(&cluster, ledger, &[]).await;
}

#[tokio::test]
async fn restore_refuses_a_replaced_acceptor_while_its_replacement_is_down() {
    let (cluster, ledger) = lose_catalog_after_replacement().await;
    cluster.kill_duplicate("replacement");
    cluster.restart_node("acceptor-1").await;
    expect_refusal(&cluster, REPLACEMENT_ERROR).await;
    cluster.start_duplicate("acceptor-1", "replacement", |_| {});
    assert_restore_keeps_commits(&cluster, ledger, &[]).await;
}

/// The previous process never learns of its successor, and the store has no record of either.
#[tokio::test]
async fn restore_refuses_two_processes_with_one_id() {
    let (cluster, ledger) = lose_catalog_after_replacement().await;
    fs::remove_dir_all(get_store_path(&cluster).join("acceptors")).unwrap();
    cluster.resume_node("acceptor-1");
    expect_refusal(&cluster, "both run as acceptor-1").await;
    assert_restore_keeps_commits(&cluster, ledger, &["--trust-disks"]).await;
}

#[tokio::test]
async fn restore_refuses_a_replaced_disk_at_the_same_address() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = lose_catalog_after_disk_swap(&cluster).await;
    swap_disks(&cluster).await;
    expect_refusal(&cluster, REPLACEMENT_ERROR).await;
    swap_disks(&cluster).await;
    cluster.wipe_node("acceptor-2");
    cluster.start_node("acceptor-2");
    restore_backup(&cluster, ACCEPTORS).await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn replacement_gets_no_commit_until_the_store_has_its_record() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    let id = serde_json::from_value(cluster.get_database("ledger").await["id"].clone()).unwrap();
    let session = ledger.connect(&cluster).await;
    cluster.kill_node("page-server-1").await;
    // A restart on the same disk needs no store.
    cluster.kill_node("acceptor-2").await;
    cluster.wait_for_node_state("acceptor-2", "down").await;
    cluster.start_node("acceptor-2");
    cluster.wait_for_node_state("acceptor-2", "up").await;
    swap_disks(&cluster).await;
    wait_for_node_list(&cluster, "acceptor-1: waiting for this disk to be recorded").await;
    ledger.insert_rows(&session, 2).await;
    assert_eq!(
        get_log_status(&cluster, "acceptor-1", id).await.flush_lsn.0,
        0
    );
    cluster.start_node("page-server-1");
    cluster.wait_for_node_state("acceptor-1", "up").await;
    cluster.kill_node("acceptor-3").await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn restore_refuses_a_disk_that_was_replaced_before_the_upgrade() {
    let cluster = load_stopped_cluster("replaced-disk", &["--page-servers", "1"]).await;
    finish_upgrade(&cluster).await;
    let path = get_store_path(&cluster).join("acceptors/acceptor-1");
    wait_until("the disk is recorded", async || path.exists()).await;
    wipe_nodes(&cluster, "controller").await;
    swap_disks(&cluster).await;
    expect_refusal(&cluster, REPLACEMENT_ERROR).await;
}

/// Starts every node of `scenario` but acceptor-2, with empty controllers.
async fn upgrade_survivors(scenario: &str) -> TestCluster {
    let cluster = load_stopped_cluster(scenario, &["--page-servers", "1"]).await;
    (cluster.list_node_ids("controller").iter()).for_each(|id| cluster.wipe_node(id));
    let nodes = cluster.manifest.nodes.iter();
    (nodes.filter(|node| node.id != "acceptor-2")).for_each(|node| cluster.start_node(&node.id));
    cluster.wait_for_node_state("compute-small-1", "up").await;
    cluster
}

async fn expect_refusal_with_empty_peer(cluster: &TestCluster) {
    cluster.wipe_node("acceptor-2");
    cluster.start_node("acceptor-2");
    expect_restore_failure(cluster, UNRECORDED_ERROR).await;
}

async fn assert_only_trusted_disks_are_restored(cluster: &TestCluster, mut ledger: Ledger) {
    swap_disks(cluster).await;
    expect_refusal(cluster, UNRECORDED_ERROR).await;
    expect_refusal_with_empty_peer(cluster).await;
    swap_disks(cluster).await;
    restore_with_flags(cluster, &["--acceptors", ACCEPTORS, "--trust-disks"]).await;
    ledger.assert_complete(cluster).await;
}

#[tokio::test]
async fn restore_refuses_a_replaced_disk_before_cluster_version_4() {
    let cluster = upgrade_survivors("replaced-disk").await;
    let ledger = Ledger::load(&cluster, "ledger");
    assert_only_trusted_disks_are_restored(&cluster, ledger).await;
}

#[tokio::test]
async fn restore_refuses_a_replaced_disk_after_the_store_has_lost_its_records() {
    let cluster = start_cluster(&[]).await;
    let ledger = lose_catalog_after_disk_swap(&cluster).await;
    fs::remove_dir_all(get_store_path(&cluster).join("acceptors")).unwrap();
    assert_only_trusted_disks_are_restored(&cluster, ledger).await;
}

#[tokio::test]
async fn restore_with_every_acceptor_reports_lost_records_and_survives_a_replaced_disk() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = lose_catalog_after_disk_swap(&cluster).await;
    fs::remove_dir_all(get_store_path(&cluster).join("acceptors")).unwrap();
    swap_disks(&cluster).await;
    cluster.start_node("acceptor-2");
    // Nothing else tells this from the loss of an acceptor that the backup lacks.
    expect_restore_failure(&cluster, UNRECORDED_ERROR).await;
    restore_with_trusted_disks(&cluster, ACCEPTORS).await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn restore_refuses_a_replaced_disk_beside_a_lost_acceptor_that_the_backup_lacks() {
    let cluster = upgrade_survivors("added-acceptor").await;
    swap_disks(&cluster).await;
    expect_refusal_with_empty_peer(&cluster).await;
}

#[tokio::test]
async fn restore_refuses_a_replaced_disk_beside_an_empty_acceptor_that_the_backup_lacks() {
    let cluster = upgrade_survivors("added-acceptor-late-log").await;
    swap_disks(&cluster).await;
    expect_refusal_with_empty_peer(&cluster).await;
}

#[tokio::test]
async fn restore_test_on_the_live_store_replaces_no_acceptor() {
    let live = start_cluster(&["--page-servers", "1"]).await;
    let mut ledger = Ledger::create(&live, "ledger").await;
    live.kill_node("acceptor-1").await;
    live.start_duplicate("acceptor-1", "replacement", |_| {});
    wait_for_log(&live, "replacement", "every log counts").await;
    let directory = get_store_path(&live).join("acceptors");
    let wait_for_record = async |id: &str| {
        wait_until("the address is recorded", async || {
            directory.join(id).exists()
        })
        .await;
    };
    wait_for_record("acceptor-1").await;
    ledger.stop(&live).await;
    create_backup(&live).await;
    live.kill_node("page-server-1").await;
    let test_cluster = start_restore_test(&live, &get_store_path(&live)).await;
    // Records are written in id order, so any for acceptor-1 precedes this one.
    test_cluster.start_duplicate("acceptor-1", "added", |argv| {
        set_flag(argv, "--node-id", "acceptor-9")
    });
    test_cluster.wait_for_node_state("acceptor-9", "up").await;
    test_cluster.start_duplicate("acceptor-1", "moved", |argv| {
        set_flag(argv, "--node-id", "acceptor-9")
    });
    wait_for_record("acceptor-9").await;
    drop(test_cluster);
    wipe_nodes(&live, "controller").await;
    live.start_node("page-server-1");
    restore_backup(&live, ACCEPTORS).await;
    ledger.assert_complete(&live).await;
}

#[tokio::test]
async fn restore_refuses_an_acceptor_that_was_replaced_during_an_earlier_restore() {
    let cluster = start_cluster(&[]).await;
    Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    cluster.kill_node("acceptor-1").await;
    wipe_nodes(&cluster, "controller").await;
    cluster.start_duplicate("acceptor-1", "replacement", |_| {});
    cluster.wait_for_node_state("acceptor-1", "up").await;
    restore_backup(&cluster, ACCEPTORS).await;
    wait_for_second_recovery(&cluster, "replacement").await;
    create_backup(&cluster).await;
    cluster.kill_duplicate("replacement");
    wipe_nodes(&cluster, "controller").await;
    cluster.start_node("acceptor-1");
    expect_restore_failure(&cluster, REPLACEMENT_ERROR).await;
}

async fn start_cluster_with_backup() -> (TestCluster, Ledger) {
    let cluster = start_cluster(&[]).await;
    let ledger = Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    (cluster, ledger)
}

#[tokio::test]
async fn original_disks_are_restorable_after_a_start_on_empty_mount_points() {
    let (cluster, mut ledger) = start_cluster_with_backup().await;
    cluster.kill_node("compute-small-1").await;
    swap_all_disks(&cluster).await;
    cluster.start_node("compute-small-1");
    let attempt = cluster.try_connect(&ledger.database, 0).await;
    assert_eq!(get_sqlstate(&attempt), Some("57P03"), "{attempt:?}");
    wipe_nodes(&cluster, "controller").await;
    for id in ACCEPTORS.split(',') {
        swap_node_disks(&cluster, id).await;
    }
    restore_backup(&cluster, ACCEPTORS).await;
    ledger.assert_complete(&cluster).await;
}

/// Only the store's records tell this history from one in which the empty disks never started.
#[tokio::test]
async fn original_disks_are_refused_once_the_empty_ones_have_a_commit() {
    let (cluster, mut ledger) = start_cluster_with_backup().await;
    ledger.stop(&cluster).await;
    swap_all_disks(&cluster).await;
    for id in ACCEPTORS.split(',') {
        cluster.wait_for_node_state(id, "up").await;
    }
    ledger.assert_complete(&cluster).await;
    cluster.kill_node("compute-small-1").await;
    wipe_nodes(&cluster, "controller").await;
    cluster.start_node("compute-small-1");
    for id in ACCEPTORS.split(',') {
        swap_node_disks(&cluster, id).await;
    }
    expect_restore_failure(&cluster, REPLACEMENT_ERROR).await;
    for id in ACCEPTORS.split(',') {
        swap_node_disks(&cluster, id).await;
    }
    restore_backup(&cluster, ACCEPTORS).await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn replaced_disk_is_restorable_once_its_replacement_is_lost() {
    let (cluster, mut ledger) = start_cluster_with_backup().await;
    swap_disks(&cluster).await;
    wait_for_second_recovery(&cluster, "acceptor-1").await;
    cluster.kill_node("compute-small-1").await;
    for role in ["controller", "acceptor"] {
        wipe_nodes(&cluster, role).await;
    }
    swap_disks(&cluster).await;
    cluster.start_node("compute-small-1");
    expect_restore_failure(&cluster, "remove `acceptors/acceptor-1/`").await;
    fs::remove_dir_all(get_store_path(&cluster).join("acceptors/acceptor-1")).unwrap();
    restore_with_flags(&cluster, &["--acceptors", ACCEPTORS, "--trust-disks"]).await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn backup_writes_the_disk_records_that_the_store_lacks() {
    let cluster = start_cluster(&["--acceptors", "4"]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    fs::remove_dir_all(get_store_path(&cluster).join("acceptors")).unwrap();
    create_backup(&cluster).await;
    cluster.kill_node("acceptor-4").await;
    wipe_nodes(&cluster, "controller").await;
    restore_backup(&cluster, ACCEPTORS).await;
    ledger.assert_complete(&cluster).await;
}
