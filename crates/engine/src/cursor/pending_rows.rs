//! Portals whose query has read its tables, and has yet to make the calls of its select list or to encode its rows.
//!
//! Each fetch of calls is a write of its own, so it can wait, restart or be rolled back like any other.

use std::rc::Rc;

use tenure_pages::Snapshot;
use tenure_protocol::statement::{CursorId, Execution, RowLimit, Settings, Step};
use tenure_protocol::{ConcurrencyControl, IsolationLevel, SqlError, SqlState};
use tenure_sql::routines::{RowSet, create_unsupported_error};
use tenure_transaction::ReadSet;

use super::portal::{
    check_settings_checksum, continue_query, create_row_limit_error, get_max_row_count,
    open_stream, prepare_repetition,
};
use super::row_locks::{append_locks, collect_row_locks};
use crate::connection::{Connection, Plan, Progress, RunningPlan};
use crate::sqlite::{SCHEMA_TREE, SystemEnvironment, VIEW_AND_TRIGGER_TREE};
use crate::statement::output::{StartedStatement, describe_plan};
use crate::statement::preparation::{prepare_execution, prepare_plan};
use crate::statement::read_locks::lock_fetched_reads;
use crate::statement::scope::TransactionScope;
use crate::statement::snapshots::choose_snapshot;
use crate::transaction::{PendingRows, Portal, PortalQuery, RowLocks, Stream};

/// The errors that other transactions cause, which a later run of the same query may not get.
const CONFLICT_STATES: [SqlState; 3] = [
    SqlState::SERIALIZATION_FAILURE,
    SqlState::DEADLOCK_DETECTED,
    SqlState::LOCK_NOT_AVAILABLE,
];

/// Which rows of its result a write computes.
#[derive(Clone, Copy)]
pub enum RowSelection<'a> {
    All,
    /// No fetch can follow these.
    First(u64),
    /// This many of the rows that its first attempt reads, or that an earlier fetch has left.
    Next(u64, Option<&'a PendingRows>),
    /// None, for a `DECLARE`. It only reads the input of the calls.
    Input,
    /// All, although the client has requested fewer.
    Ahead,
}

/// A gateway declares a cursor in this way, because only the first fetch has the formats of its result.
pub fn is_declaration(limit: Option<RowLimit>, later_steps: &[Step]) -> bool {
    limit.is_some_and(|it| {
        it.row_count == 0 && later_steps.first() == Some(&Step::CloseCursor(it.cursor))
    })
}

/// Returns whether starting `plan` for a `DECLARE` would have an effect that belongs to its first fetch.
pub fn must_postpone_start(scope: &TransactionScope<'_>, plan: &Plan) -> bool {
    let can_read_input = plan.find_fetched_calls().is_some()
        && !plan.needs_write_lock
        && !(scope.transaction.is_read_only && plan.effects.changes_sequence);
    plan.translation.advisory_call.is_some() || !plan.is_streamable_query() && !can_read_input
}

/// Returns the portal of a `DECLARE` whose first fetch starts `plan`.
pub fn create_postponed_portal(scope: &mut TransactionScope<'_>, plan: &Plan) -> Portal {
    // The other levels keep their snapshot, and a locking clause needs the newest rows.
    let keeps_snapshot = scope.transaction.isolation == IsolationLevel::ReadCommitted
        && plan.is_read_only
        && plan.steps.is_empty()
        && plan.effects.reads_main_database
        && !plan.needs_write_lock
        && plan.translation.advisory_call.is_none();
    let pending_rows = keeps_snapshot.then(|| PendingRows {
        postponed_start: Some((scope.get_snapshot(), scope.transaction.buffer.len())),
        ..PendingRows::default()
    });
    Portal {
        pending_rows: pending_rows.map(Box::new),
        ..Portal::create_empty()
    }
}

