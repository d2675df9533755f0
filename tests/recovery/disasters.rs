//! Destroys disks, replaces the object store, and backs up and restores the catalog.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;

use crate::operator::*;
use crate::support::TestCluster;

pub const MINORITY_ERROR: &str = "lack a majority of their acceptors";
pub const ACCEPTORS: &str = "acceptor-1,acceptor-2,acceptor-3";

pub fn get_backup_path(cluster: &TestCluster) -> String {
    let path = cluster.get_data_path().join("catalog.backup");
    path.to_str().unwrap().to_owned()
}

pub async fn create_backup(cluster: &TestCluster) {
    expect_success(cluster, &["catalog", "backup", &get_backup_path(cluster)]).await;
}

pub async fn restore_backup(cluster: &TestCluster, acceptors: &str) -> Value {
    restore_with_flags(cluster, &["--acceptors", acceptors]).await
}

pub async fn restore_with_trusted_disks(cluster: &TestCluster, acceptors: &str) -> Value {
    restore_with_flags(cluster, &["--acceptors", acceptors, "--trust-disks"]).await
}

/// Also releases the history, so that only the restored pins and settings keep objects.
pub async fn restore_with_flags(cluster: &TestCluster, flags: &[&str]) -> Value {
    let report = restore_and_hold_history(cluster, flags).await;
    release_history(cluster).await;
    report
}

pub async fn release_history(cluster: &TestCluster) {
    expect_success(cluster, &["catalog", "release-history"]).await;
}

pub async fn restore_and_hold_history(cluster: &TestCluster, flags: &[&str]) -> Value {
    let path = get_backup_path(cluster);
    let command = [&["catalog", "restore", &path, "--json"], flags].concat();
    serde_json::from_str(&expect_success(cluster, &command).await).unwrap()
}

pub async fn expect_restore_failure(cluster: &TestCluster, expected: &str) {
    expect_restore_failure_with(cluster, ACCEPTORS, expected).await;
}

pub async fn expect_restore_failure_with(cluster: &TestCluster, acceptors: &str, expected: &str) {
    let path = get_backup_path(cluster);
    let command = ["catalog", "restore", &path, "--acceptors", acceptors];
    expect_failure(cluster, &command, expected).await;
}

/// Restarts the nodes of `role` with empty disks.
pub async fn wipe_nodes(cluster: &TestCluster, role: &str) {
    let ids = cluster.list_node_ids(role);
    for id in &ids {
        cluster.kill_node(id).await;
        cluster.wipe_node(id);
    }
    ids.iter().for_each(|id| cluster.start_node(id));
    cluster.get("/v1/nodes").await.expect_status(200);
}

/// Restarts page server `id` with an empty disk, on `store_path`.
pub async fn restart_on_store(cluster: &TestCluster, id: &str, store_path: &Path) {
    cluster.kill_node(id).await;
    cluster.wipe_node(id);
    let location = store_path.to_str().unwrap();
    cluster.start_node_with(id, |argv| set_flag(argv, "--object-store", location));
}

pub fn get_store_path(cluster: &TestCluster) -> PathBuf {
    get_flag(cluster, "page-server-1", "--object-store").into()
}

/// Returns the directory of the database's objects, whether or not it exists.
pub async fn get_object_directory(cluster: &TestCluster, name: &str) -> PathBuf {
    let snapshot = cluster.get(&format!("/v1/databases/{name}/snapshot")).await;
    get_store_path(cluster).join(snapshot.expect_status(200)["database_id"].to_string())
}

/// Returns the ids of the databases that have written to the store at `store_path`.
pub fn list_stored_ids(store_path: &Path) -> BTreeSet<u64> {
    let entries = fs::read_dir(store_path).unwrap();
    let names = entries.map(|entry| entry.unwrap().file_name());
    names
        .filter_map(|name| name.to_str()?.parse().ok())
        .collect()
}

pub fn count_files(directory: &Path) -> usize {
    fs::read_dir(directory).map_or(0, Iterator::count)
}

/// Adds the contents of `source` to `destination`.
pub fn copy_directory(source: &Path, destination: &Path) {
    let mut command = Command::new("cp");
    command.arg("-R").arg(source.join(".")).arg(destination);
    assert!(command.status().unwrap().success());
}

pub async fn kill_all_nodes(cluster: &TestCluster) {
    for node in &cluster.manifest.nodes {
        cluster.kill_node(&node.id).await;
    }
}
