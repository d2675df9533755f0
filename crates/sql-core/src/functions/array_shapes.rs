//! The functions that depend on an array's dimensions: bounds, subscripts, slices, assignments and concatenation.

use std::iter::repeat_n;

use tenure_protocol::{SqlError, SqlState};

use super::{FunctionResult, get_type_argument};
use crate::codec::array::{
    ArrayBuilder, Dimension, append_element, check_dimensions, find_element, find_lower_bound,
    format_dimensions, list_dimensions, list_elements, try_set_element, visit_elements,
};
use crate::codec::format_value;
use crate::environment::Environment;
use crate::errors::create_argument_error;
use crate::types::Type;
use crate::value::Value;

fn create_subscript_error(message: &str) -> SqlError {
    SqlError::new(SqlState::ARRAY_SUBSCRIPT_ERROR, message)
}

/// Returns `None` for a value that no `integer` has, which stands for an omitted bound of a slice.
fn read_subscript(value: &Value<'_>) -> Result<Option<i64>, SqlError> {
    if *value == Value::Null {
        return Err(SqlError::new(
            SqlState::NULL_VALUE_NOT_ALLOWED,
            "an array subscript or bound must not be null",
        ));
    }
    Ok(i32::try_from(value.get_integer()?).ok().map(i64::from))
}

/// Returns the row-major index of each element in `slice`, which lies within `dimensions`.
fn list_indexes(slice: &[Dimension], dimensions: &[Dimension]) -> Vec<usize> {
    slice
        .iter()
        .zip(dimensions)
        .fold(vec![0], |indexes, (range, dimension)| {
            let expand = |index: usize| {
                range.clone().map(move |it| {
                    index * (dimension.end - dimension.start) as usize
                        + (it - dimension.start) as usize
                })
            };
            indexes.into_iter().flat_map(expand).collect()
        })
}

/// `pg_array_bound(name of the SQL function, array, dimension)`.
pub(super) fn get_bound(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let dimensions = list_dimensions(&arguments[1], environment)?;
    let dimension = dimensions.get(arguments[2].get_integer()?.wrapping_sub(1) as usize);
    Ok(match (&*format_value(&arguments[0]), dimension) {
        ("cardinality", _) => check_dimensions(&dimensions)?.into(),
        (_, None) => Value::Null,
        ("array_ndims", _) => dimensions.len().into(),
        ("array_dims", _) => format_dimensions(&dimensions).into(),
        ("array_lower", Some(it)) => it.start.into(),
        ("array_upper", Some(it)) => (it.end - 1).into(),
        (_, Some(it)) => (it.end - it.start).into(),
    })
}

/// `pg_array_subscript(subscript, ..., type code, array)`.
pub(super) fn get_element(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let [subscripts @ .., code, array] = arguments else {
        return Err(create_argument_error("the array is missing"));
    };
    let mut index = 0;
    if let ([subscript], Some(lower_bound)) = (subscripts, find_lower_bound(array)) {
        index = subscript.get_integer()?.saturating_sub(lower_bound);
    } else {
        let dimensions = list_dimensions(array, environment)?;
        if dimensions.len() != subscripts.len() {
            return Ok(Value::Null);
        }
        for (subscript, dimension) in subscripts.iter().zip(dimensions) {
            match subscript.get_integer()? {
                it if dimension.contains(&it) => {
                    index = index * (dimension.end - dimension.start) + it - dimension.start
                }
                _ => return Ok(Value::Null),
            }
        }
    }
    find_element(array, index, get_type_argument(code)?, environment)
}

