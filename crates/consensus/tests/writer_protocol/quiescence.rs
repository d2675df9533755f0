//! A candidate waits until the upgraded gateways have no transaction.

use std::time::Duration;

use tenure_consensus::writer::{Action, LinkId, Writer};
use tenure_protocol::messages::session::{GatewayMessage, Notice, WriterMessage};

use crate::host::*;

fn send_watch(candidate: &mut Writer, link: u64) {
    candidate.handle_gateway_message(LinkId(link), GatewayMessage::Watch, Duration::ZERO);
    candidate.handle_upgraded_watch(LinkId(link));
}

/// Link 1 is of an upgraded gateway, and link 9 of one that runs the last release.
fn start_candidate() -> Writer {
    let mut cluster = Cluster::start();
    cluster.start_candidate(None);
    let mut candidate = cluster.hosts.remove(NEW).writer;
    send_watch(&mut candidate, 1);
    candidate.handle_gateway_message(LinkId(9), GatewayMessage::Watch, Duration::ZERO);
    assert_eq!(poll_at(&mut candidate, 0), (false, vec![]));
    assert_eq!(poll_at(&mut candidate, 100), (false, vec![1]));
    candidate
}

/// Returns the result of the poll, and the links that have been asked to hold since the last one.
fn poll_at(candidate: &mut Writer, time_ms: u64) -> (bool, Vec<u64>) {
    let is_quiescent = candidate.poll_quiescence(Duration::from_millis(time_ms));
    let links = std::iter::from_fn(|| candidate.poll_action()).map(|action| match action {
        Action::SendToGateway(link, WriterMessage::Notice(Notice::Frozen)) => link.0,
        _ => panic!("unexpected action {action:?}"),
    });
    (is_quiescent, links.collect())
}

#[test]
fn candidate_waits_for_each_connected_upgraded_gateway() {
    let mut candidate = start_candidate();
    for link in [2, 3, 1] {
        send_watch(&mut candidate, link);
    }
    assert_eq!(poll_at(&mut candidate, 200), (false, vec![2, 3]));
    send_watch(&mut candidate, 2);
    assert_eq!(poll_at(&mut candidate, 300), (false, vec![]));
    candidate.handle_link_closed(LinkId(3), Duration::from_millis(300));
    assert_eq!(poll_at(&mut candidate, 400), (true, vec![]));
}

#[test]
fn report_after_the_hold_causes_another_round() {
    let mut candidate = start_candidate();
    assert_eq!(poll_at(&mut candidate, 60_000), (false, vec![]));
    send_watch(&mut candidate, 1);
    assert_eq!(poll_at(&mut candidate, 60_005), (false, vec![1]));
    send_watch(&mut candidate, 1);
    assert_eq!(poll_at(&mut candidate, 60_010), (true, vec![]));
}
