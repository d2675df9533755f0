//! `LIKE`, which runs as SQLite's `GLOB`: that respects case, and no PRAGMA changes it. SQLite converts
//! a constant pattern once for each execution.

use tenure_protocol::{SqlError, SqlState};

use super::FunctionResult;
use crate::codec::format_value;
use crate::environment::Environment;
use crate::value::Value;

const MAX_PATTERN_SIZE: usize = 4096;

enum Element {
    Literal(char),
    AnyCharacter,
    AnyString,
}

/// `arguments` are the pattern and the escape character, which may be empty.
fn parse_pattern(arguments: &[Value<'_>]) -> Result<Vec<Element>, SqlError> {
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
    let (mut characters, mut elements) = (pattern.chars(), Vec::new());
    while let Some(character) = characters.next() {
        elements.push(match character {
            _ if escape.starts_with(character) => match characters.next() {
                Some(escaped) => Element::Literal(escaped),
                None => {
                    return Err(create_error(
                        "LIKE pattern must not end with escape character",
                    ));
                }
            },
            '_' => Element::AnyCharacter,
            '%' => Element::AnyString,
            _ => Element::Literal(character),
        });
    }
    Ok(elements)
}

pub(super) fn convert_to_glob(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let mut glob = String::new();
    for element in parse_pattern(arguments)? {
        match element {
            Element::Literal(special @ ('*' | '?' | '[')) => glob.extend(['[', special, ']']),
            Element::Literal(character) => glob.push(character),
            Element::AnyCharacter => glob.push('?'),
            Element::AnyString => glob.push('*'),
        }
    }
    Ok(glob.into())
}

fn find_prefix(arguments: &[Value<'_>]) -> Result<String, SqlError> {
    let get_literal = |element| match element {
        Element::Literal(character) => Some(character),
        _ => None,
    };
    Ok(parse_pattern(arguments)?
        .into_iter()
        .map_while(get_literal)
        .collect())
}

pub(super) fn find_lower_bound(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    find_prefix(arguments).map(Value::from)
}

/// Returns a value after all text that can match. A blob sorts after all text.
pub(super) fn find_upper_bound(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let mut prefix = find_prefix(arguments)?;
    Ok(
        match prefix.pop().and_then(|last| (last..=char::MAX).nth(1)) {
            Some(next) => format!("{prefix}{next}").into(),
            None => Value::Blob(Vec::new().into()),
        },
    )
}
