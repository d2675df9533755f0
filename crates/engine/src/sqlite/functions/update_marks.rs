//! Implements [`MARK_UPDATE_FUNCTION`] and [`IS_UPDATED_FUNCTION`].

use std::ffi::{CString, c_int, c_void};
use std::ptr;

use rusqlite::{Connection, Error, ffi};
use tenure_sql::{IS_UPDATED_FUNCTION, MARK_UPDATE_FUNCTION};

/// With a negative number, SQLite shares auxiliary data among a statement's calls until that is reset.
const MARK_KEY: c_int = -0x7e00_0001;

type Callback =
    unsafe extern "C" fn(*mut ffi::sqlite3_context, c_int, *mut *mut ffi::sqlite3_value);

pub fn register_update_marks(connection: &Connection) -> rusqlite::Result<()> {
    for (name, callback) in [
        (MARK_UPDATE_FUNCTION, mark_update as Callback),
        (IS_UPDATED_FUNCTION, test_mark),
    ] {
        let (name, flags) = (
            CString::new(name)?,
            ffi::SQLITE_UTF8 | ffi::SQLITE_DIRECTONLY,
        );
        // SAFETY: SQLite copies the name, and passes each callback one argument.
        let code = unsafe {
            ffi::sqlite3_create_function_v2(
                connection.handle(),
                name.as_ptr(),
                1,
                flags,
                ptr::null_mut(),
                Some(callback),
                None,
                None,
                None,
            )
        };
        if code != ffi::SQLITE_OK {
            return Err(Error::SqliteFailure(ffi::Error::new(code), None));
        }
    }
    Ok(())
}

unsafe extern "C" fn mark_update(
    context: *mut ffi::sqlite3_context,
    _: c_int,
    arguments: *mut *mut ffi::sqlite3_value,
) {
    // SAFETY: SQLite owns the box from here on, and passes it to `free_mark` once.
    unsafe {
        let rowid = Box::into_raw(Box::new(ffi::sqlite3_value_int64(*arguments)));
        ffi::sqlite3_set_auxdata(context, MARK_KEY, rowid.cast(), Some(free_mark));
        match ffi::sqlite3_get_auxdata(context, MARK_KEY).is_null() {
            true => ffi::sqlite3_result_error_nomem(context),
            false => ffi::sqlite3_result_int(context, 1),
        }
    }
}

unsafe extern "C" fn free_mark(rowid: *mut c_void) {
    // SAFETY: the pointer is from `mark_update`.
    drop(unsafe { Box::from_raw(rowid.cast::<i64>()) });
}

unsafe extern "C" fn test_mark(
    context: *mut ffi::sqlite3_context,
    _: c_int,
    arguments: *mut *mut ffi::sqlite3_value,
) {
    // SAFETY: the data for this key is null or from `mark_update`.
    unsafe {
        let rowid = ffi::sqlite3_get_auxdata(context, MARK_KEY)
            .cast::<i64>()
            .as_ref();
        ffi::sqlite3_result_int(
            context,
            (rowid == Some(&ffi::sqlite3_value_int64(*arguments))).into(),
        );
    }
}
