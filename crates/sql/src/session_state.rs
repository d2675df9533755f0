//! Tells from a statement's text whether it gives its session state that only the writer knows of.

use crate::cursor::Cursor;
use crate::lexer::Lexer;
use crate::quoting::unquote_text;
use crate::schema::Namespace;

/// The settings that travel with a session, and their defaults. The index is the bit in a
/// `PragmaSet`, which crosses the network, so add new ones at the end.
pub const SESSION_PRAGMAS: [(&str, bool); 7] = [
    ("foreign_keys", true),
    ("recursive_triggers", false),
    ("query_only", false),
    ("case_sensitive_like", false),
    ("legacy_alter_table", false),
    ("automatic_index", true),
    ("reverse_unordered_selects", false),
];

/// Returns whether `sql` may create its session's first temp object, or sets one of [`SESSION_PRAGMAS`].
pub fn may_create_session_state(sql: &str) -> bool {
    let has_name_before = |followers: &[&str], is_match: fn(&str) -> bool| {
        (Lexer::new(sql).zip(Lexer::new(sql).skip(1))).any(|(name, next)| {
            next.is_any(followers) && is_match(&unquote_text(name.text).to_ascii_lowercase())
        })
    };
    let mut cursor = Cursor::new(sql);
    if cursor.accept("CREATE") {
        cursor.accept("OR REPLACE");
        cursor.accept("UNLOGGED");
        return cursor.accept_any(&["TEMP", "TEMPORARY"])
            || has_name_before(&["."], |name| {
                Namespace::from_name(name) == Some(Namespace::Temp)
            });
    }
    cursor.accept("PRAGMA")
        && has_name_before(&["=", "==", "("], |name| {
            SESSION_PRAGMAS.iter().any(|it| it.0 == name)
        })
}
