//! Clients of one service, created on first use.

use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tenure_protocol::Service;
use tenure_protocol::messages::links::NetworkPath;

use crate::{Client, ClusterSecret, Endpoint, RpcError};

/// Has one connection for each path and shard.
#[derive(Debug)]
pub struct ClientPool<S: Service> {
    secret: ClusterSecret,
    clients: Mutex<FxHashMap<(NetworkPath, u16), Client<S>>>,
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
        path: &NetworkPath,
        shard: u16,
        request: &S::Request,
        timeout: Duration,
    ) -> Result<S::Response, RpcError> {
        let create_client = || {
            let endpoint = Endpoint::new(path.address.clone(), shard);
            Client::with_relay(endpoint, path.relay.clone(), self.secret.clone())
        };
        let key = (path.clone(), shard);
        let client = self
            .clients
            .lock()
            .entry(key)
            .or_insert_with(create_client)
            .clone();
        client.call(request, timeout).await
    }

    /// Closes the connections on the other paths, once their calls have ended.
    pub fn retain_paths(&self, is_needed: impl Fn(&NetworkPath) -> bool) {
        self.clients.lock().retain(|(path, _), _| is_needed(path));
    }
}
