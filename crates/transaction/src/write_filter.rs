//! Upper bounds on the LSN of the last write to each row and tree, in a hash table without keys.
//!
//! Most validations find no change. This shows that with one memory access for each read.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use tenure_protocol::Lsn;

use crate::{Key, Read, RowWrite, TreeId};

const SLOT_COUNT: usize = 8192;

pub(crate) struct WriteFilter(Box<[Lsn]>);

impl WriteFilter {
    pub const SIZE: usize = SLOT_COUNT * size_of::<Lsn>();

    /// Assumes that everything was written at `lsn`.
    pub fn new(lsn: Lsn) -> Self {
        Self(vec![lsn; SLOT_COUNT].into())
    }

    /// `lsn` is at least that of every earlier call.
    pub fn record_write(&mut self, write: &RowWrite, lsn: Lsn) {
        for rowid in [None, write.key.to_rowid()] {
            self.0[get_slot_index(write.tree, rowid)] = lsn;
        }
    }

    /// Returns false only if no write after `since` is in the range of `read`.
    pub fn may_have_changed(&self, read: &Read, since: Lsn) -> bool {
        let rowid = read.range.get_prefix().and_then(Key::to_rowid);
        self.0[get_slot_index(read.tree, rowid)] > since
    }
}

/// Without `rowid`, the slot is that of the whole tree.
fn get_slot_index(tree: TreeId, rowid: Option<i64>) -> usize {
    FxBuildHasher.hash_one((tree, rowid)) as usize % SLOT_COUNT
}
