//! Nodes call the controller's leader to register, find writers and obtain terms.

use std::num::NonZeroU32;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::acceptor_control::{CatalogLog, DiskStatus};
use super::handoff::PhaseDurations;
use super::page_server::{Pins, StoreStatus, StoreWrite};
use crate::service::define_service;
use crate::{
    Build, CatalogId, DatabaseId, Epoch, LoginGrant, Lsn, NodeId, Peer, Revision, Role, Route,
    SessionId, Size, Term, TermGrant, WriterId,
};

define_service! {
    /// A request comes with the catalog that the caller has registered with. Another catalog does
    /// not know the caller's databases, so it lets the caller register and decides nothing else.
    ControllerService: Controller,
    (Option<CatalogId>, ControllerRequest) => Result<ControllerResponse, ControllerError>
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    pub peer: Peer,
    pub role: Role,
    /// Set for a compute node.
    pub size: Option<Size>,
    pub shard_count: u16,
    /// The number of writers at which a compute node is full, and other nodes are preferred.
    pub max_writer_count: Option<NonZeroU32>,
    /// Replicas are spread over distinct values, such as racks or machines.
    pub failure_domain: Option<String>,
    /// Set for a gateway: the `host:port` that goes into connection URIs.
    pub sql_address: Option<String>,
    /// Random for each registration. A repeated request returns the same incarnation.
    pub nonce: u64,
    /// The newest incarnation that this registration may replace. The process has learned it from
    /// the catalog, so a dead predecessor's late registration cannot replace a live process.
    pub replaced_incarnation: Revision,
    pub build: Build,
    /// A page server's epoch, and the checksum that tells its object store from a copy.
    pub store_location: Option<(Epoch, u32)>,
    /// `store_location` replaces these in the other page servers' entries, since the store has moved.
    pub previous_store_locations: Vec<(Epoch, u32)>,
}

/// A registered process that gets no probes asks whether it is still its node's current one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncarnationCheck {
    pub peer: Peer,
    pub role: Role,
    pub incarnation: Revision,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IncarnationStatus {
    Current,
    /// It was revoked, its node was removed, or the catalog was restored. The process registers again.
    Ended,
    /// Another process has registered with the same id.
    Superseded {
        address: SmolStr,
    },
}

/// Why a running node stays out of the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusal {
    pub peer: Peer,
    pub role: Role,
    pub reason: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControllerRequest {
    /// Ends the node's previous incarnation, with its writers or sessions, and starts a new one.
    Register(Registration),
    /// The read is linearizable. A gateway gets the response only once the catalog has its reported build.
    GetCatalogId,
    /// Accepts the store if it is this catalog's, or has no owner and may become so.
    /// [`ControllerError::Conflict`] says why not.
    CheckObjectStore(StoreStatus),
    /// The sender does not register. It repeats this for as long as the reason holds.
    ReportRefusal(Refusal),
    /// Lists the logs whose membership includes `acceptor`, in id order. The read is linearizable.
    ListLogs {
        acceptor: NodeId,
        after: Option<DatabaseId>,
    },
    /// Returns what a gateway needs to authenticate a client. It wakes nothing.
    GetCredentials {
        database_name: String,
        /// The incarnation that would hold the session, which may not know yet that it is revoked.
        gateway: Option<Revision>,
        /// The response is for the database's own login, unless another one has this name.
        user: String,
    },
    /// Returns the database's route, waking it if it is stopped and waiting a bounded time for its
    /// writer. If `unreachable_term` is still the route's term, the controller probes that writer's
    /// node at once and waits briefly for a newer route before it returns the same one.
    GetRoute {
        database: DatabaseId,
        unreachable_term: Option<Term>,
        gateway: NodeId,
    },
    /// Returns, for each entry, whether it is still the database's upload generation. The read is
    /// linearizable.
    ValidateGenerations(Vec<(DatabaseId, Revision)>),
    Writer {
        database: DatabaseId,
        writer: WriterId,
        request: WriterRequest,
    },
    /// An authenticated Admin API call that another controller received. Unlike every other
    /// request, it is sent at most once.
    ForwardAdminCall {
        method: String,
        path_and_query: String,
        body: Bytes,
        /// A call that has not begun to act by then gets [`ControllerError::Unavailable`].
        deadline: Option<LeaderTime>,
    },
    /// The read is linearizable.
    CheckIncarnation(IncarnationCheck),
    /// Returns those of the logs, each with its last announced term, that an acceptor may drop.
    FindObsoleteLogs(Vec<(DatabaseId, Term)>),
    GetLeaderTime(()),
    /// Pages through the awake databases that follow this id, for a check of the object store.
    /// It includes the stopped ones whose last upload may have ended after this revision.
    ListReleasedLsns((Option<DatabaseId>, Revision)),
    /// Names the disk of an acceptor's incarnation. If it replaces another disk, the answer is
    /// [`ControllerError::Unavailable`] until the object store has recorded that.
    RecordAcceptorDisk((NodeId, Revision, DiskStatus)),
    /// Reports a page server's last write to the object store, if it has made any.
    ExchangeStoreWrites(Option<(NodeId, StoreWrite)>),
}

/// A reading of the monotonic clock of one controller process, while it leads in the Raft `term`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderTime {
    pub process_nonce: u64,
    pub term: u64,
    pub uptime: Duration,
}

