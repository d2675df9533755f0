//! The controller's leader probes every node, through another controller if it must.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::links::{LinkPlan, LinkStatus, PeerDirectory};
use crate::service::define_service;
use crate::{Build, NodeId, Revision};

define_service! {
    ProbeService: Probe, Probe => ProbeResponse
}

define_service! {
    /// Passes on the operator's word that the named node's disk is current.
    TrustDiskService: TrustDisk, NodeId => TrustDiskResponse
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TrustDiskResponse {
    Trusted,
    NotWaiting,
    OtherNode,
}

/// The gateway incarnations that were registered and not revoked at `revision`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LiveGateways {
    pub revision: Revision,
    pub incarnations: Vec<Revision>,
    /// Where their nodes listen.
    pub addresses: Vec<String>,
}

impl LiveGateways {
    /// Returns whether the sessions and leases of gateway incarnation `gateway` have ended.
    pub fn is_revoked(&self, gateway: Revision) -> bool {
        gateway <= self.revision && !self.incarnations.contains(&gateway)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    /// It is empty, with revision 0, if the recipient has reported the current `directory_revision`.
    pub live_gateways: LiveGateways,
    /// The node that the catalog has at the probed address, and its incarnation.
    pub recipient: Option<(NodeId, Revision)>,
    /// Whether the recipient was draining at `live_gateways.revision`.
    pub is_draining: bool,
    /// `None` from a leader that may have been replaced.
    pub link_plan: Option<LinkPlan>,
    /// `None` if the recipient has the current one.
    pub directory: Option<PeerDirectory>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeLoad {
    Gateway {
        session_count: u32,
        /// False once a drain refuses new sessions.
        is_accepting: bool,
    },
    PageServer {
        /// The number of further reads that it could serve without a long queue.
        spare_read_count: u32,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeResponse {
    /// `None` until the process has registered, and while its disk hangs.
    pub incarnation: Option<Revision>,
    /// True while an acceptor has a log that does not count toward a majority yet.
    pub is_recovering: bool,
    pub load: Option<NodeLoad>,
    /// For the operator: what the node is waiting for.
    pub notices: Vec<String>,
    pub abnormal_links: Vec<(NodeId, LinkStatus)>,
    /// How late the answering thread's timers have recently fired.
    pub scheduling_delay: Duration,
    /// A gateway can replace its process without registering again.
    pub build: Build,
    pub is_disk_full: bool,
    /// The revision for which the node has both the directory and the live gateways.
    pub directory_revision: Revision,
}
