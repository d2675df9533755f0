//! Decides what a restored catalog says about each database.
//!
//! The backup supplies names, passwords and settings. Which databases exist, where their logs are
//! and how far they go comes from the acceptors, all fenced first, and from the object store. That
//! also has the passwords, logins, suspensions and restores in place that are newer than the backup.
//!
//! Only a tombstone or the backup shows that a database was deleted. Missing data is damage.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tenure_protocol::messages::acceptor_control::{DiskStatus, FencedLog, RecordStatus};
use tenure_protocol::messages::append::{LogExtent, LogPosition, TermHistory};
use tenure_protocol::messages::page_server::{
    AcceptorRecord, AccessRecord, BorrowedObject, StoredDatabase, StoredIndex,
};
use tenure_protocol::messages::usage::DataSize;
use tenure_protocol::{ClusterVersion, DatabaseId, Epoch, Lsn, NodeId, Revision, Role, Term};

use super::restored_lineages::RestoredLineages;
use crate::catalog::{
    Catalog, Database, Lifecycle, NewDatabase, NodeEntry, RestoredDatabase, RestoredLog,
};

#[derive(Clone, Debug, Default)]
pub struct Inventory {
    /// What each fenced acceptor has of each log.
    pub logs: BTreeMap<DatabaseId, Vec<(NodeId, FencedLog)>>,
    /// Read after the acceptors were fenced, so it covers everything that they have trimmed.
    pub stored_databases: BTreeMap<DatabaseId, StoredDatabase>,
    /// The newest epoch in which a restore kept each database although it had no object.
    pub fence_epochs: BTreeMap<DatabaseId, Epoch>,
    pub tombstones: BTreeSet<DatabaseId>,
    pub access_records: BTreeMap<DatabaseId, AccessRecord>,
    /// The revision of each database's newest access record, if that is corrupt.
    pub corrupt_access_records: BTreeMap<DatabaseId, Revision>,
    /// What each branch with neither a readable index nor a tombstone borrowed at its creation. The
    /// list is empty for a database that may be a branch, but has no readable record.
    pub unindexed_branches: BTreeMap<DatabaseId, Vec<BorrowedObject>>,
    /// The databases that were deleted before cluster version 4, and whose tombstones are removed.
    pub undeleted_names: BTreeMap<DatabaseId, String>,
    /// The logs whose records after the LSN were discarded by a recorded election. `logs` omits those.
    pub truncations: Vec<(NodeId, DatabaseId, Lsn)>,
    /// What each most advanced log has at the end LSN of the index, if it still has that record.
    pub records_at_index_end: BTreeMap<DatabaseId, RecordStatus>,
    /// The epoch of the last writer that each most advanced log has followed, if that log ends before
    /// the index and in an earlier epoch.
    pub announced_epochs: BTreeMap<DatabaseId, Epoch>,
    /// The disk of each fenced acceptor.
    pub disks: BTreeMap<NodeId, DiskStatus>,
    /// What the store has recorded about acceptors since the backup, which may lack them.
    pub newer_acceptor_records: BTreeMap<NodeId, AcceptorRecord>,
    /// Whether any fenced acceptor has logs or a recorded disk, unlike those of a restore test.
    pub has_original_acceptor: bool,
    /// In ascending order.
    pub restore_test_epochs: Vec<Epoch>,
    /// The epoch in which a restore test took the store from these acceptors.
    pub abandoned_epoch: Option<Epoch>,
}

/// The acceptors that may have had logs, and are missing or empty.
#[derive(Clone, Debug)]
pub struct LostAcceptors<'a> {
    pub ids: Vec<&'a NodeId>,
    /// Whether they are all in one zone, and each commit is in another zone too.
    is_one_zone: bool,
}

impl Inventory {
    /// Returns the revision from which the store's records do not count.
    pub fn get_record_limit(&self) -> Revision {
        (self.abandoned_epoch).map_or(Revision(u64::MAX), |epoch| epoch.build_revision(0))
    }

    /// Returns the newest epoch of `backup` or of any log. A later one ran without these acceptors.
    pub fn find_newest_epoch(&self, backup: &Catalog) -> Epoch {
        let epochs = self
            .logs
            .values()
            .flatten()
            .map(|(_, log)| get_log_epoch(log));
        epochs.fold(backup.get_revision().get_epoch(), Ord::max)
    }

    /// Returns the newest epoch of the logs of `acceptor`, if it has any.
    pub fn find_acceptor_epoch(&self, acceptor: &NodeId) -> Option<Epoch> {
        let logs = self
            .logs
            .values()
            .flatten()
            .filter(|(id, _)| id == acceptor);
        logs.map(|(_, log)| get_log_epoch(log)).max()
    }

