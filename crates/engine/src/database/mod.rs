//! The handle through which a writer uses one database.

mod deallocation;
mod long_statements;
mod prefetch;
mod standby;
mod statistics;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use tenure_pages::{PageCache, PageStore, Storage};
use tenure_protocol::notification::NotificationRead;
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::page::StartupImage;
use tenure_protocol::statement::Request;
use tenure_protocol::{ConcurrencyControl, Lsn, SessionId, SqlError};
use tenure_runtime::task::Interrupt;

pub use self::deallocation::ReleasedMemory;
pub use self::prefetch::Prefetch;
pub use self::standby::StandbyCache;
use crate::ddl::migration::Migrator;
use crate::handoff::transfer::StagedTransactions;
use crate::request::{DirectBatch, QueuedBatch, WorkerBatch, execute_batch, execute_request};
use crate::state::{DatabaseState, SessionSlot};
use crate::statement::high_water_marks::log_exact_marks;
use crate::task::with_page_task;
use crate::{Completion, DatabaseConfig, EngineError, OutputSink, RequestHost, initialize_sqlite};

/// One database on one thread. Clones share it.
#[derive(Clone)]
pub struct Database {
    pub(crate) shared: Rc<DatabaseState>,
    pub(crate) staged_transactions: Rc<RefCell<StagedTransactions>>,
    pub(crate) migrator: Rc<Migrator>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// The time that its thread, the workers and the executors have spent in SQLite for this database.
    pub cpu_time: Duration,
    /// The part of `cpu_time` on other threads than its own.
    pub offloaded_time: Duration,
    /// Page reads that missed SQLite's own small cache and were served from the shared one.
    pub hit_count: u64,
    pub miss_count: u64,
    pub cached_page_count: usize,
    pub idle_connection_count: usize,
    pub lock_count: usize,
    pub temp_size_bytes: usize,
    pub spill_size_bytes: u64,
    /// What SQLite holds for connections, plans and transactions.
    pub memory_bytes: usize,
    /// How often a statement has been undone and run again.
    pub restart_count: u64,
    /// How many queries and batches have started on worker threads.
    pub worker_query_count: u64,
    /// How many batches of commits have been applied on executor threads.
    pub executor_batch_count: u64,
    /// How many of those had parts from several executors.
    pub split_batch_count: u64,
    /// How many statements have got their result from an executor.
    pub executor_statement_count: u64,
    /// How many of their runs have been checked for [`ExecutorConfig::has_shadow_mode`](crate::ExecutorConfig::has_shadow_mode).
    pub shadowed_statement_count: u64,
}

fn create_cache(config: &DatabaseConfig, image: &StartupImage) -> PageCache {
    PageCache::new(
        image.lsn,
        image.page_count,
        config.cache_size_bytes,
        config.node_memory,
    )
}

impl Database {
    /// Starts at `image.lsn`. LSN 0 with no pages is an empty database.
    pub fn open(
        config: DatabaseConfig,
        image: StartupImage,
        storage: Rc<dyn Storage>,
    ) -> Result<Self, EngineError> {
        let cache = create_cache(&config, &image);
        Self::open_with_cache(config, image, storage, cache)
    }

    /// The head of `cache` is `image.lsn`.
    fn open_with_cache(
        config: DatabaseConfig,
        image: StartupImage,
        storage: Rc<dyn Storage>,
        cache: PageCache,
    ) -> Result<Self, EngineError> {
        initialize_sqlite()?;
        let store = Rc::new(PageStore::new(
            cache,
            storage,
            &config.limits,
            with_page_task,
        ));
        let database = Self {
            shared: DatabaseState::new(config, store),
            staged_transactions: Rc::default(),
            migrator: Rc::default(),
        };
        database.install_hints(&image.writer_hints);
        // The transaction of a late read can bring an older snapshot.
        (database.shared.get_locks().commits.borrow_mut()).remove_before(image.lsn);
        database.install_pages(image.pages)?;
        Ok(database)
    }

