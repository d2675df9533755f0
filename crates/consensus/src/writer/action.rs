//! What a [`Writer`](super::Writer) asks its host to do.

use bytes::Bytes;
use tenure_protocol::messages::append::ProposerMessage;
use tenure_protocol::messages::controller::WriterRequest;
use tenure_protocol::messages::handoff::FinalState;
use tenure_protocol::messages::session::{Notice, RequestId, SessionResponse, WriterMessage};
use tenure_protocol::notification::NotificationRead;
use tenure_protocol::statement::Request;
use tenure_protocol::{Lsn, Membership, NodeId, Route, SessionId, WriterLocation};

/// Time since an origin of the host's choice. It only schedules work; no safety rule reads it.
pub type Timestamp = std::time::Duration;

/// A gateway's connection to the shard. A later connection has a higher id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Keep connections to these acceptors, and report each one that is already connected.
    ConnectAcceptors(Membership),
    SendToAcceptor(NodeId, ProposerMessage),
    SendToGateway(LinkId, WriterMessage),
    /// Repeat the request until the controller decides it, even after [`Action::Exit`].
    CallController(WriterRequest),

    /// Load the startup image at this position.
    OpenEngine(Lsn),
    /// Run the request, and report its partial results and its completion.
    Execute(SessionId, Request),
    /// Let the session's request produce one more partial result.
    Continue(SessionId),
    Cancel(SessionId),
    /// Pass the answer to `Writer::handle_notifications`.
    ReadNotifications(SessionId, NotificationRead),
    /// Roll back. The session's running request must commit nothing from now on.
    AbortTransaction(SessionId),
    /// Abort the session's transaction and drop its temp objects.
    CloseSession(SessionId),
    /// The session has no running request.
    ReleaseAdvisoryLocks(SessionId),
    /// Commit a record that changes no page, and report it like any other.
    AppendThawRecord,
    /// Commit such a record too. Page servers then delete the layers of the run before it.
    DiscardStagedRecords,
    /// Interrupt all requests. The engine must commit nothing from now on.
    CloseEngine,

    /// Report the sessions whose work cannot move, through `handle_blockers`.
    ListBlockers,
    /// Suspend all requests but long reads unless a session blocks, and report the outcome through
    /// `handle_freeze_result`. A frozen engine commits nothing.
    FreezeEngine,
    ThawEngine,
    /// Give the session this transaction, which an earlier writer exported after a long read.
    InstallTransaction(SessionId, Bytes),

    /// Warm up the candidate and stream the log to it. Report whether it is near the tail.
    FeedCandidate(WriterLocation),
    /// Send the candidate the rest of the log, the temp objects and the transactions, and then this.
    SendFinalState(Box<FinalState>),
    StopFeedingCandidate,
    /// Tell the predecessor that this candidate serves.
    ReleasePredecessor(Route),

    /// Drop the writer. It has no further actions.
    Exit,
}

impl Action {
    pub(super) fn get_answered_session(&self) -> Option<SessionId> {
        match self {
            Self::SendToGateway(_, WriterMessage::Response(session, ..)) => Some(*session),
            _ => None,
        }
    }

    pub(super) fn notify(link: LinkId, notice: Notice) -> Self {
        Self::SendToGateway(link, WriterMessage::Notice(notice))
    }

    pub(super) fn respond(
        link: LinkId,
        session: SessionId,
        id: RequestId,
        response: SessionResponse,
    ) -> Self {
        Self::SendToGateway(link, WriterMessage::Response(session, id, response))
    }
}
