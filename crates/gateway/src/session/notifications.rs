//! Writes a listening session's notifications. As in PostgreSQL, that happens only between transactions.

use tenure_protocol::notification::{NOTIFICATION_VERSION, NotificationRead};
use tenure_protocol::{SqlError, SqlState};

use super::Session;
use crate::wire::{Interrupt, Outcome, backend};

impl Session {
    /// Returns whether an `UNLISTEN` can have an effect. Pools send one whenever they take a connection back.
    pub(super) fn may_be_listening(&self) -> bool {
        self.state.listener.is_some()
            || (self.state.transaction.is_some() || !self.batch.steps.is_empty())
                && self.handle.get_cluster_version() >= NOTIFICATION_VERSION
    }

    /// Writes the batch that has arrived, and reads the next one. No request may be outstanding.
    pub(super) fn write_notifications(&mut self) -> Outcome {
        let listener = self.state.listener;
        let mut read = (self
            .notification_read
            .filter(|it| Some(it.listener) == listener))
        .or(listener.map(|listener| NotificationRead {
            listener,
            position: 0,
        }));
        let mut batch = (self.handle.take_notifications()).filter(|it| Some(it.read) == read);
        // The batch may have a channel that the session has left. The writer keeps the others' notifications.
        let is_outdated = std::mem::take(&mut self.has_unlisten) && batch.take().is_some();
        if let Some(batch) = batch {
            for notification in batch.notifications.ok_or_else(create_loss_error)? {
                backend::write_notification(&mut self.client.output, &notification);
            }
            read = Some(NotificationRead {
                position: batch.end_position,
                ..batch.read
            });
        }
        if std::mem::replace(&mut self.notification_read, read) != read || is_outdated {
            self.handle.read_notifications(read);
        }
        Ok(())
    }
}

fn create_loss_error() -> Interrupt {
    let message = "the session may have missed notifications, because its writer was lost or it did not read them";
    Interrupt::Fatal(
        SqlError::new(SqlState::CRASH_SHUTDOWN, message)
            .with_hint("Connect, LISTEN, and read the current state again."),
    )
}
