//! Finds a write skew through `SKIP LOCKED`.
//!
//! The scans of such a query cannot be validated like other reads, or every new job would fail the workers of its
//! queue. A transaction *misses* a commit that adds a row to one of its scans, and so must precede it.
//!
//! - If the scan has returned no row, the transaction is *reordered*: its *serial LSN* is the one before the first
//!   such commit. That is valid if no later commit has changed what it reads or writes, and no transaction at a later
//!   LSN has read what it writes.
//! - Under that rule, a long job from a sorted queue would never commit beside a producer and a reader. So after a scan
//!   that has claimed a row, the transaction fails only if it writes what a missed commit itself has read.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tenure_protocol::Lsn;

use crate::{CommitIndex, FieldSet, Read, ReadSet, RowWrite, TreeId};

/// A commit keeps coarser ranges instead of more reads.
const MAX_COMMIT_READS_SIZE: usize = 64 << 10;
/// The scans of earlier statements are merged.
const MAX_STATEMENT_COUNT: usize = 32;

/// What a transaction has read, for those that are reordered before it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CommitReads {
    reads: Vec<Read>,
    /// Those that have returned no row.
    scans: Vec<Read>,
    /// The trees in which `SKIP LOCKED` has found rows.
    claimed_trees: BTreeSet<TreeId>,
    /// Present if it was reordered itself.
    pub serial_lsn: Option<Lsn>,
}

/// The keys that one statement has passed with `SKIP LOCKED`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Scans {
    pub reads: ReadSet,
    /// No commit between their snapshot and this LSN has added a row to `reads`.
    pub valid_lsn: Lsn,
    pub has_claimed_row: bool,
    /// Of its text, parameters and settings. Absent if more determines what it selects, and for the later fetches of a cursor.
    pub statement_hash: Option<u64>,
}

/// The state of one serializable transaction.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SkippingScans {
    statements: Vec<Scans>,
    claimed_trees: BTreeSet<TreeId>,
    /// The rows that it has omitted for a lock, whose holders may change them.
    skipped_keys: ReadSet,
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

/// Returns whether `write` may add a row to the result of a scan. A filter has only some of a query's conditions, so
/// that includes an update of a row that passes it before and after, unless its tree is in the writer's `claimed_trees`.
fn may_add_row(
    is_scan_affected: impl Fn(&RowWrite) -> bool,
    write: &RowWrite,
    claimed_trees: &BTreeSet<TreeId>,
) -> bool {
    let passes_filter = |record: &Option<_>| {
        record.is_some()
            && is_scan_affected(&RowWrite {
                old_record: None,
                new_record: record.clone(),
                ..write.clone()
            })
    };
    is_scan_affected(write)
        && passes_filter(&write.new_record)
        && !(claimed_trees.contains(&write.tree) && passes_filter(&write.old_record))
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
        let mut scans = ReadSet::default();
        for scan in skipping_scans.iter().flat_map(|it| it.iter_empty_scans()) {
            scans.add_read(scan.clone());
        }
        Self {
            reads: list_bounded_reads(reads),
            scans: list_bounded_reads(&scans),
            claimed_trees: (skipping_scans.map(|it| it.claimed_trees.clone())).unwrap_or_default(),
            serial_lsn: None,
        }
    }

    pub(crate) fn iter_reads(&self) -> impl Iterator<Item = &Read> {
        self.reads.iter().chain(&self.scans)
    }

    pub(crate) fn get_size(&self) -> usize {
        size_of::<Self>() + self.iter_reads().map(Read::get_size).sum::<usize>()
    }

    /// `writes` are sorted by tree and key, and their transaction has claimed rows in `claimed_trees`.
    pub(crate) fn is_affected_by(
        &self,
        writes: &[RowWrite],
        claimed_trees: &BTreeSet<TreeId>,
    ) -> bool {
        let has_changed =
            |read: &Read| iter_covered_writes(writes, read).any(|it| read.is_affected_by(it));
        self.reads.iter().any(has_changed) || self.has_missed_row(writes, claimed_trees)
    }

    fn has_missed_row(&self, writes: &[RowWrite], claimed_trees: &BTreeSet<TreeId>) -> bool {
        self.scans.iter().any(|scan| {
            iter_covered_writes(writes, scan)
                .any(|write| may_add_row(|it| scan.is_affected_by(it), write, claimed_trees))
        })
    }

    /// Returns whether `writes` change something that the commit has read, and has not itself written with
    /// `own_writes`. If both write a field, as with a counter, the later write has seen the commit's value.
    fn has_changed_unwritten_read(&self, own_writes: &[RowWrite], writes: &[RowWrite]) -> bool {
        let is_affected = |read: &Read, write: &RowWrite| {
            let Some(own) = own_writes
                .iter()
                .find(|it| (it.tree, &it.key) == (write.tree, &write.key))
            else {
                return true;
            };
            let mut filter = read.filter.clone();
            // A write reads all fields of its row, and reports those of its `WHERE` as another read.
            match (&own.old_record, &own.new_record) {
                (Some(old), Some(new)) if filter.fields != FieldSet::ALL => {
                    filter.fields = filter.fields.select_equal_fields(old, new);
                    filter.is_affected_by(write)
                }
                _ => false,
            }
        };
        self.reads.iter().any(|read| {
            iter_covered_writes(writes, read)
                .any(|it| read.is_affected_by(it) && is_affected(read, it))
        })
    }
}

