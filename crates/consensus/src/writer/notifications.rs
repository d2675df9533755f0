//! Passes notifications through the output gate, so that none leaves before its commit is durable.

use tenure_protocol::messages::session::WriterMessage;
use tenure_protocol::notification::NotificationBatch;
use tenure_protocol::{Lsn, SessionId};

use super::{Action, Writer};

impl Writer {
    /// Takes the answer to an [`Action::ReadNotifications`]. A gateway without a link repeats its read when it attaches.
    pub fn handle_notifications(&mut self, id: SessionId, batch: NotificationBatch, gate_lsn: Lsn) {
        if let Some(notifications) = &mut self.attribution.unlogged_notifications {
            return notifications.push((id, batch));
        }
        let session = self.sessions.table.get(&id);
        if let Some(link) = session.and_then(|it| self.sessions.find_link(it.holder)) {
            let message = WriterMessage::Notifications((id, batch));
            self.send_after_confirmation(id, gate_lsn, Action::SendToGateway(link, message));
        }
    }
}
