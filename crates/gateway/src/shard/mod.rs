//! One thread's sessions, routers and connections to compute shards.
//!
//! A session task calls its database's [`Router`] directly, and [`Shard::update_router`] carries
//! out the resulting actions before it returns. So a request reaches the connection's buffer, and a
//! reply the session's mailbox, with no channel or task in between.

mod activity;
mod control;
mod export;
mod handle;
mod link;
mod loop_lag;
mod statistics;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tenure_node::{ATTEMPT_TIMEOUT, ControllerClient, Node};
use tenure_protocol::messages::controller::{
    ControllerError, ControllerRequest, ControllerResponse,
};
use tenure_protocol::messages::gateway_control::{CancelKey, GatewayRequest, GatewayResponse};
use tenure_protocol::messages::session::GatewayMessage;
use tenure_protocol::{DatabaseId, Revision, SessionId, SqlError, Term, WriterId};
use tenure_rpc::Endpoint;
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::task::coop::{consume_budget, unconstrained};
use tokio::task::{JoinSet, spawn_local};
use tokio::time::{Instant, timeout, timeout_at};

use self::handle::SessionEntry;
pub(crate) use self::handle::{HandleImage, SessionHandle};
use self::link::Link;
use self::loop_lag::LoopLag;
use crate::http;
use crate::limits::ConnectionSlot;
use crate::listeners::ClientProtocol;
use crate::replacement::{Channel, Responder};
use crate::routing::{Action, Router};
use crate::session::Session;
use crate::startup::{self, StartupConfig};

/// Leaves time to pass over one unresponsive controller.
const LOOKUP_TIMEOUT: Duration = ATTEMPT_TIMEOUT.saturating_mul(2);
/// Timeouts that are this late no longer yield to other tasks.
const MAX_TIMEOUT_DELAY: Duration = Duration::from_millis(50);

pub(crate) enum ShardCommand {
    Serve {
        protocol: ClientProtocol,
        socket: std::net::TcpStream,
        slot: ConnectionSlot,
        address: SocketAddr,
        sequence: u64,
    },
    /// Continues a session of the gateway's previous process.
    Adopt {
        image: Bytes,
        socket: OwnedFd,
        slot: ConnectionSlot,
        responder: Responder,
    },
    /// Starts or stops moving the sessions to the gateway's next process.
    SetSuccessor(Option<Channel>),
    /// Sets whether a session closes as soon as it is between transactions.
    SetClosing(bool),
    TerminateSessions(SqlError),
    /// Closes the sessions of the previous incarnation.
    SetIncarnation(Option<Revision>),
    Control(Arc<GatewayRequest>, oneshot::Sender<GatewayResponse>),
}

pub(crate) struct Shard {
    /// Unique among the shards of all processes of the incarnation.
    number: u32,
    pub node: Node,
    pub controller: ControllerClient,
    /// The number of [`GatewayRequest::RevokeSessions`] that it has answered.
    pub revocation_count: Cell<u64>,
    pub loop_lag: LoopLag,
    incarnation: watch::Sender<Option<Revision>>,
    /// Becomes `incarnation` once the previous one's sessions have ended.
    next_incarnation: Cell<Option<Revision>>,
    started_at: Instant,
    deadline_advanced: Notify,
    state: RefCell<State>,
    is_closing: Cell<bool>,
    successor: RefCell<Option<Channel>>,
    /// The sessions that the successor has yet to confirm.
    transit_count: watch::Sender<usize>,
    statistics: RefCell<statistics::StatementStatistics>,
    relays: RefCell<JoinSet<()>>,
}

#[derive(Default)]
struct State {
    databases: FxHashMap<DatabaseId, Database>,
    sessions: FxHashMap<SessionId, Rc<SessionEntry>>,
    cancel_keys: FxHashMap<CancelKey, (DatabaseId, SessionId)>,
    /// The database of each writer whose messages a router awaits.
    writers: FxHashMap<WriterId, DatabaseId>,
    links: FxHashMap<Endpoint, Link>,
    deadlines: BTreeSet<(Duration, DatabaseId)>,
}

struct Database {
    router: Router,
    /// This database's keys in `State::writers`.
    writers: Vec<WriterId>,
    /// This database's entry in `State::deadlines`.
    deadline: Option<Duration>,
}

/// Runs a shard on the current thread until `commands` has closed and its relays have ended.
pub(crate) async fn run_shard(
    number: u32,
    node: Node,
    config: Arc<StartupConfig>,
    mut commands: mpsc::Receiver<ShardCommand>,
) {
    let shard = Rc::new(Shard {
        number,
        controller: node.create_controller_client(),
        node,
        revocation_count: Cell::new(0),
        loop_lag: LoopLag::default(),
        incarnation: watch::Sender::default(),
        next_incarnation: Cell::new(None),
        started_at: Instant::now(),
        deadline_advanced: Notify::new(),
        state: RefCell::default(),
        is_closing: Cell::new(false),
        successor: RefCell::default(),
        transit_count: watch::Sender::default(),
        statistics: RefCell::default(),
        relays: RefCell::default(),
    });
    spawn_local(shard.clone().run_timeouts());
    let sampled_shard = shard.clone();
    spawn_local(async move { sampled_shard.loop_lag.take_samples().await });
    // A connection's time in this queue counts toward no timeout, so each poll empties it.
    while let Some(command) = unconstrained(commands.recv()).await {
        match command {
            ShardCommand::Serve {
                protocol,
                socket,
                slot,
                address,
                sequence,
            } => match tokio::net::TcpStream::from_std(socket) {
                Ok(socket) => {
                    let (shard, config) = (shard.clone(), config.clone());
                    match protocol {
                        ClientProtocol::Wire => spawn_local(startup::start_session(
                            shard, config, socket, slot, address, sequence,
                        )),
                        ClientProtocol::Http => spawn_local(http::serve_connection(
                            shard, config, socket, slot, address,
                        )),
                    };
                }
                Err(error) => tracing::warn!(%error, "cannot register a client's socket"),
            },
            ShardCommand::Adopt {
                image,
                socket,
                slot,
                responder,
            } => {
                let counted = config.session_counter.count_session();
                spawn_local(Session::adopt(
                    shard.clone(),
                    image,
                    socket,
                    slot,
                    counted,
                    responder,
                ));
            }
            ShardCommand::SetSuccessor(successor) => shard.set_successor(successor),
            ShardCommand::SetClosing(is_closing) => shard.set_closing(is_closing),
            ShardCommand::TerminateSessions(error) => shard.terminate_all_sessions(&error),
            ShardCommand::SetIncarnation(incarnation) => shard.set_incarnation(incarnation),
            ShardCommand::Control(request, response) => {
                let _ = response.send(shard.answer_request(&request));
            }
        }
    }
    shard.set_incarnation(None);
    shard.relays.take().join_all().await;
}

