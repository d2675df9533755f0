//! Runs queries on the node's worker threads, so that they delay no commit.
//!
//! A request stays on its writer's thread, with its snapshot, locks, interrupts and output. Only the run of its
//! SQLite statement moves. A worker has its own instance of each database that uses it: its own connections and plans,
//! over the pages that the writer's cache publishes. The threads share only immutable data, counters and channels.
//!
//! *Executors* are a second pool of such threads. They have the writers' priority, and get only short jobs.
//!
//! - `statements` runs short statements on an executor, and `trace` records what they do to their transactions.
//! - `warming` compiles plans on the executors of a handoff's candidate.
//! - `backlog` decides when a writer uses its executors, and `executors` chooses among them.
//! - `apply` writes a batch of commits to pages on an executor.
//! - `query` is the request's handle to a query on a worker.
//! - `dispatcher` chooses the worker, within the database's limit.
//! - `interrupt_log` keeps the interrupts of requests that are on other threads.
//! - `pool` is the node's threads.
//! - `batch` runs short reads on a worker database.
//! - `database` runs one database's queries on one thread, with `read_only` access.
//! - `messages` is what the two sides send each other.

mod apply;
mod backlog;
mod batch;
mod database;
mod dispatcher;
mod executors;
mod interrupt_log;
mod messages;
mod pool;
mod query;
mod read_only;
mod statements;
mod trace;
mod warming;

pub use self::apply::ApplyInput;
pub use self::dispatcher::{Dispatcher, receive_reply};
pub use self::interrupt_log::InterruptLog;
pub use self::messages::{BatchJob, BatchedReads, Job, Part, PartOptions};
pub use self::pool::{ExecutorConfig, Worker, WorkerConfig, WorkerPool};
pub use self::query::WorkerQuery;
#[cfg(test)]
pub use self::read_only::NoStorage;
pub use self::statements::{
    Refusal, StatementInput, StatementJob, StatementOutput, StatementResult, TransactionInput,
};
pub use self::warming::WarmingJob;
