//! What the pages need of the request that reads or writes them.

use std::rc::Rc;

use tenure_protocol::SqlError;
use tenure_protocol::messages::compute_control::CommitProgress;
use tenure_protocol::outcome::RecordOrigin;
use tenure_runtime::spill_file::SpillSpace;
use tenure_runtime::task::CoroutineTask;
use tokio::time::Instant;

use crate::{PageMiss, PageStore, RemotePages};

/// Calls its argument with the task of the running coroutine, and does nothing outside one.
pub type TaskAccessor = fn(&mut dyn FnMut(&dyn PageTask));

/// A read of a cached page calls none of these methods.
pub trait PageTask: CoroutineTask {
    /// Returns the source of the pages of a task on a worker thread.
    fn get_remote_pages(&self) -> Option<Rc<RemotePages>>;

    /// Returns whether the read must fail, so that the task fetches the page outside SQLite.
    fn try_defer_miss(&self, miss: &PageMiss) -> bool;

    fn check_write_access(&self) -> Result<(), SqlError>;

    /// Returns the size to which the task may grow the database.
    fn get_max_size_bytes(&self) -> Option<u64>;

    fn get_spill_space(&self) -> &Rc<SpillSpace>;

    /// Precedes a spill of the transaction's private pages, which then cannot move to another writer.
    fn forbid_move(&self);

    /// Passes the point after which the task can no longer be interrupted.
    fn begin_commit(&self) -> Result<(), SqlError>;

    /// Lets the task yield and be interrupted again, until the next [`Self::begin_commit`].
    fn postpone_commit(&self);

    /// Returns the origin of the record that the task commits now. That of its next one is unknown.
    fn take_record_origin(&self) -> RecordOrigin;

    fn record_page_wait(&self, started_at: Instant);

    fn add_read_pages(&self, page_count: u64);

    fn set_changed_page_count(&self, page_count: u64);

    fn set_commit_progress(&self, progress: Option<CommitProgress>);
}

impl PageStore {
    /// Returns `None` outside a coroutine.
    pub(crate) fn with_task<T>(&self, function: impl FnOnce(&dyn PageTask) -> T) -> Option<T> {
        let (mut function, mut output) = (Some(function), None);
        (self.task_accessor)(&mut |task| output = function.take().map(|function| function(task)));
        output
    }
}
