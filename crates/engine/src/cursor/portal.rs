//! Sends a statement's rows, all at once or a limited number at a time.
//!
//! A write runs to its end first, so that it never waits for the client while it is half done. A query
//! produces rows as they are sent, from its own snapshot and a prefix of the buffer.

use std::time::Duration;

use bytes::{Buf, Bytes};
use tenure_protocol::statement::{CursorId, Output, RowLimit};
use tenure_protocol::{IsolationLevel, SqlError, SqlState};
use tenure_runtime::limits::create_limit_error;
use tenure_runtime::task::is_suspension_error;
use tenure_sql::routines::create_unsupported_error;
use tenure_sql::{LockingClause, SearchPath};
use tenure_transaction::ReadSet;

use super::declaration::read_declared_queries;
use super::recheck::recheck_changed_rows;
use super::repetition::open_stream;
use super::row_locks::{append_locks, lock_next_row, write_locked_rows};
use super::temp_rows::check_unkeyed_temp_lock;
use crate::OutputSink;
use crate::connection::{Connection, INITIAL_ROWS_CAPACITY, Progress};
use crate::row_state::clause_state::ClauseState;
use crate::statement::latest_snapshot_retry::validate_newer_reads;
use crate::statement::nested::serve_query_calls;
use crate::statement::output::OutputBuffer;
use crate::statement::read_locks::lock_fetched_reads;
use crate::statement::scope::TransactionScope;
use crate::statement::snapshots::{abort_for_conflict, refresh_stale_snapshot};
use crate::transaction::{
    AccessOptions, AccessOutcome, CursorState, Portal, PortalQuery, RowLocks, RowOrigin, Stream,
    WriteTarget, create_update_conflict_error,
};
use crate::workers::{PartOptions, WorkerQuery};

/// A new portal keeps its connection if opening it exceeded both limits. The time alone would make each
/// stall of the thread cost a connection.
const MAX_CLOSED_STREAM_TIME: Duration = Duration::from_millis(5);
const MAX_CLOSED_STREAM_CHECK_COUNT: u32 = 100;

pub fn get_max_row_count(limit: Option<RowLimit>) -> u64 {
    let limit = limit.filter(|limit| limit.row_count != RowLimit::UNLIMITED);
    limit.map_or(u64::MAX, |limit| limit.row_count.into())
}

/// Outputs up to `max_row_count` rows and ends the step. Returns whether `portal` may have more.
pub async fn send_rows(
    scope: &mut TransactionScope<'_>,
    portal: &mut Portal,
    max_row_count: u64,
    outputs: &mut OutputBuffer<'_, impl OutputSink>,
) -> Result<bool, SqlError> {
    let mut row_count = 0;
    let mut is_query_done = portal.state.is_complete();
    while row_count < max_row_count {
        outputs
            .flush(&scope.context.task, &scope.context.shared.store)
            .await?;
        let max_size = outputs.get_free_size();
        if let (Some(query), true) = (portal.state.get_query_mut(), portal.rows.is_empty()) {
            let production = produce_rows(scope, query, max_size, max_row_count - row_count);
            let locks;
            (portal.rows, locks, is_query_done) = Box::pin(production).await?;
            portal.locks = None;
            append_locks(&mut portal.locks, query, locks);
            if let (Some(index), RowOrigin::Permanent) =
                (find_omitting_savepoint(scope, query), portal.origin)
            {
                portal.origin = RowOrigin::AfterSavepoint(index);
            }
        }
        outputs.push_notices(&scope.context.task);
        check_settings(scope, portal)?;
        check_origin(portal)?;
        check_unkeyed_temp_lock(&scope.transaction.page_rows, portal)?;
        outputs.push_rows(match portal.locks {
            Some(_) => {
                Box::pin(split_locked_rows(
                    scope,
                    portal,
                    max_size,
                    &mut row_count,
                    max_row_count,
                ))
                .await?
            }
            None => split_rows(&mut portal.rows, max_size, &mut row_count, max_row_count),
        });
        // Only a further fetch requests the calls that follow the last row.
        let may_have_later_write = portal.has_written_ahead && row_count == max_row_count;
        if portal.rows.is_empty() && is_query_done && !may_have_later_write {
            let row_count = portal.change_count.unwrap_or(row_count);
            outputs.push(Output::Done { row_count });
            return Ok(false);
        }
    }
    if let Some(query) = portal.state.get_query_mut() {
        query.definition.run_time += scope.context.task.progress.get_run_time();
    }
    outputs.push(Output::Suspended);
    Ok(true)
}

