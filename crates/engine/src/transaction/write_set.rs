//! The rows that a transaction has written, which tell whose locks its commit must wait for.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tenure_protocol::SessionId;

use super::write_index::WriteIndex;
use crate::id_floors::GeneratedIds;
use crate::locks::{LockTable, LockTarget, RowKey, RowWrite, TableKey};
use crate::sqlite::TableUse;
use crate::trace::Footprint;

/// This many writes are cheaper to compare with a lock than to index.
const MAX_UNINDEXED_COUNT: usize = 64;

/// How the rowids that SQLite chose for a table can reach the client. A replay may choose others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GeneratedRowids {
    /// No column holds them.
    Hidden,
    /// A sequence could supply them instead.
    Reservable,
    Unreservable,
}

/// A rollback to a savepoint removes nothing from it.
#[derive(Default)]
pub struct WriteSet {
    rows: Vec<RowWrite>,
    summary: WriteSummary,
    index: RefCell<WriteIndex>,
    /// The result of [`Self::get_inserted_rows`], and the number of `rows` that it covers.
    inserted_rows: Option<(Rc<FxHashSet<RowKey>>, usize)>,
}

/// All of a [`WriteSet`] but its rows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct WriteSummary {
    /// The indexes of the rows that rollbacks to savepoints have undone. Sorted and disjoint.
    undone_ranges: Vec<Range<usize>>,
    /// Includes virtual tables, for which SQLite reports no rows.
    tables: Vec<TableKey>,
    /// Emptied as a whole, for which SQLite reports no rows either.
    cleared_tables: Vec<TableKey>,
    unreserved_tables: Vec<(TableKey, GeneratedRowids)>,
    /// A statement has read a rowid of those tables, and may have copied it anywhere.
    has_exposed_rowid: bool,
    /// Pairs of a table and one into which a trigger may have copied its generated ids.
    id_copies: Vec<(TableKey, TableKey)>,
    has_changed_row: bool,
    generated_ids: BTreeMap<TableKey, GeneratedIds>,
    has_rollback: bool,
    size: usize,
}

impl WriteSet {
    pub fn from_step(footprint: &mut Footprint) -> Self {
        let (rows, traits) = (std::mem::take(&mut footprint.writes), &footprint.traits);
        let mut unreserved_tables = Vec::new();
        for write in rows.iter().filter(|write| write.is_insert) {
            let rowids = match traits.insert_target {
                _ if write.row.rowid == 0 => None,
                Some((table, rowids)) if table == write.row.table => rowids,
                _ => Some(GeneratedRowids::Unreservable),
            };
            add_distinct(
                &mut unreserved_tables,
                rowids.map(|it| (write.row.table, it)),
            );
        }
        let table_use = traits.table_use.as_deref();
        let has_inserts = |table: &TableKey| unreserved_tables.iter().any(|(it, _)| it == table);
        for (_, ids) in footprint
            .generated_ids
            .iter_mut()
            .filter(|(it, _)| !has_inserts(it))
        {
            ids.first = i64::MAX;
        }
        let mut id_copies = Vec::new();
        // Showing any other ids would lock the inserts into their table.
        if let Some((target, Some(GeneratedRowids::Reservable))) = traits.insert_target
            && footprint.generated_ids.contains_key(&target)
        {
            let copies = table_use
                .iter()
                .flat_map(|it| it.written_tables.iter().skip(1));
            id_copies.extend(copies.map(|copy| (target, *copy)));
        }
        let summary = WriteSummary {
            id_copies,
            size: rows.iter().map(RowWrite::get_size).sum(),
            has_changed_row: rows.iter().any(|write| !write.is_insert),
            undone_ranges: Vec::new(),
            generated_ids: std::mem::take(&mut footprint.generated_ids),
            has_rollback: false,
            tables: (table_use.map(|it| it.written_tables.clone())).unwrap_or_default(),
            cleared_tables: Vec::from_iter(table_use.and_then(TableUse::get_cleared_table)),
            unreserved_tables,
            has_exposed_rowid: traits.reads_rowid,
        };
        Self::from_parts(rows, summary)
    }

