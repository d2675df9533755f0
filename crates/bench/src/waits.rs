//! How long each request waited, from its scheduled arrival to its reply.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

const RATE_BASELINE_NS: u64 = 2_000_000_000;
/// A rate has recovered once it holds in each of these windows. The short one excludes the outage's end.
const RATE_WINDOWS_NS: [u64; 2] = [20_000_000, 500_000_000];
const RATE_STEP_NS: usize = 10_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wait {
    pub scheduled_ns: u64,
    pub complete_ns: u64,
    pub is_committed: bool,
    /// Among the databases of its load.
    pub database_index: u32,
}

impl Wait {
    pub fn get_duration(&self) -> Duration {
        Duration::from_nanos(self.complete_ns.saturating_sub(self.scheduled_ns))
    }
}

/// Every request of a load, failed ones too, in order of arrival.
#[derive(Clone, Debug)]
pub struct Waits {
    waits: Vec<Wait>,
    longest: Duration,
}

impl Waits {
    pub fn new(mut waits: Vec<Wait>) -> Self {
        waits.sort_unstable_by_key(|wait| wait.scheduled_ns);
        let longest = waits
            .iter()
            .map(Wait::get_duration)
            .max()
            .unwrap_or_default();
        Self { waits, longest }
    }

    pub fn filter_database(&self, index: usize) -> Self {
        let waits = self
            .waits
            .iter()
            .filter(|it| it.database_index as usize == index);
        Self::new(waits.copied().collect())
    }

    pub fn is_empty(&self) -> bool {
        self.waits.is_empty()
    }

    pub fn get_longest(&self) -> Duration {
        self.longest
    }

    pub fn get_scheduled_in(&self, window_ns: Range<u64>) -> &[Wait] {
        let find_index = |time_ns| {
            self.waits
                .partition_point(|wait| wait.scheduled_ns < time_ns)
        };
        &self.waits[find_index(window_ns.start)..find_index(window_ns.end)]
    }

    /// Returns the percentiles of the requests that were scheduled in `window_ns`.
    pub fn compute_latency(&self, window_ns: &Range<u64>) -> Option<Percentiles> {
        let waits = self.get_scheduled_in(window_ns.clone());
        Percentiles::from_samples(waits.iter().map(Wait::get_duration))
    }

    /// Returns the time from the start of `window_ns` until commits have 90% of their earlier rate again, or
    /// the window's length if they never do.
    pub fn compute_rate_recovery(&self, window_ns: Range<u64>) -> Duration {
        let commits = self.waits.iter().filter(|wait| wait.is_committed);
        let mut commit_times = Vec::from_iter(commits.map(|wait| wait.complete_ns));
        commit_times.sort_unstable();
        let count_commits = |start_ns: u64, length_ns: u64| {
            let find_index = |time_ns| commit_times.partition_point(|it| *it < time_ns);
            (find_index(start_ns + length_ns) - find_index(start_ns)) as f64 / length_ns as f64
        };
        let baseline_ns = RATE_BASELINE_NS.min(window_ns.start);
        let min_rate = 0.9 * count_commits(window_ns.start - baseline_ns, baseline_ns);
        let has_recovered = |start_ns: &u64| {
            (RATE_WINDOWS_NS.iter()).all(|it| count_commits(*start_ns, *it) >= min_rate)
        };
        let recovered_at_ns = window_ns.clone().step_by(RATE_STEP_NS).find(has_recovered);
        Duration::from_nanos(recovered_at_ns.unwrap_or(window_ns.end) - window_ns.start)
    }

    /// Returns the longest whole wait of any request that was waiting at some time in the window.
    pub fn get_longest_during(&self, window_ns: Range<u64>) -> Duration {
        let earliest_ns = window_ns
            .start
            .saturating_sub(self.longest.as_nanos() as u64);
        let candidates = self.get_scheduled_in(earliest_ns..window_ns.end).iter();
        let overlapping = candidates.filter(|wait| wait.complete_ns >= window_ns.start);
        overlapping
            .map(Wait::get_duration)
            .max()
            .unwrap_or_default()
    }
}

/// Nearest-rank percentiles of exact samples.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Percentiles {
    pub count: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl Percentiles {
    /// Returns `None` without samples.
    pub fn from_samples(samples: impl IntoIterator<Item = Duration>) -> Option<Self> {
        let mut samples: Vec<_> = samples.into_iter().collect();
        samples.sort_unstable();
        let count = samples.len();
        let get_ms = |per_mille: usize| {
            samples[(count * per_mille).div_ceil(1000) - 1].as_nanos() as f64 / 1e6
        };
        (count > 0).then(|| Self {
            count,
            p50_ms: get_ms(500),
            p99_ms: get_ms(990),
            p999_ms: get_ms(999),
            max_ms: get_ms(1000),
        })
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            count,
            p50_ms,
            p99_ms,
            p999_ms,
            max_ms,
        } = self;
        write!(
            formatter,
            "p50 {p50_ms:.2}  p99 {p99_ms:.2}  p99.9 {p999_ms:.2}  max {max_ms:.2} ms  (n = {count})"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_recovers_after_the_gap_and_the_slow_period() {
        let commit_times_ms = (0..3000).chain((3400..4000).step_by(2)).chain(4000..6000);
        let create_wait = |time_ms: u64| Wait {
            scheduled_ns: 0,
            complete_ns: time_ms * 1_000_000,
            is_committed: true,
            database_index: 0,
        };
        let waits = Waits::new(commit_times_ms.map(create_wait).collect());
        let recovery = |end_ns| waits.compute_rate_recovery(3_000_000_000..end_ns);
        assert_eq!(recovery(6_000_000_000), Duration::from_secs(1));
        assert_eq!(recovery(3_500_000_000), Duration::from_millis(500));
    }
}
