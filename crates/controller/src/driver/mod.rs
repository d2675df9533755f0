//! Connects the catalog and the planner to Raft, the network and the clock.
//!
//! Every command is proposed by the leader, so [`Controller::propose_command`] knows which entries
//! change and schedules exactly those for planning. Nothing polls the catalog.

mod acceptor_identity;
mod access_repair;
mod call_deadline;
mod clients;
mod collector;
mod failovers;
mod gauges;
mod load_history;
mod monitor;
mod orphans;
mod ready_queue;
mod reconciler;
mod refusals;
mod requests;
mod route_announcements;
mod scaling;
mod state_machine;
mod store_calls;
mod term_records;
mod usage;
mod versions;
mod wakes;
mod zones;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tenure_node::{Node, get_unix_time_us};
use tenure_protocol::{DatabaseId, Revision};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::Options;
use crate::catalog::{
    Catalog, CatalogError, Command, Database, DatabaseCommand, Effect, LogEntry, Nodes, Outcome,
    ProposalTime, RestoreStep, Uptime,
};
use crate::load_history::LoadHistory;
use crate::operator_key::OperatorKey;
use crate::planner::{FailureDetector, Obstacles, Placer, ZoneReport};
use crate::raft::{Replica, ReplicaError};
use crate::requests::{ProvenLinks, RequestError, Watchers, check_new_candidate};
pub(crate) use acceptor_identity::DuplicateAcceptor;
use clients::NodeClients;
pub(crate) use clients::STORAGE_CALL_TIMEOUT;
use reconciler::WorkQueue;
pub(crate) use refusals::REPORT_LIFETIME;
use state_machine::Proposal;
pub(crate) use store_calls::{
    MAX_CONCURRENT_CALL_COUNT, StoreEndpoint, StoreError, extract_access_record,
};
pub(crate) use usage::LoadSample;

/// The pause before the leader's own work is repeated after Raft has refused it.
const PROPOSAL_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Raft commits in order, so this many requests of writers can delay a verdict or a wake.
const MAX_WRITER_PROPOSAL_COUNT: usize = 256;
/// A scan of this many entries takes under a millisecond.
const MAX_INLINE_SCAN_COUNT: usize = 256;

pub(crate) struct Controller {
    pub replica: Replica<Catalog>,
    pub request_runtime: Handle,
    writer_proposal_permits: Arc<Semaphore>,
    pub clients: NodeClients,
    pub acceptors_per_database: usize,
    pub operator_key: OperatorKey,
    pub refusals: refusals::Refusals,
    /// Held by the restore that is running.
    pub restore_lock: tokio::sync::Mutex<()>,
    /// Shared by gateway replacements, which change a build without a registration. An upgrade excludes them.
    pub build_lock: tokio::sync::RwLock<()>,
    /// The most recent first.
    validated_ids: Mutex<Vec<DatabaseId>>,
    /// The databases whose latest election may need a [record](term_records).
    reelected_ids: Mutex<FxHashSet<DatabaseId>>,
    process_nonce: u64,
    started_at: Instant,
    deletion_grace_period: Duration,
    pub(crate) node: Node,
    replace_after: Duration,
    scale_down_after: Duration,
    failure_detector: Mutex<FailureDetector>,
    placer: Placer,
    pub zone_report: Mutex<ZoneReport>,
    pub obstacles: Mutex<Obstacles>,
    pub load_history: Mutex<LoadHistory>,
    probe_requested: Notify,
    work_queue: WorkQueue,
    collection_schedule: collector::Schedule,
    watchers: Watchers,
    proven_links: ProvenLinks,
    wakes: wakes::Wakes,
    /// The entries that have changed since the autoscaler's last round.
    changed_databases: Mutex<FxHashSet<DatabaseId>>,
    load_sample: Mutex<Arc<LoadSample>>,
    /// Signalled when a proposal's outcome is unknown, so that any entry may change unnoticed.
    resynchronization: Notify,
}

