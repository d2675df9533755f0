//! All three controllers lose their disks, and the catalog is restored from a backup.

use std::fs;
use std::time::Duration;

use serde_json::{Value, json};
use tenure_protocol::messages::acceptor_control::{AcceptorRequest, AcceptorResponse};

use crate::added_nodes::lose_catalog_after_adding_acceptors;
use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::*;
use crate::start_cluster;
use crate::support::{TestCluster, wait_for_value, wait_until};

const FIRST_TERM_OF_EPOCH_ONE: u64 = 1 << 40;

/// Points `ledger` at a database that the restore has named itself.
pub async fn adopt_recovered_database(cluster: &TestCluster, ledger: &mut Ledger, name: &Value) {
    let path = format!("/v1/databases/{}/password", name.as_str().unwrap());
    let database = cluster.post(&path, json!({})).await.expect_status(200);
    ledger.database = serde_json::from_value(database).unwrap();
}

#[tokio::test]
async fn restore_keeps_what_happened_after_the_backup() {
    let cluster = start_cluster(&[]).await;
    let mut running = Ledger::create(&cluster, "running").await;
    let mut woken = Ledger::create(&cluster, "woken").await;
    let mut resealed = Ledger::create(&cluster, "resealed").await;
    let deleted = Ledger::create(&cluster, "deleted").await;
    for ledger in [&woken, &resealed, &deleted] {
        ledger.stop(&cluster).await;
    }
    create_backup(&cluster).await;
    let restore = ["catalog", "restore", &get_backup_path(&cluster)];
    expect_failure(&cluster, &restore, "the catalog has databases").await;

    // Two of the backup's seals become outdated, and terms are issued that it does not know.
    woken.assert_complete(&cluster).await;
    resealed.assert_complete(&cluster).await;
    resealed.stop(&cluster).await;
    cluster
        .delete("/v1/databases/deleted")
        .await
        .expect_status(204);
    let mut created = Ledger::create(&cluster, "created").await;
    let session = running.connect(&cluster).await;

    // The old writer commits for as long as it can, into the restore.
    let write_until_refused = async { while running.insert_row(&session).await.is_ok() {} };
    let lose_and_restore = async {
        wipe_nodes(&cluster, "controller").await;
        cluster.restart_node("acceptor-1").await;
        wait_for_log(&cluster, "acceptor-1", "belong to another catalog").await;
        cluster
            .post("/v1/databases", json!({"name": "early"}))
            .await
            .expect_status(503);
        expect_failure(&cluster, &restore, &format!("which has {ACCEPTORS}")).await;
        restore_backup(&cluster, ACCEPTORS).await
    };
    let ((), report) = tokio::join!(write_until_refused, lose_and_restore);
    assert_eq!(report["epoch"], 1);
    assert_eq!(report["deleted_databases"], json!(["deleted"]));
    assert_eq!(report["recovered_databases"].as_array().unwrap().len(), 1);
    adopt_recovered_database(&cluster, &mut created, &report["recovered_databases"][0]).await;
    assert_eq!(cluster.get_database("resealed").await["state"], "stopped");
    for ledger in [&mut running, &mut woken, &mut resealed, &mut created] {
        ledger.assert_complete(&cluster).await;
        let term = cluster.get_database(&ledger.database.name).await["term"].as_u64();
        assert!(term > Some(FIRST_TERM_OF_EPOCH_ONE), "{term:?}");
    }
    for node in &cluster.manifest.nodes {
        cluster.wait_for_node_state(&node.id, "up").await;
    }
    let handoff = cluster
        .request_handoff("demo", json!({"size": "small"}))
        .await;
    cluster.wait_for_handoff_state(&handoff, "completed").await;
}

