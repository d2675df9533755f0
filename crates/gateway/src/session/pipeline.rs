//! Runs a session whose whole input is one pipeline, as that of an HTTP request is.

use tenure_protocol::ClusterVersion;
use tenure_protocol::statement::Step;
use tenure_sql_core::{CommandTag, Statement, classify_statement};

use super::Session;
use super::statements::decode_sql;
use crate::routing::create_unknown_outcome_error;
use crate::wire::frontend::Message;
use crate::wire::{Interrupt, Outcome};

/// From this version on, a request carries `is_autocommit_atomic`.
const ATOMIC_AUTOCOMMIT_VERSION: ClusterVersion = ClusterVersion(5);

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
            if is_sync
                && self.handle.get_cluster_version() < ATOMIC_AUTOCOMMIT_VERSION
                && self.batch.steps.iter().any(can_change_rows)
            {
                self.wrap_lone_statement();
            }
            self.plan_next_message(message, is_sync).await?;
            if is_sync {
                self.run_batch().await?;
                return self.flush_output().await;
            }
        }
    }
}

/// `OR FAIL` and `RAISE(FAIL)` keep the earlier rows of such a step, unless a transaction contains it.
fn can_change_rows(step: &Step) -> bool {
    let Step::Execute(execution) = step else {
        return false;
    };
    let Ok(Ok(Statement::Engine(statement))) = decode_sql(&execution.sql).map(classify_statement)
    else {
        return false;
    };
    statement.can_write
        && matches!(
            statement.tag,
            CommandTag::INSERT | CommandTag::UPDATE | CommandTag::DELETE | CommandTag::SELECT
        )
}
