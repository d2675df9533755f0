//! A request that loses its writer after a part of its result loses no session state silently.

use std::pin::pin;

use futures::StreamExt;
use tokio_postgres::SimpleQueryMessage;

use crate::start_shop;

const ENDLESS_QUERY: &str = "SELECT * FROM generate_series(1, 9000000000000000000)";

/// Kills the writer once `script` has a tag, and returns whether the session still answers.
async fn is_session_kept(script: &str) -> bool {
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
    client.batch_execute("SELECT 1").await.is_ok()
}

#[tokio::test]
async fn session_ends_with_the_state_that_a_partial_result_confirmed() {
    for script in [
        "SELECT pg_try_advisory_lock(1)",
        "BEGIN; CREATE TEMP TABLE items (n int); COMMIT",
        "BEGIN; CREATE TABLE \"pg_temp\".items (n int); COMMIT",
        "PRAGMA recursive_triggers = 1",
        "PRAGMA foreign_keys==0",
    ] {
        assert!(!is_session_kept(script).await, "{script}");
    }
}

#[tokio::test]
async fn session_without_state_outlasts_a_partial_result() {
    let script = "CREATE TABLE templates (temp int, advisory_lock int); PRAGMA table_info(items); PRAGMA foreign_keys";
    assert!(is_session_kept(script).await);
}
