//! Cursors between their `DECLARE` and their first fetch.

use std::rc::Rc;

use tenure_pages::Snapshot;
use tenure_protocol::statement::{CursorId, Execution, RowLimit, Step};
use tenure_protocol::{IsolationLevel, SqlError, SqlState};
use tenure_sql::routines::RowSet;

use super::portal::{continue_query, create_row_limit_error, prepare_repetition};
use super::repetition::open_stream;
use super::row_locks::{append_locks, collect_row_locks};
use crate::connection::{Plan, Progress, RunningPlan, describe_plan};
use crate::sqlite::SystemEnvironment;
use crate::statement::output::StartedStatement;
use crate::statement::scope::TransactionScope;
use crate::transaction::{
    Continuation, CursorState, CursorTables, DeclaredValues, Portal, PortalQuery, PostponedStart,
    RowLocks, Stream,
};

/// The errors that other transactions cause, which a later run of the same query may not get.
const CONFLICT_STATES: [SqlState; 3] = [
    SqlState::SERIALIZATION_FAILURE,
    SqlState::DEADLOCK_DETECTED,
    SqlState::LOCK_NOT_AVAILABLE,
];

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

/// Precedes the start of `plan` for a `DECLARE`, which can take the session's connection.
pub fn list_cursor_tables(scope: &mut TransactionScope<'_>, plan: &Plan) -> CursorTables {
    let savepoint_count = scope.transaction.savepoints.len().into();
    let (handle, names) = (
        &scope.get_connection().handle,
        &plan.table_use.read_main_tables,
    );
    CursorTables {
        trees: plan.list_trees(),
        user_tables: (names.iter().filter_map(|name| handle.find_table_tree(name))).collect(),
        table_use: plan.table_use.clone(),
        has_reading_call: plan.calls_stable_routine(),
        savepoint_count,
    }
}

/// Turns `portal`, for which `plan` has produced no row, into that of a `DECLARE`.
pub fn declare_portal(
    scope: &mut TransactionScope<'_>,
    plan: &Plan,
    tables: CursorTables,
    portal: &mut Portal,
) {
    if plan.translation.advisory_call.is_some() {
        return;
    }
    portal.tables = Some(Rc::new(tables));
    portal.awaits_declaring_close = true;
    portal.state = match std::mem::take(&mut portal.state) {
        CursorState::Streaming(query) => CursorState::DeclaredQuery(query),
        CursorState::Calling(calls) => CursorState::Declared(Continuation::Calls(calls)),
        _ => {
            // A locking clause needs the newest rows.
            let needs_newest_rows =
                !plan.is_read_only || !plan.steps.is_empty() || plan.needs_write_lock;
            let snapshot = scope.get_snapshot();
            postpone_start(scope, portal, snapshot, needs_newest_rows)
        }
    };
}

fn postpone_start(
    scope: &TransactionScope<'_>,
    portal: &Portal,
    snapshot: Rc<Snapshot>,
    needs_newest_rows: bool,
) -> CursorState {
    CursorState::Declared(Continuation::Start(Box::new(PostponedStart {
        // At the other levels, the transaction's snapshot gives the same results as that of its `DECLARE`.
        snapshot: (scope.transaction.isolation == IsolationLevel::ReadCommitted)
            .then_some(snapshot),
        needs_newest_rows,
        position: scope.transaction.get_write_position(),
        tables: portal.tables.clone(),
    })))
}

/// Precedes a write. Reads the values of each declared query on the session's connection, which could not start later.
pub async fn read_declared_queries(scope: &mut TransactionScope<'_>) -> Result<(), SqlError> {
    let is_selected = |state: &CursorState| matches!(state, CursorState::DeclaredQuery(query) if query.definition.is_private);
    if (scope.transaction.portals.iter()).any(|it| is_selected(&it.state) && it.locks_rows()) {
        // A suspension would keep the rows, and could release their locks.
        scope.context.task.record_irreversible_effect()?;
    }
    for index in 0..scope.transaction.portals.len() {
        let state = &mut scope.transaction.portals[index].state;
        let mut query = match std::mem::take(state) {
            CursorState::DeclaredQuery(query) if query.definition.is_private => query,
            other_state => {
                *state = other_state;
                continue;
            }
        };
        let result = read_current_values(scope, &mut query).await;
        let portal = &mut scope.transaction.portals[index];
        if let Ok(Some((rows, locks))) = result {
            append_locks(&mut portal.locks, &query, locks);
            let values = DeclaredValues {
                rows: rows.into(),
                settings_checksum: query.find_settings_checksum(),
            };
            portal.state = CursorState::Declared(Continuation::Values(Box::new(values)));
            continue;
        }
        let conflict = result
            .err()
            .filter(|it| CONFLICT_STATES.contains(&it.state));
        if let Some(error) = scope.context.task.check_interrupt().err().or(conflict) {
            portal.state = CursorState::DeclaredQuery(query);
            return Err(error);
        }
        // The first fetch then starts the query again, and gets any error of its own.
        let (portal, snapshot) = (&scope.transaction.portals[index], query.snapshot.clone());
        let state = postpone_start(scope, portal, snapshot, query.locks_rows());
        scope.transaction.portals[index].state = state;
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
pub async fn encode_declared_values(
    scope: &mut TransactionScope<'_>,
    (plan, execution): (&Rc<Plan>, &Execution),
    values: &DeclaredValues,
) -> Result<StartedStatement, SqlError> {
    let (context, max_size, mut rows) = (scope.context, scope.get_free_row_size(), Vec::new());
    let encode_rows = |_: &mut _| {
        let mut plan = RunningPlan::from_values(plan.clone(), execution, &values.rows)?;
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
            settings_checksum: values.settings_checksum,
            ..Portal::with_rows(context.reserve_rows(rows), None)
        }),
    })
}

/// Serves a `CloseCursor`. The one that completes a declaration leaves its portal.
pub fn close_cursor(scope: &mut TransactionScope<'_>, id: CursorId) {
    let is_closed = |portal: &mut Portal| {
        portal.id == id && !std::mem::take(&mut portal.awaits_declaring_close)
    };
    let portals = scope.transaction.portals.extract_if(.., is_closed);
    portals.for_each(|portal| scope.context.shared.close_portal(portal));
}

/// Follows a rollback to the savepoint at `index`. A gateway forgets a cursor of a failed request without closing it.
pub fn close_later_declarations(scope: &mut TransactionScope<'_>, index: usize) {
    let is_later = |portal: &mut Portal| {
        (portal.tables.as_ref()).is_some_and(|it| it.savepoint_count.get() > index)
    };
    let portals = scope.transaction.portals.extract_if(.., is_later);
    portals.for_each(|portal| scope.context.shared.close_portal(portal));
}
