//! Suspends and resumes databases. The planner closes the sessions and stops the writer.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use tokio::time::Instant;

use super::databases::change_access;
use super::overlapping_restores::wait_across_restores;
use super::status::{DatabaseView, describe_database};
use super::stop::STOP_TIMEOUT;
use super::{ApiResult, NamedDatabase};
use crate::catalog::{Catalog, Database, DatabaseCommand};
use crate::driver::Controller;

/// Returns once the database has stopped, or another call has resumed it.
pub(super) async fn suspend_database(
    State(controller): State<Arc<Controller>>,
    NamedDatabase(id): NamedDatabase,
) -> ApiResult<Json<DatabaseView>> {
    let command = DatabaseCommand::SetSuspended(true);
    change_access(&controller, id, command).await?;
    let description = "the suspended database to stop. It refuses logins, and stops once every \
                       gateway has answered or been revoked and its log is uploaded";
    let is_settled = |_: &Catalog, database: &Database| {
        (database.get_seal().is_some() || database.is_seal_deferred() || !database.is_suspended)
            .then_some(())
    };
    let deadline = Instant::now() + STOP_TIMEOUT;
    wait_across_restores(&controller, id, deadline, description, is_settled).await?;
    describe_database(&controller, id).await.map(Json)
}

pub(super) async fn resume_database(
    State(controller): State<Arc<Controller>>,
    NamedDatabase(id): NamedDatabase,
) -> ApiResult<Json<DatabaseView>> {
    let command = DatabaseCommand::SetSuspended(false);
    change_access(&controller, id, command).await?;
    describe_database(&controller, id).await.map(Json)
}
