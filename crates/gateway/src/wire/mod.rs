//! The PostgreSQL wire protocol, version 3.0: a client's socket and the messages on it.

pub(crate) mod backend;
mod client;
pub(crate) mod frontend;
mod socket;

pub(crate) use client::{Client, MAX_MESSAGE_SIZE};
pub(crate) use socket::Socket;
use tenure_protocol::{SqlError, SqlState};

/// An error can quote a value of any size, and a session holds its error without a charge.
const MAX_ERROR_FIELD_SIZE: usize = 8 << 10;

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
        Self::Error(abbreviate_error(SqlError::new(state, message)))
    }

    pub fn create_violation(message: impl Into<String>) -> Self {
        Self::Fatal(SqlError::new(SqlState::PROTOCOL_VIOLATION, message))
    }
}

impl From<SqlError> for Interrupt {
    fn from(error: SqlError) -> Self {
        let error = abbreviate_error(error);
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

pub(crate) fn abbreviate_error(mut error: SqlError) -> SqlError {
    let abbreviate = |text: &str| match text.len() > MAX_ERROR_FIELD_SIZE {
        true => format!(
            "{}...",
            &text[..text.floor_char_boundary(MAX_ERROR_FIELD_SIZE - 3)]
        ),
        false => text.to_owned(),
    };
    error.message = abbreviate(&error.message);
    error.hint = error.hint.as_deref().map(abbreviate);
    error.diagnostics.detail = error.diagnostics.detail.as_deref().map(abbreviate);
    error.context = error.context.as_deref().map(|text| abbreviate(text).into());
    error
}
