//! The locks of one database on its writer's thread.
//!
//! [`tenure_transaction::LockTable`] decides who holds and who waits. This adds what needs a clock or a
//! task: wake-ups, timeouts, and the prediction of which reads to lock.

mod advisory;
mod database_locks;
mod predictions;
mod read_recorder;
mod reads;
mod release_history;
mod scan_locks;
mod state;
mod status;
mod table_changes;
mod timeouts;
mod transfer;
mod unwritten_locks;
mod waiter;
mod write_lock;

pub use advisory::{AdvisoryLock, AdvisoryLocks};
pub use database_locks::Locks;
pub use predictions::{Predictions, ReadContext};
pub use read_recorder::{ReadRecorder, RecordingGuard};
pub use reads::{ReadLockOutcome, ReadingStatement};
pub use release_history::ReleaseHistory;
pub use table_changes::TableChanges;
pub use tenure_transaction::AdvisoryKey;
pub use transfer::LocksImage;
pub use waiter::{LockWaiter, wait_for_resumptions};
pub use write_lock::{WriteGuard, WriteLock};