    /// Runs `request`. A session runs one request at a time; a second is refused with `55006`.
    ///
    /// Dropping the future is like [`Self::abort_transaction`]. It needs a Tokio runtime with
    /// timers.
    pub async fn execute(
        &self,
        session: SessionId,
        request: Request,
        sink: &mut impl OutputSink,
    ) -> Completion {
        self.preempt_migration();
        self.shared.end_transit(session);
        execute_request(&self.shared, session, request, sink).await
    }

    /// Runs those of `requests` that are one short autocommit statement or the commit of a small
    /// transaction, at less cost than [`Self::execute`]. Their sessions must differ. A request without a
    /// completion has had no effect.
    pub fn execute_batch(&self, requests: &[(SessionId, Request)]) -> Vec<Option<Completion>> {
        self.preempt_migration();
        (requests.iter()).for_each(|(session, _)| self.shared.end_transit(*session));
        execute_batch(&self.shared, requests)
    }

    /// Loads the transactions of `requests` into the processor's cache. Each has waited for its client while hundreds of
    /// others ran, and their misses now overlap.
    pub fn prefetch_transactions(&self, requests: &[(SessionId, Request)]) {
        let requests = requests
            .iter()
            .map(|(session, request)| (*session, request));
        self.shared.prefetch_transactions(requests);
    }

    /// Takes all of `requests` if they are many short autocommit reads, and a worker is idle. Their sessions must differ.
    pub fn try_start_worker_batch(
        &self,
        requests: &mut Vec<(SessionId, Request)>,
    ) -> Option<WorkerBatch> {
        self.preempt_migration();
        WorkerBatch::try_start(&self.shared, requests)
    }

