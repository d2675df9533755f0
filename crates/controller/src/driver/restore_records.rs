//! Reads what the object store has recorded about fences, branches, terms and deleted names for a restore.

use tenure_protocol::Epoch;
use tenure_protocol::messages::page_server::{PageServerRequest, PageServerResponse};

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
                let request = PageServerRequest::ReadFenceList(epoch);
                let ids = self.list_stored_ids(store, request).await?.into_iter();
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
}
