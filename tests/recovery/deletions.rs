//! A deletion is recorded and is final. Nothing else, and no missing object, counts as one.

use std::fs;

use serde_json::json;

use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::*;
use crate::start_cluster;
use crate::support::{TestCluster, wait_until};

async fn delete_database(cluster: &TestCluster, name: &str) {
    let response = cluster.delete(&format!("/v1/databases/{name}")).await;
    response.expect_status(204);
}

async fn list_database_names(cluster: &TestCluster) -> Vec<String> {
    let response = cluster.get("/v1/databases").await.expect_status(200);
    let databases = response["databases"].as_array().unwrap().iter();
    Vec::from_iter(databases.map(|database| database["name"].as_str().unwrap().to_owned()))
}

#[tokio::test]
async fn deleted_databases_do_not_return() {
    let cluster = start_cluster(&[]).await;
    cluster.create_database("empty", json!({})).await;
    let missed = Ledger::create(&cluster, "missed").await;
    create_backup(&cluster).await;
    let later = Ledger::create(&cluster, "later").await;
    cluster.kill_node("acceptor-3").await;
    missed.stop(&cluster).await;
    later.stop(&cluster).await;
    for name in ["empty", "missed", "later"] {
        delete_database(&cluster, name).await;
    }
    wipe_nodes(&cluster, "controller").await;
    cluster.start_node("acceptor-3");
    let report = restore_backup(&cluster, ACCEPTORS).await;
    assert_eq!(list_database_names(&cluster).await, ["demo"]);
    assert_eq!(report["deleted_databases"], json!(["empty", "missed"]));
}

#[tokio::test]
async fn deletion_that_every_acceptor_missed_does_not_fail_the_restore() {
    let cluster = start_cluster(&["--deletion-grace-seconds", "0"]).await;
    Ledger::create(&cluster, "ledger")
        .await
        .stop(&cluster)
        .await;
    create_backup(&cluster).await;
    let directory = get_object_directory(&cluster, "ledger").await;
    let acceptors = cluster.list_node_ids("acceptor");
    for id in &acceptors {
        cluster.kill_node(id).await;
    }
    delete_database(&cluster, "ledger").await;
    wait_until("the objects are deleted", async || !directory.exists()).await;
    wipe_nodes(&cluster, "controller").await;
    acceptors.iter().for_each(|id| cluster.start_node(id));
    restore_backup(&cluster, ACCEPTORS).await;
    assert_eq!(list_database_names(&cluster).await, ["demo"]);
}

#[tokio::test]
async fn database_without_its_index_is_damaged_and_can_be_skipped() {
    let cluster = start_cluster(&["--deletion-grace-seconds", "0"]).await;
    let mut intact = Ledger::create(&cluster, "intact").await;
    intact.stop(&cluster).await;
    let mut directories = Vec::new();
    for name in ["missing", "corrupt"] {
        Ledger::create(&cluster, name).await.stop(&cluster).await;
        directories.push(get_object_directory(&cluster, name).await);
    }
    create_backup(&cluster).await;
    for role in ["controller", "acceptor"] {
        wipe_nodes(&cluster, role).await;
    }
    fs::remove_dir_all(directories[0].join("indexes")).unwrap();
    for entry in fs::read_dir(directories[1].join("indexes")).unwrap() {
        fs::write(entry.unwrap().path(), "corrupt").unwrap();
    }

    expect_restore_failure(&cluster, "--skip-damaged").await;
    let report = restore_with_flags(
        &cluster,
        &["--acceptors", ACCEPTORS, "--skip-damaged", "--trust-disks"],
    )
    .await;
    assert_eq!(report["skipped_databases"], json!(["missing", "corrupt"]));
    assert_eq!(report["deleted_databases"], json!([]));
    assert_eq!(list_database_names(&cluster).await, ["demo", "intact"]);
    intact.assert_complete(&cluster).await;
    intact.stop(&cluster).await;
    for directory in directories {
        assert_eq!(count_files(&directory.join("layers")), 1);
    }
}

#[tokio::test]
async fn garbage_collection_keeps_the_layers_of_a_database_whose_index_is_missing() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    ledger.stop(&cluster).await;
    let directory = get_object_directory(&cluster, "ledger").await;
    let moved_indexes = cluster.get_data_path().join("indexes");
    fs::rename(directory.join("indexes"), &moved_indexes).unwrap();
    cluster.restart_node("page-server-1").await;
    let response = cluster.patch("/v1/databases/ledger", json!({"retention_ms": 1000}));
    response.await.expect_status(200);
    wait_until("a collection is refused", async || {
        assert_eq!(count_files(&directory.join("layers")), 1);
        let controllers = cluster.list_node_ids("controller");
        (controllers.iter()).any(|id| cluster.read_log(id).contains("CollectGarbage"))
    })
    .await;
    copy_directory(&moved_indexes, &directory.join("indexes"));
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn database_that_cannot_start_can_be_deleted() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    let ledger = Ledger::create(&cluster, "ledger").await;
    ledger.stop(&cluster).await;
    fs::remove_dir_all(get_object_directory(&cluster, "ledger").await).unwrap();
    cluster.restart_node("page-server-1").await;
    cluster.try_connect(&ledger.database, 0).await.unwrap_err();
    expect_success(&cluster, &["db", "delete", "ledger", "--yes"]).await;
}

