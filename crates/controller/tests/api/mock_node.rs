//! A node that registers, answers probes, and grants whatever the controller asks of its role.

use std::collections::BTreeMap;
use std::future::{pending, ready};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::FutureExt;
use tenure_node::{ControllerClient, Node, NodeOptions};
use tenure_protocol::messages::acceptor_control::{
    AcceptorControlService, AcceptorRequest, AcceptorResponse, LogStatus,
};
use tenure_protocol::messages::compute_control::{
    Blocker, ComputeControlService, ComputeRequest, ComputeResponse, HandoffProgress,
    WriterCommand, WriterStart, WriterStatus,
};
use tenure_protocol::messages::controller::{ControllerRequest, ControllerResponse, WriterRequest};
use tenure_protocol::messages::gateway_control::{
    GatewayControlService, GatewayRequest, GatewayResponse, SessionInfo,
};
use tenure_protocol::messages::handoff::PhaseDurations;
use tenure_protocol::messages::page_server::{
    PageServerRequest, PageServerResponse, PageServerService,
};
use tenure_protocol::messages::session::PinReason;
use tenure_protocol::{
    DatabaseId, HandoffId, Lsn, Revision, Role, Route, ServiceKind, SessionId, Term, WriterId,
};
use tenure_rpc::Incoming;
use tokio::task::JoinSet;

pub const COMMIT_LSN: Lsn = Lsn(7);
pub const SQL_ADDRESS: &str = "127.0.0.1:6430";

pub struct MockWriter {
    pub node: String,
    pub database: DatabaseId,
    pub term: Term,
    pub postponed_handoff: Option<HandoffId>,
}

/// Shared by all mock nodes and the test.
#[derive(Default)]
pub struct MockState {
    /// A session of every database. It has a temp table, so it postpones handoffs.
    pub session: Option<SessionId>,
    /// The gateway's incarnation.
    pub gateway: Revision,
    pub writers: BTreeMap<WriterId, MockWriter>,
    pub pushed_routes: Vec<Route>,
    /// The next page server that gets a `Flush` resets this, and never answers that request.
    pub ignores_next_flush: bool,
}

#[derive(Clone)]
struct MockNode {
    name: String,
    state: Arc<Mutex<MockState>>,
    controller: ControllerClient,
}

/// The prefix of `options.node_id` gives the role and size. Dropping the result kills the node.
pub async fn start_mock_node(options: NodeOptions, state: Arc<Mutex<MockState>>) -> JoinSet<()> {
    let prefix = options.node_id.split('-').next().unwrap();
    let role = match prefix {
        "acceptor" => Role::Acceptor,
        "gateway" => Role::Gateway,
        "pages" => Role::PageServer,
        _ => Role::Compute,
    };
    let (node, mut listener) = Node::bind(&options, role).await.unwrap();
    node.set_recovering(false);
    let mut registration = node.create_registration();
    registration.size = prefix.parse().ok();
    registration.sql_address = (role == Role::Gateway).then(|| SQL_ADDRESS.to_owned());
    let mock = MockNode {
        name: options.node_id.clone(),
        state: Arc::clone(&state),
        controller: node.create_controller_client(),
    };
    let mut task = JoinSet::new();
    task.spawn(async move {
        let mut connections = JoinSet::new();
        loop {
            connections.spawn(mock.clone().serve_connection(listener.accept().await));
        }
    });
    let incarnation = node.register(registration).await.unwrap();
    if role == Role::Gateway {
        state.lock().unwrap().gateway = incarnation;
    }
    task
}

