//! Decodes what clients send into stored forms.

use std::num::IntErrorKind;

use bytes::Buf;
use tenure_protocol::statement::{Format, TypeOid};
use tenure_protocol::{SqlError, SqlState};
use uuid::Uuid;

use super::{array, float, is_canonical_text, numeric, record, registered};
use crate::datetime::{self, Interval, MICROS_PER_DAY};
use crate::decimal::Decimal;
use crate::environment::Environment;
use crate::errors::{create_input_error, create_range_error, create_unsupported_error};
use crate::json;
use crate::types::Type;
use crate::value::{Value, decode_utf8};

const MAX_NAME_SIZE: usize = 63;

/// Decodes one parameter; `None` is NULL.
///
/// A text parameter of type [`TypeOid::UNSPECIFIED`] becomes a number if it is that number's exact
/// rendering, so that it compares as a number and converts back to the same text.
pub fn decode_parameter<'a>(
    type_oid: TypeOid,
    format: Format,
    bytes: Option<&'a [u8]>,
    environment: &dyn Environment,
) -> Result<Value<'a>, SqlError> {
    match (
        bytes,
        format,
        Type::from_any_oid(type_oid, |it| environment.get_user_type(it))?,
    ) {
        (None, ..) => Ok(Value::Null),
        // See `render_parameter`.
        (Some(text), Format::Text, Some(Type::Jsonb))
        | (Some([1, text @ ..]), Format::Binary, Some(Type::Jsonb)) => {
            parse_text(Type::Json, decode_text(text)?, environment)
        }
        (Some(bytes), Format::Text, data_type) => parse_text(
            data_type.unwrap_or(Type::Text),
            decode_text(bytes)?,
            environment,
        ),
        (Some(bytes), Format::Binary, Some(data_type)) => {
            parse_binary(data_type, bytes, environment)
        }
        (Some(_), Format::Binary, None) => {
            let feature = format!("the binary format of the type with OID {}", type_oid.0);
            Err(create_unsupported_error(
                &feature,
                "Send the parameter as text.",
            ))
        }
    }
}

pub fn decode_text(bytes: &[u8]) -> Result<&str, SqlError> {
    if memchr::memchr(0, bytes).is_some() {
        let message = "invalid byte sequence for encoding \"UTF8\": 0x00";
        return Err(SqlError::new(
            SqlState::CHARACTER_NOT_IN_REPERTOIRE,
            message,
        ));
    }
    decode_utf8(bytes)
}

/// `data_type` has no modifier.
pub fn parse_text<'a>(
    data_type: Type,
    text: &'a str,
    environment: &dyn Environment,
) -> Result<Value<'a>, SqlError> {
    let create_error = || create_input_error(text, data_type);
    match data_type {
        Type::Text | Type::Varchar(_) | Type::Char(_) => Ok(text.into()),
        Type::Numeric(_) | Type::Date | Type::Time(_) | Type::Timestamp(_) | Type::Uuid
            if is_canonical_text(text, data_type) =>
        {
            Ok(text.into())
        }
        Type::Name => Ok(text[..text.floor_char_boundary(MAX_NAME_SIZE)].into()),
        Type::Int2 | Type::Int4 | Type::Int8 | Type::Oid => parse_integer(data_type, text),
        Type::Registered(it) => registered::parse_text(it, text, environment),
        Type::Enum(type_oid) => environment.get_user_type(type_oid)?.parse_label(text),
        Type::Record(record_type) => record::parse_text(record_type, text, environment),
        Type::Float4 | Type::Float8 => float::parse_text(data_type, text),
        Type::Numeric(_) => Decimal::parse(text)?.to_value(),
        Type::LegacyNumeric => {
            let number = Decimal::parse(text)?;
            match number.to_integer().filter(|_| number == number.round(0)) {
                Some(integer) => Ok(Value::Integer(integer)),
                None => float::parse_text(data_type, text),
            }
        }
        Type::Bool => parse_bool(text).map(Value::from).ok_or_else(create_error),
        Type::Bytea => Ok(Value::Blob(match text.strip_prefix("\\x") {
            Some(digits) => parse_hexadecimal(digits)?.into(),
            None => parse_escaped_bytes(text).ok_or_else(create_error)?.into(),
        })),
        Type::Interval => Interval::parse(text).map(Interval::to_value),
        Type::Uuid => Ok(parse_uuid(text)
            .ok_or_else(create_error)?
            .to_string()
            .into()),
        Type::Json | Type::SqliteJson => json::validate_document(text).map(|()| text.into()),
        Type::Jsonb => json::normalize_document(text, environment).map(Value::from),
        Type::Date | Type::Time(_) | Type::Timestamp(_) | Type::Timestamptz(_) => {
            datetime::create_value(
                data_type,
                datetime::parse_text(data_type, text, environment)?,
            )
        }
        Type::Array(element_type) => array::parse_text(text, environment, |element| {
            parse_text(element_type.get_type(), element, environment)
        }),
        Type::Any | Type::Unknown => Ok(parse_untyped(text)),
    }
}

