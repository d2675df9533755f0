//! Changes to normalized documents.

use tenure_protocol::{SqlError, SqlState};

use super::search::{find_child, parse_index};
use super::{Tokens, normalize_document};
use crate::environment::Environment;
use crate::errors::{abbreviate_text, create_argument_error};

/// `||`. It merges two objects, and otherwise treats what is not an array as one element.
pub(crate) fn concatenate_documents(
    left: &str,
    right: &str,
    environment: &dyn Environment,
) -> Result<String, SqlError> {
    let (open, close) = match left.starts_with('{') && right.starts_with('{') {
        true => ('{', '}'),
        false => ('[', ']'),
    };
    let [left, right] = [left, right].map(|document| match document.starts_with(open) {
        true => &document[1..document.len() - 1],
        false => document,
    });
    let separator = if left.is_empty() || right.is_empty() {
        ""
    } else {
        ","
    };
    environment.check_value_size(left.len() + right.len())?;
    normalize_document(
        &format!("{open}{left}{separator}{right}{close}"),
        environment,
    )
}

/// `-`. `is_removed` gets the index of each element or member, and the element or the key.
pub(crate) fn remove_items(
    document: &str,
    environment: &dyn Environment,
    is_removed: impl Fn(i64, &str) -> Result<bool, SqlError>,
) -> Result<String, SqlError> {
    if !document.starts_with(['[', '{']) {
        return Err(create_argument_error("cannot delete from scalar"));
    }
    let mut items = Tokens::enter_container(document, environment);
    let (mut output, mut index) = (document[..1].to_owned(), 0);
    while let Some(item) = items.take_value()? {
        let value = match document.starts_with('{') {
            true => items.take_value()?,
            false => None,
        };
        if !is_removed(index, item)? {
            output.extend([if output.len() > 1 { ", " } else { "" }, item]);
            output.extend(value.into_iter().flat_map(|value| [": ", value]));
        }
        index += 1;
    }
    Ok(output + &document[document.len() - 1..])
}

/// `jsonb_set`. Only the last element of `path` can be created.
pub(crate) fn set_path(
    document: &str,
    path: &[Option<String>],
    value: &str,
    creates_missing: bool,
    environment: &dyn Environment,
) -> Result<String, SqlError> {
    if !document.starts_with(['[', '{']) {
        return Err(create_argument_error("cannot set path in scalar"));
    } else if path.is_empty() || (document.len() == 2 && !creates_missing) {
        return Ok(document.to_owned());
    }
    let (mut target, mut replacement) = (document, value.to_owned());
    for (position, step) in (1..).zip(path) {
        let step = check_step(target, step.as_deref(), position)?;
        match find_child(target, step, environment)? {
            Some(child) => target = child,
            None if creates_missing && position == path.len() && target.starts_with(['[', '{']) => {
                replacement = add_item(target, step, value, environment)?;
            }
            None => return Ok(document.to_owned()),
        }
    }
    let start = target.as_ptr().addr() - document.as_ptr().addr();
    let (head, tail) = (&document[..start], &document[start + target.len()..]);
    normalize_document(&[head, &replacement, tail].concat(), environment)
}

fn check_step<'a>(
    parent: &str,
    step: Option<&'a str>,
    position: usize,
) -> Result<&'a str, SqlError> {
    let (state, problem) = match step {
        None => (SqlState::NULL_VALUE_NOT_ALLOWED, "null".to_owned()),
        Some(step) if parent.starts_with('[') && parse_index(step).is_none() => (
            SqlState::INVALID_TEXT_REPRESENTATION,
            format!("not an integer: \"{}\"", abbreviate_text(step)),
        ),
        Some(step) => return Ok(step),
    };
    let message = format!("path element at position {position} is {problem}");
    Err(SqlError::new(state, message))
}

/// `step` is a key that `container` lacks, or an index beyond one of its ends.
fn add_item(
    container: &str,
    step: &str,
    value: &str,
    environment: &dyn Environment,
) -> Result<String, SqlError> {
    let is_object = container.starts_with('{');
    let item = match is_object {
        true => format!("{{{}: {value}}}", serde_json::Value::from(step)),
        false => format!("[{value}]"),
    };
    match !is_object && parse_index(step) < Some(0) {
        true => concatenate_documents(&item, container, environment),
        false => concatenate_documents(container, &item, environment),
    }
}
