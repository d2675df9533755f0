//! Keeps a restore from counting an acceptor's replaced disk instead of its replacement.
//!
//! The previous process cannot know that it was replaced, and the backup may be older than that. So
//! the leader records each acceptor's addresses and disks in the object store.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tenure_protocol::messages::controller::{ControllerRequest, Refusal};
use tenure_protocol::messages::page_server::{
    AcceptorRecord, PageServerRequest, PageServerResponse,
};
use tenure_protocol::{ClusterVersion, Epoch, NodeId, Peer, Revision, Role};

use super::inventory::iter_peers;
use super::{Controller, InventoryError, StoreEndpoint};
use crate::catalog::{Catalog, Command, RestoreStep, RestoredDatabase};
use crate::planner::Inventory;
use crate::requests::RequestError;

const RECORD_INTERVAL: Duration = Duration::from_millis(250);
/// The next attempt may choose another page server.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
const FLUSH_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) async fn record_acceptors(controller: Arc<Controller>) -> Infallible {
    let mut recorded_revisions = BTreeMap::new();
    loop {
        tokio::time::sleep(RECORD_INTERVAL).await;
        let incarnation = controller.find_newest_page_server_incarnation();
        let mut records = controller.read_catalog(|it| it.get_acceptor_records().by_node.clone());
        records.retain(|id, record| {
            recorded_revisions.get(id) != Some(&(record.revision, incarnation))
        });
        for (id, record) in records {
            let revision = record.revision;
            match tokio::time::timeout(WRITE_TIMEOUT, controller.record_acceptor(&id, record)).await
            {
                Ok(Ok(())) => _ = recorded_revisions.insert(id, (revision, incarnation)),
                result => tracing::debug!(?result, "cannot record acceptor {id}"),
            }
        }
    }
}

impl Controller {
    /// Writes every record now, since [`record_acceptors`] may not have, and a restore asks for them.
    /// A backup or a node's removal must not depend on the object store, so a failure is only logged.
    pub async fn flush_acceptor_records(self: &Arc<Self>) {
        let records = self.read_catalog(|it| it.get_acceptor_records().by_node.clone());
        let write_record = |(id, record): (NodeId, AcceptorRecord)| async move {
            self.record_acceptor(&id, record).await
        };
        let writes = try_join_all(Vec::from_iter(records.into_iter().map(write_record)));
        let result = tokio::time::timeout(FLUSH_TIMEOUT, writes).await;
        if !matches!(result, Ok(Ok(_))) {
            tracing::warn!(?result, "cannot record the acceptors' disks");
        }
    }

    async fn record_acceptor(
        self: &Arc<Self>,
        id: &NodeId,
        record: AcceptorRecord,
    ) -> Result<(), InventoryError> {
        let store = (self.choose_store_endpoint()).ok_or(InventoryError::NoPageServer)?;
        let command = Command::FinishAcceptorRecord(id.clone(), record.revision);
        let request = PageServerRequest::WriteAcceptorRecord((id.clone(), record));
        self.query_store(&store, request, |_| Some(())).await?;
        if self.read_catalog(|it| it.get_acceptor_records().unrecorded_ids.contains(id)) {
            self.propose_command(command).await?;
        }
        Ok(())
    }

    pub(super) async fn read_acceptor_record(
        &self,
        store: &StoreEndpoint,
        id: &NodeId,
        before: Revision,
    ) -> Result<AcceptorRecord, InventoryError> {
        let extract_record = |response| match response {
            PageServerResponse::AcceptorRecord(record) => Some(record),
            _ => None,
        };
        let request = PageServerRequest::ReadAcceptorRecord((id.clone(), before));
        self.query_store(store, request, extract_record).await
    }

    /// `inventory` must have its abandoned epoch. An acceptor that `backup` lacks and whose record is
    /// older was removed before it.
    pub(super) async fn read_newer_acceptor_records(
        &self,
        store: &StoreEndpoint,
        backup: &Catalog,
        inventory: &mut Inventory,
    ) -> Result<(), InventoryError> {
        if self.read_catalog(Catalog::get_version) < ClusterVersion(6) {
            return Ok(());
        }
        let extract_ids = |response| match response {
            PageServerResponse::AcceptorIds(ids) => Some(ids),
            _ => None,
        };
        let request = PageServerRequest::ListAcceptorRecords(());
        for id in self.query_store(store, request, extract_ids).await? {
            let before = inventory.get_record_limit();
            let record = self.read_acceptor_record(store, &id, before).await?;
            if record.revision > backup.get_revision() {
                inventory.newer_acceptor_records.insert(id, record);
            }
        }
        Ok(())
    }

