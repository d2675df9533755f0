//! Verifies that the object store is the catalog's current one, before anything is written to it.
//!
//! Reads need no verification: objects are immutable, so an outdated copy can only lack them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tenure_node::{ControllerClient, Node};
use tenure_protocol::messages::controller::{ControllerRequest, ControllerResponse, StoreEvidence};
use tenure_protocol::messages::page_server::{StoreStatus, StoreWrite};
use tenure_protocol::{CatalogId, DatabaseId, Epoch, Peer, Revision, StoreOwner};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::error::OwnershipError;
use crate::ownership::LocationStatus;
use crate::storage::Storage;
use crate::store_copies::{
    PeerFilter, ProbeReport, check_recent_changes, check_store_is_shared,
    is_store_accepted_by_peer, wait_for_any_peer,
};
use crate::upload_check::UploadCheck;

const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(3);
/// A failure of a later batch of databases discards the checks of all earlier ones.
const LATER_BATCH_TIMEOUT: Duration = Duration::from_secs(30);
/// The catalog marks a page server that has stopped answering as down well within this time.
const SILENT_PEER_TIMEOUT: Duration = Duration::from_secs(3);
const SILENT_PEER_RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub struct Verifier {
    node: Node,
    controller: ControllerClient,
    storage: Arc<Storage>,
    owner: StoreOwner,
    is_verified: AtomicBool,
    /// Held while the other page servers look for this one's probe.
    probe_lock: Mutex<()>,
    /// Held during each attempt. The callers that wait for it share a failure.
    last_failure: Mutex<Option<(Instant, Arc<OwnershipError>)>>,
    /// The page servers that were down at the last verification, and may only be paused or cut off.
    silent_peers: parking_lot::Mutex<Vec<Peer>>,
    /// The registered locations that the store may have been moved from, as of the last verification.
    previous_locations: parking_lot::Mutex<Vec<(Epoch, u32)>>,
}

impl Verifier {
    pub fn new(node: &Node, storage: &Arc<Storage>, owner: StoreOwner) -> Self {
        Self {
            node: node.clone(),
            controller: node.create_controller_client(),
            storage: Arc::clone(storage),
            owner,
            is_verified: AtomicBool::new(false),
            probe_lock: Mutex::default(),
            last_failure: Mutex::default(),
            silent_peers: parking_lot::Mutex::default(),
            previous_locations: parking_lot::Mutex::default(),
        }
    }

    pub fn is_verified(&self) -> bool {
        self.is_verified.load(Ordering::SeqCst)
    }

    /// It is true from before the probe, so that of two page servers that join at once, one sees the other.
    pub fn is_accepted(&self) -> bool {
        self.probe_lock.try_lock().is_err() || self.is_verified()
    }

    pub fn list_previous_locations(&self) -> Vec<(Epoch, u32)> {
        self.previous_locations.lock().clone()
    }

    pub async fn ensure_verified(&self) -> Result<(), Arc<OwnershipError>> {
        match self.is_verified() {
            true => Ok(()),
            false => self.verify_store().await,
        }
    }

    /// Checks the store even if it was verified before. A failure does not undo that verification.
    pub async fn verify_store(&self) -> Result<(), Arc<OwnershipError>> {
        let (called_at, was_verified) = (Instant::now(), self.is_verified());
        let mut last_failure = self.last_failure.lock().await;
        match &*last_failure {
            _ if self.is_verified() && !was_verified => return Ok(()),
            Some((failed_at, error)) if *failed_at > called_at => return Err(Arc::clone(error)),
            _ => {}
        }
        loop {
            match self.run_checks().await {
                Ok(()) => return Ok(()),
                Err(OwnershipError::SilentPeer(_)) if called_at.elapsed() < SILENT_PEER_TIMEOUT => {
                    sleep(SILENT_PEER_RETRY_DELAY).await;
                }
                Err(error) => {
                    let (_, error) = last_failure.insert((Instant::now(), Arc::new(error)));
                    return Err(Arc::clone(error));
                }
            }
        }
    }

