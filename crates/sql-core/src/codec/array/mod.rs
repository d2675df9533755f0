//! The stored form of arrays: a flat JSON array of the elements' stored forms, which `= ANY($1)` iterates.
//!
//! A comment, which SQLite's JSON functions skip, precedes it unless the array has one dimension that starts at 1.
//! That is the lower bound, as in `/*0*/`, or each dimension's lower bound and length, as in `/*1:2,1:3*/`.

mod elements;
mod formats;

use std::fmt::Write;
use std::ops::Range;

use tenure_protocol::{SqlError, SqlState};

pub use self::elements::{append_element, find_element, try_set_element};
pub use self::formats::{format_dimensions, join_nested, parse_text};
pub(super) use self::formats::{parse_binary, write_binary, write_text};
use super::format_value;
use crate::environment::Environment;
use crate::json;
use crate::types::Type;
use crate::value::Value;

/// The cost of one element, in the units of [`Environment::record_work`].
const ELEMENT_COST: usize = 256;
/// As in PostgreSQL.
const MAX_DIMENSION_COUNT: usize = 6;
const MAX_ELEMENT_COUNT: i64 = (1 << 27) - 1;

/// The subscripts of one dimension.
pub type Dimension = Range<i64>;

pub(crate) struct ArrayBuilder<'a> {
    json: String,
    header: String,
    environment: &'a dyn Environment,
}

impl<'a> ArrayBuilder<'a> {
    pub fn new(environment: &'a dyn Environment) -> Self {
        Self::with_lower_bound(1, environment)
    }

    pub fn with_lower_bound(lower_bound: i64, environment: &'a dyn Environment) -> Self {
        let header = if lower_bound == 1 {
            String::new()
        } else {
            lower_bound.to_string()
        };
        Self {
            json: "[".to_owned(),
            header,
            environment,
        }
    }

    /// With several `dimensions`, the caller must add exactly as many elements as they have.
    pub fn with_dimensions(
        dimensions: &[Dimension],
        environment: &'a dyn Environment,
    ) -> Result<Self, SqlError> {
        check_dimensions(dimensions)?;
        Ok(match dimensions {
            [dimension] => Self::with_lower_bound(dimension.start, environment),
            _ => {
                let parts = dimensions
                    .iter()
                    .map(|it| format!("{}:{}", it.start, it.end - it.start));
                Self {
                    header: Vec::from_iter(parts).join(","),
                    ..Self::new(environment)
                }
            }
        })
    }

    /// Like [`Self::with_dimensions`], with those of `array`.
    pub fn with_dimensions_of(array: &Value<'_>, environment: &'a dyn Environment) -> Self {
        Self {
            header: split_header(&format_value(array)).0.to_owned(),
            ..Self::new(environment)
        }
    }

    pub fn push(&mut self, element: &Value<'_>) -> Result<(), SqlError> {
        if !self.json.ends_with('[') {
            self.json.push(',');
        }
        let needs_escape = |byte: u8| matches!(byte, ..0x20 | b'"' | b'\\');
        match element {
            Value::Null => self.json += "null",
            Value::Integer(integer) => self.json += itoa::Buffer::new().format(*integer),
            Value::Real(real) => self.json += &format!("{real:?}").replace("inf", "9e999"),
            Value::Text(text) if !text.bytes().any(needs_escape) => {
                self.json.extend(["\"", text, "\""])
            }
            Value::Text(text) => _ = write!(self.json, "{}", serde_json::Value::from(&**text)),
            Value::Blob(blob) => self.json.extend(["\"", &hex::encode(blob), "\""]),
        }
        self.environment.check_value_size(self.json.len())?;
        self.environment.record_work(ELEMENT_COST)
    }

    pub fn finish(self) -> Value<'static> {
        match !self.header.is_empty() && self.json.len() > 1 {
            true => format!("/*{}*/{}]", self.header, self.json).into(),
            false => (self.json + "]").into(),
        }
    }

    pub fn finish_with<'v>(
        mut self,
        elements: impl IntoIterator<Item: Into<Value<'v>>>,
    ) -> Result<Value<'static>, SqlError> {
        elements
            .into_iter()
            .try_for_each(|element| self.push(&element.into()))?;
        Ok(self.finish())
    }
}

