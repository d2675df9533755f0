//! Every acceptor starts on an empty directory while the writer runs.

use serde_json::json;
use tenure_protocol::Term;
use tenure_protocol::messages::acceptor_control::{AcceptorRequest, AcceptorResponse};

use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::{call_acceptor, expect_success, wait_for_node_list};
use crate::start_cluster;
use crate::support::{TestCluster, get_sqlstate, wait_until};

#[tokio::test]
async fn database_waits_for_a_disk_although_its_writer_reaches_the_empty_acceptors() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    ledger.stop(&cluster).await;
    ledger
        .insert_rows(&ledger.connect(&cluster).await, 100)
        .await;
    // The writer releases the records that every acceptor has.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    let replace_writer = async {
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        cluster.restart_node("compute-small-1").await;
    };
    assert_database_waits_for_disks(&cluster, &mut ledger, replace_writer).await;
}

/// `start_writer` runs once every acceptor has been started on an empty directory.
pub async fn assert_database_waits_for_disks(
    cluster: &TestCluster,
    ledger: &mut Ledger,
    start_writer: impl Future<Output = ()>,
) {
    let acceptors = cluster.list_node_ids("acceptor");
    let get_path = |id| cluster.get_node(id).data_dir.unwrap();
    for id in &acceptors {
        cluster.kill_node(id).await;
        std::fs::rename(get_path(id), get_path(id).with_extension("unmounted")).unwrap();
        cluster.start_node(id);
    }
    for id in cluster.list_node_ids("page-server") {
        cluster.restart_node(&id).await;
    }
    start_writer.await;
    let attempt = cluster.try_connect(&ledger.database, 0).await;
    assert_eq!(get_sqlstate(&attempt), Some("57P03"), "{attempt:?}");

    for id in &acceptors {
        cluster.kill_node(id).await;
        cluster.wipe_node(id);
        std::fs::rename(get_path(id).with_extension("unmounted"), get_path(id)).unwrap();
    }
    acceptors.iter().for_each(|id| cluster.start_node(id));
    ledger.assert_complete(cluster).await;
}

/// The writer's terms span two epochs, and each empty log is positioned in the first.
#[tokio::test]
async fn logs_without_records_are_no_second_history_in_a_restore() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    wipe_nodes(&cluster, "controller").await;
    restore_backup(&cluster, ACCEPTORS).await;
    let session = ledger.connect(&cluster).await;
    ledger.insert_rows(&session, 1).await;
    // A branch uploads its ancestor.
    cluster
        .create_database("branch", json!({"ancestor": {"name": "ledger"}}))
        .await;
    // The empty acceptors would get these databases' seals, which have the later epoch.
    for name in ["branch", "demo"] {
        expect_success(&cluster, &["db", "delete", name, "--yes"]).await;
    }
    let id = serde_json::from_value(cluster.get_database("ledger").await["id"].clone()).unwrap();
    // Without a page server no new disk is recorded, so none gets a log record.
    let page_servers = cluster.list_node_ids("page-server");
    for id in &page_servers {
        cluster.kill_node(id).await;
    }
    wipe_nodes(&cluster, "acceptor").await;
    wait_for_node_list(&cluster, "acceptor-1: waiting").await;
    wait_until("the writer has announced its terms", async || {
        let response =
            call_acceptor(&cluster, "acceptor-1", AcceptorRequest::GetLogExtent(id)).await;
        matches!(response, AcceptorResponse::LogExtent(it) if it.get_position().term > Term::ZERO)
    })
    .await;
    wipe_nodes(&cluster, "controller").await;
    page_servers.iter().for_each(|id| cluster.start_node(id));
    restore_with_trusted_disks(&cluster, ACCEPTORS).await;
    ledger.assert_complete(&cluster).await;
}
