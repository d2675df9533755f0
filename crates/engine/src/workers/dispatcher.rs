//! Chooses a worker for each job of one database.

use std::cell::{Cell, RefCell, RefMut};
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use tenure_pages::PageProvider;
use tenure_protocol::SessionId;
use tenure_protocol::statement::Step;
use tenure_runtime::task::Interrupt;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout};

use super::InterruptLog;
use super::backlog::BacklogMeter;
use super::messages::{Job, JobSender, LoadCounter, WorkerDatabaseSpec, WorkerUsage};
use super::pool::WorkerHandle;
use crate::DatabaseConfig;
use crate::task::{Task, TaskContext};

/// The database's use of one worker.
#[derive(Default)]
struct WorkerDatabaseHandle {
    /// `None` while the worker has no worker database that takes new jobs.
    jobs: Option<JobSender>,
    load: LoadCounter,
    /// The next job takes them along, since the worker has their memory in its processor's cache.
    finished_steps: Vec<Vec<Step>>,
}

/// One database's use of one pool, of workers or of executors.
pub struct Dispatcher {
    /// Empty without a pool.
    pub(super) workers: &'static [WorkerHandle],
    /// How many of `workers` the database may use at the same time.
    max_worker_count: usize,
    /// Empty, or one for each of `workers`.
    worker_databases: RefCell<Vec<WorkerDatabaseHandle>>,
    usage: Arc<WorkerUsage>,
    interrupt_logs: RefCell<Vec<Weak<InterruptLog>>>,
    next_batch_at: Cell<Option<Instant>>,
    pub job_count: Cell<u64>,
    /// Only executors depend on it.
    pub backlog: BacklogMeter,
    /// See [`Database::set_borrowing_limit`](crate::Database::set_borrowing_limit).
    pub borrowing_limit: Cell<usize>,
}

impl Dispatcher {
    pub fn for_workers(config: &DatabaseConfig) -> Self {
        match config.workers {
            Some(it) => Self::new(&it.pool.workers, it.max_worker_count, usize::MAX),
            None => Self::new(&[], 0, usize::MAX),
        }
    }

    /// The database gets one of the pool's groups of executors.
    pub fn for_executors(config: &DatabaseConfig) -> Self {
        let Some(executors) = config.executors else {
            return Self::new(&[], 0, usize::MAX);
        };
        let threads = &executors.pool.workers;
        let group_length = executors.max_executor_count.min(threads.len());
        let group_index = config.writer.0 as usize % (threads.len() / group_length);
        let group = &threads[group_index * group_length..][..group_length];
        Self::new(group, 1, executors.min_request_count)
    }

    fn new(
        workers: &'static [WorkerHandle],
        max_worker_count: usize,
        min_request_count: usize,
    ) -> Self {
        Self {
            workers,
            max_worker_count,
            backlog: BacklogMeter::new(min_request_count),
            worker_databases: RefCell::default(),
            usage: Arc::default(),
            interrupt_logs: RefCell::default(),
            next_batch_at: Cell::new(None),
            job_count: Cell::new(0),
            borrowing_limit: Cell::new(0),
        }
    }

    pub fn get_cpu_time(&self) -> Duration {
        Duration::from_nanos(self.usage.cpu_time_ns.load(Relaxed))
    }

    pub fn get_hit_count(&self) -> u64 {
        self.usage.hit_count.load(Relaxed)
    }

    /// Makes each worker free its worker database, once the queries on that have ended.
    pub fn release_worker_databases(&self) {
        for worker_database in self.worker_databases.borrow_mut().iter_mut() {
            (worker_database.jobs, worker_database.finished_steps) = (None, Vec::new());
        }
    }

    /// Leaves it to the worker at `index` to free `steps`.
    pub fn add_finished_steps(&self, index: usize, steps: impl Iterator<Item = Vec<Step>>) {
        (self.get_worker_databases()[index].finished_steps).extend(steps);
    }

    pub fn take_finished_steps(&self, index: usize) -> Vec<Vec<Step>> {
        std::mem::take(&mut self.get_worker_databases()[index].finished_steps)
    }

