//! Chooses the snapshot of each statement, by its transaction's isolation level.
//!
//! `READ COMMITTED` and autocommit statements take the head. `REPEATABLE READ` keeps its first snapshot.
//! `SERIALIZABLE` moves to the head while nothing that it has read has changed, which no client can tell
//! from having started there. A transaction with reads always has a snapshot, from which they are validated.

use std::rc::Rc;

use tenure_pages::{Snapshot, Version};
use tenure_protocol::{Lsn, SqlError, SqlState};
use tenure_transaction::{Read, ReadSet};

use super::scope::TransactionScope;
use crate::transaction::{create_conflict_error, create_update_conflict_error};

/// Returns whether every read of the transaction would have the same result at the head.
pub fn are_reads_current(scope: &TransactionScope<'_>) -> bool {
    let (transaction, head) = (&*scope.transaction, scope.context.shared.store.get_head());
    let Some(lsn) = transaction.snapshot.as_ref().map(|it| it.get_version().lsn) else {
        return transaction.has_snapshot_for_reads();
    };
    let commits = scope.context.get_locks().commits.borrow();
    head.content_lsn <= lsn
        || !commits.has_changed(&transaction.read_set, lsn)
        || list_unprotected_reads(scope, lsn).is_some_and(|it| !commits.has_changed(&it, lsn))
}

/// Omits the reads of the keys that the transaction has written. Their locks have kept those unchanged since its
/// snapshot at `lsn`, although the commit index may have forgotten that. Returns `None` if that would not help.
#[cold]
fn list_unprotected_reads(scope: &TransactionScope<'_>, lsn: Lsn) -> Option<ReadSet> {
    let (context, transaction) = (scope.context, &*scope.transaction);
    let (commits, table) = (
        context.get_locks().commits.borrow(),
        context.get_locks().get_table(),
    );
    // Otherwise a write may have followed a newer snapshot.
    let has_one_snapshot = transaction.is_serializable()
        && transaction.original_snapshot.is_none()
        && transaction.key_reuse_index.is_none()
        && transaction.skipping_scans.is_none();
    if !has_one_snapshot
        || context.shared.store.get_head().schema_lsn > lsn
        || !(transaction.read_set.iter()).any(|read| commits.has_tree_changed(read.tree, lsn))
    {
        return None;
    }
    let is_protected = |read: &Read| {
        let writes = transaction.buffer.view_tree(read.tree, usize::MAX);
        (read.range.get_prefix()).is_some_and(|key| writes.has_prefix(key))
            && table.has_locked_key(context.session, read)
    };
    let mut reads = ReadSet::default();
    (transaction
        .read_set
        .iter()
        .filter(|read| !is_protected(read)))
    .for_each(|read| reads.add_read(read.clone()));
    Some(reads)
}

/// Moves the transaction to the head, unless that would change the result of an earlier statement.
pub fn try_advance_snapshot(scope: &mut TransactionScope<'_>) -> bool {
    if scope.transaction.page_writes.is_some() {
        return true;
    }
    let can_advance = scope.transaction.has_statement_snapshots() || are_reads_current(scope);
    let head_lsn = scope.context.shared.store.get_head().lsn;
    if can_advance
        && (scope.transaction.snapshot.as_ref()).is_some_and(|it| it.get_version().lsn < head_lsn)
    {
        scope.move_to_head();
    }
    can_advance
}

/// Gives the transaction `version`, unless that could change the result of an earlier statement. `version` is that of
/// `head` or of the transaction's own snapshot, as of an earlier time in the step.
pub fn try_adopt_snapshot(
    scope: &mut TransactionScope<'_>,
    version: Version,
    head: &Rc<Snapshot>,
) -> bool {
    let (context, transaction) = (scope.context, &*scope.transaction);
    match transaction.snapshot.as_ref().map(|it| it.get_version().lsn) {
        Some(lsn) if lsn == version.lsn => return true,
        Some(lsn) if lsn > version.lsn || !transaction.is_serializable() => return false,
        _ if version.lsn != head.get_version().lsn || !are_reads_current(scope) => return false,
        _ => {}
    }
    // A snapshot that outlasts the step can get private pages.
    scope.transaction.snapshot = Some(match transaction.has_statement_snapshots() {
        true => head.clone(),
        false => Snapshot::open(&context.shared.store, version),
    });
    (context.task.progress).set_serializable_lsn(scope.transaction.get_serializable_lsn());
    true
}

