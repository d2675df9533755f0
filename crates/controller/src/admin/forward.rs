//! Both ends of forwarding an Admin API call to the leader.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use tenure_protocol::messages::controller::{
    ControllerError, ControllerRequest, ControllerResponse,
};
use tenure_rpc::Endpoint;
use tower::ServiceExt;

use super::error::build_body_size_error;
use super::stop::STOP_TIMEOUT;
use super::{ApiError, ApiResult, get_max_body_size};
use crate::driver::Controller;
use crate::raft::Leadership;

/// Longer than the slowest handler.
const FORWARD_TIMEOUT: Duration = STOP_TIMEOUT.saturating_mul(2);

pub(super) async fn forward_call(
    State(controller): State<Arc<Controller>>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let mut leadership = controller.replica.watch_leadership();
    let current = leadership.borrow_and_update().clone();
    if current.local_term.is_some() {
        return Ok(next.run(request).await);
    }
    let no_leader = || ApiError::unavailable("the controllers have no leader");
    let leader_address = current.leader_address.ok_or_else(no_leader)?;
    let (parts, body) = request.into_parts();
    let max_size = get_max_body_size(&parts.method, &parts.uri);
    let body = to_bytes(body, max_size).await;
    let request = ControllerRequest::ForwardAdminCall {
        method: parts.method.to_string(),
        path_and_query: parts.uri.to_string(),
        body: body.map_err(|_| build_body_size_error(max_size))?,
    };
    let (endpoint, request) = (Endpoint::new(&leader_address, 0), (None, request));
    let clients = &controller.clients.controllers;
    let wait_for_other_leader = async {
        let has_changed =
            |current: &Leadership| current.leader_address.as_ref() != Some(&leader_address);
        drop(leadership.wait_for(has_changed).await);
    };
    let result = tokio::select! {
        result = clients.call(endpoint, &request, FORWARD_TIMEOUT) => result.ok(),
        () = wait_for_other_leader => None,
    };
    let Some(Ok(ControllerResponse::AdminResult {
        status,
        content_type,
        body,
    })) = result
    else {
        return Err(ApiError::unavailable(format!(
            "the leader at {leader_address} did not answer; the call may have taken effect"
        )));
    };
    let status = StatusCode::from_u16(status).map_err(ApiError::unavailable)?;
    let headers = content_type.map(|value| [(header::CONTENT_TYPE, value)]);
    Ok((status, headers, Body::from(body)).into_response())
}

pub(crate) async fn answer_forwarded_call(
    api: Router,
    method: &str,
    path_and_query: &str,
    body: Bytes,
) -> Result<ControllerResponse, ControllerError> {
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
        Err(error) => Err(ControllerError::Unavailable(error.to_string())),
    }
}
