//! Backs up and restores the catalog. A backup can be larger than a message between nodes, so neither
//! call is forwarded: a follower answers 421, and the client tries another controller.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use serde_json::json;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::block_in_place;

use super::databases::{RETENTION_RANGE_MS, build_new_database};
use super::error::build_body_size_error;
use super::{ApiError, ApiResult, parse_body};
use crate::catalog::CatalogError;
use crate::driver::{Controller, StoreError};
use crate::recovery::{Backup, RestoreError, RestoreReport, RestoreRequest, restore_catalog};

/// Enough for about 14 million databases.
const MAX_BACKUP_SIZE: usize = 4 << 30;
const CHUNK_SIZE: usize = 256 << 10;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(60);

async fn require_leadership(controller: &Controller) -> ApiResult<()> {
    controller.confirm_leadership().await.map_err(|error| {
        let message =
            format!("{error}; this call must go to the leader, so pass every controller's URL");
        ApiError::new(StatusCode::MISDIRECTED_REQUEST, "not_leader", message)
    })
}

pub(super) async fn create_backup(
    State(controller): State<Arc<Controller>>,
) -> ApiResult<Response> {
    require_leadership(&controller).await?;
    controller.flush_acceptor_records().await;
    let catalog = controller.read_catalog(|catalog| {
        if catalog.is_restoring() {
            return Err(ApiError::from(CatalogError::Restoring));
        }
        if catalog.is_empty() && catalog.get_store_id().is_none() {
            return Err(ApiError::unavailable(
                "the catalog has no database and no object store, so there is nothing to back up. If \
                 the controllers have lost their disks, run `tenure catalog restore`",
            ));
        }
        Ok(catalog.clone())
    })?;
    let (sender, mut receiver) = mpsc::channel(1);
    // A write fails only once the client has disconnected or stalled. Its JSON is then incomplete.
    tokio::task::spawn_blocking(move || {
        Backup::write_json(
            &catalog,
            &mut BufWriter::with_capacity(CHUNK_SIZE, ChunkSender(sender)),
        )
    });
    let chunks = stream::poll_fn(move |context| receiver.poll_recv(context));
    let body = Body::from_stream(chunks.map(io::Result::Ok));
    Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
}

struct ChunkSender(mpsc::Sender<Vec<u8>>);

impl Write for ChunkSender {
    fn write(&mut self, chunk: &[u8]) -> io::Result<usize> {
        let send = self.0.send_timeout(chunk.to_vec(), CHUNK_TIMEOUT);
        Handle::current().block_on(send).map_err(io::Error::other)?;
        Ok(chunk.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(super) async fn restore_backup(
    State(controller): State<Arc<Controller>>,
    body: Body,
) -> ApiResult<Json<RestoreReport>> {
    let request = read_body(body).await?;
    require_leadership(&controller).await?;
    // Nobody learns this password. The retention is the longest, since the real one is unknown.
    let template = json!({"name": "recovered", "retention_ms": RETENTION_RANGE_MS.end()});
    let template = serde_json::from_value(template).map_err(ApiError::unavailable)?;
    let (_, template) = build_new_database(&controller, template, None).await?;
    Ok(Json(
        restore_catalog(&controller, request, &template).await?,
    ))
}

async fn read_body(body: Body) -> ApiResult<RestoreRequest> {
    let (mut stream, mut chunks, mut size) = (body.into_data_stream(), Vec::new(), 0);
    while let Some(chunk) = stream.next().await {
        let chunk =
            chunk.map_err(|error| ApiError::invalid(format!("cannot read the body: {error}")))?;
        size += chunk.len();
        if size > MAX_BACKUP_SIZE {
            return Err(build_body_size_error(MAX_BACKUP_SIZE));
        }
        chunks.push(chunk);
    }
    block_in_place(move || parse_body(&chunks.concat()))
}

impl From<RestoreError> for ApiError {
    fn from(error: RestoreError) -> Self {
        match error {
            RestoreError::Request(error) | RestoreError::Store(StoreError::Request(error)) => {
                error.into()
            }
            RestoreError::Backup(_) | RestoreError::NoAcceptorList(_) => Self::invalid(error),
            RestoreError::DamagedDatabases(_) => {
                Self::new(StatusCode::CONFLICT, "databases_damaged", error)
            }
            error => Self::unavailable(error),
        }
    }
}
