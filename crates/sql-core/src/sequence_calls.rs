//! The SQLite functions behind `nextval`, `setval`, `currval` and `lastval`, which the engine implements.

use serde::{Deserialize, Serialize};
use tenure_protocol::{SqlError, SqlState};

use crate::errors::create_unsupported_error;
use crate::quoting::quote_string;

/// Takes a [`SequenceTarget`].
pub const NEXT_VALUE_FUNCTION: &str = "tenure_nextval";
/// The same in a default. SQLite reports such a call to its authorizer even if a statement only reads the column.
pub const DEFAULT_VALUE_FUNCTION: &str = "tenure_default_nextval";
/// Takes a [`SequenceTarget`], the value and `is_called`.
pub const SET_VALUE_FUNCTION: &str = "tenure_setval";
/// Takes a [`SequenceTarget`], or for `lastval` nothing.
pub const CURRENT_VALUE_FUNCTION: &str = "tenure_currval";
/// Takes the stored name of a table and returns NULL, in place of a key that SQLite generates after the row's other values.
pub const DEFER_ID_FUNCTION: &str = "tenure_defer_id";
/// Takes the number of rows that an `INSERT` has computed before its first write, and returns true.
pub const BUFFER_ROWS_FUNCTION: &str = "tenure_buffer_rows";

/// The SQLite text of a statement has it if it looks up a [`SequenceTarget`] in the catalog.
pub const TARGET_LOOKUP: &str = "tenure_catalog('sequence_target'";

/// Starts the name of a counter that belongs to no table. In a default's source, that name stands for the sequence's.
pub const COUNTER_NAME_PREFIX: &str = "sqlite_tenure_sequence_";
/// Precedes such a name in the marker that defines the counter.
pub const COUNTER_DEFINITION_PREFIX: &str = r#""counter":{"name":""#;

/// Starts the statement that derives a counter's next count from its current one.
pub const COUNTER_CONVERSION_PREFIX: &str = "UPDATE /*tenure counter conversion*/";

/// Returns the counters that the stored definition `sql` defines.
pub fn iter_counter_names(sql: &str) -> impl Iterator<Item = &str> {
    let names = sql
        .split(COUNTER_DEFINITION_PREFIX)
        .skip(1)
        .filter_map(|rest| rest.split('"').next());
    names.filter(|name| name.starts_with(COUNTER_NAME_PREFIX))
}

/// Returns the SQL for the stored form of `count` if its sequence's `is_called` is false. That has the same value but
/// is no integer, so only a change of the increment, which needs the difference, sees one.
pub fn render_uncalled_count(count: &str) -> String {
    format!("iif({count} < 1 << 53, CAST({count} AS REAL), CAST({count} AS TEXT))")
}

/// Defaults contain its JSON, which is therefore a stored format.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequenceTarget {
    pub name: String,
    pub is_temp: bool,
    /// The name of its counter, which for rowids is the stored name of their table.
    pub table: String,
    pub min_value: i64,
    pub max_value: i64,
    pub increment: i64,
    pub cycles: bool,
    /// A counter holds a *count*: the distance of the last value from this one. The count 0 is followed by 1.
    pub origin: i64,
    /// Present for a legacy key without a counter, which always continues above this id. No default has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub largest_id: Option<i64>,
}

impl SequenceTarget {
    /// Returns the difference between two consecutive counts.
    pub fn get_step(&self) -> i64 {
        self.increment.saturating_abs().max(1)
    }

    /// Returns the first and the last value of a cycle.
    pub fn get_limits(&self) -> (i64, i64) {
        match self.increment > 0 {
            true => (self.min_value, self.max_value),
            false => (self.max_value, self.min_value),
        }
    }

    pub fn get_max_count(&self) -> i64 {
        self.measure_distance(self.get_limits().1)
            .unwrap_or(i64::MAX)
    }

    fn measure_distance(&self, value: i64) -> Option<i64> {
        value
            .checked_sub(self.origin)?
            .checked_mul(self.increment.signum())
    }

    pub fn convert_to_value(&self, count: i64) -> i64 {
        self.origin
            .wrapping_add(count.wrapping_mul(self.increment.signum()))
    }

    /// Returns the count whose last value is `value` if `is_called`, and otherwise the one whose next value is.
    pub fn convert_to_count(&self, value: i64, is_called: bool) -> Result<i64, SqlError> {
        match self.measure_distance(value) {
            Some(count @ 1..) if is_called => Ok(count),
            Some(1) => Ok(0),
            Some(count) if count > self.get_step() => Ok(count - self.get_step()),
            _ => Err(self.create_restart_error(&format!("continuing at {value}"))),
        }
    }

    /// Returns the SQL for the value that `nextval` gives `call_count` calls after `start`.
    pub fn render_later_value(&self, start: i64, call_count: &str) -> String {
        let ((first_value, last_value), increment) = (self.get_limits(), self.increment);
        let count_values = |first: i64| {
            (first.abs_diff(last_value) / increment.unsigned_abs()).min(i64::MAX as u64 - 1) + 1
        };
        let initial_count = count_values(start);
        let later_value = match self.cycles {
            true => format!(
                "{first_value} + ({call_count} - {initial_count}) % {} * ({increment})",
                count_values(first_value)
            ),
            false => {
                let error = self.create_limit_error();
                format!(
                    "pg_raise('{}', {})",
                    error.state,
                    quote_string(&error.message)
                )
            }
        };
        format!(
            "(CASE WHEN {call_count} < {initial_count} THEN {start} + {call_count} * ({increment}) ELSE {later_value} END)"
        )
    }

    pub fn create_limit_error(&self) -> SqlError {
        let limit = if self.increment > 0 {
            "maximum"
        } else {
            "minimum"
        };
        let message = format!(
            "nextval: reached {limit} value of sequence \"{}\" ({})",
            self.name,
            self.get_limits().1
        );
        SqlError::new(SqlState::SEQUENCE_GENERATOR_LIMIT_EXCEEDED, message)
    }

    pub fn create_restart_error(&self, action: &str) -> SqlError {
        create_unsupported_error(
            &format!("{action} in sequence \"{}\"", self.name),
            "Use ALTER SEQUENCE with RESTART.",
        )
    }

    pub fn render_next_value(&self) -> String {
        format!(
            "{DEFAULT_VALUE_FUNCTION}({})",
            quote_string(&self.encode_argument())
        )
    }

    pub fn encode_argument(&self) -> String {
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
