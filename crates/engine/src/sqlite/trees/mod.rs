//! Intercepts SQLite at the B-trees of its main database.
//!
//! While a [`TreeAccess`] is attached to a connection, the cursors of its statements read the union of
//! the committed trees and a [`WriteBuffer`], and write only to that buffer. `apply` later writes the
//! buffer to the trees, without SQL. `patches/tree_hook.h` is the other side of the interception.

mod apply;
mod callbacks;
mod claims;
mod cte_write_conflicts;
mod cursor;
pub(super) mod ffi;
mod filter;
mod hook;
mod lock_functions;
pub(super) mod stored;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::rc::{Rc, Weak};

use tenure_protocol::{Lsn, SqlError, SqlState};
use tenure_transaction::{
    Key, LockMode, Read, RemovedRow, RowLocation, RowWrite, SortBound, TreeId, TreeSchema,
    WriteBuffer,
};

pub use self::cte_write_conflicts::Tracker;
pub(super) use self::hook::{TreeHook, find_collation};
pub(super) use self::lock_functions::register_lock_functions;
pub use self::lock_functions::{ClauseOutcome, ClauseRow};
use crate::row_state::clause_state::{ClaimId, CursorKeys};

/// The tree of `sqlite_schema`.
pub const SCHEMA_TREE: TreeId = TreeId(1);
/// The root page that `sqlite_schema` shows for every object without a B-tree.
pub const VIEW_AND_TRIGGER_TREE: TreeId = TreeId(0);

/// The constraint for which SQLite has looked up a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyLookup {
    Uniqueness,
    ForeignKeyParent,
    /// An update is about to change a unique key of the row.
    KeyChange,
    /// An update has found the row, and has yet to run its `BEFORE` triggers or to test an upsert's `WHERE`.
    UpdateTarget,
    /// Like [`Self::UpdateTarget`], for a delete or for an update that assigns a unique key.
    DeleteTarget,
}

impl KeyLookup {
    pub fn get_lock_mode(self) -> LockMode {
        match self {
            Self::Uniqueness => LockMode::DuplicateCheck,
            Self::ForeignKeyParent => LockMode::KeyShare,
            Self::KeyChange => LockMode::Delete,
            Self::UpdateTarget => LockMode::NoKeyExclusive,
            Self::DeleteTarget => LockMode::Exclusive,
        }
    }
}

/// How many rows [`TreeAccess::record_page_removal`] and [`TreeAccess::record_page_row`] have kept.
#[derive(Clone, Copy, Default)]
pub struct PageLogPosition {
    pub removal_count: usize,
    pub row_count: usize,
}

/// The writes that a query sees.
#[derive(Clone, Copy)]
pub struct WritePosition {
    pub buffer_length: usize,
    pub page_row_position: usize,
}

/// What a running statement tells its transaction. An error ends the statement.
pub trait TreeAccess {
    /// Returns false if the statement writes pages.
    fn is_buffered(&self) -> bool;

    fn get_buffer(&self) -> &RefCell<WriteBuffer>;

    /// Returns how many of the buffer's writes the statement sees.
    fn get_visible_length(&self) -> usize;

    fn is_read_committed(&self) -> bool {
        false
    }

    /// Returns whether the statement may go on at the newer snapshot `lsn`, which it then must.
    fn try_set_snapshot_lsn(&self, _lsn: Lsn) -> bool {
        false
    }

    fn get_page_log_position(&self) -> PageLogPosition {
        PageLogPosition::default()
    }

    /// Follows the rollback of the page writes after `position`.
    fn truncate_page_logs(&self, _position: PageLogPosition) {}

    /// Returns whether `error` may be due to a row that has changed since the snapshot. It must then end the attempt.
    fn must_repeat_at_head(&self, _error: &SqlError) -> bool {
        false
    }

    /// Precedes each cursor of a buffered statement. Returns false if it may read `tree` with an ordinary one, which
    /// counts as a read of all its keys.
    fn must_merge_tree(&self, tree: TreeId) -> bool;

    /// Returns false if [`Self::record_read`] does nothing.
    fn records_reads(&self) -> bool;

    fn record_read(&self, read: Read);

    /// Reports a read of a foreign key's check, for which a lock of the statement stands.
    fn record_check_read(&self, _read: Read) {}

    /// Reports a read of a table that has a clause with `SKIP LOCKED`.
    fn record_skipping_scan(&self, _claim: Option<ClaimId>, _read: Read) {}

    /// Reports the row at which `_claim` has reached its limit.
    fn set_scan_bound(&self, _claim: ClaimId, _bound: SortBound) {}

    /// Undoes [`Self::set_scan_bound`], since that query of `_table` runs again.
    fn remove_scan_bound(&self, _claim: ClaimId, _table: TreeId) {}