/// Returns the snapshot at which the first fetch of `pending_rows` can start their query.
///
/// Its routines must still see the head. If that has changed the query's tables, the attempt fails as stale once they use a table.
pub fn find_declared_snapshot(
    scope: &TransactionScope<'_>,
    pending_rows: &PendingRows,
) -> Option<Rc<Snapshot>> {
    let (snapshot, buffer_length) = pending_rows.postponed_start.clone()?;
    let head = scope.context.shared.store.get_head();
    let is_usable = snapshot.get_version().schema_lsn == head.schema_lsn
        && scope.transaction.buffer.len() == buffer_length
        && scope.transaction.page_writes.is_none()
        && !(scope.connection.as_ref()).is_some_and(|it| it.has_private_state());
    is_usable.then(|| {
        (scope.context.task.environment.nested.borrow_mut()).required_lsn = head.content_lsn;
        snapshot
    })
}

impl<'a> RowSelection<'a> {
    pub fn for_plan(
        scope: &TransactionScope<'_>,
        (plan, execution): (&Plan, &Execution),
        pending_rows: Option<&'a PendingRows>,
    ) -> Self {
        let max_row_count = get_max_row_count(execution.row_limit);
        // PostgreSQL too runs an `INSERT`, `UPDATE` or `DELETE` to its end at the first fetch.
        let is_query = plan.is_read_only && plan.steps.is_empty() && !plan.is_script();
        let calls = plan.find_fetched_calls();
        let reads_input_first = scope
            .context
            .task
            .environment
            .nested
            .borrow()
            .reads_input_first;
        if pending_rows.is_some() || calls.is_some() && reads_input_first {
            Self::Next(max_row_count, pending_rows)
        } else if max_row_count == u64::MAX || !is_query {
            Self::All
        } else if scope.transaction.is_autocommit {
            Self::First(max_row_count)
        } else if calls.is_some() && is_declaration(execution.row_limit, scope.later_steps) {
            Self::Input
        } else if calls.is_some_and(|it| !it.is_single_row || max_row_count == 0) {
            Self::Next(max_row_count, None)
        } else {
            Self::Ahead
        }
    }
}

/// Returns the plan for a fetch from `pending_rows`. Its names keep their meaning after a schema change.
pub async fn prepare_fetch(
    scope: &mut TransactionScope<'_>,
    execution: &Execution,
    pending_rows: &PendingRows,
) -> Result<Rc<Plan>, SqlError> {
    check_settings_checksum(scope, pending_rows.input_checksum)?;
    choose_snapshot(scope)?;
    let may_have_own_change = pending_rows.has_new_settings
        || scope.transaction.page_writes.is_some()
        || (scope.connection.as_ref()).is_some_and(|it| it.has_private_state());
    let Some((translation, schema_lsn)) = &pending_rows.translation else {
        return prepare_execution(scope, execution).await;
    };
    let Some(calls) = &translation.fetched_calls else {
        return prepare_execution(scope, execution).await;
    };
    // A gateway changes the text to bind its names under an earlier `search_path`.
    let has_same_text = (pending_rows.execution.as_ref()).is_some_and(|it| it.sql == execution.sql);
    let has_same_names =
        !may_have_own_change && *schema_lsn == scope.get_snapshot().get_version().schema_lsn;
    if has_same_names || !has_same_text {
        let plan = prepare_execution(scope, execution).await?;
        // A bound name of a relation is a constant, whereas the rows have a column for its OID.
        if check_pending_plan(&plan, pending_rows).is_ok() {
            return Ok(plan);
        }
    }
    prepare_plan(scope, b"", &[], &execution.settings).await?;
    let compile = |connection: &mut Connection| {
        connection.synchronize_schema()?;
        calls.check_schema(connection.get_session_schema())?;
        connection.compile_own_statement(translation, &calls.output_sql)
    };
    let task = &scope.context.task;
    (scope.get_connection().run(task, compile).await).map(Rc::new)
}

