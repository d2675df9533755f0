//! The controller inspects, seals and removes an acceptor's logs.

use serde::{Deserialize, Serialize};

use super::append::{LogExtent, LogPosition};
use crate::service::define_service;
use crate::{DatabaseId, Lsn, NodeId, Revision, Seal, Term};

define_service! {
    AcceptorControlService: AcceptorControl, AcceptorRequest => AcceptorResponse
}

/// What the catalog said about one log at `revision`. A restarted acceptor may rely on it only if
/// `revision` is not lower than its incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CatalogLog {
    pub database: DatabaseId,
    pub revision: Revision,
    pub newest_term: Term,
    /// Set while the database is cleanly stopped. Its term is then `newest_term`.
    pub seal: Option<Seal>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AcceptorRequest {
    GetLogStatus(DatabaseId),
    /// Installs seals, which release the logs' records.
    Adopt(Vec<CatalogLog>),
    /// The database was deleted, or this acceptor left its membership at `term`. The acceptor drops
    /// the records and counts toward no term through `term`.
    Remove {
        database: DatabaseId,
        term: Term,
    },
    /// The catalog is being restored. Every log promises `term` and recovers again, as after a
    /// restart. Another node at the address of `acceptor` does nothing, and answers `Done`.
    Fence {
        acceptor: NodeId,
        term: Term,
    },
    /// A restore compares the record with the uploaded one.
    DescribeRecord((DatabaseId, Lsn)),
    /// A restore compares the disk with the one that the object store has recorded.
    DescribeDisk(()),
    GetLogExtent(DatabaseId),
    /// Drops the uncommitted records after the LSN, if the log is still fenced at the term.
    TruncateFencedLog((DatabaseId, Term, Lsn)),
}

/// An acceptor's data directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskStatus {
    /// Random, or 0 if the directory has no space for one.
    pub id: u64,
    /// Whether it started empty, and has not caught up since.
    pub is_new: bool,
    /// Whether a start found its journal missing, corrupt or torn, and it has not caught up since.
    pub is_damaged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordStatus {
    pub timestamp_us: u64,
    /// Whether this acceptor knows that it is.
    pub is_committed: bool,
}

/// A log as [`AcceptorRequest::Fence`] found it. No earlier term can change it any more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FencedLog {
    pub database: DatabaseId,
    pub promised_term: Term,
    pub position: LogPosition,
    pub trim_lsn: Lsn,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogStatus {
    pub promised_term: Term,
    pub flush_lsn: Lsn,
    pub commit_lsn: Lsn,
    pub trim_lsn: Lsn,
    pub is_recovering: bool,
    /// The messages refused for a stale term since the process started.
    pub stale_term_refusal_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AcceptorResponse {
    /// `None` for an unknown log.
    LogStatus(Option<LogStatus>),
    Fenced(Vec<FencedLog>),
    Done,
    Record(RecordStatus),
    Disk(DiskStatus),
    LogExtent(LogExtent),
}