impl Shard {
    /// Returns the first incarnation after `previous`.
    pub async fn wait_for_incarnation(&self, previous: Option<Revision>) -> Option<Revision> {
        let mut incarnation = self.incarnation.subscribe();
        // The wait fails only without a sender, which `self` holds.
        *incarnation
            .wait_for(|current| *current > previous)
            .await
            .ok()?
    }

    /// Passes an event to the router of database `id`, if it has one, and performs its actions.
    fn update_router(self: &Rc<Self>, id: DatabaseId, update: impl FnOnce(&mut Router, Duration)) {
        let state = &mut *self.state.borrow_mut();
        let Some(database) = state.databases.get_mut(&id) else {
            return;
        };
        update(&mut database.router, self.started_at.elapsed());
        while let Some(action) = database.router.poll_action() {
            match action {
                Action::Send(endpoint, envelope) => {
                    let link = (state.links.entry(endpoint))
                        .or_insert_with_key(|endpoint| Link::open(self, endpoint));
                    if let (writer, GatewayMessage::Watch | GatewayMessage::Attach { .. }) =
                        *envelope
                    {
                        link.databases.insert(id);
                        database.add_writer(id, writer, &mut state.writers);
                    }
                    link.send(envelope);
                }
                Action::GetRoute { unreachable_term } => {
                    spawn_local(self.clone().look_up_route(id, unreachable_term));
                }
                Action::DeliverNotifications(session, batch) => {
                    if let Some(entry) = state.sessions.get(&session) {
                        entry.deliver_notifications(batch);
                    }
                }
                Action::Deliver(session, delivery) => {
                    if let Some(entry) = state.sessions.get(&session) {
                        entry.deliver(delivery);
                    }
                }
            }
        }

        let is_finished = database.router.is_finished();
        let deadline = database.router.get_deadline().filter(|_| !is_finished);
        if deadline != database.deadline {
            if let Some(previous) = std::mem::replace(&mut database.deadline, deadline) {
                state.deadlines.remove(&(previous, id));
            }
            if let Some(deadline) = deadline {
                state.deadlines.insert((deadline, id));
                if state.deadlines.first() == Some(&(deadline, id)) {
                    self.deadline_advanced.notify_one();
                }
            }
        }
        if is_finished {
            for writer in &database.writers {
                state.writers.remove(writer);
            }
            state.databases.remove(&id);
        }
    }

    /// The shard's only timer: it sleeps until the earliest deadline of any router.
    async fn run_timeouts(self: Rc<Self>) {
        loop {
            let earliest = self.state.borrow().deadlines.first().copied();
            match earliest {
                Some((deadline, database)) if deadline <= self.started_at.elapsed() => {
                    self.update_router(database, Router::handle_timeout);
                    // In an overload, one yield takes longer than thousands of timeouts do.
                    if self.started_at.elapsed() < deadline + MAX_TIMEOUT_DELAY {
                        consume_budget().await;
                    }
                }
                Some((deadline, _)) => {
                    let advanced = self.deadline_advanced.notified();
                    let _ = timeout_at(self.started_at + deadline, advanced).await;
                }
                None => self.deadline_advanced.notified().await,
            }
        }
    }

    async fn look_up_route(self: Rc<Self>, database: DatabaseId, unreachable_term: Option<Term>) {
        let request = ControllerRequest::GetRoute {
            database,
            unreachable_term,
            gateway: self.node.get_peer().id.clone(),
        };
        let result = match timeout(LOOKUP_TIMEOUT, self.controller.call(&request)).await {
            Ok(Ok(ControllerResponse::Route(route))) => Ok(route),
            Ok(Err(error)) => Err(error),
            Ok(Ok(_)) | Err(_) => Err(ControllerError::Unavailable("no route yet".to_owned())),
        };
        self.update_router(database, |router, now| router.handle_lookup(result, now));
    }
}

impl Database {
    /// Directs the messages of `writer` to this database, and forgets writers that no longer matter.
    fn add_writer(
        &mut self,
        id: DatabaseId,
        writer: WriterId,
        index: &mut FxHashMap<WriterId, DatabaseId>,
    ) {
        let is_outdated = |known: &mut WriterId| !self.router.is_listening_to(*known);
        for outdated in self.writers.extract_if(.., is_outdated) {
            index.remove(&outdated);
        }
        if index.insert(writer, id).is_none() {
            self.writers.push(writer);
        }
    }
}
