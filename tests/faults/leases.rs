//! P4 and P7 when a gateway, or the connection between it and the writer, is silent.

use std::time::Duration;

use serde_json::json;

use crate::cluster::{Fault, FaultCluster};
use crate::quiet_database::QuietDatabase;
use crate::restarts::LONG_PAUSE;
use crate::support::{get_sqlstate, query_integer, wait_until};

/// The controller revokes a gateway's leases after 60 s of silence.
const ALMOST_LEASE_TIMEOUT: Duration = Duration::from_secs(50);

async fn expect_no_stop(cluster: &FaultCluster) {
    let response = cluster.post("/v1/databases/quiet/stop", json!({})).await;
    assert_eq!(
        response.expect_status(409)["error"]["code"],
        "database_in_use"
    );
    assert_ne!(cluster.get_database("quiet").await["state"], "stopped");
}

/// The successor has never heard of the session, and its idle timeout is one millisecond.
#[tokio::test]
async fn successor_does_not_stop_under_the_session_of_a_paused_gateway() {
    let cluster = FaultCluster::start(&[]).await;
    let quiet = QuietDatabase::create(&cluster, "quiet").await;
    let client = quiet.connect().await;
    let writer_node = cluster.get_writer_node("quiet").await;
    cluster.inject_fault(Fault::Pause, "gateway-1").await;
    cluster.inject_fault(Fault::Kill, &writer_node).await;
    let has_moved = async || cluster.get_writer_node("quiet").await != writer_node;
    wait_until("the writer is replaced", has_moved).await;
    let term = cluster.get_database("quiet").await["term"].clone();
    expect_no_stop(&cluster).await;
    cluster.wait_for_node_state("gateway-1", "down").await;
    expect_no_stop(&cluster).await;

    cluster.heal_fault(Fault::Pause, "gateway-1").await;
    quiet.check_and_insert(&client).await;
    assert_eq!(cluster.get_database("quiet").await["term"], term);
    drop(client);
    quiet.wait_for_state("stopped").await;
}

/// With no controller to replace it, the writer resumes with all its connections broken.
#[tokio::test]
async fn writer_that_was_paused_keeps_its_leases_and_temp_tables() {
    let cluster = FaultCluster::start(&[]).await;
    let quiet = QuietDatabase::create(&cluster, "quiet").await;
    let client = quiet.connect().await;
    let create = "CREATE TEMP TABLE scratch (n INTEGER); INSERT INTO scratch VALUES (7)";
    client.batch_execute(create).await.unwrap();
    let mut ids = cluster.list_node_ids("controller");
    ids.push(cluster.get_writer_node("quiet").await);
    ids.iter().for_each(|id| cluster.pause_node(id));
    tokio::time::sleep(LONG_PAUSE).await;
    ids.iter().rev().for_each(|id| cluster.resume_node(id));

    cluster.wait_until_healthy().await;
    expect_no_stop(&cluster).await;
    let row = query_integer(&client, "SELECT n FROM scratch").await;
    assert_eq!(row.unwrap(), 7);
    quiet.check_and_insert(&client).await;
}

#[tokio::test]
async fn transaction_of_a_paused_gateway_is_rolled_back_and_never_autocommits() {
    let cluster = FaultCluster::start(&[]).await;
    let quiet = QuietDatabase::create(&cluster, "quiet").await;
    let (holder, with_temp_table) = (quiet.connect().await, quiet.connect().await);
    let create = "CREATE TEMP TABLE items (n INTEGER); INSERT INTO items VALUES (7)";
    with_temp_table.batch_execute(create).await.unwrap();
    let insert = "INSERT INTO items DEFAULT VALUES";
    // The other session's insert returns only once the holder of the write lock is rolled back.
    let optimistic = quiet.connect().await;
    for client in [&optimistic, &holder] {
        let begin = format!("BEGIN; {insert}");
        client.batch_execute(&begin).await.unwrap();
    }
    // A query after a write takes the lock. `BEGIN IMMEDIATE` would wait for the other transaction.
    let query = query_integer(&holder, "SELECT count(*) FROM items");
    assert_eq!(query.await.unwrap(), 2, "the first row and its own");

    cluster.inject_fault(Fault::Pause, "gateway-1").await;
    let other = cluster.try_connect(&quiet.database, 1).await.unwrap();
    quiet.check_and_insert(&other).await;
    cluster.heal_fault(Fault::Pause, "gateway-1").await;

    for client in [&optimistic, &holder] {
        assert_eq!(
            get_sqlstate(&client.batch_execute(insert).await),
            Some("40001")
        );
        assert_eq!(
            get_sqlstate(&client.batch_execute(insert).await),
            Some("25P02")
        );
        let commit = client.batch_execute("COMMIT").await;
        assert_eq!(get_sqlstate(&commit), Some("40001"));
        quiet.check_and_insert(client).await;
    }
    let row = query_integer(&with_temp_table, "SELECT n FROM items").await;
    assert_eq!(row.unwrap(), 7);
}

/// The one way in which a lease ends without its session closing first.
#[tokio::test]
async fn gateway_whose_leases_were_revoked_closes_its_sessions() {
    let cluster = FaultCluster::start(&[]).await;
    let quiet = QuietDatabase::create(&cluster, "quiet").await;
    let client = quiet.connect().await;
    let create = "CREATE TEMP TABLE items (id INTEGER)";
    client.batch_execute(create).await.unwrap();
    cluster.inject_fault(Fault::Pause, "gateway-1").await;
    tokio::time::sleep(ALMOST_LEASE_TIMEOUT).await;
    expect_no_stop(&cluster).await;
    quiet.wait_for_state("stopped").await;

    let (result, ()) = tokio::join!(
        client.batch_execute("INSERT INTO items DEFAULT VALUES"),
        cluster.heal_fault(Fault::Pause, "gateway-1")
    );
    assert!(result.is_err());
    wait_until("the session is closed", async || client.is_closed()).await;
    quiet.wake_and_stop().await;
}
