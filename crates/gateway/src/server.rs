//! The process's main thread: it deals connections to the shards, answers the controller, and keeps
//! the gateway registered.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tenure_node::{Node, NodeListener};
use tenure_protocol::Role;
use tenure_protocol::messages::controller::Registration;
use tenure_protocol::messages::gateway_control::{
    GatewayControlService, GatewayRequest, GatewayResponse,
};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use crate::cancel::{CancelRequest, serve_cancel_requests};
use crate::drain::SessionCounter;
use crate::limits::Limits;
use crate::shard::{self, ShardCommand};
use crate::startup::StartupConfig;
use crate::startup::throttle::LoginThrottle;
use crate::tls::Tls;
use crate::{Error, Options};

const LISTEN_BACKLOG: u32 = 4096;
const SHARD_QUEUE_LENGTH: usize = 1024;
/// The pause after a failed `accept`, which usually means that descriptors have run out.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// A client whose host has vanished would otherwise hold its lease forever.
const CLIENT_KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(60))
    .with_interval(Duration::from_secs(10));

/// Runs a gateway until the process ends.
pub fn run(options: Options) -> Result<(), Error> {
    tenure_node::build_runtime()?.block_on(async {
        let gateway = Gateway::bind(&options).await?;
        gateway.serve().await.map(|never| match never {})
    })
}

/// A gateway whose ports are open. Dropping it, or its `serve` future, ends its shards.
pub struct Gateway {
    node: Node,
    node_listener: NodeListener,
    sql_listener: TcpListener,
    sql_address: SocketAddr,
    advertised_sql_address: Option<String>,
    shards: Shards,
    limits: Arc<Limits>,
    cancel_requests: mpsc::Receiver<CancelRequest>,
}

impl Gateway {
    pub async fn bind(options: &Options) -> Result<Self, Error> {
        let tls = Tls::load(options)?;
        let convert_error = |source| Error::Listen {
            address: options.sql_listen.clone(),
            source,
        };
        let address = resolve_address(&options.sql_listen).await;
        let address = address.map_err(convert_error)?;
        let is_tls_required = options.tls.check_listener("--sql-listen", address)?;
        let sql_listener = bind_listener(address).map_err(convert_error)?;
        let sql_address = sql_listener.local_addr().map_err(convert_error)?;
        let (node, node_listener) = Node::bind(&options.node, Role::Gateway).await?;

        let (cancel_sender, cancel_requests) = mpsc::channel(SHARD_QUEUE_LENGTH);
        let session_counter = Arc::new(SessionCounter::default());
        node.set_load_source(session_counter.clone());
        let limits = Limits::new(options.max_connections, options.memory.get_limit_bytes());
        let config = Arc::new(StartupConfig {
            session_counter,
            limits: limits.clone(),
            login_throttle: LoginThrottle::new(),
            tls,
            is_tls_required,
            mock_salt_key: rand::random(),
            cancel_requests: cancel_sender,
        });
        let start_shard = |index| {
            let (sender, commands) = mpsc::channel(SHARD_QUEUE_LENGTH);
            let (node, config) = (node.clone(), config.clone());
            let run_shard = move || shard::run_shard(index, node, config, commands);
            tenure_node::spawn_shard(format!("gateway-{index}"), run_shard).map(|_| sender)
        };
        let shards: Result<_, _> = (0..options.threads).map(start_shard).collect();
        Ok(Self {
            advertised_sql_address: (options.sql_advertise.clone())
                .or_else(|| get_reachable_address(sql_address, &node)),
            shards: Shards(shards?),
            node,
            node_listener,
            sql_listener,
            sql_address,
            limits,
            cancel_requests,
        })
    }

    pub fn get_sql_address(&self) -> SocketAddr {
        self.sql_address
    }

    pub async fn serve(mut self) -> Result<Infallible, Error> {
        let shards = &self.shards;
        let ask_shards = |request| shards.clone().answer_request(request);
        let registration = || Registration {
            shard_count: shards.0.len() as u16,
            sql_address: self.advertised_sql_address.clone(),
            ..self.node.create_registration()
        };
        tokio::select! {
            result = maintain_registration(&self.node, registration, shards) => result,
            never = accept_clients(&self.sql_listener, &self.limits, shards) => Ok(never),
            never = serve_controllers(&mut self.node_listener, shards) => Ok(never),
            () = serve_cancel_requests(&self.node, &mut self.cancel_requests, ask_shards) => Err(Error::ShardEnded),
            () = shards.wait_for_exit() => Err(Error::ShardEnded),
        }
    }
}

