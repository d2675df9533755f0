//! Collects the rows of a table that change while an index on it is built.
//!
//! A row is recorded when it is written to pages, whether or not those commit. Their writer holds the write
//! lock until it ends, so under that lock the record covers every commit and no later one.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use bytes::Bytes;
use tenure_sql::Value;
use tenure_transaction::{FieldSet, Key, RowWrite, TreeId};

/// Includes the map's unused capacity.
const ROWID_BLOCK_SIZE: usize = 32;

#[derive(Default)]
pub struct ChangedRows {
    /// A bit for each rowid, by the quotient of that and 64.
    rowid_blocks: BTreeMap<i64, u64>,
    /// Any version of each row, in a table without rowids.
    records: BTreeMap<Key, Bytes>,
    pub row_count: usize,
    size: usize,
}

impl ChangedRows {
    fn add_rowid(&mut self, rowid: i64) {
        let (block, bit) = (
            self.rowid_blocks.entry(rowid >> 6).or_default(),
            1 << (rowid & 63),
        );
        self.size += if *block == 0 { ROWID_BLOCK_SIZE } else { 0 };
        self.row_count += usize::from(*block & bit == 0);
        *block |= bit;
    }

    fn add_record(&mut self, key: &Key, record: &[u8]) {
        self.records.entry(key.clone()).or_insert_with(|| {
            self.size += 2 * size_of::<(Key, Bytes)>() + key.get_heap_size() + record.len();
            self.row_count += 1;
            Bytes::copy_from_slice(record)
        });
    }

    /// Returns each row's parameter for [`IndexQuery::RowEntry`](crate::sqlite::IndexQuery::RowEntry).
    pub fn iter_rows(&self) -> impl Iterator<Item = Value<'_>> {
        let rowids = self.rowid_blocks.iter().flat_map(|(quotient, block)| {
            let remainders = (0..64).filter(move |remainder| block >> remainder & 1 == 1);
            remainders.map(move |remainder| Value::Integer(quotient << 6 | remainder))
        });
        rowids.chain(
            self.records
                .values()
                .map(|record| Value::Blob(record[..].into())),
        )
    }
}

pub struct RowTracker {
    pub table: TreeId,
    has_rowids: bool,
    /// An update that changes none of these is ignored.
    fields: FieldSet,
    max_size: usize,
    rows: RefCell<ChangedRows>,
    /// Cleared once the table has changed in any way that `rows` does not show.
    is_complete: Cell<bool>,
}

impl RowTracker {
    pub fn new(table: TreeId, has_rowids: bool, fields: FieldSet, max_size: usize) -> Self {
        Self {
            table,
            has_rowids,
            fields,
            max_size,
            rows: RefCell::default(),
            is_complete: Cell::new(true),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete.get()
    }

    pub fn count_rows(&self) -> usize {
        self.rows.borrow().row_count
    }

    /// Needs the write lock.
    pub fn take_rows(&self) -> ChangedRows {
        self.rows.take()
    }

    fn add_row(&self, key: &Key, record: Option<&[u8]>) {
        let mut rows = self.rows.borrow_mut();
        match (key.to_rowid().filter(|_| self.has_rowids), record) {
            _ if rows.size > self.max_size => self.is_complete.set(false),
            (Some(rowid), _) => rows.add_rowid(rowid),
            (None, Some(record)) => rows.add_record(key, record),
            (None, None) => self.is_complete.set(false),
        }
    }
}

/// The row trackers of one database.
#[derive(Default)]
pub struct RowTrackers(RefCell<Vec<Weak<RowTracker>>>);

impl RowTrackers {
    /// Needs the write lock. It lasts until `tracker` is dropped.
    pub fn register_tracker(&self, tracker: &Rc<RowTracker>) {
        self.0.borrow_mut().push(Rc::downgrade(tracker));
    }

    pub fn is_empty(&self) -> bool {
        self.0.borrow().iter().all(|it| it.strong_count() == 0)
    }

    fn visit_trackers(&self, table: Option<TreeId>, visit: impl Fn(&RowTracker)) {
        self.0.borrow_mut().retain(|tracker| {
            let tracker = tracker.upgrade();
            let is_match = |it: &&RowTracker| table.is_none_or(|table| table == it.table);
            tracker
                .as_deref()
                .into_iter()
                .filter(is_match)
                .for_each(&visit);
            tracker.is_some()
        });
    }

    /// `writes` are a buffer's changes of `tree`.
    pub fn record_writes(&self, tree: TreeId, writes: &[RowWrite]) {
        self.visit_trackers(Some(tree), |tracker| {
            for write in writes {
                let records = write.old_record.as_ref().zip(write.new_record.as_ref());
                if records.is_none_or(|(old, new)| tracker.fields.has_difference(old, new)) {
                    tracker.add_row(&write.key, Some(write.get_record()));
                }
            }
        });
    }

    /// For a statement that writes pages.
    pub fn record_key(&self, tree: TreeId, key: &Key) {
        self.visit_trackers(Some(tree), |tracker| tracker.add_row(key, None));
    }

    /// `None` stands for every tree, and for the free list.
    pub fn record_rewrite(&self, tree: Option<TreeId>) {
        self.visit_trackers(tree, |tracker| tracker.is_complete.set(false));
    }
}
