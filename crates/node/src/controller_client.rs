//! Calls the controllers' leader, whichever replica that is.

use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use smol_str::SmolStr;
use tenure_protocol::CatalogId;
use tenure_protocol::messages::controller::{
    ControllerError, ControllerRequest, ControllerResponse, ControllerService,
};
use tenure_protocol::messages::links::{NetworkPath, PingService};
use tenure_rpc::{Backoff, ClientPool, ClusterSecret, Endpoint, RpcError};

use crate::links::{LeaderSearch, Links};

/// How long one replica may be silent. A controller that waits on behalf of a caller, as for
/// `GetRoute`, answers `Unavailable` before this, unless its majority is slow.
pub const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(1500);
/// Above the longest time that a leader with a slow majority takes for a request.
const MAX_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(6);
/// The last part of [`ATTEMPT_TIMEOUT`], in which an answer to a ping extends the attempt.
const PING_TIMEOUT: Duration = Duration::from_millis(400);

/// Clones share their connections, which run on the runtime of the first call.
#[derive(Clone, Debug)]
pub struct ControllerClient {
    addresses: Arc<[SmolStr]>,
    clients: Arc<ClientPool<ControllerService>>,
    ping_clients: Arc<ClientPool<PingService>>,
    /// The path of the latest attempt of any call.
    pub(crate) latest_path: Arc<Mutex<Option<NetworkPath>>>,
    pub(crate) links: Option<Arc<Links>>,
    /// The only catalog that may decide the requests.
    pub(crate) catalog_id: Arc<Mutex<Option<CatalogId>>>,
}

impl ControllerClient {
    /// # Panics
    /// If `addresses` is empty.
    pub fn new(addresses: &[String], secret: &ClusterSecret) -> Self {
        assert!(
            !addresses.is_empty(),
            "a cluster has at least one controller"
        );
        Self {
            addresses: addresses.iter().map(SmolStr::from).collect(),
            clients: Arc::new(ClientPool::new(secret)),
            ping_clients: Arc::new(ClientPool::new(secret)),
            latest_path: Arc::default(),
            links: None,
            catalog_id: Arc::default(),
        }
    }

    /// Returns a client whose requests only `catalog`, or a restoration of it, decides.
    #[must_use]
    pub fn with_catalog(mut self, catalog: CatalogId) -> Self {
        self.catalog_id = Arc::new(Some(catalog).into());
        self
    }

    /// A leader that is paused or cut off refuses nothing, so its successor's probe ends the attempt.
    async fn send_attempt(
        &self,
        path: &NetworkPath,
        request: &ControllerRequest,
    ) -> Result<Result<ControllerResponse, ControllerError>, RpcError> {
        let call = (*self.catalog_id.lock(), request.clone());
        let (endpoint, relay) = (Endpoint::new(path.address.clone(), 0), path.relay.clone());
        let successor = (self.links.as_ref()).map(|it| it.wait_for_other_leader(&path.address));
        tokio::select! {
            biased;
            result = self.clients.call(endpoint, relay, &call, MAX_ATTEMPT_TIMEOUT) => result,
            error = self.wait_for_silence(path) => Err(error),
            Some(()) = OptionFuture::from(successor) => Err(RpcError::Closed),
        }
    }

    async fn wait_for_silence(&self, path: &NetworkPath) -> RpcError {
        loop {
            tokio::time::sleep(ATTEMPT_TIMEOUT - PING_TIMEOUT).await;
            let deadline = tokio::time::Instant::now() + PING_TIMEOUT;
            let (endpoint, relay) = (Endpoint::new(path.address.clone(), 0), path.relay.clone());
            if let Err(error) = self
                .ping_clients
                .call(endpoint, relay, &(), PING_TIMEOUT)
                .await
            {
                tokio::time::sleep_until(deadline).await;
                return error;
            }
        }
    }

    /// Repeats `request` until a leader decides it. The error is never `NotLeader` or
    /// `Unavailable`.
    pub async fn call(
        &self,
        request: &ControllerRequest,
    ) -> Result<ControllerResponse, ControllerError> {
        self.repeat_request(request, &mut None).await
    }

    /// Like `call`, but fails at `deadline` with `Unavailable` and the cause of the last attempt's failure.
    pub async fn call_until(
        &self,
        request: &ControllerRequest,
        deadline: tokio::time::Instant,
    ) -> Result<ControllerResponse, ControllerError> {
        let mut reason = None;
        let result = tokio::time::timeout_at(deadline, self.repeat_request(request, &mut reason));
        result.await.unwrap_or_else(|_| {
            let reason = reason.unwrap_or_else(|| "no controller is reachable".into());
            Err(ControllerError::Unavailable(reason))
        })
    }

    /// `last_reason` is set while the last attempt's response is `Unavailable`.
    async fn repeat_request(
        &self,
        request: &ControllerRequest,
        last_reason: &mut Option<String>,
    ) -> Result<ControllerResponse, ControllerError> {
        let mut search = LeaderSearch::new(&self.addresses, self.latest_path.lock().clone());
        let mut backoff = Backoff::default();
        let mut is_mismatch_logged = false;
        loop {
            for _ in 0..self.addresses.len() {
                let path =
                    search.choose_path(self.links.as_ref().and_then(|it| it.get_leader_path()));
                *self.latest_path.lock() = Some(path.clone());
                let result = self.send_attempt(&path, request).await;
                *last_reason = None;
                match result {
                    Ok(Err(ControllerError::Unavailable(reason))) => {
                        tracing::debug!(reason, "the controller cannot decide yet");
                        *last_reason = Some(reason);
                        break;
                    }
                    Ok(Err(ControllerError::NotLeader { leader_address })) => {
                        search.record_redirect(leader_address);
                    }
                    Ok(result) => return result,
                    Err(error @ RpcError::NoCommonVersion { .. }) if !is_mismatch_logged => {
                        tracing::error!("cannot use the controller at {}: {error}", path.address);
                        is_mismatch_logged = true;
                        search.record_failure();
                    }
                    Err(error) => {
                        tracing::debug!(?path, %error, "cannot reach a controller");
                        search.record_failure();
                    }
                }
            }
            backoff.wait().await;
        }
    }
}
