//! Decides what a client's SQL may do, and learns what a statement does while it is compiled.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use rusqlite::ffi;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql::channel_calls::NOTIFY_FUNCTION;
use tenure_sql::routines::is_routine_function;
use tenure_sql::sequence_calls::{
    CURRENT_VALUE_FUNCTION, DEFAULT_VALUE_FUNCTION, NEXT_VALUE_FUNCTION, SET_VALUE_FUNCTION,
};

use super::pragma::{PragmaAssignment, check_pragma};

pub const STATISTICS_PREFIX: &str = "sqlite_stat";
const ALLOWED_MODULES: &[&str] = &["fts5", "fts5vocab", "rtree", "rtree_i32"];
const INTEGRITY_PRAGMAS: [&str; 2] = ["integrity_check", "quick_check"];
/// `highlight` and `snippet` take quadratic time in one call, which would stall the whole thread.
const DENIED_FUNCTIONS: &[&str] = &[
    "fts3_tokenizer",
    "highlight",
    "load_extension",
    "snippet",
    "sqlite_log",
];

/// Who wrote the SQL that is being compiled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Origin {
    Engine,
    Client,
    /// A running statement, such as `VACUUM`, compiles more SQL that may contain the client's text.
    #[default]
    Statement,
}

/// What compiling a statement showed. It may overstate, since virtual tables compile SQL too.
#[derive(Clone, Copy, Debug, Default)]
pub struct Effects {
    pub reads_main_database: bool,
    pub writes_rows: bool,
    pub inserts_rows: bool,
    pub writes_main_database: bool,
    /// It names `sqlite_sequence` as the target of a write.
    pub writes_sequence_table: bool,
    /// One of its triggers writes a table of the planner's statistics.
    pub has_statistics_trigger: bool,
    /// It calls `nextval` or `setval`.
    pub changes_sequence: bool,
    /// It calls one of those, `currval` or `lastval`, and so must run exactly once, like a write.
    pub uses_sequence: bool,
    pub sends_notification: bool,
    /// It calls `clock_timestamp`.
    pub reads_clock: bool,
    /// It calls a stored routine, or fires a trigger that has one.
    pub calls_routine: bool,
    pub changes_schema: bool,
    /// It is SQLite's own `ALTER TABLE`.
    pub alters_table: bool,
    pub has_pragma: bool,
    /// It runs `integrity_check` or `quick_check`, as a PRAGMA or as a table.
    pub checks_integrity: bool,
    /// It reads a rowid that is no column, or `last_insert_rowid()`.
    pub reads_rowid: bool,
    pub reads_pragma_table: bool,
    /// It reads `sqlite_sequence`, whose changes the commit index lacks.
    pub reads_sequence_table: bool,
    /// SQLite has compiled this PRAGMA to a statement that does nothing.
    pub assignment: Option<PragmaAssignment>,
}

#[derive(Debug, Default)]
pub struct TableUse {
    /// The views, triggers and common tables that a statement uses.
    pub nested_names: BTreeSet<String>,
    /// The stored names of the tables into which it or its triggers insert, and whether each is a temp table.
    pub inserted_tables: BTreeSet<(bool, String)>,
    /// The names of the temp tables that it reads, and of any table of which it uses no column.
    pub read_temp_tables: BTreeSet<String>,
    /// Like `read_temp_tables`, for the main database. It omits internal tables.
    pub read_main_tables: BTreeSet<String>,
}

#[derive(Default)]
pub(super) struct Authorizer {
    pub table_use: RefCell<TableUse>,
    pub origin: Cell<Origin>,
    pub effects: Cell<Effects>,
}

pub(super) enum Decision {
    Allow,
    Ignore,
}

