use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use tenure_protocol::{Service, ServiceKind};
use tenure_rpc::{
    Client, ClusterSecret, Endpoint, FairSender, Listener, MAX_MESSAGE_SIZE, RpcError, TlsPolicy,
    connect,
};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

const TIMEOUT: Duration = Duration::from_secs(30);

enum Echo {}

impl Service for Echo {
    const KIND: ServiceKind = ServiceKind::Probe;
    type Request = Vec<u8>;
    type Response = Vec<u8>;
}

fn create_secret() -> ClusterSecret {
    ClusterSecret::new("the secret of this test")
}

async fn bind_listener() -> (Listener, Endpoint) {
    let listener = Listener::bind("127.0.0.1:0", create_secret())
        .await
        .unwrap();
    let endpoint = Endpoint::new(listener.get_local_address().unwrap().to_string(), 3);
    (listener, endpoint)
}

/// Echoes each call after as many milliseconds as its first byte says.
async fn start_echo_server() -> Endpoint {
    let (mut listener, endpoint) = bind_listener().await;
    tokio::spawn(async move {
        loop {
            tokio::spawn(
                listener
                    .accept()
                    .await
                    .serve_calls::<Echo, _>(|request| async {
                        tokio::time::sleep(Duration::from_millis(request[0].into())).await;
                        request
                    }),
            );
        }
    });
    endpoint
}

#[tokio::test]
async fn stream_keeps_order_across_message_sizes() {
    let (mut listener, endpoint) = bind_listener().await;
    let accept = async {
        let incoming = listener.accept().await;
        assert_eq!(
            (incoming.get_service(), incoming.get_shard()),
            (ServiceKind::Probe, 3)
        );
        incoming.accept_stream::<Echo>().await
    };
    let secret = create_secret();
    let (client, server) = tokio::join!(connect::<Echo>(&endpoint, &secret), accept);
    let ((sender, client_receiver), (_, mut receiver)) = (client.unwrap(), server.unwrap());

    let messages = [0, 1, 70_000, 5, 9_000_000, 2].map(|size| vec![size as u8; size]);
    messages.iter().for_each(|message| sender.send(message));
    for expected in &messages {
        assert!(receiver.receive().await.unwrap() == *expected);
    }
    sender.wait_for_capacity(0).await;
    drop(client_receiver);
    assert!(matches!(receiver.receive().await, Err(RpcError::Closed)));
    assert!(sender.is_closed());
}

#[tokio::test]
async fn concurrent_calls_get_their_own_responses() {
    let client = Client::<Echo>::new(start_echo_server().await, create_secret());
    let requests: Vec<_> = (0..50).rev().map(|delay_ms| vec![delay_ms]).collect();
    let responses = join_all(requests.iter().map(|request| client.call(request, TIMEOUT))).await;
    assert_eq!(
        responses
            .into_iter()
            .map(Result::unwrap)
            .collect::<Vec<_>>(),
        requests
    );
}

#[tokio::test]
async fn wrong_secret_is_refused() {
    let client = Client::<Echo>::new(start_echo_server().await, ClusterSecret::new("another"));
    assert!(matches!(
        client.call(&vec![0], TIMEOUT).await,
        Err(RpcError::Unauthenticated)
    ));
}

#[tokio::test]
async fn server_refuses_a_client_without_a_valid_proof() {
    let (mut listener, endpoint) = bind_listener().await;
    let mut socket = TcpStream::connect(endpoint.address.as_str()).await.unwrap();
    let version = tenure_protocol::ClusterVersion::NEWEST.0.to_le_bytes();
    socket
        .write_all(&[&b"TNUR"[..], &version, &version, &[0; 19 + 17 + 32]].concat())
        .await
        .unwrap();
    let result = listener.accept().await.accept_stream::<Echo>().await;
    assert!(matches!(result, Err(RpcError::Unauthenticated)));
}

#[tokio::test]
async fn foreign_bytes_do_not_affect_other_clients() {
    let endpoint = start_echo_server().await;
    let mut socket = TcpStream::connect(endpoint.address.as_str()).await.unwrap();
    socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    let client = Client::<Echo>::new(endpoint, create_secret());
    assert_eq!(client.call(&vec![0], TIMEOUT).await.unwrap(), [0]);
}

#[tokio::test]
async fn closed_port_is_reported_as_refused() {
    let (listener, endpoint) = bind_listener().await;
    drop(listener);
    let client = Client::<Echo>::new(endpoint, create_secret());
    assert!(matches!(
        client.call(&vec![0], TIMEOUT).await,
        Err(RpcError::Refused)
    ));
}

#[tokio::test]
async fn silent_peer_loses_its_connection() {
    let (mut listener, endpoint) = bind_listener().await;
    // The client's runtime stops running once it has connected, like a paused process.
    let paused_client = tokio::task::spawn_blocking(move || {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()
            .unwrap();
        let connection = runtime
            .block_on(connect::<Echo>(&endpoint, &create_secret()))
            .unwrap();
        (runtime, connection)
    });
    let (_sender, mut receiver) = listener
        .accept()
        .await
        .accept_stream::<Echo>()
        .await
        .unwrap();
    let (runtime, _connection) = paused_client.await.unwrap();
    assert!(matches!(receiver.receive().await, Err(RpcError::Closed)));
    runtime.shutdown_background();
}

