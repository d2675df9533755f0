//! The tables that a `READ COMMITTED` transaction has read. It neither locks nor validates their rows.

use std::collections::BTreeMap;

use tenure_protocol::Lsn;
use tenure_transaction::TreeId;

use crate::locks::Locks;

/// Has the oldest snapshot at which each table was read.
#[derive(Default)]
pub struct TableReads(BTreeMap<TreeId, Lsn>);

impl TableReads {
    pub fn add_table(&mut self, table: TreeId, lsn: Lsn) {
        let oldest_lsn = self.0.entry(table).or_insert(lsn);
        *oldest_lsn = lsn.min(*oldest_lsn);
    }

    pub fn append(&mut self, other: Self) {
        (other.0.into_iter()).for_each(|(table, lsn)| self.add_table(table, lsn));
    }

    /// Returns whether a write to `table` could replace an exclusive change that these reads have missed. A schema
    /// change gives a table another tree, so the two need not be the same.
    pub fn could_overwrite_change(&self, locks: &Locks, table: TreeId) -> bool {
        let changes = &locks.table_changes;
        changes.has_rewrite_after(table, Lsn::ZERO)
            && self.0.iter().any(|(&read_table, &lsn)| {
                changes.has_rewrite_after(read_table, lsn) && changes.has_rewrite_after(table, lsn)
            })
    }
}
