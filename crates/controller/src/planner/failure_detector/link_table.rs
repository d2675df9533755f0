//! Decides from the nodes' reports which links are faulty, and which end each fault counts against.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tenure_node::links::SLOW_ROUND_TRIP;
use tenure_protocol::messages::links::{
    CONTINUED_CUT_SILENCE, LOSSY_STALL_COUNT, LinkStatus, SLOW_TIME,
};
use tenure_protocol::{NodeId, Role};

use super::PROBE_INTERVAL;
use crate::catalog::{LinkFault, LinkFaults, Nodes, grade_current};

/// A shorter silence may be one slow round trip.
const CUT_SILENCE: Duration = Duration::from_secs(1);
/// One event cuts many links, whose pings are not in step. They get their verdicts together, or a
/// writer would fail over to a node that is about to be found cut off too.
const SIMULTANEOUS_CUT_SILENCE: Duration = Duration::from_millis(700);
/// On a link that is already degraded, a shorter silence may be three retransmissions.
const DEGRADED_CUT_SILENCE: Duration = Duration::from_millis(2500);
const VERY_SLOW_ROUND_TRIP: Duration = Duration::from_millis(200);
/// How long a link counts as recovering. It doubles with each further fault.
const INITIAL_RECOVERY_TIME: Duration = Duration::from_secs(10);
const MAX_RECOVERY_DOUBLING_COUNT: u32 = 5;
/// A link's past faults are forgotten once it has been healthy for this long.
const HISTORY_LIFETIME: Duration = Duration::from_mins(10);

/// The node that pings, and its peer.
pub(super) type Link = (NodeId, NodeId);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Report {
    pub status: LinkStatus,
    /// The part of the silence during which the peer answered the leader.
    pub unexplained_silence: Duration,
}

#[derive(Clone, Debug, Default)]
struct History {
    fault: Option<LinkFault>,
    slow_round_trip: Option<Duration>,
    healthy_time: Duration,
    /// How often the link has gone from healthy to faulty.
    fault_count: u32,
    /// For a link from a gateway: whether most gateways reported the latest fault.
    is_corroborated: bool,
    /// For a link from a gateway: whether the fault counts against the compute node.
    is_peer_blamed: bool,
}

#[derive(Clone, Debug)]
pub(super) struct LinkTable(BTreeMap<Link, History>);

pub fn grade_round_trip(round_trip: Duration) -> Option<LinkFault> {
    match round_trip {
        _ if round_trip >= VERY_SLOW_ROUND_TRIP => Some(LinkFault::VerySlow),
        _ => (round_trip >= SLOW_ROUND_TRIP).then_some(LinkFault::Slow),
    }
}

impl Report {
    /// Returns whether the link is at least halfway to a verdict.
    fn is_significant(&self) -> bool {
        self.unexplained_silence >= CUT_SILENCE / 2 || self.status.is_degraded()
    }

    fn evaluate_fault(
        &self,
        previous: Option<LinkFault>,
        cut_silence: Duration,
    ) -> Option<LinkFault> {
        let status = self.status;
        let is_cut = match previous {
            Some(LinkFault::Cut) => status.silence >= CONTINUED_CUT_SILENCE,
            _ if status.is_degraded() => self.unexplained_silence >= DEGRADED_CUT_SILENCE,
            _ => self.unexplained_silence >= cut_silence,
        };
        let is_slow = match grade_current(previous) {
            Some(_) => status.is_degraded(),
            None => status.slow_time >= SLOW_TIME || status.stall_count >= LOSSY_STALL_COUNT,
        };
        let slow_grade = self
            .get_slow_round_trip()
            .and_then(grade_round_trip)
            .unwrap_or(LinkFault::Slow);
        is_cut
            .then_some(LinkFault::Cut)
            .or(is_slow.then_some(slow_grade))
    }

    /// Returns `None` if only some round trips are slow.
    fn get_slow_round_trip(&self) -> Option<Duration> {
        (self.status.slow_time >= SLOW_TIME / 2).then_some(self.status.round_trip)
    }
}

impl History {
    fn record_round(&mut self, fault: Option<LinkFault>) {
        if fault.is_some() {
            if grade_current(self.fault).is_none() {
                self.fault_count += 1;
                self.is_corroborated = false;
            }
            (self.fault, self.healthy_time) = (fault, Duration::ZERO);
            return;
        }
        self.healthy_time += PROBE_INTERVAL;
        let doubling_count = self
            .fault_count
            .saturating_sub(1)
            .min(MAX_RECOVERY_DOUBLING_COUNT);
        let is_recovering = self.healthy_time < INITIAL_RECOVERY_TIME * (1 << doubling_count);
        self.fault = is_recovering.then_some(LinkFault::Recovering);
    }
}

impl LinkTable {
    /// Continues from the verdicts of the previous leader.
    pub fn new(nodes: &Nodes) -> Self {
        let mut histories = BTreeMap::new();
        for node in nodes.iter() {
            for (peer, fault) in &node.link_faults {
                let (id, peer) = (node.get_id().clone(), peer.clone());
                let is_peer_blamed = is_session_link(nodes, &peer, &id);
                let history = History {
                    fault: Some(*fault),
                    is_corroborated: is_peer_blamed,
                    is_peer_blamed,
                    ..History::default()
                };
                histories.insert(
                    if is_peer_blamed {
                        (peer, id)
                    } else {
                        (id, peer)
                    },
                    history,
                );
            }
        }
        Self(histories)
    }