    /// Returns whether the statement needs [`Self::record_table_read`].
    fn records_tables(&self) -> bool {
        false
    }

    /// Precedes each read cursor on `table` or one of its indexes.
    fn record_table_read(&self, _table: TreeId) {}

    /// Precedes each write cursor on `table`, whether or not that finds a row.
    fn lock_written_table(&self, _table: TreeId) -> Result<(), SqlError> {
        Ok(())
    }

    /// Fails if the statement may not update or delete an existing row of `table`.
    fn check_row_overwrite(&self, _table: TreeId) -> Result<(), SqlError> {
        Ok(())
    }

    /// Follows a lookup that has found the entry whose lock key is `key`.
    fn lock_found_key(
        &self,
        tree: &TreeSchema,
        key: Key,
        lookup: KeyLookup,
    ) -> Result<(), SqlError>;

    /// The default suits an access whose statements have no locking clause.
    fn lock_clause_row(&self, _row: ClauseRow<'_>) -> Result<ClauseOutcome, SqlError> {
        Err(SqlError::new(
            SqlState::INTERNAL_ERROR,
            "this statement cannot lock rows",
        ))
    }

    /// Makes [`Self::has_tracked_write`] cover the statement's further writes of the rows that `cursor` has yet to check, and returns their start.
    fn track_writes(&self, _cursor: Weak<CursorKeys>) -> Option<WritePosition> {
        None
    }

    /// Returns whether the statement has written the row since `position`. Fails if that is unknown.
    fn has_tracked_write(
        &self,
        _position: WritePosition,
        _table: TreeId,
        _key: &Key,
    ) -> Result<bool, SqlError> {
        Ok(false)
    }

    /// Follows the row that has `key` at the statement's snapshot through all later commits.
    fn locate_row(&self, _table: &TreeSchema, _key: &Key) -> RowLocation {
        RowLocation::Unmoved
    }

    /// Follows the key-share lock on a parent that was found by `key` in the unique index `tree`. A commit
    /// after the snapshot may have changed that key without deleting the row.
    fn check_parent_key(&self, _tree: TreeId, _key: &Key) -> Result<(), SqlError> {
        Ok(())
    }

    /// Follows a lookup of a write cursor that has not found `key`.
    fn record_absent_key(&self, _tree: &Rc<TreeSchema>, _key: &Key) {}

    /// Locks the keys of [`Self::record_absent_key`] since the last write, as their insert would.
    fn lock_absent_keys(&self) -> Result<(), SqlError> {
        Ok(())
    }

    /// Returns whether the entry that a parent lookup has found and locked by `key` must count as missing.
    fn is_parent_hidden(&self, _tree: TreeId, _key: &Key) -> Result<bool, SqlError> {
        Ok(false)
    }

    /// Returns whether a `REPEATABLE READ` transaction writes pages at a newer state than its snapshot.
    fn has_left_snapshot(&self) -> bool {
        false
    }

    /// Reports that a statement which writes pages may show or overwrite a row of `table`.
    fn record_page_read(&self, _table: TreeId) {}

    /// Counts the tables of [`Self::record_page_read`] that differ at the transaction's snapshot, and so fail the statement.
    fn count_newer_tables(&self) -> usize {
        0
    }

    /// Exempts those tables from the index `start` on. The tables `copies` may have their rows.
    fn allow_newer_tables(&self, _start: usize, _copies: &[TreeId]) {}

    /// Returns whether the transaction has written a row of `table`.
    fn has_written_table(&self, _table: TreeId) -> bool {
        false
    }

    /// Adds `write` to the buffer.
    fn write_entry(&self, tree: &TreeSchema, write: RowWrite) -> Result<(), SqlError>;

    /// Precedes a change of `tree` that bypasses the buffer. Unless `is_whole_tree`, a cursor makes it.
    fn prepare_page_write(&self, tree: TreeId, is_whole_tree: bool) -> Result<(), SqlError>;

    /// Returns whether a statement that writes pages needs [`Self::check_page_entry`].
    fn checks_page_entries(&self) -> bool {
        false
    }

    /// Follows [`Self::check_page_entry`] for a row that the statement deletes or moves.
    fn record_page_removal(&self, _row: RemovedRow) {}

    /// Follows [`Self::check_page_entry`] for a row that the statement inserts or overwrites.
    fn record_page_row(&self, _table: TreeId, _key: &Key) {}

    /// Reports a key that a buffered statement would lock in `mode`.
    fn check_page_entry(
        &self,
        _tree: &TreeSchema,
        _key: Key,
        _mode: LockMode,
    ) -> Result<(), SqlError> {
        Ok(())
    }
}
