//! The other side of `patches/inverted_search.c`.
//!
//! # Safety
//!
//! SQLite keeps each `context` and its `values` valid during the call. The values are those that the C side generates.

use std::collections::VecDeque;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::panic::{AssertUnwindSafe, catch_unwind};

use rusqlite::ffi::{self, sqlite3_context, sqlite3_value};
use tenure_protocol::{SqlError, SqlState};
use tenure_runtime::coroutine::record_work;
use tenure_sql::inverted::{Condition, ConditionShape, EntryCursor, Search, Term, build_query};
use tenure_sql::{Value, map_error};

use super::SystemEnvironment;
use super::functions::scalar_calls::{read_argument, set_error};
use super::lookahead::{Vdbe, load_rows};
use super::trees::stored::borrow_bytes;

const POINTER_TYPE: &CStr = c"tenure_search";
/// In the unit of [`record_work`].
const SEEK_COST: usize = 1024;
const ENTRY_COST: usize = 64;
/// After a page miss, the pages of the next rows are fetched together. Their number doubles between these bounds.
const MIN_WINDOW_SIZE: usize = 16;
const MAX_WINDOW_SIZE: usize = 2048;

#[repr(C)]
struct RawShape {
    function: *const c_char,
    argument_count: c_int,
    key_argument_index: c_int,
    key_index: c_int,
    is_lowercased: c_int,
}

#[repr(C)]
struct RawEntry {
    term: *const u8,
    term_size: c_int,
    rowid: i64,
}

unsafe extern "C" {
    fn tenure_find_cold_program(context: *mut sqlite3_context) -> *mut Vdbe;
    fn tenure_seek_entry(
        context: *mut sqlite3_context,
        cursor_number: c_int,
        is_reverse: c_int,
        stays_in_term: c_int,
        entry: &mut RawEntry,
    ) -> c_int;
    fn tenure_step_entry(
        context: *mut sqlite3_context,
        cursor_number: c_int,
        is_reverse: c_int,
        entry: &mut RawEntry,
    ) -> c_int;
}

/// The value of a register.
struct RunningSearch {
    search: Search,
    cursor_number: c_int,
    is_reverse: bool,
    /// The rowids that precede the rest of `search`.
    window: VecDeque<i64>,
    window_size: usize,
}

struct IndexCursor {
    context: *mut sqlite3_context,
    number: c_int,
    is_reverse: bool,
    /// The result code of the movement that has failed.
    failure_code: Option<c_int>,
}

impl RunningSearch {
    fn find_rowid(&mut self, cursor: &mut IndexCursor) -> Result<Option<i64>, SqlError> {
        Ok((self.search.take_position(cursor)?).map(|it| cursor.convert_position(it)))
    }

    fn take_rowid(
        &mut self,
        cursor: &mut IndexCursor,
        table_number: c_int,
    ) -> Result<Option<i64>, SqlError> {
        if let Some(rowid) = self.window.pop_front() {
            return Ok(Some(rowid));
        }
        let first = self.find_rowid(cursor)?;
        let program = unsafe { tenure_find_cold_program(cursor.context) };
        if first.is_none() || program.is_null() {
            return Ok(first);
        }
        while self.window.len() < self.window_size
            && let Some(rowid) = self.find_rowid(cursor)?
        {
            self.window.push_back(rowid);
        }
        self.window_size = MAX_WINDOW_SIZE.min(self.window_size * 2);
        let connection = unsafe { ffi::sqlite3_context_db_handle(cursor.context) };
        let rowids = first.iter().chain(&self.window).copied();
        if let Err(code) = unsafe { load_rows(connection, program, table_number, rowids) } {
            cursor.check_movement(code)?;
        }
        Ok(first)
    }
}

impl RawEntry {
    fn new(term: &[u8], rowid: i64) -> Self {
        Self {
            term: term.as_ptr(),
            term_size: term.len() as c_int,
            rowid,
        }
    }

    /// The cursor must not have moved since it has filled this entry.
    unsafe fn get_term(&self) -> &[u8] {
        unsafe { borrow_bytes(self.term, self.term_size as usize) }
    }
}

impl IndexCursor {
    fn new(context: *mut sqlite3_context, number: c_int, is_reverse: bool) -> Self {
        Self {
            context,
            number,
            is_reverse,
            failure_code: None,
        }
    }

    /// Converts a rowid to a position, or the reverse.
    fn convert_position(&self, number: i64) -> i64 {
        if self.is_reverse { !number } else { number }
    }

    /// Returns whether the movement with the result `code` has found an entry.
    fn check_movement(&mut self, code: c_int) -> Result<bool, SqlError> {
        match code {
            ffi::SQLITE_OK | ffi::SQLITE_DONE => Ok(code == ffi::SQLITE_OK),
            _ => Err(map_error(
                *self.failure_code.insert(code),
                "cannot read an index",
            )),
        }
    }

    /// Gives SQLite the error of `action`. It must see the code of a failed movement, such as a page miss.
    fn run_action(mut self, action: impl FnOnce(&mut Self) -> Result<(), SqlError>) {
        let result = catch_unwind(AssertUnwindSafe(|| action(&mut self)))
            .unwrap_or_else(|_| Err(SqlError::new(SqlState::INTERNAL_ERROR, "a search panicked")));
        match (result, self.failure_code) {
            (Ok(()), _) => {}
            (Err(_), Some(code)) => unsafe { ffi::sqlite3_result_error_code(self.context, code) },
            (Err(error), None) => unsafe { set_error(self.context, error) },
        }
    }
}

