//! Runs one step, in the session's transaction or in one of its own.

use tenure_protocol::statement::{Output, Step, TransactionMode};
use tenure_protocol::{SqlError, SqlState};
use tenure_runtime::task::is_suspension_error;

use super::commit::{CommitOutcome, commit_transaction, run_deferred_work};
use super::savepoint::{
    create_savepoint, find_savepoint, release_savepoint, roll_back_to_savepoint,
};
use super::shared_snapshots::{is_snapshot_command, run_snapshot_command};
use super::statement::{continue_portal, execute_statement};
use crate::OutputSink;
use crate::cursor::declaration::close_cursor;
use crate::execution::{describe_statement, run_command};
use crate::state::Session;
use crate::statement::exclusive::{become_exclusive, end_page_writes};
use crate::statement::output::OutputBuffer;
use crate::statement::scope::{RequestContext, TransactionScope};
use crate::statement::snapshots::abort_for_conflict;
use crate::transaction::Transaction;

/// The unit that a freeze either undoes or leaves in effect.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StepPhase {
    /// The deferred triggers and checks of a `COMMIT`.
    DeferredWork,
    Main,
}

/// Leaves the session's transaction open, also after `COMMIT` and `ROLLBACK`.
pub async fn run_step(
    context: &RequestContext<'_>,
    session: &mut Session,
    (step, phase, later_steps): (&Step, StepPhase, &[Step]),
    outputs: &mut OutputBuffer<'_, impl OutputSink>,
) -> Result<(), SqlError> {
    let mut own_transaction = None;
    let is_first_step = session.transaction.is_none();
    if is_first_step && matches!(step, Step::DiscardTempObjects) {
        session.discard_temp_objects();
    }
    let transaction = match (&mut session.transaction, step) {
        (Some(transaction), _) => transaction,
        (slot, Step::Begin(mode)) => slot.insert(create_transaction(context, Some(*mode)).into()),
        _ => own_transaction.insert(create_transaction(context, None)),
    };
    let scope = &mut TransactionScope {
        context,
        transaction,
        connection: &mut session.connection,
        advisory_locks: &mut session.advisory_locks,
        later_steps,
    };
    let had_snapshot = scope.transaction.snapshot.is_some();
    let had_page_writes = scope.transaction.page_writes.is_some();
    let lock_position = context.get_statement_lock_position();
    outputs.has_savepoint = !scope.transaction.savepoints.is_empty();
    let mut result = match step {
        _ if !scope.transaction.has_snapshot_for_reads() && *step != Step::Rollback => {
            Err(abort_for_conflict(scope))
        }
        _ if phase == StepPhase::DeferredWork => Box::pin(run_deferred_work(scope)).await,
        Step::Execute(execution) if is_snapshot_command(execution) => {
            run_snapshot_command(scope, execution, outputs)
        }
        Step::Execute(execution) => execute_statement(scope, execution, false, outputs).await,
        // The boxes keep the future of an ordinary request small.
        Step::Fetch(limit) => Box::pin(continue_portal(scope, *limit, outputs)).await,
        Step::Describe {
            sql,
            parameter_types,
            settings,
        } => (Box::pin(describe_statement(scope, sql, parameter_types, settings)).await).map(
            |description| {
                outputs.push(description);
                outputs.push(Output::Done { row_count: 0 });
            },
        ),
        _ => (Box::pin(run_control_step(scope, step, is_first_step)).await)
            .map(|()| outputs.push(Output::Done { row_count: 0 })),
    };
    outputs.has_savepoint = false;
    match (&result, phase) {
        (Ok(()), StepPhase::Main) => outputs.insert_notices(&context.task),
        _ => outputs.push_notices(&context.task),
    }
    outputs.has_commit |= context.task.is_committing();
    match &result {
        Ok(()) => {}
        Err(error) if is_suspension_error(error) => {
            // A suspended step can lose its locks, which include the exclusive one of its page writes.
            if !had_page_writes && scope.transaction.page_writes.is_some() {
                end_page_writes(scope, lock_position);
            }
            if !had_snapshot {
                scope.transaction.discard_first_snapshot();
            }
        }
        // As in PostgreSQL, an error releases at once what the client's `ROLLBACK TO` would. A failure of that
        // ends the transaction.
        Err(_) => {
            if let Some(index) = scope.transaction.savepoints.len().checked_sub(1) {
                let _ = roll_back_to_savepoint(scope, index);
            }
        }
    }
    if let Some(Err(error)) = scope.connection.as_ref().map(|it| it.check_kept_writes()) {
        scope.forbid_recovery();
        context.task.progress.has_irreversible_effect.set(true);
        result = result.and(Err(error));
    }
    if !scope.transaction.is_autocommit {
        finish_transaction_step(scope);
    } else if !context.task.progress.is_writing.get() || result.is_err() {
        scope.transaction.log_reads(context.get_locks());
    }
    result
}

/// Returns the transaction of a `BEGIN` with `mode`, or else that of an autocommit statement.
pub fn create_transaction(
    context: &RequestContext<'_>,
    mode: Option<TransactionMode>,
) -> Transaction {
    let RequestContext { shared, task, .. } = context;
    let isolation = task.environment.state.get().isolation.get_level();
    let control = shared.concurrency_control.get();
    Transaction {
        is_autocommit: mode.is_none(),
        is_read_only: mode == Some(TransactionMode::ReadOnly) || task.is_login_read_only,
        ..Transaction::new(shared.create_state_id(), isolation, control)
    }
}

/// Gives up what a transaction does not need between its steps, and counts the memory of the rest.
pub fn finish_transaction_step(scope: &mut TransactionScope<'_>) {
    scope.release_connection();
    if scope.transaction.has_statement_snapshots() && scope.transaction.page_writes.is_none() {
        scope.transaction.snapshot = None;
    }
    (scope.transaction).reserve_memory(&scope.context.task.context.memory_account);
}

async fn run_control_step(
    scope: &mut TransactionScope<'_>,
    step: &Step,
    is_first_step: bool,
) -> Result<(), SqlError> {
    match step {
        Step::Savepoint(_) | Step::ReleaseSavepoint(_) | Step::RollbackToSavepoint(_)
            if is_first_step =>
        {
            let message = "there is no transaction in progress";
            Err(SqlError::new(SqlState::NO_ACTIVE_SQL_TRANSACTION, message))
        }
        Step::Begin(TransactionMode::Immediate) if is_first_step => {
            become_exclusive(scope, None).await
        }
        Step::Savepoint(name) => create_savepoint(scope, name),
        Step::ReleaseSavepoint(name) => release_savepoint(scope, find_savepoint(scope, name)?),
        Step::RollbackToSavepoint(name) => {
            roll_back_to_savepoint(scope, find_savepoint(scope, name)?)
        }
        Step::Commit => match commit_transaction(scope, false).await? {
            CommitOutcome::Committed => Ok(()),
            CommitOutcome::Conflict => Err(abort_for_conflict(scope)),
        },
        Step::DiscardTempObjects
            if (scope.connection.as_ref())
                .is_some_and(|it| it.temp.has_objects || it.has_uncommitted_temp_objects()) =>
        {
            run_command(scope, |connection, _| {
                connection.begin_schema_change();
                connection.track_temp_objects(|it| it.drop_temp_objects())
            })
            .await
        }
        Step::CloseCursor(id) => {
            close_cursor(scope, *id);
            // Like a first statement, this gives the transaction its snapshot.
            scope.get_snapshot();
            Ok(())
        }
        _ => Ok(()),
    }
}
