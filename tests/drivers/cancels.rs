//! Cancel requests and statement timeouts end the statement that they are meant for, and no other.

use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_postgres::{Client, NoTls};

use crate::ENDLESS_QUERY;
use crate::support::{TIMEOUT, TestCluster, get_sqlstate, wait_until};

/// Like libpq, waits until the gateway closes the connection of the request.
pub async fn send_cancel(client: &Client, gateway_address: &str) {
    let (mut reader, writer) = tokio::io::duplex(64);
    (client.cancel_token().cancel_query_raw(writer, NoTls).await).unwrap();
    let mut packet = Vec::new();
    reader.read_to_end(&mut packet).await.unwrap();
    let mut socket = TcpStream::connect(gateway_address).await.unwrap();
    socket.write_all(&packet).await.unwrap();
    assert_eq!(socket.read(&mut [0]).await.unwrap(), 0);
}

/// Repeats the request, since one that precedes the statement has no effect. Returns the SQLSTATE.
async fn run_until_canceled(client: &Client, sql: &str, gateway_address: &str) -> Option<String> {
    let send_cancels = async {
        loop {
            sleep(Duration::from_millis(50)).await;
            send_cancel(client, gateway_address).await;
        }
    };
    tokio::select! {
        result = client.batch_execute(sql) => get_sqlstate(&result).map(str::to_owned),
        _ = timeout(TIMEOUT, send_cancels) => panic!("{sql} was not canceled"),
    }
}

async fn start_session() -> (TestCluster, Client) {
    let arguments = [
        "--gateways",
        "2",
        "--controllers",
        "1",
        "--compute",
        "small=1",
        "--no-restart",
    ];
    let cluster = TestCluster::start(&arguments).await;
    let database = cluster.create_database("shop", json!({})).await;
    let client = cluster.connect(&database).await;
    (cluster, client)
}

#[tokio::test]
async fn completed_cancel_spares_the_next_statement() {
    let (cluster, client) = start_session().await;
    let sql = format!("SELECT count(*) FROM ({ENDLESS_QUERY} LIMIT 3000) AS numbers");
    for round in 0..1000 {
        // Several at once make it likely that one of them is slow.
        let cancels = (0..8).map(|_| send_cancel(&client, &cluster.manifest.gateways[round % 2]));
        join_all(cancels).await;
        client.batch_execute(&sql).await.unwrap();
    }
}

#[tokio::test]
async fn cancel_through_another_gateway_ends_the_statement() {
    let (cluster, client) = start_session().await;
    let sql = format!("SELECT count(*) FROM ({ENDLESS_QUERY}) AS numbers");
    for is_controller_down in [false, true] {
        if is_controller_down {
            cluster.kill_node("controller-1").await;
        }
        let state = run_until_canceled(&client, &sql, &cluster.manifest.gateways[1]).await;
        assert_eq!(state.as_deref(), Some("57014"));
    }
}

#[tokio::test]
async fn cancel_and_timeout_end_a_statement_that_no_writer_answers() {
    let (cluster, client) = start_session().await;
    cluster.pause_node("compute-small-1");
    let state = run_until_canceled(&client, "SELECT 1", &cluster.manifest.gateways[0]).await;
    assert_eq!(state.as_deref(), Some("57014"));
    (client.batch_execute("SET statement_timeout = 200").await).unwrap();
    assert_eq!(
        get_sqlstate(&client.batch_execute("SELECT 1").await),
        Some("57014")
    );
    cluster.resume_node("compute-small-1");
    (client.batch_execute("RESET statement_timeout").await).unwrap();
    wait_until("the session is served", async || {
        client.batch_execute("SELECT 1").await.is_ok()
    })
    .await;
}

#[tokio::test]
async fn cancel_that_a_paused_gateway_receives_late_spares_the_next_statement() {
    let (cluster, client) = start_session().await;
    let sql = format!("SELECT count(*) FROM ({ENDLESS_QUERY} LIMIT 1000000) AS numbers");
    for _ in 0..3 {
        cluster.wait_for_node_state("gateway-1", "up").await;
        // This connects the gateways.
        let endless_sql = format!("SELECT count(*) FROM ({ENDLESS_QUERY}) AS numbers");
        run_until_canceled(&client, &endless_sql, &cluster.manifest.gateways[1]).await;
        send_cancel(&client, &cluster.manifest.gateways[1]).await;
        cluster.pause_node("gateway-1");
        send_cancel(&client, &cluster.manifest.gateways[1]).await;
        let resume_gateway = async {
            sleep(Duration::from_millis(100)).await;
            cluster.resume_node("gateway-1");
        };
        let (result, ()) = tokio::join!(client.batch_execute(&sql), resume_gateway);
        // A long pause breaks the connection to the writer.
        assert!(
            result.is_ok() || get_sqlstate(&result) == Some("40001"),
            "{result:?}"
        );
    }
}
