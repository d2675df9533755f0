//! Connects `patches/page_snapshots.h` and `patches/call_snapshots.h` to the [`SavedPages`] of a connection's two databases.

use std::cell::{Cell, RefCell};
use std::ffi::{c_int, c_void};

use rusqlite::ffi;
use tenure_protocol::SqlError;
use tenure_runtime::coroutine::report_failure;
use tenure_transaction::TreeId;

use super::Handle;
use super::saved_pages::{SavedPages, TreeVersion};

/// The writes that a statement's reads see. The default shows all of them.
#[derive(Clone, Copy, Default)]
pub struct StatementSnapshot {
    /// How many writes of the transaction's buffer it sees.
    pub buffer_length: Option<usize>,
    /// The id from [`Handle::with_page_snapshot`], or 0.
    pub page_snapshot_id: u64,
}

/// Mirrors the C struct.
#[repr(C)]
struct RawSnapshot {
    /// 1 more than the buffer's length, or 0.
    buffer_end: i64,
    page_snapshot_id: u64,
}

#[derive(Default)]
pub(super) struct PageSnapshots {
    /// The saved pages of the main and of the temp database.
    databases: [RefCell<SavedPages>; 2],
    last_id: Cell<u64>,
    /// The id and the frame depth of each open snapshot of a sub-program's statement, from the oldest.
    frames: RefCell<Vec<(u64, c_int)>>,
}

unsafe extern "C" {
    fn tenure_start_saving_pages(
        connection: *mut ffi::sqlite3,
        handle: *const c_void,
        main_pages: *const c_void,
        temp_pages: *const c_void,
    );
    fn tenure_end_page_snapshot(connection: *mut ffi::sqlite3, id: u64, is_outermost: bool);
    fn tenure_get_calling_snapshot(connection: *mut ffi::sqlite3) -> RawSnapshot;
    fn tenure_replace_innermost_statement(
        connection: *mut ffi::sqlite3,
        statement: *mut c_void,
    ) -> *mut c_void;
}

/// Ends the snapshot with its id when it is dropped.
struct SnapshotGuard<'a>(&'a Handle, u64);

impl Drop for SnapshotGuard<'_> {
    fn drop(&mut self) {
        self.0.end_frame_snapshots(self.1, 0);
        self.0.end_newest_snapshot(self.1);
    }
}

impl Handle {
    /// Passes `function` the id of a snapshot of the current pages, which lasts until it returns.
    pub fn with_page_snapshot<T>(
        &self,
        function: impl FnOnce(u64) -> Result<T, SqlError>,
    ) -> Result<T, SqlError> {
        let databases = &self.page_snapshots.databases;
        if databases[0].borrow().count_snapshots() == 0 {
            let [main_pages, temp_pages] = databases.each_ref().map(|it| (&raw const *it).cast());
            let handle = (&raw const *self).cast();
            // SAFETY: the connection is open, and the guard removes the pointers within the borrow of `self`.
            unsafe { tenure_start_saving_pages(self.get_raw(), handle, main_pages, temp_pages) };
        }
        let guard = SnapshotGuard(self, self.push_page_snapshot());
        function(guard.1)
    }

    fn push_page_snapshot(&self) -> u64 {
        let PageSnapshots {
            databases, last_id, ..
        } = &self.page_snapshots;
        last_id.update(|id| id + 1);
        (databases.iter()).for_each(|it| it.borrow_mut().push_snapshot(last_id.get()));
        last_id.get()
    }

    fn end_newest_snapshot(&self, id: u64) {
        let databases = &self.page_snapshots.databases;
        let is_outermost = databases[0].borrow().count_snapshots() == 1;
        // SAFETY: the connection is open.
        unsafe { tenure_end_page_snapshot(self.get_raw(), id, is_outermost) };
        (databases.iter()).for_each(|it| it.borrow_mut().pop_snapshot());
    }

    /// Ends those from `min_depth` on of the statement with the snapshot `statement_id`. A sub-program can end at any
    /// instruction, so its last snapshot stays open until then.
    fn end_frame_snapshots(&self, statement_id: u64, min_depth: c_int) {
        let mut frames = self.page_snapshots.frames.borrow_mut();
        while let Some((id, _)) = frames.pop_if(|it| it.0 > statement_id && it.1 >= min_depth) {
            self.end_newest_snapshot(id);
        }
    }

