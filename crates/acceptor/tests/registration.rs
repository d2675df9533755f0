//! An acceptor joins only the catalog that it has checked.

mod support;

use support::{TIMEOUT, TestCluster, Writer, get_secret, wait_until};
use tenure_protocol::messages::probe::{Probe, ProbeService};
use tenure_protocol::{DatabaseId, Epoch, Term};
use tenure_rpc::Client;

#[tokio::test]
async fn registration_that_another_catalog_answers_is_repeated() {
    let mut cluster = TestCluster::start(1, 16).await;
    assert!(cluster.crash_acceptor(0).await.is_none());
    cluster.controller.answer_next_registration_as(7);
    cluster.start_acceptor(0).await;
    assert_eq!(cluster.controller.count_registrations(), 3);
}

/// Returns a cluster whose only acceptor has joined catalog 1 with an empty disk.
async fn start_in_first_catalog() -> TestCluster {
    let mut cluster = TestCluster::start(1, 16).await;
    assert!(cluster.crash_acceptor(0).await.is_none());
    cluster.controller.set_cluster_id(1);
    cluster.start_acceptor(0).await;
    cluster.wait_until_up(0).await;
    cluster
}

/// Such probes make the node count as `up`, while it refuses that cluster's calls.
#[tokio::test]
async fn probes_of_another_cluster_with_an_equal_incarnation_do_not_prevent_a_registration() {
    let cluster = start_in_first_catalog().await;
    let (peer, secret) = (cluster.find_peer(0).unwrap(), get_secret());
    let incarnation = cluster.send_probe(0).await.unwrap().incarnation;
    cluster.controller.set_cluster_id(2);
    secret.set_cluster_id(2);
    let client = Client::<ProbeService>::new((&peer).into(), secret);
    let probe = Probe {
        recipient: Some((peer.id, incarnation.unwrap())),
        ..Probe::default()
    };
    wait_until("the node registers again", async || {
        let result = client.call(&probe, TIMEOUT).await;
        result.is_ok_and(|response| response.incarnation > incarnation)
    })
    .await;
}

#[tokio::test]
async fn empty_acceptor_that_moves_to_a_restored_catalog_counts_as_restarted() {
    let (cluster, database) = (start_in_first_catalog().await, DatabaseId(1));
    cluster.controller.begin_epoch(Epoch(1));
    // An earlier process of this node may have acknowledged records in this term.
    let mut writer = Writer::start_election(&cluster, database, &[]).await;
    cluster.controller.set_cluster_id(2);
    wait_until("the acceptor has the catalog's term", async || {
        (cluster.get_status(0, database).await).is_some_and(|it| it.promised_term == Term(1))
    })
    .await;
    writer.connect_to_acceptor(&cluster, 0).await;
    writer.run_until(|writer| !writer.events.is_empty()).await;
    assert!(!writer.proposer.is_elected());
}
