//! A catalog with one database and its planner. A script plays the nodes: it sees each outstanding
//! call as `"<node> <request name>"` and chooses the reply.

use std::time::Duration;

use tenure_controller::catalog::{
    Assignment, Catalog, Command, Database, DatabaseCommand, Effect, Handoff, HandoffRequest,
    HandoffRequester, Health, HealthChange, NewDatabase, Outcome, stored,
};
use tenure_controller::planner::{Call, CallId, Planner, Reply, apply_placed_command};
use tenure_protocol::messages::acceptor_control::AcceptorResponse;
use tenure_protocol::messages::compute_control::{ComputeRequest, ComputeResponse};
use tenure_protocol::messages::controller::{Registration, ScramVerifier, WriterRequest};
use tenure_protocol::messages::gateway_control::GatewayResponse;
use tenure_protocol::messages::page_server::PageServerResponse;
use tenure_protocol::{
    DatabaseId, DatabaseSettings, Lsn, NodeId, Peer, Revision, Role, SessionStatePolicy, Size,
    Term, TermGrant, WriterId,
};

pub const NODES: [&str; 11] = [
    "acceptor-1",
    "acceptor-2",
    "acceptor-3",
    "gateway-1",
    "gateway-2",
    "large-1",
    "large-2",
    "pages-1",
    "pages-2",
    "small-1",
    "small-2",
];

pub struct Script {
    pub catalog: Catalog,
    pub id: DatabaseId,
    pub planner: Planner,
    pub calls: Vec<(CallId, Call)>,
    pub deadline: Option<Duration>,
    now: Duration,
}

/// The prefix of `name` gives the role and size.
pub fn build_registration(name: &str, nonce: u64) -> Registration {
    let prefix = name.split('-').next().unwrap();
    Registration {
        peer: Peer {
            id: name.into(),
            address: format!("{name}:1").into(),
        },
        role: match prefix {
            "acceptor" => Role::Acceptor,
            "controller" => Role::Controller,
            "gateway" => Role::Gateway,
            "pages" => Role::PageServer,
            _ => Role::Compute,
        },
        size: prefix.parse().ok(),
        shard_count: 2,
        max_writer_count: None,
        failure_domain: None,
        sql_address: None,
        nonce,
        replaced_incarnation: Revision(u64::MAX),
        store_location: None,
        previous_store_locations: Vec::new(),
        build: tenure_protocol::Build::default(),
    }
}

pub fn build_create_command(name: &str) -> Command {
    Command::CreateDatabase(Box::new(NewDatabase {
        name: name.to_owned(),
        verifier: ScramVerifier {
            salt: [0; 16],
            iteration_count: 4096,
            stored_key: [0; 32],
            server_key: [0; 32],
        },
        size: Size::Small,
        settings: DatabaseSettings {
            idle_timeout_ms: 1000,
            session_state: SessionStatePolicy::Pin,
            max_sessions: 10,
            concurrency_control: Default::default(),
            default_isolation: Default::default(),
            idle_lease_timeout: Default::default(),
            limits: Default::default(),
        },
        inherits_session_state: true,
        is_autoscaled: true,
        rebalancing: Default::default(),
        standby_policy: Default::default(),
        retention_ms: 86_400_000,
        acceptor_count: 3,
    }))
}

pub fn apply_command(catalog: &mut Catalog, command: Command) -> Outcome {
    apply_placed_command(catalog, catalog.get_revision().next(), command)
}

pub fn build_handoff_command(size: Option<Size>, node: Option<&str>) -> DatabaseCommand {
    DatabaseCommand::RequestHandoff(HandoffRequest {
        size,
        node: node.map(NodeId::from),
        ..HandoffRequest::new(HandoffRequester::Operator)
    })
}

