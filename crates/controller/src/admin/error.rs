//! Every failure leaves as `{"error": {"code": ..., "message": ...}}`.

use axum::Json;
use axum::http::{Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use serde_json::json;
use tenure_protocol::messages::page_server::PageServerError;

use super::{MAX_BODY_SIZE, get_max_body_size};
use crate::catalog::CatalogError;
use crate::requests::RequestError;

#[derive(Debug)]
pub(super) struct ApiError {
    status: StatusCode,
    code: &'static str,
    message: String,
}

impl ApiError {
    pub fn new(status: StatusCode, code: &'static str, message: impl ToString) -> Self {
        Self {
            status,
            code,
            message: message.to_string(),
        }
    }

    pub fn invalid(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid_request", message)
    }

    pub fn not_retained(message: impl ToString) -> Self {
        Self::new(StatusCode::GONE, "position_not_retained", message)
    }

    pub fn is_not_retained(&self) -> bool {
        self.status == StatusCode::GONE
    }

    pub fn is_invalid(&self) -> bool {
        self.status == StatusCode::BAD_REQUEST
    }

    pub fn is_unavailable(&self) -> bool {
        self.status == StatusCode::SERVICE_UNAVAILABLE
    }

    pub fn unavailable(message: impl ToString) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let body = json!({"error": {"code": self.code, "message": self.message}});
        (self.status, Json(body)).into_response()
    }
}

impl From<RequestError> for ApiError {
    fn from(error: RequestError) -> Self {
        match error {
            RequestError::Catalog(error) => error.into(),
            RequestError::Replica(_)
            | RequestError::StoreMismatch(_)
            | RequestError::Timeout(_)
            | RequestError::WakeQueueFull
            | RequestError::GatewayRevoked => Self::unavailable(error),
        }
    }
}

impl From<PageServerError> for ApiError {
    fn from(error: PageServerError) -> Self {
        match error {
            PageServerError::NotRetained { .. } => Self::not_retained(error),
            PageServerError::InvalidRequest(message) => Self::invalid(message),
            _ => Self::unavailable(error),
        }
    }
}

impl From<CatalogError> for ApiError {
    fn from(error: CatalogError) -> Self {
        let (status, code) = match error {
            CatalogError::UnknownDatabase => (StatusCode::NOT_FOUND, "database_not_found"),
            CatalogError::UnknownNode(_) => (StatusCode::NOT_FOUND, "node_not_found"),
            CatalogError::UnknownHandoff(_) => (StatusCode::NOT_FOUND, "handoff_not_found"),
            CatalogError::NodeUp(_) | CatalogError::NodeInUse { .. } => {
                (StatusCode::CONFLICT, "node_in_use")
            }
            CatalogError::UnknownLogin(_) => (StatusCode::NOT_FOUND, "login_not_found"),
            CatalogError::LoginExists(_) => (StatusCode::CONFLICT, "login_exists"),
            CatalogError::ReplacementInProgress => (StatusCode::CONFLICT, "restore_in_progress"),
            CatalogError::NotEmpty => (StatusCode::CONFLICT, "catalog_not_empty"),
            CatalogError::DatabaseExists(_) => (StatusCode::CONFLICT, "database_exists"),
            CatalogError::HandoffInProgress(_) => (StatusCode::CONFLICT, "handoff_in_progress"),
            CatalogError::NoHandoffTarget(_) => (StatusCode::CONFLICT, "no_eligible_node"),
            CatalogError::NodesNotUpgraded { .. } => (StatusCode::CONFLICT, "nodes_not_upgraded"),
            CatalogError::VersionRequired { .. } => {
                (StatusCode::CONFLICT, "cluster_version_too_old")
            }
            CatalogError::WrongRole { .. }
            | CatalogError::UnsupportedVersion(_)
            | CatalogError::VersionLowered { .. }
            | CatalogError::Suspended
            | CatalogError::TooManyLogins
            | CatalogError::SizeMismatch { .. }
            | CatalogError::InvalidRegistration => return Self::invalid(error),
            CatalogError::TooFewNodes { .. }
            | CatalogError::NoComputeNode
            | CatalogError::PlacementOutdated
            | CatalogError::TooFewZones
            | CatalogError::Restoring
            | CatalogError::OtherCatalog
            | CatalogError::OtherObjectStore
            | CatalogError::Deposed
            | CatalogError::CandidateNotServing
            | CatalogError::Stale => return Self::unavailable(error),
        };
        Self::new(status, code, error)
    }
}

/// Gives the router's and the extractors' own refusals the same format.
pub(super) async fn convert_rejection(method: Method, uri: Uri, response: Response) -> Response {
    let content_type = response.headers().get(header::CONTENT_TYPE);
    let status = response.status();
    if status.is_success() || content_type.is_some_and(|value| value == "application/json") {
        return response;
    }
    let path = uri.path();
    let (code, message) = match status {
        StatusCode::NOT_FOUND => ("route_not_found", format!("no route matches {path}")),
        StatusCode::METHOD_NOT_ALLOWED => (
            "method_not_allowed",
            format!("{path} does not support {method}"),
        ),
        StatusCode::PAYLOAD_TOO_LARGE => {
            return build_body_size_error(get_max_body_size(&method, &uri)).into_response();
        }
        _ => {
            let body = axum::body::to_bytes(response.into_body(), MAX_BODY_SIZE).await;
            let message = String::from_utf8_lossy(&body.unwrap_or_default()).into_owned();
            ("invalid_request", message)
        }
    };
    ApiError::new(status, code, message).into_response()
}

pub(super) fn build_body_size_error(max_size: usize) -> ApiError {
    let message = format!("the body exceeds {max_size} bytes");
    ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "body_too_large", message)
}
