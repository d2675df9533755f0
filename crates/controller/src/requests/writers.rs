//! Decides the requests of writers and candidates.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tenure_protocol::messages::controller::{ControllerResponse, WriterRequest};
use tenure_protocol::messages::gateway_control::{GatewayRequest, GatewayResponse, SessionInfo};
use tenure_protocol::{DatabaseId, Revision, Role, Term, WriterId};

use super::candidate_check::check_candidate;
use super::routes::publish_early_route;
use super::{Decision, Leader, convert_effect, read_database, run_until};
use crate::catalog::{CatalogError, Command, DatabaseCommand, Effect, Health, NodeEntry};
use crate::planner::{Call, Reply};

const LIST_SESSIONS_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) async fn decide_request(
    leader: &impl Leader,
    id: DatabaseId,
    writer: WriterId,
    request: WriterRequest,
) -> Decision {
    match &request {
        WriterRequest::ListSessions => return leader.list_session_ids(id).await,
        // Each writer of a node that returns from a pause asks for a term.
        _ if leader.read_catalog(|catalog| catalog.has_dropped_writer(id, writer)) => {
            return Err(CatalogError::Deposed.into());
        }
        WriterRequest::ReportServing { term, phases: None }
            if is_serving_recorded(leader, id, writer, *term) =>
        {
            return Ok(ControllerResponse::Done);
        }
        WriterRequest::ReportIdle if is_idle_report_redundant(leader, id, writer) => {
            return Ok(ControllerResponse::Done);
        }
        WriterRequest::ReportServing { term, .. } => publish_early_route(leader, id, writer, *term),
        WriterRequest::IssueHandoffTerm { candidate, .. } => {
            check_candidate(leader, id, *candidate).await?
        }
        WriterRequest::ReportLost { reason }
        | WriterRequest::ReportHandoffFailed { reason, .. } => {
            tracing::warn!(database = %id, %writer, reason, "a writer reported a failure");
        }
        _ => {}
    }
    let command = Command::Database(id, DatabaseCommand::Writer(writer, request));
    let mut effect = leader.commit_command(command.clone()).await?;
    if effect == Effect::CandidateContested {
        wait_for_contested_candidate(leader, id).await;
        effect = leader.commit_command(command).await?;
    }
    convert_effect(leader, effect)
}

/// A writer repeats a report whose answer has timed out, although its proposal may have committed.
fn is_serving_recorded(leader: &impl Leader, id: DatabaseId, writer: WriterId, term: Term) -> bool {
    read_database(leader, id, |_, database| {
        database.get_assignment()?.get_route()
    })
    .is_some_and(|route| route.writer.id == writer && route.term >= term)
}

/// A writer repeats the report each second, so an outdated catalog only delays its stop.
fn is_idle_report_redundant(leader: &impl Leader, id: DatabaseId, writer: WriterId) -> bool {
    let stop = read_database(leader, id, |_, database| {
        (database.get_assignment())
            .filter(|it| it.writer.location.id == writer)?
            .stop
    });
    stop.is_some()
}

/// Waits until the candidate has been aborted, lost or found serving.
async fn wait_for_contested_candidate(leader: &impl Leader, id: DatabaseId) {
    let mut watcher = leader.get_watchers().subscribe(id);
    let is_contested = || {
        read_database(leader, id, |catalog, database| {
            let candidate = database.get_assignment()?.candidate.as_ref()?;
            Some(candidate.is_contested && !catalog.get_nodes().is_lost(&candidate.instance))
        })
    };
    while is_contested() == Some(true) {
        watcher.wait_for_change().await;
    }
}

/// Returns the answer to [`WriterRequest::ListSessions`] for each of `ids`, from one call to each gateway.
pub(crate) async fn list_session_ids(
    leader: &impl Leader,
    ids: Vec<DatabaseId>,
) -> Decision<SessionIds> {
    leader.confirm_leadership().await?;
    let request = match ids[..] {
        [id] => GatewayRequest::ListSessions(id),
        _ => GatewayRequest::ListSessionsOfDatabases(ids.clone()),
    };
    let mut result = SessionIds::default();
    for (gateway, response) in call_all_gateways(leader, &request).await {
        let sessions = match response {
            Some(GatewayResponse::Sessions(sessions)) => BTreeMap::from([(ids[0], sessions)]),
            Some(GatewayResponse::SessionsOfDatabases(sessions)) => sessions,
            _ => {
                result.unreachable_gateways.push(gateway.incarnation);
                result
                    .down_gateways
                    .extend((!gateway.is_up()).then_some(gateway.incarnation));
                continue;
            }
        };
        for (id, sessions) in sessions {
            let leased_sessions = sessions.into_iter().filter(|it| !it.is_lease_released);
            result
                .sessions
                .entry(id)
                .or_default()
                .extend(leased_sessions);
        }
    }
    Ok(result)
}

#[derive(Default)]
pub(crate) struct SessionIds {
    sessions: BTreeMap<DatabaseId, Vec<SessionInfo>>,
    unreachable_gateways: Vec<Revision>,
    down_gateways: Vec<Revision>,
}

impl SessionIds {
    pub fn build_response(&self, id: DatabaseId) -> ControllerResponse {
        let iter_sessions = || self.sessions.get(&id).into_iter().flatten();
        ControllerResponse::Sessions {
            sessions: iter_sessions().map(|it| it.id).collect(),
            unreachable_gateways: self.unreachable_gateways.clone(),
            down_gateways: self.down_gateways.clone(),
            sessions_without_locks: iter_sessions()
                .filter(|it| it.has_no_advisory_lock)
                .map(|it| it.id)
                .collect(),
        }
    }
}

/// Returns each unrevoked gateway with its sessions of database `id`, if it answered.
pub(crate) async fn list_sessions(
    leader: &impl Leader,
    id: DatabaseId,
) -> Vec<(NodeEntry, Option<Vec<SessionInfo>>)> {
    let responses = call_all_gateways(leader, &GatewayRequest::ListSessions(id)).await;
    Vec::from_iter(
        responses
            .into_iter()
            .map(|(gateway, response)| match response {
                Some(GatewayResponse::Sessions(sessions)) => (gateway, Some(sessions)),
                _ => (gateway, None),
            }),
    )
}

pub(crate) async fn call_all_gateways(
    leader: &impl Leader,
    request: &GatewayRequest,
) -> Vec<(NodeEntry, Option<GatewayResponse>)> {
    let gateways: Vec<NodeEntry> = leader.read_catalog(|catalog| {
        let gateways = catalog.get_nodes().iter_role(Role::Gateway);
        let unrevoked = gateways.filter(|gateway| gateway.health != Health::Expired);
        unrevoked.cloned().collect()
    });
    join_all(gateways.into_iter().map(|gateway| async move {
        if !gateway.is_up() {
            return (gateway, None);
        }
        let call = Call::Gateway(gateway.get_peer(), request.clone());
        let reply = run_until(leader.sleep(LIST_SESSIONS_TIMEOUT), leader.call_node(call));
        match reply.await.flatten() {
            Some(Reply::Gateway(response)) => (gateway, Some(response)),
            _ => (gateway, None),
        }
    }))
    .await
}
