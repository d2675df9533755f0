//! The lock table together with what follows each of its changes.

use std::task::Waker;

use rustc_hash::FxHashMap;
use tenure_protocol::SessionId;
use tenure_runtime::memory::{MIN_RESERVED_SIZE, Reservation};
use tenure_transaction::LockTable;

use super::reads::ObservedReads;
use super::timeouts::Timeouts;

pub(super) struct LockState {
    pub table: LockTable,
    pub timeouts: Timeouts,
    /// For each serializable transaction from which the predictions can learn.
    pub observed_reads: FxHashMap<SessionId, ObservedReads>,
    /// The requests that are waiting for a lock.
    pub wakers: FxHashMap<SessionId, Waker>,
    /// The waiter that applies the timeouts for all.
    pub timer_session: Option<SessionId>,
    pub reservation: Reservation,
}

impl LockState {
    pub fn release_transaction(&mut self, session: SessionId) {
        self.table.release_transaction_locks(session);
        self.timeouts.remove_transaction(session);
        self.observed_reads.remove(&session);
    }

    /// Wakes the sessions whose waits have ended, and reserves memory for the table and the commit index.
    pub fn finish_update(&mut self, commit_index_size: usize) {
        for session in self.table.take_woken_sessions() {
            self.wakers
                .get(&session)
                .into_iter()
                .for_each(Waker::wake_by_ref);
        }
        let size = self.table.get_size() + commit_index_size;
        let size = size - size % MIN_RESERVED_SIZE;
        if size != self.reservation.get_size() {
            self.reservation.resize(size);
        }
    }

    pub fn remove_waker(&mut self, session: SessionId) {
        self.wakers.remove(&session);
        self.timeouts.finish_wait(session);
        if self.timer_session == Some(session) {
            let successor = self.wakers.iter().next();
            self.timer_session = successor.map(|(session, _)| *session);
            successor
                .into_iter()
                .for_each(|(_, waker)| waker.wake_by_ref());
        }
    }
}
