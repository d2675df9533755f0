//! The operations on locks that never wait.

use std::cell::{Ref, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use tenure_protocol::{Lsn, SessionId, SqlError};
use tenure_runtime::memory::{MemoryAccount, Reservation, free_memory};
use tenure_transaction::{
    CommitIndex, CommitReads, LockMode, LockPosition, LockRequest, LockTable, LockTarget, RowWrite,
    TableMode, WriteBuffer,
};

use super::scan_locks::ScanLocks;
use super::state::LockState;
use super::table_changes::TableChanges;
use super::unwritten_locks::UnwrittenLocks;
use super::{Predictions, ReadRecorder, RecordingGuard, ReleaseHistory, WriteLock};

/// A session with fewer locks is never refused for their memory.
const MIN_CHECKED_LOCK_COUNT: usize = 128;
/// For one transaction.
const MAX_LOCK_COUNT: usize = 300_000;
/// The limit on those locks while the database or its node is short of memory.
const MAX_SMALL_LOCK_COUNT: usize = 1000;
/// The bound on the commit index while the database or its node is short of memory.
const MAX_SMALL_COMMIT_INDEX_SIZE: usize = 1 << 20;

pub struct Locks {
    pub(super) state: RefCell<LockState>,
    pub commits: RefCell<CommitIndex>,
    pub read_recorder: ReadRecorder,
    pub scan_locks: RefCell<ScanLocks>,
    pub write_lock: Rc<WriteLock>,
    /// See `statement/high_water_marks.rs`. It is taken before `write_lock`, except by a holder that can be bypassed.
    pub mark_lock: Rc<WriteLock>,
    pub predictions: RefCell<Predictions>,
    pub advisory_releases: RefCell<ReleaseHistory>,
    pub unwritten_locks: RefCell<UnwrittenLocks>,
    pub table_changes: TableChanges,
    account: Arc<MemoryAccount>,
}

impl Drop for Locks {
    fn drop(&mut self) {
        let key_count = self.commits.get_mut().count_keys_since(Lsn::ZERO);
        free_memory(self.commits.take(), key_count as usize);
    }
}

impl Locks {
    pub(crate) fn new(account: &Arc<MemoryAccount>) -> Self {
        Self {
            state: RefCell::new(LockState {
                table: LockTable::default(),
                timeouts: Default::default(),
                observed_reads: Default::default(),
                wakers: Default::default(),
                timer_session: None,
                reservation: Reservation::new(account, 0),
            }),
            commits: RefCell::default(),
            read_recorder: ReadRecorder::default(),
            scan_locks: RefCell::default(),
            write_lock: Rc::default(),
            mark_lock: Rc::default(),
            predictions: RefCell::default(),
            advisory_releases: RefCell::default(),
            unwritten_locks: RefCell::default(),
            table_changes: TableChanges::default(),
            account: account.clone(),
        }
    }

    pub(super) fn update_state<T>(&self, change: impl FnOnce(&mut LockState) -> T) -> T {
        let mut state = self.state.borrow_mut();
        let result = change(&mut state);
        let log_size = self.read_recorder.log.borrow().get_size();
        state.finish_update(self.commits.borrow().get_size() + log_size);
        result
    }

    /// Precedes a serializable query with `SKIP LOCKED`.
    pub fn start_recording_reads(&self) -> RecordingGuard {
        (self.read_recorder).start_recording(self.commits.borrow().get_last_lsn())
    }

    pub fn get_table(&self) -> Ref<'_, LockTable> {
        Ref::map(self.state.borrow(), |state| &state.table)
    }

    /// Returns false if `session` would have to wait.
    pub fn try_acquire(&self, session: SessionId, request: &LockRequest) -> bool {
        self.update_state(|state| state.table.try_acquire(session, request))
    }

    /// Like [`Self::try_acquire`], for `NOWAIT` and `SKIP LOCKED`. No lock of a plain read makes it fail.
    pub fn try_preempt(&self, session: SessionId, request: &LockRequest) -> bool {
        self.update_state(|state| {
            state.expire_suspended_steps();
            state.table.try_preempt(session, request)
        })
    }

    pub fn is_available(&self, session: SessionId, request: &LockRequest) -> bool {
        self.get_table().is_available(session, request)
    }

    /// The exclusive mode includes the shared one.
    pub fn holds_database_lock(&self, session: SessionId, is_exclusive: bool) -> bool {
        let excluded_mode = if is_exclusive {
            LockMode::Share
        } else {
            LockMode::Exclusive
        };
        self.get_table()
            .excludes_mode(session, &LockTarget::Database, excluded_mode)
    }

    /// Returns whether `session` has the database exclusively, and no other one has row locks.
    pub fn is_only_writer(&self, session: SessionId) -> bool {
        self.holds_database_lock(session, true) && !self.has_other_writer(session)
    }

    pub fn is_empty(&self) -> bool {
        self.get_table().is_empty()
    }

    pub fn count_locks(&self) -> usize {
        self.get_table().count_locks()
    }

    pub fn count_locks_of(&self, session: SessionId) -> usize {
        self.get_table().count_locks_of(session)
    }

    /// Returns whether `session` should lock the database instead of further rows.
    pub fn has_too_many_locks(&self, session: SessionId) -> bool {
        let lock_count = self.count_locks_of(session);
        lock_count >= MAX_LOCK_COUNT
            || lock_count >= MAX_SMALL_LOCK_COUNT && !self.account.has_spare_memory()
    }

    /// Fails if `session` has many locks, and the node has no memory for more.
    pub fn check_memory(&self, session: SessionId) -> Result<(), SqlError> {
        match self.count_locks_of(session) < MIN_CHECKED_LOCK_COUNT {
            true => Ok(()),
            false => self.state.borrow().reservation.check_growth(0),
        }
    }

    pub fn is_waiting(&self, session: SessionId) -> bool {
        self.get_table().is_waiting(session)
    }

    /// Returns the process ids of the sessions for which one with `process_id` waits.
    pub fn list_blocking_processes(&self, process_id: i64) -> Vec<i32> {
        let table = self.get_table();
        (table.iter_sessions())
            .filter(|session| i64::from(session.get_process_id()) == process_id)
            .flat_map(|session| table.list_blocking_sessions(session))
            .map(SessionId::get_process_id)
            .collect()
    }

    pub fn record_held_reply(&self, session: SessionId) {
        self.state.borrow_mut().timeouts.record_held_reply(session);
    }

    pub fn record_sent_reply(&self, session: SessionId) {
        self.state.borrow_mut().timeouts.record_sent_reply(session);
    }

    pub fn is_awaited(&self, session: SessionId) -> bool {
        !self.state.borrow().wakers.is_empty() && self.get_table().is_awaited(session)
    }

    pub fn count_settled_waiters(&self) -> usize {
        let state = self.state.borrow();
        if state.timeouts.suspended_steps.is_empty() {
            state.wakers.len()
        } else {
            0
        }
    }

    /// Returns whether a step of `session` has locks or a position in a queue from before a freeze.
    pub fn has_suspended_step(&self, session: SessionId) -> bool {
        self.state
            .borrow()
            .timeouts
            .suspended_steps
            .contains_key(&session)
    }

    /// Returns whether `session` excludes all writers, some of which have not resumed since a freeze. They
    /// get the database together, so only the order in which they run again is their order of arrival.
    pub fn has_suspended_writers(&self, session: SessionId) -> bool {
        let has_suspended_step = || !self.state.borrow().timeouts.suspended_steps.is_empty();
        has_suspended_step() && self.holds_database_lock(session, true) && {
            self.update_state(LockState::expire_suspended_steps);
            has_suspended_step()
        }
    }

    pub(super) fn conflicts_with_suspended_step(
        &self,
        session: SessionId,
        request: &LockRequest,
    ) -> bool {
        let state = self.state.borrow();
        let steps = &state.timeouts.suspended_steps;
        !steps.is_empty()
            && (state
                .table
                .list_conflicting_sessions(session, request)
                .iter())
            .any(|it| steps.contains_key(it))
    }

    pub fn get_position(&self, session: SessionId) -> LockPosition {
        self.get_table().get_position(session)
    }

    /// An exclusive lock on the database stays.
    pub fn release_after(&self, session: SessionId, position: LockPosition) {
        self.update_state(|state| state.table.release_after(session, position));
    }

    pub fn release_all_after(&self, session: SessionId, position: LockPosition) {
        self.update_state(|state| state.table.release_all_after(session, position));
    }

    pub fn try_release_statement_database(&self, session: SessionId) -> bool {
        self.update_state(|state| state.table.try_release_statement_database(session))
    }

    /// Follows a statement whose undone attempts may have locked keys that `buffer` lacks.
    pub fn downgrade_unwritten_locks(&self, session: SessionId, buffer: &WriteBuffer) {
        let is_written = |tree, key: &_| buffer.view_tree(tree, usize::MAX).has_prefix(key);
        self.update_state(|state| state.table.downgrade_unwritten_locks(session, is_written));
    }

    pub fn bypass_lock_holders(&self, session: SessionId) {
        self.update_state(|state| state.table.bypass_lock_holders(session));
    }

    /// Returns whether another session's transaction has written or locked rows.
    pub fn has_other_writer(&self, session: SessionId) -> bool {
        self.get_table()
            .iter_writing_sessions()
            .any(|it| it != session)
    }

    /// Records that the results of `session` depend on all the locks that it has now.
    pub fn finish_statement(&self, session: SessionId) {
        self.state.borrow_mut().table.finish_statement(session);
    }

    pub fn release_statement_locks(&self, session: SessionId) {
        self.update_state(|state| state.table.release_statement_locks(session));
    }

    /// A suspended step that started its transaction keeps its locks, since it starts another one.
    pub fn release_transaction_locks(&self, session: SessionId) {
        self.learn_from_unwritten_reads(session);
        self.scan_locks.borrow_mut().end_transaction(session);
        if !self.read_recorder.is_recording() {
            self.read_recorder.log.borrow_mut().clear();
        }
        self.update_state(
            |state| match state.timeouts.suspended_steps.get_mut(&session) {
                Some(step) if state.table.is_in_first_statement(session) => step.has_ended = true,
                _ => state.release_transaction(session),
            },
        );
    }

    /// For a closed session, whose advisory locks its caller releases.
    pub fn remove_session(&self, session: SessionId) {
        self.predictions.borrow_mut().remove_session(session);
        self.update_state(|state| {
            if state.timeouts.suspended_steps.contains_key(&session) {
                state.release_transaction(session);
            }
        });
    }

    /// Follows the commit of `session` at `lsn`, and precedes the release of its locks.
    /// `writes` are sorted by tree and key.
    pub fn record_commit(
        &self,
        session: SessionId,
        lsn: Lsn,
        writes: &[RowWrite],
        reads: Option<CommitReads>,
    ) {
        let (table, mut releases) = (self.get_table(), self.advisory_releases.borrow_mut());
        let (mut commits, mut key_locks) = (self.commits.borrow_mut(), Vec::new());
        releases.record_commit(session, lsn);
        let is_updated = |tree, key| {
            (writes.binary_search_by_key(&(tree, key), |write| (write.tree, &write.key)))
                .is_ok_and(|index| writes[index].new_record.is_some())
        };
        let is_written = |tree, key| {
            (writes.binary_search_by_key(&(tree, key), |write| (write.tree, &write.key))).is_ok()
        };
        let mut unwritten_locks = self.unwritten_locks.borrow_mut();
        for lock in table.iter_transaction_locks(session) {
            match lock {
                (
                    LockTarget::Key(tree, key),
                    mode @ (LockMode::Share | LockMode::NoKeyExclusive | LockMode::Exclusive),
                ) if !is_written(*tree, key) => {
                    unwritten_locks.record_key_lock(*tree, key, mode, lsn)
                }
                (LockTarget::Table(tree), mode)
                    if mode.conflicts_with(LockMode::Table(TableMode::RowExclusive)) =>
                {
                    self.table_changes.record_lock(*tree, lsn);
                    if mode == LockMode::Table(TableMode::AccessExclusive)
                        && (writes.iter()).any(|it| it.tree == *tree && it.old_record.is_some())
                    {
                        self.table_changes.record_rewrite(*tree, lsn);
                    }
                    unwritten_locks.record_table_lock(*tree, lsn);
                }
                (LockTarget::Database, LockMode::Exclusive) => {
                    self.table_changes.record_exclusive_commit(lsn)
                }
                _ => {}
            }
            match lock {
                (LockTarget::Key(tree, key), mode @ LockMode::KeyShare) => {
                    key_locks.push((*tree, key.clone(), mode))
                }
                // As in PostgreSQL, any update of a row that is locked `FOR UPDATE` counts as one of its keys.
                (LockTarget::Key(tree, key), LockMode::Exclusive | LockMode::Delete)
                    if is_updated(*tree, key) =>
                {
                    key_locks.push((*tree, key.clone(), LockMode::Delete))
                }
                (LockTarget::Advisory(key), _) => releases.record_release(*key, session, lsn),
                _ => {}
            }
        }
        commits.record_commit_with_reads(lsn, writes, key_locks, reads);
        if commits.get_size() > MAX_SMALL_COMMIT_INDEX_SIZE && !self.account.has_spare_memory() {
            commits.shrink_to(MAX_SMALL_COMMIT_INDEX_SIZE);
        }
    }

    pub fn set_frozen(&self, is_frozen: bool) {
        self.update_state(|state| {
            state.expire_suspended_steps();
            state.timeouts.set_frozen(is_frozen);
        });
    }
}