#[derive(Clone)]
struct Shards(Arc<[mpsc::Sender<ShardCommand>]>);

impl Shards {
    async fn broadcast(&self, create_command: impl Fn() -> ShardCommand) {
        for shard in self.0.iter() {
            // `wait_for_exit` reports a shard that has ended.
            let _ = shard.send(create_command()).await;
        }
    }

    async fn wait_for_exit(&self) {
        let exits = self.0.iter().map(|shard| Box::pin(shard.closed()));
        futures::future::select_all(exits).await;
    }

    /// Asks every shard and merges the answers.
    async fn answer_request(self, request: GatewayRequest) -> GatewayResponse {
        let request = Arc::new(request);
        let mut merged = GatewayResponse::UnknownSession;
        for shard in self.0.iter() {
            let (sender, response) = oneshot::channel();
            let _ = (shard.send(ShardCommand::Control(request.clone(), sender))).await;
            let Ok(response) = response.await else {
                // The process is about to exit, and a partial count must not stop a database.
                return std::future::pending().await;
            };
            merged = match (merged, response) {
                (GatewayResponse::SessionCount(sum), GatewayResponse::SessionCount(count)) => {
                    GatewayResponse::SessionCount(sum + count)
                }
                (GatewayResponse::Sessions(mut all), GatewayResponse::Sessions(sessions)) => {
                    all.extend(sessions);
                    all.sort_by_key(|session| session.id);
                    GatewayResponse::Sessions(all)
                }
                (merged, GatewayResponse::UnknownSession) => merged,
                (_, response) => response,
            };
        }
        merged
    }
}

/// Registers, and does so again whenever the controller has revoked the incarnation. The leases of
/// a revoked incarnation are gone, so its sessions close first.
async fn maintain_registration(
    node: &Node,
    create_registration: impl Fn() -> Registration,
    shards: &Shards,
) -> Result<Infallible, Error> {
    let mut live_gateways = node.watch_live_gateways();
    loop {
        let incarnation = node.register(create_registration()).await?;
        (shards.broadcast(|| ShardCommand::SetIncarnation(Some(incarnation)))).await;
        // The wait fails only without a sender, which `node` holds.
        let _ = (live_gateways.wait_for(|live| live.is_revoked(incarnation))).await;
        tracing::warn!(%incarnation, "the controller revoked this gateway; closing all sessions");
        shards
            .broadcast(|| ShardCommand::SetIncarnation(None))
            .await;
    }
}

async fn accept_clients(
    listener: &TcpListener,
    limits: &Arc<Limits>,
    shards: &Shards,
) -> Infallible {
    let mut sequence = 0;
    loop {
        let accepted = listener.accept().await.and_then(|(socket, address)| {
            configure_socket(&socket)?;
            Ok((socket.into_std()?, address))
        });
        match accepted {
            Ok((socket, address)) => {
                let Some(slot) = limits.open_connection() else {
                    continue;
                };
                sequence += 1;
                let shard = &shards.0[(sequence % shards.0.len() as u64) as usize];
                let command = ShardCommand::Serve {
                    socket,
                    slot,
                    address,
                    sequence,
                };
                let _ = shard.send(command).await;
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn serve_controllers(listener: &mut NodeListener, shards: &Shards) -> Infallible {
    let mut connections = JoinSet::new();
    loop {
        let incoming = listener.accept().await;
        while connections.try_join_next().is_some() {}
        let shards = shards.clone();
        let answer = move |request| shards.clone().answer_request(request);
        connections.spawn(incoming.serve_calls::<GatewayControlService, _>(answer));
    }
}

async fn resolve_address(address: &str) -> io::Result<SocketAddr> {
    let first = tokio::net::lookup_host(address).await?.next();
    first.ok_or_else(|| io::Error::other("the host name has no address"))
}

fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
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
