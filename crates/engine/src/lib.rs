//! SQLite over a versioned page cache that commits page deltas.
//!
//! A [`Database`] runs the requests of many sessions on one thread. It holds no durable data: a page
//! miss becomes a fetch from [`Storage`], and a commit becomes one log record appended to it. Readers
//! see a snapshot and wait for nobody. Writers queue for one lock, which they release at the local
//! commit, so the caller must hold each reply until its [`Completion::gate_lsn`] is durable. An
//! interactive transaction may write optimistically, and take that lock only to validate and commit.
//!
//! From the top down:
//!
//! - `request` runs the steps of one request: transactions, the write lock, cursors and output.
//! - `session` keeps what is left between requests.
//! - `concurrency`, `row_locks`, `rowids` and `trace` support optimistic transactions.
//! - `connection` is a pooled SQLite connection with its statement cache.
//! - `sqlite` wraps the C interface, and `coroutine` lets a call into it wait, on a `coroutine_stack`.
//!   Only these and `block_cache`, the process's allocator, use `unsafe`.
//! - `pages` is the file that SQLite sees.
//! - `cpu_share` and `memory` divide the thread and the node between databases.

mod block_cache;
mod concurrency;
mod config;
mod connection;
mod coroutine;
mod coroutine_stack;
mod cpu_share;
mod database;
mod freeze;
mod handoff;
mod interface;
mod memory;
mod pages;
mod prefetch;
mod request;
mod row_locks;
mod rowids;
mod session;
mod sqlite;
mod stall_budget;
mod task;
mod trace;
mod transfer;
mod write_lock;

pub use block_cache::CachingAllocator;
pub use config::{DatabaseConfig, Limits};
pub use connection::HotStatement;
pub use cpu_share::get_thread_time;
pub use database::{Database, Statistics};
pub use freeze::{BlockReason, Blocker};
pub use handoff::TempImage;
pub use interface::{Completion, EngineError, OutputSink, Storage};
pub use memory::NodeMemory;
pub use prefetch::Prefetch;
pub use sqlite::initialize_sqlite;
pub use sqlite::{confine_definition, convert_result, convert_value, register_dialect_functions};
pub use transfer::TransactionExporter;
