//! Chooses between the direct path to a node and those through a relay.

use std::time::Duration;

use tenure_protocol::messages::links::{LOSSY_STALL_COUNT, LinkStatus};

use super::LinkEstimate;

/// The direct path is kept through a shorter silence or slowdown, since a relay needs new connections.
const MIN_RELAYED_SILENCE: Duration = Duration::from_millis(200);
const MIN_RELAYED_SLOW_TIME: Duration = Duration::from_secs(1);
/// What a path that loses packets counts as.
const LOSSY_DELAY: Duration = Duration::from_millis(100);

/// Returns the best of `relays` if it is over twice as fast as `direct`.
pub fn choose_relay<'a, T>(
    direct: &LinkEstimate,
    relays: impl Iterator<Item = (T, &'a LinkEstimate)>,
) -> Option<T> {
    let mut direct = direct.get_status();
    if direct.silence < MIN_RELAYED_SILENCE {
        direct.silence = Duration::ZERO;
    }
    if direct.slow_time < MIN_RELAYED_SLOW_TIME {
        direct.round_trip = Duration::ZERO;
    }
    let (relay, delay) = relays
        .filter(|(_, estimate)| estimate.is_answering())
        .map(|(relay, estimate)| (relay, compute_delay(estimate.get_status())))
        .min_by_key(|(_, delay)| *delay)?;
    (delay * 2 < compute_delay(direct)).then_some(relay)
}

fn compute_delay(status: LinkStatus) -> Duration {
    let loss_delay = LOSSY_DELAY * u32::from(status.stall_count >= LOSSY_STALL_COUNT);
    status.silence.max(status.round_trip).max(loss_delay)
}
