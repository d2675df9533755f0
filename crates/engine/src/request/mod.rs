//! Runs requests. Each module imports only those below it in this list.
//!
//! - `worker_batch`, `batch` and `commit_batch` run the short requests of several sessions together.
//! - `running` takes a session out of the table, and runs the steps of its request in order.
//! - `pause` lets a handoff copy the transaction of a step that waits for a lock.
//! - `step` runs one step, in the session's transaction or in one of its own.
//! - `commit` and `savepoint` end a transaction or a part of it.
//! - `reordering` commits a transaction before one whose row it has missed through `SKIP LOCKED`.
//! - `statement` runs one statement. `write`, `advisory`, `table_locks` and `read_locks` are parts of that.
//! - `nested` runs the statements inside one: those of routines, triggers and writes in `WITH`.
//! - `observation` finds the commits that a reply reveals.
//! - `sequences` gives a statement their values, and `marks` logs those that no commit has stored.
//! - `attempts` undoes a statement that must restart, and waits for what it lacked.
//! - `index_change` does the long part of `CREATE INDEX` and `DROP INDEX` beside other commits.
//! - `exclusive` gives a transaction the whole database, and `snapshots` chooses what it sees.
//! - `portal_snapshots` moves a transaction with open cursors to a newer snapshot.
//! - `pending_rows` makes the calls of a cursor's select list at each fetch.
//! - `portal` produces and sends the rows of a query, and `recheck` updates those that it has locked.
//! - `placement` chooses between the writer's thread and a worker for a query.
//! - `scope` gives a transaction a connection, and `output` collects what the client gets.

mod advisory;
mod attempts;
mod batch;
mod commit;
mod commit_batch;
mod exclusive;
mod head_attempts;
mod index_change;
mod marks;
mod migrations;
mod nested;
mod notifications;
mod observation;
mod oids;
mod outdated_definitions;
mod output;
mod pause;
mod pending_rows;
mod placement;
mod portal;
mod portal_locks;
mod portal_snapshots;
mod read_locks;
mod recheck;
mod reordering;
mod running;
mod savepoint;
mod scope;
mod sequences;
mod snapshots;
mod statement;
mod step;
mod table_locks;
mod temp_rows;
mod worker_batch;
mod write;

pub use self::batch::execute_batch;
pub use self::marks::log_exact_marks;
pub use self::running::execute_request;
pub use self::worker_batch::WorkerBatch;
