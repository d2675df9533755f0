//! Gives an acceptor or page server with few databases, such as a new one, a share of the others'.

use tenure_protocol::Role;

use super::loads::{Fleet, PendingLoads};
use super::replicas::{build_change, has_node};
use crate::catalog::{Database, NodeEntry, Nodes, ReplicaChange};
use crate::planner::zones::{count_in_zone, is_same_zone, resolve_entries};

/// A log's move takes two elections, so a small difference is not worth it.
const MIN_LOG_COUNT_GAP: u32 = 32;

/// The nodes of one role that have clearly fewer databases than another.
pub struct UnderloadedNodes<'a> {
    fleet: Fleet<'a>,
    role: Role,
    /// The least loaded first.
    targets: Vec<Target<'a>>,
}

struct Target<'a> {
    node: &'a NodeEntry,
    /// It takes databases only from nodes that have more than this many.
    min_source_load: u32,
    has_compute_in_zone: bool,
}

impl<'a> UnderloadedNodes<'a> {
    pub fn find_for_storage_roles(nodes: &'a Nodes) -> [Self; 2] {
        static NO_PENDING_LOADS: PendingLoads = PendingLoads::new();
        let fleet = Fleet::new(nodes, &NO_PENDING_LOADS);
        [Role::Acceptor, Role::PageServer].map(|role| Self::find_for_role(fleet, role))
    }

    pub(super) fn find_for_role(fleet: Fleet<'a>, role: Role) -> Self {
        let iter_eligible = || fleet.nodes.iter_role(role).filter(|it| it.is_eligible());
        let max_load = iter_eligible().map(|node| fleet.get_load(node)).max();
        let build_target = |node: &'a NodeEntry| {
            let load = fleet.get_load(node);
            // The margin keeps creations and deletions from moving databases back and forth.
            let min_source_load = match role {
                Role::Acceptor => load + load / 4 + MIN_LOG_COUNT_GAP,
                _ => load + load / 4 + 1,
            };
            let mut compute_nodes = fleet.nodes.iter_role(Role::Compute);
            (Some(min_source_load) < max_load && node.link_faults.is_empty()).then(|| Target {
                node,
                min_source_load,
                has_compute_in_zone: compute_nodes.any(|it| is_same_zone(node, it)),
            })
        };
        let mut targets = Vec::from_iter(iter_eligible().filter_map(build_target));
        targets.sort_by_key(|target| target.min_source_load);
        Self {
            fleet,
            role,
            targets,
        }
    }

    /// Replaces one replica of `database`, unless it is degraded or moving already.
    pub fn find_change(&self, database: &Database) -> Option<ReplicaChange> {
        if self.targets.is_empty() || database.next_acceptors.is_some() {
            return None;
        }
        let ids = match self.role {
            Role::Acceptor => &database.acceptors,
            _ => &database.page_servers,
        };
        let mut replicas = resolve_entries(self.fleet.nodes, ids);
        if !replicas.iter().all(|node| node.is_up()) {
            return None;
        }
        let find_move = |(index, source): (usize, &&NodeEntry)| {
            let load = self.fleet.get_load(source);
            let mut targets = self.targets.iter().filter(|it| it.min_source_load < load);
            let target = targets.find(|target| {
                let may_change_zone = || {
                    count_in_zone(&replicas, target.node) < count_in_zone(&replicas, source)
                        && !self.is_local_reader(database, source, target)
                };
                !has_node(&replicas, target.node)
                    && (is_same_zone(source, target.node) || may_change_zone())
            })?;
            Some((load, index, target.node))
        };
        let moves = replicas.iter().enumerate().filter_map(find_move);
        let (_, index, target) = moves.max_by_key(|(load, ..)| *load)?;
        replicas[index] = target;
        Some(build_change(ids, &replicas))
    }

    /// Returns whether `source` is the page server that keeps the reads of `database` in one zone. A
    /// stopped database's is assumed to be, if the zone of `target` gets its reads from its own writers.
    fn is_local_reader(&self, database: &Database, source: &NodeEntry, target: &Target) -> bool {
        match database.get_assignment().zip(database.uploader.as_ref()) {
            Some((assignment, uploader)) => {
                let writer_node = &self.fleet.nodes[&assignment.writer.location.node.id];
                uploader.node == *source.get_id() && is_same_zone(source, writer_node)
            }
            None => {
                target.has_compute_in_zone && database.page_servers.first() == Some(source.get_id())
            }
        }
    }
}
