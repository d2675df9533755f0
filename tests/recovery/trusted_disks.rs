//! Beyond the fault model the cluster waits, says why, and proceeds on the operator's word.

use std::fs;
use std::path::Path;

use crate::disasters::*;
use crate::ledger::Ledger;
use crate::operator::*;
use crate::start_cluster;
use crate::support::{TestCluster, get_sqlstate, wait_until};

#[tokio::test]
async fn two_restarted_acceptors_wait_for_the_third_until_they_are_trusted() {
    const RESTARTED: [&str; 2] = ["acceptor-1", "acceptor-2"];
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    let trust_first = ["node", "trust-disk", RESTARTED[0]];
    expect_failure(&cluster, &trust_first, "is not waiting").await;
    expect_failure(
        &cluster,
        &["node", "trust-disk", "acceptor-9"],
        "no running node",
    )
    .await;
    cluster.kill_node("acceptor-3").await;

    // The second round shows that trust does not carry over to the next start.
    for _ in 0..2 {
        for id in RESTARTED {
            cluster.kill_node(id).await;
        }
        // A writer that is still alive would catch both acceptors up.
        cluster.restart_node("compute-small-1").await;
        RESTARTED.iter().for_each(|id| cluster.start_node(id));
        let attempt = cluster.try_connect(&ledger.database, 0).await;
        assert_eq!(get_sqlstate(&attempt), Some("57P03"), "{attempt:?}");
        for id in RESTARTED {
            let hint = format!("run `tenure node trust-disk {id}`");
            wait_for_node_list(&cluster, &hint).await;
            wait_for_log(&cluster, id, &hint).await;
            expect_success(&cluster, &["node", "trust-disk", id]).await;
            cluster.wait_for_node_state(id, "up").await;
        }
        ledger.assert_complete(&cluster).await;
    }
}

#[tokio::test]
async fn empty_acceptor_is_not_trusted_and_recovers_once_all_three_vote() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    for id in cluster.list_node_ids("acceptor") {
        cluster.kill_node(&id).await;
    }
    cluster.restart_node("compute-small-1").await;
    cluster.wipe_node("acceptor-1");
    cluster.start_node("acceptor-1");
    cluster.start_node("acceptor-2");
    wait_for_node_list(&cluster, "acceptor-1: waiting for the writers of 1 logs").await;
    expect_failure(&cluster, &["node", "trust-disk", "acceptor-1"], "was empty").await;
    cluster.start_node("acceptor-3");
    ledger.assert_complete(&cluster).await;
    cluster.wait_for_node_state("acceptor-1", "up").await;
}

#[tokio::test]
async fn restarted_controller_waits_for_a_dead_one_until_it_is_trusted() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    let session = ledger.connect(&cluster).await;
    let dead_address = get_flag(&cluster, "controller-3", "--listen");
    cluster.kill_node("controller-3").await;

    // The first controller is the leader at the start, so each role restarts once.
    for id in ["controller-2", "controller-1"] {
        cluster.restart_node(id).await;
        let notice = format!(
            "waiting for the controller at {dead_address}; if it cannot return and this disk is \
             current, run `tenure node trust-disk {id}`"
        );
        wait_for_log(&cluster, id, &notice).await;
        expect_failure(&cluster, &["node", "list"], &notice).await;
        ledger.insert_rows(&session, 5).await;
        expect_success(&cluster, &["node", "trust-disk", id]).await;
        let mut created = Ledger::create(&cluster, &format!("after-{id}")).await;
        created.assert_complete(&cluster).await;
    }

    cluster.kill_node("controller-2").await;
    cluster.wipe_node("controller-2");
    cluster.start_node("controller-2");
    wait_for_node_list(&cluster, "because this disk is empty").await;
    expect_failure(
        &cluster,
        &["node", "trust-disk", "controller-2"],
        "was empty",
    )
    .await;
    ledger.insert_rows(&session, 5).await;
}

fn invert_last_written_byte(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    *bytes.iter_mut().rfind(|byte| **byte != 0).unwrap() ^= 0xff;
    fs::write(path, bytes).unwrap();
}

/// Starts `id` twice, because the first start drops its damaged last write.
async fn start_and_expect_refused_trust(cluster: &TestCluster, id: &str, notice: &str) {
    for start_count in 1..=2 {
        let count_notices = || cluster.read_log(id).matches(notice).count();
        let previous_count = count_notices();
        cluster.start_node(id);
        wait_until("it reports its wait", async || {
            count_notices() > previous_count
        })
        .await;
        expect_failure(cluster, &["node", "trust-disk", id], "corrupt").await;
        if start_count == 1 {
            cluster.kill_node(id).await;
        }
    }
}

#[tokio::test]
async fn acceptor_with_a_torn_tail_is_trusted_only_after_it_has_caught_up() {
    let (cluster, id) = (start_cluster(&[]).await, "acceptor-1");
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    let kill_nodes = async || {
        cluster.kill_node("acceptor-3").await;
        cluster.kill_node(id).await;
        cluster.restart_node("compute-small-1").await;
    };
    kill_nodes().await;
    let directory = cluster.get_node(id).data_dir.unwrap();
    fs::write(directory.join("synced.end"), "").unwrap();
    invert_last_written_byte(&directory.join("0000000000000001.segment"));
    start_and_expect_refused_trust(&cluster, id, "waiting for the writers").await;

    cluster.wipe_node("acceptor-3");
    cluster.start_node("acceptor-3");
    ledger.assert_complete(&cluster).await;
    cluster.wait_for_node_state(id, "up").await;
    kill_nodes().await;
    cluster.start_node(id);
    wait_for_log(&cluster, id, "run `tenure node trust-disk").await;
    expect_success(&cluster, &["node", "trust-disk", id]).await;
}

#[tokio::test]
async fn controller_with_a_torn_tail_is_trusted_only_after_it_has_caught_up() {
    let (cluster, id) = (start_cluster(&[]).await, "controller-2");
    cluster.kill_node("controller-3").await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    cluster.kill_node(id).await;
    invert_last_written_byte(&cluster.get_node(id).data_dir.unwrap().join("raft/log"));
    start_and_expect_refused_trust(&cluster, id, "waiting for the controller").await;

    cluster.wipe_node("controller-3");
    cluster.start_node("controller-3");
    let has_leader = async || cluster.get("/v1/nodes").await.status == 200;
    wait_until("the controllers have a majority", has_leader).await;
    let has_registered = async || {
        cluster
            .read_log(id)
            .matches("registered incarnation")
            .count()
            > 1
    };
    wait_until("it has registered", has_registered).await;
    cluster.wait_for_node_state(id, "up").await;
    ledger.assert_complete(&cluster).await;
    cluster.kill_node("controller-3").await;
    cluster.restart_node(id).await;
    wait_for_log(&cluster, id, "run `tenure node trust-disk").await;
    expect_success(&cluster, &["node", "trust-disk", id]).await;
}

#[tokio::test]
async fn restore_without_any_acceptor_needs_consent_and_names_the_databases() {
    let cluster = start_cluster(&[]).await;
    Ledger::create(&cluster, "ledger").await;
    create_backup(&cluster).await;
    for role in ["controller", "acceptor"] {
        wipe_nodes(&cluster, role).await;
    }
    expect_restore_failure(&cluster, "acceptors: 2, such as demo, ledger").await;
    let report = restore_with_trusted_disks(&cluster, ACCEPTORS).await;
    assert_eq!(
        report["uncertain_databases"],
        serde_json::json!(["demo", "ledger"])
    );
}
