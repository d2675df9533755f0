//! Decides whether a query runs on the writer's thread or on a worker.
//!
//! A query starts on the writer's thread, where a short one costs least. One that exceeds
//! [`WorkerConfig::min_query_time`](crate::WorkerConfig::min_query_time) or fills a partial result starts again on a
//! worker. Its plan remembers that, until a run on a worker is short.

use std::time::Duration;

use tenure_protocol::SqlError;
use tenure_protocol::statement::Execution;

use super::scope::TransactionScope;
use crate::connection::Plan;
use crate::task::Placement;
use crate::workers::{Part, PartOptions, WorkerQuery};

/// A query that pauses after this many bytes of rows probably has many more.
const MIN_STREAMED_SIZE: usize = 128 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum QueryThread {
    /// With the CPU time after which the query moves to a worker, if it can.
    Writer(Option<Duration>),
    Worker,
}

pub fn choose_thread(scope: &mut TransactionScope<'_>, plan: &Plan) -> QueryThread {
    let (context, transaction) = (scope.context, &*scope.transaction);
    let placement = match context.task.placement.decision.get() {
        Placement::Undecided => plan.placement.get(),
        decision => decision,
    };
    let Some(config) = context.shared.config.workers else {
        return QueryThread::Writer(None);
    };
    // A transaction for whose locks others may wait keeps the writer's priority.
    if placement == Placement::Writer
        || !transaction.buffer.is_empty()
        || transaction.page_writes.is_some()
        || !plan.can_run_on_worker()
        || !transaction.is_autocommit && context.has_started_locking()
        || scope.get_connection().has_private_state()
    {
        QueryThread::Writer(None)
    } else if placement == Placement::Worker || config.min_query_time.is_zero() {
        QueryThread::Worker
    } else {
        QueryThread::Writer(Some(config.min_query_time))
    }
}

/// Returns whether a first part of `size` bytes shows that its query is long.
pub fn is_streamed(is_done: bool, size: usize) -> bool {
    !is_done && size >= MIN_STREAMED_SIZE
}

/// Gives up the session's connection, and produces the first part of the query on a worker. Returns `None` if
/// the next attempt must run on the writer's thread.
pub async fn start_on_worker(
    scope: &mut TransactionScope<'_>,
    plan: &Plan,
    execution: &Execution,
    options: PartOptions,
) -> Result<Option<(WorkerQuery, Part)>, SqlError> {
    let (shared, task) = (scope.context.shared, &scope.context.task);
    let (config, snapshot) = (&shared.config, scope.get_snapshot());
    scope.release_connection();
    task.progress.count_access();
    let query = (shared.workers).start_query(config, task, plan, execution, snapshot);
    let Some(part) = shared.workers.produce_part(task, &query, options).await? else {
        task.placement.decision.set(Placement::Writer);
        plan.placement.set(Placement::Writer);
        return Ok(None);
    };
    let is_long = config
        .workers
        .is_some_and(|it| part.run_time >= it.min_query_time / 2)
        || (part.output.as_ref()).is_ok_and(|it| is_streamed(it.is_done, it.rows.len()));
    plan.placement.set(match is_long {
        true => Placement::Worker,
        false => Placement::Undecided,
    });
    Ok(Some((query, part)))
}
