//! PostgreSQL's text and binary formats of arrays.

use bytes::{Buf, BufMut};
use tenure_protocol::statement::Format;
use tenure_protocol::{SqlError, SqlState};

use super::{
    ArrayBuilder, Dimension, MAX_DIMENSION_COUNT, check_dimensions, find_lower_bound,
    list_dimensions, visit_elements,
};
use crate::codec::decode::{self, create_binary_error};
use crate::codec::encode::{format_text, write_field};
use crate::codec::{is_space, take_field};
use crate::environment::Environment;
use crate::errors::abbreviate_text;
use crate::types::{ElementType, Type};
use crate::value::Value;

pub fn parse_text(
    text: &str,
    environment: &dyn Environment,
    parse_element: impl Fn(&str) -> Result<Value<'_>, SqlError>,
) -> Result<Value<'static>, SqlError> {
    let create_error = || {
        let message = format!("malformed array literal: \"{}\"", abbreviate_text(text));
        SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
    };
    let (declared, body) = split_bounds(text).ok_or_else(create_error)?;
    if declared.iter().any(Dimension::is_empty) {
        return Err(SqlError::new(
            SqlState::ARRAY_SUBSCRIPT_ERROR,
            "upper bound cannot be less than lower bound",
        ));
    }
    // As in PostgreSQL, an error in the syntax precedes one in an element.
    let (mut array, mut result) = (ArrayBuilder::new(environment), Ok(()));
    let lengths = parse_braces(body, |element| {
        if result.is_ok() {
            result = element
                .map_or(Ok(Value::Null), &parse_element)
                .and_then(|it| array.push(&it));
        }
    });
    let mut dimensions = Vec::from_iter(
        lengths
            .ok_or_else(create_error)?
            .iter()
            .map(|length| 1..length + 1),
    );
    if !declared.is_empty() {
        if declared
            .iter()
            .map(|it| it.end - it.start)
            .ne(dimensions.iter().map(|it| it.end - 1))
        {
            return Err(create_error());
        }
        dimensions = declared;
    }
    array.header = ArrayBuilder::with_dimensions(&dimensions, environment)?.header;
    result.map(|()| array.finish())
}

/// Returns the dimensions in a prefix such as `[0:1][2]=`, and the text after it.
fn split_bounds(text: &str) -> Option<(Vec<Dimension>, &str)> {
    let (mut dimensions, mut rest) = (Vec::new(), text.trim_start_matches(is_space));
    while let Some(tail) = rest
        .strip_prefix('[')
        .filter(|_| dimensions.len() <= MAX_DIMENSION_COUNT)
    {
        let (bounds, tail) = tail.split_once(']')?;
        let (lower, upper) = bounds.split_once(':').unwrap_or(("1", bounds));
        dimensions
            .push(lower.parse::<i32>().ok()?.into()..i64::from(upper.parse::<i32>().ok()?) + 1);
        rest = tail.trim_start_matches(is_space);
    }
    let body = if dimensions.is_empty() {
        rest
    } else {
        rest.strip_prefix('=')?
    };
    Some((dimensions, body))
}

/// Passes each element to `visit`, with `None` for NULL, and returns the length of each dimension.
fn parse_braces(text: &str, mut visit: impl FnMut(Option<&str>)) -> Option<Vec<i64>> {
    // `counts` has the items so far in each open brace.
    let (mut lengths, mut counts, mut rest) =
        (Vec::new(), Vec::<i64>::new(), text.trim_matches(is_space));
    let mut element = String::new();
    loop {
        while let Some(tail) = rest.strip_prefix('{') {
            counts.push(0);
            if counts.len() > MAX_DIMENSION_COUNT {
                return Some(counts);
            }
            rest = tail.trim_start_matches(is_space);
        }
        if lengths.is_empty() {
            lengths = vec![None; counts.len()];
        }
        let count = (counts.len() == lengths.len()).then_some(counts.last_mut()?)?;
        // Only the outermost braces can be empty.
        if *count > 0 || lengths.len() > 1 || !rest.starts_with('}') {
            let is_null = take_element(&mut rest, &mut element)?;
            visit((!is_null).then_some(&element));
            *count += 1;
        }
        while let Some(tail) = rest.strip_prefix('}') {
            let count = counts.pop()?;
            if *lengths[counts.len()].get_or_insert(count) != count {
                return None;
            }
            rest = tail.trim_start_matches(is_space);
            match counts.last_mut() {
                Some(count) => *count += 1,
                None => {
                    return lengths
                        .into_iter()
                        .collect::<Option<_>>()
                        .filter(|_| rest.is_empty());
                }
            }
        }
        rest = rest.strip_prefix(',')?.trim_start_matches(is_space);
    }
}

/// Moves the first element of `input` to `element`, and returns whether it is NULL.
fn take_element(input: &mut &str, element: &mut String) -> Option<bool> {
    let is_quoted = input.starts_with('"');
    let mut characters = input[usize::from(is_quoted)..].chars();
    let mut escaped_size = 0;
    element.clear();
    loop {
        *input = characters.as_str();
        match (characters.next()?, is_quoted) {
            ('\\', _) => {
                element.push(characters.next()?);
                escaped_size = element.len();
            }
            ('"', true) => {
                *input = characters.as_str().trim_start_matches(is_space);
                return Some(false);
            }
            (',' | '}', false) => break,
            ('"' | '{', false) => return None,
            (character, _) => element.push(character),
        }
    }
    element.truncate(element.trim_end_matches(is_space).len().max(escaped_size));
    (!element.is_empty()).then(|| escaped_size == 0 && element.eq_ignore_ascii_case("NULL"))
}

