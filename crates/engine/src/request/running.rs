//! Runs the steps of one request in order.
//!
//! A [`RunningRequest`] owns its session until it is dropped. It awaits locks and the sink as an ordinary
//! future, and enters a coroutine only for each call into SQLite.

use std::collections::hash_map::Entry;
use std::rc::Rc;

use tenure_protocol::statement::{Output, PragmaSet, Reply, Request, SchemaId, SessionState, Step};
use tenure_protocol::{Revision, SessionId, SqlError, SqlState};
use tenure_runtime::memory::{MIN_RESERVED_SIZE, Reservation};
use tenure_runtime::task::{Interrupt, is_suspension_error};

use super::step::{StepPhase, run_step};
use crate::cursor::portal::get_max_row_count;
use crate::handoff::pause::finish_pause;
use crate::locks::{LockWaiter, wait_for_resumptions};
use crate::state::{DatabaseState, Session, SessionSlot};
use crate::statement::observation::{RequestObservation, can_observe_data};
use crate::statement::output::OutputBuffer;
use crate::statement::scope::{RequestContext, TransactionScope};
use crate::task::Task;
use crate::transaction::Transaction;
use crate::{Completion, OutputSink};

pub async fn execute_request(
    shared: &DatabaseState,
    id: SessionId,
    request: Request,
    sink: &mut impl OutputSink,
) -> Completion {
    let (error, state) = match RunningRequest::start(shared, id, &request) {
        Ok(Some(mut running_request)) => {
            let mut outputs = OutputBuffer::new(sink);
            let result = running_request.run_steps(&request, &mut outputs).await;
            if running_request
                .context
                .task
                .control
                .get_interrupt()
                .is_none()
                && !shared.is_frozen.get()
                && shared.get_locks().write_lock.get_holder().is_none()
            {
                shared.pool.get_scan_cache().commit_results(&shared.store);
            }
            return running_request.finish(result, outputs.take_outputs());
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
        snapshot: None,
    }
}

/// Returns the size of the text and values of `step`.
fn measure_step(step: &Step) -> usize {
    match step {
        Step::Execute(execution) => execution.get_size(),
        Step::Describe { sql, .. } => sql.len(),
        _ => 0,
    }
}

/// The session before a step.
#[derive(Clone, Copy)]
pub(super) struct StepStart {
    pub was_in_transaction: bool,
    state: SessionState,
}

pub struct RunningRequest<'a> {
    context: RequestContext<'a>,
    session: Session,
    /// A step's result can depend on data, as an empty result and a row count also do.
    can_observe_data: bool,
    observation: RequestObservation,
    /// The triggers of the running `COMMIT` have raised a notice.
    has_output_of_deferred_work: bool,
    is_finished: bool,
}

impl<'a> RunningRequest<'a> {
    /// Returns `None` if the database is frozen.
    pub fn start(
        shared: &'a DatabaseState,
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
        task.environment.session.set(Some(id));
        task.environment.process_id.set(id.get_process_id());
        task.ignores_size_limit.set(id.gateway == Revision::ZERO);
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
        (task.progress).set_serializable_lsn(
            session
                .transaction
                .as_ref()
                .and_then(|it| it.get_serializable_lsn()),
        );
        let waiter = LockWaiter::new(
            shared.get_locks(),
            id,
            request.timeouts.lock_ms,
            request.steps.first(),
        );
        if !waiter.is_resumed() {
            shared.get_sequences().take_suspended_values(id);
        }
        Ok(Some(Self {
            context: RequestContext {
                shared,
                session: id,
                task,
                waiter,
            },
            session,
            can_observe_data: request.steps.iter().any(can_observe_data),
            observation: RequestObservation::new(request.steps.len()),
            has_output_of_deferred_work: false,
            is_finished: false,
        }))
    }

    /// For a request of a batch, which runs its only step instead of [`Self::run_steps`].
    pub fn start_batched(shared: &'a DatabaseState, id: SessionId, request: &Request) -> Self {
        let Ok(Some(request)) = Self::start(shared, id, request) else {
            unreachable!("a batch runs only the idle sessions of a database that is serving");
        };
        let progress = &request.context.task.progress;
        (progress.transfer_readiness).set(request.session.get_transfer_readiness());
        request
    }

