//! Issues [logins that are valid for every database](crate::operator_key).

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde_json::{Value, json};
use tenure_protocol::Role;

use super::ApiResult;
use crate::driver::Controller;

pub(super) async fn create_operator_login(
    State(controller): State<Arc<Controller>>,
) -> ApiResult<(StatusCode, Json<Value>)> {
    let gateways = controller.read_catalog(|catalog| {
        let gateways = catalog
            .get_nodes()
            .iter_role(Role::Gateway)
            .filter(|it| it.is_up() && !it.is_draining);
        Vec::from_iter(gateways.filter_map(|it| it.registration.sql_address.clone()))
    });
    let login = controller.operator_key.create_login();
    let response = json!({
        "password": login.password,
        "user": login.user,
        "expires_at_us": login.expiry_s * 1_000_000,
        "gateways": gateways,
    });
    Ok((StatusCode::CREATED, Json(response)))
}
