//! The parts of a transfer, and their encoding.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tenure_pages::{LastWrittenLsns, PageVersion, Version};
use tenure_protocol::statement::SchemaId;
use tenure_protocol::version::with_message_version;
use tenure_protocol::{ClusterVersion, Lsn, SessionId, VersionRange};
use tenure_transaction::{LockDelta, LockTableImage, NotificationQueue};

use super::delta::TransactionDelta;
use super::image::TransactionImage;
use crate::interface::{EngineError, create_transfer_error};
use crate::locks::{AdvisoryLocks, LocksImage};
use crate::sequences::Sequences;
use crate::state::DatabaseState;

/// Starts each value, and is followed by the version of its encoding.
const VERSION_MARKER: [u8; 2] = [0x80, 0x00];

/// What the candidate lacked at one moment before the freeze.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Batch {
    /// With the LSN through which they are complete.
    pub recent_writes: Option<(LastWrittenLsns, Lsn)>,
    /// The snapshots whose page versions the candidate must keep, if they have changed.
    pub snapshot_lsns: Option<Vec<Lsn>>,
    pub superseded_pages: Vec<PageVersion>,
    /// Each is an encoded [`CommitDelta`](tenure_transaction::CommitDelta).
    pub commits: Vec<Bytes>,
    pub locks: LockDelta,
    pub ended_transactions: Vec<SessionId>,
    pub transactions: Vec<(SessionId, TransactionDelta)>,
}

/// A piece of an encoded [`Batch`].
#[derive(Serialize, Deserialize)]
pub(super) struct AheadPart {
    pub data: Bytes,
    pub is_last: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct FinalPart {
    /// Completes a batch that the freeze interrupted.
    pub remainder: Option<AheadPart>,
    pub head: Version,
    /// The id under which gateways know the schema of `head`.
    pub schema: SchemaId,
    pub batch: Batch,
    pub transactions: Vec<TransactionImage>,
    pub lock_table: LockTableImage,
    pub locks: LocksImage,
    pub advisory_locks: Vec<(SessionId, AdvisoryLocks)>,
    pub late_readers: Vec<SessionId>,
    /// See [`DatabaseState::transit_snapshots`].
    pub transit_snapshots: Vec<(SessionId, Lsn)>,
    pub sequences: Sequences,
    pub notifications: NotificationQueue,
}

/// A transaction whose read outlasted the freeze.
#[derive(Serialize, Deserialize)]
pub(super) struct LatePart {
    pub head: Version,
    pub transaction: TransactionImage,
}

impl Batch {
    pub fn is_empty(&self) -> bool {
        self.recent_writes.is_none()
            && self.snapshot_lsns.is_none()
            && self.superseded_pages.is_empty()
            && self.commits.is_empty()
            && self.locks.is_empty()
            && self.ended_transactions.is_empty()
            && self.transactions.is_empty()
    }
}

pub(super) fn get_part_version(shared: &DatabaseState) -> ClusterVersion {
    shared.store.storage.get_cluster_version()
}

pub(super) fn encode_with_version(version: ClusterVersion, value: &impl Serialize) -> Bytes {
    let encode = || postcard::to_vec(&(VERSION_MARKER, version.0.to_le_bytes(), value));
    (with_message_version(version, encode).expect("every part has a postcard encoding")).into()
}

pub(super) fn decode_part<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, EngineError> {
    let (version, bytes) = split_version(bytes)?;
    if !VersionRange::SUPPORTED.contains(version) {
        return Err(create_transfer_error(format!(
            "a part has the encoding of version {version}"
        )));
    }
    with_message_version(version, || postcard::from_bytes_exact(bytes))
        .map_err(create_transfer_error)
}

fn split_version(bytes: &[u8]) -> Result<(ClusterVersion, &[u8]), EngineError> {
    let (version, rest) = (bytes.strip_prefix(&VERSION_MARKER))
        .and_then(<[u8]>::split_first_chunk)
        .ok_or_else(|| create_transfer_error("a part has no version"))?;
    Ok((ClusterVersion(u16::from_le_bytes(*version)), rest))
}
