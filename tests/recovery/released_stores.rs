//! This build adds the records that a release before 48f26e56 did not write to its object store.

use std::fs;

use crate::access_records::assert_last_database_has_name;
use crate::disasters::*;
use crate::operator::*;
use crate::stopped_upgrades::{finish_upgrade, load_stopped_cluster};
use crate::support::{TestCluster, wait_until};
use crate::upgrades::replace_process;

/// Upgrades the cluster of `scenario` without its records, and waits for `object_count` objects under `prefix`.
async fn upgrade_without_records(scenario: &str, prefix: &str, object_count: usize) -> TestCluster {
    let cluster = load_stopped_cluster(scenario, &["--page-servers", "1"]).await;
    for prefix in ["branches", "created", "names"] {
        let directory = get_store_path(&cluster).join(prefix);
        if directory.exists() {
            fs::remove_dir_all(directory).unwrap();
        }
    }
    finish_upgrade(&cluster).await;
    let directory = get_store_path(&cluster).join(prefix);
    wait_until("the records are added", async || {
        directory.exists() && list_stored_ids(&directory).len() == object_count
    })
    .await;
    cluster
}

#[tokio::test]
async fn name_reused_under_an_earlier_release_goes_to_its_last_database() {
    let live = upgrade_without_records("reused-name", "names", 2).await;
    let tombstones = list_stored_ids(&get_store_path(&live).join("deleted"));
    let expected = tombstones.last().copied().into();
    assert_last_database_has_name(&live, &expected).await;
}

#[tokio::test]
async fn lost_database_of_an_earlier_release_keeps_no_page_server_out() {
    let cluster = upgrade_without_records("unused-branch", "created", 3).await;
    let directory = get_object_directory(&cluster, "ledger").await;
    fs::remove_dir_all(directory).unwrap();
    replace_process(&cluster, "page-server-1", None).await;
    expect_success(&cluster, &["db", "delete", "ledger", "--yes"]).await;
}

#[tokio::test]
async fn restore_names_a_branch_of_an_earlier_release_that_has_lost_its_only_object() {
    let cluster = upgrade_without_records("unused-branch", "created", 3).await;
    let directory = get_object_directory(&cluster, "branch").await;
    fs::remove_dir_all(directory).unwrap();
    for role in ["controller", "acceptor"] {
        wipe_nodes(&cluster, role).await;
    }
    expect_restore_failure(&cluster, "but no index").await;
}
