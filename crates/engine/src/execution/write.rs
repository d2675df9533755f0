//! Runs a statement that may write to its end, in one statement of SQLite's transaction.

use std::rc::Rc;

use tenure_pages::Snapshot;
use tenure_protocol::statement::Execution;
use tenure_protocol::{IsolationLevel, Lsn, SqlError};
use tenure_runtime::task::create_stop_error;
use tenure_sql::ParameterSource;
use tenure_transaction::LockRequest;

use super::Attempt;
use super::returned_rows::{ReturnedRows, run_write};
use crate::connection::{Connection, Plan};
use crate::cursor::calls::{RowSelection, lock_input_reads};
use crate::cursor::portal::{create_row_limit_error, finish_private_queries, get_max_row_count};
use crate::cursor::row_locks::create_held_locks;
use crate::cursor::temp_rows::{TempWriteTracker, WatchedTables};
use crate::foreign_keys::DeferredChecks;
use crate::sqlite::ConflictAction;
use crate::statement::attempts::AttemptFailure;
use crate::statement::nested::{
    NestedRunner, Prerequisite, WritePermission, is_last_copy_execution,
};
use crate::statement::output::StartedStatement;
use crate::statement::scope::{RequestContext, TransactionScope};
use crate::statement::sequences::{Redefinition, enable_sequences};
use crate::statement::table_locks::lock_changed_tables;
use crate::task::Task;
use crate::transaction::{
    AccessOptions, PageChanges, PageRowLog, PendingCalls, Portal, Restart, WriteTarget,
};

/// What a write's coroutine needs of its transaction, which it cannot borrow.
struct WriteJob<'a> {
    context: &'a RequestContext<'a>,
    plan: &'a Rc<Plan>,
    execution: &'a Execution,
    is_autocommit: bool,
    write_target: WriteTarget,
    permission: Option<WritePermission>,
    selection: RowSelection<'a>,
    /// The limit on the bytes of the rows that it returns.
    max_size: usize,
    /// Present if it writes pages, and is no plain row change.
    page_changes: Option<PageChanges>,
    /// The temp tables whose changed rows a cursor must know.
    cursor_tables: WatchedTables,
}

/// What a write leaves beside its result, also if it fails.
#[derive(Default)]
struct WriteReport {
    /// A nested statement needs this before the next attempt.
    prerequisite: Option<Prerequisite>,
    /// The lock on a table that it has changed.
    awaited_lock: Option<LockRequest>,
    /// The last snapshot that one of its routines has taken.
    newest_snapshot: Option<Rc<Snapshot>>,
    /// `OR ROLLBACK` or `RAISE(ROLLBACK)` has failed it.
    is_rollback: bool,
    temp_rows: PageRowLog,
}

impl WriteJob<'_> {
    /// Runs on a coroutine. The inner error is that of `OR FAIL` or `RAISE(FAIL)`, which keep the earlier writes.
    fn run(
        &self,
        connection: &mut Connection,
        checks: &mut DeferredChecks,
        report: &mut WriteReport,
    ) -> Result<Result<ReturnedRows, SqlError>, SqlError> {
        let Self {
            context,
            plan,
            execution,
            ..
        } = *self;
        let task = &*context.task;
        // SQLite refuses `VACUUM` in a transaction.
        if !(self.is_autocommit && plan.is_vacuum()) {
            connection.begin_statement()?;
        }
        let start_redefinition = || {
            let writes_pages = self.write_target == WriteTarget::Pages;
            Redefinition::start(
                context,
                &connection.handle,
                &plan.translation.statements,
                writes_pages,
            )
        };
        let redefinition = plan
            .can_redefine_sequences()
            .then(start_redefinition)
            .transpose()?;
        connection.apply_execution_path(&execution.settings);
        let schema_version = connection.handle.get_schema_version();
        let result = self.run_statements(connection, checks, report)?;
        let conflict_action = connection.handle.take_conflict_action();
        report.is_rollback = conflict_action == ConflictAction::Rollback;
        match &result {
            Ok(returned) if returned.is_too_large => return Ok(result),
            Ok(_) => {}
            Err(error)
                if conflict_action == ConflictAction::Fail
                    && !plan.has_nested_statements()
                    && plan.translation.parameter_source != ParameterSource::CopyRows =>
            {
                (task.failure.take_error().filter(|failure| failure != error))
                    .map_or(Ok(()), Err)?;
            }
            Err(error) => return Err(error.clone()),
        }
        redefinition.map_or(Ok(()), |it| it.finish(&connection.handle))?;
        if let Some(changes) = &self.page_changes {
            let has_changed_schema = plan.translation.is_definition
                || connection.handle.get_schema_version() != schema_version;
            report.awaited_lock =
                lock_changed_tables(context, &connection.handle, changes, has_changed_schema)?;
            if report.awaited_lock.is_some() {
                return Err(create_stop_error());
            }
        }
        if self.is_autocommit {
            checks.check_all(&*connection.handle)?;
        }
        flush_write(connection, task, self.write_target).map(|()| result)
    }

    /// Runs the statement with those inside it. The outer error is none of theirs.
    fn run_statements(
        &self,
        connection: &mut Connection,
        checks: &mut DeferredChecks,
        report: &mut WriteReport,
    ) -> Result<Result<ReturnedRows, SqlError>, SqlError> {
        let temp_tracker = TempWriteTracker::start(&connection.handle, &self.cursor_tables)?;
        let mut runner = NestedRunner::new(self.context, connection, self.permission);
        let mut result = run_write(
            &mut runner,
            &self.context.task,
            checks,
            (self.plan, self.execution),
            (self.selection, self.max_size),
        );
        if self.is_autocommit && result.is_ok() && checks.has_trigger_event() {
            result = runner.fire_commit_triggers(checks).and(result);
        }
        result = result.and_then(|it| runner.unfetched_writes.check_empty().map(|()| it));
        report.temp_rows = temp_tracker.into_log();
        report.newest_snapshot = runner.take_newest_snapshot();
        report.prerequisite = runner.prerequisite;
        match report.prerequisite {
            Some(_) => Err(create_stop_error()),
            None => Ok(result),
        }
    }
}

