//! Which databases the store has, and which it had: what a restore or an adoption goes by.
//!
//! A deletion leaves the *tombstone* `deleted/<database id>`, which is never removed, so that no
//! backup of any age brings the database back.
//!
//! The empty *creation marker* `created/<database id>` precedes a database's first index. It tells a
//! store that has lost the database's objects from a copy that is older than the database.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures::future::try_join_all;
use object_store::PutMode;
use object_store::path::Path;
use tenure_protocol::messages::page_server::{
    StoreSample, StoreStatus, StoreWrite, StoredDatabase, StoredIndex,
};
use tenure_protocol::{DatabaseId, Epoch, Revision, StoreOwner};

use super::{PartId, Storage};
use crate::StorageError;
use crate::index::{Index, IndexVersion};
use crate::store_client::parse_id;

const SAMPLE_SIZE: usize = 32;
const TOMBSTONE_PREFIX: &str = "deleted";
pub(super) const CREATION_MARKER_PREFIX: &str = "created";

impl Storage {
    pub async fn describe_store(
        &self,
        owner: Option<StoreOwner>,
    ) -> Result<StoreStatus, StorageError> {
        if let Some(owner) = owner {
            return Ok(StoreStatus::Owned(owner));
        }
        let ids = self.list_databases().await?;
        let step = ids.len().div_ceil(SAMPLE_SIZE).max(1);
        let sampled_ids = Vec::from_iter(ids.iter().copied().step_by(step));
        let reads = Vec::from_iter(sampled_ids.iter().map(|id| self.describe_database(*id)));
        let databases = sampled_ids
            .into_iter()
            .zip(try_join_all(reads).await?)
            .collect();
        Ok(StoreStatus::Unowned(StoreSample {
            ids,
            databases,
            has_tombstones: !self.list_tombstones().await?.is_empty(),
            is_remote: true,
        }))
    }

    /// Returns, in ascending order, the databases that have any object.
    pub async fn list_databases(&self) -> Result<Vec<DatabaseId>, StorageError> {
        self.list_database_prefixes("").await
    }

    /// Returns, in ascending order, the ids that name a directory under `prefix`.
    pub(super) async fn list_database_prefixes(
        &self,
        prefix: &str,
    ) -> Result<Vec<DatabaseId>, StorageError> {
        self.list_prefixes(prefix, parse_id).await
    }

    pub(super) async fn list_prefixes<T: Ord>(
        &self,
        prefix: &str,
        parse_id: impl Fn(&str) -> Option<T>,
    ) -> Result<Vec<T>, StorageError> {
        let mut ids = if self.client.object_directory.is_some() {
            self.ownership.list_names(prefix.into(), parse_id).await?
        } else {
            let listing = self
                .client
                .object_store
                .list_with_delimiter(Some(&prefix.into()))
                .await?;
            let prefixes = listing.common_prefixes.iter();
            prefixes
                .filter_map(|path| parse_id(path.filename()?))
                .collect()
        };
        ids.sort_unstable();
        Ok(ids)
    }

    pub async fn describe_database(&self, id: DatabaseId) -> Result<StoredDatabase, StorageError> {
        self.describe_fenced_database(id, self.get_epoch()).await
    }

    /// Saves the request for a fence list that the running restore has yet to write.
    pub async fn describe_database_for_restore(
        &self,
        id: DatabaseId,
    ) -> Result<StoredDatabase, StorageError> {
        let previous_epoch = Epoch(self.get_epoch().0.saturating_sub(1));
        self.describe_fenced_database(id, previous_epoch).await
    }

    /// Applies the fence lists through `max_epoch`.
    async fn describe_fenced_database(
        &self,
        id: DatabaseId,
        max_epoch: Epoch,
    ) -> Result<StoredDatabase, StorageError> {
        let Some(mut version) = self.list_stored_indexes(id).await?.into_iter().max() else {
            return Ok(StoredDatabase::NoIndex);
        };
        let describe_index = async {
            let fence_epoch =
                (self.find_fence_epoch(id, version.generation.get_epoch(), max_epoch)).await?;
            let index = match fence_epoch {
                Some(epoch) => {
                    (version.generation, version.sequence) = (epoch.build_revision(0), 0);
                    Index::default()
                }
                None => self.read_index(id, version).await?,
            };
            let (layers, end_lsn) = (index.load_all_layers(self).await?, index.get_end_lsn());
            let last_layers = layers.as_slice().iter().filter(|it| it.end_lsn == end_lsn);
            let end_generation = last_layers.map(|it| it.object.version.generation).min();
            let end_commit = layers.as_slice().last().map(|layer| layer.end_commit);
            Ok(StoredDatabase::Indexed(StoredIndex {
                version: (version.generation, version.sequence),
                end_lsn,
                end_epoch: end_generation.unwrap_or_default().get_epoch(),
                borrowed_objects: layers.list_borrowed_objects(id),
                page_count: end_commit.map(|commit| commit.page_count),
                end_timestamp_us: end_commit.map(|commit| commit.timestamp_us),
            }))
        };
        describe_index.await.or_else(|error: StorageError| {
            match error.is_not_found() || matches!(error, StorageError::Corrupt(_)) {
                true => Ok(StoredDatabase::Unreadable(error.to_string())),
                false => Err(error),
            }
        })
    }

