//! Connects the `AUTOINCREMENT` tables to [`crate::id_floors`] and [`crate::temp_ids`].
//! `patches/210-generated-ids.patch` has the calls.

use std::cell::RefCell;
use std::ffi::{CStr, c_char, c_int};
use std::ptr;

use rusqlite::ffi;

use crate::coroutine::with_current_task;
use crate::id_floors::FloorMap;
use crate::locks::TableKey;
use crate::task::Task;

/// Returns the id to use instead of SQLite's `next_id`, or 0 if the table has none left.
///
/// # Safety
///
/// `table` must be a C string.
#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_generate_id(table: *const c_char, next_id: i64) -> i64 {
    let table = TableKey::new(unsafe { CStr::from_ptr(table) }.to_bytes());
    let generate_id = |task: &Task| {
        let id = task.apply_id_floor(table, next_id);
        id.inspect(|id| task.record_generated_id(table, *id))
            .unwrap_or(0)
    };
    with_current_task(generate_id).unwrap_or(next_id)
}

/// # Safety
///
/// `table` must be a C string.
#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_record_temp_id(table: *const c_char, id: i64) {
    let table = TableKey::new(unsafe { CStr::from_ptr(table) }.to_bytes());
    with_current_task(|task| {
        let mut sequence_use = task.temp_sequence_use.borrow_mut();
        sequence_use.last_ids.insert(table, id);
        sequence_use.generated_count += 1;
    });
}

/// SQLite takes an id from a sequence for the client's own. Returns whether `id` is one of those.
///
/// # Safety
///
/// `table` must be a C string.
#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_record_reserved_id(
    table: *const c_char,
    id: i64,
    last_id: i64,
) -> c_int {
    let table = TableKey::new(unsafe { CStr::from_ptr(table) }.to_bytes());
    let record_id = |task: &Task| {
        let is_reserved = (task.rowid_source.borrow().as_ref())
            .is_some_and(|source| source.table == table && source.last_generated_rowid >= Some(id));
        if !is_reserved && id > last_id {
            task.record_explicit_id(table, id, last_id);
        }
        is_reserved.then(|| task.record_generated_id(table, id))
    };
    with_current_task(record_id).flatten().is_some().into()
}

/// Adds a row of `sqlite_sequence` to `writes`.
///
/// # Safety
///
/// `connection` must be in its preupdate hook, for `operation` on that row.
pub(super) unsafe fn handle_sequence_write(
    writes: &RefCell<FloorMap>,
    connection: *mut ffi::sqlite3,
    operation: c_int,
) {
    let is_insert = operation == ffi::SQLITE_INSERT;
    let read_value = |index| unsafe {
        let mut value = ptr::null_mut();
        let code = match is_insert {
            true => ffi::sqlite3_preupdate_new(connection, index, &mut value),
            false => ffi::sqlite3_preupdate_old(connection, index, &mut value),
        };
        (code == ffi::SQLITE_OK).then_some(value)
    };
    // SAFETY: the values are valid until the hook returns, and a text ends with NUL.
    unsafe {
        let name = read_value(0).map(|value| ffi::sqlite3_value_text(value));
        if let (Some(name), Some(id)) = (name.filter(|it| !it.is_null()), read_value(1)) {
            let table = TableKey::new(CStr::from_ptr(name.cast()).to_bytes());
            let id = if is_insert {
                ffi::sqlite3_value_int64(id)
            } else {
                0
            };
            writes.borrow_mut().insert(table, id);
        }
    }
}
