//! The *fence list* `fences/<epoch>` names the databases that had no object when a restore kept them.
//!
//! It has the effect of an empty index of that epoch for each: it hides any index of an earlier epoch
//! that an uploader writes later. It is never changed or removed.

use std::sync::Arc;
use std::time::Instant;

use object_store::PutMode;
use object_store::path::Path;
use rustc_hash::FxHashMap;
use tenure_protocol::messages::page_server::StoreWrite;
use tenure_protocol::{DatabaseId, Epoch};
use tokio::sync::Mutex;

use super::Storage;
use super::recent_writes::get_join_marker_path;
use crate::StorageError;

/// The lists that have been read. Each is in ascending order.
pub(super) type FenceLists = Mutex<FxHashMap<Epoch, Arc<[DatabaseId]>>>;

impl Storage {
    pub async fn write_fence_list(&self, mut ids: Vec<DatabaseId>) -> Result<(), StorageError> {
        ids.sort_unstable();
        let path = get_fence_list_path(self.get_epoch());
        self.write_cluster_record(&path, &ids).await?;
        // A rollback that loses the list also loses this marker, which the page servers keep checking.
        let (started_at, nonce) = (Instant::now(), rand::random());
        let (storage, marker_path) = (self.with_reserve(), get_join_marker_path(nonce));
        (storage.write_object(&marker_path, Default::default(), PutMode::Overwrite)).await?;
        self.confirm_write(StoreWrite::JoinMarker(nonce), Some(started_at))
            .await?;
        let is_stored = self.client.has_object(&path).await?;
        is_stored.then_some(()).ok_or(StorageError::Replaced)
    }

    /// A restore without such databases writes no list, and nor does one before cluster version 5.
    pub async fn read_fence_list(&self, epoch: Epoch) -> Result<Arc<[DatabaseId]>, StorageError> {
        let mut lists = self.fence_lists.lock().await;
        if let Some(ids) = lists.get(&epoch) {
            return Ok(Arc::clone(ids));
        }
        let ids: Vec<DatabaseId> = match self.decode_record(&get_fence_list_path(epoch)).await {
            // The restore of the current epoch may still be running.
            Err(error) if error.is_not_found() && epoch >= self.get_epoch() => {
                return Ok(Arc::default());
            }
            Err(error) if error.is_not_found() => {
                self.ownership.check_root().await.map(|()| Vec::new())?
            }
            result => result?,
        };
        Ok(Arc::clone(lists.entry(epoch).or_insert(ids.into())))
    }

    /// Returns the newest epoch after `index_epoch` and through `max_epoch` whose list has `id`.
    pub async fn find_fence_epoch(
        &self,
        id: DatabaseId,
        index_epoch: Epoch,
        max_epoch: Epoch,
    ) -> Result<Option<Epoch>, StorageError> {
        for epoch in (index_epoch.0 + 1..=max_epoch.0).rev().map(Epoch) {
            if self
                .read_fence_list(epoch)
                .await?
                .binary_search(&id)
                .is_ok()
            {
                return Ok(Some(epoch));
            }
        }
        Ok(None)
    }

    pub fn get_epoch(&self) -> Epoch {
        (self.ownership.get_expected_owner()).map_or(Epoch::ZERO, |owner| owner.catalog.epoch)
    }
}

fn get_fence_list_path(epoch: Epoch) -> Path {
    format!("fences/{epoch}").into()
}
