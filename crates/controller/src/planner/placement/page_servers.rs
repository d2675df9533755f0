//! Chooses the page servers of a database. They hold only a cache, so two in one zone are better than one.

use tenure_protocol::{Lsn, Role};

use super::loads::{Fleet, PendingLoads};
use super::replicas::build_change;
use crate::catalog::{CatalogError, Database, NodeEntry, Nodes, ReplicaChange};
use crate::planner::zones::{count_in_zone, resolve_entries};

/// A database has this many page servers if the cluster does.
const PAGE_SERVER_COUNT: usize = 2;

/// The margin keeps creations and deletions from moving databases back and forth.
fn exceeds_load(load: u32, other_load: u32) -> bool {
    load > other_load + other_load / 4 + 1
}

fn iter_eligible(nodes: &Nodes) -> impl Iterator<Item = &NodeEntry> {
    (nodes.iter_role(Role::PageServer)).filter(|node| node.is_eligible())
}

/// Returns whether [`needs_rebalancing`] can hold for any database.
pub fn are_page_servers_unbalanced(nodes: &Nodes) -> bool {
    let iter_loads = || iter_eligible(nodes).map(|node| node.database_count);
    let extremes = iter_loads().max().zip(iter_loads().min());
    extremes.is_some_and(|(max_load, min_load)| exceeds_load(max_load, min_load))
}

pub fn needs_rebalancing(nodes: &Nodes, database: &Database) -> bool {
    let pending_loads = PendingLoads::default();
    Fleet::new(nodes, &pending_loads)
        .rebalance_page_servers(database)
        .is_some()
}

impl<'a> Fleet<'a> {
    pub(super) fn choose_new_page_servers(self) -> Result<ReplicaChange, CatalogError> {
        let role = Role::PageServer;
        let first = self.choose_replica(role, &[], |_| true);
        let first = first.ok_or(CatalogError::TooFewNodes {
            role,
            required_count: 1,
            actual_count: 0,
        })?;
        let mut chosen = vec![first];
        self.add_page_servers(&mut chosen, |node| !node.is_draining);
        // The first page server uploads and serves reads, so equally loaded ones alternate.
        let rotation = self.get_load(first) as usize % chosen.len();
        chosen.rotate_left(rotation);
        chosen.sort_by_key(|node| !node.is_up());
        Ok(build_change(&[], &chosen))
    }

    /// An awake database with no page server that is up does not wait for them to expire.
    pub(super) fn repair_page_servers(
        self,
        database: &Database,
        is_awake: bool,
    ) -> Option<ReplicaChange> {
        let current = resolve_entries(self.nodes, &database.page_servers);
        let is_urgent = is_awake && !current.iter().any(|node| node.is_up());
        let (replaced, mut chosen): (Vec<_>, Vec<_>) =
            (current.into_iter()).partition(|node| is_urgent || node.needs_replacement());
        self.add_page_servers(&mut chosen, NodeEntry::is_eligible);
        // Without a spare, a failed page server stays because it may return, and a draining one
        // stays only if no other is up.
        let is_served = chosen.iter().any(|node| node.is_up());
        chosen.extend(
            replaced
                .iter()
                .filter(|node| !(node.is_draining && is_served)),
        );
        chosen.truncate(PAGE_SERVER_COUNT);
        let is_unchanged = chosen.len() == database.page_servers.len()
            && (chosen.iter()).all(|node| database.page_servers.contains(node.get_id()));
        match is_unchanged {
            true => self.rebalance_page_servers(database),
            false => Some(build_change(&database.page_servers, &chosen)),
        }
    }

    /// Makes a page server in the zone of `writer_node` the first, which serves reads. Only an empty
    /// database changes, because a cold page server costs more than a round trip between zones.
    pub(super) fn localize_page_servers(
        self,
        database: &Database,
        writer_node: &NodeEntry,
    ) -> Option<ReplicaChange> {
        database.get_seal().filter(|seal| seal.lsn == Lsn::ZERO)?;
        let zone = Some(writer_node.get_zone()?);
        let is_local = |node: &NodeEntry| node.is_eligible() && node.get_zone() == zone;
        let mut chosen = resolve_entries(self.nodes, &database.page_servers);
        if !chosen.iter().any(|node| is_local(node)) {
            chosen.sort_by_key(|node| self.get_load(node));
            chosen.push(self.choose_replica(Role::PageServer, &chosen, is_local)?);
        }
        chosen.sort_by_key(|node| !is_local(node));
        chosen.truncate(PAGE_SERVER_COUNT);
        Some(build_change(&database.page_servers, &chosen))
            .filter(|change| change.next != change.previous)
    }

    pub(super) fn spread_page_servers(self, database: &Database) -> Option<ReplicaChange> {
        let mut chosen = resolve_entries(self.nodes, &database.page_servers);
        self.spread_replicas(Role::PageServer, &mut chosen);
        Some(build_change(&database.page_servers, &chosen))
            .filter(|change| change.next != change.previous)
    }

    /// Replaces a page server that has over a quarter more databases than a spare, such as a new node.
    fn rebalance_page_servers(self, database: &Database) -> Option<ReplicaChange> {
        let mut chosen = resolve_entries(self.nodes, &database.page_servers);
        let node_count = iter_eligible(self.nodes).count();
        // Only a fair share of the databases may move, or the awake ones, planned first, all would.
        let hash = (database.id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize;
        let may_move = node_count > chosen.len() && hash % node_count < chosen.len();
        if !may_move || !chosen.iter().all(|node| node.is_up()) {
            return None;
        }
        let index = (0..chosen.len()).max_by_key(|index| self.get_load(chosen[*index]))?;
        let replaced = chosen.remove(index);
        let is_allowed = |node: &NodeEntry| {
            node.is_eligible()
                && count_in_zone(&chosen, node) <= count_in_zone(&chosen, replaced)
                && exceeds_load(self.get_load(replaced), self.get_load(node))
        };
        let spare = self.choose_replica(Role::PageServer, &chosen, is_allowed)?;
        chosen.insert(index, spare);
        Some(build_change(&database.page_servers, &chosen))
    }

    fn add_page_servers(self, chosen: &mut Vec<&'a NodeEntry>, is_allowed: fn(&NodeEntry) -> bool) {
        while chosen.len() < PAGE_SERVER_COUNT
            && let Some(node) = self.choose_replica(Role::PageServer, chosen, is_allowed)
        {
            chosen.push(node);
        }
    }
}
