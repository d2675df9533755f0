//! Repeats each listening session's read until a writer has answered it.

use tenure_protocol::SessionId;
use tenure_protocol::messages::session::{GatewayMessage, SessionCommand};
use tenure_protocol::notification::{NotificationBatch, NotificationRead};

use super::{Action, Router};

impl Router {
    /// Replaces the session's outstanding read.
    pub fn read_notifications(&mut self, id: SessionId, read: Option<NotificationRead>) {
        if let Some(session) = self.sessions.get_mut(&id) {
            session.notification_read = read;
            self.send_notification_read(id);
        }
    }

    /// A writer ignores a read while it is not serving.
    pub(super) fn repeat_notification_reads(&mut self) {
        for id in self.find_sessions(|it| it.notification_read.is_some()) {
            self.send_notification_read(id);
        }
    }

    pub(super) fn handle_notifications(&mut self, id: SessionId, batch: NotificationBatch) {
        if let Some(session) = self.sessions.get_mut(&id)
            && session
                .notification_read
                .take_if(|read| *read == batch.read)
                .is_some()
        {
            self.actions
                .push_back(Action::DeliverNotifications(id, batch));
        }
    }

    pub(super) fn send_notification_read(&mut self, id: SessionId) {
        if let (Some(recipient), Some(read)) = (
            self.get_attached_recipient(),
            self.sessions.get(&id).and_then(|it| it.notification_read),
        ) {
            let command = SessionCommand::ReadNotifications(read);
            self.send_message(recipient, GatewayMessage::Session(id, command));
        }
    }
}
