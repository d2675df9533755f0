//! Tells from a statement's text how it changes its session's state.

use tenure_protocol::statement::PragmaSet;

use crate::lexer::Lexer;
use crate::quoting::unquote_text;
use crate::routines::may_call_stored_routine;
use crate::stored_name::Namespace;
use crate::token_stream::TokenCursor;

/// The settings that travel with a session, and their defaults. The index is the bit in a
/// `PragmaSet`, which crosses the network, so add new ones at the end.
pub const SESSION_PRAGMAS: [(&str, bool); 8] = [
    ("foreign_keys", true),
    ("recursive_triggers", false),
    ("query_only", false),
    ("case_sensitive_like", false),
    ("legacy_alter_table", false),
    ("automatic_index", true),
    ("reverse_unordered_selects", false),
    ("import_mode", false),
];

/// While a database has this table, only the sessions with `PRAGMA import_mode` can change it. The name is a stored format.
pub const IMPORT_TABLE_NAME: &str = "tenure import";

/// Returns whether `sql` may create its session's first temp object.
pub fn may_create_temp_object(sql: &str) -> bool {
    let has_temp_qualifier = || {
        (Lexer::new(sql).zip(Lexer::new(sql).skip(1))).any(|(name, next)| {
            next.matches_text(".")
                && Namespace::from_name(&unquote_text(name.text).to_ascii_lowercase())
                    == Some(Namespace::Temp)
        })
    };
    let mut cursor = TokenCursor::new(sql);
    if !cursor.accept("CREATE") {
        return cursor.accept_any(&["DO", "CALL"])
            || cursor.accept("SELECT") && may_call_stored_routine(sql.as_bytes());
    }
    cursor.accept("OR REPLACE");
    cursor.accept("UNLOGGED");
    cursor.accept_any(&["TEMP", "TEMPORARY"]) || has_temp_qualifier()
}

pub fn find_session_pragma(name: &str) -> Option<usize> {
    (SESSION_PRAGMAS.iter()).position(|(other, _)| other.eq_ignore_ascii_case(name))
}

pub fn parse_pragma_value(argument: &str) -> Option<bool> {
    match &*argument.to_ascii_lowercase() {
        "1" | "on" | "true" | "yes" => Some(true),
        "0" | "off" | "false" | "no" => Some(false),
        _ => None,
    }
}

/// Returns `pragmas` with `value` for the setting at `index` of [`SESSION_PRAGMAS`].
pub fn set_session_pragma(pragmas: PragmaSet, index: usize, value: bool) -> PragmaSet {
    let is_changed = value != SESSION_PRAGMAS[index].1;
    PragmaSet(pragmas.0 & !(1 << index) | u32::from(is_changed) << index)
}

/// Returns `pragmas` after `sql`, which a writer has run without an error, or `None` if it sets none of them.
pub fn apply_pragma_statement(pragmas: PragmaSet, sql: &str) -> Option<PragmaSet> {
    let mut cursor = TokenCursor::new(sql);
    cursor.accept("PRAGMA").then_some(())?;
    let mut name = cursor.advance()?;
    if cursor.accept(".") {
        name = cursor.advance()?;
    }
    let index = find_session_pragma(&unquote_text(name.text))?;
    // All other tokens are operators or parentheses.
    let value = std::iter::from_fn(|| cursor.advance())
        .find_map(|token| parse_pragma_value(&unquote_text(token.text)))?;
    Some(set_session_pragma(pragmas, index, value))
}
