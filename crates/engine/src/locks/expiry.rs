//! The two timeouts of a predicted lock: how long it is held, and how long it is awaited.
//!
//! One waiter of each lock checks both for all its waiters.

use std::time::Duration;

use tenure_protocol::SessionId;
use tokio::time::Instant;

use super::table::{Owner, TableState};
use super::{LockPurpose, LockTarget, WaitOutcome};

/// A session that has not waited for a lock for this long loses a predicted lock to any waiter.
pub const MIN_PREDICTED_LOCK_TIMEOUT: Duration = Duration::from_millis(50);
/// The timeout rises to this while writes follow their reads that slowly, as on an overloaded host.
const MAX_PREDICTED_LOCK_TIMEOUT: Duration = Duration::from_millis(250);
/// Each write takes this fraction off the longest recent delay.
const WRITE_DELAY_DECAY_DIVISOR: u32 = 64;
/// A read goes on without its predicted lock once the queue has not moved for this long.
const PREDICTED_WAIT_TIMEOUT: Duration = Duration::from_millis(500);
/// How often those timeouts are checked, unless one is about to expire.
const CHECK_INTERVAL: Duration = Duration::from_millis(25);

/// The longest recent time from a predicted lock to its transaction's first write.
#[derive(Clone, Copy, Default)]
pub(super) struct WriteDelay(Duration);

impl WriteDelay {
    pub fn add_sample(&mut self, delay: Duration) {
        // No timeout would have saved a slower transaction.
        if delay <= MAX_PREDICTED_LOCK_TIMEOUT {
            self.0 = delay.max(self.0 - self.0 / WRITE_DELAY_DECAY_DIVISOR);
        }
    }

    pub fn get_lock_timeout(self) -> Duration {
        (2 * self.0).clamp(MIN_PREDICTED_LOCK_TIMEOUT, MAX_PREDICTED_LOCK_TIMEOUT)
    }
}

#[derive(Default)]
pub(super) struct ExpiryTimer {
    /// The waiter that runs the timer.
    pub session: Option<SessionId>,
    /// The queue has not moved for [`PREDICTED_WAIT_TIMEOUT`].
    pub is_stalled: bool,
    /// Since when some session has waited without any waiter being granted the lock.
    waiting_since: Option<Instant>,
}

impl ExpiryTimer {
    pub fn record_wait(&mut self) {
        self.waiting_since.get_or_insert_with(Instant::now);
    }

    pub fn record_grant(&mut self, has_waiters: bool) {
        self.waiting_since = has_waiters.then(Instant::now);
        self.is_stalled = false;
    }
}

impl TableState {
    /// Applies both timeouts to the lock on `target`, and returns when to do so again. `due_time` is
    /// the previous result.
    pub(super) fn expire_predictions(
        &mut self,
        target: &LockTarget,
        due_time: Option<Instant>,
    ) -> Option<Instant> {
        let progress_time = self.find_holder_progress(target);
        let (now, lock) = (Instant::now(), self.locks.get_mut(target)?);
        lock.timer.waiting_since = lock.timer.waiting_since.max(progress_time);
        // This thread has stalled, so the holder's next request may not have been read yet.
        if let Some(delay) = (due_time.map(|time| now - time)).filter(|it| *it > CHECK_INTERVAL) {
            let postpone = |time: &mut Option<Instant>| *time = time.map(|it| now.min(it + delay));
            postpone(&mut lock.timer.waiting_since);
            for holder in lock.holders.iter().filter(|holder| holder.is_predicted) {
                postpone(&mut self.owners.get_mut(&holder.session)?.predicted_at);
            }
        }
        let (mut next_check, mut expired_holder) = (now + CHECK_INTERVAL, None);
        for holder in lock.holders.iter().filter(|holder| holder.is_predicted) {
            let owner = self.owners.get_mut(&holder.session)?;
            let deadline =
                *owner.predicted_at.get_or_insert(now) + self.write_delay.get_lock_timeout();
            match Some(deadline).filter(|_| owner.awaited_target.is_none()) {
                Some(deadline) if deadline > now => next_check = next_check.min(deadline),
                Some(_) => expired_holder = Some(holder.session),
                None => {}
            }
        }
        if let Some(session) = expired_holder {
            self.update_lock(target, |lock| {
                (lock.holders).remove_entries(session, |holder| holder.is_predicted)
            });
        } else if !lock.timer.is_stalled
            && (lock.timer.waiting_since).is_some_and(|start| now - start >= PREDICTED_WAIT_TIMEOUT)
        {
            lock.timer.is_stalled = true;
            self.abandon_predictions(target);
        }
        Some(next_check)
    }

    /// Returns when a queue last moved in which a holder of `target` waits or has waited.
    fn find_holder_progress(&self, target: &LockTarget) -> Option<Instant> {
        let holders = self.locks.get(target)?.holders.iter();
        let find_progress = |owner: &Owner| match &owner.awaited_target {
            None | Some(LockTarget::Schema) => owner.last_wait_end,
            Some(target) => self.locks[target].timer.waiting_since,
        };
        holders
            .filter_map(|it| find_progress(&self.owners[&it.session]))
            .max()
    }

    /// Lets each read that waits for a predicted lock on `target` go on without it.
    pub(super) fn abandon_predictions(&mut self, target: &LockTarget) {
        let waiters = self.locks[target].waiters.iter().rev();
        let readers = waiters.filter(|waiter| waiter.purpose == LockPurpose::Prediction);
        for session in Vec::from_iter(readers.map(|waiter| waiter.session)) {
            self.cancel_wait(session, WaitOutcome::Abandoned);
        }
    }
}
