//! The timeouts that no client sets: how long a predicted lock is held and awaited, and how long a step
//! that a freeze has suspended keeps its locks and its position in a queue.

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};
use tenure_protocol::SessionId;
use tenure_protocol::statement::{Step, TransactionMode};
use tokio::time::Instant;

use super::state::LockState;

/// A session that has not waited for a lock for this long loses its predicted locks to any waiter.
const MIN_PREDICTED_LOCK_TIMEOUT: Duration = Duration::from_millis(50);
/// The timeout rises to this while writes follow their reads that slowly, as on an overloaded host.
const MAX_PREDICTED_LOCK_TIMEOUT: Duration = Duration::from_millis(250);
/// Each write takes this fraction off the longest recent delay.
const WRITE_DELAY_DECAY_DIVISOR: u32 = 64;
/// A read goes on without its predicted lock once the queue has not moved for this long.
const PREDICTED_WAIT_TIMEOUT: Duration = Duration::from_millis(500);
/// A suspended step whose gateway takes longer to resume it no longer delays other sessions.
const RESUME_TIMEOUT: Duration = Duration::from_millis(500);
/// How often the timeouts are applied while any session waits, unless one is about to expire.
const CHECK_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct SuspendedStep {
    /// How long it has waited for its current lock.
    pub wait_time: Duration,
    /// Its transaction has ended, as that of an autocommit statement does.
    pub has_ended: bool,
    /// A gateway that cancels the step tells no writer, so the session's next request may have another one.
    fingerprint: u64,
    /// What is left of [`RESUME_TIMEOUT`] at the last freeze.
    remaining_time: Duration,
}

impl SuspendedStep {
    pub fn new(step: &Step, wait_time: Duration) -> Self {
        Self {
            wait_time,
            has_ended: false,
            fingerprint: compute_fingerprint(step),
            remaining_time: RESUME_TIMEOUT,
        }
    }
}

fn compute_fingerprint(step: &Step) -> u64 {
    match step {
        Step::Execute(execution) => FxBuildHasher.hash_one((&execution.sql, &execution.parameters)),
        // It has a transaction, which must roll back after a cancel.
        _ => 0,
    }
}

#[derive(Default)]
pub(super) struct Timeouts {
    /// The start of the timeout of each session's predicted locks.
    pub prediction_starts: FxHashMap<SessionId, Instant>,
    /// Since when a reply to such a session has waited for the log. Its client cannot send the write meanwhile.
    held_replies: FxHashMap<SessionId, Instant>,
    pub suspended_steps: FxHashMap<SessionId, SuspendedStep>,
    /// The longest recent time from a predicted lock to its transaction's first write.
    pub write_delay: Duration,
    /// For each wait for a predicted lock, the progress of its queue and since when that is unchanged.
    predicted_waits: FxHashMap<SessionId, (u64, Instant)>,
    /// The start of the timeout of the predicted locks that each session has lost.
    expired_starts: FxHashMap<SessionId, Instant>,
    /// The end of the last pause.
    resumed_at: Option<Instant>,
    next_check: Option<Instant>,
    /// No timeout runs from a freeze until the first request that the writer or its successor serves.
    paused_at: Option<Instant>,
    is_frozen: bool,
}

impl Timeouts {
    pub fn set_frozen(&mut self, is_frozen: bool) {
        self.is_frozen = is_frozen;
        if let Some(elapsed) = self.resumed_at.take().map(|it| it.elapsed()) {
            (self.suspended_steps.values_mut())
                .for_each(|it| it.remaining_time = it.remaining_time.saturating_sub(elapsed));
        }
        self.paused_at.get_or_insert_with(Instant::now);
    }

    fn end_pause(&mut self) {
        if let Some(paused_at) = self.paused_at.take_if(|_| !self.is_frozen) {
            self.resumed_at = Some(Instant::now());
            self.next_check = None;
            self.postpone_predictions(paused_at.elapsed());
        }
    }

    fn postpone_predictions(&mut self, delay: Duration) {
        let (now, wait_starts) = (
            Instant::now(),
            self.predicted_waits.values_mut().map(|it| &mut it.1),
        );
        for start in self.prediction_starts.values_mut().chain(wait_starts) {
            *start = now.min(*start + delay);
        }
    }

    fn get_lock_timeout(&self) -> Duration {
        (2 * self.write_delay).clamp(MIN_PREDICTED_LOCK_TIMEOUT, MAX_PREDICTED_LOCK_TIMEOUT)
    }

    pub fn start_prediction(&mut self, session: SessionId) {
        self.prediction_starts
            .entry(session)
            .or_insert_with(Instant::now);
    }

    pub fn record_held_reply(&mut self, session: SessionId) {
        if self.prediction_starts.contains_key(&session) && !self.has_expired_prediction(session) {
            self.held_replies.insert(session, Instant::now());
        }
    }

    pub fn record_sent_reply(&mut self, session: SessionId) {
        if let Some(held_at) = self.held_replies.remove(&session)
            && let Some(start) = self.prediction_starts.get_mut(&session)
        {
            let now = Instant::now();
            *start = now.min(*start + (now - held_at));
        }
    }

