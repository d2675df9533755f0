//! The rules that acceptors and page servers share.

use tenure_protocol::{NodeId, Role};

use super::loads::Fleet;
use crate::catalog::{NodeEntry, ReplicaChange};
use crate::planner::zones::count_in_zone;

pub(super) fn has_node(replicas: &[&NodeEntry], node: &NodeEntry) -> bool {
    replicas.iter().any(|it| it.get_id() == node.get_id())
}

pub(super) fn build_change(previous: &[NodeId], next: &[&NodeEntry]) -> ReplicaChange {
    ReplicaChange {
        previous: previous.to_vec(),
        next: next.iter().map(|node| node.get_id().clone()).collect(),
    }
}

impl<'a> Fleet<'a> {
    /// Chooses a node to join `replicas`. It is ineligible only if every allowed one is.
    pub(super) fn choose_replica(
        self,
        role: Role,
        replicas: &[&NodeEntry],
        is_allowed: impl Fn(&NodeEntry) -> bool,
    ) -> Option<&'a NodeEntry> {
        (self.nodes.iter_role(role))
            .filter(|node| !has_node(replicas, node) && is_allowed(node))
            .min_by_key(|node| {
                let state = (node.health, node.is_draining, node.is_disk_full);
                (state, count_in_zone(replicas, node), self.get_load(node))
            })
    }

    /// Replaces members of the zone that has the most `replicas`, while a spare's zone has at least two fewer.
    pub(super) fn spread_replicas(self, role: Role, replicas: &mut [&'a NodeEntry]) {
        while let Some((index, spare)) = self.find_spreading_move(role, replicas) {
            replicas[index] = spare;
        }
    }

    fn find_spreading_move(
        self,
        role: Role,
        replicas: &[&NodeEntry],
    ) -> Option<(usize, &'a NodeEntry)> {
        let rank_member = |node| {
            (
                count_in_zone(replicas, node),
                node.health,
                !node.is_eligible(),
                self.get_load(node),
            )
        };
        let index = (0..replicas.len()).max_by_key(|index| rank_member(replicas[*index]))?;
        let max_count = count_in_zone(replicas, replicas[index]);
        let is_allowed =
            |node: &NodeEntry| node.is_eligible() && count_in_zone(replicas, node) + 1 < max_count;
        Some((index, self.choose_replica(role, replicas, is_allowed)?))
    }
}
