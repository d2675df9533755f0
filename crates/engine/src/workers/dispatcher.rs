//! Chooses a worker for each query of one database.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::mpsc;

use super::messages::{LoadCounter, QueryJob, ReplicaSpec, WorkerUsage};
use crate::DatabaseConfig;
use crate::task::TaskContext;

/// The database's use of one worker.
#[derive(Default)]
struct ReplicaHandle {
    /// `None` while the worker has no replica that takes new jobs.
    jobs: Option<mpsc::UnboundedSender<QueryJob>>,
    load: LoadCounter,
}

#[derive(Default)]
pub struct Dispatcher {
    /// Empty, or one for each worker of the pool.
    replicas: RefCell<Vec<ReplicaHandle>>,
    usage: Arc<WorkerUsage>,
    pub query_count: Cell<u64>,
}

impl Dispatcher {
    pub fn get_cpu_time(&self) -> Duration {
        Duration::from_nanos(self.usage.cpu_time_ns.load(Relaxed))
    }

    pub fn get_hit_count(&self) -> u64 {
        self.usage.hit_count.load(Relaxed)
    }

    /// Makes each worker free its replica, once the queries on that have ended.
    pub fn release_replicas(&self) {
        (self.replicas.borrow_mut().iter_mut()).for_each(|replica| replica.jobs = None);
    }

    /// Returns the index of the worker that gets `job`. `config` must have workers.
    pub(super) fn send_job(
        &self,
        config: &DatabaseConfig,
        context: &TaskContext,
        job: QueryJob,
    ) -> usize {
        let worker_config = config.workers.expect("the database has workers");
        let (workers, mut replicas) = (&worker_config.pool.workers, self.replicas.borrow_mut());
        replicas.resize_with(workers.len(), ReplicaHandle::default);
        let is_used = |index: &usize| replicas[*index].load.count_parts() > 0;
        let mut indexes = Vec::from_iter((0..workers.len()).filter(is_used));
        if indexes.len() < worker_config.max_worker_count {
            indexes = Vec::from_iter(0..workers.len());
        }
        let get_cost = |&index: &usize| {
            (
                workers[index].load.count_parts(),
                replicas[index].jobs.is_none(),
            )
        };
        let index =
            (indexes.into_iter().min_by_key(get_cost)).expect("the database may use a worker");
        let start_replica = || {
            let (sender, jobs) = mpsc::unbounded_channel();
            let _ = workers[index].replicas.send(ReplicaSpec {
                config: *config,
                budgets: context.share_budgets(),
                usage: self.usage.clone(),
                jobs,
            });
            sender
        };
        // A failure closes the job's channels.
        let _ = replicas[index]
            .jobs
            .get_or_insert_with(start_replica)
            .send(job);
        self.query_count.update(|count| count + 1);
        index
    }

    /// Counts a part on the worker at `index`, until the result is dropped.
    pub(super) fn add_load(&self, config: &DatabaseConfig, index: usize) -> [LoadCounter; 2] {
        let pool = config.workers.expect("the database has workers").pool;
        [
            &pool.workers[index].load,
            &self.replicas.borrow()[index].load,
        ]
        .map(LoadCounter::clone)
    }
}
