//! Runs a statement until its first rows can be sent.
//!
//! Each attempt passes the same stages:
//!
//! 1. [`preparation`](crate::statement::preparation) chooses the snapshot, and compiles the plan.
//! 2. [`admit_statement`] takes the locks that the plan is known to need.
//! 3. `query`, `write` or `command` runs it on a coroutine, or on a worker.
//! 4. [`apply_outcome`] decides whether the result counts. Otherwise [`Attempts`] undoes it and waits for what it lacked.
//!
//! Stages 2 and 4 and the undo are plain functions of the transaction, without a future or a connection.

mod command;
mod description;
mod query;
mod returned_rows;
mod write;

use std::rc::Rc;

use tenure_protocol::SqlError;
use tenure_protocol::statement::{Column, Execution, Output, RowLimit};
use tenure_sql::CommandTag;

use self::command::assign_pragma;
pub use self::command::run_command;
pub use self::description::describe_statement;
use crate::connection::{Connection, Plan, describe_plan};
use crate::cursor::calls::{check_pending_plan, prepare_fetch};
use crate::cursor::declaration::{
    declare_portal, encode_declared_values, is_declaration, list_cursor_tables, must_postpone_start,
};
use crate::cursor::portal::{check_settings_checksum, get_max_row_count};
use crate::cursor::row_locks::check_pending_locks;
use crate::cursor::table_changes::{
    check_cursor_tables, check_later_commits, check_own_writes, has_newer_snapshot,
    record_table_writes,
};
use crate::ddl::migration_wait::{find_pending_migration, run_pending_migration};
use crate::ddl::outdated_definitions::{check_definitions, has_outdated_schema};
use crate::foreign_keys::DeferredChecks;
use crate::statement::admission::{AdmissionTables, admit_statement};
use crate::statement::advisory::run_advisory_call;
use crate::statement::attempts::{AttemptFailure, Attempts};
use crate::statement::latest_snapshot_retry::{
    restore_original_snapshot, start_at_head_after_key_reuse,
};
use crate::statement::outcome::{AttemptOutcome, PlannedStatement, apply_outcome};
use crate::statement::output::StartedStatement;
use crate::statement::preparation::{move_connection, prepare_at_snapshot, record_schema_read};
use crate::statement::run_queue::{RunMeasurement, prepare_in_turn};
use crate::statement::scope::TransactionScope;
use crate::statement::sequences::find_sequence_restart;
use crate::statement::table_locks::lock_tables;
use crate::task::Placement;
use crate::transaction::{
    AccessOptions, Continuation, Portal, Restart, UnkeyedTempLock, WriteTarget,
};

/// One attempt of a statement.
struct Attempt<'a> {
    attempts: &'a Attempts,
    plan: &'a Rc<Plan>,
    execution: &'a Execution,
}

/// A query produces about `first_part_size` bytes of rows, unless it must be able to restart after more.
pub async fn start_statement(
    scope: &mut TransactionScope<'_>,
    attempts: &mut Attempts,
    execution: &Execution,
    first_part_size: usize,
) -> Result<StartedStatement, SqlError> {
    start_at_head_after_key_reuse(scope);
    let mut has_undone_attempt = scope.context.waiter.is_resumed();
    let result = loop {
        let failure = match run_attempt(scope, attempts, execution, first_part_size).await {
            Ok(statement) => break Ok(statement),
            Err(AttemptFailure::Error(error)) => find_sequence_restart(scope, &error)
                .map_or(AttemptFailure::Error(error), AttemptFailure::Restart),
            Err(failure) => failure,
        };
        // The box keeps the future of an ordinary request small.
        if let Err(error) = Box::pin(attempts.handle_attempt_failure(scope, failure)).await {
            break Err(error);
        }
        has_undone_attempt = true;
    };
    let (context, transaction) = (scope.context, &*scope.transaction);
    if has_undone_attempt && result.is_ok() && transaction.page_writes.is_none() {
        (context.get_locks()).downgrade_unwritten_locks(context.session, &transaction.buffer);
    }
    restore_original_snapshot(scope);
    result
}

