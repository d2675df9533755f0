//! Stops databases, unless a session holds a lease.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use tenure_protocol::{DatabaseId, WriterId};
use tokio::time::Instant;

use super::status::{DatabaseView, describe_database, fetch_writer_status};
use super::{ApiError, ApiResult, NamedDatabase};
use crate::catalog::{Catalog, CatalogError, Database, DatabaseCommand};
use crate::driver::Controller;
use crate::requests::RequestError;

pub(super) const STOP_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a stop lets a writer start, so that the client that woke it gets its lease first.
const START_TIMEOUT: Duration = Duration::from_secs(5);
/// A client that has just disconnected expects a stop to succeed, although the release of its lease
/// may still be on its way to the writer. So leases are counted a few times before a refusal.
const LEASE_CHECK_COUNT: usize = 5;
const LEASE_CHECK_INTERVAL: Duration = Duration::from_millis(25);

pub(super) async fn stop_database(
    State(controller): State<Arc<Controller>>,
    NamedDatabase(id): NamedDatabase,
) -> ApiResult<Json<DatabaseView>> {
    controller.admit_call()?;
    let deadline = Instant::now() + STOP_TIMEOUT;
    let is_deferred = |_: &Catalog, database: &Database| database.is_seal_deferred().then_some(());
    tokio::select! {
        result = stop_writer(&controller, id, deadline) => result?,
        Ok(()) = controller.wait_until(id, deadline, "the writer to stop", is_deferred) => {}
    }
    describe_database(&controller, id).await.map(Json)
}

/// Returns once the database is sealed. It starts over if the writer is replaced meanwhile.
pub(super) async fn stop_writer(
    controller: &Arc<Controller>,
    id: DatabaseId,
    deadline: Instant,
) -> ApiResult<()> {
    let description = "the writer to stop and its log to be uploaded";
    while Instant::now() < deadline {
        check_no_session(controller, id).await?;
        let start_deadline = deadline.min(Instant::now() + START_TIMEOUT);
        let settled = controller.wait_until(id, start_deadline, description, find_settled_writer);
        let assigned = match settled.await {
            Err(RequestError::Timeout(_)) => controller.read_database(id, find_assigned_writer)?,
            result => result?,
        };
        let Some((writer, has_handoff)) = assigned else {
            return Ok(());
        };
        if has_handoff {
            // Without sessions it completes by itself, but a session may connect and postpone it.
            tokio::time::sleep(LEASE_CHECK_INTERVAL).await;
            continue;
        }
        let command = DatabaseCommand::BeginStop(writer);
        match controller.propose_edit(id, command).await {
            Err(RequestError::Catalog(CatalogError::Stale)) => continue,
            result => result?,
        };
        let find_remaining_writer = |catalog: &Catalog, database: &Database| {
            let has_ended = (database.get_assignment()).is_none_or(|it| it.stop.is_none());
            has_ended.then(|| find_assigned_writer(catalog, database))
        };
        let remaining = controller.wait_until(id, deadline, description, find_remaining_writer);
        match remaining.await? {
            None => return Ok(()),
            Some((remaining, _)) if remaining != writer => {}
            Some(_) => {
                return Err(build_lease_error(
                    "a session holds a lease, or a gateway that may hold one does not answer",
                ));
            }
        }
    }
    Err(RequestError::Timeout(description).into())
}

/// Yields nothing while the database is starting or stopping. Then yields its writer, if it has
/// one, and whether a handoff is in progress.
pub(super) fn find_settled_writer(
    catalog: &Catalog,
    database: &Database,
) -> Option<Option<(WriterId, bool)>> {
    if database.get_seal().is_some() {
        return Some(None);
    }
    catalog.get_nodes().get_usable_route(database)?;
    Some(find_assigned_writer(catalog, database))
}

/// Like [`find_settled_writer`], but the writer may be starting or stopping.
fn find_assigned_writer(_: &Catalog, database: &Database) -> Option<(WriterId, bool)> {
    let writer = database.get_assignment()?.writer.location.id;
    Some((writer, database.get_active_handoff().is_some()))
}

/// Refuses early, so that a stop that the writer would refuse seldom shows as `stopping`.
pub(super) async fn check_no_session(controller: &Controller, id: DatabaseId) -> ApiResult<()> {
    let mut session_count = 0;
    for _ in 0..LEASE_CHECK_COUNT {
        let status = fetch_writer_status(controller, id).await;
        session_count = status.map_or(0, |status| status.session_count);
        if session_count == 0 {
            return Ok(());
        }
        tokio::time::sleep(LEASE_CHECK_INTERVAL).await;
    }
    Err(build_lease_error(format!(
        "the database has connected sessions (session_count is {session_count}); close or \
         terminate them first"
    )))
}

fn build_lease_error(message: impl ToString) -> ApiError {
    ApiError::new(StatusCode::CONFLICT, "database_in_use", message)
}
