//! Decides which links to ping, and keeps their estimates.

use std::collections::BTreeMap;
use std::time::Duration;

use smol_str::SmolStr;
use tenure_protocol::messages::links::{LinkPlan, LinkStatus, NetworkPath, PeerDirectory};
use tenure_protocol::{NodeId, Peer, Revision};

use super::round_timer::RoundTimer;
use super::{LinkEstimate, ROUND_INTERVAL, RoundTrip, SLOW_ROUND_TRIP, choose_relay};

/// Longer than the silence that counts as a cut, so that a slow answer still counts.
pub const PING_TIMEOUT: Duration = Duration::from_secs(2);
/// A healthy link is pinged once in this many rounds, and any other in each.
const HEALTHY_PING_PERIOD: u64 = 2;
/// The period of a healthy link that is pinged only as a sample.
const SAMPLE_PING_PERIOD: u64 = 12;
/// In a cluster that samples. The leader's own probes cross the same link in each round.
const LEADER_PING_PERIOD: u64 = 4;
/// No path to the leader is advised once it, or the leader's probe, has been silent for this long.
const MAX_LEADER_SILENCE: Duration = Duration::from_millis(500);
/// A caller that has an alternative does not wait for a peer that has ignored pings for this long.
const MAX_RESPONSIVE_SILENCE: Duration = Duration::from_millis(500);
/// Without a leader for this long, the node itself decides when a fault has ended.
const PLAN_LIFETIME: Duration = Duration::from_secs(5);
/// A link is pinged for this many rounds after its last use, which is enough for any verdict.
const USE_ROUND_COUNT: u64 = 100;

/// Times count from its creation.
#[derive(Clone, Debug, Default)]
pub struct LinkMonitor {
    plan: LinkPlan,
    plan_age: Duration,
    directory: PeerDirectory,
    /// The round of each recently used peer's last use.
    use_rounds: BTreeMap<NodeId, u64>,
    links: Vec<(Peer, LinkEstimate)>,
    /// Whether `links` includes the plan's followers.
    needs_relay: bool,
    round_count: u64,
    round_timer: RoundTimer,
}

impl LinkMonitor {
    pub fn set_plan(&mut self, plan: LinkPlan) {
        self.plan_age = Duration::ZERO;
        if self.plan != plan {
            self.plan = plan;
            self.update_links();
        }
    }

    pub fn set_directory(&mut self, directory: PeerDirectory) {
        self.directory = directory;
        self.update_links();
    }

    pub fn get_directory_revision(&self) -> Revision {
        self.directory.revision
    }

    /// Call it before each round, with the nodes that this one has sent requests to since the last.
    pub fn record_used_peers(&mut self, ids: Vec<NodeId>) {
        let previous_count = self.use_rounds.len();
        self.use_rounds
            .extend(ids.into_iter().map(|id| (id, self.round_count)));
        let extended_count = self.use_rounds.len();
        self.use_rounds
            .retain(|_, round| *round + USE_ROUND_COUNT > self.round_count);
        if extended_count > previous_count.min(self.use_rounds.len()) {
            self.update_links();
        }
    }

    /// A link that fails the leader's check counts as used, because a handoff waits for its verdict.
    pub fn record_check(&mut self, peer: NodeId, delay: Option<Duration>) {
        if delay.is_none_or(|delay| delay >= SLOW_ROUND_TRIP) {
            self.record_used_peers(vec![peer]);
        }
    }

    pub fn iter_pinged_peers(&self) -> impl Iterator<Item = &Peer> {
        self.links.iter().map(|(peer, _)| peer)
    }

    pub fn get_plan(&self) -> &LinkPlan {
        &self.plan
    }

    /// Returns the addresses to ping. The next round is due [`ROUND_INTERVAL`] after `now`.
    pub fn begin_round(&mut self, now: Duration) -> Vec<SmolStr> {
        self.round_timer.begin_round(now);
        self.round_count += 1;
        self.plan_age += ROUND_INTERVAL;
        if self.plan_age >= PLAN_LIFETIME {
            self.forget_healed_faults();
        }
        let needs_relay = self.find_leader_link().is_some_and(|it| !it.is_healthy());
        if std::mem::replace(&mut self.needs_relay, needs_relay) != needs_relay {
            self.update_links();
        }
        // The directory may include this node.
        let is_sampling = self.directory.peers.len() > self.plan.peers.len() + 1;
        let start_ping = |(peer, estimate): &mut (Peer, LinkEstimate)| {
            estimate.begin_round();
            let period = if !is_sampling || self.use_rounds.contains_key(&peer.id) {
                HEALTHY_PING_PERIOD
            } else if self.plan.leader.as_ref() == Some(peer) {
                LEADER_PING_PERIOD
            } else {
                SAMPLE_PING_PERIOD
            };
            let is_due = self.round_count.is_multiple_of(period)
                || !estimate.is_healthy()
                || !estimate.is_answering();
            (is_due && estimate.start_ping()).then(|| peer.address.clone())
        };
        self.links.iter_mut().filter_map(start_ping).collect()
    }

