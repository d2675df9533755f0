//! The wall clock.

use std::time::SystemTime;

pub fn get_unix_time_us() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .map_or(0, |elapsed| elapsed.as_micros() as u64)
}
