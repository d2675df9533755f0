//! Sends the batch as one request, and writes its responses as the writer's output arrives.

use std::mem::take;
use std::time::Instant;

use tenure_protocol::statement::{Output, Request, SessionState};
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::CommandTag;

use super::Session;
use super::batch::{Announcement, Response, StepOutput};
use super::notifications::is_unlisten_step;
use super::prepared::Prepared;
use super::transaction::Transaction;
use crate::routing::Delivery;
use crate::wire::backend::{self, CopyDirection, Severity, Signal};
use crate::wire::{Interrupt, Outcome};

/// Output is written to the socket without waiting for a `Sync` or `Flush` once it is this large.
const MAX_BUFFERED_OUTPUT: usize = 32 << 10;

thread_local! {
    /// Kept so that a request does not look the histogram up by name.
    static REQUEST_DURATIONS: metrics::Histogram = metrics::histogram!("tenure_gateway_request_seconds");
}

impl Session {
    /// Empties the batch. After an error, the session's state is as of the step that failed.
    pub(super) async fn run_batch(&mut self) -> Outcome {
        self.wrap_lone_statement();
        self.write_local_responses();
        let outcome = if self.batch.steps.is_empty() {
            // A long script that never needs the writer must not keep the thread to itself.
            tokio::task::coop::consume_budget().await;
            Ok(())
        } else if let Some(loss) = self.transaction_loss.clone() {
            self.run_lost_batch(loss)
        } else {
            self.exchange_request().await
        };
        self.batch.reset();
        outcome?;
        if self.client.output.len() >= MAX_BUFFERED_OUTPUT {
            self.flush_all_but_uncommitted_tag().await?;
        }
        Ok(())
    }

    pub(super) async fn exchange_request(&mut self) -> Outcome {
        let may_commit = self.batch.may_commit;
        let is_cursor_commit = self.has_implicit_cursor && self.batch.is_only_implicit_commit();
        self.has_implicit_lock |= self.transaction == Transaction::Implicit
            && !self.has_write
            && self.batch.can_request_lock();
        self.submit_request();
        let error = self.receive_result(may_commit, is_cursor_commit).await?;
        if (error.as_ref()).is_some_and(|it| it.state == SqlState::QUERY_CANCELED)
            && matches!(
                self.batch.responses.front(),
                Some(Response::Step {
                    is_in_block: false,
                    ..
                })
            )
            && self.state.transaction.take().is_some()
        {
            // A `Rollback` request would delay the error until a writer answers.
            self.handle.abandon_transaction();
        }
        let error = match error {
            Some(error) if is_cursor_commit => {
                return self.fail_cursor_commit(error, may_commit || self.has_implicit_lock);
            }
            Some(error) if error.state == SqlState::QUERY_CANCELED => {
                Box::pin(self.repeat_interrupted_bookkeeping(error)).await?
            }
            error => error,
        };
        match error {
            Some(error) => self.fail_batch(error),
            None => self.check_completion(),
        }
    }

    /// Writes the outputs of the submitted request, and returns the error of the step that failed.
    pub(super) async fn receive_result(
        &mut self,
        may_commit: bool,
        is_cursor_commit: bool,
    ) -> Outcome<Option<SqlError>> {
        let submitted_at = Instant::now();
        loop {
            match self.handle.wait_for_delivery(&mut self.client).await? {
                Delivery::Partial(outputs) => {
                    self.has_unreported_commit |= may_commit;
                    self.write_outputs(outputs)?;
                }
                Delivery::Reply(reply) => {
                    self.last_reply_at = Instant::now();
                    REQUEST_DURATIONS.with(|it| it.record(self.last_reply_at - submitted_at));
                    self.state = reply.state;
                    self.has_unreported_commit |= may_commit
                        && !reply.outputs.is_empty()
                        && !(is_cursor_commit && reply.error.is_some());
                    self.write_outputs(reply.outputs)?;
                    return Ok(reply.error);
                }
                Delivery::Failed(error) => {
                    self.last_reply_at = Instant::now();
                    // A request that was interrupted while held leaves its transaction intact. If the
                    // writer has rolled it back instead, it refuses the next request.
                    if error.state != SqlState::QUERY_CANCELED {
                        self.state.transaction = None;
                    }
                    self.has_unreported_commit |=
                        error.state == SqlState::TRANSACTION_RESOLUTION_UNKNOWN;
                    return Ok(Some(error));
                }
                Delivery::Terminated(error) => return Err(Interrupt::Fatal(error)),
                Delivery::Opened => return Err(create_mismatch_error()),
            }
            self.batch.bind_offset = None;
            self.flush_all_but_uncommitted_tag().await?;
            self.handle.continue_request();
        }
    }

