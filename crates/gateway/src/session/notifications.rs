//! Writes a listening session's notifications. As in PostgreSQL, that happens only between transactions.

use tenure_protocol::notification::NotificationRead;
use tenure_protocol::statement::Step;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::{Statement, classify_statement};

use super::Session;
use crate::wire::{Interrupt, Outcome, backend};

impl Session {
    /// Returns whether an `UNLISTEN` can have an effect. Pools send one whenever they take a connection back.
    pub(super) fn may_be_listening(&self) -> bool {
        self.state.listener.is_some()
            || self.state.transaction.is_some()
            || !self.batch.steps.is_empty()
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
        // No notification is withheld twice, or a session that repeats `UNLISTEN` would get none.
        let has_unlisten = std::mem::take(&mut self.has_unlisten);
        let outdated_batch = batch.take_if(|batch| {
            let first = batch.notifications.iter().flatten().next();
            has_unlisten && first.is_none_or(|it| !self.withheld_channels.contains(&it.channel))
        });
        let is_outdated = outdated_batch.is_some();
        if let Some(batch) = outdated_batch {
            let notifications = batch.notifications.into_iter().flatten();
            self.withheld_channels = notifications.map(|it| it.channel).collect();
        }
        if let Some(batch) = batch {
            self.withheld_channels.clear();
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

/// A `DO` block counts if its text has the command's name.
pub(super) fn is_unlisten_step(step: &Step) -> bool {
    let Step::Execute(execution) = step else {
        return false;
    };
    step.contains_sql("unlisten")
        && str::from_utf8(&execution.sql).is_ok_and(|sql| match classify_statement(sql) {
            Ok(Statement::Engine(statement)) => statement.tag.0 == "DO",
            statement => matches!(statement, Ok(Statement::Unlisten)),
        })
}

fn create_loss_error() -> Interrupt {
    let message = "the session may have missed notifications, because its writer was lost or it did not read them";
    Interrupt::Fatal(
        SqlError::new(SqlState::CRASH_SHUTDOWN, message)
            .with_hint("Connect, LISTEN, and read the current state again."),
    )
}
