//! Logs the rows of temp tables that a write changes while a locking cursor has yet to return them.
//!
//! The entries are in the transaction's [`PageRowLog`], so a rollback to a savepoint undoes them.

use std::collections::BTreeSet;

use tenure_protocol::SqlError;
use tenure_protocol::statement::CursorId;
use tenure_transaction::{Key, TreeId};

use super::row_locks::create_omission_error;
use super::table_changes::{create_cursor_entry, has_postponed_start};
use crate::row_state::changed_rows::RowKey;
use crate::sqlite::{Handle, Tracker};
use crate::transaction::{BufferedLocks, PageRowLog, Portal};

/// Stands for all temp tables. No database has this many pages.
const TEMP_TREE: TreeId = TreeId(u32::MAX);

/// Without `row`, the entry stands for all rows of the temp table at `tree`.
fn create_log_entry(tree: TreeId, row: Option<&RowKey>) -> (TreeId, Option<Key>) {
    let row = row.map(RowKey::to_bytes).unwrap_or_default();
    let key = [&tree.0.to_be_bytes()[..], &row].concat();
    (TEMP_TREE, Some(key[..].into()))
}

/// Returns whether the transaction has written a temp row of the result at `index` of `locks` since its query started.
pub fn has_later_temp_write(log: &PageRowLog, locks: &BufferedLocks, index: usize) -> bool {
    let position = locks.position.page_row_position;
    let has_write = |tree, row| log.has_write(&create_log_entry(tree, row), position);
    (locks.results[index].temp_rows.iter())
        .any(|(tree, row)| has_write(*tree, Some(row)) || has_write(*tree, None))
}

/// The temp tables whose changes the cursors of a transaction must know.
#[derive(Default)]
pub struct WatchedTables {
    /// The tables whose rows are checked at their fetches.
    trees: BTreeSet<TreeId>,
    /// Each with the name of a table, and the changes of any row that count for the cursor.
    cursors: Vec<(CursorId, String, WatchedChange)>,
}

#[derive(Clone, Copy)]
enum WatchedChange {
    Any,
    UpdateOrDelete,
}

impl WatchedTables {
    pub fn new(portals: &[Portal]) -> Self {
        let mut tables = Self::default();
        for portal in portals {
            tables
                .trees
                .extend(portal.locks.iter().flat_map(|it| &it.temp_trees));
            if let Some(declared) = portal
                .tables
                .as_ref()
                .filter(|_| has_postponed_start(portal))
            {
                let names = declared.table_use.read_temp_tables.iter();
                (tables.cursors)
                    .extend(names.map(|name| (portal.id, name.clone(), WatchedChange::Any)));
            } else if let Some(lock) = &portal.unkeyed_temp_lock {
                let names = lock.table_names.iter();
                (tables.cursors).extend(
                    names.map(|name| (portal.id, name.clone(), WatchedChange::UpdateOrDelete)),
                );
            }
        }
        tables
    }
}

/// Fails if `portal` has a locking clause that does not know its rows of a temp table, and one of those may have changed.
pub fn check_unkeyed_temp_lock(log: &PageRowLog, portal: &Portal) -> Result<(), SqlError> {
    match &portal.unkeyed_temp_lock {
        _ if portal.rows.is_empty() && portal.state.is_complete() => Ok(()),
        Some(lock) if log.has_write(&create_cursor_entry(portal.id), lock.page_row_position) => {
            Err(create_omission_error())
        }
        _ => Ok(()),
    }
}

/// Gets the changes of one attempt of a write.
#[derive(Default)]
pub struct TempWriteTracker {
    tables: Vec<(TreeId, Tracker)>,
    cursors: Vec<(CursorId, Tracker, WatchedChange)>,
}

impl TempWriteTracker {
    /// Runs on a coroutine.
    pub fn start(handle: &Handle, watched: &WatchedTables) -> Result<Self, SqlError> {
        let mut tracker = Self::default();
        for &tree in &watched.trees {
            tracker
                .tables
                .extend(Tracker::start_for_tree(handle, tree)?.map(|it| (tree, it)));
        }
        for (id, name, change) in &watched.cursors {
            (tracker.cursors)
                .extend(Tracker::start_if_present(handle, name)?.map(|it| (*id, it, *change)));
        }
        Ok(tracker)
    }

    pub fn into_log(self) -> PageRowLog {
        let mut log = PageRowLog::default();
        for (tree, tracker) in self.tables {
            (tracker.get_rows().iter_changed_keys())
                .for_each(|row| log.push(create_log_entry(tree, row)));
        }
        for (id, tracker, change) in self.cursors {
            let rows = tracker.get_rows();
            let has_change = match change {
                WatchedChange::Any => rows.has_any_change(),
                WatchedChange::UpdateOrDelete => rows.iter_changed_keys().next().is_some(),
            };
            if has_change {
                log.push(create_cursor_entry(id));
            }
        }
        log
    }
}
