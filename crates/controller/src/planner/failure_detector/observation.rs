//! What the leader has seen of one node, and whether that makes it down.

use std::time::Duration;

use tenure_node::links::RoundTrip;
use tenure_protocol::messages::probe::ProbeResponse;
use tenure_protocol::{NodeId, Revision, Role};

use super::PROBE_INTERVAL;
use super::link_table::Report;
use super::paths::Paths;
use crate::catalog::{Health, NodeEntry};

pub(super) const DOWN_AFTER: Duration = Duration::from_millis(1200);
/// Clients wait for the verdict on a compute node. So it is down after this many times its peak
/// round trip, between [`MIN_DOWN_AFTER`] and [`DOWN_AFTER`].
const PEAK_ROUND_TRIP_FACTOR: u32 = 12;
pub(super) const MIN_DOWN_AFTER: Duration = Duration::from_millis(600);
/// The peak loses this part of itself in each round, and so halves in 18 s.
const PEAK_DECAY_DIVISOR: u32 = 256;
/// A peer that has been silent for longer is no evidence against a node that it ignores too.
pub(super) const MAX_RESPONSIVE_SILENCE: Duration = Duration::from_millis(500);
/// Nodes neither ping a peer that is down nor report for it. So a link's fault can take this long to show again.
const LINK_REPORT_DELAY: Duration = Duration::from_secs(5);
const REVOKE_SILENT_GATEWAY_AFTER: Duration = Duration::from_secs(60);
const REVOKE_DEAD_GATEWAY_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub(super) struct Observation {
    pub incarnation: Revision,
    pub paths: Paths,
    /// The number of rounds since `incarnation` last answered on any path, times the probe interval.
    pub silence: Duration,
    /// Whether the node has neither answered this leader nor restarted under it.
    pub is_inherited: bool,
    /// For how long other nodes have had no answer from it, while `is_inherited`.
    pub reported_silence: Duration,
    /// The part of `silence` that does not count toward the node's expiry.
    pub expiry_delay: Duration,
    /// How long the node has been answering without a long silence.
    pub responsive_time: Duration,
    /// The latest answer of `incarnation`.
    pub response: Option<ProbeResponse>,
    pub reports: Vec<(NodeId, Report)>,
    /// Whether `incarnation` answered the most recent conclusive probe.
    pub is_alive: Option<bool>,
    /// For how much longer the absence of a report on one of its links proves nothing.
    pub remaining_report_delay: Duration,
    peak_round_trip: Duration,
    /// Whether the catalog had the node as expired at the start of this round.
    was_expired: bool,
}

impl Observation {
    /// A node gets the longest timeout until it has answered promptly for a while.
    pub fn new(incarnation: Revision) -> Self {
        Self {
            incarnation,
            is_inherited: true,
            peak_round_trip: DOWN_AFTER / PEAK_ROUND_TRIP_FACTOR,
            ..Self::default()
        }
    }

    /// The peak round trip describes the host, so it outlives the process.
    pub fn start_incarnation(&mut self, incarnation: Revision) {
        *self = Self {
            incarnation,
            peak_round_trip: self.peak_round_trip,
            ..Self::default()
        };
    }

    pub fn begin_round(&mut self, has_quorum: bool, health: Health) {
        self.paths.begin_round();
        if self.is_expiry_revoked(health) {
            self.silence = self.silence.min(MIN_DOWN_AFTER);
        }
        self.was_expired = health == Health::Expired;
        self.remaining_report_delay = match health {
            Health::Up => self.remaining_report_delay.saturating_sub(PROBE_INTERVAL),
            Health::Down | Health::Expired => LINK_REPORT_DELAY,
        };
        if self.silence.is_zero() {
            self.peak_round_trip -= self.peak_round_trip / PEAK_DECAY_DIVISOR;
        }
        self.expiry_delay = self.expiry_delay.min(self.silence);
        self.reported_silence = Duration::ZERO;
        self.silence += PROBE_INTERVAL;
        if !has_quorum {
            (self.silence, self.is_alive) = (Duration::ZERO, None);
        }
        self.responsive_time += PROBE_INTERVAL;
        if self.is_alive != Some(true) || self.silence > MAX_RESPONSIVE_SILENCE {
            self.responsive_time = Duration::ZERO;
        }
    }

    /// The catalog turns an acceptor from expired to down when its zone returns.
    fn is_expiry_revoked(&self, health: Health) -> bool {
        self.was_expired && health == Health::Down
    }

    pub fn record_answer(&mut self, response: ProbeResponse, round_trip: RoundTrip) {
        if response.incarnation != Some(self.incarnation) {
            // A process learns its incarnation after the catalog does, so another answer proves a
            // restart only once the expected one has been seen.
            if self.response.is_some() {
                self.is_alive = Some(false);
            }
            return;
        }
        // One of the two was paused, and a paused leader counts no silence.
        if round_trip.scheduling_delay > MAX_RESPONSIVE_SILENCE {
            self.responsive_time = Duration::ZERO;
        }
        // No timeout would have outlasted a longer silence.
        if self.silence < DOWN_AFTER {
            self.peak_round_trip = self
                .peak_round_trip
                .max(round_trip.elapsed.min(self.silence));
        }
        (self.silence, self.is_alive) = (Duration::ZERO, Some(true));
        (self.response, self.is_inherited) = (Some(response), false);
    }

    /// Returns whether the node has ignored a new leader for a whole round, and other nodes for the
    /// shortest timeout.
    pub fn is_reported_silent(&self) -> bool {
        self.is_inherited
            && self.silence > PROBE_INTERVAL
            && self.reported_silence >= MIN_DOWN_AFTER
    }

    pub fn evaluate_health(
        &self,
        node: &NodeEntry,
        min_down_after: Duration,
        replace_after: Duration,
    ) -> Health {
        let is_dead = self.is_alive == Some(false);
        let (down_after, expire_after) = match node.registration.role {
            Role::Gateway if node.health == Health::Expired => return Health::Expired,
            Role::Gateway if is_dead => (DOWN_AFTER, REVOKE_DEAD_GATEWAY_AFTER),
            Role::Gateway => (DOWN_AFTER, REVOKE_SILENT_GATEWAY_AFTER),
            Role::Compute => (
                DOWN_AFTER.min(self.peak_round_trip * PEAK_ROUND_TRIP_FACTOR),
                replace_after,
            ),
            // No client waits for this verdict, and one probe is in flight at a time.
            Role::Controller => (
                DOWN_AFTER + self.paths.get_direct_status().round_trip,
                replace_after,
            ),
            _ => (DOWN_AFTER, replace_after),
        };
        // A new leader need not wait out a silence that began before its election.
        let total_silence = match self.silence >= MIN_DOWN_AFTER * 2 / 3 {
            true => self.silence.max(self.reported_silence),
            false => self.silence,
        };
        if self.silence >= expire_after + self.expiry_delay
            && !node.is_up()
            && !self.is_expiry_revoked(node.health)
        {
            Health::Expired
        } else if total_silence >= down_after.max(min_down_after) || is_dead {
            node.health.max(Health::Down)
        } else if self.silence < MIN_DOWN_AFTER && self.is_alive == Some(true) {
            Health::Up
        } else {
            node.health
        }
    }
}