impl Attempt<'_> {
    pub(super) async fn run_write(
        &self,
        scope: &mut TransactionScope<'_>,
    ) -> Result<StartedStatement, AttemptFailure> {
        prepare_write(scope).await?;
        let options = self.create_write_options(scope);
        let job = self.start_write_job(scope, &options);
        let mut report = WriteReport::default();
        let write = |connection: &mut Connection, checks: &mut DeferredChecks| {
            job.run(connection, checks, &mut report)
        };
        let mut result = self.run(scope, options, write).await;
        if report.newest_snapshot.is_some() {
            scope.transaction.snapshot = report.newest_snapshot;
        }
        if let (Some(prerequisite), Err(AttemptFailure::Error(_))) = (report.prerequisite, &result)
        {
            return Err(match end_write::<()>(scope, Err(Restart::Repeat.into())) {
                Err(AttemptFailure::Error(error)) => error.into(),
                _ => Box::pin(prerequisite.into_failure(scope, self.attempts)).await,
            });
        } else if let Some(request) = report.awaited_lock {
            result = Err(Restart::Wait(request).into());
        } else if matches!(&result, Ok(Ok(returned)) if returned.is_too_large) {
            let subject = "the size of the rows that the write returns";
            result = Err(create_row_limit_error(scope, subject).into());
        } else if report.is_rollback && matches!(result, Err(AttemptFailure::Error(_))) {
            scope.forbid_recovery();
        }
        let result = end_write(scope, result)?;
        scope.transaction.page_rows.append(report.temp_rows);
        if self.plan.translation.parameter_source == ParameterSource::CopyRows
            && is_last_copy_execution(self.execution)
        {
            (scope.transaction.deferred_checks.copy_parts).truncate_parts(0);
        }
        if let Some(calls) = self.attempts.get_pending_calls() {
            lock_input_reads(scope, self.execution, calls);
        }
        Ok(StartedStatement {
            description: (result.as_ref().ok()).and_then(|it| self.describe_result(&it.columns)),
            portal: result.map(|returned| self.create_portal(scope, returned)),
        })
    }

    fn create_write_options(&self, scope: &mut TransactionScope<'_>) -> AccessOptions {
        let (plan, mut options) = (self.plan, scope.create_access_options(false));
        // A routine can read a table at one snapshot, and write it at a later one.
        options.records_tables |= options.isolation == IsolationLevel::ReadCommitted
            && options.write_target != WriteTarget::Pages
            && plan.needs_snapshot();
        options.records_catalog_use = !plan.effects.uses_sequence;
        if plan.translation.is_definition && options.write_target != WriteTarget::Pages {
            // Its first write to the main database shows that it changes more than temp objects.
            options.write_target = WriteTarget::Buffer { max_size: 0 };
        } else if let WriteTarget::Buffer { max_size } = &mut options.write_target
            && plan.translation.parameter_source == ParameterSource::CopyRows
        {
            // The executions of a `COPY` are one statement.
            *max_size = (*max_size).min(scope.context.shared.config.limits.get_max_buffer_size(0));
        }
        options
    }

    fn start_write_job<'j, 's: 'j>(
        &'j self,
        scope: &mut TransactionScope<'s>,
        options: &AccessOptions,
    ) -> WriteJob<'j> {
        let (context, plan) = (scope.context, self.plan);
        // Only marks can have been logged since the snapshot of a transaction that writes pages.
        let current_lsn = match options.write_target {
            WriteTarget::Pages => Lsn(u64::MAX),
            WriteTarget::Buffer { .. } => options.snapshot_lsn,
        };
        enable_sequences(&context.task, context.session, current_lsn);
        if let Some(page_writes) = &mut scope.transaction.page_writes
            && plan.is_vacuum()
        {
            page_writes.changes.has_rewritten_database = true;
            context.task.progress.is_vacuum.set(true);
            context.task.context.row_trackers.record_rewrite(None);
        }
        let pending_calls = self.attempts.get_pending_calls();
        WriteJob {
            context,
            plan,
            execution: self.execution,
            is_autocommit: scope.transaction.is_autocommit,
            write_target: options.write_target,
            permission: WritePermission::for_plan(scope, plan),
            selection: RowSelection::for_plan(scope, (plan, self.execution), pending_calls),
            max_size: scope.get_free_row_size(),
            page_changes: (scope.transaction.page_writes.as_ref())
                .filter(|_| !plan.is_row_change())
                .map(|it| it.changes.clone()),
            cursor_tables: WatchedTables::new(&scope.transaction.portals),
        }
    }

    fn create_portal(
        &self,
        scope: &mut TransactionScope<'_>,
        mut returned: ReturnedRows,
    ) -> Portal {
        let (context, row_limit) = (scope.context, self.execution.row_limit);
        let unfetched_count =
            (returned.required_count).saturating_sub(get_max_row_count(row_limit));
        if let (Some(limit), 1..) = (row_limit, unfetched_count) {
            (scope.transaction.unfetched_writes).add_cursor(limit.cursor, unfetched_count);
        }
        let mut locks = create_held_locks(scope, returned.locks);
        if let Some(PendingCalls { input, .. }) = returned.state.get_calls_mut() {
            input.has_locked_reads = context.has_started_locking();
            if locks.is_some() {
                input.locks = locks.take();
            }
        }
        let change_count =
            (returned.is_row_change).then(|| context.task.environment.state.get().change_count);
        Portal {
            has_written_ahead: unfetched_count > 0,
            settings_checksum: returned.settings_checksum,
            state: returned.state,
            locks,
            ..Portal::with_rows(context.reserve_rows(returned.rows), change_count)
        }
    }
}

