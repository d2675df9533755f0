//! The session-level advisory locks of one client.
//!
//! The lock table knows only whether the session holds a lock. This counts the acquisitions.

use serde::{Deserialize, Serialize};
use tenure_protocol::SessionId;
use tenure_protocol::statement::StateId;
use tenure_sql::AdvisoryCall;
use tenure_transaction::{AdvisoryKey, LockKind, LockMode, LockRequest, LockTarget};

use super::Locks;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdvisoryLock {
    pub key: AdvisoryKey,
    /// `Share` or `Exclusive`.
    pub mode: LockMode,
}

impl AdvisoryLock {
    pub fn from_call(call: AdvisoryCall, number: i64) -> Self {
        Self {
            key: AdvisoryKey {
                number,
                is_pair: call.is_pair,
            },
            mode: if call.is_shared {
                LockMode::Share
            } else {
                LockMode::Exclusive
            },
        }
    }

    pub fn to_request(self, kind: LockKind) -> LockRequest {
        LockRequest::new(LockTarget::Advisory(self.key), self.mode, kind)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AdvisoryLocks {
    /// Names the locks, if there are any.
    pub id: Option<StateId>,
    /// Each lock with the number of its acquisitions.
    pub entries: Vec<(AdvisoryLock, u64)>,
}

impl AdvisoryLocks {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Keeps `lock`, which the session's transaction holds, beyond that transaction.
    pub fn add_lock(&mut self, locks: &Locks, session: SessionId, lock: AdvisoryLock) {
        match self.entries.iter_mut().find(|(held, _)| *held == lock) {
            Some((_, count)) => *count += 1,
            None => self.entries.push((lock, 1)),
        }
        install_lock(locks, session, lock);
    }

    /// Undoes one acquisition. Returns false if there is none.
    pub fn release_once(&mut self, locks: &Locks, session: SessionId, lock: AdvisoryLock) -> bool {
        let Some(index) = self.entries.iter().position(|(held, _)| *held == lock) else {
            return false;
        };
        match &mut self.entries[index].1 {
            count @ 2.. => *count -= 1,
            _ => self.release_entry(locks, session, index),
        }
        true
    }

    pub fn release_all(&mut self, locks: &Locks, session: SessionId) {
        (0..self.entries.len())
            .rev()
            .for_each(|index| self.release_entry(locks, session, index));
        self.id = None;
    }

    fn release_entry(&mut self, locks: &Locks, session: SessionId, index: usize) {
        let (AdvisoryLock { key, mode }, _) = self.entries.swap_remove(index);
        locks
            .advisory_releases
            .borrow_mut()
            .record_session_release(key, session, self.is_empty());
        locks.update_state(|state| {
            state
                .table
                .release_session_lock(session, &LockTarget::Advisory(key), mode)
        });
    }

    /// Follows each change of the locks.
    pub fn replace_id(&mut self, id: StateId) {
        self.id = (!self.is_empty()).then_some(id);
    }

    /// Takes the locks on a successor, unless its table has them already.
    pub fn install_locks(&self, locks: &Locks, session: SessionId) {
        self.entries
            .iter()
            .for_each(|(lock, _)| install_lock(locks, session, *lock));
    }
}

fn install_lock(locks: &Locks, session: SessionId, lock: AdvisoryLock) {
    locks.try_acquire(session, &lock.to_request(LockKind::Session));
    locks.advisory_releases.borrow_mut().add_holder(session);
}
