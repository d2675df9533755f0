//! `LOCK TABLE`. It delays writes and locking clauses, but no plain query. A transaction whose query it should have
//! waited for fails instead at its next write of the table.

use tenure_protocol::statement::Step;
use tenure_protocol::{IsolationLevel, SqlError, SqlState};
use tenure_runtime::coroutine::block_on;
use tenure_sql::{TableLocks, Translation, list_altered_names};
use tenure_transaction::{KeyRange, LockMode, LockRequest, TableMode, TreeId};

use super::attempts::AttemptFailure;
use super::scope::{RequestContext, TransactionScope};
use crate::connection::{Connection, Plan};
use crate::sqlite::{Handle, VIEW_AND_TRIGGER_TREE};
use crate::transaction::{PageChanges, Restart, compute_view_lock_id};

/// `had_snapshot` is true if an earlier statement has given the transaction its snapshot.
pub async fn lock_tables(
    scope: &mut TransactionScope<'_>,
    tables: &TableLocks,
    had_snapshot: bool,
) -> Result<(), AttemptFailure> {
    let context = scope.context;
    // No change of a table can reach such a transaction, as which `pg_dump` runs. A migration that waited for it
    // could stop all writers meanwhile.
    let has_fixed_snapshot = had_snapshot
        && scope.transaction.is_read_only
        && scope.transaction.isolation != IsolationLevel::ReadCommitted;
    if scope.transaction.is_autocommit {
        let message = "LOCK TABLE can only be used in transaction blocks";
        return Err(SqlError::new(SqlState::NO_ACTIVE_SQL_TRANSACTION, message).into());
    }
    if tables.mode == TableMode::AccessShare && has_fixed_snapshot {
        // A serializable snapshot advances only while its reads are unchanged.
        let find_trees = |connection: &mut Connection| {
            connection.synchronize_schema()?;
            let names = tables.names.iter();
            Ok(Vec::from_iter(names.map(|name| {
                (connection.handle.find_table_tree(name)).unwrap_or(VIEW_AND_TRIGGER_TREE)
            })))
        };
        if scope.transaction.is_serializable() {
            for tree in scope
                .get_connection()
                .run(&context.task, find_trees)
                .await?
            {
                scope.transaction.read_set.add_range(tree, KeyRange::all());
            }
        }
        return Ok(());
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

/// Takes `mode` on each of `tables`. Returns the first request that must wait.
pub fn try_lock_tables(
    context: &RequestContext<'_>,
    tables: impl IntoIterator<Item = TreeId>,
    mode: TableMode,
) -> Option<LockRequest> {
    (tables.into_iter())
        .map(|tree| LockRequest::for_table(tree, mode))
        .find(|request| !context.get_locks().try_acquire(context.session, request))
}

/// Iterates over the tables of the locking clauses of `plan`, which need a lock even if a clause finds no row.
pub fn iter_clause_tables(handle: &Handle, plan: &Plan) -> impl Iterator<Item = TreeId> {
    (plan
        .steps
        .iter()
        .map(|it| &it.translation)
        .chain([&plan.translation]))
    .flat_map(|it| it.locks.clauses.iter().flat_map(|clause| &clause.tables))
    .filter_map(|table| table.lock.and_then(|_| handle.find_table_tree(&table.name)))
}

/// Returns the tables that `steps` alter before their first commit.
pub fn list_altered_tables(handle: &Handle, steps: &[Step]) -> Vec<TreeId> {
    (steps
        .iter()
        .take_while(|step| !matches!(step, Step::Commit)))
    .filter_map(|step| match step {
        Step::Execute(it) => list_altered_names(str::from_utf8(&it.sql).ok()?, &it.settings),
        _ => None,
    })
    .filter_map(|names| {
        let table = names.iter().find_map(|name| handle.find_table_tree(name));
        table.or_else(|| names.first().map(|name| compute_view_lock_id(name)))
    })
    .collect()
}

/// Precedes a write of a transaction that is not exclusive yet. Locks those of `altered_tables` on which others hold
/// `ACCESS SHARE`, since a later wait for them would delay all writers. Returns the first request that must wait.
pub fn lock_shared_tables(
    context: &RequestContext<'_>,
    altered_tables: &[TreeId],
) -> Option<LockRequest> {
    let is_shared = |tree: &TreeId| {
        let table = context.get_locks().get_table();
        let request = LockRequest::for_table(*tree, TableMode::AccessExclusive);
        (table
            .list_conflicting_sessions(context.session, &request)
            .into_iter())
        .any(|it| table.holds_lock(it, &request.target, LockMode::Table(TableMode::AccessShare)))
    };
    let tables = altered_tables.iter().copied().filter(is_shared);
    try_lock_tables(context, tables, TableMode::AccessExclusive)
}

fn find_lock_id(handle: &Handle, relation_name: &str) -> TreeId {
    (handle.find_table_tree(relation_name)).unwrap_or_else(|| compute_view_lock_id(relation_name))
}

/// Locks the tables that `translation` empties. Returns the first request that must wait.
pub fn lock_truncated_tables(
    context: &RequestContext<'_>,
    handle: &Handle,
    translation: &Translation,
) -> Option<LockRequest> {
    let tables =
        (translation.iter_truncated_tables()).filter_map(|name| handle.find_table_tree(&name));
    try_lock_tables(context, tables, TableMode::AccessExclusive)
}

/// Follows a statement that has written pages and is no plain row change. Returns the first request that must wait.
/// Runs on a coroutine.
pub fn lock_changed_tables(
    context: &RequestContext<'_>,
    handle: &Handle,
    changes: &PageChanges,
    has_changed_schema: bool,
) -> Result<Option<LockRequest>, SqlError> {
    let (locks, mut requests) = (context.get_locks(), Vec::new());
    if has_changed_schema {
        let trees = changes.list_altered_trees(handle)?.into_iter();
        requests.extend(trees.map(|tree| LockRequest::for_table(tree, TableMode::AccessExclusive)));
    }
    if locks.has_other_writer(context.session) {
        let trees = changes.list_changed_trees(handle)?.into_iter();
        requests.extend(trees.map(|tree| LockRequest::for_table(tree, TableMode::Exclusive)));
    }
    Ok((requests.into_iter()).find(|request| !locks.try_acquire(context.session, request)))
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
) -> Result<(), AttemptFailure> {
    if tables.mode != TableMode::AccessShare {
        context.task.check_write_access()?;
    }
    context.suspend_if_frozen()?;
    for name in &tables.names {
        let request = LockRequest::for_table(find_lock_id(handle, name), tables.mode);
        if block_on(context.waiter.try_acquire(&context.task, &request))?? {
            continue;
        } else if tables.can_wait {
            return Err(AttemptFailure::Restart(Restart::Wait(request)));
        }
        let message = format!("could not obtain lock on relation \"{name}\"");
        return Err(SqlError::new(SqlState::LOCK_NOT_AVAILABLE, message).into());
    }
    Ok(())
}
