//! Lists, drains, replaces and removes nodes.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use futures::future::join_all;
use serde::Deserialize;
use serde_json::{Value, json};
use tenure_node::ATTEMPT_TIMEOUT;
use tenure_protocol::messages::compute_control::{ComputeRequest, ComputeResponse};
use tenure_protocol::messages::controller::Refusal;
use tenure_protocol::messages::gateway_control::{
    GatewayControlService, GatewayRequest, GatewayResponse,
};
use tenure_protocol::messages::probe::{NodeLoad, Probe};
use tenure_protocol::{CatalogId, NodeId, Role, SessionStatePolicy};
use tenure_rpc::CallerId;
use tenure_rpc::Endpoint;
use tokio::time::{sleep, timeout};

use super::load_notices::list_node_notices;
use super::status::STATUS_TIMEOUT;
use super::{ApiError, ApiResult, JsonBody};
use crate::catalog::{Catalog, CatalogError, Command, NodeEntry};
use crate::driver::Controller;
use crate::planner::PROBE_INTERVAL;
use crate::requests::RequestError;

const HELD_HISTORY_NOTICE: &str = "the catalog was restored, so the object store frees no space. Check the \
    databases and their retention periods, and run `tenure catalog release-history`";
const RESTORE_NOTICE: &str = "waiting for the catalog's restore to finish; if it has failed, repeat \
    `tenure catalog restore` or `tenure up --restore`";
const BUILD_RECORD_TIMEOUT: Duration = Duration::from_secs(5);
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(35);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct DrainBody {
    session_state: Option<SessionStatePolicy>,
}

pub(super) async fn list_nodes(
    State(controller): State<Arc<Controller>>,
) -> ApiResult<Json<Value>> {
    controller.confirm_leadership().await?;
    let nodes = controller.read_catalog(|catalog| catalog.get_nodes().clone());
    let mut nodes = join_all(nodes.iter().map(|node| describe_node(&controller, node))).await;
    let is_restoring = controller.read_catalog(Catalog::is_restoring);
    for node in &mut nodes {
        if is_restoring
            && node["role"] == json!(Role::Acceptor)
            && let Some(notices) = node["notices"].as_array_mut()
        {
            notices.insert(0, RESTORE_NOTICE.into());
        }
    }
    for Refusal { peer, role, reason } in controller.refusals.list_refusals() {
        let index = nodes.iter().position(|node| node["id"] == peer.id.as_str());
        let index = index.unwrap_or_else(|| {
            nodes.push(json!({
                "id": peer.id, "role": role, "address": peer.address, "is_leader": false,
                "size": null, "failure_domain": null, "database_count": 0,
                "max_writer_count": null, "session_count": null, "is_accepting_sessions": null,
                "build": null, "versions": null,
            }));
            nodes.len() - 1
        });
        nodes[index]["state"] = "down".into();
        nodes[index]["notices"] = json!([reason]);
    }
    Ok(Json(json!({"nodes": nodes})))
}

pub(super) async fn begin_drain(
    State(controller): State<Arc<Controller>>,
    Path(id): Path<NodeId>,
    JsonBody(body): JsonBody<DrainBody>,
) -> ApiResult<(StatusCode, Json<Value>)> {
    Ok((
        StatusCode::ACCEPTED,
        set_draining(&controller, id, true, body.session_state).await?,
    ))
}

pub(super) async fn end_drain(
    State(controller): State<Arc<Controller>>,
    Path(id): Path<NodeId>,
) -> ApiResult<Json<Value>> {
    set_draining(&controller, id, false, None).await
}

pub(super) async fn remove_node(
    State(controller): State<Arc<Controller>>,
    Path(id): Path<NodeId>,
) -> ApiResult<StatusCode> {
    (controller.propose_command(Command::RemoveNode(id.clone()))).await?;
    // A report outlasts its process, and would make the next restore require the node again.
    controller.refusals.remove_refusals(|peer| peer.id == id);
    if controller.read_catalog(|it| it.get_acceptor_records().is_removed(&id)) {
        controller.flush_acceptor_records().await;
    }
    Ok(StatusCode::NO_CONTENT)
}

pub(super) async fn replace_process(
    State(controller): State<Arc<Controller>>,
    Path(id): Path<NodeId>,
) -> ApiResult<Json<Value>> {
    let _guard = controller.build_lock.read().await;
    controller.confirm_leadership().await?;
    controller.admit_call()?;
    let node = find_node(&controller, &id)?;
    if node.registration.role != Role::Gateway {
        return Err(ApiError::invalid(format!(
            "{id} is not a gateway; restart it instead"
        )));
    }
    let client = controller.create_client::<GatewayControlService>(&node.get_peer());
    let message = match client
        .call(&GatewayRequest::ReplaceProcess, REPLACEMENT_TIMEOUT)
        .await
    {
        Ok(GatewayResponse::Replaced(Ok(replacement))) => {
            // The process is replaced even if the catalog learns of its build only later.
            let _ = timeout(
                BUILD_RECORD_TIMEOUT,
                wait_for_recorded_build(&controller, &node),
            )
            .await;
            return Ok(Json(json!({
                "id": id,
                "pid": replacement.pid,
                "remaining_session_count": replacement.remaining_session_count,
            })));
        }
        Ok(GatewayResponse::Replaced(Err(reason))) => {
            format!("{id} keeps its old process: {reason}")
        }
        Ok(response) => format!("{id} answered {response:?}"),
        Err(error) => format!("{id} did not answer: {error}"),
    };
    Err(ApiError::new(
        StatusCode::CONFLICT,
        "replacement_failed",
        message,
    ))
}

