//! Decides when a writer whose replies wait for its acceptors reports failure.
//!
//! If another node has better links to them, the controller replaces the writer much sooner. So here
//! the acceptors are down or slow, a successor would wait too, and the writer keeps its sessions for
//! as long as a client may be made to wait.
//!
//! Checks are counted instead of elapsed time, so a pause of this process is no stall.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tenure_protocol::{Lsn, NodeId};

use super::{Timestamp, Writer};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_CHECK_COUNT: u32 = 100;
/// An acceptor's transfers are no progress after more disconnections than this in one stall. An
/// acceptor that lacks the space for a record closes the connection after each complete transfer.
const MAX_DISCONNECTION_COUNT: u32 = 2;
/// The same limit for disconnections in the middle of a transfer, which are no refusals. Each restarts
/// the transfer, so a link that always fails before its end makes no progress.
const MAX_INTERRUPTION_COUNT: u32 = 10;

#[derive(Clone, Copy, Debug, Default)]
struct FailedTransfers {
    disconnection_count: u32,
    interruption_count: u32,
}

impl FailedTransfers {
    fn is_within_limits(&self) -> bool {
        self.disconnection_count <= MAX_DISCONNECTION_COUNT
            && self.interruption_count <= MAX_INTERRUPTION_COUNT
    }
}

#[derive(Clone, Debug)]
pub(super) struct Stall {
    check_at: Timestamp,
    check_count: u32,
    commit_lsn: Lsn,
    /// The acceptors whose connections have moved part of a large message in this stall.
    transferring_acceptors: BTreeSet<NodeId>,
    failed_transfers: BTreeMap<NodeId, FailedTransfers>,
}

impl Stall {
    pub fn record_disconnection(&mut self, acceptor: &NodeId, is_transfer_interrupted: bool) {
        self.transferring_acceptors.remove(acceptor);
        let failures = self.failed_transfers.entry(acceptor.clone()).or_default();
        match is_transfer_interrupted {
            true => failures.interruption_count += 1,
            false => failures.disconnection_count += 1,
        }
    }

    pub fn get_deadline(&self) -> Timestamp {
        self.check_at
    }
}

impl Writer {
    /// Returns whether an election is in progress, or a reply has waited for a whole check interval.
    pub fn is_blocked_by_acceptors(&self) -> bool {
        self.proposer
            .as_ref()
            .is_some_and(|it| !it.is_start_committed())
            || self.stall.as_ref().is_some_and(|it| it.check_count > 0)
    }

    pub fn is_connected_to(&self, acceptor: &NodeId) -> bool {
        (self.proposer.as_ref()).is_some_and(|it| it.is_connected_to(acceptor))
    }

    pub fn is_acceptor_behind(&self, acceptor: &NodeId) -> bool {
        (self.proposer.as_ref()).is_some_and(|it| it.is_acceptor_behind(acceptor))
    }

    /// The connection to `acceptor` has moved part of a large message, of this or another database.
    pub fn handle_acceptor_transfer(&mut self, acceptor: &NodeId) {
        let Some(proposer) = &mut self.proposer else {
            return;
        };
        proposer.handle_transfer(acceptor);
        if let Some(stall) = &mut self.stall
            && (stall.failed_transfers.get(acceptor)).is_none_or(FailedTransfers::is_within_limits)
        {
            stall.transferring_acceptors.insert(acceptor.clone());
            if proposer.has_progressing_majority(&stall.transferring_acceptors) {
                stall.transferring_acceptors.clear();
                stall.check_count = 0;
            }
        }
    }

    pub fn count_held_replies(&self) -> usize {
        self.gate.count_replies()
    }

    /// A staged commit waits for its records before it has a reply. A freeze has its own timeouts.
    fn is_request_awaiting_log(&self) -> bool {
        self.get_uncommitted_size() > 0
            && !self.is_frozen()
            && self.iter_requests().next().is_some()
    }

    /// A stall lasts while a reply or a request waits for acceptors, and neither the gate nor the log advances.
    pub(super) fn check_stall(&mut self, now: Timestamp) {
        let is_waiting = !self.gate.is_empty() || self.is_request_awaiting_log();
        let commit_lsn = self.get_commit_lsn();
        (self.stall).take_if(|it| it.commit_lsn < commit_lsn || !is_waiting);
        if !is_waiting {
            return;
        }
        let stall = self.stall.get_or_insert(Stall {
            check_at: now + CHECK_INTERVAL,
            check_count: 0,
            commit_lsn,
            transferring_acceptors: BTreeSet::new(),
            failed_transfers: BTreeMap::new(),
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
