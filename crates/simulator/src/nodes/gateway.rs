//! Hosts one [`Router`] for each database, as a gateway shard does. The gateway's clients run on
//! its node, so they pause and die with it.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc;
use futures::future::{Either, select};
use tenure_gateway::routing::{Action, Delivery, Envelope, HOLD_TIMEOUT, Router};
use tenure_protocol::messages::controller::{
    ControllerError, ControllerRequest, ControllerResponse, Credentials,
};
use tenure_protocol::messages::gateway_control::{
    GatewayRequest, GatewayResponse, Revocation, SessionInfo,
};
use tenure_protocol::messages::probe::LiveGateways;
use tenure_protocol::messages::session::{GatewayMessage, LeaseHolder, SessionCommand};
use tenure_protocol::{DatabaseId, Revision, Role, SessionId, SqlError, SqlState, Term, WriterId};
use tenure_rpc::Endpoint;

use super::compute::OpenSessionStream;
use super::controller::call_controller;
use super::links::Links;
use crate::cluster::get_cluster;
use crate::coverage::{Event, record_event};
use crate::network::{CONNECT_TIMEOUT, Call, Sender, Stream, call_path};
use crate::runtime::random::{draw_bool, draw_duration};
use crate::runtime::{
    NodeIndex, Signal, get_current_node, get_local_time, run_with_timeout, spawn, trace,
};
use crate::workload::run_client;

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Gateway {
    pub running_client_count: Cell<u64>,
    incarnation: Cell<Option<Revision>>,
    session_count: Cell<u64>,
    routers: RefCell<BTreeMap<DatabaseId, Router>>,
    mailboxes: RefCell<BTreeMap<SessionId, mpsc::UnboundedSender<Delivery>>>,
    writers: RefCell<BTreeMap<WriterId, DatabaseId>>,
    links: RefCell<BTreeMap<Endpoint, Link>>,
    deadline_changed: Signal,
    revoked: Signal,
}

#[derive(Default)]
struct Link {
    sender: Option<Sender<(WriterId, GatewayMessage)>>,
    backlog: Vec<Envelope>,
    databases: BTreeSet<DatabaseId>,
}

/// Dropping it releases the session's lease.
pub struct SessionHandle {
    pub id: SessionId,
    pub database: DatabaseId,
    gateway: Rc<Gateway>,
    mailbox: mpsc::UnboundedReceiver<Delivery>,
}

pub async fn run_gateway() {
    let cluster = get_cluster();
    let gateway = Rc::new(Gateway::default());
    get_current_node().set_server(gateway.clone());
    spawn(gateway.clone().run_timeouts());
    for _ in 0..cluster.scenario.clients_per_gateway {
        spawn(run_client(gateway.clone()));
    }
    loop {
        let incarnation = super::register_node(Role::Gateway).await;
        gateway.incarnation.set(Some(incarnation));
        let is_revoked = || gateway.incarnation.get().is_none();
        gateway.revoked.wait_until(is_revoked).await;
        record_event(Event::GatewayRevoked);
        gateway.close_all_sessions();
    }
}

/// Only a fault can make a login slow.
fn draw_remaining_login_time() -> Duration {
    match get_cluster().scenario.faults.is_empty() || draw_bool(50) {
        true => HOLD_TIMEOUT,
        false => draw_duration(1, 2_000_000),
    }
}

impl Gateway {
    pub fn handle_probe(&self, live_gateways: &LiveGateways) {
        if (self.incarnation.get()).is_some_and(|it| live_gateways.is_revoked(it)) {
            self.incarnation.set(None);
            self.revoked.notify_all();
        }
    }

    /// Starts acquiring a lease. Returns `None` if the gateway has no incarnation.
    pub fn open_session(self: &Rc<Self>, credentials: Credentials) -> Option<SessionHandle> {
        let (gateway, database) = (self.incarnation.get()?, credentials.database);
        let sequence = self.session_count.replace(self.session_count.get() + 1);
        let id = SessionId { gateway, sequence };
        let (sender, mailbox) = mpsc::unbounded();
        self.mailboxes.borrow_mut().insert(id, sender);
        (self.routers.borrow_mut().entry(database))
            .or_insert_with(|| Router::new(LeaseHolder { gateway, shard: 0 }));
        self.update_router(database, |router, now| {
            if let Some(route) = credentials.route {
                router.handle_route(route, now);
            }
            router.open_session(id, HOLD_TIMEOUT, now);
        });
        Some(SessionHandle {
            id,
            database,
            gateway: self.clone(),
            mailbox,
        })
    }

