//! Gives a transaction the whole database, and then lets it write pages instead of a buffer.

use tenure_protocol::{SqlError, SqlState};
use tenure_transaction::LockRequest;

use super::portal::finish_private_queries;
use super::scope::TransactionScope;
use super::snapshots::advance_snapshot;
use crate::connection::Connection;
use crate::pages::Snapshot;
use crate::transaction::{PageChanges, PageWrites};

pub fn check_writable(scope: &TransactionScope<'_>) -> Result<(), SqlError> {
    if scope.transaction.is_read_only {
        let message = "cannot write in a read-only transaction";
        return Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message));
    }
    scope.context.suspend_if_frozen()
}

/// Waits for all transactions that write or lock rows, and keeps new ones from doing so.
pub async fn become_exclusive(scope: &mut TransactionScope<'_>) -> Result<(), SqlError> {
    check_writable(scope)?;
    let (context, request) = (scope.context, LockRequest::for_database(true));
    if context.get_locks().try_acquire(context.session, &request) {
        return Ok(());
    }
    // Two statements that each kept the locks of an undone attempt would wait for each other.
    context.get_locks().release_statement_locks(context.session);
    scope.release_connection();
    context.waiter.acquire(&context.task, &request).await
}

/// Moves the transaction to the head, and applies its buffer to private pages there.
pub async fn start_page_writes(scope: &mut TransactionScope<'_>) -> Result<(), SqlError> {
    check_writable(scope)?;
    finish_private_queries(scope).await?;
    become_exclusive(scope).await?;
    let (context, task) = (scope.context, &scope.context.task);
    let mark_guard = context.acquire_mark_lock().await?;
    let write_guard = context.waiter.acquire_write_lock(task).await?;
    write_guard.allow_bypass();
    context.get_sequences().mark_pages.clear();
    drop(mark_guard);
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
    let end_result = connection
        .end_statement(result.is_err())
        .inspect_err(|_| scope.forbid_recovery());
    let changes = result?;
    // A freeze was allowed for the transaction as it was before.
    end_result.and_then(|()| task.check_interrupt())?;
    scope.transaction.snapshot = Some(snapshot);
    scope.transaction.page_writes = Some(PageWrites {
        changes,
        _write_guard: write_guard,
    });
    Ok(())
}
