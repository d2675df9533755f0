//! `LOCK TABLE`. It delays writes and locking clauses, but no plain query.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql::TableLocks;
use tenure_transaction::{LockRequest, TableMode};

use super::attempts::Stop;
use super::scope::RequestContext;
use super::scope::TransactionScope;
use crate::connection::Connection;
use crate::coroutine::block_on;
use crate::sqlite::Handle;
use crate::transaction::Restart;

pub async fn lock_tables(
    scope: &mut TransactionScope<'_>,
    tables: &TableLocks,
) -> Result<(), Stop> {
    let context = scope.context;
    if scope.transaction.is_autocommit {
        let message = "LOCK TABLE can only be used in transaction blocks";
        return Err(SqlError::new(SqlState::NO_ACTIVE_SQL_TRANSACTION, message).into());
    }
    let acquire_locks = |connection: &mut Connection| {
        connection.synchronize_schema()?;
        Ok(acquire_table_locks(context, &connection.handle, tables))
    };
    scope
        .get_connection()
        .run(&context.task, acquire_locks)
        .await?
}

/// Runs on a coroutine.
pub fn acquire_table_locks(
    context: &RequestContext<'_>,
    handle: &Handle,
    tables: &TableLocks,
) -> Result<(), Stop> {
    if tables.mode != TableMode::AccessShare {
        context.task.check_write_access()?;
    }
    context.suspend_if_frozen()?;
    for (name, tree) in tables
        .names
        .iter()
        .filter_map(|name| Some((name, handle.find_table_tree(name)?)))
    {
        let request = LockRequest::for_table(tree, tables.mode);
        if block_on(context.waiter.try_acquire(&context.task, &request))?? {
            continue;
        } else if tables.can_wait {
            return Err(Stop::Restart(Restart::Wait(request)));
        }
        let message = format!("could not obtain lock on relation \"{name}\"");
        return Err(SqlError::new(SqlState::LOCK_NOT_AVAILABLE, message).into());
    }
    Ok(())
}
