//! Comments with which the gateway changes how the engine translates a statement.
//!
//! As a part of the text, a directive also separates the statement's cached plans and travels with its
//! transaction's log. A client cannot send one, since [`crate::split_statements`] drops leading comments.

use tenure_protocol::{SqlError, SqlState};

/// The statement is translated to nothing, and fails only for a syntax error.
pub const SYNTAX_CHECK_DIRECTIVE: &str = "/*tenure:syntax_check*/";
/// The statement runs under another `search_path`, so the translation resolves its `regclass` literals.
pub const BOUND_NAMES_DIRECTIVE: &str = "/*tenure:bound_names*/";

/// Returns whether `error` comes from a statement's grammar. Some errors of its meaning have the same SQLSTATE.
pub fn is_grammar_error(error: &SqlError) -> bool {
    error.state == SqlState::SYNTAX_ERROR && error.message.starts_with("syntax error")
}

/// Keeps only an error that [`is_grammar_error`].
pub fn check_grammar<T>(result: Result<T, SqlError>) -> Result<(), SqlError> {
    result.err().filter(is_grammar_error).map_or(Ok(()), Err)
}

/// The only text in which a gateway asks a writer for the identifier of a transaction's snapshot.
pub const EXPORT_SNAPSHOT_QUERY: &str = "SELECT pg_export_snapshot()";

/// Precedes the unquoted identifier of the snapshot that a transaction imports.
pub const IMPORT_SNAPSHOT_PREFIX: &str = "SET TRANSACTION SNAPSHOT ";
