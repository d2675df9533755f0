//! Creates databases that do not start empty: branches and imports.
//!
//! Both record a creation, have a page server write the first index, and record that. Only the last
//! step makes the database visible. A creation that a failure interrupts is abandoned, by the call
//! that saw the failure or else by a timeout.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tenure_node::wait_at_failpoint;
use tenure_protocol::messages::controller::ScramVerifier;
use tenure_protocol::messages::page_server::{IMPORT_LSN, PageServerRequest, PageServerResponse};
use tenure_protocol::page::PageNumber;
use tenure_protocol::{DatabaseId, Lsn};

use super::credentials::generate_password;
use super::databases::{CreateBody, build_new_database, describe_with_password};
use super::snapshots::{
    Position, build_response_error, call_any_page_server, call_live_page_server, call_page_server,
    fetch_page_count, find_source, report_expiry, resolve_position, retry_while_unavailable,
};
use super::{ApiError, ApiResult, JsonBody};
use crate::catalog::{Command, DatabaseCommand, HistoryCommand, NewDatabase};
use crate::driver::{Controller, STORAGE_CALL_TIMEOUT};

/// A page server waits 5 s for the upload, and then says why.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Ancestor {
    pub name: String,
    lsn: Option<Lsn>,
    timestamp_us: Option<u64>,
}

impl Ancestor {
    pub fn get_position(&self) -> Position {
        Position {
            lsn: self.lsn,
            timestamp_us: self.timestamp_us,
        }
    }
}

