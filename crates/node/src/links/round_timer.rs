//! Estimates how long this thread may wait for a CPU, from how late its rounds begin.

use std::time::Duration;

use super::{PING_TIMEOUT, ROUND_INTERVAL};

/// Timers fire this late on an idle host.
const TIMER_RESOLUTION: Duration = Duration::from_millis(2);
/// The mean covers about this many rounds.
const MEAN_ROUND_COUNT: u32 = 32;
/// A round trip waits for a CPU several times, in threads that are not measured too.
const MEAN_DELAY_FACTOR: u32 = 8;

#[derive(Clone, Debug, Default)]
pub(super) struct RoundTimer {
    next_round_at: Duration,
    /// Covers one stall, and halves every five rounds.
    peak_delay: Duration,
    /// Covers lasting contention.
    mean_delay: Duration,
}

impl RoundTimer {
    pub fn begin_round(&mut self, now: Duration) {
        let delay = self.get_current_delay(now);
        self.peak_delay = self.peak_delay.max(delay) * 7 / 8;
        self.mean_delay = (self.mean_delay * (MEAN_ROUND_COUNT - 1) + delay.min(ROUND_INTERVAL))
            / MEAN_ROUND_COUNT;
        self.next_round_at = now + ROUND_INTERVAL;
    }

    /// A thread that resumes may answer a ping before its round, so an overdue round counts.
    pub fn get_scheduling_delay(&self, now: Duration) -> Duration {
        self.get_current_delay(now).max(self.peak_delay) + self.mean_delay * MEAN_DELAY_FACTOR
    }

    fn get_current_delay(&self, now: Duration) -> Duration {
        now.saturating_sub(self.next_round_at + TIMER_RESOLUTION)
            .min(PING_TIMEOUT)
    }
}
