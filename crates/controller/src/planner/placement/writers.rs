//! Chooses the compute shard of a writer or candidate.
//!
//! A full node is avoided, and overcommitted if there is no better one: most writers are idle, so
//! their number proves no shortage. Only the autoscaler waits for capacity. A writer goes to its
//! clients' zone, unless that is twice as utilized as another. So the loss of one of three equal zones
//! fails over at most about half of the writers. Within a zone, the [demand](super::demands) on each
//! thread decides, and among about equal threads the number of writers.

use std::collections::BTreeMap;

use tenure_protocol::{DatabaseId, Role, Size};

use super::loads::Fleet;
use crate::catalog::{ComputeShard, Database, Handoff, HandoffRequester, NodeEntry};
use crate::planner::zones::is_same_zone;

/// A preferred zone may have this many times the utilization of any other, plus a few writers.
const MAX_ZONE_UTILIZATION_RATIO: u128 = 2;
const MAX_EXTRA_WRITER_COUNT: u64 = 8;

/// The number of writers and the capacity of each zone. Here, the nodes without a zone form one.
#[derive(Default)]
pub struct ZoneLoads<'a>(BTreeMap<Option<&'a str>, (u64, u64)>);

impl<'a> FromIterator<(&'a NodeEntry, u32)> for ZoneLoads<'a> {
    fn from_iter<I: IntoIterator<Item = (&'a NodeEntry, u32)>>(writer_counts: I) -> Self {
        let mut zones = Self::default();
        for (node, writer_count) in writer_counts {
            let (load, capacity) = zones.0.entry(node.get_zone()).or_default();
            *load += u64::from(writer_count);
            *capacity += u64::from(node.get_max_writer_count());
        }
        zones
    }
}

impl ZoneLoads<'_> {
    /// Returns whether `zone` may take a writer that another zone could host too.
    pub fn has_room(&self, zone: &str) -> bool {
        let utilization = self.compute_utilization(Some(zone), MAX_EXTRA_WRITER_COUNT);
        let is_within_ratio = |other: &Option<&str>| {
            utilization <= self.compute_utilization(*other, 0) * MAX_ZONE_UTILIZATION_RATIO
        };
        self.0.keys().all(is_within_ratio)
    }

    fn compute_utilization(&self, zone: Option<&str>, ignored_writer_count: u64) -> u128 {
        self.0.get(&zone).map_or(0, |(load, capacity)| {
            (u128::from(load.saturating_sub(ignored_writer_count)) << 64) / u128::from(*capacity)
        })
    }
}

impl<'a> Fleet<'a> {
    /// Chooses the shard for a wake or failover. Any node that is up is better than none.
    pub(super) fn choose_writer(
        self,
        database: &Database,
        client_zone: Option<&str>,
    ) -> Option<ComputeShard> {
        let handoff = database.get_active_handoff();
        let previous =
            (database.get_assignment()).map(|it| &self.nodes[&it.writer.location.node.id]);
        // The other nodes in the zone of one that is down may be about to be found down too.
        let is_avoided = |node: &NodeEntry| {
            previous.is_some_and(|previous| match previous.is_up() {
                true => previous.get_id() == node.get_id(),
                false => is_same_zone(previous, node),
            })
        };
        // A failover does not know its clients' zone, but its cold cache reads many pages.
        let mut page_servers = database.page_servers.iter().map(|id| &self.nodes[id]);
        let page_server = page_servers.find(|node| node.is_up() && !is_avoided(node));
        let preferred_zone =
            client_zone.or(previous.and(page_server).and_then(NodeEntry::get_zone));
        let standby = database.get_assignment().and_then(|it| it.standby.as_ref());
        let has_standby = |node: &NodeEntry| standby.is_some_and(|it| it.is_on_node(node));
        let chosen = self.choose_shard(database.id, preferred_zone, |node| {
            let links = self.nodes.get_connectivity(&node.link_faults, database);
            Some((
                (links.count_cuts(), node.is_draining, links.rank()),
                handoff.is_some_and(|handoff| !handoff.accepts_node(node)),
                self.rank_capacity(node, database.size),
                !has_standby(node),
                (links.sort_grades(), links.controllers),
                is_avoided(node),
            ))
        })?;
        let standby = standby.filter(|_| has_standby(&self.nodes[&chosen.node]));
        Some(standby.cloned().unwrap_or(chosen))
    }

