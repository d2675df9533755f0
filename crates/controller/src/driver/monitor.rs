//! Probes every node, records changes of health, and removes the writers that a compute node kept
//! while it was unreachable.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tenure_node::links::PING_TIMEOUT;
use tenure_protocol::messages::compute_control::{ComputeRequest, ComputeResponse, WriterCommand};
use tenure_protocol::messages::probe::Probe;
use tenure_protocol::{Revision, Role};
use tenure_rpc::{Endpoint, RpcError};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, MissedTickBehavior};

use super::{Controller, PROPOSAL_RETRY_DELAY};
use crate::catalog::{Catalog, Command, NodeEntry};
use crate::planner::{FailureDetector, PROBE_INTERVAL, ProbeResult, ProbeTarget};

/// A stale writer normally learns from the acceptors that it was deposed, and tells its gateways.
/// The sweep leaves it this long to do so.
const SWEEP_DELAY: Duration = Duration::from_secs(2);
const SWEEP_CALL_TIMEOUT: Duration = Duration::from_secs(5);

struct Monitor {
    controller: Arc<Controller>,
    probes: JoinSet<(ProbeTarget, ProbeResult)>,
    /// At most one proposal is in flight.
    proposal: JoinSet<()>,
    sweep_tasks: JoinSet<()>,
    /// The sweep of each compute incarnation that is up, begun when it came up. A process that
    /// registers again keeps the writers of its previous incarnation.
    sweeps: BTreeMap<Revision, AbortHandle>,
}

pub(super) async fn monitor_nodes(controller: Arc<Controller>) -> Infallible {
    let mut monitor = Monitor {
        controller: Arc::clone(&controller),
        probes: JoinSet::new(),
        proposal: JoinSet::new(),
        sweep_tasks: JoinSet::new(),
        sweeps: BTreeMap::new(),
    };
    let mut rounds = tokio::time::interval(PROBE_INTERVAL);
    rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            biased;
            Some(Ok((target, result))) = monitor.probes.join_next() => {
                let is_refused = result == ProbeResult::Refused;
                controller.failure_detector.lock().record_probe(&target, result);
                if !is_refused {
                    continue;
                }
            }
            Some(_) = monitor.proposal.join_next() => monitor.update_sweeps(),
            _ = rounds.tick() => monitor.begin_round().await,
            () = controller.probe_requested.notified() => {}
        }
        monitor.send_probes();
        monitor.propose_changes();
    }
}

impl Monitor {
    fn update_detector<T>(&self, update: impl FnOnce(&mut FailureDetector, &Catalog) -> T) -> T {
        let controller = &self.controller;
        controller.read_catalog(|catalog| update(&mut controller.failure_detector.lock(), catalog))
    }

    async fn begin_round(&mut self) {
        let has_quorum = self.controller.has_quorum();
        let (relayed_paths, successor) = self.update_detector(|detector, catalog| {
            let nodes = catalog.get_nodes();
            detector.begin_round(nodes, has_quorum);
            (
                detector.list_relayed_paths(nodes),
                detector.poll_successor(nodes),
            )
        });
        self.controller.clients.set_relayed_paths(relayed_paths);
        if let Some(successor) = successor {
            tracing::warn!(node = %successor.id, "passing leadership to a controller with better links");
            self.controller
                .replica
                .transfer_leadership(&successor.address)
                .await;
        }
        self.update_sweeps();
    }

    fn send_probes(&mut self) {
        for (target, probe) in self.update_detector(FailureDetector::take_due_probes) {
            let controller = Arc::clone(&self.controller);
            self.probes.spawn(async move {
                let result = probe_node(&controller, &target, &probe).await;
                (target, result)
            });
        }
    }

