//! How the notifications of `NOTIFY` reach a listening session.
//!
//! The session has one [`NotificationRead`] outstanding, and its gateway repeats it to each writer that starts serving.
//! A repeated read has the same answer, so a handoff or a lost connection neither loses nor repeats a notification.

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::statement::StateId;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Notification {
    /// The sender's `pg_backend_pid()`.
    pub process_id: i32,
    pub channel: SmolStr,
    pub payload: SmolStr,
}

impl Notification {
    pub fn get_size(&self) -> usize {
        size_of::<Self>() + self.channel.len() + self.payload.len()
    }
}

/// Acknowledges the notifications before `position`, and waits for a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotificationRead {
    pub listener: StateId,
    /// 0, or the `end_position` of the previous batch.
    pub position: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotificationBatch {
    /// The read that this answers.
    pub read: NotificationRead,
    /// `None` if the writer does not have the listener, which may therefore have missed some.
    pub notifications: Option<Vec<Notification>>,
    pub end_position: u64,
}
