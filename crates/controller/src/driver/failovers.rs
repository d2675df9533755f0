//! Proposes the batches of failovers, and announces their pending writers.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tenure_node::wait_at_failpoint;
use tenure_protocol::DatabaseId;

use super::Controller;
use crate::catalog::{Catalog, Command, FailoverBatch};
use crate::planner::{Call, list_lost_databases, plan_announcements};

/// They share a round trip to the followers. More would keep the catalog locked for too long at a time.
const MAX_CONCURRENT_BATCH_COUNT: usize = 3;
/// The planners' work on the same databases waits this long for the announcements, which it would delay.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_millis(100);

impl Controller {
    /// Returns the number of failovers that it has proposed. The caller must then scan the catalog.
    pub(super) async fn fail_over_lost_writers(self: &Arc<Self>) -> usize {
        let has_waiting_client = |id| self.watchers.is_watched(id);
        let ids = self.scan_catalog(|catalog| list_lost_databases(catalog, has_waiting_client));
        let catalog = self.read_catalog(Catalog::clone);
        let mut batches = self.placer.iter_failover_batches(&catalog, &ids);
        let (mut writer_count, mut announcements) = (0, Vec::new());
        let mut proposals = FuturesUnordered::new();
        // The first batch has the largest databases, so it does not wait for the placement of others.
        proposals.extend(batches.next().map(|batch| self.commit_batch(batch)));
        while let Some(Some(ids)) = proposals.next().await {
            writer_count += ids.len();
            let controller = Arc::clone(self);
            announcements.push(tokio::spawn(async move {
                let calls = controller.scan_catalog(|catalog| {
                    plan_announcements(catalog, ids.iter().filter_map(|id| catalog.get_entry(*id)))
                });
                controller.send_announcements(calls).await;
            }));
            let next_batches = batches
                .by_ref()
                .take(MAX_CONCURRENT_BATCH_COUNT - proposals.len());
            proposals.extend(next_batches.map(|batch| self.commit_batch(batch)));
        }
        let _ = tokio::time::timeout(ANNOUNCEMENT_TIMEOUT, join_all(announcements)).await;
        if writer_count > 0 {
            wait_at_failpoint("after-failover-announcement").await;
        }
        writer_count
    }

    /// Returns the batch's databases, or `None` if it has none or has failed.
    async fn commit_batch(self: &Arc<Self>, batch: FailoverBatch) -> Option<Vec<DatabaseId>> {
        let ids = Some(Vec::from_iter(batch.iter_databases())).filter(|ids| !ids.is_empty())?;
        self.propose_command(Command::FailOverWriters(batch))
            .await
            .ok()?;
        wait_at_failpoint("after-failover-batch").await;
        metrics::counter!("tenure_controller_failovers_total").increment(ids.len() as u64);
        tracing::info!(count = ids.len(), "replacing lost writers");
        Some(ids)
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