impl Controller {
    pub fn new(
        replica: Replica<Catalog>,
        node: &Node,
        options: &Options,
        admin_token: &str,
        request_runtime: Handle,
    ) -> Self {
        let replace_after = Duration::from_millis(options.replace_after_ms);
        Self {
            clients: NodeClients::new(node.get_secret(), &replica),
            replica,
            request_runtime,
            writer_proposal_permits: Arc::new(Semaphore::new(MAX_WRITER_PROPOSAL_COUNT)),
            node: node.clone(),
            acceptors_per_database: options.acceptors_per_database.into(),
            operator_key: OperatorKey::new(node.get_secret(), admin_token),
            refusals: refusals::Refusals::default(),
            restore_lock: tokio::sync::Mutex::default(),
            build_lock: tokio::sync::RwLock::default(),
            validated_ids: Mutex::default(),
            reelected_ids: Mutex::default(),
            process_nonce: rand::random(),
            started_at: Instant::now(),
            deletion_grace_period: Duration::from_secs(options.deletion_grace_seconds.into()),
            replace_after,
            scale_down_after: Duration::from_secs(options.scale_down_after_seconds.into()),
            failure_detector: FailureDetector::new(
                node.get_peer().clone(),
                &Nodes::default(),
                replace_after,
            )
            .into(),
            placer: Placer::default(),
            zone_report: Mutex::default(),
            obstacles: Mutex::default(),
            load_history: Mutex::default(),
            probe_requested: Notify::new(),
            work_queue: WorkQueue::default(),
            collection_schedule: collector::Schedule::default(),
            watchers: Watchers::default(),
            proven_links: ProvenLinks::default(),
            wakes: wakes::Wakes::new(),
            changed_databases: Mutex::default(),
            load_sample: Mutex::default(),
            resynchronization: Notify::new(),
        }
    }

    /// Runs the leader's tasks during each Raft term that this controller leads.
    pub async fn run(self: &Arc<Self>) -> Infallible {
        let mut leadership = self.replica.watch_leadership();
        loop {
            let term = leadership.borrow_and_update().local_term;
            let mut tasks = JoinSet::new();
            metrics::gauge!("tenure_controller_leader").set(u8::from(term.is_some()));
            self.clients.set_relayed_paths(Vec::new());
            if let Some(term) = term {
                tracing::info!(term, "became the leader");
                *self.failure_detector.lock() = self.read_catalog(|catalog| {
                    FailureDetector::new(
                        self.node.get_peer().clone(),
                        catalog.get_nodes(),
                        self.replace_after,
                    )
                });
                *self.load_sample.lock() = Arc::default();
                self.work_queue.request_scan();
                tasks.spawn(monitor::monitor_nodes(Arc::clone(self)));
                let _context = self.request_runtime.enter();
                tasks.spawn(versions::upgrade_outdated_catalog(Arc::clone(self)));
                tasks.spawn(reconciler::reconcile_databases(Arc::clone(self)));
                tasks.spawn(collector::run_collections(Arc::clone(self)));
                tasks.spawn(orphans::run_sweeps(Arc::clone(self)));
                tasks.spawn(access_repair::repair_access_records(Arc::clone(self)));
                tasks.spawn(acceptor_identity::record_acceptors(Arc::clone(self)));
                tasks.spawn(term_records::record_terms(Arc::clone(self)));
                tasks.spawn(gauges::update_gauges(Arc::clone(self)));
                tasks.spawn(wakes::admit_wakes(Arc::clone(self)));
                tasks.spawn(scaling::scale_databases(Arc::clone(self)));
                tasks.spawn(zones::audit_zones(Arc::clone(self)));
                tasks.spawn(usage::record_usage(Arc::clone(self)));
                tasks.spawn(Arc::clone(self).resynchronize());
            }
            let wait_for_next_term = async {
                let result = leadership.wait_for(|current| current.local_term != term);
                result.await.is_ok()
            };
            tokio::select! {
                true = wait_for_next_term => tasks.shutdown().await,
                // A leader without one of its tasks would look healthy and fail nothing over.
                Some(Err(error)) = tasks.join_next() => panic!("a leader task ended: {error}"),
                else => std::future::pending().await,
            }
        }
    }

    async fn resynchronize(self: Arc<Self>) -> Infallible {
        loop {
            self.resynchronization.notified().await;
            // Once this empty change commits, so has every earlier proposal that ever will.
            if self
                .propose_command(Command::SetHealth(Vec::new()))
                .await
                .is_err()
            {
                tokio::time::sleep(PROPOSAL_RETRY_DELAY).await;
                self.resynchronization.notify_one();
            } else {
                self.schedule_all_collections();
            }
        }
    }

