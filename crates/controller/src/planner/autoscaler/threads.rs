//! What the leader knows of each compute thread: its utilization, its busiest writers, and the
//! speed of its host.

use std::collections::BTreeMap;
use std::time::Duration;

use tenure_protocol::messages::thread_load::ThreadLoad;
use tenure_protocol::{DatabaseId, NodeId, Revision, Role, Size, WriterId, WriterLocation};

use crate::catalog::Catalog;
use crate::planner::placement::ThreadDemands;

/// Utilizations, in which a wait for a core counts as work.
const SATURATED_UTILIZATION: f64 = 0.9;
const OVERLOADED_UTILIZATION: f64 = 0.8;
/// A thread whose own work delays events by this much is overloaded at any utilization.
const OVERLOADED_DELAY: Duration = Duration::from_millis(10);
const SATURATED_AFTER: Duration = Duration::from_millis(400);
const OVERLOADED_AFTER: Duration = Duration::from_millis(1400);
/// A saturated thread hides its writers' demand. This multiple of their shares stands for it.
const SATURATION_FACTOR: f64 = 1.5;
/// The time constant of a thread's mean utilization.
const UTILIZATION_MEMORY: Duration = Duration::from_secs(3);
/// A thread without a report for this long is neither a source nor a target.
const MAX_REPORT_AGE: Duration = Duration::from_secs(1);

/// A writer's load is lasting if two reports within this time list it. A start is in one only.
const LISTING_MEMORY: Duration = Duration::from_millis(1500);
/// A writer with this share of a saturated thread would saturate any other.
const DOMINANT_SHARE: f64 = 0.6;
/// Fewer simultaneous requests are a batch job rather than a queue.
const MIN_BURST_CONCURRENCY: u32 = 4;

/// A slowdown is the factor by which work takes longer on a host than on one with free cores.
const MIN_SLOWDOWN: f64 = 1.5;
const MAX_SLOWDOWN: f64 = 4.0;
const SLOW_AFTER: Duration = Duration::from_secs(2);
/// The time constant of a host's slowdown, in CPU time. So one that has lost its writers stays suspect,
/// and that fades with the second constant.
const SLOWDOWN_MEMORY: Duration = Duration::from_millis(300);
const IDLE_SLOWDOWN_MEMORY: Duration = Duration::from_secs(60);
/// A mean wait for a core of this length counts as half the speed.
const HALF_SPEED_DELAY: Duration = Duration::from_millis(4);
const HOST_DELAY_MEMORY: Duration = Duration::from_secs(1);
/// A host that has just come up has no work yet that would show it slow, and its zone may be catching up.
const MIN_OBSERVED_TIME: Duration = Duration::from_secs(10);

pub type ThreadId = (NodeId, u16);
/// The load of each compute thread that answered in one round.
pub type ThreadReports = BTreeMap<ThreadId, ThreadLoad>;

#[derive(Clone, Debug, Default)]
pub(super) struct Hosts(BTreeMap<NodeId, Host>);