async fn run_attempt(
    scope: &mut TransactionScope<'_>,
    attempts: &Attempts,
    execution: &Execution,
    first_part_size: usize,
) -> Result<StartedStatement, AttemptFailure> {
    if has_outdated_schema(scope) {
        Box::pin(check_definitions(scope, execution)).await?;
    }
    let plan = match attempts.get_pending_calls() {
        Some(calls) => Box::pin(prepare_fetch(scope, execution, calls)).await?,
        None if let Some(snapshot) = &attempts.declared_snapshot => {
            scope.transaction.snapshot = Some(snapshot.clone());
            let (types, settings) = (&execution.parameter_types, &execution.settings);
            Box::pin(prepare_at_snapshot(scope, &execution.sql, types, settings)).await?
        }
        None => prepare_in_turn(scope, execution).await?,
    };
    if let Some(migration) = find_pending_migration(scope, attempts) {
        drop((plan, scope.context.task.usage.run_ticket.take()));
        Box::pin(run_pending_migration(scope, migration)).await?;
        return Err(AttemptFailure::Restart(Restart::Repeat));
    }
    let definition_tree = plan.find_definition_tree();
    let measurement = RunMeasurement::start(&scope.context.task, &plan);
    let result = run_plan(scope, attempts, plan, execution, first_part_size).await;
    measurement.finish(result.is_ok());
    let is_shown = match &result {
        Ok(_) => true,
        Err(AttemptFailure::Error(_)) => scope.context.task.control.get_interrupt().is_none(),
        Err(
            AttemptFailure::Restart(_) | AttemptFailure::Miss(_) | AttemptFailure::IndexChange(_),
        ) => false,
    };
    if let Some(tree) = definition_tree.filter(|_| is_shown) {
        record_schema_read(scope, tree);
    }
    result
}

async fn run_plan(
    scope: &mut TransactionScope<'_>,
    attempts: &Attempts,
    plan: Rc<Plan>,
    execution: &Execution,
    first_part_size: usize,
) -> Result<StartedStatement, AttemptFailure> {
    plan.check_execution(execution)?;
    let Some(limit) = execution.row_limit else {
        return dispatch_plan(scope, attempts, plan, execution, first_part_size).await;
    };
    Box::pin(run_cursor_plan(
        scope,
        attempts,
        plan,
        execution,
        limit,
        first_part_size,
    ))
    .await
}

/// Runs `plan` for the declaration or a fetch of the cursor of `limit`.
async fn run_cursor_plan(
    scope: &mut TransactionScope<'_>,
    attempts: &Attempts,
    plan: Rc<Plan>,
    execution: &Execution,
    limit: RowLimit,
    first_part_size: usize,
) -> Result<StartedStatement, AttemptFailure> {
    match &attempts.continuation {
        Some(Continuation::Values(values)) => {
            check_settings_checksum(scope, values.settings_checksum)?;
            return Ok(encode_declared_values(scope, (&plan, execution), values).await?);
        }
        Some(Continuation::Calls(calls)) => {
            check_pending_plan(&plan, calls)?;
            check_pending_locks(scope, &calls.input, get_max_row_count(Some(limit)))?;
        }
        Some(Continuation::Start(start)) => check_own_writes(scope, limit.cursor, start)?,
        None => {}
    }
    let is_declaration = is_declaration(Some(limit), scope.later_steps);
    let tables = is_declaration.then(|| list_cursor_tables(scope, &plan));
    let mut statement = match is_declaration && must_postpone_start(scope, &plan) {
        true => StartedStatement {
            description: (execution.result_types.is_none()).then(|| describe_plan(&plan, &[])),
            portal: Ok(Portal::create_empty()),
        },
        false => dispatch_plan(scope, attempts, plan.clone(), execution, first_part_size).await?,
    };
    if let Ok(portal) = &mut statement.portal {
        let table_names = &plan.translation.locks.unkeyed_temp_tables;
        portal.unkeyed_temp_lock = (!table_names.is_empty() && plan.is_read_only).then(|| {
            Box::new(UnkeyedTempLock {
                table_names: table_names.clone(),
                page_row_position: scope.transaction.page_rows.get_position(),
            })
        });
        if let Some(tables) = tables {
            declare_portal(scope, &plan, tables, portal);
        }
    }
    Ok(statement)
}

