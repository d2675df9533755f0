//! Moves writers from a compute node that has more than its limit to another of its size, such as one
//! just added. A node also gives writers to one that has less than a third of its utilization, as after
//! a zone's return. If no node is over its limit, writers move to the zone of most of their requests.
//!
//! Only that last move takes a busy writer, and only to a thread with room.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tenure_protocol::{DatabaseId, NodeId, Role};

use super::locality::Locality;
use super::reservations::{Reservations, choose_target};
use super::threads::Hosts;
use super::{LoadReports, SAMPLE_INTERVAL};
use crate::catalog::{Catalog, Database, HandoffReason, NodeEntry};
use crate::planner::placement::ZoneLoads;

const OBSERVATION_TIME: Duration = Duration::from_secs(4);
/// Bounds the pages in transit from one node.
const MAX_MOVES_PER_SOURCE: usize = 32;
/// Above the ratio that wakes produce by preferring a zone.
const REFILL_UTILIZATION_RATIO: u32 = 3;
const MIN_REFILL_WRITER_COUNT: u32 = 32;
/// Limits the rate of the moves that no overload causes, in the whole cluster.
const MAX_OPTIONAL_MOVES_PER_ROUND: usize = 64;

/// A database, its target node and thread, and the reason.
pub(super) type CountMove = (DatabaseId, (NodeId, Option<u16>), HandoffReason);

#[derive(Clone, Debug, Default)]
pub(super) struct CountBalancer {
    observations: BTreeMap<NodeId, Observation>,
    /// The nodes that take writers until they are near the utilization of the others.
    refilling_nodes: BTreeSet<NodeId>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Observation {
    /// How long the node has reported its load, and been over its limit, without a gap or a move.
    reported_time: Duration,
    overcommitted_time: Duration,
}

pub(super) struct CountRound<'a> {
    pub catalog: &'a Catalog,
    pub hosts: &'a Hosts,
    pub reservations: &'a mut Reservations,
    pub locality: &'a Locality,
    pub is_movable: &'a dyn Fn(&Database) -> bool,
    pub now: Duration,
}

impl<'a> CountRound<'a> {
    /// Iterates over the movable writers that use next to no CPU and run on their size, each with its node.
    /// Idle writers go first, since the others may be beside their clients.
    fn iter_light_writers(&self) -> impl Iterator<Item = (DatabaseId, &'a NodeId)> {
        let databases = [false, true].into_iter().flat_map(move |has_traffic| {
            (self.catalog.iter_active_entries())
                .filter(move |it| self.locality.has_traffic(it.id) == has_traffic)
        });
        databases.filter_map(|database| {
            let location = &database.get_assignment()?.writer.location;
            let size = self.catalog.get_nodes()[&location.node.id]
                .registration
                .size;
            (size == Some(database.size)
                && self.hosts.find_writer(location).is_none()
                && (self.is_movable)(database))
            .then_some((database.id, &location.node.id))
        })
    }
}

/// A node's load, including the moves that this round has planned.
struct NodeLoad<'a> {
    node: &'a NodeEntry,
    writer_count: u32,
    /// Whether one of its threads is not overloaded.
    has_spare_cpu: bool,
}

impl NodeLoad<'_> {
    /// Returns whether `other` has this node's size, and would be less utilized with `writer_count` writers.
    fn exceeds_utilization(&self, other: &NodeEntry, writer_count: u32) -> bool {
        self.node.registration.size == other.registration.size
            && self.node.compute_utilization(self.writer_count)
                > other.compute_utilization(writer_count)
    }

    fn has_room(&self) -> bool {
        self.has_spare_cpu && self.writer_count < self.node.get_max_writer_count()
    }

    fn is_overcommitted(&self) -> bool {
        self.writer_count > self.node.get_max_writer_count()
    }

    fn give_writer(&mut self, id: DatabaseId, target: &mut Self) -> CountMove {
        self.writer_count -= 1;
        target.writer_count += 1;
        (
            id,
            (target.node.get_id().clone(), None),
            HandoffReason::WriterCount,
        )
    }
}

