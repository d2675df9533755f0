//! Finds the object store of a backup, and takes it from a cluster that no longer runs.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tenure_node::wait_at_failpoint;
use tenure_protocol::messages::controller::{ControllerRequest, ControllerResponse};
use tenure_protocol::messages::page_server::{PageServerRequest, PageServerResponse, StoreStatus};
use tenure_protocol::{CatalogId, NodeId, Peer, Role, StoreOwner};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use super::RestoreError;
use super::fencing::{NODE_TIMEOUT, PROBE_TIMEOUT, iter_peers};
use crate::catalog::{Catalog, CatalogError, NodeEntry};
use crate::driver::{Controller, StoreEndpoint, StoreError};
use crate::planner::check_backup_store;

const STORE_SEARCH_INTERVAL: Duration = Duration::from_millis(500);

/// The object store that a restore will use.
struct FoundStore {
    page_server: Peer,
    owner: Option<StoreOwner>,
    /// Every page server whose store would do.
    peers: Vec<Peer>,
}

impl Controller {
    /// Returns a page server with the store of `backup`, and the store's new owner. `nodes` are
    /// those of the backup that take part.
    pub async fn take_over_store(
        &self,
        backup: &Catalog,
        backup_id: CatalogId,
        nodes: &[NodeEntry],
        acceptors: &[NodeId],
    ) -> Result<(Peer, StoreOwner), RestoreError> {
        self.check_catalog_is_lost(backup_id.cluster_id, nodes)
            .await?;
        wait_at_failpoint("restore-checked").await;
        let store = self.find_object_store(backup, backup_id, nodes).await?;
        if store.owner.is_none() && !self.has_acceptor_with_logs(acceptors).await {
            let peers = Vec::from_iter(iter_peers(backup.get_nodes().iter(), Role::PageServer));
            check_ports_are_closed(peers, &store.peers, backup_id).await?;
        }
        let owner = self.replace_store_owner(&store, backup_id, nodes).await?;
        Ok((store.page_server, owner))
    }

    /// Such an acceptor is the lost cluster's own, so that cluster has had its full stop and upgrade.
    async fn has_acceptor_with_logs(&self, acceptors: &[NodeId]) -> bool {
        let are_all_known = || {
            let peers = self.list_known_peers(Role::Acceptor);
            (acceptors.iter()).all(|id| peers.iter().any(|peer| peer.id == *id))
        };
        let deadline = Instant::now() + NODE_TIMEOUT;
        while !are_all_known() && Instant::now() < deadline {
            sleep(STORE_SEARCH_INTERVAL).await;
        }
        !self.refusals.list_peers(Role::Acceptor).is_empty()
    }

    /// Fails if any of `nodes` leads another catalog of the cluster, whose nodes a restore would
    /// fence and revoke.
    async fn check_catalog_is_lost(
        &self,
        cluster_id: u64,
        nodes: &[NodeEntry],
    ) -> Result<(), RestoreError> {
        let own_id = self.read_catalog(Catalog::get_id);
        let check_controller = async |peer: Peer| {
            let call = (None, ControllerRequest::GetCatalogId);
            match (self.clients.controllers.call(&peer, &call, PROBE_TIMEOUT)).await {
                Ok(Ok(ControllerResponse::CatalogId(id)))
                    if id.cluster_id == cluster_id && Some(id) != own_id =>
                {
                    Err(RestoreError::ClusterRunning(peer.address.into()))
                }
                _ => Ok(()),
            }
        };
        let checks = Vec::from_iter(iter_peers(nodes, Role::Controller).map(check_controller));
        try_join_all(checks).await.map(drop)
    }