#[derive(Clone, Debug)]
pub(super) struct Host {
    incarnation: Revision,
    /// From the busy time for each second of CPU time, and from the wait for a core.
    cpu_slowdown: f64,
    delay_slowdown: f64,
    slow_time: Duration,
    /// Up to [`MIN_OBSERVED_TIME`].
    observed_time: Duration,
    /// Omits those without a recent report.
    pub threads: BTreeMap<u16, Thread>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Thread {
    reported_at: Duration,
    /// In the latest report.
    pub utilization: f64,
    mean_utilization: f64,
    /// Without interruption.
    saturated_time: Duration,
    /// It falls as fast as it rises.
    overloaded_time: Duration,
    /// The largest share first.
    pub writers: Vec<Writer>,
    /// The last report that had each recent writer.
    listed_at: BTreeMap<WriterId, Duration>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Writer {
    pub database: DatabaseId,
    pub id: WriterId,
    /// Its part of the thread's utilization.
    pub share: f64,
    /// What it uses of the node's other threads.
    pub offloaded_cores: f64,
    pub concurrency: u32,
    pub is_pinned: bool,
    pub has_lasting_load: bool,
    /// How long its requests have queued for all the CPU that its size has.
    burst_time: Duration,
}

/// Moves `mean` toward a `sample` that has lasted for `weight`.
fn update_mean(mean: &mut f64, sample: f64, weight: Duration, time_constant: Duration) {
    *mean += (sample - *mean) * (1.0 - (-weight.div_duration_f64(time_constant)).exp());
}

/// A report's interval, except that one sample after a gap proves no lasting state.
fn get_weight(load: &ThreadLoad) -> Duration {
    load.interval.min(super::THREAD_SAMPLE_INTERVAL)
}

impl Writer {
    pub fn is_bursting(&self) -> bool {
        self.burst_time >= SATURATED_AFTER
    }
}

impl Thread {
    fn record_load(&mut self, load: &ThreadLoad, size: Size, now: Duration) {
        let (weight, interval) = (
            get_weight(load),
            load.interval.max(Duration::from_millis(1)),
        );
        let utilization = load.busy_time.div_duration_f64(interval).min(1.0);
        (self.reported_at, self.utilization) = (now, utilization);
        let mean = &mut self.mean_utilization;
        update_mean(mean, utilization, load.interval, UTILIZATION_MEMORY);
        let is_saturated = utilization >= SATURATED_UTILIZATION;
        self.saturated_time = (self.saturated_time + weight) * u32::from(is_saturated);
        let own_delay = load.delay.saturating_sub(load.host_delay);
        self.overloaded_time =
            match utilization >= OVERLOADED_UTILIZATION || own_delay >= OVERLOADED_DELAY {
                true => (self.overloaded_time + weight).min(2 * OVERLOADED_AFTER),
                false => self.overloaded_time.saturating_sub(weight),
            };

        let previous_writers = std::mem::take(&mut self.writers);
        (self.listed_at).retain(|_, time| now <= *time + LISTING_MEMORY);
        for demand in &load.writers {
            let share = demand.thread_time.div_duration_f64(interval).min(1.0);
            let offloaded_cores = demand.offloaded_time.div_duration_f64(interval);
            let is_at_limit = (is_saturated && share >= DOMINANT_SHARE)
                || offloaded_cores >= SATURATED_UTILIZATION * f64::from(size.get_core_count());
            let mut burst_time = Duration::ZERO;
            if is_at_limit && demand.concurrency >= MIN_BURST_CONCURRENCY {
                let previous = previous_writers.iter().find(|it| it.id == demand.writer);
                burst_time = previous.map_or(Duration::ZERO, |it| it.burst_time) + weight;
            }
            self.writers.push(Writer {
                database: demand.database,
                id: demand.writer,
                share,
                offloaded_cores,
                concurrency: demand.concurrency,
                is_pinned: demand.is_pinned,
                has_lasting_load: self.listed_at.insert(demand.writer, now).is_some(),
                burst_time,
            });
        }
        (self.writers).sort_by(|left, right| right.share.total_cmp(&left.share));
    }

    pub fn is_overloaded(&self) -> bool {
        self.saturated_time >= SATURATED_AFTER || self.overloaded_time >= OVERLOADED_AFTER
    }

    /// Returns the factor from a writer's share to its demand.
    pub fn get_demand_factor(&self) -> f64 {
        match self.saturated_time.is_zero() {
            true => 1.0,
            false => SATURATION_FACTOR,
        }
    }

    /// Returns the utilization that a new writer would meet. A pause of a few seconds does not hide a load.
    pub fn get_expected_utilization(&self) -> f64 {
        self.utilization.max(self.mean_utilization)
    }

    /// Requires new evidence of an overload.
    pub fn restart_observation(&mut self) {
        self.saturated_time = self.saturated_time.min(Duration::from_nanos(1));
        self.overloaded_time = Duration::ZERO;
    }
}

impl Host {
    fn new(incarnation: Revision) -> Self {
        Self {
            incarnation,
            cpu_slowdown: 1.0,
            delay_slowdown: 1.0,
            slow_time: Duration::ZERO,
            observed_time: Duration::ZERO,
            threads: BTreeMap::new(),
        }
    }

    fn record_speed(&mut self, loads: &[&ThreadLoad]) {
        let Some(weight) = loads.iter().map(|load| get_weight(load)).max() else {
            return;
        };
        self.observed_time = (self.observed_time + weight).min(MIN_OBSERVED_TIME);
        let sum =
            |get: fn(&ThreadLoad) -> Duration| loads.iter().map(|it| get(it)).sum::<Duration>();
        let (busy_time, cpu_time) = (sum(|it| it.busy_time), sum(|it| it.cpu_time));
        let sample = busy_time.div_duration_f64(cpu_time).min(MAX_SLOWDOWN);
        update_mean(&mut self.cpu_slowdown, 1.0, weight, IDLE_SLOWDOWN_MEMORY);
        let cpu_weight = cpu_time.min(weight);
        update_mean(&mut self.cpu_slowdown, sample, cpu_weight, SLOWDOWN_MEMORY);
        let delay = sum(|it| it.host_delay) / loads.len() as u32;
        let sample = (1.0 + delay.div_duration_f64(HALF_SPEED_DELAY)).min(MAX_SLOWDOWN);
        update_mean(&mut self.delay_slowdown, sample, weight, HOST_DELAY_MEMORY);
        self.slow_time = (self.slow_time + weight) * u32::from(self.get_slowdown() >= MIN_SLOWDOWN);
    }

    pub fn get_slowdown(&self) -> f64 {
        self.cpu_slowdown.max(self.delay_slowdown)
    }

    /// Returns whether its threads have reported, and none has spare time.
    pub fn is_full(&self) -> bool {
        let utilizations = self.threads.values().map(Thread::get_expected_utilization);
        utilizations.reduce(f64::min) >= Some(OVERLOADED_UTILIZATION)
    }

    pub fn is_slow(&self) -> bool {
        self.slow_time >= SLOW_AFTER
    }

    /// Returns how much longer work takes on `other`, or exactly 1 if the difference may be noise.
    pub fn compare_speed(&self, other: &Self) -> f64 {
        let ratio = other.get_slowdown() / self.get_slowdown();
        // Reports of one round can differ in weight.
        let is_unproven = ratio < 1.0 && other.observed_time + SLOW_AFTER < self.observed_time;
        match ratio.max(ratio.recip()) >= MIN_SLOWDOWN && !is_unproven {
            true => ratio,
            false => 1.0,
        }
    }
}

impl Hosts {
    pub fn record_reports(&mut self, catalog: &Catalog, reports: &ThreadReports, now: Duration) {
        let mut previous = std::mem::take(&mut self.0);
        let nodes = catalog.get_nodes().iter_role(Role::Compute);
        for node in nodes.filter(|node| node.is_up()) {
            let (id, size) = (node.get_id(), node.registration.size.unwrap_or(Size::Small));
            let host = (previous.remove(id)).filter(|host| host.incarnation == node.incarnation);
            let mut host = host.unwrap_or_else(|| Host::new(node.incarnation));
            let mut loads = Vec::new();
            for ((_, shard), load) in reports.range((id.clone(), 0)..=(id.clone(), u16::MAX)) {
                let thread = host.threads.entry(*shard).or_default();
                thread.record_load(load, size, now);
                loads.push(load);
            }
            host.record_speed(&loads);
            (host.threads).retain(|_, thread| now <= thread.reported_at + MAX_REPORT_AGE);
            self.0.insert(id.clone(), host);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&NodeId, &Host)> {
        self.0.iter()
    }

    pub fn get_host(&self, node: &NodeId) -> Option<&Host> {
        self.0.get(node)
    }

    pub fn get_thread_mut(&mut self, (node, shard): &ThreadId) -> Option<&mut Thread> {
        self.0.get_mut(node)?.threads.get_mut(shard)
    }

    /// Returns `None` for a writer that uses next to nothing.
    pub fn find_writer(&self, location: &WriterLocation) -> Option<(&Thread, &Writer)> {
        let thread = self
            .0
            .get(&location.node.id)?
            .threads
            .get(&location.shard)?;
        let writer = thread.writers.iter().find(|it| it.id == location.id)?;
        Some((thread, writer))
    }

    pub fn build_demands(&self) -> ThreadDemands {
        let mut demands = ThreadDemands::default();
        for (node, host) in &self.0 {
            let slowdown = if host.is_slow() {
                host.get_slowdown()
            } else {
                1.0
            };
            for (shard, thread) in &host.threads {
                demands.set_thread(node, *shard, thread.get_expected_utilization(), slowdown);
                for writer in &thread.writers {
                    let demand = writer.share * thread.get_demand_factor() / slowdown;
                    demands.set_database(writer.database, demand);
                }
            }
        }
        demands
    }
}
