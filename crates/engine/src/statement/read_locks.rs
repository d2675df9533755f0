//! Locks the reads of a serializable statement, as its transaction's `concurrency_control` says.

use tenure_protocol::statement::Execution;
use tenure_protocol::{ConcurrencyControl, SqlError};
use tenure_sql::CopyRow;
use tenure_transaction::ReadSet;

use super::scope::TransactionScope;
use super::snapshots::are_reads_current;
use crate::connection::{RunningPlan, StatementKind};
use crate::cursor::snapshots::may_advance_portals;
use crate::locks::{ReadContext, ReadLockOutcome, ReadingStatement};
use crate::task::Task;
use crate::transaction::Restart;

/// A prediction depends only on this many of the last writes.
const MAX_EXAMINED_WRITE_COUNT: usize = 64;
/// How many bytes of a portal's further rows are locked when it is opened.
const READ_AHEAD_SIZE: usize = 1 << 20;

/// Follows an attempt that made `reads`, before any of its output leaves.
pub fn lock_attempt_reads(
    scope: &mut TransactionScope<'_>,
    execution: &Execution,
    kind: StatementKind,
    reads: &ReadSet,
) -> Option<Restart> {
    let (context, locks) = (scope.context, scope.context.get_locks());
    match request_read_locks(scope, execution, kind, reads, true) {
        ReadLockOutcome::Unlocked => return None,
        ReadLockOutcome::Wait(request) => return Some(Restart::Wait(request)),
        ReadLockOutcome::Locked => {}
    }
    if !locks
        .commits
        .borrow()
        .has_changed(reads, scope.get_snapshot().get_version().lsn)
    {
        None
    } else if context.has_started_locking() {
        // After a missed commit, it can still commit as a reader at its snapshot.
        let is_reader = kind == StatementKind::PlainQuery && scope.transaction.buffer.is_empty();
        (!(is_reader && scope.has_missed_commit())).then_some(Restart::Stale)
    } else if may_advance_portals(scope) && are_reads_current(scope) {
        Some(match scope.transaction.has_unfinished_query() {
            true => Restart::StaleBesidePortals,
            false => Restart::Stale,
        })
    } else {
        // It can still commit as a reader, but no longer write.
        locks.release_predicted_locks(context.session);
        None
    }
}

/// Runs a portal's query past its first rows, so that what later fetches will read is locked too. Runs on
/// a coroutine.
pub fn read_ahead(task: &Task, mut plan: RunningPlan) -> Result<(), SqlError> {
    let Err(error) = plan.write_rows(&mut Vec::new(), READ_AHEAD_SIZE, &mut 0, u64::MAX) else {
        return Ok(());
    };
    match task.failure.take_error().unwrap_or(error) {
        // Only the fetch of that row reports a cardinality violation or a data exception.
        error if matches!(&error.state.as_str()[..2], "21" | "22") => Ok(()),
        error => Err(error),
    }
}

/// Follows a later fetch of a portal, which can neither wait nor restart. Like a write, it predicts nothing.
pub fn lock_fetched_reads(scope: &TransactionScope<'_>, execution: &Execution, reads: &ReadSet) {
    if scope.context.has_started_locking() {
        request_read_locks(scope, execution, StatementKind::Write, reads, false);
    }
}

/// Returns whether the transaction's reads may be locked.
pub fn can_lock_reads(scope: &TransactionScope<'_>) -> bool {
    let (context, transaction) = (scope.context, &*scope.transaction);
    transaction.is_serializable()
        && !transaction.is_read_only
        && transaction.mode != ConcurrencyControl::Lock
        && !context.task.progress.is_late.get()
        && !context
            .get_locks()
            .holds_database_lock(context.session, true)
}

fn request_read_locks(
    scope: &TransactionScope<'_>,
    execution: &Execution,
    kind: StatementKind,
    reads: &ReadSet,
    can_restart: bool,
) -> ReadLockOutcome {
    if reads.is_empty() || !can_lock_reads(scope) {
        return ReadLockOutcome::Unlocked;
    }
    let mut recent_writes = scope
        .transaction
        .buffer
        .get_writes()
        .iter()
        .rev()
        .take(MAX_EXAMINED_WRITE_COUNT);
    let statement = ReadingStatement {
        sql: &execution.sql,
        reads,
        is_for_update: kind
            == StatementKind::LockingClause {
                is_for_update: true,
            },
        is_query: kind == StatementKind::PlainQuery,
        context: match scope.context.has_started_locking() {
            false => ReadContext::NoWrite,
            true if recent_writes.any(|write| write.old_record.is_some()) => {
                ReadContext::ChangedRow
            }
            true => ReadContext::OnlyInserts,
        },
        // An autocommit `COPY` looks like a transaction, and cannot run again after a conflict.
        mode: match scope.transaction.is_autocommit
            || CopyRow::find_parameter(execution).is_some()
            || matches!(kind, StatementKind::LockingClause { .. })
        {
            true => ConcurrencyControl::Hybrid,
            false => scope.transaction.mode,
        },
        can_wait: can_restart && !scope.context.waiter.has_abandoned_read_lock(),
        can_restart,
    };
    scope
        .context
        .get_locks()
        .lock_reads(scope.context.session, &statement)
}
