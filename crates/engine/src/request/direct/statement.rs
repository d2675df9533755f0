//! The stages of one request on the direct path. None of them waits.

use std::rc::Rc;
use std::sync::Arc;

use tenure_pages::{Snapshot, Version};
use tenure_protocol::statement::{Output, Request, Step};
use tenure_protocol::{SessionId, SqlError};
use tenure_runtime::task::{Interrupt, create_stop_error};
use tenure_transaction::{LockRequest, TableMode};

use crate::Completion;
use crate::commit::{is_batchable_transaction, is_queue_open, queue_transaction, restore_reads};
use crate::connection::DispatchPlan;
use crate::request::running::{RunningRequest, StepStart};
use crate::request::step::{create_transaction, finish_transaction_step};
use crate::sqlite::prepare_ids;
use crate::state::{DatabaseState, QueuedCommit};
use crate::statement::admission::admit_at_snapshot;
use crate::statement::attempts::{AttemptFailure, Attempts};
use crate::statement::outcome::{AttemptOutcome, PlannedStatement, apply_outcome};
use crate::statement::preparation::record_schema_read;
use crate::statement::scope::RequestContext;
use crate::statement::sequences::{
    enable_sequences, keep_current_values, return_sequence_values, suspend_sequence_use,
};
use crate::statement::snapshots::{has_inconsistent_reads, try_adopt_snapshot};
use crate::task::PreparedIds;
use crate::transaction::Restart;
use crate::workers::{StatementInput, StatementOutput};

/// A request whose last step is running.
pub struct DirectStatement<'a> {
    request: RunningRequest<'a>,
    attempts: Attempts,
    step_start: StepStart,
    /// The outputs of all steps, once the trace has been replayed.
    outputs: Vec<Output>,
}

