//! Reads the object store for a restore, and fences it against the uploads of earlier epochs.

use tenure_protocol::messages::page_server::{PageServerRequest, PageServerResponse};
use tenure_protocol::{DatabaseId, Epoch};

use super::{Inventory, RestoreError};
use crate::catalog::{RestoredDatabase, decode_definition};
use crate::driver::{Controller, StoreEndpoint, extract_access_record};

impl Controller {
    /// Makes the indexes reach every record that the store has.
    pub(super) async fn recover_bundles(&self, store: &StoreEndpoint) -> Result<(), RestoreError> {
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

    pub(super) async fn read_object_store(
        &self,
        store: &StoreEndpoint,
        inventory: &mut Inventory,
    ) -> Result<(), RestoreError> {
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
                Ok(Some(record)) if decode_definition(&record).is_err() => {
                    inventory.corrupt_access_records.insert(id, record.revision);
                }
                Ok(record) => inventory.access_records.extend(record.map(|it| (id, *it))),
                Err(revision) => _ = inventory.corrupt_access_records.insert(id, revision),
            }
        }
        // Listed last, since a tombstone precedes the deletion of objects.
        (inventory.tombstones).extend(list_ids(PageServerRequest::ListTombstones).await?);
        Ok(())
    }

    /// Keeps the late uploads of earlier epochs from replacing the indexes that `inventory` found.
    pub async fn fence_object_store(
        &self,
        store: &StoreEndpoint,
        inventory: &Inventory,
        databases: &[RestoredDatabase],
    ) -> Result<(), RestoreError> {
        let (indexed_ids, listed_ids): (Vec<_>, Vec<_>) = (databases.iter())
            .filter(|database| !database.log.is_deleted())
            .map(|database| database.id)
            .partition(|id| inventory.stored_databases.contains_key(id));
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
        Ok(self.query_store(store, request, |_| Some(())).await?)
    }

    /// `inventory` must have its logs, indexes and tombstones.
    pub(super) async fn read_restore_records(
        &self,
        store: &StoreEndpoint,
        inventory: &mut Inventory,
    ) -> Result<(), RestoreError> {
        if let Some(catalog) = store.catalog {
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
    ) -> Result<Vec<DatabaseId>, RestoreError> {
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
        Ok(self
            .query_store(store, PageServerRequest::ReadFenceList(epoch), extract_ids)
            .await?)
    }
}