async fn dispatch_plan(
    scope: &mut TransactionScope<'_>,
    attempts: &Attempts,
    plan: Rc<Plan>,
    execution: &Execution,
    first_part_size: usize,
) -> Result<StartedStatement, AttemptFailure> {
    let (attempt, translation) = (
        Attempt {
            attempts,
            plan: &plan,
            execution,
        },
        &plan.translation,
    );
    let portal = if let Some(call) = translation.advisory_call {
        let description = attempt.describe_result(&plan.columns);
        let portal = Ok(Box::pin(run_advisory_call(scope, call, plan, execution)).await?);
        return Ok(StartedStatement {
            description,
            portal,
        });
    } else if translation.constraint_mode.is_some()
        && scope.transaction.deferred_checks.has_trigger_event()
    {
        return attempt.run_write(scope).await;
    } else if let Some(mode) = &translation.constraint_mode {
        Box::pin(run_command(scope, |it, checks| {
            checks.set_mode(&*it.handle, mode)
        }))
        .await?;
        Portal::create_empty()
    } else if let Some(tables) = &translation.locks.tables {
        let result = Box::pin(lock_tables(scope, tables, attempts.had_snapshot)).await;
        // As in PostgreSQL, only the next query gives the transaction its snapshot.
        attempts.drop_own_snapshot(scope);
        result.map(|()| Portal::create_empty())?
    } else if let Some(assignment) = plan.effects.assignment {
        Box::pin(assign_pragma(scope, assignment)).await?;
        Portal::create_empty()
    } else {
        if translation.is_definition
            && let Some(target) = Box::pin(
                attempts
                    .index_preparation
                    .find_target(scope, &plan, execution),
            )
            .await?
        {
            return Err(AttemptFailure::IndexChange(target));
        }
        let version = scope.get_snapshot().get_version();
        let tables = AdmissionTables::resolve(scope, &plan);
        admit_statement(scope, attempts, plan.get_descriptor(), &tables)?;
        move_connection(scope, version)?;
        if translation.is_definition && translation.statements.is_empty() {
            Portal::with_rows(Default::default(), Some(CommandTag::SKIPPED_ROW_COUNT))
        } else if plan.is_streamable_query()
            && attempts.get_pending_calls().is_none()
            // A repeated cursor would get other times.
            && (translation.explain.is_none() || execution.row_limit.is_none())
        {
            return attempt.start_query(scope, first_part_size).await;
        } else {
            return attempt.run_write(scope).await;
        }
    };
    Ok(StartedStatement {
        description: attempt.describe_result(&[]),
        portal: Ok(portal),
    })
}

impl Attempt<'_> {
    fn describe_result(&self, columns: &[Column]) -> Option<Output> {
        (self.execution.result_types.is_none()).then(|| describe_plan(self.plan, columns))
    }

    /// Runs `function` like [`TransactionScope::run_with_access`], and decides whether its outcome counts.
    async fn run<T>(
        &self,
        scope: &mut TransactionScope<'_>,
        mut options: AccessOptions,
        function: impl FnOnce(&mut Connection, &mut DeferredChecks) -> Result<T, SqlError>,
    ) -> Result<T, AttemptFailure> {
        let (task, is_autocommit) = (&scope.context.task, scope.transaction.is_autocommit);
        let defers_misses = self.attempts.can_defer_miss()
            && (!(is_autocommit && options.is_query) || self.plan.can_run_on_worker())
            && scope.transaction.page_writes.is_none()
            && !scope.get_connection().has_private_state();
        let late_start =
            (self.attempts.get_postponed_start()).filter(|start| has_newer_snapshot(scope, start));
        // A query reads further rows at later fetches, and page writes record no reads.
        let has_all_reads = !options.is_query && options.write_target != WriteTarget::Pages;
        match late_start {
            Some(_) if has_all_reads => {
                (options.records_reads, options.omits_routine_reads) = (true, true)
            }
            Some(start) => check_later_commits(scope, start, None)?,
            None => {}
        }
        task.set_miss_deferral(defers_misses);
        let (result, mut access) = scope.run_with_access(None, options, function).await;
        task.set_miss_deferral(false);
        let miss = task.take_deferred_miss().filter(|_| result.is_err());
        if task.placement.work_limit.take().is_some()
            && task.placement.decision.get() == Placement::Worker
        {
            access.restart = Some(Restart::Repeat);
        }
        if let Some(start) = late_start.filter(|_| has_all_reads) {
            let reads = std::mem::take(&mut access.reads);
            if result.is_ok() {
                check_later_commits(scope, start, Some(&reads))?;
            }
        }
        if !options.is_query && !scope.transaction.portals.is_empty() && result.is_ok() {
            if self.plan.translation.is_definition {
                check_cursor_tables(scope, &access.written_trees)?;
            }
            record_table_writes(
                scope,
                self.attempts.checkpoint.buffer_length,
                &access.written_trees,
            );
        }
        self.apply_outcome(
            scope,
            AttemptOutcome {
                result,
                options,
                access,
                miss,
            },
        )
    }

    fn apply_outcome<T>(
        &self,
        scope: &mut TransactionScope<'_>,
        outcome: AttemptOutcome<T>,
    ) -> Result<T, AttemptFailure> {
        let statement = PlannedStatement {
            descriptor: self.plan.get_descriptor(),
            execution: self.execution,
        };
        apply_outcome(scope, self.attempts, Some(statement), outcome)
    }
}
