//! Refuses a body field or query parameter in a call that takes none.
//!
//! A call that reads either must be listed here. Its own input type then refuses unknown names.

use axum::extract::{FromRequest, MatchedPath, Query, Request};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;

use super::JsonBody;

const CALLS_WITH_BODY: &[(&str, &str)] = &[
    ("POST", "/v1/databases"),
    ("PATCH", "/v1/databases/{name}"),
    ("POST", "/v1/databases/{name}/handoffs"),
    ("POST", "/v1/databases/{name}/logins"),
    ("POST", "/v1/databases/{name}/restore"),
    ("POST", "/v1/imports"),
    ("PUT", "/v1/imports/{id}/pages"),
    ("POST", "/v1/nodes/{id}/drain"),
    ("PATCH", "/v1/cluster"),
    ("POST", "/v1/cluster/upgrade"),
    ("POST", "/v1/catalog/restore"),
];
const CALLS_WITH_QUERY: &[(&str, &str)] = &[
    ("GET", "/v1/databases"),
    ("GET", "/v1/databases/{name}/snapshot"),
    ("GET", "/v1/databases/{name}/pages"),
    ("PUT", "/v1/imports/{id}/pages"),
];

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an empty object")]
struct NoFields {}

pub(super) async fn refuse_unknown_input(
    path: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    let (parts, mut body) = request.into_parts();
    let call = match parts.method {
        Method::HEAD => ("GET", path.as_str()),
        _ => (parts.method.as_str(), path.as_str()),
    };
    if !CALLS_WITH_QUERY.contains(&call)
        && let Err(rejection) = Query::<NoFields>::try_from_uri(&parts.uri)
    {
        return rejection.into_response();
    }
    if !CALLS_WITH_BODY.contains(&call) {
        let request = Request::from_parts(parts.clone(), std::mem::take(&mut body));
        if let Err(rejection) = JsonBody::<NoFields>::from_request(request, &()).await {
            return rejection;
        }
    }
    next.run(Request::from_parts(parts, body)).await
}
