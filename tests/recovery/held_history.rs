//! A catalog restore deletes nothing on the strength of what an outdated backup says.

use std::fs;
use std::time::Duration;

use serde_json::{Value, json};

use crate::catalog_restore::adopt_recovered_database;
use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::*;
use crate::start_cluster;
use crate::support::{TestCluster, wait_until};

const ARGUMENTS: &[&str] = &["--deletion-grace-seconds", "0", "--page-servers", "1"];
const MONTH_MS: u64 = 30 * 24 * 3_600_000;
/// Several of the collector's shortest intervals. A deletion has no event that shows its absence.
const COLLECTION_TIME: Duration = Duration::from_secs(5);

async fn restore_lost_catalog(cluster: &TestCluster) -> Value {
    wipe_nodes(cluster, "controller").await;
    restore_and_hold_history(cluster, &["--acceptors", ACCEPTORS]).await
}

async fn update_settings(cluster: &TestCluster, name: &str, settings: Value) {
    let response = cluster
        .patch(&format!("/v1/databases/{name}"), settings)
        .await;
    response.expect_status(200);
}

#[tokio::test]
async fn restore_keeps_the_settings_that_changed_after_the_backup() {
    let cluster = start_cluster(ARGUMENTS).await;
    Ledger::create(&cluster, "known").await;
    create_backup(&cluster).await;
    Ledger::create(&cluster, "later").await;
    let settings = json!({
        "retention_ms": MONTH_MS,
        "idle_timeout_ms": 123_000,
        "session_state": "migrate",
        "autoscale": true,
        "max_sessions": 7,
        "default_isolation": "read_committed",
        "max_size_bytes": 1 << 30,
        "statement_timeout_ms": 4000,
    });
    for name in ["known", "later"] {
        update_settings(&cluster, name, settings.clone()).await;
    }

    let report = restore_lost_catalog(&cluster).await;
    for name in ["known", report["recovered_databases"][0].as_str().unwrap()] {
        let database = cluster.get_database(name).await;
        for (key, expected) in settings.as_object().unwrap() {
            assert_eq!(database[key], *expected, "{key} of {name}");
        }
    }
}

#[tokio::test]
async fn no_state_expires_under_an_outdated_retention_period_until_the_release() {
    let cluster = start_cluster(ARGUMENTS).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    update_settings(&cluster, "ledger", json!({"retention_ms": 1000})).await;
    create_backup(&cluster).await;
    update_settings(&cluster, "ledger", json!({"retention_ms": MONTH_MS})).await;
    ledger.assert_complete(&cluster).await;
    let snapshot = cluster.get("/v1/databases/ledger/snapshot").await;
    let path = format!("/v1/databases/ledger/snapshot?lsn={}", snapshot.body["lsn"]);
    for _ in 0..2 {
        ledger.assert_complete(&cluster).await;
        ledger.stop(&cluster).await;
    }
    // As for a change before cluster version 7, or while the store was down.
    fs::remove_dir_all(get_store_path(&cluster).join("access")).unwrap();

    restore_lost_catalog(&cluster).await;
    assert_eq!(cluster.get_database("ledger").await["retention_ms"], 1000);
    wait_for_node_list(&cluster, "tenure catalog release-history").await;
    tokio::time::sleep(COLLECTION_TIME).await;
    cluster.get(&path).await.expect_status(200);

    release_history(&cluster).await;
    wait_until("the state has expired", async || {
        cluster.get(&path).await.status == 410
    })
    .await;
    ledger.assert_complete(&cluster).await;
}

/// The backup, the store and the acceptors are as if the branch had never existed.
#[tokio::test]
async fn branch_without_any_object_keeps_its_layers() {
    let cluster = start_cluster(ARGUMENTS).await;
    let mut ledger = Ledger::create(&cluster, "ancestor").await;
    ledger.stop(&cluster).await;
    create_backup(&cluster).await;
    let request = json!({"ancestor": {"name": "ancestor"}});
    ledger.database = cluster.create_database("branch", request).await;
    let directory = get_object_directory(&cluster, "branch").await;
    let ancestor_directory = get_object_directory(&cluster, "ancestor").await;
    let saved_path = cluster.get_data_path().join("saved-branch");
    fs::rename(&directory, &saved_path).unwrap();
    fs::remove_dir_all(get_store_path(&cluster).join("branches")).unwrap();

    restore_lost_catalog(&cluster).await;
    cluster.get("/v1/databases/branch").await.expect_status(404);
    expect_success(&cluster, &["db", "delete", "ancestor", "--yes"]).await;
    tokio::time::sleep(COLLECTION_TIME).await;
    let layer_count = count_files(&ancestor_directory.join("layers"));
    assert_ne!(layer_count, 0, "the branch's layers were deleted");

    fs::rename(&saved_path, &directory).unwrap();
    let report = restore_lost_catalog(&cluster).await;
    release_history(&cluster).await;
    wait_until("the ancestor's indexes are deleted", async || {
        count_files(&ancestor_directory.join("indexes")) == 0
    })
    .await;
    adopt_recovered_database(&cluster, &mut ledger, &report["recovered_databases"][0]).await;
    ledger.assert_complete(&cluster).await;
}
