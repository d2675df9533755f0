//! Follows the newest route and keeps the holder attached to its writer.

use std::time::Duration;

use tenure_protocol::messages::controller::ControllerError;
use tenure_protocol::messages::session::{AttachedSession, GatewayMessage, Notice};
use tenure_protocol::{GatewaySettings, Route, SqlError, SqlState, WriterId};
use tenure_rpc::Endpoint;

use super::timeouts::{Backoff, IDLE_LOOKUP_DELAY, STALL_TIMEOUT};
use super::{Recipient, Router};

#[derive(Clone, Debug)]
pub(super) struct Attachment {
    pub route: Route,
    pub phase: Phase,
    /// Whether the writer has answered an `Attach` under this route, since any planned reconnection.
    pub has_answered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    /// `Attach` is unanswered.
    Attaching {
        since: Duration,
    },
    Serving,
    Frozen,
    /// The connection broke or the writer is gone.
    Detached,
}

impl Router {
    /// Adopts `route` if its term is the highest so far.
    pub fn handle_route(&mut self, route: Route, now: Duration) {
        let previous = self.attachment.as_ref().map(|current| &current.route);
        if previous.is_some_and(|previous| previous.term >= route.term) {
            return;
        }
        let previous_writer = self.get_writer();
        let (writer, lost_writer) = (route.writer.id, route.lost_writer);
        self.successor.take_if(|successor| successor.id == writer);
        self.supersede_pending_writer(route.term);
        self.last_route = None;
        self.attachment = Some(Attachment {
            route,
            phase: Phase::Detached,
            has_answered: false,
        });
        if previous_writer != Some(writer) {
            self.unanswered_since.get_or_insert(now);
            self.attach_backoff = Backoff::ATTACH;
            self.release_lost_writer(lost_writer);
            self.abandon_requests(|recipient| Some(recipient.writer) == lost_writer, now);
            self.fail_unresolved_requests(now);
            self.limit_superseded_requests(now);
            if lost_writer.is_some() && lost_writer == previous_writer {
                self.terminate_sessions_with_lost_state(now);
            }
        }
        self.attach(now);
    }

    /// Takes the result of an [`Action::GetRoute`](super::Action::GetRoute).
    pub fn handle_lookup(&mut self, result: Result<Route, ControllerError>, now: Duration) {
        self.is_lookup_in_flight = false;
        self.lookup_backoff.schedule_retry(now);
        match result {
            Ok(route) => self.handle_route(route, now),
            Err(ControllerError::UnknownDatabase) => {
                let error =
                    SqlError::new(SqlState::INVALID_CATALOG_NAME, "the database was deleted");
                self.terminate_all_sessions(&error, now);
            }
            Err(ControllerError::WakeRefused(reason)) => {
                let error = SqlError::new(SqlState::CANNOT_CONNECT_NOW, reason)
                    .with_hint("Retry in a few seconds.");
                for id in self.find_sessions(|session| !session.has_lease) {
                    self.fail_acquisition(id, error.clone(), now);
                }
            }
            Err(_) => {}
        }
        self.handle_timeout(now);
    }

    /// Takes the loss of the connection to `endpoint`, or the failure to establish it.
    pub fn handle_disconnect(&mut self, endpoint: &Endpoint, now: Duration) {
        self.successor
            .take_if(|successor| Recipient::from(&*successor).endpoint == *endpoint);
        let is_lost = self
            .get_attached_recipient()
            .is_some_and(|it| it.endpoint == *endpoint);
        if is_lost {
            self.reconnection_deadline = Duration::ZERO;
        }
        if is_lost && self.get_phase() == Phase::Serving && !self.has_commands() {
            self.idle_lookup_at = now + IDLE_LOOKUP_DELAY;
        }
        self.handle_loss(|recipient| recipient.endpoint == *endpoint, now);
    }

    pub(super) fn handle_notice(&mut self, writer: WriterId, notice: Notice, now: Duration) {
        match notice {
            Notice::Serving(route) => {
                let term = route.term;
                self.handle_route(route, now);
                if self.attachment.as_ref().map(|at| at.route.term) == Some(term) {
                    self.confirm_attachment(writer, Phase::Serving, now);
                }
            }
            Notice::Frozen => self.confirm_attachment(writer, Phase::Frozen, now),
            Notice::Moved(route) => {
                self.handle_route(route, now);
                self.await_late_reads(writer);
            }
            Notice::Successor(location) => {
                if self.get_writer() == Some(writer) {
                    self.send_message((&location).into(), GatewayMessage::Watch);
                    self.successor = Some(location);
                }
            }
            Notice::Gone => {
                self.successor.take_if(|successor| successor.id == writer);
                if self.sessions.is_empty() && self.get_writer() == Some(writer) {
                    self.attachment = None;
                }
                self.handle_loss(|recipient| recipient.writer == writer, now);
            }
        }
    }

    pub(super) fn get_writer(&self) -> Option<WriterId> {
        Some(self.attachment.as_ref()?.route.writer.id)
    }

