//! Failures of the process and of its storage.

use std::error::Error as _;
use std::io;
use std::path::PathBuf;

use tenure_node::NodeError;
use tenure_protocol::messages::controller::ControllerError;
use tenure_protocol::messages::page_server::PageServerError;
use tenure_protocol::record::RecordError;
use tenure_protocol::{CatalogId, DatabaseId, Epoch, Lsn, NodeId};

/// A failure to start the page server.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Node(#[from] NodeError),
    #[error("cannot use the directory {path}: {source}")]
    Directory { path: PathBuf, source: io::Error },
    #[error("--object-store {0:?} is neither a directory nor an s3://bucket/prefix URL")]
    UnsupportedObjectStore(String),
    #[error("cannot open the object store: {0}")]
    ObjectStore(#[from] object_store::Error),
}

/// A failure to confirm that the object store belongs to the catalog.
#[derive(Debug, thiserror::Error)]
pub(crate) enum OwnershipError {
    #[error("cannot use the object store: {0}")]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Refused(#[from] ControllerError),
    #[error(
        "waiting for the controllers and acceptors to check the object store. An awake database \
         needs a running acceptor, on an empty directory if their disks are lost"
    )]
    Undecided,
    #[error(
        "the object store is an outdated copy: it lacks recent uploads, such as LSN {lsn} of \
         database {database}. Mount the store or correct --object-store. If only this copy is \
         left, restore the catalog onto it"
    )]
    OutdatedCopy { database: DatabaseId, lsn: Lsn },
    #[error(
        "{0} uses another copy of the object store. Give all page servers the same \
         --object-store. To move the store, stop all of them before you copy it"
    )]
    OtherCopy(NodeId),
    #[error(
        "the object store is an outdated copy: it has never had database {0}. Mount the store or \
         correct --object-store. If only this copy is left, restore the catalog onto it. Only if \
         this is the current store and has lost that database, create its empty object `created/{0}`"
    )]
    MissingDatabase(DatabaseId),
    #[error(
        "the object store is an outdated copy: it lacks the tombstone `deleted/{0}`. Mount the \
         store or correct --object-store. If only this copy is left, restore the catalog onto it"
    )]
    MissingTombstone(DatabaseId),
    #[error(
        "{0} is up but does not answer this page server, so it may use another copy of the object \
         store. Repair the link between the two"
    )]
    SilentPeer(NodeId),
    #[error(
        "the object store has been copied or moved, and {silent_node} is silent, so this page server \
         cannot rule out that the cluster uses another copy. Correct --object-store, or bring that \
         node back. Only if this store is current and no page server runs on another, create its \
         empty object `{record_path}`"
    )]
    UnconfirmedCopy {
        silent_node: String,
        record_path: String,
    },
    #[error(
        "the object store is an outdated copy: it lacks a page server's last write, and the uploads of \
         database {database} cannot be checked. Mount the current store, or bring that database's \
         acceptors or index back. Only if this store is current, create its empty object `{record_path}`"
    )]
    UnconfirmedRollback {
        database: DatabaseId,
        record_path: String,
    },
    #[error(
        "the object store ignores If-None-Match, so page servers could overwrite each other's \
         objects. Use an S3 server that supports it"
    )]
    UnconditionalWrites,
}

impl OwnershipError {
    /// Returns whether the store has been shown to be a copy, as opposed to a check that failed.
    pub fn is_copy(&self) -> bool {
        matches!(
            self,
            Self::OutdatedCopy { .. }
                | Self::OtherCopy(_)
                | Self::MissingDatabase(_)
                | Self::MissingTombstone(_)
        )
    }
}

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error(transparent)]
    ObjectStore(#[from] object_store::Error),
    #[error(transparent)]
    Record(#[from] RecordError),
    #[error("cannot access the object store's directory: {0}")]
    Directory(#[from] io::Error),
    #[error("the object store is unmounted, moved or deleted: it has no object `owner`")]
    MissingOwner,
    #[error(
        "the object `owner` is corrupt or from a later version; if it is corrupt, delete it and \
         restart a page server, whose notice then has the right contents"
    )]
    UnreadableOwner,
    #[error(
        "the object store now belongs to {0}; if a restore has taken it over, restart this node \
         with the restored controllers, and otherwise mount the right store"
    )]
    OtherOwner(CatalogId),
    #[error(
        "a running cluster uses this object store; to rehearse a restore, use a copy of the store. \
         If that cluster has lost its controllers, restart its page servers with these, or stop them"
    )]
    InUse,
    #[error(
        "the object store names no cluster, as under version 0.1.0, and its contents do not rule out \
         another one. Check --object-store. Only if it is this cluster's store or a copy of it, and no \
         node of 0.1.0 uses it, start the page servers or `tenure up` with --adopt-store"
    )]
    UnconfirmedAdoption,
    #[error("the object store may have been replaced by a copy, and is being checked again")]
    Replaced,
    #[error("another restore has claimed epoch {0} of the object store")]
    LaterClaim(Epoch),
    #[error("another restore onto this object store has started")]
    OtherRestore,
    #[error("database {0} has been deleted")]
    Deleted(DatabaseId),
    #[error("{0} is corrupt")]
    Corrupt(String),
    #[error("{object} has format version {version}, which this build cannot read")]
    UnknownVersion { object: String, version: u16 },
    #[error(
        "no index reaches LSN {0}, which the acceptors have trimmed; restore the missing objects"
    )]
    MissingIndex(Lsn),
    #[error("ingest is paused at --memory-limit-mib, and no acceptor sends LSN {0}")]
    MissingRecord(Lsn),
    #[error(
        "a writer's clock was wrong between LSN {0} and LSN {1}, so the timestamp names no single \
         state; give an LSN instead"
    )]
    UnorderedCommits(Lsn, Lsn),
    #[error("another process published a newer index")]
    IndexConflict,
    #[error("a request to the object store timed out")]
    Timeout,
    #[error("a block is not cached")]
    NotCached,
    #[error("the task was cancelled")]
    Cancelled,
}

impl StorageError {
    /// A missing object means that the index in use is outdated.
    pub(crate) fn is_not_found(&self) -> bool {
        matches!(
            self,
            Self::ObjectStore(object_store::Error::NotFound { .. })
        )
    }
}

/// Returns the status of the response that caused `error`, if there was one.
pub(crate) fn find_http_status(error: &object_store::Error) -> Option<u16> {
    std::iter::successors(error.source(), |&error| error.source()).find_map(|error| {
        Some(
            error
                .downcast_ref::<object_store::RetryError>()?
                .status()?
                .as_u16(),
        )
    })
}

impl From<bytes::TryGetError> for StorageError {
    fn from(error: bytes::TryGetError) -> Self {
        Self::Record(error.into())
    }
}

impl From<tokio::task::JoinError> for StorageError {
    fn from(_: tokio::task::JoinError) -> Self {
        Self::Cancelled
    }
}

impl From<StorageError> for PageServerError {
    fn from(error: StorageError) -> Self {
        match error {
            StorageError::Deleted(_) | StorageError::UnorderedCommits(..) => {
                Self::InvalidRequest(error.to_string())
            }
            _ => Self::Storage(error.to_string()),
        }
    }
}
