//! What the planner knows about the rows of each table, and when that must be sampled again.
//!
//! Statistics are no part of the database. They are in the writer's memory, so a new sample needs no lock or commit,
//! and outdates only the plans of its table. A handoff sends them, and page servers store them among the writer's hints.
//! Whatever is lost is sampled again when a plan needs it.

mod btree_page;
mod distribution;
mod estimator;
mod operand;
mod sampling;
mod table;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::{Rc, Weak};

use hashlink::LinkedHashSet;
use rustc_hash::FxHashMap;
use tenure_pages::Storage;
use tenure_protocol::ClusterVersion;
use tenure_protocol::page::Page;
use tenure_runtime::clock::get_unix_time_us;
use tenure_transaction::{RowWrite, TreeId};

use self::btree_page::BtreePage;
pub use self::distribution::MAX_VALUE_SIZE;
use self::distribution::{Distribution, MIN_HISTOGRAM_ROW_COUNT};
pub use self::estimator::{
    Answers, Bound, EstimateSource, Estimator, Field, PinnedEstimates, PlanBasis, Question,
    SensitiveQuestion, Target,
};
pub use self::operand::{EstimateEnvironment, Operand, Parameters, UnknownParameters};
pub use self::sampling::SampleSize;
pub use self::table::{
    ColumnLayout, IndexLayout, Subject, TableLayout, TableStatistics, hash_name,
};

/// No earlier version has statistics.
pub const STATISTICS_VERSION: ClusterVersion = ClusterVersion(7);
/// Encoded statistics of another version are ignored. Raise it when their encoding, a key's or a name's hash changes.
const ENCODING_VERSION: u8 = 1;
/// A table is sampled again after this many changed rows, and a tenth of its rows.
const MIN_CHANGE_LIMIT: u64 = 50;
/// That limit doubles with each sample that shows nothing new, up to this.
const MAX_DOUBLED_CHANGE_LIMIT: u64 = 100_000;
/// A table is also sampled again once its size has changed by this many rows, and by a quarter.
const MIN_GROWTH_LIMIT: u64 = 500;
/// Statistics from an earlier writer are sampled again if the database's size has changed by this many pages, and by a quarter of their table.
const MIN_PAGE_GROWTH_LIMIT: u32 = 16;

/// Set when the statistics of a table are replaced.
pub type OutdatedFlag = Rc<Cell<bool>>;

#[derive(Default)]
struct TableEntry {
    statistics: Option<TableStatistics>,
    is_outdated: OutdatedFlag,
    /// The table may have changed since `statistics` were sampled, in ways that this writer has not counted.
    needs_check: bool,
    /// That of the last sample, which may have differed too little to replace `statistics`.
    row_count: u64,
    samples: SampleHistory,
}

/// The samples of one table on this writer. The times are Unix times.
#[derive(Clone, Copy, Default)]
pub struct SampleHistory {
    pub analysis_count: u64,
    pub analysis_time_us: Option<u64>,
    pub background_count: u64,
    pub background_time_us: Option<u64>,
}

pub struct TableStatus {
    pub sampled_row_count: Option<u64>,
    pub page_count: u64,
    /// With the committed changes since the sample.
    pub live_row_count: u64,
    pub changed_row_count: u64,
    pub samples: SampleHistory,
}

/// The committed changes of a tree since it was sampled.
struct TreeChanges {
    row_count: u64,
    /// Inserted rows minus deleted ones.
    growth: i64,
    /// Both numbers at the last request for a sample.
    requested_at: (u64, i64),
    change_limit: u64,
    growth_limit: u64,
}

#[derive(Default)]
pub struct StatisticsStore {
    storage: Option<Weak<dyn Storage>>,
    /// By the table's name.
    tables: RefCell<FxHashMap<String, TableEntry>>,
    changes: RefCell<FxHashMap<TreeId, TreeChanges>>,
    /// A tree stands for its table.
    due_trees: RefCell<LinkedHashSet<TreeId>>,
    /// The tables that `ANALYZE` has sampled with changes that may be rolled back.
    uncommitted_trees: RefCell<BTreeSet<TreeId>>,
    /// The host has been asked to call [`Database::refresh_statistics`](crate::Database::refresh_statistics), which has yet to return.
    pub is_refresh_requested: Cell<bool>,
    /// Increases with each change of what [`Self::encode`] returns.
    pub generation: Cell<u64>,
    /// The calls of [`Self::replace_table`].
    pub analysis_count: Cell<u64>,
}

