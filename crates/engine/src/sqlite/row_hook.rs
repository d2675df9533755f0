//! Notices the write of a row whose `ctid` a routine has, and when FTS5 stores an option, which it then also keeps in
//! the connection.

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
    schema: *const c_char,
    table: *const c_char,
    old_rowid: i64,
    new_rowid: i64,
) {
    // SAFETY: SQLite passes C strings.
    let read_name = |name| unsafe { CStr::from_ptr(name) };
    with_current_task(|task| {
        // The table of options has no rowids.
        if new_rowid == 0 && read_name(table).to_bytes().ends_with(b"_config") {
            task.environment.has_changed_table_option.set(true);
        }
        let addresses = &mut task.environment.nested.borrow_mut().exported_addresses;
        if !addresses.is_empty() {
            let [schema, table] = [schema, table].map(|it| read_name(it).to_string_lossy());
            addresses.record_write(&schema, &table, old_rowid);
            addresses.record_write(&schema, &table, new_rowid);
        }
    });
}
