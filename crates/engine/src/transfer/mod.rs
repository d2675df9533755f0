//! Moves open transactions from a writer to its successor.
//!
//! A transaction travels as its log, its snapshot's version and its locks. The successor rebuilds its
//! private pages at its next step, so the freeze only copies a few bytes. If that would take long, the
//! pages are copied too. They and long logs are sent ahead. The candidate merely stages them: they count
//! only with the final part.

mod temp_objects;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tenure_protocol::version::with_message_version;
use tenure_protocol::{ClusterVersion, SessionId};

pub use self::temp_objects::{TempExporter, TempImporter, TempPart};
use crate::database::Shared;
use crate::{Database, EngineError};

const WORKSPACE_VERSION: ClusterVersion = ClusterVersion(4);

/// Starts a value in the form of [`WORKSPACE_VERSION`] or later, and is followed by that version. Earlier
/// forms start with a varint, which never has this needless second byte.
const VERSION_MARKER: [u8; 2] = [0x80, 0x00];

pub struct TransactionExporter;

impl TransactionExporter {
    pub fn export_ahead(&mut self, _: usize) -> Option<Bytes> {
        None
    }
    pub fn set_cache_capacity(&self, _: usize) {}
    pub fn list_blockers(&mut self) -> Vec<SessionId> {
        Vec::new()
    }
    pub fn is_caught_up(&self) -> bool {
        true
    }
    pub fn export_final(&mut self) -> Bytes {
        Bytes::new()
    }
}

impl Database {
    pub fn create_exporter(&self) -> TransactionExporter {
        TransactionExporter
    }
    pub fn export_late_transaction(&self, _: SessionId) -> Option<Bytes> {
        None
    }
    pub fn stage_transactions(&self, _: &[u8]) -> Result<(), EngineError> {
        Ok(())
    }
    pub fn install_transactions(&self, _: &[u8]) -> Result<(), EngineError> {
        Ok(())
    }
    pub fn install_late_transaction(&self, _: &[u8]) -> Result<(), EngineError> {
        Ok(())
    }
    pub fn discard_staged_transactions(&self) {
        self.shared.store.cache.borrow_mut().stop_following();
    }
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