pub fn describe_call(call: &Call) -> String {
    let request = match call {
        Call::Compute(_, _, ComputeRequest::Writer(_, command)) => format!("{command:?}"),
        Call::Compute(_, _, request) => format!("{request:?}"),
        Call::Acceptor(_, request) => format!("{request:?}"),
        Call::PageServer(_, request) => format!("{request:?}"),
        Call::AnnounceRoute(..) => "UpdateRoutes".to_owned(),
        Call::Gateway(_, request) => format!("{request:?}"),
    };
    let name = request.split(['(', ' ']).next().unwrap();
    format!("{} {name}", call.get_peer().id)
}

pub fn build_done_reply(call: &Call) -> Reply {
    match call {
        Call::Compute(..) => Reply::Compute(ComputeResponse::Done),
        Call::Acceptor(..) => Reply::Acceptor(AcceptorResponse::Done),
        Call::PageServer(..) => Reply::PageServer(PageServerResponse::Done),
        Call::Gateway(..) | Call::AnnounceRoute(..) => Reply::Gateway(GatewayResponse::Done),
    }
}

pub fn unwrap_grant(outcome: Outcome) -> TermGrant {
    match outcome {
        Ok(Effect::Granted(grant)) => grant,
        outcome => panic!("expected a grant, got {outcome:?}"),
    }
}

pub fn list_names(ids: &[NodeId]) -> Vec<&str> {
    ids.iter().map(NodeId::as_str).collect()
}

impl Script {
    pub fn create_stopped() -> Self {
        let mut script = Self {
            catalog: Catalog::default(),
            id: DatabaseId::ZERO,
            planner: Planner::new(DatabaseId::ZERO),
            calls: Vec::new(),
            deadline: None,
            now: Duration::ZERO,
        };
        NODES.iter().for_each(|name| script.register_node(name));
        script.apply_command(build_create_command("main")).unwrap();
        script.id = script.catalog.find_database("main").unwrap().id;
        script.change_leader();
        script
    }

    /// The writer is on `small-1`, at term 1, and no call is outstanding.
    pub fn create_running() -> Self {
        let mut script = Self::create_stopped();
        script.edit_database(DatabaseCommand::Wake).unwrap();
        script.start_writer();
        script
    }

    /// Applies `command` and then every command that the planner proposes.
    pub fn apply_command(&mut self, command: Command) -> Outcome {
        let revision = Revision(self.catalog.get_revision().0 + 2);
        let outcome = apply_placed_command(&mut self.catalog, revision, command);
        self.run_planner();
        outcome
    }

    pub fn edit_database(&mut self, command: DatabaseCommand) -> Outcome {
        self.apply_command(Command::Database(self.id, command))
    }

    pub fn send_writer_request(&mut self, writer: WriterId, request: WriterRequest) -> Outcome {
        self.edit_database(DatabaseCommand::Writer(writer, request))
    }

    pub fn run_planner(&mut self) {
        for _ in 0..100 {
            let plan = self.planner.run_pass(&self.catalog, self.now);
            self.calls.extend(plan.calls);
            self.deadline = plan.deadline;
            let Some(command) = plan.command else {
                return;
            };
            let revision = self.catalog.get_revision().next();
            let command = Command::Database(self.id, command);
            apply_placed_command(&mut self.catalog, revision, command).unwrap();
            self.planner.finish_command();
        }
        panic!("the planner proposes without end: {:#?}", self.get_entry());
    }

    pub fn advance_time(&mut self, milliseconds: u64) {
        self.now += Duration::from_millis(milliseconds);
        self.run_planner();
    }

    /// The new leader starts from a snapshot, and remembers no call.
    pub fn change_leader(&mut self) {
        let version = self.catalog.get_version();
        let snapshot = stored::encode_value(&self.catalog, version);
        let restored: Catalog = stored::decode_value(&snapshot, version).unwrap();
        assert_eq!(restored, self.catalog);
        self.catalog = restored;
        self.planner = Planner::new(self.id);
        self.calls.clear();
        self.run_planner();
    }

    /// Registers a new incarnation of `name`.
    pub fn register_node(&mut self, name: &str) {
        let registration = build_registration(name, self.catalog.get_revision().0);
        self.apply_command(Command::Register(registration)).unwrap();
    }

