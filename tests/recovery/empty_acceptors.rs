//! Every acceptor starts on an empty directory while the writer runs.

use crate::ledger::Ledger;
use crate::start_cluster;
use crate::support::{TestCluster, get_sqlstate};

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
