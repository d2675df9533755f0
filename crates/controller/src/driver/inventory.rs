//! The calls to other nodes that a catalog restore needs.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use tenure_protocol::messages::acceptor_control::{AcceptorRequest, AcceptorResponse, FencedLog};
use tenure_protocol::messages::page_server::{AccessRecord, PageServerRequest, PageServerResponse};
use tenure_protocol::messages::probe::{Probe, ProbeResponse};
use tenure_protocol::{
    CatalogId, ClusterVersion, DatabaseId, Epoch, Lsn, NodeId, Peer, Role, StoreOwner,
};
use tokio::time::{Instant, sleep};

use super::Controller;
use crate::catalog::{Catalog, NodeEntry, RestoredDatabase};
use crate::planner::Inventory;
use crate::requests::RequestError;

pub(super) const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(60);
/// One call may list all databases, or write the indexes of thousands. A dead peer fails it sooner.
const STORE_CALL_TIMEOUT: Duration = Duration::from_mins(10);
/// How long a required node may take to start, or to notice the restore and register.
pub(super) const NODE_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_CONCURRENT_CALL_COUNT: usize = 128;

#[derive(Debug, thiserror::Error)]
pub(crate) enum InventoryError {
    #[error(transparent)]
    Request(#[from] RequestError),
    #[error("no page server answers, and a restore needs the object store")]
    NoPageServer,
    #[error("no page server has the backup's object store. {}", .0.join(". "))]
    NoObjectStore(Vec<String>),
    #[error(
        "the backup's cluster is still running, with a controller at {0}; to rehearse a restore, \
         use another cluster secret and a copy of the object store"
    )]
    ClusterRunning(String),
    #[error(
        "version 0.1.0 wrote this object store, and its page server at {0} may still use it. Stop \
         that one. Only if it is gone, or this store is a copy, put the line `{1}` in the store's \
         object `owner`, and repeat the restore"
    )]
    UnownedStoreInUse(String, StoreOwner),
    #[error("page server {node} cannot use the object store: {reason}")]
    ObjectStore { node: NodeId, reason: String },
    #[error(
        "acceptor {0} does not answer. Start it with these controllers, or if it is gone for good, \
         leave it out of --acceptors, and run `tenure node remove {0}` if it was added after the backup"
    )]
    SilentAcceptor(NodeId),
    #[error("{0} runs but does not register; restart it with these controllers, or stop it")]
    Unregistered(NodeId),
    #[error("acceptor {0} started during the restore, and may hold commits; repeat the restore")]
    LateAcceptor(NodeId),
    #[error(
        "acceptor {0} has taken part in a restore that this object store has not: the store is an \
         outdated copy, or another restore is running"
    )]
    LaterEpoch(NodeId),
}

/// Calls name the restore's own catalog, so that they fail once a later restore has the store.
pub(crate) struct StoreEndpoint {
    pub page_server: Peer,
    pub catalog: Option<CatalogId>,
}

impl Controller {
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

    /// Returns the nodes that refuse this catalog, and those in it.
    pub(super) fn list_known_peers(&self, role: Role) -> Vec<Peer> {
        let mut peers = self.refusals.list_peers(role);
        self.read_catalog(|catalog| peers.extend(iter_peers(catalog.get_nodes().iter(), role)));
        peers
    }

    /// Fails if an acceptor that is not among `fenced_acceptors` has turned up. The restored catalog
    /// would make it drop its logs.
    pub fn check_no_late_acceptor(
        &self,
        fenced_acceptors: &[NodeId],
    ) -> Result<(), InventoryError> {
        let mut peers = self.refusals.list_peers(Role::Acceptor);
        self.read_catalog(|catalog| {
            let listed = iter_peers(catalog.get_nodes().iter(), Role::Acceptor);
            peers.extend(listed.filter(|peer| catalog.has_registered_in_epoch(&peer.id)));
        });
        let late = peers
            .into_iter()
            .find(|peer| !fenced_acceptors.contains(&peer.id));
        late.map_or(Ok(()), |peer| Err(InventoryError::LateAcceptor(peer.id)))
    }

