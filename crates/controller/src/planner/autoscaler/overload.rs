//! Moves writers off a thread that is overloaded or whose host is slow, and takes a burst to the
//! size that it needs.
//!
//! A move must leave its target clearly less utilized than its source was, so none justifies its
//! reversal. A load or a slowdown that follows a writer meets a pause that doubles with each move.

use std::collections::BTreeMap;
use std::time::Duration;

use tenure_protocol::{DatabaseId, NodeId, Size, WriterLocation};

use super::demand::find_size_for;
use super::reservations::{Reservations, TARGET_UTILIZATION, Target, choose_target};
use super::sizing::iter_larger_sizes;
use super::threads::{Host, Hosts, Thread, Writer};
use crate::catalog::{Catalog, Database, HandoffReason};

/// How far a target must stay below its source's utilization, so that noise moves nothing.
const MIN_UTILIZATION_GAP: f64 = 0.1;
/// A writer with this share leaves a slow host, and is reported if a pin holds it on an overloaded thread.
const HOT_SHARE: f64 = 0.15;
/// Writers below this share move only if together they have [`MIN_UTILIZATION_GAP`].
const MIN_SHARE: f64 = 0.01;
/// A queue of sessions hides a burst's demand. Each request in it stands for this many cores.
const CORES_PER_QUEUED_REQUEST: f64 = 0.25;
/// These bound the pages in transit, from one thread and in the cluster.
const MAX_MOVES_PER_THREAD: usize = 32;
const MAX_MOVE_COUNT: usize = 128;
const MIN_PAUSE: Duration = Duration::from_secs(2);
const MAX_PAUSE: Duration = Duration::from_secs(600);
/// Each such period without a move, after a pause's end, halves the next pause.
const PAUSE_HALF_LIFE: Duration = Duration::from_secs(120);
/// How long a notice outlasts its reason.
const NOTICE_TIME: Duration = Duration::from_secs(10);

pub(super) struct PlannedMove {
    pub database: DatabaseId,
    pub target: Target,
    pub size: Size,
    pub reason: HandoffReason,
}

#[derive(Default)]
pub(super) struct OverloadPlan {
    pub moves: Vec<PlannedMove>,
    /// The sizes that the pinned writers of overloaded threads need.
    pub needed_sizes: Vec<(DatabaseId, Size)>,
}

#[derive(Clone, Copy, Debug)]
struct Pause {
    duration: Duration,
    ends_at: Duration,
}

impl Pause {
    /// Returns the pause after a move at `now`, unless that is the minimum again.
    fn get_next_duration(&self, now: Duration) -> Option<Duration> {
        let half_life_count = now
            .saturating_sub(self.ends_at)
            .div_duration_f64(PAUSE_HALF_LIFE);
        let duration = self
            .duration
            .mul_f64(2.0 * 0.5_f64.powf(half_life_count.floor()));
        (duration > MIN_PAUSE).then_some(duration.min(MAX_PAUSE))
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct OverloadBalancer {
    pauses: BTreeMap<DatabaseId, Pause>,
    /// When a pin last kept each database from the CPU that it needs.
    pub pinned_at: BTreeMap<DatabaseId, Duration>,
    /// When a busy writer of each node last found no thread with room.
    pub crowded_at: BTreeMap<NodeId, Duration>,
}

pub(super) struct Round<'a> {
    pub catalog: &'a Catalog,
    pub hosts: &'a Hosts,
    pub reservations: &'a mut Reservations,
    pub is_movable: &'a dyn Fn(&Database) -> bool,
    pub now: Duration,
}

/// A writer that is still its database's.
struct Mover<'a> {
    database: &'a Database,
    location: &'a WriterLocation,
    /// Of its node.
    size: Size,
    writer: &'a Writer,
    /// Its share, or more on a saturated thread.
    demand: f64,
}

impl<'a> Mover<'a> {
    fn new(catalog: &'a Catalog, thread: &Thread, writer: &'a Writer) -> Option<Self> {
        let database = catalog.get_database(writer.database)?;
        let location = &database.get_assignment()?.writer.location;
        (location.id == writer.id).then_some(Self {
            database,
            location,
            size: catalog.get_nodes()[&location.node.id].registration.size?,
            writer,
            demand: writer.share * thread.get_demand_factor(),
        })
    }

    fn find_needed_size(&self) -> Size {
        let queued_count = self.writer.concurrency * u32::from(self.writer.is_bursting());
        let cores = self.demand.min(1.0) + self.writer.offloaded_cores;
        find_size_for(cores.max(f64::from(queued_count) * CORES_PER_QUEUED_REQUEST))
    }

    fn iter_larger_sizes(&self, needed_size: Size) -> impl Iterator<Item = Size> {
        iter_larger_sizes(self.size, needed_size).filter(|_| self.database.is_autoscaled)
    }

    /// Returns the size within which it may move.
    fn get_rebalanced_size(&self) -> Option<Size> {
        (self.database.is_rebalanced()).then_some(match self.database.is_autoscaled {
            true => self.size,
            false => self.database.size,
        })
    }
}

