//! The network, with the two abstractions that `tenure_rpc` offers: [calls](call) and ordered
//! [streams](stream).
//!
//! A partition blocks one direction between two nodes. As with TCP, blocked messages wait, and
//! arrive late if the partition heals before their connection times out.

mod call;
mod ping;
mod stream;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Weak;
use std::time::Duration;

use tenure_protocol::Peer;
use tenure_protocol::messages::links::NetworkPath;

use crate::runtime::random::{draw_bool, draw_duration, draw_integer};
use crate::runtime::{NodeIndex, Signal};

pub use call::{Call, call_node, call_path};
pub use ping::{PingFailure, ping_on_new_connection, send_ping, start_ping};
pub use stream::{
    Sender, Stream, break_connection, close_session_streams, create_stream, run_keepalive,
};

pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// The shortest that TCP uses. It doubles each time that the same segment is lost.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// More consecutive losses are a cut.
const MAX_RETRANSMISSION_COUNT: u32 = 2;

/// The condition of one direction between two nodes.
#[derive(Clone, Copy, Debug)]
pub struct Slowdown {
    pub delay: Duration,
    pub loss_percent: u64,
}

/// Returns the relay of `path`, if it has one, and then its destination.
fn list_hops(path: &NetworkPath) -> Vec<NodeIndex> {
    let addresses = path.relay.iter().chain([&path.address]);
    addresses
        .map(|address| NodeIndex::find_by_address(address))
        .collect()
}

/// Returns the node at the address of `peer`, unless the handshake finds that it is another.
pub fn find_peer(peer: &Peer) -> Option<NodeIndex> {
    Some(NodeIndex::find_by_address(&peer.address)).filter(|node| node.get_id() == peer.id)
}

#[derive(Default)]
pub struct Network {
    pub latency_us: u64,
    /// The percentage of messages that are delayed by up to seconds.
    pub delay_percent: Cell<u64>,
    /// The percentage of calls whose request is lost, is duplicated, or gets no response.
    pub call_fault_percent: Cell<u64>,
    /// The percentage of messages that are lost, duplicated or reordered on tolerant streams.
    pub stream_fault_percent: Cell<u64>,
    /// The blocked directions, each once for every partition that includes it.
    blocked: RefCell<Vec<(NodeIndex, NodeIndex)>>,
    unblocked: Signal,
    was_blocked: Cell<bool>,
    slowdowns: RefCell<BTreeMap<(NodeIndex, NodeIndex), Option<Slowdown>>>,
    connections: RefCell<Vec<Weak<stream::Connection>>>,
}

impl Network {
    pub fn new(latency_us: u64) -> Self {
        Self {
            latency_us,
            ..Self::default()
        }
    }

    pub fn block(&self, directions: &[(NodeIndex, NodeIndex)]) {
        self.was_blocked.set(true);
        self.blocked.borrow_mut().extend(directions);
    }

    pub fn unblock(&self, directions: &[(NodeIndex, NodeIndex)]) {
        let mut blocked = self.blocked.borrow_mut();
        for direction in directions {
            if let Some(index) = blocked.iter().position(|other| other == direction) {
                blocked.swap_remove(index);
            }
        }
        self.unblocked.notify_all();
    }

    /// Returns whether any link has been blocked or slowed down in this run.
    pub fn was_impaired(&self) -> bool {
        self.was_blocked.get() || !self.slowdowns.borrow().is_empty()
    }

    pub fn is_blocked(&self, from: NodeIndex, to: NodeIndex) -> bool {
        self.blocked.borrow().contains(&(from, to))
    }

    pub fn has_round_trip(&self, first: NodeIndex, second: NodeIndex) -> bool {
        !self.is_blocked(first, second) && !self.is_blocked(second, first)
    }

    pub fn set_slowdown(&self, directions: &[(NodeIndex, NodeIndex)], slowdown: Option<Slowdown>) {
        let entries = directions.iter().map(|direction| (*direction, slowdown));
        self.slowdowns.borrow_mut().extend(entries);
    }

    /// Returns what slowdowns add to one round trip.
    pub fn draw_extra_round_trip(&self, first: NodeIndex, second: NodeIndex) -> Duration {
        self.draw_extra_delay(first, second) + self.draw_extra_delay(second, first)
    }

    fn draw_link_delay(&self, from: NodeIndex, to: NodeIndex) -> Duration {
        self.draw_delay() + self.draw_extra_delay(from, to)
    }

    fn draw_extra_delay(&self, from: NodeIndex, to: NodeIndex) -> Duration {
        let Some(&Some(slowdown)) = self.slowdowns.borrow().get(&(from, to)) else {
            return Duration::ZERO;
        };
        let losses = (0..MAX_RETRANSMISSION_COUNT).take_while(|_| draw_bool(slowdown.loss_percent));
        slowdown.delay + RETRANSMISSION_TIMEOUT * ((1 << losses.count()) - 1)
    }

    pub fn draw_delay(&self) -> Duration {
        if draw_bool(self.delay_percent.get()) {
            draw_duration(1_000, 2_000_000)
        } else {
            Duration::from_micros(draw_integer(self.latency_us / 2..=self.latency_us * 2))
        }
    }
}

/// Doubles a retry delay as `tenure_rpc::Backoff` does.
pub struct Backoff(Duration);

impl Default for Backoff {
    fn default() -> Self {
        Self(Duration::from_millis(5))
    }
}

impl Backoff {
    pub async fn wait(&mut self) {
        let delay = self.0 * draw_integer(50..=100) as u32 / 100;
        self.0 = (self.0 * 2).min(Duration::from_millis(200));
        crate::runtime::sleep(delay).await;
    }
}
