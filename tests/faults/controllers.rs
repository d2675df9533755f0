//! Running databases need no controller, and a new leader resumes every operation.

use reqwest::Method;
use serde_json::json;

use crate::cluster::{Fault, FaultCluster};
use crate::disk_damage::read_files;
use crate::disks::{list_ids, wait_for_replacement};
use crate::handoff_step::{HeldHandoff, Step};
use crate::promises::Faults;
use crate::quiet_database::QuietDatabase;
use crate::restarts::LONG_PAUSE;
use crate::run::Run;
use crate::support::{wait_for_value, wait_until};

async fn lose_every_controller(fault: Fault) {
    let cluster = FaultCluster::start(&[]).await;
    let run = Run::start(&cluster).await;
    let mut handoff = HeldHandoff::start(&run, Step::TermIssued).await;
    let ids = cluster.list_node_ids("controller");
    for id in &ids {
        cluster.inject_fault(fault, id).await;
    }
    // A handoff that has its term needs no controller either.
    handoff.release().await;
    tokio::time::sleep(LONG_PAUSE).await;
    cluster.inject_fault(Fault::Kill, "acceptor-1").await;
    run.wait_for_progress().await;

    ids.iter().for_each(|id| cluster.undo_fault(fault, id));
    cluster.undo_fault(Fault::Kill, "acceptor-1");
    cluster.wait_until_healthy().await;
    assert_eq!(run.wait_for_handoff_end(&handoff.path).await, "completed");
    let faults = Faults {
        are_controllers_lost: true,
        ..Faults::default()
    };
    run.check_promises(&faults).await;
}

#[tokio::test]
async fn sessions_commit_while_every_controller_is_dead() {
    lose_every_controller(Fault::Kill).await;
}

#[tokio::test]
async fn sessions_commit_while_every_controller_is_paused() {
    lose_every_controller(Fault::Pause).await;
}

/// Kills the leader while `paused_ids` hold up an operation, then lets the operation go on.
async fn change_leader(cluster: &FaultCluster, paused_ids: &[String]) {
    let leader = cluster.find_leader().await;
    cluster.inject_fault(Fault::Kill, &leader).await;
    paused_ids.iter().for_each(|id| cluster.resume_node(id));
    cluster.wait_for_node_state(&leader, "down").await;
    cluster.undo_fault(Fault::Kill, &leader);
    cluster.wait_until_healthy().await;
}

/// Each of these operations needs a page server, so pausing those holds it up.
#[tokio::test]
async fn new_leader_resumes_a_wake_a_stop_and_a_delete() {
    let cluster = FaultCluster::start(&["--deletion-grace-seconds=0"]).await;
    let quiet = QuietDatabase::create(&cluster, "quiet").await;
    let page_servers = cluster.list_node_ids("page-server");
    let pause_page_servers = || page_servers.iter().for_each(|id| cluster.pause_node(id));

    pause_page_servers();
    let (client, ()) = tokio::join!(quiet.connect(), async {
        quiet.wait_for_state("starting").await;
        change_leader(&cluster, &page_servers).await;
    });
    quiet.check_and_insert(&client).await;

    pause_page_servers();
    drop(client);
    quiet.wait_for_state("stopping").await;
    change_leader(&cluster, &page_servers).await;
    quiet.wait_for_state("stopped").await;
    quiet.wake_and_stop().await;

    let snapshot = cluster.get("/v1/databases/quiet/snapshot").await;
    let id = snapshot.expect_status(200)["database_id"].to_string();
    let store_path = cluster.get_data_path().join("object-store");
    let (objects, tombstones) = (store_path.join(&id), store_path.join("deleted"));
    assert!(!read_files(&objects).is_empty());
    // A file in place of this directory fails the tombstone, so the deletion is not acknowledged.
    std::fs::write(&tombstones, "").unwrap();
    cluster
        .delete("/v1/databases/quiet")
        .await
        .expect_status(503);
    cluster.get("/v1/databases/quiet").await.expect_status(404);
    pause_page_servers();
    std::fs::remove_file(&tombstones).unwrap();
    change_leader(&cluster, &page_servers).await;
    wait_until("the objects are deleted", async || !objects.exists()).await;
    assert!(tombstones.join(id).exists());
    QuietDatabase::create(&cluster, "quiet").await;
}

