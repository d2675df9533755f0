//! Keeps a session of a closing gateway open for its pool's reset query.
//!
//! asyncpg's pool sends that query before it returns a result, and raises its error instead. Closing the
//! session between a commit and the reset would report the commit as failed.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

use super::local::UNLOCK_ALL_QUERY;
use crate::wire::frontend::Message;

/// Counts from the commit's `ReadyForQuery`.
const RESET_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct PoolReset {
    has_received_reset: bool,
    has_committed: bool,
    /// Present while the next message is expected to be a reset.
    deadline: Option<Instant>,
    /// Created only once the gateway is closing.
    timer: Option<Pin<Box<Sleep>>>,
}

impl PoolReset {
    /// Other pools discard a connection that closes at once, but would use one that stays open.
    pub fn record_commit(&mut self) {
        let is_first_commit = !std::mem::replace(&mut self.has_committed, true);
        if self.has_received_reset || is_first_commit {
            self.deadline = Some(Instant::now() + RESET_TIMEOUT);
        }
    }

    /// Returns whether `message` is a reset.
    pub fn record_message(&mut self, message: &Message) -> bool {
        let is_reset =
            matches!(message, Message::Query(sql) if sql.starts_with(UNLOCK_ALL_QUERY.as_bytes()));
        self.has_received_reset |= is_reset;
        (self.deadline, self.timer) = (None, None);
        is_reset
    }

    /// Returns whether a reset is still expected. If so, the task is woken at the timeout.
    pub fn poll_is_expected(&mut self, context: &mut Context<'_>) -> bool {
        (self.deadline.filter(|it| *it > Instant::now())).is_some_and(|deadline| {
            let timer = (self.timer).get_or_insert_with(|| Box::pin(sleep_until(deadline)));
            timer.as_mut().poll(context).is_pending()
        })
    }
}
