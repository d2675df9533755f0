//! Replaces the gateway's process without closing a session.
//!
//! The *predecessor* runs its own command line again, with one end of a socket pair as the
//! *successor's* standard input. The pair has no address, so no other process can connect to it.
//!
//! | Step | What happens | If the successor fails |
//! | --- | --- | --- |
//! | `Prepare` | It gets the listeners, loads its files and reaches a controller | Nothing has changed |
//! | `Start` | It continues the incarnation, and accepts all connections | The predecessor accepts again |
//! | `AdoptSession` | It takes one session's lease, confirms that, and only then uses the socket | The predecessor keeps every unconfirmed session |
//!
//! A session moves between two messages, so a login, a statement or a `COPY` ends where it began.
//! Until the last one has moved, each process includes the other's sessions in what it tells the
//! controller. Each attempt has a new *generation*, which keeps session ids and lease holders apart.

mod channel;
pub(crate) mod main_process;
mod messages;
pub(crate) mod predecessor;
pub(crate) mod successor;

use std::io;
use std::time::Duration;

use tenure_protocol::SqlError;

pub(crate) use self::channel::{Channel, Responder};
pub(crate) use self::messages::{Request, Response, decode, encode};

#[derive(Debug, thiserror::Error)]
pub enum ReplacementError {
    #[error("cannot run {program}: {source}")]
    Spawn { program: String, source: io::Error },
    #[error("the other process has exited")]
    Closed,
    #[error("the new process did not answer within {0:?}")]
    Timeout(Duration),
    #[error("{0}")]
    Refused(String),
    #[error("the processes' messages are incompatible: {0}")]
    Malformed(String),
    #[error("the old process has transfer version {0}, and the new one {expected}; drain and restart the gateway", expected = messages::TRANSFER_VERSION)]
    Version(u32),
    #[error("the new process cannot reach a controller")]
    NoController,
    #[error(transparent)]
    Session(#[from] SqlError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

type Result<T> = std::result::Result<T, ReplacementError>;
