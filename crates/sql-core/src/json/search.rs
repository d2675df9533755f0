//! Containment, existence and paths. Every document but that of [`find_child`] is normalized.

use tenure_protocol::SqlError;

use super::{Tokens, decode_string, find_element, find_member};
use crate::decimal;
use crate::environment::Environment;

/// `@>`.
pub(crate) fn contains_document(
    document: &str,
    pattern: &str,
    environment: &dyn Environment,
) -> Result<bool, SqlError> {
    // Only at the top level does an array contain a scalar.
    match document.starts_with('[') && !pattern.starts_with(['[', '{']) {
        true => contains_element(document, pattern, environment),
        false => contains_value(document, pattern, environment),
    }
}

/// This recurses, within the limit on nesting that normalization enforces.
fn contains_value(
    value: &str,
    pattern: &str,
    environment: &dyn Environment,
) -> Result<bool, SqlError> {
    match (value.as_bytes()[0], pattern.as_bytes()[0]) {
        (b'[', b'[') => {
            let mut elements = Tokens::enter_container(pattern, environment);
            while let Some(element) = elements.take_value()? {
                if !contains_element(value, element, environment)? {
                    return Ok(false);
                }
            }
            Ok(true)
        }
        (b'{', b'{') => {
            let mut members = Tokens::enter_container(value, environment);
            let mut expected_members = Tokens::enter_container(pattern, environment);
            let mut next_expected = expected_members.take_member()?;
            // Both have their keys in the same order.
            while let Some((expected_key, expected)) = next_expected
                && let Some((key, member)) = members.take_member()?
            {
                if key == expected_key && contains_value(member, expected, environment)? {
                    next_expected = expected_members.take_member()?;
                }
            }
            Ok(next_expected.is_none())
        }
        (b'-' | b'0'..=b'9', b'-' | b'0'..=b'9') => {
            Ok(decimal::compare_stored(value, pattern).is_eq())
        }
        _ => Ok(value == pattern),
    }
}

fn contains_element(
    array: &str,
    pattern: &str,
    environment: &dyn Environment,
) -> Result<bool, SqlError> {
    let mut elements = Tokens::enter_container(array, environment);
    while let Some(element) = elements.take_value()? {
        if contains_value(element, pattern, environment)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// `?`: returns whether `key` is a key or an element of `document`, or the document itself.
pub(crate) fn has_key(
    document: &str,
    key: &str,
    environment: &dyn Environment,
) -> Result<bool, SqlError> {
    if !document.starts_with(['[', '{']) {
        return is_string(document, key);
    }
    let mut items = Tokens::enter_container(document, environment);
    while let Some(item) = items.take_value()? {
        if is_string(item, key)? {
            return Ok(true);
        } else if document.starts_with('{') {
            items.take_value()?;
        }
    }
    Ok(false)
}

pub(crate) fn is_string(source: &str, expected: &str) -> Result<bool, SqlError> {
    Ok(source.starts_with('"') && decode_string(source)? == expected)
}

/// Returns the source text of what one element of a path selects: a key, or an index in an array.
pub(crate) fn find_child<'a>(
    document: &'a str,
    step: &str,
    environment: &'a dyn Environment,
) -> Result<Option<&'a str>, SqlError> {
    match parse_index(step) {
        Some(index) if document.starts_with('[') => find_element(document, index, environment),
        _ => find_member(document, step, environment),
    }
}

pub(crate) fn parse_index(step: &str) -> Option<i64> {
    step.trim_ascii_start().parse::<i32>().ok().map(i64::from)
}
