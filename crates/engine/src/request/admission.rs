//! Brings a transaction into the phase that its next step needs, with the locks known in advance.
//!
//! Nothing here or in `verdict` affects serializability. They only choose between waiting and the
//! risk of `40001`.

use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tenure_protocol::statement::{Execution, Step};
use tenure_protocol::{ConcurrencyControl, Lsn, SqlError};
use tenure_sql::is_schema_statement;

use super::RunningRequest;
use super::early_lock::EarlyLock;
use super::replay::is_transient;
use crate::connection::Plan;
use crate::locks::{LockMode, LockPurpose, LockRequest, LockTarget, RowKey, TableKey};
use crate::pages::Version;
use crate::trace::{Inputs, SkipDigests};
use crate::transaction::{Phase, Residence};

/// A step that keeps finding more to lock becomes exclusive, which guarantees its progress.
const MAX_ROUND_COUNT: usize = 256;
/// While memory is short, a transaction with more private pages becomes exclusive.
const MAX_SMALL_PAGE_COUNT: usize = 32;
/// Indexing a write set and checking it against the locks cannot yield.
const MAX_WRITE_SET_SIZE: usize = 64 << 20;
/// A transaction whose refreshes pass either limit locks whole tables, which then stop changing.
/// Refreshing before each statement would take quadratic time.
const MAX_REFRESH_STEP_COUNT: usize = 4096;
const MAX_REFRESH_CPU_TIME: Duration = Duration::from_secs(1);
/// A transaction with more locks also locks whole tables.
const MAX_LOCK_COUNT: usize = 100_000;

/// The steps that follow in the same request.
#[derive(Clone, Copy, Default)]
pub(super) struct Lookahead<'a> {
    pub steps: &'a [Step],
    /// One of them is a commit, so the write lock would be held across no round trip.
    pub has_commit: bool,
}

/// What the attempts of one step have established.
#[derive(Default)]
pub(super) struct Admission {
    /// Present for a statement that runs on private pages.
    pub plan: Option<Rc<Plan>>,
    /// What the statement reads must be current as of this LSN, at which it had all its locks.
    pub required_lsn: Lsn,
    /// What the statement reads, other than the rows that it writes.
    pub read_targets: Vec<LockTarget>,
    /// What the queries of its locking clauses used and locked, so that it selects the same rows.
    pub clause_inputs: Inputs,
    /// For each locking clause, how many random bytes its query drew. `None` if its rows are unlisted.
    pub clause_random_sizes: Vec<Option<usize>>,
    /// For each `SKIP LOCKED` clause with a random condition, those with which it selects its locked rows.
    pub required_digests: Vec<SkipDigests>,
    /// The rows of the clauses that have too many for a lock on each, by the clause's index.
    pub large_clause_rows: FxHashMap<usize, Vec<RowKey>>,
    /// It selects the rows of those queries only if it draws the same random values.
    pub needs_same_random_values: bool,
    /// An attempt drew other random values than those queries, so they cannot list its rows.
    pub has_unpredictable_rows: bool,
    /// The same under `SKIP LOCKED`, which then selects from the rows that its query has locked.
    pub selects_only_locked_rows: bool,
    /// The row locks that its locking clauses have added. No client has relied on them yet.
    pub clause_locks: FxHashMap<RowKey, LockMode>,
    /// What it adds to [`crate::transaction::Transaction::declared_locks`].
    pub declared_locks: Vec<(LockTarget, LockMode)>,
    /// What the last attempt turned out to need.
    pub missing_locks: Vec<LockRequest>,
    pub missing_sequences: Vec<TableKey>,
    /// The tables whose unreserved rowids the statement may show.
    pub shown_id_tables: Vec<TableKey>,
    /// The next attempt sends outputs as it runs, so it cannot be undone.
    pub has_large_result: bool,
    /// The next step closes its cursor, so it shows no row.
    pub is_declaration: bool,
    pub has_locks: bool,
    pub locks_whole_tables: bool,
    /// The statement has lately caused a conflict. `None` until that has been looked up.
    pub is_penalized: Option<bool>,
    /// For compilation and pages, outside the attempt that is kept.
    pub wait_time: Duration,
    /// How many rows a write may lock one by one. It is the same for all attempts.
    pub row_lock_budget: Option<usize>,
    /// It has taken a lock while another session held the write lock, and has not waited for that yet.
    has_unconfirmed_lock: bool,
    round_count: usize,
}

