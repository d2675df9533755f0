//! Turns the pings on one link into a [`LinkStatus`].
//!
//! Time is counted in rounds that this process ran, so its own pause is no silence. A busy host
//! delays timers as much as it delays pings, and a slow network does not. So the scheduling delay of
//! both ends is subtracted from each round trip, and one fast round trip ends a slowdown.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use tenure_protocol::messages::links::{CONTINUED_CUT_SILENCE, LinkStatus};

pub const ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// Ten times the round trip between the zones of a cloud region.
pub const SLOW_ROUND_TRIP: Duration = Duration::from_millis(25);
/// TCP retransmits a lone segment after at least 200 ms.
const STALLED_ROUND_TRIP: Duration = Duration::from_millis(150);
/// A timer samples only part of a stall, which can thus be this many times the delay that it shows.
const STALL_DELAY_FACTOR: u32 = 4;
const STALL_WINDOW_ROUND_COUNT: u64 = 100;
/// A slowdown thus takes several samples, however long one of them is.
const MAX_SLOW_TIME_PER_SAMPLE: Duration = Duration::from_millis(750);
const MAX_SLOW_SAMPLE_COUNT: usize = 5;
/// Longer than one retransmission, and short enough for a handshake to end before a cut is declared.
const HEDGED_SILENCE: RangeInclusive<Duration> =
    Duration::from_millis(300)..=Duration::from_millis(600);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RoundTrip {
    pub elapsed: Duration,
    /// The sum of how late the timers of the two ends have recently fired.
    pub scheduling_delay: Duration,
}

impl RoundTrip {
    pub fn get_network_delay(self) -> Duration {
        self.elapsed.saturating_sub(self.scheduling_delay)
    }
}

#[derive(Clone, Debug, Default)]
pub struct LinkEstimate {
    round_count: u64,
    is_ping_in_flight: bool,
    is_answering: bool,
    /// `None` if the last ping was answered.
    silence: Option<Duration>,
    slow_time: Duration,
    slow_samples: VecDeque<Duration>,
    /// The round of each recent stall.
    stall_rounds: VecDeque<u64>,
}

impl LinkEstimate {
    /// Continues the leader's verdict of a cut until a ping is answered. A new process would
    /// otherwise report that link as healed, and lose its relay.
    pub(super) fn create_cut() -> Self {
        Self {
            silence: Some(CONTINUED_CUT_SILENCE),
            ..Self::default()
        }
    }

    pub fn begin_round(&mut self) {
        self.round_count += 1;
        self.silence = self.silence.map(|silence| silence + ROUND_INTERVAL);
        let is_old = |round: &mut u64| *round + STALL_WINDOW_ROUND_COUNT <= self.round_count;
        self.stall_rounds.pop_front_if(is_old);
    }

    /// Returns false if the previous ping has not ended, and none may be sent.
    pub fn start_ping(&mut self) -> bool {
        self.silence.get_or_insert_default();
        !std::mem::replace(&mut self.is_ping_in_flight, true)
    }

    /// `round_trip` is `None` if the ping failed.
    pub fn finish_ping(&mut self, round_trip: Option<RoundTrip>) {
        self.is_ping_in_flight = false;
        self.is_answering = round_trip.is_some();
        let Some(round_trip) = round_trip else {
            return;
        };
        self.silence = None;
        let delay = round_trip.get_network_delay();
        if round_trip.elapsed < SLOW_ROUND_TRIP {
            self.slow_time = Duration::ZERO;
            self.slow_samples.clear();
        } else if delay >= SLOW_ROUND_TRIP {
            let stall_time = STALLED_ROUND_TRIP + round_trip.scheduling_delay * STALL_DELAY_FACTOR;
            if self.slow_samples.is_empty() && round_trip.elapsed >= stall_time {
                self.stall_rounds.push_back(self.round_count);
            }
            self.slow_time += delay.clamp(ROUND_INTERVAL, MAX_SLOW_TIME_PER_SAMPLE);
            self.slow_samples.truncate(MAX_SLOW_SAMPLE_COUNT - 1);
            self.slow_samples.push_front(delay);
        } else {
            // Either end may have caused it, so chance must not add up to a slowdown.
            self.slow_time = self.slow_time.saturating_sub(ROUND_INTERVAL);
        }
    }

