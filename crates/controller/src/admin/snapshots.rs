//! Resolves a position in a database's history, and reads pages at it. Neither wakes the database.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Query, State};
use serde::{Deserialize, Serialize};
use tenure_protocol::messages::page_server::{
    LogSource, MAX_PAGES_PER_REQUEST, PageServerRequest, PageServerResponse, ReadClass,
    StoredDatabase,
};
use tenure_protocol::page::PageNumber;
use tenure_protocol::{DatabaseId, Lsn, Peer, Role};
use tenure_rpc::Backoff;
use tokio::time::Instant;

use super::databases::check_range;
use super::restore_times::precedes_restore;
use super::{ApiError, ApiResult, NamedDatabase};
use crate::catalog::{Catalog, CatalogError, NodeEntry};
use crate::driver::Controller;
use crate::requests::fetch_head_lsn;

/// A page server waits 5 s for ingest, and then says why.
pub(super) const READ_TIMEOUT: Duration = Duration::from_secs(8);
/// It covers a failover of the writer or of the uploader.
const RETRY_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CALLED_PAGE_SERVER_COUNT: usize = 3;
const EXPIRED_RESTORE_MESSAGE: &str =
    "the position precedes a restore that is older than the retention period";
const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// With neither field, the newest committed state.
#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Position {
    pub lsn: Option<Lsn>,
    pub timestamp_us: Option<u64>,
}

/// A state of a database, or of the predecessor that it had before a restore in place.
#[derive(Clone, Copy)]
pub(super) struct StateLocation {
    pub database: DatabaseId,
    pub lsn: Lsn,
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
    let StateLocation { database, lsn } = locate_state(&controller, id, position).await?;
    let page_count = fetch_page_count(&controller, database, lsn);
    Ok(Json(SnapshotView {
        database_id: database,
        lsn,
        page_count: report_expiry(&controller, id, database, page_count).await?,
    }))
}

pub(super) async fn fetch_page_count(
    controller: &Controller,
    id: DatabaseId,
    lsn: Lsn,
) -> ApiResult<u32> {
    let build_request = |source| PageServerRequest::GetStartupImage {
        source,
        lsn,
        is_log_end: false,
    };
    match call_any_page_server(controller, id, READ_TIMEOUT, build_request).await? {
        PageServerResponse::StartupImage(image) => Ok(image.page_count),
        _ => Err(build_response_error()),
    }
}

pub(super) async fn get_pages(
    State(controller): State<Arc<Controller>>,
    NamedDatabase(named_id): NamedDatabase,
    Query(query): Query<PagesQuery>,
) -> ApiResult<Vec<u8>> {
    let position = Position {
        lsn: Some(query.lsn),
        timestamp_us: None,
    };
    let id = find_source(&controller, named_id, position).await?;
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
    // A page server waits for a future LSN, as for one that it has yet to ingest.
    let check_slow_read = async {
        tokio::time::sleep(HEALTH_POLL_INTERVAL).await;
        (fetch_head_lsn(&controller, id).await).map(|head_lsn| check_lsn(query.lsn, head_lsn))
    };
    let response = tokio::select! {
        response = call_any_page_server(&controller, id, READ_TIMEOUT, build_request) => response,
        Some(Err(error)) = check_slow_read => Err(error),
    };
    match report_expiry(&controller, named_id, id, async { response }).await? {
        PageServerResponse::Pages(pages) => Ok(pages.concat()),
        _ => Err(build_response_error()),
    }
}

fn check_lsn(lsn: Lsn, head_lsn: Lsn) -> ApiResult<()> {
    if lsn > head_lsn {
        let message = format!("lsn is {lsn}, but the database's log ends at {head_lsn}");
        return Err(ApiError::invalid(message));
    }
    Ok(())
}

/// Returns `id`, or the predecessor of it that has the state at `position`.
pub(super) async fn find_source(
    controller: &Arc<Controller>,
    mut id: DatabaseId,
    position: Position,
) -> ApiResult<DatabaseId> {
    let read_lineage =
        |id| controller.read_catalog(|it| Some(it.get_history_source(id)?.get_lineage()));
    let mut lineage = read_lineage(id).ok_or(CatalogError::UnknownDatabase)?;
    while let Some(predecessor) = lineage.predecessor {
        let is_earlier = match (position.lsn, position.timestamp_us) {
            (None, Some(time_us)) => precedes_restore(controller, id, predecessor, time_us).await?,
            (lsn, _) => lsn.is_some_and(|lsn| lsn <= predecessor.end_lsn),
        };
        if !is_earlier {
            break;
        }
        id = predecessor.id;
        lineage =
            read_lineage(id).ok_or_else(|| ApiError::not_retained(EXPIRED_RESTORE_MESSAGE))?;
    }
    Ok(id)
}

