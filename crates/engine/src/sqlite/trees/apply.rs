//! Writes the changes of a buffer to SQLite's B-trees.

use std::cmp::Ordering;
use std::ffi::{CStr, c_int};
use std::ptr;

use rusqlite::ffi::{SQLITE_INTERNAL, sqlite3_errstr};
use tenure_pages::PageView;
use tenure_protocol::SqlError;
use tenure_runtime::coroutine::record_work;
use tenure_sql::map_error;
use tenure_transaction::{RowWrite, TreeId};

use super::ffi::{self, BtCursor, KeyInfo};
use super::hook::KnownTree;
use super::stored::{CodeResult, StoredTree, check_code};
use crate::sqlite::Handle;
use crate::sqlite::lookahead::{convert_failure, load_probed_pages, run_if_due};
use crate::sqlite::statement::convert_string;
use crate::sqlite::vfs::SKIPPED_READ_CODE;
use crate::task::with_current_task;

/// The cost of one seek and one change of a page, in the unit of [`record_work`].
const CHANGE_COST: usize = 2048;
/// Bounds the seeks that one miss causes if the other leaves are cached.
const MAX_CHANGES_PER_PAGE: usize = 8;

struct WriteCursor {
    raw: *mut BtCursor,
    key_info: *mut KeyInfo,
}

impl Drop for WriteCursor {
    fn drop(&mut self) {
        // SAFETY: each pointer is null, or comes from `tenure_open_tree`.
        unsafe { ffi::tenure_close_tree(self.raw, self.key_info) };
    }
}

impl Handle {
    /// Runs on a coroutine, after `BEGIN`, on a file that allows writes and with its schema loaded.
    /// `changes` are grouped by tree. After a failure, SQLite's transaction must be rolled back.
    pub fn apply_changes(&self, changes: &[RowWrite]) -> Result<(), SqlError> {
        // SAFETY: the connection is open.
        check_code(unsafe { ffi::tenure_begin_page_writes(self.get_raw()) })
            .map_err(convert_code)?;
        let mut remaining_changes = changes;
        for tree_changes in changes.chunk_by(|left, right| left.tree == right.tree) {
            with_current_task(|task| {
                task.context
                    .row_trackers
                    .record_writes(tree_changes[0].tree, tree_changes)
            });
            let (_cursor, mut stored) = self.open_write_cursor(tree_changes[0].tree)?;
            for change in tree_changes {
                record_work(CHANGE_COST + change.new_record.as_ref().map_or(0, |it| it.len()))?;
                self.load_changed_pages(remaining_changes)
                    .map_err(convert_code)?;
                apply_change(&mut stored, change).map_err(convert_code)?;
                remaining_changes = &remaining_changes[1..];
            }
        }
        Ok(())
    }

    /// Like [`Self::apply_changes`], for some changes of one tree on an executor. That tracks no rows and fetches no pages.
    pub fn apply_tree_changes(&self, changes: &[&RowWrite]) -> Result<(), SqlError> {
        // SAFETY: the connection is open.
        check_code(unsafe { ffi::tenure_begin_page_writes(self.get_raw()) })
            .map_err(convert_code)?;
        let (_cursor, mut stored) = self.open_write_cursor(changes[0].tree)?;
        changes.iter().try_for_each(|change| {
            record_work(CHANGE_COST + change.new_record.as_ref().map_or(0, |it| it.len()))?;
            apply_change(&mut stored, change).map_err(convert_code)
        })
    }

    /// Returns the table of which `tree` has the rows or an index.
    pub fn find_tree_table(&self, tree: TreeId) -> Option<TreeId> {
        (self.get_tree_hook().with_tree(tree, |it| it.schema.table)).ok()
    }

    /// Returns a hash of all entries of `tree`. Its conditions are those of [`Self::apply_changes`].
    pub fn hash_entries(&self, tree: TreeId) -> Result<u64, SqlError> {
        // SAFETY: the connection is open.
        check_code(unsafe { ffi::tenure_begin_page_writes(self.get_raw()) })
            .map_err(convert_code)?;
        let (_cursor, mut stored) = self.open_write_cursor(tree)?;
        stored.hash_entries().map_err(convert_code)
    }

