//! What the locking clauses of one statement have decided about each row that reached them.
//!
//! Those decisions depend on other transactions. A portal that is opened again repeats the *settled* ones
//! instead of locking, so that it passes the same rows.

use std::cell::{Cell, OnceCell};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};
use tenure_sql::{LockingClause, RowLock, Value, WaitPolicy};
use tenure_transaction::{Key, TreeId};

use super::changed_rows::RowKey;

/// A row of a table that has passed a locking clause.
#[derive(Clone)]
pub struct LockedRow {
    pub table: TreeId,
    /// Its index in [`LockingClause::tables`].
    pub table_index: usize,
    pub key: Key,
    pub lock: RowLock,
}

/// The tree of a table in the temp database, which a rename keeps, and the key of its row.
pub type TempRow = (TreeId, RowKey);

/// The rows of tables that the fetches of a routine's cursor must check.
pub struct CursorKeys {
    /// For each row of its result.
    pub rows: Vec<Box<[LockedRow]>>,
    pub checked_count: Cell<usize>,
    tables: BTreeSet<TreeId>,
    /// The last index in `rows` for each hash of a table and a key.
    last_indexes: OnceCell<FxHashMap<u64, usize>>,
}

impl CursorKeys {
    pub fn new(rows: Vec<Box<[LockedRow]>>) -> Self {
        Self {
            tables: rows.iter().flatten().map(|it| it.table).collect(),
            rows,
            checked_count: Cell::new(0),
            last_indexes: OnceCell::new(),
        }
    }

    /// Returns false if no later fetch checks the row of `table` with `key`, or without a key any of its rows.
    pub fn may_check_row(&self, table: TreeId, key: Option<&Key>) -> bool {
        let (true, Some(key)) = (self.tables.contains(&table), key) else {
            return self.tables.contains(&table);
        };
        let hash_row = |table, key: &Key| FxBuildHasher.hash_one((table, key));
        let last_indexes = self.last_indexes.get_or_init(|| {
            let rows = (self.rows.iter().enumerate())
                .flat_map(|(index, rows)| rows.iter().map(move |it| (it, index)));
            rows.map(|(it, index)| (hash_row(it.table, &it.key), index))
                .collect()
        });
        (last_indexes.get(&hash_row(table, key))).is_some_and(|it| *it >= self.checked_count.get())
    }
}

/// Identifies a [`Claim`] in the process.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClaimId(u64);

/// The run of a query that has a [`LockingClause::claim_order`].
#[derive(Clone)]
pub struct Claim {
    pub id: ClaimId,
    pub table: TreeId,
    /// The rows until its limit. `None` if it has no limit, or has run twice.
    pub remaining_count: Option<u64>,
}

impl Claim {
    pub fn new(table: TreeId, limit: Option<u64>) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Self {
            id: ClaimId(NEXT_ID.fetch_add(1, Ordering::Relaxed)),
            table,
            remaining_count: limit,
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ClauseState {
    #[serde(skip)]
    pub clauses: Arc<Vec<LockingClause>>,
    /// The number of rows that have reached a clause in this run of the query.
    #[serde(skip)]
    row_count: u64,
    settled_count: u64,
    skipped_rows: BTreeSet<u64>,
    /// The result of each changed row at a newer snapshot, or `None` if the query no longer selects it.
    rechecked_rows: BTreeMap<u64, Option<Vec<Value<'static>>>>,
    /// The index and the keys of each locked row that has changed and must be rechecked.
    #[serde(skip)]
    pub changed_rows: Vec<(u64, Vec<Value<'static>>)>,
    /// The keys for a running recheck query.
    #[serde(skip)]
    pub recheck_keys: Option<Vec<Value<'static>>>,
    /// Present while a row of the result is produced ahead of its fetch.
    #[serde(skip)]
    pub locked_rows: Option<Vec<LockedRow>>,
    /// For a routine's cursor, the `locked_rows` of each finished row of the result.
    #[serde(skip)]
    pub result_locks: Vec<Box<[LockedRow]>>,
    /// The selected rows of temp tables, which have no locks: the index of the result's row, the index in
    /// [`LockingClause::tables`], and the row.
    #[serde(skip)]
    pub temp_keys: Vec<(usize, usize, TempRow)>,
    /// Every row passes, and its fetch locks it.
    #[serde(skip)]
    pub defers_locks: bool,
    /// By the index of their clause. No other clause of the statement has `SKIP LOCKED` for one of their tables.
    #[serde(skip)]
    pub claims: BTreeMap<usize, Claim>,
}

impl ClauseState {
    pub fn start_run(&mut self, clauses: &Arc<Vec<LockingClause>>) {
        (self.clauses, self.row_count) = (clauses.clone(), 0);
        self.skipped_rows.split_off(&self.settled_count);
        self.changed_rows.clear();
        self.claims.clear();
    }

    /// Moves to the next row, and returns whether it passes if that is known already.
    pub fn start_row(&mut self) -> Option<bool> {
        let index = self.row_count;
        self.row_count += 1;
        let settled_decision =
            (index < self.settled_count).then(|| !self.skipped_rows.contains(&index));
        self.rechecked_rows
            .get(&index)
            .map(Option::is_some)
            .or(settled_decision)
            .or(self.defers_locks.then_some(true))
    }

    pub fn skip_row(&mut self) {
        self.skipped_rows.insert(self.row_count - 1);
    }

    pub fn mark_row_changed(&mut self, keys: Vec<Value<'static>>) {
        self.changed_rows.push((self.row_count - 1, keys));
    }

    pub fn record_recheck(&mut self, index: u64, values: Option<Vec<Value<'static>>>) {
        self.rechecked_rows.insert(index, values);
    }

    /// Returns the keys of a running recheck query, or else what replaces the current row.
    pub fn get_recheck_values(&self) -> Option<&[Value<'static>]> {
        (self.recheck_keys.as_deref()).or_else(|| {
            self.rechecked_rows
                .get(&self.row_count.checked_sub(1)?)?
                .as_deref()
        })
    }

    /// Follows the production of rows that the client will get.
    pub fn settle_rows(&mut self) {
        self.settled_count = self.settled_count.max(self.row_count);
    }

    /// Returns whether the other rows of the result stay the same if one does not pass.
    pub fn can_omit_row(&self) -> bool {
        matches!(&self.clauses[..], [clause] if clause.recheck_query.is_some() && !clause.has_limit)
    }

    /// Returns whether the result does not depend on which rows are locked by others, or a fetch can omit those.
    pub fn can_defer_locks(&self) -> bool {
        let [clause] = &self.clauses[..] else {
            return false;
        };
        let mut locks = clause.tables.iter().filter_map(|it| it.lock);
        self.can_omit_row() || locks.all(|it| it.wait_policy != WaitPolicy::SkipLocked)
    }

    /// Follows each row of a routine's cursor.
    pub fn finish_result_row(&mut self) {
        (self.result_locks).extend(
            self.locked_rows
                .as_mut()
                .map(|it| std::mem::take(it).into()),
        );
    }

    pub fn has_skipped_rows(&self) -> bool {
        !self.skipped_rows.is_empty()
    }

    pub fn has_changed_rows(&self) -> bool {
        !self.changed_rows.is_empty()
    }

    pub fn get_settled_count(&self) -> u64 {
        self.settled_count
    }

    /// Follows a fetch that has been undone.
    pub fn truncate(&mut self, settled_count: u64) {
        self.settled_count = settled_count;
        self.rechecked_rows.split_off(&settled_count);
    }
}
