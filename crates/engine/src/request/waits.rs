//! A request's waits for locks. It waits without a connection, and within the session's timeouts.

use std::future::poll_fn;
use std::time::Duration;

use tenure_protocol::{SqlError, SqlState};
use tokio::time::Instant;

use super::RunningRequest;
use crate::locks::{
    LockMode, LockPurpose, LockRequest, LockTarget, Ticket, WaitOutcome, WriteGuard,
};

/// A commit that has met new locks this often waits for all transactions that have any.
pub(super) const MAX_COMMIT_WAIT_COUNT: usize = 8;

pub(super) fn create_lock_timeout_error() -> SqlError {
    SqlError::new(
        SqlState::LOCK_NOT_AVAILABLE,
        "canceling statement due to lock timeout",
    )
}

impl RunningRequest<'_> {
    /// Returns whether it waited, in which case the session may have lost its connection. A predicted
    /// lock may not be held afterwards.
    pub(super) async fn acquire_lock(&mut self, request: &LockRequest) -> Result<bool, SqlError> {
        self.suspend_if_frozen()?;
        let locks = self.shared.get_locks();
        if locks.try_acquire(self.id, request) {
            return Ok(false);
        } else if self.is_declaring && request.purpose == LockPurpose::LockingClause {
            let message = "the cursor's rows are locked";
            return Err(SqlError::new(SqlState::LOCK_NOT_AVAILABLE, message));
        }
        self.release_declared_locks();
        self.session.release_connection(self.shared);
        self.shared.mark_resumed(self.id);
        let acquisition = Box::pin(locks.wait_for_lock(self.id, request, self.get_ticket()));
        let result = self.wait_within_lock_timeout(acquisition).await;
        self.update_priority();
        match result {
            Ok(WaitOutcome::Granted | WaitOutcome::Abandoned) => Ok(true),
            Ok(WaitOutcome::Deadlock) => Err(SqlError::new(
                SqlState::DEADLOCK_DETECTED,
                "deadlock detected",
            )
            .with_hint("Retry the transaction. Lock rows in one order to avoid deadlocks.")),
            Err(error) if error.state != SqlState::LOCK_NOT_AVAILABLE => Err(error),
            Err(_) if request.purpose == LockPurpose::Prediction => Ok(true),
            Err(error) => Err(error),
        }
    }

    /// Precedes a wait. PostgreSQL takes these locks at the first fetch, so they must close no cycle.
    fn release_declared_locks(&mut self) {
        for (target, mode) in
            (self.session.transaction.iter_mut()).flat_map(|it| it.declared_locks.drain())
        {
            self.shared.get_locks().release_lock(self.id, &target, mode);
        }
    }

    /// Lets the sessions that waited for this one's locks at a freeze join their queues again. The first
    /// step reports any interrupt.
    pub(super) async fn wait_for_suspended_waiters(&self) {
        self.publish_mobility();
        let resumption = self.shared.suspended_waits.borrow().wait_for_resumption();
        let _ = self.task.wait(resumption).await;
    }

    pub(super) fn update_priority(&self) {
        let has_priority = self.shared.get_locks().is_awaited(self.id);
        self.task.has_priority.set(has_priority);
    }

    /// Waits for the holders of `targets`, and keeps others from locking them.
    pub(super) async fn wait_to_write(&mut self, targets: Vec<LockTarget>) -> Result<(), SqlError> {
        for target in targets {
            let request = LockRequest::new(target, LockMode::Write, LockPurpose::Commit);
            self.acquire_lock(&request).await?;
        }
        Ok(())
    }

    /// Waits for all transactions that write or lock rows, and keeps new ones from doing so.
    pub(super) async fn wait_for_exclusion(&mut self) -> Result<(), SqlError> {
        let request = LockRequest::new(LockTarget::Schema, LockMode::Write, LockPurpose::Exclusion);
        self.task.autocommit_session.set(None);
        self.acquire_lock(&request).await.map(drop)
    }

    /// Also waits until the log can take a record. The session may lose its connection meanwhile.
    pub(super) async fn wait_for_write_lock(&mut self) -> Result<WriteGuard, SqlError> {
        let guard = self.acquire_write_lock().await?;
        let storage = &self.shared.store.storage;
        let capacity = poll_fn(|context| storage.poll_write_capacity(context));
        self.task.wait(capacity).await?;
        Ok(guard)
    }

    pub(super) async fn acquire_write_lock(&mut self) -> Result<WriteGuard, SqlError> {
        self.suspend_if_frozen()?;
        if let Some(guard) = self.shared.write_lock.try_acquire(self.id) {
            return Ok(guard);
        }
        self.session.release_connection(self.shared);
        if (self.shared.write_lock.get_holder())
            .is_some_and(|it| self.shared.has_suspended_waiter(it))
        {
            self.shared.mark_resumed(self.id);
        }
        let acquisition = self.shared.write_lock.acquire(self.id, self.get_ticket());
        self.wait_within_lock_timeout(acquisition).await
    }

    fn get_ticket(&mut self) -> Ticket {
        *(self.ticket).get_or_insert_with(|| self.shared.tickets.borrow_mut().create_ticket())
    }

    pub(super) async fn wait_within_lock_timeout<T>(
        &mut self,
        acquisition: impl Future<Output = T>,
    ) -> Result<T, SqlError> {
        let acquire = self.task.wait(acquisition);
        let timeout = Duration::from_millis(self.lock_timeout_ms.into());
        let (started_at, earlier_time) = (
            Instant::now(),
            std::mem::take(&mut self.suspended_wait_time),
        );
        self.task.progress.is_waiting_for_lock.set(true);
        let result = match timeout {
            Duration::ZERO => Ok(acquire.await),
            // Boxed to keep the timer out of every request's future.
            _ => {
                Box::pin(tokio::time::timeout(
                    timeout.saturating_sub(earlier_time),
                    acquire,
                ))
                .await
            }
        };
        self.task.progress.is_waiting_for_lock.set(false);
        if let Ok(Err(_)) = result {
            self.suspended_wait_time = earlier_time + started_at.elapsed();
        }
        result.map_err(|_| create_lock_timeout_error())?
    }
}
