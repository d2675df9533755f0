//! Keeps a forward step of the Unix time from expiring history, even if every node's clock shares it.
//!
//! The usage clock ignores steps, so each one shifts the Unix time at which that clock seems to have
//! started. An outage has the same effect, and cannot be told from a step.
//!
//! From cluster version 4 it follows the leader's monotonic clock. Before, only large steps show.

use std::time::Duration;

use tenure_protocol::ClusterVersion;

use super::usage::MAX_CLOCK_STEP_US;
use super::{Catalog, UsageClock};

const MAX_STEP_COUNT: usize = 256;
/// A proposal reads its two clocks at slightly different times.
const CLOCK_JITTER_US: u64 = 10_000;

/// A reading of the monotonic clock of one controller process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Uptime {
    pub process_nonce: u64,
    pub elapsed: Duration,
}

/// When a command was proposed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProposalTime {
    /// The Unix time.
    pub time_us: u64,
    pub uptime: Option<Uptime>,
}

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
    pub fn get_retention_time_us(
        &self,
        retention: Duration,
        now_us: u64,
        uptime: Option<Uptime>,
    ) -> u64 {
        let Some(recorded_clock) = self.usage_clock else {
            return 0;
        };
        let clock = self.compute_usage_clock(recorded_clock, now_us, uptime);
        let Some(period_start) = clock.elapsed.checked_sub(retention) else {
            return 0;
        };
        (self.clock_steps.iter())
            .filter(|step| step.elapsed >= period_start)
            .chain([&recorded_clock])
            .map(|step| step.project_time_us(clock.elapsed))
            .fold(now_us, u64::min)
    }

    fn compute_usage_clock(
        &self,
        mut clock: UsageClock,
        time_us: u64,
        uptime: Option<Uptime>,
    ) -> UsageClock {
        let Some((previous, current)) = self.leader_uptime.zip(uptime) else {
            clock.advance_to(time_us);
            return clock;
        };
        let interval = current.elapsed.saturating_sub(previous.elapsed);
        if current.process_nonce == previous.process_nonce
            && interval <= Duration::from_micros(MAX_CLOCK_STEP_US)
        {
            clock.elapsed += interval;
        }
        clock.unix_time_us = time_us;
        clock
    }

    pub(super) fn advance_usage_clock(&mut self, time_us: u64, uptime: Option<Uptime>) {
        let Some(previous) = self.usage_clock else {
            return;
        };
        // Concurrent proposals can reach the log in either order.
        if let Some((previous, current)) = self.leader_uptime.zip(uptime)
            && current.process_nonce == previous.process_nonce
            && current.elapsed < previous.elapsed
        {
            return;
        }
        let clock = self.compute_usage_clock(previous, time_us, uptime);
        self.usage_clock = Some(clock);
        if self.get_version() >= ClusterVersion(4) {
            self.leader_uptime = uptime;
            if time_us.saturating_sub(previous.project_time_us(clock.elapsed)) > CLOCK_JITTER_US {
                self.record_clock_step(previous);
            }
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
