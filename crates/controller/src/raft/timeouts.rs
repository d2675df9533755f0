//! Adapts Raft's timeouts to slow disks and links. They affect only how soon there is a usable leader.

use std::time::Duration;

/// An election needs three syncs in sequence: the candidate's vote, a voter's, and the committed one.
const SYNC_COUNT: u32 = 4;
/// A split vote is normal, so this many elections in a row get no backoff.
const PROMPT_ELECTION_COUNT: u32 = 2;
const FIRST_BACKOFF: Duration = Duration::from_millis(500);
const MAX_CAMPAIGN_DELAY: Duration = Duration::from_secs(10);
const MIN_QUORUM_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_QUORUM_TIMEOUT: Duration = Duration::from_secs(5);

/// Two such round trips fit into the leader's lease of 450 ms.
const MAX_UNSCALED_ROUND_TRIP: Duration = Duration::from_millis(200);

/// The latest write of this member's vote.
#[derive(Clone, Copy, Debug, Default)]
pub struct VoteWrite {
    /// `None` while it is in progress.
    pub duration: Option<Duration>,
    /// The number of votes since the last one that is known to have won.
    pub undecided_count: u32,
}

impl VoteWrite {
    /// Returns how long the election of this vote may need, before which another would only abort it.
    /// The backoff covers the disks and links of the other members.
    pub fn get_campaign_delay(self) -> Option<Duration> {
        let backoff = (self.undecided_count.checked_sub(PROMPT_ELECTION_COUNT + 1))
            .map(|exponent| FIRST_BACKOFF.saturating_mul(2_u32.saturating_pow(exponent)));
        let delay = (self.duration? * SYNC_COUNT).max(backoff.unwrap_or_default());
        Some(delay.min(MAX_CAMPAIGN_DELAY))
    }
}

/// Returns how much slower Raft's [clock](super::clock) must run for the peers that complete a majority.
pub fn compute_slowdown(peers: &[QuorumLatency]) -> f64 {
    let mut round_trips = Vec::from_iter(peers.iter().filter_map(|it| it.find_round_trip()));
    round_trips.sort();
    let round_trip = round_trips.get(peers.len().div_ceil(2).saturating_sub(1));
    round_trip.map_or(1.0, |it| {
        it.div_duration_f64(MAX_UNSCALED_ROUND_TRIP).max(1.0)
    })
}

/// The last two round trips to a majority, or to one of its members.
#[derive(Clone, Copy, Debug, Default)]
pub struct QuorumLatency([Duration; 2]);

impl QuorumLatency {
    pub fn record_round_trip(&mut self, round_trip: Duration) {
        self.0 = [self.0[1], round_trip];
    }

    /// Returns `None` until two round trips are recorded.
    fn find_round_trip(self) -> Option<Duration> {
        Some(self.0[0].min(self.0[1])).filter(|it| !it.is_zero())
    }

    /// One heartbeat is in flight at a time, so the last acknowledged one is up to two round trips old.
    /// A single late answer, as after a pause of the leader, does not count.
    pub fn get_timeout(self) -> Duration {
        (self.0[0].min(self.0[1]) * 3).clamp(MIN_QUORUM_TIMEOUT, MAX_QUORUM_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_slow_or_repeated_elections_delay_a_campaign() {
        for (duration_ms, undecided_count, expected_ms) in [
            (1, 2, 4),
            (1, 3, 500),
            (1, 5, 2000),
            (1, u32::MAX, 10_000),
            (1200, 0, 4800),
        ] {
            let write = VoteWrite {
                duration: Some(Duration::from_millis(duration_ms)),
                undecided_count,
            };
            let expected = Duration::from_millis(expected_ms);
            assert_eq!(write.get_campaign_delay(), Some(expected));
        }
    }

    #[test]
    fn clock_slows_down_only_if_every_majority_is_far() {
        for (round_trips_ms, expected) in [
            (&[][..], 1.0),
            (&[0, 0], 1.0),
            (&[1, 1000], 1.0),
            (&[0, 1000], 5.0),
            (&[1000, 400], 2.0),
            (&[1, 600, 1000, 0], 3.0),
        ] {
            let create_latency = |ms: &u64| QuorumLatency([Duration::from_millis(*ms); 2]);
            let peers = Vec::from_iter(round_trips_ms.iter().map(create_latency));
            assert_eq!(compute_slowdown(&peers), expected, "{round_trips_ms:?}");
        }
    }

    #[test]
    fn only_a_lasting_latency_raises_the_quorum_timeout() {
        let mut latency = QuorumLatency::default();
        for (round_trip_ms, expected_ms) in
            [(30_000, 500), (1, 500), (400, 500), (400, 1200), (1, 500)]
        {
            latency.record_round_trip(Duration::from_millis(round_trip_ms));
            assert_eq!(latency.get_timeout(), Duration::from_millis(expected_ms));
        }
    }
}