/// Every process restarts, so only the object store remembers the first restore's epoch.
#[tokio::test]
async fn second_restore_of_one_backup_reuses_no_id() {
    let cluster = start_cluster(&[]).await;
    let mut ledgers = vec![Ledger::create(&cluster, "first").await];
    create_backup(&cluster).await;
    for epoch in 1..=2 {
        let nodes = &cluster.manifest.nodes;
        for node in nodes {
            cluster.kill_node(&node.id).await;
        }
        (cluster.list_node_ids("controller").iter()).for_each(|id| cluster.wipe_node(id));
        nodes.iter().for_each(|node| cluster.start_node(&node.id));
        let report = restore_backup(&cluster, ACCEPTORS).await;
        assert_eq!(report["epoch"], epoch);
        if let Some(created) = ledgers.get_mut(1) {
            adopt_recovered_database(&cluster, created, &report["recovered_databases"][0]).await;
        }

        let earlier_ids = list_stored_ids(&get_store_path(&cluster));
        ledgers.push(Ledger::create(&cluster, &format!("epoch-{epoch}")).await);
        ledgers.last().unwrap().stop(&cluster).await;
        let newest_id = list_stored_ids(&get_store_path(&cluster))
            .pop_last()
            .unwrap();
        assert!(!earlier_ids.contains(&newest_id) && newest_id >> 40 == epoch);
        for ledger in &mut ledgers {
            ledger.assert_complete(&cluster).await;
        }
    }
}

#[tokio::test]
async fn restore_finds_a_log_that_has_left_every_acceptor_in_the_backup() {
    restore_moved_log(false).await;
}

#[tokio::test]
async fn trusting_restore_finishes_without_an_acceptor_that_was_removed_after_a_failed_one() {
    restore_moved_log(true).await;
}

