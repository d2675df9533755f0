//! Gives a transaction block a lease also while no writer has its transaction: before its first
//! statement, and after an error.

use tenure_protocol::SqlState;
use tenure_protocol::statement::Step;

use super::Session;
use super::batch::StepOutput;
use super::transaction::Transaction;
use crate::wire::{Interrupt, Outcome};

impl Session {
    /// Precedes a `BEGIN`, which must not fail: drivers send the next statement without waiting, and it would
    /// commit by itself. So a block that gets no lease begins as a lost one.
    pub(super) async fn reacquire_lease(&mut self) -> Outcome {
        self.run_batch().await?;
        if !self.handle.is_lease_released() {
            return Ok(());
        }
        // Any request acquires the lease, and this one has no effect outside a transaction.
        self.push_step(Step::Rollback, StepOutput::Discard);
        match self.run_batch().await {
            Err(Interrupt::Error(error)) => self.transaction_loss = Some(error),
            outcome => outcome?,
        }
        Ok(())
    }

    /// Precedes `ReadyForQuery`. A cancel or a timeout of the wait in `BEGIN` fails no statement of a later request,
    /// which acquires the lease itself.
    pub(super) fn discard_cancel_of_begin(&mut self) {
        if matches!(self.transaction, Transaction::Declared(_)) {
            (self.transaction_loss).take_if(|it| it.state == SqlState::QUERY_CANCELED);
        }
    }

    pub(super) fn update_lease_retention(&self) {
        (self.handle).set_lease_retained(self.transaction.is_block());
    }
}