    pub fn from_parts(rows: Vec<RowWrite>, summary: WriteSummary) -> Self {
        Self {
            rows,
            summary,
            ..Self::default()
        }
    }

    pub fn append(&mut self, mut step: Self) {
        match self.rows.is_empty() {
            true => self.rows = step.rows,
            false => self.rows.append(&mut step.rows),
        }
        let (all, step) = (&mut self.summary, step.summary);
        add_distinct(&mut all.tables, step.tables);
        add_distinct(&mut all.cleared_tables, step.cleared_tables);
        add_distinct(&mut all.unreserved_tables, step.unreserved_tables);
        add_distinct(&mut all.id_copies, step.id_copies);
        all.has_exposed_rowid |= step.has_exposed_rowid && !all.unreserved_tables.is_empty();
        all.has_changed_row |= step.has_changed_row;
        all.size += step.size;
        for (table, ids) in step.generated_ids {
            all.generated_ids.entry(table).or_insert(ids).append(ids);
        }
    }

    /// Marks all rows but the first `row_count` as undone.
    pub fn roll_back_to(&mut self, row_count: usize) {
        self.summary.has_rollback = true;
        let ranges = &mut self.summary.undone_ranges;
        if row_count < self.rows.len() {
            ranges.truncate(ranges.partition_point(|range| range.start < row_count));
            ranges.push(row_count..self.rows.len());
        }
        self.inserted_rows.take_if(|(_, count)| *count > row_count);
    }

    /// Returns whether a row was written and not undone, even if with the values that it already had.
    pub fn has_written_row(&self) -> bool {
        self.summary
            .undone_ranges
            .iter()
            .map(Range::len)
            .sum::<usize>()
            < self.rows.len()
    }

    /// Returns whether any statement was a write, whatever its effect.
    pub fn has_write_statement(&self) -> bool {
        !self.summary.tables.is_empty()
    }

    /// Leaves out the inserts that were undone.
    pub fn get_inserted_rows(&mut self) -> Rc<FxHashSet<RowKey>> {
        let (inserted_rows, count) = self.inserted_rows.get_or_insert_default();
        let ranges = &self.summary.undone_ranges;
        for index in std::mem::replace(count, self.rows.len())..self.rows.len() {
            let range = ranges.get(ranges.partition_point(|range| range.end <= index));
            if self.rows[index].is_insert && range.is_none_or(|range| index < range.start) {
                Rc::make_mut(inserted_rows).insert(self.rows[index].row);
            }
        }
        inserted_rows.clone()
    }

    pub fn get_summary(&self) -> &WriteSummary {
        &self.summary
    }

    pub fn get_rows(&self) -> &[RowWrite] {
        &self.rows
    }

    /// Returns the updated or deleted rows that `target` covers, sorted so that transactions tend to
    /// lock them in one order. Returns `None` if they exceed `max_count`, or have no rowids.
    pub fn list_changed_rows(&self, target: &LockTarget, max_count: usize) -> Option<Vec<RowKey>> {
        let mut rows = BTreeSet::new();
        let is_unlistable = self.search_writes(target, false, |write| {
            rows.insert(write.row);
            rows.len() > max_count || write.row.rowid == 0
        });
        (!is_unlistable).then(|| Vec::from_iter(rows))
    }

    pub fn get_size(&self) -> usize {
        let inserted_count = (self.inserted_rows.as_ref()).map_or(0, |(rows, _)| rows.capacity());
        self.summary.size + self.index.borrow().get_size() + inserted_count * size_of::<RowKey>()
    }

    /// Returns the tables in which SQLite chose rowids.
    pub fn get_unreserved_tables(&self) -> &[(TableKey, GeneratedRowids)] {
        &self.summary.unreserved_tables
    }

    /// Has only `AUTOINCREMENT` tables.
    pub fn get_generated_ids(&self) -> &BTreeMap<TableKey, GeneratedIds> {
        &self.summary.generated_ids
    }

