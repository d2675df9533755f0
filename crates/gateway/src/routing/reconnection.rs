//! Holds new work, so that a busy connection becomes idle and can be replaced without an error.
//!
//! Open transactions go on, since held requests may wait for their locks. Between their statements
//! they move to the new connection.

use std::time::Duration;

use tenure_protocol::SessionId;
use tenure_rpc::Endpoint;

use super::attachment::Phase;
use super::commands::{Session, Stage};
use super::{Recipient, Router};

/// A command whose `statement_timeout` expires within this time after a hold is not held.
const MIN_REMAINING_TIMEOUT: Duration = Duration::from_secs(2);

impl Router {
    /// Returns whether [`Self::reconnect`] would fail no request, transaction or handoff.
    pub fn can_reconnect(&self, endpoint: &Endpoint) -> bool {
        let can_move_transactions = self.is_served_at(endpoint);
        let is_served_elsewhere =
            self.get_phase() == Phase::Serving && !self.is_attached_to(endpoint);
        let is_unaffected = |session: &Session| match is_served_elsewhere {
            true => (session.get_recipient()).is_none_or(|it| it.endpoint != *endpoint),
            false => {
                (session.transaction.is_none() || can_move_transactions)
                    && (session.command.as_ref()).is_none_or(|it| it.stage == Stage::Held)
            }
        };
        // A postponed handoff can last for ever, and the next `Attach` names its candidate again.
        let is_handoff_unaffected = self.successor.as_ref().is_none_or(|successor| {
            self.get_phase() == Phase::Serving && Recipient::from(successor).endpoint != *endpoint
        });
        is_handoff_unaffected && self.sessions.values().all(is_unaffected)
    }

    /// Leaves the connection to `endpoint` for a new one. [`Self::can_reconnect`] must hold. The driver
    /// delivers no further message of the old one, and keeps it open while [`Self::needs_old_link`].
    pub fn reconnect(&mut self, endpoint: &Endpoint, now: Duration) {
        let has_transactions = self.sessions.values().any(|it| it.transaction.is_some());
        if !has_transactions || !self.is_served_at(endpoint) {
            return self.handle_disconnect(endpoint, now);
        }
        if let Some(attachment) = &mut self.attachment {
            attachment.has_answered = false;
        }
        (self.writer_with_old_link, self.reconnection_deadline) =
            (self.get_writer(), Duration::ZERO);
        self.attach(now);
    }

    /// Returns whether closing the connection before [`Self::reconnect`] could still roll back a transaction.
    pub fn needs_old_link(&self) -> bool {
        self.writer_with_old_link.is_some()
    }

    /// Holds commands outside a transaction until `deadline`, or the loss of the connection to `endpoint`.
    pub fn prepare_reconnection(&mut self, endpoint: &Endpoint, deadline: Duration) {
        if self.is_attached_to(endpoint) {
            self.reconnection_deadline = deadline;
        }
    }

    /// Returns whether the session's command must wait, and schedules the end of that wait.
    pub(super) fn check_reconnection_hold(&mut self, id: SessionId, now: Duration) -> bool {
        let deadline = self.reconnection_deadline;
        let can_wait = |session: &Session| {
            let interrupt = session.command.as_ref().and_then(|it| it.interrupt);
            session.transaction.is_none()
                && interrupt.is_none_or(|it| it.get_time() >= deadline + MIN_REMAINING_TIMEOUT)
        };
        now < deadline
            && self.sessions.get(&id).is_some_and(can_wait)
            && !self.check_due(deadline, now)
    }

    fn is_served_at(&self, endpoint: &Endpoint) -> bool {
        self.get_phase() == Phase::Serving && self.is_attached_to(endpoint)
    }

    fn is_attached_to(&self, endpoint: &Endpoint) -> bool {
        (self.get_attached_recipient()).is_some_and(|it| it.endpoint == *endpoint)
    }
}
