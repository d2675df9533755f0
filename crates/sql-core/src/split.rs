//! Splits the text of a simple Query into statements.

use crate::lexer::{Lexer, MAX_TOKEN_COUNT};
use crate::token_stream::TokenCursor;

/// Returns the statements of `sql` as subslices, without their semicolons or the comments before
/// them. Empty statements are skipped. One with too many tokens, which cannot run, includes all that follows.
pub fn split_statements(sql: &str) -> impl Iterator<Item = &str> + Clone {
    let mut lexer = Lexer::new(sql);
    std::iter::from_fn(move || {
        let first = lexer.find(|token| !token.matches_text(";"))?;
        // Most queries are one statement, which needs no tokens to delimit it.
        let rest = sql[first.start..].trim_ascii_end();
        if rest.find(';').is_none_or(|index| index == rest.len() - 1) {
            lexer = Lexer::new("");
            return Some(rest.strip_suffix(';').unwrap_or(rest));
        }
        // Every statement of a trigger's or function's body ends with a semicolon, so the body ends at `; END`,
        // which no CASE expression contains.
        let is_creation = first.is_any(&["CREATE", "EXPLAIN"]);
        let is_trigger = is_creation && is_create_trigger(&sql[first.start..]);
        let mut is_in_body = false;
        let mut last = first;
        for (previous_count, token) in (1..).zip(lexer.by_ref()) {
            if token.matches_text(";") && !is_in_body {
                break;
            }
            if previous_count == MAX_TOKEN_COUNT {
                lexer = Lexer::new("");
                return Some(rest);
            }
            if is_creation {
                let is_body_end = last.matches_text(";") && token.matches_text("END");
                let is_body_start = is_trigger && token.matches_text("BEGIN")
                    || last.matches_text("BEGIN") && token.matches_text("ATOMIC");
                is_in_body = (is_in_body || is_body_start) && !is_body_end;
            }
            last = token;
        }
        Some(&sql[first.start..last.get_end_offset()])
    })
}

fn is_create_trigger(sql: &str) -> bool {
    let mut cursor = TokenCursor::new(sql);
    cursor.accept_any(&["EXPLAIN QUERY PLAN", "EXPLAIN"]);
    cursor.accept_any(&[
        "CREATE TRIGGER",
        "CREATE TEMP TRIGGER",
        "CREATE TEMPORARY TRIGGER",
    ])
}
