//! What a restore must know about acceptors, and cannot learn from its backup.

use std::collections::{BTreeMap, BTreeSet};

use smol_str::SmolStr;
use tenure_protocol::messages::acceptor_control::DiskStatus;
use tenure_protocol::messages::page_server::AcceptorRecord;
use tenure_protocol::{ClusterVersion, NodeId, Revision, Role};

use super::{Catalog, CatalogError, Effect, Outcome};

/// The most addresses, and the most disks, in one record.
const MAX_HISTORY_LENGTH: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AcceptorRecords {
    /// The acceptors that were running during a failed restore. Its repetition waits for them.
    pub required_ids: BTreeSet<NodeId>,
    /// The leader copies these to the object store.
    pub by_node: BTreeMap<NodeId, AcceptorRecord>,
    /// The acceptors whose disk has replaced another, or that have returned after their removal, until
    /// the object store has their record.
    pub unrecorded_ids: BTreeSet<NodeId>,
}

impl AcceptorRecords {
    pub fn get_disk_id(&self, id: &NodeId) -> Option<u64> {
        self.by_node.get(id)?.disk_ids.last().copied()
    }

    pub fn is_removed(&self, id: &NodeId) -> bool {
        self.by_node.get(id).is_some_and(|record| record.is_removed)
    }
}

impl Catalog {
    fn has_acceptor_records(&self) -> bool {
        self.get_version() >= ClusterVersion(4)
    }

    pub fn get_acceptor_records(&self) -> &AcceptorRecords {
        &self.acceptor_records
    }

    /// Node `id` has just registered, and was at `previous_address` before.
    pub(super) fn record_address(&mut self, id: &NodeId, previous_address: SmolStr) {
        let registration = &self.nodes[id].registration;
        if registration.role != Role::Acceptor || !self.has_acceptor_records() {
            return;
        }
        if registration.peer.address != previous_address {
            let record = self.acceptor_records.by_node.entry(id.clone()).or_default();
            move_to_end(&mut record.addresses, previous_address);
        }
        self.record_registration(id);
    }

    /// Node `id` has been removed, so a restore does not count it as lost. A catalog that is being
    /// restored has no log yet, and cannot tell that the node has none.
    pub(super) fn record_removal(&mut self, id: &NodeId) {
        if self.get_version() >= ClusterVersion(6)
            && !self.is_restoring()
            && let Some(record) = self.acceptor_records.by_node.get_mut(id)
        {
            (record.revision, record.is_removed) = (self.revision, true);
        }
    }

    /// Node `id` has registered after its removal. Only a newer record shows that to the restore of a
    /// backup without it.
    pub(super) fn record_return(&mut self, id: &NodeId) {
        if self.get_version() >= ClusterVersion(6)
            && let Some(record) = self.acceptor_records.by_node.get_mut(id)
        {
            record.revision = self.revision;
        }
    }

    /// Adds the zones, removals and returns that cluster versions before 6 did not record.
    pub(super) fn renew_acceptor_records(&mut self) {
        for (id, record) in &mut self.acceptor_records.by_node {
            let node = self.nodes.get(id);
            (record.revision, record.is_removed) = (self.revision, node.is_none());
            record.zone = node.and_then(|it| it.registration.failure_domain.clone());
        }
    }

    pub(super) fn set_acceptor_disk(
        &mut self,
        id: NodeId,
        incarnation: Revision,
        disk: DiskStatus,
    ) -> Outcome {
        let node = (self.nodes.get(&id)).filter(|node| node.incarnation == incarnation);
        let has_databases = node.ok_or(CatalogError::Stale)?.database_count > 0;
        let records = &mut self.acceptor_records;
        let is_replacement = match records.get_disk_id(&id) {
            Some(previous_id) if previous_id == disk.id => return Ok(Effect::Done),
            Some(_) => true,
            // The previous disk may have been down since before cluster version 4.
            None => disk.is_new && has_databases,
        };
        if is_replacement {
            records.unrecorded_ids.insert(id.clone());
        }
        let record = records.by_node.entry(id.clone()).or_default();
        record.revision = self.revision;
        move_to_end(&mut record.disk_ids, disk.id);
        self.record_registration(&id);
        Ok(Effect::Done)
    }

    /// The object store has the record of `id` at `revision`.
    pub(super) fn finish_acceptor_record(&mut self, id: &NodeId, revision: Revision) -> Outcome {
        let records = &mut self.acceptor_records;
        if (records.by_node.get(id)).is_none_or(|record| record.revision != revision) {
            return Err(CatalogError::Stale);
        }
        records.unrecorded_ids.remove(id);
        Ok(Effect::Done)
    }

    /// `record` is what the lost catalog left in the object store.
    pub(super) fn restore_acceptor_record(&mut self, id: NodeId, mut record: AcceptorRecord) {
        record.revision = self.revision;
        self.acceptor_records.by_node.insert(id.clone(), record);
        self.record_registration(&id);
    }

    /// Copies the address and zone of a running node `id` to its record, and ends a recorded removal.
    fn record_registration(&mut self, id: &NodeId) {
        let has_zones = self.get_version() >= ClusterVersion(6);
        if self.has_registered_in_epoch(id)
            && let Some(record) = self.acceptor_records.by_node.get_mut(id)
        {
            let registration = &self.nodes[id].registration;
            if record.addresses.last() != Some(&registration.peer.address) {
                record.revision = self.revision;
                move_to_end(&mut record.addresses, registration.peer.address.clone());
            }
            if has_zones && record.zone != registration.failure_domain {
                record.revision = self.revision;
                record.zone.clone_from(&registration.failure_domain);
            }
            if std::mem::take(&mut record.is_removed) {
                record.revision = self.revision;
                self.acceptor_records.unrecorded_ids.insert(id.clone());
            }
        }
    }
}

fn move_to_end<T: PartialEq>(history: &mut Vec<T>, current: T) {
    history.retain(|it| *it != current);
    history.push(current);
    history.drain(..history.len().saturating_sub(MAX_HISTORY_LENGTH));
}
