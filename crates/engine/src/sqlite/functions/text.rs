//! Replaces SQLite's text functions whose time is the product of their arguments' sizes.
//!
//! SQLite neither yields nor checks for an interrupt inside a function, so one call of its `instr`
//! or `LIKE` could keep the thread from every other database for hours. These return the same
//! results, and either take linear time or report their progress.

use std::borrow::Cow;
use std::ffi::{CStr, c_int};
use std::{ptr, slice};

use memchr::{memchr, memmem};
use rusqlite::ffi;
use tenure_protocol::{SqlError, SqlState};
use tenure_runtime::coroutine::{record_work, report_failure};
use tenure_runtime::memory::Reservation;
use tenure_sql::map_error;

use super::pattern::{Syntax, is_continuation, match_pattern, split_character};
use crate::sqlite::pragma::is_like_case_sensitive;
use crate::task::{Task, with_current_task};

/// The cost of comparing or copying one short string, in the units of [`record_work`].
const STEP_COST: usize = 16;

type Implementation = for<'a> fn(&Call<'a>) -> Result<Output<'a>, SqlError>;

static FUNCTIONS: [(&CStr, c_int, Implementation); 10] = [
    // Indexes and constraints call `like`, so no setting of a session may change it.
    (c"like", 2, |call| match_like(call, false)),
    (c"like", 3, |call| match_like(call, false)),
    (c"tenure_session_like", 2, match_session_like),
    (c"tenure_session_like", 3, match_session_like),
    (c"glob", 2, |call| match_arguments(call, Syntax::Glob)),
    (c"instr", 2, find_position),
    (c"replace", 3, replace_all),
    (c"ltrim", 2, |call| trim_text(call, true, false)),
    (c"rtrim", 2, |call| trim_text(call, false, true)),
    (c"trim", 2, |call| trim_text(call, true, true)),
];

enum Output<'a> {
    Null,
    Integer(usize),
    Text(Cow<'a, [u8]>),
}

// SAFETY, for all of this file: SQLite keeps `context` and `values` valid during the call. Each
// value is always read in the same form, so a second read does not move the first's result.
struct Call<'a> {
    context: *mut ffi::sqlite3_context,
    values: &'a [*mut ffi::sqlite3_value],
}

impl<'a> Call<'a> {
    /// Returns `None` for NULL, and after a failed allocation, which has failed the task.
    fn get_text(&self, index: usize) -> Option<&'a [u8]> {
        let value = self.values[index];
        let is_blob = self.is_blob(index);
        // `sqlite3_value_text` would turn a constant blob into text for every later row.
        let text = match is_blob {
            true => unsafe { ffi::sqlite3_value_blob(value) }.cast(),
            false => unsafe { ffi::sqlite3_value_text(value) },
        };
        let size = unsafe { ffi::sqlite3_value_bytes(value) } as usize;
        if is_blob && size == 0 {
            return Some(&[]);
        }
        (!text.is_null()).then(|| unsafe { slice::from_raw_parts(text, size) })
    }

    /// Like [`Self::get_text`], up to the first zero byte.
    fn get_string(&self, index: usize) -> Option<&'a [u8]> {
        let text = self.get_text(index)?;
        Some(&text[..memchr(0, text).unwrap_or(text.len())])
    }

    fn is_blob(&self, index: usize) -> bool {
        unsafe { ffi::sqlite3_value_type(self.values[index]) == ffi::SQLITE_BLOB }
    }

    fn get_limit(&self, limit: c_int) -> usize {
        unsafe {
            ffi::sqlite3_limit(ffi::sqlite3_context_db_handle(self.context), limit, -1) as usize
        }
    }
}

/// Returns SQLite's result code.
pub fn register_text_functions(connection: *mut ffi::sqlite3) -> c_int {
    let flags = ffi::SQLITE_UTF8 | ffi::SQLITE_DETERMINISTIC | ffi::SQLITE_INNOCUOUS;
    let mut codes = FUNCTIONS
        .iter()
        .map(|(name, count, implementation)| unsafe {
            let (name, data) = (
                name.as_ptr(),
                ptr::from_ref(implementation).cast_mut().cast(),
            );
            let call = Some(call_function as _);
            ffi::sqlite3_create_function_v2(
                connection, name, *count, flags, data, call, None, None, None,
            )
        });
    codes
        .find(|code| *code != ffi::SQLITE_OK)
        .unwrap_or(ffi::SQLITE_OK)
}

unsafe extern "C" fn call_function(
    context: *mut ffi::sqlite3_context,
    value_count: c_int,
    values: *mut *mut ffi::sqlite3_value,
) {
    unsafe {
        let implementation = *ffi::sqlite3_user_data(context).cast::<Implementation>();
        let values = slice::from_raw_parts(values, value_count as usize);
        match implementation(&Call { context, values }) {
            Ok(Output::Null) => {}
            Ok(Output::Integer(integer)) => ffi::sqlite3_result_int64(context, integer as i64),
            Ok(Output::Text(text)) => {
                let (start, size) = (text.as_ptr().cast(), text.len() as c_int);
                ffi::sqlite3_result_text(context, start, size, ffi::SQLITE_TRANSIENT());
            }
            Err(error) => {
                report_failure(error);
                ffi::sqlite3_result_error_code(context, ffi::SQLITE_ERROR);
            }
        }
    }
}

