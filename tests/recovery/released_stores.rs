//! This build adds the records that a release before 48f26e56 did not write to its object store.

use std::fs;

use serde_json::json;

use crate::access_records::{assert_last_database_has_name, delete_name_twice};
use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::*;
use crate::stopped_upgrades::{finish_upgrade, install_current_build, start_version_3_cluster};
use crate::support::{TestCluster, wait_until};
use crate::upgrades::replace_process;

/// Upgrades the cluster without its records, and waits for `object_count` objects under `prefix`.
async fn upgrade_without_records(cluster: &mut TestCluster, prefix: &str, object_count: usize) {
    kill_all_nodes(cluster).await;
    for prefix in ["branches", "created", "names"] {
        let directory = get_store_path(cluster).join(prefix);
        if directory.exists() {
            fs::remove_dir_all(directory).unwrap();
        }
    }
    install_current_build(cluster);
    finish_upgrade(cluster).await;
    let directory = get_store_path(cluster).join(prefix);
    wait_until("the records are added", async || {
        directory.exists() && list_stored_ids(&directory).len() == object_count
    })
    .await;
}

#[tokio::test]
async fn name_reused_under_an_earlier_release_goes_to_its_last_database() {
    let mut live = start_version_3_cluster(&["--page-servers", "1"]).await;
    let expected = delete_name_twice(&live).await;
    upgrade_without_records(&mut live, "names", 2).await;
    assert_last_database_has_name(&live, &expected).await;
}

#[tokio::test]
async fn lost_database_of_an_earlier_release_keeps_no_page_server_out() {
    let mut cluster = start_version_3_cluster(&["--page-servers", "1"]).await;
    Ledger::create(&cluster, "ledger")
        .await
        .stop(&cluster)
        .await;
    let directory = get_object_directory(&cluster, "ledger").await;
    upgrade_without_records(&mut cluster, "created", 1).await;
    fs::remove_dir_all(directory).unwrap();
    replace_process(&cluster, "page-server-1", None).await;
    expect_success(&cluster, &["db", "delete", "ledger", "--yes"]).await;
}

#[tokio::test]
async fn restore_names_a_branch_of_an_earlier_release_that_has_lost_its_only_object() {
    let mut cluster = start_version_3_cluster(&["--page-servers", "1"]).await;
    Ledger::create(&cluster, "ancestor")
        .await
        .stop(&cluster)
        .await;
    create_backup(&cluster).await;
    cluster
        .create_database("branch", json!({"ancestor": {"name": "ancestor"}}))
        .await;
    let directory = get_object_directory(&cluster, "branch").await;
    upgrade_without_records(&mut cluster, "created", 2).await;
    fs::remove_dir_all(directory).unwrap();
    for role in ["controller", "acceptor"] {
        wipe_nodes(&cluster, role).await;
    }
    expect_restore_failure(&cluster, "but no index").await;
}
