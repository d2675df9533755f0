//! The last stage of an attempt: decides whether its outcome counts, and adds it to the transaction.
//!
//! It neither waits nor uses a connection. No output of a statement leaves before it has succeeded.

use tenure_pages::PageMiss;
use tenure_protocol::statement::Execution;
use tenure_protocol::{SqlError, SqlState};
use tenure_runtime::task::is_stop_error;

use super::attempts::{AttemptFailure, Attempts};
use super::latest_snapshot_retry::validate_head_attempt;
use super::observation::observe_statement;
use super::read_locks::lock_attempt_reads;
use super::scope::TransactionScope;
use super::snapshots::{abort_for_conflict, has_inconsistent_reads};
use crate::connection::PlanDescriptor;
use crate::transaction::{AccessOptions, AccessOutcome, Portal};

/// A statement that has a plan, unlike a command of the engine's own.
#[derive(Clone, Copy)]
pub struct PlannedStatement<'a> {
    pub descriptor: &'a PlanDescriptor,
    pub execution: &'a Execution,
}

/// What one run of a statement has produced.
pub struct AttemptOutcome<T> {
    pub result: Result<T, SqlError>,
    pub options: AccessOptions,
    pub access: AccessOutcome,
    /// The page for whose lack `result` is an error.
    pub miss: Option<PageMiss>,
}

/// After a failure, [`Attempts::undo_attempt`] must follow.
pub fn apply_outcome<T>(
    scope: &mut TransactionScope<'_>,
    attempts: &Attempts,
    statement: Option<PlannedStatement<'_>>,
    outcome: AttemptOutcome<T>,
) -> Result<T, AttemptFailure> {
    let AttemptOutcome {
        result,
        options,
        mut access,
        miss,
    } = outcome;
    let (context, is_autocommit) = (scope.context, scope.transaction.is_autocommit);
    validate_head_attempt(
        scope,
        &access,
        result.as_ref().err(),
        attempts.is_constraint_check,
    )?;
    if let Some(restart) = access.restart.take() {
        return Err(restart.into());
    } else if let Some(miss) = miss {
        return Err(AttemptFailure::Miss(miss));
    }
    let is_shown = shows_data(scope, &result);
    // An autocommit statement usually commits before any other request runs.
    if let Some(PlannedStatement {
        descriptor,
        execution,
    }) = statement
        && is_shown
        && context.task.control.get_interrupt().is_none()
        && (!is_autocommit || attempts.conflict_count > 0)
        && let Some(restart) = lock_attempt_reads(scope, execution, descriptor.kind, &access.reads)
    {
        return Err(restart.into());
    }
    if access.has_reused_key {
        (scope.transaction.key_reuse_index).get_or_insert(attempts.checkpoint.buffer_length);
    }
    let mut has_claimed_row = false;
    if let Some(PlannedStatement {
        descriptor,
        execution,
    }) = statement
    {
        if let Some(row) = &access.skipping_scans.first_claimed_row
            && !is_autocommit
            && scope.transaction.is_serializable()
        {
            let scan_locks = &mut context.get_locks().scan_locks.borrow_mut();
            scan_locks.record_claim(context.session, &execution.sql, row);
            has_claimed_row = true;
        }
        observe_statement(scope, descriptor.dependency, &options, &access);
    }
    record_outcome(scope, access, &result);
    // It fails before its client runs a job that it could not commit.
    if has_claimed_row
        && result.is_ok()
        && scope.has_missed_commit()
        && has_inconsistent_reads(scope)
    {
        return Err(abort_for_conflict(scope).into());
    }
    Ok(result?)
}

/// Even an error shows data, unless it is an interrupt, a restart or that of a lock.
fn shows_data<T>(scope: &TransactionScope<'_>, result: &Result<T, SqlError>) -> bool {
    result.as_ref().err().is_none_or(|error| {
        let is_lock_error = [SqlState::LOCK_NOT_AVAILABLE, SqlState::DEADLOCK_DETECTED]
            .contains(&error.state)
            && !error.has_explicit_program_origin();
        !is_stop_error(error) && !is_lock_error && scope.context.task.check_interrupt().is_ok()
    })
}

/// Keeps what the last attempt of a statement has read and written.
fn record_outcome<T>(
    scope: &mut TransactionScope<'_>,
    mut outcome: AccessOutcome,
    result: &Result<T, SqlError>,
) {
    if shows_data(scope, result) {
        scope.record_skipping_scans(&mut outcome, None);
        scope.transaction.read_set.append(outcome.reads);
        scope.transaction.read_tables.append(outcome.read_tables);
        if let Some(state) = &mut scope.transaction.skipping_scans {
            state.scans.add_check_reads(&outcome.check_reads);
        }
        if !scope.transaction.savepoints.is_empty() {
            scope.transaction.check_reads.extend(outcome.check_reads);
        }
    }
    if let Some(page_writes) = &mut scope.transaction.page_writes {
        page_writes
            .changes
            .written_trees
            .extend(outcome.written_trees);
        if result.is_ok() {
            page_writes.changes.removals.append(outcome.page_removals);
            if scope.transaction.portals.iter().any(Portal::locks_rows) {
                scope.transaction.page_rows.append(outcome.page_rows);
            }
        }
    }
}
