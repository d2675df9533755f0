//! Runs a transaction's log again, with the recorded times, random values and rowids.
//!
//! At the transaction's own snapshot, that rebuilds its workspace. At a newer one it is a validation:
//! if every step gives the outputs and the error that the client saw, the client cannot tell that the
//! transaction did not run there. Serializability rests on this and on the check of the read set.
//!
//! Nothing guarantees that a write changes the same rows twice. So a rebuild also compares each query
//! that may have seen one.

use std::rc::Rc;

use tenure_protocol::statement::{Output, Step};
use tenure_protocol::{Lsn, SqlError, SqlState};
pub(super) use tenure_sql::is_transient;

use super::RunningRequest;
use super::output::OutputBuffer;
use super::transaction::create_conflict_error;
use crate::OutputSink;
use crate::pages::Snapshot;
use crate::task::SkipFilter;
use crate::trace::{Footprint, Inputs, TraceOptions};
use crate::transaction::{LoggedStep, Phase, Residence, Workspace, WriteSet};

/// For steps whose outputs no client gets.
struct DiscardingSink;

impl OutputSink for DiscardingSink {
    async fn send_partial(&mut self, _: Vec<Output>, _: Lsn) {}
}

pub(super) enum ReplayBase {
    /// The transaction's own version, at which only its writes can change a result.
    SameVersion(Rc<Snapshot>),
    NewSnapshot,
    /// The session holds the write lock.
    Head,
}

