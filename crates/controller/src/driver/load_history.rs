//! Feeds the leader's [load history](crate::load_history).

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use rustc_hash::FxHashSet;
use tenure_node::get_unix_time_us;
use tenure_protocol::DatabaseId;
use tenure_protocol::messages::compute_control::{
    ComputeRequest, ComputeResponse, HandoffProgress, WriterCommand,
};
use tenure_rpc::Endpoint;

use super::Controller;
use crate::load_history::LoadHistory;
use crate::planner::LoadReports;

const STATUS_TIMEOUT: Duration = Duration::from_millis(100);
/// A round asks at most this many writers what postpones their handoffs.
const MAX_STATUS_COUNT: usize = 64;

pub(super) struct HistoryRecorder<'a> {
    controller: &'a Controller,
    /// The databases that may have a handoff in progress.
    moving_ids: BTreeSet<DatabaseId>,
    /// The next round's calls start here.
    next_id: DatabaseId,
}

impl<'a> HistoryRecorder<'a> {
    pub fn start(controller: &'a Controller) -> Self {
        *controller.load_history.lock() = controller.scan_catalog(LoadHistory::new);
        Self {
            controller,
            moving_ids: BTreeSet::new(),
            next_id: DatabaseId::ZERO,
        }
    }

    pub async fn record_round(
        &mut self,
        changed_ids: &FxHashSet<DatabaseId>,
        reports: &LoadReports,
    ) {
        let controller = self.controller;
        self.moving_ids.extend(changed_ids);
        controller.scan_catalog(|catalog| {
            let mut history = controller.load_history.lock();
            history.record_round(
                catalog,
                changed_ids.iter().copied(),
                reports,
                get_unix_time_us(),
            );
            (self.moving_ids).retain(|id| {
                catalog
                    .get_database(*id)
                    .and_then(|it| it.get_active_handoff())
                    .is_some()
            });
        });
        let mut ids = self.moving_ids.range(self.next_id..).copied();
        let calls = Vec::from_iter(
            ids.by_ref()
                .take(MAX_STATUS_COUNT)
                .map(|id| record_blockers(controller, id)),
        );
        self.next_id = ids.next().unwrap_or(DatabaseId::ZERO);
        join_all(calls).await;
    }
}

impl Drop for HistoryRecorder<'_> {
    fn drop(&mut self) {
        *self.controller.load_history.lock() = LoadHistory::default();
    }
}

async fn record_blockers(controller: &Controller, id: DatabaseId) -> Option<()> {
    let writer = controller.read_database(id, |_, it| {
        Some(it.get_assignment()?.writer.location.clone())
    });
    let writer = writer.ok()??;
    let request = ComputeRequest::Writer(writer.id, WriterCommand::GetStatus);
    let call = (controller.clients.compute).call(Endpoint::from(&writer), &request, STATUS_TIMEOUT);
    let ComputeResponse::Status(status) = call.await.ok()? else {
        return None;
    };
    let (handoff, HandoffProgress::Postponed(blockers)) = status.handoff? else {
        return None;
    };
    let reasons = blockers.iter().map(|blocker| blocker.reason).collect();
    let database = controller
        .read_database(id, |_, database| database.clone())
        .ok()?;
    (controller.load_history.lock()).record_blockers(
        &database,
        handoff,
        reasons,
        get_unix_time_us(),
    );
    Some(())
}
