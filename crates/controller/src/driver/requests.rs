//! Connects the [handling of requests](crate::requests) to Raft, the network and the clock.

use std::sync::Arc;
use std::time::Duration;

use tenure_protocol::messages::controller::ScramVerifier;
use tenure_protocol::messages::controller::{
    ControllerError, ControllerRequest, ControllerResponse,
};
use tenure_protocol::messages::page_server::StoreWrite;
use tenure_protocol::{CatalogId, DatabaseId, NodeId, Peer, Revision};

use super::Controller;
use super::clients::{CALL_TIMEOUT, SessionListing};
use crate::batcher::SharedResult;
use crate::catalog::{Catalog, Command, Effect};
use crate::planner::{Call, Reply};
use crate::requests::{self, ProvenLinks, RequestError, Watchers};

/// Lets the next batch grow while many writers ask for their sessions.
const SESSION_BATCH_DELAY: Duration = Duration::from_millis(20);
const MAX_VALIDATED_ID_COUNT: usize = 16;

impl Controller {
    fn submit_session_listing(self: &Arc<Self>, id: DatabaseId) -> SharedResult<SessionListing> {
        let controller = Arc::clone(self);
        self.clients
            .session_batcher
            .submit_item(id, |mut ids| async move {
                ids.sort_unstable();
                ids.dedup();
                if ids.len() > 1 {
                    tokio::time::sleep(SESSION_BATCH_DELAY).await;
                }
                requests::list_session_ids(&controller, ids)
                    .await
                    .map(Arc::new)
            })
    }

    fn record_validations(&self, generations: &[(DatabaseId, Revision)]) {
        let mut ids = self.validated_ids.lock();
        for (id, _) in generations {
            ids.retain(|it| it != id);
            ids.insert(0, *id);
            ids.truncate(MAX_VALIDATED_ID_COUNT);
        }
    }

    async fn exchange_store_writes(
        self: &Arc<Self>,
        report: Option<(NodeId, StoreWrite)>,
    ) -> Result<ControllerResponse, RequestError> {
        let mut writes = self.read_catalog(|catalog| catalog.get_last_store_writes().clone());
        if let Some((node, write)) = report
            && writes.insert(node.clone(), write) != Some(write)
        {
            self.propose_command(Command::RecordStoreWrite(node, write))
                .await?;
        }
        Ok(ControllerResponse::StoreWrites(Vec::from_iter(writes)))
    }

    pub async fn answer_request(
        self: &Arc<Self>,
        caller: Option<CatalogId>,
        request: ControllerRequest,
    ) -> Result<ControllerResponse, ControllerError> {
        let leadership = self.replica.watch_leadership().borrow().clone();
        let leader_address = match leadership.local_term {
            None => leadership.leader_address.map(Into::into),
            // A leader that is cut off would otherwise keep its callers from its successor.
            Some(_) if !self.has_quorum() => None,
            Some(_) => {
                self.check_sole_process(&request)?;
                if let ControllerRequest::Register(registration) = &request {
                    // A restore must see a second process with the same id.
                    let is_restoring = self.read_catalog(Catalog::is_restoring);
                    self.refusals.remove_refusals(|peer| match is_restoring {
                        true => *peer == registration.peer,
                        false => peer.id == registration.peer.id,
                    });
                    self.check_build(registration)?;
                } else if let ControllerRequest::ReportRefusal(refusal) = request {
                    self.refusals.record_refusal(refusal);
                    return Ok(ControllerResponse::Done);
                }
                self.read_catalog(|catalog| catalog.check_caller(caller, &request))
                    .inspect_err(|_| self.refusals.record_other_catalog(&request))
                    .map_err(RequestError::from)?;
                if let ControllerRequest::ValidateGenerations(generations) = &request {
                    self.record_validations(generations);
                } else if let ControllerRequest::ExchangeStoreWrites(report) = request {
                    return Ok(self.exchange_store_writes(report).await?);
                } else if let ControllerRequest::CheckIncarnation(check) = &request {
                    if self.read_catalog(Catalog::is_restoring) {
                        let name = format!("{}-checks-in-restore", check.peer.id);
                        tenure_node::wait_at_failpoint(&name).await;
                    }
                    let response = requests::answer_request(self, request.clone()).await;
                    // Another process may have registered while the answer was prepared.
                    self.check_sole_process(&request)?;
                    return response;
                }
                return requests::answer_request(self, request).await;
            }
        };
        Err(ControllerError::NotLeader { leader_address })
    }
}

impl requests::Leader for Arc<Controller> {
    fn read_catalog<T>(&self, reader: impl FnOnce(&Catalog) -> T) -> T {
        Controller::read_catalog(self, reader)
    }

    fn scan_catalog<T>(&self, reader: impl FnOnce(&Catalog) -> T) -> T {
        Controller::scan_catalog(self, reader)
    }

    async fn confirm_leadership(&self) -> Result<(), RequestError> {
        Controller::confirm_leadership(self).await
    }

    fn get_quorum_timeout(&self) -> Duration {
        self.replica.get_quorum_timeout()
    }

    async fn commit_command(&self, command: Command) -> Result<Effect, RequestError> {
        Ok(self.propose_command(command).await?.1)
    }

    fn find_command(&self, revision: Revision) -> Option<(Command, u64)> {
        let proposal = self.replica.find_command(revision.get_index())?;
        Some((proposal.entry.command, proposal.entry.time.time_us))
    }

    fn list_validated_ids(&self) -> Vec<DatabaseId> {
        self.validated_ids.lock().clone()
    }

    fn find_operator_verifier(&self, user: &str) -> Option<ScramVerifier> {
        self.operator_key.find_verifier(user)
    }

    fn get_watchers(&self) -> &Watchers {
        &self.watchers
    }

    fn get_proven_links(&self) -> &ProvenLinks {
        &self.proven_links
    }

    async fn request_wake(&self, id: DatabaseId, gateway: &NodeId) -> Result<(), RequestError> {
        self.placer.record_waking_gateway(id, gateway);
        Controller::request_wake(self, id).await
    }

    fn finish_wake(&self, id: DatabaseId) {
        self.wakes.finish_wake(id);
    }

    fn suspect_writer(&self, id: DatabaseId, gateway: NodeId) {
        self.work_queue.schedule_database(id, Some(gateway));
    }

    fn expedite_database(&self, id: DatabaseId) {
        self.work_queue.schedule_database(id, None);
    }

    async fn list_session_ids(&self, id: DatabaseId) -> Result<ControllerResponse, RequestError> {
        let result = self
            .submit_session_listing(id)
            .await
            .ok_or(RequestError::Timeout("the gateways"))??;
        Ok(result.build_response(id))
    }

    fn request_probe(&self, node: NodeId) {
        self.failure_detector.lock().request_probe(&node);
        self.probe_requested.notify_one();
    }

    async fn call_node(&self, call: Call) -> Option<Reply> {
        self.execute_call(&call).await
    }

    async fn check_links(&self, node: Peer, peers: Vec<Peer>) -> Option<Vec<Option<Duration>>> {
        self.clients
            .link_checks
            .call(&node, &peers, CALL_TIMEOUT)
            .await
            .ok()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> {
        tokio::time::sleep(duration)
    }
}
