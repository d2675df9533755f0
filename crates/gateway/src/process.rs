//! What the tasks of a gateway's main thread share: its sockets, its shards, and during a
//! replacement the processes before and after it.

use std::io;
use std::net::TcpListener;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tenure_node::{Node, NodeSockets};
use tenure_protocol::messages::gateway_control::{GatewayRequest, GatewayResponse, SessionInfo};
use tenure_protocol::{Role, SqlError};
use tokio::sync::{mpsc, oneshot, watch};

use crate::cancel::CancelRequest;
use crate::drain::SessionCounter;
use crate::http::HttpConfig;
use crate::limits::Limits;
use crate::options::{HTTP_LISTEN_FLAG, SQL_LISTEN_FLAG};
use crate::replacement::main_process::MainProcessLink;
use crate::replacement::predecessor::ResultSender;
use crate::replacement::{Channel, ReplacementError, Request, Responder, Response};
use crate::shard::{self, ShardCommand};
use crate::shards::{MAX_SHARD_COUNT, Shards};
use crate::startup::StartupConfig;
use crate::startup::throttle::LoginThrottle;
use crate::tls::Tls;
use crate::{Error, Options};

const QUEUE_LENGTH: usize = 1024;

/// What a successor inherits before any session.
pub(crate) struct Sockets {
    pub main_process: MainProcessLink,
    pub sql: TcpListener,
    pub http: Option<TcpListener>,
    pub node: NodeSockets,
}

impl Sockets {
    pub fn duplicate_descriptors(&self) -> io::Result<Vec<OwnedFd>> {
        let required = [
            self.main_process.0.as_fd(),
            self.sql.as_fd(),
            self.node.node.as_fd(),
        ];
        let all = required
            .into_iter()
            .chain(self.http.as_ref().map(AsFd::as_fd))
            .chain(self.node.monitoring.as_ref().map(AsFd::as_fd));
        all.map(|descriptor| descriptor.try_clone_to_owned())
            .collect()
    }

    /// `options` are also those of the sender.
    pub fn from_descriptors(descriptors: Vec<OwnedFd>, options: &Options) -> Option<Self> {
        let mut descriptors = descriptors.into_iter();
        let (main_process, sql, node) = (
            descriptors.next()?,
            descriptors.next()?,
            descriptors.next()?,
        );
        Some(Self {
            main_process: MainProcessLink(main_process.into()),
            sql: sql.into(),
            http: match options.http_listen {
                Some(_) => Some(descriptors.next()?.into()),
                None => None,
            },
            node: NodeSockets {
                node: node.into(),
                monitoring: descriptors.next().map(Into::into),
            },
        })
    }
}

pub(crate) struct Process {
    pub node: Node,
    pub sockets: Sockets,
    pub shards: Shards,
    pub config: Arc<StartupConfig>,
    pub generation: u32,
    /// The connections that this process and its predecessors have accepted.
    pub accepted_count: AtomicU64,
    /// Whether this is the process that uses the listeners.
    pub is_accepting: watch::Sender<bool>,
    predecessor: Mutex<Option<Channel>>,
    successor: Mutex<Option<Channel>>,
    replacement_requests: mpsc::Sender<ResultSender>,
}

pub(crate) struct Queues {
    pub cancel_requests: mpsc::Receiver<CancelRequest>,
    pub replacement_requests: mpsc::Receiver<ResultSender>,
    /// Has no item, and closes when the last shard has ended.
    pub shard_exits: mpsc::Receiver<()>,
}

/// Who has sent a [`GatewayRequest`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    Network,
    Predecessor,
    Successor,
}

/// Why all sessions close at once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Termination {
    Revocation,
    Shutdown(SqlError),
}

impl Process {
    pub fn new(
        options: &Options,
        sockets: Sockets,
        generation: u32,
        mock_salt_key: [u8; 32],
    ) -> Result<(Self, Queues), Error> {
        let node = Node::new(&options.node, Role::Gateway, &sockets.node)?;
        let (cancel_sender, cancel_requests) = mpsc::channel(QUEUE_LENGTH);
        let (replacement_sender, replacement_requests) = mpsc::channel(1);
        let (exit_guard, shard_exits) = mpsc::channel(1);
        let session_counter = Arc::new(SessionCounter::default());
        node.set_load_source(session_counter.clone());
        let requires_tls = |flag, listener: &TcpListener| -> Result<_, Error> {
            Ok(options.tls.check_listener(flag, listener.local_addr()?)?)
        };
        let is_https_required =
            (sockets.http.as_ref()).map_or(Ok(false), |it| requires_tls(HTTP_LISTEN_FLAG, it))?;
        let config = Arc::new(StartupConfig {
            session_counter,
            limits: Limits::new(options.max_connections, options.memory.get_limit_bytes()),
            login_throttle: LoginThrottle::new(),
            tls: Tls::load(options)?,
            is_tls_required: requires_tls(SQL_LISTEN_FLAG, &sockets.sql)?,
            http: HttpConfig::new(is_https_required, generation, options.threads),
            mock_salt_key,
            cancel_requests: cancel_sender,
        });
        let start_shard = |index: u16| {
            let (sender, commands) = mpsc::channel(QUEUE_LENGTH);
            let (node, config, exit_guard) = (node.clone(), config.clone(), exit_guard.clone());
            let number = generation * u32::from(MAX_SHARD_COUNT) + u32::from(index);
            let run_shard = async move || {
                shard::run_shard(number, node, config, commands).await;
                drop(exit_guard);
            };
            tenure_node::spawn_shard(format!("gateway-{index}"), run_shard).map(|_| sender)
        };
        let shards: Result<_, _> = (0..options.threads).map(start_shard).collect();
        let process = Self {
            shards: Shards::new(shards?),
            node,
            sockets,
            config,
            generation,
            accepted_count: AtomicU64::new(0),
            is_accepting: watch::Sender::new(generation == 0),
            predecessor: Mutex::default(),
            successor: Mutex::default(),
            replacement_requests: replacement_sender,
        };
        Ok((
            process,
            Queues {
                cancel_requests,
                replacement_requests,
                shard_exits,
            },
        ))
    }

