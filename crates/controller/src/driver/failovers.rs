//! Proposes the batches of failovers, and announces their pending writers.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tenure_node::wait_at_failpoint;

use super::Controller;
use crate::catalog::Command;
use crate::planner::{Call, MAX_FAILOVER_BATCH_LENGTH, list_lost_databases, plan_announcements};

/// The planners' work on the same databases waits this long for the announcements, which it would delay.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_millis(100);

impl Controller {
    /// Returns the number of failovers that it has proposed. The caller must then scan the catalog.
    pub(super) async fn fail_over_lost_writers(self: &Arc<Self>) -> usize {
        let has_waiting_client = |id| self.watchers.is_watched(id);
        let ids = self.scan_catalog(|catalog| list_lost_databases(catalog, has_waiting_client));
        let (mut writer_count, mut announcements) = (0, Vec::new());
        for ids in ids.chunks(MAX_FAILOVER_BATCH_LENGTH) {
            let batch = self.read_catalog(|catalog| self.placer.place_failovers(catalog, ids));
            let count = batch.iter_databases().count();
            let command = Command::FailOverWriters(batch);
            if count == 0 || self.propose_command(command).await.is_err() {
                break;
            }
            wait_at_failpoint("after-failover-batch").await;
            writer_count += count;
            metrics::counter!("tenure_controller_failovers_total").increment(count as u64);
            tracing::info!(count, "replacing lost writers");
            let (controller, ids) = (Arc::clone(self), ids.to_vec());
            announcements.push(tokio::spawn(async move {
                let calls = controller.scan_catalog(|catalog| {
                    plan_announcements(catalog, ids.iter().filter_map(|id| catalog.get_entry(*id)))
                });
                controller.send_announcements(calls).await;
            }));
        }
        let _ = tokio::time::timeout(ANNOUNCEMENT_TIMEOUT, join_all(announcements)).await;
        if writer_count > 0 {
            wait_at_failpoint("after-failover-announcement").await;
        }
        writer_count
    }

    /// The previous leader may have announced none of its last batch.
    pub(super) fn announce_inherited_writers(self: &Arc<Self>) {
        let calls = self.scan_catalog(|it| plan_announcements(it, it.iter_active_entries()));
        tokio::spawn(Arc::clone(self).send_announcements(calls));
    }

    async fn send_announcements(self: Arc<Self>, calls: Vec<Call>) {
        join_all(calls.iter().map(|call| self.execute_call(call))).await;
    }
}
