//! Nodes that run, but reach only some of the others, or reach them slowly.

use std::cell::Cell;
use std::time::Duration;

use serde_json::json;
use tenure_bench::Impairment::{Cut, Delay};
use tenure_bench::Proxies;
use tokio_postgres::Client;

use crate::cluster::{Fault, FaultCluster};
use crate::promises::Faults;
use crate::quiet_database::QuietDatabase;
use crate::run::Run;
use crate::support::{get_sqlstate, query_integer, wait_for_value, wait_until};

/// Returns the other compute nodes, in the order in which a handoff from `writer_node` tries them.
fn list_other_nodes(cluster: &FaultCluster, writer_node: &str) -> Vec<String> {
    let mut ids = cluster.list_node_ids("compute");
    ids.retain(|id| id != writer_node);
    ids
}

#[tokio::test]
async fn handoff_avoids_a_node_that_is_cut_off_from_the_page_servers() {
    let (cluster, proxies) = FaultCluster::start_behind_proxies().await;
    let run = Run::start(&cluster).await;
    let others = list_other_nodes(&cluster, &run.get_writer_node().await);
    proxies.impair_links(&others[..1], &cluster.list_node_ids("page-server"), Cut);
    let path = run.request_handoff(json!({})).await;
    let handoff = cluster.wait_for_handoff_state(&path, "completed").await;
    assert_eq!(handoff["to_node"], others[1]);
    let notice = format!("the link from {} to page-server-1 is cut", others[0]);
    cluster.wait_for_notice(&notice).await;
    run.check_promises(&Faults::default()).await;
}

#[tokio::test]
async fn handoff_to_a_node_that_is_far_from_the_acceptors_fails_without_errors() {
    let (cluster, proxies) = FaultCluster::start_behind_proxies().await;
    let run = Run::start(&cluster).await;
    // A former writer's node is already connected to the acceptors, and so can win in time.
    let far_node = run.get_writer_node().await;
    run.complete_handoff().await;
    let delay = Delay(Duration::from_millis(700));
    proxies.impair_links(&[&far_node], &cluster.list_node_ids("acceptor"), delay);
    let path = run.request_handoff(json!({ "node": far_node })).await;
    let handoff = cluster.wait_for_handoff_state(&path, "failed").await;
    assert!(handoff.to_string().contains("acceptors"), "{handoff}");
    run.check_promises(&Faults::default()).await;
}

#[tokio::test]
async fn wake_leaves_a_node_that_is_cut_off_from_the_page_servers() {
    let (cluster, proxies) = FaultCluster::start_behind_proxies().await;
    let quiet = QuietDatabase::create(&cluster, "quiet").await;
    let nodes = cluster.list_node_ids("compute");
    // No other compute node can relay its reads.
    let peers = [cluster.list_node_ids("page-server"), nodes.clone()].concat();
    proxies.impair_links(&nodes[..1], &peers, Cut);
    quiet.check_and_insert(&quiet.connect().await).await;
}

#[tokio::test]
async fn gateways_that_are_cut_off_from_the_leader_are_served_through_a_follower() {
    let (cluster, proxies) = FaultCluster::start_behind_proxies().await;
    let run = Run::start(&cluster).await;
    let quiet = QuietDatabase::create(&cluster, "quiet").await;
    let (leader, gateways) = (
        [cluster.find_leader().await],
        cluster.list_node_ids("gateway"),
    );
    proxies.impair_links(&leader, &gateways, Cut);
    proxies.impair_links(&gateways, &leader, Cut);
    quiet.wake_and_stop().await;
    for id in &gateways {
        let notice = format!("the link from {} to {id} is cut", leader[0]);
        cluster.wait_for_notice(&notice).await;
        cluster.wait_for_node_state(id, "up").await;
    }
    let _client = quiet.connect().await;
    let listed = cluster.get("/v1/databases/quiet/sessions").await;
    assert_eq!(
        listed.expect_status(200)["sessions"]
            .as_array()
            .unwrap()
            .len(),
        1
    );
    run.check_promises(&Faults::default()).await;
}