/// The header is the dimension count, a NULL flag, the element type and each dimension's length and lower bound.
pub(crate) fn parse_binary(
    element: ElementType,
    bytes: &[u8],
    environment: &dyn Environment,
) -> Result<Value<'static>, SqlError> {
    let create_error = || create_binary_error(bytes, Type::Array(element));
    let element_type = element.get_type();
    let mut rest = bytes;
    let mut take_word = || {
        rest.try_get_i32()
            .map(i64::from)
            .map_err(|_| create_error())
    };
    let (dimension_count, _, element_oid) = (take_word()?, take_word()?, take_word()?);
    let mut dimensions = Vec::new();
    for _ in 0..usize::try_from(dimension_count)
        .map_err(|_| create_error())?
        .min(MAX_DIMENSION_COUNT + 1)
    {
        let (length, start) = (take_word()?, take_word()?);
        dimensions.push(start..start + length);
    }
    if element_oid != i64::from(element_type.get_oid().0) {
        let message = format!(
            "the array's elements have the type with OID {element_oid}, not {element_type}"
        );
        return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
    }
    let mut array = ArrayBuilder::with_dimensions(&dimensions, environment)?;
    for _ in 0..check_dimensions(&dimensions)? {
        array.push(&match take_field(&mut rest).ok_or_else(create_error)? {
            Some(element) => decode::parse_binary(element_type, element, environment)?,
            None => Value::Null,
        })?;
    }
    rest.is_empty()
        .then(|| array.finish())
        .ok_or_else(create_error)
}

/// Returns text such as `[1:2][0:3]`.
pub fn format_dimensions(dimensions: &[Dimension]) -> String {
    String::from_iter(
        dimensions
            .iter()
            .map(|it| format!("[{}:{}]", it.start, it.end - 1)),
    )
}

/// Returns the elements as `format_element` prints them, with commas between them and `brackets` around each subarray.
pub fn join_nested(
    array: &Value<'_>,
    element_type: Type,
    brackets: [&str; 2],
    environment: &dyn Environment,
    format_element: impl Fn(&Value<'_>) -> Result<String, SqlError>,
) -> Result<String, SqlError> {
    let mut subarray_sizes = Vec::new();
    if find_lower_bound(array).is_none() {
        for dimension in list_dimensions(array, environment)?.iter().skip(1).rev() {
            subarray_sizes
                .push(subarray_sizes.last().unwrap_or(&1) * (dimension.end - dimension.start));
        }
    }
    let (mut text, mut index) = (brackets[0].repeat(subarray_sizes.len() + 1), 0);
    visit_elements(array, element_type, environment, |element| {
        if index > 0 {
            let depth = subarray_sizes
                .iter()
                .filter(|size| index % **size == 0)
                .count();
            text.extend([&brackets[1].repeat(depth), ",", &brackets[0].repeat(depth)]);
        }
        index += 1;
        text += &format_element(element)?;
        environment.check_value_size(text.len())
    })?;
    Ok(text + &brackets[1].repeat(subarray_sizes.len() + 1))
}

pub(crate) fn write_text(
    array: &Value<'_>,
    element_type: Type,
    environment: &dyn Environment,
    output: &mut Vec<u8>,
) -> Result<(), SqlError> {
    if find_lower_bound(array) != Some(1)
        && let dimensions = list_dimensions(array, environment)?
        && dimensions.iter().any(|dimension| dimension.start != 1)
    {
        output.put_slice((format_dimensions(&dimensions) + "=").as_bytes());
    }
    let text = join_nested(array, element_type, ["{", "}"], environment, |element| {
        if *element == Value::Null {
            return Ok("NULL".to_owned());
        }
        let text = format_text(element, element_type, environment)?;
        let is_special = |it: char| matches!(it, '{' | '}' | ',' | '"' | '\\') || is_space(it);
        Ok(
            match text.is_empty() || text.eq_ignore_ascii_case("NULL") || text.contains(is_special)
            {
                true => format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\"")),
                false => text,
            },
        )
    })?;
    output.put_slice(text.as_bytes());
    Ok(())
}

pub(crate) fn write_binary(
    array: &Value<'_>,
    element_type: Type,
    environment: &dyn Environment,
    output: &mut Vec<u8>,
) -> Result<(), SqlError> {
    let dimensions = list_dimensions(array, environment)?;
    let null_flag_offset = output.len() + 7;
    for word in [dimensions.len() as u32, 0, element_type.get_oid().0] {
        output.put_u32(word);
    }
    for dimension in dimensions {
        output.put_i32((dimension.end - dimension.start) as i32);
        output.put_i32(dimension.start as i32);
    }
    visit_elements(array, element_type, environment, |element| {
        output[null_flag_offset] |= u8::from(*element == Value::Null);
        write_field(element, element_type, Format::Binary, environment, output)
    })
}
