//! Chooses the thread for a busy writer, and reserves its demand there until the reports show it.
//! So simultaneous moves never herd on one thread.

use std::collections::BTreeMap;
use std::time::Duration;

use tenure_protocol::{DatabaseId, Size, WriterLocation};

use super::threads::{Hosts, ThreadId};
use crate::catalog::{Catalog, Database, HandoffState};

/// A move fills a thread to at most this utilization, which is clear of an overload.
pub(super) const TARGET_UTILIZATION: f64 = 0.7;
/// A writer of any demand may have a thread with at most this utilization.
const IDLE_UTILIZATION: f64 = 0.15;
/// After a handoff's end, until one whole sample has followed it.
const SETTLE_TIME: Duration = Duration::from_millis(500);
/// A handoff that takes longer no longer keeps its threads' other writers from moving.
const MAX_SOURCE_WAIT: Duration = Duration::from_secs(2);
const MAX_RESERVATION_TIME: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub(super) struct Target {
    pub thread: ThreadId,
    /// With the reservations, and without the writer.
    pub utilization: f64,
    /// How much longer the writer's work takes there.
    pub slowdown: f64,
}

#[derive(Clone, Debug)]
struct Move {
    source: ThreadId,
    target: ThreadId,
    demand: f64,
    requested_at: Duration,
    ended_at: Option<Duration>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Reservations {
    moves: BTreeMap<DatabaseId, Move>,
    demand_by_thread: BTreeMap<ThreadId, f64>,
}

pub(super) fn get_thread_id(location: &WriterLocation) -> ThreadId {
    (location.node.id.clone(), location.shard)
}

impl Reservations {
    pub fn count_moves(&self) -> usize {
        self.moves.len()
    }

    /// Drops the moves that the reports show, and keeps the others' threads from counting as overloaded.
    pub fn expire_moves(&mut self, catalog: &Catalog, hosts: &mut Hosts, now: Duration) {
        self.demand_by_thread.clear();
        self.moves.retain(|id, planned| {
            let database = catalog.get_database(*id);
            // A request of the other kind of round may not have been applied at the first check.
            planned.ended_at = (database.and_then(Database::get_active_handoff).is_none())
                .then(|| planned.ended_at.unwrap_or(now));
            let expires_at = (planned.ended_at)
                .map_or(planned.requested_at + MAX_RESERVATION_TIME, |it| {
                    it + SETTLE_TIME
                });
            if now >= expires_at {
                return false;
            }
            if planned.ended_at.is_some() || now < planned.requested_at + MAX_SOURCE_WAIT {
                for id in [&planned.source, &planned.target] {
                    if let Some(thread) = hosts.get_thread_mut(id) {
                        thread.restart_observation();
                    }
                }
            }
            *self
                .demand_by_thread
                .entry(planned.target.clone())
                .or_default() += planned.demand;
            true
        });
    }

    /// `demand` is the writer's on its current host.
    pub fn reserve_thread(
        &mut self,
        id: DatabaseId,
        source: &WriterLocation,
        target: &Target,
        demand: f64,
        now: Duration,
    ) {
        let planned = Move {
            source: get_thread_id(source),
            target: target.thread.clone(),
            demand: demand * target.slowdown,
            requested_at: now,
            ended_at: None,
        };
        *self
            .demand_by_thread
            .entry(planned.target.clone())
            .or_default() += planned.demand;
        self.moves.insert(id, planned);
    }

    /// Iterates over the threads of `size` that have room for `database`'s writer, whose share is `share`.
    pub fn iter_targets<'a>(
        &'a self,
        catalog: &'a Catalog,
        hosts: &'a Hosts,
        database: &'a Database,
        size: Size,
        share: f64,
    ) -> impl Iterator<Item = Target> + 'a {
        let source = database.get_assignment().map(|it| &it.writer.location);
        let source = source.and_then(|it| Some((it, hosts.get_host(&it.node.id)?)));
        let failed = (database.handoffs.last()).filter(|it| it.state == HandoffState::Failed);
        let eligible_hosts = hosts.iter().filter_map(move |(id, host)| {
            let ((source, source_host), node) = (source?, catalog.get_nodes().get(id)?);
            let is_eligible = node.registration.size == Some(size)
                && node.is_eligible()
                && node.has_writer_capacity()
                && (node.link_faults.is_empty() || *id == source.node.id)
                && failed.is_none_or(|handoff| !handoff.to_nodes.contains(id));
            is_eligible.then(|| (id, host, source, source_host.compare_speed(host)))
        });
        eligible_hosts.flat_map(move |(id, host, source, slowdown)| {
            host.threads.iter().filter_map(move |(shard, thread)| {
                let thread_id = (id.clone(), *shard);
                let reserved = self.demand_by_thread.get(&thread_id).unwrap_or(&0.0);
                let utilization = thread.get_expected_utilization() + reserved;
                let has_room = utilization + share * slowdown <= TARGET_UTILIZATION
                    || (utilization <= IDLE_UTILIZATION && slowdown <= 1.0);
                (has_room && (id, *shard) != (&source.node.id, source.shard)).then_some(Target {
                    thread: thread_id,
                    utilization,
                    slowdown,
                })
            })
        })
    }
}

/// Prefers a host that is no slower, then the writer's zone, then the least utilized thread.
pub(super) fn choose_target(
    catalog: &Catalog,
    source: &WriterLocation,
    targets: impl Iterator<Item = Target>,
) -> Option<Target> {
    let nodes = catalog.get_nodes();
    let zone = nodes[&source.node.id].get_zone();
    let rank = |it: &Target| (it.slowdown > 1.0, nodes[&it.thread.0].get_zone() != zone);
    targets.min_by(|left, right| {
        (rank(left).cmp(&rank(right))).then(left.utilization.total_cmp(&right.utilization))
    })
}
