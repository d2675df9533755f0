//! Layers: immutable objects that hold the changes of a range of LSNs, sorted by page.
//!
//! A *history* layer has every delta of its range, and can be read at any LSN in it. A *summary*
//! layer is the merge of consecutive layers: it has one net delta for each page, and can be read
//! only at its end. Net deltas are [composed](compose) without the pages that they apply to, so
//! writing a layer reads no older one. A summary that starts at LSN 0 holds only page images.
//!
//! A *staged* layer has records of one [run](tenure_protocol::staging). It is part of a state only below
//! a layer of another kind, which has the run's commit record.
//!
//! Every kind is a [B-tree](tree) whose leaves hold entries, `lsn_offset:u32 delta`. When the
//! entries of a page continue in another leaf, that leaf starts with the net delta since the
//! layer's start. One leaf therefore has all that a layer contributes to a page at any LSN.

pub mod compose;
pub mod history;
pub mod image;
pub mod merge;
pub mod reader;
pub mod tree;

use std::ops::RangeInclusive;

use bytes::Buf;
use serde::{Deserialize, Serialize};
use tenure_protocol::Lsn;
use tenure_protocol::page::PageNumber;
use tenure_protocol::record::{PageDelta, RecordError};

use crate::storage::{ObjectId, PartId};
use tree::{Key, TreeRoot};

/// A leaf is closed once it has this size.
const LEAF_SIZE: usize = 16 << 10;
/// The number of commits in each leaf of a commit table but the last.
const COMMITS_PER_LEAF: usize = 1024;

/// What a log record says about the database as a whole.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    pub timestamp_us: u64,
    pub page_count: u32,
}

impl Commit {
    const ENCODED_SIZE: usize = 12;
}

/// An index's reference to a layer, which holds the changes after `start_lsn` through `end_lsn`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layer {
    pub object: ObjectId,
    pub start_lsn: Lsn,
    /// A reference may end before its history layer does. Readers ignore the later entries.
    pub end_lsn: Lsn,
    pub end_commit: Commit,
    /// The approximate size in bytes of this layer's summary.
    pub net_size: u64,
    /// `None` if no page changed.
    pub page_tree: Option<TreeRoot>,
    pub kind: LayerKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LayerKind {
    Summary,
    /// `commit_tree` has the commit of each LSN.
    History {
        commit_tree: TreeRoot,
    },
    /// The layers of one run have disjoint, ascending ranges of pages.
    Staged {
        first_page: PageNumber,
        last_page: PageNumber,
    },
    /// Covers the LSNs of a run that was not committed, and has no page.
    Discarded,
}

impl Layer {
    pub fn is_history(&self) -> bool {
        self.get_commit_tree().is_some()
    }

    /// The root of the page tree is its last block.
    pub fn estimate_object_size(&self) -> u64 {
        self.page_tree
            .map_or(0, |root| root.pointer.estimate_end_offset())
    }

    /// Lists the parts that have pages, each with an upper bound on its size.
    pub fn iter_parts(&self) -> impl Iterator<Item = (PartId, u64)> {
        (self.page_tree.iter()).flat_map(|root| root.pointer.iter_parts_through(self.object))
    }

    pub fn is_staged(&self) -> bool {
        self.get_staged_pages().is_some()
    }

    pub fn get_staged_pages(&self) -> Option<RangeInclusive<PageNumber>> {
        match self.kind {
            LayerKind::Staged {
                first_page,
                last_page,
            } => Some(first_page..=last_page),
            _ => None,
        }
    }

    /// Returns what replaces the staged layers from `start_lsn` through this one.
    pub fn to_discarded(self, start_lsn: Lsn) -> Self {
        Self {
            start_lsn,
            net_size: 0,
            page_tree: None,
            kind: LayerKind::Discarded,
            ..self
        }
    }

    /// Returns false if it has none of the ascending `page_numbers`, as far as that is known without a read.
    pub fn may_have_pages(&self, page_numbers: &[PageNumber]) -> bool {
        self.get_staged_pages().is_none_or(|range| {
            let index = page_numbers.partition_point(|number| number < range.start());
            page_numbers
                .get(index)
                .is_some_and(|number| range.contains(number))
        })
    }

    fn get_commit_tree(&self) -> Option<TreeRoot> {
        match self.kind {
            LayerKind::History { commit_tree } => Some(commit_tree),
            _ => None,
        }
    }

    /// Returns the highest offset that is visible at `lsn`. A summary's entries have offset 0.
    fn get_lsn_offset(&self, lsn: Lsn) -> u32 {
        u32::try_from(lsn.min(self.end_lsn).0 - self.start_lsn.0).unwrap_or(u32::MAX)
    }
}

/// Decodes the entry at the start of `entries` and advances past it.
fn take_entry<'a>(entries: &mut &'a [u8]) -> Result<(Key, PageDelta<'a>), RecordError> {
    let lsn_offset = entries.try_get_u32_le()?;
    let delta = PageDelta::decode(entries)?;
    entries.advance(delta.encoded.len());
    let page_number = delta.page_number;
    Ok((
        Key {
            page_number,
            lsn_offset,
        },
        delta,
    ))
}

/// Returns the deltas of consecutive leaf entries. An error is the last item.
pub fn iter_deltas(mut entries: &[u8]) -> impl Iterator<Item = Result<PageDelta<'_>, RecordError>> {
    std::iter::from_fn(move || {
        (!entries.is_empty()).then(|| {
            let entry = take_entry(&mut entries).inspect_err(|_| entries = &[]);
            entry.map(|(_, delta)| delta)
        })
    })
}

#[cfg(test)]
mod tests;
