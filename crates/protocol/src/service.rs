//! Binds each conversation between nodes to its two message types.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Names a service in the connection handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ServiceKind {
    Probe,
    Controller,
    Raft,
    ComputeControl,
    GatewayControl,
    AcceptorControl,
    Session,
    Handoff,
    Append,
    LogFeed,
    PageServer,
    TrustDisk,
    Ping,
    LinkCheck,
    Relay,
}

/// A conversation that one connection carries, for any number of databases.
///
/// A *stream* service exchanges ordered messages in both directions. A *call* service answers each
/// request with exactly one response.
pub trait Service: 'static {
    const KIND: ServiceKind;
    /// What the connecting node sends.
    type Request: Serialize + DeserializeOwned + Send + Sync + 'static;
    /// What the listening node sends.
    type Response: Serialize + DeserializeOwned + Send + Sync + 'static;
}

macro_rules! define_service {
    ($(#[$documentation:meta])* $name:ident: $kind:ident, $request:ty => $response:ty) => {
        $(#[$documentation])*
        #[derive(Debug)]
        pub enum $name {}

        impl $crate::Service for $name {
            const KIND: $crate::ServiceKind = $crate::ServiceKind::$kind;
            type Request = $request;
            type Response = $response;
        }
    };
}

pub(crate) use define_service;