/// A writer repeats each of these until it is answered, so the controller may see one late or twice.
/// `held_term` is the newest term that the writer knows to be granted to itself.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WriterRequest {
    /// Asks for a term to re-elect with. If the writer was already granted one above `held_term`,
    /// that grant is the answer.
    ///
    /// The writer sends no final LSN while it holds `held_term`. If `is_final_lsn_outstanding` is
    /// false, no candidate can win with one sent earlier, so the controller voids the handoff's
    /// term and the handoff goes on. If it is true, the controller first aborts the candidate or
    /// declares it lost. A candidate gets no term until its `ReportServing` has been recorded.
    RenewTerm {
        held_term: Term,
        is_final_lsn_outstanding: bool,
    },
    /// Asks for the term of `candidate`, which suspends the sender's assignment. It is refused with
    /// [`ControllerError::Conflict`] unless `held_term` is the sender's newest term.
    IssueHandoffTerm {
        held_term: Term,
        candidate: WriterId,
    },
    /// The sender won `term` and serves. From a candidate, it completes the handoff, and
    /// `phases` is that handoff's timeline.
    ReportServing {
        term: Term,
        phases: Option<PhaseDurations>,
    },
    /// Every acceptor that joins in `term`'s joint membership has caught up, and the start of the
    /// term is committed in both sets.
    ReportMembersCaughtUp { term: Term },
    /// The sender has had no lease for the idle timeout. The controller may abandon the stop, so
    /// the sender reports again after each further idle timeout.
    ReportIdle,
    /// The sender abandoned `candidate`, which can no longer be elected, and serves on.
    ReportHandoffFailed {
        candidate: WriterId,
        reason: String,
        phases: Option<PhaseDurations>,
    },
    /// The sender, a writer or a candidate, has discarded its state.
    ReportLost { reason: String },
    /// Asks every unrevoked gateway for the database's sessions. A session that is neither listed
    /// nor on an unreachable gateway has ended, or began after this request was sent.
    ListSessions,
}

/// What a server stores to verify a SCRAM-SHA-256 password (RFC 5802, section 3).
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ScramVerifier {
    pub salt: [u8; 16],
    pub iteration_count: u32,
    pub stored_key: [u8; 32],
    pub server_key: [u8; 32],
}

impl std::fmt::Debug for ScramVerifier {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("ScramVerifier")
            .finish_non_exhaustive()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credentials {
    pub database: DatabaseId,
    pub user: String,
    pub verifier: ScramVerifier,
    /// Set if the database is running, which saves the gateway a [`ControllerRequest::GetRoute`].
    pub route: Option<Route>,
    /// The gateway tells this only to a client that has authenticated.
    pub is_suspended: bool,
    /// `None` for the database's own login.
    pub login: Option<LoginGrant>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControllerResponse {
    Registered {
        incarnation: Revision,
        cluster_id: u64,
    },
    /// The node has this incarnation, which exceeds [`Registration::replaced_incarnation`].
    NotRegistered {
        incarnation: Revision,
    },
    CatalogId(CatalogId),
    StoreAccepted {
        catalog: CatalogId,
        evidence: StoreEvidence,
    },
    /// The next logs as of `revision`, or none at the end of the list.
    Logs {
        revision: Revision,
        logs: Vec<CatalogLog>,
    },
    Credentials(Credentials),
    Route(Route),
    /// The pins of each database whose generation is current, and `None` for the others.
    Validity(Vec<Option<Pins>>),
    Granted(TermGrant),
    Sessions {
        sessions: Vec<SessionId>,
        /// The incarnations of the unrevoked gateways that did not answer.
        unreachable_gateways: Vec<Revision>,
        /// The subset of `unreachable_gateways` that is down. Their sessions do not count toward `max_sessions`.
        down_gateways: Vec<Revision>,
        /// The subset of `sessions` that has `SessionInfo::has_no_advisory_lock`.
        sessions_without_locks: Vec<SessionId>,
    },
    /// The HTTP response to a forwarded call.
    AdminResult {
        status: u16,
        content_type: Option<String>,
        body: Bytes,
    },
    Done,
    IncarnationStatus(IncarnationStatus),
    ObsoleteLogs(Vec<DatabaseId>),
    LeaderTime(LeaderTime),
    /// In id order, the LSN through which each log was sealed or trimmed. Empty after the last page.
    ReleasedLsns(ReleasedLsns),
    /// The last write that each page server has reported to this controller.
    StoreWrites(Vec<(NodeId, StoreWrite)>),
    /// The acceptor's disk is recorded, and is the current disk of another acceptor too.
    SharedDisk(()),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleasedLsns {
    pub lsns: Vec<(DatabaseId, Lsn)>,
    /// As in [`StoreEvidence`].
    pub unreachable_log: Option<DatabaseId>,
}

/// What tells the catalog's object store from a copy of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreEvidence {
    /// LSNs that were sealed or trimmed lately.
    pub recent_uploads: Vec<(DatabaseId, Lsn)>,
    pub page_servers: Vec<Peer>,
    /// The subset of `page_servers` that gets writes.
    pub up_page_servers: Vec<NodeId>,
    /// The databases whose tombstones were written last.
    pub recent_deletions: Vec<DatabaseId>,
    /// Each page server's last [`Registration::store_location`].
    pub locations: Vec<(Epoch, u32)>,
    /// A database whose last trim may be unknown, because too few of its acceptors have answered.
    pub unreachable_log: Option<DatabaseId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ControllerError {
    #[error("this controller is not the leader")]
    NotLeader { leader_address: Option<SmolStr> },
    /// Nothing has been decided. Repeat the request.
    #[error("{0}")]
    Unavailable(String),
    /// The database is suspended, or lacks the capacity to start. Refuse the clients that wait for it.
    #[error("{0}")]
    WakeRefused(String),
    #[error("the database does not exist")]
    UnknownDatabase,
    /// The catalog no longer names the sender as the database's writer or candidate.
    #[error("the writer has been deposed")]
    Deposed,
    #[error("the gateway's incarnation has been revoked")]
    GatewayRevoked,
    /// The request contradicts the catalog, and repeating it will not help.
    #[error("{0}")]
    Conflict(String),
}