#[tokio::test]
async fn create_that_loses_its_leader_happens_once_or_not_at_all() {
    let cluster = FaultCluster::start(&[]).await;
    let leader = cluster.find_leader().await;
    let mut followers = cluster.list_node_ids("controller");
    let leader_index = followers.iter().position(|id| *id == leader).unwrap();
    followers.remove(leader_index);

    followers.iter().for_each(|id| cluster.pause_node(id));
    let body = json!({ "name": "shop" });
    let create = cluster.call_controller(leader_index, Method::POST, "/v1/databases", Some(&body));
    let (response, ()) = tokio::join!(create, async {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        cluster.inject_fault(Fault::Kill, &leader).await;
    });
    assert!(
        !response.is_ok_and(|response| response.status == 201),
        "created without a majority"
    );
    followers.iter().for_each(|id| cluster.resume_node(id));
    cluster.heal_fault(Fault::Kill, &leader).await;

    // The documented way to repeat a create.
    let status = cluster.post("/v1/databases", body).await.status;
    assert!(matches!(status, 201 | 409), "{status}");
    let response = cluster.post("/v1/databases/shop/password", json!({})).await;
    let database = serde_json::from_value(response.expect_status(200)).unwrap();
    let client = cluster.connect(&database).await;
    client
        .batch_execute("CREATE TABLE items (n INTEGER)")
        .await
        .unwrap();
}

#[tokio::test]
async fn new_leader_resumes_a_failover() {
    let cluster = FaultCluster::start(&[]).await;
    let run = Run::start(&cluster).await;
    // The successor is elected, and the old leader never hears of it.
    let (writer_node, failpoint) = (
        run.get_writer_node().await,
        cluster.arm_failpoint("before-serving-report"),
    );
    cluster.inject_fault(Fault::Kill, &writer_node).await;
    failpoint.wait_until_reached().await;
    let leader = cluster.find_leader().await;
    cluster.inject_fault(Fault::Kill, &leader).await;
    drop(failpoint);
    run.wait_for_progress().await;
    cluster.start_nodes(&[leader, writer_node]).await;

    // The old leader never hears of the loss.
    let ids = [run.get_writer_node().await, cluster.find_leader().await];
    cluster.kill_nodes(&ids).await;
    run.wait_for_progress().await;
    cluster.start_nodes(&ids).await;
    run.check_promises(&Faults::lose_writer()).await;
}

#[tokio::test]
async fn new_leader_resumes_the_replacement_of_an_acceptor() {
    let cluster = FaultCluster::start(&["--acceptors=4"]).await;
    let run = Run::start(&cluster).await;
    let acceptors = list_ids(&run.get_status().await, "acceptors");
    // The writer has won its term in the joint configuration when it reports.
    let failpoint = cluster.arm_failpoint("before-serving-report");
    let drain_path = format!("/v1/nodes/{}/drain", acceptors[0]);
    cluster
        .post(&drain_path, json!({}))
        .await
        .expect_status(202);
    failpoint.wait_until_reached().await;
    let leader = cluster.find_leader().await;
    cluster.inject_fault(Fault::Kill, &leader).await;
    drop(failpoint);
    wait_for_replacement(&cluster, &run.database.name, &acceptors[0]).await;
    cluster.heal_fault(Fault::Kill, &leader).await;

    cluster.kill_nodes(&acceptors[..2]).await;
    run.check_promises(&Faults::default()).await;
}

#[tokio::test]
async fn controllers_with_slow_disks_elect_a_leader() {
    let cluster = FaultCluster::start(&[]).await;
    let quiet = QuietDatabase::create(&cluster, "quiet").await;
    // Without a backoff, an election can still succeed by chance.
    for _ in 0..3 {
        let leader = cluster.find_leader().await;
        let slow_syncs = cluster.arm_failpoint("slow-raft-sync");
        cluster.pause_node(&leader);
        tokio::time::sleep(std::time::Duration::from_millis(1500)).await;
        cluster.resume_node(&leader);
        let client = wait_for_value("the database wakes", async || {
            cluster.try_connect(&quiet.database, 0).await.ok()
        });
        quiet.check_and_insert(&client.await).await;
        drop(slow_syncs);
        quiet.wait_for_state("stopped").await;
    }
}

/// Each commit then needs the slow disk, and so does the registration of a node.
#[tokio::test]
async fn controller_with_a_slow_disk_completes_a_majority() {
    let cluster = FaultCluster::start(&[]).await;
    let quiet = QuietDatabase::create(&cluster, "quiet").await;
    let leader = cluster.find_leader().await;
    let controllers = cluster.list_node_ids("controller");
    let slow_index = controllers.iter().position(|id| *id != leader).unwrap();
    let _slow_syncs = cluster.arm_failpoint(&format!("slow-raft-sync-of-member-{slow_index}"));
    // Its log is then behind, so only the other follower can win.
    for name in ["first", "second", "third"] {
        cluster.create_database(name, serde_json::json!({})).await;
    }
    cluster.kill_node(&leader).await;
    let client = wait_for_value("the database wakes", async || {
        cluster.try_connect(&quiet.database, 0).await.ok()
    });
    quiet.check_and_insert(&client.await).await;

    let count_registrations = || {
        cluster
            .read_log("gateway-2")
            .matches("registered incarnation")
            .count()
    };
    let initial_count = count_registrations();
    cluster.kill_node("gateway-2").await;
    cluster.start_node("gateway-2");
    let has_registered = async || (count_registrations() > initial_count).then_some(());
    wait_for_value("the gateway has registered again", has_registered).await;
}
