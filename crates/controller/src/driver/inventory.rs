//! The calls to other nodes that a catalog restore needs.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use tenure_protocol::messages::acceptor_control::{AcceptorRequest, AcceptorResponse, FencedLog};
use tenure_protocol::messages::controller::{ControllerRequest, ControllerResponse};
use tenure_protocol::messages::page_server::{PageServerRequest, PageServerResponse, StoreStatus};
use tenure_protocol::messages::probe::{Probe, ProbeResponse};
use tenure_protocol::{CatalogId, DatabaseId, Epoch, NodeId, Peer, Role, StoreOwner};
use tokio::time::{Instant, sleep};

use super::Controller;
use crate::catalog::{Catalog, NodeEntry, RestoredDatabase};
use crate::planner::{Inventory, check_backup_store};

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a required node may take to start, or to notice the restore and register.
const NODE_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(50);
const STORE_SEARCH_INTERVAL: Duration = Duration::from_millis(500);
const MAX_CONCURRENT_CALL_COUNT: usize = 128;

#[derive(Debug, thiserror::Error)]
pub(crate) enum InventoryError {
    #[error("no page server answers, and a restore needs the object store")]
    NoPageServer,
    #[error("no page server has the backup's object store. {}", .0.join(". "))]
    NoObjectStore(Vec<String>),
    #[error(
        "the backup's cluster is still running, with a controller at {0}; to rehearse a restore, \
         use another cluster secret and a copy of the object store"
    )]
    ClusterRunning(String),
    #[error("page server {node} cannot use the object store: {reason}")]
    ObjectStore { node: NodeId, reason: String },
    #[error(
        "acceptor {0} does not answer. Start it with these controllers, or if it is gone for good, \
         leave it out of --acceptors"
    )]
    SilentAcceptor(NodeId),
    #[error("{0} runs but does not register; restart it with these controllers")]
    Unregistered(NodeId),
    #[error("acceptor {0} has promised a term of a later epoch; is another restore running?")]
    LaterEpoch(NodeId),
}

/// The object store that a restore will use.
pub(crate) struct FoundStore {
    pub page_server: Peer,
    owner: Option<StoreOwner>,
    /// Every page server whose store would do.
    peers: Vec<Peer>,
}

impl Controller {
    /// Fails if any of `nodes` leads another catalog of the cluster, whose nodes a restore would
    /// fence and revoke.
    pub async fn check_catalog_is_lost(
        &self,
        cluster_id: u64,
        nodes: &[NodeEntry],
    ) -> Result<(), InventoryError> {
        let own_id = self.read_catalog(Catalog::get_id);
        let check_controller = async |peer: Peer| {
            let call = (None, ControllerRequest::GetCatalogId);
            match (self.clients.controllers.call(&peer, &call, PROBE_TIMEOUT)).await {
                Ok(Ok(ControllerResponse::CatalogId(id)))
                    if id.cluster_id == cluster_id && Some(id) != own_id =>
                {
                    Err(InventoryError::ClusterRunning(peer.address.into()))
                }
                _ => Ok(()),
            }
        };
        let checks = Vec::from_iter(iter_peers(nodes, Role::Controller).map(check_controller));
        try_join_all(checks).await.map(drop)
    }

