//! What a [coroutine](crate::coroutine) needs of the request that it runs for.

mod control;
mod errors;
mod failure;
mod usage;

use std::sync::Arc;
use std::time::Duration;

use tenure_protocol::SqlError;

pub use self::control::{Interrupt, TaskControl};
pub use self::errors::{
    create_stop_error, create_suspension_error, is_stop_error, is_suspension_error,
};
pub use self::failure::CallbackFailure;
pub use self::usage::ResourceUsage;
use crate::cpu_share::CpuShare;
use crate::memory::MemoryAccount;
use crate::stall_budget::StallBudget;

/// The parts of a task that a coroutine uses without a virtual call, as it does at every allocation.
pub struct TaskResources<'a> {
    pub control: &'a TaskControl,
    pub failure: &'a CallbackFailure,
    pub usage: &'a ResourceUsage,
    pub cpu_share: &'a CpuShare,
    pub stall_budget: &'a StallBudget,
    pub memory_account: &'a Arc<MemoryAccount>,
}

/// A running request, which decides when its coroutine yields and when it fails.
pub trait CoroutineTask: 'static {
    fn get_resources(&self) -> TaskResources<'_>;

    /// Returns whether the task is past the point at which it can yield or be interrupted.
    fn is_committing(&self) -> bool;

    fn check_interrupt(&self) -> Result<(), SqlError>;

    /// Fails if the task has worked for longer than it may on this thread.
    fn check_work_limit(&self) -> Result<(), SqlError>;

    fn must_wait_for_slice(&self) -> bool;

    fn must_pause_for_stalls(&self) -> bool;

    /// Follows about 10 µs of work.
    fn count_progress_check(&self);

    /// Precedes each wait for a future.
    fn count_wait(&self);

    /// `duration` is the time for which the coroutine has run since the last call.
    fn add_work_time(&self, duration: Duration);
}
