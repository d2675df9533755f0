//! Which process a connection is for, and which one has answered.
//!
//! An address does not identify a node: another node may listen there by now, or a process that a
//! newer one with the same id has superseded.

use smol_str::SmolStr;
use tenure_protocol::{NodeId, Peer, Revision, ServiceKind, WriterLocation};

use crate::{CallerId, RpcError};

/// A node's `host:port` and one of its shards. A role with one thread has only shard 0.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Endpoint {
    pub address: SmolStr,
    pub shard: u16,
    /// The only node that may answer.
    pub node: Option<NodeId>,
    /// An older incarnation of the same catalog may not answer.
    pub min_incarnation: Revision,
}

impl Endpoint {
    /// Accepts any node at `address`. Use [`Self::from_peer`] wherever the node's id is known.
    pub fn new(address: impl Into<SmolStr>, shard: u16) -> Self {
        Self {
            address: address.into(),
            shard,
            node: None,
            min_incarnation: Revision::ZERO,
        }
    }

    pub fn from_peer(peer: &Peer, shard: u16) -> Self {
        Self {
            node: Some(peer.id.clone()),
            ..Self::new(peer.address.clone(), shard)
        }
    }

    /// Fails unless `server` is the process that a caller in cluster `cluster_id` means.
    pub fn check_server(
        &self,
        server: ProcessIdentity,
        service: ServiceKind,
        cluster_id: u64,
    ) -> Result<(), RpcError> {
        if (self.node.as_ref()).is_some_and(|node| CallerId::from(node) != server.node) {
            return Err(RpcError::OtherNode);
        }
        // If a new connection still leads to an older process, the probe makes that one register again.
        if service == ServiceKind::Probe {
            return Ok(());
        }
        // A restored catalog must reach the processes of earlier catalogs, to fence them.
        let is_same_catalog = server.cluster_id == cluster_id
            && server.incarnation.get_epoch() == self.min_incarnation.get_epoch();
        let is_registered = server.incarnation != Revision::ZERO;
        match is_same_catalog && is_registered && server.incarnation < self.min_incarnation {
            true => Err(RpcError::SupersededProcess),
            false => Ok(()),
        }
    }
}

impl From<&Peer> for Endpoint {
    fn from(peer: &Peer) -> Self {
        Self::from_peer(peer, 0)
    }
}

impl From<&WriterLocation> for Endpoint {
    fn from(location: &WriterLocation) -> Self {
        Self::from_peer(&location.node, location.shard)
    }
}

/// What a server says about itself in the handshake.
#[derive(Clone, Copy, Debug)]
pub struct ProcessIdentity {
    pub node: CallerId,
    /// 0 until the process has registered, as is `incarnation`.
    pub cluster_id: u64,
    pub incarnation: Revision,
}

impl ProcessIdentity {
    pub(crate) fn encode(self) -> Vec<u8> {
        let numbers = [self.cluster_id, self.incarnation.0].map(u64::to_le_bytes);
        [&self.node.0, numbers.as_flattened()].concat()
    }
}
