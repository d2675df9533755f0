//! Closes a session whose transaction has lasted longer than its `transaction_timeout`.
//!
//! The gateway measures it, because only the gateway sees a transaction from its `BEGIN` on and through handoffs.

use std::time::{Duration, Instant};

use tenure_protocol::{SqlError, SqlState};
use tokio::task::AbortHandle;

use super::Session;
use crate::shard::SessionHandle;

/// Dropping it cancels the termination.
pub(super) struct TransactionTimer {
    deadline: Instant,
    task: AbortHandle,
}

impl TransactionTimer {
    pub fn start(handle: &SessionHandle, timeout_ms: u64) -> Self {
        let message = "terminating connection due to transaction timeout";
        let error = SqlError::new(SqlState::TRANSACTION_TIMEOUT, message);
        let deadline = Instant::now() + Duration::from_millis(timeout_ms);
        let task = handle.schedule_termination(deadline, error);
        Self { deadline, task }
    }

    pub fn get_remaining_ms(&self) -> u64 {
        self.deadline
            .saturating_duration_since(Instant::now())
            .as_millis() as u64
    }
}

impl Drop for TransactionTimer {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Session {
    /// The session is in a transaction, or starts one. As in PostgreSQL, only the value 0 affects a running timer.
    pub(super) fn update_transaction_timer(&mut self) {
        match self.parameters.get_transaction_timeout_ms() {
            0 => self.transaction_timer = None,
            timeout_ms if self.transaction_timer.is_none() => {
                self.transaction_timer =
                    Some(TransactionTimer::start(&self.handle, timeout_ms.into()));
            }
            _ => {}
        }
    }
}