    pub fn mark_ids_shown(&mut self, tables: &[TableKey]) {
        for table in tables {
            (self.summary.generated_ids.entry(*table)).and_modify(|ids| ids.is_shown = true);
        }
    }

    /// Keeps [`GeneratedIds::has_jump`], which applies to later ids.
    pub fn clear_generated_ids(&mut self) {
        (self.summary.generated_ids)
            .retain(|_, ids| std::mem::replace(ids, GeneratedIds::JUMP).has_jump);
    }

    /// Returns whether the transaction has rolled back to a savepoint.
    pub fn has_rollback(&self) -> bool {
        self.summary.has_rollback
    }

    /// Returns whether any write is an update or a deletion.
    pub fn has_changed_row(&self) -> bool {
        self.summary.has_changed_row
    }

    pub fn has_exposed_rowid(&self) -> bool {
        self.summary.has_exposed_rowid
    }

    /// Returns whether `target` covers a write of a trigger that may have copied an id of `table`.
    pub fn has_id_copy_in(&self, table: TableKey, target: &LockTarget) -> bool {
        (target.get_table()).is_some_and(|copy| self.summary.id_copies.contains(&(table, copy)))
            && self.has_write_in(&target.extend_to_smaller_rowids())
    }

    pub fn has_insert_in(&self, target: &LockTarget) -> bool {
        self.search_writes(target, true, |_| true)
    }

    pub fn has_write_in(&self, target: &LockTarget) -> bool {
        let Some(table) = target
            .get_table()
            .filter(|it| self.summary.tables.contains(it))
        else {
            return false;
        };
        matches!(target, LockTarget::Table(_))
            || self.summary.cleared_tables.contains(&table)
            || self.search_writes(target, false, |_| true)
            || self.has_insert_in(target)
    }

    /// Returns whether `predicate` holds for any write that `target` covers and that has `is_insert`.
    fn search_writes(
        &self,
        target: &LockTarget,
        is_insert: bool,
        mut predicate: impl FnMut(&RowWrite) -> bool,
    ) -> bool {
        let is_match = |write: &RowWrite| {
            write.is_insert == is_insert && target.covers_write(write) && predicate(write)
        };
        match target.get_table() {
            Some(table) if self.rows.len() > MAX_UNINDEXED_COUNT => (self.index.borrow_mut())
                .iter_candidates(&self.rows, (table, target), is_insert)
                .any(is_match),
            _ => self.rows.iter().any(is_match),
        }
    }

    /// Returns the locks of other sessions that cover any of the writes, each once.
    pub fn list_blocking_targets(&self, locks: &LockTable, session: SessionId) -> Vec<LockTarget> {
        let (mut targets, mut distinct_targets) = (Vec::new(), FxHashSet::default());
        let mut add_target = |target: LockTarget| {
            if locks.is_blocking_write(session, &target) && distinct_targets.insert(target.clone())
            {
                targets.push(target);
            }
        };
        if self.rows.len() <= MAX_UNINDEXED_COUNT {
            for write in &self.rows {
                locks.find_blocking_target(session, write, |target| {
                    add_target(target.clone());
                    false
                });
            }
        } else {
            let mut tables = BTreeSet::new();
            for write in &self.rows {
                tables.insert(write.row.table);
                add_target(LockTarget::Row(write.row));
            }
            (tables.into_iter())
                .flat_map(|table| locks.list_blocking_ranges(session, table))
                .filter(|it| self.has_insert_in(it) || self.search_writes(it, false, |_| true))
                .for_each(&mut add_target);
        }
        (self.summary.tables.iter()).for_each(|table| add_target(LockTarget::Table(*table)));
        (self.summary.cleared_tables.iter())
            .flat_map(|table| locks.list_blocking_targets(session, *table))
            .for_each(add_target);
        targets
    }
}

fn add_distinct<T: PartialEq>(items: &mut Vec<T>, new_items: impl IntoIterator<Item = T>) {
    for item in new_items {
        if !items.contains(&item) {
            items.push(item);
        }
    }
}

#[cfg(test)]
mod tests;
