//! Maps SQLite's result codes and messages to PostgreSQL's SQLSTATEs.

use std::borrow::Cow;

use tenure_protocol::{ErrorOrigin, SqlError, SqlState};

use crate::identifier::{Identifier, join_path};
use crate::quoting::quote_string;
use crate::types::{BUILTIN_TYPES, Type};

/// Starts the message of an error that a function of [`FUNCTIONS`](crate::FUNCTIONS) raised.
const FUNCTION_ERROR_PREFIX: &str = "SQLSTATE ";
pub const HINT_SEPARATOR: &str = "\nHINT: ";

/// The classes of SQLSTATE that survive the trip through SQLite. A message cannot select any other, so
/// text that a user controls never passes for a connection or transaction failure.
const FUNCTION_ERROR_CLASSES: [&str; 8] = ["0A", "21", "22", "23", "27", "2B", "42", "54"];

/// `SQLITE_ERROR` covers many conditions, which only its message tells apart. The first match wins.
const MESSAGE_PATTERNS: &[(&str, SqlState)] = &[
    ("no such table*", SqlState::UNDEFINED_TABLE),
    ("no such view*", SqlState::UNDEFINED_TABLE),
    ("no such column*", SqlState::UNDEFINED_COLUMN),
    ("no such function*", SqlState::UNDEFINED_FUNCTION),
    (
        "no such savepoint*",
        SqlState::INVALID_SAVEPOINT_SPECIFICATION,
    ),
    ("no such *", SqlState::UNDEFINED_OBJECT),
    ("near *", SqlState::SYNTAX_ERROR),
    ("incomplete input*", SqlState::SYNTAX_ERROR),
    ("unrecognized token*", SqlState::SYNTAX_ERROR),
    ("ambiguous column name*", SqlState::AMBIGUOUS_COLUMN),
    ("duplicate column name*", SqlState::DUPLICATE_COLUMN),
    ("wrong number of arguments*", SqlState::UNDEFINED_FUNCTION),
    ("trigger * already exists", SqlState::DUPLICATE_OBJECT),
    ("* already exists", SqlState::DUPLICATE_TABLE),
    ("there is already *", SqlState::DUPLICATE_TABLE),
    ("* has no column named *", SqlState::UNDEFINED_COLUMN),
    ("cannot join using column *", SqlState::UNDEFINED_COLUMN),
    ("* values were supplied", SqlState::SYNTAX_ERROR),
    ("* values for * columns", SqlState::SYNTAX_ERROR),
    ("* the same number of *", SqlState::SYNTAX_ERROR),
    (
        "*ON CONFLICT clause does not match*",
        SqlState::INVALID_COLUMN_REFERENCE,
    ),
    ("misuse of *", SqlState::GROUPING_ERROR),
    (
        "aggregate functions are not allowed*",
        SqlState::GROUPING_ERROR,
    ),
    ("argument of ntile *", SqlState::INVALID_ARGUMENT_FOR_NTILE),
    (
        "second argument to nth_value *",
        SqlState::INVALID_ARGUMENT_FOR_NTH_VALUE,
    ),
    ("integer overflow*", SqlState::NUMERIC_VALUE_OUT_OF_RANGE),
    ("malformed JSON*", SqlState::INVALID_TEXT_REPRESENTATION),
    ("invalid Unicode escape", SqlState::SYNTAX_ERROR),
    (
        "invalid Unicode code point",
        SqlState::INVALID_PARAMETER_VALUE,
    ),
    ("* JSON path*", SqlState::INVALID_PARAMETER_VALUE),
    ("foreign key mismatch*", SqlState::FOREIGN_KEY_VIOLATION),
    ("not authorized*", SqlState::INSUFFICIENT_PRIVILEGE),
    ("unsafe use of *", SqlState::INSUFFICIENT_PRIVILEGE),
    ("* may not be *", SqlState::INSUFFICIENT_PRIVILEGE),
    ("* within a transaction*", SqlState::ACTIVE_SQL_TRANSACTION),
    (
        "* no transaction is active",
        SqlState::NO_ACTIVE_SQL_TRANSACTION,
    ),
    (
        "Expression tree is too large*",
        SqlState::STATEMENT_TOO_COMPLEX,
    ),
    ("parser stack overflow*", SqlState::STATEMENT_TOO_COMPLEX),
    ("Recursion limit*", SqlState::STATEMENT_TOO_COMPLEX),
    ("*nested too deep*", SqlState::STATEMENT_TOO_COMPLEX),
    ("too many *", SqlState::PROGRAM_LIMIT_EXCEEDED),
    (
        "at most * tables in a join",
        SqlState::PROGRAM_LIMIT_EXCEEDED,
    ),
    (
        "variable number must be *",
        SqlState::PROGRAM_LIMIT_EXCEEDED,
    ),
];

