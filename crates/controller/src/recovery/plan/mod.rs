//! Decides what a restored catalog says about each database.
//!
//! The backup supplies names, passwords and settings. Which databases exist, where their logs are
//! and how far they go comes from the acceptors, all fenced first, and from the object store. That
//! also has the passwords, logins, suspensions, settings and restores in place that are newer than the backup.
//!
//! Only a tombstone or the backup shows that a database was deleted. Missing data is damage.

mod damage;
mod inventory;
mod lineages;

use std::collections::{BTreeMap, BTreeSet};

use tenure_protocol::messages::acceptor_control::FencedLog;
use tenure_protocol::messages::page_server::{BorrowedObject, StoredDatabase};
use tenure_protocol::messages::usage::DataSize;
use tenure_protocol::{DatabaseId, Epoch, Lsn, Revision, Term};

use crate::catalog::{
    Catalog, Database, Lifecycle, NewDatabase, RestoredDatabase, RestoredLog, decode_definition,
};
pub use damage::{Damage, DamagedDatabase};
pub use inventory::Inventory;
use inventory::get_log_epoch;
use lineages::RestoredLineages;

#[derive(Clone, Debug, Default)]
pub struct Restoration {
    pub databases: Vec<RestoredDatabase>,
    /// The databases that have the template's name, since the backup has none of their lineage.
    pub recovered_ids: BTreeSet<DatabaseId>,
    pub damaged_databases: Vec<DamagedDatabase>,
    /// The ancestors' objects that each branch without a restored entry may refer to.
    pub skipped_pins: BTreeMap<DatabaseId, Vec<BorrowedObject>>,
}

impl Restoration {
    /// Returns the names of the restored branches that use objects of a damaged database.
    pub fn list_dependent_names(&self) -> Vec<String> {
        let damaged_ids = BTreeSet::from_iter(self.damaged_databases.iter().map(|it| it.id));
        let is_dependent = |database: &&RestoredDatabase| {
            (database.borrowed_objects.iter()).any(|object| damaged_ids.contains(&object.owner))
        };
        let databases = self.databases.iter().filter(is_dependent);
        databases.map(|it| it.definition.name.clone()).collect()
    }
}