#[tokio::test]
async fn pinned_writer_that_is_cut_off_from_the_gateways_is_replaced() {
    let (cluster, proxies) = FaultCluster::start_behind_proxies().await;
    let quiet = QuietDatabase::create(&cluster, "quiet").await;
    let client = quiet.connect().await;
    client
        .batch_execute("PREPARE marker AS SELECT count(*) FROM items")
        .await
        .unwrap();
    let old_node = cluster.get_writer_node("quiet").await;
    // No other compute node can relay the gateways.
    proxies.impair_links(&list_other_nodes(&cluster, &old_node), &[&old_node], Cut);
    proxies.impair_links(&cluster.list_node_ids("gateway"), &[&old_node], Cut);
    let result = query_integer(&client, "EXECUTE marker").await;
    assert_eq!(get_sqlstate(&result), Some("40001"), "{result:?}");
    assert_eq!(query_integer(&client, "EXECUTE marker").await.unwrap(), 1);
    assert_ne!(cluster.get_writer_node("quiet").await, old_node);
    cluster
        .wait_for_notice(&format!("the link from gateway-1 to {old_node} is cut"))
        .await;
}

#[tokio::test]
async fn pinned_writer_that_is_cut_off_from_the_page_servers_reads_through_another_node() {
    let (cluster, proxies) = FaultCluster::start_behind_proxies().await;
    let client = cluster
        .connect(&cluster.create_database("large", json!({})).await)
        .await;
    // The table is larger than a small writer's cache.
    let fill = "CREATE TABLE blobs (value BLOB); CREATE TEMP TABLE scratch (n INTEGER)";
    client.batch_execute(fill).await.unwrap();
    for _ in 0..40 {
        client
            .batch_execute("INSERT INTO blobs VALUES (zeroblob(1000000))")
            .await
            .unwrap();
    }
    let node = cluster.get_writer_node("large").await;
    proxies.impair_links(&[&node], &cluster.list_node_ids("page-server"), Cut);
    let scan = "SELECT count(*) FROM blobs WHERE value = zeroblob(1000000)";
    assert_eq!(query_integer(&client, scan).await.unwrap(), 40);
    assert_eq!(
        query_integer(&client, "SELECT count(*) FROM scratch")
            .await
            .unwrap(),
        0
    );
    drop(client);
    wait_until("the writer moves", async || {
        cluster.get_writer_node("large").await != node
    })
    .await;
}

#[tokio::test]
async fn gateway_that_is_cut_off_from_every_compute_node_moves_nothing_and_is_not_ready() {
    let (cluster, proxies) = FaultCluster::start_behind_proxies().await;
    let quiet = QuietDatabase::create(&cluster, "quiet").await;
    let lock_holder = quiet.connect().await;
    let begin = "BEGIN IMMEDIATE; INSERT INTO items DEFAULT VALUES";
    lock_holder.batch_execute(begin).await.unwrap();
    let term = cluster.get_database("quiet").await["term"].clone();
    proxies.impair_links(&["gateway-1"], &cluster.list_node_ids("compute"), Cut);
    let other = cluster.try_connect(&quiet.database, 1).await.unwrap();
    quiet.check_and_insert(&other).await;

    let url = cluster.get_node("gateway-1").monitoring_url.unwrap() + "/ready";
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let fetch_status = async || http.get(&url).send().await.unwrap().status();
    wait_until("the gateway is not ready", async || {
        fetch_status().await == 503
    })
    .await;
    proxies.heal_links();
    wait_until("the gateway is ready", async || fetch_status().await == 200).await;
    assert_eq!(cluster.get_database("quiet").await["term"], term);
}

#[tokio::test]
async fn writer_on_a_slow_machine_hands_off_without_errors() {
    let (cluster, proxies) = FaultCluster::start_behind_proxies().await;
    let run = Run::start(&cluster).await;
    let (old_node, delay) = (
        [run.get_writer_node().await],
        Delay(Duration::from_millis(300)),
    );
    proxies.impair_links(&old_node, &cluster.list_all_node_ids(), delay);
    proxies.impair_links(&cluster.list_all_node_ids(), &old_node, delay);
    wait_until("the writer moves", async || {
        run.get_writer_node().await != old_node[0]
    })
    .await;
    assert_eq!(
        run.get_status().await["handoff"]["requested_by"],
        "link_fault"
    );
    run.check_promises(&Faults::default()).await;
}