impl TreeChanges {
    const IGNORED: Self = Self::with_limits(u64::MAX, u64::MAX);

    const fn with_limits(change_limit: u64, growth_limit: u64) -> Self {
        Self {
            row_count: 0,
            growth: 0,
            requested_at: (0, 0),
            change_limit,
            growth_limit,
        }
    }

    fn is_due(&self) -> bool {
        self.row_count - self.requested_at.0 >= self.change_limit
            || self.growth.abs_diff(self.requested_at.1) >= self.growth_limit
    }
}

/// Returns whether `root` is known to have no entry.
pub fn is_empty_tree(root: &Page) -> bool {
    BtreePage::parse(root).is_some_and(|it| it.is_leaf && it.cell_count == 0)
}

impl StatisticsStore {
    pub fn new(storage: Weak<dyn Storage>) -> Self {
        Self {
            storage: Some(storage),
            ..Self::default()
        }
    }

    fn find_storage(&self) -> Option<Rc<dyn Storage>> {
        (self.storage.as_ref()?.upgrade())
            .filter(|it| it.get_cluster_version() >= STATISTICS_VERSION)
    }

    pub fn is_enabled(&self) -> bool {
        self.find_storage().is_some()
    }

    fn request_refresh(&self) {
        if let Some(storage) = self.find_storage()
            && !self.is_refresh_requested.replace(true)
        {
            storage.request_statistics();
        }
    }

    pub fn request_sample(&self, tree: TreeId) {
        self.due_trees.borrow_mut().replace(tree);
        self.request_refresh();
    }

    /// Requests a sample if the statistics of the table are missing or doubtful. An empty table has no distribution, since it seldom stays empty.
    fn find_distribution(&self, target: Target<'_>) -> (Option<Rc<Distribution>>, OutdatedFlag) {
        let mut tables = self.tables.borrow_mut();
        if !tables.contains_key(target.table) {
            tables.insert(target.table.to_owned(), TableEntry::default());
        }
        let entry = tables.get_mut(target.table).expect("it has been inserted");
        let statistics = entry.statistics.as_ref();
        let distribution = statistics.and_then(|it| it.find_distribution(target.subject));
        if std::mem::take(&mut entry.needs_check)
            || statistics.is_none_or(|it| it.root != target.root)
            || distribution.is_none() && matches!(target.subject, Subject::Index(_))
        {
            self.request_sample(target.root);
        }
        let has_rows = statistics.is_some_and(|it| it.get_row_count() > 0.0);
        (
            distribution.filter(|_| has_rows).cloned(),
            entry.is_outdated.clone(),
        )
    }

    /// Requests a sample if the table has none.
    pub fn describe_table(&self, name: &str, root: TreeId) -> TableStatus {
        let (tables, changes) = (self.tables.borrow(), self.changes.borrow());
        let (entry, changes) = (tables.get(name), changes.get(&root));
        let statistics = entry.and_then(|it| it.statistics.as_ref());
        // A new table is known to be empty.
        if statistics.is_none() && changes.is_none_or(|it| it.change_limit != 1) {
            self.request_sample(root);
        }
        let row_count = entry.map_or(0, |it| it.row_count);
        TableStatus {
            sampled_row_count: statistics.map(|_| row_count),
            page_count: statistics.map_or(0, |it| it.page_count.into()),
            live_row_count: row_count.saturating_add_signed(changes.map_or(0, |it| it.growth)),
            changed_row_count: changes.map_or(0, |it| it.row_count),
            samples: entry.map(|it| it.samples).unwrap_or_default(),
        }
    }

