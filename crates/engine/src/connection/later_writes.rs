//! Completes a scan of a legacy column with the rows that the predecessor wrote after the scanned state.
//!
//! Before [`SCAN_RESULT_VERSION`], the predecessor may be a release that adds other forms to a column.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;

use futures::FutureExt;
use tenure_protocol::{ClusterVersion, Lsn, SqlError};
use tenure_sql::schema::{FormQuery, Row, SchemaSource};

use super::Connection;
use super::table_scans::{PartResult, lock_part, query_view};
use crate::coroutine::with_current_task;
use crate::pages::PageView;

/// From this version on, no writer adds another form, and a handoff sends the results of scans.
pub const SCAN_RESULT_VERSION: ClusterVersion = ClusterVersion(4);
/// A table of this size is read again as a whole, which includes its overflow pages.
const MAX_SMALL_TABLE_PAGE_COUNT: usize = 64;
/// Reading more pages could exceed the delay that a handoff may cause, so the scan's result then stays.
const MAX_READ_PAGE_COUNT: usize = 8192;
/// The same for separate ranges of pages, each of which can take a round trip to a page server.
const MAX_READ_RANGE_COUNT: usize = 3072;

#[derive(Default)]
pub(super) struct LaterWrites {
    /// Of the last record of such a predecessor that changed a page.
    pub last_lsn: Cell<Lsn>,
    /// `last_lsn` is final.
    pub is_complete: Cell<bool>,
    /// By a column's identity.
    results: RefCell<HashMap<String, PartResult>>,
}

impl Connection {
    /// Returns the LSN of the oldest state that the current scan has used, if the predecessor wrote after it.
    pub(super) fn find_outdated_scan_lsn(&self) -> Option<Lsn> {
        let last_lsn = self.shared_relations.scans.later_writes.last_lsn.get();
        self.oldest_scan_lsn.get().filter(|lsn| *lsn < last_lsn)
    }

    /// Returns rows of `query` that cover the later writes. Runs on a coroutine.
    pub(super) fn query_later_writes(&self, query: &FormQuery) -> Result<Vec<Row>, SqlError> {
        let writes = &self.shared_relations.scans.later_writes;
        // A virtual table has no root page.
        let (Some(scan_lsn), true, 1..) = (
            self.find_outdated_scan_lsn(),
            writes.is_complete.get(),
            query.root_page,
        ) else {
            return Ok(Vec::new());
        };
        let entry = (writes.results.borrow_mut().entry(query.identity.clone()))
            .or_default()
            .clone();
        let mut result = lock_part(entry)?;
        if let Some(rows) = &*result {
            return Ok(rows.clone());
        } else if self.has_changed_main_schema()? {
            return self.query_rows(&query.sql, &[]);
        }
        let view = self.view.open_oldest_view_from(writes.last_lsn.get())?;
        let is_shared = view.get_lsn() >= writes.last_lsn.get();
        let rows = query_changed_rows(view, query, scan_lsn)?;
        *result = is_shared.then(|| rows.clone());
        Ok(rows)
    }
}

fn query_changed_rows(view: PageView, query: &FormQuery, lsn: Lsn) -> Result<Vec<Row>, SqlError> {
    let view = Rc::new(view);
    let run_queries = || {
        let (changes, sql) = (view.list_changed_rows(query.root_page, lsn)?, &query.sql);
        let (page_count, queries) = if changes.page_count <= MAX_SMALL_TABLE_PAGE_COUNT
            || !query.has_rowid && changes.changed_page_count > 0
        {
            (changes.page_count, vec![sql.clone()])
        } else {
            let queries = (changes.rowid_ranges.iter()).map(|it| {
                format!(
                    "{sql} WHERE _rowid_ BETWEEN {} AND {}",
                    it.start(),
                    it.end()
                )
            });
            (changes.changed_page_count, queries.collect())
        };
        match queries.is_empty()
            || page_count > MAX_READ_PAGE_COUNT
            || queries.len() > MAX_READ_RANGE_COUNT
        {
            true => Ok(Vec::new()),
            false => query_view(view.clone(), &queries),
        }
    };
    // It cannot continue after an interrupt, so a short statement timeout would fail every attempt.
    with_current_task(|task| {
        task.control
            .run_without_deadline(async { run_queries() })
            .now_or_never()
    })
    .flatten()
    .unwrap_or_else(run_queries)
}
