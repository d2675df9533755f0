//! Puts the lone `COMMIT`s and the short autocommit writes of many sessions into the commit queue at once.
//!
//! They need no future of their own. The caller starts the other requests that arrived with them, which then run
//! while an executor applies these. A request that the queue refuses has had no effect, and takes the ordinary path.

use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, ready};
use tenure_pages::Snapshot;
use tenure_protocol::SessionId;
use tenure_protocol::statement::Request;
use tenure_runtime::locality::prefetch_value;
use tenure_transaction::ReadSet;
use tokio::time::timeout;

use super::batch::{
    BatchedStatement, ExecutedWrites, MAX_WRITES_PER_COMMIT, execute_locked_writes,
    find_batchable_plan, find_execution,
};
use super::commit_batch::{find_transaction, is_commit};
use super::running::RunningRequest;
use crate::Completion;
use crate::commit::{
    is_backlog, is_queue_busy, is_queue_open, queue_transaction, restore_reads, wait_for_commits,
};
use crate::connection::{Connection, Plan};
use crate::state::{CommitState, DatabaseState, QueuedCommit};

/// Bounds how long a cancel or a timeout of one request goes unnoticed.
const QUEUE_TIMEOUT: Duration = Duration::from_millis(50);

/// The outcome of a [`QueuedBatch`].
#[derive(Default)]
pub struct BatchOutcome {
    pub completions: Vec<(SessionId, Completion)>,
    /// The caller must start these before it yields, or they could miss an interrupt.
    pub other_requests: Vec<(SessionId, Request)>,
}

/// Requests whose commits are in the queue. Dropping it aborts their transactions.
pub struct QueuedBatch(LocalBoxFuture<'static, BatchOutcome>);

/// Autocommit statements that share a buffer, and the locks of the first.
struct WriteGroup<'a> {
    requests: Vec<RunningRequest<'a>>,
    /// Absent if a statement has failed, or would have waited.
    execution: Option<(ExecutedWrites, Rc<QueuedCommit>)>,
}

impl Future for QueuedBatch {
    type Output = BatchOutcome;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<BatchOutcome> {
        self.0.poll_unpin(context)
    }
}

impl QueuedBatch {
    pub(crate) fn try_start(
        shared: &Rc<DatabaseState>,
        requests: &mut Vec<(SessionId, Request)>,
    ) -> Option<Self> {
        let is_worthwhile = match shared.get_locks().write_lock.get_holder() {
            Some(_) => is_queue_busy(shared),
            None => {
                (shared.executors.is_active()
                    || (shared.config.executors)
                        .is_some_and(|it| requests.len() >= it.min_request_count))
                    && is_backlog(
                        shared,
                        requests.iter().filter(|it| is_commit(&it.1)).count(),
                    )
                    && shared.executors.accepts_batches()
            }
        };
        if !is_worthwhile || !is_queue_open(shared) {
            return None;
        }
        let mut connection = shared.take_idle_connection(Default::default())?;
        connection.view.open_snapshot();
        let is_batchable = |request: &mut (SessionId, Request)| {
            is_commit(&request.1)
                && find_transaction(shared, shared.sessions.borrow().get(&request.0), request)
                    .inspect(|it| prefetch_value(it.buffer.get_writes()))
                    .is_some()
        };
        let commits = Vec::from_iter(requests.extract_if(.., is_batchable));
        let mut plans = Vec::new();
        let is_write = |(session, request): &mut (SessionId, Request)| {
            let plan = find_execution(shared, *session, request)
                .and_then(|it| find_batchable_plan(&mut connection, &request.state, it))
                .filter(|plan| !plan.is_read_only);
            plan.map(|plan| plans.push(plan)).is_some()
        };
        let writes = Vec::from_iter(requests.extract_if(.., is_write));
        if commits.is_empty() && writes.is_empty() {
            shared.return_connection(connection);
            return None;
        }
        (commits.iter().chain(&writes)).for_each(|(session, _)| shared.end_transit(*session));
        let mut future =
            run_batch(shared.clone(), connection, commits, writes, plans).boxed_local();
        // From here on, the sessions can be interrupted.
        if let Poll::Ready(outcome) = future.poll_unpin(&mut Context::from_waker(Waker::noop())) {
            future = ready(outcome).boxed_local();
        }
        Some(Self(future))
    }
}

