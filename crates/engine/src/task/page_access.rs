//! Gives the pages crate access to the current [`Task`].

use std::rc::Rc;

use tenure_pages::{PageMiss, PageTask, RemotePages};
use tenure_protocol::SqlError;
use tenure_protocol::messages::compute_control::CommitProgress;
use tenure_protocol::outcome::RecordOrigin;
use tenure_runtime::spill_file::SpillSpace;
use tokio::time::Instant;

use super::{Task, with_current_task};

/// The engine's [`tenure_pages::TaskAccessor`].
pub fn with_page_task(function: &mut dyn FnMut(&dyn PageTask)) {
    with_current_task(|task| function(task));
}

impl PageTask for Task {
    fn get_remote_pages(&self) -> Option<Rc<RemotePages>> {
        self.remote_pages.clone()
    }

    fn try_defer_miss(&self, miss: &PageMiss) -> bool {
        Task::try_defer_miss(self, miss)
    }

    fn check_write_access(&self) -> Result<(), SqlError> {
        Task::check_write_access(self)
    }

    fn get_max_size_bytes(&self) -> Option<u64> {
        Task::get_max_size_bytes(self)
    }

    fn get_spill_space(&self) -> &Rc<SpillSpace> {
        &self.context.spill_space
    }

    fn forbid_move(&self) {
        self.progress.forbid_move();
    }

    fn begin_commit(&self) -> Result<(), SqlError> {
        Task::begin_commit(self)
    }

    fn postpone_commit(&self) {
        Task::postpone_commit(self);
    }

    fn take_record_origin(&self) -> RecordOrigin {
        self.record_origin.take()
    }

    fn record_page_wait(&self, started_at: Instant) {
        self.progress.record_page_wait(started_at);
    }

    fn add_read_pages(&self, page_count: u64) {
        (self.progress.read_page_count).update(|count| count + page_count);
    }

    fn set_changed_page_count(&self, page_count: u64) {
        self.progress.changed_page_count.set(page_count);
    }

    fn set_commit_progress(&self, progress: Option<CommitProgress>) {
        self.progress.commit.set(progress);
    }
}
