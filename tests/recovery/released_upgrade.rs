//! A rolling upgrade, a rollback and a second upgrade from the binary of the last release.

use std::num::NonZeroUsize;

use tenure_bench::{Load, LoadOptions, Rate, Statements, Target, Workload};
use tenure_protocol::ClusterVersion;

use crate::ledger::Ledger;
use crate::operator::expect_success;
use crate::support::{TENURE, TestCluster, stop_error_free_load};
use crate::upgrades::replace_process;

/// `scripts/build-last-release` writes this.
const RELEASED_TENURE: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/target/test-clients/tenure-deaca46"
);

#[tokio::test]
async fn a_released_cluster_is_upgraded_under_load_without_a_client_error() {
    let arguments = ["--no-restart", "--compute", "small=2", "--gateways", "2"];
    let mut cluster = TestCluster::new(&arguments, &[]);
    cluster.install_executable(RELEASED_TENURE);
    cluster.start_again().await;
    let options = LoadOptions {
        workload: Workload::Transactions,
        statements: Statements::Named,
        key_count: Some(100),
        rate: Rate::PerSecond(100),
        session_count: 8,
        thread_count: NonZeroUsize::MIN,
        ..LoadOptions::default()
    };
    let target = Target::from_data_dir(cluster.get_data_path()).unwrap();
    let load = Load::start(&target, options).await.unwrap();
    let mut stopped = Ledger::create(&cluster, "stopped").await;
    stopped.stop(&cluster).await;
    let mut running = Ledger::create(&cluster, "running").await;

    let mut ids = Vec::from_iter(cluster.manifest.nodes.iter().map(|node| node.id.clone()));
    for executable in [TENURE, RELEASED_TENURE, TENURE] {
        cluster.install_executable(executable);
        for id in &ids {
            replace_process(&cluster, id, None).await;
            load.wait_for_commits(25).await.unwrap();
            running.assert_complete(&cluster).await;
        }
        running.stop(&cluster).await;
        ids.rotate_left(4);
    }

    expect_success(&cluster, &["cluster", "upgrade"]).await;
    let status = cluster.get("/v1/cluster").await.expect_status(200);
    assert_eq!(status["version"], ClusterVersion::NEWEST.0);
    for id in &ids {
        replace_process(&cluster, id, None).await;
        load.wait_for_commits(25).await.unwrap();
    }
    stop_error_free_load(load).await;
    stopped.assert_complete(&cluster).await;
    running.assert_complete(&cluster).await;
}
