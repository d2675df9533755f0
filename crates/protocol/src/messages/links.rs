//! Each node pings the nodes that it sends requests to. The leader's [probes](super::probe) add a few
//! others, and collect what it has seen.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::service::define_service;
use crate::{Peer, Revision};

define_service! {
    /// The response says how late the answering thread's timers have recently fired.
    PingService: Ping, () => Duration
}

define_service! {
    /// Asks a node to ping these peers now. The response has the network's share of each round trip,
    /// or `None` for a peer that did not answer within [`LINK_CHECK_TIMEOUT`].
    LinkCheckService: LinkCheck, Vec<Peer> => Vec<Option<Duration>>
}

pub const LINK_CHECK_TIMEOUT: Duration = Duration::from_millis(200);
/// The [`LinkStatus::silence`] at which a link that was cut still counts as cut.
pub const CONTINUED_CUT_SILENCE: Duration = Duration::from_millis(700);
/// The [`LinkStatus::slow_time`] at which a link counts as slow.
pub const SLOW_TIME: Duration = Duration::from_secs(3);
/// The [`LinkStatus::stall_count`] at which a link counts as lossy.
pub const LOSSY_STALL_COUNT: u32 = 4;

/// The way to a node's address.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NetworkPath {
    pub address: SmolStr,
    /// The address of a node that passes the connection on.
    pub relay: Option<SmolStr>,
}

impl NetworkPath {
    /// Returns the one of `relayed_paths` that leads to `address`, or else the direct path.
    pub fn choose(relayed_paths: &[Self], address: &SmolStr) -> Self {
        let relayed = relayed_paths.iter().find(|path| path.address == *address);
        relayed.cloned().unwrap_or_else(|| address.clone().into())
    }
}

impl From<SmolStr> for NetworkPath {
    fn from(address: SmolStr) -> Self {
        let relay = None;
        Self { address, relay }
    }
}

/// The nodes that are up and that the recipient may send requests to, except the controllers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerDirectory {
    pub revision: Revision,
    pub peers: Vec<Peer>,
}

/// What the leader tells one node about its links.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkPlan {
    /// The nodes to ping even if they are not in use, except the leader.
    pub peers: Vec<Peer>,
    pub leader: Option<Peer>,
    /// The controllers that can relay calls to the leader.
    pub followers: Vec<Peer>,
    /// The paths to use instead of a faulty link.
    pub relayed_paths: Vec<NetworkPath>,
    /// Session connections with these nodes must close, so that their transactions release their
    /// locks and their requests fail before the connection times out.
    pub cut_off_peers: Vec<Peer>,
}

impl LinkPlan {
    pub fn get_path(&self, address: &SmolStr) -> NetworkPath {
        NetworkPath::choose(&self.relayed_paths, address)
    }
}

/// The peer of a page server's link to the object store.
pub const OBJECT_STORE_PEER: &str = "the object store";

/// What is abnormal about a link. The default describes a healthy one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkStatus {
    /// How long the node has run since it sent its oldest unanswered ping.
    pub silence: Duration,
    /// How long every round trip has been slow.
    pub slow_time: Duration,
    /// The shortest of the last few slow round trips.
    pub round_trip: Duration,
    /// The recent round trips that took as long as a retransmission, each after a fast one.
    pub stall_count: u32,
}

impl LinkStatus {
    /// Returns whether the link is halfway to counting as slow or lossy.
    pub fn is_degraded(&self) -> bool {
        self.slow_time >= SLOW_TIME / 2 || self.stall_count >= LOSSY_STALL_COUNT / 2
    }
}