    /// Follows a request without steps, and returns whether a writer has answered. After an error that is not
    /// fatal the state stays as it was, and the client's next request gets that error.
    pub(super) async fn receive_empty_reply(&mut self) -> Outcome<bool> {
        let delivery = self.handle.receive_delivery().await;
        self.last_reply_at = Instant::now();
        match delivery {
            Delivery::Reply(reply) => match reply.error {
                None => self.state = reply.state,
                Some(error) if error.state.is_fatal() => return Err(error.into()),
                Some(_) => {}
            },
            Delivery::Terminated(error) => return Err(Interrupt::Fatal(error)),
            Delivery::Failed(_) => return Ok(false),
            Delivery::Opened | Delivery::Partial(_) => return Err(create_mismatch_error()),
        }
        Ok(true)
    }

    pub(super) fn submit_request(&mut self) {
        self.state.schema = None;
        let request = Request {
            state: SessionState {
                time_zone: self.parameters.get_time_zone(),
                interval_style: self.parameters.get_interval_style(),
                isolation: self.get_isolation(),
                settings_checksum: self.parameters.get_settings_checksum(),
                ..self.state
            },
            timeouts: self.parameters.get_timeouts(),
            steps: take(&mut self.batch.steps),
        };
        self.is_prepared_pin_reported = self.has_prepared_pin();
        self.has_unlisten |=
            request.state.listener.is_some() && request.steps.iter().any(is_unlisten_step);
        let may_commit = take(&mut self.batch.may_commit);
        let limits =
            (self.handle).submit_request(request, self.is_prepared_pin_reported, may_commit);
        self.parameters.set_resource_limits(limits);
    }

    /// Checks a reply without an error. If it had ended the transaction unasked, the remaining
    /// statements would commit one by one.
    fn check_completion(&self) -> Outcome {
        let is_open = matches!(self.transaction, Transaction::Implicit | Transaction::Open);
        if !self.batch.responses.is_empty() || is_open && self.state.transaction.is_none() {
            return Err(create_mismatch_error());
        }
        Ok(())
    }

    fn write_outputs(&mut self, outputs: Vec<Output>) -> Outcome {
        for output in outputs {
            let is_step_finished = matches!(output, Output::Done { .. } | Output::Suspended);
            self.batch.bind_offset = None;
            self.write_output(output)?;
            if is_step_finished {
                self.finish_step();
            }
        }
        Ok(())
    }

    /// Follows the success of the batch's first remaining step.
    pub(super) fn finish_step(&mut self) {
        match self.batch.responses.pop_front() {
            Some(Response::Step {
                is_in_block: false, ..
            }) => self.savepoints.clear(),
            Some(Response::Step {
                output: StepOutput::Bookkeeping(step),
                ..
            }) => self.savepoints.apply_step(&step),
            _ => {}
        }
        self.write_local_responses();
    }

