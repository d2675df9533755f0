//! Checks, at its fetch, a row that a locking clause has produced earlier.
//!
//! Since then the transaction may have written the row, or released its lock.

use std::collections::BTreeSet;
use std::rc::Rc;

use tenure_protocol::{IsolationLevel, Lsn, SqlError, SqlState};
use tenure_sql::WaitPolicy;
use tenure_sql::routines::create_unsupported_error;
use tenure_transaction::{LockRequest, TreeId};

use super::temp_rows::has_later_temp_write;
use crate::connection::{Progress, RunningPlan};
use crate::row_state::clause_state::LockedRow;
use crate::sqlite::WritePosition;
use crate::statement::scope::{RequestContext, TransactionScope};
use crate::transaction::{
    BufferedLocks, CallInput, PortalQuery, RowLocks, create_update_conflict_error, get_clause_mode,
};

/// Like [`RunningPlan::write_rows`]. If `locks` is present, it gets an element for each row.
pub fn write_locked_rows(
    context: &RequestContext<'_>,
    plan: &mut RunningPlan,
    (rows, locks): (&mut Vec<u8>, Option<&mut Vec<RowLocks>>),
    max_size: usize,
    row_count: &mut u64,
    max_row_count: u64,
) -> Result<Progress, SqlError> {
    let Some(locks) = locks else {
        return plan.write_rows(rows, max_size, row_count, max_row_count);
    };
    while *row_count < max_row_count && rows.len() <= max_size {
        let write_row = || plan.write_rows(rows, max_size, row_count, *row_count + 1);
        let (progress, row_locks) = collect_row_locks(context, write_row);
        if progress? == Progress::Done {
            return Ok(Progress::Done);
        }
        locks.push(row_locks);
    }
    Ok(Progress::Paused)
}

/// Runs `produce_row`, and also returns the rows of tables that have passed a locking clause meanwhile.
pub fn collect_row_locks<T>(
    context: &RequestContext<'_>,
    produce_row: impl FnOnce() -> T,
) -> (T, RowLocks) {
    let replace_rows = |locked_rows| {
        let mut inputs = context.task.environment.inputs.borrow_mut();
        let state = inputs.clause_state.as_mut()?;
        std::mem::replace(&mut state.locked_rows, locked_rows)
            .map(|rows| (rows, std::mem::take(&mut state.temp_keys)))
    };
    replace_rows(Some(Vec::new()));
    let output = produce_row();
    let (rows, temp_keys) = replace_rows(None).unwrap_or_default();
    let locks = RowLocks {
        rows: rows.into(),
        temp_rows: temp_keys.into_iter().map(|it| it.2).collect(),
        lsn: context.shared.store.get_head().lsn,
    };
    (output, locks)
}

fn iter_temp_trees(results: &[RowLocks]) -> impl Iterator<Item = TreeId> {
    results.iter().flat_map(|it| &it.temp_rows).map(|it| it.0)
}

/// Adds `results`, which `query` has produced, to the locks of its portal.
pub fn append_locks(
    locks: &mut Option<BufferedLocks>,
    query: &PortalQuery,
    results: Vec<RowLocks>,
) {
    let definition = &query.definition;
    let Some(state) = (definition.inputs.clause_state.as_ref()).filter(|_| !results.is_empty())
    else {
        return;
    };
    let locks = locks.get_or_insert_with(|| BufferedLocks {
        results: Rc::default(),
        next_index: 0,
        position: WritePosition {
            buffer_length: definition.buffer_length,
            page_row_position: definition.page_row_position,
        },
        can_omit_row: state.can_omit_row(),
        temp_trees: BTreeSet::new(),
        may_be_released: false,
        _snapshot: query.snapshot.clone(),
    });
    locks.temp_trees.extend(iter_temp_trees(&results));
    Rc::make_mut(&mut locks.results).extend(results);
}

/// Follows a query that runs as a write, and has locked the rows of all its `results`.
pub fn create_held_locks(
    scope: &mut TransactionScope<'_>,
    results: Vec<RowLocks>,
) -> Option<BufferedLocks> {
    (!results.is_empty() && !scope.transaction.is_autocommit).then(|| BufferedLocks {
        temp_trees: iter_temp_trees(&results).collect(),
        results: results.into(),
        next_index: 0,
        position: scope.transaction.get_write_position(),
        // A fetch could not undo the calls for that row.
        can_omit_row: false,
        may_be_released: false,
        _snapshot: scope.get_snapshot(),
    })
}

