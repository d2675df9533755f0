//! Runs the steps of one request.
//!
//! A [`RunningRequest`] owns its session until it is dropped. It awaits the write lock and the sink as
//! an ordinary future, and enters a coroutine only for each call into SQLite, so a waiting request
//! holds no stack. To follow one step of a transaction, start in `transaction`.

mod admission;
mod advisory;
mod autocommit;
mod batch;
mod commit;
mod commit_batch;
mod cursor;
mod cursor_checks;
mod early_lock;
mod id_floors;
mod output;
mod prediction;
mod read_locks;
mod replay;
mod reservation;
mod savepoint;
mod statement;
mod temp_ids;
mod transaction;
mod verdict;
mod waits;

use std::collections::hash_map::Entry;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_protocol::statement::{
    Output, PragmaSet, Reply, Request, RowLimit, SchemaId, SessionState, Step,
};
use tenure_protocol::{SessionId, SqlError, SqlState};

use self::admission::Lookahead;
pub use self::batch::execute_batch;
use self::early_lock::EarlyLock;
pub use self::id_floors::{are_floors_enabled, commit_all_floors, has_uncommitted_floors};
use self::output::OutputBuffer;
pub use self::transaction::create_conflict_error;
use crate::connection::Plan;
use crate::database::Shared;
use crate::locks::Ticket;
use crate::memory::{MIN_RESERVED_SIZE, Reservation};
use crate::session::{Session, SessionSlot};
use crate::task::{Interrupt, Task, create_suspension_error, is_suspension_error};
use crate::trace::{create_stop_error, is_stop_error};
use crate::transaction::Phase;
use crate::{Completion, OutputSink};

