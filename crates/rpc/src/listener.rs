//! Accepts connections and tells which service and shard each is for.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tenure_protocol::{Service, ServiceKind};
use tokio::net::{TcpListener, TcpStream, ToSocketAddrs};
use tokio::task::JoinSet;

use crate::channel::{Receiver, Sender, open_channel};
use crate::handshake::{HANDSHAKE_TIMEOUT, Preamble, authenticate_client};
use crate::socket::Socket;
use crate::{CallerId, ClusterSecret, RpcError, call, relay};

/// The most connections that may be waiting to send their preamble. Others stay in the backlog.
const MAX_PENDING_CONNECTIONS: usize = 1024;
/// The pause after a failed `accept`, which usually means that descriptors have run out.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Debug)]
pub struct Listener {
    socket: TcpListener,
    secret: ClusterSecret,
    pending: JoinSet<Result<Incoming, RpcError>>,
}

impl Listener {
    pub async fn bind(address: impl ToSocketAddrs, secret: ClusterSecret) -> io::Result<Self> {
        Ok(Self::new(TcpListener::bind(address).await?, secret))
    }

    pub fn new(socket: TcpListener, secret: ClusterSecret) -> Self {
        Self {
            socket,
            secret,
            pending: JoinSet::new(),
        }
    }

    pub fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Returns the next connection that has sent a valid preamble. Cancellation loses none.
    pub async fn accept(&mut self) -> Incoming {
        loop {
            tokio::select! {
                accepted = self.socket.accept(), if self.pending.len() < MAX_PENDING_CONNECTIONS => {
                    match accepted {
                        Ok((socket, _)) => drop(self.pending.spawn(read_incoming(socket, self.secret.clone()))),
                        Err(error) => {
                            tracing::warn!(%error, "cannot accept a connection");
                            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                        }
                    }
                }
                Some(Ok(result)) = self.pending.join_next() => match result {
                    Ok(incoming) => return incoming,
                    Err(error) => tracing::debug!(%error, "rejected a connection"),
                },
            }
        }
    }
}

async fn read_incoming(mut socket: TcpStream, secret: ClusterSecret) -> Result<Incoming, RpcError> {
    let preamble = tokio::time::timeout(HANDSHAKE_TIMEOUT, Preamble::read(&mut socket)).await??;
    Ok(Incoming {
        socket: socket.into_std()?,
        preamble,
        secret,
    })
}

/// A connection that is not yet authenticated or tied to a runtime, so it can move to its shard's
/// thread. Dropping it refuses it.
#[derive(Debug)]
pub struct Incoming {
    socket: std::net::TcpStream,
    preamble: Preamble,
    secret: ClusterSecret,
}

impl Incoming {
    pub fn get_service(&self) -> ServiceKind {
        self.preamble.service
    }

    pub fn get_caller(&self) -> CallerId {
        self.preamble.caller
    }

    pub fn get_shard(&self) -> u16 {
        self.preamble.shard
    }

    /// Returns false if either end has not registered.
    pub fn is_from_other_cluster(&self) -> bool {
        let cluster_ids = [self.secret.get_cluster_id(), self.preamble.cluster_id];
        cluster_ids[0] != cluster_ids[1] && !cluster_ids.contains(&0)
    }

    /// Authenticates the peer and opens the stream service `S` on the current runtime.
    pub async fn accept_stream<S: Service>(
        self,
    ) -> Result<(Sender<S::Response>, Receiver<S::Request>), RpcError> {
        let secret = self.secret.clone();
        Ok(open_channel(
            self.authenticate(S::KIND).await?,
            &secret,
            None,
        ))
    }

    /// Authenticates the peer and answers its calls until the connection closes.
    ///
    /// Calls run concurrently within this future, and are dropped when the connection closes. A
    /// handler must spawn any work that has to finish regardless.
    pub async fn serve_calls<S: Service, F: Future<Output = S::Response>>(
        self,
        handler: impl FnMut(S::Request) -> F,
    ) {
        let secret = self.secret.clone();
        let error = match self.authenticate(S::KIND).await {
            Ok(socket) => call::serve_calls::<S, F>(socket, &secret, handler).await,
            Err(error) => error,
        };
        tracing::debug!(service = ?S::KIND, %error, "connection ended");
    }

    /// Authenticates the peer and passes its connection on to the node that it names.
    pub async fn serve_relay(self) {
        let secret = self.secret.clone();
        let result = match self.authenticate(ServiceKind::Relay).await {
            Ok(socket) => relay::serve_relay(socket, &secret).await,
            Err(error) => Err(error),
        };
        tracing::debug!(?result, "a relayed connection ended");
    }

    async fn authenticate(self, service: ServiceKind) -> Result<Socket, RpcError> {
        if self.preamble.service != service {
            return Err(RpcError::UnknownProtocol);
        }
        let socket = TcpStream::from_std(self.socket)?;
        authenticate_client(socket, self.preamble, &self.secret).await
    }
}
