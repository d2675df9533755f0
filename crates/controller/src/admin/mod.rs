//! The Admin API: JSON over HTTP, described in `docs/admin-api.md`.
//!
//! Handlers run only on the leader, after a read barrier, so every controller shows the same
//! result. A follower authenticates the call and forwards it over the node transport.

mod backup;
mod cluster;
mod creation;
mod credentials;
mod databases;
mod deletion;
mod error;
mod forward;
mod handoff_view;
mod handoffs;
mod inspection;
mod leaderless;
mod limits;
mod listener;
mod listing;
mod load_history;
mod load_notices;
mod logins;
mod nodes;
mod operator_logins;
mod overlapping_restores;
mod public;
mod restore_in_place;
mod restore_times;
mod snapshots;
mod statements;
mod status;
mod stop;
mod store_usage;
mod suspension;
mod unknown_input;
mod usage;

use std::fmt::Display;
use std::sync::Arc;

use axum::Router;
use axum::extract::{DefaultBodyLimit, FromRequest, FromRequestParts, Path, Request, State};
use axum::http::request::Parts;
use axum::http::{Method, StatusCode, Uri, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post, put};
use bytes::Bytes;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};
use tenure_protocol::DatabaseId;

pub(crate) use self::nodes::confirm_gateway_build;
use crate::driver::Controller;
use error::ApiError;
pub(crate) use forward::answer_forwarded_call;
pub(crate) use listener::serve_api;

const MAX_BODY_SIZE: usize = 64 * 1024;
const MAX_PAGES_BODY_SIZE: usize = 8 << 20;

fn get_max_body_size(method: &Method, uri: &Uri) -> usize {
    match method == Method::PUT && uri.path().starts_with("/v1/imports/") {
        true => MAX_PAGES_BODY_SIZE,
        false => MAX_BODY_SIZE,
    }
}

type ApiResult<T> = Result<T, ApiError>;

/// Returns the routes as the leader serves them, without authentication.
pub(crate) fn build_api(controller: &Arc<Controller>) -> Router {
    let database = Router::new()
        .route(
            "/",
            get(databases::get_database)
                .patch(databases::update_database)
                .delete(deletion::delete_database),
        )
        .route("/password", post(databases::rotate_password))
        .route(
            "/logins",
            post(logins::create_login).get(logins::list_logins),
        )
        .route("/logins/{login}", delete(logins::delete_login))
        .route("/restore", post(restore_in_place::restore_database))
        .route("/undelete", post(restore_in_place::undelete_database))
        .route("/stop", post(stop::stop_database))
        .route("/suspend", post(suspension::suspend_database))
        .route("/resume", post(suspension::resume_database))
        .route(
            "/handoffs",
            post(handoffs::request_handoff).get(handoffs::list_handoffs),
        )
        .route(
            "/handoffs/{id}",
            get(handoffs::get_handoff).delete(handoffs::cancel_handoff),
        )
        .route("/load", get(load_history::get_load))
        .route("/events", get(load_history::list_events))
        .route("/statements", get(statements::list_statements))
        .route("/sessions", get(inspection::list_sessions))
        .route("/sessions/{id}", delete(inspection::terminate_session))
        .route("/snapshot", get(snapshots::get_snapshot))
        .route("/pages", get(snapshots::get_pages))
        .route("/log", get(inspection::get_log))
        .route_layer(middleware::from_fn_with_state(
            Arc::clone(controller),
            overlapping_restores::report_overlap,
        ));
    Router::new()
        .route(
            "/v1/databases",
            post(databases::create_database).get(listing::list_databases),
        )
        .nest("/v1/databases/{name}", database)
        .route(
            "/v1/cluster",
            get(cluster::get_cluster).patch(cluster::update_cluster),
        )
        .route("/v1/cluster/upgrade", post(cluster::upgrade_cluster))
        .route(
            "/v1/catalog/release-history",
            post(cluster::release_history),
        )
        .route("/v1/store-usage", get(store_usage::list_store_usage))
        .route(
            "/v1/operator-logins",
            post(operator_logins::create_operator_login),
        )
        .route("/v1/imports", post(creation::begin_import))
        .route(
            "/v1/imports/{id}",
            get(creation::get_import).delete(creation::abandon_import),
        )
        .route(
            "/v1/imports/{id}/pages",
            put(creation::import_pages).layer(DefaultBodyLimit::max(MAX_PAGES_BODY_SIZE)),
        )
        .route("/v1/imports/{id}/commit", post(creation::commit_import))
        .route("/v1/nodes", get(nodes::list_nodes))
        .route("/v1/nodes/{id}/replace", post(nodes::replace_process))
        .route("/v1/nodes/{id}", delete(nodes::remove_node))
        .route(
            "/v1/nodes/{id}/drain",
            post(nodes::begin_drain).delete(nodes::end_drain),
        )
        .route_layer(middleware::from_fn(unknown_input::refuse_unknown_input))
        .layer(DefaultBodyLimit::max(MAX_BODY_SIZE))
        .layer(middleware::map_response(error::convert_rejection))
        .with_state(Arc::clone(controller))
}

