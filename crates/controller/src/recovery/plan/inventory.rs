//! What the fenced acceptors and the object store have, and what may be missing from it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tenure_protocol::messages::acceptor_control::{DiskStatus, FencedLog, RecordStatus};
use tenure_protocol::messages::append::{LogExtent, LogPosition, TermHistory};
use tenure_protocol::messages::page_server::{
    AcceptorRecord, AccessRecord, BorrowedObject, StoredDatabase, StoredIndex,
};
use tenure_protocol::{DatabaseId, Epoch, Lsn, NodeId, Revision, Role, Term};

use super::Damage;
use crate::catalog::{Catalog, Database, NodeEntry, RestoredDatabase};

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

    /// Returns the acceptors that may have had logs, and are missing or empty. A removed one had no log.
    pub fn list_lost_acceptors<'a>(&'a self, backup: &'a Catalog) -> Vec<&'a NodeId> {
        let nodes = backup.get_nodes().iter_role(Role::Acceptor);
        let mut ids = BTreeSet::from_iter(nodes.map(NodeEntry::get_id));
        // A restore gives a removed acceptor of its backup an entry again.
        ids.retain(|id| !backup.get_acceptor_records().is_removed(id));
        for (id, record) in &self.newer_acceptor_records {
            if record.is_removed {
                ids.remove(id);
            } else {
                ids.insert(id);
            }
        }
        // A power loss can tear every tail, but only one can have been synced. An election with every
        // acceptor assumes that too.
        let has_absent = ids.iter().any(|id| !self.disks.contains_key(id));
        let is_torn = |id| self.disks.get(id).is_some_and(|disk| disk.is_damaged);
        ids.retain(|id| self.has_lost_disk(backup, id) || has_absent && is_torn(*id));
        Vec::from_iter(ids)
    }

    /// Returns whether a majority of the acceptors of `database` may be among the `lost` ones. They may
    /// have made commits, or discarded records, of which no other disk knows.
    ///
    /// No number of surviving copies rules that out. A member that was replaced while it was down keeps
    /// its copy, and nothing but the catalog has a log's membership. Nor do their zones, which can change.
    pub fn lacks_majority(
        &self,
        backup: &Catalog,
        lost: &[&NodeId],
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
        let may_be_majority = lost.len() > acceptor_count / 2;
        !database.log.is_deleted() && (is_on_minority || may_be_majority)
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
    pub(super) fn check_restore_test_changes(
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
    pub(super) fn find_conflicting_record(&self, id: DatabaseId) -> Option<&RecordStatus> {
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
    pub(super) fn is_catching_up(&self, id: DatabaseId) -> bool {
        let epochs = self.announced_epochs.get(&id).zip(self.get_index(id));
        !self.tombstones.contains(&id)
            && epochs.is_some_and(|(epoch, index)| {
                (index.end_epoch..=index.version.0.get_epoch()).contains(epoch)
            })
    }

    /// Returns whether the operator has removed the tombstone of `id`.
    pub(super) fn is_undeleted(&self, id: DatabaseId) -> bool {
        (self.access_records.get(&id)).is_some_and(|record| record.is_deleted)
            && !self.tombstones.contains(&id)
    }

    pub(super) fn iter_undeleted(&self) -> impl Iterator<Item = &AccessRecord> {
        let records = self.access_records.values();
        records.filter(|record| self.is_undeleted(record.database))
    }

    /// A restore gives each database that it keeps an index of its epoch, or an entry in its fence list.
    pub(super) fn get_index_epoch(&self, id: DatabaseId) -> Epoch {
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

pub(super) fn get_log_epoch(log: &FencedLog) -> Epoch {
    log.database.get_term_epoch(log.position.term)
}