    /// During a restore, no process takes an acceptor's id from another, and none is told that it
    /// is superseded: the order of their registrations does not show which has the current disk.
    pub(super) fn check_sole_process(
        &self,
        request: &ControllerRequest,
    ) -> Result<(), RequestError> {
        let (peer, role) = match request {
            ControllerRequest::Register(registration) => (&registration.peer, registration.role),
            ControllerRequest::CheckIncarnation(check) => (&check.peer, check.role),
            _ => return Ok(()),
        };
        if role != Role::Acceptor {
            return Ok(());
        }
        self.check_no_duplicate(peer).map_err(|error| {
            let (peer, reason) = (peer.clone(), error.to_string());
            self.refusals.record_refusal(Refusal { peer, role, reason });
            RequestError::Timeout("the restore")
        })
    }

    /// Fails if a process at another address than `peer` has registered with its id in this restore.
    pub(super) fn check_no_duplicate(&self, peer: &Peer) -> Result<(), InventoryError> {
        let registered = self.read_catalog(|catalog| {
            (catalog.is_restoring() && catalog.has_registered_in_epoch(&peer.id))
                .then(|| catalog.get_nodes()[&peer.id].get_peer())
        });
        match registered.filter(|it| it != peer) {
            Some(other) => Err(InventoryError::DuplicateAcceptor(
                peer.clone(),
                other.address,
            )),
            None => Ok(()),
        }
    }

    /// Fails if commits depend on a disk of which the store has no record, since it may have been
    /// replaced. It must follow [`Self::restore_acceptor_records`].
    pub fn check_disks_are_recorded(
        &self,
        inventory: &Inventory,
        backup: &Catalog,
        databases: &[RestoredDatabase],
    ) -> Result<(), InventoryError> {
        let mut ids = Vec::from_iter(inventory.disks.keys());
        self.read_catalog(|catalog| {
            let records = catalog.get_acceptor_records();
            ids.retain(|id| inventory.has_complete_disk(id) && records.get_disk_id(id).is_none());
        });
        // The lost records may have been the only trace of a further acceptor.
        let has_lost_record =
            (ids.iter()).any(|id| backup.get_acceptor_records().get_disk_id(id).is_some());
        match ids.is_empty() || !(has_lost_record || inventory.has_lost_acceptor(backup, databases))
        {
            true => Ok(()),
            false => Err(InventoryError::UnrecordedDisks(
                ids.iter().map(ToString::to_string).collect(),
            )),
        }
    }

    /// Copies the acceptors' records to the catalog. Fails if an acceptor of `inventory` has a former
    /// disk, or if one with logs, or one that waits to register, is at a former address.
    pub async fn restore_acceptor_records(
        self: &Arc<Self>,
        epoch: Epoch,
        store: &StoreEndpoint,
        inventory: &Inventory,
        backup: &Catalog,
    ) -> Result<(), InventoryError> {
        let nodes = self.read_catalog(|catalog| catalog.get_nodes().clone());
        for peer in Vec::from_iter(iter_peers(nodes.iter(), Role::Acceptor)) {
            let before = inventory.get_record_limit();
            let mut record = self.read_acceptor_record(store, &peer.id, before).await?;
            // No catalog has seen the change if the acceptor joined the empty one.
            if record.addresses.is_empty() {
                let previous = backup.get_nodes().get(&peer.id).map(|node| node.get_peer());
                (record.addresses).extend(previous.filter(|it| *it != peer).map(|it| it.address));
            }
            if let Some((current, former)) = record.addresses.split_last() {
                let mut processes = self.refusals.list_peers(Role::Acceptor);
                processes.extend(
                    inventory
                        .find_acceptor_epoch(&peer.id)
                        .map(|_| peer.clone()),
                );
                processes.retain(|it| it.id == peer.id && former.contains(&it.address));
                processes
                    .extend((inventory.has_former_disk(&peer.id, &record)).then(|| peer.clone()));
                if let Some(process) = processes.pop() {
                    return Err(InventoryError::ReplacedAcceptor(process, current.clone()));
                }
            }
            let step = RestoreStep::SetAcceptorRecord(peer.id, record);
            self.propose_command(Command::Restore(epoch, step)).await?;
        }
        Ok(())
    }
}
