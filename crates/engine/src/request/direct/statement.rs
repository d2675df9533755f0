//! The stages of one request on the direct path. None of them waits.

use std::rc::Rc;
use std::sync::Arc;

use tenure_protocol::statement::{Output, Request, SessionState, Step};
use tenure_protocol::{SessionId, SqlError};
use tenure_runtime::task::{Interrupt, create_stop_error};
use tenure_transaction::{LockRequest, RowWrite, TableMode, TreeId, WriteBuffer};

use crate::Completion;
use crate::commit::{is_batchable_transaction, is_queue_open, queue_transaction, restore_reads};
use crate::connection::DispatchPlan;
use crate::request::running::{RunningRequest, StepStart};
use crate::request::step::{create_transaction, finish_transaction_step};
use crate::sqlite::prepare_ids;
use crate::state::{DatabaseState, QueuedCommit};
use crate::statement::admission::{AdmissionTables, admit_statement};
use crate::statement::attempts::{AttemptFailure, Attempts};
use crate::statement::outcome::{AttemptOutcome, PlannedStatement, apply_outcome};
use crate::statement::preparation::record_schema_read;
use crate::statement::scope::RequestContext;
use crate::statement::sequences::{
    enable_sequences, keep_current_values, return_sequence_values, suspend_sequence_use,
};
use crate::statement::snapshots::{choose_snapshot, has_inconsistent_reads};
use crate::task::PreparedIds;
use crate::transaction::Restart;
use crate::workers::{StatementInput, StatementOutput};

/// A request whose last step is running.
pub struct DirectStatement<'a> {
    request: RunningRequest<'a>,
    pub plan: Rc<DispatchPlan>,
    attempts: Attempts,
    step_start: StepStart,
    /// The request has started the session's transaction.
    has_begin: bool,
    /// The outputs of all steps, once the trace has been replayed.
    outputs: Vec<Output>,
}

impl<'a> DirectStatement<'a> {
    /// Runs any `BEGIN` of `request`, and starts the step of its statement.
    pub fn start(
        shared: &'a DatabaseState,
        session: SessionId,
        request: &Request,
        plan: Rc<DispatchPlan>,
    ) -> Self {
        shared.end_transit(session);
        let mut running = RunningRequest::start_batched(shared, session, request);
        // Nothing can have interrupted these steps, and the replay checks the deadline.
        if let [step @ Step::Begin(mode), _] = &request.steps[..] {
            let (start, _) = running.start_step(request, 0);
            let transaction = create_transaction(running.get_context(), Some(*mode));
            running.set_transaction(transaction);
            let _ = running.finish_step(step, start, Ok(()));
        }
        let (step_start, _) = running.start_step(request, request.steps.len() - 1);
        if !step_start.was_in_transaction {
            running.set_transaction(create_transaction(running.get_context(), None));
        }
        Self {
            attempts: Attempts::start(&mut running.get_scope()),
            request: running,
            plan,
            step_start,
            has_begin: request.steps.len() > 1,
            outputs: Vec::new(),
        }
    }

