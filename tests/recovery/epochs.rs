//! Nothing that a restore has discarded returns, and an empty catalog decides nothing.

use std::fs;
use std::time::Duration;

use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::{find_log_status, get_log_status, wait_for_node_list};
use crate::start_cluster;
use crate::support::{TestCluster, get_sqlstate, wait_until};

/// Commits rows that `ledger` does not record, and waits until a page server has them in memory.
async fn insert_unrecorded_rows(cluster: &TestCluster, ledger: &Ledger) {
    let session = ledger.connect(cluster).await;
    for id in 1000..1010 {
        let sql = format!("INSERT INTO entries VALUES ({id}, randomblob(2000))");
        session.batch_execute(&sql).await.unwrap();
    }
    get_object_directory(cluster, &ledger.database.name).await;
}

/// Checks `ledger` on a writer that has committed since the restore, and on its successor.
async fn assert_complete_across_stop(cluster: &TestCluster, ledger: &mut Ledger) {
    ledger.assert_complete(cluster).await;
    ledger.stop(cluster).await;
    ledger.assert_complete(cluster).await;
}

#[tokio::test]
async fn page_servers_drop_the_records_of_the_previous_epoch() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    ledger.stop(&cluster).await;
    create_backup(&cluster).await;
    insert_unrecorded_rows(&cluster, &ledger).await;
    for role in ["controller", "acceptor"] {
        wipe_nodes(&cluster, role).await;
    }
    restore_with_trusted_disks(&cluster, ACCEPTORS).await;
    assert_complete_across_stop(&cluster, &mut ledger).await;
}

#[tokio::test]
async fn restore_without_acceptors_keeps_the_records_of_bundles() {
    let cluster = start_cluster(&["--page-servers", "1"]).await;
    cluster.kill_node("page-server-1").await;
    cluster.start_node_with("page-server-1", |argv| {
        argv.push("--upload-interval-ms=1000".into())
    });
    cluster.wait_for_node_state("page-server-1", "up").await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    let session = ledger.connect(&cluster).await;
    let directory = get_store_path(&cluster).join("bundles");
    let is_bundled = |marker: &[u8]| {
        let entries = fs::read_dir(&directory).into_iter().flatten().flatten();
        let entries = entries.filter(|entry| !entry.file_name().to_string_lossy().contains('#'));
        let mut bundles = entries.flat_map(|entry| fs::read(entry.path()));
        bundles.any(|contents| contents.windows(marker.len()).any(|bytes| bytes == marker))
    };
    // The first upload is a layer.
    wait_until("a bundle has the last commit", async || {
        ledger.insert_rows(&session, 1).await;
        let marker = format!("marker_{}", rand::random::<u64>());
        session
            .batch_execute(&format!("CREATE TABLE {marker} (id int)"))
            .await
            .unwrap();
        tokio::time::sleep(Duration::from_millis(1500)).await;
        is_bundled(marker.as_bytes())
    })
    .await;
    cluster.kill_node("page-server-1").await;
    for role in ["controller", "acceptor"] {
        wipe_nodes(&cluster, role).await;
    }
    drop(session);
    cluster.start_node_with("page-server-1", |_| {});
    restore_with_trusted_disks(&cluster, ACCEPTORS).await;
    assert_complete_across_stop(&cluster, &mut ledger).await;
}

#[tokio::test]
async fn upload_of_the_previous_epoch_that_lands_after_the_restore_is_ignored() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    ledger.stop(&cluster).await;
    create_backup(&cluster).await;
    let directory = get_object_directory(&cluster, "ledger").await;
    let [early_copy, late_copy] = ["early", "late"].map(|name| cluster.get_data_path().join(name));
    copy_directory(&directory, &early_copy);
    insert_unrecorded_rows(&cluster, &ledger).await;
    ledger.stop(&cluster).await;
    for role in ["controller", "acceptor", "page-server"] {
        wipe_nodes(&cluster, role).await;
    }
    // The second upload stands for one that a paused page server finishes after the restore.
    fs::rename(&directory, &late_copy).unwrap();
    fs::rename(&early_copy, &directory).unwrap();
    restore_with_trusted_disks(&cluster, ACCEPTORS).await;
    copy_directory(&late_copy, &directory);
    assert_complete_across_stop(&cluster, &mut ledger).await;
}

