//! Proposes the commands that the Admin API does, at random times and without its early refusals.

use tenure_controller::catalog::{
    Command, DatabaseCommand, HandoffRequest, HandoffRequester, NewDatabase,
};
use tenure_protocol::messages::controller::ScramVerifier;
use tenure_protocol::{DatabaseId, DatabaseSettings, Role, SessionStatePolicy, Size};

use crate::cluster::{Phase, get_cluster};
use crate::runtime::random::{choose, draw_bool, draw_duration};
use crate::runtime::{NodeIndex, run_with_timeout, sleep, spawn};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OperationKind {
    RequestHandoff,
    /// Requests a handoff, and cancels it soon afterwards.
    CancelHandoff,
    Stop,
    /// Stops and deletes a database other than the first.
    Delete,
    Drain(Role),
}

impl OperationKind {
    pub const ALL: &[Self] = &[
        Self::RequestHandoff,
        Self::CancelHandoff,
        Self::Stop,
        Self::Delete,
        Self::Drain(Role::Compute),
        Self::Drain(Role::Acceptor),
        Self::Drain(Role::PageServer),
    ];
}

pub fn format_database_name(database: DatabaseId) -> String {
    let databases = get_cluster().databases.borrow().clone();
    let index = databases.iter().position(|other| *other == database);
    format!("database-{}", index.unwrap_or(databases.len()))
}

pub fn build_create_command(name: &str, settings: DatabaseSettings) -> Command {
    Command::CreateDatabase(Box::new(NewDatabase {
        name: name.to_owned(),
        verifier: ScramVerifier {
            salt: [0; 16],
            iteration_count: 1,
            stored_key: [0; 32],
            server_key: [0; 32],
        },
        size: Size::Small,
        settings,
        inherits_session_state: false,
        is_autoscaled: false,
        rebalancing: Default::default(),
        standby_policy: Default::default(),
        retention_ms: 86_400_000,
        acceptor_count: 3,
    }))
}

pub async fn create_databases() {
    let cluster = get_cluster();
    for _ in 0..cluster.scenario.database_count {
        let name = format_database_name(DatabaseId::ZERO);
        let command = build_create_command(&name, cluster.scenario.settings);
        cluster.raft.propose(command).await;
        let id =
            (cluster.raft).read_catalog(|catalog| catalog.find_database(&name).map(|it| it.id));
        (cluster.databases.borrow_mut()).push(id.expect("no fault is active during the setup"));
    }
}

pub async fn run_operator() {
    let cluster = get_cluster();
    let scenario = &cluster.scenario;
    loop {
        sleep(draw_duration(20_000, scenario.max_operation_interval_us)).await;
        if !cluster.is_active() {
            return;
        }
        let database = choose(&cluster.databases.borrow());
        match choose(&scenario.operations) {
            OperationKind::RequestHandoff => request_handoff(database).await,
            OperationKind::CancelHandoff => {
                request_handoff(database).await;
                sleep(draw_duration(scenario.latency_us, 200_000)).await;
                cancel_handoff(database).await;
            }
            OperationKind::Stop => stop_database(database).await,
            OperationKind::Delete => spawn(delete_database(database)),
            OperationKind::Drain(role) => spawn(drain_node(choose(&cluster.list_nodes(role)))),
        }
    }
}

async fn propose_edit(database: DatabaseId, command: Option<DatabaseCommand>) {
    if let Some(command) = command {
        let raft = &get_cluster().raft;
        raft.propose(Command::Database(database, command)).await;
    }
}

async fn request_handoff(database: DatabaseId) {
    let nodes = get_cluster().list_nodes(Role::Compute);
    let policies = [SessionStatePolicy::Pin, SessionStatePolicy::Migrate];
    let request = HandoffRequest {
        node: draw_bool(20).then(|| choose(&nodes).get_id()),
        policy: draw_bool(20).then(|| choose(&policies)),
        ..HandoffRequest::new(HandoffRequester::Operator)
    };
    propose_edit(database, Some(DatabaseCommand::RequestHandoff(request))).await;
}

async fn cancel_handoff(database: DatabaseId) {
    let handoff = (get_cluster().raft)
        .read_catalog(|catalog| Some(catalog.get_entry(database)?.get_active_handoff()?.id));
    propose_edit(database, handoff.map(DatabaseCommand::CancelHandoff)).await;
}

async fn stop_database(database: DatabaseId) {
    let writer = get_cluster().raft.read_catalog(|catalog| {
        let assignment = catalog.get_entry(database)?.get_assignment()?;
        Some(assignment.writer.location.id)
    });
    propose_edit(database, writer.map(DatabaseCommand::BeginStop)).await;
}

/// The catalog refuses the deletion until the database is sealed, and a client may wake it again.
async fn delete_database(database: DatabaseId) {
    const ATTEMPT_COUNT: usize = 5;
    let cluster = get_cluster();
    for _ in 0..ATTEMPT_COUNT {
        if cluster.databases.borrow()[0] == database || !cluster.is_active() {
            return;
        }
        stop_database(database).await;
        sleep(draw_duration(1_000, 500_000)).await;
        if cluster.is_active() {
            propose_edit(database, Some(DatabaseCommand::MarkDeleted(None))).await;
            sleep(draw_duration(1_000, 500_000)).await;
            propose_edit(database, Some(DatabaseCommand::Delete)).await;
        }
    }
}

async fn drain_node(node: NodeIndex) {
    let cluster = get_cluster();
    let build_command = |is_draining| Command::SetDraining {
        node: node.get_id(),
        is_draining,
        policy: (is_draining && draw_bool(30)).then_some(SessionStatePolicy::Migrate),
    };
    cluster.raft.propose(build_command(true)).await;
    let duration = draw_duration(5_000, 4_000_000);
    run_with_timeout(duration, cluster.wait_for_phase(Phase::Healed)).await;
    while cluster.raft.propose(build_command(false)).await.is_none() {}
}
