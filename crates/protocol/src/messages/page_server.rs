//! Writers read pages from a page server, and the controller tells it which logs to upload.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::page::{PageNumber, StartupImage};
use crate::service::define_service;
use crate::{DatabaseId, Epoch, Lsn, Peer, Revision};

define_service! {
    PageServerService: PageServer, PageServerRequest => Result<PageServerResponse, PageServerError>
}

/// The most pages in one [`PageServerRequest::GetPages`].
pub const MAX_PAGES_PER_REQUEST: usize = 256;
/// The position at which the log of an imported database starts.
pub const IMPORT_LSN: Lsn = Lsn(1);

/// Where a database's log is. A request that carries it makes the page server follow that log, so
/// reading needs no controller.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogSource {
    pub database: DatabaseId,
    pub acceptors: Vec<Peer>,
}

/// The order in which an overloaded page server serves reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ReadClass {
    Miss,
    Wake,
    Prefetch,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PageServerRequest {
    /// Waits for ingest to reach `lsn`.
    GetStartupImage {
        source: LogSource,
        lsn: Lsn,
    },
    /// Reads pages as of `lsn`. None of them changed after `last_written_lsn`, so the page server
    /// waits for ingest to reach only that position.
    GetPages {
        source: LogSource,
        lsn: Lsn,
        last_written_lsn: Lsn,
        page_numbers: Vec<PageNumber>,
        class: ReadClass,
    },
    /// Maps a Unix time to the last LSN through `max_lsn` that was committed by then. Waits for
    /// ingest to reach `max_lsn`.
    FindLsn {
        source: LogSource,
        timestamp_us: u64,
        max_lsn: Lsn,
    },
    /// Reports how far each log is ingested. Writers poll it to pace themselves.
    GetProgress(Vec<LogSource>),
    /// Makes this page server the one that uploads the database's layers. The highest generation
    /// wins; a generation is the revision that assigned it. A restart forgets it.
    Attach {
        source: LogSource,
        generation: Revision,
    },
    /// Attaches, then returns once everything through `lsn` is in the object store.
    Flush {
        source: LogSource,
        generation: Revision,
        lsn: Lsn,
    },
    /// The database stopped or moved: stop following it, unless attached after `revision`.
    Detach {
        database: DatabaseId,
        revision: Revision,
    },
    /// Attaches, drops the states that were superseded more than `retention_ms` ago, and deletes
    /// the objects that nothing needs. If `is_stopped`, it then detaches.
    CollectGarbage {
        source: LogSource,
        generation: Revision,
        retention_ms: u64,
        /// The oldest snapshot of an open transaction, which stays readable whatever its age.
        pinned_lsn: Option<Lsn>,
        is_stopped: bool,
    },
    /// Writes the first index of `database`, which refers to the objects of `ancestor` as of `lsn`.
    /// That LSN must be uploaded, and the catalog must already show the branch as pending.
    CreateBranch {
        database: DatabaseId,
        ancestor: DatabaseId,
        lsn: Lsn,
    },
    /// Appends whole pages to the first layer of `database`. Requests must be in page order.
    ImportPages {
        database: DatabaseId,
        first_page_number: PageNumber,
        pages: Bytes,
    },
    /// Puts the imported pages in the object store, as the state at [`IMPORT_LSN`]. Repeat it while
    /// the response is [`PageServerResponse::InProgress`].
    FinishImport(DatabaseId),
    GetStoreUsage,
    /// Records in the object store an epoch that is higher than `above` and any recorded before.
    ClaimEpoch {
        above: Epoch,
    },
    ListStoredDatabases,
    DescribeStoredDatabase(DatabaseId),
    /// Removes a deleted database from the object store, except the objects that branches pin.
    Delete {
        database: DatabaseId,
        pinned_nonces: Vec<u64>,
    },
    /// Starts to load the index of a database that is about to wake. It is only a hint.
    Preload(LogSource),
}

/// A page server's use of the object store since its process started. Sizes are in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreUsage {
    /// The size of the log records that it uploaded.
    pub log_size: u64,
    pub written_size: u64,
    pub write_count: u64,
    /// Batches of blocks. S3 needs one request for each run of nearby blocks in a batch.
    pub read_count: u64,
    pub list_count: u64,
    pub deleted_object_count: u64,
}

/// What a database's newest index says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredDatabase {
    pub end_lsn: Lsn,
    pub borrowed_objects: Vec<BorrowedObject>,
}

/// An object that one database wrote and that a branch of it refers to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BorrowedObject {
    pub owner: DatabaseId,
    pub nonce: u64,
}

/// The objects that a database must not delete, because its branches refer to them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pins {
    /// A branch that is being created may come to refer to any object.
    pub is_branch_pending: bool,
    /// In ascending order.
    pub nonces: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectionReport {
    /// No later index of the database refers to any other object of an ancestor.
    pub borrowed_objects: Vec<BorrowedObject>,
    /// Only the newest state is left, so another collection would free nothing.
    pub is_complete: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub ingested_lsn: Lsn,
    /// The end of what is in the object store. Its generation may be stale, so it is only good
    /// for pacing: a successful [`PageServerRequest::Flush`] is the proof of durability.
    pub uploaded_lsn: Lsn,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PageServerResponse {
    StartupImage(StartupImage),
    /// The pages, in the order of the request.
    Pages(Vec<Bytes>),
    /// `None` if the state at that time is no longer retained.
    Lsn(Option<Lsn>),
    /// One entry for each log of the request.
    Progress(Vec<Progress>),
    Collected(CollectionReport),
    StoreUsage(StoreUsage),
    InProgress,
    Epoch(Epoch),
    StoredIds(Vec<DatabaseId>),
    /// `None` if the database has no index.
    Stored(Option<StoredDatabase>),
    /// The objects that a new branch refers to.
    Branched(Vec<BorrowedObject>),
    Done,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum PageServerError {
    #[error("ingest has reached LSN {ingested_lsn}, but the request needs LSN {required_lsn}")]
    IngestTimeout {
        required_lsn: Lsn,
        ingested_lsn: Lsn,
    },
    #[error("LSN {lsn} is before the oldest retained LSN {oldest_lsn}")]
    NotRetained { lsn: Lsn, oldest_lsn: Lsn },
    #[error("generation {0} has been superseded")]
    StaleGeneration(Revision),
    #[error("the page server is overloaded")]
    Overloaded,
    #[error("invalid request: {0}")]
    InvalidRequest(String),
    #[error("storage failed: {0}")]
    Storage(String),
}
