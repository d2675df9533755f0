//! Tells the store from a current copy of it without asking another node.
//!
//! A page server that has verified the store writes the empty *location record*
//! `locations/<epoch>-<checksum>`. The checksum covers `--object-store` and the inode or ETag and the
//! time of `owner`, so a copy has only records that do not match it.

use object_store::ObjectStoreExt;

use super::Storage;
use crate::StorageError;

const RECORD_PREFIX: &str = "locations";

#[derive(Debug)]
pub enum LocationStatus {
    Recorded,
    Unrecorded {
        record_path: String,
        /// Whether another location is recorded for this epoch.
        is_copy: bool,
    },
}

impl Storage {
    pub async fn read_location_status(&self) -> Result<LocationStatus, StorageError> {
        let object = self.owner.as_ref().ok_or(StorageError::MissingOwner)?;
        let tag = object.metadata.e_tag.as_deref().unwrap_or_default();
        let time = object.metadata.last_modified.timestamp();
        let checksum = crc32fast::hash(format!("{} {tag} {time}", self.location).as_bytes());
        let epoch_prefix = format!("{}-", object.owner.catalog.epoch);
        let parse = |name: &str| u32::from_str_radix(name.strip_prefix(&epoch_prefix)?, 16).ok();
        let checksums = self.list_names(RECORD_PREFIX.into(), parse).await?;
        Ok(match checksums.contains(&checksum) {
            true => LocationStatus::Recorded,
            false => LocationStatus::Unrecorded {
                record_path: format!("{RECORD_PREFIX}/{epoch_prefix}{checksum:08x}"),
                is_copy: !checksums.is_empty(),
            },
        })
    }

    pub async fn write_location_record(&self, record_path: &str) -> Result<(), StorageError> {
        let path = record_path.into();
        self.object_store.put(&path, Default::default()).await?;
        self.sync_name(&path).await
    }
}