impl Scans {
    /// A limit can end the repetition at another key, in either direction.
    fn remove_repeated_reads(&mut self, new_reads: &ReadSet) {
        let is_repeated = |old: &Read| {
            new_reads.iter().any(|new| {
                (new.tree, &new.filter) == (old.tree, &old.filter)
                    && (new.range.start == old.range.start || new.range.end == old.range.end)
            })
        };
        for read in std::mem::take(&mut self.reads)
            .iter()
            .filter(|it| !is_repeated(it))
        {
            self.reads.add_read(read.clone());
        }
    }
}

impl SkippingScans {
    /// A scan that a repeated statement makes again replaces the earlier one, so a loop that polls misses only the
    /// commits after its last iteration.
    ///
    /// An empty one stays if the transaction has written since. `buffer_length` is that at the statement's start.
    pub fn add_scans(&mut self, mut scans: Scans, skipped_keys: ReadSet, buffer_length: usize) {
        let statement_hash = scans.statement_hash;
        let get_hash = |it: &Scans| {
            let offset = if it.has_claimed_row { 0 } else { buffer_length };
            statement_hash.map(|hash| hash.wrapping_add(offset as u64))
        };
        scans.statement_hash = get_hash(&scans);
        if scans.has_claimed_row {
            (self.claimed_trees).extend(scans.reads.iter().map(|read| read.tree));
        }
        self.skipped_keys.append(skipped_keys);
        if scans.statement_hash.is_some() {
            (self.statements.iter_mut())
                .filter(|it| it.statement_hash == get_hash(it))
                .for_each(|it| it.remove_repeated_reads(&scans.reads));
            self.statements.retain(|it| !it.reads.is_empty());
        }
        self.statements.push(scans);
        if self.statements.len() > MAX_STATEMENT_COUNT {
            // Two of the first three have the same kind.
            let kinds = [0, 1, 2].map(|index| self.statements[index].has_claimed_row);
            let (first_index, second_index) = match kinds[0] == kinds[1] {
                true => (0, 1),
                false => (usize::from(kinds[0] != kinds[2]), 2),
            };
            let (second, first) = (
                self.statements.remove(second_index),
                &mut self.statements[first_index],
            );
            first.reads.append(second.reads);
            first.valid_lsn = first.valid_lsn.min(second.valid_lsn);
            first.statement_hash = None;
        }
    }

    pub fn add_check_reads(&mut self, reads: &[Read]) {
        (reads.iter()).for_each(|read| self.check_reads.add_read(read.clone()));
    }

    fn is_missed(&self, scans: &Scans, writes: &[RowWrite], reads: Option<&CommitReads>) -> bool {
        let no_trees = BTreeSet::new();
        // Another worker may also have updated a row that it has not claimed, which an empty result must not ignore.
        let claimed_trees =
            (reads.filter(|_| self.has_claim(scans))).map_or(&no_trees, |it| &it.claimed_trees);
        writes.iter().any(|write| {
            may_add_row(|it| scans.reads.is_affected_by(it), write, claimed_trees)
                && !self.skipped_keys.is_affected_by(write)
        })
    }

    /// Returns the LSN before the first commit that `scans` may have missed.
    fn find_last_valid_lsn(&self, scans: &Scans, commits: &CommitIndex) -> Option<Lsn> {
        if (scans.reads.iter()).any(|read| commits.has_tree_changed(read.tree, scans.valid_lsn)) {
            return Some(scans.valid_lsn);
        }
        (commits.iter_commits_since(scans.valid_lsn))
            .find(|(_, writes, reads)| self.is_missed(scans, writes, *reads))
            .map(|(lsn, ..)| Lsn(lsn.0 - 1))
    }

