//! Describes a database: the catalog's entry, plus what the writer says now.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tenure_protocol::messages::acceptor_control::{AcceptorRequest, AcceptorResponse, LogStatus};
use tenure_protocol::messages::compute_control::{
    ComputeRequest, ComputeResponse, IndexProgress, LongStatement, WriterCommand, WriterStatus,
};
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::{
    ConcurrencyControl, DatabaseId, IsolationLevel, Lsn, NodeId, ResourceLimits,
    SessionStatePolicy, Size, Term,
};
use tenure_rpc::Endpoint;

use super::ApiResult;
use super::credentials::build_uri;
use super::handoff_view::{HandoffView, build_handoff_view};
use super::load_notices::list_database_notices;
use super::overlapping_restores::run_across_restores;
use super::usage::UsageView;
use crate::catalog::{Catalog, Database, StandbyPolicy};
use crate::driver::{Controller, LoadSample};
use crate::requests::list_sessions;

/// A paused node must not hang the API.
pub(super) const STATUS_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum DatabaseState {
    Stopped,
    Starting,
    Running,
    Stopping,
    Suspended,
}

#[derive(Serialize)]
pub(super) struct DatabaseView {
    id: DatabaseId,
    first_id: DatabaseId,
    pub name: String,
    user: String,
    pub uri: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub password: Option<String>,
    state: DatabaseState,
    is_suspended: bool,
    size: Size,
    node: Option<NodeId>,
    thread: Option<u16>,
    standby_node: Option<NodeId>,
    term: Term,
    commit_lsn: Lsn,
    session_count: usize,
    #[serde(flatten)]
    pub usage: UsageView,
    acceptors: Vec<NodeId>,
    next_acceptors: Option<Vec<NodeId>>,
    page_servers: Vec<NodeId>,
    idle_timeout_ms: u64,
    session_state: SessionStatePolicy,
    autoscale: bool,
    rebalance: Option<bool>,
    standby: StandbyPolicy,
    max_sessions: u32,
    concurrency_control: ConcurrencyControl,
    default_isolation: IsolationLevel,
    idle_lease_timeout_ms: Option<u32>,
    #[serde(flatten)]
    limits: ResourceLimits,
    retention_ms: u64,
    handoff: Option<HandoffView>,
    long_statements: Vec<LongStatementView>,
    notices: Vec<String>,
}

#[derive(Serialize)]
struct LongStatementView {
    session_id: String,
    run_time_ms: u64,
    read_bytes: u64,
    changed_bytes: u64,
    commit_percent: Option<u64>,
    index_build: Option<IndexProgress>,
}

impl From<&LongStatement> for LongStatementView {
    fn from(statement: &LongStatement) -> Self {
        let commit = statement.commit;
        let changed_count = commit.map_or(statement.changed_page_count, |it| it.total_page_count);
        Self {
            session_id: statement.session.to_string(),
            run_time_ms: statement.run_time.as_millis() as u64,
            read_bytes: statement.read_page_count * PAGE_SIZE as u64,
            changed_bytes: changed_count * PAGE_SIZE as u64,
            commit_percent: commit
                .map(|it| it.staged_page_count * 100 / it.total_page_count.max(1)),
            index_build: statement.index,
        }
    }
}

pub(super) fn get_state(catalog: &Catalog, database: &Database) -> DatabaseState {
    match (database.get_assignment()).filter(|_| !database.is_seal_deferred()) {
        None if database.is_suspended => DatabaseState::Suspended,
        None => DatabaseState::Stopped,
        Some(assignment) if assignment.stop.is_some() || database.must_stop() => {
            DatabaseState::Stopping
        }
        Some(_) => match catalog.get_nodes().get_usable_route(database) {
            Some(_) => DatabaseState::Running,
            None => DatabaseState::Starting,
        },
    }
}

/// Returns `None` if the database has no writer or it does not answer.
pub(super) async fn send_to_writer(
    controller: &Controller,
    id: DatabaseId,
    command: WriterCommand,
) -> Option<ComputeResponse> {
    let writer = controller.read_database(id, |catalog, database| {
        let writer = &database.get_assignment()?.writer;
        (!catalog.get_nodes().is_lost(writer)).then(|| writer.location.clone())
    });
    let writer = writer.ok()??;
    let endpoint = Endpoint::from(&writer);
    let request = ComputeRequest::Writer(writer.id, command);
    let clients = &controller.clients.compute;
    clients.call(endpoint, &request, STATUS_TIMEOUT).await.ok()
}

pub(super) async fn fetch_writer_status(
    controller: &Controller,
    id: DatabaseId,
) -> Option<WriterStatus> {
    match send_to_writer(controller, id, WriterCommand::GetStatus).await? {
        ComputeResponse::Status(status) => Some(status),
        _ => None,
    }
}