/// Hints for the errors that SQLite raises after the resolver has accepted a statement.
const HINT_PATTERNS: &[(&str, &str)] = &[
    (
        "bad JSON path*",
        "Write a path as '$.a[0]', and prefer json_set to jsonb_set, which returns a blob.",
    ),
    (
        "too many terms in compound SELECT",
        "A set operation may have at most 500 terms.",
    ),
    (
        "foreign key mismatch*",
        "Name the referenced columns, which need a primary key or a unique index.",
    ),
];

/// Returns whether the error comes from the circumstances of an execution, and not from the data.
pub fn is_transient(error: &SqlError) -> bool {
    [
        SqlState::QUERY_CANCELED,
        SqlState::SERIALIZATION_FAILURE,
        SqlState::IO_ERROR,
        SqlState::OUT_OF_MEMORY,
    ]
    .contains(&error.state)
}

/// Returns the error that a client receives for SQLite's `extended_code` and `message`.
pub fn map_error(extended_code: i32, message: &str) -> SqlError {
    let state = match (extended_code & 0xff, extended_code >> 8) {
        (code::ERROR, _) => return map_generic_error(message),
        (code::CONSTRAINT, kind) => map_constraint_kind(kind),
        (code::PERM | code::AUTH, _) => SqlState::INSUFFICIENT_PRIVILEGE,
        (code::BUSY, code::BUSY_SNAPSHOT) | (code::SCHEMA, _) => SqlState::SERIALIZATION_FAILURE,
        (code::BUSY, _) => SqlState::LOCK_NOT_AVAILABLE,
        (code::LOCKED, _) => SqlState::OBJECT_IN_USE,
        (code::NOMEM, _) => SqlState::OUT_OF_MEMORY,
        (code::READONLY, _) => SqlState::READ_ONLY_SQL_TRANSACTION,
        (code::INTERRUPT | code::ABORT, _) => SqlState::QUERY_CANCELED,
        (code::IOERR | code::CANTOPEN, _) => SqlState::IO_ERROR,
        (code::CORRUPT | code::NOTADB, _) => SqlState::DATA_CORRUPTED,
        (code::FULL, _) => SqlState::DISK_FULL,
        (code::TOOBIG, _) => SqlState::PROGRAM_LIMIT_EXCEEDED,
        (code::MISMATCH, _) => SqlState::DATATYPE_MISMATCH,
        (code::RANGE, _) => SqlState::UNDEFINED_PARAMETER,
        _ => SqlState::INTERNAL_ERROR,
    };
    SqlError::new(state, message)
}

/// SQLite's primary result codes, and the high bytes of its extended ones.
mod code {
    pub const ERROR: i32 = 1;
    pub const PERM: i32 = 3;
    pub const ABORT: i32 = 4;
    pub const BUSY: i32 = 5;
    pub const LOCKED: i32 = 6;
    pub const NOMEM: i32 = 7;
    pub const READONLY: i32 = 8;
    pub const INTERRUPT: i32 = 9;
    pub const IOERR: i32 = 10;
    pub const CORRUPT: i32 = 11;
    pub const FULL: i32 = 13;
    pub const CANTOPEN: i32 = 14;
    pub const SCHEMA: i32 = 17;
    pub const TOOBIG: i32 = 18;
    pub const CONSTRAINT: i32 = 19;
    pub const MISMATCH: i32 = 20;
    pub const AUTH: i32 = 23;
    pub const RANGE: i32 = 25;
    pub const NOTADB: i32 = 26;

