//! Records the values of foreign keys that a statement writes to a child or removes from a parent.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::sync::Arc;
use std::{ptr, slice};

use rusqlite::ffi;
use rusqlite::types::ValueRef;
use serde::{Deserialize, Serialize};
use tenure_protocol::SqlError;
use tenure_sql::schema::{KeyCheck, KeyEnd};

use super::Handle;
use super::row_hook::{ColumnReader, handle_row_write, set_row_hook};
use crate::coroutine::report_failure;
use crate::memory::{MemoryAccount, Reservation};

/// The values of one foreign key that may have orphans.
pub struct ChangedKeys {
    pub check: Arc<KeyCheck>,
    /// A sequence of serialized `Vec<KeyValue>`.
    keys: Vec<u8>,
    last_key_offset: usize,
    reservation: Reservation,
}

#[derive(PartialEq, Serialize, Deserialize)]
enum KeyValue<'a> {
    Null,
    Integer(i64),
    Real(f64),
    Text(&'a [u8]),
    Blob(&'a [u8]),
}

impl ChangedKeys {
    pub fn new(check: Arc<KeyCheck>, account: &Arc<MemoryAccount>) -> Self {
        Self {
            check,
            keys: Vec::new(),
            last_key_offset: 0,
            reservation: Reservation::new(account, 0),
        }
    }

    pub fn has_orphan(&self, handle: &Handle) -> Result<bool, SqlError> {
        if self.keys.is_empty() {
            return Ok(false);
        }
        handle.run_trusted(|connection| {
            let mut query = connection.prepare_cached(&self.check.orphan_query)?;
            let mut keys = &self.keys[..];
            while let Ok((key, rest)) = postcard::take_from_bytes::<Vec<KeyValue<'_>>>(keys) {
                if query.exists(rusqlite::params_from_iter(key.iter().map(convert_value)))? {
                    return Ok(true);
                }
                keys = rest;
            }
            Ok(false)
        })
    }

    fn add_key(&mut self, key: &[KeyValue<'_>]) -> Result<(), SqlError> {
        let mut bytes = Vec::new();
        postcard::to_extend(key, &mut bytes).expect("a vector can grow");
        if self.keys[self.last_key_offset..] == bytes {
            return Ok(());
        }
        if self.keys.len() + bytes.len() > self.keys.capacity() {
            (self.reservation).check_growth(self.keys.len() + bytes.len())?;
            self.keys.reserve(bytes.len());
            self.reservation.resize(self.keys.capacity());
        }
        self.last_key_offset = self.keys.len();
        self.keys.extend(bytes);
        Ok(())
    }
}

fn convert_value<'a>(value: &KeyValue<'a>) -> ValueRef<'a> {
    match *value {
        KeyValue::Null => ValueRef::Null,
        KeyValue::Integer(integer) => ValueRef::Integer(integer),
        KeyValue::Real(real) => ValueRef::Real(real),
        KeyValue::Text(text) => ValueRef::Text(text),
        KeyValue::Blob(blob) => ValueRef::Blob(blob),
    }
}

struct Recorder<'a> {
    handle: &'a Handle,
    changes: &'a mut [ChangedKeys],
}

impl Drop for Recorder<'_> {
    fn drop(&mut self) {
        set_row_hook(self.handle, true);
    }
}

/// Adds to `changes` what `write` changes.
pub fn record_keys<T>(
    handle: &Handle,
    changes: &mut [ChangedKeys],
    write: impl FnOnce() -> T,
) -> T {
    let mut recorder = Recorder { handle, changes };
    let argument = (&raw mut recorder).cast();
    // SAFETY: only the hook uses `recorder`, whose drop removes the hook.
    unsafe { ffi::sqlite3_preupdate_hook(handle.get_raw(), Some(handle_key_write), argument) };
    write()
}

unsafe extern "C" fn handle_key_write(
    recorder: *mut c_void,
    connection: *mut ffi::sqlite3,
    operation: c_int,
    schema: *const c_char,
    table: *const c_char,
    old_rowid: i64,
    new_rowid: i64,
) {
    // SAFETY: SQLite passes the argument of `record_keys` and C strings. It has an old row unless it
    // inserts, and a new one unless it deletes.
    let Recorder { handle, changes } = unsafe { &mut *recorder.cast::<Recorder<'_>>() };
    let [schema_name, table_name] =
        [schema, table].map(|it| unsafe { CStr::from_ptr(it) }.to_bytes());
    let old =
        (operation != ffi::SQLITE_INSERT).then_some(ffi::sqlite3_preupdate_old as ColumnReader);
    let new =
        (operation != ffi::SQLITE_DELETE).then_some(ffi::sqlite3_preupdate_new as ColumnReader);
    let record_row = |changes: &mut ChangedKeys| {
        let check = changes.check.clone();
        for (end, image, other_image) in [(&check.child, new, old), (&check.parent, old, new)] {
            let read_image = |image| unsafe { read_key(handle, end, image) };
            if let Some(image) = image
                && table_name.eq_ignore_ascii_case(end.table_name.as_bytes())
                && schema_name == check.namespace.get_sqlite_name().as_bytes()
            {
                let (key, other_key) =
                    (read_image(image)?, other_image.map(read_image).transpose()?);
                let is_unchanged = !key.is_empty() && other_key.as_ref() == Some(&key);
                if !is_unchanged && !key.contains(&KeyValue::Null) {
                    changes.add_key(&key)?;
                }
            }
        }
        Ok(())
    };
    changes
        .iter_mut()
        .try_for_each(record_row)
        .unwrap_or_else(report_failure);
    let argument = ptr::null_mut();
    unsafe {
        handle_row_write(
            argument, connection, operation, schema, table, old_rowid, new_rowid,
        )
    };
}

/// # Safety
///
/// `handle` must be in its preupdate hook, for an operation that `read_column` applies to. The values
/// are valid until the hook returns.
unsafe fn read_key<'a>(
    handle: &Handle,
    end: &KeyEnd,
    read_column: ColumnReader,
) -> Result<Vec<KeyValue<'a>>, SqlError> {
    let read_value = |index: &usize| unsafe {
        let mut value = ptr::null_mut();
        handle.check_result(read_column(handle.get_raw(), *index as c_int, &mut value))?;
        let read_bytes = || match ffi::sqlite3_value_blob(value) {
            data if data.is_null() => &[][..],
            data => slice::from_raw_parts(data.cast(), ffi::sqlite3_value_bytes(value) as usize),
        };
        Ok(match ffi::sqlite3_value_type(value) {
            ffi::SQLITE_INTEGER => KeyValue::Integer(ffi::sqlite3_value_int64(value)),
            ffi::SQLITE_FLOAT => KeyValue::Real(ffi::sqlite3_value_double(value)),
            ffi::SQLITE_TEXT => KeyValue::Text(read_bytes()),
            ffi::SQLITE_BLOB => KeyValue::Blob(read_bytes()),
            _ => KeyValue::Null,
        })
    };
    end.column_indexes.iter().map(read_value).collect()
}
