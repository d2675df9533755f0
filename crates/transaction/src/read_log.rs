//! What the serializable transactions without a write have read, while one that may be reordered is open.
//!
//! See [`SkippingScans`](crate::SkippingScans). Where it has dropped the details, it reports a read.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tenure_protocol::Lsn;

use crate::{CommitReads, RowWrite, TreeId};

/// Past this size, the oldest reads count as reads of their whole trees. A handoff sends it during its freeze.
const MAX_SIZE: usize = 2 << 20;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ReadLog {
    /// In the order in which the transactions have ended, each with the LSN of its snapshot.
    entries: VecDeque<(Lsn, CommitReads)>,
    /// Any key of the tree may have been read at this LSN.
    tree_read_lsns: FxHashMap<TreeId, Lsn>,
    /// Anything may have been read at this LSN.
    unknown_read_lsn: Lsn,
    #[serde(skip)]
    size: usize,
}

impl ReadLog {
    pub fn record_reads(&mut self, snapshot_lsn: Lsn, reads: CommitReads) {
        if reads.iter_reads().next().is_none() {
            return;
        }
        self.size += reads.get_size();
        self.entries.push_back((snapshot_lsn, reads));
        while self.size > MAX_SIZE
            && let Some((lsn, reads)) = self.entries.pop_front()
        {
            self.size -= reads.get_size();
            for read in reads.iter_reads() {
                let tree_lsn = self.tree_read_lsns.entry(read.tree).or_default();
                *tree_lsn = lsn.max(*tree_lsn);
            }
        }
    }

    pub fn record_unknown_reads(&mut self, snapshot_lsn: Lsn) {
        self.unknown_read_lsn = self.unknown_read_lsn.max(snapshot_lsn);
    }

    /// Drops entries that no serial LSN from `lsn` on precedes.
    pub fn remove_before(&mut self, lsn: Lsn) {
        while let Some((_, reads)) = self.entries.pop_front_if(|entry| entry.0 <= lsn) {
            self.size -= reads.get_size();
        }
    }

    /// Drops all entries, whose reads then count as unknown.
    pub fn clear(&mut self) {
        let last_lsn = self.entries.iter().map(|entry| entry.0).max();
        self.record_unknown_reads(last_lsn.unwrap_or_default());
        (self.entries, self.size) = (VecDeque::new(), 0);
    }

    /// Returns whether a snapshot after `serial_lsn` may have read one of `writes`. Those are sorted by tree and key.
    pub fn has_read_since(&self, serial_lsn: Lsn, writes: &[RowWrite]) -> bool {
        let is_tree_read = |write: &RowWrite| {
            (self.tree_read_lsns.get(&write.tree)).is_some_and(|lsn| *lsn > serial_lsn)
        };
        self.unknown_read_lsn > serial_lsn
            || writes.iter().any(is_tree_read)
            || (self.entries.iter())
                .any(|(lsn, reads)| *lsn > serial_lsn && reads.is_affected_by(writes))
    }

    /// Replaces the log by that of the previous writer.
    pub fn import(&mut self, other: Self) {
        let size = other.entries.iter().map(|entry| entry.1.get_size()).sum();
        *self = Self { size, ..other };
    }

    /// Estimates the bytes that it has allocated.
    pub fn get_size(&self) -> usize {
        self.size
    }
}
