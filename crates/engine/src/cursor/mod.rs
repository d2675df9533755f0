//! Returns the rows of a query, all at once or a limited number for each fetch.
//!
//! - `portal` produces and sends the rows, and `repetition` starts a query again.
//! - `declaration` keeps a cursor until its first fetch, and `table_changes` checks that its tables are unchanged then.
//! - `calls` makes the calls of a cursor's select list at each fetch.
//! - `row_locks`, `recheck` and `temp_rows` check a row that a locking clause has produced ahead of its fetch.
//! - `snapshots` moves a transaction with open cursors to a newer snapshot.

pub mod calls;
pub mod declaration;
pub mod portal;
pub mod recheck;
pub mod repetition;
pub mod row_locks;
pub mod snapshots;
pub mod table_changes;
pub mod temp_rows;
