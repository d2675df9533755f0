//! What a nested statement needs before it runs.

use tenure_protocol::{ConcurrencyControl, Lsn, SqlError};
use tenure_runtime::task::create_stop_error;
use tenure_sql::routines::create_unsupported_error;
use tenure_sql::schema::Namespace;
use tenure_sql::{AdvisoryAction, AdvisoryCall};
use tenure_transaction::{LockKind, LockMode, LockPosition, LockRequest, TableMode};

use super::{NestedRunner, Result};
use crate::connection::Plan;
use crate::locks::AdvisoryLock;
use crate::statement::admission::try_lock_statement;
use crate::statement::advisory::apply_call;
use crate::statement::attempts::{AttemptFailure, Attempts};
use crate::statement::exclusive::{
    create_read_only_error, discard_overtaken_values, holds_advisory_lock,
    release_database_before_wait,
};
use crate::statement::scope::TransactionScope;
use crate::statement::table_locks::{
    acquire_table_locks, iter_clause_tables, lock_truncated_tables, try_lock_tables,
};
use crate::transaction::Restart;

/// A statement that has been repeated this often for a newer snapshot excludes all writers, or fails if it waits for one.
pub(super) const MAX_REFRESH_COUNT: usize = 8;

/// The transaction of a statement whose nested ones may write.
#[derive(Clone, Copy)]
pub struct WritePermission {
    pub(super) is_autocommit: bool,
    pub is_read_only: bool,
    mode: ConcurrencyControl,
    pub snapshot_lsn: Lsn,
}

pub enum Prerequisite {
    Restart(Restart),
    AdvisoryLock(AdvisoryCall, i64),
    /// No attempt follows, and no handler catches the error.
    Failure(SqlError),
}

impl WritePermission {
    /// Returns `None` for a query that its gateway may repeat on another writer.
    pub fn for_plan(scope: &mut TransactionScope<'_>, plan: &Plan) -> Option<Self> {
        let (snapshot_lsn, translation) =
            (scope.get_snapshot().get_version().lsn, &plan.translation);
        let transaction = &*scope.transaction;
        let is_write = !plan.is_read_only
            || plan.may_have_nested_write()
            || plan.is_script()
            || translation.constraint_mode.is_some();
        is_write.then_some(Self {
            is_read_only: transaction.is_read_only,
            is_autocommit: transaction.is_autocommit,
            mode: transaction.mode,
            snapshot_lsn,
        })
    }
}

impl Prerequisite {
    /// Follows the end of the attempt.
    pub async fn into_failure(
        self,
        scope: &mut TransactionScope<'_>,
        attempts: &Attempts,
    ) -> AttemptFailure {
        let (call, key) = match self {
            Self::Restart(restart) => return AttemptFailure::Restart(restart),
            Self::Failure(error) => return AttemptFailure::Error(error),
            Self::AdvisoryLock(call, key) => (call, key),
        };
        attempts.checkpoint.roll_back(scope);
        if matches!(call.action, AdvisoryAction::Lock { waits: true, .. }) {
            let request = AdvisoryLock::from_call(call, key).to_request(LockKind::Transaction);
            // This wait gives up the statement's page writes, and a deadlock can end it with a restart.
            if !(scope.context.get_locks()).is_available(scope.context.session, &request) {
                release_database_before_wait(scope);
                return AttemptFailure::Restart(Restart::Wait(request));
            }
        }
        apply_call(scope, call, key)
            .await
            .map_or_else(AttemptFailure::Error, |is_granted| {
                scope
                    .context
                    .task
                    .environment
                    .nested
                    .borrow_mut()
                    .advisory_results
                    .push((call, key, is_granted));
                AttemptFailure::Restart(Restart::Repeat)
            })
    }
}

