//! The nodes as probes describe them, indexed so that the cost of a probe does not depend on their count.

use std::collections::BTreeMap;

use tenure_protocol::messages::links::PeerDirectory;
use tenure_protocol::{NodeId, Peer, Revision, Role};

use crate::catalog::{Catalog, Health, NodeEntry};

/// A node that can call at most this many nodes pings all of them.
const MAX_UNSAMPLED_COUNT: usize = 16;
/// Otherwise it pings this many of each role, beside those that it uses.
const SAMPLE_SIZE: usize = 3;

/// A node, its incarnation, its health, and whether it is draining.
type NodeSummary = (Peer, Revision, Health, bool);

fn summarize_node(node: &NodeEntry) -> NodeSummary {
    (
        node.get_peer(),
        node.incarnation,
        node.health,
        node.is_draining,
    )
}

#[derive(Clone, Debug, Default)]
pub(super) struct Topology {
    /// The revision at which this leader first saw `entries`.
    revision: Revision,
    entries: Vec<NodeSummary>,
    /// The nodes that are up. Consecutive ones are in different zones, as far as possible.
    rings: BTreeMap<Role, Vec<Peer>>,
    /// The index of each node in its ring.
    indexes: BTreeMap<NodeId, usize>,
}

impl Topology {
    pub fn update_from(&mut self, catalog: &Catalog) {
        if catalog
            .get_nodes()
            .iter()
            .map(summarize_node)
            .eq(self.entries.iter().cloned())
        {
            return;
        }
        self.revision = catalog.get_revision();
        self.entries = catalog.get_nodes().iter().map(summarize_node).collect();
        let mut zone_counts = BTreeMap::new();
        let mut ranked = Vec::new();
        for node in catalog.get_nodes().iter().filter(|node| node.is_up()) {
            let zone = &node.registration.failure_domain;
            let count: &mut usize = zone_counts
                .entry((node.registration.role, zone))
                .or_default();
            *count += 1;
            ranked.push(((*count, zone), node));
        }
        ranked.sort_by_key(|(rank, _)| *rank);
        (self.rings, self.indexes) = Default::default();
        for (_, node) in ranked {
            let ring = self.rings.entry(node.registration.role).or_default();
            self.indexes.insert(node.get_id().clone(), ring.len());
            ring.push(node.get_peer());
        }
    }

    pub fn get_revision(&self) -> Revision {
        self.revision
    }

    pub fn get_ring(&self, role: Role) -> &[Peer] {
        self.rings.get(&role).map_or(&[], Vec::as_slice)
    }

    /// Omits the controllers, to which every node has a fixed number of links.
    pub fn iter_callee_rings(&self, caller: Role) -> impl Iterator<Item = (Role, &[Peer])> {
        (self.rings.iter())
            .filter(move |(role, _)| **role != Role::Controller && caller.calls(**role))
            .map(|(role, ring)| (*role, &ring[..]))
    }

    pub fn build_directory(&self, caller: Role) -> PeerDirectory {
        // Only the leader sends requests, and its probes measure those links.
        let rings = self
            .iter_callee_rings(caller)
            .filter(|_| caller != Role::Controller);
        let peers = rings.flat_map(|(_, ring)| ring);
        PeerDirectory {
            revision: self.revision,
            peers: peers.cloned().collect(),
        }
    }

    /// Returns the nodes of `ring` that `caller` pings even if it does not use them. The samples of one
    /// role's nodes follow each other around the ring.
    pub fn iter_sample<'a>(
        &self,
        caller: &NodeEntry,
        ring: &'a [Peer],
    ) -> impl Iterator<Item = &'a Peer> {
        let rings = self.iter_callee_rings(caller.registration.role);
        let callee_count: usize = rings.map(|(_, ring)| ring.len()).sum();
        let size = match callee_count > MAX_UNSAMPLED_COUNT {
            true => SAMPLE_SIZE.min(ring.len()),
            false => ring.len(),
        };
        let start = self.indexes.get(caller.get_id()).unwrap_or(&0) * size;
        (start..start + size).map(|index| &ring[index % ring.len()])
    }
}
