//! Finds the writes of a transaction that a lock covers, without comparing the lock with each one.
//!
//! A column is indexed when a lock first filters on it, and catches up with new writes at each use.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use crate::locks::{ColumnRanges, Key, LockTarget, RowWrite, TableKey};

/// An entry of a B-tree whose nodes are half full.
const ENTRY_SIZE: usize = 2 * size_of::<(Key, usize)>();

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct IndexKey {
    table: TableKey,
    is_insert: bool,
    /// `None` is the rowid.
    column_index: Option<usize>,
}

/// Refers to each write by its index in the write set.
#[derive(Default)]
struct ColumnIndex {
    scanned_count: usize,
    keyed_writes: BTreeSet<(Key, usize)>,
    /// Their value was not recorded, so they pass every filter on this column.
    unkeyed_writes: Vec<usize>,
}

#[derive(Default)]
pub(super) struct WriteIndex {
    columns: FxHashMap<IndexKey, ColumnIndex>,
    size: usize,
}

impl WriteIndex {
    pub fn get_size(&self) -> usize {
        self.size
    }

    /// Yields each of `writes` that `target` covers and that has `is_insert` at least once, among few
    /// others. `writes` must extend those of all earlier calls.
    pub fn iter_candidates<'a>(
        &'a mut self,
        writes: &'a [RowWrite],
        (table, target): (TableKey, &LockTarget),
        is_insert: bool,
    ) -> impl Iterator<Item = &'a RowWrite> + use<'a> {
        let create_key = |column: &ColumnRanges| IndexKey {
            table,
            is_insert,
            column_index: column.column_index,
        };
        let columns = target.list_column_ranges();
        (columns.iter()).for_each(|column| self.update_column(create_key(column), writes));
        let iter_column = |column: ColumnRanges| {
            let index = &self.columns[&create_key(&column)];
            let entries = (column.ranges.into_iter()).flat_map(|range| {
                (index.keyed_writes).range((*range.start(), 0)..=(*range.end(), usize::MAX))
            });
            (entries.map(|(_, write_index)| write_index)).chain(&index.unkeyed_writes)
        };
        // Each column yields all covered writes, so the search ends with the most selective one.
        let mut iterators = Vec::from_iter(columns.into_iter().map(iter_column));
        let turns = (0..iterators.len()).cycle();
        turns.map_while(move |turn| Some(&writes[*iterators[turn].next()?]))
    }

    fn update_column(&mut self, key: IndexKey, writes: &[RowWrite]) {
        let column = self.columns.entry(key).or_default();
        let first_index = std::mem::replace(&mut column.scanned_count, writes.len());
        for (write_index, write) in (first_index..).zip(&writes[first_index..]) {
            if (write.row.table, write.is_insert) != (key.table, key.is_insert) {
                continue;
            }
            for value in write.iter_keys(key.column_index) {
                match value {
                    Some(value) => drop(column.keyed_writes.insert((value, write_index))),
                    None => column.unkeyed_writes.push(write_index),
                }
                self.size += value.map_or(size_of::<usize>(), |_| ENTRY_SIZE);
            }
        }
    }
}
