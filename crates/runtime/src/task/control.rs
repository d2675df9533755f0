//! The interrupts and the deadline of a task.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use tenure_protocol::{SqlError, SqlState};
use tokio::sync::oneshot;

use super::create_suspension_error;
use super::errors::create_timeout_error;

/// In ascending order of precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Interrupt {
    /// Undoes the current step, which then runs again in another request.
    Suspend,
    /// Fails the current step.
    Cancel,
    /// Also rolls back the transaction, whatever savepoints it has.
    Abort,
    /// Also drops the session's temp objects.
    Close,
}

#[derive(Default)]
pub struct TaskControl {
    interrupt: Cell<Option<Interrupt>>,
    waker: Cell<Option<Waker>>,
    deadline: Cell<Option<Instant>>,
    pub is_deadline_paused: Cell<bool>,
    /// Present if [`Interrupt::Suspend`] only pauses the step, until the sender is dropped.
    pub pause_end: Cell<Option<oneshot::Receiver<()>>>,
    /// The next step repeats or continues the previous one.
    is_deadline_kept: Cell<bool>,
}

impl TaskControl {
    /// A `timeout_ms` of zero disables the timeout.
    #[inline]
    pub fn set_timeout(&self, timeout_ms: u32) {
        if self.is_deadline_kept.take() {
            return;
        }
        let timeout = (timeout_ms > 0).then(|| Duration::from_millis(timeout_ms.into()));
        self.deadline
            .set(timeout.map(|timeout| Instant::now() + timeout));
    }

    /// Does not count the time that `future` takes against the statement timeout.
    pub async fn run_without_deadline<T>(&self, future: impl Future<Output = T>) -> T {
        let (deadline, start) = (self.deadline.take(), Instant::now());
        let was_paused = self.is_deadline_paused.replace(true);
        let output = future.await;
        self.is_deadline_paused.set(was_paused);
        self.deadline
            .set(deadline.map(|deadline| deadline + start.elapsed()));
        output
    }

    /// Returns the time until the statement timeout.
    pub fn get_remaining_time(&self) -> Option<Duration> {
        Some(
            self.deadline
                .get()?
                .saturating_duration_since(Instant::now()),
        )
    }

    pub fn interrupt(&self, interrupt: Interrupt) {
        self.interrupt
            .update(|previous| previous.max(Some(interrupt)));
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }

    /// Lets a suspended step run again in the same request.
    pub fn revoke_suspension(&self) {
        (self.interrupt).update(|it| it.filter(|it| *it != Interrupt::Suspend));
        self.keep_deadline();
    }

    /// Makes the next step share the deadline of the previous one.
    pub fn keep_deadline(&self) {
        self.is_deadline_kept.set(true);
    }

    pub fn get_interrupt(&self) -> Option<Interrupt> {
        self.interrupt.get()
    }

    #[inline]
    pub fn check_interrupt(&self) -> Result<(), SqlError> {
        let (state, message) = match self.interrupt.get() {
            Some(Interrupt::Suspend) => return Err(create_suspension_error()),
            Some(Interrupt::Cancel) => (
                SqlState::QUERY_CANCELED,
                "canceling statement due to user request",
            ),
            Some(Interrupt::Abort | Interrupt::Close) => (
                SqlState::SERIALIZATION_FAILURE,
                "the writer rolled back the transaction",
            ),
            None if self
                .deadline
                .get()
                .is_some_and(|deadline| Instant::now() >= deadline) =>
            {
                return Err(create_timeout_error());
            }
            None => return Ok(()),
        };
        Err(SqlError::new(state, message))
    }

    /// Awaits `future`, unless the task is interrupted or its deadline passes first.
    pub fn wait<T>(
        &self,
        future: impl Future<Output = T>,
    ) -> impl Future<Output = Result<T, SqlError>> {
        self.wait_within_deadline(Interrupt::Suspend, future)
    }

    /// Like [`Self::wait`], but goes on at a suspension.
    pub async fn wait_until_cancel<T>(
        &self,
        future: impl Future<Output = T>,
    ) -> Result<T, SqlError> {
        self.wait_within_deadline(Interrupt::Cancel, future).await
    }

    async fn wait_within_deadline<T>(
        &self,
        level: Interrupt,
        future: impl Future<Output = T>,
    ) -> Result<T, SqlError> {
        let future = self.wait_until_interrupt(level, future);
        let output = match self.deadline.get() {
            // Boxed to keep the timer out of every request's future.
            Some(deadline) => Box::pin(tokio::time::timeout_at(deadline.into(), future))
                .await
                .ok()
                .flatten(),
            None => future.await,
        };
        output.ok_or_else(|| {
            self.check_interrupt()
                .err()
                .filter(|_| self.interrupt.get().is_none_or(|it| it >= level))
                .unwrap_or_else(create_timeout_error)
        })
    }

    /// Awaits `future`, or returns `None` at an interrupt of at least `level`.
    pub async fn wait_until_interrupt<T>(
        &self,
        level: Interrupt,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        let mut future = pin!(future);
        poll_fn(|context| {
            if self.interrupt.get() >= Some(level) {
                return Poll::Ready(None);
            }
            let poll = future.as_mut().poll(context);
            if poll.is_pending() {
                self.waker.set(Some(context.waker().clone()));
            }
            poll.map(Some)
        })
        .await
    }
}
