//! The advisory locks that one session's client has taken.
//!
//! The [`LockTable`] has the strongest mode of each key. This counts the acquisitions, and knows when
//! each one ends.

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tenure_protocol::SessionId;
use tenure_protocol::statement::StateId;

use super::{LockMode, LockTable, LockTarget};
use crate::database::Shared;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AdvisoryKey {
    pub number: i64,
    pub is_pair: bool,
}

/// A greater scope ends no later than a smaller one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LockScope {
    Session,
    Transaction {
        savepoint_count: usize,
    },
    /// The step is still waiting. The table may have granted the lock already.
    Wait,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdvisoryLock {
    pub key: AdvisoryKey,
    pub mode: LockMode,
    pub scope: LockScope,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AdvisoryLocks {
    /// Names the locks that have [`LockScope::Session`], if there are any.
    pub id: Option<StateId>,
    /// Each lock with the number of its acquisitions.
    entries: Vec<(AdvisoryLock, u64)>,
}

impl AdvisoryLocks {
    /// Returns whether the session would hold at most `max_key_count` keys with `key`.
    pub fn has_space_for(&self, key: AdvisoryKey, max_key_count: usize) -> bool {
        let keys = self.entries.iter().map(|(lock, _)| lock.key).chain([key]);
        self.entries.len() < max_key_count || FxHashSet::from_iter(keys).len() <= max_key_count
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// The caller acquires the lock in the table.
    pub fn record_acquisition(&mut self, lock: AdvisoryLock) {
        // A transaction's earlier acquisition ends no sooner than this one.
        let is_transactional =
            |it: &AdvisoryLock| matches!(it.scope, LockScope::Transaction { .. });
        let includes_lock = |held: &AdvisoryLock| {
            (held.key, held.mode) == (lock.key, lock.mode)
                && (held.scope == lock.scope || is_transactional(held) && is_transactional(&lock))
        };
        match self
            .entries
            .iter_mut()
            .find(|(held, _)| includes_lock(held))
        {
            Some((_, count)) => *count += 1,
            None => self.entries.push((lock, 1)),
        }
    }

    /// Undoes one acquisition. Returns false if there is none.
    pub fn release_once(
        &mut self,
        shared: &Shared,
        session: SessionId,
        lock: AdvisoryLock,
    ) -> bool {
        let Some(index) = self.entries.iter().position(|(held, _)| *held == lock) else {
            return false;
        };
        self.entries[index].1 -= 1;
        if self.entries[index].1 == 0 {
            self.entries.remove(index);
            self.finish_release(shared, session, lock);
        }
        true
    }

    pub fn release_scopes(
        &mut self,
        shared: &Shared,
        session: SessionId,
        has_ended: impl Fn(LockScope) -> bool,
    ) {
        let released = self
            .entries
            .extract_if(.., |(lock, _)| has_ended(lock.scope));
        for (lock, _) in Vec::from_iter(released) {
            self.finish_release(shared, session, lock);
        }
    }

    fn finish_release(&self, shared: &Shared, session: SessionId, lock: AdvisoryLock) {
        if lock.scope != LockScope::Wait {
            let lsn = shared.store.get_head().content_lsn;
            (shared.advisory_releases.borrow_mut()).record_release(lock.key, session, lsn);
        }
        self.update_table(shared.get_locks(), session, lock.key);
    }

    /// Moves the locks of all greater scopes to `scope`.
    pub fn extend_scopes_to(&mut self, scope: LockScope) {
        for (lock, _) in &mut self.entries {
            lock.scope = lock.scope.min(scope);
        }
    }

    /// Follows each change of the locks that have [`LockScope::Session`].
    pub fn replace_id(&mut self, id: StateId) {
        let mut scopes = self.entries.iter().map(|(lock, _)| lock.scope);
        self.id = scopes.any(|it| it == LockScope::Session).then_some(id);
    }

    /// Takes the locks on a successor.
    pub fn install_locks(&self, table: &LockTable, session: SessionId) {
        for (lock, _) in &self.entries {
            self.update_table(table, session, lock.key);
        }
    }

    fn update_table(&self, table: &LockTable, session: SessionId, key: AdvisoryKey) {
        let locks = self.entries.iter().filter(|(lock, _)| lock.key == key);
        let mode = (locks.map(|(lock, _)| lock.mode)).max_by_key(|it| *it == LockMode::Exclusive);
        table.replace_lock(session, &LockTarget::Advisory(key), mode);
    }
}
