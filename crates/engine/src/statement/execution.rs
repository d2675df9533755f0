//! Describes a statement, or runs it until its first rows can be sent.

use std::rc::Rc;

use tenure_pages::{PageMiss, Version};
use tenure_protocol::statement::{
    Column, Description, Execution, Output, SessionState, Settings, Step, TypeOid,
};
use tenure_protocol::{ConcurrencyControl, IsolationLevel, Lsn, SqlError};
use tenure_runtime::task::create_stop_error;
use tenure_sql::{CommandTag, ParameterSource, WaitPolicy};
use tenure_transaction::{KeyRange, LockRequest, TreeId};

use super::advisory::run_advisory_call;
use super::attempts::{AttemptFailure, Attempts};
use super::exclusive::{check_writable, locks_database};
use super::latest_snapshot_retry::{
    restore_original_snapshot, start_at_head_after_key_reuse, validate_head_attempt,
};
use super::nested::{NestedRunner, WritePermission, is_last_copy_execution, serve_query_calls};
use super::observation::observe_statement;
use super::output::describe_plan;
use super::placement::{QueryThread, choose_thread, is_streamed, start_on_worker};
use super::read_locks::{StatementKind, can_lock_reads, lock_attempt_reads, read_ahead};
use super::run_queue::{RunMeasurement, prepare_in_turn};
use super::scope::TransactionScope;
use super::sequences::{Redefinition, enable_sequences, find_sequence_restart};
use super::snapshots::{
    abort_for_conflict, advance_snapshot, choose_snapshot, try_advance_reader, try_advance_snapshot,
};
use super::table_locks::{
    lock_changed_tables, lock_clause_tables, lock_later_altered_tables, lock_tables,
};
use super::write::run_write;
use crate::connection::{Connection, Plan, Progress, RunningPlan};
use crate::cursor::pending_rows::{
    RowSelection, check_pending_plan, create_postponed_portal, encode_pending_rows, is_declaration,
    lock_input_reads, must_postpone_start, prepare_fetch, update_fetch_settings,
};
use crate::cursor::portal::{
    INITIAL_ROWS_CAPACITY, close_outdated_streams, create_row_limit_error, finish_private_queries,
    get_max_row_count, must_lock_all_rows,
};
use crate::cursor::row_locks::{
    append_locks, check_pending_locks, create_held_locks, write_locked_rows,
};
use crate::cursor::temp_rows::{TempWriteTracker, list_cursor_tables};
use crate::ddl::migration_wait::{find_pending_migration, run_pending_migration};
use crate::ddl::outdated_definitions::{
    check_definitions, check_parameter_types, has_outdated_schema, precedes_schema_change,
};
use crate::foreign_keys::DeferredChecks;
use crate::request::reordering::has_inconsistent_reads;
use crate::sqlite::{ConflictAction, PragmaAssignment, SCHEMA_TREE};
use crate::task::{Placement, Task};
use crate::transaction::{
    AccessOptions, AccessOutcome, LocalStream, Portal, PortalQuery, QueryDefinition, Restart,
    Stream, TableReads, WriteTarget,
};
use crate::workers::PartOptions;

pub struct StartedStatement {
    /// Present if the client has not been told the result's columns.
    pub description: Option<Output>,
    /// An error is that of `OR FAIL` or `RAISE(FAIL)`, which keep the statement's earlier writes.
    pub portal: Result<Portal, SqlError>,
}

/// One attempt of a statement.
struct Attempt<'a> {
    attempts: &'a Attempts,
    plan: &'a Rc<Plan>,
    execution: &'a Execution,
}