    /// A disk that `record` lacks is from before cluster version 4, unless it has never counted, or
    /// joined a later epoch on another copy of the store.
    pub fn has_former_disk(&self, acceptor: &NodeId, record: &AcceptorRecord) -> bool {
        let epoch = self.find_acceptor_epoch(acceptor);
        let has_earlier_logs = epoch.is_some_and(|epoch| epoch <= record.revision.get_epoch());
        match (self.disks.get(acceptor), record.disk_ids.split_last()) {
            (Some(disk), Some((&current_id, former_ids))) if disk.id != current_id => {
                former_ids.contains(&disk.id)
                    || (current_id != 0 && !disk.is_new && has_earlier_logs)
            }
            _ => false,
        }
    }

    /// Returns whether `acceptor` takes part with a disk that has caught up at some time.
    pub fn has_complete_disk(&self, acceptor: &NodeId) -> bool {
        self.disks.get(acceptor).is_some_and(|disk| !disk.is_new)
    }

    /// Returns whether an acceptor of `backup`, or a copy of the log of one of `databases`, is missing,
    /// or any acceptor is empty. Otherwise the restore survives one outdated disk.
    pub fn has_lost_acceptor(&self, backup: &Catalog, databases: &[RestoredDatabase]) -> bool {
        let is_lost = |node: &NodeEntry| !self.disks.contains_key(node.get_id());
        let lacks_copy = |database: &RestoredDatabase| {
            let mut logs = self.list_logs(database.id);
            logs.retain(|(acceptor, _)| self.has_complete_disk(acceptor));
            // Until its first writer, only the acceptors that have restarted know a log.
            !database.log.is_deleted()
                && logs.len() < database.definition.acceptor_count
                && logs.iter().any(|(_, log)| log.position.term > Term::ZERO)
        };
        backup.get_nodes().iter_role(Role::Acceptor).any(is_lost)
            || self.disks.values().any(|disk| disk.is_new)
            || databases.iter().any(lacks_copy)
    }

    /// Omits the acceptors that were removed, since those had no log.
    pub fn list_lost_acceptors<'a>(&'a self, backup: &'a Catalog) -> LostAcceptors<'a> {
        let nodes = backup.get_nodes().iter_role(Role::Acceptor);
        let mut zones = BTreeMap::from_iter(nodes.map(|node| (node.get_id(), node.get_zone())));
        let has_three_zones =
            |zones: &BTreeMap<_, _>| BTreeSet::from_iter(zones.values()).len() >= 3;
        let mut has_zone_redundancy =
            backup.get_version() >= ClusterVersion(5) && has_three_zones(&zones);
        let has_recorded_zones = backup.get_version() >= ClusterVersion(6);
        // A restore gives a removed acceptor of its backup an entry again.
        zones.retain(|id, _| !backup.get_acceptor_records().is_removed(id));
        for (id, record) in &self.newer_acceptor_records {
            if record.is_removed {
                zones.remove(id);
            } else if record.zone.is_some() || has_recorded_zones || !zones.contains_key(id) {
                let zone = record.zone.as_deref();
                // A log can have two members in one zone after an acceptor has changed its zone.
                has_zone_redundancy &= zones.insert(id, zone).is_none_or(|it| it == zone);
            }
        }
        has_zone_redundancy &= has_three_zones(&zones);
        // A power loss can tear every tail, but only one can have been synced. An election with every
        // acceptor assumes that too.
        let has_absent = zones.keys().any(|id| !self.disks.contains_key(id));
        let is_torn = |id| self.disks.get(id).is_some_and(|disk| disk.is_damaged);
        zones.retain(|id, _| self.has_lost_disk(backup, id) || has_absent && is_torn(*id));
        LostAcceptors {
            is_one_zone: has_zone_redundancy
                && zones.values().all(Option::is_some)
                && BTreeSet::from_iter(zones.values()).len() == 1,
            ids: Vec::from_iter(zones.into_keys()),
        }
    }

