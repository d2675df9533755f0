//! Shows and changes the settings of the whole cluster.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use tenure_protocol::SessionStatePolicy;

use super::{ApiResult, JsonBody};
use crate::catalog::{Catalog, Command};
use crate::driver::Controller;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ClusterSettings {
    default_session_state: SessionStatePolicy,
}

pub(super) async fn get_cluster(
    State(controller): State<Arc<Controller>>,
) -> ApiResult<Json<ClusterSettings>> {
    controller.confirm_leadership().await?;
    let default_session_state = controller.read_catalog(Catalog::get_default_session_state);
    Ok(Json(ClusterSettings {
        default_session_state,
    }))
}

pub(super) async fn update_cluster(
    State(controller): State<Arc<Controller>>,
    JsonBody(settings): JsonBody<ClusterSettings>,
) -> ApiResult<Json<ClusterSettings>> {
    let command = Command::SetDefaultSessionState(settings.default_session_state);
    controller.propose_command(command).await?;
    Ok(Json(settings))
}