impl NestedRunner<'_> {
    /// Returns the error that ends the attempt.
    pub(super) fn stop_for(&mut self, prerequisite: Prerequisite) -> SqlError {
        self.prerequisite = Some(prerequisite);
        create_stop_error()
    }

    fn get_permission(&self) -> Result<WritePermission> {
        self.permission.filter(|_| self.read_only_depth == 0).ok_or_else(|| {
            let feature = "a write or a lock in a function that a view, a STABLE or IMMUTABLE function or the name of a built-in function calls";
            create_unsupported_error(feature, "Call the function directly, with its schema.")
        })
    }

    pub(super) fn admit_statement(&mut self, plan: &Plan) -> Result<()> {
        let (context, translation) = (self.context, &plan.translation);
        let descriptor = plan.get_descriptor();
        let is_write = descriptor.is_write;
        let is_query = !plan.needs_write_lock
            && !translation.is_definition
            && plan.is_read_only
            && plan.steps.is_empty()
            && translation.locks.tables.is_none();
        let permission = match self.permission {
            _ if is_query && !is_write => return Ok(()),
            // Even a function that is not volatile may change a sequence.
            Some(permission) if is_query => permission,
            _ => self.get_permission()?,
        };
        if is_write && permission.is_read_only {
            return Err(create_read_only_error());
        }
        let record = &context.task.environment.nested;
        if translation.is_definition
            && self
                .callers
                .first()
                .is_some_and(|it| it.can_read_after_call())
            && !std::mem::replace(&mut record.borrow_mut().reads_input_first, true)
        {
            return Err(self.stop_for(Prerequisite::Restart(Restart::Repeat)));
        }
        let database_request =
            descriptor.find_database_request(permission.mode, permission.is_autocommit);
        if let Some(restart) = self.lock_statement(plan, database_request, permission.mode) {
            return Err(self.stop_for(Prerequisite::Restart(restart)));
        }
        match translation
            .locks
            .tables
            .as_ref()
            .map(|tables| acquire_table_locks(context, &self.connection.handle, tables))
        {
            Some(Err(AttemptFailure::Error(error))) => return Err(error),
            Some(Err(AttemptFailure::Restart(restart))) => {
                return Err(self.stop_for(Prerequisite::Restart(restart)));
            }
            _ => {}
        }
        let writes = plan
            .steps
            .iter()
            .map(|it| &it.translation)
            .chain([translation]);
        writes
            .flat_map(|it| &it.written_table)
            .try_for_each(|table| self.check_callers(table))
    }

    /// Returns how the outermost statement must restart, unless `plan` has its locks.
    fn lock_statement(
        &self,
        plan: &Plan,
        database_request: Option<LockRequest>,
        mode: ConcurrencyControl,
    ) -> Option<Restart> {
        let (context, handle) = (self.context, &self.connection.handle);
        let locks = context.get_locks();
        let is_exclusive =
            (database_request.as_ref()).is_some_and(|it| it.mode == LockMode::Exclusive);
        let clause_tables = iter_clause_tables(handle, plan);
        let awaited_request = match database_request
            .filter(|_| !locks.holds_database_lock(context.session, is_exclusive))
        {
            Some(request) if is_exclusive => {
                if mode == ConcurrencyControl::Lock {
                    // The routine may have called `nextval` before its first write.
                    discard_overtaken_values(context);
                    // `Restart::Exclusive` would release the advisory lock, and so invert the order of the two.
                    if holds_advisory_lock(context) && !locks.try_acquire(context.session, &request)
                    {
                        return Some(Restart::Wait(request));
                    }
                }
                // The holder of the whole database checks no row, so it must start at the head.
                return Some(Restart::Exclusive);
            }
            Some(request) => try_lock_statement(context, request, clause_tables),
            None => try_lock_tables(context, clause_tables, TableMode::RowShare),
        };
        // A `TRUNCATE` of one statement runs like a `DELETE`.
        let lock_truncated = || match plan.is_script() {
            true => None,
            false => lock_truncated_tables(context, handle, &plan.translation),
        };
        awaited_request.or_else(lock_truncated).map(Restart::Wait)
    }

    /// Fails if a statement that is waiting for a function's result cannot tolerate a write to `table`.
    fn check_callers(&self, table: &(Namespace, String)) -> Result<()> {
        for caller in &self.callers {
            if !caller.allows_nested_target_write()
                && caller.translation.written_table.as_ref() == Some(table)
            {
                let feature = format!(
                    "a write to \"{}\" from a function that its default, a view or a trigger in SQLite's syntax calls",
                    table.1
                );
                return Err(create_unsupported_error(&feature, "Use a trigger."));
            }
        }
        Ok(())
    }

    /// Under `READ COMMITTED`, PostgreSQL gives the statement after a lock a new snapshot, in which the previous holder
    /// has committed. At a pinned snapshot, this attempt goes on to collect its other locks for the next one.
    pub(super) fn check_snapshot_after_locks(
        &mut self,
        earlier_position: LockPosition,
    ) -> Result<()> {
        let (context, locks) = (self.context, self.context.get_locks());
        if self.prerequisite.is_none()
            && locks.get_position(context.session) != earlier_position
            && !self.try_advance_snapshot()?
        {
            self.repeat_at_newer_snapshot();
        }
        Ok(())
    }

    /// The attempt goes on, but does not count.
    pub(super) fn repeat_at_newer_snapshot(&mut self) {
        let refresh_count = &mut self
            .context
            .task
            .environment
            .nested
            .borrow_mut()
            .refresh_count;
        *refresh_count += 1;
        self.context.task.progress.is_attempt_stale.set(true);
        self.prerequisite = Some(Prerequisite::Restart(
            if *refresh_count < MAX_REFRESH_COUNT {
                Restart::Stale
            } else {
                Restart::Exclusive
            },
        ));
    }

    /// The lock is requested between two attempts, so the routine's statements see what its last holder committed.
    pub(super) fn find_advisory_result(&mut self, call: AdvisoryCall, key: i64) -> Result<bool> {
        self.get_permission()?;
        let (context, request) = (
            self.context,
            AdvisoryLock::from_call(call, key).to_request(LockKind::Transaction),
        );
        let result = context
            .task
            .environment
            .nested
            .borrow()
            .advisory_results
            .iter()
            .rfind(|it| (it.0, it.1) == (call, key))
            .map(|it| it.2);
        match result {
            // A statement gives up its locks before it waits for the whole database, and a refused lock can become free.
            Some(is_granted)
                if is_granted == context.get_locks().try_acquire(context.session, &request) =>
            {
                Ok(is_granted)
            }
            _ => Err(self.stop_for(Prerequisite::AdvisoryLock(call, key))),
        }
    }
}
