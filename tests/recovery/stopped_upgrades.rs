//! Upgrades of stopped clusters whose cluster version this build does not run.
//!
//! `tests/storage/fixtures/README.md` describes each scenario's data directory.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::json;
use tenure_protocol::ClusterVersion;

use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::{expect_success, wait_for_log};
use crate::support::{TestCluster, query_integer, wait_until};

fn get_scenario_path(scenario: &str) -> PathBuf {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/storage/fixtures/scenarios");
    directory.join(format!("{scenario}.tar.xz"))
}

/// Returns a cluster of this build whose nodes are down, with the disks and the store of `scenario`.
pub async fn load_stopped_cluster(scenario: &str, arguments: &[&str]) -> TestCluster {
    let arguments = [&["--no-restart", "--compute", "small=1"], arguments].concat();
    let path = get_scenario_path(scenario);
    // This start only provides the nodes' command lines.
    let cluster = TestCluster::start_from_archive(&path, &arguments).await;
    kill_all_nodes(&cluster).await;
    for member in ["nodes", "object-store"] {
        fs::remove_dir_all(cluster.get_data_path().join(member)).unwrap();
        cluster.extract_archive(&path, &[member]);
    }
    cluster
}

fn start_all_nodes(cluster: &TestCluster) {
    (cluster.manifest.nodes.iter()).for_each(|node| cluster.start_node(&node.id));
}

/// Follows `docs/upgrading.md`.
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
    let cluster = load_stopped_cluster(&format!("branch-at-version-{version}"), &[]).await;
    let [mut stopped, mut branch, mut past_state] =
        ["stopped", "branch", "past_state"].map(|name| Ledger::load(&cluster, name));
    let past_lsn = fs::read_to_string(cluster.get_data_path().join("past_state.lsn")).unwrap();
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

    let request = json!({"ancestor": {"name": "stopped", "lsn": past_lsn.parse::<u64>().unwrap()}});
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

#[tokio::test]
async fn upgrade_from_version_4_survives_a_kill_at_each_step() {
    assert_interrupted_upgrade_keeps_all_data(4).await;
}

#[tokio::test]
async fn upgrade_from_version_5_survives_a_kill_at_each_step() {
    assert_interrupted_upgrade_keeps_all_data(5).await;
}

#[tokio::test]
async fn disk_from_before_an_earlier_releases_restore_does_not_join() {
    let cluster = load_stopped_cluster("outdated-controllers", &[]).await;
    let [mut ledger, mut created] = ["ledger", "created"].map(|name| Ledger::load(&cluster, name));
    let ids = cluster.list_node_ids("controller");
    let paths = Vec::from_iter(ids.iter().map(|id| cluster.get_node(id).data_dir.unwrap()));

    // The peers first have not applied their logs, and then are running.
    finish_upgrade(&cluster).await;
    for (index, restarted_ids) in [(0, &ids[..]), (1, &ids[1..2])] {
        for id in restarted_ids {
            cluster.kill_node(id).await;
        }
        if restarted_ids.len() == 1 {
            cluster.wait_for_node_state(&ids[index], "down").await;
        }
        cluster.wipe_node(&ids[index]);
        fs::rename(paths[index].with_extension("outdated"), &paths[index]).unwrap();
        restarted_ids.iter().for_each(|id| cluster.start_node(id));
        wait_for_log(
            &cluster,
            &ids[index],
            "moved a catalog from before a restore",
        )
        .await;
        cluster.wait_for_node_state(&ids[index], "up").await;
    }
    assert!(!paths[2].join("raft.replaced-1").exists());
    cluster.kill_node(&ids[2]).await;
    ledger.assert_complete(&cluster).await;
    created.assert_complete(&cluster).await;
}

#[tokio::test]
async fn unowned_sequence_of_a_release_is_readable_after_the_upgrade() {
    let cluster = load_stopped_cluster("branch-at-version-4", &[]).await;
    finish_upgrade(&cluster).await;
    let database = Ledger::load(&cluster, "stopped").database;
    let session = cluster.connect(&database).await;
    let query_of_dump = "SELECT last_value, is_called FROM public.tickets";
    session.batch_execute(query_of_dump).await.unwrap();
    let change = "ALTER SEQUENCE tickets INCREMENT BY 2; SELECT nextval('tickets')";
    session.batch_execute(change).await.unwrap();
    let value = query_integer(&session, "SELECT nextval('tickets')").await;
    assert_eq!(value.unwrap(), 3);
}