#[tokio::test]
async fn deletion_is_refused_while_it_cannot_be_recorded() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    let ledger = Ledger::create(&cluster, "ledger").await;
    let _session = ledger.connect(&cluster).await;
    cluster.kill_node("page-server-1").await;
    cluster.wait_for_node_state("page-server-1", "down").await;
    let response = cluster.delete("/v1/databases/ledger").await;
    response.expect_status(409);
    cluster
        .delete("/v1/databases/demo")
        .await
        .expect_status(503);
    assert_eq!(list_database_names(&cluster).await, ["demo", "ledger"]);
}

#[tokio::test]
async fn objects_that_a_late_write_recreates_are_deleted_again() {
    let cluster = start_cluster(&["--deletion-grace-seconds", "0", "--page-servers", "1"]).await;
    Ledger::create(&cluster, "ledger")
        .await
        .stop(&cluster)
        .await;
    let directory = get_object_directory(&cluster, "ledger").await;
    let copy_path = cluster.get_data_path().join("late");
    copy_directory(&directory, &copy_path);
    delete_database(&cluster, "ledger").await;
    wait_until("the objects are deleted", async || !directory.exists()).await;
    fs::rename(copy_path, &directory).unwrap();
    wait_until("the late objects are deleted", async || !directory.exists()).await;
}

#[tokio::test]
async fn objects_that_an_earlier_copy_of_the_store_keeps_are_deleted_again() {
    let cluster = start_cluster(&["--deletion-grace-seconds", "3", "--page-servers", "1"]).await;
    let ledger = Ledger::create(&cluster, "ledger").await;
    ledger.stop(&cluster).await;
    let directory = get_object_directory(&cluster, "ledger").await;
    delete_database(&cluster, "ledger").await;
    // No object disappears during the copy.
    cluster.kill_node("page-server-1").await;
    let copy_path = cluster.get_data_path().join("copy");
    copy_directory(&get_store_path(&cluster), &copy_path);
    cluster.start_node("page-server-1");
    wait_until("the objects are deleted", async || !directory.exists()).await;
    // The catalog drops the entry meanwhile, or else the deletion itself would be repeated.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    cluster.kill_node("page-server-1").await;
    copy_directory(&copy_path, &get_store_path(&cluster));
    cluster.start_node("page-server-1");
    wait_until("the copied objects are deleted", async || {
        !directory.exists()
    })
    .await;
}

#[tokio::test]
async fn skipped_database_is_given_up_without_the_objects_of_its_branch() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    let mut ledger = Ledger::create(&cluster, "ancestor").await;
    ledger.stop(&cluster).await;
    let request = json!({"ancestor": {"name": "ancestor"}});
    ledger.database = cluster.create_database("branch", request).await;
    let directory = get_object_directory(&cluster, "ancestor").await;
    create_backup(&cluster).await;
    wipe_nodes(&cluster, "controller").await;
    for entry in fs::read_dir(directory.join("indexes")).unwrap() {
        fs::write(entry.unwrap().path(), "corrupt").unwrap();
    }
    let report = restore_with_flags(&cluster, &["--acceptors", ACCEPTORS, "--skip-damaged"]).await;
    assert_eq!(report["dependent_databases"], json!(["branch"]));

    let tombstone_directory = get_store_path(&cluster).join("deleted");
    fs::create_dir(&tombstone_directory).unwrap();
    fs::write(tombstone_directory.join(directory.file_name().unwrap()), "").unwrap();
    wait_until("the index is deleted", async || {
        count_files(&directory.join("indexes")) == 0
    })
    .await;
    wipe_nodes(&cluster, "page-server").await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn database_whose_acceptors_have_all_lost_its_log_can_be_deleted() {
    let cluster = TestCluster::start(&["--no-restart", "--compute", "small=2"]).await;
    Ledger::create(&cluster, "ledger").await;
    wait_until("the session has ended", async || {
        cluster.get_database("ledger").await["session_count"] == 0
    })
    .await;
    let writer = cluster.get_writer_node("ledger").await;
    for id in ACCEPTORS.split(',').chain([writer.as_str()]) {
        cluster.kill_node(id).await;
    }
    for id in ACCEPTORS.split(',') {
        cluster.wipe_node(id);
        cluster.start_node(id);
    }
    cluster.wait_for_node_state(&writer, "down").await;
    delete_database(&cluster, "ledger").await;
}
