//! Both ends of forwarding an Admin API call to the leader.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::http::{Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use smol_str::SmolStr;
use tenure_node::wait_at_failpoint;
use tenure_protocol::messages::controller::{
    ControllerError, ControllerRequest, ControllerResponse, LeaderTime,
};
use tenure_protocol::messages::links::NetworkPath;
use tenure_rpc::Endpoint;
use tokio::time::{Instant, sleep_until};
use tower::ServiceExt;

use super::error::build_body_size_error;
use super::stop::STOP_TIMEOUT;
use super::{ApiError, ApiResult, get_max_body_size};
use crate::driver::Controller;
use crate::raft::Leadership;

/// Longer than the slowest handler.
const FORWARD_TIMEOUT: Duration = STOP_TIMEOUT.saturating_mul(2);
/// How long a change may take to reach the leader and begin to act. Each repetition doubles it.
const MIN_START_TIMEOUT: Duration = Duration::from_secs(1);
/// Covers the drift between two clocks, and the time from a call's admission to its proposal.
const DEADLINE_MARGIN: Duration = Duration::from_millis(100);

struct LeaderPath {
    path: NetworkPath,
    /// The leader that Raft knew when `path` was chosen.
    raft_address: Option<String>,
}

pub(super) async fn forward_call(
    State(controller): State<Arc<Controller>>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let current = controller.replica.watch_leadership().borrow().clone();
    if current.local_term.is_some() {
        return Ok(next.run(request).await);
    }
    let no_leader = || ApiError::unavailable("the controllers have no leader");
    // Raft may not know a leader whose link to this controller is cut, but its relayed probes arrive.
    let relayed_path =
        (controller.node.get_links().get_leader_path()).filter(|it| it.relay.is_some());
    let direct_path =
        (current.leader_address.as_ref()).map(|it| NetworkPath::from(SmolStr::from(it)));
    let leader = LeaderPath {
        path: relayed_path.or(direct_path).ok_or_else(no_leader)?,
        raft_address: current.leader_address,
    };
    let (parts, body) = request.into_parts();
    let max_size = get_max_body_size(&parts.method, &parts.uri);
    let body = to_bytes(body, max_size).await;
    let body = body.map_err(|_| build_body_size_error(max_size))?;
    let build_request = |deadline| ControllerRequest::ForwardAdminCall {
        method: parts.method.to_string(),
        path_and_query: parts.uri.to_string(),
        body: body.clone(),
        deadline,
    };
    // Only the pages of an import are sent with PUT. They name its id, and may take long to arrive.
    let is_harmless = parts.method.is_safe() || parts.method == Method::PUT;
    let result = match is_harmless {
        true => call_leader(&controller, &leader, build_request(None)).await,
        false => forward_change(&controller, &leader, build_request).await,
    };
    let Some(Ok(ControllerResponse::AdminResult {
        status,
        content_type,
        body,
    })) = result
    else {
        return Err(ApiError::unavailable(format!(
            "the leader at {} did not answer; the call may have taken effect",
            leader.path.address
        )));
    };
    let status = StatusCode::from_u16(status).map_err(ApiError::unavailable)?;
    let headers = content_type.map(|value| [(header::CONTENT_TYPE, value)]);
    Ok((status, headers, Body::from(body)).into_response())
}

/// Returns `None` only once the call can no longer begin to act.
async fn forward_change(
    controller: &Controller,
    leader: &LeaderPath,
    build_request: impl Fn(Option<LeaderTime>) -> ControllerRequest,
) -> Option<Result<ControllerResponse, ControllerError>> {
    let mut start_timeout = MIN_START_TIMEOUT;
    while start_timeout < STOP_TIMEOUT {
        let request = ControllerRequest::GetLeaderTime(());
        let response = call_leader(controller, leader, request).await?;
        let Ok(ControllerResponse::LeaderTime(mut deadline)) = response else {
            return None;
        };
        deadline.uptime += start_timeout;
        let local_deadline = Instant::now() + start_timeout + DEADLINE_MARGIN;
        match call_leader(controller, leader, build_request(Some(deadline))).await {
            Some(Err(ControllerError::Unavailable(_))) => start_timeout *= 2,
            Some(result) => return Some(result),
            None => {
                sleep_until(local_deadline).await;
                break;
            }
        }
    }
    None
}

/// Returns `None` if the call fails, or Raft learns of another leader.
async fn call_leader(
    controller: &Controller,
    leader: &LeaderPath,
    request: ControllerRequest,
) -> Option<Result<ControllerResponse, ControllerError>> {
    let (endpoint, request) = (
        Endpoint::new(leader.path.address.clone(), 0),
        (None, request),
    );
    let (clients, relay) = (
        &controller.clients.controllers.pool,
        leader.path.relay.clone(),
    );
    let wait_for_other_leader = async {
        let has_changed = |current: &Leadership| {
            current.leader_address != leader.raft_address
                && current.leader_address.as_deref() != Some(&leader.path.address)
        };
        let mut leadership = controller.replica.watch_leadership();
        drop(leadership.wait_for(has_changed).await);
    };
    tokio::select! {
        result = clients.call(endpoint, relay, &request, FORWARD_TIMEOUT) => result.ok(),
        () = wait_for_other_leader => None,
    }
}

pub(crate) async fn answer_forwarded_call(
    api: Router,
    method: &str,
    path_and_query: &str,
    body: Bytes,
) -> Result<ControllerResponse, ControllerError> {
    if method != "GET" {
        wait_at_failpoint("change-forwarded").await;
    }
    let request = Request::builder().method(method).uri(path_and_query);
    let request = request.body(Body::from(body));
    let request = request.map_err(|error| ControllerError::Conflict(error.to_string()))?;
    let Ok(response) = api.oneshot(request).await;
    let status = response.status().as_u16();
    let content_type = response.headers().get(header::CONTENT_TYPE);
    let content_type = content_type.and_then(|value| Some(value.to_str().ok()?.to_owned()));
    match to_bytes(response.into_body(), usize::MAX).await {
        Ok(body) => Ok(ControllerResponse::AdminResult {
            status,
            content_type,
            body,
        }),
        Err(error) => Err(ControllerError::Conflict(error.to_string())),
    }
}