    pub fn get_predecessor(&self) -> Option<Channel> {
        self.predecessor.lock().clone()
    }

    pub fn set_predecessor(&self, predecessor: Option<Channel>) {
        *self.predecessor.lock() = predecessor;
    }

    /// Leaves the listeners and the sessions to `successor`, or takes them back.
    pub async fn set_successor(&self, successor: Option<Channel>) {
        self.is_accepting.send_replace(successor.is_none());
        self.successor.lock().clone_from(&successor);
        (self.shards)
            .broadcast(|| ShardCommand::SetSuccessor(successor.clone()))
            .await;
    }

    /// Returns whether this process has a client's connection, or may still adopt one.
    pub fn has_connections(&self) -> bool {
        self.get_predecessor().is_some() || self.config.limits.get_connection_count() > 0
    }

    /// Closes the sessions of this process and of its predecessors.
    pub async fn terminate_sessions(&self, termination: Termination) {
        if let Some(predecessor) = self.get_predecessor() {
            drop(predecessor.call(&Request::TerminateSessions(termination.clone()), Vec::new()));
        }
        let create_command = || match &termination {
            Termination::Revocation => ShardCommand::SetIncarnation(None),
            Termination::Shutdown(error) => ShardCommand::TerminateSessions(error.clone()),
        };
        self.shards.broadcast(create_command).await;
    }

    /// Asks the processes in the order in which sessions move. One leaves a process only after the
    /// next has it, so the answer misses none.
    pub async fn answer_request(
        self: Arc<Self>,
        request: GatewayRequest,
        origin: Origin,
    ) -> GatewayResponse {
        let response = match request {
            GatewayRequest::ReplaceProcess => {
                let (sender, response) = oneshot::channel();
                let _ = self.replacement_requests.send(sender).await;
                response.await.ok()
            }
            request => self.ask_processes(request, origin).await,
        };
        match response {
            Some(response) => response,
            // The caller times out, because a partial count must not stop a database.
            None => std::future::pending().await,
        }
    }

    pub async fn answer_call(
        self: Arc<Self>,
        request: GatewayRequest,
        origin: Origin,
        responder: Responder,
    ) {
        let response = Response::Control(self.answer_request(request, origin).await);
        responder.respond(&response).await;
    }

    async fn ask_processes(
        &self,
        request: GatewayRequest,
        origin: Origin,
    ) -> Option<GatewayResponse> {
        let mut merged = GatewayResponse::UnknownSession;
        let ask_process =
            |channel: Channel| channel.call(&Request::Control(request.clone()), Vec::new());
        if let Some(predecessor) = self
            .get_predecessor()
            .filter(|_| origin != Origin::Predecessor)
        {
            match ask_process(predecessor).await {
                Ok(Response::Control(response)) => merged = response,
                Err(ReplacementError::Closed) => {}
                _ => return None,
            }
        }
        let shared_request = Arc::new(request.clone());
        for shard in self.shards.iter_queues() {
            let (sender, response) = oneshot::channel();
            let _ = (shard.send(ShardCommand::Control(shared_request.clone(), sender))).await;
            merged = merge_responses(merged, response.await.ok()?);
        }
        let successor = self.successor.lock().clone();
        if let Some(successor) = successor.filter(|_| origin != Origin::Successor) {
            let Ok(Response::Control(response)) = ask_process(successor).await else {
                return None;
            };
            merged = merge_responses(merged, response);
        }
        Some(merged)
    }
}

fn merge_sessions(all: &mut Vec<SessionInfo>, sessions: Vec<SessionInfo>) {
    all.extend(sessions);
    // A session that has just moved may have a lease again in its new process.
    all.sort_by_key(|session| (session.id, session.is_lease_released));
    all.dedup_by_key(|session| session.id);
}

fn merge_responses(first: GatewayResponse, second: GatewayResponse) -> GatewayResponse {
    match (first, second) {
        (GatewayResponse::SessionCount(sum), GatewayResponse::SessionCount(count)) => {
            GatewayResponse::SessionCount(sum + count)
        }
        (GatewayResponse::Activity(mut all), GatewayResponse::Activity(sessions)) => {
            all.extend(sessions);
            all.sort_by_key(|session| session.id);
            all.dedup_by_key(|session| session.id);
            GatewayResponse::Activity(all)
        }
        (GatewayResponse::Statements(mut all), GatewayResponse::Statements(statements)) => {
            all.extend(statements);
            GatewayResponse::Statements(all)
        }
        (GatewayResponse::Sessions(mut all), GatewayResponse::Sessions(sessions)) => {
            merge_sessions(&mut all, sessions);
            GatewayResponse::Sessions(all)
        }
        (
            GatewayResponse::SessionsOfDatabases(mut all),
            GatewayResponse::SessionsOfDatabases(others),
        ) => {
            for (database, sessions) in others {
                merge_sessions(all.entry(database).or_default(), sessions);
            }
            GatewayResponse::SessionsOfDatabases(all)
        }
        (first, GatewayResponse::UnknownSession) => first,
        (_, second) => second,
    }
}
