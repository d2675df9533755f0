//! Removes records from the bundles of any page server, judging only by what the store holds.

use std::collections::hash_map::Entry;

use rustc_hash::{FxHashMap, FxHashSet};
use tenure_protocol::{DatabaseId, Epoch};

use crate::StorageError;
use crate::context::Context;
use crate::index::IndexVersion;
use crate::storage::{BundleId, LogRange, Storage};

/// Replaces each bundle that has records of `database`, which must be unloaded, with one without them.
pub async fn purge_database(context: &Context, database: DatabaseId) -> Result<(), StorageError> {
    let (storage, write_lock) = (&context.storage, &context.bundle_writer.write_lock);
    drop(write_lock.lock().await);
    // The purge of another database may copy a bundle meanwhile, so only an empty search is final.
    while let Some(id) = context
        .bundle_headers
        .find_bundle(storage, database)
        .await?
    {
        let _guard = write_lock.lock().await;
        let mut entries = storage.read_bundle(id).await?;
        entries.retain(|entry| entry.range.database != database);
        if !entries.is_empty() {
            storage.write_bundle(id.epoch, &entries).await?;
        }
        storage.delete_bundles(&[id]).await?;
    }
    Ok(())
}

/// The databases of each bundle, so that a mass deletion reads each header only once.
#[derive(Debug, Default)]
pub struct HeaderCache(tokio::sync::Mutex<FxHashMap<BundleId, FxHashSet<DatabaseId>>>);

impl HeaderCache {
    async fn find_bundle(
        &self,
        storage: &Storage,
        database: DatabaseId,
    ) -> Result<Option<BundleId>, StorageError> {
        let ids = FxHashSet::from_iter(storage.list_bundles().await?);
        let mut headers = self.0.lock().await;
        headers.retain(|id, _| ids.contains(id));
        for id in ids {
            if let Entry::Vacant(entry) = headers.entry(id) {
                let ranges = storage.read_bundle_ranges(id).await?;
                entry.insert(ranges.iter().map(|range| range.database).collect());
            }
            if headers[&id].contains(&database) {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }
}

/// Deletes the bundles that crashes, moved databases and failed requests have left.
pub(super) async fn run_sweeps(context: &Context) {
    let operator = context.node.get_operator_channel();
    let mut failures = operator.track_failures("delete from the object store");
    loop {
        tokio::time::sleep(context.config.get_layer_interval()).await;
        if !context.verifier.is_verified() {
            continue;
        }
        match sweep_bundles(context).await {
            Ok(()) => failures.record_success(),
            Err(error) => failures.record_failure(format!("a bundle: {error}")),
        }
    }
}

/// A bundle that cannot be checked does not keep the others from being deleted.
async fn sweep_bundles(context: &Context) -> Result<(), StorageError> {
    let (storage, mut result) = (&context.storage, Ok(()));
    for id in storage.list_bundles().await? {
        result = result.and(delete_unneeded_bundle(storage, id).await);
    }
    let _guard = context.bundle_writer.write_lock.lock().await;
    result.and(storage.delete_staged_bundles().await)
}

async fn delete_unneeded_bundle(storage: &Storage, id: BundleId) -> Result<(), StorageError> {
    for range in storage.read_bundle_ranges(id).await? {
        if is_range_needed(storage, id.epoch, range).await? {
            return Ok(());
        }
    }
    storage.delete_bundles(&[id]).await
}

async fn is_range_needed(
    storage: &Storage,
    epoch: Epoch,
    range: LogRange,
) -> Result<bool, StorageError> {
    let index = match storage.read_newest_index(range.database).await {
        Err(error) if error.is_not_found() => return Ok(true),
        result => result?,
    };
    if index.version == IndexVersion::default() {
        // Missing objects alone never show a deletion.
        let fence_epoch = storage.find_fence_epoch(range.database, epoch, storage.get_epoch());
        return Ok(fence_epoch.await?.is_none() && !storage.has_tombstone(range.database).await?);
    }
    Ok(index.version.generation.get_epoch() <= epoch && index.get_end_lsn() < range.end_lsn)
}
