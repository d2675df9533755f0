//! Finds the position in the serial order of a transaction that has used `SKIP LOCKED`.
//!
//! The scans of such a query cannot be validated like other reads, or every new job would fail the workers of its
//! queue. A transaction *misses* a commit that may add a row to the result of one of its scans. It is then *reordered*:
//! its *serial LSN* is the one before the first such commit. That is valid if no later commit has changed what it reads
//! or writes, and no transaction at a later LSN has read what it writes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tenure_protocol::Lsn;

use crate::{CommitIndex, Key, Read, ReadSet, RowWrite, SortBound, TreeId};

/// A commit keeps coarser ranges instead of more reads.
const MAX_COMMIT_READS_SIZE: usize = 64 << 10;
/// Earlier scans are merged.
const MAX_SCAN_COUNT: usize = 32;

/// The table and the key of each row that a statement has omitted for a lock. Its holder may change it.
pub type SkippedRows = BTreeSet<(TreeId, Key)>;

/// What a transaction has read, for those that are reordered before it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CommitReads {
    reads: Vec<Read>,
    scans: Vec<Scans>,
    /// Present if it was reordered itself.
    pub serial_lsn: Option<Lsn>,
}

/// The keys that one statement, or one of its queries, has passed with `SKIP LOCKED`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Scans {
    pub reads: ReadSet,
    /// Present if `reads` are those of one table, for a query that has reached its limit.
    pub bound: Option<SortBound>,
    pub skipped_rows: SkippedRows,
    /// No commit between their snapshot and this LSN has added a row to their result.
    pub valid_lsn: Lsn,
    pub has_claimed_row: bool,
}

/// The state of one serializable transaction.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SkippingScans {
    scans: Vec<Scans>,
    /// The reads of its foreign key checks. Its locks do not keep them from depending on a missed commit.
    check_reads: ReadSet,
}

fn list_bounded_reads(reads: &ReadSet) -> Vec<Read> {
    if reads.get_size() <= MAX_COMMIT_READS_SIZE {
        return reads.iter().cloned().collect();
    }
    let mut reads = reads.clone();
    reads.shrink_to(MAX_COMMIT_READS_SIZE);
    reads.iter().cloned().collect()
}

/// `writes` are sorted by tree and key.
fn iter_covered_writes<'a>(
    writes: &'a [RowWrite],
    read: &'a Read,
) -> impl Iterator<Item = &'a RowWrite> {
    let start = writes.partition_point(|it| (it.tree, &it.key) < (read.tree, &read.range.start));
    (writes[start..].iter()).take_while(|it| it.tree == read.tree && read.range.contains(&it.key))
}

impl CommitReads {
    pub fn new(reads: &ReadSet, skipping_scans: Option<&SkippingScans>) -> Self {
        let mut scans = skipping_scans.map_or(Vec::new(), |it| it.scans.clone());
        let max_size = MAX_COMMIT_READS_SIZE / scans.len().max(1);
        for scans in scans.iter_mut().filter(|it| it.get_size() > max_size) {
            scans.reads.shrink_to(max_size);
            if scans.get_size() > 2 * max_size {
                scans.skipped_rows.clear();
            }
        }
        Self {
            reads: list_bounded_reads(reads),
            scans,
            serial_lsn: None,
        }
    }

    pub(crate) fn iter_reads(&self) -> impl Iterator<Item = &Read> {
        (self.reads.iter()).chain(self.scans.iter().flat_map(|it| it.reads.iter()))
    }

    pub(crate) fn get_size(&self) -> usize {
        let read_sizes = self.reads.iter().map(Read::get_size);
        size_of::<Self>()
            + (read_sizes.chain(self.scans.iter().map(Scans::get_size))).sum::<usize>()
    }

    /// `writes` are sorted by tree and key.
    pub(crate) fn is_affected_by(&self, writes: &[RowWrite]) -> bool {
        let has_changed =
            |read: &Read| iter_covered_writes(writes, read).any(|it| read.is_affected_by(it));
        let has_new_row =
            |scans: &Scans| scans.reads.iter().any(has_changed) && scans.may_gain_row(writes);
        self.reads.iter().any(has_changed) || self.scans.iter().any(has_new_row)
    }
}

impl Scans {
    /// Returns whether `writes`, which include all those of a commit, may add a row to the result.
    fn may_gain_row(&self, writes: &[RowWrite]) -> bool {
        let is_skipped = |it: &RowWrite| self.skipped_rows.contains(&(it.tree, it.key.clone()));
        // Later changes of another row with a skipped key would be exempt.
        if (writes.iter()).any(|it| it.old_record.is_none() && is_skipped(it)) {
            return true;
        }
        // A filter has only some of a query's conditions, so a row that passes it before and after an update counts.
        let is_candidate = |write: &&RowWrite| {
            write.new_record.is_some()
                && self.reads.is_affected_by(write)
                && !is_skipped(write)
                && self.reads.is_affected_by(&RowWrite {
                    old_record: None,
                    ..(*write).clone()
                })
        };
        let mut candidates = writes.iter().filter(is_candidate);
        let Some(bound) = &self.bound else {
            return candidates.next().is_some();
        };
        let (table, mut has_index_entry) = (bound.get_table(), false);
        let is_earlier_row = |it: &RowWrite| it.tree == table && bound.is_preceded_by(it);
        // An index may lack the sort keys, so its entry stands for each row that the commit has written.
        candidates.any(|it| {
            has_index_entry |= it.tree != table;
            is_earlier_row(it)
        }) || has_index_entry && (writes.iter()).any(|it| is_earlier_row(it) && !is_skipped(it))
    }