/// Whether admission can go on, or must start again because the connection or snapshot has changed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Readiness {
    Ready,
    Restart,
}

impl Lookahead<'_> {
    fn may_take_advisory_lock(self) -> bool {
        (self.steps.iter())
            .take_while(|step| !matches!(step, Step::Commit))
            .any(|step| step.contains_sql("advisory"))
    }

    fn has_schema_statement(self) -> bool {
        let is_schema_step = |step: &Step| match step {
            Step::Execute(execution) => {
                str::from_utf8(&execution.sql).is_ok_and(is_schema_statement)
            }
            _ => false,
        };
        (self.steps.iter())
            .take_while(|step| !matches!(step, Step::Commit))
            .any(is_schema_step)
    }
}

impl RunningRequest<'_> {
    pub(super) fn has_exceeded_refresh_limit(&mut self) -> bool {
        self.get_log().is_some_and(|log| {
            log.refresh_step_count > MAX_REFRESH_STEP_COUNT
                || log.refresh_cpu_time > MAX_REFRESH_CPU_TIME
        })
    }

    pub(super) fn create_admission(&mut self) -> Admission {
        let locks_whole_tables = self.has_exceeded_refresh_limit()
            || self.shared.get_locks().count_locks_of(self.id) > MAX_LOCK_COUNT;
        Admission {
            required_lsn: match locks_whole_tables {
                true => Lsn::ZERO,
                false => self.shared.store.get_head().content_lsn,
            },
            locks_whole_tables,
            ..Admission::default()
        }
    }

    pub(super) async fn admit_step(
        &mut self,
        step: &Step,
        lookahead: Lookahead<'_>,
        admission: &mut Admission,
    ) -> Result<(), SqlError> {
        loop {
            admission.round_count += 1;
            if self.writes_privately()
                && (admission.round_count > MAX_ROUND_COUNT || !self.has_private_space_for(step)?)
            {
                self.become_exclusive().await?;
            }
            admission.plan = None;
            self.rebuild_workspace_if_needed().await?;
            self.advance_unused_snapshot().await?;
            // Only a transaction with a log can compare the rows of a reopened cursor.
            if self.get_log().is_some_and(|log| !log.has_space_for(step)) {
                self.reopen_evicted_cursors(None).await?;
            }
            let Step::Execute(execution) = step else {
                return match step {
                    Step::Fetch(_) | Step::RollbackToSavepoint(_) | Step::DiscardTempObjects => {
                        self.reopen_evicted_cursors(None).await
                    }
                    _ => Ok(()),
                };
            };
            let initial_cost = self.get_total_cost();
            let result = (self.prepare_plan(
                &execution.sql,
                &execution.parameter_types,
                &execution.settings,
            ))
            .await;
            let cost = self.get_total_cost() - initial_cost;
            admission.wait_time += cost.cpu_time + cost.wait_time;
            let plan = match result {
                Ok(plan) => plan,
                Err(error) if is_transient(&error) || !self.can_recover() => return Err(error),
                // The client can go on after this error, so the step must run and be logged.
                Err(_) => return Ok(()),
            };
            if self.enter_phase(&plan, step, lookahead).await? == Readiness::Ready
                && self.lock_in_advance(&plan, execution, admission).await? == Readiness::Ready
            {
                if !plan.is_read_only || plan.is_script() || plan.effects.has_pragma {
                    let replaced_cursor = execution.row_limit.map(|limit| limit.cursor);
                    self.reopen_evicted_cursors(replaced_cursor).await?;
                }
                self.prepared_plan = Some(plan);
                return Ok(());
            }
        }
    }

    /// A snapshot starts with its first page read. Until then, results depend only on the schema.
    async fn advance_unused_snapshot(&mut self) -> Result<(), SqlError> {
        let workspace = self.get_workspace()?;
        let can_replay = !workspace.needs_connection();
        if (workspace.snapshot.as_ref()).is_some_and(|snapshot| !snapshot.has_reads())
            && !self.try_advance_snapshot()?
            && can_replay
        {
            self.try_refresh_snapshot().await?;
        }
        Ok(())
    }

    fn has_private_space_for(&mut self, step: &Step) -> Result<bool, SqlError> {
        let max_page_count = match self.task.context.memory_account.has_spare_memory() {
            true => self.shared.config.limits.get_max_private_page_count(),
            false => MAX_SMALL_PAGE_COUNT,
        };
        let workspace = self.get_workspace()?;
        Ok(workspace.get_private_page_count() < max_page_count
            && workspace.write_set.get_size() < MAX_WRITE_SET_SIZE
            && self.get_log().is_some_and(|log| log.has_space_for(step)))
    }

    async fn enter_phase(
        &mut self,
        plan: &Plan,
        step: &Step,
        lookahead: Lookahead<'_>,
    ) -> Result<Readiness, SqlError> {
        let needs_locks = plan.needs_write_lock || plan.is_script();
        let can_lock_rows = match self.get_transaction()?.phase {
            Phase::Exclusive => return Ok(Readiness::Ready),
            Phase::ReadOnly if plan.translation.is_definition => false,
            Phase::ReadOnly if plan.translation.constraint_mode.is_some() => {
                return Ok(Readiness::Ready);
            }
            Phase::ReadOnly | Phase::Reading if !needs_locks => return Ok(Readiness::Ready),
            Phase::Locking if is_replayable(plan) => return Ok(Readiness::Ready),
            Phase::Reading => is_replayable(plan) && self.can_start_locking(step, lookahead)?,
            Phase::ReadOnly | Phase::Locking => false,
        };
        if self.get_phase() == Some(Phase::Reading) {
            (self.shared.predictions.borrow_mut()).mark_writing_session(self.id);
            self.shared.get_locks().record_first_write(self.id);
        }
        if !can_lock_rows {
            return self.become_exclusive().await.map(|()| Readiness::Restart);
        } else if self.is_uncontended_batch(lookahead) {
            self.become_exclusive().await?;
            self.record_early_lock();
            return Ok(Readiness::Restart);
        }
        let request = LockRequest::new(LockTarget::Schema, LockMode::Shared, LockPurpose::Read);
        (self.acquire_lock(&request).await)
            .inspect_err(|_| self.shared.release_schema_lock(self.id, LockMode::Shared))?;
        self.get_transaction()?.phase = Phase::Locking;
        // If what the transaction has read is outdated, it fails now instead of at `COMMIT`.
        self.refresh_snapshot().await.map(|()| Readiness::Restart)
    }

    /// Returns whether the write lock would delay nobody. It then lets the remaining
    /// statements share one SQLite transaction.
    fn is_uncontended_batch(&self, lookahead: Lookahead<'_>) -> bool {
        lookahead.has_commit
            && matches!(self.early_lock, EarlyLock::Allowed)
            && !lookahead.may_take_advisory_lock()
            && !(self.shared.get_locks()).is_requested(&LockTarget::Schema, LockMode::Shared)
    }

    fn can_start_locking(
        &mut self,
        step: &Step,
        lookahead: Lookahead<'_>,
    ) -> Result<bool, SqlError> {
        // A temp trigger can write to a temp table, for which there are no private pages.
        let has_temp_objects = self.session.temp_objects.is_some();
        let transaction = self.get_transaction()?;
        Ok(transaction.mode != ConcurrencyControl::Lock
            && transaction.workspace.residence == Residence::Detached
            && !transaction.workspace.defers_foreign_keys
            && !has_temp_objects
            && !lookahead.has_schema_statement()
            && self.has_private_space_for(step)?)
    }

    async fn lock_in_advance(
        &mut self,
        plan: &Rc<Plan>,
        execution: &Execution,
        admission: &mut Admission,
    ) -> Result<Readiness, SqlError> {
        match self.get_transaction()?.phase {
            _ if plan.check_execution(execution).is_err() => return Ok(Readiness::Ready),
            Phase::ReadOnly | Phase::Exclusive => return Ok(Readiness::Ready),
            Phase::Reading => return self.take_predicted_lock(plan, execution).await,
            Phase::Locking => admission.plan = Some(plan.clone()),
        }
        let sequence_table = self.find_sequence_table(plan).await?;
        admission.missing_sequences.extend(sequence_table);
        let missing_locks = std::mem::take(&mut admission.missing_locks);
        if self.acquire_step_locks(missing_locks, admission).await? == Readiness::Restart
            || self.start_sequences(admission).await? == Readiness::Restart
            || self.lock_reads(plan, execution, admission).await? == Readiness::Restart
        {
            return Ok(Readiness::Restart);
        }
        self.shared.get_locks().check_memory(self.id)?;
        if admission.has_large_result
            && (self.get_snapshot_version().lsn < admission.required_lsn
                || !admission.shown_id_tables.is_empty()
                    && self.must_renumber_before_showing(&admission.shown_id_tables))
        {
            return self.refresh_snapshot().await.map(|()| Readiness::Restart);
        }
        Ok(Readiness::Ready)
    }

    /// Also waits for the holder of the write lock, which may have checked its rows before they were
    /// locked.
    pub(super) async fn acquire_step_locks(
        &mut self,
        mut requests: Vec<LockRequest>,
        admission: &mut Admission,
    ) -> Result<Readiness, SqlError> {
        if self.try_acquire_step_locks(&mut requests, admission) {
            return Ok(Readiness::Ready);
        }
        for request in &requests {
            self.acquire_lock(request).await?;
        }
        drop(self.acquire_write_lock().await?);
        admission.has_unconfirmed_lock = false;
        admission.required_lsn = self.shared.store.get_head().content_lsn;
        // The previous holder has probably changed the rows. An attempt at the old snapshot would be
        // discarded, after fetching superseded pages while it holds the locks.
        (self.try_refresh_snapshot().await).map(|_| Readiness::Restart)
    }

    /// Returns false if [`Self::acquire_step_locks`] would wait.
    pub(super) fn try_acquire_step_locks(
        &mut self,
        requests: &mut [LockRequest],
        admission: &mut Admission,
    ) -> bool {
        let (locks, mut has_new_lock) = (self.shared.get_locks(), admission.has_unconfirmed_lock);
        for request in requests.iter_mut() {
            if let Some(table) =
                (request.target.get_table()).filter(|_| admission.locks_whole_tables)
                && request.purpose != LockPurpose::LockingClause
            {
                request.is_unlisted |= request.purpose == LockPurpose::OwnWrite
                    && matches!(request.target, LockTarget::Row(_));
                request.target = LockTarget::Table(table);
            }
            let is_new = !locks.holds_lock(self.id, &request.target, request.mode);
            has_new_lock |= is_new;
            if let Some(transaction) = &mut self.session.transaction
                && !transaction.declared_locks.is_empty()
            {
                transaction.declared_locks.remove(&request.target);
            }
            if is_new
                && admission.is_declaration
                && request.purpose == LockPurpose::LockingClause
                && !request.is_unlisted
            {
                admission
                    .declared_locks
                    .push((request.target.clone(), request.mode));
            }
            admission.has_locks = true;
        }
        if has_new_lock {
            admission.required_lsn = self.shared.store.get_head().content_lsn;
        }
        let must_wait = has_new_lock && self.shared.write_lock.get_holder().is_some();
        admission.has_unconfirmed_lock = must_wait;
        (requests.iter()).all(|request| locks.try_acquire(self.id, request)) && !must_wait
    }

    /// Without a snapshot, the next one is the head.
    pub(super) fn get_snapshot_version(&self) -> Version {
        let transaction = self.session.transaction.as_ref();
        let snapshot = transaction.and_then(|it| it.workspace.snapshot.as_ref());
        snapshot.map_or_else(|| self.shared.store.get_head(), |it| it.get_version())
    }
}

/// Returns whether the statement only reads, or only changes rows of the main database.
pub(super) fn is_replayable(plan: &Plan) -> bool {
    !plan.is_script()
        && !plan.effects.has_pragma
        && (plan.is_read_only || plan.is_row_change() && plan.effects.writes_main_database)
}
