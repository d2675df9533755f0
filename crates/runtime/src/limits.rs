//! The limits of one database.

use tenure_protocol::{SqlError, SqlState};

/// A transaction whose buffer would be larger writes pages instead.
const MAX_BUFFER_SIZE: usize = 32 << 20;
/// So does one whose statement would add more. That statement starts again, and this bounds the lost work.
const MAX_STATEMENT_BUFFER_SIZE: usize = 8 << 20;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub max_database_size_bytes: u64,
    /// The pages that one transaction changes.
    pub max_transaction_size_bytes: usize,
    /// A transaction's changed pages go to disk beyond this size, and each intermediate result of a write
    /// beyond a quarter of it. A commit whose record would exceed an eighth is staged.
    pub spill_threshold_bytes: usize,
    /// All that is on disk.
    pub max_spill_size_bytes: u64,
    /// The temp tables, sorts and other intermediate results of all sessions together.
    pub max_temp_size_bytes: usize,
    /// What SQLite allocates for all sessions together: plans, values and rollback journals.
    pub max_memory_bytes: usize,
    /// Rows that cannot be streamed: those of a write, and those that the open cursors of a
    /// transaction have left when it writes.
    pub max_buffered_rows_size_bytes: usize,
    /// One string, blob or row.
    pub max_value_size_bytes: usize,
    pub max_sql_size_bytes: usize,
    pub max_savepoint_count: usize,
    pub max_cursor_count: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_database_size_bytes: 64 << 30,
            max_transaction_size_bytes: usize::MAX,
            spill_threshold_bytes: 64 << 20,
            max_spill_size_bytes: 256 << 30,
            max_temp_size_bytes: 512 << 20,
            max_memory_bytes: 1 << 30,
            max_buffered_rows_size_bytes: 64 << 20,
            max_value_size_bytes: 32 << 20,
            max_sql_size_bytes: 16 << 20,
            max_savepoint_count: 10_000,
            max_cursor_count: 100,
        }
    }
}

impl Limits {
    /// Returns the size to which the next statement may grow a buffer of `initial_size` bytes.
    pub fn get_max_buffer_size(&self, initial_size: usize) -> usize {
        MAX_BUFFER_SIZE
            .min(initial_size + MAX_STATEMENT_BUFFER_SIZE)
            .min(self.max_transaction_size_bytes.min(self.max_memory_bytes) / 4)
    }
}

pub fn create_limit_error(state: SqlState, subject: &str, limit_bytes: u64) -> SqlError {
    SqlError::new(
        state,
        format!("{subject} exceeds the limit of {limit_bytes} bytes"),
    )
}
