//! Reports a failed request or the session's end so that no driver mistakes the transaction's outcome.
//!
//! In PostgreSQL, closing a cursor or leaving a savepoint fails only together with the connection, so
//! drivers ignore its error. Most also ignore the tag `ROLLBACK` that answers a failed block's `COMMIT`.
//! Here the connection outlives a writer, and some errors end a transaction in spite of its savepoints.
//! The block is then *lost*: such cleanup succeeds, and statements and `COMMIT` fail with `40001`.

use tenure_protocol::statement::Step;
use tenure_protocol::{SqlError, SqlState};

use super::Session;
use super::batch::{Response, StepOutput};
use super::transaction::Transaction;
use crate::routing::{create_unknown_outcome_error, is_commit_confirmed};
use crate::wire::backend::{self, Severity, TransactionStatus};
use crate::wire::{Interrupt, Outcome};

impl Session {
    /// Runs the savepoint and cursor steps that `interrupt` kept from starting, as during a handoff. The router
    /// interrupts no request that has only such steps. Returns the error for the next step, if there is one.
    pub(super) async fn repeat_interrupted_bookkeeping(
        &mut self,
        interrupt: SqlError,
    ) -> Outcome<Option<SqlError>> {
        let steps = self.batch.list_leading_bookkeeping();
        if steps.is_empty() || !self.handle.has_transaction() {
            return Ok(Some(interrupt));
        }
        self.batch.steps = steps;
        self.submit_request();
        let error = self.receive_result(false, false).await?;
        Ok(error.or((!self.batch.responses.is_empty()).then_some(interrupt)))
    }

    /// Handles the failure of the batch's first remaining step.
    pub(super) fn fail_batch(&mut self, error: SqlError) -> Outcome {
        let error = match error.into() {
            Interrupt::Error(error) => error,
            interrupt => return Err(interrupt),
        };
        if error.state == SqlState::TRANSACTION_RESOLUTION_UNKNOWN {
            // These would describe an earlier statement than the last one that may have committed.
            (self.state.last_insert_rowid, self.state.change_count) = (0, 0);
        }
        if is_commit_confirmed(&error) {
            self.parameters.commit_changes();
        }
        let Some(Response::Step {
            output,
            is_in_block: true,
        }) = self.batch.responses.front()
        else {
            return Err(self.skip_responses(error));
        };
        let is_cleanup = matches!(output, StepOutput::Bookkeeping(step)
            if !matches!(**step, Step::Savepoint(_)) && self.savepoints.check_step(step).is_ok());
        let is_lost = self.state.transaction.is_none()
            && (error.state == SqlState::SERIALIZATION_FAILURE
                || !self.savepoints.names.is_empty());
        if error.state == SqlState::TRANSACTION_RESOLUTION_UNKNOWN {
            self.savepoints.clear();
        } else if is_cleanup || is_lost {
            let loss = self
                .transaction_loss
                .insert(create_loss_error(&error))
                .clone();
            if is_cleanup {
                backend::write_error(&mut self.client.output, Severity::Warning, &loss);
                return self.run_lost_batch(loss);
            }
        }
        Err(self.skip_responses(error))
    }

    /// Handles the failure of the `Sync` that ends a cursor outside a block. Drivers expect no error
    /// there: postgres.js then gives each later query the previous one's rows, and pg-cursor hangs.
    pub(super) fn fail_cursor_commit(
        &mut self,
        error: SqlError,
        has_write_or_lock: bool,
    ) -> Outcome {
        if error.state.is_fatal() {
            return Err(error.into());
        }
        if has_write_or_lock || self.state.transaction.is_some() {
            let message = format!(
                "terminating connection because the commit of a cursor outside a transaction block failed ({error})"
            );
            return Err(Interrupt::Fatal(SqlError::new(
                SqlState::CRASH_SHUTDOWN,
                message,
            )));
        }
        // The client has its rows, and they need no commit.
        backend::write_error(&mut self.client.output, Severity::Warning, &error);
        while !self.batch.responses.is_empty() {
            self.finish_step();
        }
        Ok(())
    }

