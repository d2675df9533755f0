//! Runs a query until its first rows can be sent, on this thread or on a worker.

use tenure_protocol::ConcurrencyControl;

use super::Attempt;
use crate::connection::{Connection, INITIAL_ROWS_CAPACITY, Progress, RunningPlan};
use crate::cursor::portal::{create_row_limit_error, get_max_row_count, must_lock_all_rows};
use crate::cursor::row_locks::{append_locks, write_locked_rows};
use crate::statement::attempts::AttemptFailure;
use crate::statement::nested::serve_query_calls;
use crate::statement::outcome::AttemptOutcome;
use crate::statement::output::StartedStatement;
use crate::statement::placement::{QueryThread, choose_thread, is_streamed, start_on_worker};
use crate::statement::read_locks::{can_lock_reads, read_ahead};
use crate::statement::scope::TransactionScope;
use crate::task::Placement;
use crate::transaction::{
    AccessOptions, AccessOutcome, CursorState, LocalStream, Portal, PortalQuery, QueryDefinition,
    Restart, Stream, TableReads, WriteTarget, extend_row_checksum,
};
use crate::workers::PartOptions;

impl Attempt<'_> {
    pub(super) async fn start_query(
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
            let mut query = self.create_portal_query(scope, row_count, &portal.rows, is_private);
            query.stream = paused_plan.map(|plan| {
                let connection = scope.connection.take_if(|_| !is_private);
                Stream::Local(LocalStream { plan, connection })
            });
            append_locks(&mut portal.locks, &query, locks.unwrap_or_default());
            portal.state = CursorState::Streaming(query);
        } else if let Some(locks) = locks {
            let query = self.create_portal_query(scope, row_count, &portal.rows, false);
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
        let access = AccessOutcome {
            reads: part.reads,
            read_tables,
            ..AccessOutcome::default()
        };
        let outcome = AttemptOutcome {
            result: part.output,
            options,
            access,
            miss: None,
        };
        let output = self.apply_outcome(scope, outcome)?;
        let mut portal = Portal::with_rows(output.rows, None);
        if !output.is_done {
            let mut query = self.create_portal_query(scope, output.row_count, &portal.rows, false);
            query.stream = Some(Stream::Worker(stream));
            portal.state = CursorState::Streaming(query);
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
        produced_rows: &[u8],
        is_private: bool,
    ) -> Box<PortalQuery> {
        let environment = &scope.context.task.environment;
        let mut inputs = environment.inputs.take();
        (inputs.clause_state.iter_mut()).for_each(|it| it.settle_rows());
        if let Some(estimates) = self.plan.get_estimates() {
            inputs.estimates.query = Some(estimates.clone());
        }
        let definition = QueryDefinition {
            execution: self.execution.clone(),
            state: environment.state.get(),
            inputs,
            buffer_length: scope.transaction.buffer.len(),
            page_row_position: scope.transaction.page_rows.get_position(),
            produced_row_count,
            row_checksum: Some(extend_row_checksum(0, produced_rows)),
            run_time: Default::default(),
            is_private,
            is_declared: false,
        };
        PortalQuery::new(definition, scope.get_snapshot())
    }
}
