//! The errors with which the engine stops a statement.

use tenure_protocol::{SqlError, SqlState};

/// No client sees this error. Its state makes SQLite treat it as an interrupt.
pub fn create_suspension_error() -> SqlError {
    SqlError::new(
        SqlState::QUERY_CANCELED,
        "a handoff suspended the statement",
    )
}

/// The engine handles this error by running the statement again, so no client sees it. Its state makes
/// SQLite treat it as an interrupt.
pub fn create_stop_error() -> SqlError {
    SqlError::new(SqlState::QUERY_CANCELED, "the statement must run again")
}

/// Ignores the context that a routine has added to `error`.
pub fn is_stop_error(error: &SqlError) -> bool {
    let stop = create_stop_error();
    error.state == stop.state && error.message == stop.message
}

/// Ignores what was added to the error on its way up, such as the line of a `COPY`.
pub fn is_suspension_error(error: &SqlError) -> bool {
    let suspension = create_suspension_error();
    error.state == suspension.state && error.message == suspension.message
}

pub(super) fn create_timeout_error() -> SqlError {
    SqlError::new(
        SqlState::QUERY_CANCELED,
        "canceling statement due to statement timeout",
    )
}
