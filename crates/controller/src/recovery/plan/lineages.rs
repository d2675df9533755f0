//! Finds the restores in place and the undeletions that a catalog restore must keep.
//!
//! The backup has the earlier ones. Each later one is in its successor's access record.

use std::collections::BTreeMap;

use tenure_protocol::DatabaseId;
use tenure_protocol::messages::page_server::{AccessRecord, Predecessor};

use crate::catalog::{Catalog, Database, Lineage};

pub(super) struct RestoredLineages<'a> {
    lineages: BTreeMap<DatabaseId, Lineage>,
    /// The backup's last successor of each first id.
    last_successors: BTreeMap<DatabaseId, &'a Database>,
    backup: &'a Catalog,
}

impl<'a> RestoredLineages<'a> {
    pub fn new(backup: &'a Catalog, records: &BTreeMap<DatabaseId, AccessRecord>) -> Self {
        let (mut lineages, mut last_successors) = (BTreeMap::new(), BTreeMap::new());
        for entry in backup.iter_entries().filter(|it| it.lineage.is_some()) {
            let mut lineage = entry.get_lineage();
            // Only a record shows that this creation has finished.
            (lineage.successor).take_if(|id| backup.get_creation(*id).is_some());
            lineages.insert(entry.id, lineage);
            last_successors.insert(entry.get_first_id(), entry);
        }
        for (&id, record) in records {
            if let Some(predecessor @ Predecessor { end_lsn, .. }) = record.predecessor {
                let lineage = lineages.entry(id).or_default();
                (lineage.predecessor, lineage.is_record_pending) = (Some(predecessor), false);
                let lineage = lineages.entry(predecessor.id).or_default();
                (lineage.successor, lineage.deleted_lsn) = (Some(id), Some(end_lsn));
            }
        }
        Self {
            lineages,
            last_successors,
            backup,
        }
    }

    pub fn get_lineage(&self, id: DatabaseId) -> Lineage {
        self.lineages.get(&id).copied().unwrap_or_default()
    }

    /// Returns the backup's entry of `id`, or else of its nearest predecessor that has one.
    pub fn find_backup_entry(&self, id: DatabaseId) -> Option<&'a Database> {
        self.backup.get_entry(id).or_else(|| {
            let first_id = self.get_lineage(id).predecessor?.first_id;
            let successor = self.last_successors.get(&first_id).copied();
            successor.or(self.backup.get_entry(first_id))
        })
    }
}
