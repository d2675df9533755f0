//! The last hour of each database's load, and the events in it. It does no I/O and reads no clock.
//!
//! It is in the leader's memory only. All databases share one budget, so each keeps fewer
//! [samples] and events the more of them there are.

mod samples;

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tenure_protocol::messages::compute_control::WriterLoad;
use tenure_protocol::messages::session::PinReason;
use tenure_protocol::{DatabaseId, HandoffId, NodeId, Revision, WriterId};

use self::samples::Samples;
pub use self::samples::{Cause, Sample};
use crate::catalog::{Catalog, Database, HandoffState};
use crate::planner::LoadReports;

const RETENTION: Duration = Duration::from_hours(1);
/// A sample takes 32 bytes and an event 48, and a database may keep a quarter as many events as samples.
const MAX_SAMPLE_COUNT: usize = 1_500_000;
const MIN_SAMPLES_PER_DATABASE: usize = 16;
const MAX_SAMPLES_PER_DATABASE: usize = 361;
/// Beyond this number of databases, the stopped ones with the oldest events are forgotten.
const MAX_DATABASE_COUNT: usize = 100_000;
/// Each round prunes one in this many databases. It is prime, since ids often have a stride.
const PRUNE_ROUND_COUNT: u64 = 17;
/// In a stall, requests wait this long on average for one cause.
const MIN_STALL_WAIT: Duration = Duration::from_millis(500);
/// What a round sees has happened within this time.
const MAX_ROUND_GAP: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EventKind {
    Wake(NodeId),
    Stop {
        is_forced: bool,
    },
    /// With the lost writer's node.
    Failover(NodeId, FailoverCause),
    Stall {
        cause: Cause,
        end_us: u64,
    },
    /// The catalog has the handoff itself.
    Postponement(HandoffId, Vec<PinReason>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FailoverCause {
    NodeDown,
    NodeRestarted,
    WriterFailed,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    /// The Unix time of the round that saw it.
    pub time_us: u64,
    pub kind: EventKind,
}

#[derive(Debug)]
struct SeenWriter {
    id: WriterId,
    node: NodeId,
    node_incarnation: Revision,
}

#[derive(Debug, Default)]
struct Record {
    /// The database's current id.
    id: DatabaseId,
    writer: Option<SeenWriter>,
    samples: Samples,
    /// The oldest first.
    events: VecDeque<Event>,
}

#[derive(Debug, Default)]
pub struct LoadHistory {
    /// By first id, which a restore in place keeps.
    records: FxHashMap<DatabaseId, Record>,
    round_count: u64,
}

fn get_seen_writer(database: &Database) -> Option<SeenWriter> {
    let writer = &database.get_assignment()?.writer;
    Some(SeenWriter {
        id: writer.location.id,
        node: writer.location.node.id.clone(),
        node_incarnation: writer.node_incarnation,
    })
}

impl Record {
    fn push_event(&mut self, kind: EventKind, time_us: u64, max_sample_count: usize) {
        let excess_count = (self.events.len() + 1).saturating_sub(max_sample_count / 4);
        self.events.drain(..excess_count);
        self.events.reserve_exact(1);
        self.events.push_back(Event { time_us, kind });
    }

    /// Adds the events that explain the difference between the last seen writer and `database`'s.
    fn compare_writer(
        &mut self,
        catalog: &Catalog,
        database: &Database,
        now_us: u64,
        max_count: usize,
    ) {
        self.id = database.id;
        let assignment = database.get_assignment();
        if assignment.map(|it| it.writer.location.id) == self.writer.as_ref().map(|it| it.id) {
            return;
        }
        let previous = std::mem::replace(&mut self.writer, get_seen_writer(database));
        let is_handed_off = database.handoffs.last().is_some_and(|handoff| {
            let min_time_us = now_us.saturating_sub(MAX_ROUND_GAP.as_micros() as u64);
            handoff.state == HandoffState::Completed && handoff.ended_at_us >= Some(min_time_us)
        });
        match previous {
            Some(lost) if assignment.is_some_and(|it| it.lost_writer.is_some()) => {
                let node = &catalog.get_nodes()[&lost.node];
                let cause = match node.incarnation == lost.node_incarnation {
                    false => FailoverCause::NodeRestarted,
                    true if node.is_up() => FailoverCause::WriterFailed,
                    true => FailoverCause::NodeDown,
                };
                return self.push_event(EventKind::Failover(lost.node, cause), now_us, max_count);
            }
            Some(_) if assignment.is_some() && is_handed_off => return,
            Some(_) => {
                let is_forced = database.must_stop();
                self.push_event(EventKind::Stop { is_forced }, now_us, max_count);
            }
            None => {}
        }
        if let Some(node) = self.writer.as_ref().map(|it| it.node.clone()) {
            self.push_event(EventKind::Wake(node), now_us, max_count);
        }
    }

    fn record_stall(&mut self, load: &WriterLoad, now_us: u64, max_count: usize) {
        let request_count = (load.started_request_count.max(load.running_request_count)).max(1);
        // A lone request that neither computes nor has another wait is asleep, or waits for its client.
        let is_stall = |cause: &Cause| match cause {
            Cause::Cpu => false,
            Cause::Queue if load.running_request_count <= 1 => false,
            _ => cause.get_time(load).div_f64(request_count as f64) >= MIN_STALL_WAIT,
        };
        let Some(cause) = Cause::ALL
            .into_iter()
            .filter(is_stall)
            .max_by_key(|it| it.get_time(load))
        else {
            return;
        };
        let is_continued = |event: &&mut Event| {
            matches!(event.kind, EventKind::Stall { cause: it, end_us }
                if it == cause && now_us <= end_us + MAX_ROUND_GAP.as_micros() as u64)
        };
        let kind = EventKind::Stall {
            cause,
            end_us: now_us,
        };
        match self.events.iter_mut().rev().find(is_continued) {
            Some(event) => event.kind = kind,
            None => self.push_event(kind, now_us.saturating_sub(1_000_000), max_count),
        }
    }
}

impl LoadHistory {
    /// Starts with the writers that `catalog` has, and no event.
    pub fn new(catalog: &Catalog) -> Self {
        let records = catalog.iter_active_entries().filter_map(|database| {
            let record = Record {
                id: database.id,
                writer: Some(get_seen_writer(database)?),
                ..Record::default()
            };
            Some((database.get_first_id(), record))
        });
        Self {
            records: records.collect(),
            ..Self::default()
        }
    }

    fn get_max_sample_count(&self) -> usize {
        (MAX_SAMPLE_COUNT / self.records.len().max(1))
            .clamp(MIN_SAMPLES_PER_DATABASE, MAX_SAMPLES_PER_DATABASE)
    }

    /// Call it once a second, with the entries that have changed since the previous call.
    pub fn record_round(
        &mut self,
        catalog: &Catalog,
        changed_ids: impl Iterator<Item = DatabaseId>,
        reports: &LoadReports,
        now_us: u64,
    ) {
        self.round_count += 1;
        let max_count = self.get_max_sample_count();
        for database in changed_ids.filter_map(|id| catalog.get_database(id)) {
            let first_id = database.get_first_id();
            if database.get_assignment().is_some() || self.records.contains_key(&first_id) {
                let record = self.records.entry(first_id).or_default();
                record.compare_writer(catalog, database, now_us, max_count);
            }
        }
        for ((node, _), report) in reports {
            for load in &report.writers {
                let database = catalog.get_database(load.database);
                let record = database.and_then(|it| self.records.get_mut(&it.get_first_id()));
                if let Some((record, size)) =
                    record.zip(catalog.get_nodes()[node].registration.size)
                {
                    (record.samples).record_load(
                        load,
                        size,
                        (now_us / 1_000_000) as u32,
                        max_count,
                    );
                    record.record_stall(load, now_us, max_count);
                }
            }
        }
        self.prune_records(catalog, now_us);
    }

    /// Prunes a part of the records, and compares them with the catalog, which may have lost their databases.
    fn prune_records(&mut self, catalog: &Catalog, now_us: u64) {
        let (max_count, phase) = (
            self.get_max_sample_count(),
            self.round_count % PRUNE_ROUND_COUNT,
        );
        let min_time_us = now_us.saturating_sub(RETENTION.as_micros() as u64);
        let min_stop_time_us = self.find_min_stop_time().max(min_time_us);
        self.records.retain(|first_id, record| {
            let is_due = first_id.0 % PRUNE_ROUND_COUNT == phase;
            if record.writer.is_some() && is_due {
                match catalog.get_database(record.id) {
                    Some(database) => record.compare_writer(catalog, database, now_us, max_count),
                    None => record.writer = None,
                }
            }
            if is_due {
                (record.samples).prune_samples((min_time_us / 1_000_000) as u32, max_count);
                record.events.retain(|it| it.time_us >= min_time_us);
            }
            record.writer.is_some()
                || record
                    .events
                    .back()
                    .is_some_and(|it| it.time_us >= min_stop_time_us)
        });
    }

    /// Returns the time of the last event before which a stopped database is forgotten. It frees a tenth at once.
    fn find_min_stop_time(&self) -> u64 {
        if self.records.len() <= MAX_DATABASE_COUNT {
            return 0;
        }
        let stopped = self.records.values().filter(|it| it.writer.is_none());
        let mut times = Vec::from_iter(stopped.filter_map(|it| Some(it.events.back()?.time_us)));
        match self.records.len() - MAX_DATABASE_COUNT * 9 / 10 {
            index if index < times.len() => *times.select_nth_unstable(index).1 + 1,
            _ => u64::MAX,
        }
    }

    /// Adds `reasons` to those for which `handoff` has been postponed.
    pub fn record_blockers(
        &mut self,
        database: &Database,
        handoff: HandoffId,
        mut reasons: Vec<PinReason>,
        now_us: u64,
    ) {
        let max_count = self.get_max_sample_count();
        let Some(record) = self.records.get_mut(&database.get_first_id()) else {
            return;
        };
        record.events.retain_mut(|event| match &mut event.kind {
            EventKind::Postponement(id, earlier) if *id == handoff => {
                reasons.append(earlier);
                false
            }
            _ => true,
        });
        reasons.sort_unstable();
        reasons.dedup();
        reasons.shrink_to_fit();
        record.push_event(EventKind::Postponement(handoff, reasons), now_us, max_count);
    }

    pub fn list_samples(&self, database: &Database) -> &[Sample] {
        (self.records.get(&database.get_first_id())).map_or(&[], |record| &record.samples.0)
    }

    pub fn iter_events(&self, database: &Database) -> impl Iterator<Item = &Event> {
        (self.records.get(&database.get_first_id()).into_iter()).flat_map(|record| &record.events)
    }

    /// Returns the bytes of the table and of each database's lists.
    pub fn measure_size(&self) -> usize {
        let lists = self.records.values().map(|it| {
            it.samples.0.capacity() * size_of::<Sample>()
                + it.events.capacity() * size_of::<Event>()
        });
        self.records.capacity() * size_of::<(DatabaseId, Record)>() + lists.sum::<usize>()
    }
}