/// Returns the last savepoint whose rollback could restore a row that `query` has omitted ahead of its fetch.
fn find_omitting_savepoint(scope: &TransactionScope<'_>, query: &PortalQuery) -> Option<usize> {
    let state = query.definition.inputs.clause_state.as_ref()?;
    let written_range = query.definition.buffer_length..scope.transaction.buffer.len();
    let mut savepoints = scope.transaction.savepoints.iter();
    (savepoints.rposition(|it| written_range.contains(&it.checkpoint.buffer_length)))
        .filter(|_| state.has_skipped_rows() && must_lock_all_rows(scope, &state.clauses))
}

/// In PostgreSQL, a row has the settings of its fetch. Here it has those of its query's start.
fn check_settings(scope: &TransactionScope<'_>, portal: &Portal) -> Result<(), SqlError> {
    let checksum = portal
        .state
        .get_query()
        .map_or(portal.settings_checksum, |it| it.find_settings_checksum());
    check_settings_checksum(scope, checksum)
}

/// Fails if `checksum` is that of other settings than the session's.
pub fn check_settings_checksum(
    scope: &TransactionScope<'_>,
    checksum: Option<u32>,
) -> Result<(), SqlError> {
    if checksum.is_none_or(|it| it == scope.context.task.environment.state.get().settings_checksum)
    {
        return Ok(());
    }
    Err(create_unsupported_error(
        "fetching from a cursor that reads a setting after a setting has changed",
        "Set it before you open the cursor.",
    ))
}

/// In PostgreSQL, a row gets its calls and locks at its fetch. Here all rows may have got them at the first.
pub fn check_origin(portal: &Portal) -> Result<(), SqlError> {
    if portal.origin != RowOrigin::Undone
        || portal.rows.is_empty() && portal.state.get_calls().is_none()
    {
        return Ok(());
    }
    Err(create_unsupported_error(
        "fetching from a cursor after a rollback has undone writes or locks on which its remaining rows depend",
        "Fetch its first row before the savepoint.",
    ))
}

/// Like [`split_rows`], for a portal with `locks`. Each returned row is locked and current.
async fn split_locked_rows(
    scope: &TransactionScope<'_>,
    portal: &mut Portal,
    max_size: usize,
    row_count: &mut u64,
    max_row_count: u64,
) -> Result<Bytes, SqlError> {
    let mut rows = Vec::new();
    while let Some(locks) = &mut portal.locks
        && rows.len() <= max_size
        && *row_count < max_row_count
    {
        let row = split_rows(&mut portal.rows, 0, &mut 0, 1);
        if lock_next_row(scope, locks).await? {
            rows.extend_from_slice(&row);
            *row_count += 1;
        }
        portal.locks.take_if(|_| portal.rows.is_empty());
    }
    Ok(scope.context.reserve_rows(rows))
}

/// Splits messages off `rows`, under the same limits as [`RunningPlan::write_rows`].
fn split_rows(rows: &mut Bytes, max_size: usize, row_count: &mut u64, max_row_count: u64) -> Bytes {
    let mut size = 0;
    while size < rows.len() && size <= max_size && *row_count < max_row_count {
        // A type byte, then a length that includes itself.
        size += 1 + (&rows[size + 1..]).get_u32() as usize;
        *row_count += 1;
    }
    rows.split_to(size)
}

