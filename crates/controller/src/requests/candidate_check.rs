//! Makes a handoff's candidate prove its links before it gets a term, and so before any freeze.
//!
//! The catalog learns of a faulty link only after seconds. The check pings the links that it
//! believes healthy. A failed check decides nothing, since one slow ping may be chance: the writer
//! asks again, until the check passes or the catalog has the fault and drops the candidate.
//!
//! A repeated check pings only the links that have always failed. Among many links with jitter, one
//! is slow in every attempt, although none is slow for long enough to become a fault. So a first
//! check runs while the candidate starts, and the request for the term seldom has to ping anything.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use tenure_protocol::{DatabaseId, NodeId, Peer, Role, WriterId};

use super::{Decision, Leader, RequestError, read_database, run_until};
use crate::catalog::{Catalog, Database, LinkFault, LinkFaults, NodeEntry, grade_current};
use crate::planner::grade_round_trip;

/// A gateway that does not answer is no evidence against the candidate.
const GATEWAY_TIMEOUT: Duration = Duration::from_millis(400);

/// How long the proofs of the first check count, unless a request has been refused meanwhile.
const EARLY_PROOF_LIFETIME: Duration = Duration::from_secs(1);

/// The peers with which each candidate has had a prompt round trip.
#[derive(Default)]
pub struct ProvenLinks(Mutex<BTreeMap<(DatabaseId, WriterId), Proofs>>);

#[derive(Default)]
struct Proofs {
    peer_ids: BTreeSet<NodeId>,
    is_refused: bool,
}

struct Check {
    candidate: Peer,
    faults: LinkFaults,
    /// The candidate pings these, and the gateways ping the candidate.
    peers: Vec<Peer>,
    gateways: Vec<Peer>,
}

/// Runs the first check of database `id`'s candidate, and returns once its proofs have expired.
pub async fn check_new_candidate(leader: &impl Leader, id: DatabaseId) {
    let Some(candidate) = read_database(leader, id, |_, database| get_candidate_id(database))
    else {
        return;
    };
    let (proven_links, key) = (&leader.get_proven_links().0, (id, candidate));
    let check = async {
        let _ = ping_links(leader, id, candidate).await;
        std::future::pending::<()>().await
    };
    run_until(leader.sleep(EARLY_PROOF_LIFETIME), check).await;
    let mut proven_links = proven_links.lock();
    if proven_links
        .get(&key)
        .is_some_and(|proofs| !proofs.is_refused)
    {
        proven_links.remove(&key);
    }
}

pub(super) async fn check_candidate(
    leader: &impl Leader,
    id: DatabaseId,
    candidate: WriterId,
) -> Decision<()> {
    let (proven_links, key) = (&leader.get_proven_links().0, (id, candidate));
    let faults = ping_links(leader, id, candidate).await;
    let is_worse = |faults: &LinkFaults| {
        read_database(leader, id, |catalog, database| {
            let nodes = catalog.get_nodes();
            let rank = |faults| nodes.get_connectivity(faults, database).rank();
            let writer_node = &nodes[&database.get_assignment()?.writer.location.node.id];
            Some(rank(faults) > rank(&writer_node.link_faults))
        })
    };
    if faults.as_ref().is_some_and(|it| is_worse(it) != Some(true)) {
        proven_links.lock().remove(&key);
        return Ok(());
    }
    leader.read_catalog(|catalog| {
        let mut proven_links = proven_links.lock();
        proven_links.entry(key).or_default().is_refused = true;
        proven_links.retain(|(id, writer), _| {
            catalog.get_database(*id).and_then(get_candidate_id) == Some(*writer)
        });
    });
    Err(RequestError::Timeout("the candidate to prove its links"))
}

fn get_candidate_id(database: &Database) -> Option<WriterId> {
    Some(
        database
            .get_assignment()?
            .candidate
            .as_ref()?
            .instance
            .location
            .id,
    )
}

/// Pings the links without a proof, and records each proof as it arrives. Returns the candidate's
/// faults, which are empty if it needs no check, or `None` if it did not answer.
async fn ping_links(
    leader: &impl Leader,
    id: DatabaseId,
    candidate: WriterId,
) -> Option<LinkFaults> {
    let (proven_links, key) = (&leader.get_proven_links().0, (id, candidate));
    let proven_ids = proven_links.lock().get(&key).map(|it| it.peer_ids.clone());
    let check = read_database(leader, id, |catalog, database| {
        plan_check(
            catalog,
            database,
            candidate,
            &proven_ids.unwrap_or_default(),
        )
    });
    let Some(mut check) = check else {
        return Some(LinkFaults::new());
    };
    let record_delays = |peers: &[Peer], delays: Vec<Option<Duration>>| {
        let (mut proven_links, mut faults) = (proven_links.lock(), Vec::new());
        for (peer, delay) in peers.iter().zip(delays) {
            match delay.map_or(Some(LinkFault::Cut), grade_round_trip) {
                Some(fault) => faults.push((peer.id.clone(), fault)),
                None => drop(
                    proven_links
                        .entry(key)
                        .or_default()
                        .peer_ids
                        .insert(peer.id.clone()),
                ),
            }
        }
        faults
    };
    let mut gateway_checks = Vec::new();
    for gateway in check.gateways.chunks(1) {
        let ping = leader.check_links(gateway[0].clone(), vec![check.candidate.clone()]);
        let ping = run_until(leader.sleep(GATEWAY_TIMEOUT), ping);
        gateway_checks
            .push(ping.map(|delays| record_delays(gateway, delays.flatten().unwrap_or_default())));
    }
    let peer_check = async {
        if check.peers.is_empty() {
            return Some(Vec::new());
        }
        let delays = leader.check_links(check.candidate.clone(), check.peers.clone());
        Some(record_delays(&check.peers, delays.await?))
    };
    let (peer_faults, gateway_faults) = join(peer_check, join_all(gateway_checks)).await;
    check
        .faults
        .extend(peer_faults?.into_iter().chain(gateway_faults.concat()));
    Some(check.faults)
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
    let is_writers_node = database.get_assignment()?.writer.location.node.id == *node.get_id();
    if candidate.instance.location.id != id
        || candidate.grant.is_some()
        || is_far
        || is_writers_node
    {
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
