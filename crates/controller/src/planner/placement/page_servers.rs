//! Chooses the page servers of a database. They hold only a cache, so two in one zone are better than one.

use tenure_protocol::Role;

use super::loads::Fleet;
use super::replicas::build_change;
use crate::catalog::{CatalogError, Database, NodeEntry, ReplicaChange};
use crate::planner::zones::{is_same_zone, resolve_entries};

/// A database has this many page servers if the cluster does.
const PAGE_SERVER_COUNT: usize = 2;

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
        // Among an odd number of nodes, a pair recurs only after each has gained two databases.
        let period = 1 + self.nodes.iter_role(role).count() % 2;
        let rotation = self.get_load(first) as usize / period % chosen.len();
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
        if is_urgent && chosen.is_empty() {
            chosen.extend(self.choose_replica(Role::PageServer, &[], NodeEntry::is_up));
        }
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
        (!is_unchanged).then(|| build_change(&database.page_servers, &chosen))
    }

    /// Makes a page server in the zone of `writer_node` the first, which serves reads. Returns `None`
    /// if that zone has none that is usable, or if the uploader of an awake database is there already.
    pub(super) fn localize_page_servers(
        self,
        database: &Database,
        writer_node: &NodeEntry,
    ) -> Option<ReplicaChange> {
        let is_local = |node: &NodeEntry| {
            node.is_eligible()
                && is_same_zone(writer_node, node)
                && node.link_faults.is_empty()
                && writer_node.get_link_fault(node.get_id()).is_none()
        };
        let uploader = database.get_assignment().and(database.uploader.as_ref());
        let uploader = uploader.map(|it| &it.node);
        if uploader.is_some_and(|id| is_local(&self.nodes[id])) {
            return None;
        }
        let mut chosen = resolve_entries(self.nodes, &database.page_servers);
        if !chosen.iter().any(|node| is_local(node)) {
            // The uploader stays as the second, whose warm cache answers hedged reads.
            chosen.sort_by_key(|node| (Some(node.get_id()) != uploader, self.get_load(node)));
            chosen.push(self.choose_replica(Role::PageServer, &chosen, is_local)?);
        }
        chosen.sort_by_key(|node| !is_local(node));
        chosen.truncate(PAGE_SERVER_COUNT);
        Some(build_change(&database.page_servers, &chosen))
    }

    pub(super) fn spread_page_servers(self, database: &Database) -> Option<ReplicaChange> {
        let mut chosen = resolve_entries(self.nodes, &database.page_servers);
        self.spread_replicas(Role::PageServer, &mut chosen);
        Some(build_change(&database.page_servers, &chosen))
            .filter(|change| change.next != change.previous)
    }

    fn add_page_servers(self, chosen: &mut Vec<&'a NodeEntry>, is_allowed: fn(&NodeEntry) -> bool) {
        while chosen.len() < PAGE_SERVER_COUNT
            && let Some(node) = self.choose_replica(Role::PageServer, chosen, is_allowed)
        {
            chosen.push(node);
        }
    }
}
