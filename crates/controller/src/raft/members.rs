//! The address and process of each controller.
//!
//! Raft knows a member only by its index, so a replacement at a new address is that member with an
//! empty disk, which the [restart rules](super::restart) already cover. Its first probe tells each
//! peer its address and process, and from then on that peer takes no call or answer from the old one.

use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub index: usize,
    pub address: String,
}

/// Random for each start of a controller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessId(pub u64);

pub struct Members {
    addresses: RwLock<Vec<String>>,
    /// `None` if unknown.
    pub processes: Mutex<Vec<Option<ProcessId>>>,
    pub local_process: ProcessId,
}

impl Members {
    pub fn new(addresses: Vec<String>, local_index: usize) -> Self {
        let local_process = ProcessId(rand::random());
        let mut processes = vec![None; addresses.len()];
        processes[local_index] = Some(local_process);
        Self {
            addresses: addresses.into(),
            processes: processes.into(),
            local_process,
        }
    }

    pub fn list_addresses(&self) -> Vec<String> {
        let addresses = self.addresses.read();
        addresses.clone()
    }

    pub fn get_member(&self, index: usize) -> Member {
        let addresses = self.addresses.read();
        Member {
            index,
            address: addresses[index].clone(),
        }
    }

    /// Moves `previous` to `address`, unless it has moved meanwhile.
    pub fn move_member(&self, previous: &Member, address: &str) {
        let mut addresses = self.addresses.write();
        if addresses[previous.index] == previous.address {
            addresses[previous.index] = address.to_owned();
        }
    }
}
