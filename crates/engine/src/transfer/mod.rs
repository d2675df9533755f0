//! Moves open transactions from a writer to its successor.
//!
//! A transaction travels as its log, its snapshot's version and its locks, without its private pages.
//! The successor rebuilds those at the transaction's next step, so the freeze only copies bytes. Long
//! logs are sent ahead. The candidate merely stages them: they count only with the final part.

mod export;
mod image;
mod import;
mod temp_objects;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tenure_protocol::SessionId;
use tenure_protocol::statement::StateId;

pub use self::export::TransactionExporter;
use self::image::{LogSuffix, TransactionImage};
pub(crate) use self::import::StagedTransactions;
pub use self::temp_objects::{TempExporter, TempImporter, TempPart};
use crate::EngineError;
use crate::locks::{AdvisoryLocks, Predictions, Tickets};
use crate::pages::{LastWrittenLsns, PageVersion, Version};
use crate::rowids::RowidSequences;

/// What the candidate lacked at one moment before the freeze.
#[derive(Serialize, Deserialize)]
struct AheadBatch<'a> {
    head: Version,
    recent_writes: Option<LastWrittenLsns>,
    ended_transactions: Vec<StateId>,
    transactions: Vec<(StateId, Option<Version>, LogSuffix<'a>)>,
    superseded_pages: Vec<PageVersion>,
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
}

/// A transaction whose read outlasted the freeze.
#[derive(Serialize, Deserialize)]
struct LatePart<'a> {
    head: Version,
    transaction: TransactionImage<'a>,
}

fn encode(value: &impl Serialize) -> Bytes {
    let bytes = postcard::to_vec(value);
    bytes.expect("every part has a postcard encoding").into()
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, EngineError> {
    postcard::from_bytes_exact(bytes)
        .map_err(|error| EngineError::InvalidTransfer(error.to_string()))
}

#[cfg(test)]
mod tests {
    use tenure_golden::{Schema, assert_golden};

    use super::*;

    #[test]
    fn parts_have_the_golden_encoding_of_their_version() {
        assert_golden("transfer", |_| {
            // A part is encoded outside a connection, so it has one form in every version.
            let mut schema = Schema::new(tenure_protocol::ClusterVersion::NEWEST);
            schema.add_type::<AheadBatch>("ahead batch");
            schema.add_type::<FinalPart>("final part");
            schema.add_type::<LatePart>("late part");
            schema.add_type::<temp_objects::Contents>("temp objects");
            schema.to_string()
        });
    }
}
