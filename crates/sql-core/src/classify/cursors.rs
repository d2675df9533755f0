//! Parses `DECLARE`, `FETCH` and `MOVE`, for cursors that only move forward.

use std::num::NonZeroU32;

use tenure_protocol::SqlError;

use super::{CommandTag, Fetch, Statement, engine};
use crate::errors::{create_syntax_error, create_unsupported_error};
use crate::lexer::Kind;
use crate::token_stream::TokenCursor;
use crate::with_statement::WithStatement;

pub(super) fn parse_declare<'a>(cursor: &mut TokenCursor<'a>) -> Result<Statement<'a>, SqlError> {
    let name = cursor.take_name()?;
    while cursor.accept_any(&["ASENSITIVE", "INSENSITIVE", "NO SCROLL"]) {}
    if cursor.is_at("BINARY") {
        let hint = "Request binary results for FETCH instead.";
        return Err(create_unsupported_error("a BINARY cursor", hint));
    } else if cursor.is_at("SCROLL") {
        return Err(create_scroll_error());
    }
    cursor.expect("CURSOR")?;
    let is_held = !cursor.accept("WITHOUT HOLD") && cursor.accept("WITH HOLD");
    cursor.expect("FOR")?;
    let mut query = cursor.clone();
    let command = query.take_if(|_| true)?;
    let statement = engine::classify_command(command, &mut query)?;
    if statement.is_none_or(|statement| statement.tag != CommandTag::SELECT) {
        return Err(create_syntax_error(Some(command.text)));
    } else if statement.is_some_and(|statement| statement.can_write) {
        return Err(create_unsupported_error(
            "a cursor on a query with side effects",
            "Run the query without a cursor.",
        ));
    }
    let sql = cursor.take_until(&[])?;
    if WithStatement::parse_with_write(sql).is_some() {
        return Err(create_unsupported_error(
            "a write inside WITH in DECLARE CURSOR",
            "Run the write in an earlier statement.",
        ));
    }
    Ok(Statement::Declare { name, is_held, sql })
}

pub(super) fn parse_fetch<'a>(
    tag: CommandTag,
    cursor: &mut TokenCursor<'a>,
) -> Result<Statement<'a>, SqlError> {
    cursor.accept_any(&["FORWARD", "NEXT"]);
    let row_count = if cursor.accept("ALL") {
        None
    } else if cursor.accept_any(&[
        "PRIOR", "FIRST", "LAST", "ABSOLUTE", "RELATIVE", "BACKWARD", "-", "0",
    ]) {
        return Err(create_scroll_error());
    } else if let Ok(number) = cursor.take_if(|token| token.kind == Kind::Number) {
        let row_count = number.text.parse();
        Some(row_count.map_err(|_| create_syntax_error(Some(number.text)))?)
    } else {
        Some(NonZeroU32::MIN)
    };
    cursor.accept_any(&["FROM", "IN"]);
    let name = cursor.take_name()?;
    Ok(Statement::Fetch(Fetch {
        tag,
        name,
        row_count,
    }))
}

fn create_scroll_error() -> SqlError {
    let hint = "Use FORWARD with a positive count, or declare the cursor again.";
    create_unsupported_error("scrolling a cursor", hint)
}
