//! Runs a router against model writers under random schedules of delays, handoffs and failures.
//!
//! Whatever the schedule, a write is executed at most once, is executed if it was acknowledged, and
//! is not executed if it got a retryable error. Once the faults end, every command finishes and
//! every lease is released.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use proptest::prelude::*;
use tenure_gateway::routing::{Action, Delivery, HOLD_TIMEOUT, Router};
use tenure_protocol::messages::session::{
    GatewayMessage, LeaseHolder, Notice, SessionCommand, SessionResponse, WriterMessage,
};
use tenure_protocol::statement::{Reply, Request, SessionState, Timeouts};
use tenure_protocol::{Revision, Route, SessionId, SqlState, WriterId};
use tenure_rpc::Endpoint;

use crate::script::{create_failover_route, create_location, create_route, create_session_id};

/// The integers select a session, or a writer counted back from the newest.
#[derive(Clone, Copy, Debug)]
enum Event {
    /// Opens a session, or submits its next write.
    Submit(usize),
    Close(usize),
    DeliverToWriter(usize),
    DeliverToGateway(usize),
    BreakConnection(usize),
    /// Takes a handoff one step further: prepare, freeze, switch.
    AdvanceHandoff,
    Thaw {
        is_re_elected: bool,
    },
    FailOver,
    AnswerLookup,
    AdvanceTime(u64),
}

fn generate_event() -> impl Strategy<Value = Event> {
    prop_oneof![
        20 => (0..3usize).prop_map(Event::Submit),
        1 => (0..3usize).prop_map(Event::Close),
        60 => (0..3usize).prop_map(Event::DeliverToWriter),
        60 => (0..3usize).prop_map(Event::DeliverToGateway),
        2 => (0..3usize).prop_map(Event::BreakConnection),
        6 => Just(Event::AdvanceHandoff),
        1 => any::<bool>().prop_map(|is_re_elected| Event::Thaw { is_re_elected }),
        1 => Just(Event::FailOver),
        5 => Just(Event::AnswerLookup),
        5 => (1..50u64).prop_map(Event::AdvanceTime),
        1 => (1000..8000u64).prop_map(Event::AdvanceTime),
    ]
}

#[derive(Default)]
struct Writer {
    /// `None` for a candidate.
    notice: Option<Notice>,
    leases: BTreeSet<SessionId>,
    is_attached: bool,
    is_watched: bool,
    to_writer: VecDeque<GatewayMessage>,
    to_gateway: VecDeque<WriterMessage>,
}

