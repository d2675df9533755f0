//! Batches a busy log's appends for the acceptor that its majority does not need.
//!
//! Each append wakes an acceptor and usually syncs its disk. The *standby*, which has answered last, gets one
//! append for each [`BATCH_INTERVAL`] instead. If another acceptor stalls, the standby answers before it and the
//! two change roles, so the stall delays replies once and by at most that interval.
//! `journal/decisions/log/standby-acceptor.md` has the measurements.

use std::time::Duration;

use super::{Action, Phase, Timestamp, Writer};

const BATCH_INTERVAL: Duration = Duration::from_millis(2);
/// With fewer sends in an interval, its timer would cost more than the batch saves.
const MIN_SEND_COUNT: u32 = 2;

#[derive(Clone, Debug, Default)]
pub(super) struct Standby {
    acceptor_index: Option<usize>,
    interval_end: Timestamp,
    /// The flushes of this interval that sent something to another acceptor.
    send_count: u32,
    is_batching: bool,
}

impl Standby {
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.is_batching.then_some(self.interval_end)
    }

    /// Returns the acceptor that gets no append at `now`.
    fn find_skipped_index(&mut self, now: Timestamp) -> Option<usize> {
        if now < self.interval_end {
            return self.acceptor_index.filter(|_| self.is_batching);
        }
        self.is_batching = std::mem::take(&mut self.send_count) >= MIN_SEND_COUNT
            && now < self.interval_end + BATCH_INTERVAL;
        self.interval_end = now + BATCH_INTERVAL;
        None
    }
}

impl Writer {
    /// Queues the messages that are due to acceptors.
    pub(super) fn flush_proposer(&mut self, now: Timestamp) {
        // A successor or a seal should find the whole log on every acceptor.
        if self.phase != Phase::Serving || self.is_frozen() {
            self.standby = Standby::default();
        }
        self.first_unsent_lsn = None;
        let Some(proposer) = &mut self.proposer else {
            return;
        };
        let standby = &mut self.standby;
        standby.acceptor_index = proposer.find_standby_index(standby.acceptor_index);
        let action_count = self.actions.len();
        proposer.flush_except(standby.find_skipped_index(now), |acceptor, message| {
            (self.actions).push_back(Action::SendToAcceptor(acceptor.clone(), message));
        });
        standby.send_count += u32::from(self.actions.len() > action_count + 1);
    }
}
