//! What a relay between two nodes sees, and what it can change.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tenure_protocol::{Service, ServiceKind};
use tenure_rpc::{Client, ClusterSecret, Endpoint, Listener, RpcError, TlsPolicy};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const TIMEOUT: Duration = Duration::from_secs(30);
const MESSAGE: &str = "a row of a customer";
/// Where each direction of the handshake says whether its sender requires TLS.
const CLIENT_REQUIREMENT_OFFSET: usize = 27;
const SERVER_REQUIREMENT_OFFSET: usize = 4;

enum Echo {}

impl Service for Echo {
    const KIND: ServiceKind = ServiceKind::Probe;
    type Request = String;
    type Response = String;
}

type Recording = Arc<Mutex<Vec<u8>>>;

async fn relay_bytes(
    mut source: impl AsyncRead + Unpin,
    mut destination: impl AsyncWrite + Unpin,
    cleared_offset: Option<usize>,
    recording: Recording,
) -> std::io::Result<()> {
    let (mut buffer, mut offset) = (vec![0; 10_000], 0);
    loop {
        let size = source.read(&mut buffer).await?;
        if size == 0 {
            return Ok(());
        }
        if let Some(index) = cleared_offset.filter(|index| (offset..offset + size).contains(index))
        {
            buffer[index - offset] = 0;
        }
        offset += size;
        recording.lock().unwrap().extend(&buffer[..size]);
        destination.write_all(&buffer[..size]).await?;
    }
}

/// Returns a client whose one connection goes through a relay, and what that relay has seen.
async fn connect_through_relay(
    [client_policy, server_policy]: [TlsPolicy; 2],
    clears_requirements: bool,
) -> (Client<Echo>, Recording) {
    let create_secret = |policy| ClusterSecret::new("a test's secret").with_tls_policy(policy);
    let listener = Listener::bind("127.0.0.1:0", create_secret(server_policy));
    let mut listener = listener.await.unwrap();
    let server_address = listener.get_local_address().unwrap();
    tokio::spawn(async move {
        let incoming = listener.accept().await;
        incoming.serve_calls::<Echo, _>(std::future::ready).await;
    });

    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = Endpoint::new(relay.local_addr().unwrap().to_string(), 0);
    let recording = Recording::default();
    let relay_recording = recording.clone();
    tokio::spawn(async move {
        let (from_client, to_client) = relay.accept().await.unwrap().0.into_split();
        let server = TcpStream::connect(server_address).await.unwrap();
        let (from_server, to_server) = server.into_split();
        let relay_direction = |source, destination, offset| {
            let cleared_offset = clears_requirements.then_some(offset);
            let recording = relay_recording.clone();
            tokio::spawn(relay_bytes(source, destination, cleared_offset, recording));
        };
        relay_direction(from_client, to_server, CLIENT_REQUIREMENT_OFFSET);
        relay_direction(from_server, to_client, SERVER_REQUIREMENT_OFFSET);
    });
    (
        Client::new(endpoint, create_secret(client_policy)),
        recording,
    )
}

fn contains_message(recording: &Recording) -> bool {
    String::from_utf8_lossy(&recording.lock().unwrap()).contains(MESSAGE)
}

#[tokio::test]
async fn connection_is_encrypted_if_either_end_requires_it() {
    use TlsPolicy::{Always, BeyondLoopback, Never};
    for (policies, is_encrypted) in [
        ([BeyondLoopback, BeyondLoopback], false),
        ([Never, Never], false),
        ([Always, Never], true),
        ([Never, Always], true),
        ([Always, Always], true),
    ] {
        let (client, recording) = connect_through_relay(policies, false).await;
        let response = client.call(&MESSAGE.to_owned(), TIMEOUT).await;
        assert_eq!(response.unwrap(), MESSAGE);
        assert_eq!(contains_message(&recording), !is_encrypted, "{policies:?}");
    }
}

#[tokio::test]
async fn relay_cannot_remove_the_requirement() {
    use TlsPolicy::{Always, Never};
    for policies in [[Always, Never], [Never, Always], [Always, Always]] {
        let (client, recording) = connect_through_relay(policies, true).await;
        let result = client.call(&MESSAGE.to_owned(), TIMEOUT).await;
        assert!(matches!(result, Err(RpcError::Unauthenticated)));
        assert!(!contains_message(&recording));
    }
}

#[tokio::test]
async fn large_messages_cross_in_both_directions_at_once() {
    let (client, _) = connect_through_relay([TlsPolicy::Always; 2], false).await;
    let requests = [9_000_000, 0, 16_384, 5_000_000, 1].map(|size| "x".repeat(size));
    let calls = requests.iter().map(|request| client.call(request, TIMEOUT));
    for (response, request) in futures::future::join_all(calls).await.iter().zip(&requests) {
        assert!(response.as_ref().unwrap() == request);
    }
}
