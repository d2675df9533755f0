//! A second cluster restores the backup of one that is still running.

use std::fs;
use std::path::Path;

use serde_json::json;

use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::*;
use crate::start_cluster;
use crate::support::{PortRange, TestCluster, wait_until};

pub async fn start_restore_test(live: &TestCluster, store_path: &Path) -> TestCluster {
    let (store, backup) = (store_path.to_str().unwrap(), get_backup_path(live));
    let cluster = start_cluster(&["--object-store", store, "--restore", &backup]).await;
    release_history(&cluster).await;
    cluster
}

#[tokio::test]
async fn restore_test_runs_on_a_copy_of_the_store_and_is_refused_on_the_original() {
    let live = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&live, "ledger").await;
    ledger.stop(&live).await;
    create_backup(&live).await;
    let (store_path, copy_path) = (get_store_path(&live), live.get_data_path().join("copy"));
    copy_directory(&store_path, &copy_path);
    let mut copied_ledger = ledger.clone();
    let session = ledger.connect(&live).await;

    let (ports, directory) = (PortRange::reserve(), live.get_data_path().join("second"));
    let (port, backup) = (ports.base_port.to_string(), get_backup_path(&live));
    let mut command = vec!["up", "--compute", "small=1", "--base-port", &port];
    command.extend(["--data-dir", directory.to_str().unwrap()]);
    command.extend(["--object-store", store_path.to_str().unwrap()]);
    expect_failure(&live, &command, "belongs to another cluster").await;
    command.extend(["--restore", &backup]);
    expect_failure(&live, &command, "a running cluster uses this object store").await;

    let test_cluster = start_restore_test(&live, &copy_path).await;
    copied_ledger.assert_complete(&test_cluster).await;
    copied_ledger.stop(&test_cluster).await;
    let response = test_cluster.delete("/v1/databases/ledger").await;
    response.expect_status(204);

    ledger.insert_rows(&session, 1).await;
    drop(session);
    ledger.stop(&live).await;
    ledger.assert_complete(&live).await;
}

/// With the same secret, the restore could fence the acceptors that the backup names.
#[tokio::test]
async fn restore_is_refused_while_the_controllers_of_the_backup_have_their_catalog() {
    let live = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&live, "ledger").await;
    create_backup(&live).await;
    let session = ledger.connect(&live).await;

    let mut second = start_cluster(&[]).await;
    let get_secret_path = |cluster| get_flag(cluster, "controller-1", "--secret-file");
    fs::copy(get_secret_path(&live), get_secret_path(&second)).unwrap();
    fs::copy(get_backup_path(&live), get_backup_path(&second)).unwrap();
    second.stop(rustix::process::Signal::TERM).await;
    second.start_again().await;
    wipe_nodes(&second, "controller").await;
    expect_restore_failure(&second, "is still running").await;
    ledger.insert_rows(&session, 1).await;
}

#[tokio::test]
async fn deleted_branch_is_readable_from_a_copy_during_the_grace_period() {
    let live = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&live, "ancestor").await;
    ledger.stop(&live).await;
    let request = json!({"ancestor": {"name": "ancestor"}});
    ledger.database = live.create_database("branch", request).await;
    create_backup(&live).await;
    for name in ["ancestor", "branch"] {
        expect_success(&live, &["db", "delete", name, "--yes"]).await;
    }

    let copy_path = live.get_data_path().join("copy");
    copy_directory(&get_store_path(&live), &copy_path);
    let tombstones = fs::read_dir(copy_path.join("deleted")).unwrap();
    let mut paths = tombstones.map(|entry| entry.unwrap().path());
    let tombstone = paths.find(|path| fs::read_to_string(path).unwrap() == "branch\n");
    fs::remove_file(tombstone.unwrap()).unwrap();
    let test_cluster = start_restore_test(&live, &copy_path).await;
    ledger.assert_complete(&test_cluster).await;
}

