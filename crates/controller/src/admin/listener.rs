//! Serves the Admin API over HTTPS if the controller has a certificate, and otherwise over HTTP.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::serve::{Listener, ListenerExt};
use tenure_node::{get_max_http_connection_count, serve_http};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::server::TlsStream;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Further connections stay in the backlog.
const MAX_HANDSHAKE_COUNT: usize = 256;

pub(crate) async fn serve_api(
    listener: TcpListener,
    tls_config: Option<ServerConfig>,
    api: Router,
) -> Infallible {
    let listener = listener.tap_io(|socket| drop(socket.set_nodelay(true)));
    let Some(tls_config) = tls_config else {
        return serve_http(listener, api).await;
    };
    let listener = TlsListener {
        listener,
        acceptor: Arc::new(tls_config).into(),
        handshakes: JoinSet::new(),
    };
    serve_http(listener, api).await
}

/// Runs handshakes concurrently, so a slow client delays no other.
struct TlsListener<L> {
    listener: L,
    acceptor: TlsAcceptor,
    handshakes: JoinSet<io::Result<(TlsStream<TcpStream>, SocketAddr)>>,
}

impl<L: Listener<Io = TcpStream, Addr = SocketAddr>> Listener for TlsListener<L> {
    type Io = TlsStream<TcpStream>;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, Self::Addr) {
        let max_count = MAX_HANDSHAKE_COUNT.min(get_max_http_connection_count());
        loop {
            let has_capacity = self.handshakes.len() < max_count;
            tokio::select! {
                (socket, address) = self.listener.accept(), if has_capacity => {
                    let handshake = timeout(HANDSHAKE_TIMEOUT, self.acceptor.accept(socket));
                    self.handshakes.spawn(async move { Ok((handshake.await??, address)) });
                }
                Some(result) = self.handshakes.join_next() => match result.map_err(io::Error::from).flatten() {
                    Ok(connection) => return connection,
                    Err(error) => tracing::debug!(%error, "an admin client's TLS handshake failed"),
                },
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }
}
