//! Functions and operators on arrays. The last argument of each is the code of the elements' type.

use std::cmp::Ordering;

use tenure_protocol::{SqlError, SqlState};

use super::clauses::compare_values;
use super::{FunctionResult, get_type_argument};
use crate::codec::array::{
    ArrayBuilder, build_array, find_lower_bound, list_elements, visit_elements,
};
use crate::codec::{format_text, format_value};
use crate::environment::Environment;
use crate::errors::create_unsupported_error;
use crate::types::Type;
use crate::value::Value;

/// The cost of comparing two elements, in the units of [`Environment::record_work`].
const COMPARISON_COST: usize = 16;

fn get_element_type(arguments: &[Value<'_>]) -> Result<Type, SqlError> {
    get_type_argument(&arguments[arguments.len() - 1])
}

/// Fails if `array` has several dimensions, in which `action` is undefined.
fn get_lower_bound(array: &Value<'_>, action: &str) -> Result<i64, SqlError> {
    find_lower_bound(array).ok_or_else(|| {
        create_unsupported_error(&format!("{action} multidimensional arrays"), "Use unnest.")
    })
}

/// NULL equals NULL, and is larger than any other value.
fn compare_elements(
    left: &Value<'_>,
    right: &Value<'_>,
    element_type: Type,
    environment: &dyn Environment,
) -> Result<Ordering, SqlError> {
    environment.record_work(COMPARISON_COST + left.get_size().min(right.get_size()))?;
    match (*left == Value::Null, *right == Value::Null) {
        (false, false) => compare_values(left, right, element_type, environment),
        (is_left_null, is_right_null) => Ok(is_left_null.cmp(&is_right_null)),
    }
}

/// `pg_array_positions(array, value, first subscript)`.
pub(super) fn find_positions(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    if arguments[0] == Value::Null {
        return Ok(Value::Null);
    }
    let (element_type, mut subscript) = (
        get_element_type(arguments)?,
        get_lower_bound(&arguments[0], "searching for elements in")?,
    );
    let first_subscript = (arguments[2].to_exact_integer()).ok_or_else(|| {
        SqlError::new(
            SqlState::NULL_VALUE_NOT_ALLOWED,
            "initial position must not be null",
        )
    })?;
    let mut positions = ArrayBuilder::new(environment);
    visit_elements(&arguments[0], element_type, environment, |element| {
        if subscript >= first_subscript
            && compare_elements(element, &arguments[1], element_type, environment)?.is_eq()
        {
            positions.push(&subscript.into())?;
        }
        subscript += 1;
        Ok(())
    })?;
    Ok(positions.finish())
}

/// `pg_array_replace(array, value [, replacement])`, which removes the value if there is no replacement.
pub(super) fn replace_elements(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let [array @ Value::Text(_), value, replacement @ .., _] = arguments else {
        return Ok(Value::Null);
    };
    let element_type = get_element_type(arguments)?;
    if replacement.is_empty() {
        get_lower_bound(array, "removing elements from")?;
    }
    let mut result = ArrayBuilder::with_dimensions_of(array, environment);
    visit_elements(
        array,
        element_type,
        environment,
        |element| match compare_elements(element, value, element_type, environment)? {
            Ordering::Equal => replacement.iter().try_for_each(|it| result.push(it)),
            _ => result.push(element),
        },
    )?;
    Ok(result.finish())
}

/// `pg_array_contains(array, values, whether it must contain all of them or any)`.
pub(super) fn contains_elements(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let (element_type, needs_all) = (
        get_element_type(arguments)?,
        arguments[2] == Value::Integer(1),
    );
    let mut elements = list_elements(&arguments[0], element_type, environment)?;
    elements.retain(|element| *element != Value::Null);
    for value in list_elements(&arguments[1], element_type, environment)? {
        let mut orders = elements
            .iter()
            .map(|it| compare_elements(it, &value, element_type, environment));
        let is_found = orders
            .find(|order| !matches!(order, Ok(order) if order.is_ne()))
            .transpose()?
            .is_some();
        if is_found != needs_all {
            return Ok(is_found.into());
        }
    }
    Ok(needs_all.into())
}

/// `pg_array_to_string(array, delimiter, text for NULL)`.
pub(super) fn join_elements(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let [array @ Value::Text(_), Value::Text(delimiter), null_text, _] = arguments else {
        return Ok(Value::Null);
    };
    let (element_type, mut result, mut separator) =
        (get_element_type(arguments)?, String::new(), "");
    visit_elements(array, element_type, environment, |element| {
        let text = match (element, null_text) {
            (Value::Null, Value::Null) => return Ok(()),
            (Value::Null, _) => format_value(null_text).into_owned(),
            _ => format_text(element, element_type, environment)?,
        };
        result.extend([std::mem::replace(&mut separator, delimiter), &text]);
        environment.check_value_size(result.len())
    })?;
    Ok(result.into())
}

/// `pg_string_to_array(text, delimiter, text for NULL)`, which has no type code.
pub(super) fn split_text(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let Value::Text(text) = &arguments[0] else {
        return Ok(Value::Null);
    };
    let parts: &mut dyn Iterator<Item = &str> = match &arguments[1] {
        _ if text.is_empty() => &mut std::iter::empty(),
        Value::Text(delimiter) if delimiter.is_empty() => &mut std::iter::once(&**text),
        Value::Text(delimiter) => &mut text.split(&**delimiter),
        _ => &mut text.split_inclusive(|_| true),
    };
    let elements = parts.map(Value::from).map(|part| {
        if part == arguments[2] {
            Value::Null
        } else {
            part
        }
    });
    build_array(1, elements, environment)
}
