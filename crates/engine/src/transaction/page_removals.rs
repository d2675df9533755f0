//! The rows that page writes have deleted or moved while another transaction could have a locking cursor.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tenure_transaction::{RemovedRow, TreeId};

/// By [`RemovedRow::get_size`]. Their encoding in the final part of a handoff is much smaller.
const MAX_SIZE: usize = 16 << 20;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PageRemovals {
    rows: Vec<RemovedRow>,
    size: usize,
    /// The trees that were cleared or dropped, or that have removals beyond [`MAX_SIZE`].
    pub unknown_trees: BTreeSet<TreeId>,
}

impl PageRemovals {
    pub fn get_rows(&self) -> &[RemovedRow] {
        &self.rows
    }

    pub fn push(&mut self, row: RemovedRow) {
        if self.size < MAX_SIZE {
            self.size += row.get_size();
            self.rows.push(row);
        } else {
            self.unknown_trees.insert(row.tree);
        }
    }

    pub fn append(&mut self, later: Self) {
        later.rows.into_iter().for_each(|row| self.push(row));
        self.unknown_trees.extend(later.unknown_trees);
    }

    pub fn truncate(&mut self, row_count: usize) {
        let undone_rows = self.rows.drain(row_count.min(self.rows.len())..);
        self.size -= undone_rows.map(|row| row.get_size()).sum::<usize>();
    }
}
