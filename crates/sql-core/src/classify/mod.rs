//! Decides who runs a statement: the gateway's session, or the writer's engine.
//!
//! An engine statement is recognized from its leading keywords, without allocation, and its syntax
//! is left to the engine. Session statements are parsed in full.

mod cursors;
mod engine;
pub mod privileges;
mod session;
mod setting_calls;

use std::borrow::Cow;
use std::fmt;
use std::num::NonZeroU32;

use tenure_protocol::statement::{Settings, TransactionMode, TypeOid};
use tenure_protocol::{IsolationName, SqlError};

pub use self::session::truncate_savepoint_name;
pub use self::setting_calls::{SettingCall, list_setting_calls, may_call_set_config};
use crate::copy::{CopyDirection, CopyOptions, CopyStatement};
use crate::lexer::check_token_count;
use crate::search_path::{PUBLIC_SCHEMA, SearchPath};
use crate::stored_name::join_stored_name;
use crate::token_stream::TokenCursor;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Statement<'a> {
    Empty,
    Engine(EngineStatement),
    Begin {
        options: TransactionOptions,
        tag: CommandTag,
    },
    Commit {
        chain: bool,
    },
    Rollback {
        chain: bool,
    },
    Savepoint(String),
    ReleaseSavepoint(String),
    RollbackToSavepoint(String),
    /// `name` is in lower case. A `value` of `None` is `DEFAULT`.
    Set {
        name: String,
        value: Option<String>,
        is_local: bool,
    },
    /// `SELECT set_config(...)`, which also returns the new value.
    SetConfig {
        name: String,
        value: String,
        is_local: bool,
    },
    SetTransaction(TransactionOptions),
    /// `SELECT pg_export_snapshot()`.
    ExportSnapshot,
    /// `SET TRANSACTION SNAPSHOT`, with its identifier.
    ImportSnapshot(String),
    SetSessionCharacteristics(TransactionOptions),
    Show(String),
    ShowAll,
    Reset(String),
    ResetAll,
    Prepare {
        name: String,
        parameter_types: Vec<TypeOid>,
        /// A parameter with a user's type has a cast here, and no type in `parameter_types`.
        sql: Cow<'a, str>,
    },
    /// [`bind_arguments`](crate::bind_arguments) turns `arguments` into an execution.
    Execute {
        name: String,
        arguments: Vec<&'a str>,
    },
    Deallocate(String),
    DeallocateAll,
    DiscardAll,
    DiscardTemp,
    DiscardSequences,
    Declare {
        name: String,
        /// `WITH HOLD`.
        is_held: bool,
        sql: &'a str,
    },
    Fetch(Fetch),
    Close(String),
    CloseAll,
    /// The engine runs its text, if the session may be listening.
    Unlisten,
    /// A `GRANT` or `REVOKE` of `CONNECT` or `EXECUTE`. The engine runs its text from cluster version 6 on.
    Privilege(EngineStatement),
    /// Resets state that Tenure does not have, as connection pools ask.
    NoOp(CommandTag),
    /// The engine runs this statement's text as an INSERT of one row.
    CopyIn(CopyOptions),
    /// The engine runs this statement's text as a SELECT.
    CopyOut(CopyOptions),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EngineStatement {
    pub tag: CommandTag,
    /// False only if the statement certainly changes nothing.
    pub can_write: bool,
}

/// `FETCH`, or `MOVE`, which discards the rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fetch {
    pub tag: CommandTag,
    pub name: String,
    /// `None` is `ALL`.
    pub row_count: Option<NonZeroU32>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransactionOptions {
    pub isolation: Option<IsolationName>,
    pub is_read_only: Option<bool>,
    /// SQLite's `IMMEDIATE` or `EXCLUSIVE`.
    pub is_immediate: bool,
}

impl TransactionOptions {
    pub fn to_mode(self, is_read_only_by_default: bool) -> TransactionMode {
        if self.is_read_only.unwrap_or(is_read_only_by_default) {
            TransactionMode::ReadOnly
        } else if self.is_immediate {
            TransactionMode::Immediate
        } else {
            TransactionMode::Deferred
        }
    }
}

/// The command name of a `CommandComplete` message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommandTag(pub &'static str);

