//! What a restore must know about acceptors, and cannot learn from its backup.

use std::collections::{BTreeMap, BTreeSet};

use smol_str::SmolStr;
use tenure_protocol::{ClusterVersion, NodeId, Role};

use super::Catalog;

const MAX_ADDRESS_COUNT: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AcceptorRecords {
    /// The acceptors that were running during a failed restore. Its repetition waits for them.
    pub required_ids: BTreeSet<NodeId>,
    /// The addresses of each acceptor that has had several, the current one last.
    pub addresses: BTreeMap<NodeId, Vec<SmolStr>>,
}

impl Catalog {
    pub fn has_acceptor_records(&self) -> bool {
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
            (self.acceptor_records.addresses.entry(id.clone())).or_insert(vec![previous_address]);
        }
        self.append_current_address(id);
    }

    /// `addresses` are those that the lost catalog recorded in the object store.
    pub(super) fn restore_addresses(&mut self, id: NodeId, addresses: Vec<SmolStr>) {
        (self.acceptor_records.addresses).insert(id.clone(), addresses);
        self.append_current_address(&id);
    }

    fn append_current_address(&mut self, id: &NodeId) {
        if self.has_registered_in_epoch(id)
            && let Some(addresses) = self.acceptor_records.addresses.get_mut(id)
        {
            let address = self.nodes[id].get_peer().address;
            addresses.retain(|it| *it != address);
            addresses.push(address);
            addresses.drain(..addresses.len().saturating_sub(MAX_ADDRESS_COUNT));
        }
    }
}