    pub(super) fn get_phase(&self) -> Phase {
        self.attachment
            .as_ref()
            .map_or(Phase::Detached, |attachment| attachment.phase)
    }

    /// A writer rolls back the transactions of a closed connection, unless it has passed them on.
    /// One that has never answered may have done so without naming its successor.
    pub(super) fn has_lost_transactions(&self) -> bool {
        let is_closed = |at: &Attachment| at.phase == Phase::Detached && at.has_answered;
        self.successor.is_none() && self.attachment.as_ref().is_none_or(is_closed)
    }

    /// Returns the current writer if an `Attach` precedes whatever is sent to it now.
    pub(super) fn get_attached_recipient(&self) -> Option<Recipient> {
        let attachment = self.attachment.as_ref()?;
        (attachment.phase != Phase::Detached).then(|| (&attachment.route.writer).into())
    }

    pub(super) fn attach(&mut self, now: Duration) {
        let Some(attachment) = &mut self.attachment else {
            return;
        };
        attachment.phase = Phase::Attaching { since: now };
        let recipient = Recipient::from(&attachment.route.writer);
        let message = GatewayMessage::Attach {
            holder: self.holder,
            sessions: (self.sessions.iter())
                .filter(|(_, session)| session.has_lease)
                .map(|(id, session)| AttachedSession {
                    id: *id,
                    pins: session.pins,
                    transaction: session.transaction,
                    is_awaiting_reply: session.get_recipient().is_some(),
                })
                .collect(),
        };
        if self.writer_with_old_link == Some(recipient.writer) {
            self.send_message(recipient.clone(), GatewayMessage::ReplaceLink(self.holder));
        }
        self.send_message(recipient.clone(), message);
        if self.settings != GatewaySettings::default() {
            self.send_message(recipient, GatewayMessage::GetSettings(()));
        }
        // The `Attach` closes any session whose `Open` is unanswered, so that `Open` is repeated.
        self.send_unanswered_opens(now);
        self.send_outcome_queries(now);
        self.schedule_timeout(now + STALL_TIMEOUT);
    }

    pub(super) fn detach(&mut self) {
        (self.writer_with_old_link, self.pending_writer) = (None, None);
        if let Some(recipient) = self.get_attached_recipient() {
            self.send_message(recipient, GatewayMessage::Detach);
        }
        self.last_route = self
            .attachment
            .take()
            .map(|attachment| attachment.route)
            .or(self.last_route.take());
        // A candidate may be waiting for this router's transactions to end.
        if let Some(successor) = self.successor.take() {
            self.send_message((&successor).into(), GatewayMessage::Detach);
        }
    }

    /// A writer that was wrongly declared lost would otherwise keep its streaming reads.
    fn release_lost_writer(&mut self, lost_writer: Option<WriterId>) {
        let mut recipients = self.sessions.values().filter_map(|it| it.get_recipient());
        if let Some(recipient) = recipients
            .find(|it| Some(it.writer) == lost_writer)
            .cloned()
        {
            self.send_message(recipient, GatewayMessage::Detach);
        }
    }

    fn confirm_attachment(&mut self, writer: WriterId, phase: Phase, now: Duration) {
        let Some(attachment) = &mut self.attachment else {
            return;
        };
        if attachment.route.writer.id != writer || attachment.phase == Phase::Detached {
            return;
        }
        (attachment.has_answered, self.writer_with_old_link) = (true, None);
        (self.unanswered_since, self.idle_lookup_at) = (None, Duration::ZERO);
        let previous_phase = std::mem::replace(&mut attachment.phase, phase);
        self.release_held_commands(now);
        if phase == Phase::Serving {
            self.repeat_notification_reads();
        }
        if matches!(previous_phase, Phase::Attaching { .. }) {
            self.attach_backoff = Backoff::ATTACH;
            self.lookup_backoff = Backoff::LOOKUP;
            self.fail_unresolved_requests(now);
        }
        if self.sessions.is_empty() {
            self.handle_timeout(now);
        }
    }

    /// Stops expecting answers from the writers that satisfy `is_lost`.
    fn handle_loss(&mut self, is_lost: impl Fn(&Recipient) -> bool, now: Duration) {
        if let Some(attachment) = &mut self.attachment
            && attachment.phase != Phase::Detached
            && is_lost(&(&attachment.route.writer).into())
        {
            if matches!(attachment.phase, Phase::Serving | Phase::Frozen) {
                self.lookup_backoff = Backoff::LOOKUP;
            }
            attachment.phase = Phase::Detached;
            self.attach_backoff.schedule_retry(now);
        }
        self.handle_pending_writer_loss(&is_lost, now);
        self.abandon_requests(is_lost, now);
        self.handle_timeout(now);
    }

    fn terminate_sessions_with_lost_state(&mut self, now: Duration) {
        let error = SqlError::new(
            SqlState::CRASH_SHUTDOWN,
            "the writer that held this session's temp objects or advisory locks was lost",
        );
        for id in self.find_sessions(|it| it.pins.has_temp_object || it.pins.has_advisory_lock) {
            self.request_termination(id, error.clone(), now);
        }
    }
}