    /// Finds the store that `backup` belongs to. `nodes` are asked besides those that have called
    /// this controller.
    pub async fn find_object_store(
        &self,
        backup: &Catalog,
        backup_id: CatalogId,
        nodes: &[NodeEntry],
    ) -> Result<FoundStore, InventoryError> {
        let describe_store = async |peer: Peer| {
            let request = PageServerRequest::DescribeStore;
            let result = match self.call_page_server(&peer, &request, NODE_TIMEOUT).await {
                Ok(Ok(PageServerResponse::Store(status))) => {
                    let result = check_backup_store(backup, backup_id, &status);
                    result.map(|()| status).map_err(|error| error.to_string())
                }
                Ok(Err(error)) => Err(error.to_string()),
                _ => return None,
            };
            Some((peer, result))
        };
        let deadline = Instant::now() + NODE_TIMEOUT;
        loop {
            let mut peers = BTreeSet::from_iter(iter_peers(nodes, Role::PageServer));
            self.read_catalog(|catalog| {
                peers.extend(iter_peers(catalog.get_nodes().iter(), Role::PageServer));
            });
            let refusals = self.refusals.list_refusals().into_iter();
            let refusals = refusals.filter(|refusal| refusal.role == Role::PageServer);
            peers.extend(refusals.map(|refusal| refusal.peer));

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
                None if problems.is_empty() => return Err(InventoryError::NoPageServer),
                None => return Err(InventoryError::NoObjectStore(problems)),
            }
        }
    }

    /// Gives `store` to the backup's cluster, in an epoch above all that the store,
    /// the backup or any of `nodes` knows.
    pub async fn take_over_store(
        &self,
        store: &FoundStore,
        backup_id: CatalogId,
        nodes: &[NodeEntry],
    ) -> Result<StoreOwner, InventoryError> {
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
        self.query_store(&store.page_server, request, |response| match response {
            PageServerResponse::Owner(owner) => Some(owner),
            _ => None,
        })
        .await
    }

    /// A node that has registered has accepted the restored catalog as its own.
    pub async fn wait_for_registration(&self, node: &NodeId) -> Result<(), InventoryError> {
        let deadline = Instant::now() + NODE_TIMEOUT;
        while !self.read_catalog(|catalog| catalog.has_registered_in_epoch(node)) {
            if Instant::now() >= deadline {
                return Err(InventoryError::Unregistered(node.clone()));
            }
            sleep(RETRY_DELAY).await;
        }
        Ok(())
    }

    /// Fences every acceptor that registers, which must include `required_acceptors`, and then reads
    /// the object store. Returns the fenced acceptors too.
    pub async fn collect_inventory(
        &self,
        epoch: Epoch,
        required_acceptors: &[NodeId],
        page_server: &Peer,
    ) -> Result<(Inventory, Vec<NodeId>), InventoryError> {
        let deadline = Instant::now() + NODE_TIMEOUT;
        let fence_required = async |id: NodeId| loop {
            if self.wait_for_registration(&id).await.is_err() {
                return Err(InventoryError::SilentAcceptor(id));
            }
            match self.fence_acceptor(&id, epoch).await {
                Some(logs) => return Ok((id, logs)),
                None if Instant::now() >= deadline => {
                    return Err(InventoryError::SilentAcceptor(id));
                }
                None => sleep(RETRY_DELAY).await,
            }
        };
        let fences = Vec::from_iter(required_acceptors.iter().cloned().map(fence_required));
        let mut responses = try_join_all(fences).await?;
        let other_acceptors = self.read_catalog(|catalog| {
            let peers = iter_peers(catalog.get_nodes().iter(), Role::Acceptor);
            Vec::from_iter(peers.filter(|peer| !required_acceptors.contains(&peer.id)))
        });
        let fence_other = async |peer: Peer| {
            self.send_probe(&peer).await?;
            self.wait_for_registration(&peer.id).await.ok()?;
            let logs = self.fence_acceptor(&peer.id, epoch).await?;
            Some((peer.id, logs))
        };
        let fences = Vec::from_iter(other_acceptors.into_iter().map(fence_other));
        responses.extend(join_all(fences).await.into_iter().flatten());

        let (mut inventory, mut fenced_acceptors) = (Inventory::default(), Vec::new());
        for (id, logs) in responses {
            for log in logs {
                if log.promised_term > epoch.get_first_term() {
                    return Err(InventoryError::LaterEpoch(id));
                }
                inventory
                    .logs
                    .entry(log.database)
                    .or_default()
                    .push((id.clone(), log));
            }
            fenced_acceptors.push(id);
        }
        self.recover_bundles(page_server).await?;
        self.read_object_store(page_server, &mut inventory).await?;
        Ok((inventory, fenced_acceptors))
    }

    async fn send_probe(&self, peer: &Peer) -> Option<ProbeResponse> {
        let probe = Probe::default();
        self.clients
            .probes
            .call(peer, &probe, PROBE_TIMEOUT)
            .await
            .ok()
    }

    async fn fence_acceptor(&self, id: &NodeId, epoch: Epoch) -> Option<Vec<FencedLog>> {
        let peer =
            self.read_catalog(|catalog| catalog.get_nodes().get(id).map(NodeEntry::get_peer))?;
        let request = AcceptorRequest::Fence {
            acceptor: id.clone(),
            term: epoch.get_first_term(),
        };
        match self
            .clients
            .acceptors
            .call(&peer, &request, CALL_TIMEOUT)
            .await
        {
            Ok(AcceptorResponse::Fenced(logs)) => Some(logs),
            _ => None,
        }
    }

    /// Makes the indexes reach every record that the store has.
    async fn recover_bundles(&self, peer: &Peer) -> Result<(), InventoryError> {
        let extract_names = |response| match response {
            PageServerResponse::BundleNames(names) => Some(names),
            _ => None,
        };
        let names = self.query_store(peer, PageServerRequest::ListBundles, extract_names);
        for name in names.await? {
            let request = PageServerRequest::RecoverBundle(name);
            self.query_store(peer, request, |_| Some(())).await?;
        }
        Ok(())
    }

    async fn read_object_store(
        &self,
        peer: &Peer,
        inventory: &mut Inventory,
    ) -> Result<(), InventoryError> {
        let list_ids = |request| {
            self.query_store(peer, request, |response| match response {
                PageServerResponse::StoredIds(ids) => Some(ids),
                _ => None,
            })
        };
        let describe_database = |id: DatabaseId| {
            let request = PageServerRequest::DescribeStoredDatabase(id);
            self.query_store(peer, request, move |response| match response {
                PageServerResponse::Stored(stored) => Some((id, stored)),
                _ => None,
            })
        };
        inventory.stored_databases =
            stream::iter(list_ids(PageServerRequest::ListStoredDatabases).await?)
                .map(describe_database)
                .buffer_unordered(MAX_CONCURRENT_CALL_COUNT)
                .try_collect()
                .await?;
        // Listed last, since a tombstone precedes the deletion of objects.
        (inventory.tombstones).extend(list_ids(PageServerRequest::ListTombstones).await?);
        Ok(())
    }

    /// Keeps the late uploads of earlier epochs from replacing the indexes that `inventory` found.
    pub async fn fence_object_store(
        &self,
        page_server: &Peer,
        inventory: &Inventory,
        databases: &[RestoredDatabase],
    ) -> Result<(), InventoryError> {
        let live = databases
            .iter()
            .filter(|database| !database.log.is_deleted());
        let requests =
            Vec::from_iter(live.map(|database| PageServerRequest::FenceStoredDatabase {
                database: database.id,
                version: inventory.get_index(database.id).map(|index| index.version),
            }));
        stream::iter(requests)
            .map(|request| self.query_store(page_server, request, |_| Some(())))
            .buffer_unordered(MAX_CONCURRENT_CALL_COUNT)
            .try_collect()
            .await
    }

    async fn query_store<T>(
        &self,
        peer: &Peer,
        request: PageServerRequest,
        extract_result: impl FnOnce(PageServerResponse) -> Option<T>,
    ) -> Result<T, InventoryError> {
        let reason = match self.call_page_server(peer, &request, CALL_TIMEOUT).await {
            Ok(Ok(response)) => match extract_result(response) {
                Some(result) => return Ok(result),
                None => "the response does not match the request".to_owned(),
            },
            Ok(Err(error)) => error.to_string(),
            Err(error) => error.to_string(),
        };
        let node = peer.id.clone();
        Err(InventoryError::ObjectStore { node, reason })
    }
}

fn iter_peers<'a>(
    nodes: impl IntoIterator<Item = &'a NodeEntry>,
    role: Role,
) -> impl Iterator<Item = Peer> {
    let nodes = nodes
        .into_iter()
        .filter(move |node| node.registration.role == role);
    nodes.map(NodeEntry::get_peer)
}
