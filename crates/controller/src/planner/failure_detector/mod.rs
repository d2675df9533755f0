//! Decides from probes which nodes are down, which links are faulty, and how to reach each node.
//!
//! Silence is counted in rounds that the leader ran while it had a quorum, never in elapsed time. A
//! leader that was paused ran no rounds, one that was cut off from all others had no quorum, and one
//! that is cut off from some nodes probes them through the other controllers. So none blames the
//! fleet for its own fault. A wrong verdict costs a failover and never safety.

mod link_plans;
mod link_table;
mod observation;
mod paths;
mod topology;

use std::collections::BTreeMap;
use std::time::Duration;

use tenure_node::links::{ROUND_INTERVAL, RoundTrip};
use tenure_protocol::messages::links::{LinkStatus, NetworkPath, OBJECT_STORE_PEER};
use tenure_protocol::messages::probe::{NodeLoad, Probe, ProbeResponse};
use tenure_protocol::{NodeId, Peer, Revision, Role};
use tenure_rpc::Endpoint;

use self::link_plans::{LinkPlanner, Suspects};
pub use self::link_table::grade_round_trip;
use self::link_table::{LinkTable, Report};
use self::observation::{DOWN_AFTER, MAX_RESPONSIVE_SILENCE, MIN_DOWN_AFTER, Observation};
use self::topology::Topology;
use crate::catalog::{
    Catalog, Command, Health, HealthChange, LinkFault, NodeEntry, Nodes, grade_alternative,
    grade_current, grade_majority,
};

pub const PROBE_INTERVAL: Duration = ROUND_INTERVAL;
/// Applies while most nodes are silent, which is more likely a fault of the controllers' network.
const FLEET_DOWN_AFTER: Duration = Duration::from_secs(5);
/// A node that is down is probed through relays once in this many rounds.
const DOWN_RELAY_PERIOD: u64 = 10;
/// One node's report may result from its own fault.
const MIN_SILENCE_REPORT_COUNT: usize = 2;
/// Page servers that fail together expire this many times later than a single one.
const MASS_FAILURE_EXPIRY_FACTOR: u32 = 30;
const MIN_MASS_FAILURE_COUNT: usize = 3;
/// After a silence of all compute nodes and gateways, a compute node waits this long for the others to answer too.
const JOINT_RETURN_ROUND_COUNT: u64 = 30;
const MIN_TRANSFER_INTERVAL_ROUND_COUNT: u64 = 100;

/// Pass it back with the result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProbeTarget {
    pub node: NodeId,
    pub incarnation: Revision,
    pub path: NetworkPath,
}

