//! Writers read pages from a page server, and the controller tells it which logs to upload.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::append::TermHistory;
use super::controller::ScramVerifier;
use crate::page::{PageNumber, StartupImage};
use crate::service::define_service;
use crate::version::FieldSince;
use crate::version::VariantSince;
use crate::{CatalogId, DatabaseId, Epoch, Login, Lsn, NodeId, Peer, Revision, StoreOwner};

define_service! {
    /// A request comes with the caller's catalog, which must own the page server's object store.
    PageServerService: PageServer,
    (Option<CatalogId>, PageServerRequest) => Result<PageServerResponse, PageServerError>
}

/// The most pages in one [`PageServerRequest::GetPages`].
pub const MAX_PAGES_PER_REQUEST: usize = 256;
pub const KEEP_WARM_INTERVAL: Duration = Duration::from_mins(1);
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
        /// The caller's election found that the log ends at `lsn`, so a later record is an error.
        is_log_end: bool,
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
        /// The log is to be sealed at `lsn`, so the call fails if the page server has a later record.
        is_log_end: bool,
    },
    /// The database stopped or moved: stop following it, unless attached after `revision`.
    Detach {
        database: DatabaseId,
        revision: Revision,
    },
    /// Attaches, drops the states that were superseded more than `retention_ms` ago, and deletes
    /// the objects that nothing needs. If `is_stopped`, it then detaches. It fails unless the
    /// index reaches `released_lsn`, since with an outdated one, live layers would be garbage.
    CollectGarbage {
        source: LogSource,
        generation: Revision,
        retention_ms: u64,
        /// The oldest snapshot of an open transaction, which stays readable whatever its age.
        pinned_lsn: Option<Lsn>,
        is_stopped: bool,
        released_lsn: Lsn,
        /// The leader's Unix time, without its recent forward steps. A state expires only by both this
        /// clock and the page server's.
        leader_time_us: Option<u64>,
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
    /// Any catalog may send it.
    DescribeStore,
    /// Gives the store of `owner` to the cluster of `above`, in an epoch that is higher than that of
    /// `above` and than any before. Any catalog may send it, but a running owner objects.
    TakeOverStore {
        owner: Option<StoreOwner>,
        above: CatalogId,
        /// It fails if one of these page servers has another copy of the store.
        peers: Vec<Peer>,
    },
    /// Looks for an object that the caller, another page server, has just written to its own store.
    /// It fails unless the store has `owner`.
    FindProbe {
        owner: StoreOwner,
        nonce: u64,
    },
    ListStoredDatabases,
    ListTombstones,
    DescribeStoredDatabase(DatabaseId),
    /// Makes the index `version`, or the empty one, newer than any of an earlier epoch can be.
    FenceStoredDatabase {
        database: DatabaseId,
        version: Option<(Revision, u64)>,
    },
    /// Records a deletion in the object store, for ever.
    WriteTombstone {
        database: DatabaseId,
        name: String,
        /// It names the database if the operator removes the tombstone from a copy of the store.
        access_record: Option<Box<AccessRecord>>,
    },
    /// Writes the tombstone, and removes the database's objects except those that branches pin.
    Delete {
        database: DatabaseId,
        name: String,
        pinned_nonces: Vec<u64>,
    },
    /// Starts to load the index of a database that is about to wake. It is only a hint.
    Preload(LogSource),
    /// Stores [`StartupImage::writer_hints`] with the next layer. Oversized ones are ignored.
    SetWriterHints(LogSource, Bytes),
    /// Lists the objects that hold the newest records of quiet databases.
    ListBundles,
    /// Adds the records of the named bundle to their databases' indexes, for a restore.
    RecoverBundle(String),
    WriteAccessRecord(Box<AccessRecord>),
    ListAccessRecords(()),
    /// Returns the newest record before the revision.
    ReadAccessRecord((DatabaseId, Revision)),
    WriteAcceptorRecord((NodeId, AcceptorRecord)),
    /// Returns the newest record before the revision.
    ReadAcceptorRecord((NodeId, Revision)),
    ListBranchRecords(()),
    /// Returns what `CreateBranch` returned, even if the branch has lost its index.
    ReadBranchRecord(DatabaseId),
    /// Names the databases that were deleted without an access record, and now have no tombstone.
    ListUndeletedNames(()),
    /// Records the terms of a log, the newest of which has committed its start.
    WriteTermRecord((DatabaseId, TermHistory)),
    ReadTermRecord(DatabaseId),
    /// Replaces the list of the epochs that a restore test has started.
    WriteRestoreTestEpochs(Vec<Epoch>),
    ReadRestoreTestEpochs(()),
    /// Returns those of the databases that have objects of an import.
    FindImports(Vec<DatabaseId>),
    /// Asks for the last commit through the LSN that the page server had in memory when the epoch ended.
    FindIngestedCommit((DatabaseId, Epoch, Lsn)),
    /// Does what [`Self::FenceStoredDatabase`] does for all databases without objects, in one write.
    WriteFenceList(Vec<DatabaseId>),
    /// Asks for the databases of that request in the epoch.
    ReadFenceList(Epoch),
    /// Like [`Self::CreateBranch`], for a database that takes the name of another.
    CreateReplacement(ReplacementIndex),
    /// Asks for every acceptor that has a record.
    ListAcceptorRecords(()),
    /// Keeps an awake database loaded, and its layers in the disk cache. The flag says that it is busy,
    /// which gives it priority there. A writer repeats it in each [`KEEP_WARM_INTERVAL`].
    #[serde(with = "VariantSince::<7>")]
    KeepWarm((LogSource, bool)),
}