    pub const BUSY_SNAPSHOT: i32 = 2;
    pub const CONSTRAINT_CHECK: i32 = 1;
    pub const CONSTRAINT_FOREIGNKEY: i32 = 3;
    pub const CONSTRAINT_NOTNULL: i32 = 5;
    pub const CONSTRAINT_PRIMARYKEY: i32 = 6;
    pub const CONSTRAINT_TRIGGER: i32 = 7;
    pub const CONSTRAINT_UNIQUE: i32 = 8;
    pub const CONSTRAINT_ROWID: i32 = 10;
    pub const CONSTRAINT_DATATYPE: i32 = 12;
}

fn map_constraint_kind(kind: i32) -> SqlState {
    match kind {
        code::CONSTRAINT_CHECK => SqlState::CHECK_VIOLATION,
        code::CONSTRAINT_FOREIGNKEY => SqlState::FOREIGN_KEY_VIOLATION,
        code::CONSTRAINT_NOTNULL => SqlState::NOT_NULL_VIOLATION,
        code::CONSTRAINT_PRIMARYKEY | code::CONSTRAINT_UNIQUE | code::CONSTRAINT_ROWID => {
            SqlState::UNIQUE_VIOLATION
        }
        code::CONSTRAINT_TRIGGER => SqlState::RAISE_EXCEPTION,
        code::CONSTRAINT_DATATYPE => SqlState::DATATYPE_MISMATCH,
        _ => SqlState::INTEGRITY_CONSTRAINT_VIOLATION,
    }
}

fn map_generic_error(message: &str) -> SqlError {
    decode_function_error(message).unwrap_or_else(|| {
        let state = find_pattern(MESSAGE_PATTERNS, message);
        let mut error = SqlError::new(
            state.unwrap_or(SqlState::SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION),
            message,
        );
        error.hint = find_pattern(HINT_PATTERNS, message).map(str::to_owned);
        match error.state {
            // The resolver has accepted the statement, so the mistake may be in its translation.
            SqlState::SYNTAX_ERROR
            | SqlState::UNDEFINED_COLUMN
            | SqlState::UNDEFINED_FUNCTION
            | SqlState::AMBIGUOUS_COLUMN
            | SqlState::INVALID_COLUMN_REFERENCE
            | SqlState::GROUPING_ERROR => error.with_origin(ErrorOrigin::Unknown),
            SqlState::FOREIGN_KEY_VIOLATION => error.with_origin(ErrorOrigin::Tenure),
            // SQLite's function has got a path in PostgreSQL's form.
            _ if message.starts_with("bad JSON path: '{") => error.with_origin(ErrorOrigin::Tenure),
            _ => error,
        }
    })
}

fn find_pattern<T: Copy>(patterns: &[(&str, T)], message: &str) -> Option<T> {
    patterns
        .iter()
        .find(|(pattern, _)| matches_pattern(pattern, message))
        .map(|(_, value)| *value)
}

/// In `pattern`, `*` matches any text.
pub(crate) fn matches_pattern(pattern: &str, text: &str) -> bool {
    let mut parts = pattern.split('*');
    let (Some(prefix), Some(suffix)) = (parts.next(), parts.next_back()) else {
        return pattern == text;
    };
    let middle = text
        .strip_prefix(prefix)
        .and_then(|rest| rest.strip_suffix(suffix));
    middle
        .and_then(|middle| parts.try_fold(middle, |rest, part| Some(rest.split_once(part)?.1)))
        .is_some()
}

/// Returns the message that a function passes to `sqlite3_result_error`, from which [`map_error`]
/// recovers `error`.
pub fn encode_function_error(error: &SqlError) -> String {
    let hint = error.hint.as_deref().unwrap_or_default();
    format!(
        "{FUNCTION_ERROR_PREFIX}{}: {}{HINT_SEPARATOR}{hint}",
        error.state, error.message
    )
}

pub(crate) fn parse_function_state(code: &str) -> Option<SqlState> {
    SqlState::from_code(code).filter(|_| FUNCTION_ERROR_CLASSES.contains(&&code[..2]))
}

fn decode_function_error(message: &str) -> Option<SqlError> {
    let (code, rest) = message
        .strip_prefix(FUNCTION_ERROR_PREFIX)?
        .split_once(": ")?;
    Some(create_function_failure(parse_function_state(code)?, rest))
}

