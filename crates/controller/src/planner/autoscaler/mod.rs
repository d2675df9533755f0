//! Follows the load with handoffs, in rounds of two lengths.
//!
//! | Round | Input | Decides |
//! | --- | --- | --- |
//! | Four times a second | The [threads] and their busiest writers | Moves off an [overload]ed thread or a slow host, and for a burst |
//! | Once a second | The [demand] of every writer | [Sizes](sizing), moves that even out the nodes' [counts], and [locality] |
//!
//! Every move of a busy writer first [reserves](reservations) its thread. All of this state is advisory.
//! A new leader starts without it, which only delays its decisions.

mod counts;
mod demand;
mod locality;
mod overload;
mod reservations;
mod sizing;
mod threads;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tenure_protocol::messages::compute_control::ShardLoad;
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::{ClusterVersion, DatabaseId, NodeId, Revision, Size, WriterId};

use self::counts::{CountBalancer, CountRound};
use self::demand::{Demand, Sample};
use self::locality::Locality;
use self::overload::{OverloadBalancer, Round};
use self::reservations::Reservations;
use self::sizing::{Decision, HOLD_FACTOR, History, is_held};
use self::threads::Hosts;
pub use self::threads::ThreadReports;
use super::placement::ThreadDemands;
use crate::catalog::{
    Catalog, Database, DatabaseCommand, Handoff, HandoffReason, HandoffRequest, HandoffRequester,
    HandoffState,
};

pub const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
pub const THREAD_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// From this version on, compute nodes report their threads, and a request has a thread and a reason.
pub const FIRST_WITH_THREAD_LOADS: ClusterVersion = ClusterVersion(7);

/// The load of each compute shard that answered in one round.
pub type LoadReports = BTreeMap<(NodeId, u16), ShardLoad>;
type Commands = Vec<(DatabaseId, DatabaseCommand)>;

/// What has lately kept the autoscaler from ending an overload.
#[derive(Clone, Debug, Default)]
pub struct Obstacles {
    /// The busy databases that a session pins.
    pub pinned_ids: Vec<DatabaseId>,
    /// The nodes with an overloaded thread whose writers no other thread has room for.
    pub crowded_nodes: Vec<NodeId>,
    /// The nodes that get too little of their host's CPU.
    pub slow_nodes: Vec<NodeId>,
}

#[derive(Clone, Debug)]
pub struct Autoscaler {
    quiet_period: Duration,
    /// The catalog has no clock, so the age of an entry is judged by when its revision was seen.
    recent_revisions: VecDeque<(Duration, Revision)>,
    /// Operators' choices through this revision are too old to hold a database at its size.
    settled_revision: Revision,
    /// Omits the databases for which no decision can be due.
    histories: BTreeMap<DatabaseId, History>,
    hosts: Hosts,
    reservations: Reservations,
    overload_balancer: OverloadBalancer,
    count_balancer: CountBalancer,
    locality: Locality,
}

impl Autoscaler {
    pub fn new(quiet_period: Duration) -> Self {
        Self {
            quiet_period,
            recent_revisions: VecDeque::new(),
            settled_revision: Revision::ZERO,
            histories: BTreeMap::new(),
            hosts: Hosts::default(),
            reservations: Reservations::default(),
            overload_balancer: OverloadBalancer::default(),
            count_balancer: CountBalancer::default(),
            locality: Locality::default(),
        }
    }

    /// Includes `database` in the next round. Call it for each awake database at the start, and
    /// whenever an entry changes: an idle writer is in no report.
    pub fn watch_database(&mut self, database: &Database) {
        self.get_history(database);
    }

    fn get_history(&mut self, database: &Database) -> &mut History {
        (self.histories.entry(database.id)).or_insert_with(|| History::new(database))
    }

    /// Returns the latest measurements, for [`Placer::set_demands`](super::Placer::set_demands).
    pub fn build_demands(&self) -> ThreadDemands {
        self.hosts.build_demands()
    }

    pub fn list_obstacles(&self) -> Obstacles {
        let slow_hosts = self.hosts.iter().filter(|(_, host)| host.is_slow());
        Obstacles {
            pinned_ids: self.overload_balancer.pinned_at.keys().copied().collect(),
            crowded_nodes: self.overload_balancer.crowded_at.keys().cloned().collect(),
            slow_nodes: slow_hosts.map(|(id, _)| id.clone()).collect(),
        }
    }

