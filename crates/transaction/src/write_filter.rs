//! Shows quickly that the writes of a batch of commits affect none of a transaction's reads.
//!
//! It is a bitmap of hashes: one of each write's tree, and one of that tree with the start of the key.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;

use crate::{ReadSet, RowWrite, TreeId};

/// The size of a rowid's key.
const PREFIX_SIZE: usize = 9;
/// The largest batch sets about a tenth of the bits.
const WORD_COUNT: usize = 128;

#[derive(Default)]
pub struct WriteFilter {
    /// Empty, or [`WORD_COUNT`] words.
    words: Vec<u64>,
}

/// Returns the index of a word and the mask of a bit. `key` counts only if it has the whole prefix.
fn locate_bit(tree: TreeId, key: &[u8]) -> (usize, u64) {
    let hash = FixedState::default().hash_one((tree, key.get(..PREFIX_SIZE)));
    ((hash >> 6) as usize % WORD_COUNT, 1 << (hash % 64))
}

impl WriteFilter {
    pub fn add_writes(&mut self, writes: &[RowWrite]) {
        self.words.resize(WORD_COUNT, 0);
        for write in writes {
            for (index, mask) in [&[], &*write.key].map(|key| locate_bit(write.tree, key)) {
                self.words[index] |= mask;
            }
        }
    }

    /// Returns false only if no added write affects `reads`.
    pub fn may_affect(&self, reads: &ReadSet) -> bool {
        !self.words.is_empty()
            && reads.iter().any(|read| {
                let (index, mask) = locate_bit(read.tree, read.range.get_common_prefix());
                self.words[index] & mask != 0
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Key, KeyRange};

    #[test]
    fn filter_passes_each_affected_read_and_few_others() {
        let (mut filter, key) = (WriteFilter::default(), Key::from_rowid(1000));
        filter.add_writes(&[RowWrite {
            tree: TreeId(2),
            key: key.clone(),
            old_record: None,
            new_record: Some("a".into()),
            removal: None,
        }]);
        let may_affect = |tree, range| {
            let mut reads = ReadSet::default();
            reads.add_range(TreeId(tree), range);
            filter.may_affect(&reads)
        };
        let around_key = KeyRange {
            start: Key::from_rowid(990),
            end: Some(Key::from_rowid(1010)),
        };
        for range in [KeyRange::all(), KeyRange::with_prefix(&key), around_key] {
            assert!(may_affect(2, range.clone()) && !may_affect(3, range));
        }
        let is_passed =
            |rowid: &i64| may_affect(2, KeyRange::with_prefix(&Key::from_rowid(*rowid)));
        assert!((0..1000).filter(is_passed).count() < 5);
    }
}