#[tokio::test]
async fn sessions_of_a_lost_gateway_stop_counting_and_only_a_paused_one_keeps_its_pins() {
    let cluster = FaultCluster::start(&[]).await;
    for (fault, name) in [(Fault::Pause, "paused"), (Fault::Kill, "killed")] {
        let database = cluster
            .create_database(name, json!({ "max_sessions": 1 }))
            .await;
        let pinned = cluster.connect(&database).await;
        pinned
            .batch_execute("CREATE TEMP TABLE scratch (n INTEGER)")
            .await
            .unwrap();
        assert_eq!(
            get_sqlstate(&cluster.try_connect(&database, 1).await),
            Some("53300")
        );
        let path = cluster.request_handoff(name, json!({})).await;

        cluster.inject_fault(fault, "gateway-1").await;
        let connect = async || cluster.try_connect(&database, 1).await.ok();
        drop(wait_for_value("the other gateway admits a session", connect).await);
        if fault == Fault::Kill {
            cluster.wait_for_handoff_state(&path, "completed").await;
        } else {
            cluster.wait_for_handoff_state(&path, "postponed").await;
            let stop = cluster
                .post(&format!("/v1/databases/{name}/stop"), json!({}))
                .await;
            stop.expect_status(409);
            cluster.heal_fault(fault, "gateway-1").await;
            assert_eq!(
                query_integer(&pinned, "SELECT count(*) FROM scratch")
                    .await
                    .unwrap(),
                0
            );
        }
    }
}

#[tokio::test]
async fn pinned_session_keeps_its_state_when_another_gateway_is_cut_off() {
    let (cluster, proxies) = FaultCluster::start_behind_proxies().await;
    let quiet = QuietDatabase::create(&cluster, "quiet").await;
    let pinned = quiet.connect().await;
    let script = "CREATE TEMP TABLE scratch (n INTEGER); INSERT INTO scratch VALUES (7)";
    pinned.batch_execute(script).await.unwrap();
    let other = cluster.try_connect(&quiet.database, 1).await.unwrap();
    let cut_off = cluster.try_connect(&quiet.database, 1).await.unwrap();
    cut_off.batch_execute(script).await.unwrap();
    let count_items = async || query_integer(&other, "SELECT count(*) FROM items").await;
    let item_count = count_items().await.unwrap();
    let old_node = cluster.get_writer_node("quiet").await;
    proxies.impair_links(&["gateway-2"], &[&old_node], Cut);
    let result = count_items().await;
    assert!(
        result.is_ok() || get_sqlstate(&result) == Some("40001"),
        "{result:?}"
    );
    assert_eq!(count_items().await.unwrap(), item_count);
    assert_eq!(
        query_integer(&pinned, "SELECT n FROM scratch")
            .await
            .unwrap(),
        7
    );
    let result = query_integer(&cut_off, "SELECT n FROM scratch").await;
    assert!(
        matches!(result, Ok(7)) || cut_off.is_closed() || get_sqlstate(&result) == Some("57P02"),
        "{result:?}"
    );
}

