//! `LOCK TABLE`. It delays writes and locking clauses, but no plain query. A transaction whose query it should have
//! waited for fails instead at its next write of the table.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql::TableLocks;
use tenure_transaction::{LockRequest, TableMode, TreeId};

use super::attempts::Stop;
use super::scope::RequestContext;
use super::scope::TransactionScope;
use crate::connection::{Connection, Plan};
use crate::coroutine::block_on;
use crate::sqlite::Handle;
use crate::transaction::{PageChanges, Restart};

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

/// Locks the tables of the locking clauses of `plan`, which may find no row. Returns the first request that must wait.
pub fn lock_clause_tables(
    context: &RequestContext<'_>,
    handle: &Handle,
    plan: &Plan,
) -> Option<LockRequest> {
    (plan
        .steps
        .iter()
        .map(|it| &it.translation)
        .chain([&plan.translation]))
    .flat_map(|it| it.locks.clauses.iter().flat_map(|clause| &clause.tables))
    .filter_map(|table| table.lock.and_then(|_| handle.find_table_tree(&table.name)))
    .map(|tree| LockRequest::for_table(tree, TableMode::RowShare))
    .find(|request| !context.get_locks().try_acquire(context.session, request))
}

/// Returns the trees whose pages the transaction has written under what is `ACCESS EXCLUSIVE` in PostgreSQL. Runs on a
/// coroutine.
pub fn list_rewritten_trees(
    context: &RequestContext<'_>,
    handle: &Handle,
    changes: &PageChanges,
) -> Result<Vec<TreeId>, SqlError> {
    let redefined_trees = changes.list_redefined_trees(handle)?;
    let is_exclusive = |tree: &TreeId| {
        let LockRequest { target, mode, .. } =
            LockRequest::for_table(*tree, TableMode::AccessExclusive);
        redefined_trees.contains(tree)
            || (context.get_locks().get_table()).holds_lock(context.session, &target, mode)
    };
    Ok(changes
        .written_trees
        .iter()
        .copied()
        .filter(is_exclusive)
        .collect())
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
