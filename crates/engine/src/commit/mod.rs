//! Commits the buffers of several sessions with one log record.
//!
//! - `queue` drives the commits that wait together, and has executors apply them.
//! - `shadow` compares what the executors have written with what one connection writes.
//! - `batch` validates commits in order, and records them after their apply.

mod batch;
mod queue;
mod shadow;

pub use self::batch::{
    CommitBatch, MAX_BATCH_BUFFER_SIZE, are_all_deletions, create_pending_commit,
    is_batchable_transaction,
};
pub use self::queue::{
    is_backlog, is_queue_busy, is_queue_open, prefers_local_batches, queue_transaction,
    restore_reads, try_queue_marks, wait_for_commits,
};