/// Follows a fetch that has made calls. Once the transaction has written, it locks what it had read for their input.
pub fn lock_input_reads(
    scope: &TransactionScope<'_>,
    execution: &Execution,
    pending_rows: &PendingRows,
) {
    if pending_rows.has_locked_reads
        || scope.transaction.mode != ConcurrencyControl::Hybrid
        || !scope.context.has_started_locking()
    {
        return;
    }
    // A change of any earlier read would fail the commit, so they need not be told apart.
    let mut reads = ReadSet::default();
    (scope.transaction.read_set.iter())
        .filter(|read| ![SCHEMA_TREE, VIEW_AND_TRIGGER_TREE].contains(&read.tree))
        .for_each(|read| reads.add_read(read.clone()));
    lock_fetched_reads(scope, execution, &reads);
}

/// Fails unless `plan` can make its calls for `pending_rows`, which an earlier plan of its statement has read.
pub fn check_pending_plan(plan: &Plan, pending_rows: &PendingRows) -> Result<(), SqlError> {
    let input_types = (plan.translation.fetched_calls.as_ref()).map(|it| &it.input_types[..]);
    if pending_rows.input_types.is_none() || pending_rows.input_types.as_deref() == input_types {
        return Ok(());
    }
    Err(create_unsupported_error(
        "fetching from a cursor after a schema change has altered the calls of its select list",
        "Fetch its rows before the change.",
    ))
}

/// A `Fetch` has no settings. So a gateway sends them in a `Describe` without a statement, directly before each one that may
/// make calls. Returns whether the step with `sql` and `settings` is one.
pub fn update_fetch_settings(
    scope: &mut TransactionScope<'_>,
    sql: &[u8],
    settings: &Settings,
) -> bool {
    let (Some(Step::Fetch(limit)), []) = (scope.later_steps.first(), sql) else {
        return false;
    };
    let checksum = scope.context.task.environment.state.get().settings_checksum;
    if let Some(portal) = (scope.transaction.portals.iter_mut()).find(|it| it.id == limit.cursor)
        && let Some(rows) =
            (portal.pending_rows.as_mut()).filter(|it| it.settings_checksum != checksum)
        && let Some(execution) = &mut rows.execution
    {
        execution.settings = settings.clone();
        (rows.settings_checksum, rows.has_new_settings) = (checksum, true);
    }
    true
}

/// Returns the execution that continues the portal `limit.cursor`, if that has pending rows.
pub fn find_pending_execution(
    scope: &TransactionScope<'_>,
    limit: RowLimit,
) -> Result<Option<Execution>, SqlError> {
    let portal = (scope.transaction.portals.iter()).find(|it| it.id == limit.cursor);
    let Some(rows) = portal.and_then(|it| it.pending_rows.as_ref()) else {
        return Ok(None);
    };
    check_settings_checksum(
        scope,
        rows.execution.as_ref().map(|_| rows.settings_checksum),
    )?;
    Ok(rows.execution.clone().map(|execution| Execution {
        row_limit: Some(limit),
        ..execution
    }))
}

/// Precedes a write. Reads the values of each declared query on the session's connection, which could not start later.
pub async fn read_declared_queries(scope: &mut TransactionScope<'_>) -> Result<(), SqlError> {
    let is_selected =
        |query: &PortalQuery| query.definition.is_private && query.definition.is_declared;
    let mut queries = scope.transaction.portals.iter().flat_map(|it| &it.query);
    if queries.any(|it| is_selected(it) && it.locks_rows()) {
        // A suspension would keep the rows, and could release their locks.
        scope.context.task.record_irreversible_effect()?;
    }
    for index in 0..scope.transaction.portals.len() {
        let portal = &mut scope.transaction.portals[index];
        let Some(mut query) = portal.query.take_if(|it| is_selected(it)) else {
            continue;
        };
        let result = read_current_values(scope, &mut query).await;
        let portal = &mut scope.transaction.portals[index];
        match result {
            Ok(Some((rows, locks))) => {
                append_locks(&mut portal.locks, &query, locks);
                portal.pending_rows = Some(Box::new(PendingRows {
                    is_declared: true,
                    input_checksum: query.find_settings_checksum(),
                    ..PendingRows::new(rows, None)
                }));
            }
            result => {
                // The first fetch then starts the query again, and gets any error of its own.
                portal.query = Some(query);
                scope.context.task.check_interrupt()?;
                if let Some(error) = result
                    .err()
                    .filter(|it| CONFLICT_STATES.contains(&it.state))
                {
                    return Err(error);
                }
            }
        }
    }
    Ok(())
}

