//! Portals whose query has read its tables, and has yet to make the calls of its select list.
//!
//! Each fetch of calls is a write of its own, so it can wait, restart or be rolled back like any other.

use std::rc::Rc;

use tenure_protocol::statement::{Execution, RowLimit, Settings, Step};
use tenure_protocol::{ConcurrencyControl, SqlError};
use tenure_sql::routines::create_unsupported_error;
use tenure_transaction::ReadSet;

use super::declaration::is_declaration;
use super::portal::{check_settings_checksum, get_max_row_count};
use crate::connection::{Connection, Plan};
use crate::sqlite::{SCHEMA_TREE, VIEW_AND_TRIGGER_TREE};
use crate::statement::preparation::{prepare_execution, prepare_plan};
use crate::statement::read_locks::lock_fetched_reads;
use crate::statement::scope::TransactionScope;
use crate::statement::snapshots::choose_snapshot;
use crate::transaction::PendingCalls;

/// Which rows of its result a write computes.
#[derive(Clone, Copy)]
pub enum RowSelection<'a> {
    All,
    /// No fetch can follow these.
    First(u64),
    /// This many of the rows that its first attempt reads, or that an earlier fetch has left.
    Next(u64, Option<&'a PendingCalls>),
    /// None, for a `DECLARE`. It only reads the input of the calls.
    Input,
    /// All, although the client has requested only this many.
    Ahead(u64),
}

impl<'a> RowSelection<'a> {
    pub fn for_plan(
        scope: &TransactionScope<'_>,
        (plan, execution): (&Plan, &Execution),
        pending_calls: Option<&'a PendingCalls>,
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
        if pending_calls.is_some() || calls.is_some() && reads_input_first {
            Self::Next(max_row_count, pending_calls)
        } else if max_row_count == u64::MAX || !is_query {
            Self::All
        } else if scope.transaction.is_autocommit {
            Self::First(max_row_count)
        } else if calls.is_some() && is_declaration(execution.row_limit, scope.later_steps) {
            Self::Input
        } else if calls.is_some_and(|it| !it.is_single_row || max_row_count == 0) {
            Self::Next(max_row_count, None)
        } else {
            Self::Ahead(max_row_count)
        }
    }
}

/// Returns the plan for a fetch from `pending_calls`. Its names keep their meaning after a schema change.
pub async fn prepare_fetch(
    scope: &mut TransactionScope<'_>,
    execution: &Execution,
    pending_calls: &PendingCalls,
) -> Result<Rc<Plan>, SqlError> {
    check_settings_checksum(scope, pending_calls.input.settings_checksum)?;
    choose_snapshot(scope)?;
    let may_have_own_change = pending_calls.has_new_settings
        || scope.transaction.page_writes.is_some()
        || (scope.connection.as_ref()).is_some_and(|it| it.has_private_state());
    let PendingCalls {
        translation,
        schema_lsn,
        ..
    } = pending_calls;
    let Some(calls) = &translation.fetched_calls else {
        return prepare_execution(scope, execution).await;
    };
    // A gateway changes the text to bind its names under an earlier `search_path`.
    let has_same_text = pending_calls.execution.sql == execution.sql;
    let has_same_names =
        !may_have_own_change && *schema_lsn == scope.get_snapshot().get_version().schema_lsn;
    if has_same_names || !has_same_text {
        let plan = prepare_execution(scope, execution).await?;
        // A bound name of a relation is a constant, whereas the rows have a column for its OID.
        if check_pending_plan(&plan, pending_calls).is_ok() {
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
    pending_calls: &PendingCalls,
) {
    if pending_calls.input.has_locked_reads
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

/// Fails unless `plan` can make its calls for `pending_calls`, which an earlier plan of its statement has read.
pub fn check_pending_plan(plan: &Plan, pending_calls: &PendingCalls) -> Result<(), SqlError> {
    let input_types = (plan.translation.fetched_calls.as_ref()).map(|it| &it.input_types[..]);
    if input_types == Some(&*pending_calls.input.types) {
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
        && let Some(calls) = portal
            .state
            .get_calls_mut()
            .filter(|it| it.settings_checksum != checksum)
    {
        calls.execution.settings = settings.clone();
        (calls.settings_checksum, calls.has_new_settings) = (checksum, true);
    }
    true
}

/// Returns the execution that continues the portal `limit.cursor`, if that has pending calls.
pub fn find_pending_execution(
    scope: &TransactionScope<'_>,
    limit: RowLimit,
) -> Result<Option<Execution>, SqlError> {
    let portal = (scope.transaction.portals.iter()).find(|it| it.id == limit.cursor);
    let Some(calls) = portal.and_then(|it| it.state.get_calls()) else {
        return Ok(None);
    };
    check_settings_checksum(scope, Some(calls.settings_checksum))?;
    Ok(Some(Execution {
        row_limit: Some(limit),
        ..calls.execution.clone()
    }))
}
