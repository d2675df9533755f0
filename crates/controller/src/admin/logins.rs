//! Creates, lists and deletes a database's logins.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::{Value, json};
use tenure_protocol::LoginAccess;
use tokio::time::Instant;

use super::credentials::{build_uri, generate_password};
use super::databases::{change_access, check_name};
use super::overlapping_restores::wait_across_restores;
use super::{ApiError, ApiResult, JsonBody, NamedDatabase};
use crate::catalog::{Catalog, Database, DatabaseCommand};
use crate::driver::Controller;

const REVOCATION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct CreateBody {
    name: String,
    access: LoginAccess,
}

#[derive(Deserialize)]
pub(super) struct LoginPath {
    name: String,
    login: String,
}

fn describe_login(name: &str, access: LoginAccess) -> Value {
    json!({"name": name, "user": name, "access": access})
}

pub(super) async fn create_login(
    State(controller): State<Arc<Controller>>,
    NamedDatabase(id): NamedDatabase,
    JsonBody(CreateBody { name, access }): JsonBody<CreateBody>,
) -> ApiResult<(StatusCode, Json<Value>)> {
    check_name(&name)?;
    let (password, verifier) = generate_password().await?;
    let mut view = describe_login(&name, access);
    view["uri"] = controller.read_database(id, |catalog, database| {
        build_uri(catalog, &database.name, &name, Some(&password)).into()
    })?;
    view["password"] = password.into();
    let command = DatabaseCommand::CreateLogin {
        name,
        verifier,
        access,
    };
    change_access(&controller, id, command).await?;
    Ok((StatusCode::CREATED, Json(view)))
}

/// The database's own login comes first.
pub(super) async fn list_logins(
    State(controller): State<Arc<Controller>>,
    NamedDatabase(id): NamedDatabase,
) -> ApiResult<Json<Value>> {
    let logins = controller.read_database(id, |_, database| {
        let mut logins = vec![describe_login(&database.name, LoginAccess::ReadWrite)];
        logins.extend((database.logins.iter()).map(|it| describe_login(&it.name, it.grant.access)));
        logins
    })?;
    Ok(Json(json!({ "logins": logins })))
}

pub(super) async fn delete_login(
    State(controller): State<Arc<Controller>>,
    NamedDatabase(id): NamedDatabase,
    Path(LoginPath { name, login }): Path<LoginPath>,
) -> ApiResult<StatusCode> {
    if login == name {
        return Err(ApiError::invalid(format!(
            "{login:?} is the database's own login, which cannot be deleted; reset its password instead"
        )));
    }
    change_access(&controller, id, DatabaseCommand::DeleteLogin(login)).await?;
    let description = "a gateway to close the login's sessions. The login is deleted, and they \
                       end once that gateway answers or is revoked";
    let is_revoked = |_: &Catalog, it: &Database| (!it.has_pending_revocation()).then_some(());
    let deadline = Instant::now() + REVOCATION_TIMEOUT;
    wait_across_restores(&controller, id, deadline, description, is_revoked).await?;
    Ok(StatusCode::NO_CONTENT)
}
