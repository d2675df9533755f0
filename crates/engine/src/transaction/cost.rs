//! What the steps of a transaction took, which predicts what running them again takes.

use std::ops::{AddAssign, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Cost {
    /// Excludes compilation.
    pub cpu_time: Duration,
    /// For compilation, pages and background threads, but not for locks or the client.
    pub wait_time: Duration,
    /// Reads from the page cache, which a smaller one may miss.
    pub page_read_count: u64,
}

impl AddAssign for Cost {
    fn add_assign(&mut self, other: Self) {
        self.cpu_time += other.cpu_time;
        self.wait_time += other.wait_time;
        self.page_read_count += other.page_read_count;
    }
}

impl Sub for Cost {
    type Output = Self;

    /// Saturates at zero.
    fn sub(self, other: Self) -> Self {
        Self {
            cpu_time: self.cpu_time.saturating_sub(other.cpu_time),
            wait_time: self.wait_time.saturating_sub(other.wait_time),
            page_read_count: self.page_read_count.saturating_sub(other.page_read_count),
        }
    }
}