    /// Reads this replica's catalog, which may be outdated.
    pub fn read_catalog<T>(&self, reader: impl FnOnce(&Catalog) -> T) -> T {
        self.replica.read(reader).1
    }

    /// Like [`Self::read_catalog`], for a `reader` that may visit every entry. It delays no command and no other task.
    pub fn scan_catalog<T>(&self, reader: impl FnOnce(&Catalog) -> T) -> T {
        let catalog = self.read_catalog(Catalog::clone);
        match catalog.count_databases() > MAX_INLINE_SCAN_COUNT {
            true => tokio::task::block_in_place(move || reader(&catalog)),
            false => reader(&catalog),
        }
    }

    pub fn read_database<T>(
        &self,
        id: DatabaseId,
        reader: impl FnOnce(&Catalog, &Database) -> T,
    ) -> Result<T, CatalogError> {
        self.read_catalog(|catalog| Some(reader(catalog, catalog.get_database(id)?)))
            .ok_or(CatalogError::UnknownDatabase)
    }

    /// Returns once later reads see every command that had committed before this call.
    pub async fn confirm_leadership(&self) -> Result<(), RequestError> {
        Ok(self.replica.confirm_leadership().await?)
    }

    pub fn get_uptime(&self) -> Uptime {
        Uptime {
            process_nonce: self.process_nonce,
            elapsed: self.started_at.elapsed(),
        }
    }

    pub fn has_quorum(&self) -> bool {
        self.replica.has_quorum()
    }

    pub fn read_failure_detector<T>(&self, reader: impl FnOnce(&FailureDetector) -> T) -> T {
        reader(&self.failure_detector.lock())
    }

    /// Commits `command` and schedules its consequences, even if the caller stops waiting. A writer's
    /// request first waits for a permit, so one that times out in an overload leaves no work behind.
    pub async fn propose_command(
        self: &Arc<Self>,
        command: Command,
    ) -> Result<(Revision, Effect), RequestError> {
        self.admit_call()?;
        self.check_proposal_version(&command)?;
        let permit = match command {
            Command::Database(_, DatabaseCommand::Writer(..)) => {
                let permits = Arc::clone(&self.writer_proposal_permits);
                permits.acquire_owned().await.ok()
            }
            _ => None,
        };
        let controller = Arc::clone(self);
        let task = tokio::spawn(async move {
            let result = controller.commit_with_placement(&command).await;
            drop(permit);
            match &result {
                Ok((revision, outcome)) => {
                    tracing::debug!(%revision, ?command, ?outcome, "applied");
                    controller.schedule_consequences(*revision, &command);
                    if outcome.is_ok() {
                        controller.start_candidate_check(&command);
                    }
                    match outcome {
                        Ok(Effect::PinsReleased(owners)) => {
                            (owners.iter()).for_each(|id| controller.schedule_database(*id))
                        }
                        Ok(Effect::PredecessorChanged(id)) => controller.schedule_database(*id),
                        _ => {}
                    }
                }
                Err(ReplicaError::Unavailable) => controller.resynchronization.notify_one(),
                Err(_) => {}
            }
            result
        });
        let (revision, outcome) = task.await.map_err(|_| ReplicaError::Unavailable)??;
        Ok((revision, outcome?))
    }

