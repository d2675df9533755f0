//! Orders and paces the planning of the databases that a change of a node or of the leader affects.
//!
//! A database with an event of its own, such as a waiting client, bypasses this queue. So after a zone's
//! loss it waits neither for the failovers of idle databases, nor for the calls that a new leader
//! repeats for every running one.

use std::cmp::Reverse;
use std::time::Duration;

use tenure_protocol::{DatabaseId, Size};

use super::operation_queue::OperationQueue;
use super::{Plan, iter_unsettled_databases};
use crate::catalog::{Assignment, Catalog, Database, DatabaseCommand, Nodes};

/// A writer that a client waits for shares its thread and its page servers with the concurrent
/// failovers. So their limit grows by one with each that is quick, and loses a quarter with any other.
const MIN_FAILOVER_LIMIT: usize = 16;
const MAX_FAILOVER_LIMIT: usize = 512;
const QUICK_FAILOVER_TIME: Duration = Duration::from_millis(400);
/// For each writer of a batch, the queue leaves this time to the clients that have waited for the verdict.
const BACKLOG_TIME_PER_WRITER: Duration = Duration::from_micros(250);
const MAX_BACKLOG_TIME: Duration = Duration::from_millis(1500);
/// It exceeds a failover's time on busy page servers, or idle databases would keep adding to their queues.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(3);
/// Paces the passes that start work on a healthy database: 2,000 a second, after a burst of 1,000.
const BACKGROUND_PASS_INTERVAL: Duration = Duration::from_micros(500);
const MAX_BURST_DURATION: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub struct ScanQueue {
    failovers: OperationQueue,
    running_ids: Vec<DatabaseId>,
    stopped_ids: Vec<DatabaseId>,
    /// The last result of [`Self::poll_database`], if its pass is paced.
    background_id: Option<DatabaseId>,
    /// When the paced passes so far would have ended without a burst.
    paced_until: Duration,
    /// No database leaves the queue before this time.
    held_until: Duration,
}

impl Default for ScanQueue {
    fn default() -> Self {
        Self {
            failovers: OperationQueue::new(MIN_FAILOVER_LIMIT, FAILOVER_TIMEOUT),
            running_ids: Vec::new(),
            stopped_ids: Vec::new(),
            background_id: None,
            paced_until: Duration::ZERO,
            held_until: Duration::ZERO,
        }
    }
}

fn is_urgent(nodes: &Nodes, database: &Database, assignment: &Assignment) -> bool {
    let faults = &nodes[&assignment.writer.location.node.id].link_faults;
    assignment.serving_term != Some(assignment.grant.term)
        || assignment.stop.is_some_and(|stop| stop.is_wake_requested)
        || database.get_active_handoff().is_some()
        || !database.page_servers.iter().any(|id| nodes[id].is_up())
        || (!faults.is_empty() && nodes.get_connectivity(faults, database).rank()[0].is_some())
}

impl ScanQueue {
    /// Returns the databases to plan at once, the largest first, and queues the others.
    pub fn scan_catalog(
        &mut self,
        catalog: &Catalog,
        has_waiting_client: impl Fn(DatabaseId) -> bool,
    ) -> Vec<DatabaseId> {
        self.running_ids.clear();
        self.stopped_ids.clear();
        let (nodes, mut urgent_ids) = (catalog.get_nodes(), Vec::new());
        for database in iter_unsettled_databases(catalog) {
            let id = database.id;
            match database.get_assignment() {
                None => self.stopped_ids.push(id),
                Some(_) if self.failovers.is_running(id) || has_waiting_client(id) => {
                    urgent_ids.push(id)
                }
                // Larger databases are few and busy. Their logs also grow fast without an uploader.
                Some(_) if database.size > Size::Small => urgent_ids.push(id),
                Some(it) if database.get_active_handoff().is_some() && it.is_pending(nodes) => {
                    urgent_ids.push(id)
                }
                Some(it) if nodes.is_lost(&it.writer) || it.is_pending(nodes) => {
                    self.failovers.enqueue_operation(id)
                }
                Some(it) if is_urgent(nodes, database, it) => urgent_ids.push(id),
                Some(_) => self.running_ids.push(id),
            }
        }
        urgent_ids.sort_by_cached_key(|id| Reverse(catalog.get_entry(*id).map(|it| it.size)));
        urgent_ids
    }

    /// Call it after `writer_count` writers have failed over in batches.
    pub fn yield_to_clients(&mut self, writer_count: usize, now: Duration) {
        let duration = BACKLOG_TIME_PER_WRITER.saturating_mul(writer_count as u32);
        self.held_until = self.held_until.max(now + duration.min(MAX_BACKLOG_TIME));
        if writer_count > 0 {
            self.failovers.max_running_count = MIN_FAILOVER_LIMIT;
        }
    }

    /// Returns the next database to plan. A stopped one needs `has_spare_capacity`.
    pub fn poll_database(&mut self, has_spare_capacity: bool, now: Duration) -> Option<DatabaseId> {
        if now < self.held_until {
            return None;
        }
        if self.failovers.has_waiting_ids() {
            return self.failovers.poll_admitted(now);
        }
        if self.paced_until > now + MAX_BURST_DURATION {
            return None;
        }
        self.background_id =
            (self.running_ids.pop()).or_else(|| self.stopped_ids.pop_if(|_| has_spare_capacity));
        self.background_id
    }

    /// Call it after each planning pass, also one that bypassed the queue.
    pub fn record_pass(&mut self, catalog: &Catalog, id: DatabaseId, plan: &Plan, now: Duration) {
        if self.background_id.take() == Some(id)
            && (plan.command.is_some() || !plan.calls.is_empty())
        {
            self.paced_until = self.paced_until.max(now) + BACKGROUND_PASS_INTERVAL;
        }
        // The failovers that clients wait for use up the limit of the others.
        if let Some(DatabaseCommand::FailOver(_)) = plan.command {
            self.failovers.start_operation(id, now);
        } else if (catalog.get_database(id).and_then(Database::get_assignment))
            .is_none_or(|it| it.serving_term.is_some() && !catalog.get_nodes().is_lost(&it.writer))
        {
            self.finish_failover(id, now);
        }
    }

    fn finish_failover(&mut self, id: DatabaseId, now: Duration) {
        let failovers = &mut self.failovers;
        failovers.remove_waiting_id(id);
        if let Some(start_time) = failovers.get_start_time(id) {
            let limit = match now < start_time + QUICK_FAILOVER_TIME {
                true => failovers.max_running_count + 1,
                false => failovers.max_running_count * 3 / 4,
            };
            failovers.max_running_count = limit.clamp(MIN_FAILOVER_LIMIT, MAX_FAILOVER_LIMIT);
            failovers.finish_operation(id);
        }
    }

    /// Returns when to call [`Self::poll_database`] again, after it returned `None` at `now`.
    pub fn get_deadline(&self, now: Duration) -> Option<Duration> {
        if now < self.held_until {
            return Some(self.held_until);
        }
        let resume_time = self.paced_until.saturating_sub(MAX_BURST_DURATION);
        (self.failovers.get_deadline()).or((resume_time > now).then_some(resume_time))
    }
}
