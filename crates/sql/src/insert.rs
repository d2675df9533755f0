//! Gives `last_insert_rowid()` one value for all rows of an `INSERT`.
//!
//! It would otherwise depend on whether SQLite computes all rows first, as it does with `RETURNING` or a trigger.

use std::ops::Range;

use tenure_sql_core::quoting::unquote_text;
use tenure_sql_core::token_stream::TokenCursor;

/// The SQL function that returns what `last_insert_rowid()` did before the statement.
pub const INITIAL_ROWID_FUNCTION: &str = "tenure_initial_rowid";
/// Takes the rowid of the row that an upsert is about to update, and returns true.
pub const MARK_UPDATE_FUNCTION: &str = "tenure_mark_update";
/// Returns whether its argument is the last rowid that the statement has passed to [`MARK_UPDATE_FUNCTION`].
pub const IS_UPDATED_FUNCTION: &str = "tenure_is_updated";

/// Returns the SQLite statement `sql` with [`INITIAL_ROWID_FUNCTION`] for each `last_insert_rowid()` in an
/// insert's source of several rows, or `None` if it has none.
pub fn format_with_initial_rowid(sql: &str) -> Option<String> {
    let query = find_source_query(sql)?;
    let (mut cursor, mut result, mut copied_end) =
        (TokenCursor::new(&sql[query.clone()]), String::new(), 0);
    while let Some(token) = cursor.advance() {
        if token.is_name()
            && unquote_text(token.text).eq_ignore_ascii_case("last_insert_rowid")
            && cursor.is_at_phrase("( )")
        {
            result.extend([
                &sql[copied_end..query.start + token.start],
                INITIAL_ROWID_FUNCTION,
            ]);
            copied_end = query.start + token.get_end_offset();
        }
    }
    (copied_end > 0).then(|| result + &sql[copied_end..])
}

/// Returns `None` unless `sql` is an `INSERT` or `REPLACE` whose source can have several rows.
fn find_source_query(sql: &str) -> Option<Range<usize>> {
    let is_at_end = |cursor: &TokenCursor<'_>| {
        cursor.peek().is_none() || cursor.is_at("RETURNING") || cursor.is_at_phrase("ON CONFLICT")
    };
    let mut cursor = TokenCursor::new(sql);
    cursor.take_until(&["INTO"]).ok()?;
    cursor.accept("INTO").then(|| cursor.advance())?;
    for prefix in [".", "AS"] {
        if cursor.accept(prefix) {
            cursor.advance();
        }
    }
    cursor.take_optional_list(TokenCursor::take_name).ok()?;
    let (start, mut row_cursor) = (cursor.get_consumed_end(), cursor.clone());
    if row_cursor.accept("VALUES")
        && row_cursor
            .take_optional_list(|cursor| cursor.take_until(&[",", ")"]))
            .is_ok()
        && is_at_end(&row_cursor)
    {
        return None;
    }
    while !is_at_end(&cursor) {
        cursor.accept("ON");
        cursor.take_until(&["ON", "RETURNING"]).ok()?;
    }
    Some(start..cursor.get_consumed_end())
}
