//! Comments with which the gateway changes how the engine translates a statement.
//!
//! As a part of the text, a directive also separates the statement's cached plans and travels with its
//! transaction's log. A client cannot send one, since [`crate::split_statements`] drops leading comments.

use tenure_protocol::{SqlError, SqlState};

use crate::cursor::Cursor;
use crate::ddl;
use crate::procedural::steps::check_data_syntax;
use crate::schema::Schema;
use crate::translate::{DATA_COMMANDS, translate};

/// The statement is translated to nothing, and fails only for a syntax error.
pub const SYNTAX_CHECK_DIRECTIVE: &str = "/*tenure:syntax_check*/";
/// The session's `search_path` is empty. Only cluster version 4 uses it, whose requests have no settings.
pub const EMPTY_PATH_DIRECTIVE: &str = "/*tenure:empty_path*/";

/// Returns whether `error` comes from a statement's grammar. Some errors of its meaning have the same SQLSTATE.
pub fn is_grammar_error(error: &SqlError) -> bool {
    error.state == SqlState::SYNTAX_ERROR && error.message.starts_with("syntax error")
}

/// Keeps only an error that [`is_grammar_error`].
pub(crate) fn check_grammar<T>(result: Result<T, SqlError>) -> Result<(), SqlError> {
    result.err().filter(is_grammar_error).map_or(Ok(()), Err)
}

/// `schema` need not have the objects that `sql` names.
pub(crate) fn check_syntax(sql: &str, schema: Schema<'_>) -> Result<(), SqlError> {
    let mut cursor = Cursor::new(sql);
    if cursor.accept_any(DATA_COMMANDS) {
        check_data_syntax(sql)
    } else if cursor.accept_any(&ddl::COMMANDS) {
        ddl::check_definition_syntax(sql, schema)
    } else {
        check_grammar(translate(sql, &[], schema))
    }
}
