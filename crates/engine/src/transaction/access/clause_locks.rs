//! Locks the rows of `FOR UPDATE` and the other locking clauses.

use tenure_protocol::{IsolationLevel, SqlError, SqlState};
use tenure_runtime::coroutine::{block_on, record_work};
use tenure_sql::WaitPolicy;
use tenure_transaction::{Key, KeyRange, LockRequest, Read, RowLocation};

use super::{Restart, StatementAccess, WRITE_COST, get_clause_mode};
use crate::sqlite::{ClauseOutcome, ClauseRow, TreeAccess};
use crate::transaction::StatementScans;

impl StatementAccess<'_> {
    /// Locks `row` at the key to which later commits have moved it.
    pub(super) fn lock_newest_version(
        &self,
        row: &ClauseRow<'_>,
    ) -> Result<ClauseOutcome, SqlError> {
        let locks = &self.task.context.locks;
        loop {
            let position = locks.get_position(self.session);
            let location = self.locate_row(&row.tree, &row.key);
            let outcome = match &location {
                RowLocation::Unmoved => self.lock_row_at(row, &row.key)?,
                RowLocation::Moved { key, .. } => {
                    self.lock_row_at(row, key)?.max(ClauseOutcome::Changed)
                }
                RowLocation::Deleted => ClauseOutcome::Skipped,
                RowLocation::Unknown => return Err(self.stop_for(Restart::Stale)),
            };
            if location == self.locate_row(&row.tree, &row.key) {
                return Ok(outcome);
            }
            // The previous holder of the lock has removed the row from that key.
            locks.release_after(self.session, position);
        }
    }

    pub(super) fn lock_row_at(
        &self,
        row: &ClauseRow<'_>,
        key: &Key,
    ) -> Result<ClauseOutcome, SqlError> {
        let (locks, tree, session) = (&self.task.context.locks, row.tree.id, self.session);
        let mode = get_clause_mode(row.lock.strength);
        record_work(WRITE_COST)?;
        self.check_original_snapshot(tree, key, mode)?;
        let request = LockRequest::for_key(tree, tree, key.clone(), mode);
        match row.lock.wait_policy {
            _ if self.has_later_write(tree, key)? => return Ok(ClauseOutcome::Skipped),
            _ if locks.is_only_writer(session) || self.must_fail_at(tree, key, mode) => {}
            _ if self.options.can_restart
                && !locks.holds_database_lock(session, true)
                && locks.has_too_many_locks(session) =>
            {
                return Err(self.stop_for(Restart::Exclusive));
            }
            WaitPolicy::Wait if locks.try_acquire(session, &request) => {}
            WaitPolicy::Wait => self.wait_for_lock(request)?,
            _ if block_on(self.waiter.try_acquire(self.task, &request))?? => {}
            // Both policies apply only to rows.
            _ if let Some(table_request) = request
                .get_parent()
                .filter(|it| !locks.try_acquire(session, it)) =>
            {
                self.wait_for_lock(table_request)?;
                return self.lock_row_at(row, key);
            }
            WaitPolicy::SkipLocked => {
                if self.options.isolation == IsolationLevel::Serializable {
                    (self.outcome.borrow_mut().skipping_scans).add_skipped_row(tree, key);
                }
                return Ok(ClauseOutcome::Skipped);
            }
            WaitPolicy::NoWait => {
                let message = format!(
                    "could not obtain lock on row in relation \"{}\"",
                    row.table_name
                );
                return Err(SqlError::new(SqlState::LOCK_NOT_AVAILABLE, message));
            }
        }
        if !self.options.can_restart {
            locks.check_memory(session)?;
        }
        self.require_commits_of_holders(&row.tree, key, mode);
        if !self.is_stale(tree, key, mode, self.snapshot_lsn.get()) {
            if row.lock.wait_policy == WaitPolicy::SkipLocked {
                // A rollback to a savepoint ends the lock, but not what the client knows.
                self.record_read(Read::new(tree, KeyRange::with_prefix(key)));
                (self.outcome.borrow_mut().skipping_scans.first_claimed_row)
                    .get_or_insert_with(|| (tree, key.clone()));
            }
            return Ok(ClauseOutcome::Locked);
        }
        match (self.options.can_restart, self.options.isolation) {
            (false, IsolationLevel::ReadCommitted) if row.can_recheck => Ok(ClauseOutcome::Changed),
            // The row was locked at some time during the query.
            (false, IsolationLevel::ReadCommitted)
                if row.lock.wait_policy == WaitPolicy::SkipLocked =>
            {
                Ok(ClauseOutcome::Skipped)
            }
            // An updated row may be unlocked and still match.
            (false, IsolationLevel::Serializable)
                if row.lock.wait_policy == WaitPolicy::SkipLocked
                    && self.locate_row(&row.tree, key) == RowLocation::Deleted =>
            {
                Ok(ClauseOutcome::Skipped)
            }
            _ => self.mark_stale().map(|()| ClauseOutcome::Locked),
        }
    }

    pub(super) fn update_skipping_scans(&self, change: impl FnOnce(&mut StatementScans)) {
        if self.options.isolation == IsolationLevel::Serializable {
            let mut outcome = self.outcome.borrow_mut();
            outcome.recording_guard = Some(self.task.context.locks.start_recording_reads());
            change(&mut outcome.skipping_scans);
        }
    }
}
