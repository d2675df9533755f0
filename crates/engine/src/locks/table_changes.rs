//! The last commits of the transactions that had a table to themselves.

use std::cell::{Cell, RefCell};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tenure_protocol::Lsn;
use tenure_transaction::TreeId;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TableChanges {
    /// Its transaction had a `LOCK TABLE` that excludes writes. No statement's snapshot outlasts a handoff.
    #[serde(skip)]
    lock_lsns: RefCell<FxHashMap<TreeId, Lsn>>,
    /// Like `lock_lsns`, for the exclusive lock on the database.
    #[serde(skip)]
    exclusive_lsn: Cell<Lsn>,
    /// It changed existing rows under `ACCESS EXCLUSIVE` or with the table's definition. In PostgreSQL, it would
    /// have waited for the table's readers.
    rewrite_lsns: RefCell<FxHashMap<TreeId, Lsn>>,
}

impl TableChanges {
    pub fn record_lock(&self, table: TreeId, lsn: Lsn) {
        self.lock_lsns.borrow_mut().insert(table, lsn);
    }

    pub fn record_exclusive_commit(&self, lsn: Lsn) {
        self.exclusive_lsn.set(lsn);
    }

    pub fn has_exclusive_commit_after(&self, lsn: Lsn) -> bool {
        self.exclusive_lsn.get() > lsn
    }

    pub fn record_rewrite(&self, table: TreeId, lsn: Lsn) {
        let mut lsns = self.rewrite_lsns.borrow_mut();
        let last_lsn = lsns.entry(table).or_default();
        *last_lsn = lsn.max(*last_lsn);
    }

    pub fn import_rewrites(&self, other: Self) {
        self.rewrite_lsns.replace(other.rewrite_lsns.into_inner());
    }

    pub fn list_rewritten_tables(&self) -> Vec<TreeId> {
        self.rewrite_lsns.borrow().keys().copied().collect()
    }

    pub fn has_lock_after(&self, table: TreeId, lsn: Lsn) -> bool {
        (self.lock_lsns.borrow().get(&table)).is_some_and(|it| *it > lsn)
    }

    pub fn has_rewrite_after(&self, table: TreeId, lsn: Lsn) -> bool {
        (self.rewrite_lsns.borrow().get(&table)).is_some_and(|it| *it > lsn)
    }
}
