//! Moves an optimistic transaction from its snapshot to the head of the log.
//!
//! If no page that the transaction read has changed, its overlay is valid at the head as it is.
//! Otherwise the engine discards the overlay and replays the log at the head, with the recorded time
//! and random values. If every step gives the outputs and the error that the client saw, the client
//! cannot tell that the transaction did not run there. If one does not, the transaction fails with
//! `40001`. All of this precedes the commit, on the writer that ran the transaction.

use tenure_protocol::statement::{Output, Step};
use tenure_protocol::{Lsn, SqlError, SqlState};

use super::RunningRequest;
use super::step_log::StepLog;
use super::transaction::create_conflict_error;
use super::write_set::WriteSet;
use crate::OutputSink;
use crate::pages::Staleness;
use crate::trace::{Footprint, Inputs, StopCondition};
use crate::write_lock::WriteGuard;

/// For steps whose outputs no client gets.
pub(super) struct DiscardingSink;

impl OutputSink for DiscardingSink {
    async fn send_partial(&mut self, _: Vec<Output>, _: Lsn) {}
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
        condition: StopCondition,
        sink: &mut impl OutputSink,
    ) -> (Result<(), SqlError>, Footprint) {
        self.task.replace_step_time_us(inputs.time_us);
        self.task.trace.start(inputs, condition);
        self.outputs.start_digest();
        let result = self.run_step(step, sink).await;
        let mut footprint = self.task.trace.finish();
        footprint.digest = self.outputs.finish_digest();
        if result.is_ok() && matches!(step, Step::Execute(_)) && !footprint.traits.is_query {
            footprint.change_count = self.task.state.get().change_count;
        }
        footprint.inputs.time_us = self.task.replace_step_time_us(None);
        (result, footprint)
    }

    pub(super) fn get_staleness(&self) -> Staleness {
        match &self.session.connection {
            Some(connection) if connection.has_main_transaction() => connection.view.check_reads(),
            _ => Staleness::Current,
        }
    }

    /// Makes the transaction the holder of the write lock, or ends it.
    pub(super) async fn validate_log(&mut self, guard: WriteGuard) -> Result<(), SqlError> {
        // Only a replay brings writes and suspended reads along to another SQLite transaction.
        let has_state = self.has_private_writes() || !self.get_transaction()?.cursors.is_empty();
        let is_outdated = match self.get_staleness() {
            Staleness::Current => false,
            Staleness::CountersChanged => has_state,
            Staleness::Conflict => true,
        };
        let needs_replay = self.get_log().is_some_and(|log| log.needs_replay);
        if is_outdated || needs_replay || self.has_bypassed_sequence() {
            self.session.write_guard = Some(guard);
            self.replay_log().await
        } else {
            self.accept_write_lock(guard)
        }
    }

    /// Removes the effects of a discarded step, which also moves the transaction to a newer snapshot.
    pub(super) async fn replay_if_needed(&mut self) -> Result<(), SqlError> {
        match self.get_log().is_some_and(|log| log.needs_replay) {
            true => self.replay_log().await,
            false => Ok(()),
        }
    }

    /// Any failure ends the transaction.
    async fn replay_log(&mut self) -> Result<(), SqlError> {
        let log = self.get_transaction()?.log.take();
        let mut log = log.expect("only a transaction with a log is validated");
        let concurrency = &self.shared.concurrency;
        concurrency.replay_count.update(|count| count + 1);
        let outputs = std::mem::take(&mut self.outputs);
        let state = self.task.state.replace(log.initial_state);
        let result = Box::pin(self.replay_steps(&mut log)).await;
        self.outputs = outputs;
        if result.is_err() {
            self.task.state.set(state);
            self.end_transaction();
            return result;
        }
        log.needs_replay = false;
        log.replay_count += 1;
        self.get_transaction()?.log = Some(log);
        Ok(())
    }

    async fn replay_steps(&mut self, log: &mut StepLog) -> Result<(), SqlError> {
        self.restart_transaction()?;
        log.write_set = WriteSet::default();
        for logged in &mut log.steps {
            let (inputs, condition) = (std::mem::take(&mut logged.inputs), StopCondition::Never);
            let (result, footprint) =
                (self.trace_step(&logged.step, inputs, condition, &mut DiscardingSink)).await;
            let is_same = footprint.digest == logged.digest
                && result == logged.result
                && (result.is_ok() || self.can_recover());
            self.outputs.truncate(0);
            match result {
                _ if is_same => {}
                Err(error) if is_transient(&error) => return Err(error),
                _ => {
                    if let Step::Execute(execution) = &logged.step {
                        self.shared.concurrency.penalize_statement(&execution.sql);
                    }
                    return Err(create_conflict_error());
                }
            }
            log.write_set.add_step(&footprint);
            logged.inputs = footprint.inputs;
        }
        Ok(())
    }

    /// Returns the transaction to its state at `BEGIN`, but keeps its locks.
    pub(super) fn restart_transaction(&mut self) -> Result<(), SqlError> {
        let transaction = self.get_transaction()?;
        transaction.cursors.clear();
        transaction.savepoints.clear();
        transaction.observed_schema_lsn = None;
        transaction.is_started = false;
        transaction.defers_foreign_keys = false;
        let has_schema_change = std::mem::take(&mut transaction.has_schema_change);
        if let Some(connection) = &mut self.session.connection {
            if has_schema_change {
                connection.clear_plans();
            }
            connection.release_snapshot()?;
        }
        Ok(())
    }
}
