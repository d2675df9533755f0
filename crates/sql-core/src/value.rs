//! SQLite's five storage classes.

use std::borrow::Cow;

use tenure_protocol::statement::TypeOid;
use tenure_protocol::{SqlError, SqlState};

use crate::codec::format_value;
use crate::errors::abbreviate_text;
use crate::quoting::quote_string;
use crate::types::{Type, get_type_name, oid};

pub type Row = Vec<Value<'static>>;

#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Value<'a> {
    Null,
    Integer(i64),
    Real(f64),
    Text(Cow<'a, str>),
    Blob(Cow<'a, [u8]>),
}

impl<'a> Value<'a> {
    /// Returns a text value, or `22021` if `bytes` is not UTF-8.
    #[inline]
    pub fn from_utf8(bytes: &'a [u8]) -> Result<Self, SqlError> {
        decode_utf8(bytes).map(|text| Self::Text(text.into()))
    }

    /// Returns the PostgreSQL type of this value's storage class, or `None` for NULL.
    pub fn get_type(&self) -> Option<TypeOid> {
        match self {
            Self::Null => None,
            Self::Integer(_) => Some(oid::INT8),
            Self::Real(_) => Some(oid::FLOAT8),
            Self::Text(_) => Some(oid::TEXT),
            Self::Blob(_) => Some(oid::BYTEA),
        }
    }

    /// Returns the bytes of a text or a blob.
    #[inline]
    pub fn get_size(&self) -> usize {
        match self {
            Self::Text(text) => text.len(),
            Self::Blob(blob) => blob.len(),
            Self::Null | Self::Integer(_) | Self::Real(_) => 0,
        }
    }

    #[inline]
    pub fn to_exact_integer(&self) -> Option<i64> {
        match *self {
            Self::Integer(integer) => Some(integer),
            Self::Real(real) if real.fract() == 0.0 && real.abs() < i64::MAX as f64 => {
                Some(real as i64)
            }
            _ => None,
        }
    }

    #[inline]
    pub fn get_integer(&self) -> Result<i64, SqlError> {
        self.to_exact_integer()
            .ok_or_else(|| self.create_mismatch_error(Type::Int8))
    }

    pub(crate) fn get_real(&self) -> Result<f64, SqlError> {
        match *self {
            Self::Real(real) => Ok(real),
            Self::Integer(integer) => Ok(integer as f64),
            _ => Err(self.create_mismatch_error(Type::Float8)),
        }
    }

    /// Only a legacy column or a dynamic expression can yield a value that is not of its type.
    #[cold]
    pub fn create_mismatch_error(&self, expected: Type) -> SqlError {
        let message = format!(
            "the {} value \"{}\" is not of type {expected}",
            get_type_name(self.get_type().unwrap_or(oid::TEXT)),
            abbreviate_text(&format_value(self)),
        );
        SqlError::new(SqlState::DATATYPE_MISMATCH, message)
            .with_hint("Read it with CAST(... AS TEXT), or correct the value.")
    }

    /// Returns an SQLite expression for this value that needs no parentheses as an operand.
    pub fn to_sql_literal(&self) -> String {
        match self {
            Self::Null => "NULL".to_owned(),
            Self::Integer(integer @ 0..) => integer.to_string(),
            Self::Integer(integer) => format!("({integer})"),
            Self::Real(real) if real.is_infinite() => format!("({}e999)", real.signum()),
            Self::Real(real) => format!("({real:?})"),
            // SQL text ends at a zero byte.
            Self::Text(text) if text.contains('\0') => {
                format!("CAST(x'{}' AS TEXT)", hex::encode(&**text))
            }
            Self::Text(text) => quote_string(text),
            Self::Blob(blob) => format!("x'{}'", hex::encode(blob)),
        }
    }

    #[inline]
    pub fn as_borrowed(&self) -> Value<'_> {
        match self {
            Self::Text(text) => Value::Text(Cow::Borrowed(text)),
            Self::Blob(blob) => Value::Blob(Cow::Borrowed(blob)),
            other => other.clone(),
        }
    }

    #[inline]
    pub fn into_owned(self) -> Value<'static> {
        match self {
            Self::Null => Value::Null,
            Self::Integer(integer) => Value::Integer(integer),
            Self::Real(real) => Value::Real(real),
            Self::Text(text) => Value::Text(text.into_owned().into()),
            Self::Blob(blob) => Value::Blob(blob.into_owned().into()),
        }
    }
}

impl From<String> for Value<'_> {
    fn from(text: String) -> Self {
        Self::Text(text.into())
    }
}

impl<'a> From<&'a str> for Value<'a> {
    fn from(text: &'a str) -> Self {
        Self::Text(text.into())
    }
}

impl From<i64> for Value<'_> {
    fn from(integer: i64) -> Self {
        Self::Integer(integer)
    }
}

impl From<u32> for Value<'_> {
    fn from(oid: u32) -> Self {
        Self::Integer(oid.into())
    }
}

impl From<usize> for Value<'_> {
    fn from(count: usize) -> Self {
        Self::Integer(count as i64)
    }
}

impl<T: Into<Self>> From<Option<T>> for Value<'_> {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, Into::into)
    }
}

impl From<bool> for Value<'_> {
    fn from(flag: bool) -> Self {
        Self::Integer(flag.into())
    }
}

#[inline]
pub(crate) fn decode_utf8(bytes: &[u8]) -> Result<&str, SqlError> {
    std::str::from_utf8(bytes).map_err(|error| {
        SqlError::new(
            SqlState::CHARACTER_NOT_IN_REPERTOIRE,
            format!(
                "invalid byte sequence for encoding \"UTF8\" at offset {}",
                error.valid_up_to()
            ),
        )
    })
}

/// Returns an empty string unless `value` is text.
#[inline]
pub fn get_text<'a>(value: &'a Value<'_>) -> &'a str {
    match value {
        Value::Text(text) => text,
        _ => "",
    }
}
