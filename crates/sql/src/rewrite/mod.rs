//! Replaces PostgreSQL's syntax with SQLite's.
//!
//! A [`Rewriter`] copies tokens, with the whitespace and comments between them, from the source to
//! its output, so whatever needs no change reaches SQLite and its stored schema as it was written.
//! It knows only enough grammar to find where an operand starts. What it cannot express in SQLite it
//! refuses, with the alternative as a hint; everything else is for SQLite to check.

mod calls;
mod casts;
mod columns;
mod definitions;
mod derived_table;
mod expressions;
mod foreign_keys;
pub(crate) mod old_schema;
mod statements;
mod tables;

pub(crate) use derived_table::declare_derived_table;
pub(crate) use expressions::ARRAY_ELEMENTS_ALIAS;

use tenure_protocol::{SqlError, SqlState};

use crate::catalog::{self, CatalogUsage};
use crate::cursor::Cursor;
use crate::parameters::ParameterNumbering;
use crate::rewrite::old_schema::Schema;
use crate::split::split_statements;
use crate::translate::ParameterSource;

/// The deepest nesting of parentheses, CASE expressions and casts. It bounds the stack.
const MAX_NESTING_DEPTH: usize = 100;

type RewriteResult<T = ()> = Result<T, SqlError>;

#[derive(Default)]
pub(crate) struct Rewritten {
    pub statements: Vec<String>,
    pub parameter_count: usize,
    pub needs_write_lock: bool,
    pub parameter_source: ParameterSource,
}

pub(crate) fn rewrite_sql(mut sql: &str, schema: &dyn Schema) -> RewriteResult<Rewritten> {
    if sql.contains(';') {
        let mut statements = split_statements(sql);
        sql = statements.next().unwrap_or_default();
        if statements.next().is_some() {
            let message = "cannot insert multiple commands into a prepared statement";
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
        }
    }
    let adapted = catalog::adapt_client_query(sql);
    Rewriter::new(&adapted, schema).rewrite_statement()
}

struct Rewriter<'a> {
    sql: &'a str,
    cursor: Cursor<'a>,
    schema: &'a dyn Schema,
    output: String,
    /// The source offset up to which whitespace and comments have been copied.
    copied_end: usize,
    depth: usize,
    numbering: ParameterNumbering,
    needs_write_lock: bool,
    catalog_usage: CatalogUsage,
}

impl<'a> Rewriter<'a> {
    fn new(sql: &'a str, schema: &'a dyn Schema) -> Self {
        let cursor = Cursor::for_single_statement(sql);
        Self {
            sql,
            copied_end: cursor.peek().map_or(0, |token| token.start),
            cursor,
            schema,
            output: String::with_capacity(sql.len()),
            depth: 0,
            numbering: ParameterNumbering::default(),
            needs_write_lock: false,
            catalog_usage: CatalogUsage::default(),
        }
    }

    /// Copies the whitespace and comments before the next token, unless that is done already.
    fn copy_gap(&mut self) {
        if let Some(token) = self.cursor.peek() {
            let start = self.copied_end.max(self.cursor.get_consumed_end());
            self.output.push_str(&self.sql[start..token.start]);
            self.copied_end = token.start;
        }
    }

    fn copy_token(&mut self) {
        self.copy_gap();
        if let Some(token) = self.cursor.advance() {
            self.output.push_str(token.text);
        }
    }

    /// Copies the tokens of `phrase` if they come next.
    fn copy_phrase(&mut self, phrase: &str) -> bool {
        let is_match = self.cursor.is_at_phrase(phrase);
        if is_match {
            phrase.split(' ').for_each(|_| self.copy_token());
        }
        is_match
    }

    fn copy_expected(&mut self, text: &str) -> RewriteResult {
        if !self.cursor.is_at(text) {
            return Err(self.cursor.create_error());
        }
        self.copy_token();
        Ok(())
    }

    /// Replaces the tokens of `phrase` if they come next.
    fn replace_phrase(&mut self, phrase: &str, replacement: &str) -> bool {
        self.copy_gap();
        let is_match = self.cursor.accept(phrase);
        if is_match {
            self.output.push_str(replacement);
        }
        is_match
    }

    /// Surrounds the output from `start` onward.
    fn wrap_output(&mut self, start: usize, prefix: &str, suffix: &str) {
        self.output.insert_str(start, prefix);
        self.output.push_str(suffix);
    }

    fn increase_depth(&mut self) -> RewriteResult {
        self.depth += 1;
        if self.depth > MAX_NESTING_DEPTH {
            let message = format!("the statement nests more than {MAX_NESTING_DEPTH} levels deep");
            return Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message));
        }
        Ok(())
    }
}
