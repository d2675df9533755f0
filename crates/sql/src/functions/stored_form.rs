//! The check that every typed column has: `pg_check(value, type code, modifier)`.
//!
//! Translated statements convert each value before they write it. This check covers the other paths:
//! foreign key actions, legacy triggers, and values that were copied from a legacy column.

use super::{FunctionResult, cast_value, get_type_argument};
use crate::codec::is_canonical;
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
