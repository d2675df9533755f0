//! Has the object store record each change of a password, a login or a suspension, and each restore
//! in place, which a restore of an older backup would otherwise undo.

use tenure_protocol::messages::page_server::AccessRecord;
use tenure_protocol::{ClusterVersion, DatabaseId, Revision, Role};

use super::{Catalog, Cleanup, Database, Lifecycle};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccessChange {
    pub database: DatabaseId,
    pub revision: Revision,
}

impl Cleanup {
    pub fn is_access_record(&self) -> bool {
        matches!(self, Self::RecordAccess { .. })
    }
}

impl Database {
    pub fn needs_access_record(&self) -> bool {
        self.cleanups.iter().any(Cleanup::is_access_record)
    }

    pub fn build_access_record(&self, revision: Revision) -> Box<AccessRecord> {
        Box::new(AccessRecord {
            database: self.id,
            revision,
            name: self.name.clone(),
            verifier: self.verifier.clone(),
            is_suspended: self.is_suspended,
            is_deleted: self.lifecycle == Lifecycle::Deleted,
            logins: self.logins.to_vec(),
            predecessor: self.get_lineage().predecessor,
        })
    }
}

impl Catalog {
    fn has_access_records(&self) -> bool {
        self.get_version() >= ClusterVersion(4)
    }

    pub fn get_last_recorded_access(&self) -> Option<AccessChange> {
        self.last_recorded_access
    }

    pub(super) fn schedule_access_record(&mut self, edited: &mut Database) {
        if let Some(stored) = self.get_entry(edited.id)
            && let Some(&Cleanup::RecordAccess { revision, .. }) =
                stored.cleanups.iter().find(|it| it.is_access_record())
            && !edited.needs_access_record()
        {
            let database = edited.id;
            self.last_recorded_access = Some(AccessChange { database, revision });
            edited.update_lineage(|lineage| lineage.is_record_pending = false);
        }
        let has_changed = match self.get_entry(edited.id) {
            Some(stored) => {
                (&stored.verifier, &stored.logins, stored.is_suspended)
                    != (&edited.verifier, &edited.logins, edited.is_suspended)
            }
            None => edited.get_lineage().is_record_pending,
        };
        // A deletion writes its record with the tombstone.
        if has_changed || edited.lifecycle == Lifecycle::Deleted {
            edited.cleanups.retain(|it| !it.is_access_record());
        }
        if has_changed && self.has_access_records() {
            let page_servers = self.nodes.iter_role(Role::PageServer);
            (edited.cleanups).extend(page_servers.map(|node| Cleanup::RecordAccess {
                page_server: node.get_id().clone(),
                revision: self.revision,
            }));
        }
    }
}
