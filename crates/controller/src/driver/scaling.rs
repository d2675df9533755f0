//! Runs the autoscaler: collects each compute shard's load, and proposes what the policy decides.

use std::convert::Infallible;
use std::sync::Arc;

use futures::future::join_all;
use tokio::time::{Instant, MissedTickBehavior};

use super::Controller;
use crate::planner::{Autoscaler, SAMPLE_INTERVAL};

pub(super) async fn scale_databases(controller: Arc<Controller>) -> Infallible {
    let origin = Instant::now();
    let mut autoscaler = Autoscaler::new(controller.scale_down_after);
    controller.scan_catalog(|catalog| {
        let awake = catalog
            .iter_active_entries()
            .filter(|it| it.get_assignment().is_some());
        awake.for_each(|database| autoscaler.watch_database(database));
    });
    let mut rounds = tokio::time::interval(SAMPLE_INTERVAL);
    rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        rounds.tick().await;
        let reports = controller.collect_load().await;
        let changed = std::mem::take(&mut *controller.changed_databases.lock());
        let commands = controller.scan_catalog(|catalog| {
            for database in changed
                .into_iter()
                .filter_map(|id| catalog.get_database(id))
            {
                autoscaler.watch_database(database);
            }
            autoscaler.plan_round(catalog, &reports, origin.elapsed())
        });
        join_all(commands.into_iter().map(|(id, command)| {
            tracing::info!(database = %id, ?command, "autoscaling");
            controller.propose_edit(id, command)
        }))
        .await;
    }
}
