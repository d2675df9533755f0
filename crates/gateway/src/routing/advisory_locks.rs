//! Keeps a client and its writer in agreement about its advisory locks when a reply is lost, or comes
//! from an earlier writer.

use tenure_protocol::SessionId;
use tenure_protocol::messages::session::{GatewayMessage, SessionCommand};

use super::Router;
use super::commands::Session;

impl Session {
    /// Returns whether its request may take or release a session-level lock.
    pub(super) fn may_change_advisory_locks(&self) -> bool {
        let message = self.command.as_ref().map(|command| &command.envelope.1);
        matches!(message, Some(GatewayMessage::Session(_, SessionCommand::Execute { request, .. }))
            if (request.steps.iter()).any(|it| it.contains_sql("advisory_lock") || it.contains_sql("advisory_unlock")))
    }

    pub(super) fn may_have_advisory_lock(&self) -> bool {
        self.pins.has_advisory_lock || self.may_change_advisory_locks()
    }
}

impl Router {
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
