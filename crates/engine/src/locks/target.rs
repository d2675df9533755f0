//! What can be locked, and which writes each lock delays.

use std::rc::Rc;

use serde::{Deserialize, Serialize};

use super::{AdvisoryKey, Key};

/// The hash of a table's name, in any letter case.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableKey(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RowKey {
    pub table: TableKey,
    /// Zero for every row of a `WITHOUT ROWID` table.
    pub rowid: i64,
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

/// Two locks conflict only if their targets are equal. A lock also delays each write that it covers.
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
}

/// An insert, update or deletion of one row.
#[derive(Clone)]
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
        }
    }

    pub fn for_own_write(target: LockTarget) -> Self {
        Self::new(target, LockMode::Exclusive, LockPurpose::OwnWrite)
    }
}

impl LockTarget {
    pub fn get_table(&self) -> Option<TableKey> {
        match self {
            Self::Schema | Self::Advisory(_) => None,
            Self::Row(row) => Some(row.table),
            Self::Range(table, _) | Self::Inserts(table) | Self::Table(table) => Some(*table),
        }
    }

    /// Returns whether it would cover `insert` with some rowid that is at least the present one.
    pub fn may_cover_later_rowid(&self, insert: &RowWrite) -> bool {
        match self {
            Self::Row(row) => row.table == insert.row.table && row.rowid >= insert.row.rowid,
            Self::Range(table, filters) if filters.iter().any(|it| it.column_index.is_none()) => {
                *table == insert.row.table
            }
            _ => self.covers_write(insert),
        }
    }

    pub fn covers_write(&self, write: &RowWrite) -> bool {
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

impl RowWrite {
    fn passes_filters(&self, filters: &[ColumnFilter]) -> bool {
        let passes = |image: &[Key]| {
            filters.iter().all(|filter| match filter.column_index {
                Some(index) => (image.get(index)).is_none_or(|key| filter.keys.contains_key(key)),
                None => {
                    let rowid = tenure_sql::Value::Integer(self.row.rowid);
                    filter.keys.contains_key(&Key::from_value(&rowid))
                }
            })
        };
        match &self.images {
            [old, image] | [image, old] if old.is_empty() => passes(image),
            [old, new] => passes(old) || passes(new),
        }
    }
}

impl KeyFilter {
    fn contains_key(&self, key: &Key) -> bool {
        match self {
            Self::OneOf(keys) => keys.contains(key),
            Self::AtLeast(bound) => bound.is_at_most(key),
            Self::AtMost(bound) => key.is_at_most(bound),
        }
    }
}
