//! The stages that [`execution`](crate::execution) runs for one statement, and what they share.
//!
//! - `preparation`, `admission` and `outcome` precede and follow each run. `advisory`, `table_locks` and `read_locks` take its locks.
//! - `nested` runs the statements inside one: those of routines, triggers and writes in `WITH`.
//! - `observation` finds the commits that a reply reveals.
//! - `sequences` gives a statement their values, and `high_water_marks` logs those that no commit has stored.
//! - `attempts` undoes a statement that must restart, and waits for what it lacked.
//! - `latest_snapshot_retry` runs a `REPEATABLE READ` statement at the head, for its constraints.
//! - `exclusive` gives a transaction the whole database, and `snapshots` chooses what it sees.
//! - `placement` chooses between the writer's thread and a worker for a query, and `run_queue` limits how many long statements run.
//! - `scope` gives a transaction a connection, and `output` collects what the client gets.

pub mod admission;
pub mod advisory;
pub mod attempts;
pub mod exclusive;
pub mod high_water_marks;
pub mod latest_snapshot_retry;
pub mod nested;
pub mod observation;
pub mod outcome;
pub mod output;
pub mod placement;
pub mod preparation;
pub mod read_locks;
pub mod run_queue;
pub mod scope;
pub mod sequences;
pub mod snapshots;
pub mod table_locks;
#[cfg(test)]
mod tests;
