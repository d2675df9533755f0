//! Negotiation, authentication, TLS and the lease.

use std::sync::Arc;

use bytes::BufMut;
use postgres_protocol::message::frontend;
use tenure_gateway::Error;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

use crate::cluster::{Cluster, PASSWORD, wait_until};
use crate::raw_client::RawClient;

#[tokio::test]
async fn failed_logins_look_alike_and_wake_nothing() {
    let cluster = Cluster::start().await;
    cluster.set_route(None);
    for (user, database, password) in [
        ("shop", "shop", "wrong"),
        ("blog", "shop", PASSWORD),
        ("blog", "shop", "password of blog"),
        ("shop", "unknown", PASSWORD),
    ] {
        let mut client = RawClient::connect(cluster.address).await;
        let parameters = [("user", user), ("database", database)];
        assert_eq!(client.log_in(&parameters, password).await, "E(FATAL 28P01)");
        let expected =
            format!("password authentication failed for user {user:?} of database {database:?}");
        assert_eq!(client.error_message, expected);
    }
    assert_eq!(cluster.catalog.lock().unwrap().lookup_count, 0);
}

#[tokio::test]
async fn startup_parameters_and_options_are_the_session_defaults() {
    let cluster = Cluster::start().await;
    let mut client = RawClient::connect(cluster.address).await;
    let parameters = [
        ("user", "shop"),
        ("client_encoding", "'utf-8'"),
        (
            "options",
            r"-c statement_timeout=5s --application-name=two\ words",
        ),
    ];
    let transcript = client.log_in(&parameters, PASSWORD).await;
    for expected in [
        "S(application_name=two words)",
        "S(client_encoding=UTF8)",
        "S(server_version=",
    ] {
        assert!(transcript.contains(expected), "{transcript}");
    }
    let transcript = client
        .run_query("SET statement_timeout = 0; RESET ALL; SHOW statement_timeout")
        .await;
    assert_eq!(transcript, "C(SET) C(RESET) T D(5s) C(SHOW) Z(I)");

    let mut client = RawClient::connect(cluster.address).await;
    let transcript = client
        .log_in(&[("user", "shop"), ("colour", "red")], PASSWORD)
        .await;
    assert_eq!(transcript, "R E(FATAL 42704) EOF");
}

#[tokio::test]
async fn unsupported_encryption_and_protocol_versions_are_negotiated() {
    let cluster = Cluster::start().await;
    let mut client = RawClient::connect(cluster.address).await;
    for request_code in [80_877_104, 80_877_103] {
        client.output.put_u32(8);
        client.output.put_u32(request_code);
        client.send_messages().await;
        assert_eq!(client.socket.read_u8().await.unwrap(), b'N');
    }
    frontend::startup_message([("user", "shop"), ("_pq_.x", "1")], &mut client.output).unwrap();
    client.output[7] = 2;
    let negotiation = b"\0\x03\0\0\0\0\0\x01_pq_.x\0".to_vec();
    assert_eq!(client.read_message().await, Some((b'v', negotiation)));
    assert_eq!(client.read_until('R').await, "R");
    assert!(client.authenticate(PASSWORD).await.ends_with("Z(I)"));

    for (packet, transcript) in [
        (&b"\0\0\0\x08\0\x02\0\0"[..], "E(FATAL 0A000) EOF"),
        (b"GET / HTTP/1.1\r\n", "E(FATAL 08P01) EOF"),
        (b"\0\0\0\x09\0\x03\0\0\0", "E(FATAL 28000) EOF"),
    ] {
        let mut client = RawClient::connect(cluster.address).await;
        client.output.extend_from_slice(packet);
        assert_eq!(client.read_until('Z').await, transcript);
    }
}

#[derive(Clone, Copy, PartialEq)]
enum TlsNegotiation {
    SslRequest,
    Direct,
    DirectWithoutAlpn,
}

