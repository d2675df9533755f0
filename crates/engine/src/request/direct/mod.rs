//! The *direct path*: runs the plain statements of a writer with a backlog on executors.
//!
//! A request passes the stages of the ordinary path, without a future or a connection of its own:
//!
//! 1. `selection` accepts it, guesses its snapshot, and chooses its executor.
//! 2. The executor runs its statement, and records a trace of the reads, locks and writes.
//! 3. `job` waits for that result. `statement` then starts the request, admits the statement and replays the trace.
//! 4. `job` commits the autocommit writes through the commit queue.
//!
//! So a request has no state on the writer's thread while it is on an executor, and the replay finds its memory in
//! the processor's cache. Only one that needs ids is started and admitted first.
//!
//! The outcome is that of a statement that was preempted just after it chose its snapshot. If it would have to wait,
//! restart or fail, it is undone, and the host starts it on the ordinary path. `shadow` checks the executors in tests.

mod job;
mod outcomes;
mod selection;
mod shadow;
mod statement;

use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tenure_pages::{SharedPages, Snapshot};
use tenure_protocol::SessionId;
use tenure_protocol::statement::{PragmaSet, Request, Step};
use tenure_runtime::clock::get_unix_time_us;
use tenure_runtime::locality::prefetch_value;

use self::job::{JobBuilder, Turn};
use self::outcomes::RequestOutcomes;
use self::selection::Selector;
use crate::RequestHost;
use crate::connection::Connection;
use crate::state::DatabaseState;

/// The requests whose misses in the processor's cache overlap.
const PREFETCHED_REQUEST_COUNT: usize = 16;
/// Without other work for the executors, fewer autocommit queries do not pay for the hop.
const MIN_QUERY_COUNT: usize = 64;

/// Statements that run on executors. Dropping it abandons their requests, whose sessions must then be closed.
pub struct DirectBatch(LocalBoxFuture<'static, ()>);

impl Future for DirectBatch {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        self.0.poll_unpin(context)
    }
}

impl DirectBatch {
    /// Takes all of `requests` or none. Returns `None` if it has left nothing to wait for.
    pub(crate) fn try_start<H: RequestHost + 'static>(
        shared: &Rc<DatabaseState>,
        requests: &mut Vec<(SessionId, Request)>,
        create_host: impl FnOnce() -> H,
    ) -> Option<Self> {
        let migrations = &shared.pool.get_migration_state().pending_definitions;
        if !shared.executors.is_active() && requests.len() < MIN_QUERY_COUNT
            || !migrations.borrow().is_empty()
        {
            return None;
        }
        let pages = shared.store.share_pages()?;
        let connection = shared.take_idle_connection(PragmaSet::default())?;
        let (shared, requests) = (shared.clone(), std::mem::take(requests));
        let mut future =
            run_batch(shared, pages, connection, requests, create_host()).boxed_local();
        // From here on, the sessions can be interrupted.
        let poll = future.poll_unpin(&mut Context::from_waker(Waker::noop()));
        poll.is_pending().then_some(Self(future))
    }
}

async fn run_batch(
    shared: Rc<DatabaseState>,
    pages: SharedPages,
    connection: Box<Connection>,
    requests: Vec<(SessionId, Request)>,
    host: impl RequestHost,
) {
    let turn = Turn {
        shared: &shared,
        // `now()` must precede the snapshot.
        time_us: get_unix_time_us(),
        head: Snapshot::open_at_head(&shared.store),
        pages,
        interrupts: shared.executors.open_interrupt_log(),
    };
    let (mut jobs, mut sent_jobs) = (Vec::new(), FuturesUnordered::new());
    let mut outcomes = RequestOutcomes::default();
    let mut builders = Vec::from_iter((0..shared.executors.count_executors()).map(JobBuilder::new));
    let (mut selector, mut requests) = (Selector::new(&turn, connection), requests.into_iter());
    while requests.len() > 0 {
        let count = requests.len().min(PREFETCHED_REQUEST_COUNT);
        prefetch_requests(&shared, &requests.as_slice()[..count]);
        for (session, request) in requests.by_ref().take(count) {
            let Some(selection) = selector.select_request(session, &request) else {
                outcomes.return_request(session, request);
                continue;
            };
            let builder = &mut builders[selection.executor_index];
            builder.add_request(&turn, (session, request), selection, &mut outcomes);
            if builder.is_full() {
                sent_jobs.extend(
                    builder
                        .finish_job(&turn, &mut jobs)
                        .map(|it| it.finish(&host)),
                );
            }
        }
    }
    selector.finish();
    for mut builder in builders {
        sent_jobs.extend(
            builder
                .finish_job(&turn, &mut jobs)
                .map(|it| it.finish(&host)),
        );
    }
    drop(requests);
    (shared.executors).send_jobs(&shared.config, &shared.task_context, jobs);
    outcomes.report_to(&host);
    while sent_jobs.next().await.is_some() {}
}

/// Another thread has decoded the requests, and their transactions have waited while hundreds of others ran.
fn prefetch_requests(shared: &DatabaseState, requests: &[(SessionId, Request)]) {
    for (_, request) in requests {
        request.steps.iter().take(2).for_each(prefetch_value);
    }
    shared.prefetch_transactions(
        requests
            .iter()
            .map(|(session, request)| (*session, request)),
    );
    for (_, request) in requests {
        if let Some(Step::Execute(execution)) = request.steps.last() {
            prefetch_value(&*execution.sql);
            prefetch_value(&*execution.parameter_types);
        }
    }
}
