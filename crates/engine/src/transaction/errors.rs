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

/// See [`PageChanges::original_lsn`](super::PageChanges::original_lsn).
pub fn create_newer_table_error() -> SqlError {
    let message = "could not serialize access: a table has changed since the snapshot, which a schema change or a large write has ended";
    SqlError::new(SqlState::SERIALIZATION_FAILURE, message)
        .with_hint("Retry the transaction. Start it with LOCK TABLE, or use READ COMMITTED.")
}
