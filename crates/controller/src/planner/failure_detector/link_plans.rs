//! Builds what a probe tells its node about that node's links.
//!
//! A plan has a sample of the node's links, and the node adds those that it uses. One fault usually
//! affects many links, so a suspect link adds all others of its kind at both of its ends.

use std::collections::{BTreeMap, BTreeSet};

use tenure_protocol::messages::links::{LinkPlan, NetworkPath};
use tenure_protocol::{NodeId, Peer, Role};

use super::link_table::Link;
use super::topology::Topology;
use crate::catalog::{LinkFault, NodeEntry, Nodes, grade_current};

/// The ends of the links that are faulty, or may become so.
#[derive(Clone, Debug, Default)]
pub(super) struct Suspects {
    /// Each caller with the role of its peer.
    callers: BTreeSet<(NodeId, Role)>,
    /// By the role of the caller.
    callees: BTreeMap<Role, BTreeSet<NodeId>>,
    /// The other ends of each node's links, in either direction.
    peers: BTreeMap<NodeId, BTreeSet<NodeId>>,
}

impl Suspects {
    pub fn new<'a>(nodes: &Nodes, links: impl Iterator<Item = &'a Link>) -> Self {
        let mut suspects = Self::default();
        let get_role = |id| {
            nodes
                .get(id)
                .filter(|node| node.is_up())
                .map(|node| node.registration.role)
        };
        for (caller, callee) in links {
            let (Some(caller_role), Some(callee_role)) = (get_role(caller), get_role(callee))
            else {
                continue;
            };
            // The leader probes every node, and relays around its faulty links.
            if caller_role != Role::Controller {
                suspects.callers.insert((caller.clone(), callee_role));
                suspects
                    .callees
                    .entry(caller_role)
                    .or_default()
                    .insert(callee.clone());
            }
            for (node, peer) in [(caller, callee), (callee, caller)] {
                suspects
                    .peers
                    .entry(node.clone())
                    .or_default()
                    .insert(peer.clone());
            }
        }
        suspects
    }
}

pub(super) struct LinkPlanner<'a> {
    pub nodes: &'a Nodes,
    pub topology: &'a Topology,
    pub suspects: &'a Suspects,
    pub leader: &'a Peer,
}

impl LinkPlanner<'_> {
    pub fn build_plan(&self, node: &NodeEntry) -> LinkPlan {
        let mut plan = LinkPlan::default();
        // The leader's probes measure its own links.
        if *node.get_id() == self.leader.id {
            return plan;
        }
        plan.leader = Some(self.leader.clone());
        let controllers = self.topology.get_ring(Role::Controller).iter();
        let followers = controllers
            .filter(|peer| peer.id != self.leader.id)
            .cloned();
        if node.registration.role == Role::Controller {
            plan.peers.extend(followers.clone());
        }
        let can_relay = |peer: &Peer| {
            peer.id != *node.get_id()
                && grade_current(self.nodes[&peer.id].get_link_fault(&self.leader.id)).is_none()
        };
        plan.followers.extend(followers.filter(can_relay));
        plan.peers.extend(self.list_pinged_peers(node));
        plan.peers.retain(|peer| peer.id != *node.get_id());
        self.add_fault_reactions(node, &mut plan);
        plan
    }

    fn list_pinged_peers(&self, node: &NodeEntry) -> Vec<Peer> {
        let role = node.registration.role;
        let suspects = self.iter_up_nodes(self.suspects.callees.get(&role));
        let callees = suspects.filter(|callee| callee.registration.role != Role::Controller);
        let mut peers = Vec::from_iter(callees.map(NodeEntry::get_peer));
        for (callee_role, ring) in self.topology.iter_callee_rings(role) {
            match self
                .suspects
                .callers
                .contains(&(node.get_id().clone(), callee_role))
            {
                true => peers.extend_from_slice(ring),
                false => peers.extend(self.topology.iter_sample(node, ring).cloned()),
            }
        }
        peers.sort_by(|left, right| left.id.cmp(&right.id));
        peers.dedup();
        peers
    }

    fn add_fault_reactions(&self, node: &NodeEntry, plan: &mut LinkPlan) {
        let nodes = self.nodes;
        for peer in self.iter_up_nodes(self.suspects.peers.get(node.get_id())) {
            let roles = (node.registration.role, peer.registration.role);
            let relay = match roles {
                (Role::Compute, Role::PageServer) => nodes.find_relay(node, peer.get_id()),
                (Role::Gateway, Role::Compute) => nodes.find_session_relay(node, peer),
                _ => None,
            };
            plan.relayed_paths.extend(relay.map(|relay| NetworkPath {
                address: peer.get_peer().address,
                relay: Some(relay.get_peer().address),
            }));
            match roles {
                (Role::Compute, Role::Gateway) if must_disconnect(nodes, peer, node) => {
                    plan.cut_off_peers.push(peer.get_peer());
                }
                (Role::Gateway, Role::Compute) if must_disconnect(nodes, node, peer) => {
                    plan.cut_off_peers.push(peer.get_peer());
                }
                _ => {}
            }
        }
    }

    fn iter_up_nodes(&self, ids: Option<&BTreeSet<NodeId>>) -> impl Iterator<Item = &NodeEntry> {
        let nodes = ids
            .into_iter()
            .flatten()
            .filter_map(|id| self.nodes.get(id));
        nodes.filter(|node| node.is_up())
    }
}

/// Closing a connection fails its requests. That helps only if the writers are about to move, or if
/// another gateway's sessions may be waiting for its locks.
fn must_disconnect(nodes: &Nodes, gateway: &NodeEntry, compute: &NodeEntry) -> bool {
    let is_cut = |node: &NodeEntry, peer: &NodeEntry| {
        node.get_link_fault(peer.get_id()) == Some(LinkFault::Cut)
    };
    let has_alternative = |node: &NodeEntry, peer: &NodeEntry| {
        let mut others = nodes.iter_role(node.registration.role);
        is_cut(node, peer) && others.any(|other| other.is_up() && !is_cut(other, peer))
    };
    has_alternative(compute, gateway) || has_alternative(gateway, compute)
}