pub(super) async fn prepare_write(scope: &mut TransactionScope<'_>) -> Result<(), SqlError> {
    scope.context.suspend_if_frozen()?;
    scope.context.task.progress.is_writing.set(true);
    if scope.transaction.has_unfinished_query() {
        finish_private_queries(scope).await?;
        let snapshot = scope.get_snapshot();
        Box::pin(scope.open_connection(&snapshot)).await?;
    }
    if let Some(savepoint) = scope.transaction.savepoints.last_mut() {
        savepoint.has_later_write = true;
    }
    Ok(())
}

/// Passes the last point at which an interrupt undoes the write. The coroutine does not yield again.
pub(super) fn flush_write(
    connection: &Connection,
    task: &Task,
    target: WriteTarget,
) -> Result<(), SqlError> {
    match target == WriteTarget::Pages && connection.has_uncommitted_temp_objects() {
        // SQLite then changes the private pages without a call of its commit hook.
        true => task.record_irreversible_effect()?,
        false => task.check_interrupt()?,
    }
    connection.flush_statement()?;
    match task.is_committing() {
        true => Ok(()),
        false => task.begin_commit(),
    }
}

/// Keeps or undoes what the attempt has left in SQLite's transaction.
pub(super) fn end_write<T>(
    scope: &mut TransactionScope<'_>,
    result: Result<T, AttemptFailure>,
) -> Result<T, AttemptFailure> {
    scope.context.task.postpone_commit();
    let end_result = scope.get_connection().end_statement(result.is_err());
    // The suspension of an autocommit statement rolls back its whole transaction.
    if (result.is_ok() || end_result.is_err()) && !scope.transaction.is_autocommit {
        scope
            .context
            .task
            .progress
            .has_irreversible_effect
            .set(true);
    }
    let Err(error) = end_result else {
        return result;
    };
    scope.forbid_recovery();
    match result {
        Err(AttemptFailure::Error(cause)) => Err(cause.into()),
        _ => Err(error.into()),
    }
}
