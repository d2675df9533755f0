//! The rows that a transaction has written, which tell whose locks its commit must wait for.

use tenure_protocol::SessionId;

use crate::locks::{LockTable, LockTarget, RowKey, RowWrite, TableKey};
use crate::sqlite::TableUse;
use crate::trace::Footprint;

/// A statement that shows more of its transaction's writes locks only their key range.
const MAX_LOCKED_ROW_COUNT: usize = 64;

/// How the rowids that SQLite chose for a table can reach the client. A replay may choose others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    /// Includes virtual tables, for which SQLite reports no rows.
    tables: Vec<TableKey>,
    /// Emptied as a whole, for which SQLite reports no rows either.
    cleared_tables: Vec<TableKey>,
    unreserved_tables: Vec<(TableKey, GeneratedRowids)>,
    /// A statement has read a rowid of those tables, and may have copied it anywhere.
    has_exposed_rowid: bool,
    has_changed_row: bool,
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
        let images = rows.iter().flat_map(|write| &write.images);
        Self {
            size: size_of_val(&*rows) + images.map(|image| size_of_val(&**image)).sum::<usize>(),
            has_changed_row: rows.iter().any(|write| !write.is_insert),
            rows,
            tables: (table_use.map(|it| it.written_tables.clone())).unwrap_or_default(),
            cleared_tables: Vec::from_iter(table_use.and_then(TableUse::get_cleared_table)),
            unreserved_tables,
            has_exposed_rowid: traits.reads_rowid,
        }
    }

    pub fn append(&mut self, mut step: Self) {
        match self.rows.is_empty() {
            true => self.rows = step.rows,
            false => self.rows.append(&mut step.rows),
        }
        add_distinct(&mut self.tables, step.tables);
        add_distinct(&mut self.cleared_tables, step.cleared_tables);
        add_distinct(&mut self.unreserved_tables, step.unreserved_tables);
        self.has_exposed_rowid |= step.has_exposed_rowid && !self.unreserved_tables.is_empty();
        self.has_changed_row |= step.has_changed_row;
        self.size += step.size;
    }

    pub fn get_rows(&self) -> &[RowWrite] {
        &self.rows
    }

    /// Returns the updated or deleted rows that pass `filter`, sorted so that transactions tend to lock
    /// them in one order. Returns `None` if they are too many, or have no rowids.
    pub fn list_changed_rows(&self, filter: impl Fn(&RowWrite) -> bool) -> Option<Vec<RowKey>> {
        let writes = (self.rows.iter()).filter(|write| !write.is_insert && filter(write));
        let mut rows: Vec<_> = writes.map(|write| write.row).collect();
        rows.sort_unstable();
        rows.dedup();
        (rows.len() <= MAX_LOCKED_ROW_COUNT && rows.iter().all(|row| row.rowid != 0))
            .then_some(rows)
    }

    pub fn get_size(&self) -> usize {
        self.size
    }

    /// Returns the tables in which SQLite chose rowids.
    pub fn get_unreserved_tables(&self) -> &[(TableKey, GeneratedRowids)] {
        &self.unreserved_tables
    }

    /// Returns whether any write is an update or a deletion.
    pub fn has_changed_row(&self) -> bool {
        self.has_changed_row
    }

    pub fn has_exposed_rowid(&self) -> bool {
        self.has_exposed_rowid
    }

    pub fn has_write_in(&self, target: &LockTarget) -> bool {
        let Some(table) = target.get_table().filter(|it| self.tables.contains(it)) else {
            return false;
        };
        matches!(target, LockTarget::Table(_))
            || self.cleared_tables.contains(&table)
            || self.rows.iter().any(|write| target.covers_write(write))
    }

    /// Returns the locks of other sessions that cover any of the writes.
    pub fn list_blocking_targets(&self, locks: &LockTable, session: SessionId) -> Vec<LockTarget> {
        let mut targets = Vec::new();
        for write in &self.rows {
            locks.collect_blocking_targets(session, write, &mut targets);
        }
        let tables = self.tables.iter().map(|table| LockTarget::Table(*table));
        targets.extend(tables.filter(|target| locks.is_blocking_write(session, target)));
        for table in &self.cleared_tables {
            targets.extend(locks.list_blocking_targets(session, *table));
        }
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
