//! Chooses among the executors of one database.

use std::hash::BuildHasher;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use rustc_hash::FxBuildHasher;
use tenure_transaction::TreeId;

use super::Dispatcher;

pub(super) fn choose_executor_among(executor_count: usize, table: TreeId) -> usize {
    // Root pages are evenly spaced, so their remainders would favor some executors.
    (FxBuildHasher.hash_one(table) >> 32) as usize % executor_count
}

/// Counts statements in the queue of an executor, until it is dropped.
pub struct QueuedStatements(&'static AtomicUsize, usize);

impl Drop for QueuedStatements {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

impl Dispatcher {
    /// Returns how many executors the database uses. Their indexes start at 0.
    pub fn count_executors(&self) -> usize {
        self.workers.len()
    }

    /// Returns the executor whose caches probably have the plans and pages of `table`.
    pub fn choose_executor(&self, table: TreeId) -> usize {
        choose_executor_among(self.count_executors(), table)
    }

    /// Returns how many statements of all databases wait or run on the executor at `index`.
    pub fn get_queue_length(&self, index: usize) -> usize {
        self.workers[index].statement_count.load(Relaxed)
    }

    pub fn queue_statements(&self, index: usize, count: usize) -> QueuedStatements {
        let statement_count = &self.workers[index].statement_count;
        statement_count.fetch_add(count, Relaxed);
        QueuedStatements(statement_count, count)
    }

    /// Returns whether the writer has more work than one thread could do.
    pub fn is_active(&self) -> bool {
        self.count_executors() > 0 && self.backlog.is_active()
    }
}
