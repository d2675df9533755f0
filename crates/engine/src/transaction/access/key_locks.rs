//! Locks the keys that a statement writes or checks, and finds out whether its snapshot is outdated for them.

use tenure_protocol::{IsolationLevel, Lsn, SqlError, SqlState};
use tenure_runtime::coroutine::block_on;
use tenure_transaction::{Key, LockMode, LockRequest, TreeId, TreeSchema};

use super::{Restart, StatementAccess};
use crate::sqlite::TreeAccess;
use crate::transaction::create_update_conflict_error;

impl StatementAccess<'_> {
    /// A short attempt ends, and waits without its connection. A long one would otherwise repeat its work
    /// for each lock that it meets.
    pub(super) fn wait_for_lock(&self, request: LockRequest) -> Result<(), SqlError> {
        let time_slice = self.task.context.cpu_share.time_slice;
        let is_short = self.options.is_replay
            || self.task.usage.cpu_time.get() - self.initial_cpu_time < time_slice;
        // A stale attempt may not need the lock at a newer snapshot, and page writes delay the holder's commit.
        if self.options.can_restart
            && (is_short || !self.is_buffered() || self.outcome.borrow().restart.is_some())
        {
            return Err(self.stop_for(Restart::Wait(request)));
        }
        block_on(self.waiter.acquire(self.task, &request))?.map_err(|error| {
            // Once the attempt is undone, releasing its locks may end the deadlock.
            match error.state == SqlState::DEADLOCK_DETECTED && self.options.can_restart {
                true => self.stop_for(Restart::Wait(request)),
                false => error,
            }
        })
    }

    /// For a statement that writes pages, beside which no other transaction can take a lock.
    pub(super) fn wait_until_available(&self, request: LockRequest) -> Result<(), SqlError> {
        let locks = &self.task.context.locks;
        match locks.has_other_writer(self.session) && !locks.is_available(self.session, &request) {
            true => self.wait_for_lock(request),
            false => Ok(()),
        }
    }

    /// Returns whether `REPEATABLE READ` has met a changed row, so that no wait could help.
    pub(super) fn must_fail_at(&self, tree: TreeId, key: &Key, mode: LockMode) -> bool {
        let mode = match mode {
            LockMode::Insert | LockMode::DuplicateCheck => return false,
            LockMode::Delete => LockMode::Write,
            _ => mode,
        };
        // A handoff must not end a wait.
        self.options.isolation == IsolationLevel::RepeatableRead
            && !self.options.can_refresh
            && !self.task.context.locks.is_waiting(self.session)
            && self.is_stale(tree, key, mode, self.snapshot_lsn.get())
    }

    /// Returns whether a commit after the snapshot conflicts with the lock.
    fn acquire_key_lock(
        &self,
        tree: &TreeSchema,
        key: Key,
        mode: LockMode,
    ) -> Result<bool, SqlError> {
        let locks = &self.task.context.locks;
        let request = LockRequest::for_key(tree.table, tree.id, key.clone(), mode);
        if !locks.try_acquire(self.session, &request) && !self.must_fail_at(tree.id, &key, mode) {
            let position = locks.get_position(self.session);
            self.wait_for_lock(request)?;
            // The next attempt may find a duplicate. As after a short one, it then has no lock that delays other inserts.
            if mode == LockMode::Insert
                && self.options.can_restart
                && self.is_stale(tree.id, &key, mode, self.snapshot_lsn.get())
            {
                locks.release_after(self.session, position);
            }
        }
        locks
            .check_memory(self.session)
            .map_err(|error| self.handle_memory_error(error))?;
        self.check_durability(tree.id, &key, mode);
        self.require_commits_of_holders(tree, &key, mode);
        let mode = match mode {
            // A duplicate is none if a later commit has deleted it.
            LockMode::DuplicateCheck if self.options.can_refresh => LockMode::KeyShare,
            // A conflict clause must not act on a row whose newest version it cannot see.
            LockMode::DuplicateCheck => LockMode::Write,
            _ => mode,
        };
        Ok(self.is_stale(tree.id, &key, mode, self.snapshot_lsn.get()))
    }

    /// Follows a lock on `key`. The routines that run under it must see what its earlier holders have committed.
    pub(super) fn require_commits_of_holders(&self, tree: &TreeSchema, key: &Key, mode: LockMode) {
        if !self.is_read_committed() || matches!(mode, LockMode::Insert | LockMode::DuplicateCheck)
        {
            return;
        }
        let (locks, snapshot_lsn) = (&self.task.context.locks, self.snapshot_lsn.get());
        // The commit index has the holders of `KeyShare`.
        let lsn = match mode == LockMode::Exclusive
            && self.is_stale(tree.id, key, LockMode::Delete, snapshot_lsn)
        {
            true => Some(Lsn(snapshot_lsn.0 + 1)),
            false => None,
        };
        let lsn =
            lsn.max((locks.unwritten_locks.borrow()).find_lsn(tree.table, tree.id, key, mode));
        if let Some(lsn) = lsn {
            let required_lsn = &mut self.task.environment.nested.borrow_mut().required_lsn;
            *required_lsn = lsn.max(*required_lsn);
        }
    }

    pub(super) fn lock_key(
        &self,
        tree: &TreeSchema,
        key: Key,
        mode: LockMode,
    ) -> Result<(), SqlError> {
        self.check_original_snapshot(tree.id, &key, mode)?;
        if !self.acquire_key_lock(tree, key.clone(), mode)? {
            return Ok(());
        }
        let is_constraint_check = match mode {
            LockMode::Insert | LockMode::DuplicateCheck => true,
            // If the row itself is unchanged, it has a new child.
            LockMode::Delete => {
                !self.is_stale(tree.id, &key, LockMode::Write, self.snapshot_lsn.get())
            }
            _ => false,
        };
        self.handle_changed_key(is_constraint_check)
    }

    pub(super) fn handle_changed_key(&self, is_constraint_check: bool) -> Result<(), SqlError> {
        match self.options.can_refresh {
            true => self.mark_stale(),
            false => Err(self.stop_for(Restart::RunAtHead {
                is_constraint_check,
            })),
        }
    }

    pub(super) fn has_written_pages(&self, tree: TreeId) -> bool {
        (self.page_changes).is_some_and(|it| it.written_trees.contains(&tree))
            || self.outcome.borrow().written_trees.contains(&tree)
    }

    pub(super) fn is_stale(&self, tree: TreeId, key: &Key, mode: LockMode, since: Lsn) -> bool {
        (self.task.context.locks.commits.borrow()).is_stale(tree, key, mode, since)
    }

    /// A lock replaces the read of its key, and a delete's lock also that of the rows which refer to it.
    pub(super) fn check_durability(&self, tree: TreeId, key: &Key, mode: LockMode) {
        if let Some(lsn) = self.options.durable_lsn
            && (mode == LockMode::Delete || self.is_stale(tree, key, LockMode::Write, lsn))
        {
            self.outcome.borrow_mut().has_undurable_dependency = true;
        }
    }

    /// Precedes a lock on `key`. Fails if that is for a row which differs at the original snapshot.
    pub(super) fn check_original_snapshot(
        &self,
        tree: TreeId,
        key: &Key,
        mode: LockMode,
    ) -> Result<(), SqlError> {
        if let (LockMode::Delete, Some(lsn)) = (mode, self.options.original_lsn)
            && self.is_stale(tree, key, mode, lsn)
        {
            self.outcome.borrow_mut().has_newer_child = true;
        }
        let checked_mode = match mode {
            LockMode::KeyShare => mode,
            _ => LockMode::Write,
        };
        if let Some(lsn) = self.options.original_lsn
            && self.is_stale(tree, key, checked_mode, lsn)
            && !self.has_buffered_write(tree, key)
        {
            match mode {
                _ if (self.task.context.locks.commits.borrow()).has_tree_changed(tree, lsn) => {
                    return Err(create_update_conflict_error());
                }
                LockMode::Insert => self.outcome.borrow_mut().has_reused_key = true,
                LockMode::DuplicateCheck | LockMode::KeyShare => {
                    self.outcome.borrow_mut().has_found_newer_row = true
                }
                _ => return Err(create_update_conflict_error()),
            }
        }
        Ok(())
    }
}
