//! The controller starts, moves and stops writers.
//!
//! The controller only sets these operations in motion. A writer drives its own election and
//! handoff, and reports through [`super::controller`].

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::handoff::PhaseDurations;
use super::session::PinReason;
use super::standby::{CachedPages, StandbySpec};
use super::thread_load::ThreadLoad;
use super::usage::{UsageReport, UsageReportId};
use crate::page::PageNumber;
use crate::service::define_service;
use crate::version::{FieldSince, VariantSince};
use crate::{
    DatabaseId, DatabaseSettings, HandoffId, Lsn, Membership, Peer, Revision, SessionId,
    SessionStatePolicy, Term, TermGrant, WriterId, WriterLocation,
};

/// A pending writer that the catalog has dropped gets no message, and learns that only by its election.
pub const MAX_PENDING_TIME: Duration = Duration::from_secs(30);

define_service! {
    /// Calls to one compute shard.
    ComputeControlService: ComputeControl, ComputeRequest => ComputeResponse
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ComputeRequest {
    /// Creates a writer unless it exists. The shard refuses it with [`ComputeResponse::Unknown`] if
    /// the node has restarted or the writer was removed, so a term never reaches two instances.
    Start(Box<WriterSpec>),
    ListWriters,
    /// Reports what the shard's writers have used since the previous call.
    TakeLoad,
    /// Returns the report that follows `recorded_id`, the shard's last one in the catalog.
    GetUsage {
        recorded_id: UsageReportId,
    },
    /// Counts the writers that have passed their database on and still run a read.
    CountLateReaders,
    /// Returns the oldest LSN that the writer or a successor may read. `Busy` means that some of its
    /// transactions are on their way to another writer.
    GetOldestSnapshot(WriterId),
    Writer(WriterId, WriterCommand),
    /// Creates the writers of a batch of failovers, as `Start` does, but leaves them *pending*. One begins
    /// its election at its first message from a gateway or the controller, or after [`MAX_PENDING_TIME`].
    #[serde(with = "VariantSince::<7>")]
    CreateWriters(Vec<WriterSpec>),
    /// Reports on the shard's thread since the previous call.
    #[serde(with = "VariantSince::<7>")]
    TakeThreadLoad(()),
    /// Lists all standbys that the shard should have. The leader repeats it each second.
    #[serde(with = "VariantSince::<7>")]
    SetStandbys(Vec<StandbySpec>),
    /// A standby asks which of these pages the writer has cached. `Busy` means that it does not serve yet.
    #[serde(with = "VariantSince::<7>")]
    ListCachedPages((WriterId, Range<PageNumber>)),
}

/// The settings of a writer that can change while it runs. The highest revision wins.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriterConfig {
    pub revision: Revision,
    pub settings: DatabaseSettings,
    /// In order of preference for reads.
    pub page_servers: Vec<Peer>,
    /// Whether a pinned writer may use more than its size.
    #[serde(with = "FieldSince::<7>")]
    pub is_autoscaled: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriterSpec {
    pub database: DatabaseId,
    pub database_name: String,
    pub location: WriterLocation,
    /// The incarnation of the compute node that the controller assigned.
    pub node_incarnation: Revision,
    pub config: WriterConfig,
    pub start: WriterStart,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WriterStart {
    /// A wake if `grant` has a seal, and otherwise a failover, whose writer knows no leases.
    Elect {
        grant: TermGrant,
        lost_writer: Option<WriterId>,
    },
    /// A handoff's candidate. Its predecessor sends it the pages, the log tail and its term.
    Follow {
        predecessor: WriterId,
        membership: Membership,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WriterCommand {
    GetStatus,
    Configure(WriterConfig),
    /// Asks the writer to request a newer term if it holds this one, as a membership change needs.
    RenewTerm(Term),
    /// Starts handing off to `candidate`, which has been started. It replaces an attempt with a
    /// lower candidate id, or answers [`ComputeResponse::TooLate`] if that one cannot be cancelled.
    /// `policy` overrides the database's own.
    BeginHandoff {
        id: HandoffId,
        candidate: WriterLocation,
        policy: Option<SessionStatePolicy>,
    },
    /// `Done` promises that `candidate` can never be elected. `TooLate` means that it has been sent
    /// the final LSN, and the outcome will be reported.
    CancelHandoff {
        candidate: WriterId,
    },
    /// Removes a candidate. `Done` promises that it never served and never will. `TooLate` means
    /// that it serves.
    AbortCandidate,
    /// Stops taking sessions if there is no lease, and answers `Stopped` once the log is committed.
    /// `are_gateways_polled` says that every live gateway has reported zero sessions since this
    /// writer began to serve. A stopped writer keeps informing acceptors until it is removed.
    Stop {
        are_gateways_polled: bool,
    },
    /// Discards a writer that the catalog no longer names. One that has handed off answers `Busy`
    /// while it still runs a read, or the transaction of one is in transit, and then exits by itself.
    Remove,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Blocker {
    pub session: SessionId,
    pub reason: PinReason,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum HandoffProgress {
    Preparing,
    Postponed(Vec<Blocker>),
    /// Since a failover, some gateway has not stated its sessions, which may pin.
    AwaitingGateways,
    Draining,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriterStatus {
    /// The newest term that the writer has won, if any.
    pub term: Option<Term>,
    pub commit_lsn: Lsn,
    /// Whether `commit_lsn` is known to include the commits of all earlier terms.
    pub is_start_committed: bool,
    pub session_count: u32,
    /// True once the writer has accepted [`WriterCommand::Stop`].
    pub is_stopped: bool,
    pub handoff: Option<(HandoffId, HandoffProgress)>,
    /// Set with `handoff`.
    pub handoff_phases: Option<PhaseDurations>,
    /// The writer's host fills it in from the engine.
    pub long_statements: Vec<LongStatement>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LongStatement {
    pub session: SessionId,
    /// Without its waits for locks, for the log and for the thread.
    pub run_time: Duration,
    /// A page counts again at each read.
    pub read_page_count: u64,
    /// The pages that the statement's whole transaction has changed, once the statement has written a page.
    pub changed_page_count: u64,
    pub commit: Option<CommitProgress>,
    pub index: Option<IndexProgress>,
}

/// How far an index that is built beside other commits has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IndexProgress {
    pub phase: IndexPhase,
    pub loaded_entry_count: u64,
    /// The rows whose entries it has yet to replace.
    pub changed_row_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IndexPhase {
    Sorting,
    Loading,
    CatchingUp,
    WaitingForWriters,
}

/// How far a [staged commit](crate::staging) has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommitProgress {
    pub staged_page_count: u64,
    pub total_page_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardLoad {
    pub interval: Duration,
    /// Omits the writers that had no request.
    pub writers: Vec<WriterLoad>,
}

/// What one writer used during [`ShardLoad::interval`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriterLoad {
    pub database: DatabaseId,
    pub writer: WriterId,
    pub cpu_time: Duration,
    /// Reads that the cache served.
    pub hit_count: u64,
    /// Pages that came from a page server.
    pub fetched_page_count: u64,
    /// As of the end of the interval.
    pub cached_size_bytes: u64,
    pub started_request_count: u64,
    /// As of the end of the interval. It includes the requests that wait for a lock or a page.
    pub running_request_count: u64,
    /// The started requests of each gateway incarnation.
    pub gateway_request_counts: Vec<(Revision, u64)>,
    #[serde(with = "FieldSince::<7>")]
    pub waits: WaitTimes,
}

/// The sum of what a writer's requests have waited for each cause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WaitTimes {
    /// For the thread or a worker, and whatever has no other cause, such as a sleep.
    pub queue: Duration,
    pub locks: Duration,
    pub pages: Duration,
    /// At the output gate.
    pub log: Duration,
}

impl WriterLoad {
    /// Pages per second. A writer that reads fewer in all cannot come under cache pressure.
    pub const HIGH_FETCH_RATE: f64 = 100.0;
    const HIGH_MISS_RATIO: f64 = 0.05;
    const FULL_CACHE_FRACTION: f64 = 0.9;

    pub fn fills_cache(&self, cache_size_bytes: u64) -> bool {
        self.cached_size_bytes as f64 >= Self::FULL_CACHE_FRACTION * cache_size_bytes as f64
    }

    pub fn get_miss_ratio(&self) -> f64 {
        self.fetched_page_count as f64 / (self.fetched_page_count + self.hit_count).max(1) as f64
    }

    /// A cache with room is only warming up, and a larger one would not be faster.
    pub fn is_thrashing(&self, interval: Duration, cache_size_bytes: u64) -> bool {
        self.fills_cache(cache_size_bytes)
            && self.fetched_page_count as f64 >= Self::HIGH_FETCH_RATE * interval.as_secs_f64()
            && self.get_miss_ratio() >= Self::HIGH_MISS_RATIO
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ComputeResponse {
    Done,
    /// The shard has no such writer, or it has handed off.
    Unknown,
    TooLate,
    /// The writer is electing or handing off. Repeat the command.
    Busy,
    Writers(Vec<(DatabaseId, WriterId)>),
    Load(ShardLoad),
    Usage(UsageReport),
    LateReaderCount(u32),
    OldestSnapshot(Lsn),
    Status(WriterStatus),
    Stopped {
        final_lsn: Lsn,
    },
    HasLeases,
    /// No attached gateway has a session, but one that is not attached may. Poll the gateways.
    LeasesUnknown,
    #[serde(with = "VariantSince::<7>")]
    ThreadLoad(ThreadLoad),
    #[serde(with = "VariantSince::<7>")]
    CachedPages(CachedPages),
}
