//! Why a restore fails, and what the operator can do about it.

use smol_str::SmolStr;
use tenure_protocol::{NodeId, Peer, StoreOwner};

use super::backup::BackupError;
use super::plan::DamagedDatabase;
use crate::catalog::CatalogError;
use crate::driver::{DuplicateAcceptor, StoreError};
use crate::raft::ReplicaError;
use crate::requests::RequestError;

const MAX_EXAMPLE_COUNT: usize = 10;

#[derive(Debug, thiserror::Error)]
pub(crate) enum RestoreError {
    #[error(transparent)]
    Request(#[from] RequestError),
    #[error(transparent)]
    Backup(#[from] BackupError),
    #[error("another restore is running")]
    ConcurrentRestore,
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    DuplicateAcceptor(#[from] DuplicateAcceptor),
    #[error("no page server has the backup's object store. {}", .0.join(". "))]
    NoObjectStore(Vec<String>),
    #[error(
        "the backup's cluster is still running, with a controller at {0}; to rehearse a restore, \
         use another cluster secret and a copy of the object store"
    )]
    ClusterRunning(String),
    #[error(
        "version 0.1.0 wrote this object store, and its page server at {0} may still use it. Stop \
         that one. Only if it is gone, or this store is a copy, put the line `{1}` in the store's \
         object `owner`, and repeat the restore"
    )]
    UnownedStoreInUse(String, StoreOwner),
    #[error(
        "acceptor {0} does not answer. Start it with these controllers, or if it is gone for good, \
         leave it out of --acceptors, and run `tenure node remove {0}`"
    )]
    SilentAcceptor(NodeId),
    #[error(
        "the disk of {id} at {address} was replaced by a process at {1}, and restoring with the wrong one \
         loses commits. If the replacement took over this disk's data and still exists, start it instead \
         of this one. If it is lost, or was an empty start by mistake whose commits you can give up, keep this one and remove \
         `acceptors/{id}/` from the object store. Then repeat the restore",
        address = .0.address, id = .0.id
    )]
    ReplacedAcceptor(Peer, SmolStr),
    #[error(
        "an acceptor may be missing or empty, and the object store has no record of the disk of {}. \
         A disk that had been replaced would now lose commits. Start each acceptor \
         that still exists on the disk that it last ran on, and repeat the restore with --trust-disks",
        .0.join(", ")
    )]
    UnrecordedDisks(Vec<String>),
    #[error("{0} runs but does not register; restart it with these controllers, or stop it")]
    Unregistered(NodeId),
    #[error("acceptor {0} started during the restore, and may hold commits; repeat the restore")]
    LateAcceptor(NodeId),
    #[error(
        "acceptor {0} has taken part in a restore that this object store has not: the store is an \
         outdated copy, or another restore is running"
    )]
    LaterEpoch(NodeId),
    #[error(
        "list every acceptor that still exists with --acceptors, including any that was added \
         after the backup, which has {}",
        .0.join(",")
    )]
    NoAcceptorList(Vec<String>),
    #[error(
        "databases that may lack a majority of their acceptors: {}, such as {}. They can lose their \
         newest commits, and get transactions that had failed. The acceptors known to be absent or \
         empty are [{}]. Start each acceptor that still exists on the disk that it last ran on, or \
         accept that with --trust-disks. The leader's log lists all",
        names.len(),
        join_examples(names, ", "),
        lost_acceptors.join(", ")
    )]
    MissingMajority {
        names: Vec<String>,
        lost_acceptors: Vec<String>,
    },
    #[error(
        "databases with missing or damaged objects: {}. {}. Put the objects back and repeat the \
         restore, or pass --skip-damaged to restore the other databases. The leader's log lists all",
        .0.len(),
        join_examples(.0, "; ")
    )]
    DamagedDatabases(Vec<DamagedDatabase>),
    #[error(
        "the outcome of the restore's last step is unknown: {0}. Repeat the restore unless \
         `tenure db list` shows the databases"
    )]
    UnknownOutcome(ReplicaError),
}

impl From<CatalogError> for RestoreError {
    fn from(error: CatalogError) -> Self {
        Self::Request(error.into())
    }
}

fn join_examples(items: &[impl ToString], separator: &str) -> String {
    let examples = items.iter().take(MAX_EXAMPLE_COUNT);
    Vec::from_iter(examples.map(ToString::to_string)).join(separator)
}
