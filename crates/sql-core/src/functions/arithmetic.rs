//! Arithmetic that fails where PostgreSQL's does.

use bigdecimal::RoundingMode;
use tenure_protocol::{SqlError, SqlState};

use super::FunctionResult;
use crate::codec::float::create_real;
use crate::codec::{check_integer_range, format_value};
use crate::decimal::{Decimal, SmallDecimal, create_logarithm_error, create_power_error};
use crate::environment::Environment;
use crate::errors::{create_argument_error, create_division_error};
use crate::types::Type;
use crate::value::{Value, get_text};

/// Costs in the units of [`Environment::record_work`].
const DIGIT_COST: usize = 64;
const SERIES_COST: usize = 1 << 18;

/// SQLite's result is a real if it overflowed 64 bits.
pub(super) fn check_integer(value: &Value<'_>, data_type: Type) -> FunctionResult {
    match *value {
        Value::Null => Ok(Value::Null),
        Value::Integer(integer) => check_integer_range(integer, data_type),
        Value::Real(real) if real.abs() >= i64::MAX as f64 => check_integer_range(None, data_type),
        _ => check_integer_range(value.get_integer()?, data_type),
    }
}

pub(super) fn narrow_float(real: f64) -> FunctionResult {
    check_float((real as f32).into(), real.is_finite(), real != 0.0)
}

fn check_float(result: f64, must_be_finite: bool, must_be_nonzero: bool) -> FunctionResult {
    let problem = match result {
        _ if result.is_infinite() && must_be_finite => "overflow",
        0.0 if must_be_nonzero => "underflow",
        _ => return create_real(result),
    };
    let message = format!("value out of range: {problem}");
    Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message))
}

/// Two integers divide as integers.
pub(super) fn divide_numbers(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    match (&arguments[0], &arguments[1]) {
        (_, Value::Integer(0)) => Err(create_division_error()),
        (Value::Integer(left), Value::Integer(right)) => {
            check_integer_range(left.checked_div(*right), Type::Int8)
        }
        (left, right) => compute_float(left.get_real()?, "/", right.get_real()?),
    }
}

pub(super) fn find_remainder(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    match (&arguments[0], &arguments[1]) {
        (_, right) if right.get_real()? == 0.0 => Err(create_division_error()),
        (Value::Integer(left), Value::Integer(right)) => {
            Ok(Value::Integer(left.wrapping_rem(*right)))
        }
        (left, right) => create_real(left.get_real()? % right.get_real()?),
    }
}

/// `pg_float(left, operator, right)`.
pub(super) fn apply_float_operator(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let (left, right) = (arguments[0].get_real()?, arguments[2].get_real()?);
    compute_float(left, &format_value(&arguments[1]), right)
}

pub(super) fn compute_float(left: f64, operator: &str, right: f64) -> FunctionResult {
    let are_finite = left.is_finite() && right.is_finite();
    let (result, must_be_nonzero) = match operator {
        "+" => (left + right, false),
        "-" => (left - right, false),
        "*" => (left * right, left != 0.0 && right != 0.0),
        "/" if right == 0.0 => return Err(create_division_error()),
        "/" => (left / right, left != 0.0 && are_finite),
        "^" if left == 0.0 && right < 0.0 || left < 0.0 && right.floor() != right => {
            return Err(create_power_error(&format!(
                "{left} raised to the power {right} is undefined"
            )));
        }
        "^" => (left.powf(right), left != 0.0 && are_finite),
        _ => return Err(create_argument_error("unknown operator")),
    };
    check_float(result, are_finite, must_be_nonzero)
}

/// `pg_float_math(function name, operand)`.
pub(super) fn apply_float_function(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let operand = arguments[1].get_real()?;
    let result = match &*format_value(&arguments[0]) {
        "abs" => operand.abs(),
        "sign" if operand == 0.0 => 0.0,
        "sign" => operand.signum(),
        "round" => operand.round_ties_even(),
        "sqrt" if operand < 0.0 => {
            return Err(create_power_error(
                "cannot take square root of a negative number",
            ));
        }
        "sqrt" => operand.sqrt(),
        "exp" => return check_float(operand.exp(), operand.is_finite(), operand.is_finite()),
        "ln" | "log" | "log10" if operand <= 0.0 => {
            return Err(create_logarithm_error(operand == 0.0));
        }
        "ln" => operand.ln(),
        "log" | "log10" => operand.log10(),
        "sin" => operand.sin(),
        "cos" => operand.cos(),
        "tan" => operand.tan(),
        "asin" => operand.asin(),
        "acos" => operand.acos(),
        "cot" => 1.0 / operand.tan(),
        name if let Some(result) = super::degrees::apply_degree_function(name, operand) => result,
        _ => return Err(create_argument_error("unknown function")),
    };
    match result.is_nan() {
        true => Err(SqlError::new(
            SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
            "input is out of range",
        )),
        false => Ok(Value::Real(result)),
    }
}

pub(super) fn parse_operand(
    value: &Value<'_>,
    environment: &dyn Environment,
) -> Result<Decimal, SqlError> {
    if let Value::Text(digits) = value {
        environment.record_work(digits.len() * DIGIT_COST)?;
    }
    Decimal::from_value(value)
}

/// `pg_numeric(left, operator, right)`.
pub(super) fn apply_numeric_operator(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    if let Some(left) = SmallDecimal::from_value(&arguments[0])
        && let Some(right) = SmallDecimal::from_value(&arguments[2])
        && let Some(result) = left.apply_operator(get_text(&arguments[1]), right)
    {
        return Ok(result.to_value());
    }
    let left = parse_operand(&arguments[0], environment)?;
    let right = parse_operand(&arguments[2], environment)?;
    let result = match &*format_value(&arguments[1]) {
        "+" => left.add(&right),
        "-" => left.subtract(&right),
        "*" => left.multiply(&right),
        "/" => left.divide(&right)?,
        "%" => left.find_remainder(&right)?,
        "^" => environment.record_work(SERIES_COST).and(left.pow(&right))?,
        "log" => environment.record_work(SERIES_COST).and(right.log(&left))?,
        _ => return Err(create_argument_error("unknown operator")),
    };
    result.to_value()
}

/// `pg_numeric_math(function name, operand)`.
pub(super) fn apply_numeric_function(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let operand = parse_operand(&arguments[1], environment)?;
    let result = match &*format_value(&arguments[0]) {
        "abs" => operand.abs(),
        "sign" => operand.signum(),
        "floor" => operand.round_with_mode(0, RoundingMode::Floor),
        "ceil" | "ceiling" => operand.round_with_mode(0, RoundingMode::Ceiling),
        "sqrt" => operand.sqrt()?,
        "exp" => environment.record_work(SERIES_COST).and(operand.exp())?,
        "ln" => environment.record_work(SERIES_COST).and(operand.ln())?,
        "log" | "log10" => environment
            .record_work(SERIES_COST)
            .and(operand.log(&Decimal::from_integer(10, 0)))?,
        _ => return Err(create_argument_error("unknown function")),
    };
    result.to_value()
}

pub(super) fn round_numeric(arguments: &[Value<'_>], mode: RoundingMode) -> FunctionResult {
    let scale = arguments[1].get_integer()?;
    Decimal::from_value(&arguments[0])?
        .round_with_mode(scale, mode)
        .to_value()
}
