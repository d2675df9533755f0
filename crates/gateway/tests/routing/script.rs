//! Drives a router with small integers for sessions, writers and terms, and prints its actions.
//!
//! Writer `n` runs on its own node. `w1 execute s2` is a message to writer 1 about session 2, and
//! `s2 08007` is a delivery to session 2.

use std::collections::BTreeMap;
use std::time::Duration;

use tenure_gateway::routing::{Action, Delivery, HOLD_TIMEOUT, Router};
use tenure_protocol::messages::controller::ControllerError;
use tenure_protocol::messages::session::{
    GatewayMessage, LeaseHolder, Notice, RequestId, SessionCommand, SessionResponse, WriterMessage,
};
use tenure_protocol::statement::{
    Execution, Reply, Request, SessionState, StateId, Step, Timeouts,
};
use tenure_protocol::{Peer, Revision, Route, SessionId, Term, WriterId, WriterLocation};
use tenure_rpc::Endpoint;

pub struct Script {
    pub router: Router,
    pub now: Duration,
    pub messages: Vec<GatewayMessage>,
    pub deliveries: Vec<Delivery>,
    /// The id of each session's last command at each writer.
    pub request_ids: BTreeMap<(u64, u64), RequestId>,
    /// The state in each session's last reply.
    states: BTreeMap<u64, SessionState>,
}

pub fn create_location(writer: u64) -> WriterLocation {
    WriterLocation {
        id: WriterId(writer),
        node: Peer {
            id: "compute".into(),
            address: format!("compute-{writer}").into(),
        },
        shard: 0,
    }
}

pub fn create_route(writer: u64, term: u64) -> Route {
    Route {
        writer: create_location(writer),
        term: Term(term),
        lost_writer: None,
    }
}

pub fn create_failover_route(writer: u64, term: u64, lost_writer: u64) -> Route {
    Route {
        lost_writer: Some(WriterId(lost_writer)),
        ..create_route(writer, term)
    }
}

pub fn create_session_id(sequence: u64) -> SessionId {
    let gateway = Revision(1);
    SessionId { gateway, sequence }
}

impl Script {
    pub fn new() -> Self {
        let gateway = Revision(1);
        Self {
            router: Router::new(LeaseHolder { gateway, shard: 0 }),
            now: Duration::ZERO,
            messages: Vec::new(),
            deliveries: Vec::new(),
            request_ids: BTreeMap::new(),
            states: BTreeMap::new(),
        }
    }

    /// Starts with sessions 1 to `session_count` open at writer 1, term 1.
    pub fn with_sessions(session_count: u64) -> Self {
        let mut script = Self::new();
        script.push_route(create_route(1, 1));
        for session in 1..=session_count {
            script.open_session(session);
            script.serve_term(1, 1);
            assert_eq!(
                script.send_response(1, session, SessionResponse::Opened),
                format!("s{session} opened")
            );
        }
        script
    }

    pub fn open_session(&mut self, session: u64) -> String {
        (self.router).open_session(create_session_id(session), HOLD_TIMEOUT, self.now);
        self.drain_actions()
    }

    pub fn close_session(&mut self, session: u64) -> String {
        self.router
            .close_session(create_session_id(session), self.now);
        self.drain_actions()
    }

    pub fn submit_write(&mut self, session: u64) -> String {
        self.submit_request(session, true)
    }

    /// Submits a request that cannot commit: a read, or a statement within a transaction.
    pub fn submit_read(&mut self, session: u64) -> String {
        self.submit_request(session, false)
    }

    pub fn cancel_request(&mut self, session: u64) -> String {
        self.router
            .cancel_request(create_session_id(session), self.now);
        self.drain_actions()
    }

    pub fn begin_transaction(&mut self, writer: u64, session: u64) {
        self.change_state(writer, session, |state, id| state.transaction = id);
    }

    pub fn end_transaction(&mut self, writer: u64, session: u64) -> String {
        self.submit_write(session);
        self.states.entry(session).or_default().transaction = None;
        self.send_reply(writer, session)
    }

    pub fn create_temp_table(&mut self, writer: u64, session: u64) {
        self.change_state(writer, session, |state, id| state.temp_objects = id);
    }

    pub fn take_advisory_lock(&mut self, writer: u64, session: u64) {
        self.change_state(writer, session, |state, id| state.advisory_locks = id);
    }

    pub fn submit_query(&mut self, session: u64, sql: &'static str) -> String {
        self.submit_step(session, Step::Execute(Execution::new(sql.into())), false)
    }

    pub fn send_reply(&mut self, writer: u64, session: u64) -> String {
        let reply = Reply {
            outputs: Vec::new(),
            error: None,
            state: *self.states.entry(session).or_default(),
        };
        self.send_response(writer, session, SessionResponse::Reply(reply))
    }

    pub fn send_response(
        &mut self,
        writer: u64,
        session: u64,
        response: SessionResponse,
    ) -> String {
        let id = self.request_ids[&(writer, session)];
        self.receive_message(
            writer,
            WriterMessage::Response(create_session_id(session), id, response),
        )
    }

    pub fn serve_term(&mut self, writer: u64, term: u64) -> String {
        self.send_notice(writer, Notice::Serving(create_route(writer, term)))
    }

    pub fn send_notice(&mut self, writer: u64, notice: Notice) -> String {
        self.receive_message(writer, WriterMessage::Notice(notice))
    }

    pub fn send_idle_timeout(&mut self, writer: u64, session: u64) -> String {
        let state = tenure_protocol::SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT;
        let error = tenure_protocol::SqlError::new(state, "idle");
        self.receive_message(
            writer,
            WriterMessage::Terminated(create_session_id(session), error),
        )
    }

