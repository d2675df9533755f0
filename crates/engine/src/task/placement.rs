//! Ends an attempt of a query that should run on another kind of thread.

use std::cell::Cell;
use std::time::Duration;

use tenure_protocol::SqlError;
use tenure_runtime::task::create_stop_error;

use super::Task;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Placement {
    /// It starts on the writer's thread, and moves if it turns out to be long.
    #[default]
    Undecided,
    Worker,
    /// It needs state that only the writer's thread has.
    Writer,
}

#[derive(Default)]
pub struct StepPlacement {
    /// What earlier attempts of the step have shown.
    pub decision: Cell<Placement>,
    /// The step's work time at which the running attempt stops, to run again on a worker.
    pub work_limit: Cell<Option<Duration>>,
}

impl Task {
    /// Fails from the time that the attempt exceeds [`StepPlacement::work_limit`].
    pub fn check_work_limit(&self) -> Result<(), SqlError> {
        let limit = self.placement.work_limit.get();
        if limit.is_none_or(|limit| self.progress.work_time.get() <= limit) {
            return Ok(());
        }
        self.placement.decision.set(Placement::Worker);
        Err(create_stop_error())
    }

    /// Precedes a use of anything that a worker lacks, or that must not be repeated.
    pub fn require_writer_thread(&self) -> Result<(), SqlError> {
        let decision = &self.placement.decision;
        let is_moving =
            decision.get() == Placement::Worker && self.placement.work_limit.get().is_some();
        if !is_moving {
            decision.set(Placement::Writer);
            self.placement.work_limit.set(None);
        }
        if is_moving || self.remote_pages.is_some() {
            self.failure.report_error(create_stop_error());
            return Err(create_stop_error());
        }
        Ok(())
    }
}
