//! PostgreSQL's containment, paths and edits of `jsonb`.

use std::collections::HashSet;

use tenure_protocol::{SqlError, SqlState};

use super::FunctionResult;
use super::json::convert_to_text;
use crate::codec::array::visit_elements;
use crate::codec::format_value;
use crate::environment::Environment;
use crate::errors::create_argument_error;
use crate::json;
use crate::types::Type;
use crate::value::Value;

/// Bounds the memory of a decoded path or list of keys.
const MAX_KEY_COUNT: usize = 100_000;

/// A legacy column holds a document as it was sent.
fn read_document(value: &Value<'_>, environment: &dyn Environment) -> Result<String, SqlError> {
    json::normalize_document(&format_value(value), environment)
}

/// Decodes a `text[]`.
fn list_keys(
    array: &Value<'_>,
    environment: &dyn Environment,
) -> Result<Vec<Option<String>>, SqlError> {
    let mut keys = Vec::new();
    visit_elements(array, Type::Text, environment, |key| {
        if keys.len() == MAX_KEY_COUNT {
            let message = format!("a JSON path or key list exceeds {MAX_KEY_COUNT} elements");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        keys.push((*key != Value::Null).then(|| format_value(key).into_owned()));
        Ok(())
    })?;
    Ok(keys)
}

/// `@>`.
pub(super) fn contains_document(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let document = read_document(&arguments[0], environment)?;
    let pattern = read_document(&arguments[1], environment)?;
    json::contains_document(&document, &pattern, environment).map(Value::from)
}

/// `?&` if `requires_all`, and otherwise `?|`.
pub(super) fn has_keys(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
    requires_all: bool,
) -> FunctionResult {
    let document = read_document(&arguments[0], environment)?;
    for key in list_keys(&arguments[1], environment)?.iter().flatten() {
        if json::has_key(&document, key, environment)? != requires_all {
            return Ok((!requires_all).into());
        }
    }
    Ok(requires_all.into())
}

/// `?`.
pub(super) fn has_key(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let document = read_document(&arguments[0], environment)?;
    json::has_key(&document, &format_value(&arguments[1]), environment).map(Value::from)
}

/// `#>`, as `pg_json_get_path(path, document)`. The document may also be `json`.
pub(super) fn get_path(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let document = format_value(&arguments[1]);
    let path = list_keys(&arguments[0], environment)?;
    if path.contains(&None) {
        return Ok(Value::Null);
    } else if document.contains("\\u") {
        json::check_strings(&document, environment)?;
    }
    json::validate_document(&document)?;
    let mut source = document.trim_ascii();
    for step in path.iter().flatten() {
        match json::find_child(source, step, environment)? {
            Some(child) => source = child,
            None => return Ok(Value::Null),
        }
    }
    Ok(source.to_owned().into())
}

/// `#>>`.
pub(super) fn get_path_text(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    match get_path(arguments, environment)? {
        Value::Text(source) => convert_to_text(Some(&source)),
        _ => Ok(Value::Null),
    }
}

/// `||`.
pub(super) fn concatenate_documents(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let left = read_document(&arguments[0], environment)?;
    let right = read_document(&arguments[1], environment)?;
    json::concatenate_documents(&left, &right, environment).map(Value::from)
}

/// `-` with a key or an index.
pub(super) fn remove_item(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let document = read_document(&arguments[0], environment)?;
    let edited = match &arguments[1] {
        Value::Integer(_) if document.starts_with('{') => Err(create_argument_error(
            "cannot delete from object using integer index",
        )),
        &Value::Integer(mut removed_index) => {
            if removed_index < 0 {
                removed_index += json::count_elements(&document, environment)?.unwrap_or(0);
            }
            json::remove_items(
                &document,
                environment,
                |index, _| Ok(index == removed_index),
            )
        }
        key => json::remove_items(&document, environment, |_, item| {
            json::is_string(item, &format_value(key))
        }),
    };
    edited.map(Value::from)
}

/// `-` with an array of keys.
pub(super) fn remove_keys(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let document = read_document(&arguments[0], environment)?;
    let keys = list_keys(&arguments[1], environment)?;
    let keys = HashSet::<String>::from_iter(keys.into_iter().flatten());
    let edited = json::remove_items(&document, environment, |_, item| {
        Ok(item.starts_with('"') && keys.contains(&*json::decode_string(item)?))
    });
    edited.map(Value::from)
}

/// `pg_jsonb_set(document, path, value, creates missing)`.
pub(super) fn set_path(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let document = read_document(&arguments[0], environment)?;
    let path = list_keys(&arguments[1], environment)?;
    let value = read_document(&arguments[2], environment)?;
    let creates_missing = arguments[3].get_integer()? != 0;
    json::set_path(&document, &path, &value, creates_missing, environment).map(Value::from)
}

/// `#-`.
pub(super) fn remove_path(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let (document, path) = (
        read_document(&arguments[0], environment)?,
        list_keys(&arguments[1], environment)?,
    );
    if !document.starts_with(['[', '{']) {
        return Err(create_argument_error("cannot delete path in scalar"));
    }
    let mut parent = &*document;
    for (depth, step) in path.iter().enumerate().take_while(|_| document.len() > 2) {
        let create_error = |state, problem| {
            SqlError::new(
                state,
                format!("path element at position {} is {problem}", depth + 1),
            )
        };
        let step = step
            .as_deref()
            .ok_or_else(|| create_error(SqlState::NULL_VALUE_NOT_ALLOWED, "null"))?;
        let key = match parent.starts_with('[') {
            true => json::parse_index(step)
                .ok_or_else(|| {
                    create_error(SqlState::INVALID_TEXT_REPRESENTATION, "not an integer")
                })?
                .into(),
            false => Value::from(step),
        };
        match json::find_child(parent, step, environment)? {
            None => break,
            Some(child) if depth + 1 < path.len() => parent = child,
            Some(_) if depth == 0 => return remove_item(&[parent.into(), key], environment),
            Some(_) => {
                let edited = remove_item(&[parent.into(), key], environment)?;
                return json::set_path(
                    &document,
                    &path[..depth],
                    &format_value(&edited),
                    false,
                    environment,
                )
                .map(Value::from);
            }
        }
    }
    Ok(document.into())
}