/// A database that `backup` does not know gets the name of `template` followed by its id, and the settings
/// of `template` unless the store has recorded its own. The deleted databases come last, once the pins on their objects are known.
pub fn plan_restoration(
    backup: &Catalog,
    inventory: &Inventory,
    template: &NewDatabase,
) -> Restoration {
    let mut restoration = Restoration::default();
    let epochs = KnownEpochs::new(backup, inventory);
    let lineages = RestoredLineages::new(backup, &inventory.access_records);
    for id in list_databases(backup, inventory) {
        let entry = backup.get_entry(id);
        let (mut lineage, origin) = (lineages.get_lineage(id), lineages.find_backup_entry(id));
        let mut definition = build_definition(id, origin, template);
        restoration
            .recovered_ids
            .extend(origin.is_none().then_some(id));
        let mut is_suspended = origin.is_some_and(|entry| entry.is_suspended);
        let mut logins = origin.map_or_else(Vec::new, |entry| entry.logins.to_vec());
        if let Some(record) = inventory.access_records.get(&id)
            && record.revision > backup.get_revision()
        {
            if let Ok(Some(recorded)) = decode_definition(record) {
                definition = NewDatabase {
                    name: definition.name,
                    acceptor_count: definition.acceptor_count,
                    ..recorded
                };
            }
            (definition.verifier, is_suspended) = (record.verifier.clone(), record.is_suspended);
            logins.clone_from(&record.logins);
            if record.is_deleted && inventory.tombstones.contains(&id) {
                definition.name.clone_from(&record.name);
            }
        }
        let mut logs = inventory.list_logs(id);
        // These records were discarded by a later term, whose acceptors may all be lost.
        if let Some(seal) = entry.and_then(Database::get_last_seal) {
            let is_discarded = |log: &FencedLog| {
                log.position.term < seal.term
                    && log.position.lsn > seal.lsn
                    && get_log_epoch(log) == id.get_term_epoch(seal.term)
            };
            logs.retain(|(_, log)| !is_discarded(log));
        }
        let (newest_log, index) = (logs.first().map(|(_, log)| log), inventory.get_index(id));
        let is_deleted = entry.is_some_and(|entry| entry.lifecycle == Lifecycle::Deleted);
        let result = match newest_log {
            _ if is_deleted || inventory.is_catching_up(id) => Ok(()),
            Some(log) => epochs.check_same_history(log, inventory),
            None => inventory.check_restore_test_changes(id, entry),
        };
        let result = result.and_then(|()| match evaluate_deletion(id, entry, inventory) {
            Some(RestoredLog::MarkedDeleted)
                if entry.is_some_and(|entry| !entry.needs_tombstone())
                    && !inventory.tombstones.contains(&id)
                    && inventory.corrupt_access_records.contains_key(&id) =>
            {
                Err(Damage::CorruptDeletionRecord(id))
            }
            Some(log) => Ok(log),
            // The tombstone follows the successor's record and the deletion's, and no call waits for it.
            // So only the backup can show that a missing one was removed.
            None if lineage.successor.is_some() && !is_deleted => Ok(RestoredLog::MarkedDeleted),
            None => {
                if let Some(&revision) = inventory.corrupt_access_records.get(&id)
                    && revision > backup.get_revision()
                {
                    return Err(Damage::CorruptAccessRecord(id, revision));
                }
                let log = match newest_log.and(inventory.find_conflicting_record(id)) {
                    Some(record) if record.is_committed => return Err(Damage::ConflictingCommit),
                    Some(_) => None,
                    None => newest_log,
                };
                match inventory.stored_databases.get(&id) {
                    None | Some(StoredDatabase::NoIndex)
                        if entry.is_none() && inventory.unindexed_branches.contains_key(&id) =>
                    {
                        Err(Damage::MissingIndex)
                    }
                    stored => evaluate_log(entry, log, stored),
                }
            }
        });
        let mut usage = (origin.map(|entry| backup.get_usage(entry))).unwrap_or_default();
        if let Some(page_count) = index.and_then(|index| index.page_count) {
            let term = Term::ZERO;
            usage.reported.data_size = Some(DataSize { term, page_count });
        }
        match result.as_ref().is_ok_and(|log| log.is_deleted()) {
            true => lineage.is_record_pending = false,
            false => (lineage.successor, lineage.deleted_lsn) = (None, None),
        }
        match result {
            Ok(log) => restoration.databases.push(RestoredDatabase {
                id,
                definition,
                is_suspended,
                logins,
                lineage,
                usage,
                log,
                placement: None,
                holders: logs.iter().map(|(node, _)| node.clone()).collect(),
                borrowed_objects: index
                    .filter(|_| log != RestoredLog::Deleted)
                    .map_or_else(Vec::new, |index| index.borrowed_objects.clone()),
            }),
            Err(damage) => restoration.damaged_databases.push(DamagedDatabase {
                id,
                name: definition.name,
                damage,
            }),
        }
    }
    restoration.skipped_pins = collect_skipped_pins(&restoration, backup, inventory);
    name_undeleted_databases(&mut restoration, inventory, &lineages, template);
    (restoration.databases).sort_by_key(|database| database.log == RestoredLog::Deleted);
    restoration
}

