//! A gateway runs its sessions' requests on a writer and holds their leases.
//!
//! A session has at most one [`Open`](SessionCommand::Open) or [`Execute`](SessionCommand::Execute)
//! in flight. When a connection closes, the writer rolls back its open transactions and starts none
//! of its queued requests. Temp objects and leases stay until the holder attaches again or the
//! controller revokes the gateway.
//!
//! A transaction follows its session from one writer to the next. A failed handoff can leave copies
//! of it on both, so the gateway decides which one is current, by its [`TransactionVersion`].

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::notification::{NotificationBatch, NotificationRead};
use crate::outcome::{LogEnd, OutcomeQuery, RequestKey, RequestOutcome};
use crate::service::define_service;
use crate::statement::{Output, Reply, Request, SessionState, StateId};
use crate::version::VariantSince;
use crate::{GatewaySettings, Revision, Route, SessionId, SqlError, WriterId, WriterLocation};

define_service! {
    /// A stream from one gateway shard to one compute shard.
    SessionService: Session, (WriterId, GatewayMessage) => (WriterId, WriterMessage)
}

/// The gateway thread that owns a set of sessions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LeaseHolder {
    /// The gateway's incarnation.
    pub gateway: Revision,
    /// The shards of a process that continues the incarnation have higher numbers than its
    /// predecessor's. They take over its sessions by naming them in an `Attach` or an `Execute`.
    pub shard: u32,
}

/// The kinds of state that a session keeps between transactions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pins {
    pub has_temp_object: bool,
    pub has_prepared_statement: bool,
    pub has_pragma: bool,
    pub has_advisory_lock: bool,
    /// Names those locks, if the sender knows their id.
    #[serde(default)]
    pub advisory_locks: Option<StateId>,
}

/// Why a session postpones a handoff.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PinReason {
    TempObject,
    PreparedStatement,
    Pragma,
    /// A transaction or a running statement that cannot move.
    OpenTransaction,
    AdvisoryLock,
    /// Its temp objects are being copied. That is part of the preparation, and is not reported.
    TempCopy,
}

impl Pins {
    pub fn set_advisory_locks(&mut self, id: Option<StateId>) {
        (self.has_advisory_lock, self.advisory_locks) = (id.is_some(), id);
    }

    pub fn iter_reasons(self) -> impl Iterator<Item = PinReason> {
        [
            (self.has_temp_object, PinReason::TempObject),
            (self.has_prepared_statement, PinReason::PreparedStatement),
            (self.has_pragma, PinReason::Pragma),
            (self.has_advisory_lock, PinReason::AdvisoryLock),
        ]
        .into_iter()
        .filter_map(|(is_set, reason)| is_set.then_some(reason))
    }
}

/// An open transaction, and how far it has run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TransactionVersion {
    pub id: StateId,
    pub step_count: u32,
}

impl TransactionVersion {
    pub fn from_state(state: &SessionState) -> Option<Self> {
        Some(Self {
            id: state.transaction?,
            step_count: state.step_count,
        })
    }
}

/// A session as its gateway knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttachedSession {
    pub id: SessionId,
    pub pins: Pins,
    /// The writer rolls back any other transaction of the session, unless `is_awaiting_reply`.
    pub transaction: Option<TransactionVersion>,
    /// A request is at this writer or at its predecessor, so `transaction` may be outdated.
    pub is_awaiting_reply: bool,
}

/// Matches a response to its command. A session numbers its commands in increasing order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestId(pub u32);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "nearly all are requests")]
pub enum GatewayMessage {
    /// Asks a [`Notice::Successor`] for a notice once it serves or fails. It changes no lease.
    Watch,
    /// States all of `holder`'s open sessions. It precedes the first command for a writer on a
    /// connection, and is repeated whenever the route returns to that writer or its term changes.
    /// The writer closes the holder's other sessions and answers with a [`Notice`] of its state.
    Attach {
        holder: LeaseHolder,
        sessions: Vec<AttachedSession>,
    },
    /// The holder has no session left and needs no more notices.
    Detach,
    Session(SessionId, SessionCommand),
    /// Follows the `Attach` of a holder that knows other settings than the default ones.
    GetSettings(()),
    /// Precedes the `Attach` of a holder whose previous connection is still open, and has no request in
    /// progress. Its transactions continue on this one, where an `Attach` alone would roll them back.
    ReplaceLink(LeaseHolder),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "nearly all are requests")]