    /// Returns whether a majority of the acceptors of `database` may be among the `lost` ones. They may
    /// have made commits, or discarded records, of which no other disk knows.
    ///
    /// No number of surviving copies rules that out. A member that was replaced while it was down keeps
    /// its copy, and nothing but the catalog has a log's membership.
    pub fn lacks_majority(
        &self,
        backup: &Catalog,
        lost: &LostAcceptors,
        database: &RestoredDatabase,
    ) -> bool {
        let acceptor_count = database.definition.acceptor_count;
        let mut logs = self.list_logs(database.id);
        logs.retain(|(acceptor, _)| !self.has_lost_disk(backup, acceptor));
        // Only the acceptors that have restarted know a seal that has had no writer, so it needs no majority.
        let has_records = |(_, log): &&(NodeId, FencedLog)| {
            log.position.term > get_log_epoch(log).get_first_term()
                && log.trim_lsn < log.position.lsn
        };
        let is_on_minority =
            logs.len() < acceptor_count.div_ceil(2) && logs.iter().any(has_records);
        let may_be_majority = !lost.is_one_zone && lost.ids.len() > acceptor_count / 2;
        !database.log.is_deleted() && (is_on_minority || may_be_majority)
    }

    /// Returns whether an acceptor takes part with its recorded disk, with or without logs.
    pub fn has_surviving_disk(&self, backup: &Catalog) -> bool {
        (self.disks.keys())
            .any(|id| self.has_recorded_disk(backup, id) && !self.has_lost_disk(backup, id))
    }

    /// Returns whether `acceptor` is absent, or has not caught up since it started empty or corrupt. An
    /// intact disk without logs has to catch up too, because it has joined the empty catalog.
    fn has_lost_disk(&self, backup: &Catalog, acceptor: &NodeId) -> bool {
        // Earlier releases do not mark a replacement as damaged, and it can still be catching up after an upgrade.
        let is_unmarked_replacement = || {
            self.list_disk_ids(backup, acceptor).len() > 1
                && self.find_acceptor_epoch(acceptor).is_some()
        };
        (self.disks.get(acceptor)).is_none_or(|disk| {
            disk.is_new
                && (disk.is_damaged
                    || !self.has_recorded_disk(backup, acceptor)
                    || is_unmarked_replacement())
        })
    }

    fn has_recorded_disk(&self, backup: &Catalog, acceptor: &NodeId) -> bool {
        let recorded_id = self.list_disk_ids(backup, acceptor).last();
        (self.disks.get(acceptor)).is_some_and(|disk| disk.id != 0 && recorded_id == Some(&disk.id))
    }

    /// Returns the recorded disks of `acceptor`, the current one last.
    fn list_disk_ids<'a>(&'a self, backup: &'a Catalog, acceptor: &NodeId) -> &'a [u64] {
        let newer_record = self.newer_acceptor_records.get(acceptor);
        let record = newer_record.or(backup.get_acceptor_records().by_node.get(acceptor));
        record.map_or(&[], |record| &record.disk_ids)
    }

    /// Fails if a restore test has extended or deleted a database that has no log to show that.
    fn check_restore_test_changes(
        &self,
        id: DatabaseId,
        entry: Option<&Database>,
    ) -> Result<(), Damage> {
        let Some(epoch) = self.abandoned_epoch else {
            return Ok(());
        };
        let is_changed = match self.tombstones.contains(&id) {
            true => self.get_index_epoch(id) >= epoch,
            false => self.get_index(id).is_some_and(|index| {
                index.end_epoch >= epoch
                    && index.end_lsn > entry.map_or(Lsn::ZERO, Database::get_last_sealed_lsn)
            }),
        };
        match is_changed && id.get_epoch() < epoch {
            true => Err(Damage::ChangedByRestoreTest),
            false => Ok(()),
        }
    }

    /// Returns the logs that have not been removed, the most advanced first.
    pub fn list_logs(&self, id: DatabaseId) -> Vec<&(NodeId, FencedLog)> {
        let mut logs = Vec::from_iter(self.logs.get(&id).into_iter().flatten());
        logs.retain(|(_, log)| log.position != LogPosition::default());
        logs.sort_by_key(|(_, log)| Reverse(log.position));
        logs
    }

    /// An index has no terms, so the time of a commit identifies its record.
    fn find_conflicting_record(&self, id: DatabaseId) -> Option<&RecordStatus> {
        let expected = self.get_index(id)?.end_timestamp_us?;
        (self.records_at_index_end.get(&id)).filter(|record| record.timestamp_us != expected)
    }

    /// Returns the acceptors whose log of `id` passes its index, and has missed the newest term of `history`.
    pub fn list_outdated_holders(&self, id: DatabaseId, history: &TermHistory) -> Vec<NodeId> {
        let term = history.get_newest().term;
        let logs = self.list_logs(id).into_iter().filter(|(_, log)| {
            log.position.term < term
                && log.position.lsn > self.get_uploaded_lsn(id)
                && get_log_epoch(log) == id.get_term_epoch(term)
        });
        logs.map(|(acceptor, _)| acceptor.clone()).collect()
    }