    /// Finds the store that `backup` belongs to. `nodes` are asked besides those that have called
    /// this controller.
    async fn find_object_store(
        &self,
        backup: &Catalog,
        backup_id: CatalogId,
        nodes: &[NodeEntry],
    ) -> Result<FoundStore, RestoreError> {
        let describe_store = async |peer: Peer| {
            let request = PageServerRequest::DescribeStore;
            let result = match self.call_page_server(&peer, &request, NODE_TIMEOUT).await {
                Ok(Ok(PageServerResponse::Store(status))) => {
                    let result = check_backup_store(backup, backup_id, &status);
                    result.map(|()| status).map_err(|error| error.to_string())
                }
                Ok(Err(error)) => Err(error.to_string()),
                Err(error @ tenure_rpc::RpcError::OutdatedBuild(_)) => Err(error.to_string()),
                _ => return None,
            };
            Some((peer, result))
        };
        let deadline = Instant::now() + NODE_TIMEOUT;
        loop {
            let mut peers = BTreeSet::from_iter(iter_peers(nodes, Role::PageServer));
            peers.extend(self.list_known_peers(Role::PageServer));
            let (mut stores, mut problems) = (Vec::new(), Vec::new());
            let results = join_all(Vec::from_iter(peers.into_iter().map(describe_store))).await;
            for (peer, result) in results.into_iter().flatten() {
                // A store of an earlier epoch, or with fewer databases, is an outdated copy.
                match result {
                    Ok(StoreStatus::Owned(owner)) => {
                        stores.push(((Some(owner.catalog.epoch), 0), peer, Some(owner)));
                    }
                    Ok(StoreStatus::Unowned(sample)) => {
                        stores.push(((None, sample.ids.len()), peer, None));
                    }
                    Err(problem) => problems.push(format!("{}: {problem}", peer.id)),
                }
            }
            let peers = Vec::from_iter(stores.iter().map(|(_, peer, _)| peer.clone()));
            match stores.into_iter().max_by_key(|(rank, ..)| *rank) {
                Some((_, page_server, owner)) => {
                    return Ok(FoundStore {
                        page_server,
                        owner,
                        peers,
                    });
                }
                None if Instant::now() < deadline => sleep(STORE_SEARCH_INTERVAL).await,
                None if problems.is_empty() => return Err(StoreError::NoPageServer.into()),
                None => return Err(RestoreError::NoObjectStore(problems)),
            }
        }
    }

    /// Gives `store` to the backup's cluster, in an epoch above all that the store,
    /// the backup or any of `nodes` knows.
    async fn replace_store_owner(
        &self,
        store: &FoundStore,
        backup_id: CatalogId,
        nodes: &[NodeEntry],
    ) -> Result<StoreOwner, RestoreError> {
        let probe_node = async |peer: Peer| self.send_probe(&peer).await?.incarnation;
        let probes = Vec::from_iter(nodes.iter().map(NodeEntry::get_peer).map(probe_node));
        let incarnations = join_all(probes).await.into_iter().flatten();
        let revision = incarnations.fold(self.read_catalog(Catalog::get_revision), Ord::max);
        let above = CatalogId {
            epoch: backup_id.epoch.max(revision.get_epoch()),
            ..backup_id
        };
        let request = PageServerRequest::TakeOverStore {
            owner: store.owner,
            above,
            peers: store.peers.clone(),
        };
        // The request is conditional on an owner that was read before this check. So it fails once
        // any other restore has taken the store, however late it arrives.
        self.confirm_leadership().await?;
        let catalog = self.read_catalog(|catalog| catalog.is_empty().then(|| catalog.get_id()));
        let endpoint = StoreEndpoint {
            page_server: store.page_server.clone(),
            catalog: catalog.ok_or(CatalogError::NotEmpty)?,
        };
        let extract_owner = |response| match response {
            PageServerResponse::Owner(owner) => Some(owner),
            _ => None,
        };
        Ok(self.query_store(&endpoint, request, extract_owner).await?)
    }
}

/// The page servers of version 0.1.0 can neither veto a restore nor answer this build. An open
/// port contradicts `--adopt-store`. A closed one proves nothing, since its address may be another machine's.
async fn check_ports_are_closed(
    page_servers: Vec<Peer>,
    upgraded_peers: &[Peer],
    backup_id: CatalogId,
) -> Result<(), RestoreError> {
    for peer in page_servers {
        let result = timeout(PROBE_TIMEOUT, TcpStream::connect(peer.address.as_str())).await;
        let is_stopped = upgraded_peers.iter().any(|it| it.address == peer.address)
            || matches!(result, Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused);
        if !is_stopped {
            let owner = StoreOwner {
                catalog: backup_id,
                store_id: backup_id.cluster_id,
            };
            return Err(RestoreError::UnownedStoreInUse(peer.address.into(), owner));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tenure_protocol::Epoch;
    use tokio::net::TcpSocket;

    use super::*;

    fn bind_page_server_port() -> (TcpSocket, Vec<Peer>, CatalogId) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let peers = vec![Peer {
            id: "page-server-1".into(),
            address: socket.local_addr().unwrap().to_string().into(),
        }];
        let id = CatalogId {
            cluster_id: 1,
            epoch: Epoch::ZERO,
        };
        (socket, peers, id)
    }

    #[tokio::test]
    async fn a_store_without_an_owner_is_refused_while_a_former_page_server_listens() {
        let (socket, peers, id) = bind_page_server_port();
        (check_ports_are_closed(peers.clone(), &[], id).await).unwrap();
        let _listener = socket.listen(2).unwrap();
        (check_ports_are_closed(peers.clone(), &peers, id).await).unwrap();
        let result = check_ports_are_closed(peers, &[], id).await;
        assert!(matches!(result, Err(RestoreError::UnownedStoreInUse(..))));
    }
}
