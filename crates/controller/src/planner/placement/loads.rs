//! The load of each node, including the placements that the catalog has yet to apply.

use std::collections::BTreeMap;

use tenure_protocol::NodeId;

use super::demands::ThreadDemands;
use crate::catalog::{NodeEntry, Nodes, Placement};

#[derive(Clone, Debug, Default)]
pub(super) struct PendingLoads {
    by_node: BTreeMap<NodeId, i32>,
    by_shard: BTreeMap<(NodeId, u16), i32>,
    pub demands: ThreadDemands,
}

impl PendingLoads {
    pub const fn new() -> Self {
        Self {
            by_node: BTreeMap::new(),
            by_shard: BTreeMap::new(),
            demands: ThreadDemands::new(),
        }
    }

    /// A `delta` of -1 undoes a call with 1.
    pub fn add_placement(&mut self, placement: &Placement, delta: i32) {
        let mut add_load =
            |id: &NodeId, delta| *self.by_node.entry(id.clone()).or_default() += delta;
        for change in placement.acceptors.iter().chain(&placement.page_servers) {
            change.previous.iter().for_each(|id| add_load(id, -delta));
            change.next.iter().for_each(|id| add_load(id, delta));
        }
        if let Some(shard) = &placement.shard {
            add_load(&shard.node, delta);
            *self
                .by_shard
                .entry((shard.node.clone(), shard.shard))
                .or_default() += delta;
        }
    }
}

/// The nodes to choose from.
#[derive(Clone, Copy)]
pub(super) struct Fleet<'a> {
    pub nodes: &'a Nodes,
    pending_loads: &'a PendingLoads,
}

impl<'a> Fleet<'a> {
    pub fn new(nodes: &'a Nodes, pending_loads: &'a PendingLoads) -> Self {
        Self {
            nodes,
            pending_loads,
        }
    }

    pub fn get_demands(self) -> &'a ThreadDemands {
        &self.pending_loads.demands
    }

    pub fn get_load(self, node: &NodeEntry) -> u32 {
        let pending_load = self.pending_loads.by_node.get(node.get_id());
        (node.database_count).saturating_add_signed(pending_load.copied().unwrap_or(0))
    }

    pub fn get_shard_load(self, node: &NodeEntry, shard: u16) -> u32 {
        let pending_load = self
            .pending_loads
            .by_shard
            .get(&(node.get_id().clone(), shard));
        (node.get_shard_load(shard)).saturating_add_signed(pending_load.copied().unwrap_or(0))
    }
}
