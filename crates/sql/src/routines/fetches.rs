//! How the calls of a cursor's query relate to its fetches. PostgreSQL makes a call when a fetch needs its result.

use std::sync::Arc;

use tenure_protocol::SqlError;
use tenure_sql_core::environment::Environment;
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::types::{Type, UserType};
use tenure_sql_core::value::{Row, Value};

use super::RowSet;
use crate::schema::Schema;

/// Two statements that together give the result of a query with side effects.
#[derive(Clone, Debug, PartialEq)]
pub struct FetchedCalls {
    /// Reads the tables, and has no side effect but locks.
    pub input_sql: String,
    pub input_types: Vec<Type>,
    /// Has at most one row of the result for each row of the step [`Self::INPUT_STEP`].
    pub output_sql: String,
    /// The composite types whose fields `output_sql` can address by their positions.
    pub(crate) row_types: Vec<Arc<UserType>>,
    /// The query has no `FROM`, so any fetch needs all of its calls.
    pub is_single_row: bool,
    /// The input has exactly the rows of the result.
    pub is_projection: bool,
    /// The last column of the input is the number of rows of the output that precede the result.
    pub has_offset: bool,
    /// A condition with a side effect precedes `ORDER BY`, so a plan that sorts must make all calls first.
    pub requires_scan_order: bool,
}

/// How far the fetches of a cursor have come in the input of its [`FetchedCalls`].
#[derive(Clone, Copy, Default)]
pub struct InputPosition {
    pub next_index: usize,
    /// The rows of the output that have yet to be discarded.
    skip_count: u64,
}

impl FetchedCalls {
    pub const INPUT_STEP: usize = 0;
    /// An input can be much larger than the result. Above this many bytes, the query runs undivided.
    pub const MAX_INPUT_SIZE: usize = 16 << 20;

    /// Fails unless [`Self::output_sql`] keeps its meaning in `schema`, which is newer than its translation.
    pub fn check_schema(&self, schema: Schema<'_>) -> Result<(), SqlError> {
        for old_type in &self.row_types {
            let new_type = schema.get_user_type(old_type.oid)?;
            if !new_type.get_fields().starts_with(old_type.get_fields()) {
                let feature = format!(
                    "fetching from a cursor with a volatile call after a change of the row type \"{}\"",
                    new_type.name
                );
                return Err(create_unsupported_error(
                    &feature,
                    "Fetch its rows before the change.",
                ));
            }
        }
        Ok(())
    }

    pub fn get_initial_position(&self, input: &[Row]) -> InputPosition {
        let skip_count = match input.first().and_then(|row| row.last()) {
            Some(Value::Integer(offset)) if self.has_offset => (*offset).max(0) as u64,
            _ => 0,
        };
        InputPosition {
            next_index: 0,
            skip_count,
        }
    }
}

impl InputPosition {
    /// Returns the next rows of `input`, whose calls are all needed for `row_count` more rows of the result.
    /// [`Self::accept_output`] must follow.
    pub fn take_rows(
        &mut self,
        input: &[Row],
        row_count: u64,
        environment: &dyn Environment,
    ) -> Result<RowSet, SqlError> {
        let batch_size = match (row_count, self.skip_count) {
            (0, _) | (_, 0) => row_count,
            (_, skip_count) => skip_count,
        };
        let mut rows = RowSet::default();
        let remaining_rows = input[self.next_index..].iter();
        for row in remaining_rows.take(batch_size.try_into().unwrap_or(usize::MAX)) {
            rows.push_row(row.clone(), environment)?;
        }
        self.next_index += rows.len();
        Ok(rows)
    }

    /// Returns whether the `row_count` rows that the output has produced belong to the result.
    pub fn accept_output(&mut self, row_count: u64) -> bool {
        let is_accepted = self.skip_count == 0;
        self.skip_count = self.skip_count.saturating_sub(row_count);
        is_accepted
    }
}

/// When PostgreSQL makes the calls of a query, compared with one run of SQLite's statement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum CallTiming {
    /// All of them precede the first row.
    FirstRow,
    /// Each precedes the same row in both.
    #[default]
    SameRow,
    /// SQLite may complete a table of which PostgreSQL computes each row on demand.
    LaterRow,
}