    /// Returns the addresses that this round also pings on a new connection.
    pub fn list_hedged_pings(&self) -> Vec<SmolStr> {
        let stalled = self.links.iter().filter(|(_, it)| it.needs_hedged_ping());
        stalled.map(|(peer, _)| peer.address.clone()).collect()
    }

    pub fn get_scheduling_delay(&self, now: Duration) -> Duration {
        self.round_timer.get_scheduling_delay(now)
    }

    /// `round_trip` is `None` if the ping failed.
    pub fn record_ping(&mut self, address: &str, round_trip: Option<RoundTrip>) {
        (self.iter_estimates_mut(address)).for_each(|it| it.finish_ping(round_trip));
    }

    pub fn record_hedged_answer(&mut self, address: &str) {
        (self.iter_estimates_mut(address)).for_each(LinkEstimate::record_hedged_answer);
    }

    fn iter_estimates_mut(&mut self, address: &str) -> impl Iterator<Item = &mut LinkEstimate> {
        let links = self.links.iter_mut();
        links.filter_map(move |(peer, estimate)| (peer.address == address).then_some(estimate))
    }

    pub fn list_abnormal_links(&self) -> Vec<(NodeId, LinkStatus)> {
        let abnormal = self
            .links
            .iter()
            .filter(|(_, estimate)| !estimate.is_healthy());
        abnormal
            .map(|(peer, estimate)| (peer.id.clone(), estimate.get_status()))
            .collect()
    }

    /// Returns false if `peer`, which is no controller, is down or ignores pings. A node that is down
    /// has left the directory and is no longer pinged, so its link has no silence.
    pub fn is_responsive(&self, peer: &NodeId) -> bool {
        let directory = &self.directory;
        let is_down =
            directory.revision > Revision::ZERO && directory.peers.iter().all(|it| it.id != *peer);
        let is_silent = |(other, estimate): &(Peer, LinkEstimate)| {
            other.id == *peer && estimate.get_status().silence >= MAX_RESPONSIVE_SILENCE
        };
        !is_down && !self.links.iter().any(is_silent)
    }

    /// Returns a path that works, if the leader is known.
    pub fn get_leader_path(&self) -> Option<NetworkPath> {
        let direct = self
            .find_leader_link()
            .filter(|_| self.plan_age < MAX_LEADER_SILENCE)?;
        let followers = self
            .links
            .iter()
            .filter(|(peer, _)| self.plan.followers.contains(peer));
        let relay = choose_relay(
            direct,
            followers.map(|(peer, it)| (peer.address.clone(), it)),
        );
        let is_usable = relay.is_some() || direct.get_status().silence < MAX_LEADER_SILENCE;
        let address = self.plan.leader.as_ref()?.address.clone();
        is_usable.then_some(NetworkPath { address, relay })
    }

    fn find_leader_link(&self) -> Option<&LinkEstimate> {
        self.find_link(self.plan.leader.as_ref()?)
    }

    fn find_link(&self, peer: &Peer) -> Option<&LinkEstimate> {
        self.links
            .iter()
            .find_map(|(other, estimate)| (other == peer).then_some(estimate))
    }

    fn forget_healed_faults(&mut self) {
        for (peer, _) in self
            .links
            .iter()
            .filter(|(_, estimate)| estimate.is_healthy())
        {
            self.plan
                .relayed_paths
                .retain(|path| path.address != peer.address);
            self.plan.cut_off_peers.retain(|other| other != peer);
        }
    }