/// A damaged index may be outdated or absent, so the pins in `backup` and in the branch's record count too.
/// A database with none of the three may be a branch of any older one.
fn collect_skipped_pins(
    restoration: &Restoration,
    backup: &Catalog,
    inventory: &Inventory,
) -> BTreeMap<DatabaseId, Vec<BorrowedObject>> {
    let mut pins = backup.get_skipped_pins().clone();
    for &DamagedDatabase { id, .. } in &restoration.damaged_databases {
        let in_index = inventory.get_index(id).map(|it| &it.borrowed_objects);
        let in_store = in_index.or(inventory.unindexed_branches.get(&id));
        let in_store = in_store.filter(|objects| in_index.is_some() || !objects.is_empty());
        let in_backup = backup.get_entry(id).map(|it| &it.history.borrowed_objects);
        let objects = pins.entry(id).or_default();
        objects.extend(in_store.into_iter().chain(in_backup).flatten().cloned());
        if objects.is_empty() && in_store.or(in_backup).is_none() {
            let owners = inventory.stored_databases.range(..id);
            let nonce = BorrowedObject::WILDCARD_NONCE;
            objects.extend(owners.map(|(&owner, _)| BorrowedObject { owner, nonce }));
        }
        objects.sort_by_key(|object| (object.owner, object.nonce));
        objects.dedup();
    }
    for database in &restoration.databases {
        pins.remove(&database.id);
    }
    pins.retain(|_, objects| !objects.is_empty());
    pins
}

/// A name that was reused goes to the last undeleted database that had it, or else to the last successor
/// of a database in the backup. An undeleted predecessor is only an earlier state, and ranks between them.
fn name_undeleted_databases(
    restoration: &mut Restoration,
    inventory: &Inventory,
    lineages: &RestoredLineages,
    template: &NewDatabase,
) {
    let mut names = inventory.undeleted_names.clone();
    names.extend((inventory.iter_undeleted()).map(|it| (it.database, it.name.clone())));
    let undeleted_ids = BTreeSet::from_iter(names.keys().copied());
    let successors = (inventory.access_records.values())
        .filter(|it| it.predecessor.is_some() && lineages.find_backup_entry(it.database).is_some());
    names.extend(successors.map(|it| (it.database, it.name.clone())));
    let databases = restoration.databases.iter_mut();
    let databases = Vec::from_iter(databases.filter(|it| !it.log.is_deleted()));
    let mut claims =
        Vec::from_iter((databases.iter()).filter_map(|it| Some((names.get(&it.id)?, it.id))));
    claims.sort_by_key(|&(_, id)| {
        let is_last_state = lineages.get_lineage(id).successor.is_none();
        (undeleted_ids.contains(&id), is_last_state, id)
    });
    let ids_by_name = BTreeMap::from_iter(claims);
    for database in databases {
        let name = names.get(&database.id).unwrap_or(&database.definition.name);
        database.definition.name = match ids_by_name.get(name) {
            None => continue,
            Some(id) if *id == database.id => name.clone(),
            Some(_) => build_definition(database.id, None, template).name,
        };
    }
}

/// Returns the databases that need an entry. The objects of any other are left as they are.
fn list_databases(backup: &Catalog, inventory: &Inventory) -> BTreeSet<DatabaseId> {
    let has_records = |id: &&DatabaseId| {
        let mut logs = inventory.logs[*id].iter();
        !inventory.tombstones.contains(id) && logs.any(|(_, log)| log.position.lsn > Lsn::ZERO)
    };
    // An interrupted import leaves objects, but neither an index nor a tombstone.
    let is_database = |id: &&DatabaseId| {
        inventory.stored_databases[*id] != StoredDatabase::NoIndex
            || inventory.tombstones.contains(id)
    };
    // The backup's own catalog issued these ids, and drops an entry only at the end of its deletion.
    let revision = backup.get_revision();
    let known_revisions = revision.get_epoch().build_revision(0)..=revision;
    let is_unknown_to_backup = |id: &&DatabaseId| {
        !known_revisions.contains(&Revision(id.0)) || backup.get_creation(**id).is_some()
    };
    (inventory.logs.keys().filter(has_records))
        .chain(inventory.stored_databases.keys().filter(is_database))
        .chain(inventory.iter_undeleted().map(|record| &record.database))
        .chain(inventory.unindexed_branches.keys())
        .chain((inventory.fence_epochs.keys()).filter(|id| !inventory.tombstones.contains(id)))
        .filter(is_unknown_to_backup)
        .chain(backup.iter_entries().map(|entry| &entry.id))
        .copied()
        .collect()
}