    fn get_worker_databases(&self) -> RefMut<'_, Vec<WorkerDatabaseHandle>> {
        let mut worker_databases = self.worker_databases.borrow_mut();
        worker_databases.resize_with(self.workers.len(), WorkerDatabaseHandle::default);
        worker_databases
    }

    /// Returns the index of the least loaded worker that the database may use, unless there is no pool.
    pub(super) fn choose_worker(&self) -> Option<usize> {
        let worker_databases = self.get_worker_databases();
        let is_used = |index: &usize| worker_databases[*index].load.count_parts() > 0;
        let indexes = 0..self.workers.len();
        let get_cost = |&index: &usize| {
            (
                self.workers[index].load.count_parts(),
                worker_databases[index].jobs.is_none(),
            )
        };
        let mut used_indexes = Vec::from_iter(indexes.clone().filter(is_used));
        if used_indexes.len() < self.max_worker_count {
            return indexes.min_by_key(get_cost);
        }
        let count_foreign_parts = |index: &usize| {
            (self.workers[*index].load.count_parts())
                .saturating_sub(worker_databases[*index].load.count_parts())
        };
        used_indexes.sort_by_cached_key(count_foreign_parts);
        let (own_indexes, borrowed_indexes) = used_indexes.split_at(self.max_worker_count);
        // The last idle worker stays free for the other databases.
        let idle_indexes = indexes
            .filter(|it| self.workers[*it].load.count_parts() == 0)
            .skip(1);
        let borrowed_indexes = (borrowed_indexes.iter().copied().chain(idle_indexes))
            .filter(|index| count_foreign_parts(index) == 0)
            .take(
                self.borrowing_limit
                    .get()
                    .saturating_sub(self.max_worker_count),
            );
        (own_indexes.iter().copied().chain(borrowed_indexes)).min_by_key(get_cost)
    }

    /// Returns the index of an idle worker, if the database may start a batch.
    pub fn find_batch_worker(&self) -> Option<usize> {
        (self.choose_worker())
            .filter(|index| self.accepts_batches() && self.workers[*index].load.count_parts() == 0)
    }

    /// Returns false without a pool, and during [`Self::suspend_batches`].
    pub fn accepts_batches(&self) -> bool {
        !self.workers.is_empty() && (self.next_batch_at.get()).is_none_or(|it| it <= Instant::now())
    }

    /// Makes [`Self::find_batch_worker`] return `None` for `duration`.
    pub fn suspend_batches(&self, duration: Duration) {
        self.next_batch_at.set(Some(Instant::now() + duration));
    }

    /// The result gets each interrupt until it is dropped.
    pub fn open_interrupt_log(&self) -> Rc<InterruptLog> {
        let (log, mut logs) = (Rc::default(), self.interrupt_logs.borrow_mut());
        logs.retain(|log| log.strong_count() > 0);
        logs.push(Rc::downgrade(&log));
        log
    }

    fn list_interrupt_logs(&self) -> Vec<Rc<InterruptLog>> {
        Vec::from_iter(
            self.interrupt_logs
                .borrow()
                .iter()
                .filter_map(Weak::upgrade),
        )
    }

    pub fn record_interrupt(&self, session: SessionId, interrupt: Interrupt) {
        (self.list_interrupt_logs().iter()).for_each(|it| it.record_interrupt(session, interrupt));
    }

    /// Ends the waits for results, since the database is frozen or closed.
    pub fn record_stop(&self) {
        (self.list_interrupt_logs().iter()).for_each(|it| it.record_stop());
    }

    pub fn send_job(&self, config: &DatabaseConfig, context: &TaskContext, index: usize, job: Job) {
        // A failure closes the job's channels.
        let _ = self.prepare_sender(config, context, index).send(job);
    }

    /// Sends each job to the worker at its index. Waking a thread takes as long as replaying a dozen statements, so this
    /// wakes only the worker that has the fewest statements, and that one sends the other jobs on.
    pub fn send_jobs(
        &self,
        config: &DatabaseConfig,
        context: &TaskContext,
        jobs: Vec<(usize, Job)>,
    ) {
        let indexes = jobs.iter().map(|it| it.0);
        let Some(relay_index) = indexes.min_by_key(|it| self.get_queue_length(*it)) else {
            return;
        };
        let mut relayed_jobs = Vec::with_capacity(jobs.len());
        let (own_jobs, other_jobs): (Vec<_>, Vec<_>) =
            jobs.into_iter().partition(|it| it.0 == relay_index);
        for (index, job) in other_jobs {
            relayed_jobs.push((self.prepare_sender(config, context, index).clone(), job));
        }
        if !relayed_jobs.is_empty() {
            let _ = self
                .get_sender(config, context, relay_index)
                .send(Job::Relay(relayed_jobs));
        }
        for (index, job) in own_jobs {
            self.send_job(config, context, index, job);
        }
    }

    /// Like [`Self::get_sender`], and counts a job.
    fn prepare_sender(
        &self,
        config: &DatabaseConfig,
        context: &TaskContext,
        index: usize,
    ) -> RefMut<'_, JobSender> {
        self.job_count.update(|count| count + 1);
        self.get_sender(config, context, index)
    }

    /// Starts the worker database at `index`, if there is none.
    fn get_sender(
        &self,
        config: &DatabaseConfig,
        context: &TaskContext,
        index: usize,
    ) -> RefMut<'_, JobSender> {
        let start_worker_database = || {
            let (sender, jobs) = mpsc::unbounded_channel();
            let _ = self.workers[index]
                .worker_databases
                .send(WorkerDatabaseSpec {
                    config: *config,
                    budgets: context.share_budgets(),
                    usage: self.usage.clone(),
                    jobs,
                });
            sender
        };
        RefMut::map(self.get_worker_databases(), |it| {
            it[index].jobs.get_or_insert_with(start_worker_database)
        })
    }

    /// Counts a part on the worker at `index`, until the result is dropped.
    pub fn add_load(&self, index: usize) -> [LoadCounter; 2] {
        [
            &self.workers[index].load,
            &self.get_worker_databases()[index].load,
        ]
        .map(LoadCounter::clone)
    }
}

/// Gives a speculative job the cached pages that it asks for. Returns `None` if it needs another page, ends
/// without a reply or takes longer than `time_limit`.
pub async fn receive_reply<T>(
    context: &Rc<TaskContext>,
    provider: &mut PageProvider,
    reply: &mut oneshot::Receiver<T>,
    time_limit: Duration,
) -> Option<T> {
    let serve_requests = async {
        loop {
            let request = tokio::select! {
                biased;
                reply = &mut *reply => return reply.ok(),
                Some(request) = provider.requests.recv() => request,
            };
            let task = Task::new(context.clone(), Default::default());
            provider.answer_request(&task, request).now_or_never();
        }
    };
    timeout(time_limit, serve_requests).await.ok()?
}