    /// Answers the batch of a lost block without the writer.
    pub(super) fn run_lost_batch(&mut self, loss: SqlError) -> Outcome {
        self.batch.steps.clear();
        self.batch.may_commit = false;
        while let Some(Response::Step { output, .. }) = self.batch.responses.front() {
            let result = match output {
                StepOutput::Bookkeeping(step) => self.savepoints.check_step(step),
                _ => Err(loss.clone()),
            };
            result.map_err(|error| self.skip_responses(error))?;
            self.finish_step();
        }
        Ok(())
    }

    /// Drops the responses from the failed step on, and undoes what their messages changed.
    fn skip_responses(&mut self, error: SqlError) -> Interrupt {
        // PostgreSQL finds a changed result type at `Bind`, and postgres.js retries only then.
        if let (SqlState::FEATURE_NOT_SUPPORTED, Some(offset)) =
            (error.state, self.batch.bind_offset)
        {
            self.client.output.truncate(offset);
        }
        self.retract_tag_before_commit();
        let is_in_block = match self.batch.responses.front() {
            // Any step may have run. A COMMIT among them has ended the block, whatever its outcome,
            // and a block left failed would go on to report a rollback that may not have happened.
            _ if error.state == SqlState::TRANSACTION_RESOLUTION_UNKNOWN => {
                self.transaction.is_block()
            }
            Some(Response::Step { is_in_block, .. }) => *is_in_block,
            _ => self.transaction.is_block(),
        };
        self.transaction = match is_in_block {
            true => Transaction::Failed,
            false => Transaction::Idle,
        };
        // Whichever transaction is left may have written before this batch ended it.
        self.has_write = is_in_block;
        while let Some(response) = self.batch.responses.pop_back() {
            let was_skipped = self.batch.responses.len() > 1;
            match response {
                Response::StatementChanged { name, previous, .. } => {
                    self.statements.replace(name, previous);
                }
                Response::PortalAdvanced(name, arguments) => {
                    self.undo_portal_advance(&name, arguments, was_skipped)
                }
                Response::PortalOpened(name, arguments) => {
                    let is_unused = was_skipped || is_failed_wait(&error);
                    self.undo_portal_advance(&name, Some(arguments), is_unused)
                }
                _ => {}
            }
        }
        error.into()
    }

    /// Takes back the last statement's tag, if that has not been sent and only its implicit commit follows.
    /// tokio-postgres and postgres.js report success at the tag, without waiting for `ReadyForQuery`.
    fn retract_tag_before_commit(&mut self) -> Vec<u8> {
        let is_commit_next = match self.batch.responses.front() {
            Some(Response::Step { output, .. }) => matches!(output, StepOutput::ImplicitCommit),
            _ => self.transaction == Transaction::Implicit,
        };
        match is_commit_next {
            true => self.client.retract_command_complete(),
            false => Vec::new(),
        }
    }

    /// Flushes output that the client has not asked for yet.
    pub(super) async fn flush_all_but_uncommitted_tag(&mut self) -> Outcome {
        let tag_message = self.retract_tag_before_commit();
        self.flush_output().await?;
        self.client.output.extend(tag_message);
        Ok(())
    }

    /// Precedes a fatal error, which by itself says that the client's last messages had no effect.
    pub(super) async fn report_interrupted_commit(&mut self, error: &SqlError) {
        self.retract_tag_before_commit();
        if self.handle.terminate(error).await || self.has_unreported_commit {
            let output = &mut self.client.output;
            backend::write_error(output, Severity::Error, &create_unknown_outcome_error());
            backend::write_ready_for_query(output, TransactionStatus::Idle);
        }
    }
}

fn is_failed_wait(error: &SqlError) -> bool {
    matches!(
        error.state,
        SqlState::LOCK_NOT_AVAILABLE | SqlState::QUERY_CANCELED | SqlState::DEADLOCK_DETECTED
    )
}

fn create_loss_error(cause: &SqlError) -> SqlError {
    if cause.state == SqlState::SERIALIZATION_FAILURE {
        return cause.clone();
    }
    let message = format!("the whole transaction was rolled back after an error ({cause})");
    SqlError::new(SqlState::SERIALIZATION_FAILURE, message).with_hint("Retry the transaction.")
}
