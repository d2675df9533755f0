//! One request's waits for locks, within its session's timeouts.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use futures::future::select;
use tenure_protocol::statement::Step;
use tenure_protocol::{ErrorOrigin, SessionId, SqlError, SqlState};
use tenure_transaction::{LockKind, LockMode, LockRequest, WaitOutcome};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::timeouts::SuspendedStep;
use super::{Locks, WriteGuard};
use crate::task::Task;

/// After this many, a deadlock no longer releases a statement's locks, so that it cannot recur for ever.
const MAX_LOCK_LOSS_COUNT: u32 = 8;
const RESUMPTION_POLL_INTERVAL: Duration = Duration::from_millis(1);

pub struct LockWaiter {
    session: SessionId,
    lock_timeout: Option<Duration>,
    /// How long the step had waited for its current lock when a freeze suspended it.
    earlier_wait_time: Cell<Duration>,
    is_resumed: bool,
    has_abandoned_read_lock: Cell<bool>,
    /// How often a deadlock has released the locks of this step.
    lock_loss_count: Cell<u32>,
    /// The step has given up its page writes to wait for a lock.
    pub has_awaited_page_write_lock: Cell<bool>,
}

impl LockWaiter {
    /// A `timeout_ms` of zero disables the lock timeout.
    pub fn new(
        locks: &Locks,
        session: SessionId,
        timeout_ms: u32,
        first_step: Option<&Step>,
    ) -> Self {
        let resumed_step = locks.update_state(|state| state.start_request(session, first_step));
        Self {
            session,
            lock_timeout: (timeout_ms > 0).then(|| Duration::from_millis(timeout_ms.into())),
            earlier_wait_time: resumed_step
                .map_or(Duration::ZERO, |step| step.wait_time)
                .into(),
            is_resumed: resumed_step.is_some(),
            has_abandoned_read_lock: false.into(),
            lock_loss_count: 0.into(),
            has_awaited_page_write_lock: false.into(),
        }
    }

    /// Returns whether its request continues a step that a freeze has suspended.
    pub fn is_resumed(&self) -> bool {
        self.is_resumed
    }

    /// Returns whether a read of this step has stopped waiting for an optional or predicted lock.
    pub fn has_abandoned_read_lock(&self) -> bool {
        self.has_abandoned_read_lock.get()
    }

    /// Waits in the middle of a statement. Only a required lock is certain to be held afterwards.
    pub async fn acquire(&self, task: &Task, request: &LockRequest) -> Result<(), SqlError> {
        while !task.context.locks.try_acquire(self.session, request)
            && self.wait_for_lock(task, request, false).await? == WaitOutcome::Granted
        {}
        Ok(())
    }

    /// Returns whether it has taken the lock without joining a queue. A suspended step may have been
    /// canceled, so its locks count only once it has resumed.
    pub async fn try_acquire(&self, task: &Task, request: &LockRequest) -> Result<bool, SqlError> {
        let locks = &task.context.locks;
        while !locks.try_preempt(self.session, request) {
            if !locks.conflicts_with_suspended_step(self.session, request) {
                return Ok(false);
            }
            task.control.wait(wait_for_resumptions()).await?;
        }
        Ok(true)
    }

    /// Waits between two attempts of a statement, of which the next must request all its locks again. A
    /// deadlock may release those of the earlier attempts, instead of failing a transaction.
    pub async fn wait_before_restart(
        &self,
        task: &Task,
        request: &LockRequest,
    ) -> Result<(), SqlError> {
        let get_position = || task.context.locks.get_position(self.session);
        let (position, can_lose_locks) = (
            get_position(),
            self.lock_loss_count.get() < MAX_LOCK_LOSS_COUNT,
        );
        self.wait_for_lock(task, request, can_lose_locks).await?;
        self.lock_loss_count
            .update(|count| count + u32::from(get_position() < position));
        Ok(())
    }

    async fn wait_for_lock(
        &self,
        task: &Task,
        request: &LockRequest,
        is_statement_undone: bool,
    ) -> Result<WaitOutcome, SqlError> {
        let (locks, session) = (&task.context.locks, self.session);
        let is_read = !request.kind.is_required() && request.mode != LockMode::Write;
        // A read must not run into the statement timeout for a lock that it can do without.
        let read_timeout = task
            .control
            .get_remaining_time()
            .filter(|_| is_read)
            .map(|time| time / 2);
        locks.update_state(|state| {
            state
                .table
                .start_wait(session, request, is_statement_undone)
        });
        let wait = Box::pin(wait_for_outcome(locks, session, request.kind));
        let outcome = match self
            .wait_within(
                task,
                self.lock_timeout.into_iter().chain(read_timeout).min(),
                wait,
            )
            .await?
        {
            Some(outcome) => outcome,
            None => {
                end_timed_out_wait(locks, session, is_read).ok_or_else(create_lock_timeout_error)?
            }
        };
        task.usage.has_priority.set(locks.is_awaited(session));
        self.has_abandoned_read_lock
            .update(|it| it || is_read && outcome == WaitOutcome::Abandoned);
        match outcome {
            WaitOutcome::Deadlock => Err(SqlError::new(
                SqlState::DEADLOCK_DETECTED,
                "deadlock detected",
            )
            .with_hint("Retry the transaction. Lock rows in one order to avoid deadlocks.")),
            _ => Ok(outcome),
        }
    }

    /// Its holder waits for no client, so the lock timeout does not apply.
    pub async fn acquire_write_lock(&self, task: &Task) -> Result<WriteGuard, SqlError> {
        let write_lock = &task.context.locks.write_lock;
        match write_lock.try_acquire(self.session) {
            Some(guard) => Ok(guard),
            None => {
                task.progress.is_waiting_for_lock.set(true);
                let result = task.control.wait(write_lock.acquire(self.session)).await;
                task.progress.is_waiting_for_lock.set(false);
                result
            }
        }
    }

