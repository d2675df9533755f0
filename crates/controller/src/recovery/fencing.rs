//! Finds and fences the acceptors of a restore, and collects its [`Inventory`].

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use tenure_protocol::messages::acceptor_control::{
    AcceptorRequest, AcceptorResponse, DiskStatus, FencedLog,
};
use tenure_protocol::messages::probe::{Probe, ProbeResponse};
use tenure_protocol::{DatabaseId, Epoch, Lsn, NodeId, Peer, Role};
use tokio::time::{Instant, sleep};

use super::{Inventory, RestoreError};
use crate::catalog::{Catalog, Command, NodeEntry};
use crate::driver::{Controller, MAX_CONCURRENT_CALL_COUNT, REPORT_LIFETIME, StoreEndpoint};
use crate::requests::RequestError;

pub(super) const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a required node may take to start, or to notice the restore and register.
pub(super) const NODE_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(50);

impl Controller {
    /// A node that has registered has accepted the restored catalog as its own.
    pub async fn wait_for_registration(&self, node: &NodeId) -> Result<(), RestoreError> {
        let deadline = Instant::now() + NODE_TIMEOUT;
        while !self.read_catalog(|catalog| catalog.has_registered_in_epoch(node)) {
            if Instant::now() >= deadline {
                return Err(RestoreError::Unregistered(node.clone()));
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
    pub fn check_no_late_acceptor(&self, fenced_acceptors: &[NodeId]) -> Result<(), RestoreError> {
        for peer in self.list_running_acceptors() {
            if !fenced_acceptors.contains(&peer.id) {
                return Err(RestoreError::LateAcceptor(peer.id));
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
    ) -> Result<(Inventory, Vec<NodeId>), RestoreError> {
        let deadline = Instant::now() + NODE_TIMEOUT;
        let fence_required = async |id: NodeId| loop {
            if self.wait_for_registration(&id).await.is_err() {
                return Err(RestoreError::SilentAcceptor(id));
            }
            match self.fence_acceptor(&id, epoch).await {
                Some(logs) => return Ok((id, logs)),
                None if Instant::now() >= deadline => {
                    return Err(RestoreError::SilentAcceptor(id));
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
                    return Err(RestoreError::LaterEpoch(id));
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

    async fn describe_disk(&self, id: &NodeId) -> Result<DiskStatus, RestoreError> {
        match self
            .call_acceptor(id, AcceptorRequest::DescribeDisk(()))
            .await
        {
            Some(AcceptorResponse::Disk(disk)) => Ok(disk),
            _ => Err(RestoreError::SilentAcceptor(id.clone())),
        }
    }

    async fn describe_uploaded_records(
        &self,
        inventory: &mut Inventory,
    ) -> Result<(), RestoreError> {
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
                _ => Err(RestoreError::SilentAcceptor(acceptor)),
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
