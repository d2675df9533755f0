//! SQLite's five storage classes.

use std::borrow::Cow;

use tenure_protocol::statement::TypeOid;
use tenure_protocol::{SqlError, SqlState};

use crate::quoting::quote_string;
use crate::types::oid;

#[derive(Clone, Debug, PartialEq)]
pub enum Value<'a> {
    Null,
    Integer(i64),
    Real(f64),
    Text(Cow<'a, str>),
    Blob(Cow<'a, [u8]>),
}

impl<'a> Value<'a> {
    /// Returns a text value, or `22021` if `bytes` is not UTF-8.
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

impl From<bool> for Value<'_> {
    fn from(flag: bool) -> Self {
        Self::Integer(flag.into())
    }
}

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
