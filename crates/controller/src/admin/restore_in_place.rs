//! Restores databases in place, and undeletes them. `catalog/restore_in_place.rs` describes the steps.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use serde::Serialize;
use tenure_node::{get_unix_time_us, wait_at_failpoint};
use tenure_protocol::messages::page_server::{
    PageServerRequest, PageServerResponse, ReplacementIndex, StoredDatabase,
};
use tenure_protocol::{DatabaseId, Lsn};
use tokio::time::Instant;

use super::creation::{abandon_on_error, finish_branch};
use super::overlapping_restores::wait_across_restores;
use super::snapshots::{
    Position, READ_TIMEOUT, StateLocation, build_response_error, call_any_page_server,
    fetch_page_count, locate_state, report_expiry, retry_while_unavailable,
};
use super::status::{DatabaseView, describe_database};
use super::stop::STOP_TIMEOUT;
use super::{ApiError, ApiResult, JsonBody, NamedDatabase};
use crate::catalog::{Catalog, CatalogError, Command, Database};
use crate::driver::{Controller, STORAGE_CALL_TIMEOUT};

#[derive(Serialize)]
pub(super) struct RestoreView {
    #[serde(flatten)]
    database: DatabaseView,
    /// The state that the database has again.
    restored_lsn: Lsn,
    /// The last state before the restore.
    previous_lsn: Lsn,
}

/// What the caller found under the name. Another call may have changed that since.
#[derive(Clone, Copy)]
enum ReplacementKind {
    Restore,
    Undeletion,
}

pub(super) async fn restore_database(
    State(controller): State<Arc<Controller>>,
    NamedDatabase(id): NamedDatabase,
    JsonBody(position): JsonBody<Position>,
) -> ApiResult<Json<RestoreView>> {
    if position.lsn.is_none() && position.timestamp_us.is_none() {
        return Err(ApiError::invalid("give lsn or timestamp_us"));
    }
    let state = locate_state(&controller, id, position).await?;
    let restore = async {
        // A state that is not retained fails here, before any session is closed.
        retry_while_unavailable(|| fetch_page_count(&controller, state.database, state.lsn))
            .await?;
        wait_at_failpoint("restore-located").await;
        replace_database(&controller, id, state, ReplacementKind::Restore).await
    };
    Ok(Json(
        report_expiry(&controller, id, state.database, restore).await?,
    ))
}

pub(super) async fn undelete_database(
    State(controller): State<Arc<Controller>>,
    Path(name): Path<String>,
) -> ApiResult<Json<DatabaseView>> {
    controller.confirm_leadership().await?;
    let (id, deleted_lsn) = controller.scan_catalog(|catalog| {
        if catalog.find_database(&name).is_some() {
            return Err(CatalogError::DatabaseExists(name).into());
        }
        let database = catalog.find_deleted_database(&name).ok_or_else(|| {
            let message = format!("no database {name:?} was deleted within the grace period");
            ApiError::new(StatusCode::NOT_FOUND, "database_not_found", message)
        })?;
        ApiResult::Ok((database.id, database.get_lineage().deleted_lsn))
    })?;
    let lsn = retry_while_unavailable(|| fetch_stored_lsn(&controller, id, deleted_lsn)).await?;
    let state = StateLocation { database: id, lsn };
    let view = replace_database(&controller, id, state, ReplacementKind::Undeletion).await?;
    Ok(Json(view.database))
}

/// Returns the end of the index of database `id`, which an undeletion requires to reach `deleted_lsn`.
pub(super) async fn fetch_stored_lsn(
    controller: &Controller,
    id: DatabaseId,
    deleted_lsn: Option<Lsn>,
) -> ApiResult<Lsn> {
    let build_request = |_| PageServerRequest::DescribeStoredDatabase(id);
    let response = call_any_page_server(controller, id, READ_TIMEOUT, build_request).await?;
    let PageServerResponse::Stored(stored) = response else {
        return Err(build_response_error());
    };
    match stored {
        StoredDatabase::Indexed(index) if Some(index.end_lsn) >= deleted_lsn => Ok(index.end_lsn),
        StoredDatabase::NoIndex if deleted_lsn == Some(Lsn::ZERO) => Ok(Lsn::ZERO),
        _ => Err(ApiError::not_retained(format!(
            "the objects of the deleted database (id {id}) are missing or damaged"
        ))),
    }
}

