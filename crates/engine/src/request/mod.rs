//! Runs the steps of one request.
//!
//! A [`RunningRequest`] owns its session until it is dropped. It awaits the write lock and the sink as
//! an ordinary future, and enters a coroutine only for each call into SQLite, so a waiting request
//! holds no stack.

mod autocommit;
mod cursor;
mod escalation;
mod optimistic;
mod output;
mod reservation;
mod statement;
mod step_log;
mod transaction;
mod validation;
mod verdict;
mod write_set;

use std::collections::hash_map::Entry;
use std::rc::Rc;

use bytes::Bytes;
use tenure_protocol::statement::{Output, Reply, Request, SessionState, Step};
use tenure_protocol::{SessionId, SqlError, SqlState};

pub use self::cursor::Cursor;
use self::optimistic::Lookahead;
use self::output::OutputBuffer;
pub use self::step_log::StepLog;
pub use self::transaction::create_conflict_error;
use crate::database::Shared;
use crate::memory::{MIN_RESERVED_SIZE, Reservation};
use crate::session::{Session, SessionSlot};
use crate::task::{Interrupt, Task};
use crate::{Completion, OutputSink};

pub async fn execute_request(
    shared: &Shared,
    id: SessionId,
    request: Request,
    sink: &mut impl OutputSink,
) -> Completion {
    match RunningRequest::start(shared, id, &request) {
        Ok(mut running_request) => {
            let result = running_request.run_steps(&request, sink).await;
            running_request.finish(result)
        }
        Err(error) => {
            let state = SessionState {
                transaction: None,
                ..request.state
            };
            let reply = Reply {
                outputs: Vec::new(),
                error: Some(error),
                state,
            };
            Completion {
                reply,
                gate_lsn: Some(shared.store.get_head().lsn),
                resume_step: None,
            }
        }
    }
}

/// Returns the size of the text and values of `step`.
fn measure_step(step: &Step) -> usize {
    match step {
        Step::Execute(execution) => {
            let values = execution.parameters.iter().flatten();
            execution.sql.len() + values.map(Bytes::len).sum::<usize>()
        }
        Step::Describe { sql, .. } => sql.len(),
        _ => 0,
    }
}

struct RunningRequest<'a> {
    shared: &'a Shared,
    id: SessionId,
    task: Rc<Task>,
    session: Session,
    outputs: OutputBuffer,
    /// Zero disables the timeout.
    lock_timeout_ms: u32,
    /// A transaction or an autocommit statement has ended during this request.
    has_ended_transaction: bool,
    has_committed: bool,
    /// The current autocommit statement runs again if it ends with a deferred miss.
    can_defer_misses: bool,
    is_finished: bool,
}

impl<'a> RunningRequest<'a> {
    fn start(shared: &'a Shared, id: SessionId, request: &Request) -> Result<Self, SqlError> {
        if shared.is_closed.get() {
            return Err(SqlError::new(
                SqlState::CANNOT_CONNECT_NOW,
                "the writer has closed the database",
            ));
        }
        let task = Rc::new(Task::new(shared.task_context.clone(), request.state));
        let session = match shared.sessions.borrow_mut().entry(id) {
            Entry::Vacant(entry) => {
                entry.insert(SessionSlot::Running(task.clone()));
                Session::default()
            }
            Entry::Occupied(mut entry) => match entry.get_mut() {
                SessionSlot::Idle(session) => {
                    let session = std::mem::take(session);
                    entry.insert(SessionSlot::Running(task.clone()));
                    session
                }
                SessionSlot::Running(_) => {
                    let message = format!("session {id} is still running its previous request");
                    return Err(SqlError::new(SqlState::OBJECT_IN_USE, message));
                }
            },
        };
        Ok(Self {
            shared,
            id,
            task,
            session,
            outputs: OutputBuffer::default(),
            lock_timeout_ms: request.timeouts.lock_ms,
            has_ended_transaction: false,
            has_committed: false,
            can_defer_misses: false,
            is_finished: false,
        })
    }

    /// Refuses state that the writer lacks, and discards state that the gateway does not know of.
    fn check_state(&mut self, state: &SessionState) -> Result<(), SqlError> {
        let transaction = self
            .session
            .transaction
            .as_ref()
            .map(|transaction| transaction.id);
        if state.temp_objects != self.session.temp_objects {
            self.session = Session::default();
            if state.temp_objects.is_some() {
                let message = "the writer that held this session's temp objects was lost";
                return Err(SqlError::new(SqlState::CRASH_SHUTDOWN, message));
            }
        } else if state.transaction == transaction {
            return Ok(());
        }
        self.end_transaction();
        match state.transaction {
            Some(_) => Err(SqlError::new(
                SqlState::SERIALIZATION_FAILURE,
                "the transaction has been rolled back",
            )),
            None => Ok(()),
        }
    }

