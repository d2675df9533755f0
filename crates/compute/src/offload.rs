//! Decides when a shard leaves its sockets and their codec to its link thread.
//!
//! That costs each request two more wakeups, so it needs a high rate and a backlog. The backlog then disappears,
//! and only a lower rate ends it.
//!
//! It is off by default: so far it has raised no peak, and it adds a fifth to the CPU of a commit. Use `auto` once the
//! engine leaves sockets and codec as the largest part of the shard's time.
//! `journal/decisions/engine/link-thread.md` has the measurements.

use std::time::Duration;

use tokio::time::Instant;

/// The load of each window decides for the next.
const WINDOW: Duration = Duration::from_millis(50);
/// In requests per second.
const MIN_START_RATE: f64 = 22_000.0;
const MIN_CONTINUATION_RATE: f64 = 16_000.0;
/// The mean number of requests in a turn that has any.
const MIN_START_TURN_LENGTH: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum OffloadMode {
    Never,
    Auto,
    Always,
    /// In every other window, for tests.
    Alternate,
}

pub struct OffloadPolicy {
    mode: OffloadMode,
    window_start: Instant,
    request_count: usize,
    turn_count: usize,
    is_offloading: bool,
}

impl OffloadPolicy {
    pub fn new(mode: OffloadMode) -> Self {
        Self {
            mode,
            window_start: Instant::now(),
            request_count: 0,
            turn_count: 0,
            is_offloading: mode == OffloadMode::Always,
        }
    }

    /// Returns whether to use the link thread after a turn that has started `request_count` requests.
    pub fn record_turn(&mut self, request_count: usize, now: Instant) -> bool {
        self.request_count += request_count;
        self.turn_count += usize::from(request_count > 0);
        let elapsed = now - self.window_start;
        if elapsed >= WINDOW {
            let rate = self.request_count as f64 / elapsed.as_secs_f64();
            let has_backlog = self.request_count >= MIN_START_TURN_LENGTH * self.turn_count;
            self.is_offloading = match self.mode {
                OffloadMode::Auto if self.is_offloading => rate >= MIN_CONTINUATION_RATE,
                OffloadMode::Auto => rate >= MIN_START_RATE && has_backlog,
                OffloadMode::Alternate => !self.is_offloading,
                OffloadMode::Never | OffloadMode::Always => self.is_offloading,
            };
            (self.window_start, self.request_count, self.turn_count) = (now, 0, 0);
        }
        self.is_offloading
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the following window offloads.
    fn run_window(policy: &mut OffloadPolicy, turn_count: usize, turn_length: usize) -> bool {
        let start = policy.window_start;
        for _ in 0..turn_count {
            policy.record_turn(turn_length, start);
        }
        policy.record_turn(0, start + WINDOW)
    }

    #[test]
    fn offload_starts_behind_a_backlog_and_lasts_while_the_rate_is_high() {
        let policy = &mut OffloadPolicy::new(OffloadMode::Auto);
        assert!(!run_window(policy, 2, 300));
        assert!(!run_window(policy, 1000, 2));
        assert!(run_window(policy, 40, 50));
        assert!(run_window(policy, 1000, 1));
        assert!(!run_window(policy, 600, 1));
        assert!(!run_window(
            &mut OffloadPolicy::new(OffloadMode::Never),
            40,
            50
        ));
    }
}