    pub fn get_task(&self) -> &Rc<Task> {
        &self.context.task
    }

    pub fn get_transaction(&mut self) -> &mut Transaction {
        (self.session.transaction.as_mut()).expect("the request commits a transaction")
    }

    pub(super) fn get_context(&self) -> &RequestContext<'a> {
        &self.context
    }

    /// For the direct path, on which the session also has the transaction of an autocommit statement.
    pub(super) fn set_transaction(&mut self, transaction: Transaction) {
        self.session.transaction = Some(Box::new(transaction));
        if !self.get_transaction().is_autocommit {
            let readiness = self.session.get_transfer_readiness();
            self.context.task.progress.transfer_readiness.set(readiness);
        }
    }

    /// For the last step of a request whose session has a transaction.
    pub(super) fn get_scope(&mut self) -> TransactionScope<'_> {
        TransactionScope {
            context: &self.context,
            transaction: (self.session.transaction.as_mut()).expect("the step has a transaction"),
            connection: &mut self.session.connection,
            advisory_locks: &mut self.session.advisory_locks,
            later_steps: &[],
        }
    }

    /// Keeps its drop from aborting the session's transaction.
    pub(super) fn mark_finished(&mut self) {
        self.is_finished = true;
    }

    /// Follows the commit of its transaction by a batch.
    pub fn finish_commit(mut self) -> Completion {
        self.end_transaction();
        self.finish(Ok(None), vec![Output::Done { row_count: 0 }])
    }

    /// Ends a request that a batch has not run. Returns `None` if it must start again.
    pub fn finish_without_effect(mut self) -> Option<Completion> {
        let task = self.context.task.clone();
        if task.control.get_interrupt() < Some(Interrupt::Cancel) {
            self.is_finished = true;
            return None;
        }
        self.end_transaction();
        Some(self.finish(task.check_interrupt().map(|()| None), Vec::new()))
    }

    /// Refuses state that the writer lacks, and discards state that the gateway does not know of.
    fn check_state(&mut self, state: &SessionState) -> Result<(), SqlError> {
        let transaction = self.session.transaction.as_ref();
        let is_expected_transaction = transaction.map(|it| (it.id, it.step_count))
            == state.transaction.map(|id| (id, state.step_count));
        let has_expected_locks = state.advisory_locks == self.session.advisory_locks.id;
        if !has_expected_locks {
            self.context
                .shared
                .release_locks(&mut self.session, self.context.session);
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
        outputs: &mut OutputBuffer<'_, impl OutputSink>,
    ) -> Result<Option<usize>, SqlError> {
        self.check_state(&request.state)?;
        let RequestContext { session, task, .. } = &self.context;
        if self.session.transaction.is_some() {
            task.usage
                .has_priority
                .set(self.context.get_locks().is_awaited(*session));
        }
        while self.context.get_locks().has_suspended_writers(*session)
            && request
                .steps
                .iter()
                .any(|it| matches!(it, Step::Commit | Step::Rollback))
            && task.control.get_interrupt().is_none()
        {
            wait_for_resumptions().await;
        }
        let size = request.steps.iter().map(measure_step).sum();
        let reservation = (size >= MIN_RESERVED_SIZE)
            .then(|| Reservation::try_new(&task.context.memory_account, size));
        for (index, step) in request.steps.iter().enumerate() {
            // A step that ends a transaction frees memory, and is never refused.
            if let (Some(Err(error)), Step::Execute(_) | Step::Describe { .. }) =
                (&reservation, step)
            {
                return Err(error.clone());
            }
            let has_deferred_work = *step == Step::Commit
                && (self.session.transaction.as_ref()).is_some_and(|it| {
                    it.deferred_checks.has_trigger_event() || !it.deferred_checks.is_empty()
                });
            let phases = has_deferred_work.then_some(StepPhase::DeferredWork);
            for phase in phases.into_iter().chain([StepPhase::Main]) {
                while !self.try_run_step(request, index, phase, outputs).await? {
                    let (context, session) = (&mut self.context, &mut self.session);
                    let pause = finish_pause(context, session, step, request.timeouts.lock_ms);
                    if !Box::pin(pause).await {
                        return Ok(Some(index));
                    }
                }
            }
        }
        Ok(None)
    }

    /// Returns false if a freeze has suspended `phase` of the step at `index`, which has then had no effect.
    async fn try_run_step(
        &mut self,
        request: &Request,
        index: usize,
        phase: StepPhase,
        outputs: &mut OutputBuffer<'_, impl OutputSink>,
    ) -> Result<bool, SqlError> {
        let step = &request.steps[index];
        self.update_transfer_readiness(step);
        let flush_result = (outputs.flush(&self.context.task, &self.context.shared.store)).await;
        let output_position = outputs.get_position();
        let (start, start_result) = self.start_step(request, index);
        let (context, mut result) = (&self.context, flush_result.and(start_result));
        if result.is_ok() {
            result = run_step(
                context,
                &mut self.session,
                (step, phase, &request.steps[index + 1..]),
                outputs,
            )
            .await;
        }
        if context.task.progress.has_irreversible_effect.get()
            && result.as_ref().is_err_and(is_suspension_error)
        {
            // Running it again would repeat its effect.
            self.end_transaction();
            let message = "a handoff interrupted a statement that could not be undone";
            return Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, message));
        } else if self.is_step_undone(&result) {
            outputs.truncate(output_position);
        } else if result.is_ok() && phase == StepPhase::DeferredWork {
            context.waiter.finish_step(context.get_locks(), None);
            self.has_output_of_deferred_work = outputs.get_position() > output_position;
            context.task.control.keep_deadline();
            return Ok(true);
        }
        self.finish_step(step, start, result)
    }

    fn update_transfer_readiness(&self, step: &Step) {
        let opens_cursor = self.session.transaction.is_some()
            && matches!(step, Step::Execute(it) if get_max_row_count(it.row_limit) < u64::MAX);
        let readiness = self
            .session
            .get_transfer_readiness()
            .with_cursor(opens_cursor);
        self.context.task.progress.transfer_readiness.set(readiness);
    }

    /// The step at `index` may run unless the result is an error. [`Self::finish_step`] must follow in either case.
    pub(super) fn start_step(
        &mut self,
        request: &Request,
        index: usize,
    ) -> (StepStart, Result<(), SqlError>) {
        let task = &self.context.task;
        let start = StepStart {
            was_in_transaction: self.session.transaction.is_some(),
            state: task.environment.state.get(),
        };
        let result = (task.start_step(request.timeouts.statement_ms))
            .and_then(|()| self.context.suspend_if_frozen());
        // A gateway keeps no output of a step that it sends again.
        (task.progress.has_irreversible_effect)
            .set(std::mem::take(&mut self.has_output_of_deferred_work));
        if !start.was_in_transaction {
            task.environment.start_transaction(&request.steps[index..]);
        }
        (start, result)
    }

    fn is_step_undone(&self, result: &Result<(), SqlError>) -> bool {
        result.as_ref().is_err_and(is_suspension_error)
            && self.context.task.control.get_interrupt().is_some()
    }

    /// Returns false if a freeze has suspended `step`, which has ended with `result`.
    pub(super) fn finish_step(
        &mut self,
        step: &Step,
        start: StepStart,
        mut result: Result<(), SqlError>,
    ) -> Result<bool, SqlError> {
        let (context, task) = (&self.context, &self.context.task);
        let is_undone = self.is_step_undone(&result);
        // A cancel or an abort that followed the freeze takes precedence.
        let is_suspended = is_undone && task.control.get_interrupt() == Some(Interrupt::Suspend);
        if is_undone {
            task.environment.state.set(start.state);
            result = if is_suspended {
                Ok(())
            } else {
                task.check_interrupt()
            };
        }
        context
            .waiter
            .finish_step(context.get_locks(), is_suspended.then_some(step));
        if result.is_ok() && !is_suspended {
            self.observation.add_step(context, &self.session, step);
        }
        let is_last_step = matches!(step, Step::Commit | Step::Rollback);
        match &mut self.session.transaction {
            _ if is_suspended && start.was_in_transaction => {}
            Some(transaction) if !is_suspended && !is_last_step && !transaction.is_autocommit => {
                transaction.step_count = transaction.step_count.wrapping_add(1);
            }
            _ => self.end_transaction(),
        }
        result.map(|()| !is_suspended)
    }

    pub fn end_transaction(&mut self) {
        self.context
            .shared
            .end_transaction(&mut self.session, self.context.session);
        self.context.task.progress.is_writing.set(false);
        self.context.task.progress.set_serializable_lsn(None);
    }

    /// Returns whether the client can recover from an error by rolling back to a savepoint.
    fn can_recover(&self) -> bool {
        (self.session.transaction.as_ref()).is_some_and(|it| !it.savepoints.is_empty())
            && self.context.task.control.get_interrupt() < Some(Interrupt::Abort)
    }

    fn get_shared_schema(&self) -> Option<SchemaId> {
        let (context, transaction) = (&self.context, self.session.transaction.as_ref()?);
        let version = transaction.snapshot.as_ref()?.get_version();
        let is_shared = transaction.page_writes.is_none()
            && self.session.connection.is_none()
            && context.task.environment.state.get().pragmas == PragmaSet::default();
        is_shared.then(|| context.shared.get_schema_id(version.schema_lsn))
    }

    pub(super) fn finish(
        &mut self,
        result: Result<Option<usize>, SqlError>,
        outputs: Vec<Output>,
    ) -> Completion {
        if result.is_err() && !self.can_recover() {
            self.end_transaction();
        }
        let portals = self
            .session
            .transaction
            .iter_mut()
            .flat_map(|it| &mut it.portals);
        let connections = portals.flat_map(|it| {
            it.state
                .get_query_mut()?
                .stream
                .as_mut()?
                .get_own_connection()
        });
        connections
            .chain(&mut self.session.connection)
            .for_each(|it| it.release_pool_slot());
        let (context, transaction) = (&self.context, self.session.transaction.as_ref());
        if transaction.is_none() {
            context.task.environment.set_transaction_time(false);
        }
        let state = SessionState {
            transaction: transaction.map(|transaction| transaction.id),
            step_count: transaction.map_or(0, |transaction| transaction.step_count),
            schema: self.get_shared_schema(),
            temp_objects: self.session.temp_objects,
            advisory_locks: self.session.advisory_locks.id,
            ..context.task.environment.state.get()
        };
        let can_skip_gate = !self.can_observe_data
            && result.is_ok()
            && transaction.is_some()
            && context.has_started_locking();
        self.is_finished = true;
        Completion {
            resume_step: *result.as_ref().unwrap_or(&None),
            reply: Reply {
                outputs,
                error: result.err(),
                state,
            },
            gate_lsn: (!can_skip_gate).then(|| self.observation.get_lsn(context)),
            snapshot: self.observation.get_snapshot(),
        }
    }
}

impl Drop for RunningRequest<'_> {
    fn drop(&mut self) {
        let RequestContext {
            shared,
            session: id,
            ..
        } = self.context;
        let interrupt = self.context.task.control.get_interrupt();
        if interrupt == Some(Interrupt::Close) {
            shared.release_locks(&mut self.session, id);
            shared.get_sequences().remove_session(id);
        } else if !self.is_finished || interrupt >= Some(Interrupt::Abort) {
            shared.end_transaction(&mut self.session, id);
        }
        let mut sessions = shared.sessions.borrow_mut();
        if self.session.has_state() && interrupt != Some(Interrupt::Close) {
            sessions.insert(id, SessionSlot::Idle(std::mem::take(&mut self.session)));
        } else {
            sessions.remove(&id);
        }
    }
}