impl CountBalancer {
    /// Call it once for each [`SAMPLE_INTERVAL`].
    pub fn plan_moves(&mut self, round: &mut CountRound, reports: &LoadReports) -> Vec<CountMove> {
        let (mut sources, mut targets) = self.observe_nodes(round.catalog, round.hosts, reports);
        let mut moves = self.shed_excess(round, &mut sources, &mut targets);
        if moves.is_empty() {
            moves = self.plan_refills(round, &mut targets);
            targets.append(&mut sources);
            plan_zone_moves(round, &mut targets, &mut moves);
        }
        moves
    }

    fn shed_excess<'a>(
        &mut self,
        round: &CountRound,
        sources: &mut [NodeLoad<'a>],
        targets: &mut [NodeLoad<'a>],
    ) -> Vec<CountMove> {
        if sources.is_empty() || !targets.iter().any(NodeLoad::has_room) {
            return Vec::new();
        }
        let mut sources = BTreeMap::from_iter(sources.iter_mut().map(|it| (it.node.get_id(), it)));
        let plan_move = |(id, node): (DatabaseId, &NodeId)| {
            let source = sources.get_mut(node).filter(|it| it.is_overcommitted())?;
            if (source.node.database_count - source.writer_count) as usize >= MAX_MOVES_PER_SOURCE {
                return None;
            }
            let target = (targets.iter_mut())
                .filter(|it| it.node.registration.size == source.node.registration.size)
                .filter(|it| it.has_room())
                .min_by_key(|it| {
                    let is_remote = it.node.get_zone() != source.node.get_zone();
                    (is_remote, it.node.compute_utilization(it.writer_count))
                })?;
            self.observations.remove(node);
            self.observations.remove(target.node.get_id());
            Some(source.give_writer(id, target))
        };
        round.iter_light_writers().filter_map(plan_move).collect()
    }

    fn update_refilling_nodes(&mut self, loads: &[NodeLoad]) {
        let previous = std::mem::take(&mut self.refilling_nodes);
        for NodeLoad {
            node, writer_count, ..
        } in loads
        {
            let limit = match previous.contains(node.get_id()) {
                true => writer_count + writer_count / 4 + 1,
                false => writer_count * REFILL_UTILIZATION_RATIO + MIN_REFILL_WRITER_COUNT,
            };
            // Without zones, an uneven count of lightly loaded writers is not worth their handoffs.
            if node.get_zone().is_some()
                && node.link_faults.is_empty()
                && loads.iter().any(|it| it.exceeds_utilization(node, limit))
            {
                self.refilling_nodes.insert(node.get_id().clone());
            }
        }
    }

    fn plan_refills(&mut self, round: &CountRound, loads: &mut [NodeLoad]) -> Vec<CountMove> {
        self.update_refilling_nodes(loads);
        let (mut targets, mut sources): (BTreeMap<_, _>, BTreeMap<_, _>) = (loads.iter_mut())
            .map(|load| (load.node.get_id(), load))
            .partition(|(id, _)| self.refilling_nodes.contains(*id));
        if targets.is_empty() {
            return Vec::new();
        }
        let plan_move = |(id, node): (DatabaseId, &NodeId)| {
            let source = sources.get_mut(node)?;
            let target = (targets.values_mut())
                .filter(|it| source.exceeds_utilization(it.node, it.writer_count + 1))
                .filter(|it| it.has_room())
                .min_by_key(|it| it.node.compute_utilization(it.writer_count))?;
            Some(source.give_writer(id, target))
        };
        let moves = round.iter_light_writers().filter_map(plan_move);
        moves.take(MAX_OPTIONAL_MOVES_PER_ROUND).collect()
    }

    /// Returns the nodes that have been over their limit for long enough, and those that can take writers.
    fn observe_nodes<'a>(
        &mut self,
        catalog: &'a Catalog,
        hosts: &Hosts,
        reports: &LoadReports,
    ) -> (Vec<NodeLoad<'a>>, Vec<NodeLoad<'a>>) {
        let mut previous = std::mem::take(&mut self.observations);
        let (mut sources, mut targets) = (Vec::new(), Vec::new());
        let has_reported = |node: &NodeEntry| {
            let mut shards = 0..node.registration.shard_count;
            node.database_count == 0
                || shards.all(|shard| reports.contains_key(&(node.get_id().clone(), shard)))
        };
        let nodes = catalog.get_nodes().iter_role(Role::Compute);
        for node in nodes.filter(|node| node.is_eligible() && has_reported(node)) {
            let id = node.get_id();
            let load = NodeLoad {
                node,
                writer_count: node.database_count,
                has_spare_cpu: !hosts.get_host(id).is_some_and(|host| host.is_full()),
            };
            let mut observation = previous.remove(id).unwrap_or_default();
            observation.reported_time += SAMPLE_INTERVAL;
            observation.overcommitted_time = (observation.overcommitted_time + SAMPLE_INTERVAL)
                * u32::from(load.is_overcommitted());
            self.observations.insert(id.clone(), observation);
            if observation.overcommitted_time >= OBSERVATION_TIME {
                sources.push(load);
            } else if observation.reported_time >= OBSERVATION_TIME && !load.is_overcommitted() {
                targets.push(load);
            }
        }
        (sources, targets)
    }
}

