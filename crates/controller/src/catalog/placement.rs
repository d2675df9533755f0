//! Chooses nodes. Each choice is the minimum of a ranking, and ties go to the lowest node id.
//!
//! A full compute node is avoided, and overcommitted if there is no better one: most writers are
//! idle, so their number proves no shortage. Only the autoscaler waits for room.

use tenure_protocol::{NodeId, Role, Size, WriterId, WriterLocation};

use super::{Connectivity, Database, Handoff, HandoffRequester, Instance, NodeEntry, Nodes};

/// Ranks `size` first, then larger sizes from the nearest, then smaller ones.
fn rank_size(node: &NodeEntry, size: Size) -> (bool, u8) {
    let node_size = node.registration.size.unwrap_or(size);
    (node_size < size, (node_size as u8).abs_diff(size as u8))
}

/// The margin keeps creations and deletions from moving databases back and forth.
fn exceeds_load(database_count: u32, other_count: u32) -> bool {
    database_count > other_count + other_count / 4 + 1
}

impl Handoff {
    /// Returns whether a writer on `node` fulfils the request. A writer that must leave accepts any size.
    pub(super) fn accepts_node(&self, node: &NodeEntry) -> bool {
        let id = node.get_id();
        self.from_node.as_ref() != Some(id)
            && self.request.node.as_ref().is_none_or(|target| target == id)
            && (matches!(
                self.request.requester,
                HandoffRequester::Drain | HandoffRequester::LinkFault
            ) || node.registration.size == Some(self.size))
    }

    /// Returns whether the writer may move from a node with `current` to one with `candidate`.
    pub fn accepts_connectivity(&self, candidate: Connectivity, current: Connectivity) -> bool {
        match self.request.requester {
            HandoffRequester::LinkFault => candidate.is_better_than(current),
            _ => candidate.rank() <= current.rank(),
        }
    }
}

impl Nodes {
    /// Chooses the node for a wake or failover. Any node that is up is better than none.
    pub(super) fn choose_writer_node(
        &self,
        database: &Database,
        avoided_node: Option<&NodeId>,
    ) -> Option<&NodeEntry> {
        let (size, handoff) = (database.size, database.get_active_handoff());
        self.iter_role(Role::Compute)
            .filter(|node| node.is_up())
            .min_by_key(|node| {
                let connectivity = self.get_connectivity(&node.link_faults, database);
                (
                    connectivity.count_cuts(),
                    node.is_draining,
                    connectivity.rank(),
                    handoff.is_some_and(|handoff| !handoff.accepts_node(node)),
                    !node.has_room_for(size),
                    rank_size(node, size),
                    connectivity.sort_grades(),
                    connectivity.controllers,
                    avoided_node == Some(node.get_id()),
                    node.get_utilization(),
                )
            })
    }

    pub(super) fn choose_candidate_node(
        &self,
        database: &Database,
        handoff: &Handoff,
        writer_node: &NodeId,
    ) -> Option<&NodeEntry> {
        let get_connectivity =
            |node: &NodeEntry| self.get_connectivity(&node.link_faults, database);
        let current = get_connectivity(&self[writer_node]);
        self.iter_role(Role::Compute)
            .filter(|node| node.is_eligible() && node.get_id() != writer_node)
            .filter(|node| handoff.accepts_node(node))
            .filter(|node| handoff.accepts_connectivity(get_connectivity(node), current))
            .filter(|node| match handoff.request.requester {
                HandoffRequester::Operator | HandoffRequester::Drain => true,
                HandoffRequester::Autoscaler => node.has_writer_capacity(),
                HandoffRequester::LinkFault => {
                    node.has_writer_capacity() || current.count_cuts() > 0
                }
            })
            .min_by_key(|node| {
                (
                    get_connectivity(node).rank(),
                    self[writer_node].get_link_fault(node.get_id()),
                    handoff.to_nodes.contains(node.get_id()),
                    !node.has_room_for(handoff.size),
                    rank_size(node, handoff.size),
                    get_connectivity(node).sort_grades(),
                    node.get_utilization(),
                )
            })
    }