    /// Only an import writes a layer without an upload generation.
    pub async fn find_imports(
        &self,
        ids: Vec<DatabaseId>,
    ) -> Result<Vec<DatabaseId>, StorageError> {
        let mut import_ids = Vec::new();
        for id in ids {
            // A directory store leaves an interrupted write under its name and a numbered suffix.
            let parse = |name: &str| PartId::parse(id, name.split('#').next()?);
            let parts = self
                .ownership
                .list_names(format!("{id}/layers"), parse)
                .await?;
            if parts
                .iter()
                .any(|it| it.object.version.generation == Revision::ZERO)
            {
                import_ids.push(id);
            }
        }
        Ok(import_ids)
    }

    /// Copies the index `version`, or the empty one, to the first generation of `epoch`. An index
    /// that an uploader of an earlier epoch has yet to write then sorts below it.
    pub async fn fence_database(
        self: &Arc<Self>,
        id: DatabaseId,
        version: Option<(Revision, u64)>,
        epoch: Epoch,
    ) -> Result<(), StorageError> {
        let mut index = match version {
            // Only an empty index has this sequence, and that of a fence list has no object.
            Some((generation, sequence @ 0)) => Index {
                version: IndexVersion {
                    generation,
                    sequence,
                },
                ..Index::default()
            },
            Some((generation, sequence)) => {
                self.read_index(
                    id,
                    IndexVersion {
                        generation,
                        sequence,
                    },
                )
                .await?
            }
            None => Index::default(),
        };
        let previous_version = index.version;
        index.version.generation = epoch.build_revision(0);
        self.with_reserve().ensure_index(id, &index).await?;
        // A full store needs that space for the next database's copy.
        if version.is_some()
            && previous_version < index.version
            && self.client.is_reserve_in_use().await
        {
            self.ownership.check_owner().await?;
            self.delete_index(id, previous_version).await?;
        }
        Ok(())
    }

    /// The S3 client repeats a write whose response was lost, and then finds its own object.
    pub async fn ensure_index(
        self: &Arc<Self>,
        id: DatabaseId,
        index: &Index,
    ) -> Result<(), StorageError> {
        match self.write_index(id, index).await {
            Err(_) if self.confirm_index(id, index).await? => self.ownership.check_root().await,
            result => result,
        }
    }

    pub(super) async fn ensure_creation_marker(
        self: &Arc<Self>,
        id: DatabaseId,
    ) -> Result<(), StorageError> {
        let path = get_creation_marker_path(id);
        if self.client.has_object(&path).await? {
            return self.client.sync_name(&path).await;
        }
        self.start_write(id, path, Bytes::new(), PutMode::Overwrite)?
            .await?
    }

    /// A database that an earlier build uploaded has no marker.
    pub async fn has_ever_stored(&self, id: DatabaseId) -> Result<bool, StorageError> {
        Ok(self
            .client
            .has_object(&get_creation_marker_path(id))
            .await?
            || !self.list_objects(id).await?.is_empty()
            || self.has_tombstone(id).await?)
    }

    /// Returns the ids that name an object under `prefix`.
    pub(super) async fn list_ids(
        &self,
        prefix: &str,
    ) -> Result<BTreeSet<DatabaseId>, StorageError> {
        (self.ownership.list_names(prefix.into(), parse_id).await).map(BTreeSet::from_iter)
    }

    pub async fn list_tombstones(&self) -> Result<Vec<DatabaseId>, StorageError> {
        self.ownership
            .list_names(TOMBSTONE_PREFIX.into(), parse_id)
            .await
    }

    pub async fn has_tombstone(&self, id: DatabaseId) -> Result<bool, StorageError> {
        self.client.has_object(&get_tombstone_path(id)).await
    }

    /// Returns once every later restore will find the tombstone. `name` is for the operator.
    pub async fn ensure_tombstone(&self, id: DatabaseId, name: &str) -> Result<(), StorageError> {
        let path = get_tombstone_path(id);
        if self.has_tombstone(id).await? {
            // The write that left it may have failed in its sync.
            self.client.sync_name(&path).await?;
        } else {
            // A catalog that has lost the store must not condemn a database of the new owner.
            tokio::try_join!(self.ownership.check_owner(), self.check_recent_writes())?;
            let started_at = Some(Instant::now());
            let (storage, contents) = (self.with_reserve(), format!("{name}\n").into());
            storage
                .write_object(&path, contents, PutMode::Overwrite)
                .await?;
            (self.confirm_write(StoreWrite::Tombstone(id), started_at)).await?;
        }
        self.ownership.check_owner().await
    }
}

pub(super) fn get_creation_marker_path(id: DatabaseId) -> Path {
    format!("{CREATION_MARKER_PREFIX}/{id}").into()
}

pub(super) fn get_tombstone_path(id: DatabaseId) -> Path {
    format!("{TOMBSTONE_PREFIX}/{id}").into()
}
