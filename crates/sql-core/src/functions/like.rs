//! `LIKE`, which runs as SQLite's `GLOB`: that respects case, and no PRAGMA changes it. SQLite converts
//! a constant pattern once for each execution.

use tenure_protocol::{SqlError, SqlState};

use super::FunctionResult;
use crate::codec::format_value;
use crate::environment::Environment;
use crate::value::Value;

const MAX_PATTERN_SIZE: usize = 4096;

/// `arguments` are the pattern and the escape character, which may be empty.
pub(super) fn convert_to_glob(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let create_error = |message| SqlError::new(SqlState::INVALID_ESCAPE_SEQUENCE, message);
    let [pattern, escape] = [0, 1].map(|index| format_value(&arguments[index]));
    if escape.chars().nth(1).is_some() {
        return Err(create_error(
            "the escape string must be empty or one character",
        ));
    } else if pattern.len() > MAX_PATTERN_SIZE {
        let message = format!("a LIKE or GLOB pattern may have at most {MAX_PATTERN_SIZE} bytes");
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    let (mut characters, mut glob) = (pattern.chars(), String::new());
    while let Some(character) = characters.next() {
        let is_escape = escape.starts_with(character);
        match if is_escape {
            characters.next()
        } else {
            Some(character)
        } {
            Some('_') if !is_escape => glob.push('?'),
            Some('%') if !is_escape => glob.push('*'),
            Some(special @ ('*' | '?' | '[')) => glob.extend(['[', special, ']']),
            Some(literal) => glob.push(literal),
            None => {
                return Err(create_error(
                    "LIKE pattern must not end with escape character",
                ));
            }
        }
    }
    Ok(glob.into())
}
