//! Runs the statement of a step, commits it if it has a transaction of its own, and sends its rows.

use tenure_protocol::SqlError;
use tenure_protocol::statement::{Execution, RowLimit};
use tenure_runtime::task::is_suspension_error;

use super::commit::{CommitOutcome, commit_transaction};
use crate::OutputSink;
use crate::connection::describe_plan;
use crate::cursor::calls::find_pending_execution;
use crate::cursor::portal::{
    check_origin, fetch_rows, get_max_row_count, keep_new_portal, send_rows,
};
use crate::cursor::repetition::open_stream;
use crate::cursor::table_changes::find_declared_snapshot;
use crate::cursor::temp_rows::check_unkeyed_temp_lock;
use crate::ddl::oids::log_oid_floor;
use crate::execution::start_statement;
use crate::statement::attempts::{AttemptFailure, Attempts};
use crate::statement::output::{OutputBuffer, StartedStatement};
use crate::statement::scope::TransactionScope;
use crate::statement::sequences::{finish_sequence_use, resume_sequence_use};
use crate::statement::snapshots::has_inconsistent_reads;
use crate::transaction::{
    Continuation, CursorState, Portal, PortalQuery, Restart, RowOrigin, Stream,
};

/// An autocommit statement whose reads have changed this often before its commit excludes all writers.
const MAX_CONFLICT_COUNT: usize = 8;

pub async fn continue_portal(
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
pub async fn execute_statement(
    scope: &mut TransactionScope<'_>,
    execution: &Execution,
    is_fetch: bool,
    outputs: &mut OutputBuffer<'_, impl OutputSink>,
) -> Result<(), SqlError> {
    let mut old_portal =
        (execution.row_limit).and_then(|limit| scope.transaction.remove_portal(limit.cursor));
    if let Some(portal) = old_portal.take_if(|it| !is_fetch && !it.state.is_declared()) {
        scope.context.shared.close_portal(portal);
    }
    let result = run_statement(scope, execution, old_portal.as_ref(), outputs).await;
    // After a freeze the step runs again. So does one that only starts a declared cursor, after a timeout or a cancel.
    let is_opening = !is_fetch && get_max_row_count(execution.row_limit) == 0;
    if (result.as_ref()).is_err_and(|it| is_opening || is_suspension_error(it)) {
        scope.transaction.portals.extend(old_portal);
    }
    result
}

/// Runs the statement, which continues `old_portal` if that is present, and sends its rows.
async fn run_statement(
    scope: &mut TransactionScope<'_>,
    execution: &Execution,
    old_portal: Option<&Portal>,
    outputs: &mut OutputBuffer<'_, impl OutputSink>,
) -> Result<(), SqlError> {
    let task = &scope.context.task;
    let initial_change_count = task.environment.state.get().total_change_count;
    let statement = match old_portal.and_then(|it| it.state.get_query()) {
        Some(declaration) => Box::pin(open_declared_cursor(scope, declaration, execution)).await?,
        None => {
            if let Some(portal) = old_portal {
                check_origin(portal)?;
                check_unkeyed_temp_lock(&scope.transaction.page_rows, portal)?;
            }
            let continuation = old_portal.and_then(|it| it.state.copy_continuation());
            let result =
                run_and_autocommit(scope, execution, continuation, outputs.get_free_size()).await;
            let statement = finish_sequence_use(scope, result).await?;
            log_oid_floor(scope, &execution.sql).await?;
            statement
        }
    };
    outputs.has_commit |= task.is_committing();
    outputs.push_notices(task);
    let mut portal = statement.portal?;
    portal.id = execution.row_limit.map_or(portal.id, |limit| limit.cursor);
    if let Some(old_portal) = old_portal {
        portal.locks = portal.locks.or_else(|| old_portal.locks.clone());
        portal.tables.clone_from(&old_portal.tables);
        portal.unkeyed_temp_lock = old_portal
            .unkeyed_temp_lock
            .clone()
            .or(portal.unkeyed_temp_lock);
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
    if result != Ok(true) || execution.row_limit.is_none() || scope.transaction.is_autocommit {
        scope.context.shared.close_portal(portal);
        return result.map(drop);
    }
    let has_early_effect = match portal.state.get_calls() {
        Some(calls) => calls.input.has_locks,
        // PostgreSQL too runs an `INSERT`, `UPDATE` or `DELETE` to its end at the first fetch.
        None => {
            portal.change_count.is_none()
                && task.environment.state.get().total_change_count != initial_change_count
        }
    };
    if let Some(old_portal) = old_portal.filter(|it| !it.state.is_declared()) {
        portal.origin = old_portal.origin;
    } else if has_early_effect
        && let Some(index) = scope.transaction.savepoints.len().checked_sub(1)
    {
        portal.origin = RowOrigin::AfterSavepoint(index);
    }
    keep_new_portal(scope, portal)
}

async fn open_declared_cursor(
    scope: &mut TransactionScope<'_>,
    declaration: &PortalQuery,
    execution: &Execution,
) -> Result<StartedStatement, SqlError> {
    let mut query = PortalQuery::new(declaration.definition.clone(), declaration.snapshot.clone());
    query.definition.execution = execution.clone();
    query.definition.state.settings_checksum =
        scope.context.task.environment.state.get().settings_checksum;
    let stream = open_stream(scope, &mut query).await?;
    let description = (execution.result_types.is_none())
        .then(|| describe_plan(stream.plan.get_plan(), &stream.plan.get_columns()));
    query.stream = Some(Stream::Local(stream));
    Ok(StartedStatement {
        description,
        portal: Ok(Portal {
            state: CursorState::Streaming(query),
            ..Portal::create_empty()
        }),
    })
}

/// An autocommit statement gets no error for a conflict, since it can run again instead.
async fn run_and_autocommit(
    scope: &mut TransactionScope<'_>,
    execution: &Execution,
    continuation: Option<Continuation>,
    first_part_size: usize,
) -> Result<StartedStatement, SqlError> {
    let (context, mut attempts) = (scope.context, Attempts::start(scope));
    resume_sequence_use(context);
    attempts.continuation = continuation;
    attempts.declared_snapshot =
        (attempts.get_postponed_start()).and_then(|it| find_declared_snapshot(scope, it));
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
            let write_count = usize::from(!scope.transaction.buffer.is_empty());
            (context.shared.commit_queue).count_autocommit_writes(write_count);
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