fn match_session_like<'a>(call: &Call<'a>) -> Result<Output<'a>, SqlError> {
    let pragmas = with_current_task(|task| task.environment.state.get().pragmas);
    match_like(call, pragmas.is_some_and(is_like_case_sensitive))
}

fn match_like<'a>(call: &Call<'a>, is_case_sensitive: bool) -> Result<Output<'a>, SqlError> {
    let escape = match call.values.len() {
        2 => None,
        _ => match call.get_string(2).map(split_character) {
            None => return Ok(Output::Null),
            Some(Some((escape, []))) => Some(escape),
            Some(_) => {
                let message = "ESCAPE expression must be a single character";
                return Err(map_error(ffi::SQLITE_ERROR, message));
            }
        },
    };
    match_arguments(
        call,
        Syntax::Like {
            escape,
            is_case_sensitive,
        },
    )
}

fn match_arguments<'a>(call: &Call<'a>, syntax: Syntax<'_>) -> Result<Output<'a>, SqlError> {
    let (Some(pattern), Some(text)) = (call.get_string(0), call.get_string(1)) else {
        return Ok(Output::Null);
    };
    let max_size = call.get_limit(ffi::SQLITE_LIMIT_LIKE_PATTERN_LENGTH);
    if pattern.len() > max_size {
        let message = format!("a LIKE or GLOB pattern may have at most {max_size} bytes");
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    Ok(Output::Integer(
        match_pattern(syntax, pattern, text)?.into(),
    ))
}

fn find_position<'a>(call: &Call<'a>) -> Result<Output<'a>, SqlError> {
    let counts_bytes = call.is_blob(0) && call.is_blob(1);
    let (Some(text), Some(needle)) = (call.get_text(0), call.get_text(1)) else {
        return Ok(Output::Null);
    };
    let count_characters =
        |text: &[u8]| text.iter().filter(|byte| !is_continuation(**byte)).count();
    Ok(Output::Integer(match memmem::find(text, needle) {
        None => 0,
        Some(offset) if counts_bytes || offset == 0 => offset + 1,
        // A match starts at a character.
        Some(_) if is_continuation(needle[0]) => 0,
        Some(offset) => count_characters(&text[1..=offset]) + 1,
    }))
}

fn replace_all<'a>(call: &Call<'a>) -> Result<Output<'a>, SqlError> {
    let (text, needle, replacement) = match [0, 1, 2].map(|index| call.get_text(index)) {
        [Some(text), Some([] | [0, ..]), _] => return Ok(Output::Text(text.into())),
        [Some(text), Some(needle), Some(replacement)] => (text, needle, replacement),
        _ => return Ok(Output::Null),
    };
    let mut match_count = 0;
    for _ in memmem::find_iter(text, needle) {
        match_count += 1;
        record_work(STEP_COST)?;
    }
    let size = text.len() - match_count * needle.len() + match_count * replacement.len();
    let max_size = call.get_limit(ffi::SQLITE_LIMIT_LENGTH);
    if size > max_size {
        let message = format!("the result of replace() exceeds the limit of {max_size} bytes");
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    let reserve = |task: &Task| Reservation::try_new(&task.context.memory_account, size);
    let _reservation = with_current_task(reserve).transpose()?;
    let (mut output, mut copied_size) = (Vec::with_capacity(size), 0);
    for offset in memmem::find_iter(text, needle).take(match_count) {
        output.extend_from_slice(&text[copied_size..offset]);
        output.extend_from_slice(replacement);
        record_work(STEP_COST + offset - copied_size + replacement.len())?;
        copied_size = offset + needle.len();
    }
    output.extend_from_slice(&text[copied_size..]);
    Ok(Output::Text(output.into()))
}

fn trim_text<'a>(
    call: &Call<'a>,
    trims_start: bool,
    trims_end: bool,
) -> Result<Output<'a>, SqlError> {
    let (Some(mut text), Some(set)) = (call.get_text(0), call.get_string(1)) else {
        return Ok(Output::Null);
    };
    type Strip = for<'t> fn(&'t [u8], &[u8]) -> Option<&'t [u8]>;
    let sides: [(bool, Strip); 2] = [
        (trims_start, |text, character| text.strip_prefix(character)),
        (trims_end, |text, character| text.strip_suffix(character)),
    ];
    for (_, strip) in sides.into_iter().filter(|(is_trimmed, _)| *is_trimmed) {
        let mut untried = set;
        while let Some((character, rest)) = split_character(untried) {
            record_work(STEP_COST + character.len())?;
            (text, untried) = strip(text, character).map_or((text, rest), |text| (text, set));
        }
    }
    Ok(Output::Text(text.into()))
}

#[cfg(test)]
mod tests;