impl CommandTag {
    pub const SELECT: Self = Self("SELECT");
    /// Shown as `SELECT` with a row count, unless the statement was skipped.
    const MATERIALIZED_SELECT: Self = Self("CREATE MATERIALIZED VIEW AS");
    pub const INSERT: Self = Self("INSERT");
    pub const UPDATE: Self = Self("UPDATE");
    pub const DELETE: Self = Self("DELETE");
    pub const CALL: Self = Self("CALL");
    pub const COPY: Self = Self("COPY");
    pub const FETCH: Self = Self("FETCH");
    pub const MOVE: Self = Self("MOVE");
    pub const PRAGMA: Self = Self("PRAGMA");
    pub const UNLISTEN: Self = Self("UNLISTEN");
    pub const VACUUM: Self = Self("VACUUM");

    /// The row count of DDL that had nothing to do.
    pub const SKIPPED_ROW_COUNT: u64 = u64::MAX;

    /// Returns the whole tag, which includes `row_count` for the commands that report one.
    pub fn with_row_count(self, row_count: u64) -> impl fmt::Display {
        fmt::from_fn(move |formatter| match self {
            Self::SELECT if row_count == Self::SKIPPED_ROW_COUNT => {
                formatter.write_str("CREATE TABLE AS")
            }
            Self::MATERIALIZED_SELECT => match row_count {
                Self::SKIPPED_ROW_COUNT => formatter.write_str("CREATE MATERIALIZED VIEW"),
                _ => write!(formatter, "SELECT {row_count}"),
            },
            Self::INSERT => write!(formatter, "INSERT 0 {row_count}"),
            Self::SELECT | Self::UPDATE | Self::DELETE | Self::COPY | Self::FETCH | Self::MOVE => {
                write!(formatter, "{} {row_count}", self.0)
            }
            _ => formatter.write_str(self.0),
        })
    }
}

/// Classifies the first statement of `sql`.
///
/// # Errors
///
/// `42601` for an unknown command or a malformed session statement, `0A000` for a PostgreSQL
/// command that Tenure does not have, and `54000` for too many tokens.
pub fn classify_statement(sql: &str) -> Result<Statement<'_>, SqlError> {
    let mut cursor = TokenCursor::new(sql);
    let Some(command) = cursor.advance() else {
        return Ok(Statement::Empty);
    };
    if command.matches_text("SELECT")
        && let Some(statement) = session::parse_session_query(cursor.clone())
    {
        return Ok(statement);
    }
    // These are read beyond their first words. The engine counts the tokens of the others.
    if engine::find_command(command).is_none() {
        check_token_count(sql)?;
    }
    if let Some(statement) = engine::classify_command(command, &mut cursor)? {
        return Ok(Statement::Engine(statement));
    }
    if command.matches_text("COPY") {
        let copy = CopyStatement::parse(&mut cursor)?;
        return Ok(match copy.direction {
            CopyDirection::In => Statement::CopyIn(copy.options),
            CopyDirection::Out => Statement::CopyOut(copy.options),
        });
    }
    let statement = session::parse_command(command, &mut cursor)?;
    cursor.expect_end()?;
    Ok(statement)
}

/// Returns the stored names that the first relation of an `ALTER`, a `DROP` or a `TRUNCATE` may have, in the order of the
/// search path of `settings`.
pub fn list_altered_names(sql: &str, settings: &Settings) -> Option<Vec<String>> {
    let mut cursor = TokenCursor::new(sql);
    if cursor.accept("TRUNCATE") {
        cursor.accept("TABLE");
    } else if !(cursor.accept_any(&["ALTER", "DROP"]) && cursor.accept_any(&["TABLE", "VIEW"])) {
        return None;
    }
    while cursor.accept_any(&["IF", "EXISTS", "ONLY"]) {}
    let join = |schema: &str, name: &str| {
        join_stored_name(Some(schema).filter(|it| *it != PUBLIC_SCHEMA), name)
    };
    let first_name = cursor.take_name().ok()?;
    Some(match cursor.accept(".") {
        true => vec![join(&first_name, &cursor.take_name().ok()?)],
        false => (SearchPath::from_settings(settings).iter_schemas())
            .map(|schema| join(schema, &first_name))
            .collect(),
    })
}

/// Returns whether the statement can change the schema of the main database.
pub fn is_schema_statement(sql: &str) -> bool {
    let mut cursor = TokenCursor::new(sql);
    cursor.accept_any(&["CREATE", "ALTER", "DROP"]) && !cursor.accept_any(&["TEMP", "TEMPORARY"])
}
