//! Messages that a client sends without waiting for the earlier ones' results.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::cluster::{Cluster, PASSWORD};

#[tokio::test]
async fn error_skips_a_query_and_all_other_messages_up_to_the_sync() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client.push_statement("UPDATE fail").push_query("SELECT 1");
    let transcript = client.push_statement("UPDATE a").run_sync().await;
    assert_eq!(transcript, "1 2 E(23505) Z(I)");
    assert_eq!(client.run_query("").await, "I Z(I)");
    assert_eq!(cluster.writer.take_steps(), "Begin Execute");
}

#[tokio::test]
async fn empty_named_statement_pins_no_writer() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    for (name, sql, is_pinned) in [("ping", "", false), ("query", "SELECT 1", true)] {
        client.push_parse(name, sql).run_sync().await;
        client.run_query("SELECT 1").await;
        let pins = Vec::from_iter(cluster.writer.lock_state().leases.values().copied());
        assert_eq!(pins, [is_pinned], "{name}");
    }
}

/// The scripted controller commits no version, so the gateway uses the oldest one.
#[tokio::test]
async fn http_write_has_a_transaction_at_version_4() {
    let start = Cluster::start_with(|it| it.http_listen = Some("127.0.0.1:0".to_owned()));
    let cluster = start.await.unwrap();
    let password = PASSWORD.replace(' ', "%20");
    for (sql, steps) in [
        ("UPDATE a", "Begin Execute Commit"),
        ("SELECT 1", "Execute"),
    ] {
        let body = format!(r#"{{"query": "{sql}", "params": []}}"#);
        let request = format!(
            "POST /sql HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: {}\r\n\
             Neon-Connection-String: postgresql://shop:{password}@localhost/shop\r\n\r\n{body}",
            body.len()
        );
        let mut socket = TcpStream::connect(cluster.http_address.unwrap())
            .await
            .unwrap();
        socket.write_all(request.as_bytes()).await.unwrap();
        let mut response = String::new();
        socket.read_to_string(&mut response).await.unwrap();
        assert!(response.starts_with("HTTP/1.1 200"), "{response}");
        assert_eq!(cluster.writer.take_steps(), steps);
    }
}
