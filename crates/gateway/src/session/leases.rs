//! Gives a transaction block a lease also while no writer has its transaction: before its first
//! statement, and after an error.

use tenure_protocol::statement::Step;

use super::Session;
use super::batch::StepOutput;
use crate::wire::Outcome;

impl Session {
    /// Any request acquires the lease, so this sends one that has no effect outside a transaction.
    pub(super) async fn reacquire_lease(&mut self) -> Outcome {
        self.push_step(Step::Rollback, StepOutput::Discard);
        self.run_batch().await
    }

    pub(super) fn update_lease_retention(&self) {
        (self.handle).set_lease_retained(self.transaction.is_block());
    }
}
