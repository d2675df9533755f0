//! Checks, at its fetch, a row that a locking clause has produced earlier.
//!
//! Since then the transaction may have written the row, or released its lock.

use std::rc::Rc;

use tenure_protocol::{IsolationLevel, Lsn, SqlError, SqlState};
use tenure_sql::WaitPolicy;
use tenure_sql::procedural::create_unsupported_error;
use tenure_transaction::LockRequest;

use super::scope::{RequestContext, TransactionScope};
use crate::clause_state::LockedRow;
use crate::connection::{Progress, RunningPlan};
use crate::sqlite::WritePosition;
use crate::transaction::{
    BufferedLocks, PortalQuery, RowLocks, create_update_conflict_error, get_clause_mode,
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
    let replace_locked_rows = |locked_rows| {
        let mut inputs = context.task.environment.inputs.borrow_mut();
        std::mem::replace(&mut inputs.clause_state.as_mut()?.locked_rows, locked_rows)
    };
    while *row_count < max_row_count && rows.len() <= max_size {
        replace_locked_rows(Some(Vec::new()));
        let progress = plan.write_rows(rows, max_size, row_count, *row_count + 1);
        let locked_rows = replace_locked_rows(None).unwrap_or_default();
        if progress? == Progress::Done {
            return Ok(Progress::Done);
        }
        locks.push(RowLocks {
            rows: locked_rows.into(),
            lsn: context.shared.store.get_head().lsn,
        });
    }
    Ok(Progress::Paused)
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
        may_be_released: false,
        _snapshot: query.snapshot.clone(),
    });
    Rc::make_mut(&mut locks.results).extend(results);
}

/// Locks the next row of `locks`, and returns false if the fetch must omit it.
pub async fn lock_next_row(
    scope: &TransactionScope<'_>,
    locks: &mut BufferedLocks,
) -> Result<bool, SqlError> {
    let RowLocks { rows, lsn } = &locks.results[locks.next_index];
    locks.next_index += 1;
    let writes = (&scope.transaction.buffer, &scope.transaction.page_rows);
    for row in rows {
        if !locks
            .position
            .has_later_write(writes, row.table, &row.key)?
            && lock_row(scope, row, *lsn, locks.may_be_released).await?
        {
            continue;
        } else if locks.can_omit_row {
            return Ok(false);
        }
        return Err(create_omission_error());
    }
    Ok(true)
}

pub fn create_omission_error() -> SqlError {
    create_unsupported_error(
        "omitting a row that a cursor has read ahead, if it has a limit or its locking clause is in a subquery,",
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