/// `plans` has one for each of `writes`.
async fn run_batch(
    shared: Rc<DatabaseState>,
    mut connection: Box<Connection>,
    commits: Vec<(SessionId, Request)>,
    writes: Vec<(SessionId, Request)>,
    plans: Vec<Rc<Plan>>,
) -> BatchOutcome {
    let (mut committers, mut queued_commits) = (Vec::with_capacity(commits.len()), Vec::new());
    for (session, request) in &commits {
        let mut request = RunningRequest::start_batched(&shared, *session, request);
        let task = request.get_task().clone();
        let transaction = request.get_transaction();
        let changes = Arc::new(Vec::from_iter(transaction.buffer.iter_changes()));
        queued_commits.push(queue_transaction(
            &shared,
            &task,
            *session,
            transaction,
            changes,
        ));
        committers.push(request);
    }
    // It keeps the commits that the groups are validated against.
    let _snapshot = (!writes.is_empty()).then(|| Snapshot::open_at_head(&shared.store));
    let groups = (writes
        .chunks(MAX_WRITES_PER_COMMIT)
        .zip(plans.chunks(MAX_WRITES_PER_COMMIT)))
    .map(|(writes, plans)| WriteGroup::start(&shared, &mut connection, writes, plans));
    let groups = Vec::from_iter(groups);
    drop(plans);
    shared.return_connection(connection);
    queued_commits.extend(
        groups
            .iter()
            .filter_map(|it| Some(it.execution.as_ref()?.1.clone())),
    );

    let _ = timeout(QUEUE_TIMEOUT, wait_for_commits(&shared, &queued_commits)).await;

    let mut completions = Vec::with_capacity(commits.len() + writes.len());
    for (mut request, commit) in committers.into_iter().zip(&queued_commits) {
        restore_reads(request.get_transaction(), commit);
        completions.push(match commit.get_state() {
            CommitState::Committed => Some(request.finish_commit()),
            _ => request.finish_without_effect(),
        });
    }
    groups
        .into_iter()
        .for_each(|it| it.finish(&shared, &mut completions));
    let mut outcome = BatchOutcome::default();
    for (request, completion) in commits.into_iter().chain(writes).zip(completions) {
        match completion {
            Some(completion) => outcome.completions.push((request.0, completion)),
            None => outcome.other_requests.push(request),
        }
    }
    outcome
}

impl<'a> WriteGroup<'a> {
    fn start(
        shared: &'a DatabaseState,
        connection: &mut Connection,
        writes: &[(SessionId, Request)],
        plans: &[Rc<Plan>],
    ) -> Self {
        let mut requests = Vec::from_iter(
            (writes.iter())
                .map(|(id, request)| RunningRequest::start_batched(shared, *id, request)),
        );
        let statements = (writes.iter().zip(plans).enumerate())
            .map(|(index, (request, plan))| BatchedStatement::new(index, request, plan.clone()));
        let execution = execute_locked_writes(shared, connection, &Vec::from_iter(statements));
        if execution.is_none() {
            requests[0].end_transaction();
        }
        let queue_commit = |(writes, commit, reads): (_, _, ReadSet)| {
            let tasks = requests.iter().map(|it| it.get_task().clone()).collect();
            (
                writes,
                QueuedCommit::new(commit, reads, shared.store.get_head().lsn, tasks),
            )
        };
        let execution = execution.map(queue_commit);
        Self {
            requests,
            execution,
        }
    }

    /// Adds an element to `completions` for each request.
    fn finish(self, shared: &DatabaseState, completions: &mut Vec<Option<Completion>>) {
        let mut requests = self.requests;
        match self.execution {
            Some((writes, commit)) if commit.get_state() == CommitState::Committed => {
                return completions.extend(writes.into_completions(shared).map(Some));
            }
            Some((writes, _)) => writes.roll_back(shared),
            None => {}
        }
        requests[0].end_transaction();
        completions.extend(
            requests
                .into_iter()
                .map(RunningRequest::finish_without_effect),
        );
    }
}
