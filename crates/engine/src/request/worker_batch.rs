//! Gives a large batch of short autocommit reads to an idle worker.
//!
//! Requests queue in such numbers only while the writer's thread is saturated. Like any batch, this one is
//! speculative: a read to which the worker does not reply in time is left to the writer's thread.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tenure_pages::{PageProvider, Snapshot};
use tenure_protocol::SessionId;
use tenure_protocol::statement::{Reply, Request};
use tokio::sync::oneshot;

use super::batch::{execute_plan, find_execution};
use crate::Completion;
use crate::connection::{Connection, Plan};
use crate::state::DatabaseState;
use crate::task::Task;
use crate::workers::{BatchJob, BatchedReads, InterruptLog, Job, receive_reply};

const MAX_PLAN_COUNT: usize = 16;
/// Also bounds how long a freeze or a cancel waits for the batch.
const REPLY_TIMEOUT: Duration = Duration::from_millis(3);
/// After a batch that the worker did not finish, the next ones stay on the writer's thread for this long.
const BACKOFF_TIME: Duration = Duration::from_millis(20);

/// Short reads that are running on a worker thread.
pub struct WorkerBatch {
    shared: Rc<DatabaseState>,
    snapshot: Rc<Snapshot>,
    provider: PageProvider,
    reads: Arc<BatchedReads>,
    replies: oneshot::Receiver<Vec<Reply>>,
    interrupts: Rc<InterruptLog>,
}

/// Returns the distinct plans, and the index of each request's among them.
fn find_plans(
    connection: &mut Connection,
    requests: &[(SessionId, Request)],
    shared: &DatabaseState,
) -> Option<(Vec<Rc<Plan>>, Vec<usize>)> {
    let (mut plans, mut indexes) = (Vec::new(), Vec::new());
    for (session, request) in requests {
        let execution = find_execution(shared, *session, request)?;
        let plan = connection.find_execution_plan(&request.state, execution)?;
        let index = (plans.iter().position(|it| Rc::ptr_eq(it, &plan))).unwrap_or(plans.len());
        if index == MAX_PLAN_COUNT
            || !plan.can_run_on_worker()
            || plan.batch_exclusion_count.get() > 0
            || plan.check_execution(execution).is_err()
        {
            return None;
        } else if index == plans.len() {
            plans.push(plan);
        }
        indexes.push(index);
    }
    Some((plans, indexes))
}

impl WorkerBatch {
    pub(crate) fn try_start(
        shared: &Rc<DatabaseState>,
        requests: &mut Vec<(SessionId, Request)>,
    ) -> Option<Self> {
        if requests.len() < shared.config.workers?.min_batch_length
            || shared.config.executors.is_some()
            || requests.iter().any(|it| it.1.state.transaction.is_some())
            || shared.get_locks().read_recorder.is_recording()
        {
            return None;
        }
        let worker_index = shared.workers.find_batch_worker()?;
        let mut connection = shared.take_idle_connection(requests[0].1.state.pragmas)?;
        connection.view.open_snapshot();
        let plans = find_plans(&mut connection, requests, shared);
        let translations = plans.map(|(plans, indexes)| {
            (
                plans.iter().map(|it| it.share_translation()).collect(),
                indexes,
            )
        });
        shared.return_connection(connection);
        let (translations, translation_indexes) = translations?;
        (requests.iter()).for_each(|(session, _)| shared.end_transit(*session));
        let reads = Arc::new(BatchedReads {
            requests: std::mem::take(requests),
            translations,
            translation_indexes,
            execute_plan,
        });
        let snapshot = Snapshot::open_at_head(&shared.store);
        let ((provider, pages), (sender, replies)) =
            (snapshot.open_remote_pages(), oneshot::channel());
        let job = BatchJob {
            reads: reads.clone(),
            database_name: shared.task_context.database_name.borrow().clone(),
            version: snapshot.get_version(),
            pages,
            replies: sender,
            load: shared.workers.add_load(worker_index),
        };
        (shared.workers).send_job(
            &shared.config,
            &shared.task_context,
            worker_index,
            Job::Batch(job.into()),
        );
        Some(Self {
            shared: shared.clone(),
            snapshot,
            provider,
            reads,
            replies,
            interrupts: shared.workers.open_interrupt_log(),
        })
    }

    /// Returns the completions, and the requests without one. The caller must start those before it yields, or they
    /// could miss an interrupt.
    pub async fn wait_for_completions(
        mut self,
    ) -> (Vec<(SessionId, Completion)>, Vec<(SessionId, Request)>) {
        let (context, provider) = (&self.shared.task_context, &mut self.provider);
        let replies = receive_reply(context, provider, &mut self.replies, REPLY_TIMEOUT).await;
        let mut replies = replies.unwrap_or_default().into_iter();
        if replies.len() < self.reads.requests.len() {
            self.shared.workers.suspend_batches(BACKOFF_TIME);
        }
        let (mut completions, mut other_requests) = (Vec::with_capacity(replies.len()), Vec::new());
        for (session, request) in &self.reads.requests {
            let Some(reply) = replies
                .next()
                .or_else(|| self.report_interrupt(*session, request))
            else {
                other_requests.push((*session, request.clone()));
                continue;
            };
            let completion = Completion {
                reply,
                gate_lsn: Some(self.snapshot.get_version().lsn),
                snapshot: None,
                resume_step: None,
            };
            completions.push((*session, completion));
        }
        (completions, other_requests)
    }

    fn report_interrupt(&self, session: SessionId, request: &Request) -> Option<Reply> {
        let interrupt = self.interrupts.find_interrupt(session)?;
        let task = Task::new(self.shared.task_context.clone(), request.state);
        task.control.interrupt(interrupt);
        Some(Reply {
            outputs: Vec::new(),
            error: task.check_interrupt().err(),
            state: request.state,
        })
    }
}