    /// Leaves SQLite's transaction open on the temp database. Runs on a coroutine.
    pub fn commit_main_database(&self) -> Result<(), SqlError> {
        // SAFETY: the connection is open.
        check_code(unsafe { ffi::tenure_commit_main_database(self.get_raw()) })
            .map_err(convert_code)
    }

    /// Leaves SQLite's transaction open on the temp database. Does nothing while a statement is running.
    pub fn roll_back_main_database(&self) {
        // SAFETY: the connection is open.
        unsafe { ffi::tenure_roll_back_main_database(self.get_raw()) };
    }

    /// After a miss, fetches the leaves of the next `changes` together.
    fn load_changed_pages(&self, mut changes: &[RowWrite]) -> CodeResult<()> {
        let load_pages = |view: &PageView, _: &mut _| {
            let max_count = view.get_max_lookahead_count();
            changes = &changes[..changes.len().min(max_count * MAX_CHANGES_PER_PAGE)];
            load_probed_pages(view, || {
                changes = &changes[..self.probe_changes(view, changes, max_count)?];
                Ok(())
            })
        };
        // SAFETY: the connection is open.
        unsafe { run_if_due(self.get_raw(), load_pages) }
    }

    /// Seeks the entries of `changes` until the probe lacks `max_page_count` pages. Returns how many it has sought.
    fn probe_changes(
        &self,
        view: &PageView,
        changes: &[RowWrite],
        max_page_count: usize,
    ) -> CodeResult<usize> {
        let mut change_count = 0;
        for tree_changes in changes.chunk_by(|left, right| left.tree == right.tree) {
            let (cursor, mut stored) = self
                .open_write_cursor(tree_changes[0].tree)
                .map_err(convert_failure)?;
            for change in tree_changes {
                if view.count_probed_pages() >= max_page_count {
                    return Ok(change_count);
                }
                record_work(CHANGE_COST).map_err(convert_failure)?;
                match stored.seek_entry(&change.key, change.get_record()) {
                    // SAFETY: the cursor is open.
                    Err(SKIPPED_READ_CODE) => unsafe { ffi::tenure_clear_stored(cursor.raw) },
                    result => drop(result?),
                }
                change_count += 1;
            }
        }
        Ok(change_count)
    }

    /// The second result must not be used after the first is dropped.
    fn open_write_cursor(&self, tree: TreeId) -> Result<(WriteCursor, StoredTree), SqlError> {
        let KnownTree { schema, index_name } =
            self.get_tree_hook().with_tree(tree, KnownTree::clone)?;
        let mut cursor = WriteCursor {
            raw: ptr::null_mut(),
            key_info: ptr::null_mut(),
        };
        // SAFETY: the connection has a write transaction, and `cursor` outlives `stored`.
        let stored = unsafe {
            let (raw, key_info) = (&mut cursor.raw, &mut cursor.key_info);
            check_code(ffi::tenure_open_tree(
                self.get_raw(),
                tree.0,
                index_name.as_deref().map_or(ptr::null(), CStr::as_ptr),
                raw,
                key_info,
            ))
            .map_err(convert_code)?;
            StoredTree::new(cursor.raw, schema)
        };
        Ok((cursor, stored))
    }
}

fn apply_change(stored: &mut StoredTree, change: &RowWrite) -> CodeResult<()> {
    let order = stored.seek_entry(&change.key, change.get_record())?;
    // Locks have kept the entry as the transaction saw it. Anything else would corrupt an index.
    if (order == Some(Ordering::Equal)) != change.old_record.is_some() {
        return Err(SQLITE_INTERNAL);
    }
    match &change.new_record {
        Some(record) => stored.insert_entry(&change.key, record, order),
        None => stored.delete_entry(),
    }
}

fn convert_code(code: c_int) -> SqlError {
    // SAFETY: SQLite returns a static string for any code.
    let cause = unsafe { convert_string(sqlite3_errstr(code)) }.unwrap_or_default();
    map_error(
        code,
        &format!("cannot apply the transaction's writes: {cause}"),
    )
}