pub(super) fn parse_binary<'a>(
    data_type: Type,
    bytes: &'a [u8],
    environment: &dyn Environment,
) -> Result<Value<'a>, SqlError> {
    let mut input = bytes;
    match (data_type, bytes.len()) {
        (Type::Int8, 8) => Ok(Value::Integer(input.get_i64())),
        (Type::Int4, 4) => Ok(Value::Integer(input.get_i32().into())),
        (Type::Int2, 2) => Ok(Value::Integer(input.get_i16().into())),
        (_, 4) if data_type.is_object_identifier() => Ok(Value::Integer(input.get_u32().into())),
        (Type::Bool, 1) => Ok((bytes[0] != 0).into()),
        (Type::Float8, 8) => float::create_real(input.get_f64()),
        (Type::Float4, 4) => float::create_real(input.get_f32().into()),
        (Type::Bytea, _) => Ok(Value::Blob(bytes.into())),
        (Type::Uuid, 16) => Ok(Uuid::from_u128(input.get_u128()).to_string().into()),
        (Type::Interval, 16) => {
            let (micros, days, months) = (input.get_i64(), input.get_i32(), input.get_i32());
            Interval::from_parts([months.into(), days.into(), micros.into()])
                .map(Interval::to_value)
        }
        (Type::Jsonb, 1..) if input.get_u8() == 1 => {
            parse_text(data_type, decode_text(input)?, environment)
        }
        (Type::Numeric(_), _) if let Some(number) = numeric::parse_binary(bytes) => {
            number?.to_value()
        }
        (Type::Date, 4) => datetime::create_value(
            data_type,
            match input.get_i32() {
                i32::MAX => i64::MAX,
                i32::MIN => i64::MIN,
                days => i64::from(days).clamp(-1 << 24, 1 << 24) * MICROS_PER_DAY,
            },
        ),
        (Type::Time(_) | Type::Timestamp(_) | Type::Timestamptz(_), 8) => {
            datetime::create_value(data_type, input.get_i64())
        }
        (Type::Array(element_type), _) => array::parse_binary(element_type, bytes, environment),
        (Type::Registered(it), _)
            if let Some(text) = registered::convert_binary_to_text(it, bytes) =>
        {
            parse_text(data_type, &text, environment).map(Value::into_owned)
        }
        (Type::TSVECTOR | Type::TSQUERY, _) => {
            crate::text_search::parse_binary(data_type, bytes, environment).map(Value::from)
        }
        (Type::Record(record_type), _) => record::parse_binary(record_type, bytes, environment),
        _ if data_type.is_string()
            || matches!(data_type, Type::Enum(_) | Type::Json | Type::Unknown) =>
        {
            parse_text(data_type, decode_text(bytes)?, environment)
        }
        _ => Err(create_binary_error(bytes, data_type)),
    }
}

pub(crate) fn create_binary_error(bytes: &[u8], data_type: Type) -> SqlError {
    let message = format!(
        "invalid binary value of {} bytes for type {data_type}",
        bytes.len()
    );
    SqlError::new(SqlState::INVALID_BINARY_REPRESENTATION, message)
}

