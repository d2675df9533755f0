//! Runs the steps of a request, and ends transactions.
//!
//! - `direct` runs the plain statements of a writer with a backlog on executors.
//! - `worker_batch`, `batch` and `commit_batch` run the short requests of several sessions together.
//! - `queued_batch` adds the commits of many requests to the commit queue at once.
//! - `running` takes a session out of the table, and runs the steps of its request in order.
//! - `step` runs one step, in the session's transaction or in one of its own. `statement` is one that executes or fetches.
//! - `commit` and `savepoint` end a transaction or a part of it, and `notifications` applies its `NOTIFY`s.
//! - `reordering` commits a transaction before one whose row it has missed through `SKIP LOCKED`.

mod batch;
mod commit;
mod commit_batch;
mod direct;
mod notifications;
mod queued_batch;
pub mod reordering;
mod running;
mod savepoint;
mod shared_snapshots;
mod statement;
mod step;
mod worker_batch;

pub use self::batch::{execute_batch, may_join_batch};
pub use self::direct::DirectBatch;
pub use self::queued_batch::{BatchOutcome, QueuedBatch};
pub use self::running::execute_request;
pub use self::worker_batch::WorkerBatch;