    /// Returns the snapshot of the statement that is waiting for a routine.
    pub fn get_calling_snapshot(&self) -> StatementSnapshot {
        // SAFETY: the connection is open.
        let raw = unsafe { tenure_get_calling_snapshot(self.get_raw()) };
        StatementSnapshot {
            buffer_length: (raw.buffer_end as usize).checked_sub(1),
            page_snapshot_id: raw.page_snapshot_id,
        }
    }

    /// Runs `function`, whose routines are not called by the running statement.
    pub fn hide_calling_statement<T>(&self, function: impl FnOnce() -> T) -> T {
        // SAFETY: the connection is open, and the statement is still running after `function`.
        let replace = |it| unsafe { tenure_replace_innermost_statement(self.get_raw(), it) };
        let statement = replace(std::ptr::null_mut());
        let output = function();
        replace(statement);
        output
    }

    /// Runs `function`, all of whose writes are a schema change for the open snapshots.
    pub fn track_definition_writes<T>(&self, function: impl FnOnce() -> T) -> T {
        let databases = &self.page_snapshots.databases;
        let set_depth =
            |depth| (databases.iter()).for_each(|it| it.borrow_mut().definition_depth = depth);
        let outer_depth = databases[0].borrow().definition_depth;
        let depth = databases[0].borrow().count_snapshots();
        set_depth(depth);
        let output = function();
        set_depth(outer_depth);
        output
    }
}

/// Gives an error to the task, and returns a code at which SQLite fails only the running statement.
fn report_result(result: Result<(), SqlError>) -> c_int {
    (result.map_err(report_failure)).map_or(ffi::SQLITE_LOCKED, |()| ffi::SQLITE_OK)
}

/// Precedes a statement of a sub-program at `depth`, inside the statement with the snapshot `statement_id`.
#[unsafe(no_mangle)]
extern "C" fn tenure_open_frame_snapshot(
    handle: &Handle,
    statement_id: u64,
    depth: c_int,
    output: &mut RawSnapshot,
) {
    handle.end_frame_snapshots(statement_id, depth);
    let id = handle.push_page_snapshot();
    handle.page_snapshots.frames.borrow_mut().push((id, depth));
    *output = RawSnapshot {
        buffer_end: handle.find_buffer_length().map_or(0, |it| it as i64 + 1),
        page_snapshot_id: id,
    };
}

#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_save_page(
    pages: &RefCell<SavedPages>,
    number: u32,
    contents: *const u8,
    size: c_int,
    page_count: u32,
) {
    // SAFETY: SQLite passes a page of `size` bytes, to which it holds a reference.
    let contents = unsafe { std::slice::from_raw_parts(contents, size as usize) };
    pages.borrow_mut().save_page(number, contents, page_count);
}

#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_read_saved_page(
    pages: &RefCell<SavedPages>,
    id: u64,
    number: u32,
    target: *mut u8,
    size: c_int,
    is_saved: &mut bool,
) -> c_int {
    // SAFETY: SQLite passes a buffer of `size` bytes, which this initializes first.
    let target = unsafe {
        target.write_bytes(0, size as usize);
        std::slice::from_raw_parts_mut(target, size as usize)
    };
    report_result((pages.borrow().read_page(id, number, target)).map(|it| *is_saved = it))
}

#[unsafe(no_mangle)]
extern "C" fn tenure_record_tree_write(
    pages: &RefCell<SavedPages>,
    root: u32,
    is_definition: bool,
) -> bool {
    (pages.borrow_mut()).record_tree_write(TreeId(root), is_definition)
}

#[unsafe(no_mangle)]
extern "C" fn tenure_choose_tree_version(
    pages: &RefCell<SavedPages>,
    id: u64,
    root: u32,
    version: &mut TreeVersion,
) -> c_int {
    report_result((pages.borrow().choose_tree_version(id, TreeId(root))).map(|it| *version = it))
}

#[unsafe(no_mangle)]
extern "C" fn tenure_record_virtual_write(pages: &RefCell<SavedPages>, table: *const c_void) {
    pages.borrow_mut().record_virtual_write(table.addr());
}

#[unsafe(no_mangle)]
extern "C" fn tenure_check_virtual_read(
    pages: &RefCell<SavedPages>,
    id: u64,
    table: *const c_void,
) -> c_int {
    report_result(pages.borrow().check_virtual_read(id, table.addr()))
}
