//! What any controller answers by itself, because it must work while there is no leader.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use futures::future::join_all;
use serde_json::{Value, json};
use tenure_protocol::NodeId;
use tenure_protocol::messages::probe::{Probe, TrustDiskResponse};
use tenure_rpc::Endpoint;

use super::{ApiError, ApiResult, MAX_BODY_SIZE};
use crate::driver::Controller;

const PROBE_TIMEOUT: Duration = Duration::from_millis(300);
const TRUST_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) async fn trust_disk(
    State(controller): State<Arc<Controller>>,
    Path(id): Path<NodeId>,
) -> ApiResult<Json<Value>> {
    // A waiting controller has not loaded its catalog, so controllers are asked by address.
    let mut addresses = controller.replica.list_addresses();
    addresses.extend(controller.read_catalog(|catalog| {
        let address = catalog.get_nodes().get(&id)?.get_peer().address.to_string();
        Some(address).filter(|address| !addresses.contains(address))
    }));
    let clients = &controller.clients.trust;
    let call_node = |address| clients.call(Endpoint::new(address, 0), &id, TRUST_TIMEOUT);
    let responses = join_all(addresses.iter().map(call_node)).await;
    let mut responses = responses.into_iter().flatten();
    match responses.find(|response| *response != TrustDiskResponse::OtherNode) {
        Some(TrustDiskResponse::Trusted) => Ok(Json(json!({"id": id}))),
        Some(_) => Err(ApiError::new(
            StatusCode::CONFLICT,
            "node_not_waiting",
            format!("node {id} is not waiting for other nodes, or its disk was empty or corrupt"),
        )),
        None => Err(ApiError::new(
            StatusCode::NOT_FOUND,
            "node_not_found",
            format!("no running node has the id {id}"),
        )),
    }
}

/// Adds to each 503 what the controllers are waiting for, since only a leader can list nodes.
pub(super) async fn explain_unavailability(
    State(controller): State<Arc<Controller>>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let explain = |message: &str, mut lines: Vec<String>| {
        lines.insert(0, message.to_owned());
        ApiError::unavailable(lines.join("\n"))
    };
    // A leader without a majority would make the call wait for longer than its caller does.
    let is_leader = controller
        .replica
        .watch_leadership()
        .borrow()
        .local_term
        .is_some();
    if is_leader && !controller.has_quorum() {
        let notices = list_controller_notices(&controller).await;
        if !notices.is_empty() {
            return Err(explain("the controllers have no majority", notices));
        }
    }
    let response = next.run(request).await;
    if response.status() != StatusCode::SERVICE_UNAVAILABLE {
        return Ok(response);
    }
    let body = axum::body::to_bytes(response.into_body(), MAX_BODY_SIZE).await;
    let body: Value = serde_json::from_slice(&body.unwrap_or_default()).unwrap_or_default();
    let message = body["error"]["message"].as_str().unwrap_or_default();
    Err(explain(message, list_controller_notices(&controller).await))
}

/// Returns a line for each notice of each controller that responds.
async fn list_controller_notices(controller: &Controller) -> Vec<String> {
    let list_notices = async |address: String| {
        let (endpoint, probe) = (Endpoint::new(&address, 0), Probe::default());
        let probes = &controller.clients.probes;
        let response = probes.call(endpoint, &probe, PROBE_TIMEOUT).await;
        let notices = response.unwrap_or_default().notices.into_iter();
        notices.map(move |notice| format!("{address}: {notice}"))
    };
    let addresses = controller.replica.list_addresses().into_iter();
    let notices = join_all(addresses.map(list_notices)).await;
    notices.into_iter().flatten().collect()
}