    /// Returns whether `scans`, or another query of one of their trees, has claimed a row.
    fn has_claim(&self, scans: &Scans) -> bool {
        scans.has_claimed_row
            || scans
                .reads
                .iter()
                .any(|read| self.claimed_trees.contains(&read.tree))
    }

    fn iter_empty_statements(&self) -> impl Iterator<Item = &Scans> {
        self.statements.iter().filter(|it| !self.has_claim(it))
    }

    /// Returns `None` unless an empty scan has missed a commit.
    pub fn find_serial_lsn(&self, commits: &CommitIndex) -> Option<Lsn> {
        (self.iter_empty_statements())
            .filter_map(|scans| self.find_last_valid_lsn(scans, commits))
            .min()
    }

    /// Returns whether any scan has missed a commit. If none has, later calls need no commit up to `head_lsn`.
    pub fn update_valid_lsns(&mut self, commits: &CommitIndex, head_lsn: Lsn) -> bool {
        let lsns = Vec::from_iter(
            (self.statements.iter()).map(|scans| self.find_last_valid_lsn(scans, commits)),
        );
        for (scans, lsn) in self.statements.iter_mut().zip(&lsns) {
            scans.valid_lsn = lsn.unwrap_or(head_lsn);
        }
        lsns.iter().any(Option::is_some)
    }

    /// Returns whether an empty scan has missed a commit that was itself reordered to an LSN before `serial_lsn`.
    pub fn has_missed_earlier_commit(&self, commits: &CommitIndex, serial_lsn: Lsn) -> bool {
        (commits.iter_commits_reordered_before(serial_lsn)).any(|(writes, reads)| {
            (self.iter_empty_statements()).any(|scans| self.is_missed(scans, writes, reads))
        })
    }

    /// Returns whether a scan with a claimed row has missed a commit that has read one of `writes`, which are sorted by
    /// tree and key, or anything in `page_trees`.
    pub fn has_claim_conflict(
        &self,
        commits: &CommitIndex,
        writes: &[RowWrite],
        page_trees: &BTreeSet<TreeId>,
    ) -> bool {
        let has_read = |missed_writes: &[RowWrite], reads: &CommitReads| {
            reads.has_changed_unwritten_read(missed_writes, writes)
                || reads.has_missed_row(writes, &self.claimed_trees)
                || reads
                    .iter_reads()
                    .any(|read| page_trees.contains(&read.tree))
        };
        (self.statements.iter().filter(|it| self.has_claim(it))).any(|scans| {
            (scans.reads.iter()).any(|read| commits.has_tree_changed(read.tree, scans.valid_lsn))
                || (commits.iter_commits_since(scans.valid_lsn)).any(|(_, missed_writes, reads)| {
                    self.is_missed(scans, missed_writes, reads)
                        && reads.is_none_or(|it| has_read(missed_writes, it))
                })
        })
    }

    /// Returns whether an empty scan beside a claim has missed a commit whose other writes affect `reads`.
    ///
    /// An insert does not count, since a later claim through an index reads the missed row in its table.
    pub fn has_read_missed_commit(&self, commits: &CommitIndex, reads: &ReadSet) -> bool {
        let is_read = |it: &RowWrite| {
            it.old_record.is_some()
                && !self.claimed_trees.contains(&it.tree)
                && reads.is_affected_by(it)
        };
        (self
            .statements
            .iter()
            .filter(|it| !it.has_claimed_row && self.has_claim(it)))
        .any(|scans| {
            (commits.iter_commits_since(scans.valid_lsn)).any(|(_, writes, commit_reads)| {
                self.is_missed(scans, writes, commit_reads) && writes.iter().any(is_read)
            })
        })
    }

    pub fn may_miss_write(&self, write: &RowWrite) -> bool {
        (self.statements.iter())
            .any(|scans| may_add_row(|it| scans.reads.is_affected_by(it), write, &BTreeSet::new()))
    }

    pub fn get_claimed_trees(&self) -> &BTreeSet<TreeId> {
        &self.claimed_trees
    }

    pub fn get_check_reads(&self) -> &ReadSet {
        &self.check_reads
    }

    pub fn iter_empty_scans(&self) -> impl Iterator<Item = &Read> {
        (self.statements.iter().filter(|it| !it.has_claimed_row)).flat_map(|it| it.reads.iter())
    }

    /// Estimates the bytes that it has allocated.
    pub fn get_size(&self) -> usize {
        (self.statements.iter().map(|it| &it.reads))
            .chain([&self.skipped_keys, &self.check_reads])
            .map(ReadSet::get_size)
            .sum()
    }
}
