//! Connects `patches/changed_rows.c` to [`ChangedRows`].

use std::ffi::c_int;

use rusqlite::ffi;
use tenure_protocol::SqlError;
use tenure_runtime::coroutine::report_failure;

use super::functions::scalar_calls::read_argument;
use crate::row_state::changed_rows::{ChangedRows, Operation, RowKey};

/// `fields` must point to `field_count` values, and `field_count` must be positive.
unsafe fn read_key(
    fields: *const *mut ffi::sqlite3_value,
    field_count: c_int,
) -> Result<RowKey, SqlError> {
    let mut key = RowKey::default();
    for index in 0..field_count as usize {
        // SAFETY: the index is in bounds, and SQLite does not run while the value is borrowed.
        let value = unsafe { read_argument(*fields.add(index)) }?;
        key.push_field(value, index + 1 == field_count as usize);
    }
    Ok(key)
}

/// Gives an error to the task, and returns SQLite's result code.
fn report_result(result: Result<(), SqlError>) -> c_int {
    result
        .map_err(report_failure)
        .map_or(ffi::SQLITE_ERROR, |()| ffi::SQLITE_OK)
}

#[unsafe(no_mangle)]
extern "C" fn tenure_create_changed_rows(operation: c_int) -> Box<ChangedRows> {
    Box::new(ChangedRows::new(match operation {
        ffi::SQLITE_INSERT => Operation::Upsert,
        ffi::SQLITE_UPDATE => Operation::Update,
        _ => Operation::Delete,
    }))
}

#[unsafe(no_mangle)]
extern "C" fn tenure_free_changed_rows(_rows: Box<ChangedRows>) {}

/// `change_number` is 0 for a write of the tracker's own statement.
#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_record_changed_key(
    rows: &mut ChangedRows,
    change_number: i64,
    is_new: bool,
    fields: *const *mut ffi::sqlite3_value,
    field_count: c_int,
) -> c_int {
    // SAFETY: SQLite passes the values of a key.
    let key = unsafe { read_key(fields, field_count) };
    let change_number = (change_number > 0).then_some(change_number);
    report_result(key.and_then(|key| rows.record_key(change_number, is_new, key)))
}

#[unsafe(no_mangle)]
extern "C" fn tenure_record_table_clear(rows: &mut ChangedRows, change_number: i64) {
    rows.record_table_clear(change_number);
}

#[unsafe(no_mangle)]
extern "C" fn tenure_undo_changed_keys(rows: &mut ChangedRows, change_number: i64) {
    rows.undo_changes_after(change_number);
}

#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_check_target_row(
    rows: &mut ChangedRows,
    fields: *const *mut ffi::sqlite3_value,
    field_count: c_int,
    is_visible: &mut bool,
) -> c_int {
    // SAFETY: SQLite passes the values of a key.
    let result = unsafe { read_key(fields, field_count) }.and_then(|key| rows.check_target(key));
    report_result(result.map(|it| *is_visible = it))
}

#[unsafe(no_mangle)]
extern "C" fn tenure_recheck_target_row(rows: &ChangedRows) -> c_int {
    report_result(rows.recheck_target())
}

#[unsafe(no_mangle)]
extern "C" fn tenure_check_unbuffered_scan(rows: &ChangedRows) -> c_int {
    report_result(rows.check_unbuffered_scan())
}
