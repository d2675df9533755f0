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

/// How long a majority took to acknowledge each of the leader's last two messages.
#[derive(Clone, Copy, Debug, Default)]
pub struct QuorumLatency([Duration; 2]);

impl QuorumLatency {
    pub fn record_round_trip(&mut self, round_trip: Duration) {
        self.0 = [self.0[1], round_trip];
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
