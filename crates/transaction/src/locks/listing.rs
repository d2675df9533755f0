//! Lists the holders and waiters of all locks.

use tenure_protocol::SessionId;

use super::{LockMode, LockTable, LockTarget};

impl LockTable {
    /// Iterates over the required locks that are held in `mode`.
    pub fn iter_holders(&self, mode: LockMode) -> impl Iterator<Item = (SessionId, &LockTarget)> {
        self.locks.iter().flat_map(move |(target, lock)| {
            (lock.holders.iter())
                .filter(move |holder| holder.get_required_modes().contains(mode))
                .map(move |holder| (holder.session, target))
        })
    }

    pub fn iter_waiters(&self) -> impl Iterator<Item = (SessionId, &LockTarget, LockMode)> {
        (self.locks.iter()).flat_map(|(target, lock)| {
            lock.waiters
                .iter()
                .map(move |it| (it.session, target, it.mode))
        })
    }
}