/// A cluster that is down cannot object. Its log and the store then have two histories.
#[tokio::test]
async fn restore_does_not_append_a_log_to_what_a_restore_test_wrote_to_the_original_store() {
    let live = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&live, "ledger").await;
    let mut only_read = Ledger::create(&live, "only_read").await;
    ledger.stop(&live).await;
    only_read.stop(&live).await;
    create_backup(&live).await;
    let mut diverged_ledger = ledger.clone();
    for ledger in [&mut ledger, &mut only_read] {
        ledger.insert_rows(&ledger.connect(&live).await, 5).await;
    }
    for node in &live.manifest.nodes {
        live.kill_node(&node.id).await;
    }

    let mut test_cluster = start_restore_test(&live, &get_store_path(&live)).await;
    diverged_ledger.assert_complete(&test_cluster).await;
    diverged_ledger.stop(&test_cluster).await;
    drop(only_read.connect(&test_cluster).await);
    only_read.stop(&test_cluster).await;
    test_cluster.stop(rustix::process::Signal::TERM).await;

    (live.manifest.nodes.iter()).for_each(|node| live.start_node(&node.id));
    wipe_nodes(&live, "controller").await;
    expect_restore_failure(&live, "two histories").await;
    let report = restore_with_flags(&live, &["--acceptors", ACCEPTORS, "--skip-damaged"]).await;
    assert_eq!(report["skipped_databases"], json!(["ledger"]));
    only_read.assert_complete(&live).await;
}

#[tokio::test]
async fn restore_test_is_refused_on_the_store_of_a_cluster_without_a_leader() {
    let live = start_cluster(&[]).await;
    create_backup(&live).await;
    for id in ["controller-1", "controller-2"] {
        live.kill_node(id).await;
    }
    let (ports, directory) = (PortRange::reserve(), live.get_data_path().join("second"));
    let (port, backup, store_path) = (
        ports.base_port.to_string(),
        get_backup_path(&live),
        get_store_path(&live),
    );
    let mut command = vec![
        "up",
        "--restore",
        &backup,
        "--compute",
        "small=1",
        "--base-port",
        &port,
    ];
    command.extend([
        "--data-dir",
        directory.to_str().unwrap(),
        "--object-store",
        store_path.to_str().unwrap(),
    ]);
    expect_failure(&live, &command, "a running cluster uses this object store").await;
}

#[tokio::test]
async fn restore_names_the_stopped_databases_that_a_restore_test_changed_or_deleted() {
    assert_diverged_databases_are_kept(false).await;
}

#[tokio::test]
async fn skipped_database_with_a_corrupt_deletion_record_keeps_its_objects() {
    assert_diverged_databases_are_kept(true).await;
}

async fn assert_diverged_databases_are_kept(is_record_corrupt: bool) {
    let live = start_cluster(&["--deletion-grace-seconds", "0"]).await;
    let mut changed = Ledger::create(&live, "changed").await;
    changed.stop(&live).await;
    Ledger::create(&live, "deleted").await.stop(&live).await;
    let directory = get_object_directory(&live, "deleted").await;
    create_backup(&live).await;
    kill_all_nodes(&live).await;

    let mut test_cluster = start_restore_test(&live, &get_store_path(&live)).await;
    changed.assert_complete(&test_cluster).await;
    changed.stop(&test_cluster).await;
    expect_success(&test_cluster, &["db", "delete", "deleted", "--yes"]).await;
    test_cluster.stop(rustix::process::Signal::TERM).await;
    if is_record_corrupt {
        let path = get_store_path(&live)
            .join("access")
            .join(directory.file_name().unwrap());
        for entry in fs::read_dir(path).unwrap() {
            fs::write(entry.unwrap().path(), "").unwrap();
        }
    }

    (live.list_node_ids("controller").iter()).for_each(|id| live.wipe_node(id));
    (live.manifest.nodes.iter()).for_each(|node| live.start_node(&node.id));
    live.get("/v1/nodes").await.expect_status(200);
    let report = restore_with_flags(&live, &["--acceptors", ACCEPTORS, "--skip-damaged"]).await;
    assert_eq!(report["skipped_databases"], json!(["changed", "deleted"]));

    // The sweep goes by ascending ids, so it has passed the skipped database once this one's objects are gone.
    Ledger::create(&live, "later").await.stop(&live).await;
    let later_directory = get_object_directory(&live, "later").await;
    let copy_path = live.get_data_path().join("late-objects");
    copy_directory(&later_directory, &copy_path);
    expect_success(&live, &["db", "delete", "later", "--yes"]).await;
    wait_until("the objects are deleted", async || {
        !later_directory.exists()
    })
    .await;
    std::fs::rename(copy_path, &later_directory).unwrap();
    wait_until("the sweep has run", async || !later_directory.exists()).await;
    assert!(
        directory.exists(),
        "the skipped database's objects are deleted"
    );
}
