//! Finds out whether a request committed, after its reply was lost.
//!
//! Each log record names the requests that it commits. A gateway knows a [`LogEnd`] that precedes its
//! request's commit, and sends an [`OutcomeQuery`] to the writer that serves next. That writer reads the
//! log from there on, once no earlier writer can extend it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::messages::session::RequestId;
use crate::{ClusterVersion, Lsn, SessionId, Term, WriterId};

/// The first cluster version with this module's messages, and with records that name their requests.
pub const OUTCOME_VERSION: ClusterVersion = ClusterVersion(7);

/// How long acceptors keep records after their upload. It covers the age of a [`LogEnd`], the 10 s for
/// which a gateway waits for a successor, and that one's answer.
pub const TRIM_DELAY: Duration = Duration::from_secs(15);

/// Starts the detail of an `08007` whose transaction committed. The LSN follows.
pub const COMMITTED_DETAIL_PREFIX: &str = "Committed at LSN ";

/// One transmission of a request. Its encoding is part of the [log record](crate::record).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestKey {
    pub session: SessionId,
    pub id: RequestId,
}

/// The requests that a record commits. Its encoding is part of the [log record](crate::record).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommittedRequests {
    /// See [`RecordOrigin::CommitWithSessionState`].
    pub has_session_state: bool,
    pub keys: Vec<RequestKey>,
}

/// What an engine states about a record that it appends.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum RecordOrigin {
    /// The record may have an effect of any request. No outcome is inferred across it.
    #[default]
    Unknown,
    /// The record has the writes that a failed autocommit statement keeps. It counts as unknown.
    FailedStatement,
    /// The record commits no client's transaction.
    Internal,
    /// The record commits one whole transaction of each of these sessions, and no other.
    Commit(Vec<SessionId>),
    /// Like [`Self::Commit`], for a transaction that has temp objects or a `LISTEN`, which the record lacks.
    CommitWithSessionState(SessionId),
}

/// The end of the sender's log, which need not be committed. A request that it receives later can only
/// commit after `lsn`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEnd {
    pub lsn: Lsn,
    /// Running requests of the recipient that have no commit through `lsn` either.
    pub uncommitted_requests: Vec<RequestKey>,
}

/// Asks about a request that was sent only to `writer`, under a route with `term`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutcomeQuery {
    pub id: RequestId,
    pub writer: WriterId,
    pub term: Term,
    /// From a [`LogEnd`] of `writer`.
    pub after_lsn: Lsn,
}

/// The final answer to an [`OutcomeQuery`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestOutcome {
    /// The log has no commit of the request, and never will.
    NotCommitted,
    /// The committed log has `commit_count` of its transactions, and will never have another.
    Committed {
        commit_count: u32,
        last_lsn: Lsn,
        /// Whether one of those has temp objects or a `LISTEN`.
        has_session_state: bool,
    },
    /// A record that may be its commit has been trimmed, or does not name its requests.
    Unknown,
}
