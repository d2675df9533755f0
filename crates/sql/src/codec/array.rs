//! One-dimensional arrays, stored as JSON arrays for `= ANY($1)` to iterate.

use bytes::{Buf, BufMut};
use tenure_protocol::statement::Format;
use tenure_protocol::{SqlError, SqlState};

use super::decode::{self, create_binary_error};
use super::encode::{format_text, write_field};
use crate::environment::Environment;
use crate::errors::{create_input_error, create_unsupported_error};
use crate::json;
use crate::types::{ElementType, Type};
use crate::value::Value;

/// The cost of one element, in the units of [`Environment::record_work`].
const ELEMENT_COST: usize = 256;

pub(crate) struct ArrayBuilder<'a> {
    json: String,
    lower_bound: i64,
    environment: &'a dyn Environment,
}

impl<'a> ArrayBuilder<'a> {
    pub fn new(environment: &'a dyn Environment) -> Self {
        Self::with_lower_bound(1, environment)
    }

    pub fn with_lower_bound(lower_bound: i64, environment: &'a dyn Environment) -> Self {
        Self {
            json: "[".to_owned(),
            lower_bound,
            environment,
        }
    }

    pub fn push(&mut self, element: &Value<'_>) -> Result<(), SqlError> {
        if self.json.len() > 1 {
            self.json.push(',');
        }
        self.json += &match element {
            Value::Null => "null".to_owned(),
            Value::Integer(integer) => integer.to_string(),
            Value::Real(real) => format!("{real:?}").replace("inf", "9e999"),
            Value::Text(text) => serde_json::Value::from(&**text).to_string(),
            Value::Blob(blob) => format!("\"{}\"", hex::encode(blob)),
        };
        self.environment.check_value_size(self.json.len())?;
        self.environment.record_work(ELEMENT_COST)
    }

    pub fn finish(self) -> Value<'static> {
        match self.lower_bound {
            bound if bound != 1 && self.json.len() > 1 => {
                format!("/*{bound}*/{}]", self.json).into()
            }
            _ => (self.json + "]").into(),
        }
    }
}

pub(crate) fn build_array<'a>(
    lower_bound: i64,
    elements: impl IntoIterator<Item: Into<Value<'a>>>,
    environment: &dyn Environment,
) -> Result<Value<'static>, SqlError> {
    let mut array = ArrayBuilder::with_lower_bound(lower_bound, environment);
    elements
        .into_iter()
        .try_for_each(|element| array.push(&element.into()))?;
    Ok(array.finish())
}

/// Returns the subscript of the first element of a stored array, and its JSON.
pub(crate) fn split_lower_bound(array: &str) -> (i64, &str) {
    let parts = array
        .strip_prefix("/*")
        .and_then(|rest| rest.split_once("*/"));
    parts
        .and_then(|(bound, json)| Some((bound.parse::<i32>().ok()?.into(), json)))
        .unwrap_or((1, array))
}

pub(crate) fn count_elements(
    array: &Value<'_>,
    environment: &dyn Environment,
) -> Result<i64, SqlError> {
    Ok(json::count_elements(
        split_lower_bound(&super::format_value(array)).1,
        environment,
    )?
    .unwrap_or(0))
}

/// NULL has no elements. With [`Type::Any`], an element can be copied to another array whatever its type.
pub(crate) fn list_elements(
    array: &Value<'_>,
    element_type: Type,
    environment: &dyn Environment,
) -> Result<Vec<Value<'static>>, SqlError> {
    let mut elements = Vec::new();
    if *array != Value::Null {
        visit_elements(array, element_type, environment, |element| {
            elements.push(element.clone().into_owned());
            environment.check_value_size(size_of_val(&elements[..]) / 4)
        })?;
    }
    Ok(elements)
}

pub(crate) fn visit_elements(
    array: &Value<'_>,
    element_type: Type,
    environment: &dyn Environment,
    mut visit: impl FnMut(&Value<'_>) -> Result<(), SqlError>,
) -> Result<(), SqlError> {
    json::visit_elements(
        split_lower_bound(&super::format_value(array)).1,
        environment,
        |token| {
            let element = match token {
                "null" => Some(Value::Null),
                _ if element_type == Type::Bytea => hex::decode(token.trim_matches('"'))
                    .ok()
                    .map(|blob| Value::Blob(blob.into())),
                _ if token.starts_with('"') => Some(Value::Text(json::decode_string(token)?)),
                _ if let Ok(integer) = token.parse() => Some(Value::Integer(integer)),
                _ => token.parse().ok().map(Value::Real),
            };
            visit(&element.ok_or_else(|| Value::from(token).create_mismatch_error(element_type))?)
        },
    )
}

pub(crate) fn parse_text(
    array_type: Type,
    text: &str,
    environment: &dyn Environment,
    parse_element: impl Fn(&str) -> Result<Value<'_>, SqlError>,
) -> Result<Value<'static>, SqlError> {
    let create_error = || create_input_error(text, array_type);
    let body = (text.trim_ascii().strip_prefix('{')).and_then(|rest| rest.strip_suffix('}'));
    let mut rest =
        Some(body.ok_or_else(create_error)?.trim_ascii_start()).filter(|body| !body.is_empty());
    if rest.is_some_and(|body| body.starts_with('{')) {
        return Err(create_dimension_error());
    }
    let mut array = ArrayBuilder::new(environment);
    while let Some(input) = rest {
        let element;
        (element, rest) = split_element(input).ok_or_else(create_error)?;
        array.push(&element.as_deref().map_or(Ok(Value::Null), &parse_element)?)?;
    }
    Ok(array.finish())
}

