//! Calls that pass through a third node.

use std::time::Duration;

use smol_str::SmolStr;
use tenure_protocol::{Service, ServiceKind};
use tenure_rpc::{Client, ClusterSecret, Endpoint, Listener, RpcError, TlsPolicy};
use tokio::net::TcpSocket;

const TIMEOUT: Duration = Duration::from_secs(30);

enum Echo {}

impl Service for Echo {
    const KIND: ServiceKind = ServiceKind::Probe;
    type Request = String;
    type Response = String;
}

fn create_secret(key: &str) -> ClusterSecret {
    ClusterSecret::new(key).with_tls_policy(TlsPolicy::Always)
}

async fn start_node(key: &str) -> SmolStr {
    let mut listener = Listener::bind("127.0.0.1:0", create_secret(key))
        .await
        .unwrap();
    let address = listener.get_local_address().unwrap();
    tokio::spawn(async move {
        loop {
            let incoming = listener.accept().await;
            match incoming.get_service() {
                ServiceKind::Relay => tokio::spawn(incoming.serve_relay()),
                _ => tokio::spawn(incoming.serve_calls::<Echo, _>(std::future::ready)),
            };
        }
    });
    address.to_string().into()
}

async fn call_through(
    relay: &SmolStr,
    target: &SmolStr,
    request: &str,
) -> Result<String, RpcError> {
    let endpoint = Endpoint::new(target.clone(), 0);
    let client =
        Client::<Echo>::with_relay(endpoint, Some(relay.clone()), create_secret("cluster"));
    client.call(&request.to_owned(), TIMEOUT).await
}

#[tokio::test]
async fn relay_carries_calls_only_within_its_cluster() {
    let (relay, target) = (start_node("cluster").await, start_node("cluster").await);
    let request = "x".repeat(3_000_000);
    assert!(call_through(&relay, &target, &request).await.unwrap() == request);
    let other = start_node("other cluster").await;
    assert!(matches!(
        call_through(&relay, &other, "x").await,
        Err(RpcError::Closed)
    ));
    assert!(matches!(
        call_through(&other, &target, "x").await,
        Err(RpcError::Unauthenticated)
    ));
}

#[tokio::test]
async fn only_the_refusal_of_the_target_is_reported_as_one() {
    let unused_socket = TcpSocket::new_v4().unwrap();
    unused_socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let (running, dead) = (
        start_node("cluster").await,
        unused_socket.local_addr().unwrap().to_string().into(),
    );
    assert!(matches!(
        call_through(&running, &dead, "x").await,
        Err(RpcError::Refused)
    ));
    assert!(matches!(
        call_through(&dead, &running, "x").await,
        Err(RpcError::Closed)
    ));
}
