//! The controller tells a gateway about new writers and asks about its sessions. Other gateways pass
//! on cancel requests.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::activity::{SessionActivity, StatementTotals};
use super::session::PinReason;
use crate::service::define_service;
use crate::version::VariantSince;
use crate::{
    DatabaseId, Peer, Revision, Route, SessionId, SqlError, SqlState, Term, WriterId,
    WriterLocation,
};

define_service! {
    GatewayControlService: GatewayControl, GatewayRequest => GatewayResponse
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GatewayRequest {
    /// Announces failovers. A gateway that misses this finds the route by itself, only later.
    UpdateRoutes(Vec<(DatabaseId, Route)>),
    /// Counts the sessions that have a lease or are acquiring one.
    CountSessions(DatabaseId),
    ListSessions(DatabaseId),
    /// Closes the session with `57P01`.
    TerminateSession(DatabaseId, SessionId),
    /// From the gateway that received the client's request.
    CancelStatement(CancelKey),
    /// Starts a new process, and passes it the listeners and sessions.
    ReplaceProcess,
    /// Closes every session of a suspended database with `57P01`.
    TerminateAllSessions(DatabaseId),
    /// With the next one, replaces `CancelStatement` between gateways. That may arrive after its caller
    /// has given up, and the client has sent another statement.
    FindCancelTarget(CancelKey),
    CancelTarget(CancelTarget),
    /// Closes the affected sessions, and admits none with credentials from before.
    RevokeSessions((DatabaseId, Revocation)),
    /// With a process id, lists only that session.
    ListActivity((DatabaseId, Option<i32>)),
    ListStatements(DatabaseId),
    ListSessionsOfDatabases(Vec<DatabaseId>),
    /// Lets a gateway start and follow a failover without asking the controller.
    #[serde(with = "VariantSince::<7>")]
    AnnouncePendingWriters(Vec<PendingWriters>),
}

/// Writers of one shard that replace lost ones. Each has been issued its term, and may not have won it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingWriters {
    pub node: Peer,
    pub shard: u16,
    pub writers: Vec<(DatabaseId, WriterId, Term)>,
}

impl PendingWriters {
    pub fn iter_writers(&self) -> impl Iterator<Item = (DatabaseId, WriterLocation, Term)> {
        self.writers.iter().map(|&(database, id, term)| {
            let (node, shard) = (self.node.clone(), self.shard);
            (database, WriterLocation { id, node, shard }, term)
        })
    }
}

/// Why a database's sessions end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Revocation {
    Restore,
    Suspension,
    Deletion,
    /// Affects only the sessions that have this [`LoginGrant::id`](crate::LoginGrant::id).
    LoginDeletion(Revision),
}

impl Revocation {
    pub fn to_error(self) -> SqlError {
        let reason = match self {
            Self::Restore => "the database is being restored to an earlier state",
            Self::Suspension => "the database was suspended",
            Self::Deletion => {
                return SqlError::new(SqlState::INVALID_CATALOG_NAME, "the database was deleted");
            }
            Self::LoginDeletion(_) => "its login was deleted",
        };
        let message = format!("terminating connection because {reason}");
        SqlError::new(SqlState::ADMIN_SHUTDOWN, message)
    }
}

/// Names the messages that a session is processing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CancelTarget {
    pub key: CancelKey,
    pub shard: u32,
    pub sequence: u64,
}

/// The process id and secret of `BackendKeyData`, which a `CancelRequest` repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CancelKey(pub [u8; 8]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionInfo {
    pub id: SessionId,
    pub client_address: String,
    pub application_name: String,
    pub pins: Vec<PinReason>,
    /// Whether it has no session-level advisory lock, and awaits no reply that could grant one.
    pub has_no_advisory_lock: bool,
    #[serde(default)]
    pub is_lease_released: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GatewayResponse {
    SessionCount(u32),
    Sessions(Vec<SessionInfo>),
    UnknownSession,
    Done,
    /// After an error, the old process serves on.
    Replaced(Result<Replacement, String>),
    CancelTarget(CancelTarget),
    Activity(Vec<SessionActivity>),
    /// A statement occurs once for each shard that has run it.
    Statements(Vec<(String, StatementTotals)>),
    /// Omits the databases without a session.
    SessionsOfDatabases(BTreeMap<DatabaseId, Vec<SessionInfo>>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    pub pid: u32,
    /// The sessions that the old process still has. Each follows when its statement ends.
    pub remaining_session_count: u32,
}
