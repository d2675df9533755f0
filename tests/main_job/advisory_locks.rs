//! P4 for advisory locks: a session keeps its lock, or is closed before another session gets it.

use serde_json::json;
use tokio_postgres::Client;

use crate::support::{get_sqlstate, wait_until};
use crate::{insert_item, start_default_shop, start_shop};

async fn try_lock(client: &Client) -> Result<bool, tokio_postgres::Error> {
    let rows = client
        .query_typed("SELECT pg_try_advisory_lock(1)", &[])
        .await?;
    Ok(rows[0].get(0))
}

#[tokio::test]
async fn migrate_moves_an_advisory_lock_and_discard_releases_it() {
    let (cluster, database) = start_default_shop().await;
    let holder = cluster.connect(&database).await;
    let other = cluster.try_connect(&database, 1).await.unwrap();
    assert!(try_lock(&holder).await.unwrap());
    let path = cluster
        .request_handoff("shop", json!({ "session_state": "migrate" }))
        .await;
    cluster.wait_for_handoff_state(&path, "completed").await;
    assert!(!try_lock(&other).await.unwrap());
    holder.batch_execute("DISCARD ALL").await.unwrap();
    assert!(try_lock(&other).await.unwrap());
    drop(other);
    holder
        .batch_execute("SELECT pg_advisory_lock(1)")
        .await
        .unwrap();
}

#[tokio::test]
async fn failover_grants_no_advisory_lock_until_its_holder_is_closed() {
    let (cluster, database) = start_default_shop().await;
    let holder = cluster.try_connect(&database, 0).await.unwrap();
    let other = cluster.try_connect(&database, 1).await.unwrap();
    assert!(try_lock(&holder).await.unwrap());
    cluster.pause_node("gateway-1");
    cluster
        .kill_node(&cluster.get_writer_node("shop").await)
        .await;
    wait_until("a new writer serves", async || {
        insert_item(&other, "a").await.is_ok()
    })
    .await;

    other.batch_execute("SET lock_timeout = 200").await.unwrap();
    assert_eq!(get_sqlstate(&try_lock(&other).await), Some("55P03"));
    other.batch_execute("RESET lock_timeout").await.unwrap();
    cluster.resume_node("gateway-1");
    assert!(try_lock(&other).await.unwrap());
    wait_until("the holder is closed", async || holder.is_closed()).await;
}

#[tokio::test]
async fn holder_is_closed_although_its_gateway_missed_the_failover() {
    let arguments = ["--gateways", "2", "--compute", "small=3", "--no-restart"];
    let (cluster, database) = start_shop(&arguments, json!({})).await;
    let holder = cluster.try_connect(&database, 0).await.unwrap();
    let other = cluster.try_connect(&database, 1).await.unwrap();
    assert!(try_lock(&holder).await.unwrap());
    cluster.pause_node("gateway-1");
    cluster.wait_for_node_state("gateway-1", "down").await;
    cluster
        .kill_node(&cluster.get_writer_node("shop").await)
        .await;
    wait_until("a new writer serves", async || {
        insert_item(&other, "a").await.is_ok()
    })
    .await;
    let path = cluster
        .request_handoff("shop", json!({ "session_state": "migrate" }))
        .await;
    cluster.wait_for_handoff_state(&path, "completed").await;
    cluster.resume_node("gateway-1");
    wait_until("the holder is closed", async || holder.is_closed()).await;
    assert!(try_lock(&other).await.unwrap());
}