    /// Precedes the other ways to run the `requests` of a turn. If the writer has a backlog, it takes all of them,
    /// sends the plain statements to executors, and gives the others to the host. Their sessions must differ. The
    /// result must be polled to its end.
    pub fn try_start_direct_batch<H: RequestHost + 'static>(
        &self,
        requests: &mut Vec<(SessionId, Request)>,
        create_host: impl FnOnce() -> H,
    ) -> Option<DirectBatch> {
        self.shared.config.executors?;
        self.preempt_migration();
        let (executors, context) = (&self.shared.executors, &self.shared.task_context);
        let get_cpu_time = || context.cpu_share.get_total_time() + executors.get_cpu_time();
        executors.backlog.count_turn(requests.len());
        (executors.backlog).update_state(std::time::Instant::now(), get_cpu_time);
        DirectBatch::try_start(&self.shared, requests, create_host)
    }

    /// Replaces [`Self::try_start_direct_batch`] for a turn of one request, while no executors are active.
    pub fn count_lone_request(&self) {
        self.shared.executors.backlog.count_turn(1);
    }

    /// Returns whether the writer has more work than one thread could do, and so uses executors.
    pub fn has_active_executors(&self) -> bool {
        self.shared.executors.is_active()
    }

    /// Takes the lone commits and the short autocommit writes out of `requests`, if an executor can apply them while
    /// the others run, or if they would wait for a batch that it is applying. Their sessions must differ.
    pub fn try_start_queued_batch(
        &self,
        requests: &mut Vec<(SessionId, Request)>,
    ) -> Option<QueuedBatch> {
        self.preempt_migration();
        QueuedBatch::try_start(&self.shared, requests)
    }

    /// Interrupts the session's running request, if any, with `57014`.
    pub fn cancel(&self, session: SessionId) {
        self.interrupt_session(session, Interrupt::Cancel);
    }

    /// Rolls back the session's transaction. A running request commits nothing more, and releases the
    /// write lock when it is next polled or dropped.
    pub fn abort_transaction(&self, session: SessionId) {
        self.interrupt_session(session, Interrupt::Abort);
    }

    /// Aborts the session's transaction and drops its temp objects and advisory locks.
    pub fn close_session(&self, session: SessionId) {
        self.interrupt_session(session, Interrupt::Close);
        self.shared.get_sequences().remove_session(session);
        self.shared.get_locks().remove_session(session);
        self.shared.end_transit(session);
        self.shared
            .notifications
            .borrow_mut()
            .remove_listener(session);
        self.shared.send_notifications();
    }

    /// The answer goes to [`Storage::send_notifications`], now or after a later commit.
    pub fn read_notifications(&self, session: SessionId, read: NotificationRead) {
        let refusal = self
            .shared
            .notifications
            .borrow_mut()
            .start_read(session, read);
        match refusal {
            Some(batch) => {
                self.shared
                    .store
                    .storage
                    .send_notifications(session, batch, self.get_head_lsn())
            }
            None => self.shared.send_notifications(),
        }
    }

    /// Also rolls back the session's transaction. It must have no running request.
    pub fn release_advisory_locks(&self, id: SessionId) {
        if let Some(SessionSlot::Idle(session)) = self.shared.sessions.borrow_mut().get_mut(&id) {
            self.shared.release_locks(session, id);
        }
        self.abort_transaction(id);
    }

    fn interrupt_session(&self, id: SessionId, interrupt: Interrupt) {
        self.shared.workers.record_interrupt(id, interrupt);
        self.shared.executors.record_interrupt(id, interrupt);
        let mut sessions = self.shared.sessions.borrow_mut();
        match sessions.get_mut(&id) {
            Some(SessionSlot::Running(task)) => task.control.interrupt(interrupt),
            Some(SessionSlot::Idle(session)) if interrupt >= Interrupt::Abort => {
                match interrupt {
                    Interrupt::Close => self.shared.release_locks(session, id),
                    _ => self.shared.end_transaction(session, id),
                }
                if interrupt == Interrupt::Close || !session.has_state() {
                    sessions.remove(&id);
                }
            }
            _ => {}
        }
    }

    /// Returns whether the session's request is doing work that `statement_timeout` does not count, such as
    /// opening a moved portal again.
    pub fn is_reopening_cursor(&self, session: SessionId) -> bool {
        matches!(self.shared.sessions.borrow().get(&session),
            Some(SessionSlot::Running(task)) if task.control.is_deadline_paused.get())
    }

    /// Returns whether the session's statement would take long even if no page were missing.
    pub fn is_slow_without_misses(&self, session: SessionId) -> bool {
        const MIN_WORK_TIME: Duration = Duration::from_millis(250);
        self.is_waiting_for_lock(session)
            || matches!(self.shared.sessions.borrow().get(&session), Some(SessionSlot::Running(task))
                if task.progress.first_sleep_time.get().is_some()
                    || task.progress.work_time.get() >= MIN_WORK_TIME)
    }

    pub fn count_running_requests(&self) -> usize {
        let sessions = self.shared.sessions.borrow();
        let is_running = |slot: &&SessionSlot| matches!(slot, SessionSlot::Running(_));
        sessions.values().filter(is_running).count()
    }

    pub fn count_lock_waits(&self) -> usize {
        let sessions = self.shared.sessions.borrow();
        (sessions.keys().filter(|id| self.is_waiting_for_lock(**id))).count()
    }

    /// Returns whether the session's transaction excludes all other writers.
    pub fn holds_write_lock(&self, session: SessionId) -> bool {
        self.shared.get_locks().holds_database_lock(session, true)
    }

    /// Returns whether other sessions may have to wait for this one's transaction, because it has written
    /// or locked rows. A predicted lock does not count.
    pub fn is_writing(&self, session: SessionId) -> bool {
        self.shared.get_locks().holds_database_lock(session, false)
    }

    /// Returns whether another session waits for a lock of this one.
    pub fn is_awaited(&self, session: SessionId) -> bool {
        self.shared.get_locks().is_awaited(session)
    }

    /// Returns how many sessions wait for a lock. It is 0 while steps from before a freeze have yet to resume, since
    /// those must run in their order of arrival.
    pub fn count_settled_waiters(&self) -> usize {
        self.shared.get_locks().count_settled_waiters()
    }

    /// Stops the timeout of the session's predicted locks until [`Self::record_sent_reply`].
    pub fn record_held_reply(&self, session: SessionId) {
        self.shared.get_locks().record_held_reply(session);
    }

    pub fn record_sent_reply(&self, session: SessionId) {
        self.shared.get_locks().record_sent_reply(session);
    }

    /// A wait for the write lock does not count.
    pub fn is_waiting_for_lock(&self, session: SessionId) -> bool {
        self.shared.get_locks().is_waiting(session)
    }

    /// Returns whether a writer that starts after a stop would leave a gap in a sequence. It is false once
    /// [`Self::log_exact_marks`] has failed, so that a database which cannot be written can still stop.
    pub fn has_inexact_marks(&self) -> bool {
        self.shared.get_sequences().counters.has_inexact_mark()
            && !self.shared.has_failed_exact_marks.get()
    }

    /// Prevents that gap, unless a request is logging marks or a freeze intervenes.
    pub async fn log_exact_marks(&self) -> Result<(), SqlError> {
        self.preempt_migration();
        log_exact_marks(&self.shared).await
    }

    /// Applies to the transactions that begin afterwards.
    pub fn set_concurrency_control(&self, mode: ConcurrencyControl) {
        self.shared.concurrency_control.set(mode);
    }

    /// A later write that would use more pages than this, and than before it, fails with `53100`.
    pub fn set_max_size_bytes(&self, max_size_bytes: Option<u64>) {
        self.shared.task_context.max_size_bytes.set(max_size_bytes);
    }

    /// Sets what `current_database()` returns.
    pub fn set_name(&self, name: &str) {
        self.shared
            .task_context
            .database_name
            .replace(name.to_owned());
    }

    /// Makes requests yield at every point that can, so that a test can interrupt them at each one.
    pub fn set_yields_always(&self, is_enabled: bool) {
        (self.shared.task_context.cpu_share.yields_always).set(is_enabled);
    }

    /// Returns the LSN of the last local commit.
    pub fn get_head_lsn(&self) -> Lsn {
        self.shared.store.get_head().lsn
    }

    pub fn get_page_count(&self) -> u32 {
        self.shared.store.get_head().page_count
    }

    /// Appends a record that changes nothing, and returns its LSN. It needs no write lock.
    pub fn append_empty_record(&self) -> Lsn {
        self.shared
            .store
            .append_empty_record(RecordOrigin::Internal);
        self.get_head_lsn()
    }

    pub fn get_statistics(&self) -> Statistics {
        let DatabaseState {
            store,
            task_context,
            pool,
            workers,
            executors,
            ..
        } = &*self.shared;
        let offloaded_time = workers.get_cpu_time() + executors.get_cpu_time();
        Statistics {
            cpu_time: task_context.cpu_share.get_total_time() + offloaded_time,
            offloaded_time,
            worker_query_count: workers.job_count.get(),
            executor_batch_count: self.shared.executor_batch_count.get(),
            split_batch_count: self.shared.split_batch_count.get(),
            executor_statement_count: self.shared.executor_statement_count.get(),
            shadowed_statement_count: self.shared.shadowed_statement_count.get(),
            hit_count: store.hit_count.get() + workers.get_hit_count() + executors.get_hit_count(),
            miss_count: store.miss_count.get(),
            cached_page_count: store.cache.borrow().get_cached_page_count(),
            idle_connection_count: pool.get_idle_connection_count(),
            lock_count: task_context.locks.count_locks(),
            restart_count: self.shared.restart_count.get(),
            temp_size_bytes: task_context.temp_space.get_used_bytes(),
            spill_size_bytes: task_context.spill_space.get_used_bytes(),
            memory_bytes: task_context.sqlite_account.get_total_bytes(),
        }
    }

    pub fn get_cache_size_bytes(&self) -> usize {
        self.shared.store.cache.borrow().get_capacity() * tenure_protocol::page::PAGE_SIZE
    }

    /// Evicts the excess without yielding, so shrink a large cache in steps.
    pub fn set_cache_size_bytes(&self, size_bytes: usize) {
        self.shared
            .store
            .cache
            .borrow_mut()
            .set_size_bytes(size_bytes);
    }

    /// Lets queries use up to `worker_count` workers, as far as no other database needs those beyond the configured number.
    pub fn set_borrowing_limit(&self, worker_count: usize) {
        self.shared.workers.borrowing_limit.set(worker_count);
    }

    /// Shrinks the page cache if it holds more than its share of the node's budget. A cache that
    /// neither misses nor commits does not notice by itself that its share has become smaller.
    pub fn trim_cache(&self) {
        self.shared.store.cache.borrow_mut().evict_excess_pages();
    }
}
