//! A restore that is overtaken by another changes nothing afterwards.

use std::fs;
use std::os::unix::fs::MetadataExt;

use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::*;
use crate::start_cluster;
use crate::support::{TestCluster, wait_until};

async fn start_cluster_with_lost_catalog() -> (TestCluster, Ledger) {
    let cluster = start_cluster(&[]).await;
    let ledger = Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    wipe_nodes(&cluster, "controller").await;
    for id in cluster.list_node_ids("controller") {
        cluster.wait_for_node_state(&id, "up").await;
    }
    (cluster, ledger)
}

async fn assert_store_is_usable(cluster: &TestCluster, mut ledger: Ledger, expected_epoch: u64) {
    ledger.assert_complete(cluster).await;
    ledger.stop(cluster).await;
    let owner = fs::read_to_string(get_store_path(cluster).join("owner")).unwrap();
    assert!(
        owner.contains(&format!("epoch={expected_epoch} ")),
        "{owner}"
    );
}

#[tokio::test]
async fn second_restore_is_refused_while_the_first_runs() {
    let (cluster, ledger) = start_cluster_with_lost_catalog().await;
    let failpoint = cluster.arm_failpoint("restore-checked");
    let run_second_restore = async {
        failpoint.wait_until_reached().await;
        expect_restore_failure(&cluster, "another restore is running").await;
        drop(failpoint);
    };
    tokio::join!(restore_backup(&cluster, ACCEPTORS), run_second_restore);
    assert_store_is_usable(&cluster, ledger, 1).await;
}

#[tokio::test]
async fn deposed_leader_does_not_continue_its_restore() {
    let (cluster, ledger) = start_cluster_with_lost_catalog().await;
    let failpoint = cluster.arm_failpoint("restore-checked");
    let repeat_on_new_leader = async {
        failpoint.wait_until_reached().await;
        let leader_index = list_controllers_by_role(&cluster).await[2];
        let leader = &cluster.list_node_ids("controller")[leader_index];
        cluster.pause_node(leader);
        cluster.get("/v1/nodes").await.expect_status(200);
        restore_backup(&cluster, ACCEPTORS).await;
        drop(failpoint);
        cluster.resume_node(leader);
    };
    tokio::join!(expect_restore_failure(&cluster, ""), repeat_on_new_leader);
    assert_store_is_usable(&cluster, ledger, 1).await;
}

#[tokio::test]
async fn late_write_of_an_abandoned_restore_does_not_keep_the_store() {
    let (cluster, ledger) = start_cluster_with_lost_catalog().await;
    let failpoint = cluster.arm_failpoint("restore-claimed");
    let pause_page_server = async {
        failpoint.wait_until_reached().await;
        wait_for_log(&cluster, "page-server-2", "waiting at a failpoint").await;
        cluster.pause_node("page-server-2");
    };
    tokio::join!(
        expect_restore_failure(&cluster, "page-server-2"),
        pause_page_server
    );
    restore_backup(&cluster, ACCEPTORS).await;
    drop(failpoint);
    let path = get_store_path(&cluster).join("owner");
    let inode = path.metadata().unwrap().ino();
    // The link keeps the inode from being reused.
    fs::hard_link(&path, cluster.get_data_path().join("owner")).unwrap();
    let count_registrations = || {
        let log = cluster.read_log("page-server-2");
        log.matches("registered incarnation").count()
    };
    let registration_count = count_registrations();
    cluster.resume_node("page-server-2");
    wait_until("page-server-2 has registered again", async || {
        count_registrations() > registration_count
    })
    .await;
    assert_eq!(
        path.metadata().unwrap().ino(),
        inode,
        "the late write took effect"
    );
    assert_store_is_usable(&cluster, ledger, 2).await;
}

/// An S3 server without `If-Match` executes such a write.
#[tokio::test]
async fn page_servers_undo_a_late_write_of_the_owner() {
    let (cluster, ledger) = start_cluster_with_lost_catalog().await;
    restore_backup(&cluster, ACCEPTORS).await;
    let path = get_store_path(&cluster).join("owner");
    let saved_path = cluster.get_data_path().join("owner");
    fs::copy(&path, &saved_path).unwrap();
    wipe_nodes(&cluster, "controller").await;
    restore_backup(&cluster, ACCEPTORS).await;
    fs::rename(saved_path, path).unwrap();
    cluster.restart_node("page-server-2").await;
    wait_until("a page server has undone the write", async || {
        let ids = cluster.list_node_ids("page-server");
        ids.iter()
            .any(|id| cluster.read_log(id).contains("undoing the late write"))
    })
    .await;
    assert_store_is_usable(&cluster, ledger, 2).await;
}
