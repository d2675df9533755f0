//! Runs the zone audit: publishes its report, and proposes its moves.

use std::convert::Infallible;
use std::sync::Arc;

use futures::future::join_all;
use tokio::time::Instant;

use super::Controller;
use crate::catalog::DatabaseCommand;
use crate::planner::{AUDIT_STEP_INTERVAL, ZoneAudit};

pub(super) async fn audit_zones(controller: Arc<Controller>) -> Infallible {
    let (mut audit, origin) = (ZoneAudit::default(), Instant::now());
    loop {
        let ids = controller.read_catalog(|catalog| audit.run_step(catalog, origin.elapsed()));
        controller.zone_report.lock().clone_from(audit.get_report());
        // The next scan finds a database again if its proposal fails.
        let propose_move = |id| controller.propose_edit(id, DatabaseCommand::SpreadStorage);
        join_all(ids.into_iter().map(propose_move)).await;
        tokio::time::sleep(AUDIT_STEP_INTERVAL).await;
    }
}
