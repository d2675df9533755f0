//! Nodes whose writes fail. A file size limit of zero stands in for a full disk, and needs no root.

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use serde_json::json;

use crate::ledger::Ledger;
use crate::operator::*;
use crate::start_cluster;
use crate::support::{TestCluster, get_sqlstate, is_process_alive, wait_until};

/// Starts a node for which a write past the limit fails instead of raising a signal. Its log goes
/// through a pipe, which the limit does not affect.
fn start_limitable_node(cluster: &TestCluster, id: &str, is_full: bool) {
    let limit = if is_full { "ulimit -S -f 0;" } else { "" };
    let script = format!("trap '' XFSZ; exec 2> >(cat >&2); {limit} exec \"$@\"");
    cluster.start_node_with(id, |argv| {
        argv.splice(..0, ["bash", "-c", &script, "bash"].map(String::from));
    });
}

async fn restart_limitable_nodes(cluster: &TestCluster, role: &str) -> Vec<String> {
    let ids = cluster.list_node_ids(role);
    for id in &ids {
        cluster.kill_node(id).await;
        cluster.wait_for_node_state(id, "down").await;
        start_limitable_node(cluster, id, false);
        cluster.wait_for_node_state(id, "up").await;
    }
    ids
}

fn set_disks_full(cluster: &TestCluster, ids: &[String], is_full: bool) {
    let mut limit: Rlimit = getrlimit(Resource::Fsize);
    if is_full {
        limit.current = Some(0);
    }
    for id in ids {
        let pid = Pid::from_raw(cluster.get_node(id).pid.try_into().unwrap());
        prlimit(Some(pid.unwrap()), Resource::Fsize, limit).unwrap();
    }
}

#[tokio::test]
async fn full_acceptors_refuse_commits_until_they_have_space() {
    let cluster = start_cluster(&[]).await;
    let ids = restart_limitable_nodes(&cluster, "acceptor").await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    let session = ledger.connect(&cluster).await;

    set_disks_full(&cluster, &ids[..1], true);
    ledger.insert_rows(&session, 20).await;
    wait_for_node_list(&cluster, "acceptor-1: the disk is full").await;
    wait_for_log(&cluster, "acceptor-1", "until the disk has space").await;
    let mut created_while_full = Ledger::create(&cluster, "created").await;

    set_disks_full(&cluster, &ids[1..2], true);
    let result = ledger.insert_row(&session).await;
    assert_eq!(get_sqlstate(&result), Some("08007"), "{result:?}");
    let result = ledger.insert_row(&session).await;
    assert_eq!(get_sqlstate(&result), Some("57P03"), "{result:?}");

    set_disks_full(&cluster, &ids, false);
    ledger.assert_complete(&cluster).await;
    ledger.insert_rows(&session, 5).await;
    wait_until("the notices end", async || {
        !expect_success(&cluster, &["node", "list"])
            .await
            .contains("full")
    })
    .await;

    // What the two acceptors acknowledged after the failed writes is on their disks.
    cluster.kill_node("acceptor-3").await;
    ledger.insert_rows(&session, 5).await;
    cluster.wipe_node("acceptor-3");
    cluster.start_node("acceptor-3");
    for id in ["acceptor-1", "acceptor-2", "compute-small-1"] {
        cluster.restart_node(id).await;
    }
    ledger.assert_complete(&cluster).await;
    created_while_full.assert_complete(&cluster).await;
}

#[tokio::test]
async fn full_controllers_exit_and_rejoin_once_they_have_space() {
    let cluster = start_cluster(&[]).await;
    let mut ids = restart_limitable_nodes(&cluster, "controller").await;
    let mut stopped = Ledger::create(&cluster, "stopped").await;
    stopped.stop(&cluster).await;
    let mut running = Ledger::create(&cluster, "running").await;
    let session = running.connect(&cluster).await;

    set_disks_full(&cluster, &ids, true);
    let (attempt, ()) = tokio::join!(
        cluster.try_connect(&stopped.database, 0),
        running.insert_rows(&session, 20)
    );
    assert_eq!(get_sqlstate(&attempt), Some("57P03"), "{attempt:?}");
    let failure = "the catalog's storage failed";
    let assert_exits_and_cannot_start = async |id: &str| {
        wait_for_log(&cluster, id, failure).await;
        let has_exited = async || !is_process_alive(cluster.get_node(id).pid);
        wait_until("the controller exits", has_exited).await;
        start_limitable_node(&cluster, id, true);
        wait_for_log(&cluster, id, "cannot open the catalog").await;
        wait_until("the controller exits", has_exited).await;
    };
    // A controller without peers has nothing to write, so the last may fail only once they return.
    let has_failed = |id: &String| cluster.read_log(id).contains(failure);
    let count_failures = || ids.iter().filter(|id| has_failed(id)).count();
    wait_until("two controllers have failed", async || {
        count_failures() >= 2
    })
    .await;
    let last_index = ids.iter().position(|id| !has_failed(id));
    let last = ids.remove(last_index.unwrap_or_default());
    for id in &ids {
        assert_exits_and_cannot_start(id).await;
    }
    running.insert_rows(&session, 5).await;

    ids.iter().for_each(|id| cluster.start_node(id));
    assert_exits_and_cannot_start(&last).await;
    cluster.start_node(&last);
    stopped.assert_complete(&cluster).await;
    running.assert_complete(&cluster).await;
}

#[tokio::test]
async fn full_cache_and_object_store_delay_only_the_stop() {
    let cluster = start_cluster(&[]).await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    ledger.stop(&cluster).await;
    let ids = restart_limitable_nodes(&cluster, "page-server").await;

    // The wake reads layers that the disk cache cannot store.
    set_disks_full(&cluster, &ids, true);
    ledger.assert_complete(&cluster).await;
    ledger
        .insert_rows(&ledger.connect(&cluster).await, 50)
        .await;
    cluster
        .patch("/v1/databases/ledger", json!({"idle_timeout_ms": 1}))
        .await
        .expect_status(200);
    wait_for_node_list(&cluster, "cannot upload to the object store").await;
    wait_for_node_list(&cluster, "cannot finish an operation: database").await;
    assert_eq!(cluster.get_database("ledger").await["state"], "stopping");
    ledger.assert_complete(&cluster).await;

    set_disks_full(&cluster, &ids, false);
    cluster.wait_for_database_state("ledger", "stopped").await;
    for id in &ids {
        cluster.kill_node(id).await;
        cluster.wipe_node(id);
        cluster.start_node(id);
    }
    ledger.assert_complete(&cluster).await;
}

#[tokio::test]
async fn full_spare_acceptor_gives_way_to_another() {
    let cluster = start_cluster(&["--acceptors", "5"]).await;
    let mut spares = restart_limitable_nodes(&cluster, "acceptor").await;
    let mut ledger = Ledger::create(&cluster, "ledger").await;
    let _session = ledger.connect(&cluster).await;
    let list_members = async || {
        let members = cluster.get_database("ledger").await["acceptors"].take();
        serde_json::from_value::<Vec<String>>(members).unwrap()
    };
    let members = list_members().await;
    spares.retain(|id| !members.contains(id));
    set_disks_full(&cluster, &spares[..1], true);
    expect_success(&cluster, &["node", "drain", &members[0]]).await;
    wait_until("the other spare has joined", async || {
        list_members().await.contains(&spares[1])
    })
    .await;
    ledger.assert_complete(&cluster).await;
}
