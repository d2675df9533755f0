//! Tells from the tokens of a routine's body what its calls can depend on. In doubt, it overstates that.

use tenure_sql_core::builtins::DataAccess;
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::routines::may_call_stored_routine;

use super::RoutineDefinition;

#[rustfmt::skip]
const WRITE_WORDS: &[&str] = &[
    "INSERT", "UPDATE", "DELETE", "TRUNCATE", "CREATE", "ALTER", "DROP", "COMMENT", "GRANT", "REVOKE", "LOCK", "SHARE", "NOTIFY",
    "EXECUTE", "CALL", "DO", "RAISE", "ASSERT", "REFRESH", "nextval", "setval",
];
const READ_WORDS: &[&str] = &["FROM", "TABLE", "currval", "lastval"];
#[rustfmt::skip]
const COLLATION_WORDS: &[&str] = &["lower", "upper", "initcap", "ILIKE", "SIMILAR", "substring"];

/// A parenthesis after one of these starts no call.
#[rustfmt::skip]
const STATEMENT_WORDS: &[&str] = &["RETURN", "NEXT", "QUERY", "PERFORM", "ELSIF", "WHILE", "DEFAULT"];

impl RoutineDefinition {
    fn may_call_routine(&self) -> bool {
        let words = Lexer::new(&self.body).map(|it| {
            if it.is_any(STATEMENT_WORDS) {
                "SELECT"
            } else {
                it.text
            }
        });
        may_call_stored_routine(Vec::from_iter(words).join(" ").as_bytes())
    }

    pub(crate) fn classify_data_access(&self) -> DataAccess {
        let mut access = DataAccess::None;
        let mut previous_word = "";
        for token in Lexer::new(&self.body) {
            if token.is_any(WRITE_WORDS)
                || previous_word.eq_ignore_ascii_case("REPLACE") && token.matches_text("INTO")
                || token.text.to_ascii_lowercase().contains("advisory_")
            {
                return DataAccess::Write;
            } else if token.is_any(READ_WORDS) {
                access = DataAccess::Read;
            }
            previous_word = token.text;
        }
        match self.may_call_routine() {
            true => DataAccess::Write,
            false => access,
        }
    }

    /// Returns whether its result or its effects can depend on the collation of its arguments.
    pub(crate) fn may_use_collation(&self) -> bool {
        self.may_call_routine()
            || Lexer::new(&self.body).any(|token| {
                token.is_any(COLLATION_WORDS)
                    || token.text.contains('~') && !token.is_string()
                    || token.text.to_ascii_lowercase().starts_with("regexp_")
            })
    }
}
