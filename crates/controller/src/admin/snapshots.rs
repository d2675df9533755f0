//! Resolves a position in a database's history, and reads pages at it. Neither wakes the database.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Query, State};
use serde::{Deserialize, Serialize};
use tenure_protocol::messages::page_server::{
    LogSource, MAX_PAGES_PER_REQUEST, PageServerRequest, PageServerResponse, ReadClass,
};
use tenure_protocol::page::PageNumber;
use tenure_protocol::{DatabaseId, Lsn, Peer};
use tenure_rpc::Backoff;
use tokio::time::Instant;

use super::databases::check_range;
use super::status::fetch_writer_status;
use super::{ApiError, ApiResult, NamedDatabase};
use crate::catalog::{Catalog, CatalogError, Database};
use crate::driver::Controller;

/// A page server waits 5 s for ingest, and then says why.
const READ_TIMEOUT: Duration = Duration::from_secs(8);
/// It covers a failover of the writer or of the uploader.
const RETRY_TIMEOUT: Duration = Duration::from_secs(5);
const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// With neither field, the newest committed state.
#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Position {
    pub lsn: Option<Lsn>,
    pub timestamp_us: Option<u64>,
}

#[derive(Serialize)]
pub(super) struct SnapshotView {
    database_id: DatabaseId,
    lsn: Lsn,
    page_count: u32,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct PagesQuery {
    /// Keeps one export from spanning two databases that had the same name.
    database_id: DatabaseId,
    lsn: Lsn,
    first: PageNumber,
    count: u32,
}

pub(super) async fn get_snapshot(
    State(controller): State<Arc<Controller>>,
    NamedDatabase(id): NamedDatabase,
    Query(position): Query<Position>,
) -> ApiResult<Json<SnapshotView>> {
    let lsn = resolve_position(&controller, id, position).await?;
    Ok(Json(SnapshotView {
        database_id: id,
        lsn,
        page_count: fetch_page_count(&controller, id, lsn).await?,
    }))
}

pub(super) async fn fetch_page_count(
    controller: &Controller,
    id: DatabaseId,
    lsn: Lsn,
) -> ApiResult<u32> {
    let build_request = |source| PageServerRequest::GetStartupImage { source, lsn };
    match call_any_page_server(controller, id, READ_TIMEOUT, build_request).await? {
        PageServerResponse::StartupImage(image) => Ok(image.page_count),
        _ => Err(build_response_error()),
    }
}

pub(super) async fn get_pages(
    State(controller): State<Arc<Controller>>,
    NamedDatabase(id): NamedDatabase,
    Query(query): Query<PagesQuery>,
) -> ApiResult<Vec<u8>> {
    if query.database_id != id {
        return Err(CatalogError::UnknownDatabase.into());
    }
    check_range(
        "count",
        Some(query.count.into()),
        1..=MAX_PAGES_PER_REQUEST as u64,
    )?;
    let build_request = |source| PageServerRequest::GetPages {
        source,
        lsn: query.lsn,
        last_written_lsn: query.lsn,
        page_numbers: (query.first..=query.first.saturating_add(query.count - 1)).collect(),
        class: ReadClass::Prefetch,
    };
    match call_any_page_server(&controller, id, READ_TIMEOUT, build_request).await? {
        PageServerResponse::Pages(pages) => Ok(pages.concat()),
        _ => Err(build_response_error()),
    }
}

/// Returns a committed LSN. Whether it is still retained shows when it is read.
pub(super) async fn resolve_position(
    controller: &Controller,
    id: DatabaseId,
    position: Position,
) -> ApiResult<Lsn> {
    let head_lsn = retry_while_unavailable(|| fetch_head_lsn(controller, id)).await?;
    match (position.lsn, position.timestamp_us) {
        (None, None) => Ok(head_lsn),
        (Some(lsn), None) if lsn <= head_lsn => Ok(lsn),
        (Some(lsn), None) => Err(ApiError::invalid(format!(
            "lsn is {lsn}, but the database's log ends at {head_lsn}"
        ))),
        (None, Some(timestamp_us)) => find_lsn(controller, id, timestamp_us, head_lsn).await,
        (Some(_), Some(_)) => Err(ApiError::invalid("give lsn or timestamp_us, not both")),
    }
}

/// Returns an LSN that includes every commit that was acknowledged before this call.
async fn fetch_head_lsn(controller: &Controller, id: DatabaseId) -> ApiResult<Lsn> {
    // A candidate with a term may already be committing, unknown to the writer.
    let get_sole_route = |_: &Catalog, database: &Database| {
        let assignment = database.get_assignment()?;
        let candidate = assignment.candidate.as_ref();
        let is_sole = candidate.is_none_or(|candidate| candidate.grant.is_none());
        assignment.get_route().filter(|_| is_sole)
    };
    if let Some(seal) = controller.read_database(id, |_, database| database.get_seal())? {
        return Ok(seal.lsn);
    }
    let route = controller.read_database(id, get_sole_route)?;
    let status = fetch_writer_status(controller, id).await;
    controller.confirm_leadership().await?;
    let is_unchanged = route.is_some() && route == controller.read_database(id, get_sole_route)?;
    match status {
        Some(status) if is_unchanged && status.is_start_committed => Ok(status.commit_lsn),
        _ => Err(ApiError::unavailable(
            "the database's writer does not answer",
        )),
    }
}

async fn find_lsn(
    controller: &Controller,
    id: DatabaseId,
    timestamp_us: u64,
    max_lsn: Lsn,
) -> ApiResult<Lsn> {
    let retention_ms = controller.read_database(id, |_, database| database.history.retention_ms)?;
    let now = Duration::from_micros(tenure_node::get_unix_time_us());
    let Some(age) = now.checked_sub(Duration::from_micros(timestamp_us)) else {
        return Err(ApiError::invalid("the timestamp is in the future"));
    };
    // Older states may not have been collected yet, but that is no basis for a repeatable answer.
    if age > Duration::from_millis(retention_ms) {
        return Err(ApiError::not_retained(format!(
            "the timestamp is {} ms ago, before the retention period (retention_ms is {retention_ms})",
            age.as_millis()
        )));
    }
    let build_request = |source| PageServerRequest::FindLsn {
        source,
        timestamp_us,
        max_lsn,
    };
    match call_any_page_server(controller, id, READ_TIMEOUT, build_request).await? {
        PageServerResponse::Lsn(Some(lsn)) if lsn > Lsn::ZERO => Ok(lsn),
        PageServerResponse::Lsn(_) => Err(ApiError::not_retained(
            "the timestamp is before the database's oldest retained commit",
        )),
        _ => Err(build_response_error()),
    }
}

/// Tries the database's page servers that are up, its uploader first.
pub(super) async fn call_any_page_server(
    controller: &Controller,
    id: DatabaseId,
    timeout: Duration,
    build_request: impl FnOnce(LogSource) -> PageServerRequest,
) -> ApiResult<PageServerResponse> {
    let (peers, request) = controller.read_database(id, |catalog, database| {
        let nodes = catalog.get_nodes();
        let mut peers = nodes.resolve_config(database).page_servers;
        peers.retain(|peer| nodes[&peer.id].is_up());
        (peers, build_request(nodes.resolve_log_source(database)))
    })?;
    let mut result = Err(ApiError::unavailable(
        "no page server of the database is up",
    ));
    for peer in &peers {
        result = call_live_page_server(controller, peer, &request, timeout).await;
        if !result.as_ref().is_err_and(ApiError::is_unavailable) {
            break;
        }
    }
    result
}

/// Stops waiting once the catalog shows `peer` as down, so that the caller can try another.
pub(super) async fn call_live_page_server(
    controller: &Controller,
    peer: &Peer,
    request: &PageServerRequest,
    timeout: Duration,
) -> ApiResult<PageServerResponse> {
    let wait_until_down = async {
        while controller.read_catalog(|catalog| catalog.get_nodes()[&peer.id].is_up()) {
            tokio::time::sleep(HEALTH_POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        result = call_page_server(controller, peer, request, timeout) => result,
        () = wait_until_down => Err(ApiError::unavailable(format!("page server {} is down", peer.id))),
    }
}

pub(super) async fn call_page_server(
    controller: &Controller,
    peer: &Peer,
    request: &PageServerRequest,
    timeout: Duration,
) -> ApiResult<PageServerResponse> {
    match controller.call_page_server(peer, request, timeout).await {
        Ok(result) => Ok(result?),
        Err(error) => Err(ApiError::unavailable(format!(
            "page server {} does not answer: {error}",
            peer.id
        ))),
    }
}

pub(super) async fn retry_while_unavailable<T, F: Future<Output = ApiResult<T>>>(
    attempt: impl Fn() -> F,
) -> ApiResult<T> {
    let deadline = Instant::now() + RETRY_TIMEOUT;
    let mut backoff = Backoff::default();
    loop {
        match attempt().await {
            Err(error) if error.is_unavailable() && Instant::now() < deadline => {}
            result => return result,
        }
        backoff.wait().await;
    }
}

pub(super) fn build_response_error() -> ApiError {
    ApiError::unavailable("a page server gave a response of the wrong kind")
}
