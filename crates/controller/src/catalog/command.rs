//! What can be proposed to the catalog, and what it answers.

use std::num::{NonZeroU32, NonZeroU64};

use tenure_protocol::messages::acceptor_control::DiskStatus;
use tenure_protocol::messages::controller::{Registration, ScramVerifier, WriterRequest};
use tenure_protocol::messages::page_server::BorrowedObject;
use tenure_protocol::messages::page_server::StoreWrite;
use tenure_protocol::{
    Build, ClusterVersion, ConcurrencyControl, DatabaseId, DatabaseSettings, DefaultIsolation,
    Epoch, HandoffId, IdleLeaseTimeout, IsolationLevel, LoginAccess, Lsn, NodeId, ResourceLimits,
    Revision, Role, Seal, SessionStatePolicy, Size, StoreOwner, Term, TermGrant,
    UnsupportedVersion, WriterId,
};

use super::logins::MAX_LOGIN_COUNT;
use super::{
    Cleanup, ComputeShard, FailoverBatch, HandoffRequest, Health, HistoryCommand, LinkFaults,
    Placement, ProposalTime, Rebalancing, RestoreStep, ShardUsage, StandbyPolicy,
};

/// What the Raft log stores for one command.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogEntry {
    pub command: Command,
    pub time: ProposalTime,
    pub placement: Option<Placement>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    Register(Registration),
    /// The changes of one probe round go together, so that no writer fails over to a node that the
    /// same round found to be down.
    SetHealth(Vec<HealthChange>),
    /// Replaces the faults of each of these nodes.
    SetLinkFaults(Vec<(NodeId, LinkFaults)>),
    SetDiskFull {
        node: NodeId,
        is_full: bool,
    },
    SetDraining {
        node: NodeId,
        is_draining: bool,
        /// Overrides the policy of the databases that the drain moves.
        policy: Option<SessionStatePolicy>,
    },
    /// Requires the node to be down, with no database placed on it.
    RemoveNode(NodeId),
    Restore(Epoch, RestoreStep),
    /// A restore has seen these acceptors running, so its repetition must wait for them.
    RequireAcceptors(Vec<NodeId>),
    SetAcceptorDisk {
        node: NodeId,
        incarnation: Revision,
        disk: DiskStatus,
    },
    /// The object store has the acceptor's record of this revision.
    FinishAcceptorRecord(NodeId, Revision),
    /// A page server reports its last write before each trim, so a store without it was rolled back.
    RecordStoreWrite(NodeId, StoreWrite),
    /// Replaces the pins of a branch that a restore has skipped, and that therefore has no entry.
    SetSkippedPins {
        database: DatabaseId,
        borrowed_objects: Vec<BorrowedObject>,
    },
    /// Ends [`Catalog::is_history_held`](super::Catalog::is_history_held).
    ReleaseHistory,
    /// Records the only object store that page servers may use. The first one stays.
    BindObjectStore(StoreOwner),
    CreateDatabase(Box<NewDatabase>),
    Database(DatabaseId, DatabaseCommand),
    /// Starts a branch of `ancestor`, or else an import. The command's revision is the new id.
    BeginCreation {
        database: Box<NewDatabase>,
        ancestor: Option<DatabaseId>,
    },
    /// Starts a branch of `source` that will take the name of `replaced`, which stops meanwhile.
    /// `source` is `replaced` or a predecessor of it. The command's revision is the new id.
    BeginReplacement {
        database: Box<NewDatabase>,
        replaced: DatabaseId,
        source: DatabaseId,
    },
    History(DatabaseId, HistoryCommand),
    /// Applies to every database that has no policy of its own.
    SetDefaultSessionState(SessionStatePolicy),
    /// Applies to every database that has no level of its own.
    SetDefaultIsolation(IsolationLevel),
    /// In milliseconds. Applies to every database that has no timeout of its own.
    SetIdleLeaseTimeout(u32),
    /// A process has continued `incarnation` with another build. Ignored unless that is current.
    SetBuild {
        node: NodeId,
        incarnation: Revision,
        build: Build,
    },
    /// Requires every node, also one that is down, to support the version.
    RaiseVersion(ClusterVersion),
    /// Ignores a report that is recorded, or is from a node's former incarnation.
    RecordUsage(Vec<ShardUsage>),
    /// Unlike other commands, it takes effect on some entries even if others refuse it.
    FailOverWriters(FailoverBatch),
}

