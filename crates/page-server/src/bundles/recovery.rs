//! Turns the records of a bundle into layers, before a restore reads the indexes.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tenure_protocol::Epoch;

use crate::StorageError;
use crate::index::IndexVersion;
use crate::index_extension::add_records;
use crate::memory::iter_encoded_records;
use crate::storage::{BundleEntry, BundleId, LogRange, Storage};

const MAX_CONCURRENT_DATABASE_COUNT: usize = 64;

/// A bundle that has been deleted was replaced before the restore took the store over.
pub async fn recover_bundle(storage: &Arc<Storage>, id: BundleId) -> Result<(), StorageError> {
    let recover_entry = |entry: BundleEntry| async move {
        loop {
            match extend_index(storage, id.epoch, entry.clone()).await {
                // An uploader of the former owner has published that version.
                Err(StorageError::ObjectStore(object_store::Error::AlreadyExists { .. })) => {}
                result => return result,
            }
        }
    };
    stream::iter(storage.read_bundle(id).await?)
        .map(Ok)
        .try_for_each_concurrent(MAX_CONCURRENT_DATABASE_COUNT, recover_entry)
        .await
}

/// Publishes what the database's last uploader would have published next.
async fn extend_index(
    storage: &Arc<Storage>,
    epoch: Epoch,
    entry: BundleEntry,
) -> Result<(), StorageError> {
    let LogRange {
        database,
        start_lsn,
        end_lsn,
    } = entry.range;
    let mut index = match storage.read_newest_index(database).await {
        // The restore reports the database as damaged.
        Err(error) if error.is_not_found() || matches!(error, StorageError::Corrupt(_)) => {
            return Ok(());
        }
        result => result?,
    };
    let uploaded_lsn = index.get_end_lsn();
    // An index of another epoch continues another history.
    if index.version == IndexVersion::default()
        || index.version.generation.get_epoch() != epoch
        || !(start_lsn..end_lsn).contains(&uploaded_lsn)
    {
        return Ok(());
    }
    index.version.sequence += 1;
    let (writer_storage, version) = (Arc::clone(storage), index.version);
    // The next uploader deletes the layers of a discarded run as orphans.
    let write_layers = move || {
        let records =
            iter_encoded_records(&entry.records).skip((uploaded_lsn.0 - start_lsn.0) as usize);
        add_records(&mut index, records, || {
            writer_storage.create_writer(database, version)
        })
        .map(|_| index)
    };
    let index = tokio::task::spawn_blocking(write_layers).await??;
    storage.write_index(database, &index).await
}
