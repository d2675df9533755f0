//! Parses SQL text into `sqlparser`'s syntax tree.
//!
//! The tokens come from [`tenure_sql_core::lexer`], so the parser and the gateway's splitter agree on where
//! each string and comment ends. The `column` of a span is a byte offset plus one.

mod depth;
mod dialect;
mod gaps;
mod partial_targets;
mod tokens;
mod type_names;
mod upsert;

use sqlparser::ast;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan};
use tenure_protocol::SqlError;
use tenure_sql_core::errors::{create_syntax_error, create_unsupported_error};
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::lexer::Lexer;

pub(crate) use self::depth::create_depth_error;
use self::depth::{MAX_NESTING_DEPTH, create_nesting_error};
use self::dialect::UnionDialect;
pub(crate) use self::gaps::{
    ALL_FIELDS_MARKER, CATALOG_OPERAND_MARKER, IMPLICIT_COLUMNS_MARKER, KEY_STRENGTH_MARKER,
    split_window_name,
};
pub(crate) use self::partial_targets::PART_VALUE_MARKER;
pub(crate) use self::tokens::VARIADIC_MARKER;
use self::tokens::tokenize;
pub(crate) use self::type_names::{get_cast_name, parse_custom_type, resolve_builtin_type};
pub(crate) use self::upsert::{ConflictTarget, Upsert};

/// The parser recurses up to three times for one pair of parentheses, and once for each operator
/// whose right operand is open.
const MAX_RECURSION_DEPTH: usize = 5 * MAX_NESTING_DEPTH;

/// A query, `INSERT`, `UPDATE` or `DELETE`.
pub(crate) struct DataStatement {
    pub statement: ast::Statement,
    /// The `ON CONFLICT` clauses of an `INSERT`.
    pub upserts: Vec<Upsert>,
    /// The `RETURNING` clause after `upserts`.
    pub returning: Option<Vec<ast::SelectItem>>,
}

pub(crate) fn parse_data_statement(sql: &str) -> Result<DataStatement, SqlError> {
    let mut tokens = tokenize(sql)?;
    partial_targets::split_partial_assignments(&mut tokens);
    upsert::detach_upserts(&mut tokens);
    let parse = |parser: &mut Parser<'_>| {
        let statement = match parser.peek_keyword(Keyword::TABLE) {
            true => ast::Statement::Query(parser.parse_query()?),
            false => parser.parse_statement()?,
        };
        let upserts = upsert::parse_upserts(parser)?;
        let returning = (!upserts.is_empty() && parser.parse_keyword(Keyword::RETURNING))
            .then(|| parser.parse_comma_separated(Parser::parse_select_item))
            .transpose()?;
        Ok(DataStatement {
            statement,
            upserts,
            returning,
        })
    };
    run_parser(sql, tokens, parse)
}

pub(crate) fn parse_expression(sql: &str) -> Result<ast::Expr, SqlError> {
    run_parser(sql, tokenize(sql)?, |parser| parser.parse_expr())
}

pub(crate) fn parse_type(sql: &str) -> Result<ast::DataType, SqlError> {
    run_parser(sql, tokenize(sql)?, |parser| parser.parse_data_type())
}

pub(crate) fn parse_query(sql: &str) -> Result<Box<ast::Query>, SqlError> {
    run_parser(sql, tokenize(sql)?, |parser| parser.parse_query())
}

/// Calls `parse`, which must consume all the `tokens` of `sql`.
fn run_parser<T>(
    sql: &str,
    tokens: Vec<TokenWithSpan>,
    parse: impl FnOnce(&mut Parser<'_>) -> Result<T, ParserError>,
) -> Result<T, SqlError> {
    let dialect = UnionDialect::new(tokens.len());
    let mut parser = Parser::new(&dialect)
        .with_recursion_limit(MAX_RECURSION_DEPTH)
        .with_tokens_with_locations(tokens);
    parse(&mut parser)
        .and_then(|tree| parser.expect_token(&Token::EOF).map(|_| tree))
        .map_err(|error| convert_error(sql, &error))
}

/// `sqlparser` reports a position only at the end of its message.
fn find_error_offset(error: &ParserError) -> Option<usize> {
    let ParserError::ParserError(message) = error else {
        return None;
    };
    let (_, column) = message.rsplit_once(" at Line: 1, Column: ")?;
    column.parse::<usize>().ok()?.checked_sub(1)
}

fn convert_error(sql: &str, error: &ParserError) -> SqlError {
    if *error == ParserError::RecursionLimitExceeded {
        return create_nesting_error();
    }
    let tokens = Vec::from_iter(Lexer::new(sql));
    if tokens.array_windows().any(|[first, second, third]| {
        first.matches_text("WHERE") && second.matches_text("CURRENT") && third.matches_text("OF")
    }) {
        return create_unsupported_error("WHERE CURRENT OF", "Select the row by its key.");
    }
    let rest = find_error_offset(error).and_then(|offset| sql.get(offset..));
    let token = rest.and_then(|rest| Lexer::new(rest).next());
    create_syntax_error(token.map(|token| token.text))
}

/// Returns about how many bytes the tokens and both trees of `sql` take at most.
pub fn estimate_tree_size(sql: &str) -> usize {
    let mut follows_parenthesis = false;
    let measure_token = |token: tenure_sql_core::lexer::Token<'_>| {
        let is_parenthesis = token.text == "(";
        let is_nested =
            std::mem::replace(&mut follows_parenthesis, is_parenthesis) && is_parenthesis;
        match token.is_name() {
            _ if is_nested => 5000,
            true if token.is_any(&["SELECT", "VALUES", "TABLE"]) => 16_000,
            true => 2000,
            false => 500,
        }
    };
    Lexer::new(sql).map(measure_token).sum()
}

/// Returns the name that `identifier` denotes: in lower case unless it is quoted.
pub(crate) fn fold_identifier(identifier: &ast::Ident) -> Identifier {
    let name = &identifier.value;
    Identifier {
        text: match identifier.quote_style {
            Some(_) => name.to_owned(),
            None => name.to_ascii_lowercase(),
        },
        ignores_case: matches!(identifier.quote_style, Some('`' | '[')),
    }
}

pub(crate) fn strip_parentheses(mut source: &ast::Expr) -> &ast::Expr {
    while let ast::Expr::Nested(inner) = source {
        source = inner;
    }
    source
}
