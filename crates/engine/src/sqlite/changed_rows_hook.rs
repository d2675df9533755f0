//! Connects `patches/changed_rows.c` to [`ChangedRows`].

use std::ffi::c_int;

use rusqlite::ffi;
use tenure_protocol::SqlError;
use tenure_sql::Value;

use super::scalar_calls::read_argument;
use crate::changed_rows::{ChangedRows, Operation, RowKey};
use crate::coroutine::report_failure;

/// `fields` must point to `field_count` values, and `field_count` must be positive.
unsafe fn read_key(
    fields: *const *mut ffi::sqlite3_value,
    field_count: c_int,
) -> Result<RowKey, SqlError> {
    let mut key = RowKey::default();
    for index in 0..field_count as usize {
        let mut append_field = |type_code: c_int, bytes: &[u8]| {
            key.word_key.push(type_code as u8);
            key.word_key.extend((bytes.len() as u32).to_le_bytes());
            key.word_key.extend(bytes);
        };
        // SAFETY: the index is in bounds, and SQLite does not run while the value is borrowed.
        let value = match unsafe { read_argument(*fields.add(index)) }? {
            // A record can store such a number as an integer.
            Value::Real(number) if number as i64 as f64 == number => Value::Integer(number as i64),
            value => value,
        };
        match value {
            Value::Integer(number) if index + 1 == field_count as usize => {
                append_field(ffi::SQLITE_INTEGER, &number.div_euclid(64).to_le_bytes());
                key.bit_index = number.rem_euclid(64) as u8;
            }
            Value::Integer(number) => append_field(ffi::SQLITE_INTEGER, &number.to_le_bytes()),
            Value::Real(number) => append_field(ffi::SQLITE_FLOAT, &number.to_le_bytes()),
            Value::Text(text) => append_field(ffi::SQLITE_TEXT, text.as_bytes()),
            Value::Blob(bytes) => append_field(ffi::SQLITE_BLOB, &bytes),
            Value::Null => append_field(ffi::SQLITE_NULL, &[]),
        }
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
