//! Lists databases, filtered, sorted and paged.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tenure_protocol::DatabaseId;

use super::databases::check_range;
use super::status::{DatabaseState, DatabaseView, describe_database, get_state};
use super::usage::UsageView;
use super::{ApiError, ApiResult};
use crate::catalog::{Catalog, Database, Lifecycle};
use crate::driver::Controller;

const LIMIT_RANGE: RangeInclusive<u64> = 1..=1000;
const DEFAULT_LIMIT: u64 = 100;
/// A scan releases the catalog's lock after this many entries, so that it delays no handoff's command.
const SCAN_BATCH_SIZE: usize = 512;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ListQuery {
    limit: Option<u64>,
    /// The name of the previous page's last database, preceded by `VALUE.` unless sorted by name.
    cursor: Option<String>,
    state: Option<DatabaseState>,
    /// Text that the name must contain.
    #[serde(default)]
    search: String,
    #[serde(default)]
    sort: SortField,
}

impl ListQuery {
    fn matches_name(&self, name: &str) -> bool {
        let text = self.search.as_bytes();
        let is_match = |window: &[u8]| window.eq_ignore_ascii_case(text);
        text.is_empty() || name.as_bytes().windows(text.len()).any(is_match)
    }

    fn matches_state(&self, catalog: &Catalog, database: &Database) -> bool {
        database.lifecycle != Lifecycle::Deleted
            && (self.state).is_none_or(|state| state == get_state(catalog, database))
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum SortField {
    #[default]
    Name,
    RunningRequestCount,
    RequestsPerSecond,
    CpuPercent,
    DataSizeBytes,
    AwakeTimeMs,
    CpuTimeUs,
    StorageByteHours,
}

impl SortField {
    /// An unknown value sorts as 0.
    fn get_value(self, usage: &UsageView) -> u64 {
        match self {
            Self::Name => 0,
            Self::RunningRequestCount => usage.running_request_count.unwrap_or(0),
            Self::RequestsPerSecond => usage.requests_per_second.unwrap_or(0),
            Self::CpuPercent => (usage.cpu_percent.unwrap_or(0.0) * 10.0).round() as u64,
            Self::DataSizeBytes => usage.data_size_bytes.unwrap_or(0),
            Self::AwakeTimeMs => usage.awake_time_ms,
            Self::CpuTimeUs => usage.cpu_time_us,
            Self::StorageByteHours => usage.storage_byte_hours,
        }
    }
}

/// Keyed by the sorted field's value, then the name.
type Page = BTreeMap<(Reverse<u64>, String), (DatabaseId, UsageView)>;

#[derive(Serialize)]
pub(super) struct DatabaseList {
    databases: Vec<DatabaseView>,
    next_cursor: Option<String>,
}

pub(super) async fn list_databases(
    State(controller): State<Arc<Controller>>,
    Query(query): Query<ListQuery>,
) -> ApiResult<Json<DatabaseList>> {
    check_range("limit", query.limit, LIMIT_RANGE)?;
    let limit = query.limit.unwrap_or(DEFAULT_LIMIT) as usize;
    controller.confirm_leadership().await?;
    let mut page = match query.sort {
        SortField::Name => select_by_name(&controller, &query, limit + 1),
        _ => select_by_value(&controller, &query, limit + 1).await?,
    };
    let has_next_page = page.len() > limit && page.pop_last().is_some();
    let last_key = page.keys().next_back().filter(|_| has_next_page);
    let next_cursor = last_key.map(|(Reverse(value), name)| match query.sort {
        SortField::Name => name.clone(),
        _ => format!("{value}.{name}"),
    });
    let controller = &controller;
    let views = join_all(page.into_values().map(|(id, usage)| async move {
        // A description fails only if its database was deleted meanwhile.
        let mut view = describe_database(controller, id).await.ok()?;
        // A newer sample could contradict the page's order.
        view.usage = usage;
        Some(view)
    }));
    Ok(Json(DatabaseList {
        databases: views.await.into_iter().flatten().collect(),
        next_cursor,
    }))
}

fn select_by_name(controller: &Controller, query: &ListQuery, max_count: usize) -> Page {
    let sample = controller.get_load_sample();
    controller.scan_catalog(|catalog| {
        let build_item = |database: &Database| {
            let usage = UsageView::new(catalog, database, &sample);
            ((Reverse(0), database.name.clone()), (database.id, usage))
        };
        catalog
            .iter_by_name(query.cursor.as_deref(), |name| query.matches_name(name))
            .filter(|database| query.matches_state(catalog, database))
            .take(max_count)
            .map(build_item)
            .collect()
    })
}

/// Scans every entry, because the values change too often for an index.
async fn select_by_value(
    controller: &Controller,
    query: &ListQuery,
    max_count: usize,
) -> ApiResult<Page> {
    let cursor = query.cursor.as_deref().map(parse_cursor).transpose()?;
    let (sample, mut page) = (controller.get_load_sample(), Page::new());
    let mut scan_entry = |catalog: &Catalog, database: &Database| {
        if !query.matches_name(&database.name) || !query.matches_state(catalog, database) {
            return;
        }
        let usage = UsageView::new(catalog, database, &sample);
        let key = (Reverse(query.sort.get_value(&usage)), &*database.name);
        let last_key = page.keys().next_back().filter(|_| page.len() == max_count);
        if Some(key) > cursor && last_key.is_none_or(|(value, name)| key < (*value, name)) {
            page.insert((key.0, database.name.clone()), (database.id, usage));
            if page.len() > max_count {
                page.pop_last();
            }
        }
    };
    let mut last_id = None;
    loop {
        last_id = controller.read_catalog(|catalog| {
            let batch = Vec::from_iter(catalog.iter_entries_after(last_id).take(SCAN_BATCH_SIZE));
            batch.iter().for_each(|entry| scan_entry(catalog, entry));
            batch.last().map(|entry| entry.id)
        });
        if last_id.is_none() {
            return Ok(page);
        }
        tokio::task::yield_now().await;
    }
}

fn parse_cursor(cursor: &str) -> ApiResult<(Reverse<u64>, &str)> {
    (cursor.split_once('.'))
        .and_then(|(value, name)| Some((Reverse(value.parse().ok()?), name)))
        .ok_or_else(|| ApiError::invalid("cursor must be a next_cursor of the same sort"))
}
