//! Reads what the object store has recorded about fences, branches, terms and deleted names for a restore.

use tenure_protocol::messages::page_server::{PageServerRequest, PageServerResponse};
use tenure_protocol::{DatabaseId, Epoch};

use super::{Controller, InventoryError, StoreEndpoint};
use crate::planner::Inventory;

impl Controller {
    /// `inventory` must have its logs, indexes and tombstones.
    pub(super) async fn read_restore_records(
        &self,
        store: &StoreEndpoint,
        inventory: &mut Inventory,
    ) -> Result<(), InventoryError> {
        if let Some(catalog) = store.catalog.filter(|_| self.has_fence_lists()) {
            for epoch in (1..catalog.epoch.0).map(Epoch) {
                let ids = self
                    .read_fence_list(store, epoch, inventory)
                    .await?
                    .into_iter();
                inventory.fence_epochs.extend(ids.map(|id| (id, epoch)));
            }
        }
        let request = PageServerRequest::ListBranchRecords(());
        let mut ids = self.list_stored_ids(store, request).await?;
        // An earlier release wrote no record for a branch.
        let mut unexplained_ids = inventory.list_unexplained_ids();
        let request = PageServerRequest::FindImports(unexplained_ids.clone());
        let import_ids = self.list_stored_ids(store, request).await?;
        unexplained_ids.retain(|id| !import_ids.contains(id));
        ids.extend(unexplained_ids);
        ids.retain(|id| inventory.get_index(*id).is_none() && !inventory.tombstones.contains(id));
        let extract_objects = |response| match response {
            PageServerResponse::Branched(objects) => Some(objects),
            _ => None,
        };
        let build_request = PageServerRequest::ReadBranchRecord;
        inventory.unindexed_branches =
            (self.query_databases(store, ids, build_request, extract_objects)).await?;

        self.find_discarded_records(store, inventory).await?;
        self.find_replaced_records(store, inventory).await?;

        let extract_names = |response| match response {
            PageServerResponse::UndeletedNames(names) => Some(names),
            _ => None,
        };
        let request = PageServerRequest::ListUndeletedNames(());
        (inventory.undeleted_names).extend(self.query_store(store, request, extract_names).await?);
        Ok(())
    }

    /// In place of a corrupt list, it returns the databases whose logs show that the restore in `epoch` kept them.
    async fn read_fence_list(
        &self,
        store: &StoreEndpoint,
        epoch: Epoch,
        inventory: &Inventory,
    ) -> Result<Vec<DatabaseId>, InventoryError> {
        let was_kept = |id: &DatabaseId| {
            let mut logs = inventory.list_logs(*id).into_iter();
            id.get_epoch() < epoch
                && logs.any(|(_, log)| id.get_term_epoch(log.position.term) >= epoch)
        };
        let extract_ids = |response| match response {
            PageServerResponse::StoredIds(ids) => Some(ids),
            PageServerResponse::CorruptFenceList(()) => {
                tracing::error!("`fences/{epoch}` is corrupt; restoring without it");
                Some(inventory.logs.keys().copied().filter(was_kept).collect())
            }
            _ => None,
        };
        (self.query_store(store, PageServerRequest::ReadFenceList(epoch), extract_ids)).await
    }
}
