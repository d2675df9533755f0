//! Adds the creation markers, branch records and name records that earlier releases did not write.

use std::collections::BTreeSet;
use std::sync::Arc;

use tenure_protocol::messages::page_server::StoredDatabase;

use super::Storage;
use super::inventory::{CREATION_MARKER_PREFIX, get_tombstone_path};
use crate::StorageError;

impl Storage {
    /// The store must have been verified.
    pub async fn backfill_records(self: &Arc<Self>) -> Result<(), StorageError> {
        let ids = self.list_databases().await?;
        if ids.is_empty() {
            return Ok(());
        }
        let marked_ids = self.list_ids(CREATION_MARKER_PREFIX).await?;
        let tombstones = BTreeSet::from_iter(self.list_tombstones().await?);
        let mut named_ids = self.list_name_records().await?;
        named_ids.extend(self.list_access_records().await?);
        for id in ids {
            let is_deleted = tombstones.contains(&id);
            let recorded_ids = if is_deleted { &named_ids } else { &marked_ids };
            // Without an index, it is an unfinished import, or what branches keep of their ancestor.
            if recorded_ids.contains(&id) || self.list_indexes(id).await?.is_empty() {
                continue;
            }
            self.ownership.check_owner().await?;
            if is_deleted {
                let contents = self.client.read_object(&get_tombstone_path(id)).await?;
                let name = String::from_utf8_lossy(&contents);
                self.write_name_record(id, name.trim_end()).await?;
            } else {
                if let StoredDatabase::Indexed(index) = self.describe_database(id).await?
                    && !index.borrowed_objects.is_empty()
                {
                    self.write_branch_record(id, &index.borrowed_objects)
                        .await?;
                }
                self.ensure_creation_marker(id).await?;
            }
        }
        Ok(())
    }
}