/// The first index of `database`, which has at `first_lsn` the state that `source` had at `source_lsn`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplacementIndex {
    pub database: DatabaseId,
    pub source: DatabaseId,
    pub source_lsn: Lsn,
    /// Must exceed `source_lsn`.
    pub first_lsn: Lsn,
    /// The Unix time of the commit at `first_lsn`.
    pub timestamp_us: u64,
}

/// The database whose name another one has taken, in a restore in place or an undeletion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Predecessor {
    pub id: DatabaseId,
    /// The first database of the chain of predecessors.
    pub first_id: DatabaseId,
    pub end_lsn: Lsn,
    /// A Unix time.
    pub replaced_at_us: u64,
}

/// The addresses and disks that an acceptor has had as of `revision`, the current ones last. The
/// object store has it in this encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcceptorRecord {
    pub revision: Revision,
    pub addresses: Vec<SmolStr>,
    pub disk_ids: Vec<u64>,
    #[serde(with = "FieldSince::<6>")]
    pub zone: Option<String>,
    /// The operator has removed the node, which requires that it has no log.
    #[serde(with = "FieldSince::<6>")]
    pub is_removed: bool,
}

/// Who may log in to a database as of `revision`, and its settings. The object store has it in this encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessRecord {
    pub database: DatabaseId,
    pub revision: Revision,
    pub name: String,
    pub verifier: ScramVerifier,
    pub is_suspended: bool,
    pub is_deleted: bool,
    #[serde(with = "FieldSince::<5>")]
    pub logins: Vec<Login>,
    #[serde(with = "FieldSince::<5>")]
    pub predecessor: Option<Predecessor>,
    /// The database's settings, in the catalog's stored encoding. Only controllers decode it.
    #[serde(with = "FieldSince::<7>")]
    pub definition: Vec<u8>,
}

/// A page server's use of the object store since its process started. Sizes are in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreUsage {
    /// The size of the log records that it uploaded.
    pub log_size: u64,
    pub written_size: u64,
    pub write_count: u64,
    /// Indexes, bundles, parts and runs of nearby blocks.
    pub read_count: u64,
    pub list_count: u64,
    pub deleted_object_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreStatus {
    Owned(StoreOwner),
    /// A new store, one that version 0.1.0 wrote, or the wrong location.
    Unowned(StoreSample),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreSample {
    /// Every database that has an object, in ascending order.
    pub ids: Vec<DatabaseId>,
    /// A few of them.
    pub databases: Vec<(DatabaseId, StoredDatabase)>,
    /// Only a store that had an owner has any.
    pub has_tombstones: bool,
    /// Whether a cluster on another machine may use it, which is always true. Only 48f26e56 reads it.
    pub is_remote: bool,
}

impl StoreSample {
    pub fn has_database(&self, id: DatabaseId) -> bool {
        self.ids.binary_search(&id).is_ok()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoredDatabase {
    Indexed(StoredIndex),
    NoIndex,
    /// The newest index or its archive is damaged in this way.
    Unreadable(String),
}

/// What a database's newest index says.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredIndex {
    /// Its generation and sequence.
    pub version: (Revision, u64),
    pub end_lsn: Lsn,
    /// The epoch in which the record at `end_lsn` was uploaded, or a later one once it has expired.
    pub end_epoch: Epoch,
    pub borrowed_objects: Vec<BorrowedObject>,
    /// The size of the database at `end_lsn`, if it has a commit.
    pub page_count: Option<u32>,
    /// The Unix time of the commit at `end_lsn`, by its writer's clock.
    pub end_timestamp_us: Option<u64>,
}

/// An object that one database wrote and that a branch of it refers to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BorrowedObject {
    pub owner: DatabaseId,
    pub nonce: u64,
}

impl BorrowedObject {
    /// Stands for all objects that the owner wrote before the current epoch.
    pub const WILDCARD_NONCE: u64 = 0;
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
    Store(StoreStatus),
    Owner(StoreOwner),
    MissingProbe {
        /// Whether the catalog has accepted the store that lacks it.
        is_accepted: bool,
    },
    StoredIds(Vec<DatabaseId>),
    BundleNames(Vec<String>),
    Stored(StoredDatabase),
    /// The objects that a new branch refers to.
    Branched(Vec<BorrowedObject>),
    Done,
    AccessRecord(Option<Box<AccessRecord>>),
    CorruptAccessRecord(Revision),
    AcceptorRecord(AcceptorRecord),
    UndeletedNames(Vec<(DatabaseId, String)>),
    TermRecord(TermHistory),
    RestoreTestEpochs(Vec<Epoch>),
    /// A `Flush` with `is_log_end` has uploaded nothing, because the index is corrupt or missing.
    DamagedIndex(()),
    /// The epoch and checksum of the location at which the page server has found a probe.
    FoundProbe((Epoch, u32)),
    /// The commit's LSN and Unix time in microseconds.
    IngestedCommit(Option<(Lsn, u64)>),
    CorruptFenceList(()),
    AcceptorIds(Vec<NodeId>),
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
    #[error("the object store does not belong to the caller's cluster and epoch")]
    OtherOwner,
    #[error("the page server is overloaded")]
    Overloaded,
    #[error("invalid request: {0}")]
    InvalidRequest(String),
    #[error("storage failed: {0}")]
    Storage(String),
}

/// An object that a page server has written. It stays until a newer index or a tombstone exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreWrite {
    Layer {
        database: DatabaseId,
        version: (Revision, u64),
        nonce: u64,
    },
    Index {
        database: DatabaseId,
        version: (Revision, u64),
    },
    Tombstone(DatabaseId),
    /// The nonce of the object that ends a verification of the store. It is never deleted.
    JoinMarker(u64),
}
