//! The *direct path*: runs the plain statements of a writer with a backlog on executors.
//!
//! A request passes the stages of the ordinary path, without a future or a connection of its own:
//!
//! 1. `selection` accepts it, and chooses its executor.
//! 2. `statement` chooses its snapshot, admits it, and builds its input.
//! 3. The executor runs it, and records a trace of its reads, locks and writes.
//! 4. `job` waits for those results, and `statement` replays each trace on the transaction.
//! 5. `job` commits the autocommit writes through the commit queue.
//!
//! The outcome is that of a statement that was preempted just after its admission. If it would have to wait, restart or
//! fail, it is undone, and the host starts it again on the ordinary path. `shadow` checks the executors in tests.

mod job;
mod selection;
mod shadow;
mod statement;

use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tenure_pages::SharedPages;
use tenure_protocol::SessionId;
use tenure_protocol::statement::Request;

use self::job::{JobBuilder, RequestOutcomes};
use self::selection::{SelectedRequest, select_requests};
use crate::RequestHost;
use crate::state::DatabaseState;

/// Statements that run on executors. Dropping it aborts their transactions.
pub struct DirectBatch(LocalBoxFuture<'static, ()>);

impl Future for DirectBatch {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        self.0.poll_unpin(context)
    }
}

impl DirectBatch {
    /// Returns `None` if it has left nothing to wait for.
    pub(crate) fn try_start<H: RequestHost + 'static>(
        shared: &Rc<DatabaseState>,
        requests: &mut Vec<(SessionId, Request)>,
        create_host: impl FnOnce() -> H,
    ) -> Option<Self> {
        if !shared.executors.is_active() {
            return None;
        }
        let pages = shared.store.share_pages()?;
        let selected = Some(select_requests(shared, requests)).filter(|it| !it.is_empty())?;
        let mut future = run_batch(shared.clone(), pages, selected, create_host()).boxed_local();
        // From here on, the sessions can be interrupted.
        let poll = future.poll_unpin(&mut Context::from_waker(Waker::noop()));
        poll.is_pending().then_some(Self(future))
    }
}

async fn run_batch(
    shared: Rc<DatabaseState>,
    pages: SharedPages,
    requests: Vec<SelectedRequest>,
    host: impl RequestHost,
) {
    let (mut jobs, mut outcomes) = (FuturesUnordered::new(), RequestOutcomes::default());
    let mut builders = Vec::from_iter((0..shared.executors.count_executors()).map(JobBuilder::new));
    for request in requests {
        let builder = &mut builders[request.executor_index];
        builder.add_request(&shared, request, &mut outcomes);
        if builder.is_full() {
            jobs.extend(builder.send_job(&shared, &pages).map(|it| it.finish(&host)));
        }
    }
    for mut builder in builders {
        jobs.extend(builder.send_job(&shared, &pages).map(|it| it.finish(&host)));
    }
    outcomes.report_to(&host);
    while jobs.next().await.is_some() {}
}