    pub fn get_context(&self) -> &RequestContext<'a> {
        self.request.get_context()
    }

    pub fn is_autocommit(&self) -> bool {
        !self.step_start.was_in_transaction
    }

    /// Settles the statement's snapshot, and takes the locks and ids that it is known to need.
    pub fn admit(&mut self) -> Result<Option<PreparedIds>, AttemptFailure> {
        let (scope, plan) = (&mut self.request.get_scope(), &*self.plan);
        let RequestContext { task, session, .. } = scope.context;
        choose_snapshot(scope)?;
        let tables = AdmissionTables::default();
        admit_statement(scope, &self.attempts, &plan.descriptor, &tables)?;
        task.progress.is_writing.set(!plan.is_query);
        let Some(demand) = &*plan.id_demand.borrow() else {
            return Ok(None);
        };
        // The ids must follow this lock, as they do when SQLite opens the table first.
        let request = LockRequest::for_table(demand.table, TableMode::RowExclusive);
        if !scope.context.get_locks().try_acquire(*session, &request) {
            return Err(Restart::Wait(request).into());
        }
        enable_sequences(task, *session, scope.get_snapshot().get_version().lsn);
        Ok(Some(prepare_ids(task, demand).ok_or(Restart::Repeat)?))
    }

    /// Follows [`Self::admit`], which has returned `ids`.
    pub fn create_input(&mut self, request: Request, ids: Option<PreparedIds>) -> StatementInput {
        let (scope, plan) = (&mut self.request.get_scope(), &*self.plan);
        let (task, options) = (
            &scope.context.task,
            scope.create_access_options(plan.is_query),
        );
        let (version, transaction) = (scope.get_snapshot().get_version(), &*scope.transaction);
        if transaction.is_autocommit && plan.is_query && options.records_reads {
            (task.progress.read_trees).replace(Some(plan.shared.trees.clone()));
        }
        let writes = copy_writes(&transaction.buffer, &plan.shared.trees);
        StatementInput {
            session: scope.context.session,
            request,
            plan_id: plan.id,
            plan: plan.shared.clone(),
            version,
            options,
            is_autocommit: transaction.is_autocommit,
            transaction_time_us: task.environment.state.get().transaction_time_us,
            step_time_us: task.environment.get_step_time_us(),
            has_other_writes: writes.len() < transaction.buffer.len(),
            writes,
            key_checks: (!plan.is_query)
                .then(|| transaction.deferred_checks.copy_key_checks())
                .flatten(),
            ids,
        }
    }

    /// Returns whether a writer that took over now could give one of the statement's ids again.
    pub fn has_unlogged_id(&self) -> bool {
        let context = self.get_context();
        let mut statement = context.task.environment.sequences.borrow_mut();
        (statement.as_mut())
            .is_some_and(|it| it.refresh_unlogged_state(&mut context.get_sequences()))
    }

    /// Adds the executor's run to the transaction. Returns false if the statement must be undone.
    pub fn replay(&mut self, input: &StatementInput, output: StatementOutput) -> bool {
        let (scope, plan) = (&mut self.request.get_scope(), &*self.plan);
        let (task, options) = (&scope.context.task, input.options);
        if task.check_interrupt().is_err() {
            return false;
        }
        let (result, access) =
            scope.replay_access(options, |it| output.trace.replay(it, &plan.tree_schemas));
        let statement = PlannedStatement {
            descriptor: &plan.descriptor,
            execution: input.get_execution(),
        };
        let outcome = AttemptOutcome {
            // No client sees the error, so the transaction must not keep the reads that led to it.
            result: result.map_err(|_| create_stop_error()),
            options,
            access,
            miss: None,
        };
        if apply_outcome(scope, &self.attempts, Some(statement), outcome).is_err() {
            return false;
        }
        if let Some(tree) = plan.definition_tree {
            record_schema_read(scope, tree);
        }
        if let Some(checks) = output.key_checks {
            scope.transaction.deferred_checks.set_key_checks(*checks);
        }
        let (last_insert_rowid, change_count, total_change_count) = output.counters;
        task.environment.state.update(|state| SessionState {
            last_insert_rowid,
            change_count,
            total_change_count,
            ..state
        });
        self.outputs = output.outputs;
        true
    }

    /// Follows the replay of an autocommit statement. Returns `None` if it needs no commit, and an error if only the
    /// ordinary path can end its transaction.
    pub fn prepare_commit(&mut self) -> Result<Option<Rc<QueuedCommit>>, SqlError> {
        let has_unlogged_id = self.has_unlogged_id();
        let scope = &mut self.request.get_scope();
        let (context, changes) = (scope.context, scope.transaction.buffer.iter_changes());
        let changes = Vec::from_iter(changes);
        if scope.transaction.buffer.is_empty() && !has_unlogged_id && !has_inconsistent_reads(scope)
        {
            return Ok(None);
        } else if changes.is_empty()
            || !is_queue_open(context.shared)
            || !is_batchable_transaction(scope.transaction)
        {
            return Err(create_stop_error());
        }
        Ok(Some(queue_transaction(
            context.shared,
            &context.task,
            context.session,
            scope.transaction,
            Arc::new(changes),
        )))
    }

    /// Follows the queue's decision on the result of [`Self::prepare_commit`].
    pub fn leave_queue(&mut self, commit: &QueuedCommit) {
        restore_reads(self.request.get_transaction(), commit);
    }

    /// Follows the replay, and the commit of an autocommit write. `step` is the statement's.
    pub fn complete(&mut self, step: &Step) -> Completion {
        let scope = &mut self.request.get_scope();
        keep_current_values(scope.context);
        if !scope.transaction.is_autocommit {
            finish_transaction_step(scope);
        }
        let result = self.request.finish_step(step, self.step_start, Ok(()));
        (self.request).finish(result.map(|_| None), std::mem::take(&mut self.outputs))
    }

    /// Undoes the statement of `step`. Returns `None` if the request has had no effect, and must start again.
    /// Otherwise an interrupt or `error` has ended it. The next start takes the same ids if `are_ids_valid`.
    pub fn undo(
        &mut self,
        step: &Step,
        error: Option<SqlError>,
        are_ids_valid: bool,
    ) -> Option<Completion> {
        let scope = &mut self.request.get_scope();
        let context = scope.context;
        let interrupt = self.attempts.undo_attempt(scope, &Restart::Repeat.into());
        let error = interrupt.err().or(error);
        match context.task.control.get_interrupt() {
            Some(Interrupt::Suspend) => suspend_sequence_use(scope),
            _ => return_sequence_values(context, are_ids_valid && error.is_none()),
        }
        self.attempts.drop_own_snapshot(scope);
        finish_transaction_step(scope);
        let Some(error) = error else {
            context.get_locks().release_statement_locks(context.session);
            if self.has_begin || self.is_autocommit() {
                self.request.end_transaction();
            }
            self.request.mark_finished();
            return None;
        };
        let step_index = usize::from(self.has_begin);
        let result = self.request.finish_step(step, self.step_start, Err(error));
        let outputs = vec![Output::Done { row_count: 0 }; step_index];
        Some(
            self.request
                .finish(result.map(|_| Some(step_index)), outputs),
        )
    }
}

/// Returns the writes to `trees`, in their order.
fn copy_writes(buffer: &WriteBuffer, trees: &[TreeId]) -> Vec<RowWrite> {
    let writes = buffer.get_writes().iter();
    Vec::from_iter(writes.filter(|it| trees.contains(&it.tree)).cloned())
}
