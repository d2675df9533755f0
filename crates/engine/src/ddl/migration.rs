//! Migrates what earlier releases stored, in short transactions between the clients' requests.
//!
//! A step starts only while no transaction is open, and any request or freeze first rolls it back. So no client waits
//! for its lock or conflicts with its commit. One that changes only a definition also runs before a client's statement,
//! if no other session is active, since that statement may need it.

use std::cell::RefCell;
use std::future::poll_fn;
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use tenure_protocol::statement::{Execution, Output, Request, Step, Timeouts};
use tenure_protocol::{Lsn, Revision, SessionId, SqlError, SqlState};
use tenure_sql::is_transient;
use tenure_sql::schema::Migration;
use tokio::sync::Mutex;
use tokio::time::{Instant, interval, sleep};

use crate::connection::MigrationStep;
use crate::request::execute_request;
use crate::state::{DatabaseState, SessionSlot};
use crate::{Database, OutputSink};

/// No gateway has this incarnation.
pub const MIGRATION_SESSION: SessionId = SessionId {
    gateway: Revision(0),
    sequence: u64::MAX,
};
/// A client that arrives while a statement runs a migration may take a lock first.
const LOCK_TIMEOUT_MS: u32 = 100;
const MIN_ROW_COUNT: usize = 32;
const MAX_ROW_COUNT: usize = 2048;
/// The row count halves after a longer or a preempted step, and doubles after any other.
const TARGET_STEP_TIME: Duration = Duration::from_millis(10);
/// The delay after a step is this multiple of its duration.
const DELAY_FACTOR: u32 = 3;
/// The delay doubles between these bounds while no step commits.
const MIN_DELAY: Duration = Duration::from_millis(5);
const MAX_DELAY: Duration = Duration::from_secs(1);

/// A build notices a handoff within this time.
const CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// The delay doubles with each. The next activation of the database starts again.
const MAX_BUILD_RETRIES: u32 = 5;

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
    /// Runs what [`Storage::request_migration`](tenure_pages::Storage::request_migration) has requested, until it is complete or
    /// the database is closed. It commits only while `may_commit` returns true. An error undoes only the current step.
    pub async fn migrate(
        &self,
        migration: Migration,
        may_commit: impl Fn() -> bool,
    ) -> Result<(), SqlError> {
        while !has_version_for(&self.shared, &migration) && !self.shared.is_closed.get() {
            sleep(MAX_DELAY).await;
        }
        let _guard = self.migrator.lock.lock().await;
        if matches!(migration, Migration::InvertedIndex(_)) {
            return self.build_index(&migration, may_commit).await;
        }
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

    /// Runs beside the clients' transactions, like `CREATE INDEX CONCURRENTLY`. A handoff or a stop abandons it.
    async fn build_index(
        &self,
        migration: &Migration,
        may_commit: impl Fn() -> bool,
    ) -> Result<(), SqlError> {
        let can_run =
            || may_commit() && !self.shared.is_frozen.get() && !self.shared.is_closed.get();
        let mut failure_count = 0;
        while !self.shared.is_closed.get() {
            let (mut request, mut checks) = (
                execute_migration_statement(&self.shared, migration),
                interval(CHECK_INTERVAL),
            );
            let result = poll_fn(move |context| {
                while checks.poll_tick(context).is_ready() {}
                if can_run() {
                    request.as_mut().poll(context).map(Some)
                } else {
                    Poll::Ready(None)
                }
            })
            .await;
            self.close_session(MIGRATION_SESSION);
            match result {
                Some(Err(error)) if error.state == SqlState::LOCK_NOT_AVAILABLE => {}
                Some(Err(error)) if is_transient(&error) && failure_count < MAX_BUILD_RETRIES => {
                    failure_count += 1
                }
                Some(result) => return result,
                None => {}
            }
            sleep(MAX_DELAY * (1 << failure_count)).await;
        }
        Ok(())
    }

    /// Returns `None` if the step could not start, or was preempted.
    async fn try_migration_step(
        &self,
        step: &MigrationStep,
        may_commit: impl Fn() -> bool,
    ) -> Option<Result<(), SqlError>> {
        let can_run = || may_commit() && is_idle_for_migration(&self.shared, MIGRATION_SESSION);
        can_run().then_some(())?;
        self.shared
            .pool
            .get_migration_state()
            .step
            .replace(Some(Box::new(step.clone())));
        let (shared, migration) = (self.shared.clone(), step.migration.clone());
        self.migrator.running_step.replace(Some(RunningStep {
            request: Box::pin(
                async move { execute_migration_statement(&shared, &migration).await },
            ),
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

/// Ignores the session `except`. A temp trigger fails once another session has changed the definition of a table that it uses.
fn is_idle_for_migration(shared: &DatabaseState, except: SessionId) -> bool {
    let is_idle = |(id, slot): (&SessionId, &SessionSlot)| {
        *id == except
            || matches!(slot, SessionSlot::Idle(it) if it.transaction.is_none() && it.temp_objects.is_none())
    };
    !shared.is_frozen.get()
        && !shared.is_closed.get()
        && shared.transit_snapshots.borrow().is_empty()
        && shared.sessions.borrow().iter().all(is_idle)
}

fn has_version_for(shared: &DatabaseState, migration: &Migration) -> bool {
    shared.store.storage.get_cluster_version() >= migration.get_cluster_version()
}

/// Removes and returns a migration that can precede the first statement of `session`, which is the only active one.
pub(crate) fn take_pending_migration(
    shared: &DatabaseState,
    session: SessionId,
) -> Option<Migration> {
    let pending = &mut *shared
        .pool
        .get_migration_state()
        .pending_definitions
        .borrow_mut();
    let index = pending.iter().position(|it| has_version_for(shared, it))?;
    (session != MIGRATION_SESSION && is_idle_for_migration(shared, session))
        .then(|| pending.swap_remove(index))
}

/// The future is boxed because a request runs it.
pub(crate) fn execute_migration_statement<'a>(
    shared: &'a DatabaseState,
    migration: &Migration,
) -> LocalBoxFuture<'a, Result<(), SqlError>> {
    let request = Request {
        state: Default::default(),
        timeouts: Timeouts {
            // A build waits for the writers of its table without delaying others.
            lock_ms: if matches!(migration, Migration::InvertedIndex(_)) {
                0
            } else {
                LOCK_TIMEOUT_MS
            },
            ..Default::default()
        },
        steps: vec![Step::Execute(Execution::new(Bytes::from(
            migration.render_statement(),
        )))],
    };
    Box::pin(async move {
        let completion =
            execute_request(shared, MIGRATION_SESSION, request, &mut DiscardingSink).await;
        completion.reply.error.map_or(Ok(()), Err)
    })
}
