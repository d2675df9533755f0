//! Moves open transactions from a writer to its successor.
//!
//! A transaction travels as its log, its snapshot's version and its locks. The successor rebuilds its
//! private pages at its next step, so the freeze only copies a few bytes. If that would take long, the
//! pages are copied too. They and long logs are sent ahead. The candidate merely stages them: they count
//! only with the final part.

mod export;
mod image;
mod import;
mod method;
mod temp_objects;
mod workspace;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tenure_protocol::statement::StateId;
use tenure_protocol::version::{FieldSince, with_message_version};
use tenure_protocol::{ClusterVersion, SessionId};

pub use self::export::TransactionExporter;
use self::image::{LogSuffix, TransactionImage};
pub(crate) use self::import::StagedTransactions;
pub(crate) use self::method::TransferMethod;
use self::method::WORKSPACE_VERSION;
pub use self::temp_objects::{TempExporter, TempImporter, TempPart};
use self::workspace::WorkspaceDelta;
use crate::EngineError;
use crate::database::Shared;
use crate::id_floors::IdFloors;
use crate::locks::{AdvisoryLocks, Predictions, ReleaseHistory, SuspendedWaits, Tickets};
use crate::pages::{LastWrittenLsns, PageVersion, Version};
use crate::rowids::RowidSequences;
use crate::temp_ids::TempIds;

/// Starts a value in the form of [`WORKSPACE_VERSION`] or later, and is followed by that version. Earlier
/// forms start with a varint, which never has this needless second byte.
const VERSION_MARKER: [u8; 2] = [0x80, 0x00];

/// What the candidate lacked at one moment before the freeze.
#[derive(Serialize, Deserialize)]
struct AheadBatch<'a> {
    head: Version,
    recent_writes: Option<LastWrittenLsns>,
    ended_transactions: Vec<StateId>,
    transactions: Vec<(StateId, Option<Version>, LogSuffix<'a>)>,
    superseded_pages: Vec<PageVersion>,
    #[serde(with = "FieldSince::<4>")]
    workspaces: Vec<(StateId, WorkspaceDelta<'a>)>,
}

/// A piece of an encoded [`AheadBatch`].
#[derive(Serialize, Deserialize)]
struct AheadPart {
    data: Bytes,
    is_last: bool,
}

#[derive(Serialize, Deserialize)]
struct FinalPart<'a> {
    /// Completes a batch that the freeze interrupted.
    remainder: Option<AheadPart>,
    head: Version,
    recent_writes: Option<LastWrittenLsns>,
    /// In the order of their first locks.
    transactions: Vec<TransactionImage<'a>>,
    advisory_locks: Vec<(SessionId, AdvisoryLocks)>,
    tickets: Tickets,
    rowid_sequences: RowidSequences,
    predictions: Predictions,
    #[serde(with = "FieldSince::<4>")]
    advisory_releases: Option<ReleaseHistory>,
    #[serde(with = "FieldSince::<4>")]
    id_floors: IdFloors,
    #[serde(with = "FieldSince::<4>")]
    suspended_waits: SuspendedWaits,
    #[serde(with = "FieldSince::<4>")]
    rolled_back_temp_ids: Vec<(SessionId, TempIds)>,
}

/// A transaction whose read outlasted the freeze.
#[derive(Serialize, Deserialize)]
struct LatePart<'a> {
    head: Version,
    transaction: TransactionImage<'a>,
}

fn encode(shared: &Shared, value: &impl Serialize) -> Bytes {
    let version = shared.store.storage.get_cluster_version();
    let bytes = with_message_version(version, || match version >= WORKSPACE_VERSION {
        true => postcard::to_vec(&(VERSION_MARKER, version.0.to_le_bytes(), value)),
        false => postcard::to_vec(value),
    });
    bytes.expect("every part has a postcard encoding").into()
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, EngineError> {
    let header = bytes
        .strip_prefix(&VERSION_MARKER)
        .and_then(<[u8]>::split_first_chunk);
    let (version, bytes) = match header {
        Some((version, rest)) => (ClusterVersion(u16::from_le_bytes(*version)), rest),
        None => (ClusterVersion::FIRST_NEGOTIATED, bytes),
    };
    with_message_version(version, || postcard::from_bytes_exact(bytes))
        .map_err(|error| EngineError::InvalidTransfer(error.to_string()))
}

#[cfg(test)]
mod tests {
    use tenure_golden::{Schema, assert_golden};

    use super::*;

    #[test]
    fn parts_have_the_golden_encoding_of_their_version() {
        assert_golden("transfer", |version| {
            let mut schema = Schema::new(version);
            schema.add_type::<AheadBatch>("ahead batch");
            schema.add_type::<FinalPart>("final part");
            schema.add_type::<LatePart>("late part");
            schema.add_type::<temp_objects::Contents>("temp objects");
            schema.to_string()
        });
    }
}
