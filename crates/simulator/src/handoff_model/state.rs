//! The model's state, its steps, and the checks that each step makes.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tenure_consensus::log::{AcceptorLog, Reply as AcceptorReply};
use tenure_consensus::writer::{Action, Execution, LinkId, Writer};
use tenure_controller::catalog::{
    Assignment, Catalog, CatalogError, Command, DatabaseCommand, Effect, HandoffRequest,
    HandoffRequester, Instance, Outcome,
};
use tenure_controller::planner::apply_placed_command;
use tenure_protocol::messages::append::{AcceptorMessage, ProposerMessage};
use tenure_protocol::messages::compute_control::*;
use tenure_protocol::messages::controller::{ControllerError, ControllerResponse, WriterRequest};
use tenure_protocol::messages::handoff::FinalState;
use tenure_protocol::messages::session::*;
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::statement::{
    Reply, Request, SessionState, StateId, Step as RequestStep, TransactionMode,
};
use tenure_protocol::*;

use super::hashed::Hashed;
use crate::nodes::acceptor::StoredLog;
use crate::nodes::build_registration;
use crate::scenario::build_settings;
use crate::workload::build_create_command;

pub const OLD: usize = 0;
pub const CANDIDATE: usize = 1;

const ACCEPTORS: [&str; 3] = ["a", "b", "c"];
const LINK: LinkId = LinkId(1);
const HOLDER: LeaseHolder = LeaseHolder {
    gateway: Revision(1),
    shard: 0,
};
const TRANSACTION: StateId = StateId {
    writer: WriterId::ZERO,
    sequence: 1,
};
const PAST_ELECTION_TIMEOUT: Duration = Duration::from_millis(1001);

/// The numbers are a writer's index and then an acceptor's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    DeliverRequests(usize, usize),
    DeliverReplies(usize, usize),
    DeliverFinalState,
    /// The old writer hears that the candidate serves.
    DeliverServing,
    ExpireElection,
    /// The catalog decides the writer's oldest call.
    CallController(usize),
    /// The planner settles a contested candidate.
    AbortCandidate,
    DeclareCandidateLost,
    Read(usize),
    Write(usize),
    /// The transaction that was open at the freeze runs a statement, whose reply skips the gate.
    UpdateInTransaction(usize),
    CommitTransaction(usize),
}

#[derive(Clone, Debug)]
struct Host {
    writer: Writer,
    id: WriterId,
    now: Duration,
    log: Vec<Bytes>,
    requests: [Vec<ProposerMessage>; 3],
    replies: [Vec<AcceptorMessage>; 3],
    controller_calls: VecDeque<WriterRequest>,
    final_state: Option<FinalState>,
    serving_route: Option<Route>,
    /// The newest term that the writer has won.
    term: Term,
    /// The log that the running request saw, and the acknowledged log when it arrived.
    observation: Option<(Vec<Bytes>, Vec<Bytes>)>,
    has_executed: bool,
    /// The steps in this writer's copy of the open transaction.
    step_count: u32,
    /// The term in which a client got its reply.
    reply_term: Option<Term>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    pub optional_steps: Vec<Step>,
    pub violation: Option<&'static str>,
    hosts: Vec<Hashed<Host>>,
    acceptors: [(AcceptorLog, StoredLog); 3],
    catalog: Hashed<Catalog>,
    /// The longest log that a client has seen.
    acknowledged_log: Vec<Bytes>,
    is_candidate_lost: bool,
    /// The steps of the open transaction that its client has seen succeed.
    pub step_count: u32,
    pub is_transaction_refused: bool,
}

