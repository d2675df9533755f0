//! `NULLS NOT DISTINCT`. SQLite's unique index ignores a key with a NULL, so it stores another value in its place.

use serde::{Deserialize, Serialize};
use tenure_protocol::SqlError;
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::quoting::quote_name;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::{IndexKey, KeyOperand, Parser};

/// A value whose storage class no other value of its key has. A stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NullSubstitute {
    /// Otherwise it is an empty blob.
    is_integer: bool,
    /// That of the key, which a call would lose.
    collation: Option<String>,
}

impl NullSubstitute {
    /// `collation` is the one that the key or its column declares.
    pub fn new(data_type: Type, collation: Option<&String>) -> Result<Self, SqlError> {
        if data_type == Type::Any {
            let feature = "NULLS NOT DISTINCT for a value without a type";
            return Err(create_unsupported_error(feature, "Give it a type."));
        }
        Ok(Self {
            is_integer: data_type == Type::Bytea,
            collation: collation
                .cloned()
                .or(data_type.get_collation().map(str::to_owned)),
        })
    }

    /// Returns the texts before and after the operand.
    pub fn get_syntax(&self) -> &'static [&'static str] {
        match self.is_integer {
            true => &["ifnull(", ", 0)"],
            false => &["ifnull(", ", x'')"],
        }
    }

    pub fn matches_value(&self, value: &Value<'_>) -> bool {
        matches!(
            (self.is_integer, value),
            (true, Value::Integer(_)) | (false, Value::Blob(_))
        )
    }

    pub(super) fn render_key(&self, key: &IndexKey) -> String {
        let operand = IndexKey {
            is_descending: false,
            ..key.clone()
        };
        let mut sql = self.get_syntax().join(&operand.to_string());
        sql.extend((self.collation.iter()).map(|it| format!(" COLLATE {}", quote_name(it))));
        sql + if key.is_descending { " DESC" } else { "" }
    }

    /// The inverse of [`Self::render_key`], whose result was parsed as `stored_key`.
    pub(super) fn restore_key(stored_key: &IndexKey) -> Result<IndexKey, SqlError> {
        let KeyOperand::Expression(call) = &stored_key.operand else {
            return Ok(stored_key.clone());
        };
        let mut parser = Parser::for_stored(&call.sql);
        parser.expect("ifnull (")?;
        Ok(IndexKey {
            is_descending: stored_key.is_descending,
            ..parser.take_index_key()?.0
        })
    }
}