    fn propose_changes(&mut self) {
        if !self.proposal.is_empty() {
            return;
        }
        let command =
            self.update_detector(|detector, catalog| detector.plan_command(catalog.get_nodes()));
        let Some(command) = command else {
            return;
        };
        let controller = Arc::clone(&self.controller);
        self.proposal.spawn(async move {
            match controller.propose_command(command.clone()).await {
                Ok(_) => log_changes(command),
                Err(_) => tokio::time::sleep(PROPOSAL_RETRY_DELAY).await,
            }
        });
    }

    fn update_sweeps(&mut self) {
        while self.sweep_tasks.try_join_next().is_some() {}
        self.controller.read_catalog(|catalog| {
            let mut previous_sweeps = std::mem::take(&mut self.sweeps);
            let nodes = catalog.get_nodes().iter_role(Role::Compute);
            for node in nodes.filter(|node| node.is_up()) {
                let sweep = previous_sweeps
                    .remove(&node.incarnation)
                    .unwrap_or_else(|| {
                        let sweep = sweep_node(Arc::clone(&self.controller), node.clone());
                        self.sweep_tasks
                            .spawn_on(sweep, &self.controller.request_runtime)
                    });
                self.sweeps.insert(node.incarnation, sweep);
            }
            previous_sweeps.values().for_each(AbortHandle::abort);
        });
    }
}

fn log_changes(command: Command) {
    match command {
        Command::SetHealth(changes) => changes.iter().for_each(|change| {
            tracing::info!(node = %change.node, health = ?change.health, "health changed");
        }),
        Command::SetLinkFaults(changes) => changes.iter().for_each(|(node, faults)| {
            let faults = BTreeMap::from_iter(faults.iter().map(|(peer, it)| (peer.as_str(), it)));
            tracing::info!(%node, ?faults, "link faults changed");
        }),
        _ => {}
    }
}

async fn probe_node(controller: &Controller, target: &ProbeTarget, probe: &Probe) -> ProbeResult {
    let pool = &controller.clients.probes.pool;
    let send_probe = || {
        pool.call(
            target.get_endpoint(),
            target.path.relay.clone(),
            probe,
            PING_TIMEOUT,
        )
    };
    let sent_at = Instant::now();
    // A process that dies closes the connection first. Only the next attempt is refused.
    let result = match send_probe().await {
        Err(RpcError::Closed | RpcError::Io(_)) => send_probe().await,
        result => result,
    };
    match result {
        Ok(response) => {
            let round_trip = controller
                .node
                .get_links()
                .measure_round_trip(sent_at, response.scheduling_delay);
            ProbeResult::Answered(response, round_trip)
        }
        Err(RpcError::Refused) => ProbeResult::Refused,
        Err(_) => ProbeResult::Failed,
    }
}

async fn sweep_node(controller: Arc<Controller>, node: NodeEntry) {
    loop {
        tokio::time::sleep(SWEEP_DELAY).await;
        let sweeps = (0..node.registration.shard_count).map(|shard| {
            let endpoint = Endpoint::from_peer(&node.registration.peer, shard);
            sweep_shard(&controller, endpoint)
        });
        if (try_join_all(sweeps).await).is_ok_and(|results| !results.contains(&false)) {
            return;
        }
    }
}

/// Returns whether no stale writer remains.
async fn sweep_shard(controller: &Controller, endpoint: Endpoint) -> Result<bool, RpcError> {
    let call_shard = async |request| {
        let compute = &controller.clients.compute;
        compute
            .call(endpoint.clone(), &request, SWEEP_CALL_TIMEOUT)
            .await
    };
    let ComputeResponse::Writers(mut writers) = call_shard(ComputeRequest::ListWriters).await?
    else {
        return Ok(true);
    };
    controller.read_catalog(|catalog| {
        writers.retain(|(database, writer)| catalog.has_dropped_writer(*database, *writer));
    });
    let mut is_complete = true;
    for (_, writer) in writers {
        let response = call_shard(ComputeRequest::Writer(writer, WriterCommand::Remove)).await?;
        is_complete &= !matches!(response, ComputeResponse::Busy);
    }
    Ok(is_complete)
}
