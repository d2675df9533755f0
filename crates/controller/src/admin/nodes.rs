//! Lists, drains and removes nodes.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use futures::future::join_all;
use serde::Deserialize;
use serde_json::{Value, json};
use tenure_protocol::messages::compute_control::{ComputeRequest, ComputeResponse};
use tenure_protocol::messages::controller::Refusal;
use tenure_protocol::messages::probe::NodeLoad;
use tenure_protocol::{NodeId, Role, SessionStatePolicy};
use tenure_rpc::Endpoint;

use super::status::STATUS_TIMEOUT;
use super::{ApiResult, JsonBody};
use crate::catalog::{Command, NodeEntry};
use crate::driver::Controller;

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
    for Refusal { peer, role, reason } in controller.refusals.list_refusals() {
        let index = nodes.iter().position(|node| node["id"] == peer.id.as_str());
        let index = index.unwrap_or_else(|| {
            nodes.push(json!({
                "id": peer.id, "role": role, "address": peer.address, "is_leader": false,
                "size": null, "failure_domain": null, "database_count": 0,
                "max_writer_count": null, "session_count": null, "build": null, "versions": null,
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
    controller.propose_command(Command::RemoveNode(id)).await?;
    Ok(StatusCode::NO_CONTENT)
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
    let node = controller.read_catalog(|catalog| catalog.get_nodes()[&id].clone());
    Ok(Json(describe_node(controller, &node).await))
}

/// A draining compute node is not empty while it finishes the long reads of moved databases. A
/// shard that does not answer counts as one.
async fn count_databases(controller: &Controller, node: &NodeEntry) -> u32 {
    let is_emptied = node.is_up() && node.is_draining && node.database_count == 0;
    if !is_emptied || node.registration.role != Role::Compute {
        return node.database_count;
    }
    let counts = (0..node.registration.shard_count).map(async |shard| {
        let endpoint = Endpoint::new(node.registration.peer.address.clone(), shard);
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
    let session_count = match controller.read_failure_detector(|detector| detector.get_load(node)) {
        Some(NodeLoad::Gateway { session_count }) if node.is_up() => Some(session_count),
        _ => None,
    };
    let leader_address = controller
        .replica
        .watch_leadership()
        .borrow()
        .leader_address
        .clone();
    json!({
        "id": node.get_id(),
        "role": node.registration.role,
        "state": state,
        "is_leader": leader_address.as_deref() == Some(&node.registration.peer.address),
        "size": node.registration.size,
        "address": node.registration.peer.address,
        "failure_domain": node.registration.failure_domain,
        "database_count": count_databases(controller, node).await,
        "max_writer_count": node.registration.max_writer_count,
        "session_count": session_count,
        "build": node.registration.build.name,
        "versions": node.registration.build.versions,
        "notices": controller.read_failure_detector(|detector| detector.list_notices(node)),
    })
}
