//! Clients of one service, created on first use.

use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use smol_str::SmolStr;
use tenure_protocol::Service;

use crate::{Client, ClusterSecret, Endpoint, RpcError};

type ClientKey = (Endpoint, Option<SmolStr>);

/// Has one connection for each endpoint and relay.
#[derive(Debug)]
pub struct ClientPool<S: Service> {
    secret: ClusterSecret,
    clients: Mutex<FxHashMap<ClientKey, Client<S>>>,
}

impl<S: Service> ClientPool<S> {
    pub fn new(secret: &ClusterSecret) -> Self {
        Self {
            secret: secret.clone(),
            clients: Mutex::default(),
        }
    }

    /// See [`Client::call`].
    pub async fn call(
        &self,
        endpoint: Endpoint,
        relay: Option<SmolStr>,
        request: &S::Request,
        timeout: Duration,
    ) -> Result<S::Response, RpcError> {
        self.get_client((endpoint, relay))
            .call(request, timeout)
            .await
    }

    fn get_client(&self, key: ClientKey) -> Client<S> {
        let mut clients = self.clients.lock();
        if let Some(client) = clients.get(&key) {
            return client.clone();
        }
        let (endpoint, relay) = key.clone();
        clients.retain(|(other, _), _| {
            other.node != endpoint.node || other.min_incarnation >= endpoint.min_incarnation
        });
        let client = Client::with_relay(endpoint, relay, self.secret.clone());
        clients.insert(key, client.clone());
        client
    }

    /// Closes the connections to the other endpoints, once their calls have ended.
    pub fn retain_endpoints(&self, is_needed: impl Fn(&Endpoint) -> bool) {
        (self.clients.lock()).retain(|(endpoint, _), _| is_needed(endpoint));
    }
}
