//! Savepoints: positions in a transaction's buffer, locks, deferred checks and private pages.

use tenure_protocol::{ConcurrencyControl, SqlError, SqlState};
use tenure_sql::truncate_savepoint_name;
use tenure_transaction::{KeyRange, LockMode, LockPosition, LockTarget, Read, RowWrite};

use crate::connection::Connection;
use crate::cursor::declaration::close_later_declarations;
use crate::cursor::portal::close_queries;
use crate::statement::exclusive::release_locks_after;
use crate::statement::read_locks::can_lock_reads;
use crate::statement::scope::TransactionScope;
use crate::transaction::{Checkpoint, RowOrigin, Savepoint};

pub fn create_savepoint(scope: &mut TransactionScope<'_>, name: &str) -> Result<(), SqlError> {
    let (context, index) = (scope.context, scope.transaction.savepoints.len());
    let max_count = context.shared.config.limits.max_savepoint_count;
    if index >= max_count {
        let message = format!("a transaction may have at most {max_count} savepoints");
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    update_connection(scope, |it| it.create_savepoint(index))?;
    let checkpoint = Checkpoint::new(scope);
    let transaction = &mut *scope.transaction;
    let private_snapshot = transaction
        .page_writes
        .as_ref()
        .and(transaction.snapshot.as_ref());
    transaction.savepoints.push(Savepoint {
        name: name.to_owned(),
        checkpoint,
        lock_position: context.get_locks().get_position(context.session),
        page_position: private_snapshot.map(|snapshot| snapshot.create_savepoint()),
        check_read_count: transaction.check_reads.len(),
        has_later_write: false,
    });
    Ok(())
}

/// The last release's gateway truncates no name, and can exchange a session with one that does.
pub fn find_savepoint(scope: &TransactionScope<'_>, name: &str) -> Result<usize, SqlError> {
    let has_name =
        |it: &Savepoint| truncate_savepoint_name(&it.name) == truncate_savepoint_name(name);
    scope
        .transaction
        .savepoints
        .iter()
        .rposition(has_name)
        .ok_or_else(|| {
            let message = format!("savepoint \"{name}\" does not exist");
            SqlError::new(SqlState::INVALID_SAVEPOINT_SPECIFICATION, message)
        })
}

/// Releases the savepoint at `index` and all later ones.
pub fn release_savepoint(scope: &mut TransactionScope<'_>, index: usize) -> Result<(), SqlError> {
    let savepoints = &mut scope.transaction.savepoints;
    if index >= savepoints.len() {
        return Ok(());
    }
    let has_later_write = savepoints.drain(index..).any(|it| it.has_later_write);
    match (savepoints.last_mut(), &scope.transaction.snapshot) {
        (Some(previous), _) => previous.has_later_write |= has_later_write,
        (None, Some(snapshot)) => snapshot.release_savepoints(),
        (None, None) => {}
    }
    if index == 0 {
        scope.transaction.check_reads = Vec::new();
    }
    for portal in &mut scope.transaction.portals {
        (portal.tables.iter()).for_each(|it| it.savepoint_count.update(|count| count.min(index)));
        if matches!(portal.origin, RowOrigin::AfterSavepoint(last) if last >= index) {
            portal.origin =
                (index.checked_sub(1)).map_or(RowOrigin::Permanent, RowOrigin::AfterSavepoint);
        }
    }
    update_connection(scope, |it| it.release_savepoint(index))
}

/// Undoes the writes and releases the locks that followed the savepoint at `index`, which stays.
pub fn roll_back_to_savepoint(
    scope: &mut TransactionScope<'_>,
    index: usize,
) -> Result<(), SqlError> {
    close_later_declarations(scope, index);
    release_savepoint(scope, index + 1)?;
    let has_later_write = std::mem::take(&mut scope.transaction.savepoints[index].has_later_write);
    let savepoint = scope.transaction.savepoints[index].clone();
    let ends_page_writes =
        savepoint.page_position.is_none() && scope.transaction.page_writes.is_some();
    if has_later_write || ends_page_writes {
        // These started after the savepoint, so PostgreSQL closes them too.
        close_queries(scope, |it| {
            it.definition.is_private
                || it.definition.buffer_length > savepoint.checkpoint.buffer_length
        });
        update_connection(scope, |it| it.roll_back_to_savepoint(index))?;
    }
    savepoint.checkpoint.roll_back(scope);
    let transaction = &mut *scope.transaction;
    for portal in &mut transaction.portals {
        (portal.locks.iter_mut()).for_each(|it| it.may_be_released = true);
        if portal.origin == RowOrigin::AfterSavepoint(index) {
            portal.origin = RowOrigin::Undone;
        }
    }
    if let Some(snapshot) = transaction
        .page_writes
        .as_ref()
        .and(transaction.snapshot.as_ref())
    {
        snapshot.roll_back_to(savepoint.page_position.unwrap_or_default());
        transaction.page_writes.take_if(|_| ends_page_writes);
    }
    let mut reads = Vec::new();
    if must_lock_reads(scope) {
        // No key of a lock names the search for a parent's children.
        let check_reads = scope.transaction.check_reads.iter();
        reads.extend(check_reads.skip(savepoint.check_read_count).cloned());
    }
    if scope.transaction.is_serializable() {
        record_undone_inserts(scope, savepoint.lock_position);
        scope
            .transaction
            .validate_check_reads(savepoint.check_read_count);
    }
    let (locks, session) = (scope.context.get_locks(), scope.context.session);
    let was_exclusive = locks.holds_database_lock(session, true);
    reads.extend(list_protected_reads(scope, savepoint.lock_position));
    release_locks_after(scope, savepoint.lock_position);
    // The exclusive lock has protected every read.
    if was_exclusive && must_lock_reads(scope) && scope.context.has_started_locking() {
        reads = scope.transaction.read_set.iter().cloned().collect();
    }
    // The transaction still writes, so a change of these reads would certainly fail its commit.
    if !reads.is_empty() && scope.context.has_started_locking() {
        locks.restore_read_locks(session, &reads);
        scope.transaction.savepoints[index].lock_position = locks.get_position(session);
    }
    Ok(())
}

fn must_lock_reads(scope: &TransactionScope<'_>) -> bool {
    scope.transaction.mode == ConcurrencyControl::Hybrid && can_lock_reads(scope)
}

/// Returns the reads that the locks after `position` protect, and that must stay locked: all under `hybrid`,
/// and those of updated or deleted rows under `optimistic`. Such a read covers columns that no result has shown.
fn list_protected_reads(scope: &TransactionScope<'_>, position: LockPosition) -> Vec<Read> {
    if !can_lock_reads(scope) {
        return Vec::new();
    }
    let locks_all_reads = must_lock_reads(scope);
    let (table, session) = (scope.context.get_locks().get_table(), scope.context.session);
    let key_reads = table
        .iter_locks_after(session, position)
        .filter_map(|lock| {
            let (&LockTarget::Key(tree, ref key), mode) = lock else {
                return None;
            };
            // An empty record passes every filter.
            let delete = RowWrite {
                tree,
                key: key.clone(),
                old_record: Some(Default::default()),
                new_record: None,
                removal: None,
            };
            let is_protected = match locks_all_reads {
                true => mode.conflicts_with(LockMode::Write),
                false => matches!(mode, LockMode::Write | LockMode::Delete),
            };
            (is_protected && scope.transaction.read_set.is_affected_by(&delete))
                .then(|| Read::new(tree, KeyRange::with_prefix(key)))
        });
    (table
        .iter_read_locks_after(session, position)
        .filter(|read| locks_all_reads || is_read_of_row(read))
        .cloned()
        .chain(key_reads))
    .collect()
}

/// Returns whether `read` is of the form that a rollback to a later savepoint has left for an undone write.
fn is_read_of_row(read: &Read) -> bool {
    (read.range.get_prefix())
        .is_some_and(|key| *read == Read::new(read.tree, KeyRange::with_prefix(key)))
}

/// After a failure, it is unknown which savepoints SQLite has.
fn update_connection(
    scope: &mut TransactionScope<'_>,
    update: impl FnOnce(&mut Connection) -> Result<(), SqlError>,
) -> Result<(), SqlError> {
    (scope.connection.as_deref_mut().map_or(Ok(()), update))
        .inspect_err(|_| scope.forbid_recovery())
}

/// Each insert after `position` has shown that its keys were absent, which only its locks kept true.
fn record_undone_inserts(scope: &mut TransactionScope<'_>, position: LockPosition) {
    let table = scope.context.get_locks().get_table();
    for lock in table.iter_locks_after(scope.context.session, position) {
        if let (LockTarget::Key(tree, key), LockMode::Insert) = lock {
            scope
                .transaction
                .read_set
                .add_range(*tree, KeyRange::with_prefix(key));
        }
    }
}