    pub(super) fn choose_candidate(
        self,
        database: &Database,
        handoff: &Handoff,
    ) -> Option<ComputeShard> {
        let writer = &database.get_assignment()?.writer.location;
        let source = &self.nodes[&writer.node.id];
        let source_links = self.nodes.get_connectivity(&source.link_faults, database);
        let may_overcommit = match handoff.request.requester {
            HandoffRequester::Operator | HandoffRequester::Drain => true,
            HandoffRequester::Autoscaler => false,
            HandoffRequester::LinkFault => source_links.count_cuts() > 0,
        };
        let chosen = self.choose_shard(database.id, source.get_zone(), |node| {
            let (id, links) = (
                node.get_id(),
                self.nodes.get_connectivity(&node.link_faults, database),
            );
            let is_allowed = node.is_eligible()
                && match id == source.get_id() {
                    true => handoff.changes_thread_of(writer),
                    false => handoff.accepts_node(node),
                }
                && handoff.accepts_connectivity(links, source_links)
                && (may_overcommit || self.has_writer_capacity(node));
            is_allowed.then(|| {
                (
                    (links.rank(), source.get_link_fault(id)),
                    handoff.to_nodes.contains(id),
                    self.rank_capacity(node, handoff.size),
                    links.sort_grades(),
                )
            })
        })?;
        let shard = handoff.request.shard.unwrap_or(chosen.shard);
        (shard < self.nodes[&chosen.node].registration.shard_count)
            .then_some(ComputeShard { shard, ..chosen })
    }

    /// The writer that a restore gives an open log never starts. A failover replaces it.
    pub(super) fn choose_placeholder_writer(self) -> Option<ComputeShard> {
        // The node may restart with fewer shards before the restore finishes.
        (self.choose_shard(DatabaseId::ZERO, None, |_| Some(())))
            .map(|chosen| ComputeShard { shard: 0, ..chosen })
    }

    fn has_writer_capacity(self, node: &NodeEntry) -> bool {
        self.get_load(node) < node.get_max_writer_count()
    }

    /// A full node of the right size is better than a smaller one, whose cache may not suffice.
    fn rank_capacity(self, node: &NodeEntry, size: Size) -> (bool, (bool, u8)) {
        let has_capacity = self.has_writer_capacity(node) && node.registration.size >= Some(size);
        (!has_capacity, node.rank_size(size))
    }

    /// Among the nodes that are up and have the lowest rank, chooses a zone, then a node and a shard for
    /// database `id`. `rank_node` returns `None` for a node that does not qualify.
    fn choose_shard<R: Ord>(
        self,
        id: DatabaseId,
        preferred_zone: Option<&str>,
        rank_node: impl Fn(&NodeEntry) -> Option<R>,
    ) -> Option<ComputeShard> {
        let nodes = self
            .nodes
            .iter_role(Role::Compute)
            .filter(|node| node.is_up());
        let ranked = Vec::from_iter(nodes.filter_map(|node| Some((rank_node(node)?, node))));
        let best_rank = ranked.iter().map(|(rank, _)| rank).min()?;
        let best_nodes = ranked.iter().filter(|(rank, _)| rank == best_rank);
        let best_nodes = Vec::from_iter(best_nodes.map(|(_, node)| (*node, self.get_load(node))));

        let zones = ZoneLoads::from_iter(best_nodes.iter().copied());
        let preferred_zone = preferred_zone.filter(|zone| zones.has_room(zone));
        let (demands, demand) = (self.get_demands(), self.get_demands().get_demand(id));
        let iter_levels = |node: &'a NodeEntry| {
            demands.iter_levels(node.get_id(), node.registration.shard_count, demand)
        };
        let (node, _) = best_nodes.into_iter().min_by_key(|(node, load)| {
            (
                preferred_zone.is_none() || node.get_zone() != preferred_zone,
                zones.compute_utilization(node.get_zone(), 0),
                iter_levels(node).map(|(_, level)| level).min(),
                node.compute_utilization(*load),
            )
        })?;
        let (shard, _) = iter_levels(node)
            .min_by_key(|(shard, level)| (*level, self.get_shard_load(node, *shard)))?;
        Some(ComputeShard {
            node: node.get_id().clone(),
            shard,
        })
    }
}
