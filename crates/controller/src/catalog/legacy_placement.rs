//! The placement rules of cluster versions below 5, whose commands choose their own nodes.
//!
//! Never change them: a restart applies those commands again, and so does a controller of the
//! previous release. They can put a majority of a log in one zone. The current rules are in
//! `planner::placement`.

use tenure_protocol::{NodeId, Role, Size};

use super::editor::EditResult;
use super::{CatalogError, ComputeShard, Database, Handoff, HandoffRequester, NodeEntry, Nodes};

const PAGE_SERVER_COUNT: usize = 2;

/// The margin keeps creations and deletions from moving databases back and forth.
fn exceeds_load(database_count: u32, other_count: u32) -> bool {
    database_count > other_count + other_count / 4 + 1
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
                let connectivity = self.get_commit_connectivity(&node.link_faults, database);
                (
                    connectivity.count_cuts(),
                    node.is_draining,
                    connectivity.rank(),
                    handoff.is_some_and(|handoff| !handoff.accepts_node(node)),
                    !node.has_capacity_for(size),
                    node.rank_size(size),
                    connectivity.sort_grades(),
                    connectivity.controllers,
                    avoided_node == Some(node.get_id()),
                    node.compute_utilization(node.database_count),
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
            |node: &NodeEntry| self.get_commit_connectivity(&node.link_faults, database);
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
                    !node.has_capacity_for(handoff.size),
                    node.rank_size(handoff.size),
                    get_connectivity(node).sort_grades(),
                    node.compute_utilization(node.database_count),
                )
            })
    }

    /// Chooses an acceptor or page server to join `replicas`, outside their failure domains if
    /// possible. It is ineligible only if every other one is.
    fn choose_replica_node(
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

    /// Returns the acceptors and the page servers of a new database.
    pub(super) fn choose_replicas(
        &self,
        acceptor_count: usize,
    ) -> EditResult<(Vec<NodeId>, Vec<NodeId>)> {
        let choose_replicas = |role, required_count, max_count| {
            let mut replicas = Vec::new();
            while replicas.len() < max_count
                && let Some(node) = self.choose_replica_node(role, &replicas, &[])
                && (replicas.len() < required_count || !node.is_draining)
            {
                replicas.push(node.get_id().clone());
            }
            match replicas.len() {
                actual_count if actual_count < required_count => Err(CatalogError::TooFewNodes {
                    role,
                    required_count,
                    actual_count,
                }),
                _ => Ok(replicas),
            }
        };
        let acceptors = choose_replicas(Role::Acceptor, acceptor_count, acceptor_count)?;
        let mut page_servers = choose_replicas(Role::PageServer, 1, PAGE_SERVER_COUNT)?;
        // The first page server uploads and serves reads, so equally loaded ones take turns.
        let rotation = self[&page_servers[0]].database_count as usize % page_servers.len();
        page_servers.rotate_left(rotation);
        page_servers.sort_by_key(|id| !self[id].is_up());
        Ok((acceptors, page_servers))
    }

    pub(super) fn choose_restored_acceptors(
        &self,
        mut holders: Vec<NodeId>,
        acceptor_count: usize,
    ) -> Vec<NodeId> {
        holders.truncate(acceptor_count);
        while holders.len() < acceptor_count
            && let Some(node) = self.choose_replica_node(Role::Acceptor, &holders, &[])
        {
            holders.push(node.get_id().clone());
        }
        holders
    }

    /// Replaces the least healthy of `acceptors` that needs it, and returns whether it did.
    pub(super) fn replace_one_acceptor(&self, acceptors: &mut Vec<NodeId>) -> bool {
        let Some(index) = (0..acceptors.len())
            .filter(|index| self[&acceptors[*index]].needs_replacement())
            .max_by_key(|index| self[&acceptors[*index]].health)
        else {
            return false;
        };
        let replaced = acceptors.remove(index);
        let spare = self
            .choose_replica_node(Role::Acceptor, acceptors, std::slice::from_ref(&replaced))
            .filter(|node| node.is_eligible());
        acceptors.insert(index, spare.map_or(replaced, |node| node.get_id().clone()));
        spare.is_some()
    }

    pub(super) fn choose_next_acceptors(&self, database: &Database) -> Vec<NodeId> {
        let mut next_acceptors = database.get_target_acceptors().to_vec();
        let is_failed_joiner =
            |id: &NodeId| !database.acceptors.contains(id) && self[id].needs_replacement();
        if next_acceptors.iter().any(is_failed_joiner) {
            next_acceptors.clone_from(&database.acceptors);
        }
        if next_acceptors == database.acceptors {
            while self.replace_one_acceptor(&mut next_acceptors) {}
        }
        next_acceptors
    }

    /// Returns `None` if the page servers stay.
    pub(super) fn choose_page_servers(&self, database: &Database) -> Option<Vec<NodeId>> {
        let current = database.page_servers.clone();
        let is_awake = database.get_assignment().is_some();
        let is_urgent = is_awake && !current.iter().any(|id| self[id].is_up());
        let (mut chosen, mut replaced): (Vec<_>, Vec<_>) = current
            .iter()
            .cloned()
            .partition(|id| !is_urgent && !self[id].needs_replacement());
        while chosen.len() < PAGE_SERVER_COUNT
            && let Some(spare) = self.choose_replica_node(Role::PageServer, &chosen, &current)
            && spare.is_eligible()
        {
            chosen.push(spare.get_id().clone());
        }
        // Without a spare, a failed page server stays because it may return, and a draining one
        // stays only if no other is up.
        let has_live_server = chosen.iter().any(|id| self[id].is_up());
        replaced.retain(|id| {
            let is_kept =
                chosen.len() < PAGE_SERVER_COUNT && !(self[id].is_draining && has_live_server);
            if is_kept {
                chosen.push(id.clone());
            }
            !is_kept
        });
        if replaced.is_empty() && chosen.len() == current.len() {
            let (index, spare) = self.plan_rebalancing(database)?;
            chosen = current;
            replaced.push(std::mem::replace(&mut chosen[index], spare.clone()));
        }
        Some(chosen)
    }

    /// Returns the index of a page server of `database` that has over a quarter more databases than
    /// a spare one, such as one that has just joined, with that spare.
    fn plan_rebalancing(&self, database: &Database) -> Option<(usize, &NodeId)> {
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
    fn has_capacity_for(&self, size: Size) -> bool {
        self.has_writer_capacity() && self.registration.size >= Some(size)
    }

    pub(super) fn choose_shard(&self) -> ComputeShard {
        let shard = (0..self.registration.shard_count)
            .min_by_key(|shard| self.get_shard_load(*shard))
            .unwrap_or(0);
        let node = self.get_id().clone();
        ComputeShard { node, shard }
    }
}
