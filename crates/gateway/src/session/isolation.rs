//! A transaction's isolation level: the one that it names, else its session's, else its database's.
//!
//! A request has one level, so a transaction whose level differs from its session's shares no request
//! with another transaction. Only the writer knows the database's level.

use tenure_protocol::{IsolationName, SessionIsolation, SqlState};
use tenure_sql_core::TransactionOptions;

use super::Session;
use super::transaction::Transaction;
use crate::wire::{Interrupt, Outcome};

impl Session {
    /// Returns the levels for the next request. `database` is as of the last reply.
    pub(super) fn get_isolation(&self) -> SessionIsolation {
        SessionIsolation {
            transaction: (self.transaction_isolation).or(self.parameters.get_committed_isolation()),
            session: self.parameters.get_current_isolation(),
            database: self.state.isolation.database,
        }
    }

    /// Returns the levels in effect. The batch is empty.
    pub(super) async fn fetch_isolation(&mut self) -> Outcome<SessionIsolation> {
        let known = self.get_isolation();
        if known.transaction.and(known.session).is_none()
            && self.state.transaction.is_none()
            && self.transaction_loss.is_none()
        {
            Box::pin(self.exchange_request()).await?;
        }
        Ok(self.get_isolation())
    }

    /// Applies the level in `options` to the current transaction, or to the one that is about to begin.
    pub(super) async fn set_isolation(&mut self, options: TransactionOptions) -> Outcome {
        let Some(name) = options.isolation else {
            return Ok(());
        };
        if self.get_isolation().transaction == Some(name) {
            return Ok(());
        }
        let has_started = !matches!(
            self.transaction,
            Transaction::Idle | Transaction::Declared(_)
        );
        if has_started || !self.batch.steps.is_empty() {
            Box::pin(self.run_batch()).await?;
        }
        if !has_started {
            self.transaction_isolation = Some(name);
        } else if self.get_isolation().get_transaction_name() != name {
            return Err(Interrupt::create_error(
                SqlState::ACTIVE_SQL_TRANSACTION,
                "SET TRANSACTION ISOLATION LEVEL must be called before any query",
            ));
        }
        Ok(())
    }

    /// A block keeps the level that its client was shown, even if the database's default then changes.
    pub(super) fn retain_shown_isolation(&mut self, name: IsolationName) {
        if matches!(self.transaction, Transaction::Declared(_)) {
            self.transaction_isolation = Some(name);
        }
    }
}
