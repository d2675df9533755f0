//! Keeps the order of the lock queues through a freeze.
//!
//! A freeze empties the queues, and each waiter joins its own again when its gateway resumes the request.
//! Until all have, the holders that they waited for start no request, and so release no lock.

use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tenure_protocol::SessionId;
use tokio::sync::Notify;
use tokio::time::Instant;

/// A waiter whose gateway takes longer no longer delays a holder.
const RESUME_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SuspendedWaits {
    waiters: FxHashSet<SessionId>,
    holders: FxHashSet<SessionId>,
    /// Set by the first request after the freeze.
    #[serde(skip)]
    deadline: Option<Instant>,
    /// Notified when the last waiter has resumed.
    #[serde(skip)]
    completion: Rc<Notify>,
}

impl SuspendedWaits {
    /// Adds the queues at a freeze to those whose waiters have not resumed since the previous one.
    pub fn record_freeze(&mut self, waiters: Vec<SessionId>, holders: Vec<SessionId>) {
        self.clear_if_finished();
        self.deadline = None;
        self.waiters.extend(waiters);
        self.holders.extend(holders);
    }

    /// `session` is in a queue again, or no longer waits.
    pub fn mark_resumed(&mut self, session: SessionId) {
        if !self.waiters.is_empty() && self.waiters.remove(&session) {
            self.clear_if_finished();
        }
    }

    /// Returns whether a request of `session` must await [`Self::wait_for_resumption`].
    pub fn must_delay(&mut self, session: SessionId) -> bool {
        if self.waiters.is_empty() {
            return false;
        }
        (self.deadline).get_or_insert_with(|| Instant::now() + RESUME_TIMEOUT);
        self.clear_if_finished();
        self.holders.contains(&session) && !self.waiters.contains(&session)
    }

    /// The result must be polled before any other task runs.
    pub fn wait_for_resumption(&self) -> impl Future<Output = ()> + use<> {
        let deadline = self.deadline.unwrap_or_else(Instant::now);
        let completion = self.completion.clone();
        async move {
            let _ = tokio::time::timeout_at(deadline, completion.notified()).await;
        }
    }

    fn clear_if_finished(&mut self) {
        if self.waiters.is_empty() || self.deadline.is_some_and(|it| it <= Instant::now()) {
            std::mem::take(self).completion.notify_waiters();
        }
    }
}