/// Returns the first element, unless it is NULL, and the text after its comma, if there is one.
fn split_element(input: &str) -> Option<(Option<String>, Option<&str>)> {
    let input = input.trim_ascii_start();
    let is_quoted = input.starts_with('"');
    let mut characters = input[usize::from(is_quoted)..].chars();
    let (mut element, mut escaped_size) = (String::new(), 0);
    let rest = loop {
        match (characters.next(), is_quoted) {
            (Some('\\'), _) => {
                element.push(characters.next()?);
                escaped_size = element.len();
            }
            (Some('"'), true) => {
                let tail = characters.as_str().trim_ascii_start();
                let rest = tail.strip_prefix(',');
                return (tail.is_empty() || rest.is_some()).then_some((Some(element), rest));
            }
            (Some(','), false) => break Some(characters.as_str()),
            (None, false) => break None,
            (None, true) | (Some('"' | '{' | '}'), false) => return None,
            (Some(character), _) => element.push(character),
        }
    };
    element.truncate(element.trim_ascii_end().len().max(escaped_size));
    let is_null = escaped_size == 0 && element.eq_ignore_ascii_case("NULL");
    (!element.is_empty()).then(|| ((!is_null).then_some(element), rest))
}

/// The header is the dimension count, a NULL flag, the element type and each dimension's bounds.
pub(super) fn parse_binary(
    element: ElementType,
    bytes: &[u8],
    environment: &dyn Environment,
) -> Result<Value<'static>, SqlError> {
    let create_error = || create_binary_error(bytes, Type::Array(element));
    let element_type = element.get_type();
    let mut rest = bytes;
    let mut take_word = || rest.try_get_u32().map_err(|_| create_error());
    let (dimension_count, _, element_oid) = (take_word()?, take_word()?, take_word()?);
    let (element_count, lower_bound) = match dimension_count {
        0 => (0, 1),
        _ => (take_word()?, take_word()?),
    };
    if dimension_count > 1 || lower_bound != 1 {
        return Err(create_dimension_error());
    } else if element_oid != element_type.get_oid().0 {
        let message = format!(
            "the array's elements have the type with OID {element_oid}, not {element_type}"
        );
        return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
    }
    let mut array = ArrayBuilder::new(environment);
    for _ in 0..element_count {
        array.push(
            &match super::take_field(&mut rest).ok_or_else(create_error)? {
                Some(element) => decode::parse_binary(element_type, element, environment)?,
                None => Value::Null,
            },
        )?;
    }
    rest.is_empty()
        .then(|| array.finish())
        .ok_or_else(create_error)
}

fn create_dimension_error() -> SqlError {
    let feature = "an array with several dimensions or with a lower bound";
    create_unsupported_error(feature, "Use a one-dimensional array, or JSON.")
}

pub(super) fn write_text(
    array: &Value<'_>,
    element_type: Type,
    environment: &dyn Environment,
    output: &mut Vec<u8>,
) -> Result<(), SqlError> {
    let lower_bound = split_lower_bound(&super::format_value(array)).0;
    if lower_bound != 1 {
        let upper_bound = lower_bound + count_elements(array, environment)? - 1;
        output.put_slice(format!("[{lower_bound}:{upper_bound}]=").as_bytes());
    }
    output.push(b'{');
    visit_elements(array, element_type, environment, |element| {
        let is_special = |byte: u8| b"{},\"\\ \t\n\r\x0b\x0c".contains(&byte);
        let mut text = "NULL".to_owned();
        if *element != Value::Null {
            text = format_text(element, element_type, environment)?;
            if text.is_empty() || text.eq_ignore_ascii_case("NULL") || text.bytes().any(is_special)
            {
                text = format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""));
            }
        }
        output.put_slice(text.as_bytes());
        output.push(b',');
        Ok(())
    })?;
    output.pop_if(|last| *last == b',');
    output.push(b'}');
    Ok(())
}

pub(super) fn write_binary(
    array: &Value<'_>,
    element_type: Type,
    environment: &dyn Environment,
    output: &mut Vec<u8>,
) -> Result<(), SqlError> {
    let (mut fields, mut element_count, mut has_null) = (Vec::new(), 0, false);
    visit_elements(array, element_type, environment, |element| {
        element_count += 1;
        has_null |= *element == Value::Null;
        write_field(
            element,
            element_type,
            Format::Binary,
            environment,
            &mut fields,
        )
    })?;
    let header = [
        element_count.min(1),
        has_null.into(),
        element_type.get_oid().0,
        element_count,
        split_lower_bound(&super::format_value(array)).0 as u32,
    ];
    let header = &header[..if element_count == 0 { 3 } else { 5 }];
    header.iter().for_each(|word| output.put_u32(*word));
    output.put_slice(&fields);
    Ok(())
}