    /// Follows the commit of `writes`.
    pub fn count_writes(&self, writes: &[RowWrite]) {
        let mut trees = self.changes.borrow_mut();
        for writes in writes.chunk_by(|left, right| left.tree == right.tree) {
            let changes = (trees.entry(writes[0].tree))
                .or_insert(TreeChanges::with_limits(MIN_CHANGE_LIMIT, MIN_GROWTH_LIMIT));
            changes.row_count += writes.len() as u64;
            for write in writes {
                changes.growth +=
                    i64::from(write.new_record.is_some()) - i64::from(write.old_record.is_some());
            }
            if changes.is_due() {
                changes.requested_at = (changes.row_count, changes.growth);
                self.request_sample(writes[0].tree);
            }
        }
    }

    /// Follows a commit that has changed or redefined `tree` without a list of its rows.
    pub fn record_tree_change(&self, tree: TreeId, is_empty: bool) {
        let mut changes = self.changes.borrow_mut();
        // The first rows of a new table are worth a sample.
        if is_empty && changes.get(&tree).is_none_or(|it| it.change_limit == 1) {
            changes.insert(tree, TreeChanges::with_limits(1, 1));
        } else {
            self.request_sample(tree);
        }
    }

    /// Leaves the tables of a transaction's `ANALYZE` until `has_page_writer` is false.
    pub fn take_due_tree(&self, has_page_writer: bool) -> Option<TreeId> {
        let (mut trees, mut uncommitted) = (
            self.due_trees.borrow_mut(),
            self.uncommitted_trees.borrow_mut(),
        );
        if !has_page_writer {
            trees.extend(std::mem::take(&mut *uncommitted));
        }
        trees.pop_front()
    }

    pub fn is_uncommitted(&self, table: TreeId) -> bool {
        self.uncommitted_trees.borrow().contains(&table)
    }

    pub fn has_due_tree(&self) -> bool {
        !self.due_trees.borrow().is_empty() || !self.uncommitted_trees.borrow().is_empty()
    }

    /// Precedes a sample of `tree` at the head.
    pub fn start_sample(&self, tree: TreeId) {
        self.due_trees.borrow_mut().remove(&tree);
    }

    /// Follows a sample in the background. Keeps the old statistics, and so the plans, if the difference is small.
    pub fn update_table(&self, name: &str, statistics: TableStatistics) {
        let mut tables = self.tables.borrow_mut();
        let entry = tables.entry(name.to_owned()).or_default();
        entry.row_count = statistics.get_row_count() as u64;
        entry.samples.background_count += 1;
        entry.samples.background_time_us = Some(get_unix_time_us());
        let is_large = statistics.get_row_count() >= MIN_HISTOGRAM_ROW_COUNT;
        let is_different =
            (entry.statistics.as_ref()).is_none_or(|it| it.differs_from(&statistics));
        self.reset_changes(
            &statistics,
            entry.statistics.is_some() && !(is_different && is_large),
        );
        match &mut entry.statistics {
            Some(old) if !is_different => {
                if old.root != statistics.root || old.is_doubtful(statistics.database_page_count) {
                    (old.root, old.database_page_count) =
                        (statistics.root, statistics.database_page_count);
                    old.index_roots = statistics.index_roots;
                    self.generation.update(|it| it + 1);
                }
            }
            _ => self.replace_statistics(entry, Some(statistics)),
        }
    }

    /// Follows the sample of an `ANALYZE`, which has seen uncommitted rows unless `is_committed`.
    pub fn replace_table(&self, name: &str, statistics: TableStatistics, is_committed: bool) {
        self.analysis_count.update(|it| it + 1);
        self.reset_changes(&statistics, false);
        (self.uncommitted_trees.borrow_mut()).extend((!is_committed).then_some(statistics.root));
        let mut tables = self.tables.borrow_mut();
        let entry = tables.entry(name.to_owned()).or_default();
        entry.samples.analysis_count += 1;
        entry.samples.analysis_time_us = Some(get_unix_time_us());
        self.replace_statistics(entry, Some(statistics));
        // The host then stores the hints.
        self.request_refresh();
    }

