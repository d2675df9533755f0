//! SQLite over a versioned page cache that commits page deltas.
//!
//! A [`Database`] runs the requests of many sessions on one thread. It holds no durable data: a page
//! miss becomes a fetch from [`Storage`], and a commit becomes a log record appended to it. Readers
//! see a snapshot and wait for nobody. A transaction locks the rows that it writes and keeps them in a
//! buffer, which its commit applies to the pages. It releases its locks at that local commit, so the
//! caller must hold each reply until its [`Completion::gate_lsn`] is durable.
//!
//! From the top down:
//!
//! - `freeze`, `transfer` and `handoff` move a database's sessions and cache to another writer.
//! - `migration` converts what earlier releases stored, between requests.
//! - `request` runs the steps of one request.
//! - `shared` is the state that the requests of one database share.
//! - `session` and `transaction` are what is left between requests.
//! - `locks` makes transactions wait for each other, and a `row_tracker` tells an index build what they have changed.
//! - `workers` runs long queries on other threads.
//! - `connection` is a pooled SQLite connection with its statement cache.
//! - `sqlite` wraps the C interface, and `coroutine` lets a call into it wait, on a `coroutine_stack`.
//!   Only these, `writeback` and the process's `caching_allocator` and `counting_allocator` use `unsafe`.
//! - `foreign_keys` orders the actions and checks of foreign keys.
//! - `pages` is the file that SQLite sees. A `spill_file` takes what a large transaction cannot keep in memory.
//! - `cpu_share`, `memory` and `deallocation` divide the thread and the node between databases.

mod caching_allocator;
mod changed_rows;
mod clause_state;
mod config;
mod connection;
mod coroutine;
mod coroutine_stack;
mod counting_allocator;
mod cpu_share;
mod database;
mod deallocation;
mod foreign_keys;
mod freeze;
mod handoff;
mod interface;
mod locks;
mod long_statements;
mod memory;
mod migration;
mod pages;
mod prefetch;
mod request;
mod row_tracker;
mod sequences;
mod session;
mod shared;
mod spill_file;
mod sqlite;
mod stall_budget;
mod step_inputs;
mod task;
mod transaction;
mod transfer;
mod workers;
mod writeback;

pub use caching_allocator::CachingAllocator;
pub use config::{DatabaseConfig, Limits};
pub use connection::HotStatement;
pub use counting_allocator::{CountingAllocator, measure_peak_memory};
pub use cpu_share::get_thread_time;
pub use database::{Database, Statistics};
pub use deallocation::ReleasedMemory;
pub use freeze::Blocker;
pub use interface::{Completion, EngineError, OutputSink, Storage};
pub use memory::NodeMemory;
pub use pages::{STORED_FORMS_FIELD, write_form_record};
pub use prefetch::Prefetch;
pub use request::WorkerBatch;
pub use sqlite::initialize_sqlite;
pub use sqlite::{
    StaticEnvironment, confine_definition, convert_result, convert_value, enable_key_queue,
    keeps_stored_forms, load_file_types, load_schema_with_limits, register_dialect_functions,
    register_row_source,
};
pub use task::BlockReason;
pub use tenure_sql::SessionSignal;
pub use tenure_sql::extract_settings;
pub use tenure_sql::schema::Migration;
pub use transfer::{TempExporter, TempImporter, TempPart, TransactionExporter, TransferFormat};
pub use workers::{Worker, WorkerConfig, WorkerPool};
