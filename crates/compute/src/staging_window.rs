//! Decides how many records of a large commit are uncommitted at a time.
//!
//! The commits of other databases wait behind them, so it is normally one. But then a commit of 10 MB takes 80 syncs, during
//! which its database commits nothing else. So the window grows while syncs are slow, unless their size is the reason.

use std::time::Duration;

/// A faster sync commits more than 30 MB/s with one record.
const MIN_SLOW_WAIT: Duration = Duration::from_millis(4);
const MAX_RECORD_COUNT: u32 = 32;

#[derive(Clone, Copy, Debug, Default)]
pub struct StagingWindow {
    /// The window has this many records after its first.
    further_record_count: u32,
    /// The index in the run of the window's first record.
    start_index: u32,
    last_wait: Option<Duration>,
}

impl StagingWindow {
    /// Returns whether the record at `index` of the run need not wait for the earlier ones to commit.
    pub fn contains(self, index: u32) -> bool {
        index > self.start_index && index - self.start_index <= self.further_record_count
    }

    /// Returns the window that starts with the record at `index`, which has waited for `wait`.
    pub fn advance_to(self, index: u32, wait: Duration) -> Self {
        if index == 0 {
            return Self::default();
        }
        let record_count = self.further_record_count + 1;
        let is_bound_by_latency =
            wait >= MIN_SLOW_WAIT && self.last_wait.is_none_or(|it| wait <= it + it / 2);
        Self {
            further_record_count: match is_bound_by_latency {
                true => (2 * record_count).min(MAX_RECORD_COUNT) - 1,
                false => record_count.div_ceil(2) - 1,
            },
            start_index: index,
            last_wait: Some(wait),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of records in each window of a run of 100.
    fn list_window_lengths(latency_us: u64, record_time_us: u64) -> Vec<u64> {
        let (mut window, mut lengths) = (StagingWindow::default(), Vec::new());
        for index in 0..100 {
            if !window.contains(index) {
                let wait_us = latency_us + record_time_us * lengths.last().unwrap_or(&0);
                window = window.advance_to(index, Duration::from_micros(wait_us));
                lengths.push(0);
            }
            *lengths.last_mut().unwrap() += 1;
        }
        lengths
    }

    #[test]
    fn window_grows_only_under_a_long_latency() {
        assert_eq!(
            list_window_lengths(80_000, 500),
            [1, 2, 4, 8, 16, 32, 32, 5]
        );
        assert_eq!(list_window_lengths(1000, 500), [1; 100]);
        assert_eq!(list_window_lengths(1000, 10_000).iter().max(), Some(&2));
    }
}