/// Runs `read`, which uses the result `source` of [`find_source`] for `id`. If that is a predecessor which has expired
/// meanwhile, any error says so.
pub(super) async fn report_expiry<T>(
    controller: &Controller,
    id: DatabaseId,
    source: DatabaseId,
    read: impl Future<Output = ApiResult<T>>,
) -> ApiResult<T> {
    read.await.map_err(|error| {
        // `id` is gone after a restore that has succeeded.
        let has_expired =
            |it: &Catalog| it.get_database(id).is_some() && it.get_history_source(source).is_none();
        match controller.read_catalog(has_expired) {
            true => ApiError::not_retained(EXPIRED_RESTORE_MESSAGE),
            false => error,
        }
    })
}

pub(super) async fn locate_state(
    controller: &Arc<Controller>,
    id: DatabaseId,
    position: Position,
) -> ApiResult<StateLocation> {
    let database = find_source(controller, id, position).await?;
    let lsn = report_expiry(
        controller,
        id,
        database,
        resolve_position(controller, database, position),
    )
    .await?;
    Ok(StateLocation { database, lsn })
}

/// Returns a committed LSN of `id`, which is a result of [`find_source`]. Whether it is still retained
/// shows when it is read.
pub(super) async fn resolve_position(
    controller: &Arc<Controller>,
    id: DatabaseId,
    position: Position,
) -> ApiResult<Lsn> {
    if position.lsn.is_some() && position.timestamp_us.is_some() {
        return Err(ApiError::invalid("give lsn or timestamp_us, not both"));
    }
    retry_while_unavailable(|| async {
        let Some(head_lsn) = fetch_end_lsn(controller, id).await else {
            return resolve_without_writer(controller, id, position).await;
        };
        match (position.lsn, position.timestamp_us) {
            (Some(lsn), _) => check_lsn(lsn, head_lsn).map(|()| lsn),
            (None, Some(timestamp_us)) => find_lsn(controller, id, timestamp_us, head_lsn).await,
            (None, None) => Ok(head_lsn),
        }
    })
    .await
}

/// Like [`fetch_head_lsn`], also for a predecessor.
pub(super) async fn fetch_end_lsn(controller: &Arc<Controller>, id: DatabaseId) -> Option<Lsn> {
    (fetch_head_lsn(controller, id).await).or_else(|| {
        controller.read_catalog(|it| it.get_history_source(id)?.get_lineage().deleted_lsn)
    })
}

/// A page server has only committed records, so a past state is available even if no writer can start.
async fn resolve_without_writer(
    controller: &Controller,
    id: DatabaseId,
    position: Position,
) -> ApiResult<Lsn> {
    controller.read_database(id, |_, _| ())?;
    let build_request = |source| PageServerRequest::GetProgress(vec![source]);
    let response = call_any_page_server(controller, id, READ_TIMEOUT, build_request).await?;
    let PageServerResponse::Progress(reports) = response else {
        return Err(build_response_error());
    };
    let ingested_lsn = reports
        .first()
        .ok_or_else(build_response_error)?
        .ingested_lsn;
    let lsn = match position.timestamp_us {
        // Only a later commit shows that no unseen one precedes the time.
        Some(timestamp_us) if ingested_lsn > Lsn::ZERO => {
            let lsn = find_lsn(controller, id, timestamp_us, ingested_lsn).await?;
            (lsn < ingested_lsn).then_some(lsn)
        }
        _ => position.lsn.filter(|lsn| *lsn <= ingested_lsn),
    };
    lsn.ok_or_else(|| {
        ApiError::unavailable(format!(
            "the database's writer does not answer; without it, states through LSN {ingested_lsn} are available"
        ))
    })
}

