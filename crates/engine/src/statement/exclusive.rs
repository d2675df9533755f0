//! Gives a transaction the whole database, and then lets it write pages instead of a buffer.
//!
//! No other commit applies meanwhile. So a wait for another transaction's lock is then a deadlock, and the
//! transaction first lets the other writers finish. It overtakes one that waits for it, and for a schema
//! change also a long one. Their locks still protect their rows and tables.

use std::pin::pin;
use std::time::Duration;

use tenure_pages::{Snapshot, UndoPosition};
use tenure_protocol::{ConcurrencyControl, IsolationLevel, SqlError, SqlState};
use tenure_transaction::{LockMode, LockPosition, LockRequest, LockTarget, TableMode};
use tokio::time::timeout;

use super::scope::{RequestContext, TransactionScope};
use super::snapshots::advance_snapshot;
use crate::connection::Connection;
use crate::cursor::portal::finish_private_queries;
use crate::transaction::{PageChanges, PageWrites};

/// How long a schema change waits for the writers of all tables, before it waits only for those of its own.
pub const OVERTAKE_DELAY: Duration = Duration::from_millis(250);
/// How long other writers wait for an exclusive transaction that itself waits for a holder of `ACCESS SHARE`.
const MAX_WRITER_STALL: Duration = Duration::from_secs(1);
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub fn create_read_only_error() -> SqlError {
    SqlError::new(
        SqlState::READ_ONLY_SQL_TRANSACTION,
        "cannot write in a read-only transaction",
    )
}

pub fn check_writable(scope: &TransactionScope<'_>) -> Result<(), SqlError> {
    scope.context.task.check_write_access()?;
    if scope.transaction.is_read_only {
        return Err(create_read_only_error());
    }
    scope.context.suspend_if_frozen()
}

/// Waits for all transactions that write or lock rows, and keeps new ones from doing so.
pub async fn become_exclusive(
    scope: &mut TransactionScope<'_>,
    overtake_delay: Option<Duration>,
) -> Result<(), SqlError> {
    check_writable(scope)?;
    let (context, request) = (scope.context, LockRequest::for_database(true));
    if context.get_locks().try_acquire(context.session, &request) {
        return Ok(());
    }
    // Two statements that each kept the locks of an undone attempt would wait for each other.
    // A schema change keeps a table or row for which it has waited, or it could lose that for ever.
    let has_table_lock = (context
        .get_locks()
        .get_table()
        .iter_transaction_locks(context.session))
    .any(|(_, mode)| {
        matches!(
            mode,
            LockMode::Table(TableMode::Exclusive | TableMode::AccessExclusive)
        )
    });
    if !has_table_lock && !context.waiter.has_awaited_page_write_lock.get() {
        context.get_locks().release_statement_locks(context.session);
        context.task.environment.record_lock_loss();
    }
    scope.release_connection();
    acquire_database(context, overtake_delay).await
}

pub fn holds_advisory_lock(context: &RequestContext<'_>) -> bool {
    (context.get_locks().get_table())
        .iter_transaction_locks(context.session)
        .any(|(target, _)| matches!(target, LockTarget::Advisory(_)))
}

/// Precedes the wait of an undone statement for an advisory lock whose holder may go on to write. A
/// statement that has taken the database under [`ConcurrencyControl::Lock`] releases it.
pub fn release_database_before_wait(scope: &TransactionScope<'_>) {
    let (context, transaction) = (scope.context, &*scope.transaction);
    let (locks, session) = (context.get_locks(), context.session);
    if transaction.mode == ConcurrencyControl::Lock
        && transaction.page_writes.is_none()
        // Releasing an earlier advisory lock would invert the order of the two.
        && locks.try_release_statement_database(session)
    {
        discard_overtaken_values(context);
    }
}

/// Makes the statement's next attempt take new sequence values, if others have taken later ones by then.
pub fn discard_overtaken_values(context: &RequestContext<'_>) {
    let environment = &context.task.environment;
    (environment.sequences.borrow_mut().iter_mut()).for_each(|it| it.has_value_under_lock = true);
    environment.record_lock_loss();
}

/// Takes the exclusive lock. After `overtake_delay`, it no longer waits for the transactions that were open.
pub async fn acquire_database(
    context: &RequestContext<'_>,
    overtake_delay: Option<Duration>,
) -> Result<(), SqlError> {
    let request = LockRequest::for_database(true);
    let mut acquisition = pin!(context.waiter.acquire(&context.task, &request));
    if let Some(delay) = overtake_delay {
        match timeout(delay, &mut acquisition).await {
            Ok(result) => return result,
            Err(_) => context.get_locks().bypass_lock_holders(context.session),
        }
    }
    acquisition.await
}

/// Returns whether all writers would wait with the transaction for `request`, whose holder may have no idle timeout.
pub fn may_stall_writers(scope: &TransactionScope<'_>, request: &LockRequest) -> bool {
    request.mode == LockMode::Table(TableMode::AccessExclusive)
        && scope.transaction.mode != ConcurrencyControl::Lock
        && (scope.context.get_locks()).holds_database_lock(scope.context.session, true)
}

