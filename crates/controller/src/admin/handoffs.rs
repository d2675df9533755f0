//! Requests, shows and cancels handoffs.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tenure_protocol::{DatabaseId, HandoffId, NodeId, SessionStatePolicy, Size};
use tokio::time::Instant;

use super::handoff_view::{HandoffView, build_handoff_view};
use super::status::fetch_writer_status;
use super::{ApiError, ApiResult, JsonBody, NamedDatabase};
use crate::catalog::{
    CatalogError, DatabaseCommand, HandoffRequest, HandoffRequester, HandoffState,
};
use crate::driver::Controller;
use crate::requests::RequestError;

/// Longer than a writer's budget for a drain, an election and their fallback.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(12);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct HandoffBody {
    size: Option<Size>,
    node: Option<NodeId>,
    session_state: Option<SessionStatePolicy>,
}

#[derive(Deserialize)]
pub(super) struct HandoffPath {
    id: HandoffId,
}

#[derive(Serialize)]
pub(super) struct HandoffList {
    handoffs: Vec<HandoffView>,
}

pub(super) async fn request_handoff(
    State(controller): State<Arc<Controller>>,
    NamedDatabase(id): NamedDatabase,
    JsonBody(body): JsonBody<HandoffBody>,
) -> ApiResult<(StatusCode, Json<HandoffView>)> {
    let command = DatabaseCommand::RequestHandoff(HandoffRequest {
        size: body.size,
        node: body.node,
        policy: body.session_state,
        ..HandoffRequest::new(HandoffRequester::Operator)
    });
    let deadline = Instant::now() + SETTLE_TIMEOUT;
    let revision = loop {
        match controller.propose_edit(id, command.clone()).await {
            Err(RequestError::Catalog(CatalogError::Stale)) => {
                let wait = controller.wait_until(id, deadline, "a stop to end", |_, database| {
                    let stop = database.get_assignment().and_then(|awake| awake.stop);
                    stop.is_none().then_some(())
                });
                wait.await?;
            }
            Err(RequestError::Catalog(CatalogError::HandoffInProgress(active)))
                if is_replaceable(&controller, id, active)? =>
            {
                end_handoff(&controller, id, active, deadline).await?;
            }
            result => break result?.0,
        }
    };
    let view = read_handoff(&controller, id, HandoffId(revision.0), false).await?;
    Ok((StatusCode::ACCEPTED, view))
}

fn is_replaceable(controller: &Controller, id: DatabaseId, active: HandoffId) -> ApiResult<bool> {
    Ok(controller.read_database(id, |_, database| {
        let handoff = database.find_handoff(active);
        handoff.is_some_and(|handoff| {
            matches!(
                handoff.request.requester,
                HandoffRequester::Autoscaler | HandoffRequester::LinkFault
            )
        })
    })?)
}

pub(super) async fn get_handoff(
    State(controller): State<Arc<Controller>>,
    NamedDatabase(id): NamedDatabase,
    Path(path): Path<HandoffPath>,
) -> ApiResult<Json<HandoffView>> {
    let is_active = controller.read_database(id, |_, database| {
        database.get_active_handoff().map(|handoff| handoff.id) == Some(path.id)
    })?;
    read_handoff(&controller, id, path.id, is_active).await
}

pub(super) async fn list_handoffs(
    State(controller): State<Arc<Controller>>,
    NamedDatabase(id): NamedDatabase,
) -> ApiResult<Json<HandoffList>> {
    let status = fetch_writer_status(&controller, id).await;
    let handoffs = controller.read_database(id, |_, database| {
        let handoffs = database.handoffs.iter().rev();
        let views = handoffs.map(|handoff| build_handoff_view(database, handoff, status.as_ref()));
        views.collect()
    })?;
    Ok(Json(HandoffList { handoffs }))
}

pub(super) async fn cancel_handoff(
    State(controller): State<Arc<Controller>>,
    NamedDatabase(id): NamedDatabase,
    Path(path): Path<HandoffPath>,
) -> ApiResult<Json<HandoffView>> {
    let deadline = Instant::now() + SETTLE_TIMEOUT;
    let reason = match end_handoff(&controller, id, path.id, deadline).await? {
        HandoffState::Cancelled => return read_handoff(&controller, id, path.id, false).await,
        HandoffState::Completed => "has completed: its new term is elected",
        _ => "has already failed",
    };
    let message = format!("handoff {} {reason}", path.id);
    Err(ApiError::new(
        StatusCode::CONFLICT,
        "handoff_ended",
        message,
    ))
}

/// Tries to cancel `handoff`, and returns the state in which it ends.
async fn end_handoff(
    controller: &Arc<Controller>,
    id: DatabaseId,
    handoff: HandoffId,
    deadline: Instant,
) -> ApiResult<HandoffState> {
    let command = DatabaseCommand::CancelHandoff(handoff);
    controller.propose_edit(id, command).await?;
    let description = "the old writer to confirm the cancellation";
    let state = controller.wait_until(id, deadline, description, |_, database| {
        let handoff = database.find_handoff(handoff)?;
        (!handoff.is_active()).then(|| handoff.state.clone())
    });
    Ok(state.await?)
}

async fn read_handoff(
    controller: &Controller,
    id: DatabaseId,
    handoff: HandoffId,
    needs_progress: bool,
) -> ApiResult<Json<HandoffView>> {
    let status = match needs_progress {
        true => fetch_writer_status(controller, id).await,
        false => None,
    };
    let view = controller.read_database(id, |_, database| {
        let handoff = database.find_handoff(handoff)?;
        Some(build_handoff_view(database, handoff, status.as_ref()))
    })?;
    Ok(Json(view.ok_or(CatalogError::UnknownHandoff(handoff))?))
}