async fn connect_over_tls(negotiation: TlsNegotiation) -> RawClient<TlsStream<TcpStream>> {
    let certified = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let write_file = |name: &str, pem: String| {
        std::fs::write(directory.path().join(name), pem).unwrap();
        Some(directory.path().join(name))
    };
    let cluster = Cluster::start_with(|options| {
        options.tls.tls_certificate = write_file("certificate.pem", certified.cert.pem());
        options.tls.tls_key = write_file("key.pem", certified.signing_key.serialize_pem());
    });
    let mut client = RawClient::connect(cluster.await.unwrap().address).await;
    if negotiation == TlsNegotiation::SslRequest {
        frontend::ssl_request(&mut client.output);
        client.send_messages().await;
        assert_eq!(client.socket.read_u8().await.unwrap(), b'S');
    }

    let mut roots = RootCertStore::empty();
    roots.add(certified.cert.der().clone()).unwrap();
    let mut config =
        ClientConfig::builder_with_provider(crypto::aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
    if negotiation == TlsNegotiation::Direct {
        config.alpn_protocols = vec![b"postgresql".to_vec()];
    }
    let connector = TlsConnector::from(Arc::new(config));
    let handshake = connector.connect("localhost".try_into().unwrap(), client.socket.into_inner());
    RawClient::new(handshake.await.unwrap())
}

#[tokio::test]
async fn cancel_connection_over_tls_ends_with_close_notify() {
    let mut client = connect_over_tls(TlsNegotiation::SslRequest).await;
    frontend::cancel_request(1, 2, &mut client.output);
    client.send_messages().await;
    assert_eq!(client.socket.read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn session_runs_over_tls() {
    let mut client = connect_over_tls(TlsNegotiation::SslRequest).await;
    assert!(
        client
            .log_in(&[("user", "shop")], PASSWORD)
            .await
            .ends_with("Z(I)")
    );
    assert!(
        client
            .run_query("SELECT 20000")
            .await
            .ends_with("C(SELECT 20000) Z(I)")
    );
}

#[tokio::test]
async fn direct_tls_connection_needs_alpn() {
    for (negotiation, expected_end) in [
        (TlsNegotiation::Direct, "Z(I)"),
        (TlsNegotiation::DirectWithoutAlpn, "E(FATAL 08P01)"),
    ] {
        let mut client = connect_over_tls(negotiation).await;
        let transcript = client.log_in(&[("user", "shop")], PASSWORD).await;
        assert!(transcript.ends_with(expected_end), "{transcript}");
    }
}

#[tokio::test]
async fn listener_beyond_loopback_needs_tls_or_a_flag() {
    // The check precedes the bind, so nothing listens on this address.
    let cluster = Cluster::start_with(|options| options.sql_listen = "0.0.0.0:0".to_owned());
    assert!(matches!(
        cluster.await,
        Err(Error::Tls(tenure_node::TlsError::PlaintextListener { .. }))
    ));
}

#[tokio::test]
async fn clients_wait_for_a_slow_wake() {
    let cluster = Cluster::start().await;
    cluster.set_route(None);
    let connect_all = futures::future::join_all((0..100).map(|_| cluster.connect_raw()));
    let wake = async {
        wait_until(|| cluster.catalog.lock().unwrap().lookup_count > 4).await;
        cluster.set_route(Some(cluster.writer.serve_term(2)));
    };
    let (clients, ()) = tokio::join!(connect_all, wake);
    assert_eq!(cluster.writer.lock_state().leases.len(), 100);
    drop(clients);
    wait_until(|| cluster.writer.lock_state().leases.is_empty()).await;
}

#[tokio::test]
async fn full_database_refuses_with_53300() {
    let cluster = Cluster::start().await;
    cluster.writer.lock_state().max_sessions = Some(1);
    let _first = cluster.connect_raw().await;
    let mut second = RawClient::connect(cluster.address).await;
    assert_eq!(
        second.log_in(&[("user", "shop")], PASSWORD).await,
        "R E(FATAL 53300) EOF"
    );
}

#[tokio::test]
async fn login_without_a_controller_or_a_writer_is_refused_with_57p03() {
    let (no_controller, no_writer) = (Cluster::start().await, Cluster::start().await);
    no_controller.catalog.lock().unwrap().is_unavailable = true;
    no_writer.set_route(None);
    let log_in = async |cluster: &Cluster| {
        let mut client = RawClient::connect(cluster.address).await;
        client.log_in(&[("user", "shop")], PASSWORD).await
    };
    let transcripts = tokio::join!(log_in(&no_controller), log_in(&no_writer));
    assert_eq!(transcripts.0, "E(FATAL 57P03)");
    assert_eq!(transcripts.1, "R E(FATAL 57P03) EOF");
}
