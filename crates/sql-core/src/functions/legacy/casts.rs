//! `tenure_cast` and `tenure_check_number`.

use tenure_protocol::statement::TypeOid;
use tenure_protocol::{SqlError, SqlState};

use super::datetime;
use crate::codec::float::create_real;
use crate::codec::{self, array, check_integer_range, format_value};
use crate::environment::NoEnvironment;
use crate::errors::{create_range_error, create_type_error};
use crate::functions::FunctionResult;
use crate::types::{Type, find_element_type, find_type_or_array, get_type_name, oid, widen_type};
use crate::value::Value;

/// The target that inference substitutes for `text` when the operand is a boolean, which only it knows.
pub const BOOLEAN_TEXT_CAST: &str = "boolean as text";

/// The target that inference substitutes for `date` when the result meets a timestamp, whose stored
/// form at midnight is longer.
pub const DATE_TIMESTAMP_CAST: &str = "date as timestamp";

/// Converts `value` to the stored form of the type named `type_name`, as PostgreSQL's `::` does.
pub(super) fn cast_value(value: &Value<'_>, type_name: &str) -> FunctionResult {
    if *value == Value::Null {
        return Ok(Value::Null);
    }
    if type_name == BOOLEAN_TEXT_CAST {
        return Ok(if cast_value(value, "boolean")? == Value::Integer(0) {
            "false"
        } else {
            "true"
        }
        .into());
    }
    if type_name == DATE_TIMESTAMP_CAST {
        return cast_value(&cast_value(value, "date")?, "timestamp");
    }
    let target = find_type_or_array(type_name).ok_or_else(|| create_type_error(type_name))?;
    let converted = match (value, widen_type(target)) {
        // An array parameter is already in its stored form.
        (Value::Text(text), _) if text.starts_with('[') && find_element_type(target).is_some() => {
            value.clone()
        }
        (Value::Text(text), oid::TIME) if let Some((_, time)) = text.split_once(' ') => {
            parse_text(target, time)?
        }
        (Value::Text(text), _) => parse_text(target, text)?,
        (Value::Integer(integer), oid::INT8) => check_integer_range(*integer, get_type(target))?,
        (Value::Real(real), oid::INT8) => check_integer_range(
            Value::Real(real.round()).to_exact_integer(),
            get_type(target),
        )?,
        (Value::Integer(integer), oid::FLOAT8) => Value::Real(*integer as f64),
        (Value::Integer(integer), oid::BOOL) => (*integer != 0).into(),
        (Value::Integer(_) | Value::Real(_), oid::FLOAT8 | oid::NUMERIC)
        | (Value::Blob(_), oid::BYTEA) => value.clone(),
        (Value::Integer(_) | Value::Real(_), oid::JSON | oid::JSONB) | (_, oid::TEXT) => {
            Value::Text(format_value(value))
        }
        _ => {
            let source = get_type_name(value.get_type().unwrap_or(oid::TEXT));
            let message = format!("cannot cast type {source} to {}", get_type_name(target));
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
    };
    Ok(match converted {
        // A numeric must not divide as an integer, so it is a real wherever that is exact.
        Value::Integer(integer)
            if target == oid::NUMERIC && integer.unsigned_abs() <= 1 << f64::MANTISSA_DIGITS =>
        {
            Value::Real(integer as f64)
        }
        other => other.into_owned(),
    })
}

/// Returns `value` unchanged for SQLite to cast, unless it is text that is not a number.
pub(super) fn check_number(value: &Value<'_>) -> FunctionResult {
    if let Value::Text(text) = value {
        parse_text(oid::NUMERIC, text)?;
    }
    Ok(value.clone().into_owned())
}

fn get_type(type_oid: TypeOid) -> Type {
    Type::from_oid(type_oid).unwrap_or(Type::Text)
}

/// Like [`codec::parse_text`], but with the stored forms of legacy columns.
pub fn parse_text(type_oid: TypeOid, text: &str) -> Result<Value<'_>, SqlError> {
    let data_type = get_type(type_oid);
    let real = text.trim_ascii().parse::<f64>();
    match data_type {
        Type::Name => Ok(text.into()),
        Type::Float4 | Type::Float8 if let Ok(real) = real => create_real(real),
        Type::Numeric(_) if let Ok(real) = real => parse_numeric(text.trim_ascii(), real),
        Type::Uuid if let Ok(uuid) = uuid::Uuid::try_parse(text) => Ok(uuid.to_string().into()),
        Type::Jsonb => parse_text(oid::JSON, text),
        Type::Array(element_type) => array::parse_text(text, &NoEnvironment, |element| {
            parse_text(element_type.get_type().get_oid(), element)
        }),
        _ if data_type.is_temporal()
            && let Some(micros) = datetime::parse_text(type_oid, text) =>
        {
            crate::datetime::create_value(data_type, micros)
        }
        _ => codec::parse_text(data_type, text, &NoEnvironment),
    }
}

fn parse_numeric(text: &str, real: f64) -> FunctionResult {
    let integer_part = match text.split_once('.') {
        Some((integer_part, fraction)) if fraction.bytes().all(|digit| digit == b'0') => {
            integer_part
        }
        _ => text,
    };
    match integer_part.parse() {
        Ok(integer) => Ok(Value::Integer(integer)),
        Err(_) if real.is_infinite() => Err(create_range_error(text, Type::NUMERIC)),
        Err(_) => create_real(real),
    }
}
