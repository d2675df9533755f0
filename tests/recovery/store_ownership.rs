//! An object store serves one cluster, and a cluster uses one object store.

use std::fs;

use serde_json::json;

use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::*;
use crate::start_cluster;
use crate::support::{wait_for_value, wait_until};

#[tokio::test]
async fn recreated_cluster_cannot_use_the_store_of_its_predecessor() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    ledger.stop(&cluster).await;
    create_backup(&cluster).await;
    for role in ["controller", "acceptor", "page-server"] {
        wipe_nodes(&cluster, role).await;
    }
    for id in cluster.list_node_ids("acceptor") {
        cluster.wait_for_node_state(&id, "up").await;
    }
    wait_for_node_list(&cluster, "page-server-1").await;
    let response = cluster.post("/v1/databases", json!({"name": "other"}));
    response.await.expect_status(503);
    wait_for_node_list(&cluster, "the object store belongs to cluster").await;

    restore_with_trusted_disks(&cluster, ACCEPTORS).await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn page_server_without_its_disk_does_not_upload_to_an_empty_mount_point() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    let mount_point = cluster.get_data_path().join("mount-point");
    restart_on_store(&cluster, "page-server-1", &mount_point).await;
    tokio::select! {
        () = ledger.stop(&cluster) => panic!("the log was sealed"),
        () = wait_for_node_list(&cluster, "Mount the store") => {}
    }
    assert_eq!(count_files(&mount_point), 0);

    // The page server joins without a restart once the store is there.
    fs::rename(get_store_path(&cluster), &mount_point).unwrap();
    cluster.wait_for_node_state("page-server-1", "up").await;
    ledger.stop(&cluster).await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn restore_ignores_a_page_server_that_sees_an_empty_mount_point() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    ledger.stop(&cluster).await;
    create_backup(&cluster).await;
    for role in ["controller", "acceptor"] {
        wipe_nodes(&cluster, role).await;
    }
    let mount_point = cluster.get_data_path().join("mount-point");
    for id in cluster.list_node_ids("page-server") {
        restart_on_store(&cluster, &id, &mount_point).await;
        cluster.wait_for_node_state(&id, "up").await;
    }
    expect_restore_failure(&cluster, "no page server has the backup's object store").await;

    restart_on_store(&cluster, "page-server-2", &get_store_path(&cluster)).await;
    let report = restore_with_trusted_disks(&cluster, ACCEPTORS).await;
    assert_eq!(report["deleted_databases"], json!([]));
    ledger.assert_complete(&cluster).await;
    ledger.stop(&cluster).await;
    wait_for_node_list(&cluster, "the object store belongs to cluster").await;
    assert!(list_stored_ids(&mount_point).is_empty());
}

#[tokio::test]
async fn new_cluster_accepts_only_one_of_two_empty_stores() {
    let cluster = start_cluster(&[]).await;
    wipe_nodes(&cluster, "controller").await;
    for id in cluster.list_node_ids("page-server") {
        let unshared_path = cluster.get_data_path().join(format!("store-of-{id}"));
        restart_on_store(&cluster, &id, &unshared_path).await;
    }
    wait_for_node_list(&cluster, "Mount the store").await;
}

#[tokio::test]
async fn lost_owner_object_is_recreated_from_the_notice() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    ledger.stop(&cluster).await;
    let owner_path = get_store_path(&cluster).join("owner");
    fs::remove_file(&owner_path).unwrap();
    cluster.restart_node("page-server-1").await;
    let contents = wait_for_value("the notice has the object's contents", async || {
        let text = expect_success(&cluster, &["node", "list"]).await;
        let contents = text.split('`').find(|part| part.starts_with("version="));
        contents.map(str::to_owned)
    });
    fs::write(owner_path, format!("\u{feff}{}\r\n", contents.await)).unwrap();
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn page_server_does_not_join_with_an_outdated_copy_of_the_store() {
    let cluster = start_cluster(&[]).await;
    let copy_path = cluster.get_data_path().join("copy");
    copy_directory(&get_store_path(&cluster), &copy_path);
    for name in ["first", "second", "third"] {
        Ledger::create(&cluster, name).await.stop(&cluster).await;
    }
    restart_on_store(&cluster, "page-server-1", &copy_path).await;
    wait_for_node_list(&cluster, "the object store is an outdated copy").await;
}

#[tokio::test]
async fn page_server_does_not_join_with_a_copy_of_the_store_that_another_uses() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    ledger.stop(&cluster).await;
    let copy_path = cluster.get_data_path().join("copy");
    copy_directory(&get_store_path(&cluster), &copy_path);
    restart_on_store(&cluster, "page-server-1", &copy_path).await;
    wait_for_node_list(&cluster, "page-server-2 uses another copy").await;

    // Nothing was uploaded since the copy, so the store can still move.
    restart_on_store(&cluster, "page-server-2", &copy_path).await;
    ledger.assert_complete(&cluster).await;
    ledger.stop(&cluster).await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn only_page_server_does_not_join_with_a_copy_that_lacks_one_upload() {
    for is_sealed in [true, false] {
        let cluster = start_cluster(&["--page-servers", "1"]).await;
        let mut ledger = Ledger::create(&cluster, "ledger").await;
        ledger.stop(&cluster).await;
        let snapshot = cluster.get("/v1/databases/ledger/snapshot").await.body;
        let copy_path = cluster.get_data_path().join("copy");
        cluster.kill_node("page-server-1").await;
        copy_directory(&get_store_path(&cluster), &copy_path);
        cluster.start_node_with("page-server-1", |argv| {
            argv.push("--upload-interval-ms=100".into());
        });
        ledger.assert_complete(&cluster).await;
        if is_sealed {
            ledger.stop(&cluster).await;
        }
        let id = serde_json::from_value(snapshot["database_id"].clone()).unwrap();
        wait_until("the log is trimmed past the copy", async || {
            get_max_trim_lsn(&cluster, id).await > snapshot["lsn"].as_u64().unwrap()
        })
        .await;
        restart_on_store(&cluster, "page-server-1", &copy_path).await;
        wait_for_node_list(&cluster, "the object store is an outdated copy").await;
    }
}

#[tokio::test]
async fn restore_does_not_choose_between_the_store_and_its_copy() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    let copy_path = cluster.get_data_path().join("copy");
    copy_directory(&get_store_path(&cluster), &copy_path);
    ledger.stop(&cluster).await;
    restart_on_store(&cluster, "page-server-2", &copy_path).await;
    for role in ["controller", "acceptor"] {
        wipe_nodes(&cluster, role).await;
    }
    wait_for_node_list(&cluster, "page-server-2: the object store").await;
    expect_restore_failure(&cluster, "uses another copy").await;

    cluster.kill_node("page-server-2").await;
    restore_with_trusted_disks(&cluster, ACCEPTORS).await;
    ledger.assert_complete(&cluster).await;
}
