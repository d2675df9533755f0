//! Deletes the objects of databases that have a tombstone and no entry: those that a late write has
//! created after a deletion, and those of a database that a restore skipped and the operator gave up.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tenure_protocol::DatabaseId;
use tenure_protocol::messages::page_server::PageServerRequest;
use tenure_rpc::Backoff;
use tokio::time::{Instant, sleep};

use super::{Controller, StoreError};
use crate::catalog::Command;

const MIN_SWEEP_INTERVAL: Duration = Duration::from_secs(5);
const SWEEP_BACKOFF: Backoff = Backoff::new(MIN_SWEEP_INTERVAL, Duration::from_hours(1));

/// When this leader first found each database whose grace period may not have ended.
type DiscoveryTimes = BTreeMap<DatabaseId, Instant>;

pub(super) async fn run_sweeps(controller: Arc<Controller>) -> Infallible {
    let mut backoff = SWEEP_BACKOFF;
    let mut discovery_times = DiscoveryTimes::new();
    let grace_period = controller.deletion_grace_period.max(MIN_SWEEP_INTERVAL);
    loop {
        tokio::select! {
            () = backoff.wait() => {}
            () = sleep(grace_period), if !discovery_times.is_empty() => {}
        }
        if let Err(error) = controller.delete_orphans(&mut discovery_times).await {
            tracing::debug!(%error, "cannot search for the objects of deleted databases");
        }
    }
}

impl Controller {
    async fn delete_orphans(
        self: &Arc<Self>,
        discovery_times: &mut DiscoveryTimes,
    ) -> Result<(), StoreError> {
        let store = self.choose_store_endpoint();
        let store = &store.ok_or(StoreError::NoPageServer)?;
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
        discovery_times.retain(|id, _| ids.contains(id));
        for database in ids {
            // A deletion ends by removing this record, so this one is unfinished in this store.
            // A corrupt record may be that of a deletion.
            if (self.read_access_record(store, database).await?)
                .map_or(true, |record| record.is_some_and(|it| it.is_deleted))
            {
                // A restore may have skipped an older database because a restore test had begun to delete it.
                if self.read_catalog(|catalog| catalog.get_revision().get_epoch())
                    != database.get_epoch()
                {
                    continue;
                }
                let found_at = discovery_times.entry(database).or_insert_with(Instant::now);
                if found_at.elapsed() < self.deletion_grace_period {
                    continue;
                }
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