/// `text` is the message, which [`HINT_SEPARATOR`] and a hint may follow.
pub(crate) fn create_function_failure(state: SqlState, text: &str) -> SqlError {
    match text.rsplit_once(HINT_SEPARATOR) {
        Some((message, "")) => SqlError::new(state, message),
        Some((message, hint)) => SqlError::new(state, message).with_hint(hint),
        None => SqlError::new(state, text),
    }
}

/// Returns a syntax error at the token with `text`, or at the end of the input. PostgreSQL's grammar may accept it.
pub fn create_syntax_error(text: Option<&str>) -> SqlError {
    let message = match text {
        Some(text) => format!("syntax error at or near \"{}\"", abbreviate_text(text)),
        None => "syntax error at end of input".to_owned(),
    };
    SqlError::new(SqlState::SYNTAX_ERROR, message).with_origin(ErrorOrigin::Unknown)
}

/// No exception handler catches this error.
pub fn create_unsupported_error(feature: &str, hint: &str) -> SqlError {
    SqlError::new(
        SqlState::FEATURE_NOT_SUPPORTED,
        format!("{feature} is not supported"),
    )
    .with_hint(hint)
}

pub(crate) fn create_input_error(text: &str, data_type: Type) -> SqlError {
    let text = abbreviate_text(text);
    let message = format!("invalid input syntax for type {data_type}: \"{text}\"");
    SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
}

pub(crate) fn create_range_error(text: &str, data_type: Type) -> SqlError {
    let text = abbreviate_text(text);
    let message = format!("value \"{text}\" is out of range for type {data_type}");
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message)
}

pub(crate) fn create_division_error() -> SqlError {
    SqlError::new(SqlState::DIVISION_BY_ZERO, "division by zero")
}

pub fn create_argument_error(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
}

/// Returns whether a text's own meaning has caused `error`. The other classes are
/// failures of the running statement, such as a timeout.
pub fn is_source_error(error: &SqlError) -> bool {
    let state = error.state.to_string();
    ["0A", "22", "3F", "42"]
        .iter()
        .any(|class| state.starts_with(class))
}

pub fn create_type_error(name: &str) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_OBJECT, format!("type \"{}\" does not exist", abbreviate_text(name))).with_hint(
        "The types are boolean, integer, bigint, real, numeric, text, bytea, date, time, timestamp, \
         timestamptz, uuid, json and jsonb.",
    )
    .with_origin(ErrorOrigin::for_rejected_input(is_postgres_type(name)))
}

pub(crate) fn is_postgres_type(name: &str) -> bool {
    let name = name.strip_prefix("pg_catalog.").unwrap_or(name);
    let name = name.strip_prefix('_').unwrap_or(name);
    name.starts_with("information_schema.") || BUILTIN_TYPES.iter().any(|it| it.name == name)
}

/// Shortens user text for an error message, whose fields end at a NUL byte.
pub fn abbreviate_text(text: &str) -> Cow<'_, str> {
    const MAX_CHARACTER_COUNT: usize = 60;
    let cut = text
        .char_indices()
        .enumerate()
        .find(|(count, (_, character))| *count == MAX_CHARACTER_COUNT || *character == '\0');
    match cut {
        Some((_, (offset, _))) => format!("{}...", &text[..offset]).into(),
        None => text.into(),
    }
}

/// Returns the SQLite expression that fails with this error.
pub fn render_error(state: SqlState, message: &str) -> String {
    format!("pg_raise('{state}', {})", quote_string(message))
}

/// Returns the SQLite expression that fails like [`create_unsupported_error`].
pub fn render_unsupported_error(feature: &str, hint: &str) -> String {
    let error = create_unsupported_error(feature, hint);
    render_error(
        error.state,
        &[&error.message, HINT_SEPARATOR, hint].concat(),
    )
}

pub fn create_relation_error(path: &[Identifier]) -> SqlError {
    let message = format!(
        "relation \"{}\" does not exist",
        abbreviate_text(&join_path(path))
    );
    let is_system_name = |it: &Identifier| {
        it.starts_with("pg_") && !it.starts_with("pg_temp") || it.text == "information_schema"
    };
    SqlError::new(SqlState::UNDEFINED_TABLE, message).with_origin(
        match path.iter().any(is_system_name) {
            true => ErrorOrigin::Unknown,
            false => ErrorOrigin::Program,
        },
    )
}
