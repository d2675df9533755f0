//! Lists the holders and waiters of all locks.

use tenure_protocol::SessionId;

use super::{LockMode, LockTable, LockTarget};

impl LockTable {
    /// Iterates over the required locks that are held in `mode`.
    pub fn iter_holders(&self, mode: LockMode) -> impl Iterator<Item = (SessionId, &LockTarget)> {
        let holders = self.locks.iter().flat_map(move |(target, lock)| {
            (lock.holders.iter())
                .filter(move |holder| holder.get_required_modes().contains(mode))
                .map(move |holder| (holder.session, target))
        });
        let intentions = self.owners.keys().flat_map(move |&session| {
            (self.iter_transaction_locks(session))
                .filter(move |it| {
                    it.1 == mode && self.get_intention_modes(session, it.0).contains(mode)
                })
                .map(move |(target, _)| (session, target))
        });
        holders.chain(intentions)
    }

    pub fn iter_waiters(&self) -> impl Iterator<Item = (SessionId, &LockTarget, LockMode)> {
        (self.locks.iter()).flat_map(|(target, lock)| {
            lock.waiters
                .iter()
                .map(move |it| (it.session, target, it.mode))
        })
    }
}
