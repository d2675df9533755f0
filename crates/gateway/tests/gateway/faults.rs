//! Handoffs, lost writers, cancellation and the controller's commands, as a client sees them.

use std::time::Duration;

use tenure_protocol::messages::gateway_control::{GatewayRequest, GatewayResponse};
use tenure_protocol::messages::probe::{LiveGateways, Probe, ProbeService};
use tenure_protocol::messages::session::{Notice, PinReason};
use tenure_protocol::{Revision, Route};

use crate::cluster::{Cluster, DATABASE, PASSWORD, wait_until};
use crate::interrupts::send_cancel;
use crate::raw_client::RawClient;
use crate::writer::Writer;

/// Replaces the crashed writer as a controller would.
async fn fail_over(cluster: &Cluster) -> Writer {
    let successor = Writer::start(2).await;
    let route = Route {
        lost_writer: Some(cluster.writer.location.id),
        writer: successor.location.clone(),
        term: tenure_protocol::Term(2),
    };
    successor.announce_notice(Notice::Serving(route.clone()));
    cluster.set_route(Some(route));
    successor
}

pub async fn start_hanging(cluster: &Cluster, client: &mut RawClient, sql: &str) {
    cluster.writer.take_steps();
    client.push_query(sql).send_messages().await;
    wait_until(|| !cluster.writer.lock_state().requests.is_empty()).await;
}

#[tokio::test]
async fn handoff_needs_no_controller_and_keeps_prepared_statements() {
    let cluster = Cluster::start().await;
    let (mut held, mut moving) = (cluster.connect_raw().await, cluster.connect_raw().await);
    let _idle = cluster.connect_raw().await;
    held.push_parse("s", "SELECT $1").run_sync().await;
    moving.run_query("BEGIN; UPDATE a").await;
    cluster.catalog.lock().unwrap().is_unavailable = true;

    let successor = Writer::start(2).await;
    cluster
        .writer
        .announce_notice(Notice::Successor(successor.location.clone()));
    wait_until(|| successor.lock_state().watch_count == 2).await;
    cluster.writer.announce_notice(Notice::Frozen);
    cluster.writer.take_steps();
    held.push_bind("", "s", &["x"])
        .push_execute("", 0)
        .push_message(b'S', &[])
        .send_messages()
        .await;
    moving.push_query("COMMIT").send_messages().await;
    successor.serve_term(2);

    assert_eq!(held.read_until('Z').await, "2 D(x) C(SELECT 1) Z(I)");
    assert_eq!(moving.read_until('Z').await, "C(COMMIT) Z(I)");
    assert_eq!(cluster.writer.take_steps(), "");
    assert_eq!(successor.lock_state().requests.len(), 2);
    wait_until(|| successor.lock_state().leases.len() == 3).await;
}

#[tokio::test]
async fn lost_writer_gives_each_session_its_own_outcome() {
    let cluster = Cluster::start().await;
    let connections = futures::future::join_all((0..7).map(|_| cluster.connect_raw())).await;
    let Ok(
        [
            mut writing,
            mut committing,
            mut reading,
            mut in_block,
            mut leaving,
            mut temp,
            mut idle,
        ],
    ) = <[_; 7]>::try_from(connections)
    else {
        unreachable!("there are seven connections");
    };
    committing.run_query("BEGIN; UPDATE a").await;
    in_block.run_query("BEGIN; UPDATE a").await;
    leaving.run_query("BEGIN; UPDATE a").await;
    temp.run_query("CREATE TEMP TABLE t (a)").await;
    start_hanging(&cluster, &mut writing, "UPDATE hang").await;
    start_hanging(&cluster, &mut committing, "SELECT hang; COMMIT").await;
    start_hanging(&cluster, &mut reading, "SELECT hang").await;
    cluster.writer.crash();
    let successor = fail_over(&cluster).await;
    successor.lock_state().has_dropped_state = true;

    assert_eq!(writing.read_until('Z').await, "E(08007) Z(I)");
    assert_eq!(committing.read_until('Z').await, "E(08007) Z(I)");
    assert_eq!(reading.read_until('Z').await, "E(40001) Z(I)");
    assert_eq!(in_block.run_query("UPDATE b").await, "E(40001) Z(E)");
    assert_eq!(in_block.run_query("UPDATE c").await, "E(25P02) Z(E)");
    assert_eq!(in_block.run_query("COMMIT").await, "E(40001) Z(I)");
    assert_eq!(leaving.run_query("ROLLBACK").await, "C(ROLLBACK) Z(I)");
    assert_eq!(temp.read_until('Z').await, "E(FATAL 57P02) EOF");
    // Only the two requests that name a lost transaction were sent, and the successor refused them.
    let requests = std::mem::take(&mut successor.lock_state().requests);
    assert_eq!(
        Vec::from_iter(requests.iter().map(|it| it.state.transaction.is_some())),
        [true; 2]
    );
    assert_eq!(idle.run_query("UPDATE a").await, "C(UPDATE 1) Z(I)");
    wait_until(|| successor.lock_state().leases.len() == 6).await;
}