/// Adds the portal of the step's statement to the transaction.
pub fn keep_new_portal(
    scope: &mut TransactionScope<'_>,
    mut portal: Portal,
) -> Result<(), SqlError> {
    let (shared, task) = (scope.context.shared, &scope.context.task);
    let (portals, max_count) = (
        &mut scope.transaction.portals,
        shared.config.limits.max_cursor_count,
    );
    if portals.iter().filter(|it| !it.state.is_declared()).count() >= max_count {
        shared.close_portal(portal);
        let message = format!("a transaction may have at most {max_count} open cursors");
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    // Some drivers open a portal for every query of a single row, and never fetch from it.
    let is_cheap = task.usage.cpu_time.get() <= MAX_CLOSED_STREAM_TIME
        || task.progress.check_count.get() <= MAX_CLOSED_STREAM_CHECK_COUNT;
    let is_declared = portal.state.is_declared();
    if let Some(query) = portal.state.get_query_mut() {
        let is_closed = |stream: &mut Stream| {
            // One that has not started holds no read of its snapshot, and is cheap to start again.
            is_declared
                || query.definition.is_private && query.definition.produced_row_count == 0
                || is_cheap
                    && !query.definition.inputs.external_reads.is_incomplete()
                    && matches!(stream, Stream::Local(it) if !it.plan.get_plan().needs_write_lock)
        };
        shared.close_stream(query.stream.take_if(is_closed));
    }
    portals.push(portal);
    Ok(())
}

pub async fn fetch_rows(
    scope: &mut TransactionScope<'_>,
    limit: RowLimit,
    outputs: &mut OutputBuffer<'_, impl OutputSink>,
) -> Result<(), SqlError> {
    let mut portal = scope
        .transaction
        .remove_portal(limit.cursor)
        // Only an execution can start such a cursor.
        .filter(|it| !matches!(it.state, CursorState::Declared(_)))
        .ok_or_else(|| create_missing_cursor_error(limit.cursor))?;
    let (initial_rows, initial_locks) = (portal.rows.clone(), portal.locks.clone());
    let produced_rows = (portal.state.get_query())
        .map(|it| (it.definition.produced_row_count, it.definition.row_checksum));
    let clause_state = portal
        .state
        .get_query()
        .and_then(|it| it.definition.inputs.clause_state.as_deref());
    let settled_count = clause_state.map_or(0, ClauseState::get_settled_count);
    let result = send_rows(scope, &mut portal, get_max_row_count(Some(limit)), outputs).await;
    // After a freeze the step runs again. After any other error, no client can fetch from the portal.
    let is_suspended = result.as_ref().is_err_and(is_suspension_error);
    if is_suspended {
        (portal.rows, portal.locks) = (initial_rows, initial_locks);
        if let Some(query) = portal.state.get_query_mut() {
            (
                query.definition.produced_row_count,
                query.definition.row_checksum,
            ) = produced_rows.unwrap_or_default();
            (query.definition.inputs.clause_state.iter_mut())
                .for_each(|it| it.truncate(settled_count));
            scope.context.shared.close_stream(query.stream.take());
        }
    }
    if result.is_ok() && portal.has_written_ahead {
        let requested_count = get_max_row_count(Some(limit));
        (scope.transaction.unfetched_writes).record_fetch(limit.cursor, requested_count);
    }
    match is_suspended || result == Ok(true) {
        true => scope.transaction.portals.push(portal),
        false => scope.context.shared.close_portal(portal),
    }
    result.map(drop)
}

pub fn create_missing_cursor_error(id: CursorId) -> SqlError {
    SqlError::new(
        SqlState::INVALID_CURSOR_NAME,
        format!("cursor {} does not exist", id.0),
    )
}

/// Closes the portals whose unfinished queries satisfy `is_closed`.
pub fn close_queries(scope: &mut TransactionScope<'_>, is_closed: impl Fn(&PortalQuery) -> bool) {
    let portals = (scope.transaction.portals)
        .extract_if(.., |it| it.state.get_query().is_some_and(&is_closed));
    portals.for_each(|portal| scope.context.shared.close_portal(portal));
}

/// Precedes a write, and runs each query on the session's connection to its end.
pub async fn finish_private_queries(scope: &mut TransactionScope<'_>) -> Result<(), SqlError> {
    Box::pin(read_declared_queries(scope)).await?;
    if scope.transaction.portals.is_empty()
        || Box::pin(buffer_queries(scope, |it| it.definition.is_private)).await?
    {
        return Ok(());
    }
    Err(
        create_row_limit_error(scope, "the size of the rows that open cursors have left")
            .with_hint("Close the cursors before writing, or read them in another session."),
    )
}

/// Precedes a statement, and lets the session's connection move to the transaction's snapshot.
pub async fn close_outdated_streams(scope: &mut TransactionScope<'_>) -> Result<(), SqlError> {
    if scope.transaction.portals.is_empty() {
        return Ok(());
    }
    let content_lsn = scope.get_snapshot().get_version().content_lsn;
    let is_outdated = |query: &PortalQuery| {
        query.definition.is_private
            && query.stream.is_some()
            && query.snapshot.get_version().content_lsn != content_lsn
    };
    // Without its rows, each fetch between such statements would start the query again.
    Box::pin(buffer_queries(scope, is_outdated)).await.map(drop)
}

/// Produces as many rows of the selected queries as the transaction may hold, and closes their streams.
/// Returns whether those were all their rows.
async fn buffer_queries(
    scope: &mut TransactionScope<'_>,
    is_selected: impl Fn(&PortalQuery) -> bool,
) -> Result<bool, SqlError> {
    let mut are_all_done = true;
    let locks_rows = scope
        .transaction
        .iter_queries()
        .any(|it| is_selected(it) && it.locks_rows());
    if locks_rows {
        // A suspension would keep the rows, and could release their locks.
        scope.context.task.record_irreversible_effect()?;
    }
    for index in 0..scope.transaction.portals.len() {
        let state = &mut scope.transaction.portals[index].state;
        let mut query = match std::mem::take(state) {
            CursorState::Streaming(query) if is_selected(&query) => query,
            other_state => {
                *state = other_state;
                continue;
            }
        };
        let mut result = produce_rows(scope, &mut query, scope.get_free_row_size(), u64::MAX).await;
        scope.context.shared.close_stream(query.stream.take());
        let portal = &mut scope.transaction.portals[index];
        portal.settings_checksum = query.find_settings_checksum();
        if let Ok((_, locks, _)) = &mut result {
            append_locks(&mut portal.locks, &query, std::mem::take(locks));
        }
        if !matches!(result, Ok((_, _, true))) {
            portal.state = CursorState::Streaming(query);
        }
        portal.rows = scope
            .context
            .reserve_rows([&portal.rows[..], &result?.0].concat());
        are_all_done &= portal.state.is_complete();
    }
    Ok(are_all_done)
}

pub fn create_row_limit_error(scope: &TransactionScope<'_>, subject: &str) -> SqlError {
    let limit = scope
        .context
        .shared
        .config
        .limits
        .max_buffered_rows_size_bytes;
    create_limit_error(SqlState::PROGRAM_LIMIT_EXCEEDED, subject, limit as u64)
}

/// Returns the next rows of `query`, their locks if it has a locking clause, and whether they are its last.
/// After an error it has produced none.
async fn produce_rows(
    scope: &mut TransactionScope<'_>,
    query: &mut PortalQuery,
    max_size: usize,
    max_row_count: u64,
) -> Result<(Bytes, Vec<RowLocks>, bool), SqlError> {
    let Some(state) = &query.definition.inputs.clause_state else {
        return advance_stream(scope, query, max_size, max_row_count).await;
    };
    let (max_size, max_row_count) = match must_lock_all_rows(scope, &state.clauses) {
        true => (scope.get_free_row_size(), u64::MAX),
        false => (max_size, max_row_count),
    };
    loop {
        let result = advance_stream(scope, query, max_size, max_row_count).await;
        if !prepare_repetition(scope, query, result.as_ref().err()).await? {
            return result;
        }
    }
}

/// Follows a run of the locking query `query`. Returns whether it has met changed rows and must be repeated.
pub async fn prepare_repetition(
    scope: &mut TransactionScope<'_>,
    query: &mut PortalQuery,
    error: Option<&SqlError>,
) -> Result<bool, SqlError> {
    let state = query.definition.inputs.clause_state.get_or_insert_default();
    if error.is_none() && state.has_changed_rows() {
        scope.context.shared.close_stream(query.stream.take());
        recheck_changed_rows(scope, query).await?;
    } else if query.definition.produced_row_count == 0
        && error == Some(&create_update_conflict_error())
    {
        state.truncate(0);
        refresh_stale_snapshot(scope)?;
        query.snapshot = scope.get_snapshot();
    } else {
        if error.is_none() {
            state.settle_rows();
        }
        return Ok(false);
    }
    Ok(true)
}

/// Returns whether a later fetch could meet a changed row, and then neither fail nor restart.
pub fn must_lock_all_rows(scope: &TransactionScope<'_>, clauses: &[LockingClause]) -> bool {
    scope.transaction.isolation == IsolationLevel::ReadCommitted
        && clauses.iter().any(LockingClause::may_need_restart)
}

/// The rows do not count as produced if some must be rechecked.
async fn advance_stream(
    scope: &mut TransactionScope<'_>,
    query: &mut PortalQuery,
    max_size: usize,
    max_row_count: u64,
) -> Result<(Bytes, Vec<RowLocks>, bool), SqlError> {
    let mut stream = match query.stream.take() {
        Some(Stream::Local(stream)) => {
            // A query that has read no table holds no read, so the end of a step closes the session's view.
            if stream.connection.is_none() && !scope.get_connection().view.is_locked() {
                (scope.open_portal_connection(&query.snapshot, true, &mut None)).await?;
            }
            stream
        }
        other_stream => {
            if let Some(Stream::Worker(stream)) = other_stream
                && let Some((rows, is_done)) =
                    advance_worker_stream(scope, query, stream, max_size, max_row_count).await?
            {
                return Ok((rows, Vec::new(), is_done));
            }
            let task = &scope.context.task;
            let stream = task
                .control
                .run_without_deadline(open_stream(scope, query))
                .await?;
            // The end of the step adds this time again.
            let run_time = &mut query.definition.run_time;
            *run_time = run_time.saturating_sub(task.progress.get_run_time());
            stream
        }
    };
    let (mut rows, mut row_count) = (Vec::with_capacity(INITIAL_ROWS_CAPACITY), 0);
    let (context, mut locks) = (scope.context, query.locks_rows().then(Vec::new));
    let write_rows = || {
        let output = (&mut rows, locks.as_mut());
        write_locked_rows(
            context,
            &mut stream.plan,
            output,
            max_size,
            &mut row_count,
            max_row_count,
        )
    };
    let result = continue_query(scope, query, stream.connection.as_deref_mut(), write_rows).await;
    match result {
        Ok(Progress::Paused) => query.stream = Some(Stream::Local(stream)),
        _ => scope
            .context
            .shared
            .close_stream(Some(Stream::Local(stream))),
    }
    let is_done = result? == Progress::Done;
    if !query
        .definition
        .inputs
        .clause_state
        .as_deref()
        .is_some_and(ClauseState::has_changed_rows)
    {
        query.definition.add_produced_rows(row_count, &rows);
    }
    Ok((
        context.reserve_rows(rows),
        locks.unwrap_or_default(),
        is_done,
    ))
}

/// Returns `None` if `query` must be opened again on the writer's thread.
async fn advance_worker_stream(
    scope: &mut TransactionScope<'_>,
    query: &mut PortalQuery,
    stream: WorkerQuery,
    max_size: usize,
    max_row_count: u64,
) -> Result<Option<(Bytes, bool)>, SqlError> {
    let (shared, task) = (scope.context.shared, &scope.context.task);
    let options = PartOptions {
        max_size,
        max_row_count,
        records_reads: scope.create_access_options(true).records_reads,
    };
    task.progress.count_access();
    query.definition.swap_inputs(task);
    let part = shared.workers.produce_part(task, &stream, options).await;
    query.definition.swap_inputs(task);
    let Some(part) = part? else {
        return Ok(None);
    };
    add_fetched_reads(scope, query, part.reads)?;
    let output = part.output?;
    (query.definition).add_produced_rows(output.row_count, &output.rows);
    query.stream = (!output.is_done).then_some(Stream::Worker(stream));
    Ok(Some((output.rows, output.is_done)))
}

/// Runs `function`, which advances `query` on `connection`, and adds its reads to the transaction's.
pub async fn continue_query<T>(
    scope: &mut TransactionScope<'_>,
    query: &mut PortalQuery,
    connection: Option<&mut Connection>,
    function: impl FnOnce() -> Result<T, SqlError>,
) -> Result<T, SqlError> {
    let (result, outcome) = run_in_query(scope, query, connection, function).await;
    if outcome.restart.is_some() {
        return Err(create_update_conflict_error());
    } else if result.as_ref().is_err_and(is_suspension_error) {
        // The client gets none of the rows, so the resumed step may still move to a newer snapshot.
        return result;
    }
    add_fetched_reads(scope, query, outcome.reads)?;
    // A locking clause rechecks its rows, so the age of its snapshot is harmless.
    if !query.locks_rows() {
        scope.transaction.read_tables.append(outcome.read_tables);
    }
    result
}

/// Runs `function` on `connection`, with the snapshot, the visible writes and the inputs of `query`.
pub async fn run_in_query<T>(
    scope: &mut TransactionScope<'_>,
    query: &mut PortalQuery,
    connection: Option<&mut Connection>,
    function: impl FnOnce() -> Result<T, SqlError>,
) -> (Result<T, SqlError>, AccessOutcome) {
    let (context, definition) = (scope.context, &mut query.definition);
    let current = scope.create_access_options(true);
    let snapshot_lsn = query.snapshot.get_version().lsn;
    let options = AccessOptions {
        snapshot_lsn,
        original_lsn: Some(current.snapshot_lsn).filter(|lsn| *lsn < snapshot_lsn),
        write_target: match definition.is_private {
            true => current.write_target,
            false => WriteTarget::Buffer { max_size: 0 },
        },
        visible_length: definition.buffer_length,
        page_row_position: definition.page_row_position,
        can_restart: false,
        can_refresh: false,
        ..current
    };
    definition.swap_inputs(&context.task);
    let (result, outcome) = scope
        .run_with_access(connection, options, |connection, _| {
            connection.set_search_path(SearchPath::from_settings(&definition.execution.settings));
            serve_query_calls(context, connection, function)
        })
        .await;
    definition.swap_inputs(&context.task);
    (result, outcome)
}

/// Fails if `reads` would differ at the transaction's snapshot, which may not be that of `query`.
fn add_fetched_reads(
    scope: &mut TransactionScope<'_>,
    query: &PortalQuery,
    reads: ReadSet,
) -> Result<(), SqlError> {
    let query_lsn = query.snapshot.get_version().lsn;
    let transaction_lsn = (scope.transaction.get_original_lsn())
        .unwrap_or_else(|| scope.get_snapshot().get_version().lsn);
    if transaction_lsn < query_lsn {
        validate_newer_reads(scope, &reads, transaction_lsn)?;
    } else if scope.transaction.isolation != IsolationLevel::ReadCommitted {
        if query_lsn < transaction_lsn
            && (scope.context.get_locks().commits.borrow()).has_changed(&reads, query_lsn)
        {
            return Err(abort_for_conflict(scope));
        }
        lock_fetched_reads(scope, &query.definition.execution, &reads);
    }
    scope.transaction.read_set.append(reads);
    Ok(())
}
