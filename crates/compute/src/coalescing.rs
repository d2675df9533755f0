//! Decides when a shard trades latency for fewer wakeups.
//!
//! A half-idle thread wakes for nearly every request and acknowledgement. Each time it finds its
//! caches cold, and sends one record to three acceptors. So while its databases commit often, a shard
//! waits out an interval before it polls again, and then handles whatever has arrived as one batch.
//! Work that takes many round trips in sequence would pay for each, and suspends this.
//! `journal/decisions/log/wakeup-coalescing.md` has the measurements.

use std::cell::Cell;
use std::time::Duration;

use tenure_consensus::writer::Timestamp;
use tenure_protocol::WriterId;

/// The load of each window decides for the next.
const WINDOW: Duration = Duration::from_millis(20);
/// If appends of different writers are further apart on average, an interval would batch too few.
const MAX_SWITCH_INTERVAL: Duration = Duration::from_micros(250);

#[derive(Default)]
pub struct CoalescingPolicy {
    window_start: Cell<Timestamp>,
    last_appender: Cell<Option<WriterId>>,
    /// The appends of this window that followed another writer's.
    switch_count: Cell<u32>,
    is_suspended: Cell<bool>,
    is_enabled: Cell<bool>,
}

impl CoalescingPolicy {
    pub fn record_append(&self, writer: WriterId) {
        let is_switch = self.last_appender.replace(Some(writer)) != Some(writer);
        (self.switch_count).update(|count| count + u32::from(is_switch));
    }

    /// Turns coalescing off for the rest of this window, and for the next.
    pub fn suspend_coalescing(&self) {
        self.is_suspended.set(true);
        self.is_enabled.set(false);
        tenure_node::defer_next_poll(None);
    }

    pub fn should_coalesce(&self, now: Timestamp) -> bool {
        let elapsed = now - self.window_start.get();
        if elapsed >= WINDOW {
            self.window_start.set(now);
            let is_busy = MAX_SWITCH_INTERVAL * self.switch_count.take() >= elapsed;
            self.is_enabled.set(!self.is_suspended.take() && is_busy);
        }
        self.is_enabled.get()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the following window coalesces.
    fn run_window(policy: &CoalescingPolicy, append_count: u64, writer_count: u64) -> bool {
        (0..append_count).for_each(|index| policy.record_append(WriterId(index % writer_count)));
        policy.should_coalesce(policy.window_start.get() + WINDOW)
    }

    #[test]
    fn only_frequent_commits_of_several_databases_are_coalesced() {
        let policy = CoalescingPolicy::default();
        assert!(!run_window(&policy, 2000, 1));
        assert!(!run_window(&policy, 60, 10));
        assert!(run_window(&policy, 200, 10));
        assert!(!policy.should_coalesce(policy.window_start.get() + 10 * WINDOW));
    }

    #[test]
    fn suspension_applies_at_once_and_ends_after_a_whole_window() {
        let policy = CoalescingPolicy::default();
        assert!(run_window(&policy, 200, 10));
        policy.suspend_coalescing();
        assert!(!policy.should_coalesce(policy.window_start.get()));
        assert!(!run_window(&policy, 200, 10));
        assert!(run_window(&policy, 200, 10));
    }
}