    fn replace_statistics(&self, entry: &mut TableEntry, statistics: Option<TableStatistics>) {
        let has_rows =
            |it: &Option<TableStatistics>| it.as_ref().is_some_and(|it| it.get_row_count() > 0.0);
        if has_rows(&entry.statistics) || has_rows(&statistics) {
            std::mem::take(&mut entry.is_outdated).set(true);
            self.generation.update(|it| it + 1);
        }
        entry.row_count = statistics
            .as_ref()
            .map_or(0, |it| it.get_row_count() as u64);
        (entry.statistics, entry.needs_check) = (statistics, false);
    }

    fn reset_changes(&self, statistics: &TableStatistics, doubles_limit: bool) {
        let (mut trees, row_count) = (self.changes.borrow_mut(), statistics.get_row_count() as u64);
        let old_limit = (trees.get(&statistics.root))
            .filter(|_| doubles_limit)
            .map_or(0, |it| it.change_limit);
        let doubled_limit = old_limit.saturating_mul(2).min(MAX_DOUBLED_CHANGE_LIMIT);
        let changes = match (row_count, old_limit) {
            (0, ..=1) => TreeChanges::with_limits(2, 1),
            _ => TreeChanges::with_limits(
                (MIN_CHANGE_LIMIT + row_count / 10).max(doubled_limit),
                MIN_GROWTH_LIMIT.max(row_count / 4),
            ),
        };
        trees.insert(statistics.root, changes);
        trees.extend(
            statistics
                .index_roots
                .iter()
                .map(|it| (*it, TreeChanges::IGNORED)),
        );
    }

    /// Follows the discovery that `tree` belongs to the table `name`, or to none. Forgets any other table that had it.
    pub fn remove_former_table(
        &self,
        tree: TreeId,
        name: Option<&str>,
        has_table: impl Fn(&str) -> bool,
    ) {
        if name.is_none() {
            self.changes.borrow_mut().remove(&tree);
        }
        self.tables
            .borrow_mut()
            .retain(|other_name, entry| match &entry.statistics {
                Some(statistics)
                    if statistics.root == tree
                        && name != Some(other_name)
                        && !has_table(other_name) =>
                {
                    self.replace_statistics(entry, None);
                    false
                }
                Some(_) => true,
                None => Rc::strong_count(&entry.is_outdated) > 1,
            });
    }

    /// Returns the statistics of the largest tables that fit in `max_size` bytes, or no bytes if there are none.
    pub fn encode(&self, max_size: usize) -> Vec<u8> {
        let tables = self.tables.borrow();
        let mut tables = Vec::from_iter(
            tables
                .iter()
                .filter_map(|(name, it)| Some((name, it.statistics.as_ref()?))),
        );
        tables.sort_by(|left, right| right.1.get_row_count().total_cmp(&left.1.get_row_count()));
        let mut bytes = Vec::from_iter(tables.first().map(|_| ENCODING_VERSION));
        for table in tables {
            let size = bytes.len();
            postcard::to_extend(&table, &mut bytes).expect("statistics have a postcard encoding");
            if bytes.len() > max_size {
                bytes.truncate(size);
            }
        }
        bytes
    }

    /// Adds the result of another writer's [`Self::encode`], as far as it is valid. The database has `page_count` pages.
    pub fn decode(&self, bytes: &[u8], page_count: u32) {
        let Some(mut bytes) = bytes.strip_prefix(&[ENCODING_VERSION]) else {
            return;
        };
        let mut tables = self.tables.borrow_mut();
        while let Ok(((name, statistics), rest)) =
            postcard::take_from_bytes::<(String, TableStatistics)>(bytes)
        {
            bytes = rest;
            let (entry, needs_check) = (
                tables.entry(name).or_default(),
                statistics.is_doubtful(page_count),
            );
            self.reset_changes(&statistics, false);
            if (entry.statistics.as_ref()).is_none_or(|it| it.differs_from(&statistics)) {
                self.replace_statistics(entry, Some(statistics));
            }
            entry.needs_check = needs_check;
        }
    }
}

impl TableStatistics {
    /// Returns whether the table may have grown or shrunk much, given that the database has `page_count` pages.
    fn is_doubtful(&self, page_count: u32) -> bool {
        page_count.abs_diff(self.database_page_count)
            >= MIN_PAGE_GROWTH_LIMIT.max(self.page_count / 4)
    }
}
