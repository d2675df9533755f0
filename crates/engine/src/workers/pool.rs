//! The worker or executor threads that the databases of one node share.

use std::future::ready;
use std::rc::Rc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use futures::{FutureExt, Stream, StreamExt, stream};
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

/// Executors do short work for a writer whose thread has a backlog, at its priority.
#[derive(Clone, Copy, Debug)]
pub struct ExecutorConfig {
    /// It must have a thread.
    pub pool: &'static WorkerPool,
    /// How many of its threads one database uses. At least 1.
    pub max_executor_count: usize,
    /// A batch of fewer commits is applied on the writer's thread. With 1, every small commit joins the queue.
    pub min_commit_count: usize,
    /// A writer starts to use executors once most requests arrive in turns of twice this length. With 0, it always does.
    pub min_request_count: usize,
    /// Bounds how long a descheduled executor, or one that parses the schema, holds up all commits.
    pub reply_timeout: Duration,
    /// After a timeout, the next batches stay on the writer's thread for this long.
    pub backoff_time: Duration,
    /// After this long without a result, a statement runs on the writer's thread.
    pub statement_timeout: Duration,
    /// A batch of commits goes to one executor for each this many of its writes.
    pub min_part_write_count: usize,
    /// An executor also applies the trees of others that have not started on them. Otherwise each batch goes to all
    /// executors, which gives a test several parts on one thread.
    pub can_steal_trees: bool,
    /// The writer's thread repeats each job, and panics if the results differ. That is far slower than no executors, and
    /// is for tests and soak runs.
    pub has_shadow_mode: bool,
}

impl ExecutorConfig {
    pub fn new(pool: &'static WorkerPool) -> Self {
        Self {
            pool,
            max_executor_count: usize::MAX,
            // Their apply costs several times as much as the hop.
            min_commit_count: 3,
            // This many arrive together only while their writer's thread is saturated.
            min_request_count: 16,
            // Several times the apply of the largest batch.
            reply_timeout: Duration::from_millis(10),
            // Keeps timeouts under a tenth of the time.
            backoff_time: Duration::from_millis(100),
            // Their apply takes several times as long as a thread needs to wake.
            min_part_write_count: 48,
            can_steal_trees: true,
            // Several times the longest queue of typical statements.
            statement_timeout: Duration::from_millis(20),
            has_shadow_mode: false,
        }
    }
}

#[derive(Debug)]
pub(super) struct WorkerHandle {
    pub worker_databases: mpsc::UnboundedSender<WorkerDatabaseSpec>,
    pub load: LoadCounter,
    /// The statements that wait or run on an executor.
    pub statement_count: AtomicUsize,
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
                statement_count: AtomicUsize::new(0),
            };
            (handle, Worker { worker_databases })
        };
        let (workers, threads) = (0..worker_count).map(create_worker).unzip();
        (Self { workers }, threads)
    }
}

impl Worker {
    /// Like [`Self::run_jobs`], at a lower priority than the writers' threads have.
    pub async fn run_queries(self) {
        // On Linux this sets the priority of one thread.
        let _ = rustix::process::nice(NICE_INCREMENT);
        self.run_jobs().await
    }

    /// Runs until the pool is dropped. It needs a Tokio runtime with timers, on which `spawn_local` works.
    pub async fn run_jobs(self) {
        let spawn_job = async |job| drop(tokio::task::spawn_local(job));
        self.into_jobs().for_each(spawn_job).await
    }

    /// Returns its jobs as they arrive. The caller may run them on any one thread and in any order, and may drop
    /// those of an executor.
    pub fn into_jobs(mut self) -> impl Stream<Item = LocalBoxFuture<'static, ()>> {
        stream::poll_fn(move |context| self.worker_databases.poll_recv(context))
            .flat_map_unordered(None, receive_jobs)
    }
}

fn receive_jobs(mut spec: WorkerDatabaseSpec) -> impl Stream<Item = LocalBoxFuture<'static, ()>> {
    let database = Rc::new(WorkerDatabase::new(&spec.config, spec.budgets, spec.usage));
    let start_job = move |job| match job {
        Job::Query(job) => Some(database.clone().run_query(job).boxed_local()),
        Job::Batch(job) => Some(database.clone().run_batch(job).boxed_local()),
        Job::Statements(job) => Some(database.clone().run_statements(job).boxed_local()),
        Job::Warming(job) => Some(database.clone().run_warming(job).boxed_local()),
        Job::Apply(job) => Some(database.clone().run_apply(job).boxed_local()),
        Job::Relay(jobs) => {
            // A failure closes the job's channels.
            (jobs.into_iter()).for_each(|(sender, job)| drop(sender.send(job)));
            None
        }
    };
    stream::poll_fn(move |context| spec.jobs.poll_recv(context))
        .filter_map(move |job| ready(start_job(job)))
}
