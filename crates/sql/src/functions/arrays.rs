//! Functions and operators on arrays. The last argument of each is the code of the elements' type.

use std::cmp::Ordering;

use tenure_protocol::SqlError;

use super::clauses::compare_values;
use super::{FunctionResult, get_type_argument};
use crate::codec::array::{
    ArrayBuilder, build_array, count_elements, list_elements, split_lower_bound, visit_elements,
};
use crate::codec::{format_text, format_value};
use crate::environment::Environment;
use crate::types::Type;
use crate::value::Value;

/// The cost of comparing two elements, in the units of [`Environment::record_work`].
const COMPARISON_COST: usize = 16;

fn get_element_type(arguments: &[Value<'_>]) -> Result<Type, SqlError> {
    get_type_argument(&arguments[arguments.len() - 1])
}

pub(super) fn get_lower_bound(array: &Value<'_>) -> i64 {
    split_lower_bound(&format_value(array)).0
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

/// Returns bytes in the order of arrays whose elements have no collation.
pub(super) fn create_sort_key(array: &str, environment: &dyn Environment) -> Vec<u8> {
    let encode_integer = |integer: i64| (integer ^ i64::MIN).to_be_bytes();
    let mut key = Vec::new();
    let result = visit_elements(&array.into(), Type::Any, environment, |element| {
        key.push(1 + u8::from(*element == Value::Null));
        match element {
            Value::Integer(integer) => key.extend(encode_integer(*integer)),
            Value::Real(real) => key.extend(encode_integer(
                real.abs().to_bits().cast_signed() * real.signum() as i64,
            )),
            Value::Text(text) => key.extend(text.bytes().chain([0])),
            Value::Null | Value::Blob(_) => {}
        }
        Ok(())
    });
    key.push(0);
    key.extend(encode_integer(split_lower_bound(array).0));
    result.map_or_else(|_| array.into(), |()| key)
}

/// `pg_array_bound(name of the SQL function, array, dimension)`.
pub(super) fn get_bound(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let (lower, length) = (
        get_lower_bound(&arguments[1]),
        count_elements(&arguments[1], environment)?,
    );
    Ok(match &*format_value(&arguments[0]) {
        "cardinality" => length.into(),
        _ if length == 0 || arguments[2].get_integer()? != 1 => Value::Null,
        "array_lower" => lower.into(),
        "array_upper" => (lower + length - 1).into(),
        "array_ndims" => Value::Integer(1),
        "array_dims" => format!("[{lower}:{}]", lower + length - 1).into(),
        _ => length.into(),
    })
}

/// `pg_array_subscript(subscript, type code, array)`.
pub(super) fn get_element(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let array = format_value(&arguments[2]);
    let (lower_bound, json) = split_lower_bound(&array);
    match arguments[0].get_integer()?.saturating_sub(lower_bound) {
        ..0 => Ok(Value::Null),
        index => super::clauses::get_array_element(
            &[json.into(), index.into(), arguments[1].clone()],
            environment,
        ),
    }
}

/// `pg_array_slice(first subscript, last subscript, array)`.
pub(super) fn take_slice(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let subscripts = arguments[0].get_integer()?..=arguments[1].get_integer()?;
    let elements = (get_lower_bound(&arguments[2])..).zip(list_elements(
        &arguments[2],
        Type::Any,
        environment,
    )?);
    build_array(
        1,
        elements.filter_map(|(subscript, it)| subscripts.contains(&subscript).then_some(it)),
        environment,
    )
}

/// `pg_array_concat(left, right, array whose lower bound the result has)`.
pub(super) fn concatenate_arrays(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    if arguments[..2] == [Value::Null, Value::Null] {
        return Ok(Value::Null);
    }
    let mut elements = list_elements(&arguments[0], Type::Any, environment)?;
    let uses_right_bound = elements.is_empty() || arguments[2] == Value::Integer(1);
    elements.append(&mut list_elements(&arguments[1], Type::Any, environment)?);
    build_array(
        get_lower_bound(&arguments[usize::from(uses_right_bound)]),
        elements,
        environment,
    )
}

/// `pg_array_positions(array, value)`.
pub(super) fn find_positions(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    if arguments[0] == Value::Null {
        return Ok(Value::Null);
    }
    let (element_type, mut subscript) =
        (get_element_type(arguments)?, get_lower_bound(&arguments[0]));
    let mut positions = ArrayBuilder::new(environment);
    visit_elements(&arguments[0], element_type, environment, |element| {
        if compare_elements(element, &arguments[1], element_type, environment)?.is_eq() {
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
    let mut result = ArrayBuilder::with_lower_bound(get_lower_bound(array), environment);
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