    /// Repeats the verification whenever a page server that missed it returns, until it fails
    /// because that one has another copy.
    pub async fn wait_for_other_copy(&self) {
        loop {
            let peers = self.silent_peers.lock().clone();
            wait_for_any_peer(&self.node, self.owner, &peers).await;
            if let Err(error) = self.verify_store().await
                && error.is_copy()
            {
                return;
            }
        }
    }

    /// Checks the awake databases, and the stopped ones whose last upload a snapshot may lack.
    ///
    /// Unless `includes_all` is set, one batch is enough if another page server runs on this store.
    /// That one has checked the others, and has detected any rollback since.
    async fn check_databases(
        &self,
        check: &mut UploadCheck<'_>,
        evidence: &mut StoreEvidence,
        includes_all: bool,
    ) -> Result<(), OwnershipError> {
        let controller = self.controller.clone().with_catalog(self.owner.catalog);
        let (mut after, mut checked_batch_count) = (None, 0);
        loop {
            let batch_timeout = after.map_or(CONTROLLER_TIMEOUT, |_| LATER_BATCH_TIMEOUT);
            let verified_revision = match includes_all {
                true => Revision::ZERO,
                false => check.get_newest_generation(),
            };
            let request = ControllerRequest::ListReleasedLsns((after, verified_revision));
            let response = timeout(batch_timeout, controller.call(&request)).await;
            let Some(ControllerResponse::ReleasedLsns(uploads)) = response.ok().transpose()? else {
                return Err(OwnershipError::Undecided);
            };
            if checked_batch_count == 1
                && !uploads.lsns.is_empty()
                && !includes_all
                && self.is_store_monitored(evidence).await
            {
                return Ok(());
            }
            check.check_uploads(&uploads.lsns).await?;
            checked_batch_count += 1;
            evidence.unreachable_log = evidence.unreachable_log.or(uploads.unreachable_log);
            match uploads.lsns.last() {
                Some(&(id, _)) => after = Some(id),
                None => return Ok(()),
            }
        }
    }

    async fn is_store_monitored(&self, evidence: &StoreEvidence) -> bool {
        let mut peers = evidence.page_servers.clone();
        peers.retain(|peer| evidence.up_page_servers.contains(&peer.id));
        is_store_accepted_by_peer(&self.node, &self.storage, self.owner, &peers).await
    }

    /// Returns the last write of any page server that the store lacks.
    async fn find_lost_write(&self) -> Result<Option<StoreWrite>, OwnershipError> {
        let controller = self.controller.clone().with_catalog(self.owner.catalog);
        let response = timeout(
            CONTROLLER_TIMEOUT,
            controller.call(&ControllerRequest::ExchangeStoreWrites(None)),
        )
        .await;
        let Some(ControllerResponse::StoreWrites(writes)) = response.ok().transpose()? else {
            return Err(OwnershipError::Undecided);
        };
        for (_, write) in writes {
            if self.storage.find_write(write, &[]).await?.is_none() {
                return Ok(Some(write));
            }
        }
        Ok(None)
    }

    /// The store lacks `write`, and nothing shows whether it also lacks an upload of `database`.
    async fn require_confirmed_rollback(
        &self,
        write: StoreWrite,
        database: DatabaseId,
    ) -> Result<(), OwnershipError> {
        let record_path = format!(
            "rollbacks/{:08x}",
            crc32fast::hash(format!("{write:?}").as_bytes())
        );
        match self
            .storage
            .client
            .has_object(&record_path.as_str().into())
            .await?
        {
            true => Ok(()),
            false => Err(OwnershipError::UnconfirmedRollback {
                database,
                record_path,
            }),
        }
    }

