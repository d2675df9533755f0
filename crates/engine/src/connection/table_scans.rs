//! Runs the scans from which a translation learns the forms of a legacy column's values.
//!
//! All transactions at one schema share translations. So a scan must see no uncommitted change, and must see
//! the rows that only an older snapshot still has. It has its own connection, which adds to no read set.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::{HashMap, HashSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use hashlink::LinkedHashMap;
use tenure_pages::{PageStore, PageView};
use tenure_protocol::{Lsn, SqlError};
use tenure_runtime::coroutine::suspend_until;
use tenure_sql::schema::{FormRecord, Migration, Row, ScanResult, SchemaSource, StoredColumn};
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::Instant;

use super::{Connection, INITIAL_PRAGMAS};
use crate::sqlite::Handle;

/// An interrupted scan that no statement continues for this long releases its snapshot, and loses its parts.
const SCAN_TIMEOUT: Duration = Duration::from_secs(600);

/// The result of one query. The request that runs the query holds the lock.
type PartResult = Arc<Mutex<Option<Vec<Row>>>>;

/// The scans at one schema. A snapshot before `lsn`, which a handoff can bring, gets another group.
struct ScanGroup {
    schema_lsn: Lsn,
    /// Of the newest state that a part has read.
    lsn: Lsn,
    /// By the text of the query.
    parts: HashMap<String, PartResult>,
    unfinished_columns: HashSet<StoredColumn>,
    /// All parts read this while a scan is unfinished. Otherwise a row could move into a part that was read already.
    snapshot: Option<PageView>,
    deadline: Instant,
}

struct ColumnResult {
    /// The first LSN for which it holds.
    lsn: Lsn,
    code: i64,
}

#[derive(Default)]
pub struct ScanCache {
    /// By a column's identity, in the order of their addition.
    column_results: RefCell<LinkedHashMap<String, ColumnResult>>,
    /// The parts of those scans, so that an interrupted one can continue.
    groups: RefCell<Vec<ScanGroup>>,
    /// When [`Self::remove_expired_scans`] may have something to remove.
    next_deadline: Cell<Option<Instant>>,
    /// The results that the header lacks, each with the LSN of its schema.
    uncommitted_results: RefCell<Vec<(Lsn, ScanResult)>>,
    /// The LSN of the newest state that a scan has read.
    newest_scan_lsn: Cell<Lsn>,
}

impl ScanCache {
    pub fn list_results(&self, start: usize) -> Vec<(String, Lsn, i64)> {
        (self.column_results.borrow().iter().skip(start))
            .map(|(identity, it)| (identity.clone(), it.lsn, it.code))
            .collect()
    }

    pub fn add_result(&self, identity: String, lsn: Lsn, code: i64) {
        self.newest_scan_lsn.update(|newest| newest.max(lsn));
        let mut results = self.column_results.borrow_mut();
        if !results.contains_key(&identity) {
            results.insert(identity, ColumnResult { lsn, code });
        }
    }

    /// No session may hold the write lock of `store`.
    pub fn commit_results(&self, store: &PageStore) {
        // After a handoff, a snapshot from before the scan would share the translations that rely on the header.
        let oldest_lsn = store.cache.borrow().get_oldest_snapshot_lsn();
        if oldest_lsn.is_some_and(|it| it < self.newest_scan_lsn.get()) {
            return;
        }
        let results = self.uncommitted_results.take().into_iter();
        let results =
            Vec::from_iter(results.filter_map(|(lsn, result)| {
                (lsn == store.get_head().schema_lsn).then_some(result)
            }));
        if !results.is_empty() {
            // Without them, the next writer scans again.
            let _ = store.commit_scan_results(results);
        }
    }

    /// Finished scans stay if they are at `schema_lsn`.
    pub fn remove_expired_scans(&self, schema_lsn: Lsn) {
        if self
            .next_deadline
            .get()
            .is_none_or(|it| it > Instant::now())
        {
            return;
        }
        let can_expire =
            |it: &ScanGroup| it.schema_lsn != schema_lsn || !it.unfinished_columns.is_empty();
        let is_running = |it: &ScanGroup| it.parts.values().any(|part| Arc::strong_count(part) > 1);
        let mut groups = self.groups.borrow_mut();
        groups.retain(|it| !can_expire(it) || it.deadline > Instant::now() || is_running(it));
        self.next_deadline.set(
            groups
                .iter()
                .filter(|it| can_expire(it))
                .map(|it| it.deadline)
                .min(),
        );
    }

    /// Returns the group whose results hold for `view`, and extends its deadline.
    fn get_group(&self, view: &PageView) -> RefMut<'_, ScanGroup> {
        let (schema_lsn, deadline) = (view.get_schema_lsn(), Instant::now() + SCAN_TIMEOUT);
        self.next_deadline.update(|it| it.or(Some(deadline)));
        RefMut::map(self.groups.borrow_mut(), |groups| {
            let index = groups
                .iter()
                .position(|it| it.schema_lsn == schema_lsn && it.lsn <= view.get_lsn());
            let index = index.unwrap_or_else(|| {
                groups.push(ScanGroup {
                    schema_lsn,
                    lsn: Lsn::ZERO,
                    parts: HashMap::new(),
                    unfinished_columns: HashSet::new(),
                    snapshot: None,
                    deadline,
                });
                groups.len() - 1
            });
            groups[index].deadline = deadline;
            &mut groups[index]
        })
    }
}