impl<'a> DirectStatement<'a> {
    /// Runs any `BEGIN` of `request`, and starts the step of its statement.
    pub fn start(shared: &'a DatabaseState, session: SessionId, request: &Request) -> Self {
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
            step_start,
            outputs: Vec::new(),
        }
    }

    pub fn get_context(&self) -> &RequestContext<'a> {
        self.request.get_context()
    }

    /// Gives the transaction `version`, at which the statement runs, and takes the locks that `plan` is known to need.
    /// `head` was the head at the dispatch.
    pub fn admit(
        &mut self,
        plan: &DispatchPlan,
        version: Version,
        head: &Rc<Snapshot>,
    ) -> Result<(), AttemptFailure> {
        let scope = &mut self.request.get_scope();
        if !try_adopt_snapshot(scope, version, head) {
            return Err(Restart::Stale.into());
        }
        admit_at_snapshot(
            scope,
            &self.attempts,
            &plan.descriptor,
            head.get_version().lsn,
        )?;
        let progress = &scope.context.task.progress;
        progress.is_writing.set(!plan.is_query);
        if scope.transaction.is_autocommit && plan.is_query {
            progress.read_trees.replace(Some(plan.trees.to_vec()));
        }
        Ok(())
    }

    /// Follows [`Self::admit`].
    pub fn prepare_ids(
        &mut self,
        plan: &DispatchPlan,
    ) -> Result<Option<Box<PreparedIds>>, AttemptFailure> {
        let Some(demand) = &*plan.id_demand.borrow() else {
            return Ok(None);
        };
        let scope = &mut self.request.get_scope();
        let RequestContext { task, session, .. } = scope.context;
        // The ids must follow this lock, as they do when SQLite opens the table first.
        let request = LockRequest::for_table(demand.table, TableMode::RowExclusive);
        if !scope.context.get_locks().try_acquire(*session, &request) {
            return Err(Restart::Wait(request).into());
        }
        enable_sequences(task, *session, scope.get_snapshot().get_version().lsn);
        Ok(Some(
            prepare_ids(task, demand).ok_or(Restart::Repeat)?.into(),
        ))
    }

    /// Returns whether a writer that took over now could give one of the statement's ids again.
    pub fn has_unlogged_id(&self) -> bool {
        let context = self.get_context();
        let mut statement = context.task.environment.sequences.borrow_mut();
        (statement.as_mut())
            .is_some_and(|it| it.refresh_unlogged_state(&mut context.get_sequences()))
    }

    /// Adds the executor's run to the transaction, and returns the commit that an autocommit write then needs. After an
    /// error, the statement must be undone.
    pub fn replay(
        &mut self,
        plan: &DispatchPlan,
        input: &StatementInput,
        output: StatementOutput,
    ) -> Result<Option<Rc<QueuedCommit>>, AttemptFailure> {
        let scope = &mut self.request.get_scope();
        let (task, options) = (
            &scope.context.task,
            scope.create_access_options(plan.is_query),
        );
        task.check_interrupt()?;
        if options.snapshot_lsn != input.transaction.version.lsn
            || !input.transaction.recording.covers_options(&options)
        {
            return Err(Restart::Repeat.into());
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
        apply_outcome(scope, &self.attempts, Some(statement), outcome)?;
        if let Some(tree) = plan.definition_tree {
            record_schema_read(scope, tree);
        }
        if let Some(checks) = output.key_checks {
            scope.transaction.deferred_checks.set_key_checks(*checks);
        }
        (task.environment.state).update(|state| output.changes.apply_to(state));
        self.outputs = output.outputs;
        match scope.transaction.is_autocommit {
            true => self.prepare_commit(),
            false => Ok(None),
        }
    }

    fn prepare_commit(&mut self) -> Result<Option<Rc<QueuedCommit>>, AttemptFailure> {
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
            return Err(Restart::Repeat.into());
        }
        Ok(Some(queue_transaction(
            context.shared,
            &context.task,
            context.session,
            scope.transaction,
            Arc::new(changes),
        )))
    }

    /// Follows the queue's decision on the result of [`Self::replay`].
    pub fn leave_queue(&mut self, commit: &QueuedCommit) {
        restore_reads(self.request.get_transaction(), commit);
    }

    /// Follows the replay, and the commit of an autocommit write.
    pub fn complete(&mut self, request: &Request) -> Completion {
        let scope = &mut self.request.get_scope();
        keep_current_values(scope.context);
        if !scope.transaction.is_autocommit {
            finish_transaction_step(scope);
        }
        let result = self
            .request
            .finish_step(get_last_step(request), self.step_start, Ok(()));
        (self.request).finish(result.map(|_| None), std::mem::take(&mut self.outputs))
    }

    /// Undoes the statement. Returns `None` if the request has had no effect, and must start again.
    /// Otherwise an interrupt or `error` has ended it.
    pub fn undo(&mut self, request: &Request, error: Option<SqlError>) -> Option<Completion> {
        let scope = &mut self.request.get_scope();
        let context = scope.context;
        let interrupt = self.attempts.undo_attempt(scope, &Restart::Repeat.into());
        let error = interrupt.err().or(error);
        match context.task.control.get_interrupt() {
            Some(Interrupt::Suspend) => suspend_sequence_use(scope),
            // The ids must not outlast the locks, since a transaction that then locks the table would commit larger ones first.
            _ => return_sequence_values(context),
        }
        self.attempts.drop_own_snapshot(scope);
        finish_transaction_step(scope);
        let Some(error) = error else {
            context.get_locks().release_statement_locks(context.session);
            if request.state.transaction.is_none() {
                self.request.end_transaction();
            }
            self.request.mark_finished();
            return None;
        };
        let (step, step_index) = (get_last_step(request), request.steps.len() - 1);
        let result = self.request.finish_step(step, self.step_start, Err(error));
        let outputs = vec![Output::Done { row_count: 0 }; step_index];
        Some(
            self.request
                .finish(result.map(|_| Some(step_index)), outputs),
        )
    }
}

fn get_last_step(request: &Request) -> &Step {
    (request.steps.last()).expect("a selected request has a statement")
}
