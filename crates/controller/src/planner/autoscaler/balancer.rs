//! Moves writers from an overloaded compute node to another of its size, such as one just added.
//! A node also gives writers to one that has less than a third of its utilization, as after a zone's return.
//! If no node is overloaded, writers move to the zone of most of their requests.
//!
//! A move must leave its target clearly less loaded than its source was, so none justifies its reversal.
//! Both nodes are then observed afresh before either takes part in another round.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tenure_protocol::{DatabaseId, NodeId, Role};

use super::locality::Locality;
use super::{LoadReports, SAMPLE_INTERVAL};
use crate::catalog::{Catalog, Database, NodeEntry};
use crate::planner::placement::ZoneLoads;

/// The fraction of a node's thread time in SQLite. Networking roughly doubles it.
const OVERLOADED_CPU: f64 = 0.35;
/// How far a target must stay below its source's previous CPU, so that noise moves nothing.
const MIN_CPU_GAP: f64 = 0.1;
const OBSERVATION_TIME: Duration = Duration::from_secs(4);
/// Bounds the pages in transit from one node.
const MAX_MOVES_PER_SOURCE: usize = 32;
/// Above the ratio that wakes produce by preferring a zone.
const REFILL_UTILIZATION_RATIO: u32 = 3;
const MIN_REFILL_WRITER_COUNT: u32 = 32;
/// Limits the rate of the moves that no overload causes, in the whole cluster.
const MAX_OPTIONAL_MOVES_PER_ROUND: usize = 64;

#[derive(Clone, Debug, Default)]
pub(super) struct Balancer {
    observations: BTreeMap<NodeId, Observation>,
    /// The nodes that take writers until they are near the utilization of the others.
    refilling_nodes: BTreeSet<NodeId>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Observation {
    /// How long the node has reported its load, and been overloaded, without a gap or a move.
    reported_time: Duration,
    overloaded_time: Duration,
}

/// A node's load, including the moves that this round has planned.
struct NodeLoad<'a> {
    node: &'a NodeEntry,
    /// In threads, as is each writer's figure.
    cpu: f64,
    writer_cpu: BTreeMap<DatabaseId, f64>,
    writer_count: u32,
}

impl<'a> NodeLoad<'a> {
    /// Returns `None` unless every shard has reported. An empty node's reports are ignored.
    fn measure(node: &'a NodeEntry, reports: &LoadReports) -> Option<Self> {
        let mut writer_cpu = BTreeMap::new();
        for shard in (0..node.registration.shard_count).filter(|_| node.database_count > 0) {
            let report = reports.get(&(node.get_id().clone(), shard))?;
            let interval = report.interval.max(Duration::from_millis(1));
            for writer in &report.writers {
                writer_cpu.insert(writer.database, writer.cpu_time.div_duration_f64(interval));
            }
        }
        Some(Self {
            node,
            cpu: writer_cpu.values().sum(),
            writer_cpu,
            writer_count: node.database_count,
        })
    }

    fn get_cpu_fraction(&self, added_cpu: f64) -> f64 {
        (self.cpu + added_cpu) / f64::from(self.node.registration.shard_count.max(1))
    }

    /// Returns whether `other` has this node's size, and would be less utilized with `writer_count` writers.
    fn exceeds_utilization(&self, other: &NodeEntry, writer_count: u32) -> bool {
        self.node.registration.size == other.registration.size
            && self.node.compute_utilization(self.writer_count)
                > other.compute_utilization(writer_count)
    }

    /// Returns whether the node would stay clear of an overload with another writer that uses `cpu`.
    fn has_room(&self, cpu: f64) -> bool {
        self.get_cpu_fraction(cpu) + MIN_CPU_GAP < OVERLOADED_CPU
            && self.writer_count < self.node.get_max_writer_count()
    }

    fn get_writer_cpu(&self, database: &Database) -> f64 {
        *self.writer_cpu.get(&database.id).unwrap_or(&0.0)
    }

    /// A `delta` of -1 removes the writer.
    fn add_writer(&mut self, cpu: f64, delta: i32) {
        self.cpu += cpu * f64::from(delta);
        self.writer_count = self.writer_count.saturating_add_signed(delta);
    }

    fn is_overcommitted(&self) -> bool {
        self.writer_count > self.node.get_max_writer_count()
    }

    fn is_overloaded(&self) -> bool {
        self.get_cpu_fraction(0.0) >= OVERLOADED_CPU || self.is_overcommitted()
    }