async fn find_lsn(
    controller: &Controller,
    id: DatabaseId,
    timestamp_us: u64,
    max_lsn: Lsn,
) -> ApiResult<Lsn> {
    let retention_ms = controller.read_catalog(|catalog| {
        let source = catalog.get_history_source(id)?;
        Some(
            catalog
                .find_last_successor(source)
                .unwrap_or(source)
                .history
                .retention_ms,
        )
    });
    let retention_ms = retention_ms.ok_or(CatalogError::UnknownDatabase)?;
    let now_us = tenure_node::get_unix_time_us();
    let (now, retention) = (
        Duration::from_micros(now_us),
        Duration::from_millis(retention_ms),
    );
    let Some(age) = now.checked_sub(Duration::from_micros(timestamp_us)) else {
        return Err(ApiError::invalid("the timestamp is in the future"));
    };
    let uptime = Some(controller.get_uptime());
    let retention_time_us =
        controller.read_catalog(|catalog| catalog.get_retention_time_us(retention, now_us, uptime));
    let build_expiry_error = || {
        ApiError::not_retained(format!(
            "the timestamp is {} ms ago, before the retention period (retention_ms is {retention_ms})",
            age.as_millis()
        ))
    };
    // Older states may not have been collected yet, but that is no basis for a repeatable answer.
    if Duration::from_micros(retention_time_us.saturating_sub(timestamp_us)) > retention {
        return Err(build_expiry_error());
    }
    match fetch_lsn_at_time(controller, id, timestamp_us, max_lsn).await? {
        Some(lsn) if lsn > Lsn::ZERO => Ok(lsn),
        _ if age > retention => Err(build_expiry_error()),
        _ => Err(ApiError::not_retained(
            "the timestamp is before the database's oldest retained commit",
        )),
    }
}

/// Returns the last retained LSN through `max_lsn` whose commit is not later than `timestamp_us`.
pub(super) async fn fetch_lsn_at_time(
    controller: &Controller,
    id: DatabaseId,
    timestamp_us: u64,
    max_lsn: Lsn,
) -> ApiResult<Option<Lsn>> {
    let build_request = |source| PageServerRequest::FindLsn {
        source,
        timestamp_us,
        max_lsn,
    };
    match call_any_page_server(controller, id, READ_TIMEOUT, build_request).await? {
        PageServerResponse::Lsn(lsn) => Ok(lsn),
        _ => Err(build_response_error()),
    }
}

/// Tries the database's page servers that are up, its uploader first. A deleted database has none,
/// so any other reads its objects.
pub(super) async fn call_any_page_server(
    controller: &Controller,
    id: DatabaseId,
    timeout: Duration,
    build_request: impl FnOnce(LogSource) -> PageServerRequest,
) -> ApiResult<PageServerResponse> {
    let (peers, request) = controller.read_catalog(|catalog| {
        let nodes = catalog.get_nodes();
        let database = (catalog.get_database(id))
            .or_else(|| catalog.get_entry(id).filter(|it| it.is_in_grace_period()))
            .ok_or(CatalogError::UnknownDatabase)?;
        let mut peers = match database.is_in_grace_period() {
            true => Vec::from_iter(nodes.iter_role(Role::PageServer).map(NodeEntry::get_peer)),
            false => nodes.resolve_config(database).page_servers,
        };
        peers.retain(|peer| nodes[&peer.id].is_up());
        peers.truncate(MAX_CALLED_PAGE_SERVER_COUNT);
        ApiResult::Ok((peers, build_request(nodes.resolve_log_source(database))))
    })?;
    if let Some(peer) = peers.first()
        && is_collected_predecessor(controller, peer, id).await
    {
        return Err(ApiError::not_retained(EXPIRED_RESTORE_MESSAGE));
    }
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

/// A catalog restore starts the grace period of a predecessor over, also if its index is deleted already.
async fn is_collected_predecessor(controller: &Controller, peer: &Peer, id: DatabaseId) -> bool {
    let is_restored_predecessor = controller.read_catalog(|catalog| {
        id.get_epoch() < catalog.get_revision().get_epoch()
            && (catalog.get_history_source(id)).is_some_and(|it| {
                it.is_in_grace_period() && it.get_lineage().deleted_lsn > Some(Lsn::ZERO)
            })
    });
    let request = PageServerRequest::DescribeStoredDatabase(id);
    is_restored_predecessor
        && matches!(
            call_live_page_server(controller, peer, &request, READ_TIMEOUT).await,
            Ok(PageServerResponse::Stored(StoredDatabase::NoIndex))
        )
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