    fn write_output(&mut self, output: Output) -> Outcome {
        let Some(Response::Step { output: step, .. }) = self.batch.responses.front_mut() else {
            return Err(create_mismatch_error());
        };
        let buffer = &mut self.client.output;
        match (step, output) {
            (_, Output::Notice((level, notice))) => {
                backend::write_error(buffer, Severity::Notice(level), &notice)
            }
            (
                StepOutput::Rows {
                    tag: CommandTag::MOVE,
                    ..
                },
                Output::Rows(_),
            ) => {}
            (StepOutput::Rows { .. }, Output::Rows(rows)) => self.append_result_rows(&rows),
            (StepOutput::Rows { announcement, .. }, Output::Description(description)) => {
                let columns = &description.columns;
                match announcement {
                    Announcement::Statement(statement) => {
                        statement.set_description(description, self.handle.get_limits())?;
                        write_statement_description(buffer, statement);
                    }
                    Announcement::Always(formats) => {
                        backend::write_row_description(buffer, columns, formats);
                    }
                    Announcement::IfAny if !columns.is_empty() => {
                        backend::write_row_description(buffer, columns, &[]);
                    }
                    Announcement::IfAny | Announcement::None => {}
                }
            }
            (StepOutput::Rows { tag, row_limit, .. }, Output::Done { row_count }) => {
                let cursor = row_limit.map(|limit| limit.cursor);
                self.open_cursors.retain(|open| Some(*open) != cursor);
                let tag = *tag;
                self.write_completion(tag, row_count);
            }
            (StepOutput::Rows { tag, row_limit, .. }, Output::Suspended) => {
                match (*tag, *row_limit) {
                    (tag @ (CommandTag::FETCH | CommandTag::MOVE), Some(limit)) => {
                        self.write_completion(tag, limit.row_count.into());
                    }
                    _ => backend::write_signal(buffer, Signal::PortalSuspended),
                }
            }
            (StepOutput::Description(statement), Output::Description(description)) => {
                statement.set_description(description, self.handle.get_limits())?;
            }
            (StepOutput::Description(statement), _) if statement.description.get().is_none() => {
                return Err(create_mismatch_error());
            }
            (StepOutput::Description(statement), Output::Done { .. }) => {
                let statement = statement.clone();
                self.share_description(&statement);
            }
            (StepOutput::Copy(copy), Output::Description(description)) => {
                let columns = &description.columns;
                backend::write_copy_response(
                    buffer,
                    CopyDirection::Out,
                    copy.format,
                    columns.len(),
                );
                copy.encoder.write_header(columns, buffer);
            }
            (StepOutput::Copy(copy), Output::Rows(rows)) => {
                (copy.encoder.write_rows(&rows, buffer)).map_err(Interrupt::Fatal)?;
            }
            (StepOutput::Copy(copy), Output::Done { row_count }) => {
                copy.encoder.write_trailer(buffer);
                backend::write_signal(buffer, Signal::CopyDone);
                backend::write_command_complete(buffer, CommandTag::COPY.with_row_count(row_count));
            }
            (StepOutput::Copy(_), Output::Suspended) => return Err(create_mismatch_error()),
            (StepOutput::Hold(held), Output::Rows(rows)) => {
                if held.borrow_mut().append_rows(&rows).is_err() {
                    self.handle.cancel_request();
                }
            }
            (StepOutput::SkippedRowCount, Output::Rows(row)) => {
                let count = row.last_chunk().ok_or_else(create_mismatch_error)?;
                self.batch.skipped_row_count += u64::from_be_bytes(*count);
            }
            (
                StepOutput::Discard
                | StepOutput::SkippedRowCount
                | StepOutput::ImplicitCommit
                | StepOutput::Bookkeeping(_)
                | StepOutput::Hold(_)
                | StepOutput::Description(_),
                _,
            ) => {}
        }
        Ok(())
    }

    /// Writes the responses up to the next one that needs the writer.
    fn write_local_responses(&mut self) {
        let buffer = &mut self.client.output;
        let is_local = |response: &mut Response| !matches!(response, Response::Step { .. });
        while let Some(response) = self.batch.responses.pop_front_if(is_local) {
            self.batch.bind_offset = match response {
                Response::Signal(Signal::BindComplete) => Some(buffer.len()),
                Response::PortalDescription(..) => self.batch.bind_offset,
                _ => None,
            };
            match response {
                Response::StatementChanged { signal, .. } | Response::Signal(signal) => {
                    backend::write_signal(buffer, signal);
                }
                Response::StatementDescription(statement) => {
                    write_statement_description(buffer, &statement);
                }
                Response::PortalDescription(statement, formats) => {
                    backend::write_row_description(buffer, statement.get_columns(), &formats);
                }
                Response::Complete(tag) => {
                    backend::write_command_complete(buffer, tag.with_row_count(0));
                }
                Response::Warning(warning) => {
                    backend::write_error(buffer, Severity::Warning, &warning);
                }
                Response::Step { .. }
                | Response::PortalAdvanced(..)
                | Response::PortalOpened(..) => {}
            }
        }
    }
}

fn write_statement_description(buffer: &mut Vec<u8>, statement: &Prepared) {
    backend::write_parameter_description(buffer, &statement.get_parameter_types());
    backend::write_row_description(buffer, statement.get_columns(), &[]);
}

fn create_mismatch_error() -> Interrupt {
    let message = "the writer's reply does not match the request";
    Interrupt::Fatal(SqlError::new(SqlState::INTERNAL_ERROR, message))
}
