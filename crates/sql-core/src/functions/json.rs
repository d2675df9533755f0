//! PostgreSQL's operators on `json` and `jsonb`.

use tenure_protocol::SqlError;

use super::{FunctionResult, get_type_argument};
use crate::codec::array::join_nested;
use crate::codec::{Record, format_value, parse_untyped};
use crate::environment::Environment;
use crate::errors::create_argument_error;
use crate::json;
use crate::types::Type;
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

/// `pg_to_json(text, type code)` converts a value of that type, after its cast to `text`.
pub(super) fn convert_to_json(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let text = format_value(&arguments[0]);
    let quote = |text: &str| serde_json::Value::from(text).to_string();
    let json = match get_type_argument(&arguments[1])? {
        _ if arguments[0] == Value::Null => "null".to_owned(),
        Type::Float4 | Type::Float8 if text.ends_with("Infinity") => quote(&text),
        Type::Bool
        | Type::Int2
        | Type::Int4
        | Type::Int8
        | Type::Float4
        | Type::Float8
        | Type::Numeric(_)
        | Type::LegacyNumeric
        | Type::Json
        | Type::Jsonb
        | Type::SqliteJson => text.into_owned(),
        Type::Timestamp(_) | Type::Timestamptz(_) => {
            let lacks_minutes = text
                .rfind(['+', '-'])
                .is_some_and(|index| index + 3 == text.len());
            quote(&(text.replace(' ', "T") + if lacks_minutes { ":00" } else { "" }))
        }
        _ => quote(&text),
    };
    Ok(json.into())
}

/// The arguments are JSON: each key, followed by its value.
pub(super) fn build_object(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    environment.check_value_size(arguments.iter().map(Value::get_size).sum())?;
    let format_member = |pair: &[Value<'_>]| match &Vec::from_iter(pair.iter().map(format_value))[..]
    {
        [key, _] if key == "null" => Err(create_argument_error("an object's key cannot be null")),
        [key, _] if key.starts_with(['[', '{']) => Err(create_argument_error(
            "an object's key cannot be an array or a composite value",
        )),
        [key, value] if key.starts_with('"') => Ok(format!("{key} : {value}")),
        [key, value] => Ok(format!("\"{key}\" : {value}")),
        _ => Err(create_argument_error(
            "json_build_object takes an even number of arguments",
        )),
    };
    let members: Vec<_> = arguments
        .chunks(2)
        .map(format_member)
        .collect::<Result<_, _>>()?;
    Ok(format!("{{{}}}", members.join(", ")).into())
}

/// `pg_container_to_json(array or record, type code)`.
pub(super) fn convert_container_to_json(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    format_json(
        &arguments[0],
        get_type_argument(&arguments[1])?,
        environment,
    )
    .map(Value::from)
}

fn format_json(
    value: &Value<'_>,
    data_type: Type,
    environment: &dyn Environment,
) -> Result<String, SqlError> {
    let text_type = match (value, data_type) {
        (Value::Null, _) | (_, Type::Char(_) | Type::INET) => data_type,
        _ if let Some(element_type) = data_type.get_element_type() => {
            return join_nested(value, element_type, ["[", "]"], environment, |it| {
                format_json(it, element_type, environment)
            });
        }
        (_, Type::Record(_)) => {
            let (record, mut members) = (Record::decode(value, environment)?, Vec::new());
            for (name, (value, data_type)) in record
                .list_names(environment)?
                .into_iter()
                .zip(&record.fields)
            {
                members.push(format!(
                    "{}:{}",
                    serde_json::Value::from(name),
                    format_json(value, *data_type, environment)?
                ));
            }
            return Ok(format!("{{{}}}", members.join(",")));
        }
        _ => Type::Text,
    };
    let text = super::cast_value(value, data_type, text_type, true, environment)?;
    // A dynamic field converts like a value of its storage class.
    let code = value
        .get_type()
        .filter(|_| data_type == Type::Any)
        .map_or(data_type.get_code(), |it| it.0.into());
    Ok(format_value(&convert_to_json(&[text, code.into()], environment)?).into_owned())
}

/// The arguments are a JSON array of the fields' names, and the JSON of each field.
pub(super) fn convert_record_to_json(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    environment.check_value_size(arguments.iter().map(Value::get_size).sum())?;
    let (mut values, mut members) = (arguments.iter().map(format_value), Vec::new());
    json::visit_elements(&values.next().unwrap_or("[]".into()), environment, |name| {
        members.extend(values.next().map(|value| format!("{name}:{value}")));
        Ok(())
    })?;
    Ok(format!("{{{}}}", members.join(",")).into())
}
