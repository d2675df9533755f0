//! Tells the object store from a copy of it, which has the same owner.
//!
//! Two page servers share a store if one finds the *probe*, an empty object, that the other has just
//! written. A page server that is alone can only check that its store lacks no recent upload.

use std::time::Duration;

use futures::future::join_all;
use tenure_node::Node;
use tenure_protocol::messages::page_server::{
    PageServerRequest, PageServerResponse, PageServerService, StoredDatabase,
};
use tenure_protocol::{DatabaseId, Lsn, Peer, StoreOwner};
use tenure_rpc::Client;

use crate::error::OwnershipError;
use crate::storage::Storage;

const PEER_TIMEOUT: Duration = Duration::from_secs(1);
/// Fewer databases without an index count as damaged, and must not keep every page server out.
const MIN_MISSING_COUNT: usize = 3;

/// Which page servers must share the store.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PeerFilter {
    All,
    /// One that was refused itself is ignored.
    Accepted,
}

pub async fn check_recent_uploads(
    storage: &Storage,
    uploads: &[(DatabaseId, Lsn)],
) -> Result<(), OwnershipError> {
    let mut missing_count = 0;
    for &(database, lsn) in uploads {
        let is_outdated = match storage.describe_database(database).await? {
            StoredDatabase::Indexed(index) => index.end_lsn < lsn,
            StoredDatabase::NoIndex | StoredDatabase::Unreadable(_) => {
                missing_count += 1;
                missing_count >= MIN_MISSING_COUNT && missing_count * 2 > uploads.len()
            }
        };
        if is_outdated {
            return Err(OwnershipError::OutdatedCopy { database, lsn });
        }
    }
    Ok(())
}

/// Fails if one of `peers` answers that it has another store of `owner`.
pub async fn check_store_is_shared(
    node: &Node,
    storage: &Storage,
    owner: StoreOwner,
    peers: &[Peer],
    filter: PeerFilter,
) -> Result<(), OwnershipError> {
    let peers = Vec::from_iter(peers.iter().filter(|peer| peer.id != node.get_peer().id));
    let nonce = rand::random();
    // A full store takes no probe, and needs a page server to free its space.
    if peers.is_empty() || storage.write_probe(nonce).await.is_err() {
        return Ok(());
    }
    let call = (None, PageServerRequest::FindProbe { owner, nonce });
    let clients =
        Vec::from_iter(peers.iter().map(|peer| {
            Client::<PageServerService>::new((*peer).into(), node.get_secret().clone())
        }));
    let calls = Vec::from_iter(clients.iter().map(|it| it.call(&call, PEER_TIMEOUT)));
    let responses = join_all(calls).await;
    storage.delete_probe(nonce).await?;
    for (peer, response) in peers.into_iter().zip(responses) {
        if let Ok(Ok(PageServerResponse::MissingProbe { is_accepted })) = response
            && (is_accepted || filter == PeerFilter::All)
        {
            return Err(OwnershipError::OtherCopy(peer.id.clone()));
        }
    }
    Ok(())
}