    /// Call it once for each [`THREAD_SAMPLE_INTERVAL`], after the previous commands have been applied.
    pub fn plan_thread_round(
        &mut self,
        catalog: &Catalog,
        reports: &ThreadReports,
        now: Duration,
    ) -> Commands {
        self.hosts.record_reports(catalog, reports, now);
        (self.reservations).expire_moves(catalog, &mut self.hosts, now);
        let plan = self.overload_balancer.plan_moves(Round {
            catalog,
            hosts: &self.hosts,
            reservations: &mut self.reservations,
            is_movable: &|it| is_movable(it, &self.histories, self.settled_revision, now),
            now,
        });
        for (id, size) in plan.needed_sizes {
            if let Some(database) = catalog.get_database(id) {
                self.get_history(database).record_needed_size(size);
            }
        }
        let request_move = |planned: overload::PlannedMove| {
            let database = catalog.get_database(planned.database)?;
            let (history, is_move_up) = (self.get_history(database), planned.size > database.size);
            history.record_request(is_move_up, now);
            let size = (planned.reason == HandoffReason::Burst).then_some(planned.size);
            size.inspect(|size| history.record_needed_size(*size));
            let (node, shard) = planned.target.thread;
            let command = build_request(catalog, planned.reason, size, Some((node, Some(shard))));
            Some((database.id, command))
        };
        plan.moves.into_iter().filter_map(request_move).collect()
    }

    /// Call it once for each [`SAMPLE_INTERVAL`]. A command that is lost is planned again later.
    pub fn plan_round(
        &mut self,
        catalog: &Catalog,
        reports: &LoadReports,
        now: Duration,
    ) -> Commands {
        let hold_time = self.quiet_period * HOLD_FACTOR;
        let revisions = &mut self.recent_revisions;
        revisions.push_back((now, catalog.get_revision()));
        while let Some((_, revision)) = revisions.pop_front_if(|(at, _)| *at + hold_time <= now) {
            self.settled_revision = revision;
        }
        let mut commands = self.plan_sizes(catalog, reports, now);
        self.locality.record_reports(catalog, reports);
        self.plan_count_moves(catalog, reports, now, &mut commands);
        let reader_ids = self.locality.take_remote_readers(catalog).into_iter();
        commands.extend(reader_ids.map(|id| (id, DatabaseCommand::LocalizePageServers)));
        commands
    }

    fn plan_sizes(&mut self, catalog: &Catalog, reports: &LoadReports, now: Duration) -> Commands {
        let demands = self.classify_writers(catalog, reports);
        let (mut commands, mut return_count) = (Vec::new(), 0);
        self.histories.retain(|id, history| {
            let Some(database) = catalog.get_database(*id) else {
                return false;
            };
            let Some(writer) = database.get_assignment().map(|it| &it.writer.location) else {
                let command = history.plan_next_wake(catalog, database, self.settled_revision);
                commands.extend(command.map(|command| (*id, command)));
                return false;
            };
            let Some(size) = catalog.get_nodes()[&writer.node.id].registration.size else {
                return false;
            };
            // A shard that did not answer says nothing about its writers.
            if reports.contains_key(&(writer.node.id.clone(), writer.shard)) {
                history.record_demand(writer.id, *demands.get(&writer.id).unwrap_or(&Demand::Low));
            }
            let mut decision = Decision {
                catalog,
                database,
                hosts: &self.hosts,
                reservations: &mut self.reservations,
                history,
                size,
                quiet_period: self.quiet_period,
                settled_revision: self.settled_revision,
                return_count: &mut return_count,
                now,
            };
            commands.extend(decision.choose_command().map(|command| (*id, command)));
            decision.needs_history()
        });
        commands
    }