    /// Returns the LSN before the first commit that they may have missed.
    fn find_last_valid_lsn(&self, commits: &CommitIndex) -> Option<Lsn> {
        if (self.reads.iter()).any(|read| commits.lacks_records(read.tree, self.valid_lsn)) {
            return Some(self.valid_lsn);
        }
        (commits.iter_commits_since(self.valid_lsn))
            .find(|(_, writes, _)| self.may_gain_row(writes))
            .map(|(lsn, ..)| Lsn(lsn.0 - 1))
    }

    fn find_common_bound<'a>(&'a self, other: &'a Self) -> Option<&'a SortBound> {
        self.bound.as_ref()?.find_later(other.bound.as_ref()?)
    }

    /// Returns whether both are unbounded or have the same order.
    fn has_same_kind(&self, other: &Self) -> bool {
        self.bound.is_none() && other.bound.is_none() || self.find_common_bound(other).is_some()
    }

    /// Afterwards, they miss every commit that either has missed or would miss.
    fn merge_scans(&mut self, other: Self) {
        self.bound = self.find_common_bound(&other).cloned();
        self.skipped_rows = &self.skipped_rows & &other.skipped_rows;
        self.reads.append(other.reads);
        self.valid_lsn = self.valid_lsn.min(other.valid_lsn);
        self.has_claimed_row &= other.has_claimed_row;
    }

    fn get_size(&self) -> usize {
        let row_sizes = (self.skipped_rows.iter()).map(|it| size_of_val(it) + it.1.get_heap_size());
        size_of::<Self>() + self.reads.get_size() + row_sizes.sum::<usize>()
    }
}

impl SkippingScans {
    pub fn add_scans(&mut self, scans: Scans) {
        self.scans.push(scans);
        if self.scans.len() > MAX_SCAN_COUNT {
            let pairs = (1..self.scans.len())
                .flat_map(|second| (0..second).map(move |first| (first, second)));
            let (first_index, second_index) = (pairs.into_iter())
                .find(|(first, second)| self.scans[*first].has_same_kind(&self.scans[*second]))
                .unwrap_or((0, 1));
            let second = self.scans.remove(second_index);
            self.scans[first_index].merge_scans(second);
        }
    }

    pub fn add_check_reads(&mut self, reads: &[Read]) {
        (reads.iter()).for_each(|read| self.check_reads.add_read(read.clone()));
    }

    /// Returns `None` unless the transaction has missed a commit.
    pub fn find_serial_lsn(&self, commits: &CommitIndex) -> Option<Lsn> {
        (self.scans.iter())
            .filter_map(|scans| scans.find_last_valid_lsn(commits))
            .min()
    }

    /// Returns whether any scan has missed a commit. If none has, later calls need no commit up to `head_lsn`.
    pub fn update_valid_lsns(&mut self, commits: &CommitIndex, head_lsn: Lsn) -> bool {
        let mut has_miss = false;
        for scans in &mut self.scans {
            let lsn = scans.find_last_valid_lsn(commits);
            has_miss |= lsn.is_some();
            scans.valid_lsn = lsn.unwrap_or(head_lsn);
        }
        has_miss
    }

    /// Returns whether it has missed a commit that was itself reordered to an LSN before `serial_lsn`.
    pub fn has_missed_earlier_commit(&self, commits: &CommitIndex, serial_lsn: Lsn) -> bool {
        (commits.iter_commits_reordered_before(serial_lsn)).any(|it| self.may_miss_writes(it))
    }

    /// `writes` are all those of one or more commits.
    pub fn may_miss_writes(&self, writes: &[RowWrite]) -> bool {
        self.scans.iter().any(|scans| scans.may_gain_row(writes))
    }

    pub fn get_check_reads(&self) -> &ReadSet {
        &self.check_reads
    }

    /// Iterates over the tree and the index of each field whose value decides which commits it misses.
    pub(crate) fn iter_compared_fields(&self) -> impl Iterator<Item = (TreeId, usize)> {
        let filter_fields = (self.scans.iter().flat_map(|it| it.reads.iter())).flat_map(|read| {
            let conditions = read.filter.conditions.iter().flat_map(|it| it.iter());
            conditions.filter_map(|it| Some((read.tree, it.field_index?)))
        });
        let bounds = self.scans.iter().flat_map(|it| &it.bound);
        filter_fields.chain(bounds.flat_map(SortBound::iter_fields))
    }

    /// Estimates the bytes that it has allocated.
    pub fn get_size(&self) -> usize {
        self.check_reads.get_size() + self.scans.iter().map(Scans::get_size).sum::<usize>()
    }
}
