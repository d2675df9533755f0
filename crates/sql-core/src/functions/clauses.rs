//! The run-time parts of clauses and special forms.

use std::cmp::Ordering;

use tenure_protocol::{SqlError, SqlState};

use super::{COLLATIONS, FunctionResult, get_type_argument};
use crate::codec::array::{ArrayBuilder, find_element};
use crate::codec::format_value;
use crate::environment::Environment;
use crate::errors::{create_function_failure, create_unsupported_error, parse_function_state};
use crate::types::Type;
use crate::value::Value;
use crate::violation_messages::describe_existing_violation;

const MAX_MESSAGE_LENGTH: usize = 500;

pub(super) fn create_array(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let mut array = ArrayBuilder::new(environment);
    arguments
        .iter()
        .try_for_each(|element| array.push(element))?;
    Ok(array.finish())
}

/// `pg_array_element(array, index from 0, type code)`. The other elements may have other types.
pub(super) fn get_array_element(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    find_element(
        &arguments[0],
        arguments[1].get_integer()?,
        get_type_argument(&arguments[2])?,
        environment,
    )
}

/// `pg_greatest(type code, value, ...)` and `pg_least`, which ignore NULL.
pub(super) fn find_extreme(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
    direction: Ordering,
) -> FunctionResult {
    let data_type = get_type_argument(arguments.first().unwrap_or(&Value::Null))?;
    let mut extreme = &Value::Null;
    for value in arguments[1..].iter().filter(|value| **value != Value::Null) {
        if *extreme == Value::Null
            || compare_values(value, extreme, data_type, environment)? == direction
        {
            extreme = value;
        }
    }
    Ok(extreme.clone().into_owned())
}

pub(super) fn compare_values(
    left: &Value<'_>,
    right: &Value<'_>,
    data_type: Type,
    environment: &dyn Environment,
) -> Result<Ordering, SqlError> {
    let collation = COLLATIONS
        .iter()
        .find(|collation| Some(collation.name) == data_type.get_collation());
    Ok(match (left, right) {
        (Value::Integer(left), Value::Integer(right)) => left.cmp(right),
        (Value::Blob(left), Value::Blob(right)) => left.cmp(right),
        (Value::Text(left), Value::Text(right)) => match (collation, data_type) {
            (Some(collation), _) => (collation.compare)(left, right, environment),
            (None, Type::Char(_)) => left.trim_end_matches(' ').cmp(right.trim_end_matches(' ')),
            (None, _) => left.cmp(right),
        },
        _ => left
            .get_real()?
            .partial_cmp(&right.get_real()?)
            .unwrap_or(Ordering::Equal),
    })
}

/// SQLite reads -1 as no limit.
pub(super) fn check_limit(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    check_row_count(
        &arguments[0],
        -1,
        "LIMIT",
        SqlState::INVALID_ROW_COUNT_IN_LIMIT_CLAUSE,
    )
}

pub(super) fn check_offset(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    check_row_count(
        &arguments[0],
        0,
        "OFFSET",
        SqlState::INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE,
    )
}

fn check_row_count(
    count: &Value<'_>,
    default: i64,
    clause: &str,
    state: SqlState,
) -> FunctionResult {
    match count {
        Value::Null => Ok(Value::Integer(default)),
        _ if let count @ 0.. = count.get_integer()? => Ok(Value::Integer(count)),
        _ => Err(SqlError::new(
            state,
            format!("{clause} must not be negative"),
        )),
    }
}

/// SQLite's `lag` and `lead` return other rows than PostgreSQL's for these offsets.
pub(super) fn check_window_offset(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    match arguments[0] {
        Value::Integer(offset @ 0..) => Ok(Value::Integer(offset)),
        _ => Err(create_unsupported_error(
            "a negative or NULL offset for lag or lead",
            "Use the other function with a positive offset.",
        )),
    }
}

/// `pg_raise(SQLSTATE, message)`.
pub(super) fn raise_error(arguments: &[Value<'_>], _: &dyn Environment) -> FunctionResult {
    let state = parse_function_state(&format_value(&arguments[0]));
    let format_text = |value: &Value<'_>| {
        let text = format_value(value);
        let characters = text.chars().take_while(|character| *character != '\0');
        String::from_iter(characters.take(MAX_MESSAGE_LENGTH))
    };
    let mut error = create_function_failure(
        state.unwrap_or(SqlState::RAISE_EXCEPTION),
        &format_text(&arguments[1]),
    );
    if let Some(violation) = describe_existing_violation(error.state, &error.message) {
        return Err(violation);
    } else if state == Some(SqlState::NOT_NULL_VIOLATION) {
        // The message has these two names in quotes.
        [error.diagnostics.column, error.diagnostics.table] =
            [1, 3].map(|index| error.message.split('"').nth(index).map(str::to_owned));
    }
    Err(error)
}
