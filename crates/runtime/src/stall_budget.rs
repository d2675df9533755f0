//! Limits the share of time in which one database keeps its thread from the others.
//!
//! A *stall* is a stretch of work on a large value that could not yield for milliseconds. Every
//! request of a neighbour that arrives during one is late, so a stall costs as much as the requests that it
//! delays. The budget allows five of those a second, or stalls that fill 0.5% of the time. Past it, the database's
//! requests with large values pause. Its other requests continue.

use std::cell::Cell;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

use crate::cpu_share::CpuShare;

const MIN_STALL: Duration = Duration::from_millis(2);
/// A stall is repaid after this much for each request that it delays.
const REPAYMENT_TIME_PER_REQUEST: Duration = Duration::from_millis(200);
/// It is repaid after at most this multiple of its length.
const MAX_REPAYMENT_FACTOR: u32 = 200;
/// Allows 50 ms of stalls at once, so that an occasional large value costs no pause.
const MAX_UNPAID_TIME: Duration = Duration::from_millis(50).saturating_mul(MAX_REPAYMENT_FACTOR);
const MAX_PAUSE: Duration = Duration::from_secs(5);
/// A pause ends once no other database has run for this long.
const NEIGHBOUR_IDLE_TIMEOUT: Duration = Duration::from_millis(250);
/// Reading the thread's CPU clock is a system call.
const MIN_READING_INTERVAL: Duration = Duration::from_micros(250);

/// Measures stalls in CPU time, because a preemption by the kernel is not the database's fault.
#[derive(Default)]
pub struct StallMeter {
    /// When the thread's CPU clock was last read, and its value.
    reading: Cell<Option<(Instant, Duration)>>,
}

impl StallMeter {
    /// Returns the CPU time since the previous reading, if one was due.
    pub fn update_reading(&self, now: Instant) -> Option<Duration> {
        let previous = self.reading.get();
        if previous.is_some_and(|(time, _)| now - time < MIN_READING_INTERVAL) {
            return None;
        }
        let cpu_time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).ok()?;
        self.reading.set(Some((now, cpu_time)));
        Some(cpu_time.saturating_sub(previous?.1))
    }

    /// Returns the length of the stretch of `duration` that ends at `now`, if it was a stall.
    pub fn measure_stall(&self, now: Instant, duration: Duration) -> Option<Duration> {
        Some(self.update_reading(now)?.min(duration)).filter(|stall| *stall >= MIN_STALL)
    }
}

#[derive(Default)]
pub struct StallBudget {
    repaid_at: Cell<Option<Instant>>,
    /// The end of the last stall, and how many requests of the thread's other databases had run by then.
    last_stall: Cell<Option<(Instant, u64)>>,
}

impl StallBudget {
    /// The growth of `other_request_count` since the previous stall gives the neighbours' rate.
    pub fn charge_stall(&self, stall: Duration, now: Instant, other_request_count: u64) {
        let Some((previous_time, previous_count)) =
            self.last_stall.replace(Some((now, other_request_count)))
        else {
            return;
        };
        let stalled_fraction = stall.div_duration_f64(stall.max(now - previous_time));
        let delayed_count = (other_request_count - previous_count) as f64 * stalled_fraction;
        let cost = REPAYMENT_TIME_PER_REQUEST.mul_f64(delayed_count);
        let start = self.repaid_at.get().map_or(now, |time| time.max(now));
        let end = start + cost.min(stall * MAX_REPAYMENT_FACTOR);
        (self.repaid_at).set(Some(end.min(now + MAX_UNPAID_TIME + MAX_PAUSE)));
    }

    fn get_pause(&self, now: Instant) -> Option<Duration> {
        (self.repaid_at.get()?.duration_since(now)).checked_sub(MAX_UNPAID_TIME)
    }

    pub fn is_exceeded(&self) -> bool {
        self.repaid_at.get().is_some() && self.get_pause(Instant::now()).is_some()
    }

    pub async fn wait_for_credit(&self, cpu_share: &CpuShare) {
        while let Some(pause) = self.get_pause(Instant::now()) {
            let others_time = cpu_share.get_others_time();
            tokio::time::sleep(pause.min(NEIGHBOUR_IDLE_TIMEOUT)).await;
            if pause >= NEIGHBOUR_IDLE_TIMEOUT && cpu_share.get_others_time() == others_time {
                self.repaid_at.take();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_needs_a_neighbour_and_a_spent_burst() {
        let (budget, now) = (StallBudget::default(), Instant::now());
        let charge_stall = |stall_ms, thousands_of_requests: u64| {
            budget.charge_stall(
                Duration::from_millis(stall_ms),
                now,
                1000 * thousands_of_requests,
            );
            budget.get_pause(now)
        };
        assert_eq!(charge_stall(900, 1), None);
        assert_eq!(charge_stall(900, 1), None);
        assert_eq!(charge_stall(40, 2), None);
        assert_eq!(charge_stall(15, 3), Some(Duration::from_secs(1)));
        assert_eq!(charge_stall(900, 4), Some(MAX_PAUSE));
        assert_eq!(budget.get_pause(now + 2 * MAX_PAUSE), None);
    }

    #[test]
    fn cost_of_a_stall_follows_the_rate_of_the_neighbours() {
        const INTERVAL: Duration = Duration::from_millis(200);
        for (requests_per_interval, expected) in [(2, false), (7, false), (20, true)] {
            let (budget, start) = (StallBudget::default(), Instant::now());
            let has_paused = (0..1000).any(|index| {
                let now = start + index * INTERVAL;
                budget.charge_stall(INTERVAL / 8, now, u64::from(index) * requests_per_interval);
                budget.get_pause(now).is_some()
            });
            assert_eq!(has_paused, expected, "{requests_per_interval}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn pause_ends_when_the_neighbours_are_idle() {
        let budget = StallBudget::default();
        for request_count in [0, 1000] {
            budget.charge_stall(Duration::from_secs(1), Instant::now(), request_count);
        }
        assert!(budget.is_exceeded());
        budget.wait_for_credit(&CpuShare::new(MIN_STALL)).await;
        assert!(!budget.is_exceeded());
    }

    #[test]
    fn time_without_the_processor_is_no_stall() {
        let (meter, start) = (StallMeter::default(), Instant::now());
        assert_eq!(meter.update_reading(start), None);
        let duration = Duration::from_secs(3600);
        let stall = meter.measure_stall(start + duration, duration);
        assert!(stall < Some(duration));
    }
}
