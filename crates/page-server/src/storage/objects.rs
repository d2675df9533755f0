//! Names, lists and deletes a database's objects, and reads and writes its indexes.
//!
//! ```text
//! <database>/indexes/<generation>-<sequence>
//! <database>/layers/<generation>-<sequence>-<nonce>[.<part index>]
//! ```

use std::fmt;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tenure_protocol::messages::page_server::BorrowedObject;
use tenure_protocol::{CatalogId, DatabaseId, Revision, StoreOwner};
use tokio::task::JoinHandle;

use super::Storage;
use super::envelope::{Envelope, encode_envelope};
use super::inventory::get_creation_marker_path;
use super::recent_writes::describe_index_write;
use super::restore_records::list_record_paths;
use crate::StorageError;
use crate::index::{Index, IndexVersion};
use crate::layer::LayerKind;

const INDEX_MAGIC: &[u8; 4] = b"TNIX";
/// It also covers the layers that the index refers to, since readers skip a layer's header.
const FORMAT_VERSION: u16 = 3;
/// An index without staged or discarded layers keeps the version that cluster version 4 reads.
const UNSTAGED_FORMAT_VERSION: u16 = 2;

/// One request to S3, or one read of a directory, returns at least this many names of indexes.
const MAX_ATOMIC_LISTING_SIZE: usize = 500;

/// Names a layer or an archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ObjectId {
    /// The database that wrote the object, and the only one that may delete it.
    pub owner: DatabaseId,
    /// The earliest index that could refer to the object.
    pub version: IndexVersion,
    pub nonce: u64,
}

/// Names one stored part of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PartId {
    pub object: ObjectId,
    pub index: u32,
}

impl PartId {
    pub fn get_path(&self) -> Path {
        match self.index {
            0 => self.object.to_string().into(),
            index => format!("{}.{index}", self.object).into(),
        }
    }

    pub fn parse(owner: DatabaseId, name: &str) -> Option<Self> {
        let (name, index) = name.split_once('.').unwrap_or((name, "0"));
        let (version, nonce) = name.rsplit_once('-')?;
        let object = ObjectId {
            owner,
            version: IndexVersion::parse(version)?,
            nonce: u64::from_str_radix(nonce, 16).ok()?,
        };
        let index = index.parse().ok()?;
        Some(Self { object, index })
    }
}

impl fmt::Display for ObjectId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}/layers/{}-{:016x}",
            self.owner, self.version, self.nonce
        )
    }
}

impl IndexVersion {
    pub(super) fn get_path(&self, database: DatabaseId) -> Path {
        format!("{database}/indexes/{self}").into()
    }

    fn parse(name: &str) -> Option<Self> {
        let (generation, sequence) = name.split_once('-')?;
        Some(Self {
            generation: Revision(generation.parse().ok()?),
            sequence: sequence.parse().ok()?,
        })
    }
}

impl fmt::Display for IndexVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.generation, self.sequence)
    }
}

impl Storage {
    /// Returns none if a [fence list](super::fence_lists) hides even the newest.
    pub async fn list_indexes(
        &self,
        database: DatabaseId,
    ) -> Result<Vec<IndexVersion>, StorageError> {
        let mut versions = self.list_stored_indexes(database).await?;
        if let Some(epoch) = versions.iter().map(|it| it.generation.get_epoch()).max()
            && (self
                .find_fence_epoch(database, epoch, self.get_epoch())
                .await?)
                .is_some()
        {
            versions.clear();
        }
        Ok(versions)
    }

    pub(super) async fn list_stored_indexes(
        &self,
        database: DatabaseId,
    ) -> Result<Vec<IndexVersion>, StorageError> {
        let list_versions = || {
            self.ownership
                .list_names(format!("{database}/indexes"), IndexVersion::parse)
        };
        let mut versions = self.client.run_hedged(list_versions).await?;
        // A listing of several pages can miss both the current index and its replacement.
        while versions.len() > MAX_ATOMIC_LISTING_SIZE {
            let previous = std::mem::replace(&mut versions, list_versions().await?);
            if previous.iter().max() == versions.iter().max() && previous.len() <= versions.len() {
                break;
            }
        }
        // An index of a later epoch continues another history than the one that this storage serves.
        let epochs = versions
            .iter()
            .map(|version| version.generation.get_epoch());
        match self.ownership.get_expected_owner().zip(epochs.max()) {
            Some((StoreOwner { catalog, .. }, epoch)) if epoch > catalog.epoch => {
                Err(StorageError::OtherOwner(CatalogId { epoch, ..catalog }))
            }
            _ => Ok(versions),
        }
    }

