//! The SQLite functions behind `nextval`, `setval`, `currval` and `lastval`, which the engine implements.

use serde::{Deserialize, Serialize};
use tenure_protocol::{SqlError, SqlState};

/// Takes a [`SequenceTarget`].
pub const NEXT_VALUE_FUNCTION: &str = "tenure_nextval";
/// Takes a [`SequenceTarget`], the value and `is_called`.
pub const SET_VALUE_FUNCTION: &str = "tenure_setval";
/// Takes a [`SequenceTarget`], or for `lastval` nothing.
pub const CURRENT_VALUE_FUNCTION: &str = "tenure_currval";

#[derive(Debug, Serialize, Deserialize)]
pub struct SequenceTarget {
    pub name: String,
    pub is_temp: bool,
    /// The stored name of the table whose ids it generates.
    pub table: String,
    pub max_value: i64,
}

impl SequenceTarget {
    pub(crate) fn encode_argument(&self) -> String {
        serde_json::json!(self).to_string()
    }

    pub fn decode_argument(argument: &[u8]) -> Result<Self, SqlError> {
        serde_json::from_slice(argument).map_err(|error| {
            SqlError::new(
                SqlState::INVALID_PARAMETER_VALUE,
                format!("invalid sequence: {error}"),
            )
        })
    }
}