    pub fn set_health(&mut self, name: &str, health: Health) {
        let change = HealthChange {
            node: name.into(),
            incarnation: self.catalog.get_nodes()[&name.into()].incarnation,
            health,
        };
        self.apply_command(Command::SetHealth(vec![change]))
            .unwrap();
    }

    pub fn set_draining(&mut self, name: &str, is_draining: bool) {
        let node = name.into();
        self.apply_command(Command::SetDraining {
            node,
            is_draining,
            policy: None,
        })
        .unwrap();
    }

    pub fn list_calls(&self) -> Vec<String> {
        let mut descriptions: Vec<_> = self
            .calls
            .iter()
            .map(|(_, call)| describe_call(call))
            .collect();
        descriptions.sort();
        descriptions
    }

    pub fn has_call(&self, description: &str) -> bool {
        self.list_calls().iter().any(|call| call == description)
    }

    pub fn complete_call(&mut self, index: usize, reply: Option<Reply>) -> Call {
        let (id, call) = self.calls.remove(index);
        self.planner.record_reply(id, reply, self.now);
        self.run_planner();
        call
    }

    #[track_caller]
    fn find_call(&self, description: &str) -> usize {
        let mut calls = self.calls.iter();
        match calls.rposition(|(_, call)| describe_call(call) == description) {
            Some(index) => index,
            None => panic!("{description:?} is not among {:?}", self.list_calls()),
        }
    }

    /// Answers the newest call with this description, and returns it.
    #[track_caller]
    pub fn answer_call(&mut self, description: &str, reply: Option<Reply>) -> Call {
        self.complete_call(self.find_call(description), reply)
    }

    #[track_caller]
    pub fn answer_compute(&mut self, description: &str, response: ComputeResponse) -> Call {
        self.answer_call(description, Some(Reply::Compute(response)))
    }

    #[track_caller]
    pub fn acknowledge_call(&mut self, description: &str) -> Call {
        let reply = build_done_reply(&self.calls[self.find_call(description)].1);
        self.answer_call(description, Some(reply))
    }

    pub fn acknowledge_all(&mut self) {
        while let Some((_, call)) = self.calls.first() {
            self.complete_call(0, Some(build_done_reply(call)));
        }
    }

    /// Lets the writer start and win its newest term.
    pub fn start_writer(&mut self) {
        self.acknowledge_all();
        let term = self.get_assignment().grant.term;
        self.report_serving(self.get_writer(), term).unwrap();
        self.acknowledge_all();
    }

    pub fn report_serving(&mut self, writer: WriterId, term: Term) -> Outcome {
        let phases = None;
        self.send_writer_request(writer, WriterRequest::ReportServing { term, phases })
    }

    pub fn renew_term(&mut self, held_term: Term, is_final_lsn_outstanding: bool) -> Outcome {
        let request = WriterRequest::RenewTerm {
            held_term,
            is_final_lsn_outstanding,
        };
        self.send_writer_request(self.get_writer(), request)
    }

    /// Takes an idle writer as far as the flush of `final_lsn`.
    pub fn stop_writer(&mut self, final_lsn: Lsn) {
        self.send_writer_request(self.get_writer(), WriterRequest::ReportIdle)
            .unwrap();
        let description = format!("{} Stop", self.get_writer_node());
        self.answer_compute(&description, ComputeResponse::Stopped { final_lsn });
    }

    pub fn get_entry(&self) -> &Database {
        self.catalog.get_entry(self.id).unwrap()
    }

    pub fn get_assignment(&self) -> &Assignment {
        self.get_entry().get_assignment().unwrap()
    }

    pub fn get_writer(&self) -> WriterId {
        self.get_assignment().writer.location.id
    }

    pub fn get_writer_node(&self) -> &str {
        self.get_assignment().writer.location.node.id.as_str()
    }

    pub fn get_candidate(&self) -> Option<WriterId> {
        let candidate = self.get_assignment().candidate.as_ref();
        candidate.map(|candidate| candidate.instance.location.id)
    }

    pub fn get_handoff(&self) -> &Handoff {
        self.get_entry().handoffs.last().unwrap()
    }
}
