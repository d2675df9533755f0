//! The PostgreSQL wire protocol, version 3.0: a client's socket and the messages on it.

pub(crate) mod backend;
mod client;
pub(crate) mod frontend;
mod socket;

pub(crate) use client::Client;
use tenure_protocol::{SqlError, SqlState};

/// Why a connection stops processing its current message.
#[derive(Debug)]
pub(crate) enum Interrupt {
    /// The statement failed, and the session goes on.
    Error(SqlError),
    /// The connection closes with this error.
    Fatal(SqlError),
    /// The client is gone or has asked to close.
    Disconnected,
}

pub(crate) type Outcome<T = ()> = Result<T, Interrupt>;

impl Interrupt {
    pub fn create_error(state: SqlState, message: impl Into<String>) -> Self {
        Self::Error(SqlError::new(state, message))
    }

    pub fn create_violation(message: impl Into<String>) -> Self {
        Self::Fatal(SqlError::new(SqlState::PROTOCOL_VIOLATION, message))
    }
}

impl From<SqlError> for Interrupt {
    fn from(error: SqlError) -> Self {
        if error.state.is_fatal() {
            Self::Fatal(error)
        } else {
            Self::Error(error)
        }
    }
}

impl From<std::io::Error> for Interrupt {
    fn from(_: std::io::Error) -> Self {
        Self::Disconnected
    }
}
