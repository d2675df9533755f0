//! A restore keeps the passwords, suspensions and reused names that are newer than its backup.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};

use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::*;
use crate::restore_in_place::{create_history, restore_position};
use crate::restore_tests::start_restore_test;
use crate::start_cluster;
use crate::support::{TestCluster, get_sqlstate, wait_until};

async fn test_restore_without_tombstones(live: &TestCluster) -> TestCluster {
    let copy_path = live.get_data_path().join("copy");
    copy_directory(&get_store_path(live), &copy_path);
    fs::remove_dir_all(copy_path.join("deleted")).unwrap();
    start_restore_test(live, &copy_path).await
}

#[tokio::test]
async fn restore_undoes_no_password_reset_suspension_or_resumption() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    let mut rotated = Ledger::create(&cluster, "rotated").await;
    let suspended = Ledger::create(&cluster, "suspended").await;
    let mut resumed = Ledger::create(&cluster, "resumed").await;
    expect_success(&cluster, &["db", "suspend", "resumed"]).await;
    create_backup(&cluster).await;
    expect_success(&cluster, &["db", "suspend", "suspended"]).await;
    expect_success(&cluster, &["db", "resume", "resumed"]).await;

    // A reset needs no page server, and is recorded once one returns.
    cluster.kill_node("page-server-1").await;
    let response = cluster
        .post("/v1/databases/rotated/password", json!({}))
        .await;
    let credentials = serde_json::from_value(response.expect_status(200)).unwrap();
    let replaced_credentials = std::mem::replace(&mut rotated.database, credentials);
    cluster.start_node("page-server-1");
    let directory = get_store_path(&cluster).join("access");
    wait_until("the reset is recorded", async || {
        count_files(&directory) == 3
    })
    .await;

    wipe_nodes(&cluster, "controller").await;
    restore_backup(&cluster, ACCEPTORS).await;
    rotated.assert_complete(&cluster).await;
    resumed.assert_complete(&cluster).await;
    for (database, expected) in [
        (replaced_credentials, "28P01"),
        (suspended.database, "55000"),
    ] {
        assert_eq!(
            get_sqlstate(&cluster.try_connect(&database, 0).await),
            Some(expected)
        );
    }
}

#[tokio::test]
async fn recovery_of_a_reused_name_returns_the_last_database_that_had_it() {
    let live = start_cluster(&[]).await;
    let mut first = Ledger::create(&live, "shop").await;
    let first_id = live.get_database("shop").await["id"].clone();
    create_backup(&live).await;
    expect_success(&live, &["db", "delete", "shop", "--yes"]).await;
    let mut second = Ledger::create(&live, "shop").await;
    second.assert_complete(&live).await;
    expect_success(&live, &["db", "delete", "shop", "--yes"]).await;

    let test_cluster = test_restore_without_tombstones(&live).await;
    second.assert_complete(&test_cluster).await;
    first.database.name = format!("recovered-{first_id}");
    first.database.user.clone_from(&first.database.name);
    first.assert_complete(&test_cluster).await;
}

#[tokio::test]
async fn deleted_database_is_recovered_with_a_backup_from_after_the_deletion() {
    let live = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&live, "shop").await;
    expect_success(&live, &["db", "delete", "shop", "--yes"]).await;
    live.create_database("shop", json!({})).await;
    create_backup(&live).await;
    ledger
        .assert_complete(&test_restore_without_tombstones(&live).await)
        .await;
}

#[tokio::test]
async fn recovery_gives_the_name_to_no_restored_state_of_a_later_database() {
    let live = start_cluster(&[]).await;
    let mut deleted = Ledger::create(&live, "shop").await;
    let expected_id = live.get_database("shop").await["id"].clone();
    expect_success(&live, &["db", "delete", "shop", "--yes"]).await;
    let (_, lsn, _) = create_history(&live).await;
    restore_position(&live, json!({ "lsn": lsn })).await;
    let tombstone_directory = get_store_path(&live).join("deleted");
    wait_until("the predecessor has a tombstone", async || {
        count_files(&tombstone_directory) == 2
    })
    .await;
    create_backup(&live).await;

    let test_cluster = test_restore_without_tombstones(&live).await;
    assert_eq!(test_cluster.get_database("shop").await["id"], expected_id);
    deleted.assert_complete(&test_cluster).await;
}

#[tokio::test]
async fn page_server_that_joins_later_records_a_password_reset() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    cluster.kill_node("page-server-1").await;
    cluster.wait_for_node_state("page-server-1", "down").await;
    expect_success(&cluster, &["db", "reset-password", "demo"]).await;
    cluster.wipe_node("page-server-1");
    cluster.start_node_with("page-server-1", |argv| {
        let index = argv.iter().position(|it| it == "--node-id").unwrap();
        argv[index + 1] = "page-server-2".into();
    });
    let directory = get_store_path(&cluster).join("access");
    wait_until("the reset is recorded", async || {
        count_files(&directory) == 1
    })
    .await;
}

pub async fn assert_last_database_has_name(live: &TestCluster, expected_id: &Value) {
    let test_cluster = test_restore_without_tombstones(live).await;
    let actual = test_cluster.get_database("shop").await;
    assert_eq!(
        actual["id"], *expected_id,
        "the earlier database has the reused name"
    );
}

#[tokio::test]
async fn copy_of_the_store_gets_the_records_that_it_lacks() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    let mut ledgers = [
        Ledger::create(&cluster, "first").await,
        Ledger::create(&cluster, "second").await,
    ];
    for ledger in &ledgers {
        ledger.stop(&cluster).await;
    }
    create_backup(&cluster).await;
    let copy_path = cluster.get_data_path().join("copy");
    copy_directory(&get_store_path(&cluster), &copy_path);
    for ledger in &mut ledgers {
        let path = format!("/v1/databases/{}/password", ledger.database.name);
        let response = cluster.post(&path, json!({})).await.expect_status(200);
        ledger.database = serde_json::from_value(response).unwrap();
    }
    cluster.kill_node("acceptor-1").await;
    cluster.wait_for_node_state("acceptor-1", "down").await;
    cluster.wipe_node("acceptor-1");
    cluster.start_node("acceptor-1");
    cluster.wait_for_node_state("acceptor-1", "up").await;

    let acceptor_directory = copy_path.join("acceptors/acceptor-1");
    let count_records = |path: &Path| {
        if path.exists() {
            list_stored_ids(path).len()
        } else {
            0
        }
    };
    let previous_count = count_records(&acceptor_directory);
    let access_directory = copy_path.join(format!(
        "access/{}",
        cluster.get_database("second").await["id"]
    ));
    restart_on_store(&cluster, "page-server-1", &copy_path).await;
    wait_until("the copy has the records", async || {
        count_records(&access_directory) == 1 && count_records(&acceptor_directory) > previous_count
    })
    .await;
    wipe_nodes(&cluster, "controller").await;
    restore_backup(&cluster, ACCEPTORS).await;
    for ledger in &mut ledgers {
        ledger.assert_complete(&cluster).await;
    }
}