impl Round<'_> {
    fn find_target(
        &self,
        mover: &Mover,
        mut sizes: impl Iterator<Item = Size>,
        is_gain: impl Fn(&Target) -> bool,
    ) -> Option<(Size, Target)> {
        sizes.find_map(|size| {
            let (catalog, share) = (self.catalog, mover.writer.share);
            let targets =
                (self.reservations).iter_targets(catalog, self.hosts, mover.database, size, share);
            Some((
                size,
                choose_target(catalog, mover.location, targets.filter(&is_gain))?,
            ))
        })
    }
}

impl OverloadBalancer {
    pub fn plan_moves(&mut self, mut round: Round) -> OverloadPlan {
        let now = round.now;
        (self.pauses).retain(|_, pause| pause.get_next_duration(now).is_some());
        self.pinned_at.retain(|_, time| now < *time + NOTICE_TIME);
        self.crowded_at.retain(|_, time| now < *time + NOTICE_TIME);
        let mut sources = Vec::new();
        for (_, host) in round.hosts.iter() {
            let threads = host.threads.values().filter(|thread| {
                thread.is_overloaded()
                    || host.is_slow()
                    || thread.writers.iter().any(Writer::is_bursting)
            });
            sources.extend(threads.map(|thread| (host, thread)));
        }
        sources.sort_by(|left, right| right.1.utilization.total_cmp(&left.1.utilization));
        let mut plan = OverloadPlan::default();
        for (host, thread) in sources {
            self.relieve_thread(&mut round, host, thread, &mut plan);
        }
        plan
    }

    fn relieve_thread(
        &mut self,
        round: &mut Round,
        host: &Host,
        thread: &Thread,
        plan: &mut OverloadPlan,
    ) {
        let (catalog, now, initial_move_count) = (round.catalog, round.now, plan.moves.len());
        let shares = thread.writers.iter().map(|writer| writer.share);
        let small_total = thread.utilization - shares.filter(|it| *it >= MIN_SHARE).sum::<f64>();
        let movers = (thread.writers.iter())
            .filter(|it| {
                it.share + it.offloaded_cores >= MIN_SHARE || small_total >= MIN_UTILIZATION_GAP
            })
            .filter_map(|writer| Mover::new(catalog, thread, writer));
        let mut remaining_demand = thread.utilization * thread.get_demand_factor();
        for mover in movers {
            let (id, writer) = (mover.database.id, mover.writer);
            let move_count = plan.moves.len() - initial_move_count;
            let is_overloaded = thread.is_overloaded()
                && (move_count == 0 || remaining_demand > TARGET_UTILIZATION);
            let is_hot = writer.share >= HOT_SHARE;
            if writer.is_pinned && (writer.is_bursting() || (is_hot && thread.is_overloaded())) {
                plan.needed_sizes.push((id, mover.find_needed_size()));
                if mover.database.is_autoscaled || mover.database.is_rebalanced() {
                    self.pinned_at.insert(id, now);
                }
            }
            if writer.is_pinned
                || !writer.has_lasting_load
                || move_count >= MAX_MOVES_PER_THREAD
                || round.reservations.count_moves() >= MAX_MOVE_COUNT
                || self.pauses.get(&id).is_some_and(|it| now < it.ends_at)
                || !(round.is_movable)(mover.database)
            {
                continue;
            }
            let mut choice = None;
            let own_size = || mover.get_rebalanced_size().into_iter();
            if writer.is_bursting() {
                let sizes = mover.iter_larger_sizes(mover.find_needed_size());
                let target = round.find_target(&mover, sizes, |it| it.slowdown <= 1.0);
                choice = target.zip(Some(HandoffReason::Burst));
            }
            if choice.is_none() && is_hot && host.is_slow() {
                let target = round.find_target(&mover, own_size(), |it| it.slowdown < 1.0);
                choice = target.zip(Some(HandoffReason::SlowHost));
            }
            if choice.is_none() && is_overloaded {
                let max_utilization = remaining_demand - MIN_UTILIZATION_GAP;
                let is_gain =
                    |it: &Target| it.utilization + mover.demand * it.slowdown <= max_utilization;
                let sizes = own_size().chain(mover.iter_larger_sizes(mover.size));
                let target = round.find_target(&mover, sizes, is_gain);
                if target.is_none() && mover.demand <= max_utilization && own_size().count() > 0 {
                    self.crowded_at.insert(mover.location.node.id.clone(), now);
                }
                choice = target.zip(Some(HandoffReason::OverloadedThread));
            }
            if let Some(((size, target), reason)) = choice {
                remaining_demand -= mover.demand;
                (round.reservations).reserve_thread(id, mover.location, &target, mover.demand, now);
                self.start_pause(id, now);
                plan.moves.push(PlannedMove {
                    database: id,
                    target,
                    size,
                    reason,
                });
            }
        }
    }

    fn start_pause(&mut self, id: DatabaseId, now: Duration) {
        let duration = self
            .pauses
            .get(&id)
            .and_then(|it| it.get_next_duration(now));
        let duration = duration.unwrap_or(MIN_PAUSE);
        let ends_at = now + duration;
        self.pauses.insert(id, Pause { duration, ends_at });
    }
}
