//! Deletes the objects of databases that have a tombstone and no entry: those that a late write has
//! created after a deletion, and those of a database that a restore skipped and the operator gave up.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tenure_protocol::messages::page_server::PageServerRequest;
use tenure_rpc::Backoff;

use super::{Controller, InventoryError};
use crate::catalog::{Catalog, Command};

const SWEEP_BACKOFF: Backoff = Backoff::new(Duration::from_secs(5), Duration::from_hours(1));

pub(super) async fn run_sweeps(controller: Arc<Controller>) -> Infallible {
    let mut backoff = SWEEP_BACKOFF;
    loop {
        backoff.wait().await;
        if let Err(error) = controller.delete_orphans().await {
            tracing::debug!(%error, "cannot search for the objects of deleted databases");
        }
    }
}

impl Controller {
    async fn delete_orphans(self: &Arc<Self>) -> Result<(), InventoryError> {
        let store = self.choose_store_endpoint();
        let store = &store.ok_or(InventoryError::NoPageServer)?;
        let list_ids = |request| self.list_stored_ids(store, request);
        let tombstones = BTreeSet::from_iter(list_ids(PageServerRequest::ListTombstones).await?);
        if tombstones.is_empty() {
            return Ok(());
        }
        let mut ids = BTreeSet::from_iter(list_ids(PageServerRequest::ListStoredDatabases).await?);
        self.confirm_leadership().await?;
        // An entry stays through its grace period, and for as long as a branch pins its objects.
        self.read_catalog(|catalog| {
            let is_same_catalog = catalog.get_id() == store.catalog;
            ids.extend(catalog.get_skipped_pins().keys());
            ids.retain(|id| {
                is_same_catalog && tombstones.contains(id) && catalog.get_entry(*id).is_none()
            });
        });
        for database in ids {
            // A deletion ends by removing this record, so another cluster has begun this one.
            if self.read_catalog(Catalog::has_access_records)
                && let Ok(Some(record)) = self.read_access_record(store, database).await?
                && record.is_deleted
            {
                continue;
            }
            let request = PageServerRequest::Delete {
                database,
                name: String::new(),
                pinned_nonces: self.read_catalog(|catalog| catalog.get_pins(database).nonces),
            };
            self.query_store(store, request, |_| Some(())).await?;
            if self.read_catalog(|catalog| catalog.get_skipped_pins().contains_key(&database)) {
                let command = Command::SetSkippedPins {
                    database,
                    borrowed_objects: Vec::new(),
                };
                self.propose_command(command).await?;
            }
        }
        Ok(())
    }
}
