//! Autocommit statements that have to wait for a locked row or an uncached page.
//!
//! Such a statement is rolled back, waits without the write lock or a connection, and runs again. So
//! the misses of concurrent writes overlap, and a write whose pages are cached waits for none of them.

use tenure_protocol::SqlError;
use tenure_protocol::statement::{SessionState, Step, TransactionMode};
use tenure_sql::WaitPolicy;

use super::RunningRequest;
use super::admission::{Lookahead, is_replayable};
use super::waits::MAX_COMMIT_WAIT_COUNT;
use crate::OutputSink;
use crate::connection::Plan;
use crate::locks::{LockMode, LockTarget};
use crate::task::Task;
use crate::trace::{Inputs, TraceOptions, create_stop_error};

/// A statement waits for any further page under the write lock, which guarantees its progress.
const MAX_DEFERRED_MISS_COUNT: usize = 16;

impl RunningRequest<'_> {
    /// Takes the write lock. The session may have a different connection, or none, afterwards.
    pub(super) async fn lock_for_autocommit(&mut self, plan: &Plan) -> Result<(), SqlError> {
        // These could make transactions fail, whichever rows they touch: DDL, `VACUUM`, which renumbers
        // rows, and a temp trigger, which bypasses rowid sequences.
        if plan.is_script()
            || !plan.is_read_only && !plan.is_row_change()
            || plan.effects.has_nested_insert && self.session.temp_objects.is_some()
        {
            Box::pin(self.wait_for_exclusion()).await?;
        }
        self.session.write_guard = Some(self.wait_for_write_lock().await?);
        Ok(())
    }

    /// Returns whether a locking clause must meet other sessions' locks, as only a transaction's does.
    pub(super) fn needs_implicit_transaction(&self, plan: &Plan) -> bool {
        let mut clauses = plan.translation.row_access.locking_clauses.iter();
        plan.translation.needs_write_lock
            && (plan.is_read_only || clauses.any(|it| it.wait_policy == WaitPolicy::NoWait))
            && (self.shared.get_locks()).is_requested(&LockTarget::Schema, LockMode::Shared)
    }

    /// Returns whether a miss should end this execution of `plan` instead of suspending it.
    pub(super) fn should_defer_misses(&self, plan: &Plan) -> bool {
        self.task.is_deferring_misses()
            || self.can_defer_misses
                && !self.session.has_state()
                && self.session.write_guard.is_some()
                && is_replayable(plan)
    }

    pub(super) async fn run_autocommit_statement(
        &mut self,
        step: &Step,
        sink: &mut impl OutputSink,
    ) -> Result<(), SqlError> {
        let state = self.task.state.get();
        self.can_defer_misses = true;
        self.task.autocommit_session.set(Some(self.id));
        let mut result = self.run_step(step, sink).await;
        // The page is not fetched yet, since only a traced execution repeats its random keys.
        let is_stopped = self.task.deferred_miss.take().is_some()
            || self.task.blocking_target.borrow().is_some()
            || self.is_lock_missing;
        if is_stopped && result.is_err() {
            // The box keeps the future of an ordinary request small.
            result = Box::pin(self.rerun_stopped_statement(step, state, sink)).await;
        }
        self.task.autocommit_session.set(None);
        result
    }

    async fn rerun_stopped_statement(
        &mut self,
        step: &Step,
        initial_state: SessionState,
        sink: &mut impl OutputSink,
    ) -> Result<(), SqlError> {
        let (mut random_seed, mut lock_wait_count, mut miss_count) = (None, 0, 0);
        loop {
            let (target, miss) = (
                self.task.blocking_target.take(),
                self.task.deferred_miss.take(),
            );
            self.session.roll_back(self.shared);
            self.task.state.set(initial_state);
            if std::mem::take(&mut self.is_lock_missing) {
                return self.run_in_implicit_transaction(step, sink).await;
            } else if let Some(target) = target {
                lock_wait_count += 1;
                match lock_wait_count {
                    ..=MAX_COMMIT_WAIT_COUNT => self.wait_to_write(vec![target]).await?,
                    _ => self.wait_for_exclusion().await?,
                }
            } else if let Some(miss) = miss {
                miss_count += 1;
                self.task.wait(self.shared.store.load_page(miss)).await??;
            }
            self.can_defer_misses = miss_count < MAX_DEFERRED_MISS_COUNT;
            let inputs = Inputs {
                random_seed,
                ..Inputs::default()
            };
            let (result, footprint) =
                (self.trace_step(step, inputs, TraceOptions::default(), sink)).await;
            random_seed = footprint.inputs.random_seed;
            let is_stopped = self.task.deferred_miss.get().is_some()
                || self.task.blocking_target.borrow().is_some()
                || self.is_lock_missing;
            if !is_stopped || result.is_ok() {
                self.task.deferred_miss.take();
                return result;
            }
        }
    }

    async fn run_in_implicit_transaction(
        &mut self,
        step: &Step,
        sink: &mut impl OutputSink,
    ) -> Result<(), SqlError> {
        self.task.autocommit_session.set(None);
        let output_position = self.outputs.get_position();
        self.begin_transaction(TransactionMode::Deferred).await?;
        (self.run_transaction_step(step, Lookahead::default(), sink)).await?;
        let commit = async {
            self.validate_for_commit().await?;
            self.commit_transaction().await
        };
        let result = commit.await;
        let has_sent_partial = self.task.progress.has_sent_partial.get();
        let output_position = if has_sent_partial { 0 } else { output_position };
        result.inspect_err(|_| self.outputs.truncate(output_position))
    }
}

/// Returns the mode for which the `SKIP LOCKED` clauses of `plan` need a row to be available.
pub(super) fn get_skipping_mode(plan: &Plan) -> LockMode {
    let mut clauses = plan.translation.row_access.locking_clauses.iter();
    match clauses.any(|it| it.is_exclusive && it.wait_policy == WaitPolicy::SkipLocked) {
        true => LockMode::Exclusive,
        false => LockMode::Shared,
    }
}

/// Stops an autocommit statement if a lock covers those of its writes for which SQLite reports no row.
pub(super) fn check_table_locks(task: &Task, plan: &Plan) -> Result<(), SqlError> {
    let locks = &task.context.locks;
    let Some(session) = task.autocommit_session.get().filter(|_| !locks.is_empty()) else {
        return Ok(());
    };
    let mut tables = (plan.table_use.written_tables.iter()).map(|it| LockTarget::Table(*it));
    let target = (tables.find(|target| locks.is_blocking_write(session, target))).or_else(|| {
        (locks.list_blocking_targets(session, plan.table_use.get_cleared_table()?)).pop()
    });
    let result = target.is_none().then_some(()).ok_or_else(create_stop_error);
    task.blocking_target.replace(target);
    result
}
