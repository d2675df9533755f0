//! Connections between builds with different version ranges.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tenure_protocol::version::{FieldSince, VariantSince};
use tenure_protocol::{ClusterVersion, Service, ServiceKind, VersionRange};
use tenure_rpc::{Client, ClusterSecret, Endpoint, Listener, RpcError, connect};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;

const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Message {
    Pair(#[serde(with = "FieldSince::<7>")] u32, u32),
    #[serde(with = "VariantSince::<7>")]
    Added(u32),
}

enum Echo {}

impl Service for Echo {
    const KIND: ServiceKind = ServiceKind::Probe;
    type Request = Message;
    type Response = Message;
}

fn create_secret(oldest: u16, newest: u16) -> ClusterSecret {
    ClusterSecret::new("cluster").with_versions(VersionRange::new(oldest, newest))
}

async fn start_node(secret: &ClusterSecret) -> Endpoint {
    let mut listener = Listener::bind("127.0.0.1:0", secret.clone()).await.unwrap();
    let endpoint = Endpoint::new(listener.get_local_address().unwrap().to_string(), 0);
    tokio::spawn(async move {
        let incoming = listener.accept().await;
        match incoming.get_service() {
            ServiceKind::Relay => incoming.serve_relay().await,
            _ => incoming.serve_calls::<Echo, _>(std::future::ready).await,
        }
    });
    endpoint
}

async fn echo_pair(client: &Client<Echo>) -> Result<Message, RpcError> {
    client.call(&Message::Pair(1, 2), TIMEOUT).await
}

#[tokio::test]
async fn an_open_connection_switches_once_either_end_knows_of_the_commit() {
    let (caller, server) = (create_secret(6, 7), create_secret(6, 7));
    let client = Client::new(start_node(&server).await, caller.clone());
    assert_eq!(echo_pair(&client).await.unwrap(), Message::Pair(0, 2));
    caller.raise_cluster_version(ClusterVersion(7));
    assert_eq!(echo_pair(&client).await.unwrap(), Message::Pair(1, 2));
    assert_eq!(server.get_cluster_version(), ClusterVersion(7));
    let response = client.call(&Message::Added(1), TIMEOUT).await;
    assert_eq!(response.unwrap(), Message::Added(1));
}

#[tokio::test]
async fn version_of_another_cluster_applies_only_to_its_connection() {
    for (cluster_id, expected_version) in [(0, 8), (1, 6), (2, 8)] {
        let (caller, server) = (create_secret(6, 8), create_secret(6, 8));
        server.set_cluster_id(cluster_id);
        caller.set_cluster_id(2);
        caller.raise_cluster_version(ClusterVersion(8));
        let client = Client::new(start_node(&server).await, caller.clone());
        assert_eq!(echo_pair(&client).await.unwrap(), Message::Pair(1, 2));
        assert_eq!(
            server.get_cluster_version(),
            ClusterVersion(expected_version)
        );
        server.set_cluster_id(1);
        assert_eq!(server.get_cluster_version(), ClusterVersion(6));

        // A restore gives the caller the server's cluster.
        caller.record_cluster_version(1, ClusterVersion(8));
        caller.set_cluster_id(1);
        echo_pair(&client).await.unwrap();
        assert_eq!(server.get_cluster_version(), ClusterVersion(8));
    }
}

/// As between controllers, the connection starts at version 8, which cluster 1 has not committed.
#[tokio::test]
async fn initial_version_of_a_connection_is_not_reported_as_committed() {
    let (caller, server) = (create_secret(8, 8), create_secret(8, 8));
    server.set_cluster_id(1);
    caller.record_cluster_version(2, ClusterVersion(8));
    let mut listener = Listener::bind("127.0.0.1:0", server.clone()).await.unwrap();
    let endpoint = Endpoint::new(listener.get_local_address().unwrap().to_string(), 0);
    let accept = async { listener.accept().await.accept_stream::<Echo>().await };
    let ((sender, _responses), (_server_sender, mut receiver)) =
        tokio::try_join!(connect::<Echo>(&endpoint, &caller), accept).unwrap();
    // The caller learns its cluster before it has received any version marker.
    sender.send(&Message::Pair(1, 2));
    caller.set_cluster_id(1);
    sender.send(&Message::Pair(1, 2));
    for _ in 0..2 {
        assert_eq!(receiver.receive().await.unwrap(), Message::Pair(1, 2));
    }
    let versions = [caller, server].map(|secret| secret.get_cluster_version());
    assert_eq!(versions, [ClusterVersion(6); 2]);
}

#[tokio::test]
async fn a_peer_gets_no_version_that_it_lacks_even_through_a_newer_relay() {
    for relay in [None, Some(start_node(&create_secret(6, 7)).await.address)] {
        let caller = create_secret(6, 7);
        caller.raise_cluster_version(ClusterVersion(7));
        let client = Client::with_relay(start_node(&create_secret(6, 6)).await, relay, caller);
        assert_eq!(echo_pair(&client).await.unwrap(), Message::Pair(0, 2));
        let response = client.call(&Message::Added(1), TIMEOUT).await;
        assert!(matches!(response, Err(RpcError::Closed)));
    }
}

#[tokio::test]
async fn disjoint_ranges_are_refused_with_both_in_the_error() {
    let client = Client::new(start_node(&create_secret(8, 9)).await, create_secret(6, 7));
    assert_eq!(
        echo_pair(&client).await.unwrap_err().to_string(),
        "this build is too old for the peer: it supports cluster versions 6 to 7, and the peer \
         supports versions 8 to 9"
    );
}

#[tokio::test]
async fn the_refusal_of_version_1_is_recognized() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = Endpoint::new(listener.local_addr().unwrap().to_string(), 0);
    let client = Client::new(endpoint, create_secret(6, 7));
    let refuse_client = async {
        let (mut socket, _) = listener.accept().await.unwrap();
        socket.write_u16_le(1).await.unwrap();
        socket
    };
    let (result, _socket) = tokio::join!(echo_pair(&client), refuse_client);
    let message = result.unwrap_err().to_string();
    assert!(
        message.contains("too new") && message.ends_with("version 1"),
        "{message}"
    );
}
