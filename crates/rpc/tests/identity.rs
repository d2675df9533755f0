//! A call reaches only the process that its endpoint names.

use std::time::Duration;

use smol_str::SmolStr;
use tenure_protocol::messages::append::AppendService;
use tenure_protocol::messages::links::PingService;
use tenure_protocol::{ClusterVersion, NodeId, Peer, Revision, ServiceKind, VersionRange};
use tenure_rpc::{ClientPool, ClusterSecret, Endpoint, Listener, RpcError, connect};

type Pool = ClientPool<PingService>;

fn create_secret() -> ClusterSecret {
    ClusterSecret::new("the secret of the identity tests")
}

async fn start_node(id: &str, secret: ClusterSecret) -> Peer {
    let id = NodeId::from(id);
    let listener = Listener::bind("127.0.0.1:0", secret.with_caller((&id).into()));
    let mut listener = listener.await.unwrap();
    let address = listener.get_local_address().unwrap().to_string().into();
    tokio::spawn(async move {
        loop {
            let incoming = listener.accept().await;
            if incoming.get_service() == ServiceKind::Relay {
                tokio::spawn(incoming.serve_relay());
            } else {
                tokio::spawn(incoming.serve_calls::<PingService, _>(async |()| Duration::ZERO));
            }
        }
    });
    Peer { id, address }
}

async fn send_ping(
    pool: &Pool,
    endpoint: &Endpoint,
    relay: Option<&SmolStr>,
) -> Result<(), RpcError> {
    let timeout = Duration::from_secs(30);
    pool.call(endpoint.clone(), relay.cloned(), &(), timeout)
        .await
        .map(drop)
}

#[tokio::test]
async fn other_node_at_the_address_gets_no_call_directly_or_through_a_relay() {
    let relay = start_node("relay", create_secret()).await.address;
    let mut endpoint = Endpoint::from(&start_node("acceptor-1", create_secret()).await);
    let pool = Pool::new(&create_secret());
    for relay in [None, Some(&relay)] {
        send_ping(&pool, &endpoint, relay).await.unwrap();
    }
    endpoint.node = Some("acceptor-2".into());
    let result = send_ping(&pool, &endpoint, None).await;
    assert!(matches!(result, Err(RpcError::OtherNode)), "{result:?}");
    // `Refused` would say that the process has exited.
    let result = send_ping(&pool, &endpoint, Some(&relay)).await;
    assert!(matches!(result, Err(RpcError::Closed)), "{result:?}");
}

#[tokio::test]
async fn open_connection_is_not_used_for_a_newer_incarnation() {
    let (secret, pool) = (create_secret(), Pool::new(&create_secret()));
    secret.set_incarnation(Revision(5));
    let mut endpoint = Endpoint::from(&start_node("gateway-1", secret).await);
    endpoint.min_incarnation = Revision(5);
    send_ping(&pool, &endpoint, None).await.unwrap();
    endpoint.min_incarnation = Revision(6);
    let result = send_ping(&pool, &endpoint, None).await;
    assert!(
        matches!(result, Err(RpcError::SupersededProcess)),
        "{result:?}"
    );
}

#[tokio::test]
async fn outdated_build_is_called_only_until_the_next_version_is_committed() {
    let old_secret = create_secret().with_versions(VersionRange::new(4, 6));
    let endpoint = Endpoint::from(&start_node("acceptor-1", old_secret).await);
    let secret = create_secret();
    send_ping(&Pool::new(&secret), &endpoint, None)
        .await
        .unwrap();
    secret.raise_cluster_version(ClusterVersion(7));
    let result = send_ping(&Pool::new(&secret), &endpoint, None).await;
    assert!(
        matches!(result, Err(RpcError::OutdatedBuild(ClusterVersion(7)))),
        "{result:?}"
    );
}

#[tokio::test]
async fn peer_is_in_use_after_a_failed_connection_attempt_of_a_data_service() {
    let (peer, secret) = (
        start_node("acceptor-1", create_secret()).await,
        create_secret(),
    );
    let endpoint = Endpoint::from(&peer);
    send_ping(&Pool::new(&secret), &endpoint, None)
        .await
        .unwrap();
    assert_eq!(secret.take_used_peers(), []);
    connect::<AppendService>(&endpoint, &secret)
        .await
        .unwrap_err();
    assert_eq!(secret.take_used_peers(), [peer.id]);
    assert_eq!(secret.take_used_peers(), []);
}