/// Returns what the HTTP listener serves: `api` behind authentication and forwarding.
pub(crate) fn protect_api(api: Router, controller: &Arc<Controller>, token: &str) -> Router {
    let token_digest: [u8; 32] = Sha256::digest(token).into();
    let forward = middleware::from_fn_with_state(Arc::clone(controller), forward::forward_call);
    let explain =
        middleware::from_fn_with_state(Arc::clone(controller), leaderless::explain_unavailability);
    let local_api = Router::new()
        .route("/v1/nodes/{id}/trust-disk", post(leaderless::trust_disk))
        .route("/v1/catalog/backup", post(backup::create_backup))
        .route("/v1/catalog/restore", post(backup::restore_backup))
        .route_layer(middleware::from_fn(unknown_input::refuse_unknown_input))
        .route_layer(DefaultBodyLimit::max(MAX_BODY_SIZE))
        .route_layer(middleware::map_response(error::convert_rejection))
        .with_state(Arc::clone(controller));
    let protected_api =
        local_api
            .merge(api.layer(forward).layer(explain))
            .layer(middleware::from_fn_with_state(
                token_digest,
                authenticate_request,
            ));
    public::build_public_routes().fallback_service(protected_api)
}

async fn authenticate_request(
    State(token_digest): State<[u8; 32]>,
    request: Request,
    next: Next,
) -> Response {
    // Digests are compared, so the comparison's timing reveals nothing about the token.
    let is_authenticated = request
        .headers()
        .get(header::AUTHORIZATION)
        .and_then(|value| value.to_str().ok()?.split_once(' '))
        .is_some_and(|(scheme, token)| {
            scheme.eq_ignore_ascii_case("bearer")
                && Sha256::digest(token.trim())[..] == token_digest
        });
    if is_authenticated {
        return next.run(request).await;
    }
    let message = "pass the admin token in the header `Authorization: Bearer <token>`";
    let error = ApiError::new(StatusCode::UNAUTHORIZED, "unauthorized", message);
    ([(header::WWW_AUTHENTICATE, "Bearer")], error).into_response()
}

/// A JSON request body, whatever its content type. An empty body is an empty object.
struct JsonBody<T>(T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for JsonBody<T> {
    type Rejection = Response;

    async fn from_request(request: Request, state: &S) -> Result<Self, Response> {
        let body = Bytes::from_request(request, state).await;
        let body = body.map_err(IntoResponse::into_response)?;
        parse_body(&body)
            .map(Self)
            .map_err(IntoResponse::into_response)
    }
}

fn parse_body<T: DeserializeOwned>(body: &[u8]) -> ApiResult<T> {
    let reject = |reason: &dyn Display| ApiError::invalid(format!("invalid body: {reason}"));
    let text = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let text = match text.trim_ascii() {
        b"" => b"{}",
        // Serde would read an array as the fields in their order of declaration.
        [b'[', ..] => return Err(reject(&"expected an object, found an array")),
        text => text,
    };
    let mut deserializer = serde_json::Deserializer::from_slice(text);
    let value =
        serde_path_to_error::deserialize(&mut deserializer).map_err(|error| reject(&error))?;
    deserializer.end().map_err(|error| reject(&error))?;
    Ok(value)
}

/// The database that the path names, looked up after a read barrier.
struct NamedDatabase(DatabaseId);

impl FromRequestParts<Arc<Controller>> for NamedDatabase {
    type Rejection = ApiError;

    async fn from_request_parts(
        parts: &mut Parts,
        controller: &Arc<Controller>,
    ) -> ApiResult<Self> {
        #[derive(Deserialize)]
        struct Parameters {
            name: String,
        }
        let path = Path::<Parameters>::from_request_parts(parts, controller).await;
        let name = path
            .map_err(|error| ApiError::invalid(error.body_text()))?
            .0
            .name;
        let database = Self::find(controller, &name).await;
        tenure_node::wait_at_failpoint("database-named").await;
        database
    }
}

impl NamedDatabase {
    async fn find(controller: &Controller, name: &str) -> ApiResult<Self> {
        controller.confirm_leadership().await?;
        controller
            .read_catalog(|catalog| Some(Self(catalog.find_database(name)?.id)))
            .ok_or_else(|| {
                let message = format!("database {name:?} does not exist");
                ApiError::new(StatusCode::NOT_FOUND, "database_not_found", message)
            })
    }
}
