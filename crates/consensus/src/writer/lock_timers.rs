//! The idle timeouts of transactions that others may be waiting for.
//!
//! They stand still during a freeze: a session whose next request is being held is not idle, and
//! after the final LSN its transaction may be running on the successor.
//!
//! Each statement stops and starts a timer, and almost none expires. So a session's entry in the queue moves only
//! when it is due or its timer becomes earlier. The deadline is therefore a lower bound.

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
    state: TimerState,
    /// On a clock that omits the pauses, like `queued_deadline`.
    deadline: Duration,
    timeout: Duration,
    /// The time of its entry in the queue, if it has one. A running timer has one, at or before its deadline.
    queued_deadline: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum TimerState {
    Running,
    Suspended,
    Stopped,
}

impl LockTimers {
    pub fn start_timer(&mut self, id: SessionId, timeout: Duration, now: Timestamp) {
        let deadline = self.read_clock(now) + timeout;
        let running = Timer {
            state: TimerState::Running,
            deadline,
            timeout,
            queued_deadline: None,
        };
        let timer = self.timers.entry(id).or_insert(running);
        *timer = Timer {
            queued_deadline: timer.queued_deadline,
            ..running
        };
        if timer.queued_deadline.is_none_or(|queued| deadline < queued) {
            if let Some(queued) = timer.queued_deadline.replace(deadline) {
                self.queue.remove(&(queued, id));
            }
            self.queue.insert((deadline, id));
        }
    }

    /// Keeps the timer from expiring until it is restarted.
    pub fn suspend_timer(&mut self, id: SessionId) {
        if let Some(timer) = (self.timers.get_mut(&id)).filter(|it| it.state == TimerState::Running)
        {
            timer.state = TimerState::Suspended;
        }
    }

    pub fn restart_timer(&mut self, id: SessionId, now: Timestamp) {
        if let Some(timer) = self.find_timer(id) {
            self.start_timer(id, timer.timeout, now);
        }
    }

    pub fn stop_timer(&mut self, id: SessionId) {
        if let Some(timer) = self.timers.get_mut(&id) {
            timer.state = TimerState::Stopped;
        }
    }

    pub fn remove_timer(&mut self, id: SessionId) {
        if let Some(queued) = self.timers.remove(&id).and_then(|it| it.queued_deadline) {
            self.queue.remove(&(queued, id));
        }
    }

    fn find_timer(&self, id: SessionId) -> Option<&Timer> {
        (self.timers.get(&id)).filter(|timer| timer.state != TimerState::Stopped)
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
        Some((self.find_timer(id)?.deadline).saturating_sub(self.read_clock(now)))
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        let (deadline, _) = self.queue.first().filter(|_| self.paused_at.is_none())?;
        Some(*deadline + self.total_pause)
    }

    /// Returns the same session again until its timer is stopped or suspended.
    pub fn find_expired_timer(&mut self, now: Timestamp) -> Option<SessionId> {
        loop {
            self.get_deadline().filter(|deadline| *deadline <= now)?;
            let (queued, id) = *self.queue.first()?;
            let timer = self.timers.get_mut(&id).expect("a queued timer exists");
            let is_running = timer.state == TimerState::Running;
            if is_running && timer.deadline == queued {
                return Some(id);
            }
            self.queue.pop_first();
            timer.queued_deadline = is_running.then_some(timer.deadline);
            self.queue.extend(timer.queued_deadline.map(|it| (it, id)));
        }
    }

    fn read_clock(&self, now: Timestamp) -> Duration {
        self.paused_at.unwrap_or(now) - self.total_pause
    }
}
