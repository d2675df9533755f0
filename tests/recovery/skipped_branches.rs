//! A branch that a restore skips keeps the layers of its ancestor until it has a tombstone.

use std::fs;
use std::path::PathBuf;

use serde_json::json;

use crate::catalog_restore::adopt_recovered_database;
use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::*;
use crate::start_cluster;
use crate::support::{TestCluster, wait_until};

/// What records the branch's layers, besides its index.
enum PinSource {
    Backup,
    Store,
    /// As for a branch that an earlier release created after the backup.
    None,
    /// The same on S3, where no empty directory shows that the branch existed, but the acceptors have a log of the branch.
    Log,
}

struct SkippedBranch {
    cluster: TestCluster,
    ledger: Ledger,
    directory: PathBuf,
    ancestor_directory: PathBuf,
}

async fn restore_without_branch(cluster: &TestCluster) {
    wipe_nodes(cluster, "controller").await;
    restore_with_flags(cluster, &["--acceptors", ACCEPTORS, "--skip-damaged"]).await;
    cluster.get("/v1/databases/branch").await.expect_status(404);
}

/// Restores twice while the branch's index is missing, and then deletes the ancestor.
async fn skip_branch(source: PinSource) -> SkippedBranch {
    let cluster = start_cluster(&["--deletion-grace-seconds", "0", "--page-servers", "1"]).await;
    let mut ledger = Ledger::create(&cluster, "ancestor").await;
    ledger.stop(&cluster).await;
    create_backup(&cluster).await;
    let request = json!({"ancestor": {"name": "ancestor"}});
    ledger.database = cluster.create_database("branch", request).await;
    if matches!(source, PinSource::Log) {
        ledger.assert_complete(&cluster).await;
        ledger.stop(&cluster).await;
    }
    match source {
        PinSource::Backup => create_backup(&cluster).await,
        PinSource::Store => {}
        PinSource::None | PinSource::Log => {
            fs::remove_dir_all(get_store_path(&cluster).join("branches")).unwrap()
        }
    }
    let directory = get_object_directory(&cluster, "branch").await;
    let ancestor_directory = get_object_directory(&cluster, "ancestor").await;
    let saved_path = cluster.get_data_path().join("saved-branch");
    copy_directory(&directory, &saved_path);
    fs::remove_dir_all(directory.join("indexes")).unwrap();
    if matches!(source, PinSource::Log) {
        fs::remove_dir_all(&directory).unwrap();
    }
    restore_without_branch(&cluster).await;
    create_backup(&cluster).await;
    restore_without_branch(&cluster).await;
    expect_success(&cluster, &["db", "delete", "ancestor", "--yes"]).await;
    wait_until("the ancestor's indexes are deleted", async || {
        count_files(&ancestor_directory.join("indexes")) == 0
    })
    .await;
    if directory.exists() {
        copy_directory(&saved_path.join("indexes"), &directory.join("indexes"));
    } else {
        copy_directory(&saved_path, &directory);
    }
    SkippedBranch {
        cluster,
        ledger,
        directory,
        ancestor_directory,
    }
}

async fn assert_branch_is_restorable(mut branch: SkippedBranch) {
    wipe_nodes(&branch.cluster, "controller").await;
    restore_backup(&branch.cluster, ACCEPTORS).await;
    let layer_count = count_files(&branch.ancestor_directory.join("layers"));
    assert_ne!(layer_count, 0, "the skipped branch's layers were deleted");
    let id = branch.directory.file_name().unwrap().display();
    let name = json!(format!("recovered-{id}"));
    adopt_recovered_database(&branch.cluster, &mut branch.ledger, &name).await;
    branch.ledger.assert_complete(&branch.cluster).await;
}

#[tokio::test]
async fn skipped_branch_keeps_the_layers_of_its_ancestor() {
    assert_branch_is_restorable(skip_branch(PinSource::Backup).await).await;
}

#[tokio::test]
async fn branch_without_index_or_backup_entry_keeps_the_layers_of_its_ancestor() {
    assert_branch_is_restorable(skip_branch(PinSource::Store).await).await;
}

#[tokio::test]
async fn tombstone_of_a_skipped_branch_releases_the_layers_of_its_ancestor() {
    assert_tombstone_releases_layers(skip_branch(PinSource::Backup).await).await;
}

#[tokio::test]
async fn tombstone_of_a_branch_with_unknown_ancestors_releases_their_layers() {
    assert_tombstone_releases_layers(skip_branch(PinSource::None).await).await;
}

async fn assert_tombstone_releases_layers(branch: SkippedBranch) {
    let tombstone_directory = get_store_path(&branch.cluster).join("deleted");
    fs::write(
        tombstone_directory.join(branch.directory.file_name().unwrap()),
        "",
    )
    .unwrap();
    // A new leader restarts the backoff of the search for tombstones.
    for id in branch.cluster.list_node_ids("controller") {
        branch.cluster.restart_node(&id).await;
    }
    wait_until("the ancestor's layers are deleted", async || {
        count_files(&branch.ancestor_directory.join("layers")) == 0
    })
    .await;
}

#[tokio::test]
async fn earlier_releases_branch_without_index_keeps_its_layers() {
    assert_branch_is_restorable(skip_branch(PinSource::None).await).await;
}

#[tokio::test]
async fn branch_with_a_log_and_no_object_keeps_its_layers() {
    assert_branch_is_restorable(skip_branch(PinSource::Log).await).await;
}
