//! Polls the compute shards for each database's current load and cumulative usage.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rustc_hash::{FxHashMap, FxHashSet};
use tenure_protocol::messages::compute_control::{ComputeRequest, ComputeResponse};
use tenure_protocol::{DatabaseId, NodeId, Role};
use tenure_rpc::Endpoint;

use super::Controller;
use crate::catalog::{Command, Database, NodeEntry, ShardUsage};
use crate::planner::LoadReports;

/// Below the autoscaler's sample interval, so that one silent node delays no round.
const POLL_TIMEOUT: Duration = Duration::from_millis(800);
/// The time between two collections of usage, and the CPU time that a compute node's crash loses.
const RECORD_INTERVAL: Duration = Duration::from_secs(5);

/// Bounds the time for which one command blocks the catalog to a few milliseconds.
const MAX_CHANGES_PER_COMMAND: usize = 1024;

/// The sum over a database's writers, since a former one may still run a read.
#[derive(Clone, Copy, Default)]
pub(crate) struct DatabaseLoad {
    /// In threads.
    pub cpu: f64,
    pub requests_per_second: f64,
    pub running_request_count: u64,
}

/// The load during the autoscaler's last round.
#[derive(Default)]
pub(crate) struct LoadSample {
    loads: FxHashMap<DatabaseId, DatabaseLoad>,
    reporting_shards: FxHashSet<(NodeId, u16)>,
}

impl LoadSample {
    fn new(reports: &LoadReports) -> Self {
        let mut loads = FxHashMap::<_, DatabaseLoad>::default();
        for report in reports.values() {
            let seconds = report.interval.max(Duration::from_millis(1)).as_secs_f64();
            for writer in &report.writers {
                let load = loads.entry(writer.database).or_default();
                load.cpu += writer.cpu_time.as_secs_f64() / seconds;
                load.requests_per_second += writer.started_request_count as f64 / seconds;
                load.running_request_count += writer.running_request_count;
            }
        }
        Self {
            loads,
            reporting_shards: reports.keys().cloned().collect(),
        }
    }

    /// Returns `None` if the writer's shard did not answer, so that the database does not seem idle.
    pub fn get_load(&self, database: &Database) -> Option<DatabaseLoad> {
        let Some(assignment) = database.get_assignment() else {
            return Some(DatabaseLoad::default());
        };
        let writer = &assignment.writer.location;
        let shard = (writer.node.id.clone(), writer.shard);
        let load = self.loads.get(&database.id).copied().unwrap_or_default();
        self.reporting_shards.contains(&shard).then_some(load)
    }
}

impl Controller {
    pub fn get_load_sample(&self) -> Arc<LoadSample> {
        Arc::clone(&self.load_sample.lock())
    }

    /// Returns the load since the previous call, and makes it the current [`LoadSample`].
    pub(super) async fn collect_load(&self) -> LoadReports {
        let mut reports = LoadReports::new();
        for (shard, response) in self
            .poll_shards(|_, _| ComputeRequest::TakeLoad, POLL_TIMEOUT)
            .await
        {
            if let ComputeResponse::Load(load) = response {
                reports.insert(shard, load);
            }
        }
        *self.load_sample.lock() = Arc::new(LoadSample::new(&reports));
        reports
    }

    async fn collect_usage(&self) -> Vec<ShardUsage> {
        let responses = self.poll_shards(
            |node, shard| {
                let recorded_id = node.usage_report_ids.get(&shard).copied();
                ComputeRequest::GetUsage {
                    recorded_id: recorded_id.unwrap_or_default(),
                }
            },
            POLL_TIMEOUT,
        );
        let mut reports = Vec::new();
        for ((node, shard), response) in responses.await {
            if let ComputeResponse::Usage(report) = response
                && !report.changes.is_empty()
            {
                reports.push(ShardUsage {
                    node,
                    shard,
                    report,
                });
            }
        }
        reports
    }

    /// Includes the nodes without a database, which may have a former writer or its usage.
    pub(super) async fn poll_shards(
        &self,
        build_request: impl Fn(&NodeEntry, u16) -> ComputeRequest,
        timeout: Duration,
    ) -> Vec<((NodeId, u16), ComputeResponse)> {
        let mut calls = Vec::new();
        self.read_catalog(|catalog| {
            let nodes = catalog.get_nodes().iter_role(Role::Compute);
            for node in nodes.filter(|node| node.is_up()) {
                for shard in 0..node.registration.shard_count {
                    calls.push((node.get_peer(), shard, build_request(node, shard)));
                }
            }
        });
        let responses = join_all(calls.into_iter().map(|(peer, shard, request)| async move {
            let endpoint = Endpoint::from_peer(&peer, shard);
            let response = self.clients.compute.call(endpoint, &request, timeout);
            Some(((peer.id, shard), response.await.ok()?))
        }));
        responses.await.into_iter().flatten().collect()
    }
}

pub(super) async fn record_usage(controller: Arc<Controller>) -> Infallible {
    loop {
        tokio::time::sleep(RECORD_INTERVAL).await;
        if controller.read_catalog(|catalog| catalog.iter_entries().next().is_some()) {
            // A command without reports advances the usage clock. The shards repeat a failed one's.
            for reports in group_reports(controller.collect_usage().await) {
                let _ = controller
                    .propose_command(Command::RecordUsage(reports))
                    .await;
            }
        }
    }
}

/// Returns at least one group. A report is recorded as a whole, so a large one is a group by itself.
fn group_reports(reports: Vec<ShardUsage>) -> Vec<Vec<ShardUsage>> {
    let (mut groups, mut group, mut change_count) = (Vec::new(), Vec::new(), 0);
    for usage in reports {
        if change_count > 0 && change_count + usage.report.changes.len() > MAX_CHANGES_PER_COMMAND {
            groups.push(std::mem::take(&mut group));
            change_count = 0;
        }
        change_count += usage.report.changes.len();
        group.push(usage);
    }
    groups.push(group);
    groups
}
