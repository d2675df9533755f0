//! Comments with which the gateway changes how the engine translates a statement.
//!
//! As a part of the text, a directive also separates the statement's cached plans and travels with its
//! transaction's log. A client cannot send one, since [`crate::split_statements`] drops leading comments.

use tenure_protocol::{SqlError, SqlState};

use crate::cursor::Cursor;
use crate::errors::create_unsupported_error;
use crate::parse::parse_data_statement;
use crate::resolve::create_relation_error;
use crate::schema::{Namespace, Schema};
use crate::translate::{DATA_COMMANDS, translate};

/// The statement is translated to nothing, and fails only for a syntax error.
pub const SYNTAX_CHECK_DIRECTIVE: &str = "/*tenure:syntax_check*/";
/// The session's `search_path` is empty.
pub const EMPTY_PATH_DIRECTIVE: &str = "/*tenure:empty_path*/";

/// Returns whether `error` comes from a statement's grammar. Some errors of its meaning have the same SQLSTATE.
pub fn is_grammar_error(error: &SqlError) -> bool {
    error.state == SqlState::SYNTAX_ERROR && error.message.starts_with("syntax error")
}

/// A definition is checked only up to its first name that `schema` lacks.
pub(crate) fn check_syntax(sql: &str, schema: Schema<'_>) -> Result<(), SqlError> {
    let error = match Cursor::new(sql).accept_any(DATA_COMMANDS) {
        true => parse_data_statement(sql).err(),
        false => translate(sql, &[], schema).err(),
    };
    error.filter(is_grammar_error).map_or(Ok(()), Err)
}

/// Under an empty `search_path`, refuses a definition whose target would be in `public` without saying so.
pub(crate) fn check_definition_targets(sql: &str, schema: Schema<'_>) -> Result<(), SqlError> {
    let mut cursor = Cursor::new(sql);
    let command = cursor.take_name()?;
    let mut is_new = command == "create";
    while cursor.accept_any(&["OR REPLACE", "UNLOGGED", "UNIQUE", "VIRTUAL"]) {}
    if cursor.accept_any(&["SCHEMA", "TEMP", "TEMPORARY"]) {
        return Ok(());
    } else if cursor.accept("TRIGGER") || is_new && cursor.accept("INDEX") {
        is_new = false;
        while !cursor.accept("ON") {
            // SQLite's `DROP TRIGGER` names no table.
            if cursor.advance().is_none() {
                return Ok(());
            }
        }
    } else {
        cursor.accept_any(&["TABLE", "VIEW", "INDEX", "SEQUENCE"]);
    }
    let is_optional = cursor.accept("IF EXISTS");
    loop {
        cursor.accept_any(&["IF NOT EXISTS", "ONLY"]);
        let name = cursor.take_identifier()?;
        if cursor.accept(".") {
            cursor.advance();
        } else if is_new {
            let message = "no schema has been selected to create in";
            return Err(SqlError::new(SqlState::INVALID_SCHEMA_NAME, message));
        } else if schema
            .find_relation(Some(Namespace::Temp), &name)?
            .is_none()
        {
            return Err(match is_optional {
                true => create_unsupported_error(
                    "IF EXISTS without a schema under an empty search_path",
                    "Qualify the name.",
                ),
                false => create_relation_error(&[name]),
            });
        }
        if !cursor.accept(",") {
            return Ok(());
        }
    }
}
