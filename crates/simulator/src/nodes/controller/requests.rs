//! Connects the controller's handling of requests to the simulated Raft, network and clock.

use std::rc::Rc;
use std::time::Duration;

use tenure_controller::catalog::{Catalog, Command, DatabaseCommand, Effect};
use tenure_controller::planner::{self, Planner, Reply};
use tenure_controller::raft::ReplicaError;
use tenure_controller::requests::{self, RequestError, Watchers};
use tenure_protocol::messages::controller::{
    ControllerError, ControllerRequest, ControllerResponse,
};
use tenure_protocol::{DatabaseId, NodeId};

use super::leader::{Leader, execute_call};
use crate::cluster::get_cluster;
use crate::coverage::{Event, record_event};
use crate::network::Call;
use crate::runtime::{NodeIndex, sleep};

impl Call for ControllerRequest {
    type Server = Leader;
    type Response = Result<ControllerResponse, ControllerError>;

    async fn handle(self, leader: Rc<Leader>, _: NodeIndex) -> Self::Response {
        if !leader.has_quorum() {
            return Err(RequestError::from(ReplicaError::Unavailable).into());
        }
        requests::answer_request(&*leader, self).await
    }
}

impl requests::Leader for Leader {
    fn read_catalog<T>(&self, reader: impl FnOnce(&Catalog) -> T) -> T {
        reader(&self.catalog.borrow())
    }

    async fn confirm_leadership(&self) -> Result<(), RequestError> {
        sleep(get_cluster().network.draw_delay() * 2).await;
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

    /// The simulated page servers have no limit, so every wake is admitted.
    async fn request_wake(&self, id: DatabaseId) -> Result<(), RequestError> {
        let command = Command::Database(id, DatabaseCommand::Wake);
        self.commit_command(command).await.map(drop)
    }

    fn finish_wake(&self, _: DatabaseId) {}

    fn suspect_writer(&self, id: DatabaseId) {
        self.update_planner(id, Planner::suspect_writer);
    }

    fn request_probe(&self, _: NodeId) {}

    async fn call_node(&self, call: planner::Call) -> Option<Reply> {
        execute_call(call).await
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> {
        sleep(duration)
    }
}
