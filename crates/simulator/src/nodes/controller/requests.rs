//! Connects the controller's handling of requests to the simulated Raft, network and clock.

use std::rc::Rc;
use std::time::Duration;

use tenure_controller::catalog::{Catalog, Command, DatabaseCommand, Effect};
use tenure_controller::planner::{self, Reply};
use tenure_controller::raft::ReplicaError;
use tenure_controller::requests::{self, ProvenLinks, RequestError, Watchers};
use tenure_protocol::messages::controller::{
    ControllerError, ControllerRequest, ControllerResponse, WriterRequest,
};
use tenure_protocol::{DatabaseId, NodeId, Peer};

use super::leader::{CALL_TIMEOUT, Leader};
use super::raft::draw_quorum_round_trip;
use crate::cluster::get_cluster;
use crate::coverage::{Event, record_event};
use crate::network::Call;
use crate::nodes::links::{CheckLinks, Links};
use crate::runtime::random::draw_bool;
use crate::runtime::{NodeIndex, get_current_node, sleep};

impl Call for ControllerRequest {
    /// Unlike a [`Leader`], a follower has it too.
    type Server = Links;
    type Response = Result<ControllerResponse, ControllerError>;

    async fn handle(self, _: Rc<Links>, _: NodeIndex) -> Self::Response {
        let (cluster, node) = (get_cluster(), get_current_node());
        let leader = cluster.raft.get_leader();
        if leader.node == node && leader.has_quorum() {
            let renewed_database = match self {
                Self::Writer {
                    database,
                    request: WriterRequest::RenewTerm { .. },
                    ..
                } => Some(database),
                _ => None,
            };
            let response = requests::answer_request(&*leader, self).await;
            // The catalog may have dropped a candidate that served, which the writer has yet to learn.
            if let Some(id) = renewed_database.filter(|_| draw_bool(50)) {
                leader.check_head(id).await;
            }
            return response;
        }
        let knows_leader = leader.node != node && !cluster.network.is_blocked(leader.node, node);
        let leader_address = knows_leader.then(|| leader.node.get_peer().address);
        Err(ControllerError::NotLeader { leader_address })
    }
}

impl requests::Leader for Leader {
    fn read_catalog<T>(&self, reader: impl FnOnce(&Catalog) -> T) -> T {
        reader(&self.catalog.borrow())
    }

    async fn confirm_leadership(&self) -> Result<(), RequestError> {
        sleep(draw_quorum_round_trip(self.node)).await;
        Ok((self.has_quorum().then_some(())).ok_or(ReplicaError::Unavailable)?)
    }

    async fn commit_command(&self, command: Command) -> Result<Effect, RequestError> {
        let outcome = self.propose_command(command).await;
        let effect = outcome.ok_or(ReplicaError::Unavailable)??;
        if effect == Effect::CandidateContested {
            record_event(Event::CandidateContested);
        }
        Ok(effect)
    }

    fn get_watchers(&self) -> &Watchers {
        &self.watchers
    }

    fn get_proven_links(&self) -> &ProvenLinks {
        &self.proven_links
    }

    /// The simulated page servers have no limit, so every wake is admitted.
    async fn request_wake(&self, id: DatabaseId, gateway: &NodeId) -> Result<(), RequestError> {
        self.placer.record_waking_gateway(id, gateway);
        let command = Command::Database(id, DatabaseCommand::Wake);
        self.commit_command(command).await.map(drop)
    }

    fn finish_wake(&self, _: DatabaseId) {}

    fn suspect_writer(&self, id: DatabaseId, gateway: NodeId) {
        self.update_planner(id, |planner| planner.suspect_writer(gateway));
    }

    fn expedite_database(&self, id: DatabaseId) {
        self.update_planner(id, |_| {});
    }

    fn request_probe(&self, node: NodeId) {
        self.detector.borrow_mut().request_probe(&node);
        self.request_detector_turn();
    }

    async fn call_node(&self, call: planner::Call) -> Option<Reply> {
        self.execute_call(call).await
    }

    async fn check_links(&self, node: Peer, peers: Vec<Peer>) -> Option<Vec<Option<Duration>>> {
        self.call_peer(&node, CheckLinks(peers), CALL_TIMEOUT).await
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> {
        sleep(duration)
    }
}