    /// Chooses the nodes for `command`, and again if a concurrent command outdates the choice.
    async fn commit_with_placement(
        &self,
        command: &Command,
    ) -> Result<(Revision, Outcome), ReplicaError> {
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let (version, reservation) = self.read_catalog(|catalog| {
                (
                    catalog.get_format_version(),
                    self.placer.reserve_nodes(catalog, command),
                )
            });
            let entry = LogEntry {
                command: command.clone(),
                time: ProposalTime {
                    time_us: get_unix_time_us(),
                    uptime: Some(self.get_uptime()),
                },
                placement: reservation.get_placement().cloned(),
            };
            let (_, (revision, outcome)) =
                self.replica.propose(Proposal { entry, version }).await?;
            if let Some(outcome) = reservation.finish_attempt(outcome, attempt_count) {
                return Ok((revision, outcome));
            }
        }
    }

    pub async fn propose_edit(
        self: &Arc<Self>,
        id: DatabaseId,
        command: DatabaseCommand,
    ) -> Result<(Revision, Effect), RequestError> {
        self.propose_command(Command::Database(id, command)).await
    }

    fn start_candidate_check(self: &Arc<Self>, command: &Command) {
        use DatabaseCommand::{AdvanceHandoff, RequestHandoff};
        if let Command::Database(id, RequestHandoff(_) | AdvanceHandoff) = *command {
            let controller = Arc::clone(self);
            tokio::spawn(async move { check_new_candidate(&controller, id).await });
        }
    }

    fn schedule_database(&self, id: DatabaseId) {
        self.work_queue.schedule_database(id, None);
        self.watchers.notify(id, None);
        self.changed_databases.lock().insert(id);
        self.schedule_collection(id);
    }

    fn schedule_consequences(&self, revision: Revision, command: &Command) {
        if let Command::Database(id, command) = command {
            self.schedule_term_record(*id, command);
        }
        match command {
            Command::Database(id, _) | Command::History(id, _) => self.schedule_database(*id),
            Command::BeginCreation { .. } | Command::BeginReplacement { .. } => {
                self.schedule_collection(DatabaseId(revision.0))
            }
            Command::Restore(_, RestoreStep::Finish { .. }) => {
                self.work_queue.request_scan();
                self.schedule_all_collections();
            }
            Command::ReleaseHistory => self.schedule_all_collections(),
            Command::Register(_)
            | Command::RemoveNode(_)
            | Command::Restore(..)
            | Command::SetHealth(_)
            | Command::SetDefaultSessionState(_)
            | Command::SetDefaultIsolation(_)
            | Command::SetIdleLeaseTimeout(_)
            | Command::SetLinkFaults(_)
            | Command::SetDiskFull { .. }
            | Command::RaiseVersion(_)
            | Command::SetDraining { .. } => {
                self.work_queue.request_scan();
                self.watchers.notify_all();
            }
            // One of its nodes may have begun to drain since it was chosen.
            Command::CreateDatabase(_) => self
                .work_queue
                .schedule_database(DatabaseId(revision.0), None),
            // The reconciler has proposed it, and scans the catalog next.
            Command::FailOverWriters(batch) => {
                self.changed_databases.lock().extend(batch.iter_databases());
                self.reelected_ids.lock().extend(batch.iter_databases());
            }
            Command::RecordUsage(_)
            | Command::BindObjectStore(_)
            | Command::SetSkippedPins { .. }
            | Command::RequireAcceptors(_)
            | Command::SetAcceptorDisk { .. }
            | Command::FinishAcceptorRecord(..)
            | Command::RecordStoreWrite(..)
            | Command::SetBuild { .. } => {}
        }
    }

    /// Evaluates `condition` after each change to database `id`, until it returns a value.
    pub async fn wait_until<T>(
        &self,
        id: DatabaseId,
        deadline: Instant,
        description: &'static str,
        condition: impl Fn(&Catalog, &Database) -> Option<T>,
    ) -> Result<T, RequestError> {
        let mut watcher = self.watchers.subscribe(id);
        // Its writer may be pending.
        self.work_queue.schedule_database(id, None);
        loop {
            if let Some(value) = self.read_database(id, &condition)? {
                return Ok(value);
            }
            tokio::select! {
                change = tokio::time::timeout_at(deadline, watcher.wait_for_change()) => {
                    change.map_err(|_| RequestError::Timeout(description))?;
                }
                () = self.wait_for_lost_leadership() => return Err(ReplicaError::Unavailable.into()),
            }
        }
    }

    /// Drops `future` once this controller no longer leads in the current Raft term.
    pub async fn run_in_term<T>(&self, future: impl Future<Output = T>) -> Result<T, RequestError> {
        let mut leadership = self.replica.watch_leadership();
        let term = leadership.borrow_and_update().local_term;
        let wait_for_other_term = async {
            drop(
                leadership
                    .wait_for(|current| current.local_term != term)
                    .await,
            );
        };
        tokio::select! {
            biased;
            () = wait_for_other_term => Err(ReplicaError::NotLeader { leader_address: None }.into()),
            value = future => Ok(value),
        }
    }

    async fn wait_for_lost_leadership(&self) {
        let mut leadership = self.replica.watch_leadership();
        let _ = leadership
            .wait_for(|current| current.local_term.is_none())
            .await;
    }
}
