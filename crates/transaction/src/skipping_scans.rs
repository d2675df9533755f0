//! Finds a write skew through `SKIP LOCKED`.
//!
//! The scans of such a query cannot be validated like other reads, or every new job would fail the workers of its
//! queue. A transaction *misses* a commit that adds a row to one of its scans, and then precedes that commit in the
//! serial order. So it fails only if it must also follow it:
//!
//! - It writes what the commit has read. If both write the row, as with a counter, it has seen the commit's version.
//! - Its scan has returned no row, and it has since read what the commit wrote.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tenure_protocol::Lsn;

use crate::{CommitIndex, KeyRange, Read, ReadSet, RowWrite, TreeId, measure_write};

/// A commit keeps coarser ranges instead of more reads.
const MAX_COMMIT_READS_SIZE: usize = 64 << 10;
/// More missed writes count as a conflict.
const MAX_MISSED_WRITES_SIZE: usize = 16 << 20;

/// What a transaction has read, for those that miss its commit.
#[derive(Default, Serialize, Deserialize)]
pub struct CommitReads {
    reads: Vec<Read>,
    empty_scans: Vec<Read>,
    /// The trees in which `SKIP LOCKED` has found rows.
    claimed_trees: BTreeSet<TreeId>,
}

/// The keys that queries with `SKIP LOCKED` have passed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Scans {
    /// Those of the queries that have returned a row.
    claiming: ReadSet,
    empty: ReadSet,
    /// The rows that they have omitted for a lock, whose holders may change them.
    skipped_keys: ReadSet,
}

/// The union of the commits that a transaction has missed.
#[derive(Clone, Default, Serialize, Deserialize)]
struct MissedCommits {
    reads: ReadSet,
    empty_scans: ReadSet,
    written_keys: ReadSet,
    /// Only of those that an empty scan has missed.
    writes: Vec<RowWrite>,
    writes_size: usize,
    has_unknown_commit: bool,
}

/// The state of one serializable transaction.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SkippingScans {
    scans: Scans,
    /// Those up to its snapshot.
    missed: MissedCommits,
}

fn list_bounded_reads(reads: &ReadSet) -> Vec<Read> {
    if reads.get_size() <= MAX_COMMIT_READS_SIZE {
        return reads.iter().cloned().collect();
    }
    let mut reads = reads.clone();
    reads.shrink_to(MAX_COMMIT_READS_SIZE);
    reads.iter().cloned().collect()
}

/// Returns whether `write` may add a row to the result of `scans`. A filter has only some of a query's conditions,
/// so that includes an update of a row that passes it before and after, unless the writer `has_claimed` its rows.
fn may_add_row(scans: &ReadSet, write: &RowWrite, has_claimed: bool) -> bool {
    let passes_filter = |record: &Option<_>| {
        record.is_some()
            && scans.is_affected_by(&RowWrite {
                old_record: None,
                new_record: record.clone(),
                ..write.clone()
            })
    };
    scans.is_affected_by(write)
        && passes_filter(&write.new_record)
        && !(has_claimed && passes_filter(&write.old_record))
}

impl CommitReads {
    pub fn new(reads: &ReadSet, skipping_scans: Option<&SkippingScans>) -> Self {
        let scans = skipping_scans.map(|it| &it.scans);
        Self {
            reads: list_bounded_reads(reads),
            empty_scans: scans.map_or_else(Vec::new, |it| list_bounded_reads(&it.empty)),
            claimed_trees: scans.map(Scans::list_claimed_trees).unwrap_or_default(),
        }
    }

    pub(crate) fn get_size(&self) -> usize {
        (self
            .reads
            .iter()
            .chain(&self.empty_scans)
            .map(Read::get_size))
        .sum()
    }
}

impl Scans {
    pub fn new(reads: ReadSet, skipped_keys: ReadSet, has_returned_row: bool) -> Self {
        let mut scans = Self {
            skipped_keys,
            ..Self::default()
        };
        match has_returned_row {
            true => scans.claiming = reads,
            false => scans.empty = reads,
        }
        scans
    }

    fn list_claimed_trees(&self) -> BTreeSet<TreeId> {
        self.claiming.iter().map(|read| read.tree).collect()
    }
}