/// Locks the next row of `locks`, and returns false if the fetch must omit it.
pub async fn lock_next_row(
    scope: &TransactionScope<'_>,
    locks: &mut BufferedLocks,
) -> Result<bool, SqlError> {
    let (index, omit_row) = (
        locks.next_index,
        match locks.can_omit_row {
            true => || Ok(false),
            false => || Err(create_omission_error()),
        },
    );
    locks.next_index += 1;
    if has_later_temp_write(&scope.transaction.page_rows, locks, index) {
        return omit_row();
    }
    let RowLocks { rows, lsn, .. } = &locks.results[index];
    let writes = (&scope.transaction.buffer, &scope.transaction.page_rows);
    for row in rows {
        if (locks.position).has_later_write(writes, row.table, &row.key)?
            || !lock_row(scope, row, *lsn, locks.may_be_released).await?
        {
            return omit_row();
        }
    }
    Ok(true)
}

/// Fails if the transaction has written one of the next `row_count` rows of `input` since its clause locked it.
pub fn check_pending_locks(
    scope: &TransactionScope<'_>,
    input: &CallInput,
    row_count: u64,
) -> Result<(), SqlError> {
    let Some(locks) = &input.locks else {
        return Ok(());
    };
    let writes = (&scope.transaction.buffer, &scope.transaction.page_rows);
    let results = (locks.results.iter().skip(input.position.next_index))
        .take(row_count.try_into().unwrap_or(usize::MAX));
    for row in results.flat_map(|it| &it.rows) {
        if (locks.position).has_later_write(writes, row.table, &row.key)? {
            return Err(create_omission_error());
        }
    }
    Ok(())
}

pub fn create_omission_error() -> SqlError {
    create_unsupported_error(
        "omitting a row that a cursor has read ahead, if it has a limit, a volatile call or a locking clause in a subquery,",
        "Fetch the row before you write it or roll back to a savepoint.",
    )
}

/// Returns false if `SKIP LOCKED` omits `row`. Fails if a commit after `lsn` has changed it.
async fn lock_row(
    scope: &TransactionScope<'_>,
    row: &LockedRow,
    lsn: Lsn,
    may_be_released: bool,
) -> Result<bool, SqlError> {
    let RequestContext {
        task,
        waiter,
        session,
        ..
    } = scope.context;
    let (locks, mode) = (
        scope.context.get_locks(),
        get_clause_mode(row.lock.strength),
    );
    let request = LockRequest::for_key(row.table, row.table, row.key.clone(), mode);
    let is_held = locks
        .get_table()
        .holds_lock(*session, &request.target, mode);
    if is_held && !may_be_released && locks.commits.borrow().has_tree_changed(row.table, lsn) {
        // The commit index only lacks the keys of other rows.
        return Ok(true);
    } else if !is_held && !locks.is_only_writer(*session) {
        // Both policies that do not wait apply only to rows.
        let awaited_request = match row.lock.wait_policy {
            WaitPolicy::Wait => request.clone(),
            _ => request.get_parent().expect("a key has a table"),
        };
        waiter.acquire(task, &awaited_request).await?;
        match (
            waiter.try_acquire(task, &request).await?,
            row.lock.wait_policy,
        ) {
            (true, _) => locks.check_memory(*session)?,
            (false, WaitPolicy::SkipLocked) => return Ok(false),
            (false, _) => {
                let message = "could not obtain lock on a row of the cursor";
                return Err(SqlError::new(SqlState::LOCK_NOT_AVAILABLE, message));
            }
        }
    }
    let can_skip = row.lock.wait_policy == WaitPolicy::SkipLocked
        && scope.transaction.isolation == IsolationLevel::ReadCommitted;
    match locks
        .commits
        .borrow()
        .is_stale(row.table, &row.key, mode, lsn)
    {
        false => Ok(true),
        // The row was locked at some time during the query.
        true if can_skip => Ok(false),
        true => Err(create_update_conflict_error()),
    }
}
