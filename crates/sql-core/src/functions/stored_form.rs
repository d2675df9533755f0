//! The check that every typed column has: `pg_check(value, type code, modifier)`.
//!
//! Translated statements convert each value before they write it. This check covers the other paths:
//! foreign key actions, legacy triggers, and values that were copied from a legacy column.

use tenure_protocol::{SqlError, SqlState};

use super::{FunctionResult, cast_value, get_type_argument};
use crate::codec::{format_text, is_canonical};
use crate::decimal::Decimal;
use crate::environment::{Environment, NoEnvironment};
use crate::types::Type;
use crate::value::Value;

/// Returns true, or fails with PostgreSQL's error for the value. It never converts.
pub(super) fn check_stored_form(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let data_type =
        get_type_argument(&arguments[1])?.with_modifier(arguments[2].get_integer()? as i32);
    let value = &arguments[0];
    match is_canonical(value, data_type)
        || cast_value(value, Type::Any, data_type, false, environment)? == *value
    {
        true => Ok(true.into()),
        false => Err(value.create_mismatch_error(data_type)),
    }
}

/// Returns its argument, unless that is a JSON number that numeric affinity would turn into another.
pub(super) fn check_legacy_json(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    if let Value::Text(text) = &arguments[0]
        && let text = text.trim_ascii()
        && let (Ok(real), Err(_)) = (text.parse::<f64>(), text.parse::<i64>())
        && !(real.is_finite() && Decimal::from_real(real, None)? == Decimal::parse(text)?)
    {
        return Err(create_inexact_error("JSON"));
    }
    Ok(arguments[0].clone().into_owned())
}

/// Returns its `numeric` argument, unless a legacy column would turn that into another number.
pub(super) fn check_legacy_numeric(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let stored = cast_value(
        &arguments[0],
        Type::NUMERIC,
        Type::LegacyNumeric,
        false,
        environment,
    )?;
    if Decimal::from_value(&stored)? != Decimal::from_value(&arguments[0])? {
        return Err(create_inexact_error("numeric"));
    }
    Ok(arguments[0].clone().into_owned())
}

fn create_inexact_error(type_name: &str) -> SqlError {
    let message = format!("a legacy {type_name} column cannot hold this number exactly");
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message)
        .with_hint("Convert the column with ALTER COLUMN ... TYPE.")
}

/// The function that returns the code of [`classify_form`] for a value and a type code.
pub const CLASSIFY_FORM_FUNCTION: &str = "pg_classify_form";

/// The forms in which a legacy column holds its values. Each variant includes the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Forms {
    Stored,
    /// `bytea` as text. A `uuid` as bytes, or in one letter case with or without hyphens.
    /// A timestamp as a date, or with 3 or 6 fractional digits, a `T`, or a `T` and a `Z`.
    Listed,
    Arbitrary,
}

impl Forms {
    pub fn from_code(code: i64) -> Self {
        match code {
            0 => Self::Stored,
            1 => Self::Listed,
            _ => Self::Arbitrary,
        }
    }
}

/// A `value` that contradicts `data_type` equals no other, so it counts as [`Forms::Stored`].
pub fn classify_form(value: &Value<'_>, data_type: Type) -> Forms {
    if is_canonical(value, data_type) {
        return Forms::Stored;
    }
    match (
        value,
        cast_value(value, Type::Any, data_type, false, &NoEnvironment),
    ) {
        (Value::Null | Value::Integer(_) | Value::Real(_), _) => Forms::Stored,
        (_, Err(_)) if format_text(value, data_type, &NoEnvironment).is_err() => Forms::Stored,
        (_, Ok(stored)) if stored == *value => Forms::Stored,
        _ if data_type == Type::Bytea => Forms::Listed,
        (Value::Blob(_), Ok(_)) if data_type == Type::Uuid => Forms::Listed,
        (Value::Text(text), Ok(Value::Text(stored)))
            if data_type == Type::Uuid
                && [stored.to_string(), stored.replace('-', "")]
                    .iter()
                    .any(|it| it == text || it.to_ascii_uppercase() == *text) =>
        {
            Forms::Listed
        }
        (Value::Text(text), Ok(Value::Text(stored)))
            if is_canonical(&Value::Text(stored.clone()), Type::TIMESTAMP)
                && is_listed_timestamp(text, &stored) =>
        {
            Forms::Listed
        }
        _ => Forms::Arbitrary,
    }
}

fn is_listed_timestamp(text: &str, stored: &str) -> bool {
    let is_padded_to = |length: usize| {
        let padding = ".000000".get(stored.len() - 19..length - 19);
        let form = [stored, padding.unwrap_or_default()].concat();
        text == form || text.strip_suffix('Z').unwrap_or(text) == form.replace(' ', "T")
    };
    stored.strip_suffix(" 00:00:00") == Some(text)
        || [stored.len(), 23, 26].into_iter().any(is_padded_to)
}

pub(super) fn call_classify_form(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    Ok(Value::Integer(
        classify_form(&arguments[0], get_type_argument(&arguments[1])?) as i64,
    ))
}