/// Runs on a coroutine.
fn lock_part(part: PartResult) -> Result<OwnedMutexGuard<Option<Vec<Row>>>, SqlError> {
    match part.clone().try_lock_owned() {
        Ok(result) => Ok(result),
        Err(_) => suspend_until(part.lock_owned()),
    }
}

/// Returns the rows of `sql`, and closes `view`. Runs on a coroutine.
fn query_view(view: Rc<PageView>, sql: &str) -> Result<Vec<Row>, SqlError> {
    let rows = Handle::open(view.clone(), view.get_limits()).and_then(|handle| {
        handle.execute_trusted(INITIAL_PRAGMAS)?;
        handle.query_rows(sql, &[])
    });
    view.close();
    rows
}

impl Connection {
    /// Unlike `has_uncommitted_schema`, this ignores temp objects. Runs on a coroutine.
    fn has_changed_main_schema(&self) -> Result<bool, SqlError> {
        if !self.has_uncommitted_schema {
            return Ok(false);
        }
        let view = self.view.open_oldest_view()?;
        let cookie = view.read_schema_cookie();
        view.close();
        let own_cookie: i32 = self
            .handle
            .run_trusted(|it| it.query_row("PRAGMA main.schema_version", [], |row| row.get(0)))?;
        Ok(cookie? != own_cookie.to_be_bytes())
    }

    /// Runs on a coroutine.
    fn open_scan_view(&self) -> Result<PageView, SqlError> {
        let scans = &self.shared_relations.scans;
        // This can suspend the request, so it precedes the borrow of the group.
        let oldest_view = self.view.open_oldest_view()?;
        let mut group = scans.get_group(&self.view);
        let view = group.snapshot.get_or_insert(oldest_view).open_copy();
        group.lsn = group.lsn.max(view.get_lsn());
        scans.newest_scan_lsn.update(|lsn| lsn.max(view.get_lsn()));
        Ok(view)
    }

    /// Returns the LSN of the snapshot if it is older than a shared scan, as it can be after a handoff. It then
    /// needs its own scans and translations.
    pub(super) fn find_private_scan_lsn(&self) -> Option<Lsn> {
        Some(self.view.get_lsn())
            .filter(|lsn| *lsn < self.shared_relations.scans.newest_scan_lsn.get())
    }
}

impl SchemaSource for Connection {
    fn query_rows(&self, sql: &str, parameters: &[&str]) -> Result<Vec<Row>, SqlError> {
        self.handle.query_rows(sql, parameters)
    }

    fn get_cluster_version(&self) -> tenure_protocol::ClusterVersion {
        (self.translation_version).unwrap_or_else(|| self.view.get_cluster_version())
    }

    fn record_work(&self, cost: usize) -> Result<(), SqlError> {
        self.handle.record_work(cost)
    }

    fn get_environment(&self) -> &dyn tenure_sql::Environment {
        self.handle.get_environment()
    }

    fn is_import_mode(&self) -> bool {
        self.pragmas.is_import_mode()
    }

    fn has_temp_database(&self) -> bool {
        self.handle.has_temp_database()
    }

    fn request_migration(&self, migration: Migration) -> Result<(), SqlError> {
        let requested = &self.shared_relations.migrations.requested;
        if requested.borrow_mut().insert(migration.clone()) {
            let pending = &self.shared_relations.migrations.pending_definitions;
            (pending.borrow_mut()).extend((!migration.reads_rows()).then(|| migration.clone()));
            self.view.request_migration(migration);
        }
        Ok(())
    }

    fn read_form_record(&self) -> Result<FormRecord, SqlError> {
        self.view.read_form_record()
    }

    fn find_scan_result(&self, identity: &str) -> Result<Option<i64>, SqlError> {
        let results = self.shared_relations.scans.column_results.borrow();
        Ok((results.get(identity))
            .filter(|it| it.lsn <= self.view.get_lsn())
            .map(|it| it.code))
    }

    fn save_scan_result(&self, identity: &str, result: i64) -> Result<(), SqlError> {
        if !self.has_changed_main_schema()? {
            let scans = &self.shared_relations.scans;
            scans.add_result(identity.to_owned(), scans.newest_scan_lsn.get(), result);
        }
        Ok(())
    }

    fn scan_table(&self, column: &StoredColumn, sql: &str) -> Result<Vec<Row>, SqlError> {
        // The names may have changed. The caches of this connection are then private, and end with a rollback.
        if self.has_changed_main_schema()? {
            return self.query_rows(sql, &[]);
        }
        let scans = &self.shared_relations.scans;
        let mut group = scans.get_group(&self.view);
        group.unfinished_columns.insert(column.clone());
        let entry = group.parts.entry(sql.to_owned()).or_default().clone();
        drop(group);
        let mut result = lock_part(entry)?;
        if let Some(rows) = &*result {
            return Ok(rows.clone());
        }
        let view = Rc::new(self.open_scan_view()?);
        let rows = query_view(view, sql);
        // A slow part may have outlasted the deadline.
        drop(scans.get_group(&self.view));
        Ok(result.insert(rows?).clone())
    }

    fn finish_scan(&self, column: &StoredColumn, results: Vec<ScanResult>) -> Result<(), SqlError> {
        let scans = &self.shared_relations.scans;
        if scans.groups.borrow().is_empty() || self.has_changed_main_schema()? {
            return Ok(());
        }
        let mut group = scans.get_group(&self.view);
        group.unfinished_columns.remove(column);
        if group.unfinished_columns.is_empty() {
            group.snapshot = None;
        }
        (scans.uncommitted_results.borrow_mut())
            .extend(results.into_iter().map(|it| (group.schema_lsn, it)));
        Ok(())
    }
}
