//! Deletes databases. A deletion is acknowledged once no restore can undo it.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use tenure_protocol::{DatabaseId, Role, WriterId};
use tokio::time::{Instant, timeout};

use super::restore_in_place::fetch_stored_lsn;
use super::status::fetch_log_statuses;
use super::stop::{STOP_TIMEOUT, check_no_session, find_settled_writer, stop_writer};
use super::{ApiError, ApiResult, NamedDatabase};
use crate::catalog::{Catalog, CatalogError, Database, DatabaseCommand, NodeEntry};
use crate::driver::Controller;
use crate::requests::{Leader, RequestError, list_sessions};

/// A database with damaged objects or a lost log that has been starting or stopping for this long may never get a
/// seal. It is deleted without one.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(10);
const TOMBSTONE_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) async fn delete_database(
    State(controller): State<Arc<Controller>>,
    NamedDatabase(id): NamedDatabase,
) -> ApiResult<StatusCode> {
    controller.admit_call()?;
    let has_page_server =
        |catalog: &Catalog| (catalog.get_nodes().iter_role(Role::PageServer)).any(NodeEntry::is_up);
    if !controller.read_catalog(has_page_server) {
        check_no_session(&controller, id).await?;
        return Err(ApiError::unavailable(
            "no page server is up, and a deletion must be recorded in the object store",
        ));
    }
    let deadline = Instant::now() + STOP_TIMEOUT;
    let mut stalled_writer = find_stalled_writer(&controller, id).await;
    loop {
        let writer = stalled_writer.take();
        if writer.is_none() {
            stop_writer(&controller, id, deadline).await?;
        }
        match controller
            .propose_edit(id, DatabaseCommand::MarkDeleted(writer))
            .await
        {
            // A client woke it in between.
            Err(RequestError::Catalog(CatalogError::Stale)) => {}
            Err(error) => return Err(error.into()),
            Ok(_) => break,
        }
    }
    match timeout(TOMBSTONE_TIMEOUT, wait_for_tombstone(&controller, id)).await {
        Ok(()) => Ok(StatusCode::NO_CONTENT),
        Err(_) => Err(ApiError::unavailable(
            "the database is deleted, but the object store has not recorded that yet, and until it \
             has, a catalog restore would bring the database back; see `tenure node list`",
        )),
    }
}

/// Returns whether the index of `id` is missing, unreadable or outdated, or every acceptor has answered
/// without a record beyond it. Any other database is deleted only with a seal, since its acceptors may
/// have the only copy of commits that an undeletion needs.
async fn is_log_expendable(controller: &Controller, id: DatabaseId) -> bool {
    let read_entry = |_: &Catalog, it: &Database| (it.is_seal_deferred(), it.get_last_sealed_lsn());
    let Ok((is_seal_deferred, sealed_lsn)) = controller.read_database(id, read_entry) else {
        return false;
    };
    match fetch_stored_lsn(controller, id, Some(sealed_lsn)).await {
        _ if is_seal_deferred => true,
        Err(error) => error.is_not_retained(),
        Ok(stored_lsn) => fetch_log_statuses(controller, id).await.is_ok_and(|logs| {
            (logs.iter())
                .all(|(_, log)| log.as_ref().is_some_and(|log| log.flush_lsn <= stored_lsn))
        }),
    }
}

/// Returns the writer of a database that has no session, and neither starts nor stops, and whose log
/// no undeletion needs.
async fn find_stalled_writer(controller: &Arc<Controller>, id: DatabaseId) -> Option<WriterId> {
    let deadline = Instant::now() + SETTLE_TIMEOUT;
    let settled = controller.wait_until(id, deadline, "the writer", find_settled_writer);
    settled.await.err()?;
    is_log_expendable(controller, id).await.then_some(())?;
    let gateways = list_sessions(controller, id).await;
    let is_unused =
        (gateways.iter()).all(|(_, sessions)| sessions.as_ref().is_some_and(Vec::is_empty));
    let get_writer = |catalog: &Catalog| {
        Some(
            catalog
                .get_database(id)?
                .get_assignment()?
                .writer
                .location
                .id,
        )
    };
    controller.read_catalog(get_writer).filter(|_| is_unused)
}

async fn wait_for_tombstone(controller: &Arc<Controller>, id: DatabaseId) {
    let mut watcher = controller.get_watchers().subscribe(id);
    while controller
        .read_catalog(|catalog| catalog.get_entry(id).is_some_and(Database::needs_tombstone))
    {
        watcher.wait_for_change().await;
    }
}
