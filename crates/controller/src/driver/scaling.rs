//! Runs the autoscaler and the standbys' planner: collects each compute shard's load, and proposes what they decide.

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
use crate::catalog::{Catalog, ComputeShard, Database, DatabaseCommand, NodeEntry};
use crate::planner::{
    Autoscaler, FIRST_WITH_THREAD_LOADS, LoadReports, SAMPLE_INTERVAL, StandbyPlanner,
    THREAD_SAMPLE_INTERVAL, ThreadReports,
};

/// Below the sample interval, so that one silent node delays no later round.
const THREAD_POLL_TIMEOUT: Duration = Duration::from_millis(200);

struct Scaling {
    controller: Arc<Controller>,
    autoscaler: Mutex<Autoscaler>,
    standbys: Mutex<StandbyPlanner>,
    origin: Instant,
}

pub(super) async fn scale_databases(controller: Arc<Controller>) -> Infallible {
    let scaling = Scaling {
        autoscaler: Mutex::new(Autoscaler::new(controller.scale_down_after)),
        standbys: Mutex::default(),
        controller,
        origin: Instant::now(),
    };
    scaling.controller.scan_catalog(|catalog| {
        let entries = catalog.iter_active_entries();
        scaling.watch_databases(entries.filter(|it| it.get_assignment().is_some()));
    });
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
    fn watch_databases<'a>(&self, databases: impl Iterator<Item = &'a Database>) {
        let (mut autoscaler, mut standbys) = (self.autoscaler.lock(), self.standbys.lock());
        for database in databases {
            autoscaler.watch_database(database);
            standbys.watch_database(database);
        }
    }

    async fn run_rounds(&self) -> Infallible {
        let (controller, mut timer) = (&self.controller, create_timer(SAMPLE_INTERVAL));
        let mut recorder = HistoryRecorder::start(controller);
        loop {
            timer.tick().await;
            let reports = controller.collect_load().await;
            let changed = std::mem::take(&mut *controller.changed_databases.lock());
            let commands = controller.scan_catalog(|catalog| {
                self.watch_databases(changed.iter().filter_map(|id| catalog.get_database(*id)));
                (self.autoscaler.lock()).plan_round(catalog, &reports, self.origin.elapsed())
            });
            tokio::join!(
                self.propose_commands(commands),
                self.update_standbys(&reports)
            );
            recorder.record_round(&changed, &reports).await;
        }
    }

    async fn update_standbys(&self, reports: &LoadReports) {
        let controller = &self.controller;
        if controller.read_catalog(Catalog::get_version) < StandbyPlanner::FIRST_VERSION {
            return;
        }
        let commands = controller.scan_catalog(|it| self.standbys.lock().plan_round(it, reports));
        self.propose_commands(commands).await;
        let specs = controller.scan_catalog(|it| self.standbys.lock().list_specs(it));
        let build_request = |node: &NodeEntry, shard| {
            let node = node.get_id().clone();
            let specs = specs.get(&ComputeShard { node, shard });
            ComputeRequest::SetStandbys(specs.cloned().unwrap_or_default())
        };
        controller
            .poll_shards(build_request, THREAD_POLL_TIMEOUT)
            .await;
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