    fn close_all_sessions(self: &Rc<Self>) {
        let error = SqlError::new(SqlState::CRASH_SHUTDOWN, "the gateway was revoked");
        for id in self.list_databases() {
            self.update_router(id, |router, now| router.terminate_all_sessions(&error, now));
        }
        self.routers.take();
        self.writers.take();
        let links = self.links.borrow();
        (links.values().filter_map(|link| link.sender.as_ref())).for_each(Sender::close);
    }

    fn list_databases(&self) -> Vec<DatabaseId> {
        self.routers.borrow().keys().copied().collect()
    }

    fn update_router(self: &Rc<Self>, id: DatabaseId, update: impl FnOnce(&mut Router, Duration)) {
        let mut routers = self.routers.borrow_mut();
        let Some(router) = routers.get_mut(&id) else {
            return;
        };
        let previous_deadline = router.get_deadline();
        update(router, get_local_time());
        while let Some(action) = router.poll_action() {
            match action {
                Action::DeliverNotifications(..) => unreachable!("no session listens"),
                Action::Send(endpoint, envelope) => {
                    if let (_, GatewayMessage::Session(session, SessionCommand::Execute { .. })) =
                        *envelope
                    {
                        get_cluster().oracle.record_sent_request(session);
                    }
                    self.send_envelope(id, router, endpoint, envelope)
                }
                Action::GetRoute { unreachable_term } => {
                    spawn(self.clone().look_up_route(id, unreachable_term));
                }
                Action::Deliver(session, delivery) => {
                    trace!("session {session} gets {delivery:?}");
                    if delivery == Delivery::Opened {
                        router.limit_first_answer(session, draw_remaining_login_time());
                    }
                    get_cluster().oracle.record_delivery(id, session, &delivery);
                    if let Some(mailbox) = self.mailboxes.borrow().get(&session) {
                        let _ = mailbox.unbounded_send(delivery);
                    }
                }
            }
        }
        for (session, _) in router.iter_released_sessions() {
            get_cluster().oracle.record_lease_release(session);
        }
        if router.get_deadline() != previous_deadline {
            self.deadline_changed.notify_all();
        }
        if router.is_finished() {
            routers.remove(&id);
            (self.writers.borrow_mut()).retain(|_, database| *database != id);
        }
    }

    fn send_envelope(
        self: &Rc<Self>,
        id: DatabaseId,
        router: &Router,
        to: Endpoint,
        envelope: Envelope,
    ) {
        let mut links = self.links.borrow_mut();
        let link = links.entry(to).or_insert_with_key(|endpoint| {
            spawn(self.clone().run_link(endpoint.clone()));
            Link::default()
        });
        if let (writer, GatewayMessage::Watch | GatewayMessage::Attach { .. }) = *envelope {
            link.databases.insert(id);
            let mut writers = self.writers.borrow_mut();
            writers.retain(|known, database| *database != id || router.is_listening_to(*known));
            writers.insert(writer, id);
        }
        match &link.sender {
            Some(sender) => sender.send((*envelope).clone()),
            None => link.backlog.push(envelope),
        }
    }

    async fn run_link(self: Rc<Self>, endpoint: Endpoint) {
        let links = Links::get(get_current_node());
        let get_path = || {
            links
                .monitor
                .borrow()
                .get_plan()
                .get_path(&endpoint.address)
        };
        let path = get_path();
        let relay = path.relay.as_ref().map(|it| NodeIndex::find_by_address(it));
        let connection = pin!(call_path(
            &path,
            OpenSessionStream { relay },
            CONNECT_TIMEOUT
        ));
        let path_change = pin!(links.plan_changed.wait_until(|| get_path() != path));
        if let Either::Left((Some(Stream(sender, mut receiver)), _)) =
            select(connection, path_change).await
        {
            if let Some(link) = self.links.borrow_mut().get_mut(&endpoint) {
                (link.backlog.drain(..)).for_each(|envelope| sender.send((*envelope).clone()));
                link.sender = Some(sender);
            }
            while let Some((writer, message)) = receiver.receive().await {
                let database = self.writers.borrow().get(&writer).copied();
                if let Some(id) = database {
                    self.update_router(id, |it, now| it.handle_message(writer, message, now));
                }
            }
        }
        let link = self.links.borrow_mut().remove(&endpoint);
        for id in link.into_iter().flat_map(|link| link.databases) {
            self.update_router(id, |router, now| router.handle_disconnect(&endpoint, now));
        }
    }