/// A replacement can outlive its call, so only a gateway itself knows of one.
pub(super) async fn wait_for_gateway_builds(controller: &Controller) -> ApiResult<()> {
    let nodes = controller.read_catalog(|catalog| catalog.get_nodes().clone());
    let waits = nodes.iter_role(Role::Gateway).map(async |node| {
        let wait = wait_for_recorded_build(controller, node);
        timeout(BUILD_RECORD_TIMEOUT, wait)
            .await
            .map(drop)
            .map_err(|_| {
                ApiError::unavailable(format!("{} has not confirmed its build", node.get_id()))
            })
    });
    join_all(waits).await.into_iter().collect()
}

/// A gateway asks for the catalog's id before it starts a successor. Once the catalog has the build that it
/// reports then, no raise of the version can follow, and the response carries any earlier one.
pub(crate) async fn confirm_gateway_build(
    controller: &Controller,
    caller: CallerId,
    catalog_id: Option<CatalogId>,
) -> Result<(), RequestError> {
    let gateway = controller.read_catalog(|catalog| {
        let mut gateways = catalog.get_nodes().iter_role(Role::Gateway);
        let gateway = gateways.find(|node| CallerId::from(node.get_id()) == caller);
        gateway.filter(|_| catalog.get_id() == catalog_id).cloned()
    });
    let (Some(gateway), Some(catalog_id)) = (gateway, catalog_id) else {
        return Ok(());
    };
    if timeout(
        ATTEMPT_TIMEOUT,
        wait_for_recorded_build(controller, &gateway),
    )
    .await
        != Ok(true)
    {
        return Err(RequestError::Timeout("the gateway to confirm its build"));
    }
    controller.announce_cluster_version(catalog_id.cluster_id);
    Ok(())
}

/// Returns true once the catalog has the build that `node` runs, or false if `node` is down or removed.
async fn wait_for_recorded_build(controller: &Controller, node: &NodeEntry) -> bool {
    let (peer, probe) = (node.get_peer(), Probe::default());
    loop {
        let response = controller
            .clients
            .probes
            .call(&peer, &probe, STATUS_TIMEOUT)
            .await;
        let Ok(entry) = find_node(controller, &peer.id) else {
            return false;
        };
        match response {
            Ok(response) if response.build == entry.registration.build => return true,
            Err(_) if !entry.is_up() => return false,
            _ => sleep(PROBE_INTERVAL).await,
        }
    }
}

async fn set_draining(
    controller: &Arc<Controller>,
    id: NodeId,
    is_draining: bool,
    policy: Option<SessionStatePolicy>,
) -> ApiResult<Json<Value>> {
    let node = id.clone();
    controller
        .propose_command(Command::SetDraining {
            node,
            is_draining,
            policy,
        })
        .await?;
    let node = find_node(controller, &id)?;
    Ok(Json(describe_node(controller, &node).await))
}

fn find_node(controller: &Controller, id: &NodeId) -> Result<NodeEntry, CatalogError> {
    let node = controller.read_catalog(|catalog| catalog.get_nodes().get(id).cloned());
    node.ok_or_else(|| CatalogError::UnknownNode(id.clone()))
}

/// A draining compute node is not empty while it relays a gateway or finishes long reads. A
/// shard that does not answer counts as one.
async fn count_databases(controller: &Controller, node: &NodeEntry) -> u32 {
    let is_emptied = node.is_up() && node.is_draining && node.database_count == 0;
    if !is_emptied || node.registration.role != Role::Compute {
        return node.database_count;
    }
    let counts = (0..node.registration.shard_count).map(async |shard| {
        let endpoint = Endpoint::from_peer(&node.registration.peer, shard);
        let clients = &controller.clients.compute;
        match clients
            .call(endpoint, &ComputeRequest::CountLateReaders, STATUS_TIMEOUT)
            .await
        {
            Ok(ComputeResponse::LateReaderCount(count)) => count,
            _ => 1,
        }
    });
    join_all(counts).await.into_iter().sum()
}

async fn describe_node(controller: &Controller, node: &NodeEntry) -> Value {
    let state = if !node.is_up() {
        "down"
    } else if node.is_draining {
        "draining"
    } else if controller.read_failure_detector(|detector| detector.is_recovering(node)) {
        "recovering"
    } else {
        "up"
    };
    let (session_count, is_accepting_sessions) =
        match controller.read_failure_detector(|detector| detector.get_load(node)) {
            Some(NodeLoad::Gateway {
                session_count,
                is_accepting,
            }) if node.is_up() => (Some(session_count), Some(is_accepting)),
            _ => (None, None),
        };
    let leader_address = controller
        .replica
        .watch_leadership()
        .borrow()
        .leader_address
        .clone();
    let mut notices = controller.read_failure_detector(|detector| detector.list_notices(node));
    notices.extend(controller.read_catalog(|catalog| {
        let zone_report = controller.zone_report.lock();
        zone_report.list_notices(catalog, node, controller.acceptors_per_database)
    }));
    let obstacles = controller.obstacles.lock().clone();
    notices.extend(controller.read_catalog(|it| list_node_notices(&obstacles, it, node.get_id())));
    let is_leader = leader_address.as_deref() == Some(&node.registration.peer.address);
    if is_leader && controller.read_catalog(|catalog| catalog.is_history_held()) {
        notices.push(HELD_HISTORY_NOTICE.into());
    }
    json!({
        "id": node.get_id(),
        "role": node.registration.role,
        "state": state,
        "is_leader": is_leader,
        "size": node.registration.size,
        "address": node.registration.peer.address,
        "failure_domain": node.registration.failure_domain,
        "database_count": count_databases(controller, node).await,
        "max_writer_count": node.registration.max_writer_count,
        "session_count": session_count,
        "is_accepting_sessions": is_accepting_sessions,
        "build": node.registration.build.name,
        "versions": node.registration.build.versions,
        "notices": notices,
    })
}