#[tokio::test]
async fn empty_controllers_end_no_session_and_deny_no_database() {
    let cluster = start_cluster(&["--gateways", "2"]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    let database = ledger.database.clone();
    let (holder, waiter) = tokio::join!(ledger.connect(&cluster), ledger.connect(&cluster));
    holder.batch_execute("BEGIN IMMEDIATE").await.unwrap();
    let start_empty_controllers = async {
        wipe_nodes(&cluster, "controller").await;
        cluster.restart_node("gateway-2").await;
        cluster.wait_for_node_state("gateway-2", "up").await;
        // Meanwhile the first gateway asks for the route of the writer that does not answer.
        tokio::time::sleep(Duration::from_secs(3)).await;
        holder.batch_execute("COMMIT").await
    };
    let (insert, commit) = tokio::join!(ledger.insert_row(&waiter), start_empty_controllers);
    insert.and(commit).unwrap();
    let logins = [0, 1].map(|gateway_index| cluster.try_connect(&database, gateway_index));
    for login in futures::future::join_all(logins).await {
        assert_eq!(get_sqlstate(&login), Some("57P03"), "{login:?}");
    }

    restore_backup(&cluster, ACCEPTORS).await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn storage_nodes_refuse_the_controllers_that_a_restore_has_replaced() {
    let cluster = start_cluster(&["--controllers", "1"]).await;
    create_backup(&cluster).await;
    let disk_path = cluster.get_node("controller-1").data_dir.unwrap();
    let [old_disk, new_disk] = ["old", "new"].map(|name| cluster.get_data_path().join(name));
    cluster.kill_node("controller-1").await;
    fs::rename(&disk_path, &old_disk).unwrap();
    cluster.start_node("controller-1");
    restore_backup(&cluster, ACCEPTORS).await;
    // Its rows are only on the acceptors, and the old catalog does not list its log.
    let mut ledger = Ledger::create(&cluster, "ledger").await;

    let restart_with_disk = async |saved_path, disk| {
        for node in &cluster.manifest.nodes {
            cluster.kill_node(&node.id).await;
        }
        fs::rename(&disk_path, saved_path).unwrap();
        fs::rename(disk, &disk_path).unwrap();
        (cluster.manifest.nodes.iter()).for_each(|node| cluster.start_node(&node.id));
    };
    restart_with_disk(&new_disk, &old_disk).await;
    for id in cluster.list_node_ids("acceptor") {
        wait_for_node_list(&cluster, &format!("{id}: the logs in")).await;
    }
    wait_for_node_list(&cluster, "this catalog is outdated").await;
    restart_with_disk(&old_disk, &new_disk).await;
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn writer_of_a_lost_cluster_creates_no_log_on_the_acceptors_of_another() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    let snapshot = cluster.get("/v1/databases/ledger/snapshot").await;
    let id = serde_json::from_value(snapshot.body["database_id"].clone()).unwrap();
    let session = ledger.connect(&cluster).await;
    for role in ["controller", "acceptor"] {
        wipe_nodes(&cluster, role).await;
    }
    cluster.wait_for_node_state("acceptor-1", "up").await;
    ledger.insert_row(&session).await.unwrap_err();
    assert_eq!(find_log_status(&cluster, "acceptor-1", id).await, None);
}

#[tokio::test]
async fn restore_ignores_the_discarded_records_of_the_only_surviving_acceptor() {
    assert_discarded_records_are_ignored(NextTerm::UploadedTransaction).await;
}

#[tokio::test]
async fn restore_ignores_discarded_records_after_a_term_without_a_transaction() {
    assert_discarded_records_are_ignored(NextTerm::Uploaded).await;
}

#[tokio::test]
async fn restore_ignores_discarded_records_before_the_next_upload() {
    assert_discarded_records_are_ignored(NextTerm::Recorded).await;
}

#[tokio::test]
async fn restore_ignores_the_discarded_records_that_only_a_page_server_disproves() {
    assert_discarded_records_are_ignored(NextTerm::UnrecordedTransaction).await;
}

#[tokio::test]
async fn restore_refuses_a_sole_survivor_that_may_have_discarded_records() {
    assert_discarded_records_are_ignored(NextTerm::Unrecorded).await;
}

/// What the object store has of the term that discards the records.
#[derive(Clone, Copy, PartialEq)]
enum NextTerm {
    UploadedTransaction,
    Uploaded,
    Recorded,
    Unrecorded,
    /// Only the page servers' memory has its transaction, which the restore therefore loses.
    UnrecordedTransaction,
}

/// Only acceptor-1 has four records, which the next term discards. Then only acceptor-1 survives.
async fn assert_discarded_records_are_ignored(next_term: NextTerm) {
    let has_transaction = next_term == NextTerm::UploadedTransaction;
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    let snapshot = cluster.get("/v1/databases/ledger/snapshot").await.body;
    let id = serde_json::from_value(snapshot["database_id"].clone()).unwrap();
    let sessions = futures::future::join_all([(); 4].map(|()| ledger.connect(&cluster))).await;
    let lost_ids = ["acceptor-2", "acceptor-3"];
    lost_ids.iter().for_each(|id| cluster.pause_node(id));
    for (lsn, session) in (snapshot["lsn"].as_u64().unwrap() + 1..).zip(sessions) {
        let sql = format!("INSERT INTO entries VALUES ({}, NULL)", 1000 + lsn);
        tokio::spawn(async move { session.batch_execute(&sql).await });
        wait_until("acceptor-1 has the record", async || {
            get_log_status(&cluster, "acceptor-1", id).await.flush_lsn.0 >= lsn
        })
        .await;
    }
    for id in [&["compute-small-1", "acceptor-1"], &lost_ids[..]].concat() {
        cluster.kill_node(id).await;
    }
    cluster.start_node("compute-small-1");
    for id in lost_ids {
        cluster.start_node(id);
        wait_until("the disk is trusted", async || {
            cluster
                .run_cli(&["node", "trust-disk", id])
                .await
                .status
                .success()
        })
        .await;
    }
    match has_transaction {
        true => ledger.assert_complete(&cluster).await,
        false => drop(ledger.connect(&cluster).await),
    }
    let path = get_store_path(&cluster).join(format!("terms/{id}"));
    wait_until("the term is recorded", async || {
        has_transaction || path.exists()
    })
    .await;
    if matches!(
        next_term,
        NextTerm::UploadedTransaction | NextTerm::Uploaded
    ) {
        ledger.stop(&cluster).await;
    }

    if next_term == NextTerm::UnrecordedTransaction {
        insert_unrecorded_rows(&cluster, &ledger).await;
    }
    cluster.kill_node("compute-small-1").await;
    wipe_nodes(&cluster, "controller").await;
    if matches!(
        next_term,
        NextTerm::Unrecorded | NextTerm::UnrecordedTransaction
    ) {
        fs::remove_file(path).unwrap();
    }
    for id in lost_ids {
        cluster.kill_node(id).await;
        cluster.wipe_node(id);
    }
    for id in [&["compute-small-1", "acceptor-1"], &lost_ids[..]].concat() {
        cluster.start_node(id);
    }
    expect_restore_failure(&cluster, MINORITY_ERROR).await;
    // Without any evidence of the next term, only that refusal is possible.
    if next_term != NextTerm::Unrecorded {
        restore_with_trusted_disks(&cluster, ACCEPTORS).await;
        assert_complete_across_stop(&cluster, &mut ledger).await;
    }
}

/// An acceptor that answers the leader may still be cut off from the new writer.
#[tokio::test]
async fn failover_is_recorded_although_every_acceptor_is_up_and_the_leader_restarts() {
    let cluster = start_cluster(&["--controllers", "1"]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    cluster.restart_node("compute-small-1").await;
    ledger.assert_complete(&cluster).await;
    cluster.restart_node("controller-1").await;
    let id = cluster.get_database("ledger").await["id"].clone();
    let path = get_store_path(&cluster).join(format!("terms/{id}"));
    wait_until("the term is recorded", async || path.exists()).await;
}