pub async fn execute_request(
    shared: &Shared,
    id: SessionId,
    request: Request,
    sink: &mut impl OutputSink,
) -> Completion {
    let (error, state) = match RunningRequest::start(shared, id, &request) {
        Ok(Some(mut running_request)) => {
            let result = running_request.run_steps(&request, sink).await;
            if running_request.task.get_interrupt().is_none()
                && !shared.is_frozen.get()
                && shared.write_lock.get_holder().is_none()
            {
                shared.pool.get_scan_cache().commit_results(&shared.store);
            }
            return running_request.finish(result);
        }
        Ok(None) => (None, request.state),
        Err(error) => {
            let state = SessionState {
                transaction: None,
                ..request.state
            };
            (Some(error), state)
        }
    };
    Completion {
        resume_step: error.is_none().then_some(0),
        reply: Reply {
            outputs: Vec::new(),
            error,
            state,
        },
        gate_lsn: Some(shared.store.get_head().lsn),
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

fn can_open_cursor(step: &Step) -> bool {
    matches!(step, Step::Execute(it) if it.row_limit.is_some_and(|limit| limit.row_count != RowLimit::UNLIMITED))
}

fn can_observe_data(step: &Step) -> bool {
    !matches!(
        step,
        Step::Savepoint(_)
            | Step::ReleaseSavepoint(_)
            | Step::RollbackToSavepoint(_)
            | Step::CloseCursor(_)
    )
}

enum StepOutcome {
    Finished,
    /// By a freeze. The step has had no effect.
    Suspended,
    /// It was stopped, because an [`EarlyLock`] must not be held while a client reads.
    NeedsPartial,
}

struct RunningRequest<'a> {
    shared: &'a Shared,
    id: SessionId,
    task: Rc<Task>,
    session: Session,
    outputs: OutputBuffer,
    /// Zero disables the timeout.
    lock_timeout_ms: u32,
    /// A step's result can depend on data, as an empty result and a row count also do.
    can_observe_data: bool,
    has_committed: bool,
    /// The current autocommit statement runs again if it ends with a deferred miss.
    can_defer_misses: bool,
    /// The current statement was stopped, because it needs a lock that only its caller can take.
    is_lock_missing: bool,
    /// The plan of the statement that is about to run, if admission has looked it up.
    prepared_plan: Option<Rc<Plan>>,
    early_lock: EarlyLock,
    /// The snapshot is moving for a predicted lock, which must not change a cursor or hash a large one.
    is_predicting: bool,
    /// A cursor's declaration is being admitted, whose locking clauses do not wait.
    is_declaring: bool,
    /// The rows that the last statement or fetch has added to the outputs.
    output_row_count: u64,
    /// Present once the current step has waited for a lock.
    ticket: Option<Ticket>,
    /// The part of `lock_timeout` that the step used before a freeze suspended its wait.
    suspended_wait_time: Duration,
    is_finished: bool,
}

impl<'a> RunningRequest<'a> {
    /// Returns `None` if the database is frozen.
    fn start(
        shared: &'a Shared,
        id: SessionId,
        request: &Request,
    ) -> Result<Option<Self>, SqlError> {
        if shared.is_closed.get() {
            return Err(SqlError::new(
                SqlState::CANNOT_CONNECT_NOW,
                "the writer has closed the database",
            ));
        } else if shared.is_frozen.get() {
            return Ok(None);
        }
        let task = Rc::new(Task::new(shared.task_context.clone(), request.state));
        task.session.set(Some(id));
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
        let (ticket, wait_time) = shared.tickets.borrow_mut().take_saved_ticket(id).unzip();
        let mut running_request = Self::new(shared, id, task, session);
        running_request.lock_timeout_ms = request.timeouts.lock_ms;
        running_request.can_observe_data = request.steps.iter().any(can_observe_data);
        running_request.ticket = ticket;
        running_request.suspended_wait_time = wait_time.unwrap_or_default();
        Ok(Some(running_request))
    }

    fn new(shared: &'a Shared, id: SessionId, task: Rc<Task>, session: Session) -> Self {
        Self {
            shared,
            id,
            task,
            session,
            outputs: OutputBuffer::default(),
            lock_timeout_ms: 0,
            can_observe_data: true,
            has_committed: false,
            can_defer_misses: false,
            is_lock_missing: false,
            prepared_plan: None,
            early_lock: EarlyLock::default(),
            is_predicting: false,
            is_declaring: false,
            output_row_count: 0,
            ticket: None,
            suspended_wait_time: Duration::ZERO,
            is_finished: false,
        }
    }

    /// Refuses state that the writer lacks, and discards state that the gateway does not know of.
    fn check_state(&mut self, state: &SessionState) -> Result<(), SqlError> {
        let transaction = self.session.transaction.as_ref();
        let is_expected_transaction = transaction.map(|it| (it.id, it.step_count))
            == state.transaction.map(|id| (id, state.step_count));
        let has_expected_locks = state.advisory_locks == self.session.advisory_locks.id;
        if !has_expected_locks {
            self.session.release_locks(self.shared, self.id);
            if state.advisory_locks.is_some() {
                let message = "the writer that held this session's advisory locks was lost";
                return Err(SqlError::new(SqlState::CRASH_SHUTDOWN, message));
            }
        }
        if state.temp_objects != self.session.temp_objects {
            self.session.discard_temp_objects();
            if state.temp_objects.is_some() {
                let message = "the writer that held this session's temp objects was lost";
                return Err(SqlError::new(SqlState::CRASH_SHUTDOWN, message));
            }
        } else if is_expected_transaction && has_expected_locks {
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

    /// Returns the index of the step at which a freeze suspended the request, if one did.
    async fn run_steps(
        &mut self,
        request: &Request,
        sink: &mut impl OutputSink,
    ) -> Result<Option<usize>, SqlError> {
        self.check_state(&request.state)?;
        if self.shared.has_suspended_waiter(self.id) && self.session.has_state() {
            Box::pin(self.wait_for_suspended_waiters()).await;
        }
        if self.session.transaction.is_some() {
            self.update_priority();
        }
        let size = request.steps.iter().map(measure_step).sum();
        let account = &self.task.context.memory_account;
        let reservation = (size >= MIN_RESERVED_SIZE).then(|| Reservation::try_new(account, size));
        let commit_index = request
            .steps
            .iter()
            .rposition(|step| matches!(step, Step::Commit));
        let mut index = 0;
        while let Some(step) = request.steps.get(index) {
            // A step that ends a transaction frees memory, and is never refused.
            if let (Some(Err(error)), Step::Execute(_) | Step::Describe { .. }) =
                (&reservation, step)
            {
                return Err(error.clone());
            }
            let lookahead = Lookahead {
                steps: &request.steps[index + 1..],
                has_commit: commit_index > Some(index),
            };
            match (self.try_run_step(step, lookahead, request.timeouts.statement_ms, sink)).await? {
                StepOutcome::Finished => index += 1,
                StepOutcome::Suspended => return Ok(Some(index - self.release_early_lock())),
                StepOutcome::NeedsPartial => index -= self.release_early_lock(),
            }
        }
        Ok(None)
    }

    async fn try_run_step(
        &mut self,
        step: &Step,
        lookahead: Lookahead<'_>,
        timeout_ms: u32,
        sink: &mut impl OutputSink,
    ) -> Result<StepOutcome, SqlError> {
        let opens_cursor = can_open_cursor(step);
        let was_in_transaction = self.session.transaction.is_some();
        let mobility = (self.session.get_mobility(self.shared, true))
            .with_cursor(opens_cursor && was_in_transaction);
        self.task.progress.mobility.set(mobility);
        let flush_result = self.flush_outputs(sink).await;
        let (output_position, state) = (self.outputs.get_position(), self.task.state.get());
        let mut start_result = flush_result.and_then(|()| self.start_step(timeout_ms));
        if start_result.is_ok() && !was_in_transaction && self.has_rolled_back_sequences() {
            start_result = (Box::pin(self.commit_rolled_back_sequences()).await)
                .and_then(|()| self.start_step(timeout_ms));
        }
        if !was_in_transaction {
            self.task
                .set_transaction_time(matches!(step, Step::Begin(_)));
        }
        let result = match step {
            _ if start_result.is_err() => start_result,
            // The box keeps the future of an autocommit request small.
            _ if was_in_transaction => {
                Box::pin(self.run_transaction_step(step, lookahead, sink)).await
            }
            Step::Execute(_) => self.run_autocommit_statement(step, sink).await,
            _ => self.run_step(step, sink).await,
        };
        if result.as_ref().is_err_and(is_stop_error) && self.must_release_early_lock() {
            return Ok(StepOutcome::NeedsPartial);
        }
        let ticket = self.ticket.take();
        let wait_time = std::mem::take(&mut self.suspended_wait_time);
        if result.as_ref().is_err_and(is_suspension_error) && self.task.get_interrupt().is_some() {
            if let Some(ticket) = ticket {
                self.shared
                    .tickets
                    .borrow_mut()
                    .save_ticket(self.id, ticket, wait_time);
            }
            self.outputs.truncate(output_position);
            if !was_in_transaction {
                self.task.state.set(state);
                self.end_transaction();
            } else if self.get_phase() != Some(Phase::Exclusive) {
                self.session.write_guard = None;
            }
            // A cancel or an abort that followed the freeze takes precedence.
            if self.task.get_interrupt() == Some(Interrupt::Suspend) {
                return Ok(StepOutcome::Suspended);
            }
            return self
                .finish_step(step, self.task.check_interrupt())
                .map(|()| StepOutcome::Finished);
        }
        self.finish_step(step, result)
            .map(|()| StepOutcome::Finished)
    }

    fn start_step(&self, timeout_ms: u32) -> Result<(), SqlError> {
        self.task.start_step(timeout_ms)?;
        self.suspend_if_frozen()
    }

    fn finish_step(&mut self, step: &Step, result: Result<(), SqlError>) -> Result<(), SqlError> {
        self.shared.mark_resumed(self.id);
        if result.is_ok() && !self.session.advisory_locks.is_empty() {
            self.update_advisory_scopes(step);
        }
        match &mut self.session.transaction {
            Some(transaction) if !matches!(step, Step::Commit | Step::Rollback) => {
                transaction.step_count = transaction.step_count.wrapping_add(1);
                self.session.release_connection(self.shared);
            }
            _ => self.end_transaction(),
        }
        result
    }

    /// A long read that the freeze let finish may not go on to another step, or to a lock.
    fn suspend_if_frozen(&self) -> Result<(), SqlError> {
        if !self.shared.is_frozen.get() && !self.task.progress.is_late.get() {
            return Ok(());
        }
        self.task.interrupt(Interrupt::Suspend);
        self.task.check_interrupt()
    }

    fn publish_mobility(&self) {
        self.task
            .progress
            .mobility
            .set(self.session.get_mobility(self.shared, true));
    }

    async fn run_step(&mut self, step: &Step, sink: &mut impl OutputSink) -> Result<(), SqlError> {
        match step {
            Step::Execute(execution) => return self.execute_statement(execution, sink).await,
            Step::Fetch(limit) => return self.fetch_rows(*limit, sink).await,
            Step::Describe {
                sql,
                parameter_types,
                settings,
            } => {
                self.describe_statement(sql, parameter_types, settings)
                    .await?
            }
            Step::CloseCursor(id) => self.close_cursor(*id),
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
        } else if self.must_release_early_lock() {
            return Err(create_stop_error());
        }
        self.task.trace.mark_large_result();
        self.task.trace.check_stop()?;
        if self.task.get_interrupt() == Some(Interrupt::Suspend) {
            return Err(create_suspension_error());
        }
        self.task.progress.has_sent_partial.set(true);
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
        let transaction = self.session.transaction.as_ref();
        transaction.is_some_and(|transaction| !transaction.workspace.savepoints.is_empty())
            && !self.is_rolled_back()
            && self.task.get_interrupt() < Some(Interrupt::Abort)
    }

    fn get_shared_schema(&self) -> Option<SchemaId> {
        let transaction = self.session.transaction.as_ref()?;
        let snapshot = transaction.workspace.snapshot.as_ref()?;
        let is_shared = transaction.phase != Phase::Exclusive
            && self.session.temp_objects.is_none()
            && self.session.connection.is_none()
            && self.task.state.get().pragmas == PragmaSet::default();
        is_shared.then(|| SchemaId {
            writer: self.shared.config.writer,
            lsn: snapshot.get_version().schema_lsn,
        })
    }

    fn finish(&mut self, result: Result<Option<usize>, SqlError>) -> Completion {
        if result.is_err() && !self.can_recover() {
            self.end_transaction();
        }
        self.session.release_connection(self.shared);
        if let Some(connection) = &mut self.session.connection {
            connection.release_pool_slot();
        }
        if self.session.transaction.is_none() {
            self.task.set_transaction_time(false);
        }
        self.is_finished = true;
        let transaction = self.session.transaction.as_ref();
        let state = SessionState {
            transaction: transaction.map(|transaction| transaction.id),
            step_count: transaction.map_or(0, |transaction| transaction.step_count),
            schema: self.get_shared_schema(),
            temp_objects: self.session.temp_objects,
            advisory_locks: self.session.advisory_locks.id,
            time_zone: self.task.time_zone,
            interval_style: self.task.interval_style,
            ..self.task.state.get()
        };
        let can_skip_gate = transaction.is_some_and(|transaction| transaction.has_locks())
            && result.is_ok()
            && !self.can_observe_data;
        Completion {
            resume_step: *result.as_ref().unwrap_or(&None),
            reply: Reply {
                outputs: self.outputs.take_outputs(),
                error: result.err(),
                state,
            },
            gate_lsn: (!can_skip_gate).then(|| self.shared.store.get_head().lsn),
        }
    }
}

impl Drop for RunningRequest<'_> {
    fn drop(&mut self) {
        let interrupt = self.task.get_interrupt();
        if interrupt == Some(Interrupt::Close) {
            self.session.release_locks(self.shared, self.id);
        } else if !self.is_finished || interrupt >= Some(Interrupt::Abort) {
            self.session.end_transaction(self.shared, self.id);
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
