//! The pages that a transaction has read.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tenure_protocol::page::PageNumber;

/// A sparse bitmap, so that a scan of a 10 GB database takes about 1 MB.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ReadSet {
    words: FxHashMap<u32, u64>,
}

impl ReadSet {
    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    pub fn get_heap_size(&self) -> usize {
        self.words.capacity() * size_of::<(u32, u64)>()
    }

    pub fn clear(&mut self) {
        self.words.clear();
    }

    pub fn insert(&mut self, number: PageNumber) {
        *self.words.entry(number / u64::BITS).or_default() |= 1 << (number % u64::BITS);
    }

    pub fn iter_pages(&self) -> impl Iterator<Item = PageNumber> {
        self.words.iter().flat_map(|(index, word)| {
            (word.trailing_zeros()..u64::BITS - word.leading_zeros())
                .filter(move |bit| word >> bit & 1 == 1)
                .map(move |bit| index * u64::BITS + bit)
        })
    }
}
