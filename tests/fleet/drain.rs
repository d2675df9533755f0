use rustix::process::Signal;
use serde_json::json;
use tokio_postgres::NoTls;

use crate::support::{TestCluster, get_sqlstate, query_integer, wait_until};
use crate::{check_load, get_node_status, start_load, wait_for_node_count};

/// Drains `id` under load, and then kills it, which no client may notice.
async fn drain_and_kill(arguments: &[&str], id: &str) {
    let mut cluster = TestCluster::start(&[arguments, &["--no-restart"]].concat()).await;
    let stopped = cluster
        .create_database("stopped", json!({"idle_timeout_ms": 100}))
        .await;
    let script = "CREATE TABLE owner (id INTEGER); INSERT INTO owner VALUES (7)";
    cluster
        .connect(&stopped)
        .await
        .batch_execute(script)
        .await
        .unwrap();
    cluster.wait_for_database_state("stopped", "stopped").await;
    let load = start_load(&cluster, 8).await;
    load.wait_for_commits(200).await.unwrap();
    assert_ne!(get_node_status(&cluster, id).await["database_count"], 0);

    let output = cluster.run_cli(&["node", "drain", id]).await;
    assert!(output.status.success(), "{output:?}");
    wait_for_node_count(&cluster, id, "database_count", 0).await;
    cluster.kill_node(id).await;
    // What the drained node stored must have two other copies, or be in the object store.
    if id == "acceptor-1" {
        cluster.kill_node("acceptor-2").await;
    }
    check_load(load).await;
    let client = cluster.connect(&stopped).await;
    assert_eq!(
        query_integer(&client, "SELECT id FROM owner")
            .await
            .unwrap(),
        7
    );
    assert!(cluster.stop(Signal::TERM).await.success());
}

#[tokio::test]
async fn compute_node_drains_without_a_client_error() {
    drain_and_kill(&["--compute", "small=2"], "compute-small-1").await;
}

#[tokio::test]
async fn acceptor_drains_without_a_client_error() {
    drain_and_kill(&["--acceptors", "4"], "acceptor-1").await;
}

#[tokio::test]
async fn page_server_drains_without_a_client_error() {
    drain_and_kill(&["--page-servers", "3"], "page-server-1").await;
}

#[tokio::test]
async fn gateway_refuses_new_sessions_and_keeps_its_own() {
    let environment = [
        ("TENURE_DRAIN_DELAY_SECONDS", "0"),
        ("TENURE_DRAIN_TIMEOUT_SECONDS", "3600"),
    ];
    let cluster = TestCluster::start_with_environment(&["--gateways", "2"], &environment).await;
    let database = cluster.create_database("shop", json!({})).await;
    let client = cluster.connect(&database).await;
    cluster
        .post("/v1/nodes/gateway-1/drain", json!({}))
        .await
        .expect_status(202);
    let is_refused =
        async || get_sqlstate(&cluster.try_connect(&database, 0).await) == Some("57P03");
    wait_until("the gateway refuses a session", is_refused).await;
    wait_for_node_count(&cluster, "gateway-1", "session_count", 1).await;
    cluster.try_connect(&database, 1).await.unwrap();

    let endless = "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n FROM numbers) \
        SELECT count(*) FROM numbers";
    let send_cancel_requests = wait_until("the query is cancelled", async || {
        client.cancel_token().cancel_query(NoTls).await.unwrap();
        false
    });
    tokio::select! {
        result = query_integer(&client, endless) => assert_eq!(get_sqlstate(&result), Some("57014")),
        () = send_cancel_requests => {}
    }
    drop(client);
    wait_for_node_count(&cluster, "gateway-1", "session_count", 0).await;

    cluster
        .delete("/v1/nodes/gateway-1/drain")
        .await
        .expect_status(200);
    let is_accepted = async || cluster.try_connect(&database, 0).await.is_ok();
    wait_until("the gateway accepts a session", is_accepted).await;
}
