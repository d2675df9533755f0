//! The types with which `openraft` is instantiated.

use std::any::Any;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use openraft::type_config::alias;
use serde::{Deserialize, Serialize};

openraft::declare_raft_types!(
    /// A node id is an index into the member list. Addresses stay out of the log, so that they can
    /// change between runs.
    pub Types:
        D = EncodedCommand,
        R = LocalOutcome,
        Node = openraft::impls::EmptyNode,
        AsyncRuntime = super::clock::RaftRuntime,
);

pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub type Snapshot = alias::SnapshotOf<Types, SnapshotData>;

#[derive(Clone)]
pub enum SnapshotData {
    /// As read from the disk or received from the leader, until it is installed.
    Encoded(Bytes),
    /// Encodes a clone of the state, which shares most of its memory with the current one.
    State(Arc<dyn Fn() -> Vec<u8> + Send + Sync>),
}

impl SnapshotData {
    /// Blocks.
    pub fn into_bytes(self) -> Bytes {
        match self {
            Self::Encoded(bytes) => bytes,
            Self::State(encode_state) => encode_state().into(),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EncodedCommand(pub Bytes);

impl fmt::Display for EncodedCommand {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "command of {} bytes", self.0.len())
    }
}

/// A command's outcome on its way to the proposer. It never leaves the process; `openraft` merely
/// requires the serde traits.
#[derive(Debug, Serialize, Deserialize)]
pub struct LocalOutcome {
    #[serde(skip)]
    pub value: Option<Box<dyn Any + Send + Sync>>,
}
