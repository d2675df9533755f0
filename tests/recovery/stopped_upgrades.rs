//! Upgrades of stopped clusters whose cluster version this build does not run.
//!
//! `tests/storage/formats.rs` upgrades the data directories of the releases before the last.

use serde_json::json;
use tenure_protocol::ClusterVersion;

use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::expect_success;
use crate::support::{RELEASED_TENURE, TENURE, TestCluster, wait_until};

/// Starts the last release with `version` as its only cluster version.
async fn start_released_cluster(version: u16, arguments: &[&str]) -> TestCluster {
    let arguments = [&["--no-restart", "--compute", "small=1"], arguments].concat();
    let mut cluster = TestCluster::new(&arguments, &[]);
    cluster.install_executable(RELEASED_TENURE);
    cluster.install_build(("old", version, version));
    cluster.start_again().await;
    assert_cluster_version(&cluster, ClusterVersion(version)).await;
    cluster
}

pub async fn start_version_3_cluster(arguments: &[&str]) -> TestCluster {
    start_released_cluster(3, arguments).await
}

pub fn install_current_build(cluster: &mut TestCluster) {
    std::fs::remove_file(cluster.get_data_path().join("build")).unwrap();
    cluster.install_executable(TENURE);
}

/// Follows `docs/upgrading.md`.
pub async fn upgrade_stopped_cluster(cluster: &mut TestCluster) {
    kill_all_nodes(cluster).await;
    install_current_build(cluster);
    finish_upgrade(cluster).await;
}

fn start_all_nodes(cluster: &TestCluster) {
    (cluster.manifest.nodes.iter()).for_each(|node| cluster.start_node(&node.id));
}

pub async fn finish_upgrade(cluster: &TestCluster) {
    start_all_nodes(cluster);
    wait_until("every node has registered", async || {
        cluster.get("/v1/cluster").await.body["available_version"] == ClusterVersion::NEWEST.0
    })
    .await;
    assert_cluster_version(cluster, ClusterVersion::OLDEST_SUPPORTED).await;
    expect_success(cluster, &["cluster", "upgrade"]).await;
    assert_cluster_version(cluster, ClusterVersion::NEWEST).await;
}

async fn assert_cluster_version(cluster: &TestCluster, expected: ClusterVersion) {
    let status = cluster.get("/v1/cluster").await.expect_status(200);
    assert_eq!(status["version"], expected.0);
}

async fn assert_interrupted_upgrade_keeps_all_data(version: u16) {
    let mut cluster = start_released_cluster(version, &[]).await;
    let mut stopped = Ledger::create(&cluster, "stopped").await;
    let (mut branch, mut past_state) = (stopped.clone(), stopped.clone());
    let request = json!({"ancestor": {"name": "stopped"}});
    branch.database = cluster.create_database("branch", request).await;
    let snapshot = cluster
        .get("/v1/databases/stopped/snapshot")
        .await
        .expect_status(200);
    create_backup(&cluster).await;
    stopped.assert_complete(&cluster).await;
    stopped.stop(&cluster).await;
    // This commit is only on the acceptors.
    branch.assert_complete(&cluster).await;

    kill_all_nodes(&cluster).await;
    install_current_build(&mut cluster);
    // There is one step for each node's build, and one for the version.
    for _ in 0..=cluster.manifest.nodes.len() {
        let failpoint = cluster.arm_failpoint("after-upgrade-step");
        start_all_nodes(&cluster);
        tokio::select! {
            () = failpoint.wait_until_reached() => {}
            // A leader that is elected between a step and the kill runs all remaining steps.
            () = wait_until("the catalog is upgraded", async || cluster.get("/v1/cluster").await.body["version"] == ClusterVersion::OLDEST_SUPPORTED.0) => {}
        }
        kill_all_nodes(&cluster).await;
    }
    finish_upgrade(&cluster).await;

    let request = json!({"ancestor": {"name": "stopped", "lsn": snapshot["lsn"]}});
    past_state.database = cluster.create_database("past_state", request).await;
    for ledger in [&mut stopped, &mut branch, &mut past_state] {
        ledger.assert_complete(&cluster).await;
    }
    wipe_nodes(&cluster, "controller").await;
    restore_backup(&cluster, ACCEPTORS).await;
    for ledger in [&mut stopped, &mut branch] {
        ledger.assert_complete(&cluster).await;
    }
}

#[tokio::test]
async fn upgrade_from_version_2_survives_a_kill_at_each_step() {
    assert_interrupted_upgrade_keeps_all_data(2).await;
}

#[tokio::test]
async fn upgrade_from_version_3_survives_a_kill_at_each_step() {
    assert_interrupted_upgrade_keeps_all_data(3).await;
}
