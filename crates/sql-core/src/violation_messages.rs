//! The names in the message of a constraint violation.

use tenure_protocol::{SqlError, SqlState};

use crate::lexer::Kind;
use crate::quoting::{quote_string, unquote_text};
use crate::search_path::PUBLIC_SCHEMA;
use crate::stored_name::{Namespace, split_stored_name};
use crate::token_stream::TokenCursor;

/// Follows the name of a table in that of the copy into which `ALTER TABLE` writes its rows.
pub const REBUILT_TABLE_SUFFIX: &str = " (altered)";
const EXISTING_ROW_PREFIX: &str = "a row violates the new constraint ";

/// Returns the message for a row of the table `table_name` that violates the new constraint, or the `NOT NULL` of the column, `name`.
pub fn format_existing_violation(namespace: Namespace, table_name: &str, name: &str) -> String {
    let names = [namespace.get_sqlite_name(), table_name, name].map(quote_string);
    [EXISTING_ROW_PREFIX, &names.join(" ")].concat()
}

/// Returns `None` unless `message` is a result of [`format_existing_violation`].
pub(crate) fn describe_existing_violation(state: SqlState, message: &str) -> Option<SqlError> {
    let text = message.strip_prefix(EXISTING_ROW_PREFIX)?;
    let (namespace, table_name, name) = take_names(&mut TokenCursor::for_stored(text))?;
    let (table, mut error) = create_error(state, namespace, &table_name);
    if state == SqlState::NOT_NULL_VIOLATION {
        error.message = format!("column \"{name}\" of relation \"{table}\" contains null values");
        error.diagnostics.column = Some(name);
        return Some(error);
    }
    error.message =
        format!("constraint \"{name}\" of relation \"{table}\" is violated by some row");
    Some(error.with_constraint(&name))
}

/// Returns the table's own name, and an error with its fields and without a message.
pub fn create_error(state: SqlState, namespace: Namespace, stored_name: &str) -> (&str, SqlError) {
    let (schema, table) = split_stored_name(stored_name);
    let table = table.strip_suffix(REBUILT_TABLE_SUFFIX).unwrap_or(table);
    let default_schema = if namespace == Namespace::Temp {
        "pg_temp"
    } else {
        PUBLIC_SCHEMA
    };
    (
        table,
        SqlError::new(state, "").with_table(schema.unwrap_or(default_schema), table),
    )
}

pub fn take_text(cursor: &mut TokenCursor<'_>) -> Option<String> {
    let token = cursor
        .take_if(|token| matches!(token.kind, Kind::String | Kind::QuotedName))
        .ok()?;
    Some(unquote_text(token.text).into_owned())
}

/// Consumes the names of a database, a table, and a check or an index.
pub fn take_names(cursor: &mut TokenCursor<'_>) -> Option<(Namespace, String, String)> {
    Some((
        Namespace::from_name(&take_text(cursor)?)?,
        take_text(cursor)?,
        take_text(cursor)?,
    ))
}
