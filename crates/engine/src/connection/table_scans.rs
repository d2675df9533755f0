//! Runs the scans from which a translation learns the forms of a legacy column's values.
//!
//! All transactions at one schema share translations. So a scan must see no uncommitted change, and must see
//! the rows that only an older snapshot still has. It has its own connection, which adds to no read set.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;
use std::sync::Arc;

use tenure_protocol::{Lsn, SqlError};
use tenure_sql::schema::{Row, SchemaSource};
use tokio::sync::Mutex;

use super::{Connection, INITIAL_PRAGMAS};
use crate::coroutine::suspend_until;
use crate::sqlite::Handle;

/// The result of one scan. The request that runs the scan holds the lock.
type ScanResult = Arc<Mutex<Option<Vec<Row>>>>;

/// By the LSN of the schema and the text of the query.
#[derive(Default)]
pub(super) struct ScanCache(RefCell<HashMap<(Lsn, String), ScanResult>>);

impl ScanCache {
    fn get_entry(&self, schema_lsn: Lsn, sql: &str) -> ScanResult {
        let mut results = self.0.borrow_mut();
        results.retain(|(lsn, _), _| *lsn >= schema_lsn);
        results
            .entry((schema_lsn, sql.to_owned()))
            .or_default()
            .clone()
    }
}

impl SchemaSource for Connection {
    fn query_rows(&self, sql: &str, parameters: &[&str]) -> Result<Vec<Row>, SqlError> {
        self.handle.query_rows(sql, parameters)
    }

    fn has_temp_database(&self) -> bool {
        self.handle.has_temp_database()
    }

    fn scan_table(&self, sql: &str) -> Result<Vec<Row>, SqlError> {
        if self.view.has_stored_forms_stamp()? {
            return Ok(Vec::new());
        }
        // The names may have changed. The caches of this connection are then private, and end with a rollback.
        if self.has_uncommitted_schema {
            return self.query_rows(sql, &[]);
        }
        let entry = (self.shared_relations.scans).get_entry(self.view.get_schema_lsn(), sql);
        let mut result = match entry.clone().try_lock_owned() {
            Ok(result) => result,
            Err(_) => suspend_until(entry.lock_owned())?,
        };
        if let Some(rows) = &*result {
            return Ok(rows.clone());
        }
        let view = Rc::new(self.view.open_oldest_view()?);
        let rows = Handle::open(view.clone(), view.get_limits()).and_then(|handle| {
            handle.execute_trusted(INITIAL_PRAGMAS)?;
            handle.query_rows(sql, &[])
        });
        view.close();
        Ok(result.insert(rows?).clone())
    }
}
