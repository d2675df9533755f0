//! SQLite over a versioned page cache that commits page deltas.
//!
//! A [`Database`] runs the requests of many sessions on one thread. It holds no durable data: a page
//! miss becomes a fetch from [`Storage`], and a commit becomes a log record appended to it. Readers
//! see a snapshot and wait for nobody. A transaction locks the rows that it writes and keeps them in a
//! buffer, which its commit applies to the pages. It releases its locks at that local commit, so the
//! caller must hold each reply until its [`Completion::gate_lsn`] is durable.
//!
//! From the top down. A module imports only those below it, with the exceptions that `tests/engine/import_order.rs` lists.
//!
//! - `handoff` moves a database's sessions and cache to another writer.
//! - `database` is the handle through which a writer uses the engine.
//! - `request` runs the steps of one request, commits, and batches.
//! - `execution` runs the attempts of one statement.
//! - `ddl` builds indexes, assigns OIDs and migrates what earlier releases stored.
//! - `cursor` returns the rows of a query.
//! - `statement` has the stages of an attempt, and runs the statements inside one.
//! - `commit` validates, applies and records the buffers of several sessions together.
//! - `state` is what a database and its sessions keep between requests.
//! - `workers` runs statements and applies commits on other threads.
//! - `transaction` is an open transaction, and the access of its statements to rows.
//! - `sequences` generates ids, and `locks` makes transactions wait for each other.
//! - `connection` is a pooled SQLite connection with its statement cache.
//! - `sqlite` wraps the C interface. Only it uses `unsafe`.
//! - `foreign_keys` orders the actions and checks of foreign keys.
//! - `task` and `row_state` are what SQLite's callbacks can reach of a running request.
//! - `explain` prints plans, and `counters` has what the statistics views count.
//! - `statistics` samples tables, and estimates numbers of rows for SQLite's planner.
//!
//! Below them, [`tenure_pages`] is the file that SQLite sees, and [`tenure_runtime`] lets a call into SQLite wait.

mod commit;
mod config;
mod connection;
mod counters;
mod cursor;
mod database;
mod ddl;
mod execution;
mod explain;
mod foreign_keys;
mod handoff;
mod interface;
mod locks;
mod request;
mod row_state;
mod sequences;
mod sqlite;
mod state;
mod statement;
mod statistics;
mod task;
mod transaction;
mod workers;

pub use config::DatabaseConfig;
pub use connection::HotStatement;
pub use database::{Database, Prefetch, ReleasedMemory, StandbyCache, Statistics};
pub use handoff::freeze::Blocker;
pub use handoff::transfer::{
    TempExporter, TempImporter, TempPart, TransactionExporter, TransferFormat,
};
pub use interface::{Completion, EngineError, OutputSink, RequestHost};
pub use request::{BatchOutcome, DirectBatch, QueuedBatch, WorkerBatch, may_join_batch};
pub use sqlite::{
    StaticEnvironment, confine_definition, convert_result, convert_value, enable_key_queue,
    initialize_sqlite, keeps_stored_forms, load_file_types, load_schema_with_limits,
    register_dialect_functions, register_row_source,
};
pub use task::BlockReason;
pub use tenure_pages::{STORED_FORMS_FIELD, Storage, write_form_record};
pub use tenure_runtime::caching_allocator::CachingAllocator;
pub use tenure_runtime::counting_allocator::{CountingAllocator, measure_peak_memory};
pub use tenure_runtime::cpu_share::get_thread_time;
pub use tenure_runtime::limits::Limits;
pub use tenure_runtime::locality::pin_in_place;
pub use tenure_runtime::memory::NodeMemory;
pub use tenure_sql::SessionSignal;
pub use tenure_sql::schema::Migration;
pub use workers::{ExecutorConfig, Worker, WorkerConfig, WorkerPool};