impl Authorizer {
    /// The meaning of `arguments` depends on `action`: see `sqlite3_set_authorizer`.
    pub fn authorize(
        &self,
        action: i32,
        arguments: [Option<&str>; 2],
        schema: Option<&str>,
        trigger_or_view: Option<&str>,
    ) -> Result<Decision, SqlError> {
        let origin = self.origin.get();
        if origin == Origin::Engine {
            return Ok(Decision::Allow);
        }
        let [first, second] = arguments.map(Option::unwrap_or_default);
        if origin == Origin::Client {
            let mut table_use = self.table_use.borrow_mut();
            table_use
                .nested_names
                .extend(trigger_or_view.map(String::from));
            if action == ffi::SQLITE_INSERT {
                (table_use.inserted_tables).insert((schema == Some("temp"), first.to_owned()));
            } else if action == ffi::SQLITE_READ {
                if matches!(schema, None | Some("temp")) {
                    table_use.read_temp_tables.insert(first.to_owned());
                }
                if matches!(schema, None | Some("main")) && !first.starts_with("sqlite_") {
                    table_use.read_main_tables.insert(first.to_owned());
                }
            }
        }
        let is_listed = |names: &[&str]| names.iter().any(|name| name.eq_ignore_ascii_case(second));
        let deny = |message: String| Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
        let mut effects = self.effects.get();
        let mut decision = Decision::Allow;
        effects.reads_rowid |= matches!(
            (action, second),
            (ffi::SQLITE_READ, "ROWID") | (ffi::SQLITE_FUNCTION, "last_insert_rowid")
        );
        let pragma = match action {
            ffi::SQLITE_PRAGMA => Some(first),
            ffi::SQLITE_READ => (first.split_at_checked("pragma_".len()))
                .and_then(|(prefix, name)| prefix.eq_ignore_ascii_case("pragma_").then_some(name)),
            _ => None,
        };
        effects.reads_pragma_table |= action == ffi::SQLITE_READ && pragma.is_some();
        effects.reads_sequence_table |=
            action == ffi::SQLITE_READ && first.eq_ignore_ascii_case("sqlite_sequence");
        effects.checks_integrity |= pragma.is_some_and(|name| {
            INTEGRITY_PRAGMAS
                .iter()
                .any(|other| other.eq_ignore_ascii_case(name))
        });
        match action {
            // Plain VACUUM attaches a temp file, whose name is empty, and starts a transaction on it.
            ffi::SQLITE_ATTACH if origin == Origin::Statement && arguments[0] == Some("") => {}
            ffi::SQLITE_TRANSACTION | ffi::SQLITE_SAVEPOINT if origin == Origin::Statement => {}
            ffi::SQLITE_ATTACH | ffi::SQLITE_DETACH => {
                return deny("ATTACH, DETACH and VACUUM INTO are not allowed".into());
            }
            ffi::SQLITE_TRANSACTION | ffi::SQLITE_SAVEPOINT => {
                let message = "this form of transaction control is not supported";
                return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
            }
            ffi::SQLITE_FUNCTION if is_listed(DENIED_FUNCTIONS) => {
                return deny(format!("function {second} is not allowed"));
            }
            ffi::SQLITE_FUNCTION if is_listed(&[NOTIFY_FUNCTION]) => {
                effects.sends_notification = true
            }
            ffi::SQLITE_FUNCTION if is_listed(&[NEXT_VALUE_FUNCTION, SET_VALUE_FUNCTION]) => {
                (effects.changes_sequence, effects.uses_sequence) = (true, true);
            }
            ffi::SQLITE_FUNCTION
                if is_listed(&[CURRENT_VALUE_FUNCTION])
                    || effects.writes_rows && is_listed(&[DEFAULT_VALUE_FUNCTION]) =>
            {
                effects.uses_sequence = true
            }
            ffi::SQLITE_FUNCTION if is_listed(&["clock_timestamp"]) => effects.reads_clock = true,
            ffi::SQLITE_FUNCTION if is_routine_function(second) => effects.calls_routine = true,
            ffi::SQLITE_CREATE_VTABLE if !is_listed(ALLOWED_MODULES) => {
                let allowed_names = ALLOWED_MODULES.join(", ");
                return deny(format!(
                    "virtual table module {second} is not allowed; use one of {allowed_names}"
                ));
            }
            ffi::SQLITE_PRAGMA => {
                effects.has_pragma = true;
                if let Some(assignment) = check_pragma(first, arguments[1], schema)? {
                    effects.assignment = Some(assignment);
                    decision = Decision::Ignore;
                }
            }
            ffi::SQLITE_INSERT | ffi::SQLITE_UPDATE | ffi::SQLITE_DELETE => {
                effects.writes_rows = true;
                effects.inserts_rows |= action == ffi::SQLITE_INSERT && schema == Some("main");
                effects.writes_sequence_table |= first == "sqlite_sequence";
                effects.has_statistics_trigger |= trigger_or_view.is_some()
                    && schema == Some("main")
                    && first.starts_with(STATISTICS_PREFIX);
                effects.writes_main_database |=
                    schema == Some("main") && first != "sqlite_temp_master";
            }
            ffi::SQLITE_REINDEX => {
                effects.changes_schema = true;
                effects.writes_main_database |= schema == Some("main");
            }
            ffi::SQLITE_READ if first.eq_ignore_ascii_case("pragma_data_version") => {
                return deny(format!(
                    "{first} is not allowed, because sessions share connections"
                ));
            }
            // The schema is unnamed if the statement uses none of the table's columns.
            ffi::SQLITE_READ => effects.reads_main_database |= schema != Some("temp"),
            ffi::SQLITE_SELECT | ffi::SQLITE_FUNCTION | ffi::SQLITE_RECURSIVE => {}
            ffi::SQLITE_ALTER_TABLE => {
                (effects.changes_schema, effects.alters_table) = (true, true)
            }
            _ => effects.changes_schema = true,
        }
        self.effects.set(effects);
        Ok(decision)
    }
}