    async fn look_up_route(self: Rc<Self>, database: DatabaseId, unreachable_term: Option<Term>) {
        let request = ControllerRequest::GetRoute {
            database,
            unreachable_term,
            gateway: get_current_node().get_peer().id,
        };
        let result = match run_with_timeout(LOOKUP_TIMEOUT, call_controller(request)).await {
            Some(Ok(ControllerResponse::Route(route))) => Ok(route),
            Some(Err(error)) => Err(error),
            _ => Err(ControllerError::Unavailable("no route yet".into())),
        };
        self.update_router(database, |router, now| router.handle_lookup(result, now));
    }

    async fn run_timeouts(self: Rc<Self>) {
        let find_earliest = || {
            let routers = self.routers.borrow();
            let get_entry =
                |(id, router): (&DatabaseId, &Router)| Some((router.get_deadline()?, *id));
            routers.iter().filter_map(get_entry).min()
        };
        loop {
            let (deadline, id) = self.deadline_changed.wait_for_value(find_earliest).await;
            let is_changed = || find_earliest() != Some((deadline, id));
            let timeout = deadline.saturating_sub(get_local_time());
            let change = run_with_timeout(timeout, self.deadline_changed.wait_until(is_changed));
            if change.await.is_none() {
                self.update_router(id, Router::handle_timeout);
            }
        }
    }
}

impl SessionHandle {
    pub fn update_router(&self, update: impl FnOnce(&mut Router, Duration)) {
        self.gateway.update_router(self.database, update);
    }

    pub async fn wait_for_delivery(&mut self) -> Delivery {
        let delivery = self.mailbox.next().await;
        delivery.expect("the gateway keeps the sender until the handle is dropped")
    }
}

impl Drop for SessionHandle {
    fn drop(&mut self) {
        get_cluster().oracle.remove_session(self.id);
        self.gateway.mailboxes.borrow_mut().remove(&self.id);
        // A process that is being killed sends nothing.
        if get_current_node().is_running() && get_current_node() != NodeIndex::ENVIRONMENT {
            trace!("session {} closes", self.id);
            self.update_router(|router, now| router.close_session(self.id, now));
        }
    }
}

impl Call for GatewayRequest {
    type Server = Gateway;
    type Response = GatewayResponse;

    async fn handle(self, gateway: Rc<Gateway>, _: NodeIndex) -> GatewayResponse {
        let list_sessions = |id| -> Vec<_> {
            let routers = gateway.routers.borrow();
            let sessions = routers.get(&id).into_iter().flat_map(Router::iter_sessions);
            let describe = |(id, _)| SessionInfo {
                id,
                client_address: String::new(),
                application_name: String::new(),
                pins: Vec::new(),
                has_no_advisory_lock: true,
                is_lease_released: false,
            };
            sessions.map(describe).collect()
        };
        match self {
            Self::UpdateRoutes(routes) => {
                for (id, route) in routes {
                    gateway.update_router(id, |router, now| router.handle_route(route, now));
                }
                GatewayResponse::Done
            }
            Self::AnnouncePendingWriters(groups) => {
                for (id, location, term) in groups.iter().flat_map(|it| it.iter_writers()) {
                    gateway.update_router(id, |it, now| {
                        it.handle_pending_writer(&location, term, now)
                    });
                }
                GatewayResponse::Done
            }
            Self::CountSessions(id) => {
                record_event(Event::GatewaysPolled);
                GatewayResponse::SessionCount(list_sessions(id).len() as u32)
            }
            Self::ListSessions(id) => GatewayResponse::Sessions(list_sessions(id)),
            Self::RevokeSessions((id, revocation @ Revocation::Deletion)) => {
                gateway.update_router(id, |router, now| {
                    router.request_all_terminations(&revocation.to_error(), now)
                });
                GatewayResponse::Done
            }
            request => unreachable!("the simulated controller never sends {request:?}"),
        }
    }
}