#[tokio::test]
async fn broken_connection_is_restored_without_a_controller() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client.run_query("CREATE TEMP TABLE t (a)").await;
    cluster.catalog.lock().unwrap().is_unavailable = true;
    start_hanging(&cluster, &mut client, "UPDATE hang").await;
    cluster
        .writer
        .lock_state()
        .connections
        .drain(..)
        .for_each(|it| it.close());
    assert_eq!(client.read_until('Z').await, "E(08007) Z(I)");
    assert_eq!(client.run_query("UPDATE t").await, "C(UPDATE 1) Z(I)");
    assert_eq!(cluster.writer.take_steps(), "Execute | Execute");
}

/// State can vanish although its writer lives, as when the writer gave up on a paused gateway. The
/// next statement must then neither autocommit nor reach a main table with a temp table's name.
#[tokio::test]
async fn state_that_the_writer_dropped_is_not_lost_silently() {
    let cluster = Cluster::start().await;
    let (mut in_block, mut temp) = (cluster.connect_raw().await, cluster.connect_raw().await);
    in_block.run_query("BEGIN; UPDATE a").await;
    temp.run_query("CREATE TEMP TABLE t (a)").await;
    cluster.writer.lock_state().has_dropped_state = true;
    assert_eq!(in_block.run_query("UPDATE b").await, "E(40001) Z(E)");
    assert_eq!(in_block.run_query("UPDATE c").await, "E(25P02) Z(E)");
    assert_eq!(temp.run_query("DELETE FROM t").await, "E(FATAL 57P02) EOF");
}

#[tokio::test]
async fn pragmas_follow_their_session_to_the_next_writer() {
    let cluster = Cluster::start().await;
    let (mut changed, mut other) = (cluster.connect_raw().await, cluster.connect_raw().await);
    changed.run_query("PRAGMA foreign_keys = off").await;
    cluster.writer.crash();
    let successor = fail_over(&cluster).await;
    wait_until(|| successor.lock_state().leases.len() == 2).await;
    changed.run_query("UPDATE a").await;
    other.run_query("UPDATE a").await;
    let pragmas: Vec<_> = (successor.lock_state().requests.iter())
        .map(|it| it.state.pragmas.0)
        .collect();
    assert_eq!(pragmas, [1, 0]);
}

#[tokio::test]
async fn pushed_route_ends_the_wait_for_a_paused_writer() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    start_hanging(&cluster, &mut client, "UPDATE hang").await;
    cluster.catalog.lock().unwrap().is_unavailable = true;
    let _successor = fail_over(&cluster).await;
    let route = cluster.catalog.lock().unwrap().route.clone().unwrap();
    let response =
        cluster.call_gateway_control(GatewayRequest::UpdateRoutes(vec![(DATABASE, route)]));
    assert_eq!(response.await, GatewayResponse::Done);
    assert_eq!(client.read_until('Z').await, "E(08007) Z(I)");
}

#[tokio::test]
async fn cancel_request_needs_the_right_key() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    start_hanging(&cluster, &mut client, "SELECT hang").await;
    let mut wrong_key = client.cancel_key.clone();
    wrong_key[7] ^= 1;
    send_cancel(&cluster, &wrong_key).await;
    assert!(
        tokio::time::timeout(Duration::from_millis(200), client.read_message())
            .await
            .is_err()
    );
    send_cancel(&cluster, &client.cancel_key).await;
    assert_eq!(client.read_until('Z').await, "E(57014) Z(I)");
}

#[tokio::test]
async fn disconnect_during_a_long_statement_releases_the_lease() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    start_hanging(&cluster, &mut client, "SELECT hang").await;
    drop(client);
    wait_until(|| cluster.writer.lock_state().leases.is_empty()).await;
}

