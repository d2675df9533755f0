//! SQLite's optional math functions. The bundled library is built without them, and a compiler flag
//! would not reach `cargo install`.
//!
//! As in SQLite, an argument that is not a number or is outside the domain yields NULL.

use super::casts::parse_text;
use crate::functions::FunctionResult;
use crate::types::oid;
use crate::value::Value;

fn convert_to_number(value: &Value<'_>) -> Value<'static> {
    match value {
        Value::Text(text) => parse_text(oid::NUMERIC, text).map_or(Value::Null, Value::into_owned),
        Value::Blob(_) => Value::Null,
        number => number.clone().into_owned(),
    }
}

fn convert_to_real(value: &Value<'_>) -> f64 {
    match convert_to_number(value) {
        Value::Integer(integer) => integer as f64,
        Value::Real(real) => real,
        _ => f64::NAN,
    }
}

/// Applies `function` to the first `N` arguments.
pub(super) fn apply_function<const N: usize>(
    arguments: &[Value<'_>],
    function: impl Fn([f64; N]) -> f64,
) -> FunctionResult {
    let operands: [f64; N] = std::array::from_fn(|index| convert_to_real(&arguments[index]));
    let result = function(operands);
    let is_undefined = result.is_nan() || operands.iter().any(|operand| operand.is_nan());
    Ok(if is_undefined {
        Value::Null
    } else {
        Value::Real(result)
    })
}

pub(super) fn apply_logarithm(
    arguments: &[Value<'_>],
    logarithm: fn(f64) -> f64,
) -> FunctionResult {
    apply_function(arguments, |[real]| {
        if real > 0.0 {
            logarithm(real)
        } else {
            f64::NAN
        }
    })
}

/// An integer stays an integer.
pub(super) fn apply_rounding(value: &Value<'_>, round: fn(f64) -> f64) -> FunctionResult {
    Ok(match convert_to_number(value) {
        Value::Real(real) => Value::Real(round(real)),
        other => other,
    })
}
