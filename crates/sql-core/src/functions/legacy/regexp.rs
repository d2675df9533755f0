//! The function behind SQLite's `REGEXP`. Its patterns have the syntax of `regex_lite`.

use std::cell::RefCell;

use regex_lite::{Regex, RegexBuilder};
use tenure_protocol::{ErrorOrigin, SqlError, SqlState};

use crate::codec::format_value;
use crate::functions::FunctionResult;
use crate::value::Value;

/// A match cannot be interrupted and takes time proportional to the pattern's length times the
/// text's, so both are bounded.
const MAX_COMPILED_SIZE: usize = 32 << 10;
const MAX_TEXT_LENGTH: usize = 1 << 20;

thread_local! {
    /// A statement calls the function with the same pattern for each row.
    static LAST_PATTERN: RefCell<Option<Regex>> = const { RefCell::new(None) };
}

pub(crate) fn match_pattern(pattern: &Value<'_>, text: &Value<'_>) -> FunctionResult {
    if *pattern == Value::Null || *text == Value::Null {
        return Ok(Value::Null);
    }
    let (pattern, text) = (format_value(pattern), format_value(text));
    check_text_size(&text)?;
    LAST_PATTERN.with_borrow_mut(|last_pattern| {
        let regex = match last_pattern
            .take()
            .filter(|regex| regex.as_str() == pattern)
        {
            Some(regex) => regex,
            None => compile_pattern(&pattern)?,
        };
        Ok(last_pattern.insert(regex).is_match(&text).into())
    })
}

pub(crate) fn check_text_size(text: &str) -> Result<(), SqlError> {
    if text.len() > MAX_TEXT_LENGTH {
        let message = format!(
            "a regular expression matches at most {MAX_TEXT_LENGTH} bytes, not {}",
            text.len()
        );
        return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
            .with_origin(ErrorOrigin::Tenure));
    }
    Ok(())
}

pub(crate) fn compile_pattern(pattern: &str) -> Result<Regex, SqlError> {
    RegexBuilder::new(pattern)
        .size_limit(MAX_COMPILED_SIZE)
        .dot_matches_new_line(true)
        .build()
        .map_err(|error| {
            SqlError::new(
                SqlState::INVALID_PARAMETER_VALUE,
                format!("invalid regular expression: {error}"),
            )
            .with_origin(ErrorOrigin::for_rejected_input(
                error.to_string().contains("size limit"),
            ))
        })
}
