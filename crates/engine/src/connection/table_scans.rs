//! Runs the scans from which a translation learns the forms of a legacy column's values.
//!
//! All transactions at one schema share translations. So a scan must see no uncommitted change, and must see
//! the rows that only an older snapshot still has. It has its own connection, which adds to no read set.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;
use std::sync::Arc;

use hashlink::LinkedHashMap;
use tenure_protocol::{Lsn, SqlError};
use tenure_sql::schema::{Row, SchemaSource};
use tokio::sync::Mutex;

use super::{Connection, INITIAL_PRAGMAS};
use crate::coroutine::suspend_until;
use crate::sqlite::Handle;

/// The result of one scan. The request that runs the scan holds the lock.
type ScanResult = Arc<Mutex<Option<Vec<Row>>>>;

/// The LSN of the schema, [`Connection::find_private_scan_lsn`], and the text of the query.
type ScanKey = (Lsn, Option<Lsn>, String);

#[derive(Default)]
pub struct ScanCache {
    /// By a column's identity, in the order of their addition: the first LSN for which a result holds, and the result.
    column_results: RefCell<LinkedHashMap<String, (Lsn, i64)>>,
    /// The parts of those scans, so that an interrupted one can continue.
    results: RefCell<HashMap<ScanKey, ScanResult>>,
    /// The LSN of the newest state that a scan has read.
    newest_scan_lsn: Cell<Lsn>,
}

impl ScanCache {
    pub fn list_results(&self, start: usize) -> Vec<(String, Lsn, i64)> {
        let results = self.column_results.borrow();
        let new_results = results.iter().rev().take(results.len() - start);
        new_results
            .map(|(identity, (lsn, result))| (identity.clone(), *lsn, *result))
            .collect()
    }

    pub fn add_result(&self, identity: String, lsn: Lsn, result: i64) {
        self.newest_scan_lsn.update(|newest| newest.max(lsn));
        let mut results = self.column_results.borrow_mut();
        if !results.contains_key(&identity) {
            results.insert(identity, (lsn, result));
        }
    }

    fn get_entry(&self, key: ScanKey) -> ScanResult {
        let mut results = self.results.borrow_mut();
        results.retain(|(schema_lsn, ..), _| *schema_lsn >= key.0);
        results.entry(key).or_default().clone()
    }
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

    fn has_temp_database(&self) -> bool {
        self.handle.has_temp_database()
    }

    fn find_scan_result(&self, identity: &str) -> Result<Option<i64>, SqlError> {
        if self.view.has_stored_forms_stamp()? {
            return Ok(Some(0));
        }
        let results = self.shared_relations.scans.column_results.borrow();
        Ok(results
            .get(identity)
            .filter(|(lsn, _)| *lsn <= self.view.get_lsn())
            .map(|(_, result)| *result))
    }

    fn save_scan_result(&self, identity: &str, result: i64) -> Result<(), SqlError> {
        if !self.has_changed_main_schema()? {
            let scans = &self.shared_relations.scans;
            scans.add_result(identity.to_owned(), scans.newest_scan_lsn.get(), result);
        }
        Ok(())
    }

    fn scan_table(&self, sql: &str) -> Result<Vec<Row>, SqlError> {
        // The names may have changed. The caches of this connection are then private, and end with a rollback.
        if self.has_changed_main_schema()? {
            return self.query_rows(sql, &[]);
        }
        let (scans, schema_lsn) = (&self.shared_relations.scans, self.view.get_schema_lsn());
        let entry = scans.get_entry((schema_lsn, self.find_private_scan_lsn(), sql.to_owned()));
        let mut result = match entry.clone().try_lock_owned() {
            Ok(result) => result,
            Err(_) => suspend_until(entry.lock_owned())?,
        };
        if let Some(rows) = &*result {
            return Ok(rows.clone());
        }
        let view = Rc::new(self.view.open_oldest_view()?);
        scans.newest_scan_lsn.update(|lsn| lsn.max(view.get_lsn()));
        let rows = Handle::open(view.clone(), view.get_limits()).and_then(|handle| {
            handle.execute_trusted(INITIAL_PRAGMAS)?;
            handle.query_rows(sql, &[])
        });
        view.close();
        Ok(result.insert(rows?).clone())
    }
}
