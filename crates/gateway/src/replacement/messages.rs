//! What two processes of one gateway tell each other.
//!
//! They are usually of different builds, so the encoding is MessagePack with field names. A new
//! field that is an `Option` or has `#[serde(default)]` is compatible with an older predecessor.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tenure_node::NodeState;
use tenure_protocol::messages::gateway_control::{GatewayRequest, GatewayResponse};

use super::{ReplacementError, Result};
use crate::process::Termination;

/// Raise it for any other change to these messages or to a session's image, and for a new field
/// that an older successor must not ignore.
pub(super) const TRANSFER_VERSION: u32 = 1;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Comes first, and never changes.
    CheckVersion(u32),
    /// Has the descriptors of [`Sockets`](crate::process::Sockets).
    Prepare {
        generation: u32,
        mock_salt_key: [u8; 32],
        connection_count: usize,
    },
    Start {
        node: NodeState,
        accepted_count: u64,
        session_count: u32,
    },
    /// Has the session's encoded image, and its socket as descriptor.
    AdoptSession(Bytes),
    /// The predecessor's remaining sessions. The response shows that the successor is alive.
    ReportSessionCount(u32),
    /// From either process. The recipient answers for itself and for the processes beyond it.
    Control(GatewayRequest),
    /// From the successor.
    TerminateSessions(Termination),
    /// From a successor that is being replaced in turn, so its predecessor may never accept again.
    ForbidResumption,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Response {
    Done,
    Control(GatewayResponse),
    /// The request had no effect.
    Refused(String),
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    let bytes = rmp_serde::to_vec_named(value);
    bytes.expect("every message is serializable").into()
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    rmp_serde::from_slice(bytes).map_err(|error| ReplacementError::Malformed(error.to_string()))
}
