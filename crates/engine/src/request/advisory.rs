//! The statements that take and release advisory locks.
//!
//! A transaction does not log them, so no replay repeats one. A lock has [`LockScope::Wait`] until its
//! statement awaits nothing more, so one that a freeze suspends has had no effect.

use std::rc::Rc;
use std::time::Duration;

use tenure_protocol::statement::{Execution, Format, Output, Step};
use tenure_protocol::{SqlError, SqlState};
use tenure_sql::{AdvisoryAction, AdvisoryCall, NoEnvironment, RowWriter, Value};

use super::RunningRequest;
use super::statement::describe_plan;
use crate::connection::{Connection, Plan, RunningPlan};
use crate::locks::{
    AdvisoryKey, AdvisoryLock, LockMode, LockPurpose, LockRequest, LockScope, LockTarget,
};
use crate::transaction::Phase;

/// For each session. Releasing them takes quadratic time.
const MAX_LOCK_COUNT: usize = 1000;
const SESSION_POLL_INTERVAL: Duration = Duration::from_millis(10);

impl RunningRequest<'_> {
    pub(super) async fn run_advisory_call(
        &mut self,
        call: AdvisoryCall,
        plan: Rc<Plan>,
        execution: &Execution,
    ) -> Result<(), SqlError> {
        if execution.row_limit.is_some_and(|it| it.row_count == 0) {
            let message = "a portal that calls an advisory lock function cannot outlast a write";
            return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message)
                .with_hint("Execute the portal first."));
        }
        // The connection, which owns the plan, is given up during a wait.
        let (columns, description) = (plan.columns.clone(), describe_plan(&plan, &plan.columns));
        let (connection, task) = self.get_connection();
        let read_key = |_: &mut Connection| RunningPlan::start(plan, execution)?.read_integer();
        let result = match connection.run(task, read_key).await? {
            Some(number) => match self.apply_advisory_call(call, number).await? {
                is_done if call.returns_boolean() => Value::from(is_done),
                _ => Value::from(""),
            },
            None => Value::Null,
        };
        let (mut row, format) = (Vec::new(), Format::select(&execution.result_formats, 0));
        let mut writer = RowWriter::begin(&mut row, 1);
        writer.write_value(&result, &columns[0], format, &NoEnvironment)?;
        writer.finish();
        if execution.result_types.is_none() {
            self.outputs.push(description);
        }
        self.outputs.push_rows(row.into());
        self.outputs.push(Output::Done { row_count: 1 });
        Ok(())
    }

    /// Returns whether the lock was taken or released.
    async fn apply_advisory_call(
        &mut self,
        call: AdvisoryCall,
        number: i64,
    ) -> Result<bool, SqlError> {
        self.suspend_if_frozen()?;
        let mut lock = AdvisoryLock {
            key: AdvisoryKey {
                number,
                is_pair: call.is_pair,
            },
            mode: match call.is_shared {
                true => LockMode::Shared,
                false => LockMode::Exclusive,
            },
            scope: LockScope::Session,
        };
        let (shared, held_locks) = (self.shared, &mut self.session.advisory_locks);
        let is_done = match call.action {
            AdvisoryAction::Unlock => held_locks.release_once(shared, self.id, lock),
            AdvisoryAction::UnlockAll => {
                held_locks.release_scopes(shared, self.id, |scope| scope == LockScope::Session);
                true
            }
            AdvisoryAction::Lock {
                waits,
                is_transactional,
            } => {
                if is_transactional {
                    lock.scope = self.get_transaction_scope();
                }
                self.acquire_advisory_lock(lock, waits).await?
            }
        };
        if is_done && lock.scope == LockScope::Session {
            (self.session.advisory_locks).replace_id(self.shared.create_state_id());
        }
        Ok(is_done)
    }

    async fn acquire_advisory_lock(
        &mut self,
        lock: AdvisoryLock,
        waits: bool,
    ) -> Result<bool, SqlError> {
        if !(self.session.advisory_locks).has_space_for(lock.key, MAX_LOCK_COUNT) {
            let message = format!("a session may hold at most {MAX_LOCK_COUNT} advisory locks");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        self.wait_for_lost_holders().await?;
        let (table, target) = (self.shared.get_locks(), LockTarget::Advisory(lock.key));
        let request = LockRequest::new(target, lock.mode, LockPurpose::LockingClause);
        let is_granted = table.try_acquire(self.id, &request);
        if !is_granted && !waits {
            return Ok(false);
        } else if !is_granted && self.session.write_guard.is_some() {
            // The holder's next write would close a cycle through the write lock.
            let message = "an exclusive transaction cannot wait for an advisory lock";
            return Err(SqlError::new(SqlState::DEADLOCK_DETECTED, message)
                .with_hint("Retry the transaction. Take the lock before its first write."));
        }
        let awaited_lock = AdvisoryLock {
            scope: LockScope::Wait,
            ..lock
        };
        self.session.advisory_locks.record_acquisition(awaited_lock);
        self.publish_mobility();
        let mut result = self.acquire_lock(&request).await.map(drop);
        if result.is_ok() {
            result = self.refresh_for_lock(lock.key).await;
        }
        let held_locks = &mut self.session.advisory_locks;
        if result.is_ok() {
            held_locks.record_acquisition(lock);
        }
        held_locks.release_once(self.shared, self.id, awaited_lock);
        result.map(|()| true)
    }

    /// Makes the previous holders' commits visible, and fails if that changes an earlier result. Even
    /// preparing the lock call fixes the snapshot, if that reads the schema's pages.
    async fn refresh_for_lock(&mut self, key: AdvisoryKey) -> Result<(), SqlError> {
        let required_lsn = (self.shared.advisory_releases.borrow()).get_required_lsn(key, self.id);
        if self.get_snapshot_version().lsn < required_lsn {
            return self
                .refresh_snapshot()
                .await
                .map_err(|error| match error.state {
                    SqlState::SERIALIZATION_FAILURE => error.with_hint(
                        "Retry the transaction. Take the advisory lock before its first query.",
                    ),
                    _ => error,
                });
        } else if matches!(self.get_phase(), Some(Phase::Reading | Phase::ReadOnly))
            && self.get_transaction()?.cursor_checks.is_empty()
            && !self.try_advance_snapshot()?
            && !self.get_workspace()?.needs_connection()
            && !self.has_exceeded_refresh_limit()
        {
            self.try_refresh_snapshot().await?;
        }
        Ok(())
    }

    /// After a failover, a client may hold a lock of the lost writer until its gateway closes it.
    async fn wait_for_lost_holders(&mut self) -> Result<(), SqlError> {
        let storage = &self.shared.store.storage;
        if storage.confirm_sessions() {
            return Ok(());
        }
        self.session.release_connection(self.shared);
        let confirmation = async {
            while !storage.confirm_sessions() {
                tokio::time::sleep(SESSION_POLL_INTERVAL).await;
            }
        };
        self.wait_within_lock_timeout(confirmation).await?;
        self.suspend_if_frozen()
    }

    /// Applies `step`, which has succeeded, to the locks that were taken under savepoints.
    pub(super) fn update_advisory_scopes(&mut self, step: &Step) {
        let (shared, current) = (self.shared, self.get_transaction_scope());
        let held_locks = &mut self.session.advisory_locks;
        match step {
            Step::ReleaseSavepoint(_) => held_locks.extend_scopes_to(current),
            Step::RollbackToSavepoint(_) => {
                held_locks.release_scopes(shared, self.id, |scope| scope >= current)
            }
            _ => {}
        }
    }

    fn get_transaction_scope(&self) -> LockScope {
        let transaction = self.session.transaction.as_ref();
        LockScope::Transaction {
            savepoint_count: transaction.map_or(0, |it| it.workspace.savepoints.len()),
        }
    }
}
