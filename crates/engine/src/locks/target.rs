//! What can be locked, and which writes each lock delays.

use std::ops::RangeInclusive;
use std::rc::Rc;

use serde::{Deserialize, Serialize};

use super::{AdvisoryKey, Key, RangeRows};

#[cfg(test)]
thread_local! {
    /// Counts the calls of [`LockTarget::covers_write`].
    pub static COMPARISON_COUNT: std::cell::Cell<i64> = const { std::cell::Cell::new(0) };
}

/// The hash of a table's name, in any letter case.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableKey(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RowKey {
    pub table: TableKey,
    /// Zero for every row of a `WITHOUT ROWID` table.
    pub rowid: i64,
}

impl RowKey {
    fn get_rowid_key(self) -> Key {
        Key::from_value(&tenure_sql::Value::Integer(self.rowid))
    }
}

impl TableKey {
    /// FNV-1a, which is the same in every build that a transaction can move to.
    pub fn new(name: &[u8]) -> Self {
        let add_byte = |hash: u64, byte: &u8| {
            (hash ^ u64::from(byte.to_ascii_lowercase())).wrapping_mul(0x100_0000_01b3)
        };
        Self(name.iter().fold(0xcbf2_9ce4_8422_2325, add_byte))
    }
}

/// Two locks conflict if their targets are equal, or by the rule in `overlap`. A lock also delays each
/// write that it covers.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LockTarget {
    /// Shared by the transactions that write or lock rows. An exclusive transaction writes it.
    Schema,
    /// One rowid, whether or not its row exists.
    Row(RowKey),
    /// The rows that pass all the filters, before or after a write.
    Range(TableKey, Rc<[ColumnFilter]>),
    /// The rows that are inserted into the table.
    Inserts(TableKey),
    Table(TableKey),
    /// It covers no data, and the session's [`AdvisoryLocks`](super::AdvisoryLocks) release it.
    Advisory(AdvisoryKey),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ColumnFilter {
    /// `None` is the rowid.
    pub column_index: Option<usize>,
    pub keys: KeyFilter,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum KeyFilter {
    OneOf(Vec<Key>),
    AtLeast(Key),
    AtMost(Key),
}

/// Contains every key of one column that a target's filters accept.
pub struct ColumnRanges {
    /// `None` is the rowid.
    pub column_index: Option<usize>,
    pub ranges: Vec<RangeInclusive<Key>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LockMode {
    Shared,
    Exclusive,
    /// For the commit of a write that the target covers. It delays no other write.
    Write,
}

/// In the order in which waiters are chosen to end a deadlock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LockPurpose {
    /// A read that a write will probably follow. It goes on without the lock.
    Prediction,
    /// A read after a write. It shares the lock, and so precedes the holder.
    Read,
    /// The wait to become exclusive. This and the next two ignore the holder, which may then fail.
    Exclusion,
    Commit,
    /// Rows that the transaction has written and shows to its client.
    OwnWrite,
    /// `FOR UPDATE`, `FOR SHARE` or an advisory lock, which fails.
    LockingClause,
}

#[derive(Clone, Debug)]
pub struct LockRequest {
    pub target: LockTarget,
    pub mode: LockMode,
    pub purpose: LockPurpose,
    /// `target` is a range whose rows have no locks of their own.
    pub is_unlisted: bool,
    /// The rows of an unlisted range that conflict with other locks.
    pub rows: RangeRows,
}

/// An insert, update or deletion of one row.
#[derive(Clone, Serialize, Deserialize)]
pub struct RowWrite {
    pub row: RowKey,
    pub is_insert: bool,
    /// The leading columns before and after the write. Both are empty if they were not recorded.
    pub images: [Vec<Key>; 2],
}

impl LockMode {
    pub fn conflicts_with(self, other: Self) -> bool {
        self != other || self == Self::Exclusive
    }
}

impl LockRequest {
    pub fn new(target: LockTarget, mode: LockMode, purpose: LockPurpose) -> Self {
        Self {
            target,
            mode,
            purpose,
            is_unlisted: false,
            rows: RangeRows::default(),
        }
    }

    pub fn with_unlisted_rows(mut self, has_unlisted_rows: bool) -> Self {
        self.is_unlisted = has_unlisted_rows
            && matches!(self.target, LockTarget::Range(..) | LockTarget::Table(_));
        self
    }

    pub fn for_own_write(target: LockTarget) -> Self {
        Self::new(target, LockMode::Exclusive, LockPurpose::OwnWrite)
    }
}

impl LockTarget {
    /// Returns the bytes that a lock on this target takes in the lock table and its indexes.
    pub(super) fn estimate_lock_size(&self) -> usize {
        const LOCK_SIZE: usize = 500;
        const INDEXED_KEY_SIZE: usize = 200;
        let count_keys = |filter: &ColumnFilter| match &filter.keys {
            KeyFilter::OneOf(keys) => keys.len(),
            _ => 1,
        };
        match self {
            Self::Range(_, filters) => {
                LOCK_SIZE + INDEXED_KEY_SIZE * filters.iter().map(count_keys).sum::<usize>()
            }
            _ => LOCK_SIZE,
        }
    }

    pub fn get_table(&self) -> Option<TableKey> {
        match self {
            Self::Schema | Self::Advisory(_) => None,
            Self::Row(row) => Some(row.table),
            Self::Range(table, _) | Self::Inserts(table) | Self::Table(table) => Some(*table),
        }
    }

    /// Returns a target that covers each insert which this one would cover with the same or a larger
    /// rowid.
    pub fn extend_to_smaller_rowids(&self) -> Self {
        match self {
            Self::Row(row) => {
                let filter = ColumnFilter {
                    column_index: None,
                    keys: KeyFilter::AtMost(row.get_rowid_key()),
                };
                Self::Range(row.table, Rc::new([filter]))
            }
            Self::Range(table, filters) if filters.iter().any(|it| it.column_index.is_none()) => {
                Self::Table(*table)
            }
            _ => self.clone(),
        }
    }

    /// Returns at least one column.
    pub fn list_column_ranges(&self) -> Vec<ColumnRanges> {
        let rowids = match self {
            Self::Range(_, filters) if !filters.is_empty() => {
                let mut columns = Vec::from_iter(filters.iter().map(|it| it.column_index));
                columns.sort_unstable();
                columns.dedup();
                return (columns.into_iter().map(|it| ColumnRanges::new(it, filters))).collect();
            }
            Self::Row(row) => row.get_rowid_key()..=row.get_rowid_key(),
            _ => Key::MIN..=Key::MAX,
        };
        vec![ColumnRanges {
            column_index: None,
            ranges: Vec::from([rowids]),
        }]
    }

    /// Returns false only if no row can be in both targets.
    pub(super) fn may_overlap(&self, other: &Self) -> bool {
        self.get_table() == other.get_table()
            && match (self, other) {
                (Self::Range(_, filters), Self::Row(row)) => (filters.iter()).all(|it| {
                    it.column_index.is_some() || it.keys.contains_key(&row.get_rowid_key())
                }),
                (Self::Range(_, filters), Self::Range(_, others)) => filters.iter().all(|filter| {
                    (others.iter()).all(|it| {
                        it.column_index != filter.column_index || it.keys.intersects(&filter.keys)
                    })
                }),
                _ => true,
            }
    }

    pub fn covers_write(&self, write: &RowWrite) -> bool {
        #[cfg(test)]
        COMPARISON_COUNT.set(COMPARISON_COUNT.get() + 1);
        self.get_table() == Some(write.row.table)
            && match self {
                Self::Schema | Self::Table(_) => true,
                Self::Advisory(_) => false,
                Self::Row(row) => *row == write.row,
                Self::Inserts(_) => write.is_insert,
                Self::Range(_, filters) => write.passes_filters(filters),
            }
    }
}

impl ColumnRanges {
    fn new(column_index: Option<usize>, filters: &[ColumnFilter]) -> Self {
        let (mut start, mut end) = (Key::MIN, Key::MAX);
        for filter in filters.iter().filter(|it| it.column_index == column_index) {
            match &filter.keys {
                KeyFilter::OneOf(keys) => {
                    let ranges = keys.iter().map(|key| *key..=*key).collect();
                    return Self {
                        column_index,
                        ranges,
                    };
                }
                KeyFilter::AtLeast(bound) => start = start.max(*bound),
                KeyFilter::AtMost(bound) => end = end.min(*bound),
            }
        }
        let range = start.is_at_most(&end).then(|| start.create_range_to(end));
        Self {
            column_index,
            ranges: Vec::from_iter(range),
        }
    }
}

impl RowWrite {
    pub fn get_size(&self) -> usize {
        size_of::<Self>()
            + self
                .images
                .iter()
                .map(|image| size_of_val(&**image))
                .sum::<usize>()
    }

    /// Yields the key in each image for a column, or for the rowid. `None` passes every filter.
    pub fn iter_keys(&self, column_index: Option<usize>) -> impl Iterator<Item = Option<Key>> {
        let read_key = |image: &Vec<Key>| image.get(column_index?).copied();
        let mut keys = self.images.iter().filter(|it| !it.is_empty()).map(read_key);
        let (first, second) = match column_index {
            Some(_) => (keys.next().flatten(), keys.next()),
            None => (Some(self.row.get_rowid_key()), None),
        };
        std::iter::once(first).chain(second.filter(|key| *key != first))
    }

    fn passes_filters(&self, filters: &[ColumnFilter]) -> bool {
        let passes = |image: &[Key]| {
            filters.iter().all(|filter| match filter.column_index {
                Some(index) => (image.get(index)).is_none_or(|key| filter.keys.contains_key(key)),
                None => filter.keys.contains_key(&self.row.get_rowid_key()),
            })
        };
        match &self.images {
            [old, image] | [image, old] if old.is_empty() => passes(image),
            [old, new] => passes(old) || passes(new),
        }
    }
}

impl KeyFilter {
    fn intersects(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::OneOf(keys), filter) | (filter, Self::OneOf(keys)) => {
                keys.iter().any(|key| filter.contains_key(key))
            }
            (Self::AtLeast(start), Self::AtMost(end))
            | (Self::AtMost(end), Self::AtLeast(start)) => start.is_at_most(end),
            _ => true,
        }
    }

    fn contains_key(&self, key: &Key) -> bool {
        match self {
            Self::OneOf(keys) => keys.contains(key),
            Self::AtLeast(bound) => bound.is_at_most(key),
            Self::AtMost(bound) => key.is_at_most(bound),
        }
    }
}