#[tokio::test]
async fn fair_sender_survives_a_burst_and_lets_other_keys_pass() {
    enum Bulk {}
    impl Service for Bulk {
        const KIND: ServiceKind = ServiceKind::Probe;
        type Request = (usize, Bytes);
        type Response = ();
    }

    let (mut listener, endpoint) = bind_listener().await;
    let accept = async { listener.accept().await.accept_stream::<Bulk>().await };
    let secret = create_secret();
    let (client, server) = tokio::join!(connect::<Bulk>(&endpoint, &secret), accept);
    let ((sender, _receiver), (_, mut receiver)) = (client.unwrap(), server.unwrap());

    // A plain sender would close the connection at twice the largest message.
    let body = Bytes::from(vec![0; 16 << 20]);
    let bulk_count = 2 * MAX_MESSAGE_SIZE / body.len() + 2;
    let exchange = async {
        let sender = FairSender::new(sender);
        for index in 0..bulk_count {
            sender.send("bulk", (index, body.clone()));
        }
        sender.send("other", (bulk_count, Bytes::new()));
        let mut indexes = Vec::new();
        for _ in 0..=bulk_count {
            indexes.push(receiver.receive().await.unwrap().0);
        }
        indexes
    };
    let indexes = tokio::task::LocalSet::new().run_until(exchange).await;
    let expected: Vec<_> = [0, 1, bulk_count]
        .into_iter()
        .chain(2..bulk_count)
        .collect();
    assert_eq!(indexes, expected);
}

#[tokio::test]
async fn peer_that_slowly_reads_a_large_message_keeps_its_connection() {
    enum Bulk {}
    impl Service for Bulk {
        const KIND: ServiceKind = ServiceKind::Probe;
        type Request = ();
        type Response = Bytes;
    }
    let (mut listener, endpoint) = bind_listener().await;
    let accept = async { listener.accept().await.accept_stream::<Bulk>().await };
    let secret = create_secret();
    let ((sender, mut receiver), (slow_sender, mut slow_receiver)) =
        tokio::try_join!(accept, connect::<Bulk>(&endpoint, &secret)).unwrap();
    // Like an acceptor's feed, the sender abandons a read and then only writes.
    assert!(receiver.receive().now_or_never().is_none());
    let message = Bytes::from(vec![7; 128 << 20]);
    sender.send_sharing(&message, std::slice::from_ref(&message));
    for missing_mib in (1..=8).rev().map(|step| 40 + step * 10) {
        while !(1..=missing_mib << 20).contains(&slow_receiver.get_missing_size()) {
            // Two polls make at most one read of a large message.
            let mut receive = std::pin::pin!(slow_receiver.receive());
            for _ in 0..2 {
                assert!(receive.as_mut().now_or_never().is_none());
                tokio::task::yield_now().await;
            }
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    assert!(slow_receiver.receive().await.unwrap() == message);
    for expected in [true, false] {
        assert_eq!(sender.take_transfer_progress(), expected);
        assert_eq!(slow_sender.take_transfer_progress(), expected);
    }
}

#[tokio::test]
async fn link_thread_keeps_the_order_and_sends_the_last_message_before_a_close() {
    tenure_rpc::use_link_thread(true);
    for policy in [TlsPolicy::Never, TlsPolicy::Always] {
        let secret = create_secret().with_tls_policy(policy);
        let mut listener = Listener::bind("127.0.0.1:0", secret.clone()).await.unwrap();
        let endpoint = Endpoint::new(listener.get_local_address().unwrap().to_string(), 0);
        for size_factor in [0, 1, 1, 1, 1, 5, 3000] {
            let accept = async { listener.accept().await.accept_stream::<Echo>().await };
            let (client, server) = tokio::join!(connect::<Echo>(&endpoint, &secret), accept);
            let (sender, _client_receiver) = client.unwrap();
            let (_, mut receiver) = server.unwrap();

            // The largest messages fill the socket, so the thread and the task take turns.
            let messages = (0..200).map(|index| vec![index as u8; index % 97 * size_factor]);
            for message in messages.clone() {
                sender.send(&message);
                tokio::task::yield_now().await;
            }
            for expected in messages {
                assert!(receiver.receive().await.unwrap() == expected);
            }
            sender.send(&vec![7]);
            tokio::task::yield_now().await;
            sender.close();
            assert_eq!(receiver.receive().await.unwrap(), [7]);
        }
    }
}

#[tokio::test]
async fn messages_flushed_by_another_thread_stay_in_order_past_a_full_socket() {
    for policy in [TlsPolicy::Never, TlsPolicy::Always] {
        let secret = create_secret().with_tls_policy(policy);
        let mut listener = Listener::bind("127.0.0.1:0", secret.clone()).await.unwrap();
        let endpoint = Endpoint::new(listener.get_local_address().unwrap().to_string(), 0);
        let accept = async { listener.accept().await.accept_stream::<Echo>().await };
        let (client, server) = tokio::join!(connect::<Echo>(&endpoint, &secret), accept);
        let ((sender, _client_receiver), (_, mut receiver)) = (client.unwrap(), server.unwrap());

        let messages = (0..1000).map(|index| vec![index as u8; index * 37]);
        for is_runtime_blocked in [true, false] {
            let (sender, sent_messages) = (sender.clone(), messages.clone());
            let thread = std::thread::spawn(move || {
                for message in sent_messages {
                    sender.queue_message(&message);
                    sender.flush();
                }
                sender.get_queued_size()
            });
            if is_runtime_blocked {
                let total_size: usize = messages.clone().map(|message| message.len()).sum();
                assert!((1..total_size).contains(&thread.join().unwrap()));
            }
            for expected in messages.clone() {
                assert!(receiver.receive().await.unwrap() == expected);
            }
        }
    }
}
