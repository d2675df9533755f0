//! Holds new work, so that a busy connection becomes idle and can be replaced without an error.
//!
//! Open transactions go on, since a writer rolls back those of a closed connection.

use std::time::Duration;

use tenure_protocol::SessionId;
use tenure_rpc::Endpoint;

use super::attachment::Phase;
use super::commands::{Session, Stage};
use super::{Recipient, Router};

/// A command whose `statement_timeout` expires within this time after a hold is not held.
const MIN_REMAINING_TIMEOUT: Duration = Duration::from_secs(2);

impl Router {
    /// Returns whether the loss of the connection to `endpoint` would fail no request, transaction
    /// or handoff.
    pub fn can_reconnect(&self, endpoint: &Endpoint) -> bool {
        let is_served_elsewhere =
            self.get_phase() == Phase::Serving && !self.is_attached_to(endpoint);
        let is_unaffected = |session: &Session| match is_served_elsewhere {
            true => (session.get_recipient()).is_none_or(|it| it.endpoint != *endpoint),
            false => {
                session.transaction.is_none()
                    && (session.command.as_ref()).is_none_or(|it| it.stage == Stage::Held)
            }
        };
        // A postponed handoff can last for ever, and the next `Attach` names its candidate again.
        let is_handoff_unaffected = self.successor.as_ref().is_none_or(|successor| {
            self.get_phase() == Phase::Serving
                && self.quiescence.is_none()
                && Recipient::from(successor).endpoint != *endpoint
        });
        is_handoff_unaffected && self.sessions.values().all(is_unaffected)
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

    fn is_attached_to(&self, endpoint: &Endpoint) -> bool {
        (self.get_attached_recipient()).is_some_and(|it| it.endpoint == *endpoint)
    }
}
