//! Makes a handoff's candidate prove its links before it gets a term, and so before any freeze.
//!
//! The catalog learns of a faulty link only after seconds. The check pings the links that it
//! believes healthy. A failed check decides nothing, since one slow ping may be chance: the writer
//! asks again, until the check passes or the catalog has the fault and drops the candidate.
//!
//! A repeated check pings only the links that have always failed. Among many links with jitter, one
//! is slow in every attempt, although none is slow for long enough to become a fault.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{join, join_all};
use parking_lot::Mutex;
use tenure_protocol::{DatabaseId, NodeId, Peer, Role, WriterId};

use super::{Decision, Leader, RequestError, read_database, run_until};
use crate::catalog::{Catalog, Database, LinkFault, LinkFaults, NodeEntry, grade_current};
use crate::planner::grade_round_trip;

/// A gateway that does not answer is no evidence against the candidate.
const GATEWAY_TIMEOUT: Duration = Duration::from_millis(400);

/// The peers with which each refused candidate has had a prompt round trip.
#[derive(Default)]
pub struct ProvenLinks(Mutex<BTreeMap<(DatabaseId, WriterId), BTreeSet<NodeId>>>);

struct Check {
    candidate: Peer,
    faults: LinkFaults,
    /// The candidate pings these, and the gateways ping the candidate.
    peers: Vec<Peer>,
    gateways: Vec<Peer>,
}

pub(super) async fn check_candidate(
    leader: &impl Leader,
    id: DatabaseId,
    candidate: WriterId,
) -> Decision<()> {
    let (proven_links, key) = (&leader.get_proven_links().0, (id, candidate));
    let mut proven_ids = proven_links.lock().get(&key).cloned().unwrap_or_default();
    let check = read_database(leader, id, |catalog, database| {
        plan_check(catalog, database, candidate, &proven_ids)
    });
    let Some(Check {
        candidate,
        mut faults,
        peers,
        gateways,
    }) = check
    else {
        return Ok(());
    };
    let mut gateway_checks = Vec::new();
    for gateway in &gateways {
        let check = leader.check_links(gateway.clone(), vec![candidate.clone()]);
        gateway_checks.push(run_until(leader.sleep(GATEWAY_TIMEOUT), check));
    }
    let peer_check = leader.check_links(candidate, peers.clone());
    let (peer_delays, gateway_delays) = join(peer_check, join_all(gateway_checks)).await;

    let create_error = || RequestError::Timeout("the candidate to prove its links");
    let mut delays = Vec::from_iter(peers.into_iter().zip(peer_delays.ok_or_else(create_error)?));
    for (gateway, response) in gateways.into_iter().zip(gateway_delays) {
        delays.extend(
            [gateway]
                .into_iter()
                .zip(response.flatten().unwrap_or_default()),
        );
    }
    for (peer, delay) in delays {
        if let Some(fault) = delay.map_or(Some(LinkFault::Cut), grade_round_trip) {
            faults.insert(peer.id, fault);
        } else {
            proven_ids.insert(peer.id);
        }
    }
    let is_worse = read_database(leader, id, |catalog, database| {
        let nodes = catalog.get_nodes();
        let rank = |faults| nodes.get_connectivity(faults, database).rank();
        let writer_node = &nodes[&database.get_assignment()?.writer.location.node.id];
        Some(rank(&faults) > rank(&writer_node.link_faults))
    });
    if is_worse != Some(true) {
        proven_links.lock().remove(&key);
        return Ok(());
    }
    leader.read_catalog(|catalog| {
        let mut proven_links = proven_links.lock();
        proven_links.retain(|(id, writer), _| {
            let candidate = (catalog.get_database(*id))
                .and_then(|database| database.get_assignment()?.candidate.as_ref());
            candidate.is_some_and(|it| it.instance.location.id == *writer)
        });
        proven_links.insert(key, proven_ids);
    });
    Err(create_error())
}

/// Returns `None` if no check is needed.
fn plan_check(
    catalog: &Catalog,
    database: &Database,
    id: WriterId,
    proven_ids: &BTreeSet<NodeId>,
) -> Option<Check> {
    let (nodes, candidate) = (
        catalog.get_nodes(),
        database.get_assignment()?.candidate.as_ref()?,
    );
    let node = &nodes[&candidate.instance.location.node.id];
    // Such a node might never answer within the request's timeout.
    let is_far = nodes
        .get_connectivity(&node.link_faults, database)
        .controllers
        == Some(LinkFault::VerySlow);
    if candidate.instance.location.id != id || candidate.grant.is_some() || is_far {
        return None;
    }
    let needs_ping = |peer: &&NodeEntry| {
        let fault = node
            .get_link_fault(peer.get_id())
            .max(peer.get_link_fault(node.get_id()));
        peer.is_up() && grade_current(fault).is_none() && !proven_ids.contains(peer.get_id())
    };
    let peers = database
        .iter_acceptors()
        .chain(&database.page_servers)
        .map(|id| &nodes[id])
        .chain(nodes.iter_role(Role::Controller));
    let gateways = nodes.iter_role(Role::Gateway);
    Some(Check {
        candidate: node.get_peer(),
        faults: node.link_faults.clone(),
        peers: peers.filter(needs_ping).map(NodeEntry::get_peer).collect(),
        gateways: gateways
            .filter(needs_ping)
            .map(NodeEntry::get_peer)
            .collect(),
    })
}
