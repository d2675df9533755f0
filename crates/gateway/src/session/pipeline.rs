//! Runs a session whose whole input is one pipeline, as that of an HTTP request is.

use super::Session;
use crate::routing::create_unknown_outcome_error;
use crate::wire::frontend::Message;
use crate::wire::{Interrupt, Outcome};

impl Session {
    /// Runs the buffered messages up to their `Sync` or their first error, and ends the session. Returns
    /// that error instead of writing it, and whether a write may have committed. None can afterwards.
    pub async fn run_pipeline(mut self: Box<Self>) -> (Outcome, bool) {
        (self.handle).set_application_name(self.parameters.get_application_name());
        self.state.is_autocommit_atomic = true;
        let outcome = match self.run_until_sync().await {
            Err(Interrupt::Error(error)) => self
                .find_first_error(error)
                .await
                .and_then(|error| Err(error.into())),
            outcome => outcome,
        };
        let may_have_committed = self.handle.terminate(&create_unknown_outcome_error()).await;
        (outcome, may_have_committed || self.has_unreported_commit)
    }

    async fn run_until_sync(&mut self) -> Outcome {
        loop {
            let message = self.read_message().await?;
            let is_sync = message == Message::Sync;
            self.plan_next_message(message, is_sync).await?;
            if is_sync {
                self.run_batch().await?;
                return self.flush_output().await;
            }
        }
    }
}