    /// Includes the objects of which only some parts exist.
    pub async fn list_objects(
        &self,
        database: DatabaseId,
    ) -> Result<FxHashSet<ObjectId>, StorageError> {
        let parts = self.list_parts(database).await?;
        Ok(parts.iter().map(|part| part.object).collect())
    }

    async fn list_parts(&self, database: DatabaseId) -> Result<Vec<PartId>, StorageError> {
        let parse = |name: &str| PartId::parse(database, name);
        self.ownership
            .list_names(format!("{database}/layers"), parse)
            .await
    }

    /// Returns the Unix time at which `object` was written, by the store's clock.
    pub async fn fetch_write_time_us(&self, object: ObjectId) -> Result<u64, StorageError> {
        self.client.usage.lock().read_count += 1;
        let path = PartId { object, index: 0 }.get_path();
        let time = self.client.object_store.head(&path).await?.last_modified;
        Ok(time.timestamp_micros().max(0) as u64)
    }

    /// Returns the default index if the database has none.
    pub async fn read_newest_index(&self, database: DatabaseId) -> Result<Index, StorageError> {
        match self.list_indexes(database).await?.into_iter().max() {
            Some(version) => self.read_index(database, version).await,
            None => Ok(Index::default()),
        }
    }

    pub async fn read_index(
        &self,
        database: DatabaseId,
        version: IndexVersion,
    ) -> Result<Index, StorageError> {
        let path = version.get_path(database);
        let bytes = (self.client.run_hedged(|| self.client.read_object(&path))).await?;
        let envelope = Envelope::parse(&path, &bytes, INDEX_MAGIC, FORMAT_VERSION)?;
        if envelope.version == 1 {
            return envelope.decode_body();
        }
        let (index, startup_pages, writer_hints) = envelope.decode_body()?;
        Ok(Index {
            startup_pages,
            writer_hints,
            ..index
        })
    }

    /// Returns once the index is durable. It never replaces an existing one.
    pub async fn write_index(
        self: &Arc<Self>,
        database: DatabaseId,
        index: &Index,
    ) -> Result<(), StorageError> {
        let bytes = encode_index(index);
        self.check_recent_writes().await?;
        if index.version.sequence == 1 {
            self.ensure_creation_marker(database).await?;
        }
        self.record_index_attempt(database, index.version);
        let (path, started_at) = (index.version.get_path(database), Instant::now());
        self.start_write(database, path, bytes.into(), PutMode::Create)?
            .await??;
        let write = describe_index_write(database, index.version);
        let result = self.confirm_write(write, Some(started_at)).await;
        if result.is_err() && self.has_lost_write() {
            // It may refer to lost layers, and would make an outdated store appear current.
            self.delete_index(database, index.version).await?;
        }
        result
    }

    /// Returns whether the store has exactly `index`, which a write that reported a failure may have
    /// left. If so, it is durable.
    pub async fn confirm_index(
        &self,
        database: DatabaseId,
        index: &Index,
    ) -> Result<bool, StorageError> {
        let path = index.version.get_path(database);
        match self.client.read_object(&path).await {
            Ok(bytes) if bytes == encode_index(index) => {
                self.client.sync_name(&path).await?;
                let write = describe_index_write(database, index.version);
                self.confirm_write(write, None).await.map(|()| true)
            }
            Err(error) if !error.is_not_found() => Err(error),
            _ => Ok(false),
        }
    }

