//! Lets a cluster take back its object store from a restore test that did not run on a copy.
//!
//! A restore test lists its epoch in the store. A later restore with the acceptors that it left out
//! *abandons* that epoch and those after it, and goes by the records from before.

use tenure_protocol::Epoch;
use tenure_protocol::messages::page_server::{AccessRecord, PageServerRequest, PageServerResponse};

use super::{Inventory, RestoreError};
use crate::catalog::{Catalog, RestoredDatabase};
use crate::driver::{Controller, StoreEndpoint};

impl Controller {
    /// `inventory` must have its logs and disks.
    pub(super) async fn find_abandoned_epoch(
        &self,
        store: &StoreEndpoint,
        backup: &Catalog,
        inventory: &mut Inventory,
    ) -> Result<(), RestoreError> {
        let extract_epochs = |response| match response {
            PageServerResponse::RestoreTestEpochs(epochs) => Some(epochs),
            _ => None,
        };
        let request = PageServerRequest::ReadRestoreTestEpochs(());
        inventory.restore_test_epochs = self.query_store(store, request, extract_epochs).await?;
        let newest_epoch = inventory.find_newest_epoch(backup);
        let mut epochs = inventory.restore_test_epochs.iter().copied();
        inventory.abandoned_epoch = epochs.find(|epoch| *epoch > newest_epoch);
        inventory.has_original_acceptor = !inventory.logs.is_empty();
        for (id, disk) in inventory.disks.clone() {
            let before = inventory.get_record_limit();
            let record = self.read_acceptor_record(store, &id, before).await?;
            inventory.has_original_acceptor |= record.disk_ids.contains(&disk.id);
        }
        (inventory.abandoned_epoch).take_if(|_| !inventory.has_original_acceptor);
        Ok(())
    }

    /// Lists `epoch` if it is a restore test's, and otherwise supersedes the records of abandoned epochs.
    pub async fn update_restore_test_records(
        &self,
        store: &StoreEndpoint,
        inventory: &Inventory,
        databases: &[RestoredDatabase],
        epoch: Epoch,
        ignores_backup_nodes: bool,
    ) -> Result<(), RestoreError> {
        let mut epochs = inventory.restore_test_epochs.clone();
        if let Some(abandoned_epoch) = inventory.abandoned_epoch {
            self.supersede_records(store, databases, epoch).await?;
            epochs.retain(|epoch| *epoch < abandoned_epoch);
        } else if ignores_backup_nodes && !inventory.has_original_acceptor {
            epochs.push(epoch);
        } else {
            return Ok(());
        }
        let request = PageServerRequest::WriteRestoreTestEpochs(epochs);
        Ok(self.query_store(store, request, |_| Some(())).await?)
    }

    async fn supersede_records(
        &self,
        store: &StoreEndpoint,
        databases: &[RestoredDatabase],
        epoch: Epoch,
    ) -> Result<(), RestoreError> {
        let ids = (self.list_stored_ids(store, PageServerRequest::ListAccessRecords(()))).await?;
        let has_record = |database: &&RestoredDatabase| {
            !database.log.is_deleted() && ids.binary_search(&database.id).is_ok()
        };
        let build_request = |database: &RestoredDatabase| {
            PageServerRequest::WriteAccessRecord(Box::new(AccessRecord {
                database: database.id,
                revision: epoch.build_revision(0),
                name: database.definition.name.clone(),
                verifier: database.definition.verifier.clone(),
                is_suspended: database.is_suspended,
                is_deleted: false,
                logins: database.logins.clone(),
                predecessor: database.lineage.predecessor,
                definition: self.read_catalog(|it| it.encode_definition(&database.definition)),
            }))
        };
        let mut requests = Vec::from_iter(databases.iter().filter(has_record).map(build_request));
        let records = self.read_catalog(|it| it.get_acceptor_records().by_node.clone());
        requests.extend(
            records
                .into_iter()
                .map(PageServerRequest::WriteAcceptorRecord),
        );
        Ok(self.write_to_store(store, requests).await?)
    }
}
