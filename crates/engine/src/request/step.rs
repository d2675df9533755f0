//! Runs one step, in the session's transaction or in one of its own.

use tenure_protocol::statement::{Execution, Output, RowLimit, Step, TransactionMode};
use tenure_protocol::{SqlError, SqlState};
use tenure_runtime::task::is_suspension_error;

use super::commit::{CommitOutcome, commit_transaction, run_deferred_work};
use super::savepoint::{
    create_savepoint, find_savepoint, release_savepoint, roll_back_to_savepoint,
};
use crate::OutputSink;
use crate::cursor::pending_rows::{
    close_cursor, find_declared_snapshot, find_pending_execution, is_declaration,
};
use crate::cursor::portal::{
    check_origin, fetch_rows, get_max_row_count, keep_new_portal, open_stream, send_rows,
};
use crate::ddl::oids::log_oid_floor;
use crate::execution::{describe_statement, run_command, start_statement};
use crate::state::Session;
use crate::statement::attempts::{AttemptFailure, Attempts};
use crate::statement::exclusive::{become_exclusive, end_page_writes};
use crate::statement::output::{OutputBuffer, StartedStatement, describe_plan};
use crate::statement::scope::{RequestContext, TransactionScope};
use crate::statement::sequences::{finish_sequence_use, resume_sequence_use};
use crate::statement::snapshots::{abort_for_conflict, has_inconsistent_reads};
use crate::transaction::{
    PendingRows, Portal, PortalQuery, Restart, RowOrigin, Stream, Transaction,
};

/// An autocommit statement whose reads have changed this often before its commit excludes all writers.
const MAX_CONFLICT_COUNT: usize = 8;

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
    let (shared, mut own_transaction) = (context.shared, None);
    let create_transaction = || {
        let isolation = context.task.environment.state.get().isolation.get_level();
        Transaction::new(
            shared.create_state_id(),
            isolation,
            shared.concurrency_control.get(),
        )
    };
    let is_first_step = session.transaction.is_none();
    if is_first_step && matches!(step, Step::DiscardTempObjects) {
        session.discard_temp_objects();
    }
    let transaction = match (&mut session.transaction, step) {
        (Some(transaction), _) => transaction,
        (slot, Step::Begin(mode)) => slot.insert(Box::new(Transaction {
            is_read_only: *mode == TransactionMode::ReadOnly || context.task.is_login_read_only,
            ..create_transaction()
        })),
        _ => own_transaction.insert(Transaction {
            is_autocommit: true,
            is_read_only: context.task.is_login_read_only,
            ..create_transaction()
        }),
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
        scope.release_connection();
        if scope.transaction.has_statement_snapshots() && scope.transaction.page_writes.is_none() {
            scope.transaction.snapshot = None;
        }
        (scope.transaction).reserve_memory(&context.task.context.memory_account);
    } else if !context.task.progress.is_writing.get() || result.is_err() {
        scope.transaction.log_reads(context.get_locks());
    }
    result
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

async fn continue_portal(
    scope: &mut TransactionScope<'_>,
    limit: RowLimit,
    outputs: &mut OutputBuffer<'_, impl OutputSink>,
) -> Result<(), SqlError> {
    match find_pending_execution(scope, limit)? {
        Some(execution) => execute_statement(scope, &execution, true, outputs).await,
        None => fetch_rows(scope, limit, outputs).await,
    }
}

