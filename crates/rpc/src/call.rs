//! Request and response over a channel. Each message is paired with its call's id.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use smol_str::SmolStr;
use tenure_protocol::Service;
use tokio::sync::oneshot;

use crate::channel::{Receiver, Sender, open_channel};
use crate::handshake::connect_channel;
use crate::socket::Socket;
use crate::{ClusterSecret, Endpoint, RpcError};

/// A server stops reading a connection that has this many calls in progress.
const MAX_CONCURRENT_CALLS: usize = 32_768;

type CallId = u64;

/// Makes calls to one endpoint. It connects on first use and again after a failure, and never
/// repeats a call. Clones share the connection, which closes with the last of them.
pub struct Client<S: Service> {
    shared: Arc<ClientShared<S>>,
}

struct ClientShared<S: Service> {
    endpoint: Endpoint,
    relay: Option<SmolStr>,
    secret: ClusterSecret,
    connection: tokio::sync::Mutex<Option<Connection<S>>>,
}

struct Connection<S: Service> {
    sender: Sender<(CallId, S::Request)>,
    pending_calls: Arc<PendingCalls<S::Response>>,
    next_call_id: CallId,
}

impl<S: Service> Drop for Connection<S> {
    fn drop(&mut self) {
        self.sender.close();
    }
}

/// The calls that await a response, or `None` once the connection has closed.
struct PendingCalls<R>(Mutex<Option<FxHashMap<CallId, oneshot::Sender<R>>>>);

impl<R> PendingCalls<R> {
    fn remove(&self, id: CallId) -> Option<oneshot::Sender<R>> {
        self.0.lock().as_mut()?.remove(&id)
    }
}

/// Removes a call's entry when its caller stops waiting.
struct CallGuard<R>(Arc<PendingCalls<R>>, CallId);

impl<R> Drop for CallGuard<R> {
    fn drop(&mut self) {
        self.0.remove(self.1);
    }
}

impl<S: Service> Client<S> {
    pub fn new(endpoint: Endpoint, secret: ClusterSecret) -> Self {
        Self::with_relay(endpoint, None, secret)
    }

    /// Connects through the node at address `relay`, if there is one.
    pub fn with_relay(endpoint: Endpoint, relay: Option<SmolStr>, secret: ClusterSecret) -> Self {
        Self {
            shared: Arc::new(ClientShared {
                endpoint,
                relay,
                secret,
                connection: None.into(),
            }),
        }
    }

    pub fn get_endpoint(&self) -> &Endpoint {
        &self.shared.endpoint
    }

    /// Sends `request` once. After any error but [`RpcError::Refused`], it may have been executed.
    pub async fn call(
        &self,
        request: &S::Request,
        timeout: Duration,
    ) -> Result<S::Response, RpcError> {
        let exchange = async {
            let (response_sender, response) = oneshot::channel();
            let _guard = self.send_request(request, response_sender).await?;
            response.await.map_err(|_| RpcError::Closed)
        };
        tokio::time::timeout(timeout, exchange).await?
    }

    async fn send_request(
        &self,
        request: &S::Request,
        response_sender: oneshot::Sender<S::Response>,
    ) -> Result<CallGuard<S::Response>, RpcError> {
        let mut slot = self.shared.connection.lock().await;
        let connection = match slot
            .take()
            .filter(|connection| !connection.sender.is_closed())
        {
            Some(connection) => slot.insert(connection),
            None => slot.insert(Box::pin(self.connect()).await?),
        };
        let id = connection.next_call_id;
        connection.next_call_id += 1;
        connection
            .pending_calls
            .0
            .lock()
            .as_mut()
            .ok_or(RpcError::Closed)?
            .insert(id, response_sender);
        connection.sender.send_as(&(id, request));
        Ok(CallGuard(Arc::clone(&connection.pending_calls), id))
    }

    async fn connect(&self) -> Result<Connection<S>, RpcError> {
        let (endpoint, secret) = (&self.shared.endpoint, &self.shared.secret);
        let relay = self.shared.relay.as_ref();
        let (sender, receiver) = connect_channel(endpoint, relay, S::KIND, secret).await?;
        let pending_calls = Arc::new(PendingCalls(Mutex::new(Some(FxHashMap::default()))));
        tokio::spawn(dispatch_responses::<S>(
            receiver,
            Arc::clone(&pending_calls),
        ));
        Ok(Connection {
            sender,
            pending_calls,
            next_call_id: 0,
        })
    }
}

impl<S: Service> Clone for Client<S> {
    fn clone(&self) -> Self {
        Self {
            shared: Arc::clone(&self.shared),
        }
    }
}

impl<S: Service> std::fmt::Debug for Client<S> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_tuple("Client")
            .field(&self.shared.endpoint)
            .finish()
    }
}

async fn dispatch_responses<S: Service>(
    mut receiver: Receiver<(CallId, S::Response)>,
    pending_calls: Arc<PendingCalls<S::Response>>,
) {
    while let Ok((id, response)) = receiver.receive().await {
        if let Some(caller) = pending_calls.remove(id) {
            let _ = caller.send(response);
        }
    }
    drop(receiver);
    pending_calls.0.lock().take();
}

/// Answers calls until the connection fails, and returns the failure.
pub(crate) async fn serve_calls<S: Service, F: Future<Output = S::Response>>(
    socket: Socket,
    secret: &ClusterSecret,
    mut handler: impl FnMut(S::Request) -> F,
) -> RpcError {
    let (sender, mut receiver) =
        open_channel::<(CallId, S::Response), (CallId, S::Request)>(socket, secret, None);
    let mut calls = FuturesUnordered::new();
    loop {
        tokio::select! {
            biased;
            Some(response) = calls.next() => sender.send(&response),
            received = receiver.receive(), if calls.len() < MAX_CONCURRENT_CALLS => match received {
                Ok((id, request)) => {
                    let response = handler(request);
                    calls.push(async move { (id, response.await) });
                }
                Err(error) => return error,
            },
        }
    }
}
