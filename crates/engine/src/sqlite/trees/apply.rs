//! Writes the changes of a buffer to SQLite's B-trees.

use std::cmp::Ordering;
use std::ffi::{CStr, c_int};
use std::ptr;

use rusqlite::ffi::{SQLITE_INTERNAL, sqlite3_errstr};
use tenure_protocol::SqlError;
use tenure_runtime::coroutine::record_work;
use tenure_sql::map_error;
use tenure_transaction::{RowWrite, TreeId};

use super::ffi::{self, BtCursor, KeyInfo};
use super::hook::KnownTree;
use super::stored::{CodeResult, StoredTree, check_code};
use crate::sqlite::Handle;
use crate::sqlite::statement::convert_string;
use crate::task::with_current_task;

/// The cost of one seek and one change of a page, in the unit of [`record_work`].
const CHANGE_COST: usize = 2048;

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
        (changes.chunk_by(|left, right| left.tree == right.tree))
            .try_for_each(|changes| self.apply_to_tree(changes[0].tree, changes))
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

    fn apply_to_tree(&self, tree: TreeId, changes: &[RowWrite]) -> Result<(), SqlError> {
        with_current_task(|task| task.context.row_trackers.record_writes(tree, changes));
        let KnownTree { schema, index_name } =
            self.get_tree_hook().with_tree(tree, KnownTree::clone)?;
        let mut cursor = WriteCursor {
            raw: ptr::null_mut(),
            key_info: ptr::null_mut(),
        };
        // SAFETY: the connection has a write transaction, and `cursor` outlives `stored`.
        let mut stored = unsafe {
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
        for change in changes {
            record_work(CHANGE_COST + change.new_record.as_ref().map_or(0, |it| it.len()))?;
            apply_change(&mut stored, change).map_err(convert_code)?;
        }
        Ok(())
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
