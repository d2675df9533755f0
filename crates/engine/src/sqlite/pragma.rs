//! Which PRAGMAs a client may use.
//!
//! SQLite applies a connection setting when it prepares the PRAGMA, and connections are shared. So
//! SQLite never sees a client's assignment: executing one changes the session's [`PragmaSet`], and a
//! connection is brought to that set before it serves the session.

use std::fmt::Write;

use tenure_protocol::statement::PragmaSet;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql::{SESSION_PRAGMAS, find_session_pragma, parse_pragma_value, set_session_pragma};

const FOREIGN_KEYS_INDEX: usize = 0;
/// `tenure_session_like` reads this one. In SQLite it would change stored expressions too.
const CASE_SENSITIVE_LIKE_INDEX: usize = 3;

/// These only read, whatever their argument.
const QUERY_PRAGMAS: &[&str] = &[
    "collation_list",
    "compile_options",
    "database_list",
    "foreign_key_check",
    "foreign_key_list",
    "function_list",
    "index_info",
    "index_list",
    "index_xinfo",
    "integrity_check",
    "module_list",
    "pragma_list",
    "quick_check",
    "table_info",
    "table_list",
    "table_xinfo",
];
/// These are stored in the database, so an assignment is an ordinary write.
const STORED_PRAGMAS: &[&str] = &["application_id", "user_version"];
const READ_ONLY_PRAGMAS: &[&str] = &[
    "auto_vacuum",
    "data_version",
    "defer_foreign_keys",
    "encoding",
    "freelist_count",
    "page_count",
    "page_size",
    "schema_version",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PragmaAssignment {
    Session {
        index: usize,
        value: bool,
    },
    /// Lasts until the end of the transaction.
    DeferForeignKeys(bool),
}

impl PragmaAssignment {
    /// Returns `pragmas` after this assignment.
    pub fn apply(self, pragmas: PragmaSet, is_in_transaction: bool) -> Result<PragmaSet, SqlError> {
        let Self::Session { index, value } = self else {
            return Ok(pragmas);
        };
        let result = set_session_pragma(pragmas, index, value);
        check_pragma_change(pragmas, result, is_in_transaction)?;
        Ok(result)
    }
}

/// SQLite silently ignores `foreign_keys` in a transaction, and a migration would then cascade its
/// deletes.
pub fn check_pragma_change(
    current: PragmaSet,
    target: PragmaSet,
    is_in_transaction: bool,
) -> Result<(), SqlError> {
    if is_in_transaction && (current.0 ^ target.0) >> FOREIGN_KEYS_INDEX & 1 == 1 {
        let message = "PRAGMA foreign_keys cannot be changed inside a transaction";
        return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message)
            .with_hint("Send it by itself before BEGIN, or use PRAGMA defer_foreign_keys."));
    }
    Ok(())
}

/// Returns the assignment that the engine must make itself, or `None` if SQLite may run the PRAGMA.
pub(super) fn check_pragma(
    name: &str,
    argument: Option<&str>,
    schema: Option<&str>,
) -> Result<Option<PragmaAssignment>, SqlError> {
    let name = &*name.to_ascii_lowercase();
    let index = find_session_pragma(name);
    let is_readable =
        index.is_some() || STORED_PRAGMAS.contains(&name) || READ_ONLY_PRAGMAS.contains(&name);
    let message = match (argument, index) {
        _ if QUERY_PRAGMAS.contains(&name) => return Ok(None),
        (None, _) if is_readable => return Ok(None),
        (Some(argument), Some(index)) => {
            return Ok(Some(PragmaAssignment::Session {
                index,
                value: parse_boolean(name, argument)?,
            }));
        }
        (Some(argument), _) if name == "defer_foreign_keys" => {
            return Ok(Some(PragmaAssignment::DeferForeignKeys(parse_boolean(
                name, argument,
            )?)));
        }
        _ if STORED_PRAGMAS.contains(&name)
            && schema.is_none_or(|schema| schema.eq_ignore_ascii_case("main")) =>
        {
            return Ok(None);
        }
        _ if is_readable => format!("PRAGMA {name} cannot be changed"),
        _ => format!("PRAGMA {name} is not allowed"),
    };
    let hint = match name {
        "busy_timeout" => "Writes wait for the lock; SET lock_timeout limits the wait.",
        _ => {
            "Remove it: Tenure manages files, durability and memory. docs/sql.md lists the PRAGMAs."
        }
    };
    Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_hint(hint))
}

pub(super) fn is_like_case_sensitive(pragmas: PragmaSet) -> bool {
    pragmas.0 >> CASE_SENSITIVE_LIKE_INDEX & 1 == 1
}

fn parse_boolean(name: &str, argument: &str) -> Result<bool, SqlError> {
    parse_pragma_value(argument).ok_or_else(|| {
        let message = format!("PRAGMA {name} takes ON or OFF, not {argument:?}");
        SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
    })
}

/// Returns the statements that take a connection from `current` to `target`.
pub fn format_pragma_changes(current: PragmaSet, target: PragmaSet) -> String {
    let mut sql = String::new();
    for (index, (name, default)) in SESSION_PRAGMAS.iter().enumerate() {
        if (current.0 ^ target.0) >> index & 1 == 1 && index != CASE_SENSITIVE_LIKE_INDEX {
            let _ = write!(
                sql,
                "PRAGMA {name} = {};",
                default ^ (target.0 >> index & 1 == 1)
            );
        }
    }
    sql
}
