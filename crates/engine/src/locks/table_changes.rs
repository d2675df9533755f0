//! The last commits of the transactions that had a table to themselves.

use std::cell::RefCell;

use rustc_hash::FxHashMap;
use tenure_protocol::Lsn;
use tenure_transaction::TreeId;

#[derive(Default)]
pub struct TableChanges {
    /// Its transaction had a `LOCK TABLE` that excludes writes.
    lock_lsns: RefCell<FxHashMap<TreeId, Lsn>>,
    /// It changed existing rows under `ACCESS EXCLUSIVE` or with the table's definition. In PostgreSQL, it would
    /// have waited for the table's readers.
    rewrite_lsns: RefCell<FxHashMap<TreeId, Lsn>>,
}

impl TableChanges {
    pub fn record_lock(&self, table: TreeId, lsn: Lsn) {
        self.lock_lsns.borrow_mut().insert(table, lsn);
    }

    pub fn record_rewrite(&self, table: TreeId, lsn: Lsn) {
        self.rewrite_lsns.borrow_mut().insert(table, lsn);
    }

    pub fn has_lock_after(&self, table: TreeId, lsn: Lsn) -> bool {
        (self.lock_lsns.borrow().get(&table)).is_some_and(|it| *it > lsn)
    }

    pub fn has_rewrite_after(&self, table: TreeId, lsn: Lsn) -> bool {
        (self.rewrite_lsns.borrow().get(&table)).is_some_and(|it| *it > lsn)
    }
}
