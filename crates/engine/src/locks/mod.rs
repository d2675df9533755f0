//! The locks of one database.
//!
//! Only validation and the [`WriteLock`] make transactions serializable. Every lock in the
//! [`LockTable`] is advisory: it turns a likely failure of validation into a wait. So a lock may cover
//! too much or too little, and a deadlock can end with one side ignoring the other's lock.

mod deadlock;
mod expiry;
mod holders;
mod key;
mod predictions;
mod queue;
mod table;
mod target;
mod ticket;
mod write_lock;

pub use expiry::MIN_PREDICTED_LOCK_TIMEOUT;
pub use key::Key;
pub use predictions::{Fingerprint, Predictions, ReadContext};
pub use table::{HeldLock, LockTable, WaitOutcome};
pub use target::{
    ColumnFilter, KeyFilter, LockMode, LockPurpose, LockRequest, LockTarget, RowKey, RowWrite,
    TableKey,
};
pub use ticket::{Ticket, Tickets};
pub use write_lock::{WriteGuard, WriteLock};