#[tokio::test]
async fn pinned_writer_serves_a_gateway_that_is_cut_off() {
    let (cluster, proxies) = FaultCluster::start_behind_proxies().await;
    let database = cluster.create_database("pinned", json!({})).await;
    let pinned = cluster.connect(&database).await;
    let script = "CREATE TEMP TABLE scratch (n INTEGER)";
    pinned.batch_execute(script).await.unwrap();
    let cut_off = cluster.try_connect(&database, 1).await.unwrap();
    let old_node = cluster.get_writer_node("pinned").await;
    proxies.impair_links(&["gateway-2"], &[&old_node], Cut);
    let is_served = async || query_integer(&cut_off, "PRAGMA user_version").await.is_ok();
    wait_until("the gateway that is cut off is served", is_served).await;
    let node = cluster.get_writer_node("pinned").await;
    assert_eq!(node, old_node, "the pinned writer has moved");

    // The relayed connection outlasts the cut while a transaction needs it.
    let script = "CREATE TABLE items (n INTEGER); CREATE TEMP TABLE own (n INTEGER); SELECT pg_advisory_lock(1)";
    cut_off.batch_execute(script).await.unwrap();
    cut_off
        .batch_execute("BEGIN; INSERT INTO items VALUES (1)")
        .await
        .unwrap();
    proxies.heal_links();
    for script in ["COMMIT", "SELECT n FROM own"] {
        tokio::time::sleep(Duration::from_secs(2)).await;
        cut_off.batch_execute(script).await.unwrap();
    }
    // The idle connection has returned to the direct link, so the relay's loss goes unnoticed.
    cut_off
        .batch_execute("BEGIN; INSERT INTO items VALUES (2)")
        .await
        .unwrap();
    proxies.impair_links(&["gateway-2"], &list_other_nodes(&cluster, &old_node), Cut);
    cut_off.batch_execute("COMMIT").await.unwrap();
    let row = pinned
        .query_one("SELECT pg_try_advisory_lock(1)", &[])
        .await;
    assert!(!row.unwrap().get::<_, bool>(0), "the advisory lock is lost");
    let count = "SELECT count(*) FROM items";
    assert_eq!(query_integer(&pinned, count).await.unwrap(), 2);
}

/// Returns a cluster whose second gateway is relayed to the writer of `relayed`, a session that
/// pins the writer, and two relayed sessions.
async fn start_relayed_sessions() -> (FaultCluster, Proxies, Client, [Client; 2]) {
    let (cluster, proxies) = FaultCluster::start_behind_proxies().await;
    let settings = json!({ "autoscale": false });
    let database = cluster.create_database("relayed", settings).await;
    let first = cluster.try_connect(&database, 1).await.unwrap();
    let pinned = cluster.connect(&database).await;
    let script = "CREATE TABLE items (n INTEGER); CREATE TEMP TABLE scratch (n INTEGER)";
    pinned.batch_execute(script).await.unwrap();
    let node = cluster.get_writer_node("relayed").await;
    proxies.impair_links(&["gateway-2"], &[&node], Cut);
    let is_served = async || query_integer(&first, "PRAGMA user_version").await.is_ok();
    wait_until("the gateway that is cut off is served", is_served).await;
    let second = cluster.try_connect(&database, 1).await.unwrap();
    assert_eq!(cluster.get_writer_node("relayed").await, node);
    (cluster, proxies, pinned, [first, second])
}

/// Drains `node_ids`, and returns the sum of their `database_count`.
async fn drain_nodes(cluster: &FaultCluster, node_ids: &[String]) -> u64 {
    let mut database_count = 0;
    for id in node_ids {
        let path = format!("/v1/nodes/{id}/drain");
        let node = cluster.post(&path, json!({})).await.expect_status(202);
        database_count += node["database_count"].as_u64().unwrap();
    }
    database_count
}

/// Returns the result of `work`, which runs while a statement of `waiter` waits for a lock of `holder`.
async fn run_during_lock_wait<T>(
    holder: &Client,
    waiter: &Client,
    work: impl Future<Output = T>,
) -> T {
    let lock = "SELECT pg_advisory_xact_lock(1)";
    let script = format!("SET idle_in_transaction_session_timeout = 0; BEGIN; {lock}");
    holder.batch_execute(&script).await.unwrap();
    let run_work = async {
        let sql = "SELECT count(*) FROM pg_locks WHERE NOT granted";
        let is_waiting = async || query_integer(holder, sql).await.unwrap() == 1;
        wait_until("the statement waits for the lock", is_waiting).await;
        let output = work.await;
        holder.batch_execute("COMMIT").await.unwrap();
        output
    };
    let (result, output) = tokio::join!(waiter.batch_execute(lock), run_work);
    result.unwrap();
    output
}