    pub fn has_expired_prediction(&self, session: SessionId) -> bool {
        let is_expired = |start: &Instant| {
            let paused_at = self.held_replies.get(&session).copied().or(self.paused_at);
            *start + self.get_lock_timeout() <= paused_at.unwrap_or_else(Instant::now)
        };
        self.expired_starts.contains_key(&session)
            || self.prediction_starts.get(&session).is_some_and(is_expired)
    }

    /// Learns how long a predicted lock must last.
    pub fn record_first_write(&mut self, session: SessionId) {
        let start = self
            .prediction_starts
            .get(&session)
            .or(self.expired_starts.get(&session));
        // No timeout would have saved a slower transaction.
        if let Some(delay) = start
            .map(Instant::elapsed)
            .filter(|it| *it <= MAX_PREDICTED_LOCK_TIMEOUT)
        {
            self.write_delay =
                delay.max(self.write_delay - self.write_delay / WRITE_DELAY_DECAY_DIVISOR);
        }
    }

    /// `queue_progress` is present if the awaited lock is predicted.
    pub fn start_wait(
        &mut self,
        session: SessionId,
        queue_progress: Option<u64>,
        is_only_wait: bool,
    ) {
        self.predicted_waits
            .extend(queue_progress.map(|progress| (session, (progress, Instant::now()))));
        self.next_check.take_if(|_| is_only_wait);
    }

    pub fn finish_wait(&mut self, session: SessionId) {
        self.predicted_waits.remove(&session);
        if let Some(start) = self.prediction_starts.get_mut(&session) {
            *start = self.paused_at.unwrap_or_else(Instant::now);
        }
    }

    pub fn remove_transaction(&mut self, session: SessionId) {
        self.prediction_starts.remove(&session);
        self.held_replies.remove(&session);
        self.expired_starts.remove(&session);
        self.suspended_steps.remove(&session);
    }
}

impl LockState {
    /// Returns the session's suspended step, if a request that starts with `first_step` resumes it.
    pub fn start_request(
        &mut self,
        session: SessionId,
        first_step: Option<&Step>,
    ) -> Option<SuspendedStep> {
        self.timeouts.end_pause();
        let step = self.timeouts.suspended_steps.remove(&session)?;
        // No other step waits outside a transaction, although several have the fingerprint of `BEGIN IMMEDIATE`.
        let can_start_with_wait = matches!(
            first_step,
            Some(Step::Execute(_) | Step::Begin(TransactionMode::Immediate))
        );
        if first_step.map(compute_fingerprint) != Some(step.fingerprint)
            || step.has_ended && !can_start_with_wait
        {
            self.release_suspended_step(session, step);
            return None;
        }
        self.table.resume_statement(session);
        Some(step)
    }

    /// Returns when to call it again.
    pub fn apply_timeouts(&mut self) -> Instant {
        let now = Instant::now();
        match self.timeouts.next_check {
            _ if self.timeouts.paused_at.is_some() => return now + CHECK_INTERVAL,
            Some(time) if time > now => return time,
            // This thread has stalled, so the holders' next requests may not have been read yet.
            Some(time) if now - time > CHECK_INTERVAL => {
                self.timeouts.postpone_predictions(now - time)
            }
            _ => {}
        }
        self.expire_suspended_steps();
        let next_check = self.expire_predicted_locks(now);
        let mut stalled_sessions = Vec::new();
        for (session, (progress, since)) in &mut self.timeouts.predicted_waits {
            if std::mem::replace(progress, self.table.get_queue_progress(*session)) != *progress {
                *since = now;
            } else if now - *since >= PREDICTED_WAIT_TIMEOUT {
                stalled_sessions.push(*session);
            }
        }
        stalled_sessions
            .into_iter()
            .for_each(|session| self.table.mark_queue_stalled(session));
        *self.timeouts.next_check.insert(next_check)
    }

    /// Returns the time of the next check.
    fn expire_predicted_locks(&mut self, now: Instant) -> Instant {
        let (timeout, mut next_check) = (self.timeouts.get_lock_timeout(), now + CHECK_INTERVAL);
        self.timeouts.prediction_starts.retain(|session, start| {
            if *start + timeout > now {
                next_check = next_check.min(*start + timeout);
            } else if !self.wakers.contains_key(session)
                && !self.table.is_waiting(*session)
                && !self.timeouts.held_replies.contains_key(session)
            {
                self.table.release_predicted_locks(*session);
                self.timeouts.expired_starts.insert(*session, *start);
                return false;
            }
            true
        });
        next_check
    }

    pub fn expire_suspended_steps(&mut self) {
        let Some(resumed_at) = self.timeouts.resumed_at else {
            return;
        };
        let steps = (self.timeouts.suspended_steps)
            .extract_if(|_, it| it.remaining_time <= resumed_at.elapsed());
        for (session, step) in Vec::from_iter(steps) {
            self.release_suspended_step(session, step);
        }
    }

    fn release_suspended_step(&mut self, session: SessionId, step: SuspendedStep) {
        self.table.cancel_wait(session);
        match step.has_ended {
            true => self.release_transaction(session),
            false => self.table.release_statement_locks(session),
        }
    }
}