/// Unless `is_fetch`, it replaces a portal with its id that has started.
async fn execute_statement(
    scope: &mut TransactionScope<'_>,
    execution: &Execution,
    is_fetch: bool,
    outputs: &mut OutputBuffer<'_, impl OutputSink>,
) -> Result<(), SqlError> {
    let shared = scope.context.shared;
    let mut old_portal = execution
        .row_limit
        .and_then(|limit| scope.transaction.remove_portal(limit.cursor));
    (old_portal
        .take_if(|it| !is_fetch && !it.is_declared())
        .into_iter())
    .for_each(|it| shared.close_portal(it));
    let environment = &scope.context.task.environment;
    let initial_change_count = environment.state.get().total_change_count;
    let run_statement = async {
        let statement = match old_portal.as_ref().and_then(|it| it.query.as_deref()) {
            Some(declaration) => {
                Box::pin(open_declared_cursor(scope, declaration, execution)).await?
            }
            None => {
                old_portal.as_ref().map_or(Ok(()), check_origin)?;
                let pending_rows = old_portal.as_ref().and_then(|it| it.pending_rows.clone());
                let result =
                    run_and_autocommit(scope, execution, pending_rows, outputs.get_free_size())
                        .await;
                let statement = finish_sequence_use(scope, result).await?;
                log_oid_floor(scope, &execution.sql)
                    .await
                    .map(|()| statement)?
            }
        };
        outputs.has_commit |= scope.context.task.is_committing();
        outputs.push_notices(&scope.context.task);
        let mut portal = statement.portal?;
        if let Some(old_portal) = old_portal.as_ref().filter(|it| it.pending_rows.is_some()) {
            portal.locks = portal.locks.or_else(|| old_portal.locks.clone());
        }
        statement
            .description
            .into_iter()
            .for_each(|it| outputs.push(it));
        let result = send_rows(
            scope,
            &mut portal,
            get_max_row_count(execution.row_limit),
            outputs,
        )
        .await;
        let (Ok(true), Some(limit), false) = (
            &result,
            execution.row_limit,
            scope.transaction.is_autocommit,
        ) else {
            shared.close_portal(portal);
            return result.map(drop);
        };
        portal.id = limit.cursor;
        let has_early_effect = match &portal.pending_rows {
            Some(rows) => rows.has_locks,
            // PostgreSQL too runs an `INSERT`, `UPDATE` or `DELETE` to its end at the first fetch.
            None => {
                portal.change_count.is_none()
                    && environment.state.get().total_change_count != initial_change_count
            }
        };
        if let Some(old_portal) = old_portal.as_ref().filter(|_| is_fetch) {
            portal.origin = old_portal.origin;
        } else if has_early_effect
            && let Some(index) = scope.transaction.savepoints.len().checked_sub(1)
        {
            portal.origin = RowOrigin::AfterSavepoint(index);
        }
        let is_declared = is_declaration(Some(limit), scope.later_steps);
        if let Some(query) = &mut portal.query {
            query.definition.is_declared = is_declared;
        } else if let Some(rows) = &mut portal.pending_rows {
            (rows.is_declared, rows.precedes_declaring_close) = (is_declared, is_declared);
        }
        keep_new_portal(scope, portal)
    };
    // After a freeze the step runs again. So does one that only starts a declared cursor, after a timeout or a cancel.
    let result = run_statement.await;
    let is_opening = !is_fetch && get_max_row_count(execution.row_limit) == 0;
    if (result.as_ref()).is_err_and(|it| is_opening || is_suspension_error(it)) {
        scope.transaction.portals.extend(old_portal);
    }
    result
}

async fn open_declared_cursor(
    scope: &mut TransactionScope<'_>,
    declaration: &PortalQuery,
    execution: &Execution,
) -> Result<StartedStatement, SqlError> {
    let mut query = Box::new(PortalQuery {
        definition: declaration.definition.clone(),
        snapshot: declaration.snapshot.clone(),
        stream: None,
        is_snapshot_fixed: false,
    });
    (query.definition.execution, query.definition.is_declared) = (execution.clone(), false);
    query.definition.state.settings_checksum =
        scope.context.task.environment.state.get().settings_checksum;
    let stream = open_stream(scope, &mut query).await?;
    let description = (execution.result_types.is_none())
        .then(|| describe_plan(stream.plan.get_plan(), &stream.plan.get_columns()));
    query.stream = Some(Stream::Local(stream));
    Ok(StartedStatement {
        description,
        portal: Ok(Portal {
            query: Some(query),
            ..Portal::create_empty()
        }),
    })
}

/// An autocommit statement gets no error for a conflict, since it can run again instead.
async fn run_and_autocommit(
    scope: &mut TransactionScope<'_>,
    execution: &Execution,
    pending_rows: Option<Box<PendingRows>>,
    first_part_size: usize,
) -> Result<StartedStatement, SqlError> {
    let (context, mut attempts) = (scope.context, Attempts::start(scope));
    resume_sequence_use(context);
    attempts.declared_snapshot =
        (pending_rows.as_ref()).and_then(|it| find_declared_snapshot(scope, it));
    attempts.pending_rows = pending_rows.filter(|it| it.postponed_start.is_none());
    loop {
        let statement = start_statement(scope, &mut attempts, execution, first_part_size).await?;
        if !scope.transaction.is_autocommit {
            return Ok(statement);
        } else if let Err(error) = &statement.portal
            && context.task.environment.state.get().is_autocommit_atomic
        {
            return Err(error.clone());
        } else if !context.task.progress.is_writing.get() && !has_inconsistent_reads(scope)
            || Box::pin(commit_transaction(scope, statement.portal.is_err())).await?
                == CommitOutcome::Committed
        {
            // Its client may be slow to read the rows.
            scope.transaction.page_writes = None;
            scope.transaction.discard_buffer();
            scope.release_connection();
            context
                .get_locks()
                .release_transaction_locks(context.session);
            return Ok(statement);
        }
        attempts.conflict_count += 1;
        let restart = match attempts.conflict_count {
            ..MAX_CONFLICT_COUNT => Restart::Stale,
            _ => Restart::Exclusive,
        };
        // This undoes its writes to temp objects.
        (scope.connection.as_mut()).map_or(Ok(()), |it| it.release_snapshot())?;
        Box::pin(attempts.handle_attempt_failure(scope, AttemptFailure::Restart(restart))).await?;
    }
}
