//! Lists databases, filtered, sorted and paged.

use std::cmp::Reverse;
use std::ops::RangeInclusive;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::databases::check_range;
use super::status::{DatabaseState, DatabaseView, describe_database, get_state};
use super::usage::UsageView;
use super::{ApiError, ApiResult};
use crate::catalog::{Catalog, Database, Lifecycle};
use crate::driver::{Controller, LoadSample};

const LIMIT_RANGE: RangeInclusive<u64> = 1..=1000;
const DEFAULT_LIMIT: u64 = 100;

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

    fn format_cursor(self, name: &str, usage: &UsageView) -> String {
        match self {
            Self::Name => name.to_owned(),
            _ => format!("{}.{name}", self.get_value(usage)),
        }
    }
}

/// The sorted field's value, then the name.
type SortKey<'a> = (Reverse<u64>, &'a str);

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
    let sample = controller.get_load_sample();
    let (page, next_cursor) = controller.read_catalog(|catalog| {
        let matches = select_databases(catalog, &sample, &query, limit + 1)?;
        let get_usage = |database| UsageView::new(catalog, database, &sample);
        let next_cursor = (matches.len() > limit).then(|| {
            let last = matches[limit - 1];
            query.sort.format_cursor(&last.name, &get_usage(last))
        });
        let page = matches.into_iter().take(limit);
        let page = page.map(|database| (database.id, get_usage(database)));
        ApiResult::Ok((Vec::from_iter(page), next_cursor))
    })?;
    let controller = &controller;
    let views = join_all(page.into_iter().map(|(id, usage)| async move {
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

/// Returns the first `max_count` databases that match `query` and follow its cursor, in its order.
fn select_databases<'a>(
    catalog: &'a Catalog,
    sample: &LoadSample,
    query: &ListQuery,
    max_count: usize,
) -> ApiResult<Vec<&'a Database>> {
    let matches_name = |name: &str| contains_ignoring_case(name, &query.search);
    let matches_state = |database: &&Database| {
        (query.state).is_none_or(|state| state == get_state(catalog, database))
    };
    let cursor = query.cursor.as_deref();
    if query.sort == SortField::Name {
        let matches = catalog.iter_by_name(cursor, matches_name);
        return Ok(matches.filter(matches_state).take(max_count).collect());
    }
    let cursor = cursor.map(parse_cursor).transpose()?;
    let build_key = |database: &'a Database| -> SortKey<'a> {
        let usage = UsageView::new(catalog, database, sample);
        (Reverse(query.sort.get_value(&usage)), &database.name)
    };
    let mut matches: Vec<_> = (catalog.iter_entries())
        .filter(|entry| entry.lifecycle != Lifecycle::Deleted && matches_name(&entry.name))
        .filter(matches_state)
        .map(|database| (build_key(database), database))
        .filter(|(key, _)| Some(*key) > cursor)
        .collect();
    if matches.len() > max_count {
        matches.select_nth_unstable_by_key(max_count, |(key, _)| *key);
        matches.truncate(max_count);
    }
    matches.sort_unstable_by_key(|(key, _)| *key);
    Ok(matches.into_iter().map(|(_, database)| database).collect())
}

fn parse_cursor(cursor: &str) -> ApiResult<SortKey<'_>> {
    (cursor.split_once('.'))
        .and_then(|(value, name)| Some((Reverse(value.parse().ok()?), name)))
        .ok_or_else(|| ApiError::invalid("cursor must be a next_cursor of the same sort"))
}

fn contains_ignoring_case(name: &str, text: &str) -> bool {
    let is_match = |window: &[u8]| window.eq_ignore_ascii_case(text.as_bytes());
    text.is_empty() || name.as_bytes().windows(text.len()).any(is_match)
}