    /// `reports` has the abnormal links of each node for which `has_reported` holds.
    pub fn record_round(
        &mut self,
        nodes: &Nodes,
        reports: &BTreeMap<Link, Report>,
        has_reported: impl Fn(&NodeId) -> bool,
    ) {
        let has_new_cut = reports.iter().any(|((node, peer), report)| {
            let previous = self.get_fault(node, peer);
            previous != Some(LinkFault::Cut)
                && report.evaluate_fault(previous, CUT_SILENCE) == Some(LinkFault::Cut)
        });
        let cut_silence = if has_new_cut {
            SIMULTANEOUS_CUT_SILENCE
        } else {
            CUT_SILENCE
        };
        for (link, report) in reports {
            if report.evaluate_fault(None, cut_silence).is_some() {
                self.0.entry(link.clone()).or_default();
            }
        }
        self.0.retain(|link, history| {
            if has_reported(&link.0) {
                let report = reports.get(link).copied().unwrap_or_default();
                history.slow_round_trip = report.get_slow_round_trip();
                history.record_round(report.evaluate_fault(history.fault, cut_silence));
            }
            history.healthy_time < HISTORY_LIFETIME
        });
        self.assign_blame(nodes, reports);
    }

    /// A gateway's link counts against the compute node if most gateways agree. On its own word, a
    /// gateway may blame a third of the compute nodes within [`HISTORY_LIFETIME`], or else none.
    fn assign_blame(&mut self, nodes: &Nodes, reports: &BTreeMap<Link, Report>) {
        let count_nodes = |role| nodes.iter_role(role).filter(|node| node.is_up()).count();
        let is_session_link = |(gateway, compute): &Link| is_session_link(nodes, gateway, compute);
        let significant = reports.iter().filter(|(_, report)| report.is_significant());
        let suspected: Vec<_> = significant
            .map(|(link, _)| link)
            .filter(|link| is_session_link(link))
            .collect();
        let (gateway_count, compute_count) =
            (count_nodes(Role::Gateway), count_nodes(Role::Compute));
        let report_counts = count_occurrences(suspected.iter().map(|link| &link.1));
        let is_corroborated = |compute: &NodeId| {
            report_counts
                .get(compute)
                .is_some_and(|&count| count >= 2 && count * 2 > gateway_count)
        };
        let uncorroborated = suspected.iter().filter(|link| !is_corroborated(&link.1));
        let mut accusations: BTreeSet<Link> = uncorroborated.map(|&link| link.clone()).collect();
        for (link, history) in self.0.iter_mut().filter(|(link, _)| is_session_link(link)) {
            history.is_corroborated |= is_corroborated(&link.1);
            match history.is_corroborated {
                true => accusations.remove(link),
                false => accusations.insert(link.clone()),
            };
        }
        let accused_counts = count_occurrences(accusations.iter().map(|link| &link.0));
        for (link, history) in self.0.iter_mut().filter(|(link, _)| is_session_link(link)) {
            let accused_count = accused_counts.get(&link.0).copied().unwrap_or(0);
            history.is_peer_blamed =
                history.is_corroborated || accused_count <= (compute_count / 3).max(1);
        }
    }

    /// Returns the links that have a verdict, or are halfway to one.
    pub fn iter_suspect_links<'a>(
        &'a self,
        reports: &'a BTreeMap<Link, Report>,
    ) -> impl Iterator<Item = &'a Link> {
        let faulty = self
            .0
            .iter()
            .filter_map(|(link, history)| history.fault.and(Some(link)));
        faulty.chain(
            reports
                .iter()
                .filter_map(|(link, report)| report.is_significant().then_some(link)),
        )
    }

    pub fn get_fault(&self, node: &NodeId, peer: &NodeId) -> Option<LinkFault> {
        self.0.get(&(node.clone(), peer.clone()))?.fault
    }

    /// Returns the faults of each node whose entry has others.
    pub fn list_changes(&self, nodes: &Nodes) -> Vec<(NodeId, LinkFaults)> {
        let mut faults = BTreeMap::<&NodeId, LinkFaults>::new();
        for ((node, peer), history) in &self.0 {
            let (blamed, other) = if history.is_peer_blamed {
                (peer, node)
            } else {
                (node, peer)
            };
            let entry = history.fault.map(|fault| (other.clone(), fault));
            faults.entry(blamed).or_default().extend(entry);
        }
        let changes = nodes.iter().filter_map(|node| {
            let faults = faults.remove(node.get_id()).unwrap_or_default();
            (faults != node.link_faults).then(|| (node.get_id().clone(), faults))
        });
        changes.collect()
    }

    /// Describes the faults that count against node `id`.
    pub fn iter_notices(&self, id: &NodeId) -> impl Iterator<Item = String> {
        self.0.iter().filter_map(move |((node, peer), history)| {
            let blamed = if history.is_peer_blamed { peer } else { node };
            let fault = grade_current(history.fault).filter(|_| blamed == id)?;
            let state = match (fault, history.slow_round_trip) {
                (LinkFault::Cut, _) => "is cut".to_owned(),
                (_, Some(time)) => format!("is slow: a round trip takes {} ms", time.as_millis()),
                (_, None) => "loses packets".to_owned(),
            };
            Some(format!("the link from {node} to {peer} {state}"))
        })
    }
}

fn is_session_link(nodes: &Nodes, node: &NodeId, peer: &NodeId) -> bool {
    let get_role = |id| nodes.get(id).map(|node| node.registration.role);
    (get_role(node), get_role(peer)) == (Some(Role::Gateway), Some(Role::Compute))
}

fn count_occurrences<'a>(ids: impl Iterator<Item = &'a NodeId>) -> BTreeMap<&'a NodeId, usize> {
    let mut counts = BTreeMap::new();
    ids.for_each(|id| *counts.entry(id).or_default() += 1);
    counts
}
