//! The worker threads that the databases of one node share.

use std::rc::Rc;
use std::time::Duration;

use tokio::sync::mpsc;

use super::database::WorkerDatabase;
use super::messages::{Job, LoadCounter, WorkerDatabaseSpec};

/// A writer then gets three quarters of a core that it shares with a worker.
const NICE_INCREMENT: i32 = 5;

#[derive(Clone, Copy, Debug)]
pub struct WorkerConfig {
    pub pool: &'static WorkerPool,
    /// How many workers one database may use at the same time.
    pub max_worker_count: usize,
    /// A query moves to a worker after this much CPU time. With zero, every query that can do so starts there.
    pub min_query_time: Duration,
    /// Fewer short reads than this stay on the writer's thread.
    pub min_batch_length: usize,
}

#[derive(Debug)]
pub(super) struct WorkerHandle {
    pub worker_databases: mpsc::UnboundedSender<WorkerDatabaseSpec>,
    pub load: LoadCounter,
}

#[derive(Debug)]
pub struct WorkerPool {
    pub(super) workers: Vec<WorkerHandle>,
}

/// The work of one thread.
pub struct Worker {
    worker_databases: mpsc::UnboundedReceiver<WorkerDatabaseSpec>,
}

impl WorkerPool {
    /// The caller must give each [`Worker`] a thread of its own.
    pub fn new(worker_count: usize) -> (Self, Vec<Worker>) {
        let create_worker = |_| {
            let (sender, worker_databases) = mpsc::unbounded_channel();
            let handle = WorkerHandle {
                worker_databases: sender,
                load: LoadCounter::default(),
            };
            (handle, Worker { worker_databases })
        };
        let (workers, threads) = (0..worker_count).map(create_worker).unzip();
        (Self { workers }, threads)
    }
}

impl Worker {
    /// Lowers the priority of the thread, and runs queries until the pool is dropped. It needs a Tokio runtime
    /// with timers, on which `spawn_local` works.
    pub async fn run_queries(mut self) {
        // On Linux this sets the priority of one thread.
        let _ = rustix::process::nice(NICE_INCREMENT);
        while let Some(spec) = self.worker_databases.recv().await {
            tokio::task::spawn_local(run_worker_database(spec));
        }
    }
}

async fn run_worker_database(mut spec: WorkerDatabaseSpec) {
    let worker_database = Rc::new(WorkerDatabase::new(&spec.config, spec.budgets, spec.usage));
    while let Some(job) = spec.jobs.recv().await {
        match job {
            Job::Query(job) => tokio::task::spawn_local(worker_database.clone().run_query(job)),
            Job::Batch(job) => tokio::task::spawn_local(worker_database.clone().run_batch(job)),
        };
    }
}