pub enum SessionCommand {
    /// Acquires the session's lease.
    Open(RequestId),
    /// Releases the lease, and drops the session's request, transaction and temp objects.
    Close,
    /// `has_prepared_statement` includes a named statement that `request` is about to describe.
    Execute {
        id: RequestId,
        has_prepared_statement: bool,
        request: Request,
        /// From a [`Suspension`]. The writer installs it before it runs `request`.
        transaction_image: Option<Bytes>,
    },
    /// The client has consumed one [`SessionResponse::Partial`], so the writer may send another.
    Continue(RequestId),
    /// Interrupts the request with `57014` if it is still running.
    Cancel(RequestId),
    /// The pins of a session that awaits no reply.
    UpdatePins(Pins),
    /// The session's request has ended without a reply from this writer, which rolls back any other
    /// transaction of the session.
    ExpectTransaction(Option<TransactionVersion>),
    /// Independent of the session's requests. Only a serving writer takes it.
    ReadNotifications(NotificationRead),
    /// Gets [`SessionResponse::Running`] if the request runs, unless the writer waits for its first pages.
    #[serde(with = "VariantSince::<7>")]
    CheckProgress(RequestId),
    /// The holder no longer expects a reply to the request, and has stated so in an `Attach` if this
    /// writer received it. Answered with [`WriterMessage::Outcome`] once that is final.
    #[serde(with = "VariantSince::<7>")]
    ResolveOutcome(OutcomeQuery),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriterMessage {
    Notice(Notice),
    Response(SessionId, RequestId, SessionResponse),
    /// The writer ended the session, which the gateway closes with this fatal error.
    Terminated(SessionId, SqlError),
    Notifications((SessionId, NotificationBatch)),
    /// Sent at each change, for `GetSettings`, and before the answer to an `Attach` unless they are the default.
    Settings(GatewaySettings),
    /// Precedes [`Notice::Serving`], and follows a change of the log within about a second.
    #[serde(with = "VariantSince::<7>")]
    LogEnd(LogEnd),
    #[serde(with = "VariantSince::<7>")]
    Outcome((RequestKey, RequestOutcome)),
}

/// A change in a writer's state, sent to each attached or watching holder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// The writer takes requests: it was elected, or it thawed.
    Serving(Route),
    /// The writer takes no request. Hold them until the next notice or a newer route.
    Frozen,
    /// A handoff is being prepared. Connect to the candidate and [`GatewayMessage::Watch`] it.
    Successor(WriterLocation),
    /// The handoff completed. This writer has answered, or will answer, every request it received,
    /// however long a read takes.
    Moved(Route),
    /// The writer stopped, was deposed or is unknown. Requests that it has not answered have an
    /// unknown outcome, and it executes no other. The controller has the current route.
    Gone,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionResponse {
    Opened,
    /// The database has `max_sessions` sessions.
    TooManySessions {
        max_sessions: u32,
    },
    /// The command had no effect and may be sent again. An earlier [`Notice`] says why.
    NotExecuted,
    /// The next part of a large result. An empty one needs no `Continue`, and reports that the writer
    /// is reopening a moved cursor, which `statement_timeout` does not count.
    Partial(Vec<Output>),
    Reply(Reply),
    Suspended(Box<Suspension>),
    #[serde(with = "VariantSince::<7>")]
    Running(()),
}

/// A request that a handoff stopped between two steps. The gateway sends the remaining steps, even
/// if there is none, to the writer that serves next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspension {
    /// The result of the steps that ran. If it has an error, no step remains.
    pub reply: Reply,
    /// The index of the first step that had no effect, or `None` if no step remains.
    pub resume_step: Option<usize>,
    /// The transaction of a read that outlasted the freeze. No writer has it meanwhile.
    pub transaction_image: Option<Bytes>,
}
