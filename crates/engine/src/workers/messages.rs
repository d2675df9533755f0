//! What a writer's thread and a worker send each other.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use tenure_pages::{RemotePages, Version};
use tenure_protocol::statement::{Column, Execution, Output, Reply, Request, SessionState};
use tenure_protocol::{SessionId, SqlError};
use tenure_sql::Translation;
use tenure_transaction::ReadSet;
use tokio::sync::{mpsc, oneshot};

use super::apply::ApplyJob;
use super::statements::StatementJob;
use super::warming::WarmingJob;
use crate::DatabaseConfig;
use crate::connection::{Connection, Plan};
use crate::task::{SharedBudgets, StepInputs, Task};

/// What one database has used on all workers.
#[derive(Default)]
pub struct WorkerUsage {
    pub cpu_time_ns: AtomicU64,
    pub hit_count: AtomicU64,
}

impl WorkerUsage {
    pub fn add_usage(&self, cpu_time: Duration, hit_count: u64) {
        (self.cpu_time_ns).fetch_add(cpu_time.as_nanos() as u64, Relaxed);
        self.hit_count.fetch_add(hit_count, Relaxed);
    }
}

/// The worker database lasts until `jobs` is closed and its jobs have ended.
pub struct WorkerDatabaseSpec {
    pub config: DatabaseConfig,
    pub budgets: SharedBudgets,
    pub usage: Arc<WorkerUsage>,
    pub jobs: mpsc::UnboundedReceiver<Job>,
}

pub enum Job {
    Query(Box<QueryJob>),
    Batch(Box<BatchJob>),
    Apply(Box<ApplyJob>),
    Statements(Box<StatementJob>),
    Warming(Box<WarmingJob>),
    /// The jobs of other threads, which the receiver sends on before it runs its own.
    Relay(Vec<(JobSender, Job)>),
}

pub type JobSender = mpsc::UnboundedSender<Job>;

type PlanExecutor = fn(&Connection, &Task, &Rc<Plan>, &Execution) -> Result<Vec<Output>, SqlError>;

pub struct BatchedReads {
    /// Each has one `Execute` step, and all have the same PRAGMAs.
    pub requests: Vec<(SessionId, Request)>,
    pub translations: Vec<Arc<Translation>>,
    /// One for each request.
    pub translation_indexes: Vec<usize>,
    /// The function that also executes a batch's plans on the writer's thread. Runs on a coroutine.
    pub execute_plan: PlanExecutor,
}

pub struct BatchJob {
    pub reads: Arc<BatchedReads>,
    pub database_name: String,
    pub version: Version,
    pub pages: RemotePages,
    /// Gets the replies to a prefix of the requests.
    pub replies: oneshot::Sender<Vec<Reply>>,
    pub load: [LoadCounter; 2],
}

/// The worker abandons the query when `parts` is closed.
pub struct QueryJob {
    /// The worker never translates, since that can depend on scans which only the writer's thread has.
    pub translation: Arc<Translation>,
    pub execution: Execution,
    pub process_id: i32,
    pub database_name: String,
    pub version: Version,
    pub parts: mpsc::UnboundedReceiver<Box<PartRequest>>,
}

#[derive(Clone, Copy)]
pub struct PartOptions {
    pub max_size: usize,
    pub max_row_count: u64,
    pub records_reads: bool,
}

/// Each clone beyond the first counts as one running part.
#[derive(Clone, Debug, Default)]
pub struct LoadCounter(Arc<()>);

impl LoadCounter {
    pub fn count_parts(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

/// Asks for the next rows of a query.
pub struct PartRequest {
    pub options: PartOptions,
    pub state: SessionState,
    pub inputs: StepInputs,
    pub pages: RemotePages,
    /// Closing it interrupts the query.
    pub events: mpsc::UnboundedSender<Event>,
    /// The load counters of the worker, and of the database on that worker.
    pub load: [LoadCounter; 2],
}

pub enum Event {
    /// The part's use since the previous such event.
    Progress {
        work_time: Duration,
        read_page_count: u64,
    },
    Finished(Box<Part>, StepInputs),
    /// The query needs state that only the writer's thread has.
    Refused,
}

pub struct Part {
    pub output: Result<PartOutput, SqlError>,
    /// Also those that led to an error.
    pub reads: ReadSet,
    /// Without the time to load the schema and to compile.
    pub run_time: Duration,
}

pub struct PartOutput {
    pub rows: Bytes,
    pub row_count: u64,
    pub is_done: bool,
    /// Empty after the first part, and if the client knows the result's types.
    pub columns: Vec<Column>,
}
