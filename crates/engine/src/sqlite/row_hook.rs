//! Reports each row that SQLite is about to write to the current task.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::{ptr, slice};

use rusqlite::ffi;
use tenure_sql::Value;

use super::Handle;
use super::id_hook::handle_sequence_write;
use crate::coroutine::with_current_task;
use crate::id_floors::SEQUENCE_TABLE;
use crate::locks::{Key, RowKey, RowWrite, TableKey};

/// A lock on a later column covers every write to its table.
const MAX_IMAGE_COLUMN_COUNT: c_int = 32;

type ColumnReader =
    unsafe extern "C" fn(*mut ffi::sqlite3, c_int, *mut *mut ffi::sqlite3_value) -> c_int;

pub(super) fn set_row_hook(handle: &Handle, is_enabled: bool) {
    let hook = is_enabled.then_some(handle_row_write as _);
    // SAFETY: the connection is open, and the hook takes no argument.
    unsafe { ffi::sqlite3_preupdate_hook(handle.get_raw(), hook, ptr::null_mut()) };
}

unsafe extern "C" fn handle_row_write(
    _: *mut c_void,
    connection: *mut ffi::sqlite3,
    operation: c_int,
    schema: *const c_char,
    table: *const c_char,
    old_rowid: i64,
    new_rowid: i64,
) {
    let is_insert = operation == ffi::SQLITE_INSERT;
    // SAFETY: SQLite passes C strings, and has an old row unless it inserts and a new one unless it
    // deletes.
    let get_table = || TableKey::new(unsafe { CStr::from_ptr(table) }.to_bytes());
    let describe_write = |rowid, is_insert, has_images: bool| {
        let read_image_if = |is_present: bool, read_column| match has_images && is_present {
            true => unsafe { read_image(connection, read_column) },
            false => Vec::new(),
        };
        RowWrite {
            row: RowKey {
                table: get_table(),
                rowid,
            },
            is_insert,
            images: [
                read_image_if(operation != ffi::SQLITE_INSERT, ffi::sqlite3_preupdate_old),
                read_image_if(operation != ffi::SQLITE_DELETE, ffi::sqlite3_preupdate_new),
            ],
        }
    };
    // An update of the rowid also inserts a row with the new one.
    let old_row = (!is_insert).then_some((old_rowid, false));
    let new_row = (is_insert || new_rowid != old_rowid).then_some((new_rowid, true));
    with_current_task(|task| {
        // FTS5's table of options has no rowids.
        if new_rowid == 0
            && unsafe { CStr::from_ptr(table) }
                .to_bytes()
                .ends_with(b"_config")
        {
            task.has_changed_table_option.set(true);
        }
        if unsafe { CStr::from_ptr(table) }.to_bytes() == SEQUENCE_TABLE {
            let writes = match unsafe { CStr::from_ptr(schema) } == c"main" {
                true => &task.sequence_writes,
                false => &task.temp_sequence_writes,
            };
            unsafe { handle_sequence_write(writes, connection, operation) };
        }
        if operation == ffi::SQLITE_UPDATE
            && new_rowid > old_rowid
            && unsafe { CStr::from_ptr(schema) } == c"main"
        {
            let mut raised_ids = task.raised_ids.borrow_mut();
            let id = raised_ids.entry(get_table()).or_default();
            *id = new_rowid.max(*id);
        }
        let locks = &task.context.locks;
        for (rowid, is_insert) in old_row.into_iter().chain(new_row) {
            let Some(session) = task.autocommit_session.get() else {
                (task.trace)
                    .record_write(|has_images| describe_write(rowid, is_insert, has_images));
                continue;
            };
            if locks.is_empty() || unsafe { CStr::from_ptr(schema) } != c"main" {
                return;
            }
            let write = describe_write(rowid, is_insert, locks.has_multi_row_lock(get_table()));
            if let Some(target) = locks.find_blocking_target(session, &write, |_| true) {
                task.blocking_target.borrow_mut().get_or_insert(target);
            }
        }
    });
}

/// Returns the keys of the leading columns, up to the first that SQLite does not store.
///
/// # Safety
///
/// `connection` must be in its preupdate hook, for an operation that `read_column` applies to.
unsafe fn read_image(connection: *mut ffi::sqlite3, read_column: ColumnReader) -> Vec<Key> {
    let read_key = |index| unsafe {
        let mut value = ptr::null_mut();
        if read_column(connection, index, &mut value) != ffi::SQLITE_OK {
            return None;
        }
        let read_bytes = |data: *const u8| match ffi::sqlite3_value_bytes(value) {
            size if size > 0 && !data.is_null() => slice::from_raw_parts(data, size as usize),
            _ => &[],
        };
        let value = match ffi::sqlite3_value_type(value) {
            ffi::SQLITE_INTEGER => Value::Integer(ffi::sqlite3_value_int64(value)),
            ffi::SQLITE_FLOAT => Value::Real(ffi::sqlite3_value_double(value)),
            ffi::SQLITE_TEXT => {
                return Some(Key::from_text(read_bytes(ffi::sqlite3_value_text(value))));
            }
            ffi::SQLITE_BLOB => {
                Value::Blob(read_bytes(ffi::sqlite3_value_blob(value).cast()).into())
            }
            _ => Value::Null,
        };
        Some(Key::from_value(&value))
    };
    let column_count = unsafe { ffi::sqlite3_preupdate_count(connection) };
    let indexes = 0..column_count.min(MAX_IMAGE_COLUMN_COUNT);
    let mut keys = Vec::with_capacity(indexes.len());
    keys.extend(indexes.map_while(read_key));
    keys
}
