//! One HTTP connection, from its TLS handshake to its close.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use hyper::header::{self, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::Connection;
use crate::limits::{ALLOWANCE_SIZE, ConnectionSlot};
use crate::shard::Shard;
use crate::startup::{STARTUP_TIMEOUT, StartupConfig};
use crate::wire::Socket;

/// Above the 60 s for which load balancers commonly keep an idle connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
/// Closing an idle connection can lose a request in transit. So a process that takes no more connections
/// first waits at least this long for the client to close it, or for a response that can say `close`.
const CLOSE_DELAY: Duration = Duration::from_secs(5);
const TLS_HANDSHAKE_RECORD_TYPE: u8 = 22;

pub(crate) async fn serve_connection(
    shard: Rc<Shard>,
    config: Arc<StartupConfig>,
    socket: TcpStream,
    slot: ConnectionSlot,
    address: SocketAddr,
) {
    let negotiation = Box::pin(timeout(STARTUP_TIMEOUT, negotiate_tls(&config, socket)));
    let Ok(Ok((socket, is_encrypted))) = negotiation.await else {
        return;
    };
    let connection = &Connection {
        shard,
        config,
        slot,
        address,
        is_encrypted,
    };
    let is_closing = || {
        connection.shard.has_successor()
            || connection.config.session_counter.is_refusing()
            || connection.slot.check_admission().is_err()
    };
    let service = service_fn(async |request| {
        let mut response = connection.answer_request(request).await;
        if is_closing() || connection.shard.node.is_draining() {
            (response.headers_mut()).insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        Ok::<_, Infallible>(response)
    });
    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(ALLOWANCE_SIZE);
    let mut server = pin!(builder.serve_connection(TokioIo::new(socket), service));
    let mut was_closing = false;
    while timeout(CLOSE_DELAY, server.as_mut()).await.is_err() {
        if std::mem::replace(&mut was_closing, is_closing()) {
            server.as_mut().graceful_shutdown();
        }
    }
}

/// Like the SQL port, this one takes both kinds of client. Returns whether this one uses TLS.
async fn negotiate_tls(
    config: &StartupConfig,
    socket: TcpStream,
) -> std::io::Result<(Box<dyn Socket>, bool)> {
    let mut first_byte = [0];
    if let Some(tls) = &config.tls
        && socket.peek(&mut first_byte).await? > 0
        && first_byte == [TLS_HANDSHAKE_RECORD_TYPE]
    {
        let socket: Box<dyn Socket> = Box::new(socket);
        return Ok((
            Box::new(tls.run_handshake(&tls.http_acceptor, socket).await?),
            true,
        ));
    }
    Ok((Box::new(socket), false))
}
