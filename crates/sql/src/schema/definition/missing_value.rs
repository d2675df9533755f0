//! The value of a column in the rows that were stored before it was added, where that is not its default.
//!
//! It is stored as a second `DEFAULT` clause, which the SQLite patch `030-missing-values` tells from the first.

use std::fmt;

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::quoting::quote_string;

use super::{ColumnDefinition, TableDefinition};

/// The constraint name of that clause.
pub(super) const MISSING_VALUE_NAME: &str = "tenure_missing";
/// Encloses a [`MissingValue::Unevaluated`] in a rendered definition.
const DELIMITER: char = '\0';

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MissingValue {
    Literal(String),
    /// An expression that has one value throughout the statement. Storing the definition evaluates it.
    Unevaluated(String),
}

impl fmt::Display for MissingValue {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "CONSTRAINT {MISSING_VALUE_NAME} DEFAULT ")?;
        match self {
            Self::Literal(sql) => formatter.write_str(sql),
            Self::Unevaluated(sql) => write!(formatter, "{DELIMITER}{sql}{DELIMITER}"),
        }
    }
}

impl ColumnDefinition {
    /// Returns what SQLite reads for a row that lacks the column.
    pub fn get_missing_sql(&self) -> &str {
        match (&self.missing_value, &self.default) {
            (Some(MissingValue::Literal(sql) | MissingValue::Unevaluated(sql)), _) => sql,
            (None, Some(default)) => &default.sql,
            (None, None) => "NULL",
        }
    }
}

impl TableDefinition {
    /// Returns the SQLite expression whose value is the table's text in `sqlite_schema`.
    pub fn render_text_expression(&self) -> Result<String, SqlError> {
        let is_unevaluated =
            |it: &&ColumnDefinition| matches!(it.missing_value, Some(MissingValue::Unevaluated(_)));
        let text = self.render_statement("");
        let parts = Vec::from_iter(text.split(DELIMITER));
        if parts.len() != 1 + 2 * self.columns.iter().filter(is_unevaluated).count() {
            let message = format!(
                "the definition of table \"{}\" contains a null character",
                self.name
            );
            return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
        }
        let render_part = |(index, part): (usize, &str)| match index % 2 {
            0 => quote_string(part),
            // `quote` omits the sign of a zero.
            _ => format!(
                "(SELECT iif(quote(value) = '0.0' AND atan2(value, -1) < 0, '(-0.0)', quote(value)) FROM (SELECT {part} AS value))"
            ),
        };
        // The groups bound the depth of the expression.
        let operands = Vec::from_iter(parts.into_iter().enumerate().map(render_part));
        Ok(Vec::from_iter(
            operands
                .chunks(100)
                .map(|it| format!("({})", it.join(" || "))),
        )
        .join(" || "))
    }
}