pub fn build_array<'a>(
    lower_bound: i64,
    elements: impl IntoIterator<Item: Into<Value<'a>>>,
    environment: &dyn Environment,
) -> Result<Value<'static>, SqlError> {
    ArrayBuilder::with_lower_bound(lower_bound, environment).finish_with(elements)
}

/// Returns the number of elements, unless `dimensions` exceed one of PostgreSQL's limits.
pub fn check_dimensions(dimensions: &[Dimension]) -> Result<usize, SqlError> {
    let count = dimensions
        .iter()
        .fold(i64::from(!dimensions.is_empty()), |count, it| {
            count.saturating_mul(it.end.saturating_sub(it.start))
        });
    let message = if dimensions.len() > MAX_DIMENSION_COUNT {
        format!(
            "number of array dimensions ({}) exceeds the maximum allowed ({MAX_DIMENSION_COUNT})",
            dimensions.len()
        )
    } else if count > MAX_ELEMENT_COUNT || dimensions.iter().any(|it| it.end < it.start) {
        format!("array size exceeds the maximum allowed ({MAX_ELEMENT_COUNT})")
    } else if let Some(it) = dimensions
        .iter()
        .find(|it| it.start < i32::MIN.into() || it.end > i32::MAX.into())
    {
        format!("array lower bound is too large: {}", it.start)
    } else {
        return Ok(count as usize);
    };
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
}

/// Returns the text inside the comment of a stored array, and its JSON.
fn split_header(array: &str) -> (&str, &str) {
    let parts = array
        .strip_prefix("/*")
        .and_then(|rest| rest.split_once("*/"));
    parts.unwrap_or(("", array))
}

/// Returns the subscript of the first element, or `None` if `array` has several dimensions.
pub fn find_lower_bound(array: &Value<'_>) -> Option<i64> {
    match split_header(&format_value(array)).0 {
        "" => Some(1),
        header => header.parse::<i32>().ok().map(i64::from),
    }
}

/// An empty array and NULL have none.
pub(crate) fn list_dimensions(
    array: &Value<'_>,
    environment: &dyn Environment,
) -> Result<Vec<Dimension>, SqlError> {
    let element_count = count_elements(array, environment)?;
    if let Some(start) = find_lower_bound(array) {
        return Ok(Vec::from_iter(
            (element_count > 0).then_some(start..start + element_count),
        ));
    }
    let parse_dimension = |text: &str| {
        let (start, length) = text.split_once(':')?;
        let start = i64::from(start.parse::<i32>().ok()?);
        Some(start..start + i64::from(length.parse::<u32>().ok()?))
    };
    let dimensions: Option<Vec<_>> = split_header(&format_value(array))
        .0
        .split(',')
        .map(parse_dimension)
        .collect();
    dimensions
        .filter(|it| {
            check_dimensions(it).is_ok_and(|count| count > 0 && count as i64 == element_count)
        })
        .ok_or_else(|| array.create_mismatch_error(Type::TEXT_ARRAY))
}

pub(crate) fn count_elements(
    array: &Value<'_>,
    environment: &dyn Environment,
) -> Result<i64, SqlError> {
    match array {
        Value::Null => Ok(0),
        _ => Ok(
            json::count_elements(split_header(&format_value(array)).1, environment)?.unwrap_or(0),
        ),
    }
}

/// NULL has no elements. With [`Type::Any`], an element can be copied to another array whatever its type.
pub fn list_elements(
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

pub fn visit_elements(
    array: &Value<'_>,
    element_type: Type,
    environment: &dyn Environment,
    mut visit: impl FnMut(&Value<'_>) -> Result<(), SqlError>,
) -> Result<(), SqlError> {
    json::visit_elements(split_header(&format_value(array)).1, environment, |token| {
        visit(&decode_element(token, element_type)?)
    })
}

pub(super) fn decode_element(token: &str, element_type: Type) -> Result<Value<'_>, SqlError> {
    let element = match token {
        "null" => Some(Value::Null),
        _ if element_type == Type::Bytea => hex::decode(token.trim_matches('"'))
            .ok()
            .map(|blob| Value::Blob(blob.into())),
        _ if token.starts_with('"') => Some(Value::Text(json::decode_string(token)?)),
        _ if let Ok(integer) = token.parse() => Some(Value::Integer(integer)),
        _ => token.parse().ok().map(Value::Real),
    };
    element.ok_or_else(|| Value::from(token).create_mismatch_error(element_type))
}
