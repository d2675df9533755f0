//! Reads, replaces or appends one element of a stored array, without decoding the others.

use tenure_protocol::SqlError;

use super::{ArrayBuilder, decode_element, split_header};
use crate::codec::format_value;
use crate::environment::Environment;
use crate::json;
use crate::types::Type;
use crate::value::Value;

const SEARCH_BLOCK_SIZE: usize = 1024;

fn find_token<'a>(
    array: &'a str,
    index: i64,
    environment: &'a dyn Environment,
) -> Result<Option<&'a str>, SqlError> {
    let (document, Ok(mut skipped_count)) = (split_header(array).1, usize::try_from(index)) else {
        return Ok(None);
    };
    let numbers = document
        .strip_prefix('[')
        .and_then(|it| it.strip_suffix(']'));
    let Some(mut numbers) =
        numbers.filter(|it| memchr::memchr2(b'"', b'[', it.as_bytes()).is_none())
    else {
        return json::find_element(document, index, environment);
    };
    // Without strings, every comma is a separator, and a block's are counted with vector instructions.
    environment.record_work(numbers.len())?;
    while let Some((block, rest)) = numbers.split_at_checked(SEARCH_BLOCK_SIZE)
        && let comma_count = memchr::memchr_iter(b',', block.as_bytes()).count()
        && comma_count < skipped_count
    {
        (numbers, skipped_count) = (rest, skipped_count - comma_count);
    }
    Ok(numbers
        .split(',')
        .nth(skipped_count)
        .map(str::trim_ascii)
        .filter(|it| !it.is_empty()))
}

/// Returns NULL if `array` has no element at `index`, which counts from 0 in row-major order.
pub fn find_element(
    array: &Value<'_>,
    index: i64,
    element_type: Type,
    environment: &dyn Environment,
) -> Result<Value<'static>, SqlError> {
    match find_token(&format_value(array), index, environment)? {
        Some(token) => decode_element(token, element_type).map(Value::into_owned),
        None => Ok(Value::Null),
    }
}

/// Returns `array` with `element` between the byte offsets `start` and `end`. `start` precedes the element's comma.
fn splice_element(
    array: &str,
    start: usize,
    end: usize,
    element: &Value<'_>,
    environment: &dyn Environment,
) -> Result<Value<'static>, SqlError> {
    let mut builder = ArrayBuilder {
        json: array[..start].to_owned(),
        ..ArrayBuilder::new(environment)
    };
    builder.push(element)?;
    let result = builder.json + &array[end..];
    environment.record_work(result.len())?;
    environment
        .check_value_size(result.len())
        .map(|()| result.into())
}

/// `array` is NULL or has one dimension.
pub fn append_element(
    array: &Value<'_>,
    element: &Value<'_>,
    environment: &dyn Environment,
) -> Result<Value<'static>, SqlError> {
    match array {
        Value::Null => splice_element("[]", 1, 1, element, environment),
        Value::Text(text) if text.ends_with(']') => {
            splice_element(text, text.len() - 1, text.len() - 1, element, environment)
        }
        _ => Err(array.create_mismatch_error(Type::TEXT_ARRAY)),
    }
}

/// Returns `None` unless `index` is that of an element of the one-dimensional `array`, or follows the last one.
pub fn try_set_element(
    array: &Value<'_>,
    index: i64,
    element: &Value<'_>,
    environment: &dyn Environment,
) -> Result<Option<Value<'static>>, SqlError> {
    let Value::Text(text) = array else {
        return Ok(None);
    };
    if let Some(token) = find_token(text, index, environment)? {
        let offset = token.as_ptr().addr() - text.as_ptr().addr();
        let start = text[..offset].trim_end_matches([',', ' ']).len();
        return splice_element(text, start, offset + token.len(), element, environment).map(Some);
    }
    let previous_token = find_token(text, index - 1, environment)?;
    previous_token
        .map(|_| append_element(array, element, environment))
        .transpose()
}