impl ProbeTarget {
    pub fn get_endpoint(&self) -> Endpoint {
        Endpoint {
            node: Some(self.node.clone()),
            min_incarnation: self.incarnation,
            ..Endpoint::new(self.path.address.clone(), 0)
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ProbeResult {
    Answered(ProbeResponse, RoundTrip),
    /// No process listens at the node's address.
    Refused,
    /// The probe timed out, its connection broke, or another node has the address. The probed
    /// process may still be running.
    Failed,
}

#[derive(Clone, Debug)]
pub struct FailureDetector {
    leader: Peer,
    replace_after: Duration,
    observations: BTreeMap<NodeId, Observation>,
    links: LinkTable,
    topology: Topology,
    suspects: Suspects,
    has_quorum: bool,
    round_count: u64,
    next_transfer_round: u64,
    /// The round until which returning compute nodes wait for each other.
    joint_return_round: u64,
}

impl FailureDetector {
    /// An acceptor or page server expires after `replace_after` of silence.
    pub fn new(leader: Peer, nodes: &Nodes, replace_after: Duration) -> Self {
        Self {
            leader,
            replace_after: replace_after.max(DOWN_AFTER),
            observations: BTreeMap::new(),
            links: LinkTable::new(nodes),
            topology: Topology::default(),
            suspects: Suspects::default(),
            has_quorum: false,
            round_count: 0,
            next_transfer_round: 0,
            joint_return_round: 0,
        }
    }

    /// Call it once for each [`PROBE_INTERVAL`], and never to make up for a missed round.
    pub fn begin_round(&mut self, nodes: &Nodes, has_quorum: bool) {
        self.has_quorum = has_quorum;
        self.round_count += 1;
        let is_relay_round = self.round_count.is_multiple_of(DOWN_RELAY_PERIOD);
        for node in nodes.iter() {
            let observation = self.get_observation(node.get_id(), node.incarnation);
            observation.begin_round(has_quorum, node.health);
            observation
                .paths
                .request_probes(node.is_up() || is_relay_round);
        }
        let mut reports = BTreeMap::new();
        for node in nodes.iter().filter(|node| node.is_up()) {
            let observation = &self.observations[node.get_id()];
            for (peer, report) in &observation.reports {
                let current = self.create_report(peer, report.status);
                let mut report =
                    std::cmp::min_by_key(*report, current, |it| it.unexplained_silence);
                // A node that was paused reports silence from before its pause.
                report.unexplained_silence =
                    report.unexplained_silence.min(observation.responsive_time);
                reports.insert((node.get_id().clone(), peer.clone()), report);
            }
            let status = observation.paths.get_direct_status();
            if status != LinkStatus::default() {
                let link = (self.leader.id.clone(), node.get_id().clone());
                reports.insert(link, self.create_report(node.get_id(), status));
            }
        }
        let observations = &self.observations;
        self.links.record_round(nodes, &reports, |id| {
            let node = nodes.get(id).filter(|node| node.is_up());
            node.is_none() || observations[id].response.is_some()
        });
        self.suspects = Suspects::new(nodes, self.links.iter_suspect_links(&reports));
        self.collect_reported_silence();
        self.delay_mass_expiry(nodes);
        self.excuse_common_silence(nodes);
    }

    /// Returns whether `node` has stopped answering, although nothing shows that its process has ended.
    fn is_silent(&self, node: &NodeEntry) -> bool {
        (self.find_observation(node))
            .is_some_and(|seen| seen.silence >= MIN_DOWN_AFTER && seen.is_alive != Some(false))
    }

    /// If every gateway and compute node is silent, probably only the controllers are cut off, and the
    /// sessions work. So that time hardly counts toward a revocation, and no failover follows it at once.
    fn excuse_common_silence(&mut self, nodes: &Nodes) {
        let has_answered = |node: &NodeEntry| {
            (self.find_observation(node)).is_some_and(|seen| seen.silence < MIN_DOWN_AFTER)
        };
        let is_role_silent = |role| {
            !nodes.iter_role(role).any(has_answered)
                && nodes.iter_role(role).any(|it| self.is_silent(it))
        };
        if !is_role_silent(Role::Gateway) || !is_role_silent(Role::Compute) {
            return;
        }
        self.joint_return_round = self.round_count + JOINT_RETURN_ROUND_COUNT;
        for node in nodes.iter_role(Role::Gateway) {
            if self.is_silent(node) {
                self.get_observation(node.get_id(), node.incarnation)
                    .expiry_delay += PROBE_INTERVAL - PROBE_INTERVAL / MASS_FAILURE_EXPIRY_FACTOR;
            }
        }
    }

    /// Only the reports of nodes that answer promptly count.
    fn collect_reported_silence(&mut self) {
        let mut silences = BTreeMap::<NodeId, Vec<Duration>>::new();
        let reporters =
            (self.observations.values()).filter(|seen| seen.silence < MIN_DOWN_AFTER / 2);
        for (peer, report) in reporters.flat_map(|seen| &seen.reports) {
            if self
                .observations
                .get(peer)
                .is_some_and(|seen| seen.is_inherited)
            {
                silences
                    .entry(peer.clone())
                    .or_default()
                    .push(report.status.silence);
            }
        }
        for (peer, mut silences) in silences {
            silences.sort_unstable();
            let silence = silences.into_iter().nth_back(MIN_SILENCE_REPORT_COUNT - 1);
            (self.observations.entry(peer))
                .and_modify(|seen| seen.reported_silence = silence.unwrap_or_default());
        }
    }

    /// A quarter of the page servers that are down at once, as in a zone's outage, probably return at
    /// once. Replacing them would edit most of the catalog twice, and a database with no page server
    /// that is up gets another regardless.
    fn delay_mass_expiry(&mut self, nodes: &Nodes) {
        let page_servers = || nodes.iter_role(Role::PageServer);
        let down_nodes = Vec::from_iter(page_servers().filter(|node| !node.is_up()));
        let is_zone_down =
            |zone| page_servers().all(|it| it.get_zone() != Some(zone) || !it.is_up());
        let min_count = match down_nodes[..] {
            [first, second]
                if first.get_zone() == second.get_zone()
                    && first.get_zone().is_some_and(is_zone_down) =>
            {
                2
            }
            _ => MIN_MASS_FAILURE_COUNT,
        };
        if down_nodes.len() >= min_count.max(page_servers().count() / 4) {
            for node in down_nodes {
                self.get_observation(node.get_id(), node.incarnation)
                    .expiry_delay += PROBE_INTERVAL - PROBE_INTERVAL / MASS_FAILURE_EXPIRY_FACTOR;
            }
        }
    }

    /// Makes the probes of `node` due without waiting for the next round.
    pub fn request_probe(&mut self, node: &NodeId) {
        if let Some(observation) = self.observations.get_mut(node) {
            observation.paths.request_probes(true);
        }
    }

    /// Call it after a round begins, a probe is requested, or one is refused.
    pub fn take_due_probes(&mut self, catalog: &Catalog) -> Vec<(ProbeTarget, Probe)> {
        let nodes = catalog.get_nodes();
        self.topology.update_from(catalog);
        let leader = self.leader.clone();
        let mut probes = Vec::new();
        for node in nodes.iter() {
            let list_relays = || {
                let is_relay = |relay: &&NodeEntry| {
                    relay.is_up() && ![&leader.id, node.get_id()].contains(&relay.get_id())
                };
                let relays = nodes.iter_role(Role::Controller).filter(is_relay);
                relays.map(|relay| relay.get_peer().address).collect()
            };
            let observation = self.get_observation(node.get_id(), node.incarnation);
            let relays = observation.paths.start_probes(list_relays);
            if observation.paths.is_refused() {
                observation.is_alive = Some(false);
            }
            for relay in relays {
                let Peer { id, address } = node.get_peer();
                let target = ProbeTarget {
                    node: id,
                    incarnation: node.incarnation,
                    path: NetworkPath { address, relay },
                };
                probes.push((target, self.build_probe(catalog, node)));
            }
        }
        probes
    }

    fn build_probe(&self, catalog: &Catalog, node: &NodeEntry) -> Probe {
        let planner = LinkPlanner {
            nodes: catalog.get_nodes(),
            topology: &self.topology,
            suspects: &self.suspects,
            leader: &self.leader,
        };
        let mut probe = Probe {
            recipient: Some((node.get_id().clone(), node.incarnation)),
            is_draining: node.is_draining,
            link_plan: self.has_quorum.then(|| planner.build_plan(node)),
            ..Probe::default()
        };
        let known_revision = self.get_response(node).map(|it| it.directory_revision);
        if known_revision != Some(self.topology.get_revision()) {
            probe.live_gateways = catalog.list_live_gateways();
            probe.directory = (self.has_quorum && node.is_up())
                .then(|| self.topology.build_directory(node.registration.role));
        }
        probe
    }

    pub fn record_probe(&mut self, target: &ProbeTarget, result: ProbeResult) {
        let mut reports = Vec::new();
        if let ProbeResult::Answered(response, round_trip) = &result {
            // A leader that was paused does not know which nodes have become silent meanwhile.
            if round_trip.scheduling_delay > response.scheduling_delay + MAX_RESPONSIVE_SILENCE {
                let observations = self.observations.values_mut();
                observations.for_each(|seen| seen.responsive_time = Duration::ZERO);
            }
            let links = response.abnormal_links.iter();
            reports.extend(
                links.map(|(peer, status)| (peer.clone(), self.create_report(peer, *status))),
            );
        }
        let observation = self.get_observation(&target.node, target.incarnation);
        if observation.incarnation != target.incarnation {
            return;
        }
        observation
            .paths
            .record_probe(target.path.relay.as_ref(), &result);
        // On two paths, an answer from before the registration can arrive after a later one.
        if let ProbeResult::Answered(response, round_trip) = result
            && (response.incarnation == Some(target.incarnation)
                || round_trip.elapsed <= observation.silence)
        {
            observation.reports = reports;
            observation.record_answer(response, round_trip);
        }
    }

    /// Returns what the catalog should record next.
    pub fn plan_command(&self, nodes: &Nodes) -> Option<Command> {
        let health_changes = self.list_health_changes(nodes);
        if !health_changes.is_empty() {
            return Some(Command::SetHealth(health_changes));
        }
        let link_changes = self.links.list_changes(nodes);
        if !link_changes.is_empty() {
            return Some(Command::SetLinkFaults(link_changes));
        }
        nodes.iter().find_map(|node| {
            let ProbeResponse {
                build,
                is_disk_full,
                ..
            } = self.get_response(node)?;
            if *is_disk_full != node.is_disk_full {
                let (node, is_full) = (node.get_id().clone(), *is_disk_full);
                return Some(Command::SetDiskFull { node, is_full });
            }
            (*build != node.registration.build).then(|| Command::SetBuild {
                node: node.get_id().clone(),
                incarnation: node.incarnation,
                build: build.clone(),
            })
        })
    }

    /// Returns the paths on which the leader should call nodes instead of the direct one.
    pub fn list_relayed_paths(&self, nodes: &Nodes) -> Vec<NetworkPath> {
        let find_path = |node: &NodeEntry| {
            Some(NetworkPath {
                relay: Some(self.find_observation(node)?.paths.choose_relay()?.clone()),
                address: node.get_peer().address,
            })
        };
        nodes.iter().filter_map(find_path).collect()
    }

    /// Returns a controller that should lead, because it has better links to a majority.
    /// A link counts in both directions, since a leader that accepts no connection serves no request.
    pub fn poll_successor(&mut self, nodes: &Nodes) -> Option<Peer> {
        let controllers = || nodes.iter_role(Role::Controller);
        let grade_link = |id: &NodeId, peer: &NodeId| {
            let fault = self.links.get_fault(id, peer);
            // A fault of all links reaches the leader's verdicts first, so the others count at their first sign.
            let is_followers_link = ![id, peer].contains(&&self.leader.id);
            let seen = self.observations.get(id).filter(|_| is_followers_link);
            if seen.is_some_and(|it| !it.remaining_report_delay.is_zero()) {
                return Some(LinkFault::Cut);
            }
            let report = seen.and_then(|seen| seen.reports.iter().find(|(other, _)| other == peer));
            let delay = report.map(|(_, it)| it.status.round_trip.max(it.status.silence));
            fault.max(delay.and_then(grade_round_trip))
        };
        let grade_quorum = |id: &NodeId| {
            grade_majority(controllers().map(|peer| match peer.is_up() {
                // The leader probes itself too, but Raft does not use that link.
                true if peer.get_id() == id => None,
                true => grade_link(id, peer.get_id()).max(grade_link(peer.get_id(), id)),
                false => Some(LinkFault::Cut),
            }))
        };
        let current_grade = grade_current(grade_quorum(&self.leader.id));
        if current_grade.is_none() || self.round_count < self.next_transfer_round {
            return None;
        }
        let is_better = |node: &&NodeEntry| {
            let has_reported = self.get_response(node).is_some();
            node.is_up()
                && has_reported
                && grade_alternative(grade_quorum(node.get_id())) < current_grade
        };
        let successor = controllers().find(is_better)?;
        self.next_transfer_round = self.round_count + MIN_TRANSFER_INTERVAL_ROUND_COUNT;
        Some(successor.get_peer())
    }

    /// A node counts as recovering until its current incarnation has said otherwise.
    pub fn is_recovering(&self, node: &NodeEntry) -> bool {
        self.get_response(node)
            .is_none_or(|response| response.is_recovering)
    }

    /// Returns what the node's current incarnation reported last.
    pub fn get_load(&self, node: &NodeEntry) -> Option<NodeLoad> {
        self.get_response(node)?.load
    }

    /// Returns what `node` last said that it is waiting for, and its faulty links, unless it is down.
    pub fn list_notices(&self, node: &NodeEntry) -> Vec<String> {
        let Some(response) = self.get_response(node).filter(|_| node.is_up()) else {
            return Vec::new();
        };
        let link_notices = self.links.iter_notices(node.get_id());
        response
            .notices
            .iter()
            .cloned()
            .chain(link_notices)
            .collect()
    }

    /// Returns the zones of the controllers that are up and have not answered this leader, if most nodes
    /// have. The election has shown such a zone to be silent, so its compute nodes get no further timeout.
    fn list_zones_of_lost_leader<'a>(&self, nodes: &'a Nodes) -> Vec<&'a str> {
        let has_answered = |node: &&NodeEntry| {
            self.find_observation(node)
                .is_some_and(|it| !it.is_inherited)
        };
        let up_nodes = nodes.iter().filter(|node| node.is_up());
        let (answered, unanswered): (Vec<_>, Vec<_>) = up_nodes.partition(has_answered);
        (unanswered.iter())
            .filter(|_| answered.len() > unanswered.len())
            .filter(|node| node.registration.role == Role::Controller)
            .filter_map(|node| node.get_zone())
            .collect()
    }

    fn list_health_changes(&self, nodes: &Nodes) -> Vec<HealthChange> {
        let observed_nodes = || {
            nodes
                .iter()
                .filter_map(|node| Some((node, self.find_observation(node)?)))
        };
        let up_nodes = || observed_nodes().filter(|(node, _)| node.is_up());
        let silent_nodes = up_nodes().filter(|(_, seen)| seen.silence >= MIN_DOWN_AFTER / 2);
        let min_down_after = if silent_nodes.count() * 2 > up_nodes().count() {
            FLEET_DOWN_AFTER
        } else {
            MIN_DOWN_AFTER
        };
        let leader_zones = self.list_zones_of_lost_leader(nodes);
        // The first compute node that is up would get the writers of all the others.
        let is_return_postponed = self.round_count < self.joint_return_round
            && nodes.iter_role(Role::Compute).any(|it| self.is_silent(it));
        observed_nodes()
            .map(|(node, seen)| {
                let is_lost_with_leader = node.registration.role == Role::Compute
                    && seen.is_reported_silent()
                    && node.get_zone().is_some_and(|it| leader_zones.contains(&it));
                match is_lost_with_leader {
                    true => (node, node.health.max(Health::Down)),
                    false => (
                        node,
                        seen.evaluate_health(node, min_down_after, self.replace_after),
                    ),
                }
            })
            .filter(|(node, health)| *health != node.health)
            .filter(|(node, health)| {
                !(is_return_postponed
                    && node.registration.role == Role::Compute
                    && *health == Health::Up)
            })
            .map(|(node, health)| HealthChange {
                node: node.get_id().clone(),
                incarnation: node.incarnation,
                health,
            })
            .collect()
    }

    fn create_report(&self, peer: &NodeId, status: LinkStatus) -> Report {
        let responsive_time = match peer.as_str() {
            OBJECT_STORE_PEER => Some(Duration::MAX),
            _ => self.observations.get(peer).map(|seen| seen.responsive_time),
        };
        Report {
            status,
            unexplained_silence: status.silence.min(responsive_time.unwrap_or_default()),
        }
    }

    fn get_response(&self, node: &NodeEntry) -> Option<&ProbeResponse> {
        self.find_observation(node)?.response.as_ref()
    }

    fn find_observation(&self, node: &NodeEntry) -> Option<&Observation> {
        self.observations
            .get(node.get_id())
            .filter(|observation| observation.incarnation == node.incarnation)
    }

    fn get_observation(&mut self, node: &NodeId, incarnation: Revision) -> &mut Observation {
        let observation = self
            .observations
            .entry(node.clone())
            .or_insert_with(|| Observation::new(incarnation));
        if observation.incarnation < incarnation {
            observation.start_incarnation(incarnation);
        }
        observation
    }
}
