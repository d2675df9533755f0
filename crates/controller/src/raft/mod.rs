//! Replicates a [`StateMachine`] across the controllers with `openraft`.
//!
//! A [`Replica`] is one member's handle. Commands travel through the Raft log as opaque bytes, and
//! a command's log index is its [`Revision`] within the catalog's epoch. The state lives in memory; on disk are the log and
//! the latest snapshot.
//!
//! Plain Raft assumes that a disk never forgets. Tenure lets one controller's disk come back empty,
//! outdated or corrupt, so every start goes through the rules in [`restart`].

mod clock;
mod compaction;
mod file_format;
mod log_file;
mod log_store;
mod members;
mod network;
mod origin;
#[cfg(test)]
mod released_logs;
mod replica;
pub mod restart;
mod restore_epoch;
mod service;
mod snapshot;
mod state_store;
mod storage;
mod supervisor;
#[cfg(test)]
mod tests;
mod timeouts;
mod types;

use std::io;

use tenure_protocol::{Epoch, Revision};

#[cfg(test)]
pub(crate) use network::RaftService;
pub use replica::{Leadership, Replica, ReplicaConfig, ReplicaError};
pub use storage::OpenError;

/// The contents of a log entry or a snapshot. `decode` must accept what any earlier build encoded.
pub trait Payload: Sized {
    fn encode(&self) -> Vec<u8>;

    /// Writes what [`Self::encode`] returns.
    fn write_encoding(&self, writer: &mut dyn io::Write) -> io::Result<()> {
        writer.write_all(&self.encode())
    }

    fn decode(bytes: &[u8]) -> io::Result<Self>;
}

/// The replicated state. Its encoding is the snapshot, so it must round-trip completely. A clone must be
/// cheap, since commands wait for it.
pub trait StateMachine: Clone + Default + Payload + Send + Sync + 'static {
    type Command: Payload + Send + 'static;
    type Outcome: Send + Sync + 'static;

    /// Applies a committed command. `revision` is never zero and increases strictly, with gaps.
    ///
    /// It must be deterministic and free of side effects: it runs on every replica, and again after a
    /// restart.
    fn apply(&mut self, revision: Revision, command: Self::Command) -> Self::Outcome;

    /// Returns whether the time to apply `command` grows with the state. Readers then keep the previous state meanwhile.
    fn is_slow(_command: &Self::Command) -> bool {
        false
    }

    /// Returns the number of items that a snapshot has to encode.
    fn count_items(&self) -> usize {
        0
    }

    /// Returns whether this state was made to replace another log's, which a member may then discard.
    fn is_restored(&self) -> bool {
        false
    }

    /// Returns the epoch of the latest restore that has begun.
    fn get_epoch(&self) -> Epoch {
        Epoch::ZERO
    }

    /// Returns an epoch that had begun when `command` was proposed.
    fn get_proposal_epoch(_command: &Self::Command) -> Epoch {
        Epoch::ZERO
    }
}
