//! The check that every typed column has: `pg_check(value, type code, modifier)`.
//!
//! Translated statements convert each value before they write it. This check covers the other paths:
//! foreign key actions, legacy triggers, and values that were copied from a legacy column.

use tenure_protocol::{SqlError, SqlState};

use super::{FunctionResult, cast_value, get_type_argument};
use crate::codec::is_canonical;
use crate::decimal::Decimal;
use crate::environment::Environment;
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
        let message = "a legacy JSON column cannot hold this number exactly";
        return Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message)
            .with_hint("Convert the column with ALTER COLUMN ... TYPE."));
    }
    Ok(arguments[0].clone().into_owned())
}
