//! Logs the rows of temp tables that a write changes while a locking cursor has yet to return them.
//!
//! The entries are in the transaction's [`PageRowLog`], so a rollback to a savepoint undoes them.

use std::collections::BTreeSet;

use tenure_protocol::SqlError;
use tenure_sql::schema::Namespace;
use tenure_transaction::{Key, TreeId};

use crate::changed_rows::RowKey;
use crate::connection::Connection;
use crate::sqlite::Tracker;
use crate::transaction::{BufferedLocks, PageRowLog, Portal};

/// Stands for all temp tables. No database has this many pages.
const TEMP_TREE: TreeId = TreeId(u32::MAX);

/// Without `row`, the entry stands for all rows of `table`.
fn create_log_entry(table: &str, row: Option<&RowKey>) -> (TreeId, Option<Key>) {
    let row = row.map(RowKey::to_bytes).unwrap_or_default();
    let key = [table.as_bytes(), &[0], &row].concat();
    (TEMP_TREE, Some(key[..].into()))
}

/// Returns whether the transaction has written a temp row of the result at `index` of `locks` since its query started.
pub fn has_later_temp_write(log: &PageRowLog, locks: &BufferedLocks, index: usize) -> bool {
    let has_write = |table, row| {
        log.has_write(
            &create_log_entry(table, row),
            locks.position.page_row_position,
        )
    };
    (locks.results[index].temp_rows.iter()).any(|(table_index, row)| {
        (locks.temp_tables[*table_index].as_deref())
            .is_some_and(|table| has_write(table, Some(row)) || has_write(table, None))
    })
}

/// Returns the temp tables whose rows `portals` must check at their fetches.
pub fn list_cursor_tables(portals: &[Portal]) -> BTreeSet<String> {
    let locks = portals.iter().flat_map(|it| &it.locks);
    (locks.flat_map(|it| it.temp_tables.iter().flatten().cloned())).collect()
}

/// Gets the changes of one attempt of a write.
pub struct TempWriteTracker<'a>(Vec<(&'a str, Tracker)>);

impl<'a> TempWriteTracker<'a> {
    /// Runs on a coroutine.
    pub fn start(connection: &Connection, tables: &'a BTreeSet<String>) -> Result<Self, SqlError> {
        let mut trackers = Vec::new();
        for table in tables {
            connection.handle.load_schema()?;
            let relation = connection
                .get_session_schema()
                .find_sqlite_relation(table)?;
            if relation.is_some_and(|it| it.namespace == Namespace::Temp) {
                trackers.push((
                    &**table,
                    Tracker::start_for_cursor(&connection.handle, table)?,
                ));
            }
        }
        Ok(Self(trackers))
    }

    pub fn into_log(self) -> PageRowLog {
        let mut log = PageRowLog::default();
        for (table, tracker) in self.0 {
            (tracker.get_rows().iter_changed_keys())
                .for_each(|row| log.push(create_log_entry(table, row)));
        }
        log
    }
}