    /// Chooses an acceptor or page server to join `replicas`, outside their failure domains if
    /// possible. It is ineligible only if every other one is.
    pub(super) fn choose_replica_node(
        &self,
        role: Role,
        replicas: &[NodeId],
        excluded: &[NodeId],
    ) -> Option<&NodeEntry> {
        let count_domain_peers = |node: &NodeEntry| {
            let domain = &node.registration.failure_domain;
            let is_in_domain = |id: &&NodeId| &self[id].registration.failure_domain == domain;
            match domain {
                Some(_) => replicas.iter().filter(is_in_domain).count(),
                None => 0,
            }
        };
        self.iter_role(role)
            .filter(|node| !replicas.contains(node.get_id()) && !excluded.contains(node.get_id()))
            .min_by_key(|node| {
                (
                    node.health,
                    node.is_draining,
                    node.is_disk_full,
                    count_domain_peers(node),
                    node.database_count,
                )
            })
    }
}

impl Nodes {
    /// Returns whether [`Self::plan_rebalancing`] can move any database.
    pub fn are_page_servers_unbalanced(&self) -> bool {
        let page_servers = self
            .iter_role(Role::PageServer)
            .filter(|node| node.is_eligible());
        let counts: Vec<_> = page_servers.map(|node| node.database_count).collect();
        let extremes = counts.iter().max().zip(counts.iter().min());
        extremes.is_some_and(|(max_count, min_count)| exceeds_load(*max_count, *min_count))
    }

    /// Returns the index of a page server of `database` that has over a quarter more databases than
    /// a spare one, such as one that has just joined, with that spare.
    pub fn plan_rebalancing(&self, database: &Database) -> Option<(usize, &NodeId)> {
        let current = &database.page_servers;
        let node_count = self
            .iter_role(Role::PageServer)
            .filter(|node| node.is_eligible())
            .count();
        // Only a fair share of the databases may move, or the awake ones, planned first, all would.
        let hash = database.id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        if node_count <= current.len()
            || hash as usize % node_count >= current.len()
            || !current.iter().all(|id| self[id].is_up())
        {
            return None;
        }
        let index = (0..current.len()).max_by_key(|index| self[&current[*index]].database_count)?;
        let mut remaining = current.clone();
        let replaced = &self[&remaining.remove(index)];
        let spare = self.choose_replica_node(Role::PageServer, &remaining, current)?;
        let shares_domain = |node: &NodeEntry| {
            let domain = &node.registration.failure_domain;
            let is_in_domain = |id: &NodeId| &self[id].registration.failure_domain == domain;
            domain.is_some() && remaining.iter().any(is_in_domain)
        };
        let is_worthwhile = spare.is_eligible()
            && shares_domain(spare) <= shares_domain(replaced)
            && exceeds_load(replaced.database_count, spare.database_count);
        is_worthwhile.then(|| (index, spare.get_id()))
    }
}

impl NodeEntry {
    pub fn get_max_writer_count(&self) -> u32 {
        (self.registration.max_writer_count).map_or(u32::MAX, u32::from)
    }

    pub fn has_writer_capacity(&self) -> bool {
        self.database_count < self.get_max_writer_count()
    }

    /// A full node of the right size is better than a smaller one, whose cache may not suffice.
    fn has_room_for(&self, size: Size) -> bool {
        self.has_writer_capacity() && self.registration.size >= Some(size)
    }

    /// Returns the fraction of the capacity that is in use, with 32 fractional bits.
    fn get_utilization(&self) -> u64 {
        (u64::from(self.database_count) << 32) / u64::from(self.get_max_writer_count())
    }

    /// Places writer `id` on this compute node's least loaded shard.
    pub(super) fn place_instance(&self, id: WriterId) -> Instance {
        let shard = (0..self.registration.shard_count)
            .min_by_key(|shard| self.shard_loads.get(shard).copied().unwrap_or(0))
            .unwrap_or(0);
        Instance {
            location: WriterLocation {
                id,
                node: self.get_peer(),
                shard,
            },
            node_incarnation: self.incarnation,
            is_marked_lost: false,
        }
    }
}