#[tokio::test]
async fn busy_gateway_leaves_its_relay_before_the_drain_ends() {
    let (cluster, proxies, pinned, [mut open, mut idle]) = start_relayed_sessions().await;
    let others = list_other_nodes(&cluster, &cluster.get_writer_node("relayed").await);
    let begin = "BEGIN; INSERT INTO items VALUES (1)";
    let heal_and_drain = async {
        proxies.heal_links();
        drain_nodes(&cluster, &others).await;
        // The candidate of the postponed handoff would count too.
        let has_no_handoff = async || {
            let database = cluster.get("/v1/databases/relayed").await;
            let handoff = &database.expect_status(200)["handoff"];
            handoff.is_null() || !handoff["ended_at_us"].is_null()
        };
        wait_until("no handoff is active", has_no_handoff).await;
        open.batch_execute(begin).await.unwrap();
        drain_nodes(&cluster, &others).await
    };
    let database_count = run_during_lock_wait(&pinned, &idle, heal_and_drain).await;
    assert_ne!(database_count, 0, "the relay of a statement is drained");

    // Each transaction begins before the previous one commits, unless the gateway holds it.
    let is_stopped = Cell::new(false);
    let run_transactions = async {
        let mut commit_count = 0;
        while !is_stopped.get() {
            let commit = async {
                tokio::time::sleep(Duration::from_millis(100)).await;
                open.batch_execute("COMMIT").await
            };
            tokio::try_join!(idle.batch_execute(begin), commit).unwrap();
            std::mem::swap(&mut open, &mut idle);
            commit_count += 1;
        }
        open.batch_execute("COMMIT").await.unwrap();
        commit_count + 1
    };
    let cut_relays = async {
        let is_drained = async || drain_nodes(&cluster, &others).await == 0;
        wait_until("the relay is drained", is_drained).await;
        proxies.impair_links(&["gateway-2"], &others, Cut);
        is_stopped.set(true);
    };
    let (commit_count, ()) = tokio::join!(run_transactions, cut_relays);
    let row_count = query_integer(&idle, "SELECT count(*) FROM items").await;
    assert_eq!(row_count.unwrap(), commit_count);
}

#[tokio::test]
async fn gateway_replaces_a_draining_relay_during_the_cut() {
    let (cluster, proxies, _pinned, [client, _]) = start_relayed_sessions().await;
    let others = list_other_nodes(&cluster, &cluster.get_writer_node("relayed").await);
    // The first of equal nodes is the relay.
    let relay = &others[..1];
    let is_drained = async || drain_nodes(&cluster, relay).await == 0;
    wait_until("the relay is drained", is_drained).await;
    let script = "BEGIN; INSERT INTO items VALUES (1)";
    client.batch_execute(script).await.unwrap();
    proxies.impair_links(&["gateway-2"], relay, Cut);
    client.batch_execute("COMMIT").await.unwrap();
}

/// Such a gateway moves no writer, as after a second cut between zones within ten minutes.
#[tokio::test]
async fn gateway_that_is_cut_off_from_most_compute_nodes_is_relayed() {
    let (cluster, proxies) = FaultCluster::start_behind_proxies().await;
    let quiet = QuietDatabase::create(&cluster, "quiet").await;
    let client = quiet.connect().await;
    let node = cluster.get_writer_node("quiet").await;
    let mut cut_nodes = list_other_nodes(&cluster, &node);
    cut_nodes[0].clone_from(&node);
    proxies.impair_links(&["gateway-1"], &cut_nodes, Cut);
    let is_served = async || query_integer(&client, "PRAGMA user_version").await.is_ok();
    wait_until("the gateway that is cut off is served", is_served).await;
    quiet.check_and_insert(&client).await;
    assert_eq!(cluster.get_writer_node("quiet").await, node);
}

