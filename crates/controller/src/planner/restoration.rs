//! Decides what a restored catalog says about each database.
//!
//! The backup supplies names, passwords and settings. Which databases exist, where their logs are
//! and how far they go comes from the acceptors, all fenced first, and from the object store.
//!
//! Only a tombstone or the backup shows that a database was deleted. Missing data is damage.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tenure_protocol::messages::acceptor_control::FencedLog;
use tenure_protocol::messages::append::LogPosition;
use tenure_protocol::messages::page_server::{StoredDatabase, StoredIndex};
use tenure_protocol::{DatabaseId, Epoch, Lsn, NodeId, Revision};

use crate::catalog::{Catalog, Database, Lifecycle, NewDatabase, RestoredDatabase, RestoredLog};

#[derive(Clone, Debug, Default)]
pub struct Inventory {
    /// What each fenced acceptor has of each log.
    pub logs: BTreeMap<DatabaseId, Vec<(NodeId, FencedLog)>>,
    /// Read after the acceptors were fenced, so it covers everything that they have trimmed.
    pub stored_databases: BTreeMap<DatabaseId, StoredDatabase>,
    pub tombstones: BTreeSet<DatabaseId>,
}

impl Inventory {
    pub fn get_index(&self, id: DatabaseId) -> Option<&StoredIndex> {
        match self.stored_databases.get(&id)? {
            StoredDatabase::Indexed(index) => Some(index),
            StoredDatabase::NoIndex | StoredDatabase::Unreadable(_) => None,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Restoration {
    pub databases: Vec<RestoredDatabase>,
    pub damaged_databases: Vec<DamagedDatabase>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{name} (id {id}): {damage}")]
pub struct DamagedDatabase {
    pub id: DatabaseId,
    pub name: String,
    pub damage: Damage,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damage {
    #[error("its objects end at LSN {stored_lsn}, but LSN {required_lsn} was uploaded")]
    MissingLayers { stored_lsn: Lsn, required_lsn: Lsn },
    #[error("it has objects but no index")]
    MissingIndex,
    #[error("{0}")]
    UnreadableIndex(String),
    #[error(
        "it has two histories: the acceptors have commits of epoch {log_epoch}, and a cluster that \
         was restored without those wrote its objects in epoch {stored_epoch}. To keep the latter, \
         restore with empty acceptors"
    )]
    DivergedLog {
        log_epoch: Epoch,
        stored_epoch: Epoch,
    },
}

/// A database that `backup` does not know gets the settings of `template`, and its name followed by
/// the id. The deleted databases come last, once the pins on their objects are known.
pub fn plan_restoration(
    backup: &Catalog,
    inventory: &Inventory,
    template: &NewDatabase,
) -> Restoration {
    let mut restoration = Restoration::default();
    for id in list_databases(backup, inventory) {
        let entry = backup.get_entry(id);
        let definition = build_definition(id, entry, template);
        let mut logs = Vec::from_iter(inventory.logs.get(&id).into_iter().flatten());
        logs.retain(|(_, log)| log.position != LogPosition::default());
        logs.sort_by_key(|(_, log)| Reverse(log.position));
        let result = match evaluate_deletion(id, entry, inventory) {
            Some(log) => Ok(log),
            None => {
                let newest_log = logs.first().map(|(_, log)| log);
                evaluate_log(entry, newest_log, inventory.stored_databases.get(&id))
            }
        };
        match result {
            Ok(log) => restoration.databases.push(RestoredDatabase {
                id,
                definition,
                is_suspended: entry.is_some_and(|entry| entry.is_suspended),
                usage: (entry.map(|entry| backup.get_usage(entry))).unwrap_or_default(),
                log,
                holders: logs.iter().map(|(node, _)| node.clone()).collect(),
                borrowed_objects: (inventory.get_index(id))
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
    (restoration.databases).sort_by_key(|database| database.log == RestoredLog::Deleted);
    restoration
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
        Some(StoredDatabase::Indexed(index)) => {
            log.map_or(Ok(()), |log| check_same_history(log, index))?;
            index.end_lsn
        }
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

/// A writer of the index's epoch would have given this log a term of that epoch.
fn check_same_history(log: &FencedLog, index: &StoredIndex) -> Result<(), Damage> {
    let (log_epoch, stored_epoch) = (
        log.database.get_term_epoch(log.position.term),
        index.end_epoch,
    );
    match log.trim_lsn < log.position.lsn && log_epoch < stored_epoch {
        true => Err(Damage::DivergedLog {
            log_epoch,
            stored_epoch,
        }),
        false => Ok(()),
    }
}

fn build_definition(
    id: DatabaseId,
    entry: Option<&Database>,
    template: &NewDatabase,
) -> NewDatabase {
    match entry {
        Some(entry) => NewDatabase {
            name: entry.name.clone(),
            verifier: entry.verifier.clone(),
            size: entry.size,
            settings: entry.settings,
            inherits_session_state: entry.inherits_session_state,
            is_autoscaled: entry.is_autoscaled,
            retention_ms: entry.history.retention_ms,
            acceptor_count: entry.acceptors.len(),
        },
        None => NewDatabase {
            name: format!("{}-{id}", template.name),
            ..template.clone()
        },
    }
}
