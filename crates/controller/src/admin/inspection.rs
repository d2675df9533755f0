//! Shows what only the gateways and acceptors know: a database's sessions and its log.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::{Value, json};
use tenure_protocol::messages::gateway_control::{GatewayRequest, GatewayResponse};
use tenure_protocol::{Role, SessionId};

use super::status::fetch_log_statuses;
use super::{ApiError, ApiResult, NamedDatabase};
use crate::catalog::NodeEntry;
use crate::driver::Controller;
use crate::requests;

const TERMINATE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Deserialize)]
pub(super) struct SessionPath {
    id: String,
}

pub(super) async fn list_sessions(
    State(controller): State<Arc<Controller>>,
    NamedDatabase(id): NamedDatabase,
) -> Json<Value> {
    let (mut sessions, mut unreachable_gateways) = (Vec::new(), Vec::new());
    for (gateway, listed) in requests::list_sessions(&controller, id).await {
        let Some(mut listed) = listed else {
            unreachable_gateways.push(gateway.get_id().clone());
            continue;
        };
        listed.sort_by_key(|session| session.id);
        sessions.extend(listed.into_iter().map(|session| {
            json!({
                "id": session.id.to_string(),
                "gateway": gateway.get_id(),
                "client_address": session.client_address,
                "application_name": session.application_name,
                "pins": session.pins,
                "has_lease": !session.is_lease_released,
            })
        }));
    }
    Json(json!({"sessions": sessions, "unreachable_gateways": unreachable_gateways}))
}

pub(super) async fn terminate_session(
    State(controller): State<Arc<Controller>>,
    NamedDatabase(id): NamedDatabase,
    Path(path): Path<SessionPath>,
) -> ApiResult<StatusCode> {
    let session: SessionId = path.id.parse().map_err(ApiError::invalid)?;
    let not_found = || {
        let message = format!("the database has no session {session}");
        ApiError::new(StatusCode::NOT_FOUND, "session_not_found", message)
    };
    let gateway = controller.read_catalog(|catalog| {
        let mut gateways = catalog.get_nodes().iter_role(Role::Gateway);
        let owner = gateways.find(|gateway| gateway.incarnation == session.gateway);
        owner.map(NodeEntry::get_peer)
    });
    let gateway = gateway.ok_or_else(not_found)?;
    let request = GatewayRequest::TerminateSession(id, session);
    let clients = &controller.clients.gateways;
    match clients.call(&gateway, &request, TERMINATE_TIMEOUT).await {
        Ok(GatewayResponse::Done) => Ok(StatusCode::NO_CONTENT),
        Ok(_) => Err(not_found()),
        Err(error) => Err(ApiError::unavailable(format!(
            "cannot reach gateway {}: {error}",
            gateway.id
        ))),
    }
}

pub(super) async fn get_log(
    State(controller): State<Arc<Controller>>,
    NamedDatabase(id): NamedDatabase,
) -> ApiResult<Json<Value>> {
    let statuses = fetch_log_statuses(&controller, id).await?;
    let acceptors = statuses.into_iter().map(|(acceptor, status)| {
        json!({
            "id": acceptor,
            "is_reachable": status.is_some(),
            "promised_term": status.map(|status| status.promised_term),
            "flush_lsn": status.map(|status| status.flush_lsn),
            "commit_lsn": status.map(|status| status.commit_lsn),
            "trim_lsn": status.map(|status| status.trim_lsn),
            "is_recovering": status.map(|status| status.is_recovering),
            "stale_term_refusal_count": status.map(|status| status.stale_term_refusal_count),
        })
    });
    Ok(Json(json!({"acceptors": acceptors.collect::<Value>()})))
}