pub async fn describe_statement(
    scope: &mut TransactionScope<'_>,
    sql: &[u8],
    parameter_types: &[TypeOid],
    settings: &Settings,
) -> Result<Output, SqlError> {
    // A new snapshot would make the cursor compute and lock its rows early.
    if update_fetch_settings(scope, sql, settings) {
        return Ok(Output::Description(Description {
            parameter_types: Vec::new(),
            columns: Vec::new(),
        }));
    }
    // DDL has the description of an empty statement, and is checked against the schema only when it runs.
    let sql = match str::from_utf8(sql).is_ok_and(tenure_sql::is_definition) {
        true => b"",
        false => sql,
    };
    let had_snapshot = scope.transaction.snapshot.is_some();
    if precedes_schema_change(scope) {
        try_advance_reader(scope);
    }
    let plan = prepare_plan(scope, sql, parameter_types, settings).await?;
    let description = describe_plan(&plan, &plan.columns);
    if had_snapshot {
        check_parameter_types(scope, (sql, parameter_types, settings), plan).await?;
    }
    if !had_snapshot {
        scope.transaction.discard_first_snapshot();
    }
    Ok(description)
}

/// Chooses the statement's snapshot, and gives the session a connection at it.
pub async fn prepare_plan(
    scope: &mut TransactionScope<'_>,
    sql: &[u8],
    parameter_types: &[TypeOid],
    settings: &Settings,
) -> Result<Rc<Plan>, SqlError> {
    choose_snapshot(scope)?;
    prepare_at_snapshot(scope, sql, parameter_types, settings).await
}

/// Like [`prepare_plan`], at the snapshot that the transaction has.
async fn prepare_at_snapshot(
    scope: &mut TransactionScope<'_>,
    sql: &[u8],
    parameter_types: &[TypeOid],
    settings: &Settings,
) -> Result<Rc<Plan>, SqlError> {
    close_outdated_streams(scope).await?;
    let (task, snapshot) = (&scope.context.task, scope.get_snapshot());
    (task.environment.defers_foreign_keys).set(scope.transaction.deferred_checks.defers_all());
    let result = scope
        .open_connection(&snapshot)
        .await?
        .prepare_plan(task, sql, parameter_types, settings)
        .await;
    if result.is_err() && task.control.get_interrupt().is_none() {
        record_schema_read(scope, SCHEMA_TREE);
    }
    result
}

pub fn prepare_execution(
    scope: &mut TransactionScope<'_>,
    execution: &Execution,
) -> impl Future<Output = Result<Rc<Plan>, SqlError>> {
    prepare_plan(
        scope,
        &execution.sql,
        &execution.parameter_types,
        &execution.settings,
    )
}

