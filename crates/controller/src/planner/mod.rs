//! Decides what the leader does next, without I/O, a clock or randomness.
//!
//! A [`Planner`] serves one database. Each pass starts from the catalog entry and states every call
//! that the entry requires; a call that was stated before yields its reply instead of being sent
//! again. A reply that settles something becomes a command, which changes the entry for the next
//! pass. The planner remembers only replies and timers, so a new leader resumes every operation by
//! starting with empty planners and repeating idempotent calls.
//!
//! [`FailureDetector`] turns probe results into the health of nodes and links.
//! [`Admission`] decides when a wake may start, and [`Autoscaler`] when a database changes its size.
//! [`StandbyPlanner`] decides which databases have a standby.
//! [`Placer`] chooses the nodes for each command, and [`ZoneAudit`] finds what a zone's loss would harm.
//! [`ScanQueue`] paces the passes after a node's change, and [`RepairQueue`] the copies that replace lost acceptors.

mod admission;
mod autoscaler;
mod calls;
mod cleanup;
mod failovers;
mod failure_detector;
mod handoff;
mod link_faults;
mod membership;
mod operation_queue;
mod ownership;
mod pass;
mod placement;
mod repair_queue;
mod scan_queue;
mod standbys;
mod stop;
mod suspension;
mod writer;
mod zone_audit;
mod zone_report;
mod zones;

use std::collections::BTreeMap;
use std::time::Duration;

use tenure_protocol::{DatabaseId, NodeId};

pub use admission::{Admission, AdmissionResult};
pub use autoscaler::{
    Autoscaler, FIRST_WITH_THREAD_LOADS, LoadReports, Obstacles, SAMPLE_INTERVAL,
    THREAD_SAMPLE_INTERVAL, ThreadReports,
};
pub use calls::{Call, CallId, Reply};
pub use failovers::{list_lost_databases, plan_announcements};
pub use failure_detector::{
    FailureDetector, PROBE_INTERVAL, ProbeResult, ProbeTarget, grade_round_trip,
};
pub use ownership::{
    StoreMismatch, StoreProblem, check_backup_store, check_commit_times, check_record_times,
    check_store,
};
use placement::has_effect;
pub use placement::{
    Placer, Reservation, ThreadDemands, apply_placed_command, place_restored_databases,
};
pub use repair_queue::RepairQueue;
pub use scan_queue::ScanQueue;
pub use standbys::StandbyPlanner;
pub use zone_audit::{AUDIT_STEP_INTERVAL, ZoneAudit};
pub use zone_report::ZoneReport;

use crate::catalog::{Catalog, Database, DatabaseCommand};
use calls::CallTable;
use pass::{Pass, Timer};

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// Report the end of each with [`Planner::record_reply`].
    pub calls: Vec<(CallId, Call)>,
    /// Report its end, whatever the outcome, with [`Planner::finish_command`].
    pub command: Option<DatabaseCommand>,
    /// When to plan again if nothing else happens. It replaces any earlier deadline.
    pub deadline: Option<Duration>,
}

/// Call [`Planner::run_pass`] after each of the other methods, at the plan's deadline, and whenever
/// the database's entry or any node's entry changes. Times count from any fixed origin.
#[derive(Clone, Debug)]
pub struct Planner {
    database: DatabaseId,
    calls: CallTable,
    /// Each running timer with its start time.
    timers: Vec<(Timer, Duration)>,
    is_command_in_flight: bool,
    is_writer_suspected: bool,
    /// When each gateway last suspected the writer. The next pass fills in a missing time.
    suspicions: BTreeMap<NodeId, Option<Duration>>,
}

impl Planner {
    pub fn new(database: DatabaseId) -> Self {
        Self {
            database,
            calls: CallTable::default(),
            timers: Vec::new(),
            is_command_in_flight: false,
            is_writer_suspected: false,
            suspicions: BTreeMap::new(),
        }
    }

    pub fn run_pass(&mut self, catalog: &Catalog, now: Duration) -> Plan {
        let previous_timers = std::mem::take(&mut self.timers);
        let mut plan = Plan::default();
        self.suspicions
            .retain(|_, time| now < *time.get_or_insert(now) + link_faults::SUSPICION_LIFETIME);
        if let Some(database) = catalog.get_entry(self.database) {
            Pass {
                catalog,
                nodes: catalog.get_nodes(),
                database,
                now,
                previous_timers,
                planner: self,
                plan: &mut plan,
            }
            .plan_database();
        }
        self.calls.finish_pass(now, &mut plan);
        plan
    }

    /// `reply` is `None` if the call failed or timed out. It is then repeated after a backoff.
    pub fn record_reply(&mut self, id: CallId, reply: Option<Reply>, now: Duration) {
        self.calls.record_reply(id, reply, now);
    }

    /// Returns false if the plan no longer needs the call, which may then be reported as failed without being sent.
    pub fn is_call_awaited(&self, id: CallId) -> bool {
        self.calls.is_call_awaited(id)
    }

    /// Returns a call that the plan still needs and whose last attempt failed.
    pub fn find_failing_call(&self) -> Option<&Call> {
        self.calls.find_failing_call()
    }

    pub fn finish_command(&mut self) {
        self.is_command_in_flight = false;
    }

    /// `gateway` cannot use the writer, so the planner checks that it still exists.
    pub fn suspect_writer(&mut self, gateway: NodeId) {
        self.suspicions.insert(gateway, None);
        self.is_writer_suspected = true;
    }

    /// Returns whether the planner remembers and awaits nothing, and so may be dropped.
    pub fn is_idle(&self) -> bool {
        self.calls.is_empty() && self.timers.is_empty() && !self.is_command_in_flight
    }
}

/// Iterates over the databases to plan after a node's entry or the leader has changed.
pub fn iter_unsettled_databases(catalog: &Catalog) -> impl Iterator<Item = &Database> {
    let nodes = catalog.get_nodes();
    let replaced_nodes: Vec<&NodeId> = nodes
        .iter()
        .filter(|node| node.needs_replacement() && node.database_count > 0)
        .map(|node| node.get_id())
        .collect();
    let entries: Box<dyn Iterator<Item = &Database>> = match !replaced_nodes.is_empty() {
        true => Box::new(catalog.iter_entries()),
        false => Box::new(catalog.iter_active_entries()),
    };
    entries.filter(move |database| {
        let is_stored_on =
            |id: &&NodeId| database.acceptors.contains(id) || database.page_servers.contains(id);
        database.get_assignment().is_some()
            || database.next_acceptors.is_some()
            || !database.cleanups.is_empty()
            || replaced_nodes.iter().any(is_stored_on)
    })
}
