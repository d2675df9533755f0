//! Migrates what earlier releases stored, in short transactions between the clients' requests.
//!
//! A step starts only while no transaction is open, and any request or freeze first rolls it back. So no client waits
//! for its lock or conflicts with its commit.

use std::cell::RefCell;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use tenure_protocol::statement::{Execution, Output, Request, Step};
use tenure_protocol::{ClusterVersion, Lsn, Revision, SessionId, SqlError};
use tenure_sql::MIGRATION_STATEMENT;
use tenure_sql::schema::Migration;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::connection::MigrationStep;
use crate::request::execute_request;
use crate::session::SessionSlot;
use crate::shared::Shared;
use crate::{Database, OutputSink};

/// No gateway has this incarnation.
const MIGRATION_SESSION: SessionId = SessionId {
    gateway: Revision(0),
    sequence: u64::MAX,
};
/// Until this version, the cluster can return to the last release with its data unchanged.
const MIGRATION_VERSION: ClusterVersion = ClusterVersion(5);
const MIN_ROW_COUNT: usize = 32;
const MAX_ROW_COUNT: usize = 2048;
/// The row count halves after a longer or a preempted step, and doubles after any other.
const TARGET_STEP_TIME: Duration = Duration::from_millis(10);
/// The delay after a step is this multiple of its duration.
const DELAY_FACTOR: u32 = 3;
/// The delay doubles between these bounds while no step commits.
const MIN_DELAY: Duration = Duration::from_millis(5);
const MAX_DELAY: Duration = Duration::from_secs(1);

/// A migration returns no rows.
struct DiscardingSink;

impl OutputSink for DiscardingSink {
    async fn send_partial(&mut self, _: Vec<Output>, _: Lsn) {}
}

struct RunningStep {
    request: LocalBoxFuture<'static, Result<(), SqlError>>,
    waker: Waker,
}

#[derive(Default)]
pub(crate) struct Migrator {
    running_step: RefCell<Option<RunningStep>>,
    /// Held for a whole migration, since the end of one restarts any other.
    lock: Mutex<()>,
}

/// Ends the running step when it is dropped.
struct StepGuard<'a>(&'a Database);

impl Drop for StepGuard<'_> {
    fn drop(&mut self) {
        self.0.preempt_migration();
    }
}

impl Database {
    /// Runs what [`Storage::request_migration`](crate::Storage::request_migration) has requested, until it is complete or
    /// the database is closed. It commits only while `may_commit` returns true. An error undoes only the current step.
    pub async fn migrate(
        &self,
        migration: Migration,
        may_commit: impl Fn() -> bool,
    ) -> Result<(), SqlError> {
        let _guard = self.migrator.lock.lock().await;
        let mut step = MigrationStep {
            migration,
            cursor: None,
            row_count: MIN_ROW_COUNT,
        };
        let mut delay = Duration::ZERO;
        while !self.shared.is_closed.get() {
            let started_at = Instant::now();
            let result = self.try_migration_step(&step, &may_commit).await;
            let duration = started_at.elapsed();
            let (row_count, backoff) = match result {
                Some(Ok(())) => {
                    let Some(cursor) = self.shared.pool.get_migration_state().next_cursor.take()
                    else {
                        break;
                    };
                    step.cursor = Some(*cursor);
                    let is_short = duration < TARGET_STEP_TIME;
                    (
                        if is_short {
                            step.row_count * 2
                        } else {
                            step.row_count / 2
                        },
                        MIN_DELAY,
                    )
                }
                Some(Err(error)) => return Err(error),
                None => (step.row_count / 2, delay * 2),
            };
            step.row_count = row_count.clamp(MIN_ROW_COUNT, MAX_ROW_COUNT);
            delay = backoff
                .max(duration * DELAY_FACTOR)
                .clamp(MIN_DELAY, MAX_DELAY);
            sleep(delay).await;
        }
        Ok(())
    }

    /// Returns `None` if the step could not start, or was preempted.
    async fn try_migration_step(
        &self,
        step: &MigrationStep,
        may_commit: impl Fn() -> bool,
    ) -> Option<Result<(), SqlError>> {
        let can_run = || may_commit() && self.is_idle_for_migration();
        can_run().then_some(())?;
        self.shared
            .pool
            .get_migration_state()
            .step
            .replace(Some(Box::new(step.clone())));
        self.migrator.running_step.replace(Some(RunningStep {
            request: Box::pin(execute_migration_statement(self.shared.clone())),
            waker: Waker::noop().clone(),
        }));
        let _guard = StepGuard(self);
        poll_fn(|context| {
            let Some(mut step) = self.migrator.running_step.take() else {
                return Poll::Ready(None);
            };
            step.waker.clone_from(context.waker());
            let poll = match can_run() {
                true => step.request.as_mut().poll(context).map(Some),
                false => Poll::Ready(None),
            };
            self.migrator.running_step.replace(Some(step));
            poll
        })
        .await
    }

    /// A temp trigger fails once another session has changed the definition of a table that it uses.
    fn is_idle_for_migration(&self) -> bool {
        let shared = &self.shared;
        let is_idle = |(id, slot): (&SessionId, &SessionSlot)| {
            *id == MIGRATION_SESSION
                || matches!(slot, SessionSlot::Idle(it) if it.transaction.is_none() && it.temp_objects.is_none())
        };
        !shared.is_frozen.get()
            && !shared.is_closed.get()
            && shared.store.storage.get_cluster_version() >= MIGRATION_VERSION
            && shared.transit_snapshots.borrow().is_empty()
            && shared.sessions.borrow().iter().all(is_idle)
    }

    /// Rolls back the running step, if any, and releases its locks.
    pub(crate) fn preempt_migration(&self) {
        if let Some(RunningStep { request, waker }) = self.migrator.running_step.take() {
            drop(request);
            self.shared.pool.get_migration_state().step.take();
            self.close_session(MIGRATION_SESSION);
            waker.wake();
        }
    }
}

async fn execute_migration_statement(shared: Rc<Shared>) -> Result<(), SqlError> {
    let request = Request {
        state: Default::default(),
        timeouts: Default::default(),
        steps: vec![Step::Execute(Execution::new(Bytes::from_static(
            MIGRATION_STATEMENT.as_bytes(),
        )))],
    };
    let completion =
        execute_request(&shared, MIGRATION_SESSION, request, &mut DiscardingSink).await;
    completion.reply.error.map_or(Ok(()), Err)
}