    fn plan_count_moves(
        &mut self,
        catalog: &Catalog,
        reports: &LoadReports,
        now: Duration,
        commands: &mut Commands,
    ) {
        // An attempt counts whatever its outcome, so a pinned database does not block the others.
        let is_recent_placement = |handoff: &Handoff| {
            handoff.id.0 > self.settled_revision.0
                && (is_operator_choice(handoff) || is_balancing_move(handoff))
        };
        let mut round = CountRound {
            catalog,
            hosts: &self.hosts,
            reservations: &mut self.reservations,
            locality: &self.locality,
            is_movable: &|database| {
                database.is_rebalanced()
                    && is_movable(database, &self.histories, self.settled_revision, now)
                    && !database.handoffs.iter().any(is_recent_placement)
                    && commands.iter().all(|(id, _)| *id != database.id)
            },
            now,
        };
        for (id, target, reason) in self.count_balancer.plan_moves(&mut round, reports) {
            if let Some(database) = catalog.get_database(id) {
                self.get_history(database).record_request(false, now);
            }
            commands.push((id, build_request(catalog, reason, None, Some(target))));
        }
    }

    fn classify_writers(
        &mut self,
        catalog: &Catalog,
        reports: &LoadReports,
    ) -> BTreeMap<WriterId, Demand> {
        let mut demands = BTreeMap::new();
        for ((node, _), report) in reports {
            let Some(size) = catalog.get_nodes()[node].registration.size else {
                continue;
            };
            let smaller_size = find_smaller_size(catalog, size);
            for load in &report.writers {
                let Some(database) = catalog.get_database(load.database) else {
                    continue;
                };
                let data_size = database.usage.reported.data_size;
                let sample = Sample {
                    load,
                    interval: report.interval,
                    size,
                    smaller_size,
                    is_raised: is_raised(database),
                    data_size_bytes: data_size
                        .map_or(0, |it| it.page_count as u64 * PAGE_SIZE as u64),
                };
                let demand = sample.classify_demand();
                if demand != Demand::Low {
                    demands.insert(load.writer, demand);
                }
                if let Demand::High(..) = demand {
                    self.watch_database(database);
                }
            }
        }
        demands
    }
}

/// `target` is a node, and perhaps one of its threads.
fn build_request(
    catalog: &Catalog,
    reason: HandoffReason,
    size: Option<Size>,
    target: Option<(NodeId, Option<u16>)>,
) -> DatabaseCommand {
    let (node, shard) = target.unzip();
    DatabaseCommand::RequestHandoff(HandoffRequest {
        size,
        node,
        shard: shard.flatten(),
        reason: (catalog.get_version() >= FIRST_WITH_THREAD_LOADS).then_some(reason),
        ..HandoffRequest::new(HandoffRequester::Autoscaler)
    })
}

fn is_movable(
    database: &Database,
    histories: &BTreeMap<DatabaseId, History>,
    settled_revision: Revision,
    now: Duration,
) -> bool {
    database.get_active_handoff().is_none()
        && !is_held(database, settled_revision)
        && (histories.get(&database.id)).is_none_or(|it| !it.is_paused(database, now))
}

/// Returns whether the autoscaler has moved `database` up since an operator last chose for it.
fn is_raised(database: &Database) -> bool {
    use HandoffReason::{Burst, CacheMisses, HighCpu, PeakSize};
    let handoffs = database.handoffs.iter().rev();
    (handoffs.filter(|it| it.state == HandoffState::Completed))
        .take_while(|it| !is_operator_choice(it))
        .any(|it| {
            matches!(
                it.request.reason,
                Some(Burst | CacheMisses | HighCpu | PeakSize)
            )
        })
}

/// Returns the largest size below `size` that has a node to move to.
fn find_smaller_size(catalog: &Catalog, size: Size) -> Option<Size> {
    let nodes = catalog.get_nodes().iter();
    let targets = nodes.filter(|node| node.is_eligible() && node.has_writer_capacity());
    targets
        .filter_map(|node| node.registration.size)
        .filter(|other| *other < size)
        .max()
}

fn is_operator_choice(handoff: &Handoff) -> bool {
    let request = &handoff.request;
    request.requester == HandoffRequester::Operator
        && (request.size.is_some() || request.node.is_some())
}

fn is_balancing_move(handoff: &Handoff) -> bool {
    handoff.request.requester == HandoffRequester::Autoscaler && handoff.request.size.is_none()
}
