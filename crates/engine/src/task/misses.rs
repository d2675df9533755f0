//! Ends an attempt at a page miss, so that its request can fetch the page outside SQLite.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use tenure_pages::PageMiss;

use super::Task;

#[derive(Default)]
pub(super) struct MissDeferral {
    /// The task's CPU time at the start of an attempt whose misses are deferred.
    start: Cell<Option<Duration>>,
    first_miss: RefCell<Option<PageMiss>>,
}

impl Task {
    pub fn set_miss_deferral(&self, is_enabled: bool) {
        self.progress.lookahead.restore_flag();
        self.misses
            .start
            .set(is_enabled.then(|| self.usage.cpu_time.get()));
    }

    /// Returns whether the read must fail instead of waiting for its page. An attempt that has run for a
    /// time slice waits, since it would be expensive to repeat.
    pub fn try_defer_miss(&self, miss: &PageMiss) -> bool {
        let is_short =
            |start| self.usage.cpu_time.get() - start < self.context.cpu_share.time_slice;
        let is_deferred = !self.is_committing()
            && !self.progress.has_sent_partial.get()
            && self.misses.start.get().is_some_and(is_short);
        if is_deferred {
            (self.misses.first_miss.borrow_mut()).get_or_insert_with(|| miss.clone());
        }
        is_deferred
    }

    pub fn has_deferred_miss(&self) -> bool {
        self.misses.first_miss.borrow().is_some()
    }

    /// Returns the miss that ended the last attempt.
    pub fn take_deferred_miss(&self) -> Option<PageMiss> {
        (self.misses.first_miss.take()).inspect(|_| self.progress.lookahead.record_miss())
    }
}
