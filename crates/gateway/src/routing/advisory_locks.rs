//! Keeps a client and its writer in agreement about its advisory locks when a reply is lost, or comes
//! from an earlier writer.

use std::time::Duration;

use tenure_protocol::messages::session::{GatewayMessage, SessionCommand};
use tenure_protocol::statement::Step;
use tenure_protocol::{SessionId, SqlError, SqlState};

use super::Router;
use super::commands::{Command, Session, Stage};

/// How long a session keeps advisory locks that the database's new writer has not confirmed. That
/// writer grants none meanwhile. It equals the silence after which a gateway is revoked.
const UNCONFIRMED_LOCK_TIMEOUT: Duration = Duration::from_secs(60);

impl Session {
    /// Returns whether its request may take or release a session-level lock.
    pub(super) fn may_change_advisory_locks(&self) -> bool {
        (self.command.as_ref()).is_some_and(|it| it.get_steps().iter().any(is_advisory_lock_step))
    }

    pub(super) fn may_have_advisory_lock(&self) -> bool {
        self.pins.has_advisory_lock || self.may_change_advisory_locks()
    }
}

impl Router {
    /// Returns whether the session has no session-level lock, and no writer has seen its command.
    pub fn has_no_advisory_lock(&self, id: SessionId) -> bool {
        let is_unsent = |it: &Command| it.stage == Stage::Held && it.earlier_result.is_none();
        (self.sessions.get(&id)).is_some_and(|it| {
            !it.pins.has_advisory_lock && it.command.as_ref().is_none_or(is_unsent)
        })
    }

    pub(super) fn expire_unconfirmed_locks(&mut self, now: Duration) {
        let Some(since) = self.unanswered_since else {
            return;
        };
        for id in self.find_sessions(|it| it.pins.has_advisory_lock) {
            if self.check_due(since + UNCONFIRMED_LOCK_TIMEOUT, now) {
                let message =
                    "the new writer is unreachable, so this session's advisory locks may be lost";
                self.request_termination(id, SqlError::new(SqlState::CRASH_SHUTDOWN, message), now);
            }
        }
    }

    /// Lets the current writer check the locks of a session that awaits no reply.
    pub(super) fn state_pins(&mut self, id: SessionId) {
        if let (Some(recipient), Some(session)) =
            (self.get_attached_recipient(), self.sessions.get(&id))
        {
            let command = SessionCommand::UpdatePins(session.pins);
            self.send_message(recipient, GatewayMessage::Session(id, command));
        }
    }
}

pub(super) fn is_advisory_lock_step(step: &Step) -> bool {
    step.contains_sql("advisory_")
        && matches!(step, Step::Execute(execution)
            if str::from_utf8(&execution.sql).is_ok_and(tenure_sql_core::has_session_lock_call))
}
