//! Keeps a transaction whose client is active from its `idle_in_transaction_session_timeout`.
//!
//! The writer measures the time between requests. A pipeline without a `Sync`, and a statement that
//! the gateway answers itself, would cause none.

use std::time::Duration;

use super::Session;
use crate::wire::Outcome;

/// Activity causes a request once this fraction of the timeout has passed without one.
const REQUESTS_PER_IDLE_TIMEOUT: u32 = 16;

impl Session {
    pub(super) fn is_idle_timer_outdated(&self) -> bool {
        let timeout_ms = self.parameters.get_timeouts().idle_in_transaction_ms;
        self.state.transaction.is_some()
            && self.transaction_loss.is_none()
            && timeout_ms > 0
            && self.last_reply_at.elapsed()
                > Duration::from_millis(timeout_ms.into()) / REQUESTS_PER_IDLE_TIMEOUT
            && self.handle.has_transaction()
    }

    pub(super) async fn restart_idle_timer(&mut self) -> Outcome {
        if !self.batch.steps.is_empty() {
            return self.run_batch().await;
        }
        self.submit_request();
        // The client waits for it as for a statement.
        self.handle.enable_interrupts();
        self.receive_empty_reply().await.map(drop)
    }
}