    /// The write is a task, since dropping a future would release its permit without stopping it.
    pub(super) fn start_write(
        self: &Arc<Self>,
        database: DatabaseId,
        path: Path,
        contents: Bytes,
        mode: PutMode,
    ) -> Result<JoinHandle<Result<(), StorageError>>, StorageError> {
        let permit = self.write_barrier.begin_write(database)?;
        let storage = Arc::clone(self);
        Ok(tokio::spawn(async move {
            let _permit = permit;
            storage.write_object(&path, contents, mode).await
        }))
    }

    /// The caller must not cancel it.
    pub(super) async fn write_object(
        &self,
        path: &Path,
        contents: Bytes,
        mode: PutMode,
    ) -> Result<(), StorageError> {
        // On S3 the check takes a round trip, so only indexes, bundles and tombstones wait for it.
        if self.client.object_directory.is_some() {
            self.check_recent_writes().await?;
        }
        let size = contents.len();
        {
            let mut usage = self.client.usage.lock();
            usage.write_count += 1;
            usage.written_size += size as u64;
        }
        let write = async {
            self.ownership.check_root().await?;
            let put = || self.client.put_object(path, contents.clone(), mode.clone());
            self.client.run_with_reserve(size, put).await?;
            self.client.sync_name(path).await
        };
        let write = self.observe_write(path, size, write);
        self.upload_window.run_transfer(size, write).await?;
        self.ownership.check_root().await
    }

    /// Ignores the `objects` that `database` does not own.
    pub async fn delete_objects(
        &self,
        database: DatabaseId,
        objects: &FxHashSet<ObjectId>,
    ) -> Result<(), StorageError> {
        let mut parts = Vec::new();
        if objects.iter().any(|object| object.owner == database) {
            parts = self.list_parts(database).await?;
            parts.retain(|part| objects.contains(&part.object));
        }
        self.client
            .delete_paths(list_paths(database, &[], &parts))
            .await
    }

    pub async fn delete_index(
        &self,
        database: DatabaseId,
        version: IndexVersion,
    ) -> Result<(), StorageError> {
        self.client
            .delete_paths(vec![version.get_path(database)])
            .await
    }

    /// `pinned_nonces` are in ascending order.
    pub fn is_pinned(&self, object: &ObjectId, pinned_nonces: &[u64]) -> bool {
        let epoch = object.version.generation.get_epoch();
        pinned_nonces.binary_search(&object.nonce).is_ok()
            || (pinned_nonces.first() == Some(&BorrowedObject::WILDCARD_NONCE)
                && self
                    .ownership
                    .get_expected_owner()
                    .is_none_or(|it| epoch < it.catalog.epoch))
    }

    /// Deletes all of `database` but the objects with the ascending `pinned_nonces`.
    pub async fn delete_database(
        &self,
        database: DatabaseId,
        pinned_nonces: &[u64],
    ) -> Result<(), StorageError> {
        let (indexes, mut parts) = tokio::try_join!(
            self.list_stored_indexes(database),
            self.list_parts(database)
        )?;
        parts.retain(|part| !self.is_pinned(&part.object, pinned_nonces));
        let mut paths = list_paths(database, &indexes, &parts);
        paths.push(get_creation_marker_path(database));
        paths.extend(list_record_paths(database));
        self.client.delete_paths(paths).await?;
        self.delete_access_records(database, ..).await?;
        self.delete_staged_files(database, None).await?;
        self.delete_empty_directories(database).await;
        Ok(())
    }
}

fn encode_index(index: &Index) -> Vec<u8> {
    let body = (index, &index.startup_pages, &index.writer_hints);
    let mut layers = index.layers.as_slice().iter();
    let version = match layers.all(|layer| layer.is_history() || layer.kind == LayerKind::Summary) {
        true => UNSTAGED_FORMAT_VERSION,
        false => FORMAT_VERSION,
    };
    encode_envelope(INDEX_MAGIC, version, &body)
}

fn list_paths(database: DatabaseId, indexes: &[IndexVersion], parts: &[PartId]) -> Vec<Path> {
    let index_paths = indexes.iter().map(|version| version.get_path(database));
    index_paths
        .chain(parts.iter().map(PartId::get_path))
        .collect()
}
