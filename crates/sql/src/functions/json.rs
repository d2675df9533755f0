//! PostgreSQL's operators on `json` and `jsonb`.

use tenure_protocol::SqlError;

use super::FunctionResult;
use crate::codec::{format_value, parse_untyped};
use crate::environment::Environment;
use crate::errors::create_argument_error;
use crate::json;
use crate::value::Value;

fn find_source<'a>(
    document: &'a str,
    key: &Value<'_>,
    environment: &'a dyn Environment,
) -> Result<Option<&'a str>, SqlError> {
    // PostgreSQL refuses a document with any string that does not convert to text.
    if document.contains("\\u") {
        json::check_strings(document, environment)?;
    }
    match key {
        Value::Integer(index) => json::find_element(document, *index, environment),
        _ => json::find_member(document, &format_value(key), environment),
    }
}

/// `->`.
pub(super) fn get_member(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let document = format_value(&arguments[0]);
    let source = find_source(&document, &arguments[1], environment)?;
    Ok(source.map_or(Value::Null, |source| source.to_owned().into()))
}

/// `->>`.
pub(super) fn get_member_text(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let document = format_value(&arguments[0]);
    convert_to_text(find_source(&document, &arguments[1], environment)?)
}

pub(super) fn convert_to_text(source: Option<&str>) -> FunctionResult {
    Ok(match source {
        None | Some("null") => Value::Null,
        Some(string) if string.starts_with('"') => json::decode_string(string)?.into_owned().into(),
        Some(source) => source.to_owned().into(),
    })
}

/// For an integer subscript, a `jsonb` scalar is an array of one element.
pub(super) fn wrap_scalar(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    Ok(match format_value(&arguments[0]).trim_ascii() {
        container if container.starts_with(['[', '{']) => container.to_owned().into(),
        scalar => format!("[{scalar}]").into(),
    })
}

pub(super) fn count_elements(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let count = json::count_elements(&format_value(&arguments[0]), environment)?;
    count
        .map(Value::Integer)
        .ok_or_else(|| create_argument_error("cannot get array length of a non-array"))
}

/// Converts between what PostgreSQL's and SQLite's `->>` yield for the same JSON scalar.
pub(super) fn get_alternative(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let alternative = match &arguments[0] {
        number @ (Value::Integer(_) | Value::Real(_)) => Value::Text(format_value(number)),
        Value::Text(text) if text == "true" || text == "false" => (text == "true").into(),
        Value::Text(text) => parse_untyped(text),
        other => other.clone(),
    };
    Ok(alternative.into_owned())
}