#[tokio::test]
async fn controller_lists_and_terminates_sessions() {
    let cluster = Cluster::start().await;
    let (mut pinned, mut other) = (cluster.connect_raw().await, cluster.connect_raw().await);
    pinned
        .run_query("SET application_name = report; CREATE TEMP TABLE t (a)")
        .await;
    let count = cluster.call_gateway_control(GatewayRequest::CountSessions(DATABASE));
    assert_eq!(count.await, GatewayResponse::SessionCount(2));
    let listing = cluster.call_gateway_control(GatewayRequest::ListSessions(DATABASE));
    let GatewayResponse::Sessions(sessions) = listing.await else {
        panic!("the response is not a list");
    };
    assert_eq!(sessions[0].application_name, "report");
    assert_eq!(
        (&sessions[0].pins[..], &sessions[1].pins[..]),
        (&[PinReason::TempObject][..], &[][..])
    );

    let terminate = GatewayRequest::TerminateSession(DATABASE, sessions[0].id);
    assert_eq!(
        cluster.call_gateway_control(terminate.clone()).await,
        GatewayResponse::Done
    );
    assert_eq!(pinned.read_until('Z').await, "E(FATAL 57P01) EOF");
    assert_eq!(
        cluster.call_gateway_control(terminate).await,
        GatewayResponse::UnknownSession
    );
    assert_eq!(other.run_query("UPDATE a").await, "C(UPDATE 1) Z(I)");
    wait_until(|| cluster.writer.lock_state().leases.len() == 1).await;
}

async fn revoke_gateway(cluster: &Cluster) {
    let live_gateways = LiveGateways {
        revision: Revision(11),
        ..LiveGateways::default()
    };
    cluster
        .call_gateway::<ProbeService>(Probe {
            live_gateways,
            ..Probe::default()
        })
        .await;
}

#[tokio::test]
async fn revoked_gateway_refuses_a_waiting_login_with_57p03() {
    let cluster = Cluster::start().await;
    cluster.set_route(None);
    let mut client = RawClient::connect(cluster.address).await;
    let revoke = async {
        wait_until(|| cluster.catalog.lock().unwrap().lookup_count > 0).await;
        revoke_gateway(&cluster).await;
    };
    let (transcript, ()) = tokio::join!(client.log_in(&[("user", "shop")], PASSWORD), revoke);
    assert_eq!(transcript, "R E(FATAL 57P03) EOF");
    assert!(client.error_message.contains("revoked"));
}

#[tokio::test]
async fn login_that_precedes_the_notice_of_a_revocation_waits_for_the_next_incarnation() {
    let cluster = Cluster::start().await;
    cluster.catalog.lock().unwrap().revoked_incarnation = Some(Revision(10));
    let revoke = async {
        wait_until(|| cluster.catalog.lock().unwrap().lookup_count > 0).await;
        revoke_gateway(&cluster).await;
    };
    let (mut client, ()) = tokio::join!(cluster.connect_raw(), revoke);
    assert_eq!(client.run_query("UPDATE a").await, "C(UPDATE 1) Z(I)");
}

#[tokio::test]
async fn revoked_gateway_closes_its_sessions_and_registers_again() {
    let cluster = Cluster::start().await;
    let (mut idle, mut writing) = (cluster.connect_raw().await, cluster.connect_raw().await);
    start_hanging(&cluster, &mut writing, "UPDATE hang").await;
    revoke_gateway(&cluster).await;
    assert_eq!(idle.read_until('Z').await, "E(FATAL 57P02) EOF");
    assert_eq!(writing.read_until('Z').await, "E(08007) Z(I)");
    assert_eq!(writing.read_until('Z').await, "E(FATAL 57P02) EOF");

    let mut client = cluster.connect_raw().await;
    assert_eq!(client.run_query("UPDATE a").await, "C(UPDATE 1) Z(I)");
    assert!(
        cluster
            .writer
            .lock_state()
            .leases
            .keys()
            .any(|session| session.gateway == Revision(20))
    );
}

#[tokio::test]
async fn timeout_in_an_implicit_transaction_waits_for_no_rollback() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client.push_statement("SELECT 1");
    client
        .push_statement("SET statement_timeout = 1")
        .push_statement("SELECT hang");
    let transcript = client.run_sync().await;
    assert!(transcript.ends_with("E(57014) Z(I)"), "{transcript}");
    assert_eq!(
        cluster.writer.take_steps(),
        "Begin Execute | Execute Commit"
    );
}