    /// Returns whether this round must also ping on a new connection. TCP doubles its timeout with
    /// each loss of a segment, so one connection can be silent for seconds on a link that works.
    pub(super) fn needs_hedged_ping(&self) -> bool {
        let status = self.get_status();
        let round_trip = Some(status.round_trip).filter(|_| status.is_degraded());
        let excess = (status.silence).saturating_sub(round_trip.unwrap_or_default());
        self.is_answering && HEDGED_SILENCE.contains(&excess)
    }

    /// Its round trip is no sample, since it includes a handshake.
    pub(super) fn record_hedged_answer(&mut self) {
        self.is_answering = true;
        self.silence = self.silence.map(|_| Duration::ZERO);
    }

    pub fn get_status(&self) -> LinkStatus {
        LinkStatus {
            silence: self.silence.unwrap_or_default(),
            slow_time: self.slow_time,
            round_trip: self.slow_samples.iter().copied().min().unwrap_or_default(),
            stall_count: self.stall_rounds.len() as u32,
        }
    }

    /// Returns whether the last ping that has ended was answered.
    pub fn is_answering(&self) -> bool {
        self.is_answering
    }

    pub fn is_healthy(&self) -> bool {
        self.get_status() == LinkStatus::default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Repeats `samples`, each a round trip and a scheduling delay in milliseconds, for 60 rounds.
    fn estimate_status(samples: &[(u64, u64)]) -> LinkStatus {
        let mut estimate = LinkEstimate::default();
        for &(elapsed_ms, delay_ms) in samples.iter().cycle().take(60) {
            estimate.begin_round();
            assert!(estimate.start_ping());
            estimate.finish_ping(Some(RoundTrip {
                elapsed: Duration::from_millis(elapsed_ms),
                scheduling_delay: Duration::from_millis(delay_ms),
            }));
        }
        estimate.get_status()
    }

    #[test]
    fn constant_delay_is_a_slowdown_and_retransmissions_are_stalls() {
        let slow = estimate_status(&[(52, 2), (60, 2)]);
        assert_eq!(
            (slow.slow_time.as_secs(), slow.round_trip.as_millis()),
            (6, 50)
        );
        let lossy = estimate_status(&[(1, 2), (204, 2), (1, 2), (1, 2), (1, 2)]);
        assert_eq!((lossy.slow_time, lossy.stall_count), (Duration::ZERO, 12));
    }

    /// Returns the longest silence and the number of hedged pings while one ping stalls for 2 s.
    fn stall_ping(is_link_cut: bool) -> (Duration, u32) {
        let mut estimate = LinkEstimate::default();
        estimate.finish_ping(Some(RoundTrip::default()));
        assert!(estimate.start_ping());
        let (mut max_silence, mut hedged_count) = (Duration::ZERO, 0);
        for _ in 0..20 {
            estimate.begin_round();
            max_silence = max_silence.max(estimate.get_status().silence);
            if estimate.needs_hedged_ping() {
                hedged_count += 1;
                if !is_link_cut {
                    estimate.record_hedged_answer();
                }
            }
        }
        (max_silence, hedged_count)
    }

    #[test]
    fn silence_lasts_only_if_new_connections_are_silent_too() {
        assert_eq!(stall_ping(false), (Duration::from_millis(300), 6));
        assert_eq!(stall_ping(true), (Duration::from_secs(2), 4));
    }

    #[test]
    fn busy_host_is_neither() {
        for samples in [
            &[(80, 70)][..],
            &[(90, 60), (40, 60), (70, 60)],
            &[(60, 2), (60, 2), (3, 2)],
            &[(300, 200), (1, 100)],
        ] {
            let status = estimate_status(samples);
            assert_eq!(
                (status.slow_time, status.stall_count),
                (Duration::ZERO, 0),
                "{samples:?}"
            );
        }
    }
}
