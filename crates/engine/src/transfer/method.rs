//! Chooses whether a transaction's workspace is copied to the successor or rebuilt there.

use std::time::Duration;

use tenure_protocol::ClusterVersion;

use crate::database::Shared;
use crate::transaction::{Cost, Phase, Residence, Transaction};

/// Adds workspaces, the pages of expensive queries and the costs of steps to a transfer.
pub(super) const WORKSPACE_VERSION: ClusterVersion = ClusterVersion(4);
/// A workspace is copied if that saves `min_copied_rebuild_time` for each unit of its size.
const COPY_UNIT_SIZE: usize = 256 << 10;
/// A transaction that takes longer is never rebuilt.
pub(super) const MAX_REBUILD_TIME: Duration = Duration::from_secs(1);
/// The rows of cursors are not sent ahead.
const MAX_COPIED_ROWS_SIZE: usize = 256 << 10;
/// The assumed time of one fetch from a page server.
const PAGE_MISS_TIME: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
pub(crate) enum TransferMethod {
    Copy {
        size: usize,
        estimated_time: Duration,
    },
    Rebuild {
        estimated_time: Duration,
    },
}

impl Default for TransferMethod {
    fn default() -> Self {
        let estimated_time = Duration::ZERO;
        Self::Rebuild { estimated_time }
    }
}

impl Transaction {
    /// Returns `None` if it cannot move. If `is_running`, the result also holds after a freeze has
    /// undone a step, which discards the workspace if that step has reopened a cursor.
    pub(crate) fn choose_transfer_method(
        &self,
        shared: &Shared,
        is_running: bool,
    ) -> Option<TransferMethod> {
        if !self.needs_rebuild_after_move() {
            return Some(TransferMethod::default());
        }
        let (log, workspace) = (self.log.as_ref()?, &self.workspace);
        let has_version = shared.store.storage.get_cluster_version() >= WORKSPACE_VERSION;
        let cost = match self.phase {
            Phase::Exclusive => log.cost,
            // Without their pages, the commit could skip no query.
            Phase::Locking if !has_version => log.cost,
            _ => log.cost - log.skipped_cost,
        };
        let (estimated_time, size) = (estimate_time(cost, shared), workspace.get_size());
        let unit_count = (size / COPY_UNIT_SIZE + 1) as u32;
        let min_time = (shared.config.min_copied_rebuild_time).saturating_mul(unit_count);
        let is_copied = estimated_time >= min_time.min(MAX_REBUILD_TIME)
            && has_version
            && workspace.snapshot.is_some()
            && workspace.residence == Residence::Detached
            && !workspace.has_streaming_cursor()
            && !(is_running && workspace.has_evicted_cursor())
            && workspace.get_buffered_size() <= MAX_COPIED_ROWS_SIZE;
        match is_copied {
            true => Some(TransferMethod::Copy {
                size,
                estimated_time,
            }),
            false => (cost.cpu_time <= MAX_REBUILD_TIME)
                .then_some(TransferMethod::Rebuild { estimated_time }),
        }
    }
}

fn estimate_time(cost: Cost, shared: &Shared) -> Duration {
    let miss_count = cost.page_read_count as f64 * shared.candidate_miss_ratio.get();
    cost.cpu_time + cost.wait_time + PAGE_MISS_TIME * miss_count as u32
}
