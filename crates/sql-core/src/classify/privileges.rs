//! Finds the privileges of a `GRANT` or `REVOKE` that restrict a read-only login.

use crate::token_stream::TokenCursor;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Privilege {
    Connect,
    Execute,
}

/// `cursor` is after the command. Consumes the text before the objects' kind, and returns `None` if the statement
/// has no privilege that Tenure stores.
pub fn take_stored_privilege(cursor: &mut TokenCursor<'_>) -> Option<Privilege> {
    const ROUTINE_KINDS: [&str; 6] = [
        "FUNCTION",
        "PROCEDURE",
        "ROUTINE",
        "ALL FUNCTIONS",
        "ALL PROCEDURES",
        "ALL ROUTINES",
    ];
    let names = cursor.take_list(|it| it.take_until(&[",", "ON"])).ok()?;
    cursor.expect("ON").ok()?;
    // A table can have the name of a kind.
    let is_at_kind = |kinds: &[&str]| {
        let mut lookahead = cursor.clone();
        lookahead.accept_any(kinds) && !lookahead.accept_any(&[",", ".", "TO", "FROM"])
    };
    let (privilege, name) = if is_at_kind(&ROUTINE_KINDS) {
        (Privilege::Execute, "EXECUTE")
    } else if is_at_kind(&["DATABASE"]) {
        (Privilege::Connect, "CONNECT")
    } else {
        return None;
    };
    (names.iter())
        .any(|it| TokenCursor::new(it).accept_any(&["ALL", name]))
        .then_some(privilege)
}
