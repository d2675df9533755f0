//! Clients that close their connection, or only its sending side, while a request runs.

use postgres_protocol::message::frontend;
use tenure_protocol::messages::session::Notice;
use tokio::io::AsyncWriteExt;

use crate::cluster::{Cluster, PASSWORD, wait_until};
use crate::faults::start_hanging;
use crate::raw_client::RawClient;

#[tokio::test]
async fn disconnect_behind_a_long_pipeline_releases_the_lease() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    start_hanging(&cluster, &mut client, "SELECT hang").await;
    client
        .push_query(&" ".repeat(150_000))
        .send_messages()
        .await;
    drop(client);
    wait_until(|| cluster.writer.lock_state().leases.is_empty()).await;
}

#[tokio::test]
async fn statements_before_a_half_close_are_answered() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    cluster.writer.announce_notice(Notice::Frozen);
    client.push_query("UPDATE a").push_query("UPDATE b");
    client.push_message(b'X', &[]).send_messages().await;
    client.socket.shutdown().await.unwrap();
    let probe = client.read_until('S').await + " ";
    cluster.writer.serve_term(1);
    let transcript = client.read_until('!').await.replace(&probe, "");
    assert_eq!(transcript, "C(UPDATE 1) Z(I) C(UPDATE 1) Z(I) EOF");
}

#[tokio::test]
async fn waiting_copy_is_probed_only_with_notices() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client.push_query("COPY t FROM STDIN").read_until('G').await;
    cluster.writer.announce_notice(Notice::Frozen);
    client.push_message(b'd', &[b"a\n"]).push_message(b'c', &[]);
    client.send_messages().await;
    client.socket.shutdown().await.unwrap();
    assert_eq!(client.read_until('N').await, "N(00000)");
    cluster.writer.serve_term(1);
    let transcript = client.read_until('Z').await.replace("N(00000) ", "");
    assert_eq!(transcript, "C(COPY 1) Z(I)");
}

#[tokio::test]
async fn half_close_during_a_wake_is_probed_only_after_the_authentication() {
    let cluster = Cluster::start().await;
    cluster.writer.announce_notice(Notice::Frozen);
    let mut client = RawClient::connect(cluster.address).await;
    frontend::startup_message([("user", "shop")], &mut client.output).unwrap();
    client.read_until('R').await;
    client.push_scram_proof(PASSWORD).await;
    client.push_query("UPDATE a").send_messages().await;
    client.socket.shutdown().await.unwrap();
    assert_eq!(client.read_until('S').await, "R R S(integer_datetimes=on)");
    cluster.writer.serve_term(1);
    let transcript = client.read_until('!').await;
    assert!(transcript.ends_with("C(UPDATE 1) Z(I) EOF"), "{transcript}");
}
