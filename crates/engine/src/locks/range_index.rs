//! Finds the multi-row locks of one table that cover a write, without comparing it with each one.
//!
//! A lock is filed under one of its columns. Each of its ranges there goes into the bucket of the
//! longest prefix that all keys of the range share, so a key can only be in the buckets of its prefixes.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::{ColumnRanges, Key, LockTarget, RowWrite};

/// This many locks are cheaper to compare with a write than to index.
const MAX_UNINDEXED_COUNT: usize = 64;

/// A column, where `None` is the rowid, and the length of a prefix.
type Level = (Option<usize>, usize);
type Bucket = (Level, Key);

#[derive(Default)]
pub(super) struct RangeIndex {
    unindexed_targets: Vec<LockTarget>,
    /// Each target with its id, and the column under which it is filed.
    indexed_targets: FxHashMap<LockTarget, (u64, Option<usize>)>,
    levels: BTreeMap<Level, BTreeMap<(Key, u64), LockTarget>>,
    bucket_sizes: FxHashMap<Bucket, usize>,
    last_id: u64,
}

impl RangeIndex {
    pub fn is_empty(&self) -> bool {
        self.unindexed_targets.is_empty() && self.indexed_targets.is_empty()
    }

    pub fn iter_targets(&self) -> impl Iterator<Item = &LockTarget> {
        (self.unindexed_targets.iter()).chain(self.indexed_targets.keys())
    }

    /// Yields each target that covers `write` at least once, among few others.
    pub fn iter_candidates(&self, write: &RowWrite) -> impl Iterator<Item = &LockTarget> {
        let entries = (self.levels.iter()).flat_map(|(&(column_index, length), entries)| {
            write.iter_keys(column_index).flat_map(move |key| {
                let prefix = key.map(|key| key.truncate_to(length));
                entries
                    .range((prefix.unwrap_or(Key::MIN), 0)..=(prefix.unwrap_or(Key::MAX), u64::MAX))
            })
        });
        (self.unindexed_targets.iter()).chain(entries.map(|(_, target)| target))
    }

    pub fn insert_target(&mut self, target: &LockTarget) {
        if self.unindexed_targets.len() < MAX_UNINDEXED_COUNT {
            return self.unindexed_targets.push(target.clone());
        }
        let count_entries = |bucket| self.bucket_sizes.get(&bucket).copied().unwrap_or(0);
        let column = (target.list_column_ranges().into_iter())
            .min_by_key(|column| iter_buckets(column).map(count_entries).max())
            .expect("a target on a table has a column");
        self.last_id += 1;
        (self.indexed_targets).insert(target.clone(), (self.last_id, column.column_index));
        for (level, prefix) in iter_buckets(&column) {
            *self.bucket_sizes.entry((level, prefix)).or_default() += 1;
            (self.levels.entry(level).or_default()).insert((prefix, self.last_id), target.clone());
        }
    }

    pub fn remove_target(&mut self, target: &LockTarget) {
        let Some((id, column_index)) = self.indexed_targets.remove(target) else {
            return self.unindexed_targets.retain(|other| other != target);
        };
        let columns = target.list_column_ranges();
        let columns = (columns.iter()).filter(|column| column.column_index == column_index);
        for (level, prefix) in columns.flat_map(iter_buckets) {
            if let Some(size @ 2..) = self.bucket_sizes.remove(&(level, prefix)) {
                self.bucket_sizes.insert((level, prefix), size - 1);
            }
            if let Some(entries) = self.levels.get_mut(&level) {
                entries.remove(&(prefix, id));
                if entries.is_empty() {
                    self.levels.remove(&level);
                }
            }
        }
    }
}

fn iter_buckets(column: &ColumnRanges) -> impl Iterator<Item = Bucket> {
    column.ranges.iter().map(|range| {
        let length = range.start().measure_common_prefix(range.end());
        (
            (column.column_index, length),
            range.start().truncate_to(length),
        )
    })
}
