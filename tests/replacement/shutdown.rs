//! Drains and `SIGTERM`, which close sessions.

use rustix::process::Signal;
use serde_json::json;
use tokio::task::JoinHandle;
use tokio_postgres::{Client, Error, NoTls};

use crate::support::{
    TestCluster, TestDatabase, get_sqlstate, query_integer, send_signal, wait_until,
};
use crate::{
    CLUSTER_ARGUMENTS, ENDLESS_QUERY, GATEWAY, create_shop, replace_gateway, wait_for_exit,
};

pub async fn read_page(url: &str) -> String {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    http.get(url).send().await.unwrap().text().await.unwrap()
}

async fn wait_for_readiness(cluster: &TestCluster, expected: &str) {
    let url = cluster.get_node(GATEWAY).monitoring_url.unwrap() + "/ready";
    let is_expected = async || read_page(&url).await.trim() == expected;
    wait_until(&format!("the gateway is {expected}"), is_expected).await;
}

/// Also returns the task that ends with the connection's fatal error.
async fn open_session(
    cluster: &TestCluster,
    database: &TestDatabase,
) -> (Client, JoinHandle<Result<(), Error>>) {
    let config = cluster.get_connection_config(database, 0);
    let (client, connection) = config.connect(NoTls).await.unwrap();
    (client, tokio::spawn(connection))
}

async fn start_shop_with(environment: &[(&str, &str)]) -> (TestCluster, TestDatabase) {
    let arguments = [CLUSTER_ARGUMENTS, &["--gateways", "2"]].concat();
    let cluster = TestCluster::start_with_environment(&arguments, environment).await;
    let database = create_shop(&cluster).await;
    (cluster, database)
}

#[tokio::test]
async fn draining_gateway_fails_its_health_check_before_it_refuses_a_session() {
    let (cluster, database) = start_shop_with(&[("TENURE_DRAIN_DELAY_SECONDS", "3600")]).await;
    cluster
        .post("/v1/nodes/gateway-1/drain", json!({}))
        .await
        .expect_status(202);
    wait_for_readiness(&cluster, "draining").await;
    cluster.connect(&database).await;
    cluster
        .delete("/v1/nodes/gateway-1/drain")
        .await
        .expect_status(200);
    wait_for_readiness(&cluster, "ready").await;
}

#[tokio::test]
async fn drain_finishes_under_a_pool_and_lets_a_transaction_commit() {
    let (cluster, database) = start_shop_with(&[
        ("TENURE_DRAIN_DELAY_SECONDS", "1"),
        ("TENURE_DRAIN_TIMEOUT_SECONDS", "1"),
        ("TENURE_SHUTDOWN_TIMEOUT_SECONDS", "3600"),
    ])
    .await;
    let mut config = cluster.get_connection_config(&database, 0);
    let (host, port) = cluster.manifest.gateways[1].rsplit_once(':').unwrap();
    config.host(host).port(port.parse().unwrap());
    let manager = deadpool_postgres::Manager::new(config, NoTls);
    let pool = deadpool_postgres::Pool::builder(manager).build().unwrap();
    drop(tokio::try_join!(pool.get(), pool.get()).unwrap());
    let (_idle_client, idle_connection) = open_session(&cluster, &database).await;
    let (client, connection) = open_session(&cluster, &database).await;
    client
        .batch_execute("BEGIN; INSERT INTO items (id) VALUES (4)")
        .await
        .unwrap();

    let commit = async {
        assert_eq!(get_sqlstate(&idle_connection.await.unwrap()), Some("57P01"));
        client.batch_execute("COMMIT").await.unwrap();
        assert_eq!(get_sqlstate(&connection.await.unwrap()), Some("57P01"));
    };
    let (output, ()) = tokio::join!(
        cluster.run_cli(&["node", "drain", GATEWAY, "--wait"]),
        commit
    );
    assert!(output.status.success(), "{output:?}");
    let pooled_client = pool.get().await.unwrap();
    assert_eq!(
        query_integer(&pooled_client, "SELECT count(*) FROM items")
            .await
            .unwrap(),
        4
    );
}

/// asyncpg's pool reports an error of its reset as the outcome of the commit before it.
#[tokio::test]
async fn stopping_gateway_serves_only_a_pools_reset_after_a_commit() {
    let reset = "SELECT pg_advisory_unlock_all();\nCLOSE ALL;\nUNLISTEN *;\nRESET ALL;";
    let (cluster, database) = start_shop_with(&[("TENURE_SHUTDOWN_TIMEOUT_SECONDS", "3600")]).await;
    let (_idle_client, idle_connection) = open_session(&cluster, &database).await;
    let mut sessions = Vec::new();
    for (id, is_reused, next_query) in [
        (4, false, Some(reset)),
        (5, true, Some(reset)),
        (6, true, Some("DELETE FROM items")),
        (7, true, None),
    ] {
        let (client, connection) = open_session(&cluster, &database).await;
        if is_reused {
            let sql = format!("INSERT INTO items (id) VALUES (-{id})");
            client.batch_execute(&sql).await.unwrap();
            client.batch_execute(reset).await.unwrap();
        }
        let sql = format!("BEGIN; INSERT INTO items (id) VALUES ({id})");
        client.batch_execute(&sql).await.unwrap();
        sessions.push((client, connection, next_query));
    }
    send_signal(cluster.get_node(GATEWAY).pid, Signal::TERM);
    assert_eq!(get_sqlstate(&idle_connection.await.unwrap()), Some("57P01"));
    for (client, connection, next_query) in sessions {
        let commit = client.batch_execute("COMMIT");
        if let Some(sql) = next_query {
            let (commit_result, result) = tokio::join!(biased; commit, client.batch_execute(sql));
            commit_result.unwrap();
            assert_eq!(result.is_ok(), sql == reset, "{sql}: {result:?}");
        } else {
            commit.await.unwrap();
        }
        connection.await.unwrap().unwrap_err();
    }
}

#[tokio::test]
async fn sigterm_to_the_main_process_closes_the_sessions_of_every_process() {
    let (cluster, database) = start_shop_with(&[("TENURE_SHUTDOWN_TIMEOUT_SECONDS", "1")]).await;
    let (_idle_client, idle_connection) = open_session(&cluster, &database).await;
    let (client, connection) = open_session(&cluster, &database).await;
    client
        .batch_execute("BEGIN; SELECT * FROM items")
        .await
        .unwrap();
    let old = replace_gateway(&cluster).await;
    let runner = cluster.connect(&database).await;
    let stop_gateway = async {
        let (new, main_pid) = (
            replace_gateway(&cluster).await,
            cluster.get_node(GATEWAY).pid,
        );
        send_signal(main_pid, Signal::TERM);
        for pid in [main_pid, old.pid, new.pid] {
            wait_for_exit(pid).await;
        }
    };
    let (result, ()) = tokio::join!(runner.batch_execute(ENDLESS_QUERY), stop_gateway);
    for result in [
        result,
        idle_connection.await.unwrap(),
        connection.await.unwrap(),
    ] {
        assert_eq!(get_sqlstate(&result), Some("57P01"));
    }
}