    /// Fences every acceptor that runs, which must include `required_acceptors`, and then reads
    /// the object store. Returns the fenced acceptors too.
    pub async fn collect_inventory(
        &self,
        epoch: Epoch,
        required_acceptors: &[NodeId],
        store: &StoreEndpoint,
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
        let mut other_acceptors = self.list_known_peers(Role::Acceptor);
        other_acceptors.retain(|peer| !required_acceptors.contains(&peer.id));
        let find_running = async |peer: Peer| self.send_probe(&peer).await.map(|_| peer.id);
        let probes = Vec::from_iter(other_acceptors.into_iter().map(find_running));
        let running_ids = BTreeSet::from_iter(join_all(probes).await.into_iter().flatten());
        for id in &running_ids {
            self.wait_for_registration(id).await?;
        }
        let fences = Vec::from_iter(running_ids.into_iter().map(fence_required));
        responses.extend(try_join_all(fences).await?);

        let (mut inventory, mut fenced_acceptors) = (Inventory::default(), Vec::new());
        for (id, logs) in responses {
            for log in logs {
                if log.promised_term > epoch.get_first_term() || log.database.get_epoch() >= epoch {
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
        self.wait_for_registration(&store.page_server.id).await?;
        self.recover_bundles(store).await?;
        self.read_object_store(store, &mut inventory).await?;
        if self.read_catalog(Catalog::get_version) >= ClusterVersion(4) {
            self.describe_uploaded_records(&mut inventory).await?;
        }
        Ok((inventory, fenced_acceptors))
    }

    async fn describe_uploaded_records(
        &self,
        inventory: &mut Inventory,
    ) -> Result<(), InventoryError> {
        let find_overlap = |id: &DatabaseId| {
            let (acceptor, log) = *inventory.list_logs(*id).first()?;
            let lsn = inventory.get_index(*id)?.end_lsn;
            (log.trim_lsn < lsn && lsn <= log.position.lsn).then(|| (acceptor.clone(), *id, lsn))
        };
        let describe_record = |(acceptor, id, lsn): (NodeId, DatabaseId, Lsn)| async move {
            match self
                .call_acceptor(&acceptor, AcceptorRequest::DescribeRecord((id, lsn)))
                .await
            {
                Some(AcceptorResponse::Record(status)) => Ok((id, status)),
                _ => Err(InventoryError::SilentAcceptor(acceptor)),
            }
        };
        let overlaps = Vec::from_iter(inventory.logs.keys().filter_map(find_overlap));
        inventory.records_at_index_end = stream::iter(overlaps)
            .map(describe_record)
            .buffer_unordered(MAX_CONCURRENT_CALL_COUNT)
            .try_collect()
            .await?;
        Ok(())
    }

    pub(super) async fn send_probe(&self, peer: &Peer) -> Option<ProbeResponse> {
        let probe = Probe::default();
        self.clients
            .probes
            .call(peer, &probe, PROBE_TIMEOUT)
            .await
            .ok()
    }

    async fn call_acceptor(
        &self,
        id: &NodeId,
        request: AcceptorRequest,
    ) -> Option<AcceptorResponse> {
        let peer =
            self.read_catalog(|catalog| catalog.get_nodes().get(id).map(NodeEntry::get_peer))?;
        let call = self.clients.acceptors.call(&peer, &request, CALL_TIMEOUT);
        call.await.ok()
    }

    async fn fence_acceptor(&self, id: &NodeId, epoch: Epoch) -> Option<Vec<FencedLog>> {
        let request = AcceptorRequest::Fence {
            acceptor: id.clone(),
            term: epoch.get_first_term(),
        };
        match self.call_acceptor(id, request).await? {
            AcceptorResponse::Fenced(logs) => Some(logs),
            _ => None,
        }
    }

    /// Makes the indexes reach every record that the store has.
    async fn recover_bundles(&self, store: &StoreEndpoint) -> Result<(), InventoryError> {
        let extract_names = |response| match response {
            PageServerResponse::BundleNames(names) => Some(names),
            _ => None,
        };
        let names = self.query_store(store, PageServerRequest::ListBundles, extract_names);
        for name in names.await? {
            let request = PageServerRequest::RecoverBundle(name);
            self.query_store(store, request, |_| Some(())).await?;
        }
        Ok(())
    }

    async fn read_object_store(
        &self,
        store: &StoreEndpoint,
        inventory: &mut Inventory,
    ) -> Result<(), InventoryError> {
        let list_ids = |request| self.list_stored_ids(store, request);
        let describe_database = |id: DatabaseId| {
            let request = PageServerRequest::DescribeStoredDatabase(id);
            self.query_store(store, request, move |response| match response {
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
        if self.read_catalog(Catalog::has_access_records) {
            let records: Vec<_> =
                stream::iter(list_ids(PageServerRequest::ListAccessRecords(())).await?)
                    .map(|id| self.read_access_record(store, id))
                    .buffer_unordered(MAX_CONCURRENT_CALL_COUNT)
                    .try_collect()
                    .await?;
            let records = records.into_iter().flatten();
            inventory.access_records = records.map(|it| (it.database, *it)).collect();
        }
        // Listed last, since a tombstone precedes the deletion of objects.
        (inventory.tombstones).extend(list_ids(PageServerRequest::ListTombstones).await?);
        Ok(())
    }

    pub(super) async fn read_access_record(
        &self,
        store: &StoreEndpoint,
        id: DatabaseId,
    ) -> Result<Option<Box<AccessRecord>>, InventoryError> {
        let extract_record = |response| match response {
            PageServerResponse::AccessRecord(record) => Some(record),
            _ => None,
        };
        let request = PageServerRequest::ReadAccessRecord(id);
        self.query_store(store, request, extract_record).await
    }

    pub(super) async fn list_stored_ids(
        &self,
        store: &StoreEndpoint,
        request: PageServerRequest,
    ) -> Result<Vec<DatabaseId>, InventoryError> {
        let extract_ids = |response| match response {
            PageServerResponse::StoredIds(ids) => Some(ids),
            _ => None,
        };
        self.query_store(store, request, extract_ids).await
    }

    /// Keeps the late uploads of earlier epochs from replacing the indexes that `inventory` found.
    pub async fn fence_object_store(
        &self,
        store: &StoreEndpoint,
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
            .map(|request| self.query_store(store, request, |_| Some(())))
            .buffer_unordered(MAX_CONCURRENT_CALL_COUNT)
            .try_collect()
            .await
    }

    pub(super) async fn query_store<T>(
        &self,
        store: &StoreEndpoint,
        request: PageServerRequest,
        extract_result: impl FnOnce(PageServerResponse) -> Option<T>,
    ) -> Result<T, InventoryError> {
        let (peer, call) = (&store.page_server, (store.catalog, request));
        let reason = match self
            .clients
            .page_servers
            .call(peer, &call, STORE_CALL_TIMEOUT)
            .await
        {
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

pub(super) fn iter_peers<'a>(
    nodes: impl IntoIterator<Item = &'a NodeEntry>,
    role: Role,
) -> impl Iterator<Item = Peer> {
    let nodes = nodes
        .into_iter()
        .filter(move |node| node.registration.role == role);
    nodes.map(NodeEntry::get_peer)
}
