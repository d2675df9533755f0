//! A cluster takes back its object store from a restore test that did not run on a copy.

use std::fs;

use serde_json::json;

use crate::disasters::*;
use crate::ledger::Ledger;
use crate::restore_tests::start_restore_test;
use crate::start_cluster;
use crate::support::{TestCluster, TestDatabase, get_sqlstate, wait_for_value, wait_until};

async fn reset_password(cluster: &TestCluster, database: &mut TestDatabase) {
    let path = format!("/v1/databases/{}/password", database.name);
    let response = cluster.post(&path, json!({})).await.expect_status(200);
    database.password = response["password"].as_str().unwrap().to_owned();
}

async fn test_restore_on_own_store(live: &TestCluster) -> TestCluster {
    live.kill_node("page-server-1").await;
    start_restore_test(live, &get_store_path(live)).await
}

async fn prepare_live_restore(live: &TestCluster, test_cluster: TestCluster) {
    drop(test_cluster);
    wipe_nodes(live, "controller").await;
    live.start_node("page-server-1");
}

#[tokio::test]
async fn restore_undoes_the_password_reset_of_a_restore_test_on_its_store() {
    let live = start_cluster(&["--page-servers", "1"]).await;
    let mut ledgers = [
        Ledger::create(&live, "unchanged").await,
        Ledger::create(&live, "changed").await,
    ];
    for ledger in &ledgers {
        ledger.stop(&live).await;
    }
    create_backup(&live).await;
    reset_password(&live, &mut ledgers[1].database).await;
    let test_cluster = test_restore_on_own_store(&live).await;
    for ledger in &ledgers {
        reset_password(&test_cluster, &mut ledger.database.clone()).await;
    }
    prepare_live_restore(&live, test_cluster).await;
    // The second restore has logs that are newer than the restore test.
    for _ in 0..2 {
        restore_backup(&live, ACCEPTORS).await;
        for ledger in &mut ledgers {
            ledger.assert_complete(&live).await;
        }
        wipe_nodes(&live, "controller").await;
    }
}

#[tokio::test]
async fn restore_of_the_restore_tests_own_cluster_keeps_its_password_reset() {
    let live = start_cluster(&["--page-servers", "1"]).await;
    let mut ledger = Ledger::create(&live, "ledger").await;
    ledger.stop(&live).await;
    create_backup(&live).await;
    let test_cluster = test_restore_on_own_store(&live).await;
    reset_password(&test_cluster, &mut ledger.database).await;
    fs::copy(get_backup_path(&live), get_backup_path(&test_cluster)).unwrap();
    wipe_nodes(&test_cluster, "controller").await;
    restore_with_flags(
        &test_cluster,
        &["--acceptors", ACCEPTORS, "--ignore-backup-nodes"],
    )
    .await;
    ledger.assert_complete(&test_cluster).await;
}

#[tokio::test]
async fn restore_names_an_unused_database_that_a_restore_test_wrote_to() {
    let live = start_cluster(&["--page-servers", "1"]).await;
    let database = live.create_database("unused", json!({})).await;
    let directory = get_object_directory(&live, "unused").await;
    create_backup(&live).await;
    let path = get_store_path(&live).join("acceptors");
    wait_until("the disks are recorded", async || count_files(&path) == 3).await;
    let test_cluster = test_restore_on_own_store(&live).await;
    let session = test_cluster.connect(&database).await;
    session
        .batch_execute("CREATE TABLE item (id int)")
        .await
        .unwrap();
    drop(session);
    wait_until("the database stops", async || {
        test_cluster
            .post("/v1/databases/unused/stop", json!({}))
            .await
            .status
            == 200
    })
    .await;
    prepare_live_restore(&live, test_cluster).await;
    expect_restore_failure(&live, "a rehearsal on this object store has changed").await;
    fs::remove_dir_all(directory).unwrap();
    restore_backup(&live, ACCEPTORS).await;
    let connect = async || live.try_connect(&database, 0).await.ok();
    let session = wait_for_value("a session opens", connect).await;
    assert_eq!(
        get_sqlstate(&session.batch_execute("SELECT id FROM item").await),
        Some("42P01")
    );
}
