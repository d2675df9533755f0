//! Tells the store from a current copy of it without asking another node.
//!
//! A page server that has verified the store writes the empty *location record*
//! `locations/<epoch>-<checksum>`. The checksum covers `--object-store` and the inode or ETag and the
//! time of `owner`, so a copy has only records that do not match it.

use object_store::ObjectStoreExt;
use tenure_protocol::Epoch;

use super::{OwnerObject, Ownership};
use crate::StorageError;

const RECORD_PREFIX: &str = "locations";

#[derive(Debug)]
pub struct LocationStatus {
    pub is_recorded: bool,
    /// Set for a copy. It names the record with which an operator confirms it.
    pub confirmation_path: Option<String>,
}

impl Ownership {
    /// Returns the epoch and the checksum of this store's record.
    pub fn compute_location(&self) -> Option<(Epoch, u32)> {
        Some(self.compute_owner_location(self.owner.as_ref()?))
    }

    pub(super) fn compute_owner_location(&self, object: &OwnerObject) -> (Epoch, u32) {
        let tag = object.metadata.e_tag.as_deref().unwrap_or_default();
        let time = object.metadata.last_modified.timestamp();
        let checksum = crc32fast::hash(format!("{} {tag} {time}", self.location).as_bytes());
        (object.owner.catalog.epoch, checksum)
    }

    /// `registered_locations` tell the store from the one before a move, which has its record too.
    pub async fn read_location_status(
        &self,
        registered_locations: &[(Epoch, u32)],
    ) -> Result<LocationStatus, StorageError> {
        let location @ (epoch, _) = self.compute_location().ok_or(StorageError::MissingOwner)?;
        let epoch_prefix = format!("{epoch}-");
        let parse = |name: &str| {
            Some((
                epoch,
                u32::from_str_radix(name.strip_prefix(&epoch_prefix)?, 16).ok()?,
            ))
        };
        let records = self.list_names(RECORD_PREFIX.into(), parse).await?;
        let has_moved = !registered_locations.contains(&location)
            && registered_locations.iter().any(|it| it.0 == epoch);
        let required_record = match has_moved {
            true => (
                epoch,
                crc32fast::hash(format!("{location:?} {registered_locations:?}").as_bytes()),
            ),
            false => location,
        };
        let is_copy = (has_moved || !records.is_empty())
            && !records.contains(&required_record)
            && !registered_locations.contains(&location);
        Ok(LocationStatus {
            is_recorded: records.contains(&location),
            confirmation_path: is_copy.then(|| format_record_path(required_record)),
        })
    }

    pub async fn write_location_record(&self) -> Result<(), StorageError> {
        let location = self.compute_location().ok_or(StorageError::MissingOwner)?;
        let path = format_record_path(location).into();
        self.client
            .object_store
            .put(&path, Default::default())
            .await?;
        self.client.sync_name(&path).await
    }
}

fn format_record_path((epoch, checksum): (Epoch, u32)) -> String {
    format!("{RECORD_PREFIX}/{epoch}-{checksum:08x}")
}
