//! How busy a compute shard's thread is, and which of its writers make it so.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{DatabaseId, WriterId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ThreadLoad {
    /// The time since the previous report.
    pub interval: Duration,
    /// The part of `interval` in which the thread had work.
    pub busy_time: Duration,
    /// The part of `busy_time` in which it had a core.
    pub cpu_time: Duration,
    /// The mean wait of an event that arrives at a random time.
    pub delay: Duration,
    /// The part of `delay` that the thread's own work does not explain.
    pub host_delay: Duration,
    /// Those that used a hundredth of a thread, and on a busy thread the next few dozen.
    pub writers: Vec<WriterDemand>,
}

/// What one writer used during [`ThreadLoad::interval`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriterDemand {
    pub database: DatabaseId,
    pub writer: WriterId,
    /// Its share of [`ThreadLoad::busy_time`].
    pub thread_time: Duration,
    /// The time that the node's other threads worked for it. It stays when the writer changes threads.
    pub offloaded_time: Duration,
    /// How many requests it had to run at the same time.
    pub concurrency: u32,
    /// Whether a session's state would postpone a handoff.
    pub is_pinned: bool,
}