impl RunningRequest<'_> {
    pub(super) async fn trace_step(
        &mut self,
        step: &Step,
        inputs: Inputs,
        options: TraceOptions,
        sink: &mut impl OutputSink,
    ) -> (Result<(), SqlError>, Box<Footprint>) {
        self.task.replace_step_time_us(inputs.time_us);
        if let (Some(_), Some(transaction)) = (&inputs.locked_rows, &mut self.session.transaction) {
            self.task.skip_filter.replace(Some(Rc::new(SkipFilter {
                inserted_rows: transaction.workspace.write_set.get_inserted_rows(),
                locked_rows: inputs.locked_rows.clone(),
                has_unchosen_rows: inputs.has_unlocked_rows.into(),
                ..SkipFilter::default()
            })));
        }
        self.task.trace.start(inputs, options);
        if let Some(key) = self.get_log().map(|log| log.digest_key) {
            self.outputs.start_digest(key);
        }
        self.output_row_count = 0;
        let result = self.run_step(step, sink).await;
        if result.as_ref().is_err_and(is_transient) {
            // See `log_interrupted_rows`.
            self.outputs.extend_digest(&Output::Suspended);
        }
        self.task.skip_filter.take();
        let mut footprint = self.task.trace.finish();
        footprint.digest = self.outputs.finish_digest();
        footprint.inputs.time_us = self.task.replace_step_time_us(None);
        (result, footprint)
    }

    pub(super) async fn rebuild_workspace_if_needed(&mut self) -> Result<(), SqlError> {
        let (store, holds_write_lock) = (&self.shared.store, self.session.write_guard.is_some());
        let workspace = self.get_workspace()?;
        let base = match &workspace.snapshot {
            _ if workspace.residence != Residence::Unbuilt => return Ok(()),
            _ if holds_write_lock => ReplayBase::Head,
            Some(snapshot) => {
                let (version, read_set) = (snapshot.get_version(), snapshot.copy_read_set());
                ReplayBase::SameVersion(Snapshot::open(store, version, read_set))
            }
            None => ReplayBase::NewSnapshot,
        };
        workspace.reservation = None;
        // The client did not ask for this work, so a handoff must not make its statement time out.
        let task = self.task.clone();
        let rebuild = async {
            match self.replay_log(base).await? {
                // An abandoned validation may have recorded rowids that are free only at a newer version.
                None if self.writes_privately() => self.replay_log(ReplayBase::NewSnapshot).await,
                previous => Ok(previous),
            }
        };
        match task.run_without_deadline(rebuild).await? {
            Some(_) => Ok(()),
            None => Err(self.abort_for_conflict()),
        }
    }

    /// Moves the snapshot to the head if that needs no replay.
    pub(super) fn try_advance_snapshot(&mut self) -> Result<bool, SqlError> {
        let is_fixed = self.session.is_snapshot_in_use()
            || self.has_bypassed_sequence()
            || self.has_unhashed_cursor()
                && self.get_snapshot_version().lsn < self.shared.store.get_head().content_lsn;
        let snapshot = self.get_workspace()?.snapshot.as_ref();
        Ok(snapshot.is_none_or(|snapshot| !is_fixed && snapshot.try_advance()))
    }

    /// Moves the snapshot to the head. Returns false, and leaves it, if that would change a result.
    pub(super) async fn try_refresh_snapshot(&mut self) -> Result<bool, SqlError> {
        if self.get_snapshot_version().lsn < self.shared.store.get_head().content_lsn
            && !self.record_cursor_digests().await?
        {
            return Ok(false);
        }
        if self.try_advance_snapshot()? {
            return Ok(true);
        }
        let initial_cpu_time = self.task.cpu_time.get();
        let is_valid = self.replay_log(ReplayBase::NewSnapshot).await?.is_some();
        let cpu_time = self.task.cpu_time.get() - initial_cpu_time;
        if let Some(log) = self.get_log() {
            log.refresh_step_count += log.steps.len();
            log.refresh_cpu_time += cpu_time;
        }
        Ok(is_valid)
    }

    pub(super) async fn refresh_snapshot(&mut self) -> Result<(), SqlError> {
        match self.try_refresh_snapshot().await? {
            true => Ok(()),
            false => Err(self.abort_for_conflict()),
        }
    }

    pub(super) fn abort_for_conflict(&mut self) -> SqlError {
        let error = match self.shared.get_locks().was_deadlocked(self.id) {
            true => SqlError::new(
                SqlState::SERIALIZATION_FAILURE,
                "could not serialize access after a deadlock with another transaction",
            )
            .with_hint("Retry the transaction. Access rows in one order to avoid deadlocks."),
            false => create_conflict_error(),
        };
        self.end_transaction();
        error
    }

    /// Builds a new workspace at `base`, and returns the previous one. Returns `None` if a result
    /// differs. Then, and after an error, the transaction has its previous workspace again.
    pub(super) async fn replay_log(
        &mut self,
        base: ReplayBase,
    ) -> Result<Option<Workspace>, SqlError> {
        if !matches!(base, ReplayBase::SameVersion(_)) {
            self.renumber_hidden_ids();
        }
        let Some(log) = self.get_log() else {
            return Ok(None);
        };
        let (mut steps, initial_state) = (std::mem::take(&mut log.steps), log.initial_state);
        let (snapshot, is_rebuild) = match base {
            ReplayBase::SameVersion(snapshot) => (Some(snapshot), true),
            ReplayBase::NewSnapshot => (Some(Snapshot::open_at_head(&self.shared.store)), false),
            ReplayBase::Head => (None, false),
        };
        let workspace = Workspace {
            snapshot,
            ..Workspace::default()
        };
        // The checks describe the cursors at the workspace's snapshot, and rely on its read set.
        let cursor_checks = self.get_transaction()?.cursor_checks.clone();
        let previous = self.session.replace_workspace(self.shared, workspace);
        self.get_id_floors().restore_floors(self.id, 0);
        let state = self.task.state.replace(initial_state);
        self.shared.replay_count.update(|count| count + 1);
        let result = Box::pin(self.replay_steps(&mut steps, is_rebuild)).await;
        if let Some(log) = self.get_log() {
            log.steps = steps;
        }
        if result == Ok(true) {
            return Ok(Some(previous));
        }
        self.task.state.set(state);
        if let Some(transaction) = &mut self.session.transaction {
            transaction.cursor_checks = cursor_checks;
        }
        self.session.replace_workspace(self.shared, previous);
        result.map(|_| None)
    }

    async fn replay_steps(
        &mut self,
        steps: &mut [LoggedStep],
        is_rebuild: bool,
    ) -> Result<bool, SqlError> {
        // `SKIP LOCKED` needs the earlier inserts, also once the transaction is exclusive.
        let last_skipping_index = steps.iter().rposition(|it| it.inputs.locked_rows.is_some());
        for (index, logged) in steps.iter_mut().enumerate() {
            if !self.compare_cursor_rows(index, logged, is_rebuild).await? {
                return Ok(false);
            }
            if self.can_skip_query(logged, is_rebuild).await? {
                continue;
            }
            let options = TraceOptions {
                records_writes: self.get_phase() == Some(Phase::Locking)
                    || Some(index) < last_skipping_index,
                is_rebuild,
                ..TraceOptions::default()
            };
            let initial_cost = self.get_total_cost();
            if !self.replay_step(logged, options).await? {
                self.record_conflict(logged);
                return Ok(false);
            }
            // The query may have read other pages this time.
            let cost = self.get_total_cost() - initial_cost;
            if let (Some(_), Some(log)) = (logged.pages.take(), self.get_log()) {
                log.skipped_cost = log.skipped_cost - cost;
                log.revision += 1;
            }
        }
        self.commit_privately().await.map(|()| true)
    }

    /// Returns whether the transaction's writes so far can affect the result of the query `step`.
    pub(super) fn may_depend_on_writes(&self, step: &Step) -> bool {
        self.session
            .transaction
            .as_ref()
            .is_some_and(|transaction| match self.writes_privately() {
                true => {
                    transaction.workspace.write_set.has_write_statement()
                        && !matches!(step, Step::Describe { .. })
                }
                false => transaction.workspace.residence == Residence::Attached,
            })
    }

    /// Returns whether the step is a query that would read the same pages again.
    async fn can_skip_query(
        &mut self,
        logged: &LoggedStep,
        is_rebuild: bool,
    ) -> Result<bool, SqlError> {
        if is_rebuild && logged.is_query && !self.may_depend_on_writes(&logged.step) {
            return Ok(true);
        }
        let Some(pages) = &logged.pages else {
            return Ok(false);
        };
        self.commit_privately().await?;
        let store = &self.shared.store;
        let has_writes =
            (self.session.connection.as_ref()).is_some_and(|it| it.has_uncommitted_writes());
        let snapshot = self.get_workspace()?.snapshot.clone();
        let snapshot = snapshot.unwrap_or_else(|| Snapshot::open_at_head(store));
        let can_skip = !has_writes
            && match is_rebuild {
                true => !snapshot.has_written_any(pages),
                false => snapshot.has_same_pages(pages),
            };
        if can_skip {
            snapshot.add_reads(pages);
        }
        Ok(can_skip)
    }

    /// Runs `step` as a part of a replay, without sending its outputs.
    pub(super) async fn trace_hidden_step(
        &mut self,
        step: &Step,
        inputs: Inputs,
        options: TraceOptions,
    ) -> (Result<(), SqlError>, Box<Footprint>) {
        let has_sent_partial = self.task.progress.has_sent_partial.get();
        let outputs = std::mem::replace(
            &mut self.outputs,
            OutputBuffer::with_size(inputs.initial_output_size),
        );
        let early_lock = std::mem::take(&mut self.early_lock);
        let options = TraceOptions {
            is_replay: true,
            ..options
        };
        let outcome = self
            .trace_step(step, inputs, options, &mut DiscardingSink)
            .await;
        (self.outputs, self.early_lock) = (outputs, early_lock);
        self.task.progress.has_sent_partial.set(has_sent_partial);
        outcome
    }

    /// Returns whether the step gave the outputs and the error that its client saw.
    pub(super) async fn replay_step(
        &mut self,
        logged: &mut LoggedStep,
        options: TraceOptions,
    ) -> Result<bool, SqlError> {
        self.shared.replayed_step_count.update(|count| count + 1);
        let (result, mut footprint) =
            (self.trace_hidden_step(&logged.step, logged.inputs.clone(), options)).await;
        match result {
            // The step has become a write, such as `DROP TABLE IF EXISTS` of a new table.
            _ if std::mem::take(&mut self.is_lock_missing) => return Ok(false),
            // A recorded rowid is in use. An abort gives the same state, and is noticed later.
            Err(error) if error.state == SqlState::SERIALIZATION_FAILURE => return Ok(false),
            Err(error) if is_transient(&error) => return Err(error),
            _ if result != logged.result || footprint.digest != logged.digest => return Ok(false),
            _ if self.is_rolled_back() => return Ok(false),
            _ => {}
        }
        let account = &self.shared.task_context.memory_account;
        let writes = WriteSet::from_step(&mut footprint);
        self.repeat_assignments(&writes, &footprint);
        self.get_workspace()?.add_writes(writes, account);
        self.repeat_publication(&logged.inputs);
        if let Some(log) = self.get_log().filter(|_| footprint.inputs != logged.inputs) {
            log.revision += 1;
            logged.inputs = footprint.inputs;
        }
        Ok(true)
    }
}