    /// A copy is accepted only if every node that could show it to be the wrong one has answered.
    async fn check_location(
        &self,
        evidence: &StoreEvidence,
        silent_peers: &[Peer],
        status: LocationStatus,
    ) -> Result<(), OwnershipError> {
        let describe_acceptors = |id| format!("a majority of the acceptors of database {id}");
        let silent_node = (silent_peers.first().map(|peer| peer.id.to_string()))
            .or(evidence.unreachable_log.map(describe_acceptors));
        if let Some((silent_node, record_path)) = silent_node.zip(status.confirmation_path) {
            return Err(OwnershipError::UnconfirmedCopy {
                silent_node,
                record_path,
            });
        }
        // A full store takes no record, and needs a page server to free its space.
        if !status.is_recorded
            && let Err(error) = self.storage.ownership.write_location_record().await
        {
            tracing::warn!(%error, "cannot record the object store's location");
        }
        Ok(())
    }

    /// Page servers can have different paths to one store, which only a probe shows.
    fn record_previous_locations(
        &self,
        mut locations: Vec<(Epoch, u32)>,
        shared_locations: &[(Epoch, u32)],
    ) {
        let is_new =
            (self.storage.ownership.compute_location()).is_some_and(|it| !locations.contains(&it));
        locations.retain(|location| is_new && !shared_locations.contains(location));
        *self.previous_locations.lock() = locations;
    }

    async fn run_checks(&self) -> Result<(), OwnershipError> {
        let status = StoreStatus::Owned(self.owner);
        let (_, mut evidence) = request_acceptance(&self.controller, status).await?;
        let mut check = check_recent_changes(&self.storage, &evidence).await?;
        let mut verified_writes = check.list_indexes();
        let location = self
            .storage
            .ownership
            .read_location_status(&evidence.locations)
            .await?;
        if !self.is_verified() {
            let lost_write = self.find_lost_write().await?;
            // Unlike a snapshot, a copy need not have the objects of a single moment.
            let includes_all = location.confirmation_path.is_some()
                || lost_write.is_some()
                || self.storage.is_rollback_suspected.load(Ordering::SeqCst);
            self.check_databases(&mut check, &mut evidence, includes_all)
                .await?;
            if let Some((write, database)) = lost_write.zip(
                evidence
                    .unreachable_log
                    .or(check.find_unreadable_database()),
            ) {
                self.require_confirmed_rollback(write, database).await?;
            }
        }
        check.finish_check()?;
        self.storage.client.sync_store().await?;
        let _guard = self.probe_lock.lock().await;
        let (peers, filter) = (&evidence.page_servers, PeerFilter::Accepted);
        let ProbeReport {
            silent_peers,
            shared_locations,
        } = check_store_is_shared(&self.node, &self.storage, self.owner, peers, filter).await?;
        let is_up = |peer: &&Peer| evidence.up_page_servers.contains(&peer.id);
        if let Some(peer) = silent_peers.iter().find(is_up) {
            return Err(OwnershipError::SilentPeer(peer.id.clone()));
        }
        self.check_location(&evidence, &silent_peers, location)
            .await?;
        self.storage.ownership.check_owner().await?;
        if !self.is_verified() {
            match self.storage.write_join_marker().await {
                Ok(write) => verified_writes.push(write),
                Err(error) => tracing::warn!(%error, "cannot write a join marker"),
            }
        }
        *self.silent_peers.lock() = silent_peers;
        self.record_previous_locations(evidence.locations, &shared_locations);
        if !self.storage.has_lost_write() {
            self.storage
                .is_rollback_suspected
                .store(false, Ordering::SeqCst);
        }
        // After a restart of the cluster, no node remembers another write.
        for write in verified_writes.into_iter().filter(|_| !self.is_verified()) {
            self.storage.record_verified_write(write);
        }
        self.is_verified.store(true, Ordering::SeqCst);
        Ok(())
    }
}

/// Fails unless the catalog accepts a store with `status`.
pub async fn request_acceptance(
    controller: &ControllerClient,
    status: StoreStatus,
) -> Result<(CatalogId, StoreEvidence), OwnershipError> {
    let request = ControllerRequest::CheckObjectStore(status);
    let response = timeout(CONTROLLER_TIMEOUT, controller.call(&request)).await;
    match response.ok().transpose()? {
        Some(ControllerResponse::StoreAccepted { catalog, evidence }) => Ok((catalog, evidence)),
        _ => Err(OwnershipError::Undecided),
    }
}