/// Returns `dimensions` with the first and last subscripts in `bounds`, where those are not omitted.
fn read_slice(bounds: &[Value<'_>], dimensions: &[Dimension]) -> Result<Vec<Dimension>, SqlError> {
    let mut slice = dimensions.to_vec();
    for (range, [first, last]) in slice.iter_mut().zip(bounds.as_chunks().0) {
        *range = read_subscript(first)?.unwrap_or(range.start)
            ..read_subscript(last)?.map_or(range.end, |it| it + 1);
    }
    Ok(slice)
}

/// `pg_array_slice(first subscript, last subscript, ..., array)`.
pub(super) fn take_slice(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let (array, bounds) = arguments
        .split_last()
        .ok_or_else(|| create_argument_error("the array is missing"))?;
    let dimensions = list_dimensions(array, environment)?;
    let mut slice = read_slice(bounds, &dimensions)?;
    for (range, dimension) in slice.iter_mut().zip(&dimensions) {
        *range = range.start.max(dimension.start)..range.end.min(dimension.end);
    }
    if dimensions.len() < (bounds.len() / 2).max(1) || slice.iter().any(Dimension::is_empty) {
        return Ok(ArrayBuilder::new(environment).finish());
    }
    let elements = list_elements(array, Type::Any, environment)?;
    let result_dimensions = Vec::from_iter(slice.iter().map(|it| 1..1 + it.end - it.start));
    ArrayBuilder::with_dimensions(&result_dimensions, environment)?.finish_with(
        list_indexes(&slice, &dimensions)
            .into_iter()
            .map(|index| elements[index].as_borrowed()),
    )
}

/// `pg_trim_array(array, number of trailing items to remove)`.
pub(super) fn trim_array(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let dimension = list_dimensions(&arguments[0], environment)?
        .into_iter()
        .next()
        .unwrap_or_default();
    let (length, count) = (dimension.end - dimension.start, arguments[1].get_integer()?);
    if !(0..=length).contains(&count) {
        return Err(create_subscript_error(&format!(
            "number of elements to trim must be between 0 and {length}"
        )));
    }
    take_slice(
        &[
            dimension.start.into(),
            (dimension.end - count - 1).into(),
            arguments[0].as_borrowed(),
        ],
        environment,
    )
}

/// `pg_array_set_element(array, value, subscript, ...)`.
pub fn set_element(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let [array, value, subscripts @ ..] = arguments else {
        return Err(create_argument_error("the array or the value is missing"));
    };
    if let ([Value::Integer(subscript)], Some(bound)) = (subscripts, find_lower_bound(array))
        && (bound..i32::MAX.into()).contains(subscript)
        && let Some(result) = try_set_element(array, subscript - bound, value, environment)?
    {
        return Ok(result);
    }
    let bounds = Vec::from_iter(subscripts.iter().flat_map(|it| [it.clone(), it.clone()]));
    assign_slice(
        array,
        vec![value.as_borrowed()],
        &bounds,
        false,
        environment,
    )
}

/// `pg_array_set_slice(array, source array, first subscript, last subscript, ...)`.
pub(super) fn set_slice(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let [array, source, bounds @ ..] = arguments else {
        return Err(create_argument_error("the array or the value is missing"));
    };
    if *source == Value::Null {
        bounds
            .iter()
            .try_for_each(|bound| read_subscript(bound).map(drop))?;
        return Ok(array.clone().into_owned());
    }
    assign_slice(
        array,
        list_elements(source, Type::Any, environment)?,
        bounds,
        true,
        environment,
    )
}

/// Only an array with at most one dimension grows to contain `bounds`.
fn assign_slice(
    array: &Value<'_>,
    values: Vec<Value<'_>>,
    bounds: &[Value<'_>],
    allows_fewer_bounds: bool,
    environment: &dyn Environment,
) -> FunctionResult {
    let subscripts: Vec<_> = bounds
        .iter()
        .map(read_subscript)
        .collect::<Result<_, _>>()?;
    let (mut dimensions, subscript_count) =
        (list_dimensions(array, environment)?, bounds.len() / 2);
    let mut leading_null_count = 0;
    if dimensions.is_empty() {
        if subscripts.contains(&None) {
            return Err(create_subscript_error(
                "array slice subscript must provide both boundaries",
            ));
        }
        dimensions = read_slice(bounds, &vec![Dimension::default(); subscript_count])?;
        if check_dimensions(&dimensions)? == 0 {
            return Ok(ArrayBuilder::new(environment).finish());
        }
    } else if subscript_count > dimensions.len()
        || subscript_count < dimensions.len() && !allows_fewer_bounds
    {
        return Err(create_subscript_error("wrong number of array subscripts"));
    }
    let slice = read_slice(bounds, &dimensions)?;
    if slice.iter().any(Dimension::is_empty) {
        return Err(create_subscript_error(
            "upper bound cannot be less than lower bound",
        ));
    } else if let ([dimension], [range]) = (&mut dimensions[..], &slice[..]) {
        leading_null_count = (dimension.start - range.start).max(0) as usize;
        *dimension = dimension.start.min(range.start)..dimension.end.max(range.end);
    } else if slice
        .iter()
        .zip(&dimensions)
        .any(|(range, it)| range.start < it.start || range.end > it.end)
    {
        return Err(create_subscript_error("array subscript out of range"));
    }
    let element_count = check_dimensions(&dimensions)?;
    if values.len() < check_dimensions(&slice)? {
        return Err(create_subscript_error("source array too small"));
    }
    environment.check_value_size(element_count * size_of::<Value<'_>>() / 4)?;
    let mut elements = vec![Value::Null; leading_null_count];
    elements.append(&mut list_elements(array, Type::Any, environment)?);
    elements.resize(element_count, Value::Null);
    for (index, value) in list_indexes(&slice, &dimensions).into_iter().zip(values) {
        elements[index] = value;
    }
    ArrayBuilder::with_dimensions(&dimensions, environment)?.finish_with(elements)
}

/// `pg_array_concat(left, right)`.
pub(super) fn concatenate_arrays(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let (left, right) = (
        list_dimensions(&arguments[0], environment)?,
        list_dimensions(&arguments[1], environment)?,
    );
    let (mut dimensions, added_length) = match (&left[..], &right[..]) {
        (_, []) if arguments[0] != Value::Null => return Ok(arguments[0].clone().into_owned()),
        ([], _) => return Ok(arguments[1].clone().into_owned()),
        ([_, inner @ ..], [outer, other @ ..]) if inner == other => {
            (left.clone(), outer.end - outer.start)
        }
        ([_, inner @ ..], other) if inner == other => (left.clone(), 1),
        (other, [_, inner @ ..]) if inner == other => (right.clone(), 1),
        _ => {
            return Err(create_subscript_error(
                "cannot concatenate incompatible arrays",
            ));
        }
    };
    dimensions[0].end += added_length;
    join_arrays(arguments, &dimensions, environment)
}

/// `pg_array_push(array, element, whether it becomes the first)`.
pub(super) fn push_element(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let lower_bound = find_lower_bound(&arguments[0]).ok_or_else(|| {
        SqlError::new(
            SqlState::DATA_EXCEPTION,
            "argument must be empty or one-dimensional array",
        )
    })?;
    if arguments[2] != Value::Integer(1) {
        return append_element(&arguments[0], &arguments[1], environment);
    }
    let mut elements = list_elements(&arguments[0], Type::Any, environment)?;
    elements.insert(0, arguments[1].as_borrowed());
    ArrayBuilder::with_lower_bound(lower_bound, environment).finish_with(elements)
}

/// `pg_array_stack(array of stored arrays, whether an aggregate collected them)` returns an array with one more dimension.
pub(super) fn stack_arrays(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let (arrays, is_aggregate) = (
        list_elements(&arguments[0], Type::Any, environment)?,
        arguments[1] == Value::Integer(1),
    );
    let mut dimensions = list_dimensions(arrays.first().unwrap_or(&Value::Null), environment)?;
    for array in &arrays {
        if is_aggregate && *array == Value::Null {
            return Err(SqlError::new(
                SqlState::NULL_VALUE_NOT_ALLOWED,
                "cannot accumulate null arrays",
            ));
        } else if is_aggregate && dimensions.is_empty() {
            return Err(create_subscript_error("cannot accumulate empty arrays"));
        } else if list_dimensions(array, environment)? != dimensions {
            return Err(create_subscript_error(
                "multidimensional arrays must have array expressions with matching dimensions",
            ));
        }
    }
    dimensions.insert(0, 1..arrays.len() as i64 + 1);
    join_arrays(&arrays, &dimensions, environment)
}

fn join_arrays(
    arrays: &[Value<'_>],
    dimensions: &[Dimension],
    environment: &dyn Environment,
) -> FunctionResult {
    let mut result = ArrayBuilder::with_dimensions(dimensions, environment)?;
    for array in arrays.iter().filter(|array| **array != Value::Null) {
        visit_elements(array, Type::Any, environment, |element| {
            result.push(element)
        })?;
    }
    Ok(result.finish())
}

/// `pg_array_fill(value, lengths [, lower bounds])`.
pub(super) fn fill_array(arguments: &[Value<'_>], environment: &dyn Environment) -> FunctionResult {
    let read_integers = |array: &Value<'_>| -> Result<Vec<i64>, SqlError> {
        if *array == Value::Null {
            read_subscript(array)?;
        }
        find_lower_bound(array)
            .ok_or_else(|| create_subscript_error("wrong number of array subscripts"))?;
        list_elements(array, Type::Int4, environment)?
            .iter()
            .map(|it| Ok(read_subscript(it)?.unwrap_or(0)))
            .collect()
    };
    let lengths = read_integers(&arguments[1])?;
    let starts = arguments
        .get(2)
        .map_or_else(|| Ok(vec![1; lengths.len()]), read_integers)?;
    if starts.len() != lengths.len() {
        return Err(create_subscript_error("wrong number of array subscripts"));
    }
    let dimensions = Vec::from_iter(
        starts
            .into_iter()
            .zip(lengths)
            .map(|(start, length)| start..start + length),
    );
    ArrayBuilder::with_dimensions(&dimensions, environment)?.finish_with(repeat_n(
        arguments[0].as_borrowed(),
        check_dimensions(&dimensions)?,
    ))
}
