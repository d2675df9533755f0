//! Registers [`tenure_sql::RowCursor`] as an eponymous virtual table.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::LazyLock;
use std::{mem, ptr, slice};

use rusqlite::{Connection, ffi};
use tenure_protocol::{SqlError, SqlState};
use tenure_sql::{
    ROW_SOURCE_ARGUMENT_COUNT, ROW_SOURCE_TABLES, RowCursor, Value, declare_row_source,
    plan_row_source,
};

use super::encode_error;
use super::scalar_calls::{read_argument, set_result};

/// What the module's client data points to.
pub type StaticEnvironment = &'static (dyn tenure_sql::Environment + Sync);

#[repr(C)]
struct Table {
    base: ffi::sqlite3_vtab,
    column_count: usize,
    environment: StaticEnvironment,
}

#[repr(C)]
struct Cursor {
    base: ffi::sqlite3_vtab_cursor,
    environment: StaticEnvironment,
    /// `None` after the last row.
    rows: Option<RowCursor>,
}

static MODULE: ffi::sqlite3_module = ffi::sqlite3_module {
    xConnect: Some(connect_table),
    xBestIndex: Some(choose_index),
    xDisconnect: Some(disconnect_table),
    xOpen: Some(open_cursor),
    xClose: Some(close_cursor),
    xFilter: Some(start_scan),
    xNext: Some(advance_cursor),
    xEof: Some(is_at_end),
    xColumn: Some(read_column),
    xRowid: Some(read_rowid),
    // SAFETY: every other field is an integer or an optional function.
    ..unsafe { mem::zeroed() }
};

pub fn register_row_source(
    connection: &Connection,
    environment: &'static StaticEnvironment,
) -> rusqlite::Result<()> {
    let data = ptr::from_ref(environment).cast_mut().cast();
    for (name, ..) in ROW_SOURCE_TABLES {
        let name = CString::new(name)?;
        // SAFETY: the connection is open, SQLite copies `name`, and the other arguments are static.
        match unsafe {
            ffi::sqlite3_create_module_v2(connection.handle(), name.as_ptr(), &MODULE, data, None)
        } {
            ffi::SQLITE_OK => {}
            code => return Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None)),
        }
    }
    Ok(())
}

// SAFETY, for the rest of this file: SQLite passes back the pointers that `connect_table` and `open_cursor`
// returned until it frees them, one call at a time, and its own arguments are valid during each call.

unsafe extern "C" fn connect_table(
    connection: *mut ffi::sqlite3,
    data: *mut c_void,
    _argument_count: c_int,
    arguments: *const *const c_char,
    table: *mut *mut ffi::sqlite3_vtab,
    _error: *mut *mut c_char,
) -> c_int {
    static DECLARATIONS: LazyLock<[CString; ROW_SOURCE_TABLES.len()]> = LazyLock::new(|| {
        ROW_SOURCE_TABLES.map(|(_, column_count, argument_count)| {
            CString::new(declare_row_source(column_count, argument_count))
                .expect("the declaration has no zero byte")
        })
    });
    unsafe {
        let module_name = CStr::from_ptr(*arguments).to_bytes();
        let index = ROW_SOURCE_TABLES
            .iter()
            .position(|it| it.0.as_bytes() == module_name)
            .unwrap_or(0);
        let code = ffi::sqlite3_declare_vtab(connection, DECLARATIONS[index].as_ptr());
        if code == ffi::SQLITE_OK {
            ffi::sqlite3_vtab_config(connection, ffi::SQLITE_VTAB_INNOCUOUS);
            *table = Box::into_raw(Box::new(Table {
                base: mem::zeroed(),
                column_count: ROW_SOURCE_TABLES[index].1,
                environment: *data.cast(),
            }))
            .cast();
        }
        code
    }
}

unsafe extern "C" fn disconnect_table(table: *mut ffi::sqlite3_vtab) -> c_int {
    drop(unsafe { Box::from_raw(table.cast::<Table>()) });
    ffi::SQLITE_OK
}

