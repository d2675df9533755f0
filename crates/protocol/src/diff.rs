//! Finds the operations that turn one version of a page into the next.
//!
//! Most of what changes in an index page has only moved: an insert shifts the cell pointers, and a
//! split or a defragmentation shifts the cells. So a long changed range is looked up in the previous
//! version. `journal/decisions/storage/page-deltas.md` has the measurements.

use std::ops::Range;

use crate::page::{PAGE_SIZE, Page, ZERO_PAGE};
use crate::record::Operation;

const WORD_SIZE: usize = size_of::<u64>();
/// Unchanged spans are skipped in blocks of this size, which compile to vector comparisons.
const BLOCK_SIZE: usize = 64;
/// A copy within a changed range adds two operation headers, of 10 bytes together.
const MIN_COPY_SIZE: usize = 12;
/// A shorter range does not repay the time to index the page.
const MIN_INDEXED_RANGE_SIZE: usize = 128;
const INDEX_BITS: u32 = 11;

/// Passes the operations to `emit`, in the order of their offsets. They do not overlap.
pub fn diff_pages<'a>(base: &Page, current: &'a Page, mut emit: impl FnMut(Operation<'a>)) {
    let (mut index, mut offset) = (None, 0);
    while let Some(mut range) = find_change(base, current, offset) {
        offset = range.end.next_multiple_of(WORD_SIZE);
        // What fills unused space is usually new.
        if index.is_none()
            && range.len() >= MIN_INDEXED_RANGE_SIZE
            && base[range.clone()] != ZERO_PAGE[range.clone()]
        {
            index = Some(WordIndex::new(base));
        }
        while !range.is_empty() {
            let copy = (index.as_ref()).and_then(|index| index.find_copy(current, range.clone()));
            let (target, source) = copy.unwrap_or((range.end..range.end, 0));
            if range.start < target.start {
                emit(Operation::Write {
                    offset: range.start,
                    bytes: &current[range.start..target.start],
                });
            }
            if !target.is_empty() {
                emit(Operation::Copy {
                    offset: target.start,
                    source: source..source + target.len(),
                });
            }
            range.start = target.end;
        }
    }
}

fn read_word(page: &Page, offset: usize) -> Option<u64> {
    let word = page[offset..].first_chunk()?;
    Some(u64::from_le_bytes(*word))
}

/// Unlike `==`, this is not a call of `memcmp`.
fn is_equal_block(left: &[u8; BLOCK_SIZE], right: &[u8; BLOCK_SIZE]) -> bool {
    (0..BLOCK_SIZE).fold(0, |bits, index| bits | left[index] ^ right[index]) == 0
}

/// Returns the first changed byte range at or after the word-aligned `offset`. The range ends
/// before the next unchanged word, since a shorter gap would save less than an operation's header.
fn find_change(base: &Page, current: &Page, mut offset: usize) -> Option<Range<usize>> {
    let compute_difference = |offset| Some(read_word(base, offset)? ^ read_word(current, offset)?);
    while compute_difference(offset)? == 0 {
        offset += WORD_SIZE;
        while let Some(block) = base[offset..].first_chunk::<BLOCK_SIZE>()
            && current[offset..]
                .first_chunk()
                .is_some_and(|other| is_equal_block(block, other))
        {
            offset += BLOCK_SIZE;
        }
    }
    let start = offset + compute_difference(offset)?.trailing_zeros() as usize / 8;
    let mut end = start;
    while let Some(difference @ 1..) = compute_difference(offset) {
        offset += WORD_SIZE;
        end = offset - difference.leading_zeros() as usize / 8;
    }
    Some(start..end)
}

/// The offsets of a page's aligned words, by their hash. Any 15 consecutive bytes include one.
struct WordIndex<'a> {
    page: &'a Page,
    offsets: [u16; 1 << INDEX_BITS],
}

impl<'a> WordIndex<'a> {
    fn new(page: &'a Page) -> Self {
        let mut offsets = [0; _];
        for (index, word) in page.as_chunks().0.iter().enumerate() {
            offsets[hash_word(u64::from_le_bytes(*word))] = (index * WORD_SIZE) as u16;
        }
        Self { page, offsets }
    }

    /// Returns the first part of `current[range]` that is worth copying, and its offset in the
    /// indexed page.
    fn find_copy(&self, current: &Page, range: Range<usize>) -> Option<(Range<usize>, usize)> {
        let mut offset = range.start;
        while offset + WORD_SIZE <= range.end {
            let word = read_word(current, offset)?;
            let source = usize::from(self.offsets[hash_word(word)]);
            if read_word(self.page, source) == Some(word) {
                let is_equal = |(left, right): &(&u8, &u8)| left == right;
                let preceding = current[range.start..offset].iter().rev();
                let preceding = preceding.zip(self.page[..source].iter().rev());
                let following = current[offset..range.end].iter().zip(&self.page[source..]);
                let preceding_count = preceding.take_while(is_equal).count();
                let end = offset + following.take_while(is_equal).count();
                let target = offset - preceding_count..end;
                if target.len() >= MIN_COPY_SIZE {
                    return Some((target, source - preceding_count));
                }
            }
            // New data is skipped ever faster. An odd step still meets every alignment.
            offset += 1 + 2 * ((offset - range.start) / (PAGE_SIZE / 16));
        }
        None
    }
}

fn hash_word(word: u64) -> usize {
    (word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - INDEX_BITS)) as usize
}