/// Waits before a restart, but fails once a session that only holds `ACCESS SHARE` has delayed other writers for
/// [`MAX_WRITER_STALL`]. The transaction's private pages cannot move past another commit.
pub async fn wait_until_writers_stall(
    context: &RequestContext<'_>,
    request: &LockRequest,
) -> Result<(), SqlError> {
    let locks = context.get_locks();
    let are_writers_stalled = || {
        let table = locks.get_table();
        (table.iter_waiters()).any(|(_, target, _)| *target == LockTarget::Database)
            && (table.list_blocking_sessions(context.session).into_iter())
                .any(|session| !locks.holds_database_lock(session, false))
    };
    let (mut wait, mut stall_time) = (
        pin!(context.waiter.wait_before_restart(&context.task, request)),
        Duration::ZERO,
    );
    while stall_time <= MAX_WRITER_STALL {
        if let Ok(result) = timeout(STALL_CHECK_INTERVAL, &mut wait).await {
            return result;
        }
        stall_time = match are_writers_stalled() {
            true => stall_time + STALL_CHECK_INTERVAL,
            false => Duration::ZERO,
        };
    }
    context.task.progress.is_waiting_for_lock.set(false);
    let message = "could not obtain a table lock: a holder of ACCESS SHARE delays this transaction, and with it all other writers";
    Err(
        SqlError::new(SqlState::LOCK_NOT_AVAILABLE, message).with_hint(
            "Retry the transaction, and start it with LOCK TABLE on the tables that it alters.",
        ),
    )
}

/// Moves the transaction to the head, and applies its buffer to private pages there.
pub async fn start_page_writes(
    scope: &mut TransactionScope<'_>,
    is_oversized: bool,
) -> Result<(), SqlError> {
    check_writable(scope)?;
    finish_private_queries(scope).await?;
    become_exclusive(scope, (!is_oversized).then_some(OVERTAKE_DELAY)).await?;
    let (context, task) = (scope.context, &scope.context.task);
    let mark_guard = context.acquire_mark_lock().await?;
    let write_guard = context.waiter.acquire_write_lock(task).await?;
    write_guard.allow_bypass();
    context.get_sequences().mark_pages.clear();
    drop(mark_guard);
    let original_lsn = (scope
        .transaction
        .snapshot
        .as_ref()
        .map(|it| it.get_version().lsn))
    .filter(|lsn| {
        scope.transaction.isolation == IsolationLevel::RepeatableRead
            && !scope.transaction.is_autocommit
            && *lsn < context.shared.store.get_head().content_lsn
    });
    advance_snapshot(scope)?;
    let snapshot = Snapshot::open_at_head(&context.shared.store);
    let changes = Vec::from_iter(scope.transaction.buffer.iter_changes());
    let connection = scope.open_connection(&snapshot).await?;
    connection.view.open_transaction_snapshot(&snapshot, true);
    let apply_buffer = |connection: &mut Connection| {
        connection.synchronize_schema()?;
        let page_changes = PageChanges::start(&connection.handle)?;
        if !changes.is_empty() {
            connection.begin_statement()?;
            connection.handle.apply_changes(&changes)?;
            connection.flush_statement()?;
        }
        Ok(page_changes)
    };
    let result = connection.run(task, apply_buffer).await;
    task.postpone_commit();
    let end_result = connection.end_statement(result.is_err()).inspect_err(|_| {
        scope.forbid_recovery();
        task.progress.has_irreversible_effect.set(true);
    });
    let mut changes = result?;
    changes.original_lsn = original_lsn;
    // A freeze was allowed for the transaction as it was before.
    end_result.and_then(|()| task.check_interrupt())?;
    scope.transaction.snapshot = Some(snapshot);
    scope.transaction.page_writes = Some(PageWrites {
        changes,
        _write_guard: write_guard,
    });
    Ok(())
}

/// Undoes [`start_page_writes`], before which the locks were at `lock_position`. No statement has written since.
pub fn end_page_writes(scope: &mut TransactionScope<'_>, lock_position: LockPosition) {
    scope.transaction.page_writes = None;
    // The buffer still has the writes that were applied to the private pages.
    scope.get_snapshot().roll_back_to(UndoPosition::default());
    release_locks_after(scope, lock_position);
    scope.context.task.environment.record_lock_loss();
}

/// Releases the locks after `position`. Under
/// [`ConcurrencyControl::Lock`] it keeps the database, so that it cannot meet a conflict.
pub fn release_locks_after(scope: &TransactionScope<'_>, position: LockPosition) {
    let (locks, session) = (scope.context.get_locks(), scope.context.session);
    match scope.transaction.mode == ConcurrencyControl::Lock && !locks.has_other_writer(session) {
        true => locks.release_after(session, position),
        false => locks.release_all_after(session, position),
    }
}