impl Writer {
    fn announce_notice(&mut self, notice: Notice) {
        if self.is_attached || self.is_watched {
            self.to_gateway
                .push_back(WriterMessage::Notice(notice.clone()));
        }
        self.notice = Some(notice);
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Client {
    Closed,
    Opening(SessionId),
    Idle(SessionId),
    Writing(SessionId, i64),
}

struct World {
    router: Router,
    now: Duration,
    /// Writer `n` is at index `n`.
    writers: Vec<Writer>,
    route: Route,
    candidate: Option<usize>,
    is_lookup_in_flight: bool,
    clients: [Client; 3],
    /// Numbers sessions and writes.
    sequence: u64,
    executed_writes: BTreeSet<i64>,
    /// Whether each write that got a definite answer was acknowledged.
    outcomes: BTreeMap<i64, bool>,
}

impl World {
    fn new() -> Self {
        let gateway = Revision(1);
        let mut writer = Writer::default();
        writer.announce_notice(Notice::Serving(create_route(0, 1)));
        Self {
            router: Router::new(LeaseHolder { gateway, shard: 0 }),
            now: Duration::ZERO,
            writers: vec![writer],
            route: create_route(0, 1),
            candidate: None,
            is_lookup_in_flight: false,
            clients: [Client::Closed; 3],
            sequence: 0,
            executed_writes: BTreeSet::new(),
            outcomes: BTreeMap::new(),
        }
    }

    fn apply_event(&mut self, event: Event) {
        let select_writer = |age: usize| (self.writers.len() - 1).saturating_sub(age);
        let current = self.route.writer.id.0 as usize;
        match event {
            Event::Submit(client) => self.submit_command(client),
            Event::Close(client) => {
                if let Client::Opening(id) | Client::Idle(id) | Client::Writing(id, _) =
                    std::mem::replace(&mut self.clients[client], Client::Closed)
                {
                    self.router.close_session(id, self.now);
                }
            }
            Event::DeliverToWriter(age) => self.deliver_to_writer(select_writer(age)),
            Event::DeliverToGateway(age) => {
                let index = select_writer(age);
                if let Some(message) = self.writers[index].to_gateway.pop_front() {
                    (self.router).handle_message(WriterId(index as u64), message, self.now);
                }
            }
            Event::BreakConnection(age) => {
                let index = select_writer(age);
                let writer = &mut self.writers[index];
                writer.to_writer.clear();
                writer.to_gateway.clear();
                (writer.is_attached, writer.is_watched) = (false, false);
                let endpoint = Endpoint::from(&create_location(index as u64));
                self.router.handle_disconnect(&endpoint, self.now);
            }
            Event::AdvanceHandoff => self.advance_handoff(current),
            Event::Thaw { is_re_elected } => {
                self.route.term.0 += u64::from(is_re_elected);
                self.writers[current].announce_notice(Notice::Serving(self.route.clone()));
            }
            Event::FailOver => {
                // The old writer is cut off, so it tells nobody.
                self.writers[current].notice = Some(Notice::Gone);
                self.candidate = None;
                let (writer, term) = (self.writers.len() as u64, self.route.term.0 + 1);
                self.route = create_failover_route(writer, term, current as u64);
                self.writers.push(Writer::default());
                self.writers[writer as usize].announce_notice(Notice::Serving(self.route.clone()));
            }
            Event::AnswerLookup => {
                if std::mem::take(&mut self.is_lookup_in_flight) {
                    self.router.handle_lookup(Ok(self.route.clone()), self.now);
                }
            }
            Event::AdvanceTime(milliseconds) => {
                self.now += Duration::from_millis(milliseconds);
                if self
                    .router
                    .get_deadline()
                    .is_some_and(|deadline| deadline <= self.now)
                {
                    self.router.handle_timeout(self.now);
                }
            }
        }
        while let Some(action) = self.router.poll_action() {
            self.perform_action(action);
        }
    }

    fn submit_command(&mut self, client: usize) {
        self.sequence += 1;
        match self.clients[client] {
            Client::Closed => {
                let id = create_session_id(self.sequence);
                self.clients[client] = Client::Opening(id);
                self.router.open_session(id, HOLD_TIMEOUT, self.now);
            }
            Client::Idle(id) => {
                let write = self.sequence as i64;
                self.clients[client] = Client::Writing(id, write);
                let request = Request {
                    state: SessionState {
                        last_insert_rowid: write,
                        ..SessionState::default()
                    },
                    timeouts: Timeouts::default(),
                    steps: Vec::new(),
                };
                self.router
                    .submit_request(id, request, false, true, self.now);
            }
            Client::Opening(_) | Client::Writing(..) => {}
        }
    }

    fn advance_handoff(&mut self, current: usize) {
        let Some(candidate) = self.candidate else {
            let location = create_location(self.writers.len() as u64);
            self.candidate = Some(self.writers.len());
            self.writers.push(Writer::default());
            if self.writers[current].is_attached {
                let notice = WriterMessage::Notice(Notice::Successor(location));
                self.writers[current].to_gateway.push_back(notice);
            }
            return;
        };
        if self.writers[current].notice != Some(Notice::Frozen) {
            return self.writers[current].announce_notice(Notice::Frozen);
        }
        self.candidate = None;
        self.route = create_route(candidate as u64, self.route.term.0 + 1);
        self.writers[candidate].leases = self.writers[current].leases.clone();
        self.writers[candidate].announce_notice(Notice::Serving(self.route.clone()));
        self.writers[current].announce_notice(Notice::Moved(self.route.clone()));
    }

    fn deliver_to_writer(&mut self, index: usize) {
        let writer = &mut self.writers[index];
        let (session, command) = match writer.to_writer.pop_front() {
            None => return,
            Some(GatewayMessage::Session(session, command)) => (session, command),
            Some(GatewayMessage::Detach) => {
                writer.is_attached = false;
                return;
            }
            Some(message) => {
                match message {
                    GatewayMessage::Attach { sessions, .. } => {
                        writer.is_attached = true;
                        writer.leases = sessions.into_iter().map(|session| session.id).collect();
                    }
                    _ => writer.is_watched = true,
                }
                return (writer.to_gateway)
                    .extend(writer.notice.clone().map(WriterMessage::Notice));
            }
        };
        assert!(
            writer.is_attached
                || matches!(
                    command,
                    SessionCommand::Close | SessionCommand::ExpectTransaction(_)
                ),
            "no Attach before {command:?}"
        );
        let is_serving = matches!(writer.notice, Some(Notice::Serving(_)));
        let (id, response) = match command {
            SessionCommand::Open(id) | SessionCommand::Execute { id, .. } if !is_serving => {
                (id, SessionResponse::NotExecuted)
            }
            SessionCommand::Open(id) => {
                writer.leases.insert(session);
                (id, SessionResponse::Opened)
            }
            SessionCommand::Execute { id, request, .. } => {
                assert!(writer.leases.contains(&session), "{session} has no lease");
                let write = request.state.last_insert_rowid;
                assert!(
                    self.executed_writes.insert(write),
                    "write {write} ran twice"
                );
                let reply = Reply {
                    outputs: Vec::new(),
                    error: None,
                    state: request.state,
                };
                (id, SessionResponse::Reply(reply))
            }
            SessionCommand::ExpectTransaction(_) => return,
            _ => {
                writer.leases.remove(&session);
                return;
            }
        };
        (writer.to_gateway).push_back(WriterMessage::Response(session, id, response));
    }

    fn perform_action(&mut self, action: Action) {
        let (session, delivery) = match action {
            Action::DeliverNotifications(..) => unreachable!("no session listens"),
            Action::Send(_, envelope) => {
                let (WriterId(index), message) = (*envelope).clone();
                return self.writers[index as usize].to_writer.push_back(message);
            }
            Action::GetRoute { .. } => {
                assert!(!self.is_lookup_in_flight, "two lookups are in flight");
                self.is_lookup_in_flight = true;
                return;
            }
            Action::Deliver(session, delivery) => (session, delivery),
        };
        let is_waiting = |client: &&mut Client| matches!(client, Client::Opening(id) | Client::Writing(id, _) if *id == session);
        let client = (self.clients.iter_mut().find(is_waiting)).expect("an unexpected delivery");
        match (std::mem::replace(client, Client::Idle(session)), delivery) {
            (Client::Opening(_), Delivery::Opened) => {}
            (Client::Opening(_), Delivery::Terminated(_)) => *client = Client::Closed,
            (Client::Writing(_, write), Delivery::Reply(reply)) => {
                assert_eq!(reply.state.last_insert_rowid, write);
                self.outcomes.insert(write, true);
            }
            (Client::Writing(_, write), Delivery::Failed(error)) => {
                if error.state != SqlState::TRANSACTION_RESOLUTION_UNKNOWN {
                    self.outcomes.insert(write, false);
                }
            }
            (client, delivery) => panic!("{client:?} received {delivery:?}"),
        }
    }

    /// Runs without faults for longer than any timeout.
    fn run_without_faults(&mut self) {
        self.apply_event(Event::Thaw {
            is_re_elected: false,
        });
        for _ in 0..400 {
            for age in 0..self.writers.len() {
                self.apply_event(Event::DeliverToWriter(age));
                self.apply_event(Event::DeliverToGateway(age));
            }
            self.apply_event(Event::AnswerLookup);
            self.apply_event(Event::AdvanceTime(50));
        }
    }
}

proptest! {
    #[test]
    fn outcomes_match_executions(events in prop::collection::vec(generate_event(), 0..1500)) {
        let mut world = World::new();
        for event in events {
            world.apply_event(event);
        }
        world.run_without_faults();
        for client in world.clients {
            prop_assert!(matches!(client, Client::Closed | Client::Idle(_)), "{client:?} is stuck");
        }
        // An idle session learns of a silent failover at its next write, which may fail.
        for _ in 0..3 {
            (0..3).for_each(|client| world.apply_event(Event::Submit(client)));
            world.run_without_faults();
        }
        prop_assert_eq!(world.outcomes.get(&(world.sequence as i64)), Some(&true));
        for (write, is_acknowledged) in &world.outcomes {
            prop_assert_eq!(world.executed_writes.contains(write), *is_acknowledged, "write {}", write);
        }

        (0..3).for_each(|client| world.apply_event(Event::Close(client)));
        (0..world.writers.len()).for_each(|age| world.apply_event(Event::BreakConnection(age)));
        world.run_without_faults();
        prop_assert!(world.router.is_finished());
        prop_assert!(world.writers[world.route.writer.id.0 as usize].leases.is_empty());
    }
}