impl MockNode {
    async fn serve_connection(self, incoming: Incoming) {
        match incoming.get_service() {
            ServiceKind::ComputeControl => {
                let handler = |request| ready(self.answer_compute(request));
                incoming
                    .serve_calls::<ComputeControlService, _>(handler)
                    .await;
            }
            ServiceKind::GatewayControl => {
                let handler = |request| ready(self.answer_gateway(request));
                incoming
                    .serve_calls::<GatewayControlService, _>(handler)
                    .await;
            }
            ServiceKind::AcceptorControl => {
                let handler = |request| ready(answer_acceptor(&request));
                incoming
                    .serve_calls::<AcceptorControlService, _>(handler)
                    .await;
            }
            _ => {
                let handler = |(_, request)| self.clone().answer_page_server(request).map(Ok);
                incoming.serve_calls::<PageServerService, _>(handler).await;
            }
        }
    }

    async fn answer_page_server(self, request: PageServerRequest) -> PageServerResponse {
        let is_ignored = matches!(request, PageServerRequest::Flush { .. })
            && std::mem::take(&mut self.state.lock().unwrap().ignores_next_flush);
        match request {
            _ if is_ignored => pending().await,
            PageServerRequest::CreateBranch { .. } => PageServerResponse::Branched(Vec::new()),
            _ => PageServerResponse::Done,
        }
    }

    fn answer_gateway(&self, request: GatewayRequest) -> GatewayResponse {
        let mut state = self.state.lock().unwrap();
        match request {
            GatewayRequest::AnnouncePendingWriters(_) => GatewayResponse::Done,
            GatewayRequest::UpdateRoutes(routes) => {
                state
                    .pushed_routes
                    .extend(routes.into_iter().map(|(_, route)| route));
                GatewayResponse::Done
            }
            GatewayRequest::CancelStatement(_)
            | GatewayRequest::ListSessionsOfDatabases(_)
            | GatewayRequest::FindCancelTarget(_)
            | GatewayRequest::ListActivity(_)
            | GatewayRequest::ListStatements(_)
            | GatewayRequest::CancelTarget(_)
            | GatewayRequest::ReplaceProcess => GatewayResponse::UnknownSession,
            GatewayRequest::CountSessions(_) => {
                GatewayResponse::SessionCount(state.session.is_some().into())
            }
            GatewayRequest::ListSessions(_) => {
                let session = state.session.map(|id| SessionInfo {
                    id,
                    client_address: "127.0.0.1:5000".to_owned(),
                    application_name: "psql".to_owned(),
                    pins: vec![PinReason::TempObject],
                    is_lease_released: false,
                    has_no_advisory_lock: true,
                });
                GatewayResponse::Sessions(session.into_iter().collect())
            }
            GatewayRequest::TerminateAllSessions(_) | GatewayRequest::RevokeSessions(_) => {
                state.session = None;
                GatewayResponse::Done
            }
            GatewayRequest::TerminateSession(_, id) => {
                match state.session.take_if(|open| *open == id) {
                    Some(_) => GatewayResponse::Done,
                    None => GatewayResponse::UnknownSession,
                }
            }
        }
    }

    fn answer_compute(&self, request: ComputeRequest) -> ComputeResponse {
        let mut state = self.state.lock().unwrap();
        match request {
            ComputeRequest::CreateWriters(_) => ComputeResponse::Done,
            ComputeRequest::Start(spec) => {
                let (database, id) = (spec.database, spec.location.id);
                let writer = state.writers.entry(id).or_insert(MockWriter {
                    node: self.name.clone(),
                    database,
                    term: Term::ZERO,
                    postponed_handoff: None,
                });
                if let WriterStart::Elect { grant, .. } = spec.start {
                    writer.term = grant.term;
                    tokio::spawn(self.clone().report_serving(database, id, grant.term, None));
                }
                ComputeResponse::Done
            }
            ComputeRequest::TakeLoad => ComputeResponse::Load(Default::default()),
            ComputeRequest::TakeThreadLoad(_) => ComputeResponse::ThreadLoad(Default::default()),
            ComputeRequest::SetStandbys(_) => ComputeResponse::Done,
            ComputeRequest::ListCachedPages(_) => ComputeResponse::Busy,
            ComputeRequest::GetUsage { .. } => ComputeResponse::Usage(Default::default()),
            ComputeRequest::CountLateReaders => ComputeResponse::LateReaderCount(0),
            ComputeRequest::GetOldestSnapshot(_) => ComputeResponse::OldestSnapshot(Lsn::ZERO),
            ComputeRequest::ListWriters => {
                let writers = state
                    .writers
                    .iter()
                    .filter(|(_, writer)| writer.node == self.name);
                ComputeResponse::Writers(
                    writers.map(|(id, writer)| (writer.database, *id)).collect(),
                )
            }
            ComputeRequest::Writer(id, command) => self.answer_writer(&mut state, id, command),
        }
    }

