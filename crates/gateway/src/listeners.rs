//! What only one process of a gateway does at a time: it deals connections to the shards, answers
//! other nodes, and keeps the gateway registered.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::OptionFuture;
use socket2::{SockRef, TcpKeepalive};
use tenure_node::{Node, NodeListener, register_listener};
use tenure_protocol::messages::controller::Registration;
use tenure_protocol::messages::gateway_control::GatewayControlService;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;

use crate::process::{Origin, Process, Termination};
use crate::shard::ShardCommand;
use crate::{Error, Options};

const LISTEN_BACKLOG: u32 = 4096;
/// The pause after a failed `accept`, which usually means that descriptors have run out.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// A client whose host has vanished would otherwise hold its lease forever.
const CLIENT_KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(60))
    .with_interval(Duration::from_secs(10));
/// The size of each generation's range of session ids.
pub(crate) const SEQUENCES_PER_GENERATION: u64 = 1_000_000_000_000;

#[derive(Clone, Copy)]
pub(crate) enum ClientProtocol {
    Wire,
    Http,
}

/// `address` is the value of `flag`.
pub(crate) async fn bind_client_listener(
    options: &Options,
    flag: &'static str,
    address: &str,
) -> Result<std::net::TcpListener, Error> {
    let convert_error = |source| Error::Listen {
        address: address.to_owned(),
        source,
    };
    let address = resolve_address(address).await.map_err(convert_error)?;
    options.tls.check_listener(flag, address)?;
    bind_listener(address).map_err(convert_error)
}

/// Serves the listeners whenever [`Process::is_accepting`] is set.
pub(crate) async fn serve_listeners(
    process: &Arc<Process>,
    options: &Options,
) -> Result<Infallible, Error> {
    let (node, sockets) = (&process.node, &process.sockets);
    let local_address = sockets.sql.local_addr()?;
    let sql_address =
        (options.sql_advertise.clone()).or_else(|| get_reachable_address(local_address, node));
    let mut is_accepting = process.is_accepting.subscribe();
    // These outlast the listener, because one of them carries the request for the replacement.
    let mut control_connections = JoinSet::new();
    loop {
        // A wait fails only without a sender, which `process` holds.
        let _ = is_accepting.wait_for(|it| *it).await;
        let mut node_listener = node.start_listener(&sockets.node)?;
        let sql_listener = register_listener(&sockets.sql)?;
        let http_listener = sockets.http.as_ref().map(register_listener).transpose()?;
        tokio::select! {
            biased;
            _ = is_accepting.wait_for(|it| !it) => {}
            result = maintain_registration(process, &sql_address) => return result,
            never = serve_nodes(process, &mut node_listener, &mut control_connections) => return Ok(never),
            never = accept_clients(process, &sql_listener, http_listener.as_ref()) => return Ok(never),
        }
    }
}

/// Registers unless the node has an incarnation, and again whenever the controller has revoked
/// that. The leases of a revoked incarnation are gone, so its sessions close first.
async fn maintain_registration(
    process: &Process,
    sql_address: &Option<String>,
) -> Result<Infallible, Error> {
    let (node, shards) = (&process.node, &process.shards);
    let create_registration = || Registration {
        shard_count: shards.get_count(),
        sql_address: sql_address.clone(),
        ..node.create_registration()
    };
    let (mut live_gateways, mut inherited) = (node.watch_live_gateways(), node.get_incarnation());
    loop {
        let incarnation = match inherited.take() {
            Some(incarnation) => incarnation,
            None => node.register(create_registration()).await?,
        };
        (shards.broadcast(|| ShardCommand::SetIncarnation(Some(incarnation)))).await;
        tokio::select! {
            // The wait fails only without a sender, which `node` holds.
            _ = live_gateways.wait_for(|live| live.is_revoked(incarnation)) => {}
            () = node.wait_until_superseded(incarnation) => {}
            () = node.wait_for_other_cluster(|| node.is_bound_to_cluster()) => {}
        }
        tracing::warn!(%incarnation, "the controller revoked this gateway; closing all sessions");
        process.terminate_sessions(Termination::Revocation).await;
    }
}

/// Cancellation loses no connection.
async fn accept_clients(
    process: &Process,
    sql_listener: &TcpListener,
    http_listener: Option<&TcpListener>,
) -> Infallible {
    loop {
        let count = process.accepted_count.load(Relaxed) + 1;
        let shard = process.shards.select_shard(count);
        let Ok(permit) = shard.queue.reserve().await else {
            // `Shards::wait_for_exit` ends the process.
            return std::future::pending().await;
        };
        let (protocol, accepted) = tokio::select! {
            accepted = sql_listener.accept() => (ClientProtocol::Wire, accepted),
            Some(accepted) = OptionFuture::from(http_listener.map(TcpListener::accept)) => (ClientProtocol::Http, accepted),
        };
        let accepted = accepted.and_then(|(socket, address)| {
            configure_socket(&socket)?;
            Ok((socket.into_std()?, address))
        });
        match accepted {
            Ok((socket, address)) => {
                let Some(mut slot) = process.config.limits.open_connection() else {
                    continue;
                };
                process.accepted_count.store(count, Relaxed);
                let sequence = u64::from(process.generation) * SEQUENCES_PER_GENERATION + count;
                slot.shard_token = Some(shard.connection_token.clone());
                permit.send(ShardCommand::Serve {
                    protocol,
                    socket,
                    slot,
                    address,
                    sequence,
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn serve_nodes(
    process: &Arc<Process>,
    listener: &mut NodeListener,
    connections: &mut JoinSet<()>,
) -> Infallible {
    loop {
        let incoming = listener.accept().await;
        while connections.try_join_next().is_some() {}
        let process = process.clone();
        let answer = move |request| process.clone().answer_request(request, Origin::Network);
        connections.spawn(incoming.serve_calls::<GatewayControlService, _>(answer));
    }
}

async fn resolve_address(address: &str) -> io::Result<SocketAddr> {
    let first = tokio::net::lookup_host(address).await?.next();
    first.ok_or_else(|| io::Error::other("the host name has no address"))
}

fn bind_listener(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)?.into_std()
}

fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    SockRef::from(socket).set_tcp_keepalive(&CLIENT_KEEPALIVE)
}

/// Replaces a wildcard address with the host at which other nodes reach this one.
fn get_reachable_address(address: SocketAddr, node: &Node) -> Option<String> {
    if !address.ip().is_unspecified() {
        return Some(address.to_string());
    }
    let (host, _) = node.get_peer().address.rsplit_once(':')?;
    Some(format!("{host}:{}", address.port()))
}