fn parse_integer(data_type: Type, text: &str) -> Result<Value<'static>, SqlError> {
    let integer = match text
        .trim_ascii()
        .parse::<i64>()
        .map_err(|error| *error.kind())
    {
        Ok(integer) => check_integer_range(integer, data_type).ok(),
        Err(IntErrorKind::PosOverflow | IntErrorKind::NegOverflow) => None,
        Err(_) => return Err(create_input_error(text, data_type)),
    };
    integer.ok_or_else(|| create_range_error(text, data_type))
}

pub fn check_integer_range(
    integer: impl Into<Option<i64>>,
    data_type: Type,
) -> Result<Value<'static>, SqlError> {
    let is_in_range = |integer: &i64| match data_type {
        Type::Int2 => i16::try_from(*integer).is_ok(),
        Type::Int4 => i32::try_from(*integer).is_ok(),
        Type::Oid => u32::try_from(*integer).is_ok(),
        _ => true,
    };
    integer
        .into()
        .filter(is_in_range)
        .map(Value::Integer)
        .ok_or_else(|| {
            let message = format!("{data_type} out of range");
            SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message)
        })
}

pub fn parse_untyped(text: &str) -> Value<'_> {
    if let Ok(integer) = text.parse::<i64>()
        && itoa::Buffer::new().format(integer) == text
    {
        return Value::Integer(integer);
    }
    match text.parse::<f64>() {
        // SQLite renders at least 15 digits of a real, and uses an exponent below 1e-4.
        Ok(real)
            if text.len() <= 16
                && real.fract().abs() > 0.0
                && real.abs() >= 1e-4
                && real.to_string() == text =>
        {
            Value::Real(real)
        }
        _ => text.into(),
    }
}

/// Accepts any prefix that belongs to only one of the words.
pub fn parse_bool(text: &str) -> Option<bool> {
    let text = text.trim_ascii();
    let has_prefix = |word: &&str| {
        word.get(..text.len())
            .is_some_and(|prefix| prefix.eq_ignore_ascii_case(text))
    };
    let is_true = ["true", "yes", "on", "1"].iter().any(has_prefix);
    let is_false = ["false", "no", "off", "0"].iter().any(has_prefix);
    (is_true != is_false).then_some(is_true)
}

/// Accepts braces, and a hyphen after any group of four digits.
fn parse_uuid(text: &str) -> Option<Uuid> {
    let braced = text
        .strip_prefix('{')
        .and_then(|rest| rest.strip_suffix('}'));
    let text = braced.unwrap_or(text);
    let is_group = |group: &str| !group.is_empty() && group.len().is_multiple_of(4);
    let digits = text
        .split('-')
        .all(is_group)
        .then(|| text.replace('-', ""))?;
    Uuid::try_parse(&digits).ok()
}

/// Accepts white space between bytes.
fn parse_hexadecimal(digits: &str) -> Result<Vec<u8>, SqlError> {
    let mut blob = Vec::with_capacity(digits.len() / 2);
    for group in digits.split([' ', '\t', '\r', '\n']) {
        let start = blob.len();
        blob.resize(start + group.len() / 2, 0);
        hex::decode_to_slice(group, &mut blob[start..]).map_err(|error| {
            let message = format!("invalid hexadecimal data: {error}");
            SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
        })?;
    }
    Ok(blob)
}

/// Parses the escape format of `bytea`, as in `a\000\\`.
fn parse_escaped_bytes(text: &str) -> Option<Vec<u8>> {
    let mut blob = Vec::with_capacity(text.len());
    let mut rest = text.as_bytes();
    loop {
        let (byte, length) = match *rest {
            [] => return Some(blob),
            [b'\\', b'\\', ..] => (b'\\', 2),
            [
                b'\\',
                high @ b'0'..=b'3',
                middle @ b'0'..=b'7',
                low @ b'0'..=b'7',
                ..,
            ] => ((high - b'0') << 6 | (middle - b'0') << 3 | (low - b'0'), 4),
            [b'\\', ..] => return None,
            [byte, ..] => (byte, 1),
        };
        blob.push(byte);
        rest = &rest[length..];
    }
}
