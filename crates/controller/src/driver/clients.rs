//! The controller's connections to other nodes, one for each service and endpoint.

use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tenure_protocol::messages::acceptor_control::AcceptorControlService;
use tenure_protocol::messages::compute_control::ComputeControlService;
use tenure_protocol::messages::controller::ControllerService;
use tenure_protocol::messages::gateway_control::GatewayControlService;
use tenure_protocol::messages::page_server::{
    PageServerError, PageServerRequest, PageServerResponse, PageServerService,
};
use tenure_protocol::messages::probe::{ProbeService, TrustDiskService};
use tenure_protocol::{Peer, Service};
use tenure_rpc::{Client, ClusterSecret, Endpoint, RpcError};

use super::Controller;
use crate::catalog::Catalog;
use crate::planner::{Call, Reply};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// For the calls that wait on the object store.
pub(crate) const STORAGE_CALL_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct ClientPool<S: Service> {
    secret: ClusterSecret,
    clients: Mutex<FxHashMap<Endpoint, Client<S>>>,
}

impl<S: Service> ClientPool<S> {
    fn new(secret: &ClusterSecret) -> Self {
        Self {
            secret: secret.clone(),
            clients: Mutex::default(),
        }
    }

    pub async fn call(
        &self,
        endpoint: impl Into<Endpoint>,
        request: &S::Request,
        timeout: Duration,
    ) -> Result<S::Response, RpcError> {
        let client = self
            .clients
            .lock()
            .entry(endpoint.into())
            .or_insert_with_key(|endpoint| Client::new(endpoint.clone(), self.secret.clone()))
            .clone();
        client.call(request, timeout).await
    }
}

pub(crate) struct NodeClients {
    pub acceptors: ClientPool<AcceptorControlService>,
    pub compute: ClientPool<ComputeControlService>,
    pub controllers: ClientPool<ControllerService>,
    pub gateways: ClientPool<GatewayControlService>,
    page_servers: ClientPool<PageServerService>,
    pub probes: ClientPool<ProbeService>,
    pub trust: ClientPool<TrustDiskService>,
}

impl NodeClients {
    pub fn new(secret: &ClusterSecret) -> Self {
        Self {
            acceptors: ClientPool::new(secret),
            compute: ClientPool::new(secret),
            controllers: ClientPool::new(secret),
            gateways: ClientPool::new(secret),
            page_servers: ClientPool::new(secret),
            probes: ClientPool::new(secret),
            trust: ClientPool::new(secret),
        }
    }
}

impl Controller {
    pub async fn call_page_server(
        &self,
        peer: &Peer,
        request: &PageServerRequest,
        timeout: Duration,
    ) -> Result<Result<PageServerResponse, PageServerError>, RpcError> {
        let call = (self.read_catalog(Catalog::get_id), request.clone());
        self.clients.page_servers.call(peer, &call, timeout).await
    }

    /// Returns `None` if `call` failed.
    pub async fn execute_call(&self, call: &Call) -> Option<Reply> {
        let timeout = match is_storage_call(call) {
            true => STORAGE_CALL_TIMEOUT,
            false => CALL_TIMEOUT,
        };
        let result = match call {
            Call::Compute(peer, shard, request) => {
                let endpoint = Endpoint::new(peer.address.clone(), *shard);
                let response = self.clients.compute.call(endpoint, request, timeout);
                response.await.map(Reply::Compute)
            }
            Call::Acceptor(peer, request) => {
                let response = self.clients.acceptors.call(peer, request, timeout);
                response.await.map(Reply::Acceptor)
            }
            Call::Gateway(peer, request) => {
                let response = self.clients.gateways.call(peer, request, timeout);
                response.await.map(Reply::Gateway)
            }
            Call::PageServer(peer, request) => {
                match self.call_page_server(peer, request, timeout).await {
                    Ok(Err(error)) => {
                        tracing::warn!(node = %peer.id, ?request, %error, "a page server refused");
                        return None;
                    }
                    Ok(Ok(response)) => Ok(Reply::PageServer(response)),
                    Err(error) => Err(error),
                }
            }
        };
        tracing::debug!(?call, ?result, "called a node");
        result.ok()
    }
}

/// Returns whether `call` waits on the object store.
pub(super) fn is_storage_call(call: &Call) -> bool {
    matches!(
        call,
        Call::PageServer(
            _,
            PageServerRequest::Flush { .. }
                | PageServerRequest::CollectGarbage { .. }
                | PageServerRequest::WriteTombstone { .. }
                | PageServerRequest::Delete { .. }
        )
    )
}
