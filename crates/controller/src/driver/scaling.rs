//! Runs the autoscaler: collects each compute shard's load, and proposes what the policy decides.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tenure_protocol::DatabaseId;
use tenure_protocol::messages::compute_control::{ComputeRequest, ComputeResponse};
use tokio::time::{Instant, Interval, MissedTickBehavior};

use super::Controller;
use super::load_history::HistoryRecorder;
use crate::catalog::{Catalog, DatabaseCommand};
use crate::planner::{
    Autoscaler, FIRST_WITH_THREAD_LOADS, SAMPLE_INTERVAL, THREAD_SAMPLE_INTERVAL, ThreadReports,
};

/// Below the sample interval, so that one silent node delays no later round.
const THREAD_POLL_TIMEOUT: Duration = Duration::from_millis(200);

struct Scaling {
    controller: Arc<Controller>,
    autoscaler: Mutex<Autoscaler>,
    origin: Instant,
}

pub(super) async fn scale_databases(controller: Arc<Controller>) -> Infallible {
    let mut autoscaler = Autoscaler::new(controller.scale_down_after);
    controller.scan_catalog(|catalog| {
        let awake = catalog
            .iter_active_entries()
            .filter(|it| it.get_assignment().is_some());
        awake.for_each(|database| autoscaler.watch_database(database));
    });
    let scaling = Scaling {
        controller,
        autoscaler: Mutex::new(autoscaler),
        origin: Instant::now(),
    };
    tokio::select! {
        never = scaling.run_rounds() => never,
        never = scaling.run_thread_rounds() => never,
    }
}

fn create_timer(period: Duration) -> Interval {
    let mut timer = tokio::time::interval(period);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    timer
}

impl Scaling {
    async fn run_rounds(&self) -> Infallible {
        let (controller, mut timer) = (&self.controller, create_timer(SAMPLE_INTERVAL));
        let mut recorder = HistoryRecorder::start(controller);
        loop {
            timer.tick().await;
            let reports = controller.collect_load().await;
            let changed = std::mem::take(&mut *controller.changed_databases.lock());
            let commands = controller.scan_catalog(|catalog| {
                let mut autoscaler = self.autoscaler.lock();
                let databases = changed
                    .iter()
                    .copied()
                    .filter_map(|id| catalog.get_database(id));
                databases.for_each(|database| autoscaler.watch_database(database));
                autoscaler.plan_round(catalog, &reports, self.origin.elapsed())
            });
            self.propose_commands(commands).await;
            recorder.record_round(&changed, &reports).await;
        }
    }

    async fn run_thread_rounds(&self) -> Infallible {
        let (controller, mut timer) = (&self.controller, create_timer(THREAD_SAMPLE_INTERVAL));
        loop {
            timer.tick().await;
            if controller.read_catalog(Catalog::get_version) < FIRST_WITH_THREAD_LOADS {
                continue;
            }
            let reports = self.collect_thread_loads().await;
            let commands = controller.scan_catalog(|catalog| {
                let mut autoscaler = self.autoscaler.lock();
                let commands =
                    autoscaler.plan_thread_round(catalog, &reports, self.origin.elapsed());
                controller.placer.set_demands(autoscaler.build_demands());
                *controller.obstacles.lock() = autoscaler.list_obstacles();
                commands
            });
            self.propose_commands(commands).await;
        }
    }

    async fn collect_thread_loads(&self) -> ThreadReports {
        let build_request = |_: &_, _| ComputeRequest::TakeThreadLoad(());
        let responses = (self.controller).poll_shards(build_request, THREAD_POLL_TIMEOUT);
        let reports = (responses.await.into_iter()).filter_map(|(id, response)| match response {
            ComputeResponse::ThreadLoad(load) => Some((id, load)),
            _ => None,
        });
        reports.collect()
    }

    async fn propose_commands(&self, commands: Vec<(DatabaseId, DatabaseCommand)>) {
        join_all(commands.into_iter().map(|(id, command)| {
            tracing::info!(database = %id, ?command, "autoscaling");
            self.controller.propose_edit(id, command)
        }))
        .await;
    }
}