#[derive(Serialize)]
pub(super) struct ImportView {
    id: DatabaseId,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct PagesQuery {
    first: PageNumber,
}

pub(super) async fn create_branch(
    controller: &Arc<Controller>,
    database: Box<NewDatabase>,
    ancestor: DatabaseId,
    position: Position,
) -> ApiResult<DatabaseId> {
    let source = find_source(controller, ancestor, position).await?;
    let creation = create_branch_of_source(controller, database, source, position);
    report_expiry(controller, ancestor, source, creation).await
}

async fn create_branch_of_source(
    controller: &Arc<Controller>,
    database: Box<NewDatabase>,
    ancestor: DatabaseId,
    position: Position,
) -> ApiResult<DatabaseId> {
    let verifier = database.verifier.clone();
    // No state of the ancestor expires while the creation is pending, so this comes first.
    let id = begin_creation(controller, database, Some(ancestor)).await?;
    let write_branch = async {
        controller.extend_creation(id, STORAGE_CALL_TIMEOUT);
        let lsn = resolve_position(controller, ancestor, position).await?;
        let request = PageServerRequest::CreateBranch {
            database: id,
            ancestor,
            lsn,
        };
        let write_index = || async {
            controller.extend_creation(id, FLUSH_TIMEOUT + STORAGE_CALL_TIMEOUT);
            flush_log(controller, ancestor, lsn).await?;
            wait_at_failpoint("branch-pending").await;
            call_any_page_server(controller, ancestor, STORAGE_CALL_TIMEOUT, |_| {
                request.clone()
            })
            .await
        };
        let response = retry_while_unavailable(write_index).await?;
        finish_branch(controller, id, verifier, lsn, response).await?;
        Ok(id)
    };
    abandon_on_error(controller, id, write_branch.await).await
}

/// `response` is that of the page server which has written the first index of `id`, ending at `lsn`.
pub(super) async fn finish_branch(
    controller: &Arc<Controller>,
    id: DatabaseId,
    verifier: ScramVerifier,
    lsn: Lsn,
    response: PageServerResponse,
) -> ApiResult<()> {
    let PageServerResponse::Branched(borrowed_objects) = response else {
        return Err(build_response_error());
    };
    wait_at_failpoint("branch-indexed").await;
    let command = HistoryCommand::FinishCreation {
        verifier,
        lsn,
        borrowed_objects,
    };
    controller
        .propose_command(Command::History(id, command))
        .await?;
    tokio::spawn(record_initial_size(Arc::clone(controller), id, lsn));
    Ok(())
}

/// After a failure, the size is unknown until a writer reports it.
async fn record_initial_size(controller: Arc<Controller>, id: DatabaseId, lsn: Lsn) {
    let record_size = || async {
        let page_count = fetch_page_count(&controller, id, lsn).await?;
        let command = DatabaseCommand::SetInitialPageCount(page_count);
        Ok(controller.propose_edit(id, command).await?)
    };
    let _ = retry_while_unavailable(record_size).await;
}

/// Returns once the log of `id` is in the object store through the committed `lsn`.
async fn flush_log(controller: &Controller, id: DatabaseId, lsn: Lsn) -> ApiResult<()> {
    let call = controller.read_catalog(|catalog| {
        let database = catalog.get_database(id)?;
        database.get_assignment()?;
        let nodes = catalog.get_nodes();
        Some(database.uploader.as_ref().map(|uploader| {
            let request = PageServerRequest::Flush {
                source: nodes.resolve_log_source(database),
                generation: uploader.generation,
                lsn,
                is_log_end: false,
            };
            (
                nodes[&uploader.node].get_peer(),
                request,
                uploader.generation,
            )
        }))
    });
    match call {
        // A sealed log is uploaded.
        None => Ok(()),
        Some(None) => Err(ApiError::unavailable(
            "no page server of the ancestor is up",
        )),
        Some(Some((peer, request, generation))) => {
            let deadline = tokio::time::Instant::now() + FLUSH_TIMEOUT;
            let wait_for_other_uploader =
                controller.wait_until(id, deadline, "the upload", |_, database| {
                    (database.uploader.as_ref())
                        .filter(|it| it.generation != generation)
                        .map(drop)
                });
            tokio::select! {
                result = call_live_page_server(controller, &peer, &request, FLUSH_TIMEOUT) => result.map(drop),
                Ok(()) = wait_for_other_uploader => Err(ApiError::unavailable(format!("the uploads have left page server {}", peer.id))),
            }
        }
    }
}

pub(super) async fn begin_import(
    State(controller): State<Arc<Controller>>,
    JsonBody(body): JsonBody<CreateBody>,
) -> ApiResult<(StatusCode, Json<ImportView>)> {
    if body.ancestor.is_some() {
        return Err(ApiError::invalid("an import cannot have an ancestor"));
    }
    // The commit generates the password that is shown.
    let (_, database) = build_new_database(&controller, body, None).await?;
    let id = begin_creation(&controller, database, None).await?;
    Ok((StatusCode::CREATED, Json(ImportView { id })))
}

/// It also keeps the import from timing out.
pub(super) async fn get_import(
    State(controller): State<Arc<Controller>>,
    Path(id): Path<DatabaseId>,
) -> ApiResult<Json<ImportView>> {
    check_import(&controller, id).await?;
    controller.extend_creation(id, Duration::ZERO);
    Ok(Json(ImportView { id }))
}

pub(super) async fn import_pages(
    State(controller): State<Arc<Controller>>,
    Path(id): Path<DatabaseId>,
    Query(query): Query<PagesQuery>,
    pages: Bytes,
) -> ApiResult<StatusCode> {
    check_import(&controller, id).await?;
    let request = PageServerRequest::ImportPages {
        database: id,
        first_page_number: query.first,
        pages,
    };
    let result = call_importing_page_server(&controller, id, &request).await;
    abandon_on_error(&controller, id, result).await?;
    Ok(StatusCode::NO_CONTENT)
}

pub(super) async fn commit_import(
    State(controller): State<Arc<Controller>>,
    Path(id): Path<DatabaseId>,
) -> ApiResult<Response> {
    check_import(&controller, id).await?;
    let result =
        call_importing_page_server(&controller, id, &PageServerRequest::FinishImport(id)).await;
    if abandon_on_error(&controller, id, result).await? != PageServerResponse::Done {
        return Ok((StatusCode::ACCEPTED, Json(ImportView { id })).into_response());
    }
    let (password, verifier) = generate_password().await?;
    let command = HistoryCommand::FinishCreation {
        verifier,
        lsn: IMPORT_LSN,
        borrowed_objects: Vec::new(),
    };
    let result = controller
        .propose_command(Command::History(id, command))
        .await;
    abandon_on_error(&controller, id, result.map_err(ApiError::from)).await?;
    tokio::spawn(record_initial_size(Arc::clone(&controller), id, IMPORT_LSN));
    let view = describe_with_password(&controller, id, password).await?;
    Ok((StatusCode::CREATED, view).into_response())
}

pub(super) async fn abandon_import(
    State(controller): State<Arc<Controller>>,
    Path(id): Path<DatabaseId>,
) -> ApiResult<StatusCode> {
    check_import(&controller, id).await?;
    let command = Command::History(id, HistoryCommand::AbandonCreation);
    controller.propose_command(command).await?;
    Ok(StatusCode::NO_CONTENT)
}

async fn check_import(controller: &Controller, id: DatabaseId) -> ApiResult<()> {
    controller.admit_call()?;
    controller.confirm_leadership().await?;
    let ancestor = controller.read_catalog(|catalog| Some(catalog.get_creation(id)?.ancestor));
    if ancestor == Some(None) {
        return Ok(());
    }
    let message = format!("import {id} does not exist; it may have failed or timed out");
    Err(ApiError::new(
        StatusCode::NOT_FOUND,
        "import_not_found",
        message,
    ))
}

async fn begin_creation(
    controller: &Arc<Controller>,
    database: Box<NewDatabase>,
    ancestor: Option<DatabaseId>,
) -> ApiResult<DatabaseId> {
    let command = Command::BeginCreation { database, ancestor };
    let (revision, _) = controller.propose_command(command).await?;
    Ok(DatabaseId(revision.0))
}

async fn call_importing_page_server(
    controller: &Controller,
    id: DatabaseId,
    request: &PageServerRequest,
) -> ApiResult<PageServerResponse> {
    let peer = controller.read_catalog(|catalog| {
        let page_server = &catalog.get_creation(id)?.database.page_servers[0];
        Some(catalog.get_nodes()[page_server].get_peer())
    });
    let peer = peer.ok_or_else(|| ApiError::unavailable("the creation has timed out"))?;
    controller.extend_creation(id, STORAGE_CALL_TIMEOUT);
    let result = call_page_server(controller, &peer, request, STORAGE_CALL_TIMEOUT).await;
    controller.extend_creation(id, Duration::ZERO);
    result
}

/// If the creation did finish, the command has no effect.
pub(super) async fn abandon_on_error<T>(
    controller: &Arc<Controller>,
    id: DatabaseId,
    result: ApiResult<T>,
) -> ApiResult<T> {
    if result.is_err() {
        let command = Command::History(id, HistoryCommand::AbandonCreation);
        let _ = controller.propose_command(command).await;
    }
    result
}
