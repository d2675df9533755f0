//! What the databases of one node need to share its threads, memory and disk. It knows neither SQL nor pages.
//!
//! - [`coroutine`] lets a synchronous call wait for a future, and [`task`] is what it needs of a request.
//! - [`cpu_share`] and [`stall_budget`] divide a thread between databases, and [`run_queue`] a database's share between its statements.
//! - [`memory`] bounds their memory, with the counts of [`counting_allocator`] and the [`limits`] of each.
//! - [`spill_file`] takes what a large transaction cannot keep in memory.
//!
//! Only `coroutine`, `coroutine_stack`, `locality`, `writeback` and the two allocators use `unsafe`.

pub mod caching_allocator;
pub mod clock;
pub mod coroutine;
pub mod coroutine_stack;
pub mod counting_allocator;
pub mod cpu_share;
pub mod limits;
pub mod locality;
pub mod memory;
pub mod run_queue;
pub mod spill_file;
pub mod stall_budget;
pub mod task;
mod writeback;