    /// Returns whether moving a writer that uses `cpu` from this node to `target` is a gain.
    fn can_offload_to(&self, target: &Self, cpu: f64) -> bool {
        let target_cpu = target.get_cpu_fraction(cpu);
        let reduces_count = self.is_overcommitted() && target_cpu < OVERLOADED_CPU;
        let reduces_cpu = cpu > 0.0 && target_cpu + MIN_CPU_GAP <= self.get_cpu_fraction(0.0);
        target.node.registration.size == self.node.registration.size
            && target.writer_count < target.node.get_max_writer_count()
            && (reduces_count || reduces_cpu)
    }

    /// Returns the node's databases with their CPU, the busiest first.
    fn list_databases(&self, catalog: &'a Catalog) -> Vec<(&'a Database, f64)> {
        let mut databases: Vec<_> = match self.is_overcommitted() {
            // Only the catalog knows the idle ones.
            true => catalog.iter_active_entries().collect(),
            false => (self
                .writer_cpu
                .keys()
                .filter_map(|id| catalog.get_database(*id)))
            .collect(),
        };
        databases.retain(|database| {
            let writer = database.get_assignment().map(|it| &it.writer.location);
            writer.is_some_and(|writer| writer.node.id == *self.node.get_id())
                && Some(database.size) == self.node.registration.size
        });
        let get_cpu = |database: &Database| self.get_writer_cpu(database);
        databases.sort_by(|left, right| get_cpu(right).total_cmp(&get_cpu(left)));
        databases.into_iter().map(|it| (it, get_cpu(it))).collect()
    }
}

impl Balancer {
    /// Returns databases with their target nodes. Call it once for each [`SAMPLE_INTERVAL`].
    pub fn plan_moves(
        &mut self,
        catalog: &Catalog,
        reports: &LoadReports,
        locality: &Locality,
        is_movable: impl Fn(&Database) -> bool,
    ) -> Vec<(DatabaseId, NodeId)> {
        let (mut sources, mut targets) = self.observe_nodes(catalog, reports);
        sources.sort_by(|left, right| right.cpu.total_cmp(&left.cpu));
        let (mut moves, mut changed_nodes) = (Vec::new(), BTreeSet::new());
        for source in &mut sources {
            let size = source.node.registration.size;
            if !targets.iter().any(|it| it.node.registration.size == size) {
                continue;
            }
            let max_move_count = moves.len() + MAX_MOVES_PER_SOURCE;
            for (database, cpu) in source.list_databases(catalog) {
                if moves.len() == max_move_count {
                    break;
                }
                let target = (targets.iter_mut())
                    .filter(|target| source.can_offload_to(target, cpu))
                    .min_by(|left, right| {
                        let is_remote = |it: &NodeLoad| {
                            it.node.get_zone() != source.node.get_zone() || !it.has_room(cpu)
                        };
                        (is_remote(left).cmp(&is_remote(right))).then(
                            left.get_cpu_fraction(cpu)
                                .total_cmp(&right.get_cpu_fraction(cpu)),
                        )
                    });
                if let Some(target) = target.filter(|_| is_movable(database)) {
                    source.add_writer(cpu, -1);
                    target.add_writer(cpu, 1);
                    moves.push((database.id, target.node.get_id().clone()));
                    changed_nodes.extend([source.node.get_id(), target.node.get_id()]);
                }
            }
        }
        (self.observations).retain(|id, _| !changed_nodes.contains(id));
        if moves.is_empty() {
            moves = self.plan_refills(catalog, &mut targets, locality, &is_movable);
            targets.append(&mut sources);
            plan_zone_moves(catalog, &mut targets, locality, is_movable, &mut moves);
        }
        moves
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

    fn plan_refills(
        &mut self,
        catalog: &Catalog,
        loads: &mut [NodeLoad],
        locality: &Locality,
        is_movable: impl Fn(&Database) -> bool,
    ) -> Vec<(DatabaseId, NodeId)> {
        self.update_refilling_nodes(loads);
        let (mut targets, mut sources): (BTreeMap<_, _>, BTreeMap<_, _>) = (loads.iter_mut())
            .map(|load| (load.node.get_id(), load))
            .partition(|(id, _)| self.refilling_nodes.contains(*id));
        if targets.is_empty() {
            return Vec::new();
        }
        let plan_move = |database: &Database| {
            let source = sources.get_mut(&database.get_assignment()?.writer.location.node.id)?;
            if Some(database.size) != source.node.registration.size || !is_movable(database) {
                return None;
            }
            let cpu = source.get_writer_cpu(database);
            let target = (targets.values_mut())
                .filter(|it| source.exceeds_utilization(it.node, it.writer_count + 1))
                .filter(|it| it.has_room(cpu))
                .min_by_key(|it| it.node.compute_utilization(it.writer_count))?;
            source.add_writer(cpu, -1);
            target.add_writer(cpu, 1);
            Some((database.id, target.node.get_id().clone()))
        };
        // Idle writers go first, since the others may be beside their clients.
        let databases = [false, true].into_iter().flat_map(|has_traffic| {
            (catalog.iter_active_entries())
                .filter(move |it| locality.has_traffic(it.id) == has_traffic)
        });
        let moves = databases.filter_map(plan_move);
        moves.take(MAX_OPTIONAL_MOVES_PER_ROUND).collect()
    }

    /// Returns the nodes that have been overloaded for long enough, and those that can take load.
    fn observe_nodes<'a>(
        &mut self,
        catalog: &'a Catalog,
        reports: &LoadReports,
    ) -> (Vec<NodeLoad<'a>>, Vec<NodeLoad<'a>>) {
        let mut previous = std::mem::take(&mut self.observations);
        let (mut sources, mut targets) = (Vec::new(), Vec::new());
        let nodes = catalog.get_nodes().iter_role(Role::Compute);
        let eligible_nodes = nodes.filter(|node| node.is_eligible());
        for load in eligible_nodes.filter_map(|node| NodeLoad::measure(node, reports)) {
            let id = load.node.get_id();
            let mut observation = previous.remove(id).unwrap_or_default();
            observation.reported_time += SAMPLE_INTERVAL;
            observation.overloaded_time = match load.is_overloaded() {
                true => observation.overloaded_time + SAMPLE_INTERVAL,
                false => Duration::ZERO,
            };
            self.observations.insert(id.clone(), observation);
            if observation.overloaded_time >= OBSERVATION_TIME {
                sources.push(load);
            } else if observation.reported_time >= OBSERVATION_TIME && !load.is_overloaded() {
                targets.push(load);
            }
        }
        (sources, targets)
    }
}

