//! Compares the acceptors of a restore with the addresses and disks that the object store has recorded.

use std::sync::Arc;

use tenure_protocol::messages::page_server::{
    AcceptorRecord, PageServerRequest, PageServerResponse,
};
use tenure_protocol::{Epoch, NodeId, Revision, Role};

use super::fencing::iter_peers;
use super::{Inventory, RestoreError};
use crate::catalog::{Catalog, Command, RestoreStep, RestoredDatabase};
use crate::driver::{Controller, StoreEndpoint};

impl Controller {
    pub(super) async fn read_acceptor_record(
        &self,
        store: &StoreEndpoint,
        id: &NodeId,
        before: Revision,
    ) -> Result<AcceptorRecord, RestoreError> {
        let extract_record = |response| match response {
            PageServerResponse::AcceptorRecord(record) => Some(record),
            _ => None,
        };
        let request = PageServerRequest::ReadAcceptorRecord((id.clone(), before));
        Ok(self.query_store(store, request, extract_record).await?)
    }

    /// `inventory` must have its abandoned epoch. An acceptor that `backup` lacks and whose record is
    /// older was removed before it.
    pub(super) async fn read_newer_acceptor_records(
        &self,
        store: &StoreEndpoint,
        backup: &Catalog,
        inventory: &mut Inventory,
    ) -> Result<(), RestoreError> {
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

    /// Fails if commits depend on a disk of which the store has no record, since it may have been
    /// replaced. It must follow [`Self::restore_acceptor_records`].
    pub fn check_disks_are_recorded(
        &self,
        inventory: &Inventory,
        backup: &Catalog,
        databases: &[RestoredDatabase],
    ) -> Result<(), RestoreError> {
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
            false => Err(RestoreError::UnrecordedDisks(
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
    ) -> Result<(), RestoreError> {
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
                    return Err(RestoreError::ReplacedAcceptor(process, current.clone()));
                }
            }
            let step = RestoreStep::SetAcceptorRecord(peer.id, record);
            self.propose_command(Command::Restore(epoch, step)).await?;
        }
        Ok(())
    }
}