impl State {
    /// Returns the state in which the old writer, at term 1, has just sent its final LSN.
    pub fn create_drained(optional_steps: Vec<Step>) -> Self {
        let create_acceptor = |_| {
            (
                AcceptorLog::new(Revision::ZERO, <_>::default()),
                <_>::default(),
            )
        };
        let mut state = Self {
            optional_steps: Vec::new(),
            violation: None,
            hosts: Vec::new(),
            acceptors: ACCEPTORS.map(create_acceptor),
            catalog: Catalog::default().into(),
            acknowledged_log: Vec::new(),
            is_candidate_lost: false,
            step_count: 0,
            is_transaction_refused: false,
        };
        let others = [
            ("p", Role::PageServer),
            ("x", Role::Compute),
            ("y", Role::Compute),
        ];
        for (name, role) in ACCEPTORS
            .map(|it| (it, Role::Acceptor))
            .into_iter()
            .chain(others)
        {
            let registration = build_registration(name.into(), role, 0);
            state
                .apply_command(Command::Register(registration))
                .unwrap();
            if let Some(index) = ACCEPTORS.iter().position(|it| *it == name) {
                let incarnation = state.catalog.0.get_revision();
                state.acceptors[index].0 = AcceptorLog::new(incarnation, <_>::default());
            }
        }
        let settings = build_settings(60_000, SessionStatePolicy::Pin);
        state
            .apply_command(build_create_command("main", settings))
            .unwrap();
        state.edit_database(DatabaseCommand::Wake).unwrap();
        let Assignment { writer, grant, .. } = state.get_assignment();
        let (lost_writer, membership) = (None, grant.membership.clone());
        state.start_writer(&writer, WriterStart::Elect { grant, lost_writer });
        state.run_old_writer_until_idle();

        state
            .send_request(
                OLD,
                None,
                vec![RequestStep::Begin(TransactionMode::Deferred)],
            )
            .unwrap();
        state.update_host(OLD, |host| host.has_executed = false);

        let request = HandoffRequest::new(HandoffRequester::Operator);
        state
            .edit_database(DatabaseCommand::RequestHandoff(request))
            .unwrap();
        let candidate = state.get_assignment().candidate.unwrap().instance;
        let predecessor = writer.location.id;
        state.start_writer(
            &candidate,
            WriterStart::Follow {
                predecessor,
                membership,
            },
        );
        state.update_host(OLD, |host| {
            let command = WriterCommand::BeginHandoff {
                id: HandoffId(1),
                candidate: candidate.location.clone(),
                policy: None,
            };
            host.writer.handle_command(command, host.now);
            host.writer
                .handle_candidate_progress(candidate.location.id, true);
        });
        state.run_old_writer_until_idle();
        assert!(state.hosts[OLD].0.final_state.is_some());
        state.optional_steps = optional_steps;
        state
    }

    pub fn is_promoted(&self) -> bool {
        self.get_assignment().writer.location.id == self.hosts[CANDIDATE].0.id
    }

    pub fn has_reply(&self, writer: usize, term: u64) -> bool {
        self.hosts[writer].0.reply_term == Some(Term(term))
    }

    /// Returns `None` if `step` is not possible.
    pub fn apply_step(&self, step: Step) -> Option<Self> {
        let mut state = self.clone();
        state.optional_steps.retain(|other| *other != step);
        match step {
            Step::DeliverRequests(writer, acceptor) => state.deliver_requests(writer, acceptor)?,
            Step::DeliverReplies(writer, acceptor) => {
                self.hosts[writer].0.replies[acceptor].first()?;
                state.update_host(writer, |host| {
                    for reply in std::mem::take(&mut host.replies[acceptor]) {
                        (host.writer).handle_acceptor_message(&ACCEPTORS[acceptor].into(), reply);
                    }
                });
            }
            Step::DeliverFinalState => {
                let final_state = self.hosts[OLD].0.final_state.clone()?;
                state.update_host(OLD, |host| host.final_state = None);
                state.update_host(CANDIDATE, |it| {
                    it.writer.handle_final_state(final_state, it.now)
                });
            }
            Step::DeliverServing => {
                let route = self.hosts[CANDIDATE].0.serving_route.clone()?;
                state.update_host(OLD, |host| host.writer.handle_candidate_serving(route));
            }
            Step::ExpireElection => state.update_host(OLD, |it| it.now += PAST_ELECTION_TIMEOUT),
            Step::CallController(writer) => state.call_controller(writer)?,
            Step::AbortCandidate => state.abort_candidate()?,
            Step::DeclareCandidateLost => {
                let id = self.hosts[CANDIDATE].0.id;
                state.edit_database(DatabaseCommand::MarkLost(id)).ok()?;
                state.is_candidate_lost = true;
            }
            Step::Read(writer) => state.send_request(writer, None, Vec::new())?,
            Step::Write(writer) => state.send_request(writer, None, vec![RequestStep::Commit])?,
            Step::UpdateInTransaction(writer) => {
                state.send_request(writer, Some(TRANSACTION), Vec::new())?
            }
            Step::CommitTransaction(writer) => {
                state.send_request(writer, Some(TRANSACTION), vec![RequestStep::Commit])?;
                state.optional_steps.retain(|step| {
                    !matches!(
                        step,
                        Step::UpdateInTransaction(_) | Step::CommitTransaction(_)
                    )
                });
            }
        }
        state.check_successor();
        Some(state)
    }

    /// A candidate that has won, and is not lost, is the only writer from then on.
    fn check_successor(&mut self) {
        let candidate = self.hosts.get(CANDIDATE);
        if candidate.is_none_or(|it| it.0.serving_route.is_none()) || self.is_candidate_lost {
            return;
        }
        if self.hosts[OLD].0.has_executed {
            self.violation = Some("the candidate won although the old writer took new work");
        } else if self.get_assignment().grant.term > self.hosts[CANDIDATE].0.term {
            self.violation = Some("the old writer deposed its successor");
        }
    }