    /// Ends the log `extent` of `acceptor` at `lsn`.
    pub fn omit_discarded_records(
        &mut self,
        acceptor: NodeId,
        id: DatabaseId,
        mut extent: LogExtent,
        lsn: Lsn,
    ) {
        let mut logs = self.logs.get_mut(&id).into_iter().flatten();
        if lsn < extent.flush_lsn
            && let Some((_, log)) = logs.find(|(holder, _)| *holder == acceptor)
        {
            extent.flush_lsn = lsn;
            log.position = extent.get_position();
            self.truncations.push((acceptor, id, lsn));
        }
    }

    pub fn get_uploaded_lsn(&self, id: DatabaseId) -> Lsn {
        self.get_index(id).map_or(Lsn::ZERO, |index| index.end_lsn)
    }

    /// Returns the stored databases that have no index, tombstone or log record.
    pub fn list_unexplained_ids(&self) -> Vec<DatabaseId> {
        let is_unexplained = |id: &DatabaseId| {
            self.stored_databases[id] == StoredDatabase::NoIndex
                && !self.tombstones.contains(id)
                && self
                    .list_logs(*id)
                    .iter()
                    .all(|(_, log)| log.position.lsn == Lsn::ZERO)
        };
        Vec::from_iter(self.stored_databases.keys().copied().filter(is_unexplained))
    }

    /// Returns whether the log of `id` is a prefix of the uploaded one, which a writer was copying to it.
    fn is_catching_up(&self, id: DatabaseId) -> bool {
        let epochs = self.announced_epochs.get(&id).zip(self.get_index(id));
        !self.tombstones.contains(&id)
            && epochs.is_some_and(|(epoch, index)| {
                (index.end_epoch..=index.version.0.get_epoch()).contains(epoch)
            })
    }

    /// Returns whether the operator has removed the tombstone of `id`.
    fn is_undeleted(&self, id: DatabaseId) -> bool {
        (self.access_records.get(&id)).is_some_and(|record| record.is_deleted)
            && !self.tombstones.contains(&id)
    }

    fn iter_undeleted(&self) -> impl Iterator<Item = &AccessRecord> {
        let records = self.access_records.values();
        records.filter(|record| self.is_undeleted(record.database))
    }

    /// A restore gives each database that it keeps an index of its epoch, or an entry in its fence list.
    fn get_index_epoch(&self, id: DatabaseId) -> Epoch {
        let index_epoch = self.get_index(id).map(|index| index.version.0.get_epoch());
        (index_epoch.max(self.fence_epochs.get(&id).copied())).unwrap_or_default()
    }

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
    /// The databases that have the template's settings, since the backup has none of their lineage.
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
        "`access/{0}/{1}` is corrupt, and is newer than the backup. Remove `access/{0}/` to restore \
         the database without that change of its password, logins or suspension"
    )]
    CorruptAccessRecord(DatabaseId, Revision),
    #[error(
        "its tombstone is missing, and the record of its deletion in `access/{0}/` is corrupt. To \
         recover it, remove that record and use a backup from before the deletion"
    )]
    CorruptDeletionRecord(DatabaseId),
    #[error(
        "it has two histories: the acceptors have commits of epoch {log_epoch}, and a cluster that \
         was restored without those wrote its objects in epoch {stored_epoch}. To keep the latter, \
         restore with empty acceptors"
    )]
    DivergedLog {
        log_epoch: Epoch,
        stored_epoch: Epoch,
    },
    #[error(
        "it has two histories: the acceptors' log continues a restore in epoch {log_epoch} that used \
         another copy of the object store. Use that copy. To keep this one's data instead, restore \
         with empty acceptors"
    )]
    OtherStoreCopy { log_epoch: Epoch },
    #[error(
        "it has two histories: its last uploaded commit is not the acceptors'. Use the object store \
         that they ran on. To keep this one's data instead, restore with empty acceptors"
    )]
    ConflictingCommit,
    #[error(
        "it has two histories: a rehearsal on this object store has changed or deleted it. To keep \
         that change, restore with empty acceptors"
    )]
    ChangedByRestoreTest,
}

/// A database that `backup` does not know gets the settings of `template`, and its name followed by
/// the id. The deleted databases come last, once the pins on their objects are known.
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

fn get_log_epoch(log: &FencedLog) -> Epoch {
    log.database.get_term_epoch(log.position.term)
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
