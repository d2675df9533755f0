//! Probes and pings. One on an unimpaired path takes no time and sends no message, since they would
//! otherwise be most of a run's events.

use std::time::Duration;

use tenure_node::links::PING_TIMEOUT;
use tenure_protocol::messages::links::NetworkPath;

use super::list_hops;
use crate::cluster::get_cluster;
use crate::runtime::{
    NodeIndex, ProcessState, get_current_node, get_time, run_with_timeout, sleep, spawn,
};

const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PingFailure {
    Refused,
    Silent,
}

/// The time of the round trip.
type PingResult = Result<Duration, PingFailure>;

/// Pings `path` from the current node, and calls `finish` now or later.
pub fn start_ping(path: &NetworkPath, finish: impl FnOnce(PingResult) + 'static) {
    let hops = list_hops(path);
    match draw_round_trip(&hops) {
        result @ (Ok(Duration::ZERO) | Err(PingFailure::Refused)) => finish(result),
        attempt => spawn(async move { finish(complete_ping(&hops, attempt).await) }),
    }
}

pub async fn send_ping(path: NetworkPath) -> PingResult {
    let hops = list_hops(&path);
    complete_ping(&hops, draw_round_trip(&hops)).await
}

/// Returns whether the ping was answered, after the handshakes of TCP and `tenure_rpc`.
pub async fn ping_on_new_connection(path: NetworkPath) -> bool {
    const ROUND_TRIP_COUNT: usize = 3;
    let exchange = async {
        for _ in 0..ROUND_TRIP_COUNT {
            send_ping(path.clone()).await.ok()?;
        }
        Some(())
    };
    run_with_timeout(PING_TIMEOUT, exchange).await == Some(Some(()))
}

async fn complete_ping(hops: &[NodeIndex], mut attempt: PingResult) -> PingResult {
    let sent_at = get_time();
    let powered_off = Vec::from_iter(hops.iter().filter(|node| !node.has_process()));
    while attempt == Err(PingFailure::Silent) && get_time() < sent_at + PING_TIMEOUT {
        sleep(RETRANSMISSION_INTERVAL).await;
        // A machine that has restarted resets the connection.
        if powered_off.iter().any(|node| node.has_process()) {
            break;
        }
        attempt = draw_round_trip(hops);
    }
    sleep(attempt?).await;
    Ok(get_time() - sent_at)
}

fn draw_round_trip(hops: &[NodeIndex]) -> PingResult {
    let network = &get_cluster().network;
    let (mut from, mut round_trip) = (get_current_node(), Duration::ZERO);
    for &to in hops {
        let is_last = hops.last() == Some(&to);
        match to.get_state() {
            _ if !network.has_round_trip(from, to) => return Err(PingFailure::Silent),
            ProcessState::Running => round_trip += network.draw_extra_round_trip(from, to),
            ProcessState::Exited if is_last => return Err(PingFailure::Refused),
            _ => return Err(PingFailure::Silent),
        }
        from = to;
    }
    Ok(round_trip)
}
