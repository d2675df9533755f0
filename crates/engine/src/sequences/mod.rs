//! Generates the ids of `serial`, identity and `AUTOINCREMENT` columns, and plain rowids.
//!
//! A sequence is a counter in memory, outside transactions. Its table's row of `sqlite_sequence` holds its
//! high-water *mark*, above which a writer without that counter starts. Three rules keep a value from being
//! given twice:
//!
//! 1. Every commit stores the [`SequenceHighWaterMarks`] that are due.
//! 2. A statement that has passed a mark and does not commit logs a new one before it replies.
//! 3. A writer that has exported its counters continues above their marks, since the candidate may have
//!    given the values below them without logging anything.
//!
//! As in PostgreSQL, a restart or a new increment creates another counter, which a rollback discards, and other
//! sessions wait for that transaction. Nothing here does I/O:
//! `sqlite/sequence_hook.rs` and `statement/sequences.rs` connect it to SQLite and to the log.

mod changes;
mod counter;
mod counters;
mod read_order;
mod redefinition;
mod rowids;
mod state;
mod statement;
#[cfg(test)]
mod tests;
mod usage;

pub use self::counters::{SequenceHighWaterMarks, Values};
pub use self::redefinition::{StoredTable, StoredTables};
pub use self::rowids::find_free_rowid;
pub use self::state::{SequencePosition, Sequences};
pub use self::statement::{SequenceRow, StatementSequences};