    fn apply_command(&mut self, command: Command) -> Outcome {
        let mut catalog = (*self.catalog.0).clone();
        let revision = catalog.get_revision().next();
        let outcome = apply_placed_command(&mut catalog, revision, command);
        self.catalog = catalog.into();
        outcome
    }

    fn edit_database(&mut self, command: DatabaseCommand) -> Outcome {
        let id = self.catalog.0.find_database("main").unwrap().id;
        self.apply_command(Command::Database(id, command))
    }

    fn get_assignment(&self) -> Assignment {
        let database = self.catalog.0.find_database("main").unwrap();
        database.get_assignment().unwrap().clone()
    }

    fn start_writer(&mut self, instance: &Instance, start: WriterStart) {
        let database = self.catalog.0.find_database("main").unwrap();
        let host = Host {
            writer: Writer::new(WriterSpec {
                database: database.id,
                database_name: String::new(),
                location: instance.location.clone(),
                node_incarnation: instance.node_incarnation,
                config: self.catalog.0.get_nodes().resolve_config(database),
                start,
            }),
            id: instance.location.id,
            now: Duration::ZERO,
            log: Vec::new(),
            requests: Default::default(),
            replies: Default::default(),
            controller_calls: VecDeque::new(),
            final_state: None,
            serving_route: None,
            term: Term::ZERO,
            observation: None,
            has_executed: false,
            step_count: 0,
            reply_term: None,
        };
        self.hosts.push(host.into());
        let (holder, sessions) = (HOLDER, Vec::new());
        self.update_host(self.hosts.len() - 1, |host| {
            let attach = GatewayMessage::Attach { holder, sessions };
            host.writer.handle_gateway_message(LINK, attach, host.now);
        });
    }

    fn run_old_writer_until_idle(&mut self) {
        let steps = (0..ACCEPTORS.len())
            .flat_map(|it| {
                [
                    Step::DeliverRequests(OLD, it),
                    Step::DeliverReplies(OLD, it),
                ]
            })
            .chain([Step::CallController(OLD)]);
        while let Some(state) = steps.clone().find_map(|step| self.apply_step(step)) {
            *self = state;
        }
    }

    fn deliver_requests(&mut self, writer: usize, acceptor: usize) -> Option<()> {
        let requests = self.hosts[writer].0.requests[acceptor].clone();
        requests.first()?;
        let (log, stored) = &mut self.acceptors[acceptor];
        let mut replies = Vec::new();
        for request in requests {
            let output = log.handle_message(request).expect("no disk is lost");
            output.entry.inspect(|entry| stored.apply_entry(entry));
            replies.extend(output.reply.map(|reply| match reply {
                AcceptorReply::Message(message) => message,
                AcceptorReply::Records {
                    term,
                    after_lsn,
                    through_lsn,
                } => AcceptorMessage::Records {
                    term,
                    after_lsn,
                    records: stored.read_records(after_lsn, through_lsn),
                },
            }));
        }
        self.update_host(writer, |host| {
            host.requests[acceptor].clear();
            host.replies[acceptor].extend(replies);
        });
        Some(())
    }

    fn call_controller(&mut self, writer: usize) -> Option<()> {
        let host = self.hosts[writer].0.clone();
        let request = host.controller_calls.front()?.clone();
        let was_contested = (self.get_assignment().candidate).is_some_and(|it| it.is_contested);
        let response = match self.edit_database(DatabaseCommand::Writer(host.id, request.clone())) {
            // The writer repeats this call, which changes nothing the second time.
            Ok(Effect::CandidateContested) => return (!was_contested).then_some(()),
            Ok(Effect::Granted(grant)) => Ok(ControllerResponse::Granted(grant)),
            Ok(_) => Ok(ControllerResponse::Done),
            Err(CatalogError::Deposed) => Err(ControllerError::Deposed),
            Err(error) => Err(ControllerError::Conflict(error.to_string())),
        };
        self.update_host(writer, |host| {
            host.controller_calls.pop_front();
            (host.writer).handle_controller_response(&request, response, host.now);
        });
        Some(())
    }

    fn abort_candidate(&mut self) -> Option<()> {
        let candidate = self.get_assignment().candidate?;
        let is_due = candidate.is_contested && !candidate.instance.is_marked_lost;
        let (id, term) = (
            candidate.instance.location.id,
            candidate.grant.filter(|_| is_due)?.term,
        );
        let response = self.update_host(CANDIDATE, |host| {
            (host.writer).handle_command(WriterCommand::AbortCandidate, host.now)
        });
        let phases = None;
        let command = match response {
            ComputeResponse::TooLate => {
                DatabaseCommand::Writer(id, WriterRequest::ReportServing { term, phases })
            }
            _ => DatabaseCommand::MarkLost(id),
        };
        self.edit_database(command).ok().map(drop)
    }