/// Ignored unless `incarnation` is the node's current one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HealthChange {
    pub node: NodeId,
    pub incarnation: Revision,
    pub health: Health,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NewDatabase {
    pub name: String,
    pub verifier: ScramVerifier,
    pub size: Size,
    pub settings: DatabaseSettings,
    /// Whether the cluster's default replaces `settings.session_state`.
    pub inherits_session_state: bool,
    pub is_autoscaled: bool,
    pub rebalancing: Rebalancing,
    pub standby_policy: StandbyPolicy,
    pub retention_ms: u64,
    pub acceptor_count: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SettingsPatch {
    pub idle_timeout_ms: Option<u64>,
    pub session_state: Option<SessionStatePolicy>,
    /// Returns the database to the cluster's default.
    pub resets_session_state: bool,
    pub max_sessions: Option<u32>,
    pub concurrency_control: Option<ConcurrencyControl>,
    pub default_isolation: Option<DefaultIsolation>,
    pub limits: LimitsPatch,
    pub is_autoscaled: Option<bool>,
    pub rebalancing: Option<Rebalancing>,
    pub standby_policy: Option<StandbyPolicy>,
    pub retention_ms: Option<u64>,
}

/// An outer `None` keeps the setting, and an inner one removes the limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LimitsPatch {
    pub idle_lease_timeout: Option<IdleLeaseTimeout>,
    pub max_size_bytes: Option<Option<NonZeroU64>>,
    pub statement_timeout_ms: Option<Option<NonZeroU32>>,
    pub idle_in_transaction_timeout_ms: Option<u32>,
}

