//! Builds what a probe tells its node about that node's links.

use tenure_protocol::messages::links::{LinkPlan, NetworkPath};
use tenure_protocol::{Peer, Role};

use crate::catalog::{LinkFault, NodeEntry, Nodes, grade_current};

pub(super) fn build_link_plan(nodes: &Nodes, node: &NodeEntry, leader: &Peer) -> LinkPlan {
    let mut plan = LinkPlan::default();
    // The leader's probes measure its own links.
    if *node.get_id() == leader.id {
        return plan;
    }
    let role = node.registration.role;
    plan.leader = Some(leader.clone());
    let is_peer =
        |peer: &&NodeEntry| peer.is_up() && ![node.get_id(), &leader.id].contains(&peer.get_id());
    for peer in nodes.iter().filter(is_peer) {
        let peer_role = peer.registration.role;
        if peer_role == Role::Controller && role != Role::Controller {
            let reaches_leader = grade_current(peer.get_link_fault(&leader.id)).is_none();
            plan.followers
                .extend(reaches_leader.then(|| peer.get_peer()));
        } else if role.calls(peer_role) {
            plan.peers.push(peer.get_peer());
        }
        match (role, peer_role) {
            (Role::Compute, Role::PageServer) => {
                let relay = nodes.find_relay(node, peer.get_id());
                plan.relayed_paths.extend(relay.map(|relay| NetworkPath {
                    address: peer.get_peer().address,
                    relay: Some(relay.get_peer().address),
                }));
            }
            (Role::Compute, Role::Gateway) if must_disconnect(nodes, peer, node) => {
                plan.cut_off_peers.push(peer.get_peer());
            }
            (Role::Gateway, Role::Compute) if must_disconnect(nodes, node, peer) => {
                plan.cut_off_peers.push(peer.get_peer());
            }
            _ => {}
        }
    }
    plan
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
