//! A commit that is too large for one record.
//!
//! Its deltas are in a *run* of consecutive staged records, in ascending order of page number. They take
//! effect together, at a commit record that directly follows them. Any other record discards the run. So
//! the state at an LSN depends only on the log through it, and a new term needs no recovery step.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Lsn;
use crate::page::PageNumber;

/// `preceding_count` is the number of staged records of the same transaction before this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordKind {
    /// Has all the deltas of its commit.
    Complete,
    Staged {
        preceding_count: u32,
    },
    Commit {
        preceding_count: u32,
    },
}

impl RecordKind {
    pub fn is_staged(self) -> bool {
        matches!(self, Self::Staged { .. })
    }

    /// Returns the LSN of the first record of the transaction that has this record at `lsn`.
    pub fn get_first_lsn(self, lsn: Lsn) -> Lsn {
        match self {
            Self::Complete => lsn,
            Self::Staged { preceding_count } | Self::Commit { preceding_count } => {
                Lsn(lsn.0.saturating_sub(preceding_count.into()))
            }
        }
    }
}

#[derive(Clone, Debug)]
struct Run {
    /// The staged records. A commit record is at the end of this range.
    lsns: Range<Lsn>,
    is_committed: bool,
}

/// The runs that a part of a log has or continues, in log order.
#[derive(Clone, Debug, Default)]
pub struct StagedRuns(Vec<Run>);

impl StagedRuns {
    /// `lsn` must follow that of the previous call.
    pub fn add_record(&mut self, lsn: Lsn, kind: RecordKind) {
        if kind == RecordKind::Complete {
            return;
        }
        let first_lsn = kind.get_first_lsn(lsn);
        self.0.pop_if(|run| run.lsns.start == first_lsn);
        self.0.push(Run {
            lsns: first_lsn..if kind.is_staged() { lsn.next() } else { lsn },
            is_committed: !kind.is_staged(),
        });
    }

    /// Forgets the runs that no record after `lsn` can belong to.
    pub fn remove_through(&mut self, lsn: Lsn) {
        self.0.retain(|run| run.lsns.end > lsn);
    }

    pub fn is_staged(&self, lsn: Lsn) -> bool {
        self.find_run(lsn).is_some()
    }

    /// Returns whether the staged record at `staged_lsn` is part of the state at `read_lsn`.
    pub fn is_committed(&self, staged_lsn: Lsn, read_lsn: Lsn) -> bool {
        (self.find_run(staged_lsn)).is_some_and(|run| run.is_committed && run.lsns.end <= read_lsn)
    }

    /// Returns the LSN after the run of the record at `staged_lsn`, unless that run has committed.
    pub fn find_uncommitted_end(&self, staged_lsn: Lsn) -> Option<Lsn> {
        let run = self.find_run(staged_lsn).filter(|run| !run.is_committed)?;
        Some(run.lsns.end)
    }

    fn find_run(&self, lsn: Lsn) -> Option<&Run> {
        let index = self.0.partition_point(|run| run.lsns.end <= lsn);
        self.0.get(index).filter(|run| run.lsns.contains(&lsn))
    }
}

/// A set of pages. Bit `n % 8` of byte `n / 8` stands for page `n`.
#[derive(Clone, Copy, Debug, Default)]
pub struct PageBitmap<T = Vec<u8>>(pub(crate) T);

impl PageBitmap {
    pub fn insert(&mut self, number: PageNumber) {
        let index = number as usize / 8;
        if index >= self.0.len() {
            self.0.resize(index + 1, 0);
        }
        self.0[index] |= 1 << (number % 8);
    }

    pub fn as_borrowed(&self) -> PageBitmap<&[u8]> {
        PageBitmap(&self.0)
    }
}

impl FromIterator<PageNumber> for PageBitmap {
    fn from_iter<I: IntoIterator<Item = PageNumber>>(numbers: I) -> Self {
        let mut bitmap = Self::default();
        numbers.into_iter().for_each(|number| bitmap.insert(number));
        bitmap
    }
}

impl<T: AsRef<[u8]>> PageBitmap<T> {
    pub fn contains(&self, number: PageNumber) -> bool {
        let byte = self.0.as_ref().get(number as usize / 8);
        byte.is_some_and(|byte| byte >> (number % 8) & 1 == 1)
    }

    pub fn count_pages(&self) -> usize {
        let bytes = self.0.as_ref().iter();
        bytes.map(|byte| byte.count_ones() as usize).sum()
    }

    /// In ascending order.
    pub fn iter_pages(&self) -> impl Iterator<Item = PageNumber> {
        ((0..=PageNumber::MAX).step_by(8).zip(self.0.as_ref()))
            .filter(|(_, byte)| **byte != 0)
            .flat_map(|(first_number, _)| first_number..=first_number + 7)
            .filter(|number| self.contains(*number))
    }
}
