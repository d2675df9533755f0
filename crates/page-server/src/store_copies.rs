//! Tells the object store from a copy of it, which has the same owner.
//!
//! Two page servers share a store if one finds the *probe*, an empty object, that the other has just
//! written. A page server that is alone can only check that its store lacks no recent change.

use std::time::Duration;

use futures::future::join_all;
use tenure_node::Node;
use tenure_protocol::messages::controller::StoreEvidence;
use tenure_protocol::messages::page_server::{
    PageServerRequest, PageServerResponse, PageServerService,
};
use tenure_protocol::{Epoch, Peer, StoreOwner};
use tenure_rpc::{Client, RpcError};

use crate::error::OwnershipError;
use crate::storage::Storage;
use crate::upload_check::UploadCheck;

const PEER_TIMEOUT: Duration = Duration::from_secs(1);
const PEER_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Which page servers must share the store.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PeerFilter {
    All,
    /// One that was refused itself is ignored.
    Accepted,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ProbeResult {
    Missing {
        is_accepted: bool,
    },
    Unanswered,
    Found {
        location: (Epoch, u32),
    },
    /// The peer is not running, or has no store of that owner.
    NoConflict,
}

/// What the other page servers answered to a probe.
#[derive(Default)]
pub struct ProbeReport {
    pub silent_peers: Vec<Peer>,
    /// The locations at which they found it.
    pub shared_locations: Vec<(Epoch, u32)>,
}

/// Returns the check of the recent uploads, which the caller must finish.
pub async fn check_recent_changes<'a>(
    storage: &'a Storage,
    evidence: &StoreEvidence,
) -> Result<UploadCheck<'a>, OwnershipError> {
    let mut check = UploadCheck::new(storage);
    check.check_uploads(&evidence.recent_uploads).await?;
    for &database in &evidence.recent_deletions {
        if !storage.has_tombstone(database).await? {
            return Err(OwnershipError::MissingTombstone(database));
        }
    }
    Ok(check)
}

/// Fails if one of `peers` may have another store of `owner`.
pub async fn check_store_is_shared(
    node: &Node,
    storage: &Storage,
    owner: StoreOwner,
    peers: &[Peer],
    filter: PeerFilter,
) -> Result<ProbeReport, OwnershipError> {
    let mut peers = peers.to_vec();
    peers.retain(|peer| peer.id != node.get_peer().id);
    if peers.is_empty() {
        return Ok(ProbeReport::default());
    }
    let nonce = rand::random();
    // A full store takes no probe, and needs one page server to free its space.
    let write_result = storage.ownership.write_probe(nonce).await;
    let results = find_probe(node, owner, &peers, nonce).await;
    if write_result.is_ok() {
        storage.ownership.delete_probe(nonce).await?;
    }
    let mut report = ProbeReport::default();
    for (peer, result) in peers.into_iter().zip(results) {
        match result {
            ProbeResult::Missing { is_accepted } if is_accepted || filter == PeerFilter::All => {
                write_result?;
                return Err(OwnershipError::OtherCopy(peer.id));
            }
            ProbeResult::Unanswered => report.silent_peers.push(peer),
            ProbeResult::Found { location } => report.shared_locations.push(location),
            _ => {}
        }
    }
    Ok(report)
}

/// Returns whether one of `peers` has accepted its store, and that is this one.
pub async fn is_store_accepted_by_peer(
    node: &Node,
    storage: &Storage,
    owner: StoreOwner,
    peers: &[Peer],
) -> bool {
    let results = find_probe(node, owner, peers, 0).await;
    let accepted_peers = Vec::from_iter(peers.iter().zip(results).filter_map(|(peer, result)| {
        (result == ProbeResult::Missing { is_accepted: true }).then_some(peer.clone())
    }));
    (check_store_is_shared(node, storage, owner, &accepted_peers, PeerFilter::All).await)
        .is_ok_and(|report| !report.shared_locations.is_empty())
}

/// Returns once one of `peers` answers or has stopped running.
pub async fn wait_for_any_peer(node: &Node, owner: StoreOwner, peers: &[Peer]) {
    if peers.is_empty() {
        return std::future::pending().await;
    }
    loop {
        tokio::time::sleep(PEER_POLL_INTERVAL).await;
        let results = find_probe(node, owner, peers, 0).await;
        if results.iter().any(|it| *it != ProbeResult::Unanswered) {
            return;
        }
    }
}

async fn find_probe(
    node: &Node,
    owner: StoreOwner,
    peers: &[Peer],
    nonce: u64,
) -> Vec<ProbeResult> {
    let call = &(None, PageServerRequest::FindProbe { owner, nonce });
    let call_peer = |peer: &Peer| {
        let client = Client::<PageServerService>::new(peer.into(), node.get_secret().clone());
        async move {
            match client.call(call, PEER_TIMEOUT).await {
                Ok(Ok(PageServerResponse::MissingProbe { is_accepted })) => {
                    ProbeResult::Missing { is_accepted }
                }
                Ok(Ok(PageServerResponse::FoundProbe(location))) => ProbeResult::Found { location },
                Err(RpcError::Timeout | RpcError::Closed | RpcError::Io(_)) => {
                    ProbeResult::Unanswered
                }
                _ => ProbeResult::NoConflict,
            }
        }
    };
    join_all(Vec::from_iter(peers.iter().map(call_peer))).await
}