/// Adds the moves of writers to the zones of their requests, as far as those have room.
fn plan_zone_moves(round: &mut CountRound, loads: &mut [NodeLoad], moves: &mut Vec<CountMove>) {
    let (catalog, hosts) = (round.catalog, round.hosts);
    let indexes = BTreeMap::from_iter(loads.iter().map(|it| it.node.get_id()).zip(0..));
    let mut full_zones = BTreeSet::new();
    for (database, zone) in round.locality.iter_remote_writers(catalog) {
        let location = database.get_assignment().map(|it| &it.writer.location);
        let Some((location, &source_index)) =
            location.and_then(|it| Some((it, indexes.get(&it.node.id)?)))
        else {
            continue;
        };
        if moves.len() >= MAX_OPTIONAL_MOVES_PER_ROUND {
            return;
        }
        if full_zones.contains(&(zone, database.size))
            || !(round.is_movable)(database)
            || moves.iter().any(|(id, ..)| *id == database.id)
        {
            continue;
        }
        let Some(mut target_index) = find_node_in_zone(loads, database, zone) else {
            full_zones.insert((zone, database.size));
            continue;
        };
        let mut shard = None;
        if let Some((thread, writer)) = hosts.find_writer(location) {
            let targets = (round.reservations)
                .iter_targets(catalog, hosts, database, database.size, writer.share)
                .filter(|it| it.slowdown <= 1.0 && indexes.contains_key(&it.thread.0))
                .filter(|it| catalog.get_nodes()[&it.thread.0].get_zone() == Some(zone));
            let Some(target) = choose_target(catalog, location, targets) else {
                continue;
            };
            let demand = writer.share * thread.get_demand_factor();
            (round.reservations).reserve_thread(database.id, location, &target, demand, round.now);
            (target_index, shard) = (indexes[&target.thread.0], Some(target.thread.1));
        }
        let source: &mut NodeLoad = &mut loads[source_index];
        source.writer_count -= 1;
        loads[target_index].writer_count += 1;
        let node = loads[target_index].node.get_id().clone();
        moves.push((database.id, (node, shard), HandoffReason::ClientZone));
    }
}

fn find_node_in_zone(loads: &[NodeLoad], database: &Database, zone: &str) -> Option<usize> {
    let iter_loads = || {
        (loads.iter().enumerate())
            .filter(|(_, it)| it.node.registration.size == Some(database.size))
    };
    if !ZoneLoads::from_iter(iter_loads().map(|(_, it)| (it.node, it.writer_count))).has_room(zone)
    {
        return None;
    }
    let targets = iter_loads().filter(|(_, it)| {
        it.node.get_zone() == Some(zone) && it.node.link_faults.is_empty() && it.has_room()
    });
    let target = targets.min_by_key(|(_, it)| it.node.compute_utilization(it.writer_count));
    target.map(|(index, _)| index)
}
