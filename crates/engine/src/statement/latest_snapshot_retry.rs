//! Runs a `REPEATABLE READ` statement at the head, because constraints must see every commit.
//!
//! A statement that meets a key which has changed since its transaction's snapshot runs again at the head.
//! Its result counts if the rows that it writes, and all its reads except those of constraints, are the same
//! at both snapshots. The transaction then returns to its own.
//!
//! If the statement has inserted a key that a later commit had freed, that snapshot and the buffer have two
//! rows with one key. PostgreSQL shows both, which a B-tree cannot. So all later statements run in this way.

use tenure_protocol::{Lsn, SqlError, SqlState};
use tenure_transaction::ReadSet;

use super::scope::TransactionScope;
use crate::transaction::{AccessOutcome, create_update_conflict_error};

/// Makes the next attempts take the head, until [`restore_original_snapshot`].
pub fn start_head_attempts(scope: &mut TransactionScope<'_>) {
    // A statement can run a command of its own.
    if scope.transaction.original_snapshot.is_none() {
        scope.transaction.original_snapshot = scope.transaction.snapshot.take();
    }
}

/// Precedes the first attempt of a statement.
pub fn start_at_head_after_key_reuse(scope: &mut TransactionScope<'_>) {
    if scope.transaction.key_reuse_index.is_some() && scope.transaction.page_writes.is_none() {
        start_head_attempts(scope);
    }
}

pub fn restore_original_snapshot(scope: &mut TransactionScope<'_>) {
    if let Some(snapshot) = scope.transaction.original_snapshot.take() {
        scope.transaction.snapshot = Some(snapshot);
    }
}

/// Fails if the outcome of an attempt at the head could differ from PostgreSQL's. `error` has ended that
/// attempt, which followed a restart with `is_constraint_check`.
pub fn validate_head_attempt(
    scope: &TransactionScope<'_>,
    outcome: &AccessOutcome,
    error: Option<&SqlError>,
    is_constraint_check: bool,
) -> Result<(), SqlError> {
    let Some(original_lsn) = scope.transaction.get_original_lsn() else {
        return Ok(());
    };
    match error.map(|error| error.state) {
        Some(SqlState::QUERY_CANCELED) => Ok(()),
        Some(SqlState::UNIQUE_VIOLATION | SqlState::FOREIGN_KEY_VIOLATION)
            if is_constraint_check =>
        {
            Ok(())
        }
        None if outcome.has_found_newer_row => Err(create_update_conflict_error()),
        // A deferred check would run at the original snapshot, which lacks that child.
        _ if outcome.has_newer_child && !scope.transaction.deferred_checks.is_empty() => {
            Err(create_update_conflict_error())
        }
        _ => validate_newer_reads(scope, &outcome.reads, original_lsn),
    }
}

/// Fails unless `reads` have the same result at `original_lsn` as at the newer snapshot that they used.
pub fn validate_newer_reads(
    scope: &TransactionScope<'_>,
    reads: &ReadSet,
    original_lsn: Lsn,
) -> Result<(), SqlError> {
    if !(scope.context.get_locks().commits.borrow()).has_changed(reads, original_lsn) {
        return Ok(());
    }
    let mut error = create_update_conflict_error();
    if scope.transaction.key_reuse_index.is_some() {
        error.message =
            "could not serialize access after reusing a key that a concurrent transaction freed"
                .into();
    }
    Err(error)
}
