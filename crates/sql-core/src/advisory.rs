//! The advisory lock functions. The engine performs them, after SQLite has computed the key.

use crate::quoting::unquote_text;
use crate::token_stream::TokenCursor;

/// Returns whether the query `sql` calls one of these functions, `nextval` or `setval`, or may call a stored routine.
pub fn has_call_with_effect(sql: &str) -> bool {
    crate::routines::may_call_stored_routine(sql.as_bytes())
        || has_call(sql, |name| {
            matches!(name, "nextval" | "setval") || AdvisoryCall::from_name(name, 1).is_some()
        })
}

/// Returns whether `sql` takes or releases a session-level lock.
pub fn has_session_lock_call(sql: &str) -> bool {
    has_call(sql, |name| {
        !name.contains("xact") && AdvisoryCall::from_name(name, 1).is_some()
    })
}

/// Returns whether `sql` calls one of these functions, has a locking clause or is `LOCK TABLE`.
pub fn can_request_lock(sql: &str) -> bool {
    let mut cursor = TokenCursor::new(sql);
    if cursor.is_at("LOCK") {
        return true;
    }
    while cursor.advance().is_some() {
        if cursor.accept_any(&["FOR UPDATE", "FOR SHARE", "FOR NO KEY", "FOR KEY SHARE"]) {
            return true;
        }
    }
    has_call(sql, |name| AdvisoryCall::from_name(name, 1).is_some())
}

fn has_call(sql: &str, is_match: fn(&str) -> bool) -> bool {
    let mut cursor = TokenCursor::new(sql);
    while let Some(token) = cursor.advance() {
        if token.is_name()
            && cursor.is_at("(")
            && is_match(&unquote_text(token.text).to_ascii_lowercase())
        {
            return true;
        }
    }
    false
}

/// The whole select list of a statement. SQLite's statement returns the key as one integer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AdvisoryCall {
    pub action: AdvisoryAction,
    pub is_shared: bool,
    /// The key was given as two integers. It never equals one that was given as a `bigint`.
    pub is_pair: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdvisoryAction {
    Lock { waits: bool, is_transactional: bool },
    Unlock,
    UnlockAll,
}

impl AdvisoryCall {
    pub fn from_name(name: &str, argument_count: usize) -> Option<Self> {
        let base_name = name.strip_suffix("_shared");
        let lock = |waits, is_transactional| AdvisoryAction::Lock {
            waits,
            is_transactional,
        };
        let action = match base_name.unwrap_or(name) {
            "pg_advisory_lock" => lock(true, false),
            "pg_advisory_xact_lock" => lock(true, true),
            "pg_try_advisory_lock" => lock(false, false),
            "pg_try_advisory_xact_lock" => lock(false, true),
            "pg_advisory_unlock" => AdvisoryAction::Unlock,
            "pg_advisory_unlock_all" if base_name.is_none() => AdvisoryAction::UnlockAll,
            _ => return None,
        };
        Some(Self {
            action,
            is_shared: base_name.is_some(),
            is_pair: argument_count == 2,
        })
    }

    /// The other functions return `void`.
    pub fn returns_boolean(self) -> bool {
        matches!(
            self.action,
            AdvisoryAction::Lock { waits: false, .. } | AdvisoryAction::Unlock
        )
    }
}
