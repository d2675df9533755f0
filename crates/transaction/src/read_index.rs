//! Finds the reads that a write affects, without visiting the others.
//!
//! Every key of a range starts with the common prefix of its bounds. Reads are hashed by that prefix, so
//! a search looks up one prefix of the written key for each prefix size that occurs in the tree.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{Key, KeyRange, RowFilter, RowWrite, TreeId};

/// A tree without reads keeps its allocations for the next one, within these limits.
const MAX_SPARE_BUCKET_COUNT: usize = 8;
const MAX_SPARE_TREE_COUNT: usize = 512;

/// The entries, present or future, on which one movement of a cursor depends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub tree: TreeId,
    pub range: KeyRange,
    pub filter: RowFilter,
}

impl Read {
    pub fn new(tree: TreeId, range: KeyRange) -> Self {
        Self {
            tree,
            range,
            filter: RowFilter::default(),
        }
    }

    pub fn is_affected_by(&self, write: &RowWrite) -> bool {
        self.tree == write.tree
            && self.range.contains(&write.key)
            && self.filter.is_affected_by(write)
    }

    /// Estimates the bytes that the read takes in a [`ReadIndex`].
    pub fn get_size(&self) -> usize {
        2 * (size_of::<Self>() + self.range.get_heap_size()) + self.filter.get_heap_size()
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct TreeReads<T> {
    buckets: FxHashMap<Key, Vec<(Read, T)>>,
    /// Ascending. It includes the size of each key of `buckets`.
    prefix_sizes: Vec<usize>,
}

/// A set of reads, each with a value.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReadIndex<T> {
    trees: FxHashMap<TreeId, TreeReads<T>>,
}

impl<T> Default for ReadIndex<T> {
    fn default() -> Self {
        Self {
            trees: FxHashMap::default(),
        }
    }
}

impl<T: Copy + Eq> ReadIndex<T> {
    /// Returns false if the index has the entry already.
    pub fn insert(&mut self, read: Read, value: T) -> bool {
        let tree = self.trees.entry(read.tree).or_insert_with(|| TreeReads {
            buckets: FxHashMap::default(),
            prefix_sizes: Vec::new(),
        });
        let prefix = read.range.get_common_prefix();
        if let Err(index) = tree.prefix_sizes.binary_search(&prefix.len()) {
            tree.prefix_sizes.insert(index, prefix.len());
        }
        let bucket = (tree.buckets.entry(prefix.into())).or_insert_with(|| Vec::with_capacity(1));
        let entry = (read, value);
        let is_new = !bucket.contains(&entry);
        bucket.extend(is_new.then_some(entry));
        is_new
    }

    pub fn remove(&mut self, read: &Read, value: T) {
        let (prefix, tree_count) = (read.range.get_common_prefix(), self.trees.len());
        if let Some(tree) = self.trees.get_mut(&read.tree)
            && let Some(bucket) = tree.buckets.get_mut(prefix)
        {
            bucket.retain(|entry| entry.1 != value || entry.0 != *read);
            if bucket.is_empty() {
                tree.buckets.remove(prefix);
            }
            if tree.buckets.is_empty() {
                tree.prefix_sizes.clear();
                if tree.buckets.capacity() > MAX_SPARE_BUCKET_COUNT
                    || tree_count > MAX_SPARE_TREE_COUNT
                {
                    self.trees.remove(&read.tree);
                }
            }
        }
    }

    /// Returns the value of a read that `write` affects, among the values that pass `predicate`.
    pub fn find_affected(&self, write: &RowWrite, predicate: impl Fn(T) -> bool) -> Option<T> {
        let tree = self.trees.get(&write.tree)?;
        (tree.prefix_sizes.iter())
            .map_while(|size| write.key.get(..*size))
            .filter_map(|prefix| tree.buckets.get(prefix))
            .flatten()
            .find(|(read, value)| predicate(*value) && read.is_affected_by(write))
            .map(|(_, value)| *value)
    }

    /// Returns the number of reads that have the same tree and prefix as `read`.
    pub fn count_collisions(&self, read: &Read) -> usize {
        (self.trees.get(&read.tree))
            .and_then(|tree| tree.buckets.get(read.range.get_common_prefix()))
            .map_or(0, Vec::len)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Read> {
        let buckets = self.trees.values().flat_map(|tree| tree.buckets.values());
        buckets.flatten().map(|(read, _)| read)
    }
}
