//! This build adds the records that the last release did not write to its object store.

use std::fs;

use serde_json::json;

use crate::access_records::{assert_last_database_has_name, delete_name_twice};
use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::*;
use crate::released_upgrade::VERSION_3_TENURE;
use crate::support::{TENURE, TestCluster, wait_until};
use crate::upgrades::replace_process;

pub async fn start_released_cluster() -> TestCluster {
    let arguments = [
        "--no-restart",
        "--compute",
        "small=1",
        "--page-servers",
        "1",
    ];
    let mut cluster = TestCluster::new(&arguments, &[]);
    cluster.install_executable(VERSION_3_TENURE);
    cluster.start_again().await;
    cluster
}

/// Upgrades the page server, and waits until the store has `object_count` objects under `prefix`.
async fn upgrade_page_server(cluster: &mut TestCluster, prefix: &str, object_count: usize) {
    cluster.install_executable(TENURE);
    replace_process(cluster, "page-server-1", None).await;
    let directory = get_store_path(cluster).join(prefix);
    wait_until("the records are added", async || {
        directory.exists() && list_stored_ids(&directory).len() == object_count
    })
    .await;
}

#[tokio::test]
async fn name_reused_under_the_last_release_goes_to_its_last_database() {
    let mut live = start_released_cluster().await;
    let expected = delete_name_twice(&live).await;
    upgrade_page_server(&mut live, "names", 2).await;
    assert_last_database_has_name(&live, &expected).await;
}

#[tokio::test]
async fn lost_database_of_the_last_release_keeps_no_page_server_out() {
    let mut cluster = start_released_cluster().await;
    Ledger::create(&cluster, "ledger")
        .await
        .stop(&cluster)
        .await;
    let directory = get_object_directory(&cluster, "ledger").await;
    upgrade_page_server(&mut cluster, "created", 1).await;
    fs::remove_dir_all(directory).unwrap();
    replace_process(&cluster, "page-server-1", None).await;
    expect_success(&cluster, &["db", "delete", "ledger", "--yes"]).await;
}

#[tokio::test]
async fn restore_names_a_branch_of_the_last_release_that_has_lost_its_only_object() {
    let mut cluster = start_released_cluster().await;
    Ledger::create(&cluster, "ancestor")
        .await
        .stop(&cluster)
        .await;
    create_backup(&cluster).await;
    cluster
        .create_database("branch", json!({"ancestor": {"name": "ancestor"}}))
        .await;
    let directory = get_object_directory(&cluster, "branch").await;
    upgrade_page_server(&mut cluster, "created", 2).await;
    fs::remove_dir_all(directory).unwrap();
    for role in ["controller", "acceptor"] {
        wipe_nodes(&cluster, role).await;
    }
    expect_restore_failure(&cluster, "but no index").await;
}

/// Loses the catalog while only the controllers are upgraded, and expects their restore to fail.
async fn fail_restore_during_upgrade() -> (TestCluster, Ledger) {
    let mut cluster = start_released_cluster().await;
    let ledger = Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    cluster.install_executable(TENURE);
    wipe_nodes(&cluster, "controller").await;
    expect_restore_failure(&cluster, "upgrade it").await;
    (cluster, ledger)
}

#[tokio::test]
async fn restore_during_an_upgrade_succeeds_once_every_node_is_upgraded() {
    let (cluster, mut ledger) = fail_restore_during_upgrade().await;
    for node in cluster
        .manifest
        .nodes
        .iter()
        .filter(|node| node.role != "controller")
    {
        cluster.restart_node(&node.id).await;
    }
    restore_backup(&cluster, ACCEPTORS).await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn restore_during_an_upgrade_succeeds_with_controllers_of_the_last_release() {
    let (mut cluster, mut ledger) = fail_restore_during_upgrade().await;
    for id in ["acceptor-1", "page-server-1"] {
        cluster.restart_node(id).await;
        wait_for_node_list(&cluster, &format!("{id}: ")).await;
    }
    cluster.install_executable(VERSION_3_TENURE);
    wipe_nodes(&cluster, "controller").await;
    restore_backup(&cluster, ACCEPTORS).await;
    ledger.assert_complete(&cluster).await;
    for id in ["acceptor-1", "page-server-1"] {
        cluster.wait_for_node_state(id, "up").await;
        assert!(
            !cluster.read_log(id).contains("cannot encode"),
            "{id} sent a request of cluster version 4"
        );
    }
}
