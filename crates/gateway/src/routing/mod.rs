//! Decides which writer receives each command of one database's sessions, and when.
//!
//! A [`Router`] does no I/O and reads no clock. Its driver reports events with the current time,
//! drains [`Router::poll_action`] after each, and calls [`Router::handle_timeout`] at
//! [`Router::get_deadline`].
//!
//! It follows the route with the highest term and keeps three rules:
//!
//! - A command goes only to a writer that has answered on the current connection, and after an
//!   `Attach`. Until then it is held, so a failed connection attempt leaves no outcome in doubt.
//! - A step is sent again only after the writer returned it, as `NotExecuted` or `Suspended`.
//! - A request that may have committed fails with `08007`, and never with a retryable error.
//!
//! `attachment` follows the writer, `commands` follows each session's command, `resumption` carries
//! it through a handoff, `failures` chooses its error, `outcomes` finds out whether it committed,
//! `termination` ends a session, `idle_leases` lets one outlast its lease, and `timeouts` bounds every wait.

mod advisory_locks;
mod attachment;
mod commands;
mod failures;
mod first_answer;
mod idle_leases;
mod interrupts;
mod notifications;
mod outcomes;
mod partial_results;
mod pending_writer;
mod reconnection;
mod resumption;
mod termination;
mod timeouts;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tenure_protocol::messages::session::{
    GatewayMessage, LeaseHolder, Pins, RequestId, WriterMessage,
};
use tenure_protocol::notification::NotificationBatch;
use tenure_protocol::statement::{Output, Reply};
use tenure_protocol::{
    GatewaySettings, Lsn, Route, SessionId, SqlError, SqlState, Term, WriterId, WriterLocation,
};
use tenure_rpc::Endpoint;

use self::attachment::Attachment;
use self::commands::Session;
pub(crate) use self::failures::create_unknown_outcome_error;
use self::idle_leases::ReleasedSession;
pub(crate) use self::interrupts::create_cancel_error;
pub(crate) use self::outcomes::{find_outcome_label, is_commit_confirmed};
use self::pending_writer::PendingWriter;
use self::timeouts::Backoff;
pub use self::timeouts::HOLD_TIMEOUT;

/// A message and its destination, shared so that the router can keep a request without copying it.
pub type Envelope = Arc<(WriterId, GatewayMessage)>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Send the message, connecting first if necessary. If the connection fails, drop the messages
    /// queued on it and call [`Router::handle_disconnect`] before using a new one.
    Send(Endpoint, Envelope),
    /// Call the controller, and pass the result to [`Router::handle_lookup`].
    GetRoute {
        unreachable_term: Option<Term>,
    },
    Deliver(SessionId, Delivery),
    /// Answers [`Router::read_notifications`].
    DeliverNotifications(SessionId, NotificationBatch),
}

/// What a session learns from its router.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// The session holds its lease.
    Opened,
    /// A part of the result. Call [`Router::continue_request`] once the client has consumed it.
    Partial(Vec<Output>),
    Reply(Reply),
    /// The request ended without a reply, so the session's state is what it was before.
    Failed(SqlError),
    /// The router has removed the session, whose connection closes with this error.
    Terminated(SqlError),
}

/// The routing state of one database on one gateway shard. Times are offsets from any fixed origin.
#[derive(Clone, Debug)]
pub struct Router {
    holder: LeaseHolder,
    /// The sessions that have a lease or are acquiring one.
    sessions: BTreeMap<SessionId, Session>,
    released_sessions: BTreeMap<SessionId, ReleasedSession>,
    /// The sessions whose command is held, by the order of submission.
    held: BTreeMap<u64, SessionId>,
    submission_count: u64,
    /// The newest route, and how far the router is with its writer.
    attachment: Option<Attachment>,
    /// The route of the attachment that ended for lack of leases.
    last_route: Option<Route>,
    /// When the route first changed to another writer, if none has answered an `Attach` since.
    unanswered_since: Option<Duration>,
    /// The handoff candidate being watched.
    successor: Option<WriterLocation>,
    pending_writer: Option<Box<PendingWriter>>,
    /// Until then, commands outside a transaction wait for a planned reconnection.
    reconnection_deadline: Duration,
    /// The writer that has this router's transactions on a previous connection, until an `Attach` is answered.
    writer_with_old_link: Option<WriterId>,
    /// As the current writer, or else its predecessor, last stated them.
    settings: GatewaySettings,
    /// The newest end of its log that the current writer or its successor has stated.
    log_end: Option<(WriterId, Lsn)>,
    is_lookup_in_flight: bool,
    lookup_backoff: Backoff,
    /// Until then, only a command causes a lookup.
    idle_lookup_at: Duration,
    attach_backoff: Backoff,
    /// When a session last closed.
    last_close_at: Duration,
    /// No timeout is due earlier. It is moved only by `handle_timeout` or to an earlier time, so a
    /// busy database changes it about once a second and not once for each request.
    deadline: Option<Duration>,
    actions: VecDeque<Action>,
}

