//! The calls to other nodes that a catalog restore needs.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use rand::seq::IteratorRandom;
use smol_str::SmolStr;
use tenure_protocol::messages::acceptor_control::{
    AcceptorRequest, AcceptorResponse, DiskStatus, FencedLog,
};
use tenure_protocol::messages::page_server::{AccessRecord, PageServerRequest, PageServerResponse};
use tenure_protocol::messages::probe::{Probe, ProbeResponse};
use tenure_protocol::{
    CatalogId, ClusterVersion, DatabaseId, Epoch, Lsn, NodeId, Peer, Revision, Role, StoreOwner,
};
use tokio::time::{Instant, sleep};

use super::Controller;
use super::refusals::REPORT_LIFETIME;
use crate::catalog::{Catalog, Command, NodeEntry, RestoredDatabase};
use crate::planner::Inventory;
use crate::requests::RequestError;

pub(super) const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(60);
/// One call may list all databases, or write the indexes of thousands. A dead peer fails it sooner.
const STORE_CALL_TIMEOUT: Duration = Duration::from_mins(10);
/// How long a required node may take to start, or to notice the restore and register.
pub(super) const NODE_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(50);
pub(super) const MAX_CONCURRENT_CALL_COUNT: usize = 128;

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
         leave it out of --acceptors, and run `tenure node remove {0}`"
    )]
    SilentAcceptor(NodeId),
    #[error(
        "processes at {address} and {1} both run as {id}. Stop the one that was replaced, and repeat the restore",
        address = .0.address, id = .0.id
    )]
    DuplicateAcceptor(Peer, SmolStr),
    #[error(
        "the disk of {id} at {address} was replaced by a process at {1}, and restoring with the wrong one \
         loses commits. If the replacement took over this disk's data and still exists, start it instead \
         of this one. If it is lost, or was an empty start by mistake whose commits you can give up, keep this one and remove \
         `acceptors/{id}/` from the object store. Then repeat the restore",
        address = .0.address, id = .0.id
    )]
    ReplacedAcceptor(Peer, SmolStr),
    #[error(
        "an acceptor may be missing or empty, and the object store has no record of the disk of {}. \
         A disk that had been replaced would now lose commits. Start each acceptor \
         that still exists on the disk that it last ran on, and repeat the restore with --trust-disks",
        .0.join(", ")
    )]
    UnrecordedDisks(Vec<String>),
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
    /// Returns any page server that is up, except during a restore.
    pub(super) fn choose_store_endpoint(&self) -> Option<StoreEndpoint> {
        self.read_catalog(|catalog| {
            let nodes = catalog.get_nodes().iter_role(Role::PageServer);
            let node = nodes.filter(|node| node.is_up()).choose(&mut rand::rng())?;
            (!catalog.is_restoring()).then(|| StoreEndpoint {
                page_server: node.get_peer(),
                catalog: catalog.get_id(),
            })
        })
    }

    /// A page server registers again whenever it changes to a copy of the store.
    pub(super) fn find_newest_page_server_incarnation(&self) -> Option<Revision> {
        self.read_catalog(|catalog| {
            let nodes = catalog.get_nodes().iter_role(Role::PageServer);
            nodes.map(|node| node.incarnation).max()
        })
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

    /// Returns the nodes that refuse this catalog, and those in it.
    pub(super) fn list_known_peers(&self, role: Role) -> Vec<Peer> {
        let mut peers = self.refusals.list_peers(role);
        self.read_catalog(|catalog| peers.extend(iter_peers(catalog.get_nodes().iter(), role)));
        peers
    }

    /// Returns the acceptors that refuse this catalog, or have joined its unfinished restore.
    fn list_running_acceptors(&self) -> Vec<Peer> {
        let mut peers = self.refusals.list_peers(Role::Acceptor);
        self.read_catalog(|catalog| {
            let has_joined =
                |peer: &Peer| catalog.is_restoring() && catalog.has_registered_in_epoch(&peer.id);
            peers.extend(iter_peers(catalog.get_nodes().iter(), Role::Acceptor).filter(has_joined));
        });
        peers
    }

    /// Makes every later attempt at the restore wait for the acceptors that are running now.
    pub async fn require_running_acceptors(self: &Arc<Self>) -> Result<(), RequestError> {
        let peers = self.list_running_acceptors();
        (self.require_acceptors(Vec::from_iter(peers.into_iter().map(|peer| peer.id)))).await
    }

    async fn require_acceptors(self: &Arc<Self>, ids: Vec<NodeId>) -> Result<(), RequestError> {
        if !ids.is_empty() {
            self.propose_command(Command::RequireAcceptors(ids)).await?;
        }
        Ok(())
    }

    /// Fails if a process other than the `fenced_acceptors` has turned up. The restored catalog
    /// would make it drop its logs, or let it take the id of a fenced one.
    pub fn check_no_late_acceptor(
        &self,
        fenced_acceptors: &[NodeId],
    ) -> Result<(), InventoryError> {
        for peer in self.list_running_acceptors() {
            if !fenced_acceptors.contains(&peer.id) {
                return Err(InventoryError::LateAcceptor(peer.id));
            }
            self.check_no_duplicate(&peer)?;
        }
        Ok(())
    }

    /// Returns once the refusals are those of the processes that were running at `time` or later.
    pub async fn wait_for_refusals(&self, time: Instant) {
        tokio::time::sleep_until(time + REPORT_LIFETIME).await;
    }

    /// Fences every acceptor that runs, which must include `required_acceptors`, and then reads
    /// the object store. Returns the fenced acceptors too.
    pub async fn collect_inventory(
        self: &Arc<Self>,
        epoch: Epoch,
        required_acceptors: &[NodeId],
        store: &StoreEndpoint,
        backup: &Catalog,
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
        (self.require_acceptors(Vec::from_iter(running_ids.clone()))).await?;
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
        for id in &fenced_acceptors {
            inventory
                .disks
                .insert(id.clone(), self.describe_disk(id).await?);
        }
        self.find_abandoned_epoch(store, backup, &mut inventory)
            .await?;
        self.read_newer_acceptor_records(store, backup, &mut inventory)
            .await?;
        self.recover_bundles(store).await?;
        self.read_object_store(store, &mut inventory).await?;
        self.read_restore_records(store, &mut inventory).await?;
        self.describe_uploaded_records(&mut inventory).await?;
        self.find_announced_epochs(&mut inventory).await?;
        Ok((inventory, fenced_acceptors))
    }

    async fn describe_disk(&self, id: &NodeId) -> Result<DiskStatus, InventoryError> {
        match self
            .call_acceptor(id, AcceptorRequest::DescribeDisk(()))
            .await
        {
            Some(AcceptorResponse::Disk(disk)) => Ok(disk),
            _ => Err(InventoryError::SilentAcceptor(id.clone())),
        }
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

    pub(super) async fn call_acceptor(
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
        let extract_database = |response| match response {
            PageServerResponse::Stored(stored) => Some(stored),
            _ => None,
        };
        let ids = list_ids(PageServerRequest::ListStoredDatabases).await?;
        let build_request = PageServerRequest::DescribeStoredDatabase;
        inventory.stored_databases =
            (self.query_databases(store, ids, build_request, extract_database)).await?;
        let ids = list_ids(PageServerRequest::ListAccessRecords(())).await?;
        let before = inventory.get_record_limit();
        let build_request = |id| PageServerRequest::ReadAccessRecord((id, before));
        let records: Vec<_> =
            (self.query_databases(store, ids, build_request, extract_access_record)).await?;
        for (id, record) in records {
            match record {
                Ok(record) => inventory.access_records.extend(record.map(|it| (id, *it))),
                Err(revision) => _ = inventory.corrupt_access_records.insert(id, revision),
            }
        }
        // Listed last, since a tombstone precedes the deletion of objects.
        (inventory.tombstones).extend(list_ids(PageServerRequest::ListTombstones).await?);
        Ok(())
    }

    /// The inner error is the revision of a corrupt record.
    pub(super) async fn read_access_record(
        &self,
        store: &StoreEndpoint,
        id: DatabaseId,
    ) -> Result<Result<Option<Box<AccessRecord>>, Revision>, InventoryError> {
        let request = PageServerRequest::ReadAccessRecord((id, Revision(u64::MAX)));
        self.query_store(store, request, extract_access_record)
            .await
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
        let has_fence_lists = self.has_fence_lists();
        let (indexed_ids, listed_ids): (Vec<_>, Vec<_>) = (databases.iter())
            .filter(|database| !database.log.is_deleted())
            .map(|database| database.id)
            .partition(|id| !has_fence_lists || inventory.stored_databases.contains_key(id));
        let build_request = |database| PageServerRequest::FenceStoredDatabase {
            database,
            version: inventory.get_index(database).map(|index| index.version),
        };
        let _: Vec<_> =
            (self.query_databases(store, indexed_ids, build_request, |_| Some(()))).await?;
        if listed_ids.is_empty() {
            return Ok(());
        }
        let request = PageServerRequest::WriteFenceList(listed_ids);
        self.query_store(store, request, |_| Some(())).await
    }

    pub(super) fn has_fence_lists(&self) -> bool {
        self.read_catalog(Catalog::get_version) >= ClusterVersion(5)
    }

    pub(super) async fn write_to_store(
        &self,
        store: &StoreEndpoint,
        requests: Vec<PageServerRequest>,
    ) -> Result<(), InventoryError> {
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

fn extract_access_record(
    response: PageServerResponse,
) -> Option<Result<Option<Box<AccessRecord>>, Revision>> {
    match response {
        PageServerResponse::AccessRecord(record) => Some(Ok(record)),
        PageServerResponse::CorruptAccessRecord(revision) => Some(Err(revision)),
        _ => None,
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