/// Like [`try_advance_snapshot`], for a transaction that cannot go on otherwise.
pub fn advance_snapshot(scope: &mut TransactionScope<'_>) -> Result<(), SqlError> {
    match try_advance_snapshot(scope) {
        true => Ok(()),
        false => Err(abort_for_conflict(scope)),
    }
}

/// Returns the error that ends a transaction whose reads have changed.
pub fn abort_for_conflict(scope: &mut TransactionScope<'_>) -> SqlError {
    let snapshot_lsn = scope.get_snapshot().get_version().lsn;
    (scope.context.get_locks()).learn_from_conflict(scope.context.session, snapshot_lsn);
    scope.forbid_recovery();
    let has_missed_commit = scope.has_missed_commit();
    if has_missed_commit {
        (scope.context.get_locks().scan_locks.borrow_mut()).record_failure(scope.context.session);
    }
    if scope
        .context
        .get_locks()
        .get_table()
        .was_deadlocked(scope.context.session)
    {
        let message = "could not serialize access after a deadlock with another transaction";
        return SqlError::new(SqlState::SERIALIZATION_FAILURE, message)
            .with_hint("Retry the transaction. Access rows in one order to avoid deadlocks.");
    }
    if has_missed_commit {
        let message = "could not serialize access: another transaction added a row that SKIP LOCKED has missed";
        return SqlError::new(SqlState::SERIALIZATION_FAILURE, message)
            .with_hint("Retry the transaction.");
    }
    create_conflict_error()
}

/// Precedes each attempt of a statement.
pub fn choose_snapshot(scope: &mut TransactionScope<'_>) -> Result<(), SqlError> {
    let transaction = &*scope.transaction;
    if let Some(original) = &transaction.original_snapshot
        && original.get_version().schema_lsn != scope.context.shared.store.get_head().schema_lsn
    {
        return Err(create_update_conflict_error());
    } else if transaction.has_statement_snapshots() {
        try_advance_snapshot(scope);
    } else if transaction.is_serializable() && !transaction.buffer.is_empty() {
        // It could not commit otherwise.
        advance_snapshot(scope)?;
    } else if transaction.read_set.is_empty() || scope.context.has_started_locking() {
        try_advance_reader(scope);
    }
    Ok(())
}

/// Advances a serializable transaction only if that cannot make it fail. A portal that reads an older
/// snapshot than its transaction's can, as can a read of a commit that `SKIP LOCKED` has missed.
pub fn try_advance_reader(scope: &mut TransactionScope<'_>) -> bool {
    scope.transaction.is_serializable()
        && !scope.transaction.has_unfinished_query()
        && !scope.has_missed_commit()
        && try_advance_snapshot(scope)
}

/// Follows an attempt that has locked a key which changed after its snapshot.
pub fn refresh_stale_snapshot(scope: &mut TransactionScope<'_>) -> Result<(), SqlError> {
    if scope.transaction.has_statement_snapshots() || scope.transaction.is_serializable() {
        return advance_snapshot(scope);
    }
    Err(create_update_conflict_error())
}

/// Returns whether a transaction without changes has results that no single LSN of the serial order gives.
pub fn has_inconsistent_reads(scope: &TransactionScope<'_>) -> bool {
    let (transaction, commits) = (
        &*scope.transaction,
        scope.context.get_locks().commits.borrow(),
    );
    let (reads, Some(snapshot_lsn)) = (&transaction.read_set, transaction.get_serializable_lsn())
    else {
        return false;
    };
    let serial_lsn = (transaction.find_serial_lsn(&commits)).filter(|lsn| *lsn < snapshot_lsn);
    let lsn = serial_lsn.unwrap_or(snapshot_lsn);
    serial_lsn.is_some_and(|lsn| commits.has_changed(reads, lsn))
        || (commits.iter_commits_reordered_before(lsn))
            .any(|writes| writes.iter().any(|write| reads.is_affected_by(write)))
        || (transaction.get_skipping_scans())
            .is_some_and(|scans| scans.has_missed_earlier_commit(&commits, lsn))
}
