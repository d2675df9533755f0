//! PostgreSQL's text search.
//!
//! - `tokens` splits a document, and `configuration` turns its tokens into lexemes.
//! - `vector` and `query` are the types `tsvector` and `tsquery`. Both are stored as text.
//! - `query_parser` builds queries, and `matching`, `ranking` and `headline` apply them.
//! - `functions` has the entry points from SQL.

mod binary;
mod configuration;
mod functions;
mod headline;
mod headline_options;
mod matching;
mod query;
mod query_parser;
mod ranking;
mod scanner;
mod tokens;
mod vector;

use tenure_protocol::{SqlError, SqlState};

pub(crate) use self::binary::{parse_binary, write_binary};
pub use self::configuration::Configuration;
pub(crate) use self::functions::{call_function, list_tokens, list_vector_rows, match_query};
pub(crate) use self::query::{convert_query, create_query_key, format_query};
pub use self::vector::build_vector;
pub(crate) use self::vector::{create_vector_key, visit_lexemes};
use crate::environment::Environment;
use crate::errors::abbreviate_text;
use crate::types::Type;

/// As in PostgreSQL.
const MAX_LEXEME_SIZE: usize = 2046;
/// The cost of one lexeme or operator, in the units of [`Environment::record_work`].
const ITEM_COST: usize = 128;

/// Returns the stored form of the `tsvector` or `tsquery` in `text`.
pub(crate) fn parse_text(
    data_type: Type,
    text: &str,
    environment: &dyn Environment,
) -> Result<String, SqlError> {
    match data_type {
        Type::TSVECTOR => vector::VectorBuilder::parse(text, environment)?.finish(environment),
        _ => Ok(query::format_stored(
            query_parser::parse_query(text, environment)?.as_ref(),
        )),
    }
}

fn create_syntax_error(data_type: Type, text: &str) -> SqlError {
    let message = format!("syntax error in {data_type}: \"{}\"", abbreviate_text(text));
    SqlError::new(SqlState::SYNTAX_ERROR, message)
}

fn check_lexeme_size(lexeme: &str) -> Result<(), SqlError> {
    match lexeme.len() {
        ..=MAX_LEXEME_SIZE => Ok(()),
        size => Err(SqlError::new(
            SqlState::PROGRAM_LIMIT_EXCEEDED,
            format!("word is too long ({size} bytes, max {MAX_LEXEME_SIZE} bytes)"),
        )),
    }
}

fn write_quoted(lexeme: &str, output: &mut String) {
    output.push('\'');
    for part in lexeme.split_inclusive(['\'', '\\']) {
        output.push_str(part);
        output.extend(
            part.chars()
                .next_back()
                .filter(|it| matches!(it, '\'' | '\\')),
        );
    }
    output.push('\'');
}