    async fn run_steps(
        &mut self,
        request: &Request,
        sink: &mut impl OutputSink,
    ) -> Result<(), SqlError> {
        self.check_state(&request.state)?;
        let size = request.steps.iter().map(measure_step).sum();
        let account = &self.task.context.memory_account;
        let reservation = (size >= MIN_RESERVED_SIZE).then(|| Reservation::try_new(account, size));
        let commit_index = request
            .steps
            .iter()
            .rposition(|step| matches!(step, Step::Commit));
        for (index, step) in request.steps.iter().enumerate() {
            // A step that ends a transaction frees memory, and is never refused.
            if let (Some(Err(error)), Step::Execute(_) | Step::Describe { .. }) =
                (&reservation, step)
            {
                return Err(error.clone());
            }
            self.flush_outputs(sink).await?;
            if let Err(error) = self.task.start_step(request.timeouts.statement_ms) {
                if matches!(step, Step::Commit | Step::Rollback) {
                    self.end_transaction();
                }
                return Err(error);
            }
            if self.session.transaction.is_none() {
                self.task
                    .set_transaction_time(matches!(step, Step::Begin(_)));
            }
            // The box keeps the future of an ordinary request small.
            match (&self.session.transaction, step) {
                (Some(transaction), _) if transaction.log.is_some() => {
                    let lookahead = Lookahead {
                        steps: &request.steps[index + 1..],
                        has_commit: commit_index > Some(index),
                    };
                    Box::pin(self.run_logged_step(step, lookahead, sink)).await?
                }
                (None, Step::Execute(_)) => self.run_autocommit_statement(step, sink).await?,
                _ => self.run_step(step, sink).await?,
            }
            if self.session.transaction.is_some() {
                self.session.release_connection(self.shared);
            } else {
                self.end_transaction();
            }
        }
        Ok(())
    }

    async fn run_step(&mut self, step: &Step, sink: &mut impl OutputSink) -> Result<(), SqlError> {
        match step {
            Step::Execute(execution) => return self.execute_statement(execution, sink).await,
            Step::Fetch(limit) => return self.fetch_rows(*limit, sink).await,
            Step::Describe {
                sql,
                parameter_types,
            } => self.describe_statement(sql, parameter_types).await?,
            Step::CloseCursor(id) => drop(self.remove_cursor(*id)),
            Step::Begin(mode) => self.begin_transaction(*mode).await?,
            Step::Commit => self.commit_transaction().await?,
            Step::Rollback => self.end_transaction(),
            Step::Savepoint(name) => self.create_savepoint(name).await?,
            Step::ReleaseSavepoint(name) => self.release_savepoint(name).await?,
            Step::RollbackToSavepoint(name) => self.roll_back_to_savepoint(name).await?,
            Step::DiscardTempObjects => self.discard_temp_objects().await?,
        }
        self.outputs.push(Output::Done { row_count: 0 });
        Ok(())
    }

    /// Sends the outputs if there are enough for a partial.
    async fn flush_outputs(&mut self, sink: &mut impl OutputSink) -> Result<(), SqlError> {
        if !self.outputs.is_full() {
            return Ok(());
        }
        self.task.trace.mark_too_large();
        self.task.trace.check_stop()?;
        // A cancel must not lose these outputs, which may report a commit.
        let future = sink.send_partial(
            self.outputs.take_outputs(),
            self.shared.store.get_head().lsn,
        );
        match Box::pin(self.task.wait_until_interrupt(Interrupt::Abort, future)).await {
            Some(()) => Ok(()),
            None if self.has_committed => {
                let message = "the request was interrupted while it sent the result of a commit";
                Err(SqlError::new(
                    SqlState::TRANSACTION_RESOLUTION_UNKNOWN,
                    message,
                ))
            }
            None => self.task.check_interrupt(),
        }
    }

    /// Returns whether the client can recover from an error by rolling back to a savepoint.
    fn can_recover(&self) -> bool {
        let Some(transaction) = &self.session.transaction else {
            return false;
        };
        // SQLite rolls back by itself after `OR ROLLBACK`, an interrupted write or a failed page read.
        let is_open = self
            .session
            .connection
            .as_ref()
            .is_some_and(|connection| !connection.handle.is_autocommit());
        !transaction.savepoints.is_empty()
            && is_open == transaction.is_started
            && self.task.get_interrupt() < Some(Interrupt::Abort)
    }

    fn finish(&mut self, result: Result<(), SqlError>) -> Completion {
        match result {
            Ok(()) => {}
            Err(_) if self.can_recover() => self.session.release_connection(self.shared),
            Err(_) => self.end_transaction(),
        }
        if self.session.write_guard.is_none() {
            self.session.exclusion_guard = None;
        }
        if self.session.transaction.is_none() {
            self.task.set_transaction_time(false);
        }
        self.is_finished = true;
        let state = SessionState {
            transaction: self
                .session
                .transaction
                .as_ref()
                .map(|transaction| transaction.id),
            temp_objects: self.session.temp_objects,
            ..self.task.state.get()
        };
        let can_skip_gate = (self.session.write_guard.is_some() || self.has_private_writes())
            && result.is_ok()
            && !self.has_ended_transaction
            && !self.outputs.has_had_rows();
        Completion {
            reply: Reply {
                outputs: self.outputs.take_outputs(),
                error: result.err(),
                state,
            },
            gate_lsn: (!can_skip_gate).then(|| self.shared.store.get_head().lsn),
            resume_step: None,
        }
    }
}

impl Drop for RunningRequest<'_> {
    fn drop(&mut self) {
        let interrupt = self.task.get_interrupt();
        if !self.is_finished || interrupt >= Some(Interrupt::Abort) {
            self.session.end_transaction(self.shared);
        }
        let mut sessions = self.shared.sessions.borrow_mut();
        if self.session.has_state() && interrupt != Some(Interrupt::Close) {
            sessions.insert(
                self.id,
                SessionSlot::Idle(std::mem::take(&mut self.session)),
            );
        } else {
            sessions.remove(&self.id);
        }
    }
}