/// Like [`read_values`], with the newest version of each row that it locks.
async fn read_current_values(
    scope: &mut TransactionScope<'_>,
    query: &mut PortalQuery,
) -> Result<Option<(RowSet, Vec<RowLocks>)>, SqlError> {
    loop {
        let result = read_values(scope, query).await;
        if !query.locks_rows() || !prepare_repetition(scope, query, result.as_ref().err()).await? {
            return result;
        }
    }
}

/// Returns `None` if the rows of `query` exceed what the transaction may hold.
async fn read_values(
    scope: &mut TransactionScope<'_>,
    query: &mut PortalQuery,
) -> Result<Option<(RowSet, Vec<RowLocks>)>, SqlError> {
    let (mut stream, max_size) = (open_stream(scope, query).await?, scope.get_free_row_size());
    let (context, locks_rows) = (scope.context, query.locks_rows());
    let read_rows = || {
        let (mut rows, mut locks) = (RowSet::default(), Vec::new());
        while rows.get_size() <= max_size {
            let (row, row_locks) = collect_row_locks(context, || stream.plan.read_next_row());
            match row? {
                Some(row) => rows.push_row(row, &SystemEnvironment)?,
                None => return Ok(Some((rows, locks))),
            }
            locks.extend(locks_rows.then_some(row_locks));
        }
        Ok(None)
    };
    let result = continue_query(scope, query, stream.connection.as_deref_mut(), read_rows).await;
    (scope.context.shared).close_stream(Some(Stream::Local(stream)));
    result
}

/// Encodes the result of [`read_declared_queries`] in the formats of `execution`.
pub async fn encode_pending_rows(
    scope: &mut TransactionScope<'_>,
    (plan, execution): (&Rc<Plan>, &Execution),
    pending_rows: &PendingRows,
) -> Result<StartedStatement, SqlError> {
    let (context, max_size, mut rows) = (scope.context, scope.get_free_row_size(), Vec::new());
    let encode_rows = |_: &mut _| {
        let mut plan = RunningPlan::from_values(plan.clone(), execution, &pending_rows.rows)?;
        let progress = plan.write_rows(&mut rows, max_size, &mut 0, u64::MAX)?;
        Ok((progress, plan.get_columns()))
    };
    let (progress, columns) = (scope.get_connection().run(&context.task, encode_rows)).await?;
    if progress == Progress::Paused {
        let subject = "the size of the rows that open cursors have left";
        return Err(create_row_limit_error(scope, subject));
    }
    Ok(StartedStatement {
        description: (execution.result_types.is_none()).then(|| describe_plan(plan, &columns)),
        portal: Ok(Portal {
            settings_checksum: pending_rows.input_checksum,
            ..Portal::with_rows(context.reserve_rows(rows), None)
        }),
    })
}

/// Serves a `CloseCursor`. The one that completes a declaration leaves its portal.
pub fn close_cursor(scope: &mut TransactionScope<'_>, id: CursorId) {
    let is_closed = |portal: &mut Portal| {
        portal.id == id
            && match &mut portal.pending_rows {
                Some(rows) => !std::mem::take(&mut rows.precedes_declaring_close),
                None => !portal.is_declared(),
            }
    };
    let portals = scope.transaction.portals.extract_if(.., is_closed);
    portals.for_each(|portal| scope.context.shared.close_portal(portal));
}
