//! The locks of one database.
//!
//! Only validation and the [`WriteLock`] make transactions serializable. A lock on data in the
//! [`LockTable`] turns a likely failure of validation into a wait. It may cover too much, and a
//! deadlock can end with one side ignoring it. A client's advisory lock is never ignored.

mod advisory;
mod deadlock;
mod expiry;
mod holders;
mod key;
mod overlap;
mod predictions;
mod queue;
mod range_index;
mod range_rows;
mod release_history;
mod suspended_waits;
mod table;
mod target;
mod ticket;
mod write_lock;

pub use advisory::{AdvisoryKey, AdvisoryLock, AdvisoryLocks, LockScope};
pub use expiry::MIN_PREDICTED_LOCK_TIMEOUT;
pub use key::Key;
pub use predictions::{Fingerprint, Predictions, ReadContext};
pub use range_rows::RangeRows;
pub use release_history::ReleaseHistory;
pub use suspended_waits::SuspendedWaits;
pub use table::{HeldLock, LockTable, WaitOutcome};
#[cfg(test)]
pub use target::COMPARISON_COUNT;
pub use target::{
    ColumnFilter, ColumnRanges, KeyFilter, LockMode, LockPurpose, LockRequest, LockTarget, RowKey,
    RowWrite, TableKey,
};
pub use ticket::{Ticket, Tickets};
pub use write_lock::{WriteGuard, WriteLock};
