//! Runs a transaction's log again, with the recorded times, random values and rowids.
//!
//! At the transaction's own snapshot, that rebuilds its workspace. At a newer one it is a validation:
//! if every step gives the outputs and the error that the client saw, the client cannot tell that the
//! transaction did not run there. Serializability rests on this and on the check of the read set.

use std::rc::Rc;

use tenure_protocol::statement::{Output, Step};
use tenure_protocol::{Lsn, SqlError, SqlState};

use super::RunningRequest;
use super::transaction::create_conflict_error;
use crate::OutputSink;
use crate::pages::Snapshot;
use crate::trace::{Footprint, Inputs, TraceOptions};
use crate::transaction::{LoggedStep, Phase, Residence, Workspace, WriteSet};

/// For steps whose outputs no client gets.
struct DiscardingSink;

impl OutputSink for DiscardingSink {
    async fn send_partial(&mut self, _: Vec<Output>, _: Lsn) {}
}

pub(super) enum ReplayBase {
    /// The transaction's own version, at which its queries need not run again.
    SameVersion(Rc<Snapshot>),
    NewSnapshot,
    /// The session holds the write lock.
    Head,
}

/// Returns whether the error comes from the circumstances of an execution, and not from the data.
pub(super) fn is_transient(error: &SqlError) -> bool {
    [
        SqlState::QUERY_CANCELED,
        SqlState::SERIALIZATION_FAILURE,
        SqlState::IO_ERROR,
        SqlState::OUT_OF_MEMORY,
    ]
    .contains(&error.state)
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
        self.task.trace.start(inputs, options);
        if let Some(key) = self.get_log().map(|log| log.digest_key) {
            self.outputs.start_digest(key);
        }
        let result = self.run_step(step, sink).await;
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
        // The client did not ask for this work, so a handoff must not make its statement time out.
        let task = self.task.clone();
        match task.run_without_deadline(self.replay_log(base)).await? {
            Some(_) => Ok(()),
            None => Err(self.abort_for_conflict()),
        }
    }

    /// Moves the snapshot to the head if that needs no replay.
    pub(super) fn try_advance_snapshot(&mut self) -> Result<bool, SqlError> {
        let is_fixed = self.session.is_snapshot_in_use() || self.has_bypassed_sequence();
        let snapshot = self.get_workspace()?.snapshot.as_ref();
        Ok(snapshot.is_none_or(|snapshot| !is_fixed && snapshot.try_advance()))
    }

    /// Moves the snapshot to the head. Returns false, and leaves it, if that would change a result.
    pub(super) async fn try_refresh_snapshot(&mut self) -> Result<bool, SqlError> {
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
        let Some(log) = self.get_log() else {
            return Ok(None);
        };
        let (mut steps, initial_state) = (std::mem::take(&mut log.steps), log.initial_state);
        let (snapshot, skips_queries) = match base {
            ReplayBase::SameVersion(snapshot) => (Some(snapshot), true),
            ReplayBase::NewSnapshot => (Some(Snapshot::open_at_head(&self.shared.store)), false),
            ReplayBase::Head => (None, false),
        };
        let workspace = Workspace {
            snapshot,
            ..Workspace::default()
        };
        let previous = self.session.replace_workspace(self.shared, workspace);
        let state = self.task.state.replace(initial_state);
        self.shared.replay_count.update(|count| count + 1);
        let result = Box::pin(self.replay_steps(&mut steps, skips_queries)).await;
        if let Some(log) = self.get_log() {
            log.steps = steps;
        }
        if result == Ok(true) {
            return Ok(Some(previous));
        }
        self.task.state.set(state);
        self.session.replace_workspace(self.shared, previous);
        result.map(|_| None)
    }

    async fn replay_steps(
        &mut self,
        steps: &mut [LoggedStep],
        skips_queries: bool,
    ) -> Result<bool, SqlError> {
        for logged in (steps.iter_mut()).filter(|logged| !(skips_queries && logged.is_query)) {
            if !self.can_skip_query(logged).await? && !self.replay_step(logged).await? {
                self.record_conflict(logged);
                return Ok(false);
            }
        }
        self.commit_privately().await.map(|()| true)
    }

    /// Returns whether the step is an expensive query that would read the same pages again.
    async fn can_skip_query(&mut self, logged: &LoggedStep) -> Result<bool, SqlError> {
        let Some(pages) = &logged.pages else {
            return Ok(false);
        };
        self.commit_privately().await?;
        let store = &self.shared.store;
        let has_writes =
            (self.session.connection.as_ref()).is_some_and(|it| it.has_uncommitted_writes());
        let snapshot = self.get_workspace()?.snapshot.clone();
        let snapshot = snapshot.unwrap_or_else(|| Snapshot::open_at_head(store));
        let can_skip = !has_writes && snapshot.has_same_pages(pages);
        if can_skip {
            snapshot.add_reads(pages);
        }
        Ok(can_skip)
    }

    /// Returns whether the step gave the outputs and the error that its client saw.
    pub(super) async fn replay_step(&mut self, logged: &mut LoggedStep) -> Result<bool, SqlError> {
        self.shared.replayed_step_count.update(|count| count + 1);
        let options = TraceOptions {
            records_writes: self.get_phase() == Some(Phase::Locking),
            is_discardable: false,
        };
        let has_sent_partial = self.task.progress.has_sent_partial.get();
        let (outputs, inputs) = (std::mem::take(&mut self.outputs), logged.inputs.clone());
        let (result, mut footprint) =
            (self.trace_step(&logged.step, inputs, options, &mut DiscardingSink)).await;
        self.outputs = outputs;
        self.task.progress.has_sent_partial.set(has_sent_partial);
        match result {
            // A recorded rowid is in use. An abort gives the same state, and is noticed later.
            Err(error) if error.state == SqlState::SERIALIZATION_FAILURE => return Ok(false),
            Err(error) if is_transient(&error) => return Err(error),
            _ if result != logged.result || footprint.digest != logged.digest => return Ok(false),
            _ if self.is_rolled_back() => return Ok(false),
            _ => {}
        }
        let account = &self.shared.task_context.memory_account;
        let writes = WriteSet::from_step(&mut footprint);
        self.get_workspace()?.add_writes(writes, account);
        if let Some(log) = self.get_log().filter(|_| footprint.inputs != logged.inputs) {
            log.revision += 1;
            logged.inputs = footprint.inputs;
        }
        Ok(true)
    }
}
