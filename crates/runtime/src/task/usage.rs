//! How much of the thread and of memory a task uses, and how it is scheduled.

use std::cell::Cell;
use std::time::Duration;

use crate::cpu_share::MIN_LARGE_VALUE_SIZE;
use crate::memory::Reservation;
use crate::run_queue::RunTicket;

#[derive(Default)]
pub struct ResourceUsage {
    pub cpu_time: Cell<Duration>,
    /// Bounds the size of the values that one instruction can process.
    pub largest_allocation_size: Cell<usize>,
    /// Set while SQLite allocates a buffer for many values, of which no instruction processes all at once.
    pub is_allocating_row_buffer: Cell<bool>,
    /// The last large value that a function built outside SQLite's memory, where it may yield.
    pub value_reservation: Cell<Option<Reservation>>,
    /// Set while SQLite copies a value for rusqlite, which panics if that fails.
    pub is_loading_values: Cell<bool>,
    /// Set while the engine runs its own SQL, whose results it reads with rusqlite.
    pub is_running_trusted_sql: Cell<bool>,
    /// Cleared for work that its caller cannot await.
    pub can_yield: bool,
    /// Set for a statement of a batch, which stops after this CPU time instead of yielding.
    pub speculation_limit: Option<Duration>,
    /// Other sessions wait for its session's row locks, so any delay of it delays them too.
    pub has_priority: Cell<bool>,
    /// It is not preempted before `cpu_time` exceeds this.
    pub min_preemption_time: Cell<Duration>,
    /// Present while a long statement lacks only CPU time to finish.
    pub run_ticket: Cell<Option<RunTicket>>,
}

impl ResourceUsage {
    #[inline]
    pub fn has_large_value(&self) -> bool {
        self.largest_allocation_size.get() >= MIN_LARGE_VALUE_SIZE
    }

    /// A chain of function calls never checks for an interrupt, so only a failed allocation stops it.
    #[inline]
    pub fn must_refuse_allocation(&self, size: usize) -> bool {
        const MAX_SPECULATIVE_TIME: Duration = Duration::from_millis(1);
        self.speculation_limit.is_some()
            && (self.cpu_time.get() > MAX_SPECULATIVE_TIME || size >= MIN_LARGE_VALUE_SIZE)
    }
}