/// Passes the arguments to [`start_scan`] in order, and then the key, whose column is the index number.
unsafe extern "C" fn choose_index(
    table: *mut ffi::sqlite3_vtab,
    info: *mut ffi::sqlite3_index_info,
) -> c_int {
    unsafe {
        let (mut argument_constraints, mut keys) = ([None; ROW_SOURCE_ARGUMENT_COUNT], Vec::new());
        let mut argument_count = 0;
        for index in 0..(*info).nConstraint {
            let constraint = &*(*info).aConstraint.add(index as usize);
            let is_usable = constraint.usable != 0
                && c_int::from(constraint.op) == ffi::SQLITE_INDEX_CONSTRAINT_EQ;
            let Ok(column) = usize::try_from(constraint.iColumn) else {
                continue;
            };
            if let Some(argument_index) = column.checked_sub((*table.cast::<Table>()).column_count)
            {
                argument_count = argument_count.max(argument_index + 1);
                if is_usable {
                    argument_constraints[argument_index] = Some(index);
                }
            } else if is_usable
                && CStr::from_ptr(ffi::sqlite3_vtab_collation(info, index))
                    .to_bytes()
                    .eq_ignore_ascii_case(b"binary")
            {
                keys.push((column, index));
            }
        }
        let Some(mut constraints) =
            Option::<Vec<_>>::from_iter(argument_constraints[..argument_count].iter().copied())
        else {
            return ffi::SQLITE_CONSTRAINT;
        };
        let mut first_argument = ptr::null_mut();
        if let Some(&index) = constraints.first() {
            ffi::sqlite3_vtab_rhs_value(info, index, &mut first_argument);
        }
        let name = match (!first_argument.is_null()).then(|| read_argument(first_argument)) {
            Some(Ok(Value::Text(name))) => name,
            _ => "".into(),
        };
        let plan = plan_row_source(&name, keys.iter().map(|(column, _)| *column));
        constraints.extend(
            keys.iter()
                .find(|key| Some(key.0) == plan.key_column)
                .map(|key| key.1),
        );
        for (position, index) in constraints.into_iter().enumerate() {
            let usage = &mut *(*info).aConstraintUsage.add(index as usize);
            usage.argvIndex = position as c_int + 1;
            usage.omit = u8::from(position < argument_count);
        }
        (*info).idxNum = plan.key_column.unwrap_or(0) as c_int;
        (*info).estimatedRows = plan.row_count as i64;
        (*info).estimatedCost = plan.row_count as f64 + 1.0;
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn open_cursor(
    table: *mut ffi::sqlite3_vtab,
    cursor: *mut *mut ffi::sqlite3_vtab_cursor,
) -> c_int {
    unsafe {
        let environment = (*table.cast::<Table>()).environment;
        *cursor = Box::into_raw(Box::new(Cursor {
            base: mem::zeroed(),
            environment,
            rows: None,
        }))
        .cast();
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn close_cursor(cursor: *mut ffi::sqlite3_vtab_cursor) -> c_int {
    drop(unsafe { Box::from_raw(cursor.cast::<Cursor>()) });
    ffi::SQLITE_OK
}

unsafe extern "C" fn start_scan(
    cursor: *mut ffi::sqlite3_vtab_cursor,
    key_column: c_int,
    _index_name: *const c_char,
    value_count: c_int,
    values: *mut *mut ffi::sqlite3_value,
) -> c_int {
    let start = |cursor: &mut Cursor| {
        let values = if value_count > 0 {
            unsafe { slice::from_raw_parts(values, value_count as usize) }
        } else {
            &[]
        };
        let mut arguments: Vec<_> = values
            .iter()
            .map(|it| unsafe { read_argument(*it) })
            .collect::<Result<_, _>>()?;
        let key = arguments.pop_if(|_| key_column > 0);
        let key = key.as_ref().map(|value| (key_column as usize, value));
        let mut rows = RowCursor::open(&arguments, key, cursor.environment)?;
        cursor.rows = rows.advance().then_some(rows);
        Ok(())
    };
    unsafe { run_on_cursor(cursor, start) }
}

unsafe extern "C" fn advance_cursor(cursor: *mut ffi::sqlite3_vtab_cursor) -> c_int {
    let advance = |cursor: &mut Cursor| {
        cursor.rows.take_if(|rows| !rows.advance());
        Ok(())
    };
    unsafe { run_on_cursor(cursor, advance) }
}

unsafe extern "C" fn is_at_end(cursor: *mut ffi::sqlite3_vtab_cursor) -> c_int {
    unsafe { (*cursor.cast::<Cursor>()).rows.is_none().into() }
}

unsafe extern "C" fn read_column(
    cursor: *mut ffi::sqlite3_vtab_cursor,
    context: *mut ffi::sqlite3_context,
    column: c_int,
) -> c_int {
    let read = |cursor: &mut Cursor| {
        if let Some(rows) = &cursor.rows {
            unsafe {
                set_result(
                    context,
                    &rows.read_value(column as usize, cursor.environment),
                )
            };
        }
        Ok(())
    };
    unsafe { run_on_cursor(cursor, read) }
}

unsafe extern "C" fn read_rowid(cursor: *mut ffi::sqlite3_vtab_cursor, rowid: *mut i64) -> c_int {
    unsafe {
        *rowid = (*cursor.cast::<Cursor>())
            .rows
            .as_ref()
            .map_or(0, RowCursor::get_row_number)
    };
    ffi::SQLITE_OK
}

/// Turns an error or a panic of `action` into SQLite's result code and message.
unsafe fn run_on_cursor(
    cursor: *mut ffi::sqlite3_vtab_cursor,
    action: impl FnOnce(&mut Cursor) -> Result<(), SqlError>,
) -> c_int {
    let outcome = catch_unwind(AssertUnwindSafe(|| action(unsafe { &mut *cursor.cast() })));
    let Err(error) = outcome.unwrap_or_else(|_| {
        Err(SqlError::new(
            SqlState::INTERNAL_ERROR,
            "a row source panicked",
        ))
    }) else {
        return ffi::SQLITE_OK;
    };
    let message = CString::new(encode_error(error).to_string()).unwrap_or_default();
    unsafe {
        let table = (*cursor).pVtab;
        ffi::sqlite3_free((*table).zErrMsg.cast());
        (*table).zErrMsg = ffi::sqlite3_mprintf(c"%s".as_ptr(), message.as_ptr());
    }
    ffi::SQLITE_ERROR
}
