//! Calls the controller's leader, whichever replica that is.
//!
//! The configured addresses only have to lead to one live controller. It names the leader, which
//! may be a replacement at an address that this node was never given.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tenure_protocol::CatalogId;
use tenure_protocol::messages::controller::{
    ControllerError, ControllerRequest, ControllerResponse, ControllerService,
};
use tenure_rpc::{Backoff, Client, ClusterSecret, Endpoint};

/// How long one replica may take to answer. A controller that waits on behalf of a caller, as for
/// `GetRoute`, answers `Unavailable` before this.
pub const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(1500);

/// Clones share their connections, which run on the runtime of the first call.
#[derive(Clone, Debug)]
pub struct ControllerClient {
    secret: ClusterSecret,
    configured_count: usize,
    replicas: Arc<Mutex<Replicas>>,
    /// The only catalog that may decide the requests.
    pub(crate) catalog_id: Arc<Mutex<Option<CatalogId>>>,
}

#[derive(Debug)]
struct Replicas {
    /// The configured controllers, then at most one that was named as the leader.
    clients: Vec<Client<ControllerService>>,
    leader_index: usize,
}

impl ControllerClient {
    /// # Panics
    /// If `addresses` is empty.
    pub fn new(addresses: &[String], secret: &ClusterSecret) -> Self {
        assert!(
            !addresses.is_empty(),
            "a cluster has at least one controller"
        );
        let connect = |address| Client::new(Endpoint::new(address, 0), secret.clone());
        let replicas = Replicas {
            clients: addresses.iter().map(connect).collect(),
            leader_index: 0,
        };
        Self {
            secret: secret.clone(),
            configured_count: addresses.len(),
            replicas: Arc::new(replicas.into()),
            catalog_id: Arc::default(),
        }
    }

    /// Returns a client whose requests only `catalog`, or a restoration of it, decides.
    #[must_use]
    pub fn with_catalog(mut self, catalog: CatalogId) -> Self {
        self.catalog_id = Arc::new(Some(catalog).into());
        self
    }

    /// Repeats `request` until a leader decides it. The error is never `NotLeader` or
    /// `Unavailable`. A caller with a deadline wraps this in a timeout.
    pub async fn call(
        &self,
        request: &ControllerRequest,
    ) -> Result<ControllerResponse, ControllerError> {
        let mut backoff = Backoff::default();
        loop {
            for _ in 0..self.configured_count {
                let (index, client) = {
                    let replicas = self.replicas.lock();
                    let index = replicas.leader_index;
                    (index, replicas.clients[index].clone())
                };
                let call = (*self.catalog_id.lock(), request.clone());
                let leader_address = match client.call(&call, ATTEMPT_TIMEOUT).await {
                    Ok(Err(ControllerError::Unavailable(reason))) => {
                        tracing::debug!(reason, "the controller cannot decide yet");
                        break;
                    }
                    Ok(Err(ControllerError::NotLeader { leader_address })) => leader_address,
                    Ok(result) => return result,
                    Err(error) => {
                        tracing::debug!(index, %error, "cannot reach a controller");
                        None
                    }
                };
                self.choose_next_replica(index, leader_address.as_deref());
            }
            backoff.wait().await;
        }
    }

    fn choose_next_replica(&self, failed_index: usize, leader_address: Option<&str>) {
        let replicas = &mut *self.replicas.lock();
        // Another call may already have found the leader.
        if replicas.leader_index != failed_index {
            return;
        }
        let clients = &mut replicas.clients;
        let Some(address) = leader_address else {
            replicas.leader_index = (failed_index + 1) % clients.len();
            return;
        };
        let is_leader = |client: &Client<_>| client.get_endpoint().address == address;
        replicas.leader_index = clients.iter().position(is_leader).unwrap_or_else(|| {
            clients.truncate(self.configured_count);
            clients.push(Client::new(Endpoint::new(address, 0), self.secret.clone()));
            self.configured_count
        });
    }
}