impl EntryCursor for IndexCursor {
    fn read_positions(
        &mut self,
        term: &Term,
        start: i64,
        count: usize,
        positions: &mut Vec<i64>,
    ) -> Result<(), SqlError> {
        record_work(SEEK_COST + count * ENTRY_COST)?;
        let (context, number, is_reverse) = (self.context, self.number, self.is_reverse.into());
        let mut entry = RawEntry::new(term, self.convert_position(start));
        for index in 0..count {
            let code = match index {
                0 => unsafe { tenure_seek_entry(context, number, is_reverse, 1, &mut entry) },
                _ => unsafe { tenure_step_entry(context, number, is_reverse, &mut entry) },
            };
            if !self.check_movement(code)? || unsafe { entry.get_term() } != &term[..] {
                break;
            }
            positions.push(self.convert_position(entry.rowid));
        }
        Ok(())
    }

    fn find_term(&mut self, start: &[u8]) -> Result<Option<Term>, SqlError> {
        record_work(SEEK_COST)?;
        let mut entry = RawEntry::new(start, i64::MIN);
        let code = unsafe { tenure_seek_entry(self.context, self.number, 0, 0, &mut entry) };
        Ok((self.check_movement(code)?).then(|| Term::new(None, unsafe { entry.get_term() })))
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_is_searchable(kinds: *const c_char, shape: &RawShape) -> c_int {
    let [kinds, function] =
        [kinds, shape.function].map(|it| unsafe { CStr::from_ptr(it) }.to_string_lossy());
    let shape = ConditionShape {
        function: &function,
        argument_count: shape.argument_count as usize,
        key_argument_index: shape.key_argument_index as usize,
        key_index: shape.key_index as usize,
        is_lowercased: shape.is_lowercased != 0,
    };
    shape.is_searchable(&kinds).into()
}

/// `values` has the fields of each condition's [`RawShape`], and then its arguments.
fn parse_conditions<'a>(mut values: &'a [Value<'a>]) -> Result<Vec<Condition<'a>>, SqlError> {
    let mut conditions = Vec::new();
    while let [
        Value::Text(function),
        count,
        key_argument_index,
        key_index,
        is_lowercased,
        rest @ ..,
    ] = values
    {
        let shape = ConditionShape {
            function,
            argument_count: count.get_integer()? as usize,
            key_argument_index: key_argument_index.get_integer()? as usize,
            key_index: key_index.get_integer()? as usize,
            is_lowercased: is_lowercased.get_integer()? != 0,
        };
        let arguments;
        (arguments, values) = rest.split_at(shape.argument_count);
        conditions.push(Condition { shape, arguments });
    }
    Ok(conditions)
}

/// The arguments are the number of the index's cursor, whether rowids descend, the index's kinds and the conditions.
#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_start_search(
    context: *mut sqlite3_context,
    value_count: c_int,
    values: *mut *mut sqlite3_value,
) {
    unsafe extern "C" fn drop_search(search: *mut c_void) {
        drop(unsafe { Box::from_raw(search.cast::<RunningSearch>()) });
    }
    let values = unsafe { std::slice::from_raw_parts(values, value_count as usize) };
    let [cursor_number, is_reverse] =
        [0, 1].map(|it| unsafe { ffi::sqlite3_value_int(values[it]) });
    IndexCursor::new(context, cursor_number, is_reverse != 0).run_action(|cursor| {
        let values = values[2..].iter().map(|it| unsafe { read_argument(*it) });
        let values: Vec<_> = values.collect::<Result<_, _>>()?;
        let kinds = tenure_sql::codec::format_value(&values[0]);
        let query = build_query(&kinds, &parse_conditions(&values[1..])?, &SystemEnvironment)?;
        let Some(search) = Search::start(query, cursor)? else {
            unsafe { ffi::sqlite3_result_int(context, 1) };
            return Ok(());
        };
        let search = Box::into_raw(Box::new(RunningSearch {
            search,
            cursor_number,
            is_reverse: cursor.is_reverse,
            window: VecDeque::new(),
            window_size: MIN_WINDOW_SIZE,
        }));
        unsafe {
            ffi::sqlite3_result_pointer(
                context,
                search.cast(),
                POINTER_TYPE.as_ptr(),
                Some(drop_search),
            )
        };
        Ok(())
    });
}

/// The arguments are a result of [`tenure_start_search`] and the number of the table's cursor. Returns the next rowid, or NULL after the last one.
#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_take_match(
    context: *mut sqlite3_context,
    _value_count: c_int,
    values: *mut *mut sqlite3_value,
) {
    let pointer = unsafe { ffi::sqlite3_value_pointer(*values, POINTER_TYPE.as_ptr()) };
    // An outer join reaches the end of a loop that it has not started.
    let Some(running) = (unsafe { pointer.cast::<RunningSearch>().as_mut() }) else {
        return;
    };
    IndexCursor::new(context, running.cursor_number, running.is_reverse).run_action(|cursor| {
        let table_number = unsafe { ffi::sqlite3_value_int(*values.add(1)) };
        if let Some(rowid) = running.take_rowid(cursor, table_number)? {
            unsafe { ffi::sqlite3_result_int64(context, rowid) };
        }
        Ok(())
    });
}
