//! The idle timeouts of transactions that others may be waiting for.
//!
//! They stand still during a freeze: a session whose next request is being held is not idle, and
//! after the final LSN its transaction may be running on the successor.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tenure_protocol::SessionId;

use super::Timestamp;

#[derive(Clone, Debug, Default)]
pub(super) struct LockTimers {
    timers: FxHashMap<SessionId, Timer>,
    queue: BTreeSet<(Duration, SessionId)>,
    paused_at: Option<Timestamp>,
    total_pause: Duration,
}

#[derive(Clone, Copy, Debug)]
struct Timer {
    /// On a clock that omits the pauses.
    deadline: Duration,
    timeout: Duration,
}

impl LockTimers {
    pub fn start_timer(&mut self, id: SessionId, timeout: Duration, now: Timestamp) {
        self.stop_timer(id);
        let deadline = self.read_clock(now) + timeout;
        self.timers.insert(id, Timer { deadline, timeout });
        self.queue.insert((deadline, id));
    }

    /// Keeps the timer from expiring until it is restarted.
    pub fn suspend_timer(&mut self, id: SessionId) {
        if let Some(timer) = self.timers.get(&id) {
            self.queue.remove(&(timer.deadline, id));
        }
    }

    pub fn restart_timer(&mut self, id: SessionId, now: Timestamp) {
        if let Some(timer) = self.timers.get(&id) {
            self.start_timer(id, timer.timeout, now);
        }
    }

    pub fn stop_timer(&mut self, id: SessionId) {
        self.suspend_timer(id);
        self.timers.remove(&id);
    }

    pub fn pause_all(&mut self, now: Timestamp) {
        assert!(self.paused_at.replace(now).is_none(), "two freezes overlap");
    }

    pub fn resume_all(&mut self, now: Timestamp) {
        if let Some(paused_at) = self.paused_at.take() {
            self.total_pause += now - paused_at;
        }
    }

    pub fn get_remaining_time(&self, id: SessionId, now: Timestamp) -> Option<Duration> {
        Some(
            self.timers
                .get(&id)?
                .deadline
                .saturating_sub(self.read_clock(now)),
        )
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        let (deadline, _) = self.queue.first().filter(|_| self.paused_at.is_none())?;
        Some(*deadline + self.total_pause)
    }

    pub fn find_expired_timer(&self, now: Timestamp) -> Option<SessionId> {
        self.get_deadline().filter(|deadline| *deadline <= now)?;
        self.queue.first().map(|(_, id)| *id)
    }

    fn read_clock(&self, now: Timestamp) -> Duration {
        self.paused_at.unwrap_or(now) - self.total_pause
    }
}