fn evaluate_deletion(
    id: DatabaseId,
    entry: Option<&Database>,
    inventory: &Inventory,
) -> Option<RestoredLog> {
    match entry.filter(|entry| entry.lifecycle == Lifecycle::Deleted) {
        Some(entry) if !entry.is_in_grace_period() => Some(RestoredLog::Deleted),
        Some(entry) if !entry.needs_tombstone() && inventory.is_undeleted(id) => None,
        Some(_) => Some(RestoredLog::MarkedDeleted),
        None => (inventory.tombstones.contains(&id)).then_some(RestoredLog::MarkedDeleted),
    }
}

/// `log` is the most advanced one, and so has every committed record.
fn evaluate_log(
    entry: Option<&Database>,
    log: Option<&FencedLog>,
    stored: Option<&StoredDatabase>,
) -> Result<RestoredLog, Damage> {
    let (end_lsn, trim_lsn) =
        log.map_or_else(Default::default, |log| (log.position.lsn, log.trim_lsn));
    let stored_lsn = match stored {
        Some(StoredDatabase::Indexed(index)) => index.end_lsn,
        Some(StoredDatabase::Unreadable(reason)) => {
            return Err(Damage::UnreadableIndex(reason.clone()));
        }
        // Only a log can show that these objects are from an interrupted first upload.
        Some(StoredDatabase::NoIndex) if end_lsn == Lsn::ZERO => return Err(Damage::MissingIndex),
        Some(StoredDatabase::NoIndex) | None => Lsn::ZERO,
    };
    let required_lsn = trim_lsn.max(entry.map_or(Lsn::ZERO, Database::get_last_sealed_lsn));
    if stored_lsn < required_lsn {
        Err(Damage::MissingLayers {
            stored_lsn,
            required_lsn,
        })
    } else if stored_lsn >= end_lsn {
        Ok(RestoredLog::Uploaded(stored_lsn))
    } else {
        Ok(RestoredLog::Open)
    }
}

#[derive(Clone, Copy)]
struct KnownEpochs {
    backup: Epoch,
    newest: Epoch,
}

impl KnownEpochs {
    fn new(backup: &Catalog, inventory: &Inventory) -> Self {
        Self {
            backup: backup.get_revision().get_epoch(),
            newest: inventory.find_newest_epoch(backup),
        }
    }

    /// `log` is the database's most advanced one.
    fn check_same_history(self, log: &FencedLog, inventory: &Inventory) -> Result<(), Damage> {
        let log_epoch = get_log_epoch(log);
        let index = inventory.get_index(log.database);
        let index_epoch = inventory.get_index_epoch(log.database);
        let has_tombstone = inventory.tombstones.contains(&log.database);
        let stored_epoch = match index {
            // The database was still alive in the epoch of its index.
            _ if has_tombstone => Some(index_epoch).filter(|epoch| *epoch > self.newest),
            // A writer of the layer's epoch would have given this log a term of that epoch.
            Some(index) if log.trim_lsn < log.position.lsn => {
                Some(index.end_epoch).filter(|epoch| *epoch > log_epoch)
            }
            Some(index) if log.position.lsn < index.end_lsn => {
                Some(index.end_epoch).filter(|epoch| *epoch > self.newest)
            }
            _ => None,
        };
        if let Some(stored_epoch) = stored_epoch {
            return Err(Damage::DivergedLog {
                log_epoch,
                stored_epoch,
            });
        }
        let has_had_writer = log.position.term > log_epoch.get_first_term();
        // The store has the backup's epoch, although version 0.1.0 changed no index in a restore.
        let store_epoch = index_epoch.max(self.backup).max(log.database.get_epoch());
        match has_had_writer && log_epoch > store_epoch && !has_tombstone {
            true => Err(Damage::OtherStoreCopy { log_epoch }),
            false => Ok(()),
        }
    }
}

fn build_definition(
    id: DatabaseId,
    entry: Option<&Database>,
    template: &NewDatabase,
) -> NewDatabase {
    match entry {
        Some(entry) => entry.to_definition(template.acceptor_count),
        None => NewDatabase {
            name: format!("{}-{id}", template.name),
            ..template.clone()
        },
    }
}
