//! Answers calls whose database gets a new id by a restore in place while they run.
//!
//! A call that has committed its change continues with the successor, which has inherited it. Any
//! other has done nothing, and gets 409, since the name has existed throughout.

use std::collections::HashMap;
use std::sync::Arc;

use axum::extract::{Path, Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tenure_protocol::DatabaseId;
use tokio::time::Instant;

use super::ApiError;
use crate::catalog::{Catalog, CatalogError, Database};
use crate::driver::Controller;
use crate::requests::RequestError;

/// Returns the successor of `id` once it has taken over the name.
fn find_successor_id(controller: &Controller, id: DatabaseId) -> Option<DatabaseId> {
    controller.read_catalog(|catalog| Some(catalog.get_successor(catalog.get_entry(id)?)?.id))
}

/// Runs `attempt` for `id`, and again for each successor if it fails after a replacement.
pub(super) async fn run_across_restores<T, E, F: Future<Output = Result<T, E>>>(
    controller: &Controller,
    mut id: DatabaseId,
    attempt: impl Fn(DatabaseId) -> F,
) -> Result<T, E> {
    loop {
        let result = attempt(id).await;
        match result.is_err().then(|| find_successor_id(controller, id)) {
            Some(Some(successor)) => id = successor,
            _ => return result,
        }
    }
}

/// Like [`Controller::wait_until`], but `condition` gets the successor once `id` is replaced.
pub(super) async fn wait_across_restores<T>(
    controller: &Controller,
    id: DatabaseId,
    deadline: Instant,
    description: &'static str,
    condition: impl Fn(&Catalog, &Database) -> Option<T> + Copy,
) -> Result<T, RequestError> {
    let wait = |id| controller.wait_until(id, deadline, description, condition);
    run_across_restores(controller, id, wait).await
}

pub(super) async fn report_overlap(
    State(controller): State<Arc<Controller>>,
    Path(parameters): Path<HashMap<String, String>>,
    request: Request,
    next: Next,
) -> Response {
    let id = controller.read_catalog(|it| Some(it.find_database(parameters.get("name")?)?.id));
    let response = next.run(request).await;
    if response.status() == StatusCode::NOT_FOUND
        && id.is_some_and(|id| find_successor_id(&controller, id).is_some())
    {
        return ApiError::from(CatalogError::ReplacementInProgress).into_response();
    }
    response
}
