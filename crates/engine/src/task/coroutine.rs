//! Runs calls into SQLite on a coroutine, from which its callbacks can reach the [`Task`].

use std::time::Duration;

use tenure_protocol::SqlError;
use tenure_runtime::coroutine;
use tenure_runtime::cpu_share::EXEMPT_TIME;
use tenure_runtime::task::{CoroutineTask, TaskResources};

use super::Task;

/// Calls [`coroutine::run`].
pub fn run_coroutine<T>(
    task: &Task,
    function: impl FnOnce() -> Result<T, SqlError>,
) -> impl Future<Output = Result<T, SqlError>> {
    coroutine::run(task, function)
}

/// Returns `None` outside a coroutine.
#[inline]
pub fn with_current_task<T>(function: impl FnOnce(&Task) -> T) -> Option<T> {
    coroutine::with_current_task(function)
}

impl CoroutineTask for Task {
    #[inline]
    fn get_resources(&self) -> TaskResources<'_> {
        TaskResources {
            control: &self.control,
            failure: &self.failure,
            usage: &self.usage,
            cpu_share: &self.context.cpu_share,
            stall_budget: &self.context.stall_budget,
            memory_account: &self.context.memory_account,
        }
    }

    fn is_committing(&self) -> bool {
        Task::is_committing(self)
    }

    fn check_interrupt(&self) -> Result<(), SqlError> {
        Task::check_interrupt(self)
    }

    fn check_work_limit(&self) -> Result<(), SqlError> {
        Task::check_work_limit(self)
    }

    fn must_wait_for_slice(&self) -> bool {
        if self.context.cpu_share.yields_always.get() {
            return self.usage.can_yield;
        }
        self.usage.can_yield
            && self.usage.cpu_time.get() > EXEMPT_TIME.max(self.usage.min_preemption_time.get())
            && !(self.context.cpu_share)
                .can_continue(self.usage.cpu_time.get(), self.usage.has_priority.get())
    }

    /// A worker has no short requests whose latency that would protect.
    fn must_pause_for_stalls(&self) -> bool {
        self.usage.can_yield
            && self.remote_pages.is_none()
            && self.usage.has_large_value()
            && self.context.stall_budget.is_exceeded()
            && self.check_interrupt().is_ok()
    }

    fn count_progress_check(&self) {
        (self.progress.check_count).update(|count| count.saturating_add(1));
    }

    fn count_wait(&self) {
        self.progress.wait_count.update(|count| count + 1);
    }

    fn add_work_time(&self, duration: Duration) {
        self.progress.add_work_time(duration);
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use tenure_protocol::SqlState;
    use tenure_runtime::coroutine::{
        WORK_PER_PROGRESS_CHECK, record_allocation, record_instructions,
    };
    use tenure_runtime::task::Interrupt;

    use super::*;
    use crate::DatabaseConfig;
    use crate::task::TaskContext;

    #[tokio::test]
    async fn interrupt_is_delivered_although_every_check_falls_on_an_allocation() {
        let context = Rc::new(TaskContext::new(&DatabaseConfig::default()));
        let task = Task::new(context, Default::default());
        task.control.interrupt(Interrupt::Cancel);
        let process_row = |_| {
            record_allocation(WORK_PER_PROGRESS_CHECK);
            record_instructions(1)
        };
        let result = run_coroutine(&task, || (0..100).try_for_each(process_row)).await;
        assert_eq!(result.unwrap_err().state, SqlState::QUERY_CANCELED);
    }
}