/// Adds the moves of writers to the zones of their requests, as far as those have room.
fn plan_zone_moves(
    catalog: &Catalog,
    loads: &mut [NodeLoad],
    locality: &Locality,
    is_movable: impl Fn(&Database) -> bool,
    moves: &mut Vec<(DatabaseId, NodeId)>,
) {
    let indexes = BTreeMap::from_iter(loads.iter().map(|it| it.node.get_id()).zip(0..));
    // The least CPU of a writer that each zone and size has had no room for.
    let mut refused_cpu = BTreeMap::new();
    for (database, zone) in locality.iter_remote_writers(catalog) {
        let writer = database.get_assignment().map(|it| &it.writer.location);
        let Some(&source_index) = writer.and_then(|it| indexes.get(&it.node.id)) else {
            continue;
        };
        let source: &NodeLoad = &loads[source_index];
        let (cpu, key) = (source.get_writer_cpu(database), (zone, database.size));
        if moves.len() >= MAX_OPTIONAL_MOVES_PER_ROUND {
            return;
        }
        if refused_cpu.get(&key).is_some_and(|it| cpu >= *it)
            || !is_movable(database)
            || moves.iter().any(|(id, _)| *id == database.id)
        {
            continue;
        }
        let Some(target_index) = find_target_in_zone(loads, database, zone, cpu) else {
            refused_cpu.insert(key, cpu);
            continue;
        };
        loads[source_index].add_writer(cpu, -1);
        loads[target_index].add_writer(cpu, 1);
        moves.push((database.id, loads[target_index].node.get_id().clone()));
    }
}

fn find_target_in_zone(
    loads: &[NodeLoad],
    database: &Database,
    zone: &str,
    cpu: f64,
) -> Option<usize> {
    let iter_loads = || {
        (loads.iter().enumerate())
            .filter(|(_, it)| it.node.registration.size == Some(database.size))
    };
    if !ZoneLoads::from_iter(iter_loads().map(|(_, it)| (it.node, it.writer_count))).has_room(zone)
    {
        return None;
    }
    // A writer that overloads any node by itself may still have one that is nearly idle.
    let targets = iter_loads().filter(|(_, it)| {
        it.node.get_zone() == Some(zone)
            && it.node.link_faults.is_empty()
            && (it.has_room(cpu) || (it.has_room(0.0) && it.get_cpu_fraction(0.0) < MIN_CPU_GAP))
    });
    let target = targets.min_by_key(|(_, it)| it.node.compute_utilization(it.writer_count));
    target.map(|(index, _)| index)
}