async fn replace_database(
    controller: &Arc<Controller>,
    replaced: DatabaseId,
    state: StateLocation,
    kind: ReplacementKind,
) -> ApiResult<RestoreView> {
    controller.admit_call()?;
    // A caller that disconnects must not leave the database stopped until the creation times out.
    let task = tokio::spawn(run_replacement(
        Arc::clone(controller),
        replaced,
        state,
        kind,
    ));
    let (id, previous_lsn) = task.await.map_err(ApiError::unavailable)??;
    let is_recorded =
        |_: &Catalog, it: &Database| (!it.get_lineage().is_record_pending).then_some(());
    let (deadline, description) = (Instant::now() + READ_TIMEOUT, "the object store");
    if let Err(error) =
        wait_across_restores(controller, id, deadline, description, is_recorded).await
    {
        return Err(ApiError::unavailable(format!(
            "the database is restored, and previous_lsn is {previous_lsn}. It starts once the \
             object store has recorded that: {error}"
        )));
    }
    Ok(RestoreView {
        database: describe_database(controller, id).await?,
        restored_lsn: state.lsn,
        previous_lsn,
    })
}

/// Returns the successor's id, and the last LSN of `replaced`.
async fn run_replacement(
    controller: Arc<Controller>,
    replaced: DatabaseId,
    state: StateLocation,
    kind: ReplacementKind,
) -> ApiResult<(DatabaseId, Lsn)> {
    let controller = &controller;
    let entry = controller.read_catalog(|catalog| catalog.get_entry(replaced).cloned());
    let entry = entry.ok_or(CatalogError::UnknownDatabase)?;
    let command = Command::BeginReplacement {
        database: entry
            .to_definition(controller.acceptors_per_database)
            .into(),
        replaced,
        source: state.database,
    };
    let (revision, _) = controller.propose_command(command).await?;
    let id = DatabaseId(revision.0);
    let write_successor = async {
        controller.extend_creation(id, STOP_TIMEOUT);
        let previous_lsn = match kind {
            // This fails for a database that has been deleted meanwhile.
            ReplacementKind::Restore => wait_for_seal(controller, replaced).await?,
            ReplacementKind::Undeletion => state.lsn,
        };
        wait_at_failpoint("restore-fenced").await;
        let index = ReplacementIndex {
            database: id,
            source: state.database,
            source_lsn: state.lsn,
            first_lsn: previous_lsn.next(),
            timestamp_us: get_unix_time_us(),
        };
        let write_index = || {
            controller.extend_creation(id, STORAGE_CALL_TIMEOUT);
            let build_request = move |_| PageServerRequest::CreateReplacement(index);
            call_any_page_server(controller, replaced, STORAGE_CALL_TIMEOUT, build_request)
        };
        let response = retry_while_unavailable(write_index).await?;
        finish_branch(controller, id, entry.verifier, index.first_lsn, response).await?;
        Ok((id, previous_lsn))
    };
    abandon_on_error(controller, id, write_successor.await).await
}

async fn wait_for_seal(controller: &Controller, id: DatabaseId) -> ApiResult<Lsn> {
    let description = "the database to stop, so it is not restored. It stops once every gateway \
                       has answered or been revoked and its log is uploaded";
    let get_lsn = |_: &Catalog, database: &Database| Some(database.get_seal()?.lsn);
    let deadline = Instant::now() + STOP_TIMEOUT;
    Ok((controller.wait_until(id, deadline, description, get_lsn)).await?)
}