impl LimitsPatch {
    pub fn apply(self, lease_timeout: &mut IdleLeaseTimeout, limits: &mut ResourceLimits) {
        *lease_timeout = self.idle_lease_timeout.unwrap_or(*lease_timeout);
        *limits = ResourceLimits {
            max_size_bytes: self.max_size_bytes.unwrap_or(limits.max_size_bytes),
            statement_timeout_ms: (self.statement_timeout_ms)
                .unwrap_or(limits.statement_timeout_ms),
            idle_in_transaction_timeout_ms: (self.idle_in_transaction_timeout_ms)
                .unwrap_or(limits.idle_in_transaction_timeout_ms),
        };
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DatabaseCommand {
    UpdateSettings(SettingsPatch),
    SetVerifier(ScramVerifier),
    /// Deletes the name and the log, and starts the grace period of the objects. Requires the
    /// database to be stopped, or to have this writer, which is starting or stopping.
    MarkDeleted(Option<WriterId>),
    /// Ends the grace period, or deletes a stopped database without one, as version 0.1.0 did.
    Delete,
    /// Gives a stopped database a writer, or notes that a client waits for a stop to end.
    Wake,
    Writer(WriterId, WriterRequest),
    /// The writer or candidate is unknown to its node, or has promised never to serve.
    MarkLost(WriterId),
    /// Replaces this writer, which must be lost. Its candidate, if it has a term, must be lost too.
    FailOver(WriterId),
    /// Requires this writer to be serving, with no handoff in progress.
    BeginStop(WriterId),
    AbandonStop {
        stop: Revision,
    },
    /// The writer stopped at `lsn` while `newest_term` was the newest, and `lsn` is uploaded.
    Seal {
        stop: Revision,
        newest_term: Term,
        lsn: Lsn,
    },
    /// Replaces the stopped writer without waiting for the upload that a seal requires.
    WakeUnsealed {
        stop: Revision,
    },
    RequestHandoff(HandoffRequest),
    /// Gives the handoff in progress its next candidate, or ends it.
    AdvanceHandoff,
    /// Ends the handoff at once if it has no term, and otherwise starts voiding that term.
    CancelHandoff(HandoffId),
    /// Forgets a candidate. One with a term requires `is_confirmed`: the old writer's promise that
    /// the candidate cannot be elected.
    DropCandidate {
        candidate: WriterId,
        is_confirmed: bool,
        reason: String,
    },
    /// Moves the log, the pages and the upload generation off nodes that are down or draining.
    RepairStorage,
    /// Moves replicas out of a zone that has more of them than necessary, or to an underloaded node.
    SpreadStorage,
    /// Makes a page server in the writer's zone the uploader, which also serves reads.
    LocalizePageServers,
    /// Gives a generation to a page server that is up, so that it can collect garbage.
    RepairUploader,
    /// A majority of the next acceptors has adopted this seal, so they become the members.
    SwapSealedAcceptors(Seal),
    FinishCleanups(Vec<Cleanup>),
    /// A suspended database does not wake. The planner closes its sessions and stops it.
    SetSuspended(bool),
    /// The size of a new branch or import. Ignored once a writer has reported one.
    SetInitialPageCount(u32),
    /// The writer has stopped, but the index is damaged, so the log cannot be uploaded.
    DeferSeal {
        stop: Revision,
    },
    CreateLogin {
        name: String,
        verifier: ScramVerifier,
        access: LoginAccess,
    },
    /// Also has the gateways close the login's sessions.
    DeleteLogin(String),
    /// Adds, moves or removes the standby of this writer.
    SetStandby(WriterId, Option<ComputeShard>),
}

pub type Outcome = Result<Effect, CatalogError>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    Done,
    Registered(Revision),
    /// The registration may not replace the node's incarnation, which is this one.
    NotRegistered(Revision),
    Granted(TermGrant),
    /// No term can be granted until the candidate has been aborted, lost or found serving.
    CandidateContested,
    /// These other databases have objects that no branch refers to any more.
    PinsReleased(Vec<DatabaseId>),
    /// This other database must stop, may wake again, or may get its tombstone.
    PredecessorChanged(DatabaseId),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CatalogError {
    #[error("the database does not exist")]
    UnknownDatabase,
    #[error("database {0:?} already exists")]
    DatabaseExists(String),
    #[error("node {0} does not exist")]
    UnknownNode(NodeId),
    #[error("node {0} is not down; stop it first")]
    NodeUp(NodeId),
    #[error("node {node} still has {database_count} databases, which need a spare {role} node")]
    NodeInUse {
        node: NodeId,
        role: Role,
        database_count: u32,
    },
    #[error("the catalog has databases; a restore needs controllers with empty data directories")]
    NotEmpty,
    #[error("the catalog is being restored; if `tenure catalog restore` failed, run it again")]
    Restoring,
    #[error("the catalog does not know the caller's databases; run `tenure catalog restore`")]
    OtherCatalog,
    #[error("the catalog has another object store")]
    OtherObjectStore,
    #[error("the database has no handoff {0}")]
    UnknownHandoff(HandoffId),
    #[error("node {node} has the role {role}, which {restriction}")]
    WrongRole {
        node: NodeId,
        role: Role,
        restriction: &'static str,
    },
    #[error("a compute node must register with a size and at least one shard")]
    InvalidRegistration,
    #[error("node {node} has size {actual}, not {requested}")]
    SizeMismatch {
        node: NodeId,
        actual: Size,
        requested: Size,
    },
    #[error("a database needs {required_count} {role} nodes, and {actual_count} have registered")]
    TooFewNodes {
        role: Role,
        required_count: usize,
        actual_count: usize,
    },
    #[error(
        "too few zones have an acceptor that is up, and no zone may have a majority of a log. Start \
         the acceptors, or remove those that are gone with `tenure node remove`"
    )]
    TooFewZones,
    /// The leader proposes the command again, with a new placement.
    #[error("the cluster changed while nodes were being chosen; try again")]
    PlacementOutdated,
    #[error(transparent)]
    UnsupportedVersion(#[from] UnsupportedVersion),
    #[error(
        "cluster version {version} is not supported by {}. Upgrade each, or remove one that is gone \
         with `tenure node remove`", nodes.join(", ")
    )]
    NodesNotUpgraded {
        version: ClusterVersion,
        nodes: Vec<String>,
    },
    #[error("the cluster has version {actual}, which cannot be lowered to {requested}")]
    VersionLowered {
        actual: ClusterVersion,
        requested: ClusterVersion,
    },
    #[error(
        "this needs cluster version {required}, and the cluster has version {actual}; upgrade every \
         node, then run `tenure cluster upgrade`"
    )]
    VersionRequired {
        actual: ClusterVersion,
        required: ClusterVersion,
    },
    #[error("the database is suspended")]
    Suspended,
    #[error("the database is being restored")]
    ReplacementInProgress,
    #[error("login {0:?} already exists")]
    LoginExists(String),
    #[error("the database has no login {0:?}")]
    UnknownLogin(String),
    #[error("a database can have at most {MAX_LOGIN_COUNT} logins besides its own")]
    TooManyLogins,
    #[error("no compute node is up")]
    NoComputeNode,
    #[error("{0}")]
    NoHandoffTarget(String),
    #[error("handoff {0} is in progress")]
    HandoffInProgress(HandoffId),
    #[error("the writer has been deposed")]
    Deposed,
    #[error("the candidate's election has not been recorded")]
    CandidateNotServing,
    /// The state that the command was proposed for has changed.
    #[error("the database's state has changed")]
    Stale,
}
