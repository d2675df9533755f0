//! What a restore does so that its time does not follow the count of databases, and its last step.

use std::fs;

use futures::{StreamExt, stream};
use reqwest::Method;
use serde_json::json;

use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::list_controllers_by_role;
use crate::start_cluster;
use crate::support::{TestCluster, TestDatabase, wait_for_value, wait_until};

async fn wipe_and_restore(cluster: &TestCluster) -> serde_json::Value {
    wipe_nodes(cluster, "controller").await;
    restore_backup(cluster, ACCEPTORS).await
}

/// Runs `sql`, and returns the count of tables.
async fn count_tables_after(cluster: &TestCluster, database: &TestDatabase, sql: &str) -> i64 {
    let connect = async || cluster.try_connect(database, 0).await.ok();
    let session = wait_for_value("a session opens", connect).await;
    session.batch_execute(sql).await.unwrap();
    let query = "SELECT count(*) FROM pg_tables WHERE schemaname = 'public'";
    session.query_typed(query, &[]).await.unwrap()[0].get(0)
}

#[tokio::test]
async fn empty_database_gets_no_object_and_keeps_its_later_commits() {
    let cluster = start_cluster(&[]).await;
    let database = cluster.create_database("empty", json!({})).await;
    create_backup(&cluster).await;
    wipe_and_restore(&cluster).await;
    assert_eq!(list_stored_ids(&get_store_path(&cluster)), [].into());

    let sql = "CREATE TABLE entries (id BIGINT)";
    assert_eq!(count_tables_after(&cluster, &database, sql).await, 1);
    wipe_and_restore(&cluster).await;
    assert_eq!(count_tables_after(&cluster, &database, "").await, 1);
}

#[tokio::test]
async fn first_upload_that_lands_after_the_restore_stays_hidden() {
    for restores_again in [false, true] {
        let cluster = start_cluster(&[]).await;
        let ledger = Ledger::create(&cluster, "ledger").await;
        create_backup(&cluster).await;
        let directory = get_object_directory(&cluster, "ledger").await;
        ledger.stop(&cluster).await;
        kill_all_nodes(&cluster).await;
        let delayed_directory = cluster.get_data_path().join("delayed");
        fs::rename(&directory, &delayed_directory).unwrap();
        for node in &cluster.manifest.nodes {
            if node.data_dir.is_some() {
                cluster.wipe_node(&node.id);
            }
            cluster.start_node(&node.id);
        }
        cluster.get("/v1/nodes").await.expect_status(200);
        restore_with_trusted_disks(&cluster, ACCEPTORS).await;

        copy_directory(&delayed_directory, &directory);
        if restores_again {
            wipe_nodes(&cluster, "controller").await;
            restore_with_trusted_disks(&cluster, ACCEPTORS).await;
        }
        let sql = "CREATE TABLE entries (id BIGINT)";
        assert_eq!(count_tables_after(&cluster, &ledger.database, sql).await, 1);
    }
}

#[tokio::test]
async fn page_servers_share_the_requests_and_every_index_is_fenced() {
    const DATABASE_COUNT: usize = 160;
    let cluster = &start_cluster(&[]).await;
    let create_ledger = async |index| {
        let ledger = Ledger::create(cluster, &format!("ledger{index}")).await;
        ledger.stop(cluster).await;
        ledger
    };
    let creations = stream::iter(0..DATABASE_COUNT).map(create_ledger);
    let ledgers: Vec<_> = creations.buffered(8).collect().await;
    create_backup(cluster).await;
    wipe_and_restore(cluster).await;

    let store_path = get_store_path(cluster);
    let ids = list_stored_ids(&store_path);
    assert_eq!(ids.len(), DATABASE_COUNT);
    let expected_prefix = format!("{}-", tenure_protocol::Epoch(1).build_revision(0));
    for id in ids {
        let entries = fs::read_dir(store_path.join(format!("{id}/indexes"))).unwrap();
        let mut names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
        assert!(names.any(|name| name.starts_with(&expected_prefix)), "{id}");
    }
    let check_ledger = async |mut ledger: Ledger| ledger.assert_complete(cluster).await;
    stream::iter(ledgers)
        .for_each_concurrent(8, check_ledger)
        .await;
}

#[tokio::test]
async fn election_during_the_last_step_does_not_fail_the_restore() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    wipe_nodes(&cluster, "controller").await;
    let proposal = cluster.arm_failpoint("before-restore-finish");
    let depose_leader = async {
        proposal.wait_until_reached().await;
        let indexes = list_controllers_by_role(&cluster).await;
        let leader_id = &cluster.list_node_ids("controller")[indexes[2]];
        let application = cluster.arm_failpoint("before-slow-command");
        drop(proposal);
        application.wait_until_reached().await;
        cluster.pause_node(leader_id);
        drop(application);
        wait_until("another controller leads", async || {
            let call = cluster.call_controller(indexes[0], Method::GET, "/v1/databases", None);
            call.await.is_ok_and(|response| response.status == 200)
        })
        .await;
        cluster.resume_node(leader_id);
    };
    tokio::join!(restore_backup(&cluster, ACCEPTORS), depose_leader);
    ledger.assert_complete(&cluster).await;
}