/// A request that waits for a lock is not stuck behind the cut, whose gateway has no session here.
#[tokio::test]
async fn pinned_writer_stays_when_only_an_unused_gateway_is_cut_off() {
    let (cluster, proxies) = FaultCluster::start_behind_proxies().await;
    let database = cluster.create_database("pinned", json!({})).await;
    let holder = cluster.connect(&database).await;
    let waiter = cluster.connect(&database).await;
    let script = "CREATE TEMP TABLE scratch (n INTEGER)";
    holder.batch_execute(script).await.unwrap();
    holder.batch_execute("BEGIN IMMEDIATE").await.unwrap();
    let node = cluster.get_writer_node("pinned").await;
    proxies.impair_links(&["gateway-2"], &[&node], Cut);
    let notice = format!("the link from gateway-2 to {node} is cut");
    cluster.wait_for_notice(&notice).await;
    let script = "SET lock_timeout = 4000; BEGIN IMMEDIATE";
    let result = waiter.batch_execute(script).await;
    assert_eq!(get_sqlstate(&result), Some("55P03"));
    let script = "COMMIT; SELECT n FROM scratch";
    holder.batch_execute(script).await.unwrap();
}

#[tokio::test]
async fn idle_session_of_a_gateway_that_cannot_reach_the_new_writer_delays_no_lock_call() {
    let (cluster, proxies) = FaultCluster::start_behind_proxies().await;
    let quiet = QuietDatabase::create(&cluster, "quiet").await;
    let (idle, holder) = (quiet.connect().await, quiet.connect().await);
    let lock = "SELECT pg_advisory_lock(1)";
    holder.batch_execute(lock).await.unwrap();
    let other = cluster.try_connect(&quiet.database, 1).await.unwrap();
    let old_node = cluster.get_writer_node("quiet").await;
    proxies.impair_links(&["gateway-1"], &cluster.list_node_ids("compute"), Cut);
    proxies.impair_links(&cluster.list_node_ids("controller"), &[&old_node], Cut);
    wait_until("the holder is closed", async || holder.is_closed()).await;
    wait_until("the new writer serves", async || {
        other
            .batch_execute("SELECT count(*) FROM items")
            .await
            .is_ok()
    })
    .await;
    other
        .batch_execute("SET lock_timeout = '40s'")
        .await
        .unwrap();
    other.batch_execute(lock).await.unwrap();
    assert!(!idle.is_closed());
}

#[tokio::test]
async fn leader_that_accepts_no_connection_passes_leadership_on() {
    let (cluster, proxies) = FaultCluster::start_behind_proxies().await;
    let quiet = QuietDatabase::create(&cluster, "quiet").await;
    let leader = [cluster.find_leader().await];
    let ids = cluster.manifest.nodes.iter().map(|node| node.id.clone());
    proxies.impair_links(
        &Vec::from_iter(ids.filter(|id| *id != leader[0])),
        &leader,
        Cut,
    );
    quiet.wake_and_stop().await;
    assert_ne!(cluster.find_leader().await, leader[0]);
}

#[tokio::test]
async fn leader_that_is_far_from_its_majority_fails_a_silent_writer_over() {
    let (cluster, proxies) = FaultCluster::start_behind_proxies().await;
    let quiet = QuietDatabase::create(&cluster, "quiet").await;
    let _session = quiet.connect().await;
    let writer_node = cluster.get_writer_node("quiet").await;
    let ids = cluster.list_node_ids("controller");
    proxies.impair_links(&ids, &ids, Delay(Duration::from_millis(360)));
    let mut others = Vec::from_iter(cluster.manifest.nodes.iter().map(|node| node.id.clone()));
    others.retain(|id| *id != writer_node);
    proxies.impair_links(&others, &[&writer_node], Cut);
    proxies.impair_links(&[&writer_node], &others, Cut);
    cluster.wait_for_node_state(&writer_node, "down").await;
    let client = wait_for_value("the writer has failed over", async || {
        cluster.try_connect(&quiet.database, 0).await.ok()
    });
    quiet.check_and_insert(&client.await).await;
}

#[tokio::test]
async fn leader_that_is_far_from_its_majority_wakes_a_database() {
    let (cluster, proxies) = FaultCluster::start_behind_proxies().await;
    let quiet = QuietDatabase::create(&cluster, "quiet").await;
    let ids = cluster.list_node_ids("controller");
    proxies.impair_links(&ids, &ids, Delay(Duration::from_millis(1100)));
    quiet.wake_and_stop().await;
}

