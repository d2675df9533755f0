//! The path of one step through a transaction.
//!
//! `admission` gives the step the phase and the locks that it is known to need. The step then runs, and
//! `verdict` decides whether its outputs can be sent. Until they are, the step can be undone, which is
//! also how a freeze suspends it. A step that is kept is committed to the private pages and logged.

use std::time::Duration;

use tenure_protocol::statement::{CursorId, Output, RowLimit, SessionState, Step, TransactionMode};
use tenure_protocol::{SqlError, SqlState};

use super::admission::{Admission, Lookahead, is_replayable};
use super::id_floors::publish_ids;
use super::output::compute_digest;
use super::verdict::Verdict;
use super::waits::create_lock_timeout_error;
use super::{RunningRequest, can_open_cursor};
use crate::OutputSink;
use crate::connection::{Connection, InsertForm};
use crate::foreign_keys::DeferredChecks;
use crate::sqlite::Handle;
use crate::trace::{Footprint, Inputs, TraceOptions, is_stop_error};
use crate::transaction::{
    Cost, LoggedStep, Phase, Residence, StepLog, Transaction, Workspace, WriteSet,
};

const MIN_EXPENSIVE_QUERY_TIME: Duration = Duration::from_micros(500);
/// A statement waits for any further page on its connection, so a scan does not keep starting again.
const MAX_DEFERRED_MISS_COUNT: usize = 4;

/// One execution of a step.
pub(super) struct Attempt {
    pub result: Result<(), SqlError>,
    pub footprint: Box<Footprint>,
    pub writes: WriteSet,
    /// Where its outputs start.
    pub output_position: usize,
    initial_state: SessionState,
    /// It may have advanced or closed a cursor.
    has_used_cursor: bool,
    /// Its outputs depend only on its inputs and on the pages that its snapshot saw it read.
    has_known_dependencies: bool,
    cost: Cost,
}

impl Workspace {
    /// Starts SQLite's transaction, if that has not happened yet. Runs on a coroutine.
    pub(super) fn attach(
        &mut self,
        connection: &mut Connection,
        is_private: bool,
    ) -> Result<(), SqlError> {
        if self.residence == Residence::Attached {
            return Ok(());
        }
        self.residence = Residence::Attached;
        connection.deferred_checks = Default::default();
        let handle = &connection.handle;
        let savepoint_count = if is_private { 0 } else { self.savepoints.len() };
        connection.deferred_positions = vec![Default::default(); savepoint_count];
        (connection.deferred_checks).set_defers_all(&**handle, self.defers_foreign_keys)?;
        let begin = || {
            handle.execute_cached("BEGIN")?;
            for index in 0..savepoint_count {
                handle.execute_cached(&format!("SAVEPOINT s{index}"))?;
            }
            match self.defers_foreign_keys {
                true => handle.set_foreign_key_deferral(true),
                false => Ok(()),
            }
        };
        // SQLite must not go on with only some of the savepoints.
        begin().inspect_err(|_| drop(handle.execute_cached("ROLLBACK")))
    }
}

