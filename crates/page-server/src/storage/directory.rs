//! Removes the files and directories of a database that are not objects.

use std::path::PathBuf;

use tenure_protocol::DatabaseId;
use tokio::fs;

use super::access_records::get_access_prefix;
use super::{PartId, Storage};
use crate::StorageError;
use crate::index::IndexVersion;
use crate::store_client::delete_staged_files;

impl Storage {
    /// Deletes the staged layers for indexes through `max_version`, or else every staged file.
    pub async fn delete_staged_files(
        &self,
        database: DatabaseId,
        max_version: Option<IndexVersion>,
    ) -> Result<(), StorageError> {
        let is_abandoned = |name: &str| {
            max_version.is_none_or(|max_version| {
                PartId::parse(database, name).is_some_and(|part| part.object.version <= max_version)
            })
        };
        for directory in self.list_directories(database) {
            delete_staged_files(directory, is_abandoned).await?;
        }
        Ok(())
    }

    pub(super) async fn delete_empty_directories(&self, database: DatabaseId) {
        for directory in self.list_directories(database) {
            // It fails for a directory that still has pinned objects.
            let _ = fs::remove_dir(directory).await;
        }
    }

    /// Returns children before their parent, and nothing unless the store is a directory.
    fn list_directories(&self, database: DatabaseId) -> Vec<PathBuf> {
        let Some(root) = &self.client.object_directory else {
            return Vec::new();
        };
        let parent = root.join(database.to_string());
        vec![
            parent.join("indexes"),
            parent.join("layers"),
            parent,
            root.join(get_access_prefix(database)),
        ]
    }
}