    fn update_links(&mut self) {
        let followers = (self.plan.followers.iter())
            .filter(|it| self.needs_relay && !self.plan.peers.contains(it));
        let is_used = |peer: &&Peer| {
            self.use_rounds.contains_key(&peer.id)
                && self.plan.peers.iter().all(|it| it.id != peer.id)
        };
        let peers = self
            .plan
            .peers
            .iter()
            .chain(&self.plan.leader)
            .chain(followers)
            .chain(self.directory.peers.iter().filter(is_used));
        let create_link = |peer: &Peer| {
            let estimate = match self.find_link(peer) {
                Some(estimate) => estimate.clone(),
                None if self.plan.cut_off_peers.contains(peer) => LinkEstimate::create_cut(),
                None => LinkEstimate::default(),
            };
            (peer.clone(), estimate)
        };
        self.links = peers.map(create_link).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_peer(id: &str) -> Peer {
        Peer {
            id: id.into(),
            address: format!("{id}:1").into(),
        }
    }

    #[test]
    fn peer_of_the_directory_is_pinged_only_while_it_is_in_use() {
        let mut monitor = LinkMonitor::default();
        monitor.set_directory(PeerDirectory {
            revision: Revision(1),
            peers: ["used", "unused"].map(create_peer).into(),
        });
        monitor.record_used_peers(vec!["used".into(), "down".into()]);
        let mut pinged = Vec::new();
        for _ in 0..USE_ROUND_COUNT {
            monitor.record_used_peers(Vec::new());
            pinged.extend(monitor.begin_round(Duration::ZERO));
        }
        assert_eq!(pinged, ["used:1"]);
        assert_eq!(monitor.list_abnormal_links().len(), 1);
        monitor.record_used_peers(Vec::new());
        assert_eq!(monitor.iter_pinged_peers().count(), 0);
    }

    #[test]
    fn silent_peer_stays_unresponsive_once_it_is_down() {
        let mut monitor = LinkMonitor::default();
        let list_responsive = |monitor: &LinkMonitor| {
            ["paused", "running"].map(|id| monitor.is_responsive(&id.into()))
        };
        let set_directory = |monitor: &mut LinkMonitor, revision, ids: &[&str]| {
            monitor.set_directory(PeerDirectory {
                revision: Revision(revision),
                peers: ids.iter().copied().map(create_peer).collect(),
            });
        };
        assert_eq!(list_responsive(&monitor), [true, true]);
        set_directory(&mut monitor, 1, &["paused", "running"]);
        monitor.record_used_peers(vec!["paused".into()]);
        for _ in 0..10 {
            monitor.begin_round(Duration::ZERO);
        }
        assert_eq!(list_responsive(&monitor), [false, true]);
        set_directory(&mut monitor, 2, &["running"]);
        assert_eq!(list_responsive(&monitor), [false, true]);
        set_directory(&mut monitor, 3, &["paused", "running"]);
        assert_eq!(list_responsive(&monitor), [true, true]);
    }

    #[test]
    fn idle_link_is_pinged_after_a_failed_check() {
        let mut monitor = LinkMonitor::default();
        monitor.set_directory(PeerDirectory {
            revision: Revision(1),
            peers: ["cut", "fast", "slow"].map(create_peer).into(),
        });
        monitor.record_check("cut".into(), None);
        monitor.record_check("fast".into(), Some(Duration::ZERO));
        monitor.record_check("slow".into(), Some(SLOW_ROUND_TRIP));
        assert_eq!(monitor.begin_round(Duration::ZERO), ["cut:1", "slow:1"]);
    }

    #[test]
    fn new_process_reports_a_known_cut_until_a_ping_is_answered() {
        let mut monitor = LinkMonitor::default();
        monitor.set_plan(LinkPlan {
            peers: ["cut", "other"].map(create_peer).into(),
            cut_off_peers: vec![create_peer("cut")],
            ..LinkPlan::default()
        });
        assert_eq!(monitor.list_abnormal_links().len(), 1);
        monitor.record_ping("cut:1", Some(RoundTrip::default()));
        assert_eq!(monitor.list_abnormal_links(), []);
    }

    #[test]
    fn relay_outlives_the_leader_until_the_direct_link_answers() {
        let address = SmolStr::from("page-server:1");
        let mut monitor = LinkMonitor::default();
        monitor.set_plan(LinkPlan {
            peers: vec![Peer {
                id: "page-server".into(),
                address: address.clone(),
            }],
            relayed_paths: vec![NetworkPath {
                address: address.clone(),
                relay: Some("compute:1".into()),
            }],
            ..LinkPlan::default()
        });
        for round_trip in [None, Some(RoundTrip::default())] {
            for _ in 0..100 {
                for pinged in monitor.begin_round(Duration::ZERO) {
                    monitor.record_ping(&pinged, round_trip);
                }
            }
            let path = monitor.get_plan().get_path(&address);
            assert_eq!(path.relay.is_some(), round_trip.is_none());
        }
    }
}
