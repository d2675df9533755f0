//! Calls the dialect's scalar functions from SQLite.
//!
//! Every written value passes through one, and `rusqlite`'s wrapper costs several times what they do.

use std::ffi::{CStr, CString, c_char, c_int};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::{ptr, slice};

use rusqlite::functions::FunctionFlags;
use rusqlite::{Connection, ffi};
use tenure_protocol::{SqlError, SqlState};
use tenure_sql::{Function, Value, map_error};

use super::encode_error;
use crate::sqlite::environment::SystemEnvironment;

pub fn register_function(
    connection: &Connection,
    function: &'static Function,
    flags: FunctionFlags,
) -> rusqlite::Result<()> {
    let name = CString::new(function.name).expect("a function's name has no zero byte");
    let callback = match function.argument_count {
        1 => handle_call::<1>,
        2 => handle_call::<2>,
        3 => handle_call::<3>,
        _ => handle_call::<5>,
    };
    let data = ptr::from_ref(function).cast_mut().cast();
    // SAFETY: the connection is open, SQLite copies `name`, and `function` is static.
    let code = unsafe {
        let (raw, count) = (connection.handle(), function.argument_count);
        ffi::sqlite3_create_function_v2(
            raw,
            name.as_ptr(),
            count,
            flags.bits(),
            data,
            Some(callback),
            None,
            None,
            None,
        )
    };
    match code {
        ffi::SQLITE_OK => Ok(()),
        _ => Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None)),
    }
}

/// For `expression_keys.c`.
#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_is_infallible_function(name: *const c_char) -> c_int {
    // SAFETY: `name` is the token of a call, which ends with a zero byte.
    let name = unsafe { CStr::from_ptr(name) };
    (name
        .to_str()
        .is_ok_and(tenure_sql::builtins::is_infallible_function))
    .into()
}

// SAFETY, for the rest of this file: SQLite keeps `context` and `values` valid during the call, and
// copies the result.

/// Allocates nothing for exactly `COUNT` arguments.
unsafe extern "C" fn handle_call<const COUNT: usize>(
    context: *mut ffi::sqlite3_context,
    value_count: c_int,
    values: *mut *mut ffi::sqlite3_value,
) {
    let call = |arguments: &mut [Value<'_>]| unsafe {
        for (index, argument) in arguments.iter_mut().enumerate() {
            *argument = read_argument(*values.add(index))?;
        }
        let function = &*ffi::sqlite3_user_data(context).cast::<Function>();
        (function.call)(arguments, &SystemEnvironment).map(|result| set_result(context, &result))
    };
    let outcome = catch_unwind(AssertUnwindSafe(|| {
        let result = match value_count as usize {
            count if count == COUNT => call(&mut [const { Value::Null }; COUNT]),
            count => call(&mut vec![Value::Null; count]),
        };
        result.unwrap_or_else(|error| unsafe { set_error(context, error) });
    }));
    if outcome.is_err() {
        let error = SqlError::new(SqlState::INTERNAL_ERROR, "a SQL function panicked");
        unsafe { set_error(context, error) };
    }
}

#[inline(always)]
pub unsafe fn read_argument<'a>(value: *mut ffi::sqlite3_value) -> Result<Value<'a>, SqlError> {
    let read_bytes = |data: *const u8| match unsafe { ffi::sqlite3_value_bytes(value) } {
        0 => Ok(&[][..]),
        _ if data.is_null() => Err(map_error(ffi::SQLITE_NOMEM, "out of memory")),
        size => Ok(unsafe { slice::from_raw_parts(data, size as usize) }),
    };
    Ok(unsafe {
        match ffi::sqlite3_value_type(value) {
            ffi::SQLITE_INTEGER => Value::Integer(ffi::sqlite3_value_int64(value)),
            ffi::SQLITE_FLOAT => Value::Real(ffi::sqlite3_value_double(value)),
            // Every database is in UTF-8, and `sqlite3_value_text` would copy the text to add a terminator.
            ffi::SQLITE_TEXT => {
                Value::from_utf8(read_bytes(ffi::sqlite3_value_blob(value).cast())?)?
            }
            ffi::SQLITE_BLOB => {
                Value::Blob(read_bytes(ffi::sqlite3_value_blob(value).cast())?.into())
            }
            _ => Value::Null,
        }
    })
}

#[inline(always)]
pub unsafe fn set_result(context: *mut ffi::sqlite3_context, result: &Value<'_>) {
    let (size, copy) = (result.get_size() as u64, ffi::SQLITE_TRANSIENT());
    unsafe {
        match result {
            Value::Null => {}
            Value::Integer(integer) => ffi::sqlite3_result_int64(context, *integer),
            Value::Real(real) => ffi::sqlite3_result_double(context, *real),
            Value::Text(text) => {
                let encoding = ffi::SQLITE_UTF8 as u8;
                ffi::sqlite3_result_text64(context, text.as_ptr().cast(), size, copy, encoding);
            }
            Value::Blob(blob) => {
                ffi::sqlite3_result_blob64(context, blob.as_ptr().cast(), size, copy)
            }
        }
    }
}

#[cold]
pub unsafe fn set_error(context: *mut ffi::sqlite3_context, error: SqlError) {
    let message = encode_error(error).to_string();
    unsafe { ffi::sqlite3_result_error(context, message.as_ptr().cast(), message.len() as c_int) };
}