impl RunningRequest<'_> {
    pub(super) fn get_transaction(&mut self) -> Result<&mut Transaction, SqlError> {
        self.session.transaction.as_deref_mut().ok_or_else(|| {
            SqlError::new(
                SqlState::NO_ACTIVE_SQL_TRANSACTION,
                "there is no transaction in progress",
            )
        })
    }

    pub(super) fn get_workspace(&mut self) -> Result<&mut Workspace, SqlError> {
        Ok(&mut self.get_transaction()?.workspace)
    }

    pub(super) fn get_log(&mut self) -> Option<&mut StepLog> {
        self.session.transaction.as_mut()?.log.as_mut()
    }

    pub(super) fn get_phase(&self) -> Option<Phase> {
        Some(self.session.transaction.as_ref()?.phase)
    }

    pub(super) fn writes_privately(&self) -> bool {
        self.get_phase() == Some(Phase::Locking) && self.session.write_guard.is_none()
    }

    pub(super) async fn begin_transaction(
        &mut self,
        mode: TransactionMode,
    ) -> Result<(), SqlError> {
        if self.session.transaction.is_some() {
            return Ok(());
        }
        // An autocommit script has taken the write lock.
        let phase = match (mode, &self.session.write_guard) {
            (_, Some(_)) => Phase::Exclusive,
            (TransactionMode::ReadOnly, None) => Phase::ReadOnly,
            (_, None) => Phase::Reading,
        };
        self.session.transaction = Some(Box::new(Transaction {
            id: self.shared.create_state_id(),
            mode: self.shared.concurrency_control.get(),
            phase,
            step_count: 0,
            insert_form: InsertForm::for_version(self.shared.store.storage.get_cluster_version()),
            log: Some(StepLog::new(self.task.state.get(), self.shared.digest_key)),
            workspace: Workspace::default(),
            observed_reads: Vec::new(),
            cursor_checks: Vec::new(),
            declared_locks: Default::default(),
            has_locking_clause: false,
            has_expired_prediction: false,
        }));
        match mode {
            TransactionMode::Immediate => Box::pin(self.become_exclusive()).await,
            TransactionMode::Deferred | TransactionMode::ReadOnly => Ok(()),
        }
    }

    pub(super) fn end_transaction(&mut self) {
        self.has_committed |= self.task.is_committing();
        self.session.end_transaction(self.shared, self.id);
        self.discard_checkpoint();
        self.task.progress.is_writing.set(false);
    }

    pub(super) async fn run_transaction_step(
        &mut self,
        step: &Step,
        lookahead: Lookahead<'_>,
        sink: &mut impl OutputSink,
    ) -> Result<(), SqlError> {
        if matches!(step, Step::Commit) {
            self.validate_for_commit().await?;
        }
        if matches!(step, Step::Commit | Step::Rollback) {
            self.record_observed_reads();
        }
        if matches!(step, Step::Begin(_) | Step::Commit | Step::Rollback) {
            return self.run_step(step, sink).await;
        }
        let (mut admission, mut miss_count) = (self.create_admission(), 0);
        if let (Step::Execute(execution), [Step::CloseCursor(cursor), ..]) = (step, lookahead.steps)
        {
            admission.is_declaration = execution.row_limit
                == Some(RowLimit {
                    cursor: *cursor,
                    row_count: 0,
                });
        }
        loop {
            self.is_declaring = admission.is_declaration;
            let result = self.admit_step(step, lookahead, &mut admission).await;
            self.is_declaring = false;
            match result.inspect_err(|_| self.release_clause_locks(&admission)) {
                // The first fetch waits for the lock instead.
                Err(error)
                    if admission.is_declaration
                        && error.state == SqlState::LOCK_NOT_AVAILABLE
                        && error != create_lock_timeout_error() =>
                {
                    self.outputs.push(Output::Done { row_count: 0 });
                    return Ok(());
                }
                result => result?,
            }
            if (self.prepared_plan.as_ref())
                .is_some_and(|it| it.translation.advisory_call.is_some())
            {
                return self.run_step(step, sink).await;
            }
            if let Some(index) = self.get_transaction()?.find_deferred_check(step) {
                Box::pin(self.complete_deferred_check(index)).await?;
            }
            self.check_cursor_rows(step)?;
            let defers_misses = miss_count < MAX_DEFERRED_MISS_COUNT && self.is_cheap_to_undo();
            self.task.set_miss_deferral(defers_misses);
            let attempt = self.run_attempt(step, &mut admission, sink).await;
            self.task.set_miss_deferral(false);
            let (miss, mut attempt) = (self.task.deferred_miss.take(), attempt?);
            if attempt.result.as_ref().is_err_and(is_stop_error) && self.must_release_early_lock() {
                return attempt.result;
            } else if let (Some(miss), Err(_)) = (miss, &attempt.result) {
                // Old snapshots miss often, and would otherwise hold all of the pool's connections.
                self.undo_attempt(step, &attempt);
                self.session.release_connection(self.shared);
                miss_count += 1;
                let initial_time = self.task.wait_time.get();
                Box::pin(self.task.wait_for_data(self.shared.store.load_page(miss))).await??;
                admission.wait_time += self.task.wait_time.get() - initial_time;
                continue;
            }
            let verdict = match self.evaluate_attempt(step, &attempt, &mut admission) {
                Ok(Verdict::Keep) => self.commit_privately().await.map(|()| Verdict::Keep),
                verdict => verdict,
            };
            if !matches!(verdict, Ok(Verdict::Keep)) {
                self.undo_attempt(step, &attempt);
                self.log_interrupted_rows(step, &attempt);
            }
            match verdict? {
                Verdict::Keep => {
                    attempt.footprint.inputs.shown_id_tables = admission.shown_id_tables;
                    // Under `SKIP LOCKED`, the first fetch requests no lock.
                    if let (Some(transaction), None) = (
                        &mut self.session.transaction,
                        &attempt.footprint.inputs.locked_rows,
                    ) {
                        transaction.declared_locks.extend(admission.declared_locks);
                    }
                    return self.keep_attempt(step, attempt);
                }
                Verdict::Retry => {}
                Verdict::RefreshAndRetry => self.refresh_snapshot().await?,
                Verdict::RetryExclusively => self.become_exclusive().await?,
            }
        }
    }

    /// Its page reads include those of other sessions.
    pub(super) fn get_total_cost(&self) -> Cost {
        Cost {
            cpu_time: self.task.cpu_time.get(),
            wait_time: self.task.wait_time.get(),
            page_read_count: self.shared.store.hit_count.get(),
        }
    }

    /// Returns whether the admitted statement can be undone without a replay.
    fn is_cheap_to_undo(&self) -> bool {
        let (session, plan) = (&self.session, self.prepared_plan.as_deref());
        session.write_guard.is_none()
            && session.temp_objects.is_none()
            && (session.transaction.as_ref()).is_some_and(|it| !it.workspace.needs_connection())
            && plan
                .is_some_and(|it| is_replayable(it) && (it.is_read_only || self.writes_privately()))
    }

    async fn run_attempt(
        &mut self,
        step: &Step,
        admission: &mut Admission,
        sink: &mut impl OutputSink,
    ) -> Result<Attempt, SqlError> {
        let workspace = self.get_workspace()?;
        let had_streaming_cursor = workspace.has_streaming_cursor();
        workspace.start_step();
        let has_known_dependencies = !workspace.needs_connection()
            && self.session.temp_objects.is_none()
            && (self.prepared_plan.as_ref()).is_some_and(|plan| !plan.effects.reads_counters);
        let (output_position, initial_state) = (self.outputs.get_position(), self.task.state.get());
        let initial_cost = self.get_total_cost();
        let is_private = self.writes_privately() && matches!(step, Step::Execute(_));
        let inputs = Inputs {
            // A replay may need these although this execution does not.
            time_zone: Some(self.task.time_zone),
            interval_style: Some(self.task.interval_style),
            locked_rows: admission.clause_inputs.locked_rows.take(),
            initial_output_size: self.outputs.get_size(),
            ..admission.clause_inputs.clone()
        };
        let options = TraceOptions {
            records_writes: is_private,
            is_discardable: is_private && !admission.has_large_result,
            ..TraceOptions::default()
        };
        self.task.progress.is_writing.set(false);
        let (result, mut footprint) = self.trace_step(step, inputs, options, sink).await;
        let mut cost = self.get_total_cost() - initial_cost;
        cost.wait_time += admission.wait_time;
        Ok(Attempt {
            result,
            writes: WriteSet::from_step(&mut footprint),
            footprint,
            output_position,
            initial_state,
            has_known_dependencies,
            has_used_cursor: matches!(step, Step::Fetch(_))
                || had_streaming_cursor && self.task.progress.is_writing.get(),
            cost,
        })
    }

    fn undo_attempt(&mut self, step: &Step, attempt: &Attempt) {
        if !self.task.progress.has_sent_partial.get() {
            self.outputs.truncate(attempt.output_position);
        }
        self.task.state.set(attempt.initial_state);
        if let Step::Execute(execution) = step {
            drop((execution.row_limit).map(|limit| self.remove_cursor(limit.cursor)));
        }
        let is_private = self.writes_privately();
        let has_effects = self.task.progress.is_writing.get() || self.is_rolled_back();
        let Some(transaction) = &mut self.session.transaction else {
            return;
        };
        let is_attached = transaction.workspace.residence == Residence::Attached;
        if (attempt.has_used_cursor || is_attached && !is_private && has_effects)
            && transaction.log.is_some()
        {
            self.session.discard_workspace(self.shared);
        } else if is_attached && is_private {
            transaction.workspace.residence = Residence::Detached;
            self.session.release_connection(self.shared);
        }
    }

    /// The client may have rows of an undone step, and go on from a savepoint. Logs the step as a
    /// cursor that was closed after those rows, so that a validation compares them.
    fn log_interrupted_rows(&mut self, step: &Step, attempt: &Attempt) {
        if !self.task.progress.has_sent_partial.get() || self.output_row_count == 0 {
            return;
        }
        for (table, ids) in attempt.writes.get_generated_ids() {
            self.get_id_floors().raise_floor(*table, ids.last);
        }
        let (mut step, account) = (
            StepLog::copy_step(step),
            &self.shared.task_context.memory_account,
        );
        let limit = match &mut step {
            Step::Execute(execution) => execution.row_limit.get_or_insert(RowLimit {
                cursor: CursorId::UNUSED,
                row_count: 0,
            }),
            Step::Fetch(limit) => limit,
            _ => return,
        };
        limit.row_count = (self.output_row_count.try_into()).unwrap_or(RowLimit::UNLIMITED);
        let (close_step, footprint) = (Step::CloseCursor(limit.cursor), &attempt.footprint);
        let Some(log) = self.get_log() else {
            return;
        };
        let close_digest = compute_digest(log.digest_key, &[Output::Done { row_count: 0 }]);
        log.cost += attempt.cost;
        for (step, inputs, digest) in [
            (step, footprint.inputs.clone(), footprint.digest),
            (close_step, Inputs::default(), close_digest),
        ] {
            let logged = LoggedStep {
                step,
                inputs,
                digest,
                result: Ok(()),
                is_query: false,
                pages: None,
            };
            log.append_step(logged, account);
        }
    }

    fn keep_attempt(&mut self, step: &Step, attempt: Attempt) -> Result<(), SqlError> {
        self.confirm_predictions(&attempt.writes);
        self.apply_assignments(&attempt.writes, &attempt.footprint);
        let may_depend_on_writes = self.may_depend_on_writes(step);
        let account = &self.task.context.memory_account;
        let Some(transaction) = &mut self.session.transaction else {
            return attempt.result;
        };
        transaction.workspace.add_writes(attempt.writes, account);
        (transaction.workspace.write_set).mark_ids_shown(&attempt.footprint.inputs.shown_id_tables);
        publish_ids(self.shared, transaction);
        if attempt.result.is_ok() {
            transaction.update_cursor_checks(step, &attempt.footprint.inputs);
        }
        transaction.log.take_if(|log| !log.has_space_for(step));
        let Some(log) = &mut transaction.log else {
            self.discard_checkpoint();
            return attempt.result;
        };
        let is_query = match step {
            Step::Execute(_) => !self.task.progress.is_writing.get() && !can_open_cursor(step),
            step => matches!(step, Step::Describe { .. }),
        };
        let is_expensive_query = is_query
            && attempt.has_known_dependencies
            && attempt.cost.cpu_time >= MIN_EXPENSIVE_QUERY_TIME;
        let snapshot = (transaction.workspace.snapshot.as_ref()).filter(|_| is_expensive_query);
        let logged = LoggedStep {
            step: StepLog::copy_step(step),
            inputs: attempt.footprint.inputs,
            digest: attempt.footprint.digest,
            result: attempt.result.clone(),
            is_query,
            pages: snapshot.and_then(|it| it.take_step_pages()).map(Box::new),
        };
        log.cost += attempt.cost;
        if is_query && (!may_depend_on_writes || logged.pages.is_some()) {
            log.skipped_cost += attempt.cost;
        }
        let (workspace, connection) = (&transaction.workspace, self.session.connection.as_ref());
        let memory_size = workspace.get_size()
            + workspace.get_buffered_size()
            + connection.map_or(0, |connection| connection.view.get_overlay_size());
        log.peak_memory_size = log.peak_memory_size.max(memory_size);
        log.append_step(logged, account);
        self.evict_new_cursor(step, attempt.cost.cpu_time);
        attempt.result
    }

    /// Moves the writes in SQLite's transaction, if there is one, to the private pages.
    pub(super) async fn commit_privately(&mut self) -> Result<(), SqlError> {
        if !self.writes_privately() || self.get_workspace()?.residence != Residence::Attached {
            return Ok(());
        }
        let (connection, task) = self.get_connection();
        let result = (connection.run(task, |connection| connection.commit_privately())).await;
        self.task.postpone_commit();
        let workspace = self.get_workspace()?;
        workspace.has_unchecked_foreign_key |= !result?;
        workspace.residence = Residence::Detached;
        Ok(())
    }

    /// SQLite rolls back by itself after `OR ROLLBACK`, an interrupted write or a failed page read.
    pub(super) fn is_rolled_back(&self) -> bool {
        let (transaction, connection) = (&self.session.transaction, &self.session.connection);
        (transaction.as_ref()).is_some_and(|it| it.workspace.residence == Residence::Attached)
            && (connection.as_ref()).is_none_or(|connection| connection.handle.is_autocommit())
    }

    /// Runs `check` if SQLite's transaction has deferred checks.
    pub(super) async fn run_deferred_checks(
        &mut self,
        check: fn(&mut DeferredChecks, &Handle) -> Result<(), SqlError>,
    ) -> Result<(), SqlError> {
        match &mut self.session.connection {
            Some(it) if !it.deferred_checks.is_empty() && !it.handle.is_autocommit() => {
                Box::pin(it.run(&self.task, |it| check(&mut it.deferred_checks, &it.handle))).await
            }
            _ => Ok(()),
        }
    }

    /// Does nothing unless SQLite's transaction has started.
    pub(super) async fn execute_if_attached(&mut self, sql: &str) -> Result<(), SqlError> {
        match &mut self.session.connection {
            Some(connection) if !connection.handle.is_autocommit() => {
                let execute = |connection: &mut Connection| connection.handle.execute_cached(sql);
                connection.run(&self.task, execute).await
            }
            _ => Ok(()),
        }
    }
}

pub fn create_conflict_error() -> SqlError {
    let message = "could not serialize access: another transaction changed data that this one read";
    SqlError::new(SqlState::SERIALIZATION_FAILURE, message).with_hint(
        "Retry the transaction, or start it with BEGIN IMMEDIATE or SELECT ... FOR UPDATE.",
    )
}