async fn restore_moved_log(trusts_disks: bool) {
    let cluster = start_cluster(&["--acceptors", "6"]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    let former_members = cluster.get_database("ledger").await["acceptors"].clone();
    let former_members: Vec<String> = serde_json::from_value(former_members).unwrap();
    for id in &former_members {
        expect_success(&cluster, &["node", "drain", id]).await;
    }
    let members = wait_for_value("the log has moved", async || {
        let members = cluster.get_database("ledger").await["acceptors"].clone();
        let members: Vec<String> = serde_json::from_value(members).unwrap();
        Some(members).filter(|members| members.iter().all(|id| !former_members.contains(id)))
    })
    .await;

    // The last rows are on two acceptors, and one of those loses its disk.
    cluster.kill_node(&members[0]).await;
    ledger
        .insert_rows(&ledger.connect(&cluster).await, 20)
        .await;
    cluster.kill_node("compute-small-1").await;
    cluster.kill_node(&members[1]).await;
    cluster.wipe_node(&members[1]);
    cluster.kill_node(&members[2]).await;
    wipe_nodes(&cluster, "controller").await;
    for id in [&members[0], &members[1], "compute-small-1"] {
        cluster.start_node(id);
    }
    let remaining = [&former_members[1..], &members].concat().join(",");
    let restore = [
        "catalog",
        "restore",
        &get_backup_path(&cluster),
        "--acceptors",
        &remaining,
    ];
    expect_failure(
        &cluster,
        &restore,
        &format!("acceptor {} does not answer", members[2]),
    )
    .await;
    expect_failure(&cluster, &["db", "create", "early"], "is being restored").await;

    cluster.start_node(&members[2]);
    cluster.kill_node(&former_members[0]).await;
    // It was running during the failed attempt.
    cluster
        .wait_for_node_state(&former_members[0], "down")
        .await;
    expect_success(&cluster, &["node", "remove", &former_members[0]]).await;
    // The restore no longer waits for it, but nothing shows that the log has not moved back to it.
    expect_restore_failure_with(&cluster, &remaining, MINORITY_ERROR).await;
    if trusts_disks {
        restore_with_trusted_disks(&cluster, &remaining).await;
    } else {
        cluster.start_node(&former_members[0]);
        restore_backup(&cluster, &cluster.list_node_ids("acceptor").join(",")).await;
    }
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn object_store_and_backup_alone_bring_back_what_was_uploaded() {
    let cluster = start_cluster(&["--deletion-grace-seconds", "0"]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    ledger.assert_complete(&cluster).await;
    ledger.stop(&cluster).await;
    let request = json!({"ancestor": {"name": "ledger"}});
    let mut branch = ledger.clone();
    branch.database = cluster.create_database("branch", request).await;
    for role in ["controller", "acceptor", "page-server"] {
        wipe_nodes(&cluster, role).await;
    }

    let path = get_backup_path(&cluster);
    let text = fs::read_to_string(&path).unwrap();
    fs::write(
        &path,
        text.replacen("\"catalog\": \"", "\"catalog\": \"AAAA", 1),
    )
    .unwrap();
    expect_failure(
        &cluster,
        &["catalog", "restore", &path],
        "the backup is corrupt",
    )
    .await;
    fs::write(&path, text).unwrap();
    let report = restore_with_trusted_disks(&cluster, ACCEPTORS).await;
    ledger.assert_complete(&cluster).await;

    // The backup has no pin for the branch, which must keep its ancestor's layers nevertheless.
    adopt_recovered_database(&cluster, &mut branch, &report["recovered_databases"][0]).await;
    ledger.stop(&cluster).await;
    let directory = get_object_directory(&cluster, "ledger").await;
    cluster
        .delete("/v1/databases/ledger")
        .await
        .expect_status(204);
    wait_until("the ancestor's indexes are deleted", async || {
        count_files(&directory.join("indexes")) == 0
    })
    .await;
    wipe_nodes(&cluster, "page-server").await;
    branch.assert_complete(&cluster).await;
}

#[tokio::test]
async fn restore_includes_running_acceptors_that_the_operator_has_not_named() {
    let (cluster, mut ledger) = lose_catalog_after_adding_acceptors().await;
    let acceptors = cluster.list_node_ids("acceptor");
    let added_ids = &acceptors[3..];
    for id in added_ids {
        cluster.restart_node(id).await;
        wait_for_node_list(&cluster, id).await;
    }
    // They are paused until the named acceptors have registered, and so register last.
    let failpoint = cluster.arm_failpoint("restore-claimed");
    let delay_added_acceptors = async {
        failpoint.wait_until_reached().await;
        added_ids.iter().for_each(|id| cluster.pause_node(id));
        drop(failpoint);
        tokio::time::sleep(Duration::from_secs(2)).await;
        added_ids.iter().for_each(|id| cluster.resume_node(id));
    };
    let (report, ()) = tokio::join!(restore_backup(&cluster, ACCEPTORS), delay_added_acceptors);
    assert_eq!(report["acceptors"], json!(acceptors));
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn restore_takes_neither_a_size_nor_a_drain_from_the_backup() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    expect_success(&cluster, &["node", "drain", "page-server-2"]).await;
    create_backup(&cluster).await;
    expect_success(&cluster, &["node", "drain", "page-server-2", "--cancel"]).await;
    ledger
        .insert_rows(&ledger.connect(&cluster).await, 50)
        .await;
    ledger.stop(&cluster).await;
    let snapshot = cluster.get("/v1/databases/ledger/snapshot").await.body;
    wipe_nodes(&cluster, "controller").await;
    restore_backup(&cluster, ACCEPTORS).await;
    let size = &cluster.get_database("ledger").await["data_size_bytes"];
    assert_eq!(*size, snapshot["page_count"].as_u64().unwrap() * 4096);
    cluster.wait_for_node_state("page-server-2", "up").await;
}

#[tokio::test]
async fn restore_without_one_zone_keeps_a_member_of_each_log_there() {
    let cluster = start_cluster(&["--zones", "3", "--acceptors", "5"]).await;
    let mut stopped = Ledger::create(&cluster, "stopped").await;
    stopped.stop(&cluster).await;
    let mut running = Ledger::create(&cluster, "running").await;
    create_backup(&cluster).await;
    cluster.kill_node("acceptor-3").await;
    cluster.wipe_node("acceptor-3");
    running.assert_complete(&cluster).await;
    wipe_nodes(&cluster, "controller").await;

    restore_backup(&cluster, "acceptor-1,acceptor-2,acceptor-4,acceptor-5").await;
    stopped.assert_complete(&cluster).await;
    running.assert_complete(&cluster).await;
    for (name, field) in [("stopped", "acceptors"), ("running", "next_acceptors")] {
        let database = cluster.get_database(name).await;
        assert!(
            database[field].to_string().contains("acceptor-3"),
            "{database}"
        );
    }
    cluster.start_node("acceptor-3");
    let has_joined = async || {
        cluster.get_database("running").await["acceptors"]
            .to_string()
            .contains("acceptor-3")
    };
    wait_until("acceptor-3 has joined", has_joined).await;
    running.assert_complete(&cluster).await;
}

#[tokio::test]
async fn restore_refuses_to_omit_the_only_acceptor_that_has_a_commit() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    cluster.kill_node("acceptor-1").await;
    ledger.assert_complete(&cluster).await;
    for id in ["compute-small-1", "acceptor-2", "acceptor-3"] {
        cluster.kill_node(id).await;
    }
    cluster.wipe_node("acceptor-2");
    wipe_nodes(&cluster, "controller").await;
    for id in ["compute-small-1", "acceptor-1", "acceptor-2"] {
        cluster.start_node(id);
    }
    expect_restore_failure_with(&cluster, "acceptor-1,acceptor-2", MINORITY_ERROR).await;
    cluster.start_node("acceptor-3");
    restore_backup(&cluster, ACCEPTORS).await;
    ledger.assert_complete(&cluster).await;
}

/// The third acceptor has only the seal from before the commits.
#[tokio::test]
async fn restore_does_not_count_a_disk_that_has_lost_its_journal() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    ledger.stop(&cluster).await;
    create_backup(&cluster).await;
    cluster.kill_node("acceptor-3").await;
    ledger.assert_complete(&cluster).await;
    for id in ["compute-small-1", "acceptor-1", "acceptor-2"] {
        cluster.kill_node(id).await;
    }
    wipe_nodes(&cluster, "controller").await;
    let directory = cluster.get_node("acceptor-2").data_dir.unwrap();
    for path in fs::read_dir(directory)
        .unwrap()
        .map(|it| it.unwrap().path())
    {
        if path.extension().is_none_or(|it| it != "id") {
            fs::remove_file(path).unwrap();
        }
    }
    for id in ["compute-small-1", "acceptor-2", "acceptor-3"] {
        cluster.start_node(id);
    }
    expect_restore_failure_with(&cluster, "acceptor-2,acceptor-3", MINORITY_ERROR).await;
    cluster.start_node("acceptor-1");
    restore_backup(&cluster, ACCEPTORS).await;
    ledger.assert_complete(&cluster).await;
}

/// The survivor was down for the database's only writer, so it has no log.
#[tokio::test]
async fn restore_refuses_a_sole_survivor_without_any_log() {
    check_survivor_without_logs(true).await;
}

/// Without the tombstone of a deleted database, it has nothing that ties it to its catalog.
#[tokio::test]
async fn restore_refuses_a_sole_survivor_that_has_joined_the_empty_catalog() {
    check_survivor_without_logs(false).await;
}

async fn check_survivor_without_logs(has_tombstone: bool) {
    let cluster = start_cluster(&[]).await;
    if has_tombstone {
        expect_success(&cluster, &["db", "delete", "demo", "--yes"]).await;
    }
    let database = cluster.create_database("ledger", json!({})).await;
    create_backup(&cluster).await;
    cluster.kill_node("acceptor-3").await;
    let session = cluster.connect(&database).await;
    (session.batch_execute("CREATE TABLE items (id int)").await).unwrap();
    for id in ["compute-small-1", "acceptor-1", "acceptor-2"] {
        cluster.kill_node(id).await;
    }
    wipe_nodes(&cluster, "controller").await;
    for id in ["compute-small-1", "acceptor-3"] {
        cluster.start_node(id);
    }
    expect_restore_failure_with(&cluster, "acceptor-3", MINORITY_ERROR).await;
}

/// Only an acceptor that has restarted knows the log of a branch that has had no writer.
#[tokio::test]
async fn restore_accepts_an_unstarted_branch_after_a_restart_of_one_acceptor() {
    let cluster = start_cluster(&[]).await;
    let mut branch = Ledger::create(&cluster, "ledger").await;
    let request = json!({"ancestor": {"name": "ledger"}});
    branch.database = cluster.create_database("branch", request).await;
    cluster.kill_node("acceptor-3").await;
    cluster.start_node("acceptor-3");
    let status = cluster.get("/v1/databases/branch").await.expect_status(200);
    let id = serde_json::from_value(status["id"].clone()).unwrap();
    let has_seal = async || {
        let response = try_call_acceptor(&cluster, "acceptor-3", AcceptorRequest::GetLogStatus(id));
        matches!(response.await, Some(AcceptorResponse::LogStatus(Some(it))) if !it.is_recovering)
    };
    wait_until("acceptor-3 has the branch's seal", has_seal).await;
    create_backup(&cluster).await;
    wipe_nodes(&cluster, "controller").await;
    restore_backup(&cluster, ACCEPTORS).await;
    branch.assert_complete(&cluster).await;
}

#[tokio::test]
async fn restore_refuses_a_database_whose_acceptors_have_all_started_empty() {
    let cluster = start_cluster(&["--acceptors", "6"]).await;
    Ledger::create(&cluster, "survivor").await;
    Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    let status = cluster.get("/v1/databases/ledger").await.expect_status(200);
    let lost_ids: Vec<String> = serde_json::from_value(status["acceptors"].clone()).unwrap();
    kill_all_nodes(&cluster).await;
    for id in lost_ids.iter().chain(&cluster.list_node_ids("controller")) {
        cluster.wipe_node(id);
    }
    (cluster.manifest.nodes.iter()).for_each(|node| cluster.start_node(&node.id));
    cluster.get("/v1/nodes").await.expect_status(200);
    let acceptors = cluster.list_node_ids("acceptor").join(",");
    expect_restore_failure_with(&cluster, &acceptors, MINORITY_ERROR).await;
}

/// An acceptor without logs that joins a restored cluster takes commits before it has caught up.
#[tokio::test]
async fn restore_counts_an_original_disk_that_has_not_caught_up() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    kill_all_nodes(&cluster).await;
    for node in &cluster.manifest.nodes {
        match (node.id.as_str(), &node.data_dir) {
            ("acceptor-2" | "acceptor-3", Some(directory)) => {
                fs::write(directory.join("logs.incomplete"), "").unwrap();
            }
            (id, _) if id.starts_with("controller") => cluster.wipe_node(id),
            _ => {}
        }
        cluster.start_node(&node.id);
    }
    cluster.get("/v1/nodes").await.expect_status(200);
    restore_backup(&cluster, ACCEPTORS).await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn restore_accepts_a_newer_branch_after_the_loss_of_one_zone() {
    let cluster = start_cluster(&["--zones", "3", "--acceptors", "6"]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    let request = json!({"ancestor": {"name": "ledger"}});
    cluster.create_database("branch", request).await;
    let zone_ids = ["acceptor-2", "acceptor-5"];
    let zones = zone_ids.map(|id| get_flag(&cluster, id, "--failure-domain"));
    assert_eq!(zones[0], zones[1]);
    kill_all_nodes(&cluster).await;
    for node in &cluster.manifest.nodes {
        if node.role == "controller" || zone_ids.contains(&node.id.as_str()) {
            cluster.wipe_node(&node.id);
        }
        cluster.start_node(&node.id);
    }
    cluster.get("/v1/nodes").await.expect_status(200);
    restore_with_trusted_disks(&cluster, &cluster.list_node_ids("acceptor").join(",")).await;
    ledger.assert_complete(&cluster).await;
}