impl Router {
    pub fn new(holder: LeaseHolder) -> Self {
        Self {
            holder,
            sessions: BTreeMap::new(),
            released_sessions: BTreeMap::new(),
            held: BTreeMap::new(),
            submission_count: 0,
            attachment: None,
            last_route: None,
            unanswered_since: None,
            successor: None,
            pending_writer: None,
            reconnection_deadline: Duration::ZERO,
            writer_with_old_link: None,
            settings: GatewaySettings::default(),
            log_end: None,
            is_lookup_in_flight: false,
            lookup_backoff: Backoff::LOOKUP,
            idle_lookup_at: Duration::ZERO,
            attach_backoff: Backoff::ATTACH,
            last_close_at: Duration::ZERO,
            deadline: None,
            actions: VecDeque::new(),
        }
    }

    pub fn handle_message(&mut self, writer: WriterId, message: WriterMessage, now: Duration) {
        match message {
            WriterMessage::Notice(notice) => self.handle_notice(writer, notice, now),
            WriterMessage::Response(session, id, response) => {
                self.handle_response(writer, session, id, response, now);
            }
            WriterMessage::Notifications((session, batch)) => {
                self.handle_notifications(session, batch)
            }
            WriterMessage::LogEnd(log_end) => self.handle_log_end(writer, log_end),
            WriterMessage::Outcome((request, outcome)) => {
                self.handle_outcome(request, outcome, now)
            }
            WriterMessage::Terminated(..) | WriterMessage::Settings(_)
                if self.get_writer() != Some(writer) => {}
            WriterMessage::Settings(settings) => {
                self.settings = settings;
                self.schedule_timeout(now);
            }
            WriterMessage::Terminated(session, error)
                if error.state == SqlState::CRASH_SHUTDOWN =>
            {
                self.request_termination(session, error, now)
            }
            WriterMessage::Terminated(session, error) => {
                // The router may have ended the transaction whose idle timeout this reports.
                let has_work = (self.sessions.get(&session))
                    .is_some_and(|it| it.transaction.is_some() || it.command.is_some());
                if has_work {
                    self.terminate_session(session, error, now);
                }
            }
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.deadline
    }

    /// Returns whether the router has nothing left to do and can be dropped.
    pub fn is_finished(&self) -> bool {
        self.sessions.is_empty()
            && self.released_sessions.is_empty()
            && self.attachment.is_none()
            && !self.is_lookup_in_flight
    }

    /// Returns whether a message from `writer` can still matter.
    pub fn is_listening_to(&self, writer: WriterId) -> bool {
        let mut recipients = self.sessions.values().filter_map(Session::get_recipient);
        self.get_writer() == Some(writer)
            || self.get_pending_writer() == Some(writer)
            || self.successor.as_ref().is_some_and(|at| at.id == writer)
            || recipients.any(|recipient| recipient.writer == writer)
    }

    /// Returns the sessions that have a lease or are acquiring one.
    pub fn iter_sessions(&self) -> impl ExactSizeIterator<Item = (SessionId, Pins)> {
        self.sessions
            .iter()
            .map(|(id, session)| (*id, session.pins))
    }

    pub fn has_session(&self, id: SessionId) -> bool {
        self.sessions.contains_key(&id) || self.is_lease_released(id)
    }

    pub fn get_pins(&self, id: SessionId) -> Pins {
        (self.sessions.get(&id).map(|it| it.pins))
            .or_else(|| Some(self.released_sessions.get(&id)?.pins))
            .unwrap_or_default()
    }

    /// Returns the id of the session's latest transmission.
    pub fn get_request_id(&self, id: SessionId) -> RequestId {
        (self.sessions.get(&id).map(|it| it.request_id))
            .or_else(|| Some(self.released_sessions.get(&id)?.request_id))
            .unwrap_or_default()
    }

    pub fn get_settings(&self) -> GatewaySettings {
        self.settings
    }

    pub fn get_route(&self) -> Option<&Route> {
        (self.attachment.as_ref().map(|it| &it.route)).or(self.last_route.as_ref())
    }

    fn send_message(&mut self, recipient: Recipient, message: GatewayMessage) {
        let envelope = Arc::new((recipient.writer, message));
        self.actions
            .push_back(Action::Send(recipient.endpoint, envelope));
    }
}

/// A writer and the connection that reaches it.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Recipient {
    writer: WriterId,
    endpoint: Endpoint,
}

impl From<&WriterLocation> for Recipient {
    fn from(location: &WriterLocation) -> Self {
        Self {
            writer: location.id,
            endpoint: Endpoint::from_peer(&location.node, location.shard),
        }
    }
}
