//! The functions that take a JSON document apart.

use tenure_protocol::SqlError;

use super::sets::{RowsResult, create_rows};
use super::{FunctionResult, cast_value, get_type_argument};
use crate::codec::array::{ArrayBuilder, check_dimensions, list_elements};
use crate::codec::{Record, format_value};
use crate::domain_checks::check_domain_value;
use crate::environment::Environment;
use crate::errors::{create_argument_error, create_input_error, create_unsupported_error};
use crate::json;
use crate::types::{RecordType, Type, parse_bound_qualifier};
use crate::value::{Row, Value};

fn get_type_name(document: &str) -> &'static str {
    match document.trim_ascii_start().bytes().next() {
        Some(b'{') => "object",
        Some(b'[') => "array",
        Some(b'"') => "string",
        Some(b't' | b'f') => "boolean",
        Some(b'n') => "null",
        _ => "number",
    }
}

pub(super) fn find_type(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    Ok(get_type_name(&format_value(&arguments[0])).into())
}

/// Returns the source text of an array's elements, or of an object's keys and values in turn.
fn list_children(
    document: &str,
    expected_type: &str,
    environment: &dyn Environment,
) -> Result<Vec<String>, SqlError> {
    if get_type_name(document) != expected_type {
        return Err(create_argument_error(format!(
            "expected a JSON {expected_type}, not a JSON {}",
            get_type_name(document)
        )));
    }
    let mut children = Vec::new();
    json::visit_elements(document, environment, |child| {
        children.push(child.to_owned());
        environment.check_value_size(size_of_val(&children[..]))
    })?;
    Ok(children)
}

/// With `is_text`, this converts like `->>`.
fn convert_child(source: &str, is_text: bool) -> FunctionResult {
    Ok(match get_type_name(source) {
        "null" if is_text => Value::Null,
        "string" if is_text => json::decode_string(source)?.into_owned().into(),
        _ => source.to_owned().into(),
    })
}

/// The arguments are a document and whether to return text.
pub(super) fn generate_elements(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> RowsResult {
    let children = list_children(&format_value(&arguments[0]), "array", environment)?;
    let values: Result<Row, _> = children
        .iter()
        .map(|it| convert_child(it, arguments[1] == true.into()))
        .collect();
    values.map(create_rows)
}

/// Like [`generate_elements`], with the key before each value.
pub(super) fn generate_members(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> RowsResult {
    let children = list_children(&format_value(&arguments[0]), "object", environment)?;
    let rows = children.as_chunks().0.iter().map(|[key, value]| {
        Ok(vec![
            convert_child(key, true)?,
            convert_child(value, arguments[1] == true.into())?,
        ])
    });
    Ok(Box::new(
        rows.collect::<Result<Vec<_>, SqlError>>()?.into_iter(),
    ))
}

/// The arguments are an array of objects, and an array with the name, type code and modifier of each column in turn.
/// A domain's bound qualifier replaces the modifier. An integer instead of the objects yields one row of NULL.
pub(super) fn generate_records(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> RowsResult {
    let (columns, mut rows, mut size) = (
        list_elements(&arguments[1], Type::Any, environment)?,
        Vec::new(),
        0,
    );
    if matches!(arguments[0], Value::Integer(_)) {
        return Ok(Box::new([vec![Value::Null; columns.len() / 3]].into_iter()));
    }
    for object in list_children(&format_value(&arguments[0]), "array", environment)? {
        list_children(&object, "object", environment)?;
        let row = columns.as_chunks().0.iter().map(|[name, code, modifier]| {
            let domain_oid = match modifier {
                Value::Text(qualifier) => parse_bound_qualifier(qualifier),
                _ => None,
            };
            let target = match domain_oid {
                Some(type_oid) => environment.get_user_type(type_oid)?.get_type(),
                None => get_type_argument(code)?.with_modifier(modifier.get_integer()? as i32),
            };
            let member =
                json::find_member(&object, &format_value(name), environment)?.unwrap_or("null");
            let value = convert_member(member, &Value::Null, target, environment)?;
            check_domain_value(&value, domain_oid, environment)?;
            size += size_of::<usize>() + value.get_size();
            environment.check_value_size(size).map(|()| value)
        });
        rows.push(row.collect::<Result<Row, SqlError>>()?);
    }
    Ok(Box::new(rows.into_iter()))
}

/// `pg_populate_record(record, object, type code)` replaces the fields that the object has.
pub(super) fn populate_record(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    match &arguments[1] {
        Value::Null => Ok(arguments[0].clone().into_owned()),
        object => convert_object(
            &format_value(object),
            &arguments[0],
            get_type_argument(&arguments[2])?,
            environment,
        ),
    }
}

/// Like [`populate_record`], but returns an array with a record for each element of a JSON array.
pub(super) fn populate_records(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let (mut records, target) = (
        ArrayBuilder::new(environment),
        get_type_argument(&arguments[2])?,
    );
    if let Value::Text(document) = &arguments[1] {
        for object in list_children(document, "array", environment)? {
            records.push(&convert_object(
                &object,
                &arguments[0],
                target,
                environment,
            )?)?;
        }
    }
    Ok(records.finish())
}

/// `base` has the values of the fields that `object` lacks.
fn convert_object(
    object: &str,
    base: &Value<'_>,
    target: Type,
    environment: &dyn Environment,
) -> FunctionResult {
    let Type::Record(RecordType::Named(type_oid)) = target else {
        return Err(create_unsupported_error(
            &format!("populating a value of type {target}"),
            "Pass a named composite type.",
        ));
    };
    list_children(object, "object", environment)?;
    let user_type = environment.get_user_type(type_oid)?;
    let mut defaults = (*base != Value::Null)
        .then(|| Record::decode(base, environment))
        .transpose()?
        .into_iter()
        .flat_map(|it| it.fields);
    let values = user_type.get_fields().iter().map(|field| {
        let default = defaults.next().map_or(Value::Null, |(value, _)| value);
        match json::find_member(object, &field.name, environment)? {
            Some(member) => convert_member(member, &default, field.data_type, environment),
            None => Ok(default),
        }
    });
    Record::encode_fields(&user_type, values, environment)
}

fn convert_member(
    member: &str,
    base: &Value<'_>,
    target: Type,
    environment: &dyn Environment,
) -> FunctionResult {
    match (get_type_name(member), target) {
        ("object", Type::Record(_)) => convert_object(member, base, target, environment),
        ("array", Type::Array(element)) => {
            let (mut items, mut dimensions) = (vec![member.to_owned()], Vec::new());
            while items
                .first()
                .is_some_and(|item| get_type_name(item) == "array")
            {
                let lists: Vec<_> = items
                    .iter()
                    .map(|item| list_children(item, "array", environment))
                    .collect::<Result<_, _>>()?;
                if lists.iter().any(|list| list.len() != lists[0].len()) {
                    return Err(create_input_error(member, target));
                }
                dimensions.push(1..lists[0].len() as i64 + 1);
                check_dimensions(&dimensions)?;
                items = lists.concat();
            }
            let mut array = ArrayBuilder::with_dimensions(&dimensions, environment)?;
            for item in &items {
                array.push(&convert_member(
                    item,
                    &Value::Null,
                    element.get_type(),
                    environment,
                )?)?;
            }
            Ok(array.finish())
        }
        (kind, _) => {
            let is_text = kind == "null" || !matches!(target, Type::Json | Type::Jsonb);
            cast_value(
                &convert_child(member, is_text)?,
                Type::Text,
                target,
                false,
                environment,
            )
        }
    }
}
