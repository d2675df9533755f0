//! The errors of a transaction that has met a conflict.

use tenure_protocol::{SqlError, SqlState};

pub fn create_conflict_error() -> SqlError {
    let message = "could not serialize access: another transaction changed data that this one read";
    SqlError::new(SqlState::SERIALIZATION_FAILURE, message).with_hint(
        "Retry the transaction, or start it with BEGIN IMMEDIATE or SELECT ... FOR UPDATE.",
    )
}

pub fn create_update_conflict_error() -> SqlError {
    let message = "could not serialize access due to concurrent update";
    SqlError::new(SqlState::SERIALIZATION_FAILURE, message).with_hint("Retry the transaction.")
}
