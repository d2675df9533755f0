//! Chooses a worker for each query of one database.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tenure_protocol::SessionId;
use tenure_runtime::task::Interrupt;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::messages::{Job, LoadCounter, WorkerDatabaseSpec, WorkerUsage};
use crate::DatabaseConfig;
use crate::task::TaskContext;

/// The sessions of a batch have no task in the session table that could be interrupted.
pub type InterruptLog = RefCell<FxHashMap<SessionId, Interrupt>>;

/// The database's use of one worker.
#[derive(Default)]
struct WorkerDatabaseHandle {
    /// `None` while the worker has no worker database that takes new jobs.
    jobs: Option<mpsc::UnboundedSender<Job>>,
    load: LoadCounter,
}

#[derive(Default)]
pub struct Dispatcher {
    /// Empty, or one for each worker of the pool.
    worker_databases: RefCell<Vec<WorkerDatabaseHandle>>,
    usage: Arc<WorkerUsage>,
    interrupt_logs: RefCell<Vec<Weak<InterruptLog>>>,
    pub next_batch_at: Cell<Option<Instant>>,
    pub query_count: Cell<u64>,
}

impl Dispatcher {
    pub fn get_cpu_time(&self) -> Duration {
        Duration::from_nanos(self.usage.cpu_time_ns.load(Relaxed))
    }

    pub fn get_hit_count(&self) -> u64 {
        self.usage.hit_count.load(Relaxed)
    }

    /// Makes each worker free its worker database, once the queries on that have ended.
    pub fn release_worker_databases(&self) {
        (self.worker_databases.borrow_mut().iter_mut())
            .for_each(|worker_database| worker_database.jobs = None);
    }

    /// Returns the index of the least loaded worker that the database may use. `config` must have workers.
    pub(super) fn choose_worker(&self, config: &DatabaseConfig) -> usize {
        let worker_config = config.workers.expect("the database has workers");
        let (workers, mut worker_databases) = (
            &worker_config.pool.workers,
            self.worker_databases.borrow_mut(),
        );
        worker_databases.resize_with(workers.len(), WorkerDatabaseHandle::default);
        let is_used = |index: &usize| worker_databases[*index].load.count_parts() > 0;
        let mut indexes = Vec::from_iter((0..workers.len()).filter(is_used));
        if indexes.len() < worker_config.max_worker_count {
            indexes = Vec::from_iter(0..workers.len());
        }
        let get_cost = |&index: &usize| {
            (
                workers[index].load.count_parts(),
                worker_databases[index].jobs.is_none(),
            )
        };
        (indexes.into_iter().min_by_key(get_cost)).expect("the database may use a worker")
    }

    /// Returns the index of an idle worker, if the database may start a batch.
    pub fn find_batch_worker(&self, config: &DatabaseConfig) -> Option<usize> {
        let workers = &config.workers?.pool.workers;
        (self
            .next_batch_at
            .get()
            .is_none_or(|time| time <= Instant::now()))
        .then(|| self.choose_worker(config))
        .filter(|index| workers[*index].load.count_parts() == 0)
    }

    /// The result gets each interrupt until it is dropped.
    pub fn open_interrupt_log(&self) -> Rc<InterruptLog> {
        let (log, mut logs) = (Rc::default(), self.interrupt_logs.borrow_mut());
        logs.retain(|log| log.strong_count() > 0);
        logs.push(Rc::downgrade(&log));
        log
    }

    pub fn record_interrupt(&self, session: SessionId, interrupt: Interrupt) {
        for log in self
            .interrupt_logs
            .borrow()
            .iter()
            .filter_map(Weak::upgrade)
        {
            log.borrow_mut().insert(session, interrupt);
        }
    }

    pub fn send_job(&self, config: &DatabaseConfig, context: &TaskContext, index: usize, job: Job) {
        let (workers, mut worker_databases) = (
            &config
                .workers
                .expect("the database has workers")
                .pool
                .workers,
            self.worker_databases.borrow_mut(),
        );
        let start_worker_database = || {
            let (sender, jobs) = mpsc::unbounded_channel();
            let _ = workers[index].worker_databases.send(WorkerDatabaseSpec {
                config: *config,
                budgets: context.share_budgets(),
                usage: self.usage.clone(),
                jobs,
            });
            sender
        };
        // A failure closes the job's channels.
        let _ = worker_databases[index]
            .jobs
            .get_or_insert_with(start_worker_database)
            .send(job);
        self.query_count.update(|count| count + 1);
    }

    /// Counts a part on the worker at `index`, until the result is dropped.
    pub fn add_load(&self, config: &DatabaseConfig, index: usize) -> [LoadCounter; 2] {
        let pool = config.workers.expect("the database has workers").pool;
        [
            &pool.workers[index].load,
            &self.worker_databases.borrow()[index].load,
        ]
        .map(LoadCounter::clone)
    }
}
