//! Runs the planners. One task owns them all, so each database has one reconciler; calls and
//! proposals run as subtasks and report back to it.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tenure_node::FailureTracker;
use tenure_protocol::{DatabaseId, NodeId};
use tokio::sync::{Notify, Semaphore};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::clients::is_storage_call;
use super::ready_queue::ReadyQueue;
use super::{Controller, PROPOSAL_RETRY_DELAY, RequestError};
use crate::catalog::DatabaseCommand;
use crate::planner::{Call, CallId, Planner, RepairQueue, Reply, ScanQueue};

/// Work on stopped databases starts only below this many subtasks. Replacing an acceptor under all
/// of them thus never queues far ahead of a wake or failover.
const MAX_BACKGROUND_SUBTASK_COUNT: usize = 512;
/// Further commands wait outside Raft, where they delay no verdict or wake.
const MAX_PROPOSAL_COUNT: usize = 256;
const MAX_CALLS_PER_NODE: usize = 1024;
/// Uploads have their own limit, so that hung ones delay no other call.
const MAX_STORAGE_CALLS_PER_NODE: usize = 64;
/// The number of planning passes after which other tasks get a turn.
const PASSES_PER_TURN: usize = 256;

#[derive(Default)]
struct PendingWork {
    /// Each database with the gateways that suspect its writer.
    databases: FxHashMap<DatabaseId, FxHashSet<NodeId>>,
    needs_scan: bool,
}

/// Holds each database at most once.
#[derive(Default)]
pub(super) struct WorkQueue {
    pending: Mutex<PendingWork>,
    signal: Notify,
}

impl WorkQueue {
    pub fn schedule_database(&self, id: DatabaseId, suspecting_gateway: Option<NodeId>) {
        (self.pending.lock().databases.entry(id).or_default()).extend(suspecting_gateway);
        self.signal.notify_one();
    }

    pub fn request_scan(&self) {
        self.pending.lock().needs_scan = true;
        self.signal.notify_one();
    }
}

enum Completion {
    Call(CallId, Option<Reply>),
    Command,
}

struct Reconciler {
    controller: Arc<Controller>,
    origin: Instant,
    /// Each planner with its entry in `deadlines`.
    planners: FxHashMap<DatabaseId, (Planner, Option<Duration>)>,
    deadlines: BTreeSet<(Duration, DatabaseId)>,
    /// Databases with an event of their own, which go before those that a scan found.
    ready: ReadyQueue,
    scans: ScanQueue,
    repairs: RepairQueue,
    subtasks: JoinSet<(DatabaseId, Completion)>,
    proposal_permits: Arc<Semaphore>,
    call_limits: FxHashMap<(NodeId, bool), Arc<Semaphore>>,
    /// A storage call can queue for long. It is sent only if its token is still here by then.
    storage_call_tokens: FxHashMap<DatabaseId, Vec<(CallId, Arc<()>)>>,
    call_failures: FxHashMap<DatabaseId, FailureTracker>,
}

pub(super) async fn reconcile_databases(controller: Arc<Controller>) -> Infallible {
    let mut reconciler = Reconciler {
        controller: Arc::clone(&controller),
        origin: Instant::now(),
        planners: FxHashMap::default(),
        deadlines: BTreeSet::new(),
        ready: ReadyQueue::default(),
        scans: ScanQueue::default(),
        repairs: RepairQueue::default(),
        subtasks: JoinSet::new(),
        proposal_permits: Arc::new(Semaphore::new(MAX_PROPOSAL_COUNT)),
        call_limits: FxHashMap::default(),
        storage_call_tokens: FxHashMap::default(),
        call_failures: FxHashMap::default(),
    };
    controller.announce_inherited_writers();
    loop {
        reconciler.collect_events().await;
        let now = reconciler.origin.elapsed();
        if reconciler.plan_databases(now) == PASSES_PER_TURN {
            tokio::task::yield_now().await;
            continue;
        }
        let deadline = reconciler.deadlines.first().map(|(time, _)| *time);
        let queue_deadlines = [
            reconciler.repairs.get_deadline(),
            reconciler.scans.get_deadline(now),
        ];
        let deadlines = queue_deadlines.into_iter().flatten().chain(deadline);
        let deadline = deadlines.min().map(|time| reconciler.origin + time);
        tokio::select! {
            () = controller.work_queue.signal.notified() => {}
            Some(result) = reconciler.subtasks.join_next() => reconciler.record_completion(result),
            () = tokio::time::sleep_until(deadline.unwrap_or(reconciler.origin)), if deadline.is_some() => {}
        }
    }
}

impl Reconciler {
    fn get_planner(&mut self, id: DatabaseId) -> &mut Planner {
        let entry = self.planners.entry(id);
        &mut entry.or_insert_with(|| (Planner::new(id), None)).0
    }

    async fn collect_events(&mut self) {
        while let Some(result) = self.subtasks.try_join_next() {
            self.record_completion(result);
        }
        let pending = std::mem::take(&mut *self.controller.work_queue.pending.lock());
        if pending.needs_scan {
            self.fail_over_in_batches().await;
            self.scan_catalog();
        }
        for (id, suspecting_gateways) in pending.databases {
            for gateway in suspecting_gateways {
                self.get_planner(id).suspect_writer(gateway);
            }
            self.ready.push_back(id);
        }
        let now = self.origin.elapsed();
        while let Some(&(time, id)) = self.deadlines.first()
            && time <= now
        {
            self.deadlines.pop_first();
            self.ready.push_back(id);
        }
    }

