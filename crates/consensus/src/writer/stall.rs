//! Decides when a writer whose replies wait for its acceptors reports failure.
//!
//! If another node has better links to them, the controller replaces the writer much sooner. So here
//! the acceptors are down or slow, a successor would wait too, and the writer keeps its sessions for
//! as long as a client may be made to wait.
//!
//! Checks are counted instead of elapsed time, so a pause of this process is no stall.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tenure_protocol::NodeId;

use super::{Timestamp, Writer};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_CHECK_COUNT: u32 = 100;
/// An acceptor's transfers are no progress after more disconnections than this in one stall. Each
/// restarts the transfer, and an acceptor that refuses the record causes them without end.
const MAX_DISCONNECTION_COUNT: u32 = 2;

#[derive(Clone, Debug)]
pub(super) struct Stall {
    check_at: Timestamp,
    check_count: u32,
    /// The acceptors whose connections have moved part of a large message in this stall.
    transferring_acceptors: BTreeSet<NodeId>,
    disconnection_counts: BTreeMap<NodeId, u32>,
}

impl Stall {
    pub fn record_disconnection(&mut self, acceptor: &NodeId) {
        self.transferring_acceptors.remove(acceptor);
        *self
            .disconnection_counts
            .entry(acceptor.clone())
            .or_default() += 1;
    }

    pub fn get_deadline(&self) -> Timestamp {
        self.check_at
    }
}

impl Writer {
    /// The connection to `acceptor` has moved part of a large message, of this or another database.
    pub fn handle_acceptor_transfer(&mut self, acceptor: &NodeId) {
        let Some(proposer) = &mut self.proposer else {
            return;
        };
        proposer.handle_transfer(acceptor);
        if let Some(stall) = &mut self.stall
            && (stall.disconnection_counts.get(acceptor))
                .is_none_or(|count| *count <= MAX_DISCONNECTION_COUNT)
        {
            stall.transferring_acceptors.insert(acceptor.clone());
            if proposer.has_progressing_majority(&stall.transferring_acceptors) {
                stall.transferring_acceptors.clear();
                stall.check_count = 0;
            }
        }
    }

    /// A stall lasts while a reply waits for acceptors, and no reply leaves.
    pub(super) fn check_stall(&mut self, has_released: bool, now: Timestamp) {
        let is_waiting = !self.gate.is_empty();
        self.stall.take_if(|_| has_released || !is_waiting);
        if !is_waiting {
            return;
        }
        let stall = self.stall.get_or_insert(Stall {
            check_at: now + CHECK_INTERVAL,
            check_count: 0,
            transferring_acceptors: BTreeSet::new(),
            disconnection_counts: BTreeMap::new(),
        });
        if now < stall.check_at {
            return;
        }
        stall.check_at = now + CHECK_INTERVAL;
        stall.check_count += 1;
        if stall.check_count >= MAX_CHECK_COUNT {
            let timeout = CHECK_INTERVAL * MAX_CHECK_COUNT;
            self.fail(format!(
                "no majority of acceptors has answered for {timeout:?}"
            ));
        }
    }
}
