//! What a serializable statement or transaction has read.
//!
//! A set that grows too large covers more than was read. That can cause a conflict, but never hides one.

use serde::{Deserialize, Serialize};

use crate::read_index::ReadIndex;
use crate::{KeyRange, Read, RowWrite, TreeId};

/// This many reads are searched linearly, which spares most statements the index's allocations.
const MAX_UNINDEXED_COUNT: usize = 16;
/// A larger set merges neighbouring ranges.
const MAX_SIZE: usize = 16 << 20;
/// Bounds the reads that one write is compared with, for each prefix of its key.
pub(crate) const MAX_COLLISION_COUNT: usize = 1024;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ReadSet {
    /// The first reads, in their order.
    unindexed_reads: Vec<Read>,
    index: ReadIndex<()>,
    read_count: usize,
    size: usize,
    /// See [`Self::enable_log`].
    #[serde(skip)]
    log: Option<Vec<Read>>,
    #[serde(skip)]
    merge_count: u32,
}

impl ReadSet {
    pub fn add_range(&mut self, tree: TreeId, range: KeyRange) {
        self.add_read(Read::new(tree, range));
    }

    pub fn add_read(&mut self, read: Read) {
        self.insert_read(read);
        if self.size > MAX_SIZE {
            self.shrink_to(MAX_SIZE / 2);
        }
    }

    pub fn append(&mut self, other: Self) {
        if self.is_empty() && self.log.is_none() {
            *self = other;
        } else {
            let reads = other
                .unindexed_reads
                .into_iter()
                .chain(other.index.iter().cloned());
            reads.for_each(|read| self.add_read(read));
        }
    }

    /// Merges neighbouring ranges until the set takes `max_size` bytes, or has only whole trees.
    pub fn shrink_to(&mut self, max_size: usize) {
        while self.size > max_size {
            let old_set = std::mem::take(self);
            self.merge_count = old_set.merge_count + 1;
            let mut reads = Vec::from_iter(old_set.iter());
            reads.sort_unstable_by_key(|read| (read.tree, &read.range.start));
            for tree_reads in reads.chunk_by(|left, right| left.tree == right.tree) {
                for group in tree_reads.chunks(4) {
                    let range = match tree_reads.len() {
                        1 if group[0].get_size() > max_size / reads.len() => KeyRange::all(),
                        _ => merge_ranges(group),
                    };
                    self.insert_read(Read::new(group[0].tree, range));
                }
            }
            if self.size >= old_set.size {
                break;
            }
        }
    }

    fn insert_read(&mut self, mut read: Read) {
        if self.index.count_collisions(&read) >= MAX_COLLISION_COUNT {
            read = Read::new(read.tree, KeyRange::all());
        }
        let (size, logged_read) = (read.get_size(), self.log.as_ref().map(|_| read.clone()));
        if self.unindexed_reads.contains(&read) {
            return;
        } else if self.unindexed_reads.len() < MAX_UNINDEXED_COUNT {
            self.unindexed_reads.push(read);
        } else if !self.index.insert(read, ()) {
            return;
        }
        self.read_count += 1;
        self.size += size;
        if let Some(log) = &mut self.log {
            log.extend(logged_read);
        }
    }

    /// Returns all reads, with the number of times that ranges have been merged. While that number is
    /// unchanged, the result of a later call starts with the same reads.
    pub fn enable_log(&mut self) -> (&[Read], u32) {
        let log = self
            .log
            .take()
            .unwrap_or_else(|| self.iter().cloned().collect());
        (self.log.insert(log), self.merge_count)
    }

    pub fn is_affected_by(&self, write: &RowWrite) -> bool {
        self.unindexed_reads
            .iter()
            .any(|read| read.is_affected_by(write))
            || self.index.find_affected(write, |()| true).is_some()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Read> {
        self.unindexed_reads.iter().chain(self.index.iter())
    }

    pub fn len(&self) -> usize {
        self.read_count
    }

    pub fn is_empty(&self) -> bool {
        self.read_count == 0
    }

    /// Estimates the bytes that the set has allocated.
    pub fn get_size(&self) -> usize {
        self.size
    }
}

/// `reads` is not empty, and is sorted by the start of the ranges.
fn merge_ranges(reads: &[&Read]) -> KeyRange {
    let ends = reads.iter().map(|read| &read.range.end);
    KeyRange {
        start: reads[0].range.start.clone(),
        end: ends
            .max_by_key(|end| (end.is_none(), *end))
            .and_then(Clone::clone),
    }
}