    fn answer_writer(
        &self,
        state: &mut MockState,
        id: WriterId,
        command: WriterCommand,
    ) -> ComputeResponse {
        let Some(writer) = state.writers.get_mut(&id) else {
            return ComputeResponse::Unknown;
        };
        match command {
            WriterCommand::GetStatus => {
                let reason = PinReason::TempObject;
                let blockers = state.session.map(|session| Blocker { session, reason });
                let progress = HandoffProgress::Postponed(blockers.into_iter().collect());
                return ComputeResponse::Status(WriterStatus {
                    term: Some(writer.term),
                    commit_lsn: COMMIT_LSN,
                    session_count: state.session.is_some().into(),
                    handoff: writer.postponed_handoff.map(|handoff| (handoff, progress)),
                    handoff_phases: None,
                    long_statements: Vec::new(),
                    is_start_committed: true,
                    is_stopped: false,
                });
            }
            WriterCommand::Stop { .. } if state.session.is_some() => {
                return ComputeResponse::HasLeases;
            }
            WriterCommand::Stop { .. } => {
                return ComputeResponse::Stopped {
                    final_lsn: COMMIT_LSN,
                };
            }
            WriterCommand::BeginHandoff { id, .. } if state.session.is_some() => {
                writer.postponed_handoff = Some(id);
            }
            WriterCommand::BeginHandoff { candidate, .. } => {
                tokio::spawn(
                    self.clone()
                        .hand_off(writer.database, id, writer.term, candidate.id),
                );
            }
            WriterCommand::Remove => drop(state.writers.remove(&id)),
            _ => {}
        }
        ComputeResponse::Done
    }

    async fn hand_off(
        self,
        database: DatabaseId,
        writer: WriterId,
        held_term: Term,
        candidate: WriterId,
    ) {
        let request = WriterRequest::IssueHandoffTerm {
            held_term,
            candidate,
        };
        let request = ControllerRequest::Writer {
            database,
            writer,
            request,
        };
        if let Ok(ControllerResponse::Granted(grant)) = self.controller.call(&request).await {
            self.state
                .lock()
                .unwrap()
                .writers
                .get_mut(&candidate)
                .unwrap()
                .term = grant.term;
            self.report_serving(
                database,
                candidate,
                grant.term,
                Some(PhaseDurations {
                    drain: Some(Duration::from_micros(500)),
                    elect: Some(Duration::from_micros(1000)),
                    ..PhaseDurations::default()
                }),
            )
            .await;
        }
    }

    async fn report_serving(
        self,
        database: DatabaseId,
        writer: WriterId,
        term: Term,
        phases: Option<PhaseDurations>,
    ) {
        let request = WriterRequest::ReportServing { term, phases };
        let request = ControllerRequest::Writer {
            database,
            writer,
            request,
        };
        let _ = self.controller.call(&request).await;
    }
}

fn answer_acceptor(request: &AcceptorRequest) -> AcceptorResponse {
    match request {
        AcceptorRequest::GetLogStatus(_) => AcceptorResponse::LogStatus(Some(LogStatus {
            flush_lsn: COMMIT_LSN,
            commit_lsn: COMMIT_LSN,
            ..LogStatus::default()
        })),
        _ => AcceptorResponse::Done,
    }
}