    pub fn push_route(&mut self, route: Route) -> String {
        self.router.handle_route(route, self.now);
        self.drain_actions()
    }

    pub fn announce_pending_writer(&mut self, writer: u64, term: u64) -> String {
        (self.router).handle_pending_writer(&create_location(writer), Term(term), self.now);
        self.drain_actions()
    }

    pub fn answer_lookup(&mut self, result: Result<Route, ControllerError>) -> String {
        self.router.handle_lookup(result, self.now);
        self.drain_actions()
    }

    pub fn disconnect_writer(&mut self, writer: u64) -> String {
        let endpoint = Endpoint::from(&create_location(writer));
        self.router.handle_disconnect(&endpoint, self.now);
        self.drain_actions()
    }

    /// Returns `None` if the router cannot leave its connection to `writer`.
    pub fn reconnect_writer(&mut self, writer: u64) -> Option<String> {
        let endpoint = Endpoint::from(&create_location(writer));
        (self.router.can_reconnect(&endpoint)).then(|| {
            self.router.reconnect(&endpoint, self.now);
            self.drain_actions()
        })
    }

    /// Lets time pass, calling the router only at the deadlines that it asks for.
    pub fn advance_ms(&mut self, milliseconds: u64) -> String {
        let end = self.now + Duration::from_millis(milliseconds);
        while let Some(deadline) = self
            .router
            .get_deadline()
            .filter(|deadline| *deadline <= end)
        {
            self.now = self.now.max(deadline);
            self.router.handle_timeout(self.now);
            assert!(
                self.router
                    .get_deadline()
                    .is_none_or(|next| next > self.now)
            );
        }
        self.now = end;
        self.drain_actions()
    }

    fn submit_request(&mut self, session: u64, may_commit: bool) -> String {
        self.submit_step(session, Step::Commit, may_commit)
    }

    pub fn submit_step(&mut self, session: u64, step: Step, may_commit: bool) -> String {
        self.submit_steps(session, vec![step], may_commit)
    }

    pub fn submit_steps(&mut self, session: u64, steps: Vec<Step>, may_commit: bool) -> String {
        let request = Request {
            state: *self.states.entry(session).or_default(),
            timeouts: Timeouts::default(),
            steps,
        };
        let id = create_session_id(session);
        (self.router).submit_request(id, request, false, may_commit, self.now);
        self.drain_actions()
    }

    fn change_state(
        &mut self,
        writer: u64,
        session: u64,
        change: fn(&mut SessionState, Option<StateId>),
    ) {
        self.submit_read(session);
        let id = StateId {
            writer: WriterId(writer),
            sequence: session,
        };
        change(self.states.entry(session).or_default(), Some(id));
        assert_eq!(
            self.send_reply(writer, session),
            format!("s{session} reply")
        );
    }

    pub fn receive_message(&mut self, writer: u64, message: WriterMessage) -> String {
        self.router
            .handle_message(WriterId(writer), message, self.now);
        self.drain_actions()
    }

    fn drain_actions(&mut self) -> String {
        let mut lines = Vec::new();
        while let Some(action) = self.router.poll_action() {
            lines.push(match action {
                Action::DeliverNotifications(..) => unreachable!("no session listens"),
                Action::Send(endpoint, envelope) => {
                    let (WriterId(writer), message) = &*envelope;
                    assert_eq!(endpoint.address, create_location(*writer).node.address);
                    format!("w{writer} {}", self.record_message(*writer, message))
                }
                Action::GetRoute { unreachable_term } => match unreachable_term {
                    Some(term) => format!("lookup past {term}"),
                    None => "lookup".to_owned(),
                },
                Action::Deliver(session, delivery) => {
                    self.deliveries.push(delivery.clone());
                    format!("s{} {}", session.sequence, format_delivery(delivery))
                }
            });
        }
        lines.join(", ")
    }

    fn record_message(&mut self, writer: u64, message: &GatewayMessage) -> String {
        self.messages.push(message.clone());
        let (session, command) = match message {
            GatewayMessage::Watch => return "watch".to_owned(),
            GatewayMessage::Detach => return "detach".to_owned(),
            GatewayMessage::GetSettings(()) => return "getsettings".to_owned(),
            GatewayMessage::ReplaceLink(_) => return "replacelink".to_owned(),
            GatewayMessage::Attach { sessions, .. } => {
                let names = sessions.iter().map(|session| {
                    let pin = if session.pins.has_temp_object {
                        "+temp"
                    } else {
                        ""
                    };
                    format!("s{}{pin}", session.id.sequence)
                });
                return format!("attach [{}]", names.collect::<Vec<_>>().join(" "));
            }
            GatewayMessage::Session(session, command) => (session.sequence, command),
        };
        if let SessionCommand::Open(id) | SessionCommand::Execute { id, .. } = command {
            self.request_ids.insert((writer, session), *id);
        }
        let text = format!("{command:?}").to_lowercase();
        format!("{} s{session}", text.split(['(', ' ']).next().unwrap())
    }
}

fn format_delivery(delivery: Delivery) -> String {
    match delivery {
        Delivery::Opened => "opened".to_owned(),
        Delivery::Partial(_) => "partial".to_owned(),
        Delivery::Reply(_) => "reply".to_owned(),
        Delivery::Failed(error) => error.state.to_string(),
        Delivery::Terminated(error) => format!("FATAL {}", error.state),
    }
}