/// Returns each acceptor's status, or `None` for one that does not answer.
pub(super) async fn fetch_log_statuses(
    controller: &Controller,
    id: DatabaseId,
) -> ApiResult<Vec<(NodeId, Option<LogStatus>)>> {
    let acceptors = controller.read_database(id, |catalog, database| {
        catalog.get_nodes().resolve_peers(database.iter_acceptors())
    })?;
    let request = &AcceptorRequest::GetLogStatus(id);
    let statuses = acceptors.into_iter().map(|peer| async move {
        let clients = &controller.clients.acceptors;
        match clients.call(&peer, request, STATUS_TIMEOUT).await {
            Ok(AcceptorResponse::LogStatus(status)) => (peer.id, Some(status.unwrap_or_default())),
            _ => (peer.id, None),
        }
    });
    Ok(join_all(statuses).await)
}

/// Describes the successor if `id` has been replaced.
pub(super) async fn describe_database(
    controller: &Arc<Controller>,
    id: DatabaseId,
) -> ApiResult<DatabaseView> {
    run_across_restores(controller, id, |id| describe_entry(controller, id)).await
}

async fn describe_entry(controller: &Arc<Controller>, id: DatabaseId) -> ApiResult<DatabaseView> {
    let status = fetch_writer_status(controller, id).await;
    let status = status.filter(|status| status.term.is_some());
    let sample = controller.get_load_sample();
    let mut view = controller.read_database(id, |catalog, database| {
        build_database_view(catalog, database, status.as_ref(), &sample)
    })?;
    view.notices = list_database_notices(&controller.obstacles.lock(), id);
    if status.is_none() && view.node.is_some() {
        // Between writers, the acceptors and gateways know better than a zero would.
        let (logs, gateways) = tokio::join!(
            fetch_log_statuses(controller, id),
            list_sessions(controller, id)
        );
        let commit_lsns = logs?
            .into_iter()
            .filter_map(|(_, log)| Some(log?.commit_lsn));
        view.commit_lsn = commit_lsns.fold(view.commit_lsn, Ord::max);
        let sessions = gateways.into_iter().filter_map(|(_, sessions)| sessions);
        view.session_count = sessions.flatten().count();
    }
    Ok(view)
}

fn build_database_view(
    catalog: &Catalog,
    database: &Database,
    status: Option<&WriterStatus>,
    sample: &LoadSample,
) -> DatabaseView {
    let assignment = database.get_assignment();
    let status = status.filter(|_| assignment.is_some());
    let consumed_seal =
        assignment.and_then(|assignment| Some(assignment.grant.consumed_seal?.seal));
    let seal = database.get_seal().or(consumed_seal).unwrap_or_default();
    let handoff = database.handoffs.last();
    DatabaseView {
        id: database.id,
        first_id: database.get_first_id(),
        name: database.name.clone(),
        user: database.name.clone(),
        uri: build_uri(catalog, &database.name, &database.name, None),
        password: None,
        state: get_state(catalog, database),
        is_suspended: database.is_suspended,
        size: database.size,
        node: assignment.map(|assignment| assignment.writer.location.node.id.clone()),
        thread: assignment.map(|assignment| assignment.writer.location.shard),
        standby_node: assignment.and_then(|it| Some(it.standby.as_ref()?.node.clone())),
        term: assignment.map_or(database.newest_term, |assignment| assignment.grant.term),
        commit_lsn: status.map_or(seal.lsn, |status| status.commit_lsn),
        session_count: status.map_or(0, |status| status.session_count as usize),
        usage: UsageView::new(catalog, database, sample),
        acceptors: database.acceptors.clone(),
        next_acceptors: database.next_acceptors.clone(),
        page_servers: database.page_servers.clone(),
        idle_timeout_ms: database.settings.idle_timeout_ms,
        session_state: database.settings.session_state,
        autoscale: database.is_autoscaled,
        rebalance: database.rebalancing.get_setting(),
        standby: database.standby_policy,
        max_sessions: database.settings.max_sessions,
        concurrency_control: database.settings.concurrency_control,
        default_isolation: database.settings.default_isolation.level,
        idle_lease_timeout_ms: Some(database.settings.idle_lease_timeout)
            .filter(|timeout| timeout.is_explicit)
            .map(|timeout| timeout.timeout_ms),
        limits: database.settings.limits,
        retention_ms: database.history.retention_ms,
        handoff: handoff.map(|handoff| build_handoff_view(database, handoff, status)),
        long_statements: (status
            .iter()
            .flat_map(|it| &it.long_statements)
            .map(Into::into))
        .collect(),
        notices: Vec::new(),
    }
}
