//! Notices when FTS5 stores an option, which it then also keeps in the connection.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr;

use rusqlite::ffi;

use super::Handle;
use crate::task::with_current_task;

pub(super) fn set_row_hook(handle: &Handle, is_enabled: bool) {
    let hook = is_enabled.then_some(handle_row_write as _);
    // SAFETY: the connection is open, and the hook takes no argument.
    unsafe { ffi::sqlite3_preupdate_hook(handle.get_raw(), hook, ptr::null_mut()) };
}

unsafe extern "C" fn handle_row_write(
    _: *mut c_void,
    _: *mut ffi::sqlite3,
    _operation: c_int,
    _schema: *const c_char,
    table: *const c_char,
    _old_rowid: i64,
    new_rowid: i64,
) {
    // The table of options has no rowids.
    // SAFETY: SQLite passes a C string.
    if new_rowid == 0
        && unsafe { CStr::from_ptr(table) }
            .to_bytes()
            .ends_with(b"_config")
    {
        with_current_task(|task| task.environment.has_changed_table_option.set(true));
    }
}
