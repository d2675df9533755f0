//! Makes a long statement wait in one of its database's [`RunQueues`](tenure_runtime::run_queue::RunQueues).

use std::rc::Rc;
use std::time::Duration;

use tenure_protocol::SqlError;
use tenure_protocol::statement::Execution;
use tenure_runtime::run_queue::RunTicket;

use super::placement::{QueryThread, choose_thread};
use super::preparation::prepare_execution;
use super::scope::TransactionScope;
use crate::connection::Plan;
use crate::task::Task;

/// With a second query, a worker does not idle until the writer's thread has admitted the next one.
const QUERIES_PER_WORKER: usize = 2;

/// Like [`prepare_execution`]. The task then keeps any ticket until it waits, or until [`RunMeasurement::finish`].
pub async fn prepare_in_turn(
    scope: &mut TransactionScope<'_>,
    execution: &Execution,
) -> Result<Rc<Plan>, SqlError> {
    let (task, had_snapshot) = (&scope.context.task, scope.transaction.snapshot.is_some());
    let mut plan = prepare_execution(scope, execution).await?;
    let Some(mut ticket) = join_queue(scope, &plan) else {
        return Ok(plan);
    };
    if !ticket.is_admitted() {
        drop(plan);
        scope.release_connection();
        if !had_snapshot {
            scope.transaction.discard_first_snapshot();
        }
        ticket = Box::pin(task.control.wait(ticket.wait_for_admission())).await?;
        plan = Box::pin(prepare_execution(scope, execution)).await?;
    }
    task.usage.run_ticket.set(Some(ticket));
    Ok(plan)
}

/// Returns `None` if the statement is short, or if its wait would delay other sessions.
fn join_queue(scope: &mut TransactionScope<'_>, plan: &Plan) -> Option<RunTicket> {
    let (context, locks) = (scope.context, scope.context.get_locks());
    let queues = &context.task.context.run_queues;
    let run_time = queues.find_queued_run_time(plan.statement_hash)?;
    let is_restart = context.task.progress.access_count.get() > 0;
    if is_restart
        || locks.is_awaited(context.session)
        || locks.holds_database_lock(context.session, true)
    {
        return None;
    }
    let max_running_count = match (choose_thread(scope, plan), context.shared.config.workers) {
        (QueryThread::Worker, Some(workers)) => QUERIES_PER_WORKER * workers.max_worker_count,
        _ => 1,
    };
    Some(queues.join_queue(run_time, max_running_count))
}

/// Times one attempt of a statement.
pub struct RunMeasurement<'a> {
    task: &'a Task,
    statement_hash: u64,
    initial_work_time: Duration,
}

impl<'a> RunMeasurement<'a> {
    pub fn start(task: &'a Task, plan: &Plan) -> Self {
        Self {
            task,
            statement_hash: plan.statement_hash,
            initial_work_time: task.progress.work_time.get(),
        }
    }

    /// Updates the statement's estimate, and admits the next statement.
    pub fn finish(self, is_complete: bool) {
        let run_time = (self.task.progress.work_time.get()).saturating_sub(self.initial_work_time);
        (self.task.context.run_queues).record_execution(self.statement_hash, run_time, is_complete);
        self.task.usage.run_ticket.take();
    }
}
