//! Runs the [`FailureDetector`], and sweeps the writers that a compute node kept while it was down.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tenure_controller::planner::{PROBE_INTERVAL, ProbeResult};
use tenure_protocol::messages::compute_control::{ComputeRequest, ComputeResponse, WriterCommand};
use tenure_protocol::messages::probe::{Probe, ProbeResponse};
use tenure_protocol::{Peer, Revision, Role};

use super::leader::{CALL_TIMEOUT, Leader};
use crate::cluster::get_cluster;
use crate::network::{PingFailure, start_ping};
use crate::nodes::acceptor::Acceptor;
use crate::nodes::gateway::Gateway;
use crate::nodes::links::Links;
use crate::runtime::{NodeIndex, run_with_timeout, sleep, spawn};

const SWEEP_DELAY: Duration = Duration::from_secs(2);

impl Leader {
    pub(super) async fn monitor_nodes(self: &Rc<Self>) {
        let is_proposing = Rc::new(Cell::new(false));
        let mut swept_incarnations = BTreeSet::new();
        while !self.has_stepped_down.get() {
            self.detector
                .borrow_mut()
                .begin_round(self.catalog.borrow().get_nodes(), self.has_quorum());
            let successor = self
                .detector
                .borrow_mut()
                .poll_successor(self.catalog.borrow().get_nodes());
            if let Some(successor) = successor.filter(|_| self.has_quorum()) {
                get_cluster()
                    .raft
                    .transfer_leadership((&successor.id).into());
            }
            let run_turns = async {
                loop {
                    self.start_sweeps(&mut swept_incarnations);
                    self.send_probes();
                    self.propose_changes(&is_proposing);
                    self.changed
                        .wait_until(|| self.needs_detector_turn.take())
                        .await;
                }
            };
            run_with_timeout::<()>(PROBE_INTERVAL, run_turns).await;
        }
    }

    pub(super) fn request_detector_turn(&self) {
        self.needs_detector_turn.set(true);
        self.changed.notify_all();
    }

    fn send_probes(self: &Rc<Self>) {
        let probes = self
            .detector
            .borrow_mut()
            .take_due_probes(&self.catalog.borrow());
        for (target, probe) in probes {
            let leader = self.clone();
            start_ping(&target.path.clone(), move |ping| {
                let node = NodeIndex::from(&target.node);
                let result = match ping {
                    Ok(elapsed)
                        if node.is_running() && node.get_peer().address == target.path.address =>
                    {
                        let round_trip = Links::get(leader.node).describe_round_trip(node, elapsed);
                        ProbeResult::Answered(answer_probe(node, probe), round_trip)
                    }
                    Err(PingFailure::Refused) => {
                        leader.request_detector_turn();
                        ProbeResult::Refused
                    }
                    _ => ProbeResult::Failed,
                };
                leader.detector.borrow_mut().record_probe(&target, result);
            });
        }
    }

    fn propose_changes(self: &Rc<Self>, is_proposing: &Rc<Cell<bool>>) {
        if let Some(command) = self
            .detector
            .borrow()
            .plan_command(self.catalog.borrow().get_nodes())
            && !is_proposing.replace(true)
        {
            let (leader, is_proposing) = (self.clone(), is_proposing.clone());
            spawn(async move {
                leader.propose_command(command).await;
                is_proposing.set(false);
                leader.request_detector_turn();
            });
        }
    }

    fn start_sweeps(self: &Rc<Self>, swept_incarnations: &mut BTreeSet<Revision>) {
        for node in self.catalog.borrow().get_nodes().iter_role(Role::Compute) {
            if !node.is_up() {
                swept_incarnations.remove(&node.incarnation);
            } else if swept_incarnations.insert(node.incarnation) {
                spawn(self.clone().sweep_node(node.get_peer()));
            }
        }
    }

    async fn sweep_node(self: Rc<Self>, node: Peer) {
        loop {
            sleep(SWEEP_DELAY).await;
            if self.has_stepped_down.get() || self.remove_stale_writers(&node).await.is_some() {
                return;
            }
        }
    }

    async fn remove_stale_writers(&self, node: &Peer) -> Option<()> {
        let response = self
            .call_peer(node, ComputeRequest::ListWriters, CALL_TIMEOUT)
            .await?;
        let ComputeResponse::Writers(mut writers) = response else {
            return None;
        };
        writers.retain(|(id, writer)| self.catalog.borrow().has_dropped_writer(*id, *writer));
        let mut is_complete = true;
        for (_, writer) in writers {
            let request = ComputeRequest::Writer(writer, WriterCommand::Remove);
            let response = self.call_peer(node, request, CALL_TIMEOUT).await?;
            is_complete &= !matches!(response, ComputeResponse::Busy);
        }
        is_complete.then_some(())
    }
}

fn answer_probe(node: NodeIndex, probe: Probe) -> ProbeResponse {
    if let Some(gateway) = node.get_server::<Gateway>() {
        gateway.handle_probe(&probe.live_gateways);
    }
    let (links, acceptor) = (Links::get(node), node.get_server::<Acceptor>());
    if let Some(plan) = probe.link_plan {
        links.set_plan(node, plan);
    }
    ProbeResponse {
        directory_revision: Default::default(),
        incarnation: get_cluster().incarnations.borrow().get(&node).copied(),
        is_recovering: acceptor.is_some_and(|acceptor| acceptor.is_recovering()),
        abnormal_links: links.monitor.borrow().list_abnormal_links(),
        scheduling_delay: links.get_scheduling_delay(),
        ..ProbeResponse::default()
    }
}
