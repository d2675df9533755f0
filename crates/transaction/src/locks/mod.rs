//! The locks of one database.
//!
//! *Required* locks exclude each other as in PostgreSQL: those on rows, unique keys, tables, the database
//! and advisory keys. *Optional* locks, predicted locks and read locks only turn a likely failure of
//! validation into a wait, so they give way rather than cause an error.
//!
//! All waits are in one graph. A deadlock is resolved by the wait that closes it.

mod deadlock;
mod intentions;
mod listing;
mod lock;
mod mode;
mod owner;
mod read_locks;
mod request;
mod table;
mod transfer;
mod waits;

pub use mode::{LockMode, TableMode};
pub use owner::{LockPosition, WaitOutcome};
pub use request::{AdvisoryKey, LockKind, LockRequest, LockTarget};
pub use table::LockTable;
pub use transfer::{LockDelta, LockExporter, LockTableImage};