impl MissedCommits {
    /// Adds those that `scans` have missed at the snapshot `since`.
    fn add_commits(&mut self, commits: &CommitIndex, scans: &Scans, since: Lsn) {
        self.has_unknown_commit |= (scans.claiming.iter().chain(scans.empty.iter()))
            .any(|read| commits.has_tree_changed(read.tree, since));
        for (writes, reads) in commits.iter_commits_since(since) {
            let is_missed_by = |ranges: &ReadSet| {
                writes.iter().any(|write| {
                    let has_claimed =
                        reads.is_some_and(|it| it.claimed_trees.contains(&write.tree));
                    may_add_row(ranges, write, has_claimed)
                        && !scans.skipped_keys.is_affected_by(write)
                })
            };
            let has_filled_empty_scan = is_missed_by(&scans.empty);
            if has_filled_empty_scan {
                self.writes_size += writes.iter().map(measure_write).sum::<usize>();
                match self.writes_size <= MAX_MISSED_WRITES_SIZE {
                    true => self.writes.extend_from_slice(writes),
                    false => self.has_unknown_commit = true,
                }
            }
            match reads {
                Some(reads) if reads.reads.is_empty() && reads.empty_scans.is_empty() => {}
                _ if !has_filled_empty_scan && !is_missed_by(&scans.claiming) => {}
                Some(reads) => self.add_reads(reads, writes),
                None => self.has_unknown_commit = true,
            }
        }
    }

    fn add_reads(&mut self, reads: &CommitReads, writes: &[RowWrite]) {
        for read in &reads.reads {
            self.reads.add_read(read.clone());
        }
        for scan in &reads.empty_scans {
            self.empty_scans.add_read(scan.clone());
        }
        for write in writes {
            (self.written_keys).add_range(write.tree, KeyRange::with_prefix(&write.key));
        }
    }

    fn must_precede(
        &self,
        scans: &Scans,
        writes: &[RowWrite],
        page_trees: &BTreeSet<TreeId>,
    ) -> bool {
        let claimed_trees = scans.list_claimed_trees();
        let changes_read = |write: &RowWrite| {
            self.reads.is_affected_by(write) && !self.written_keys.is_affected_by(write)
                || may_add_row(
                    &self.empty_scans,
                    write,
                    claimed_trees.contains(&write.tree),
                )
        };
        self.has_unknown_commit
            || writes.iter().any(changes_read)
            || !page_trees.is_empty()
                && (self.reads.iter().chain(self.empty_scans.iter()))
                    .any(|read| page_trees.contains(&read.tree))
    }
}

impl SkippingScans {
    /// Adds `scans`, which have read the snapshot `scan_lsn`. The transaction's own is `snapshot_lsn`.
    pub fn add_scans(
        &mut self,
        commits: &CommitIndex,
        scans: Scans,
        scan_lsn: Lsn,
        snapshot_lsn: Lsn,
    ) {
        if scan_lsn < snapshot_lsn {
            self.missed.add_commits(commits, &scans, scan_lsn);
        }
        // A transaction that polls until it gets a row concludes nothing from the earlier results.
        let claimed_trees = scans.list_claimed_trees();
        if (self.scans.empty.iter()).any(|read| claimed_trees.contains(&read.tree)) {
            (self.missed.writes, self.missed.writes_size) = (Vec::new(), 0);
        }
        self.scans.claiming.append(scans.claiming);
        self.scans.empty.append(scans.empty);
        self.scans.skipped_keys.append(scans.skipped_keys);
    }

    /// Must precede each advance of the transaction's snapshot from `snapshot_lsn`, after which `commits` drops them.
    pub fn record_missed_commits(&mut self, commits: &CommitIndex, snapshot_lsn: Lsn) {
        self.missed.add_commits(commits, &self.scans, snapshot_lsn);
    }

    /// Returns whether the transaction, with its valid `reads`, may not commit `writes` and unknown writes to `page_trees`.
    pub fn has_conflict(
        &self,
        commits: &CommitIndex,
        snapshot_lsn: Lsn,
        reads: &ReadSet,
        (writes, page_trees): (&[RowWrite], &BTreeSet<TreeId>),
    ) -> bool {
        let mut recent = MissedCommits::default();
        recent.add_commits(commits, &self.scans, snapshot_lsn);
        [&self.missed, &recent]
            .iter()
            .any(|it| it.must_precede(&self.scans, writes, page_trees))
            || self
                .missed
                .writes
                .iter()
                .any(|write| reads.is_affected_by(write))
    }

    pub fn may_miss_write(&self, write: &RowWrite) -> bool {
        may_add_row(&self.scans.claiming, write, false)
            || may_add_row(&self.scans.empty, write, false)
    }

    pub fn has_claimed_row(&self) -> bool {
        !self.scans.claiming.is_empty()
    }

    pub fn iter_empty_scans(&self) -> impl Iterator<Item = &Read> {
        self.scans.empty.iter()
    }

    /// Estimates the bytes that it has allocated.
    pub fn get_size(&self) -> usize {
        let (scans, missed) = (&self.scans, &self.missed);
        let sets = [
            &scans.claiming,
            &scans.empty,
            &scans.skipped_keys,
            &missed.reads,
            &missed.empty_scans,
            &missed.written_keys,
        ];
        sets.map(ReadSet::get_size).iter().sum::<usize>()
            + missed.writes_size.min(MAX_MISSED_WRITES_SIZE)
    }
}
