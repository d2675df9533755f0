//! The tables that a `READ COMMITTED` transaction has read. It neither locks nor validates their rows.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tenure_protocol::{ErrorOrigin, Lsn, SqlError, SqlState};
use tenure_transaction::TreeId;

use crate::locks::TableChanges;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TableReads {
    /// The oldest snapshot at which each table was read.
    lsns: BTreeMap<TreeId, Lsn>,
    /// Any table may have been read at this LSN, at which a transfer has omitted `lsns`.
    transfer_lsn: Option<Lsn>,
}

impl TableReads {
    /// For a transaction that has moved at `lsn` in the format of cluster version 5. `outdated_tables` is the
    /// exporter's result of [`Self::list_outdated_tables`].
    pub fn create_unknown(
        changes: &TableChanges,
        lsn: Lsn,
        outdated_tables: impl Iterator<Item = TreeId>,
    ) -> Self {
        let mut reads = Self {
            transfer_lsn: Some(lsn),
            ..Self::default()
        };
        for table in outdated_tables {
            changes.record_rewrite(table, lsn);
            reads.add_table(table, Lsn::ZERO);
        }
        reads
    }

    pub fn add_table(&mut self, table: TreeId, lsn: Lsn) {
        let oldest_lsn = self.lsns.entry(table).or_insert(lsn);
        *oldest_lsn = lsn.min(*oldest_lsn);
    }

    /// `other` has the reads of one statement.
    pub fn append(&mut self, other: Self) {
        (other.lsns.into_iter()).for_each(|(table, lsn)| self.add_table(table, lsn));
    }

    /// Returns whether a write to `table` could replace an exclusive change that these reads have missed. A schema
    /// change gives a table another tree, so the two need not be the same.
    pub fn could_overwrite_change(&self, changes: &TableChanges, table: TreeId) -> bool {
        let is_missed_at = |lsn| changes.has_rewrite_after(table, lsn);
        is_missed_at(Lsn::ZERO)
            && (self.transfer_lsn.is_some_and(is_missed_at)
                || self.lsns.iter().any(|(&read_table, &lsn)| {
                    changes.has_rewrite_after(read_table, lsn) && is_missed_at(lsn)
                }))
    }

    /// Returns the tables whose existing rows the transaction may not write.
    pub fn list_outdated_tables(&self, changes: &TableChanges) -> Vec<TreeId> {
        if self.lsns.is_empty() && self.transfer_lsn.is_none() {
            return Vec::new();
        }
        let mut tables = changes.list_rewritten_tables();
        tables.retain(|table| self.could_overwrite_change(changes, *table));
        tables
    }
}

pub fn create_overwrite_error() -> SqlError {
    let message = "could not serialize access, because LOCK TABLE or ALTER TABLE has changed rows \
        that this transaction may have read";
    SqlError::new(SqlState::SERIALIZATION_FAILURE, message)
        .with_hint("Retry the transaction. Read with FOR SHARE to make such a change wait.")
        .with_origin(ErrorOrigin::Tenure)
}
