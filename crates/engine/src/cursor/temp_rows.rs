//! Logs the rows of temp tables that a write changes while a locking cursor has yet to return them.
//!
//! The entries are in the transaction's [`PageRowLog`], so a rollback to a savepoint undoes them.

use std::collections::BTreeSet;

use tenure_protocol::SqlError;
use tenure_transaction::{Key, TreeId};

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

/// Returns the trees of the temp tables whose rows `portals` must check at their fetches.
pub fn list_cursor_tables(portals: &[Portal]) -> BTreeSet<TreeId> {
    let locks = portals.iter().flat_map(|it| &it.locks);
    locks.flat_map(|it| &it.temp_trees).copied().collect()
}

/// Gets the changes of one attempt of a write.
pub struct TempWriteTracker(Vec<(TreeId, Tracker)>);

impl TempWriteTracker {
    /// Runs on a coroutine.
    pub fn start(handle: &Handle, trees: &BTreeSet<TreeId>) -> Result<Self, SqlError> {
        let mut trackers = Vec::new();
        for &tree in trees {
            trackers.extend(Tracker::start_for_tree(handle, tree)?.map(|it| (tree, it)));
        }
        Ok(Self(trackers))
    }

    pub fn into_log(self) -> PageRowLog {
        let mut log = PageRowLog::default();
        for (tree, tracker) in self.0 {
            (tracker.get_rows().iter_changed_keys())
                .for_each(|row| log.push(create_log_entry(tree, row)));
        }
        log
    }
}
