//! Has the object store record each change of a password, a login, a suspension or a setting, and each
//! restore in place, which a restore of an older backup would otherwise undo.

use tenure_protocol::messages::page_server::AccessRecord;
use tenure_protocol::{ClusterVersion, DatabaseId, Revision, Role};

use super::{Catalog, Cleanup, Database, Lifecycle, NewDatabase, stored};

const SETTINGS_RECORD_VERSION: ClusterVersion = ClusterVersion(7);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccessChange {
    pub database: DatabaseId,
    pub revision: Revision,
}

/// Returns `None` for a record from before cluster version 7.
pub fn decode_definition(
    record: &AccessRecord,
) -> Result<Option<NewDatabase>, stored::DecodeError> {
    let decode = || stored::decode_value(&record.definition, ClusterVersion::NEWEST);
    (!record.definition.is_empty()).then(decode).transpose()
}

impl Cleanup {
    pub fn is_access_record(&self) -> bool {
        matches!(self, Self::RecordAccess { .. })
    }
}

impl Database {
    /// The autoscaler changes the size and a repair the acceptors, so neither counts as a setting.
    fn has_same_settings(&self, other: &Self) -> bool {
        let get_settings = |database: &Self| NewDatabase {
            size: self.size,
            acceptor_count: 0,
            ..database.to_definition(0)
        };
        get_settings(self) == get_settings(other)
    }

    pub fn needs_access_record(&self) -> bool {
        self.cleanups.iter().any(Cleanup::is_access_record)
    }
}

impl Catalog {
    pub fn build_access_record(
        &self,
        database: &Database,
        revision: Revision,
    ) -> Box<AccessRecord> {
        Box::new(AccessRecord {
            database: database.id,
            revision,
            name: database.name.clone(),
            verifier: database.verifier.clone(),
            is_suspended: database.is_suspended,
            is_deleted: database.lifecycle == Lifecycle::Deleted,
            logins: database.logins.to_vec(),
            predecessor: database.get_lineage().predecessor,
            definition: self.encode_definition(&database.to_definition(0)),
        })
    }

    /// Returns the value of [`AccessRecord::definition`].
    pub fn encode_definition(&self, definition: &NewDatabase) -> Vec<u8> {
        if self.get_version() < SETTINGS_RECORD_VERSION {
            return Vec::new();
        }
        stored::encode_value(definition, self.get_version())
    }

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
                    || (self.get_version() >= SETTINGS_RECORD_VERSION
                        && !stored.has_same_settings(edited))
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
