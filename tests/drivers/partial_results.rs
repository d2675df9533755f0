//! A request that loses its writer after a part of its result loses no session state silently.

use std::pin::pin;

use futures::StreamExt;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::start_shop;
use crate::support::{TestCluster, get_sqlstate, query_integer};

const ENDLESS_QUERY: &str = "SELECT * FROM generate_series(1, 9000000000000000000)";

/// Kills the writer once `script` has a tag, and returns its session once the request has failed.
async fn kill_writer_after(script: &str) -> (TestCluster, Client) {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    let query = format!("{script}; {ENDLESS_QUERY}; SELECT pg_advisory_lock(2)");
    let mut messages = pin!(client.simple_query_raw(&query).await.unwrap());
    while !matches!(
        messages.next().await.unwrap().unwrap(),
        SimpleQueryMessage::CommandComplete(_)
    ) {}
    (cluster.kill_node(&cluster.get_writer_node("shop").await)).await;
    while messages.next().await.unwrap().is_ok() {}
    (cluster, client)
}

async fn is_session_kept(script: &str) -> bool {
    let (_cluster, client) = kill_writer_after(script).await;
    client.batch_execute("SELECT 1").await.is_ok()
}

#[tokio::test]
async fn session_ends_with_the_state_that_a_partial_result_confirmed() {
    for script in [
        "SELECT pg_try_advisory_lock(1)",
        "BEGIN; CREATE TEMP TABLE items (n int); COMMIT",
        "BEGIN; CREATE TABLE \"pg_temp\".items (n int); COMMIT",
    ] {
        assert!(!is_session_kept(script).await, "{script}");
    }
}

#[tokio::test]
async fn session_without_state_outlasts_a_partial_result() {
    let script = "CREATE TABLE templates (temp int, advisory_lock int); PRAGMA table_info(items); PRAGMA foreign_keys";
    assert!(is_session_kept(script).await);
}

#[tokio::test]
async fn pragmas_that_a_partial_result_confirmed_are_restored() {
    let script = format!(
        "PRAGMA recursive_triggers = +1; PRAGMA reverse_unordered_selects==1; PRAGMA main.\"Automatic_Index\"('No'); \
         PRAGMA legacy_alter_table = ON; /* = */ PRAGMA legacy_alter_table = \"off\" /* on */; \
         {ENDLESS_QUERY}; PRAGMA query_only = ON"
    );
    let (_cluster, client) = kill_writer_after(&script).await;
    for (name, expected) in [
        ("recursive_triggers", 1),
        ("reverse_unordered_selects", 1),
        ("automatic_index", 0),
        ("legacy_alter_table", 0),
        ("query_only", 0),
    ] {
        let value = query_integer(&client, &format!("PRAGMA {name}")).await;
        assert_eq!(value.unwrap(), expected, "{name}");
    }
}

#[tokio::test]
async fn foreign_keys_pragma_that_a_partial_result_confirmed_is_restored() {
    let (_cluster, client) = kill_writer_after("PRAGMA foreign_keys==0").await;
    assert_eq!(
        query_integer(&client, "PRAGMA foreign_keys").await.unwrap(),
        0
    );
}

#[tokio::test]
async fn lost_transaction_stays_failed_beside_a_restored_pragma() {
    let script = "BEGIN; CREATE TABLE lost (n int); SAVEPOINT s; PRAGMA recursive_triggers = ON";
    let (_cluster, client) = kill_writer_after(script).await;
    client.batch_execute("ROLLBACK TO s").await.unwrap();
    let result = client.batch_execute("COMMIT").await;
    assert_eq!(get_sqlstate(&result), Some("40001"));
    let value = query_integer(&client, "PRAGMA recursive_triggers").await;
    assert_eq!(value.unwrap(), 1);
}
