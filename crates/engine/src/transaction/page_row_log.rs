//! The rows that page writes, and writes to temp tables, have changed while their transaction had a locking cursor, which must omit them.

use rustc_hash::FxHashMap;
use tenure_transaction::{Key, TreeId};

/// A row of a table. Without a key, it stands for unknown rows.
pub type PageRow = (TreeId, Option<Key>);

#[derive(Default)]
pub struct PageRowLog {
    /// Each write, with the index of the previous one of its row.
    writes: Vec<(PageRow, Option<usize>)>,
    last_indexes: FxHashMap<PageRow, usize>,
}

impl PageRowLog {
    pub fn get_position(&self) -> usize {
        self.writes.len()
    }

    pub fn push(&mut self, row: PageRow) {
        let previous_index = self.last_indexes.insert(row.clone(), self.writes.len());
        self.writes.push((row, previous_index));
    }

    pub fn append(&mut self, later: Self) {
        later.writes.into_iter().for_each(|(row, _)| self.push(row));
    }

    pub fn truncate(&mut self, position: usize) {
        let undone_writes = self.writes.drain(position.min(self.writes.len())..);
        for (row, previous_index) in undone_writes.rev() {
            match previous_index {
                Some(index) => self.last_indexes.insert(row, index),
                None => self.last_indexes.remove(&row),
            };
        }
    }

    /// Returns whether `row` has a write at `position` or later.
    pub fn has_write(&self, row: &PageRow, position: usize) -> bool {
        (self.last_indexes.get(row)).is_some_and(|index| *index >= position)
    }

    /// Estimates the bytes that it has allocated.
    pub fn get_size(&self) -> usize {
        self.writes.len() * 4 * size_of::<PageRow>()
    }
}
