//! The controller's connections to other nodes, one for each service and endpoint.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use smol_str::SmolStr;
use tenure_protocol::messages::acceptor_control::AcceptorControlService;
use tenure_protocol::messages::compute_control::ComputeControlService;
use tenure_protocol::messages::controller::ControllerService;
use tenure_protocol::messages::gateway_control::GatewayControlService;
use tenure_protocol::messages::links::{LinkCheckService, NetworkPath};
use tenure_protocol::messages::page_server::{
    PageServerError, PageServerRequest, PageServerResponse, PageServerService,
};
use tenure_protocol::messages::probe::{ProbeService, TrustDiskService};
use tenure_protocol::{DatabaseId, Peer, Service};
use tenure_rpc::{Client, ClientPool, ClusterSecret, Endpoint, RpcError};

use super::Controller;
use super::route_announcements::RouteBatchers;
use crate::batcher::Batcher;
use crate::catalog::Catalog;
use crate::planner::{Call, Reply};
use crate::raft::Replica;
use crate::requests::{RequestError, SessionIds};

pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// For the calls that wait on the object store.
pub(crate) const STORAGE_CALL_TIMEOUT: Duration = Duration::from_secs(30);

/// Tells which process a call to a node is for, and how to reach it.
struct Directory {
    replica: Replica<Catalog>,
    /// The paths that the failure detector has chosen instead of the direct one.
    relayed_paths: Mutex<Vec<NetworkPath>>,
}

impl Directory {
    /// Restricts `endpoint` to its node's newest process, and returns it with its relay.
    fn resolve_endpoint(&self, mut endpoint: Endpoint) -> (Endpoint, Option<SmolStr>) {
        let (_, incarnation) = (self.replica).read(|catalog| {
            Some(
                catalog
                    .get_nodes()
                    .get(endpoint.node.as_ref()?)?
                    .incarnation,
            )
        });
        endpoint.min_incarnation = incarnation.unwrap_or_default();
        let path = NetworkPath::choose(&self.relayed_paths.lock(), &endpoint.address);
        (endpoint, path.relay)
    }
}

pub(crate) struct ServiceClients<S: Service> {
    pub pool: ClientPool<S>,
    directory: Arc<Directory>,
}

impl<S: Service> ServiceClients<S> {
    fn new(secret: &ClusterSecret, directory: &Arc<Directory>) -> Self {
        Self {
            pool: ClientPool::new(secret),
            directory: Arc::clone(directory),
        }
    }

    pub async fn call(
        &self,
        endpoint: impl Into<Endpoint>,
        request: &S::Request,
        timeout: Duration,
    ) -> Result<S::Response, RpcError> {
        let (endpoint, relay) = self.directory.resolve_endpoint(endpoint.into());
        self.pool.call(endpoint, relay, request, timeout).await
    }
}

pub(super) type SessionListing = Result<Arc<SessionIds>, RequestError>;

pub(crate) struct NodeClients {
    pub acceptors: ServiceClients<AcceptorControlService>,
    pub compute: ServiceClients<ComputeControlService>,
    pub controllers: ServiceClients<ControllerService>,
    pub gateways: ServiceClients<GatewayControlService>,
    pub link_checks: ServiceClients<LinkCheckService>,
    pub(super) page_servers: ServiceClients<PageServerService>,
    pub probes: ServiceClients<ProbeService>,
    pub trust: ServiceClients<TrustDiskService>,
    pub(super) session_batcher: Arc<Batcher<DatabaseId, SessionListing>>,
    pub(super) route_batchers: RouteBatchers,
    directory: Arc<Directory>,
}

impl NodeClients {
    pub fn new(secret: &ClusterSecret, replica: &Replica<Catalog>) -> Self {
        let directory = Arc::new(Directory {
            replica: replica.clone(),
            relayed_paths: Mutex::default(),
        });
        Self {
            acceptors: ServiceClients::new(secret, &directory),
            compute: ServiceClients::new(secret, &directory),
            controllers: ServiceClients::new(secret, &directory),
            gateways: ServiceClients::new(secret, &directory),
            link_checks: ServiceClients::new(secret, &directory),
            page_servers: ServiceClients::new(secret, &directory),
            probes: ServiceClients::new(secret, &directory),
            trust: ServiceClients::new(secret, &directory),
            session_batcher: Arc::default(),
            route_batchers: RouteBatchers::default(),
            directory,
        }
    }

    pub fn set_relayed_paths(&self, paths: Vec<NetworkPath>) {
        *self.directory.relayed_paths.lock() = paths;
    }
}

impl Controller {
    /// Returns a client with a connection of its own, which reaches the node's newest process.
    pub fn create_client<S: Service>(&self, peer: &Peer) -> Client<S> {
        let (endpoint, relay) = self.clients.directory.resolve_endpoint(peer.into());
        Client::with_relay(endpoint, relay, self.node.get_secret().clone())
    }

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
    pub async fn execute_call(self: &Arc<Self>, call: &Call) -> Option<Reply> {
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
            Call::AnnounceRoute(gateways, id, route) => {
                return self
                    .announce_route(gateways.clone(), (*id, route.clone()))
                    .await;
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
                | PageServerRequest::WriteAccessRecord(_)
                | PageServerRequest::WriteTombstone { .. }
                | PageServerRequest::Delete { .. }
        )
    )
}