    /// No pass runs meanwhile, so none proposes these failovers one at a time.
    async fn fail_over_in_batches(&mut self) {
        loop {
            let writer_count = self.controller.fail_over_lost_writers().await;
            self.scans
                .yield_to_clients(writer_count, self.origin.elapsed());
            // The verdicts on a zone's nodes come in several rounds.
            let pending = &self.controller.work_queue.pending;
            if writer_count == 0 || !std::mem::take(&mut pending.lock().needs_scan) {
                return;
            }
        }
    }

    fn scan_catalog(&mut self) {
        let (controller, scans) = (&self.controller, &mut self.scans);
        let has_waiting_client = |id| controller.watchers.is_watched(id);
        let urgent_ids = controller.scan_catalog(|it| scans.scan_catalog(it, has_waiting_client));
        urgent_ids
            .into_iter()
            .for_each(|id| self.ready.push_back(id));
    }

    fn record_completion(
        &mut self,
        result: Result<(DatabaseId, Completion), tokio::task::JoinError>,
    ) {
        let (id, completion) = result.expect("subtasks neither panic nor are aborted");
        let now = self.origin.elapsed();
        match completion {
            Completion::Call(call, reply) => self.get_planner(id).record_reply(call, reply, now),
            Completion::Command => self.get_planner(id).finish_command(),
        }
        self.ready.push_back(id);
    }

    /// Returns the number of passes made.
    fn plan_databases(&mut self, now: Duration) -> usize {
        for pass_count in 0..PASSES_PER_TURN {
            let has_spare_capacity = self.subtasks.len() < MAX_BACKGROUND_SUBTASK_COUNT;
            let next = self
                .ready
                .pop_front()
                .or_else(|| self.repairs.poll_admitted(now))
                .or_else(|| self.scans.poll_database(has_spare_capacity, now));
            match next {
                Some(id) => self.plan_database(id),
                None => return pass_count,
            }
        }
        PASSES_PER_TURN
    }

    fn plan_database(&mut self, id: DatabaseId) {
        let entry = self.planners.remove(&id);
        let (mut planner, old_deadline) = entry.unwrap_or_else(|| (Planner::new(id), None));
        let now = self.origin.elapsed();
        let plan = self.controller.read_catalog(|catalog| {
            let mut plan = planner.run_pass(catalog, now);
            let had_command = plan.command.is_some();
            plan.command = self.repairs.limit_command(catalog, id, plan.command, now);
            if had_command && plan.command.is_none() {
                planner.finish_command();
            }
            self.scans.record_pass(catalog, id, &plan, now);
            plan
        });
        self.report_failing_call(id, planner.find_failing_call());
        if let Some(mut tokens) = self.storage_call_tokens.remove(&id) {
            tokens.retain(|(call_id, _)| planner.is_call_awaited(*call_id));
            self.storage_call_tokens
                .extend((!tokens.is_empty()).then_some((id, tokens)));
        }
        if let Some(time) = old_deadline {
            self.deadlines.remove(&(time, id));
        }
        self.deadlines.extend(plan.deadline.map(|time| (time, id)));
        if !planner.is_idle() {
            self.planners.insert(id, (planner, plan.deadline));
        }
        if let Some(command) = plan.command {
            self.spawn_command(id, command);
        }
        for (call_id, call) in plan.calls {
            self.spawn_call(id, call_id, call);
        }
    }

    fn report_failing_call(&mut self, id: DatabaseId, call: Option<&Call>) {
        let Some(call) = call else {
            self.call_failures.remove(&id);
            return;
        };
        let operator = self.controller.node.get_operator_channel();
        let create_tracker = || operator.track_failures("finish an operation");
        let failures = self.call_failures.entry(id).or_insert_with(create_tracker);
        let node = match call {
            Call::AnnounceRoute(..) => "a gateway",
            _ => call.get_peer().id.as_str(),
        };
        failures.record_failure(format!("database {id}: a call to {node} fails"));
    }

    fn spawn_command(&mut self, id: DatabaseId, command: DatabaseCommand) {
        let (permits, controller) = (self.proposal_permits.clone(), self.controller.clone());
        self.subtasks.spawn(async move {
            let _permit = permits.acquire().await;
            if let DatabaseCommand::FailOver(writer) = command {
                metrics::counter!("tenure_controller_failovers_total").increment(1);
                tracing::info!(database = %id, %writer, "replacing a lost writer");
            }
            if let Err(RequestError::Replica(_)) = controller.propose_edit(id, command).await {
                tokio::time::sleep(PROPOSAL_RETRY_DELAY).await;
            }
            (id, Completion::Command)
        });
    }

    fn spawn_call(&mut self, id: DatabaseId, call_id: CallId, call: Call) {
        let is_storage_call = is_storage_call(&call);
        let permit_count = match is_storage_call {
            true => MAX_STORAGE_CALLS_PER_NODE,
            false => MAX_CALLS_PER_NODE,
        };
        let limit = self
            .call_limits
            .entry((call.get_peer().id.clone(), is_storage_call))
            .or_insert_with(|| Arc::new(Semaphore::new(permit_count)));
        let (limit, controller) = (Arc::clone(limit), Arc::clone(&self.controller));
        let token = is_storage_call.then(|| {
            let token = Arc::new(());
            (self.storage_call_tokens.entry(id).or_default()).push((call_id, Arc::clone(&token)));
            Arc::downgrade(&token)
        });
        self.subtasks.spawn(async move {
            let _permit = match call {
                Call::AnnounceRoute(..) => None,
                _ => Some(limit.acquire().await),
            };
            let reply = match token.is_some_and(|it| it.strong_count() == 0) {
                true => None,
                false => controller.execute_call(&call).await,
            };
            (id, Completion::Call(call_id, reply))
        });
    }
}