#[tokio::test]
async fn follower_that_is_cut_off_from_the_leader_forwards_admin_calls_through_the_other() {
    let (cluster, proxies) = FaultCluster::start_behind_proxies().await;
    let leader = cluster.find_leader().await;
    let mut ids = cluster.list_node_ids("controller");
    ids.retain(|id| *id != leader);
    proxies.impair_links(&[&leader], &ids[..1], Cut);
    proxies.impair_links(&ids[..1], &[&leader], Cut);
    let url = {
        let index = cluster
            .list_node_ids("controller")
            .iter()
            .position(|id| *id == ids[0]);
        format!(
            "{}/v1/databases",
            cluster.manifest.admin_urls[index.unwrap()]
        )
    };
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    wait_until("the follower has created a database", async || {
        let request = http.post(&url).bearer_auth(&cluster.manifest.admin_token);
        let response = request.json(&json!({ "name": "relayed" })).send().await;
        response.unwrap().status() == 201
    })
    .await;
}

/// The new process has not pinged the cut link yet.
#[tokio::test]
async fn replaced_gateway_keeps_its_relay_and_its_transactions() {
    let (cluster, _proxies, _pinned, _) = start_relayed_sessions().await;
    let password = cluster
        .post("/v1/databases/relayed/password", json!({}))
        .await;
    let database = serde_json::from_value(password.expect_status(200)).unwrap();
    let client = cluster.try_connect(&database, 1).await.unwrap();
    // These move first, and attach each shard of the new process through the relay.
    let mut idle_clients = Vec::new();
    for _ in 0..8 {
        idle_clients.push(cluster.try_connect(&database, 1).await.unwrap());
    }
    let script = "BEGIN; INSERT INTO items VALUES (1); SELECT pg_sleep(0.8)";
    let replace = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        let response = cluster.post("/v1/nodes/gateway-2/replace", json!({})).await;
        response.expect_status(200);
    };
    let (result, ()) = tokio::join!(client.batch_execute(script), replace);
    result.unwrap();
    client.batch_execute("COMMIT").await.unwrap();
}

#[tokio::test]
async fn gateway_with_an_open_transaction_leaves_its_relay() {
    let (cluster, proxies, pinned, [client, _]) = start_relayed_sessions().await;
    let others = list_other_nodes(&cluster, &cluster.get_writer_node("relayed").await);
    let script = "SET idle_in_transaction_session_timeout = 0; BEGIN; INSERT INTO items VALUES (1)";
    client.batch_execute(script).await.unwrap();
    proxies.heal_links();
    let is_drained = async || drain_nodes(&cluster, &others).await == 0;
    wait_until("the relay is drained", is_drained).await;
    proxies.impair_links(&["gateway-2"], &others, Cut);
    let script = "INSERT INTO items VALUES (2); COMMIT";
    client.batch_execute(script).await.unwrap();
    let row_count = query_integer(&pinned, "SELECT count(*) FROM items").await;
    assert_eq!(row_count.unwrap(), 2);
}

/// Only a moment without a request lets the gateway reconnect.
#[tokio::test]
#[should_panic(expected = "the relay is still in use")]
async fn known_issue_gateway_with_a_running_statement_leaves_its_relay() {
    let (cluster, proxies, pinned, [client, _]) = start_relayed_sessions().await;
    let others = list_other_nodes(&cluster, &cluster.get_writer_node("relayed").await);
    let is_drained = async || drain_nodes(&cluster, &others).await == 0;
    let heal_and_drain = async {
        proxies.heal_links();
        let drain = wait_until("the relay is drained", is_drained);
        tokio::time::timeout(Duration::from_secs(15), drain).await
    };
    let result = run_during_lock_wait(&pinned, &client, heal_and_drain).await;
    wait_until("the relay is drained", is_drained).await;
    assert!(result.is_ok(), "the relay is still in use");
}
