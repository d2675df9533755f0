//! Keeps a forward step of the Unix time from expiring history, even if every node's clock shares it.
//!
//! The usage clock ignores steps, so each one shifts the Unix time at which that clock seems to have
//! started. An outage has the same effect, and cannot be told from a step.

use std::time::Duration;

use tenure_protocol::ClusterVersion;

use super::{Catalog, UsageClock};

const MAX_STEP_COUNT: usize = 256;

impl UsageClock {
    /// Returns the Unix time at usage time `elapsed`, if no step occurs until then.
    fn project_time_us(self, elapsed: Duration) -> u64 {
        let interval_us = elapsed.saturating_sub(self.elapsed).as_micros() as u64;
        self.unix_time_us.saturating_add(interval_us)
    }
}

impl Catalog {
    /// Returns the Unix time from which to count `retention` back: `now_us`, without the forward steps
    /// during that much usage time. It is 0 if the usage clock is not that old, as after a restore.
    pub fn get_retention_time_us(&self, retention: Duration, now_us: u64) -> u64 {
        let Some(recorded_clock) = self.usage_clock else {
            return 0;
        };
        let mut clock = recorded_clock;
        clock.advance_to(now_us);
        let Some(period_start) = clock.elapsed.checked_sub(retention) else {
            return 0;
        };
        (self.clock_steps.iter())
            .filter(|step| step.elapsed >= period_start)
            .chain([&recorded_clock])
            .map(|step| step.project_time_us(clock.elapsed))
            .fold(now_us, u64::min)
    }

    pub(super) fn advance_usage_clock(&mut self, time_us: u64) {
        let Some(clock) = &mut self.usage_clock else {
            return;
        };
        let previous = *clock;
        clock.advance_to(time_us);
        if time_us > previous.project_time_us(clock.elapsed)
            && self.get_version() >= ClusterVersion(4)
        {
            self.record_clock_step(previous);
        }
    }

    /// Above `MAX_STEP_COUNT`, the two closest steps merge into the later one, which only delays expiry.
    fn record_clock_step(&mut self, previous: UsageClock) {
        let steps = &mut self.clock_steps;
        steps.push(previous);
        let get_gap = |index: &usize| steps[*index].elapsed - steps[index - 1].elapsed;
        if steps.len() > MAX_STEP_COUNT
            && let Some(index) = (1..steps.len()).min_by_key(get_gap)
        {
            let earlier = steps.remove(index - 1);
            let later = &mut steps[index - 1];
            later.unix_time_us = (later.unix_time_us).min(earlier.project_time_us(later.elapsed));
        }
    }
}