    pub async fn wait_within_lock_timeout<T>(
        &self,
        task: &Task,
        future: impl Future<Output = T>,
    ) -> Result<T, SqlError> {
        self.wait_within(task, self.lock_timeout, future)
            .await?
            .ok_or_else(create_lock_timeout_error)
    }

    /// Like [`Self::wait_within_lock_timeout`], for a wait that has already lasted for `earlier_time`.
    pub async fn continue_wait<T>(
        &self,
        task: &Task,
        earlier_time: Duration,
        future: impl Future<Output = T>,
    ) -> Result<T, SqlError> {
        self.earlier_wait_time.set(earlier_time);
        self.wait_within_lock_timeout(task, future).await
    }

    /// Returns `None` once the step has waited for `limit`.
    async fn wait_within<T>(
        &self,
        task: &Task,
        limit: Option<Duration>,
        future: impl Future<Output = T>,
    ) -> Result<Option<T>, SqlError> {
        let (started_at, earlier_time) = (Instant::now(), self.earlier_wait_time.take());
        task.progress.is_waiting_for_lock.set(true);
        let result = match limit {
            // Boxed to keep the timer out of every request's future.
            Some(limit) => Box::pin(timeout(
                limit.saturating_sub(earlier_time),
                task.control.wait(future),
            ))
            .await
            .ok(),
            None => Some(task.control.wait(future).await),
        };
        task.progress.is_waiting_for_lock.set(false);
        result.transpose().inspect_err(|_| {
            self.earlier_wait_time
                .set(earlier_time + started_at.elapsed())
        })
    }

    /// Stays in the queue of a suspended step until `pause_end` at most. The repeated step finds the outcome
    /// of the wait, and any interrupt or timeout.
    pub async fn wait_during_pause(&self, task: &Task, pause_end: impl Future + Unpin) {
        let (started_at, earlier_time) = (Instant::now(), self.earlier_wait_time.get());
        let read_timeout = task.control.get_remaining_time().map(|time| time / 2);
        let limit = self.lock_timeout.into_iter().chain(read_timeout).min();
        let wait = wait_in_queue(&task.context.locks, self.session, LockKind::Transaction);
        let _ = (self.wait_within(task, limit, select(pin!(wait), pause_end))).await;
        (self.earlier_wait_time).set(earlier_time + started_at.elapsed());
    }

    /// A suspended step keeps its locks and its position in a queue, for the request that resumes it.
    pub fn finish_step(&self, locks: &Locks, suspended_step: Option<&Step>) {
        let (session, wait_time) = (self.session, self.earlier_wait_time.take());
        self.has_abandoned_read_lock.set(false);
        self.lock_loss_count.set(0);
        self.has_awaited_page_write_lock.set(false);
        if locks.is_empty() {
            return;
        }
        locks.update_state(|state| {
            if let Some(step) = suspended_step {
                let step = SuspendedStep::new(step, wait_time);
                state.timeouts.suspended_steps.insert(session, step);
            } else {
                state.table.cancel_wait(session);
                state.table.finish_statement(session);
            }
        });
    }
}

/// Gives the gateways some time to resume the steps that a freeze has suspended.
pub async fn wait_for_resumptions() {
    Box::pin(sleep(RESUMPTION_POLL_INTERVAL)).await
}

async fn wait_for_outcome(locks: &Locks, session: SessionId, kind: LockKind) -> WaitOutcome {
    wait_in_queue(locks, session, kind).await;
    // Without an outcome, the caller requests the lock again.
    (locks.state.borrow_mut().table.take_outcome(session)).unwrap_or(WaitOutcome::Granted)
}

/// Dropping the future leaves `session` in its queue.
async fn wait_in_queue(locks: &Locks, session: SessionId, kind: LockKind) {
    struct Registration<'a>(&'a Locks, SessionId);
    impl Drop for Registration<'_> {
        fn drop(&mut self) {
            self.0.state.borrow_mut().remove_waker(self.1);
        }
    }

    let _registration = Registration(locks, session);
    locks.update_state(|state| {
        let progress =
            (kind == LockKind::Predicted).then(|| state.table.get_queue_progress(session));
        state
            .timeouts
            .start_wait(session, progress, state.wakers.is_empty());
    });
    let mut timer = pin!(sleep_until(Instant::now()));
    poll_fn(|context| {
        locks.update_state(|state| {
            state.wakers.insert(session, context.waker().clone());
            if *state.timer_session.get_or_insert(session) == session
                && state.table.is_waiting(session)
            {
                timer.as_mut().reset(state.apply_timeouts());
                if timer.as_mut().poll(context).is_ready() {
                    context.waker().wake_by_ref();
                }
            }
            match state.table.is_waiting(session) {
                true => Poll::Pending,
                false => Poll::Ready(()),
            }
        })
    })
    .await
}

/// Returns `None` if the timeout is an error. It is none for a read, or because of a predicted lock.
fn end_timed_out_wait(locks: &Locks, session: SessionId, is_read: bool) -> Option<WaitOutcome> {
    locks.update_state(|state| {
        match is_read {
            true => state.table.abandon_wait(session),
            false => state.table.revoke_blocking_predictions(session),
        }
        let outcome = state.table.take_outcome(session);
        state.table.cancel_wait(session);
        outcome
    })
}

/// Most waits follow the end of an attempt, where no handler is running. So none catches the timeout of any wait.
fn create_lock_timeout_error() -> SqlError {
    SqlError::new(
        SqlState::LOCK_NOT_AVAILABLE,
        "canceling statement due to lock timeout",
    )
    .with_origin(ErrorOrigin::Tenure)
}
