//! What functions and codecs need from the engine that runs them.

use jiff::tz::TimeZone;
use tenure_protocol::statement::IntervalStyle;
use tenure_protocol::{SessionIsolation, SqlError, SqlState};

/// Applies where the engine sets no limit.
const MAX_VALUE_SIZE: usize = 64 << 20;

/// The sources of nondeterminism, which a restarted statement repeats, and the limits on time and memory.
pub trait Environment {
    /// Returns when the current statement started.
    fn get_unix_time_micros(&self) -> i64;

    /// Returns the Unix time at which the current transaction started.
    fn get_transaction_time_micros(&self) -> i64 {
        self.get_unix_time_micros()
    }

    fn get_time_zone(&self) -> TimeZone {
        TimeZone::UTC
    }

    fn get_interval_style(&self) -> IntervalStyle {
        IntervalStyle::default()
    }

    fn get_database_name(&self) -> String {
        String::new()
    }

    fn get_process_id(&self) -> i32 {
        0
    }

    /// Returns the process ids of the sessions for whose locks the one with `process_id` waits.
    fn list_blocking_processes(&self, _process_id: i64) -> Vec<i32> {
        Vec::new()
    }

    fn get_isolation(&self) -> SessionIsolation {
        SessionIsolation::default()
    }

    fn fill_random(&self, bytes: &mut [u8]);

    /// Lets other work run, and fails if the statement is interrupted. A `cost` of 1 is about that of
    /// scanning one byte.
    fn record_work(&self, _cost: usize) -> Result<(), SqlError> {
        Ok(())
    }

    /// Fails if a value of `size` bytes would be too large, or memory has no room for it.
    fn check_value_size(&self, size: usize) -> Result<(), SqlError> {
        check_size_limit(size, MAX_VALUE_SIZE)
    }
}

pub(crate) fn check_size_limit(size: usize, limit: usize) -> Result<(), SqlError> {
    if size <= limit {
        return Ok(());
    }
    let message = format!("a value exceeds the limit of {limit} bytes");
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
}

/// For code whose result an index may store, and that therefore must not see a session.
pub struct NoEnvironment;

impl Environment for NoEnvironment {
    fn get_unix_time_micros(&self) -> i64 {
        // Out of range, so that text such as `now` is refused.
        i64::MAX / 2
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        bytes.fill(0);
    }
}