fn record_schema_read(scope: &mut TransactionScope<'_>, tree: TreeId) {
    let transaction = &mut *scope.transaction;
    if transaction.isolation != IsolationLevel::ReadCommitted
        && !transaction.is_autocommit
        && transaction.snapshot.is_some()
    {
        transaction.read_set.add_range(tree, KeyRange::all());
    }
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
        let stop = match run_attempt(scope, attempts, execution, first_part_size).await {
            Ok(statement) => break Ok(statement),
            Err(AttemptFailure::Error(error)) => find_sequence_restart(scope, &error)
                .map_or(AttemptFailure::Error(error), AttemptFailure::Restart),
            Err(stop) => stop,
        };
        // The box keeps the future of an ordinary request small.
        if let Err(error) = Box::pin(attempts.handle_attempt_failure(scope, stop)).await {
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
    let plan = match &attempts.pending_rows {
        Some(rows) => Box::pin(prepare_fetch(scope, execution, rows)).await?,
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
    let (attempt, translation) = (
        Attempt {
            attempts,
            plan: &plan,
            execution,
        },
        &plan.translation,
    );
    if let Some(rows) = &attempts.pending_rows {
        check_pending_plan(&plan, rows)?;
        check_pending_locks(scope, rows, get_max_row_count(execution.row_limit))?;
        if rows.input_types.is_none() {
            return Ok(Box::pin(encode_pending_rows(scope, (&plan, execution), rows)).await?);
        }
    }
    let portal = if is_declaration(execution.row_limit, scope.later_steps)
        && must_postpone_start(scope, &plan)
    {
        create_postponed_portal(scope, &plan)
    } else if let Some(call) = translation.advisory_call {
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
        admit_statement(scope, attempts, &plan)?;
        if translation.is_definition && translation.statements.is_empty() {
            Portal::with_rows(Default::default(), Some(CommandTag::SKIPPED_ROW_COUNT))
        } else if plan.is_streamable_query() && attempts.pending_rows.is_none() {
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

/// Takes the lock on the database that `plan` is known to need. Anything else shows while it runs.
fn admit_statement(
    scope: &mut TransactionScope<'_>,
    attempts: &Attempts,
    plan: &Plan,
) -> Result<(), AttemptFailure> {
    let (context, transaction) = (scope.context, &*scope.transaction);
    // An integrity check counts the cells of pages.
    let needs_pages =
        plan.writes_pages() || plan.effects.checks_integrity && !transaction.buffer.is_empty();
    if plan.needs_write_lock || plan.translation.is_definition || plan.effects.changes_sequence {
        check_writable(scope)?;
    }
    if (needs_pages || plan.needs_write_lock || plan.translation.is_definition)
        && let Some(request) = lock_later_altered_tables(scope)
    {
        return Err(AttemptFailure::Restart(Restart::Wait(request)));
    }
    let transaction = &*scope.transaction;
    if transaction.page_writes.is_some() {
        return Ok(());
    } else if !needs_pages && !plan.needs_write_lock {
        // A routine may poll with `SKIP LOCKED` again. Only a plain query keeps the snapshot of a missed commit.
        if transaction.skipping_scans.is_none()
            || !plan.may_have_nested_write()
            || transaction.has_unfinished_query()
        {
            return Ok(());
        }
        let version = scope.get_snapshot().get_version();
        try_advance_snapshot(scope);
        return move_connection(scope, version);
    }
    if needs_pages {
        return Err(AttemptFailure::Restart(Restart::PageWrites {
            is_oversized: false,
        }));
    }
    // A migration then has read nothing that the other writers could still change.
    if !transaction.is_autocommit
        && !attempts.had_started_locking
        && !context
            .get_locks()
            .holds_database_lock(context.session, true)
        && has_schema_change(scope.later_steps)
    {
        return Err(AttemptFailure::Restart(Restart::Exclusive));
    }
    let is_exclusive = plan.translation.locks.locks_database
        || locks_database(transaction.mode, transaction.is_autocommit, plan);
    let request = LockRequest::for_database(is_exclusive);
    if !context.get_locks().try_acquire(context.session, &request) {
        return Err(AttemptFailure::Restart(Restart::Wait(request)));
    }
    if let Some(request) = lock_clause_tables(context, &scope.get_connection().handle, plan) {
        return Err(AttemptFailure::Restart(Restart::Wait(request)));
    }
    // A cursor's scan can start long after its snapshot.
    if scope.transaction.is_serializable() && has_skipping_clause(plan) {
        scope.start_skipping_scans();
    }
    let version = scope.get_snapshot().get_version();
    if scope.transaction.is_serializable() || scope.transaction.has_statement_snapshots() {
        // If what the transaction has read is outdated, it fails now instead of at `COMMIT`.
        advance_snapshot(scope)?;
    } else if is_exclusive && version.lsn < context.shared.store.get_head().lsn {
        // Another transaction has committed while the statement was compiled.
        attempts.drop_own_snapshot(scope);
    }
    move_connection(scope, version)
}

/// Moves the session's connection from `version`, at which the statement was compiled, to the transaction's snapshot.
fn move_connection(
    scope: &mut TransactionScope<'_>,
    version: Version,
) -> Result<(), AttemptFailure> {
    let snapshot = scope.get_snapshot();
    if snapshot.get_version().lsn != version.lsn {
        let connection = scope.get_connection();
        connection.end_read();
        if snapshot.get_version().schema_lsn != version.schema_lsn || connection.view.is_locked() {
            return Err(AttemptFailure::Restart(Restart::Repeat));
        }
        connection.view.open_transaction_snapshot(&snapshot, false);
    }
    Ok(())
}

fn has_skipping_clause(plan: &Plan) -> bool {
    (plan.translation.locks.clauses.iter())
        .flat_map(|clause| clause.tables.iter().filter_map(|table| table.lock))
        .any(|lock| lock.wait_policy == WaitPolicy::SkipLocked)
}

/// Returns whether a schema change precedes the first commit in `steps`.
fn has_schema_change(steps: &[Step]) -> bool {
    let is_schema_change = |step: &Step| matches!(step, Step::Execute(it) if str::from_utf8(&it.sql).is_ok_and(tenure_sql::is_schema_statement));
    (steps
        .iter()
        .take_while(|step| !matches!(step, Step::Commit)))
    .any(is_schema_change)
}

impl Attempt<'_> {
    fn describe_result(&self, columns: &[Column]) -> Option<Output> {
        (self.execution.result_types.is_none()).then(|| describe_plan(self.plan, columns))
    }

    /// Runs `function` like [`TransactionScope::run_with_access`], and decides whether its outcome counts.
    async fn run<T>(
        &self,
        scope: &mut TransactionScope<'_>,
        options: AccessOptions,
        function: impl FnOnce(&mut Connection, &mut DeferredChecks) -> Result<T, SqlError>,
    ) -> Result<T, AttemptFailure> {
        let (task, is_autocommit) = (&scope.context.task, scope.transaction.is_autocommit);
        let defers_misses = self.attempts.can_defer_miss()
            && (!(is_autocommit && options.is_query) || self.plan.can_run_on_worker())
            && scope.transaction.page_writes.is_none()
            && !scope.get_connection().has_private_state();
        task.set_miss_deferral(defers_misses);
        let (result, mut outcome) = scope.run_with_access(None, options, function).await;
        task.set_miss_deferral(false);
        let miss = task.take_deferred_miss().filter(|_| result.is_err());
        if task.placement.work_limit.take().is_some()
            && task.placement.decision.get() == Placement::Worker
        {
            outcome.restart = Some(Restart::Repeat);
        }
        self.accept_outcome(scope, options, result, outcome, miss)
    }

    fn accept_outcome<T>(
        &self,
        scope: &mut TransactionScope<'_>,
        options: AccessOptions,
        result: Result<T, SqlError>,
        mut outcome: AccessOutcome,
        miss: Option<PageMiss>,
    ) -> Result<T, AttemptFailure> {
        let (task, is_autocommit) = (&scope.context.task, scope.transaction.is_autocommit);
        validate_head_attempt(
            scope,
            &outcome,
            result.as_ref().err(),
            self.attempts.is_constraint_check,
        )?;
        // An autocommit statement usually commits before any other request runs.
        let locks_reads = miss.is_none()
            && scope.shows_data(&result)
            && task.control.get_interrupt().is_none()
            && (!is_autocommit || self.attempts.conflict_count > 0);
        if outcome.restart.is_none() && locks_reads {
            outcome.restart = lock_attempt_reads(
                scope,
                self.execution,
                StatementKind::classify(self.plan),
                &outcome.reads,
            );
        }
        match (outcome.restart.take(), miss) {
            (Some(restart), _) => Err(AttemptFailure::Restart(restart)),
            (None, Some(miss)) => Err(AttemptFailure::Miss(miss)),
            (None, None) => {
                if outcome.has_reused_key {
                    (scope.transaction.key_reuse_index).get_or_insert(self.attempts.buffer_length);
                }
                let claimed_row = (outcome.skipping_scans.first_claimed_row.as_ref())
                    .filter(|_| !is_autocommit && scope.transaction.is_serializable());
                let has_claimed_row = claimed_row.is_some();
                if let Some(row) = claimed_row {
                    let scan_locks = &mut scope.context.get_locks().scan_locks.borrow_mut();
                    scan_locks.record_claim(scope.context.session, &self.execution.sql, row);
                }
                observe_statement(scope, self.plan, &options, &outcome);
                scope.record_outcome(outcome, &result);
                // It fails before its client runs a job that it could not commit.
                if has_claimed_row
                    && result.is_ok()
                    && scope.has_missed_commit()
                    && has_inconsistent_reads(scope)
                {
                    return Err(abort_for_conflict(scope).into());
                }
                Ok(result?)
            }
        }
    }

    async fn start_query(
        &self,
        scope: &mut TransactionScope<'_>,
        first_part_size: usize,
    ) -> Result<StartedStatement, AttemptFailure> {
        let (context, plan, execution) = (scope.context, self.plan, self.execution);
        let mut options = scope.create_access_options(true);
        if plan.effects.checks_integrity {
            options.write_target = WriteTarget::Pages;
        }
        if scope.transaction.is_autocommit && options.records_reads && plan.can_run_on_worker() {
            context.task.progress.read_trees.replace(plan.list_trees());
        }
        // An autocommit statement releases its locks before it waits for its client.
        let must_finish = plan.needs_write_lock && scope.transaction.is_autocommit;
        let locks_all_rows = must_lock_all_rows(scope, &plan.translation.locks.clauses);
        let row_limit = execution
            .row_limit
            .filter(|it| !must_finish && (it.row_count == 0 || !locks_all_rows));
        let max_row_count = get_max_row_count(row_limit);
        let locks_reads =
            options.records_reads && context.has_started_locking() && can_lock_reads(scope);
        let may_restart = plan.needs_write_lock || locks_reads;
        let reads_ahead = locks_reads
            && !plan.needs_write_lock
            && scope.transaction.mode == ConcurrencyControl::Hybrid;
        let max_size = if may_restart {
            scope.get_free_row_size()
        } else {
            first_part_size
        };
        match choose_thread(scope, plan) {
            QueryThread::Worker if max_row_count > 0 => {
                let start = self.start_worker_query(scope, options, max_size, max_row_count);
                return Box::pin(start).await;
            }
            QueryThread::Writer(Some(duration)) if max_row_count > 0 => {
                let limit = context.task.progress.work_time.get() + duration;
                context.task.placement.work_limit.set(Some(limit));
            }
            _ => {}
        }
        let (mut rows, mut row_count) = (Vec::with_capacity(INITIAL_ROWS_CAPACITY), 0);
        let precedes_fetches = locks_all_rows && !must_finish && execution.row_limit.is_some();
        let mut locks = precedes_fetches.then(Vec::new);
        let start = || {
            let mut plan = RunningPlan::start(plan.clone(), execution)?;
            let output = (&mut rows, locks.as_mut());
            let progress = write_locked_rows(
                context,
                &mut plan,
                output,
                max_size,
                &mut row_count,
                max_row_count,
            )?;
            let (columns, is_paused) = (plan.get_columns(), progress == Progress::Paused);
            let placement = &context.task.placement;
            if is_streamed(!is_paused, rows.len()) && placement.work_limit.get().is_some() {
                placement.decision.set(Placement::Worker);
            } else if is_paused
                && reads_ahead
                && !context
                    .task
                    .environment
                    .inputs
                    .borrow()
                    .external_reads
                    .is_incomplete()
            {
                return read_ahead(&context.task, plan).map(|()| (columns, is_paused, None));
            }
            Ok((columns, is_paused, is_paused.then_some(plan)))
        };
        // Whether the portal keeps its connection must not depend on the time to parse the schema.
        context.task.progress.check_count.set(0);
        let start = |connection: &mut Connection, _: &mut _| {
            connection.apply_execution_path(&self.execution.settings);
            serve_query_calls(context, connection, start)
        };
        let (columns, is_paused, paused_plan) = self.run(scope, options, start).await?;
        let mut portal = Portal::with_rows(context.reserve_rows(rows), None);
        if is_paused {
            if must_finish {
                return Err(create_row_limit_error(
                    scope,
                    "the size of the rows that the statement locks",
                )
                .into());
            }
            let is_private = scope.transaction.page_writes.is_some()
                || scope.get_connection().has_private_state();
            let query = portal
                .query
                .insert(self.create_portal_query(scope, row_count, is_private));
            query.stream = paused_plan.map(|plan| {
                let connection = scope.connection.take_if(|_| !is_private);
                Stream::Local(LocalStream { plan, connection })
            });
            append_locks(&mut portal.locks, query, locks.unwrap_or_default());
        } else if let Some(locks) = locks {
            let query = self.create_portal_query(scope, row_count, false);
            append_locks(&mut portal.locks, &query, locks);
        }
        Ok(StartedStatement {
            description: self.describe_result(&columns),
            portal: Ok(portal),
        })
    }

    async fn start_worker_query(
        &self,
        scope: &mut TransactionScope<'_>,
        options: AccessOptions,
        max_size: usize,
        max_row_count: u64,
    ) -> Result<StartedStatement, AttemptFailure> {
        let part_options = PartOptions {
            max_size,
            max_row_count,
            records_reads: options.records_reads,
        };
        let mut read_tables = TableReads::default();
        if options.records_tables {
            let handle = &scope.get_connection().handle;
            (self.plan.list_trees().into_iter().flatten())
                .filter_map(|tree| handle.find_table_of_tree(tree))
                .for_each(|table| read_tables.add_table(table, options.snapshot_lsn));
        }
        let (stream, part) = (start_on_worker(scope, self.plan, self.execution, part_options)
            .await?)
            .ok_or(AttemptFailure::Restart(Restart::Repeat))?;
        let outcome = AccessOutcome {
            reads: part.reads,
            read_tables,
            ..AccessOutcome::default()
        };
        let output = self.accept_outcome(scope, options, part.output, outcome, None)?;
        let mut portal = Portal::with_rows(output.rows, None);
        if !output.is_done {
            let query =
                portal
                    .query
                    .insert(self.create_portal_query(scope, output.row_count, false));
            query.stream = Some(Stream::Worker(stream));
        }
        Ok(StartedStatement {
            description: self.describe_result(&output.columns),
            portal: Ok(portal),
        })
    }

    fn create_portal_query(
        &self,
        scope: &mut TransactionScope<'_>,
        produced_row_count: u64,
        is_private: bool,
    ) -> Box<PortalQuery> {
        let environment = &scope.context.task.environment;
        let mut inputs = environment.inputs.take();
        (inputs.clause_state.iter_mut()).for_each(|it| it.settle_rows());
        Box::new(PortalQuery {
            definition: QueryDefinition {
                execution: self.execution.clone(),
                state: environment.state.get(),
                inputs,
                buffer_length: scope.transaction.buffer.len(),
                page_row_position: scope.transaction.page_rows.get_position(),
                produced_row_count,
                is_from_other_release: false,
                run_time: Default::default(),
                is_private,
                is_declared: false,
            },
            snapshot: scope.get_snapshot(),
            stream: None,
            is_snapshot_fixed: false,
        })
    }

    async fn run_write(
        &self,
        scope: &mut TransactionScope<'_>,
    ) -> Result<StartedStatement, AttemptFailure> {
        let (task, plan) = (&*scope.context.task, self.plan);
        prepare_write(scope).await?;
        let (mut options, max_size) = (
            scope.create_access_options(false),
            scope.get_free_row_size(),
        );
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
        let is_autocommit = scope.transaction.is_autocommit;
        let (context, writes_pages) = (scope.context, options.write_target == WriteTarget::Pages);
        // Only marks can have been logged since the snapshot of a transaction that writes pages.
        let current_lsn = if writes_pages {
            Lsn(u64::MAX)
        } else {
            options.snapshot_lsn
        };
        enable_sequences(task, context.session, current_lsn);
        if let (Some(page_writes), true) = (&mut scope.transaction.page_writes, plan.is_vacuum()) {
            page_writes.changes.has_rewritten_database = true;
            task.progress.is_vacuum.set(true);
            task.context.row_trackers.record_rewrite(None);
        }
        let (permission, mut prerequisite) = (WritePermission::for_plan(scope, plan), None);
        let pending_rows = self.attempts.pending_rows.as_deref();
        let selection = RowSelection::for_plan(scope, (plan, self.execution), pending_rows);
        let mut newest_snapshot = None;
        let (mut conflict_action, mut awaited_lock) = (ConflictAction::Abort, None);
        let page_changes = (scope.transaction.page_writes.as_ref())
            .filter(|_| !plan.is_row_change())
            .map(|it| it.changes.clone());
        let (cursor_tables, mut temp_rows) = (list_cursor_tables(&scope.transaction.portals), None);
        let write = |connection: &mut Connection, checks: &mut DeferredChecks| {
            // SQLite refuses `VACUUM` in a transaction.
            if !(is_autocommit && plan.is_vacuum()) {
                connection.begin_statement()?;
            }
            let start_redefinition = || {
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
            connection.apply_execution_path(&self.execution.settings);
            let schema_version = connection.handle.get_schema_version();
            let temp_tracker = TempWriteTracker::start(&connection.handle, &cursor_tables)?;
            let mut runner = NestedRunner::new(context, connection, permission);
            let mut result = run_write(
                &mut runner,
                task,
                checks,
                (plan, self.execution),
                (selection, max_size),
            );
            if is_autocommit && result.is_ok() && checks.has_trigger_event() {
                result = runner.fire_commit_triggers(checks).and(result);
            }
            result = result.and_then(|it| runner.unfetched_writes.check_empty().map(|()| it));
            temp_rows = Some(temp_tracker.into_log());
            newest_snapshot = runner.take_newest_snapshot();
            prerequisite = runner.prerequisite;
            if prerequisite.is_some() {
                return Err(create_stop_error());
            }
            conflict_action = connection.handle.take_conflict_action();
            match &result {
                Ok(returned) if returned.is_too_large => return Ok(result),
                Ok(_) => {}
                Err(error)
                    if conflict_action == ConflictAction::Fail
                        && !plan.has_nested_statements()
                        && plan.translation.parameter_source != ParameterSource::CopyRows =>
                {
                    task.failure
                        .take_error()
                        .filter(|failure| failure != error)
                        .map_or(Ok(()), Err)?;
                }
                Err(error) => return Err(error.clone()),
            }
            redefinition.map_or(Ok(()), |it| it.finish(&connection.handle))?;
            if let Some(changes) = &page_changes {
                let has_changed_schema = plan.translation.is_definition
                    || connection.handle.get_schema_version() != schema_version;
                awaited_lock =
                    lock_changed_tables(context, &connection.handle, changes, has_changed_schema)?;
                if awaited_lock.is_some() {
                    return Err(create_stop_error());
                }
            }
            if is_autocommit {
                checks.check_all(&*connection.handle)?;
            }
            flush_write(connection, task, options.write_target).map(|()| result)
        };
        let mut result = self.run(scope, options, write).await;
        if newest_snapshot.is_some() {
            scope.transaction.snapshot = newest_snapshot;
        }
        if let (Some(prerequisite), Err(AttemptFailure::Error(_))) = (prerequisite, &result) {
            return Err(
                match end_write(
                    scope,
                    Err::<(), _>(AttemptFailure::Restart(Restart::Repeat)),
                ) {
                    Err(AttemptFailure::Error(error)) => error.into(),
                    _ => Box::pin(prerequisite.into_stop(scope, self.attempts)).await,
                },
            );
        } else if let Some(request) = awaited_lock {
            result = Err(AttemptFailure::Restart(Restart::Wait(request)));
        } else if matches!(&result, Ok(Ok(returned)) if returned.is_too_large) {
            result = Err(create_row_limit_error(
                scope,
                "the size of the rows that the write returns",
            )
            .into());
        } else if conflict_action == ConflictAction::Rollback
            && matches!(result, Err(AttemptFailure::Error(_)))
        {
            scope.forbid_recovery();
        }
        let mut result = end_write(scope, result)?;
        (scope.transaction.page_rows).append(temp_rows.unwrap_or_default());
        if plan.translation.parameter_source == ParameterSource::CopyRows
            && is_last_copy_execution(self.execution)
        {
            (scope.transaction.deferred_checks.copy_parts).truncate_parts(0);
        }
        if let Some(rows) = pending_rows {
            lock_input_reads(scope, self.execution, rows);
        }
        if let Some(rows) = result.as_mut().ok().and_then(|it| it.pending_rows.as_mut()) {
            rows.has_locked_reads = scope.context.has_started_locking();
        }
        let required_count = result.as_ref().map_or(0, |it| it.required_count);
        let unfetched_count =
            required_count.saturating_sub(get_max_row_count(self.execution.row_limit));
        if let (Some(limit), 1..) = (self.execution.row_limit, unfetched_count) {
            (scope.transaction.unfetched_writes).add_cursor(limit.cursor, unfetched_count);
        }
        Ok(StartedStatement {
            description: result
                .as_ref()
                .ok()
                .and_then(|it| self.describe_result(&it.columns)),
            portal: result.map(|mut returned| {
                let mut locks = create_held_locks(scope, returned.locks);
                if let Some(rows) = returned.pending_rows.as_mut().filter(|_| locks.is_some()) {
                    rows.locks = locks.take();
                }
                let change_count = returned
                    .is_row_change
                    .then(|| task.environment.state.get().change_count);
                Portal {
                    has_written_ahead: unfetched_count > 0,
                    settings_checksum: returned.settings_checksum,
                    pending_rows: returned.pending_rows,
                    locks,
                    ..Portal::with_rows(scope.context.reserve_rows(returned.rows), change_count)
                }
            }),
        })
    }
}

async fn prepare_write(scope: &mut TransactionScope<'_>) -> Result<(), SqlError> {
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
fn flush_write(connection: &Connection, task: &Task, target: WriteTarget) -> Result<(), SqlError> {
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
fn end_write<T>(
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

/// Runs the engine's own SQL as a statement of the transaction, with one call of `command` for each attempt.
pub async fn run_command(
    scope: &mut TransactionScope<'_>,
    command: impl Fn(&mut Connection, &mut DeferredChecks) -> Result<(), SqlError>,
) -> Result<(), SqlError> {
    let mut attempts = Attempts::start(scope);
    let mut result = Ok(());
    start_at_head_after_key_reuse(scope);
    while result.is_ok()
        && let Err(stop) = attempt_command(scope, &attempts, &command).await
    {
        result = attempts.handle_attempt_failure(scope, stop).await;
    }
    restore_original_snapshot(scope);
    result
}

async fn attempt_command(
    scope: &mut TransactionScope<'_>,
    attempts: &Attempts,
    command: impl FnOnce(&mut Connection, &mut DeferredChecks) -> Result<(), SqlError>,
) -> Result<(), AttemptFailure> {
    prepare_plan(scope, b"", &[], &Default::default()).await?;
    prepare_write(scope).await?;
    let (task, options) = (&scope.context.task, scope.create_access_options(false));
    let run = |connection: &mut Connection, checks: &mut DeferredChecks| {
        connection.begin_statement()?;
        command(connection, checks)?;
        flush_write(connection, task, options.write_target)
    };
    let (result, mut outcome) = scope.run_with_access(None, options, run).await;
    if let Err(error) = validate_head_attempt(
        scope,
        &outcome,
        result.as_ref().err(),
        attempts.is_constraint_check,
    ) {
        return end_write(scope, Err(error.into()));
    } else if let Some(restart) = outcome.restart.take() {
        return end_write(scope, Err(AttemptFailure::Restart(restart)));
    }
    scope.record_outcome(outcome, &result);
    end_write(scope, result.map_err(AttemptFailure::Error))
}

async fn assign_pragma(
    scope: &mut TransactionScope<'_>,
    assignment: PragmaAssignment,
) -> Result<(), AttemptFailure> {
    // SQLite does not apply some settings while a statement is running.
    finish_private_queries(scope).await?;
    if let PragmaAssignment::DeferForeignKeys(is_deferred) = assignment {
        run_command(scope, |it, checks| {
            checks.set_defers_all(&*it.handle, is_deferred)
        })
        .await?;
    }
    let state = scope.context.task.environment.state.get();
    let pragmas = assignment.apply(state.pragmas, !scope.transaction.is_autocommit)?;
    scope
        .context
        .task
        .environment
        .state
        .set(SessionState { pragmas, ..state });
    Ok(())
}