    /// A request that is not executed is the same as none.
    fn send_request(
        &mut self,
        writer: usize,
        transaction: Option<StateId>,
        steps: Vec<RequestStep>,
    ) -> Option<()> {
        let session = SessionId {
            gateway: HOLDER.gateway,
            sequence: 0,
        };
        let command = SessionCommand::Execute {
            id: RequestId(1),
            has_prepared_statement: false,
            request: Request {
                state: SessionState {
                    transaction,
                    step_count: self.step_count,
                    ..Default::default()
                },
                timeouts: Default::default(),
                steps,
            },
            transaction_image: None,
        };
        self.update_host(writer, |host| {
            let message = GatewayMessage::Session(session, command);
            host.writer.handle_gateway_message(LINK, message, host.now);
        });
        (self.hosts[writer].0.has_executed || self.is_transaction_refused).then_some(())
    }

    /// Reports an event to a writer, and performs its actions.
    fn update_host<T>(&mut self, index: usize, update: impl FnOnce(&mut Host) -> T) -> T {
        let mut host = (*self.hosts[index].0).clone();
        let result = update(&mut host);
        while let Some(action) = host.writer.poll_action().or_else(|| {
            host.writer.flush(host.now);
            host.writer.poll_action()
        }) {
            self.perform_action(&mut host, action);
        }
        self.hosts[index] = host.into();
        result
    }

    /// A `Commit` step writes. Any other request of the transaction is one of its steps.
    fn execute_request(&mut self, host: &mut Host, session: SessionId, request: Request) {
        let mut state = request.state;
        if state.transaction.is_some() && host.step_count != self.step_count {
            self.violation = Some("a request ran on an outdated copy of its transaction");
        }
        match request.steps[..] {
            [RequestStep::Begin(_)] => state.transaction = Some(TRANSACTION),
            [RequestStep::Commit] => {
                state.transaction = None;
                host.append_record();
            }
            _ => host.step_count += u32::from(state.transaction.is_some()),
        }
        state.step_count = host.step_count;
        host.has_executed = true;
        let is_gated = state.transaction.is_none();
        host.observation = is_gated.then(|| (host.log.clone(), self.acknowledged_log.clone()));
        let execution = Execution {
            session,
            gate_lsn: is_gated.then_some(Lsn(host.log.len() as u64)),
            snapshot: None,
            is_writing: !is_gated,
        };
        let reply = Reply {
            outputs: Vec::new(),
            error: None,
            state,
        };
        host.writer
            .handle_completion(execution, reply, None, || None, host.now);
    }

    fn perform_action(&mut self, host: &mut Host, action: Action) {
        match action {
            Action::ConnectAcceptors(membership) => {
                for peer in membership.iter_peers() {
                    host.writer.handle_acceptor_connected(&peer.id);
                }
            }
            Action::SendToAcceptor(id, message) => {
                let index = ACCEPTORS.iter().position(|name| *name == id.as_str());
                host.requests[index.unwrap()].push(message);
            }
            Action::CallController(request) => {
                if let WriterRequest::ReportServing { term, .. } = request {
                    host.term = term;
                }
                host.controller_calls.push_back(request);
            }
            Action::OpenEngine(_) => host.writer.handle_engine_opened(host.now),
            Action::ListBlockers => host.writer.handle_blockers(Vec::new(), host.now),
            Action::FreezeEngine => host.writer.handle_freeze_result(Ok(Vec::new()), host.now),
            Action::AppendThawRecord | Action::DiscardStagedRecords => host.append_record(),
            Action::SendFinalState(state) => host.final_state = Some(*state),
            Action::ReleasePredecessor(route) => host.serving_route = Some(route),
            Action::Execute(session, request) => self.execute_request(host, session, request),
            Action::SendToGateway(
                _,
                WriterMessage::Response(.., SessionResponse::Reply(reply)),
            ) => {
                if reply.error.is_some() {
                    self.is_transaction_refused = true;
                    return;
                } else if reply.state.transaction.is_some() {
                    self.step_count = reply.state.step_count;
                    return;
                }
                let (log, earlier_log) = host.observation.take().unwrap();
                host.reply_term = Some(host.term);
                if !log.starts_with(&earlier_log) {
                    self.violation = Some("a reply lacks a record that a client had seen before");
                } else if log.starts_with(&self.acknowledged_log) {
                    self.acknowledged_log = log;
                } else if !self.acknowledged_log.starts_with(&log) {
                    self.violation = Some("clients saw two different logs");
                }
            }
            _ => {}
        }
    }
}

impl Host {
    fn append_record(&mut self) {
        let record = Bytes::from(format!("writer {}", self.id));
        self.log.push(record.clone());
        self.writer.append_record(record, &RecordOrigin::Unknown);
    }
}
