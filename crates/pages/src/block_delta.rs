//! The blocks in which a page differs from another one, its base.

use tenure_protocol::page::{PAGE_SIZE, Page};

/// One line of the processor's cache.
const BLOCK_SIZE: usize = PAGE_SIZE / u64::BITS as usize;
const MAX_BLOCK_COUNT: u32 = u64::BITS / 2;

type Block = [u8; BLOCK_SIZE];

pub(crate) struct BlockDelta {
    /// Has a bit for each of `blocks`, at that block's index in the page.
    mask: u64,
    blocks: Box<[Block]>,
}

impl BlockDelta {
    /// Returns `None` if most of `page` differs from `base`.
    pub fn compute(page: &Page, base: &Page) -> Option<Self> {
        let [blocks, base_blocks] = [page, base].map(|it| it.as_chunks::<BLOCK_SIZE>().0);
        let mask = (blocks.iter().zip(base_blocks).enumerate()).fold(0, |mask, (index, pair)| {
            mask | u64::from(are_different(pair.0, pair.1)) << index
        });
        (mask.count_ones() <= MAX_BLOCK_COUNT).then(|| Self::collect(mask, |index| &blocks[index]))
    }

    fn collect<'a>(mask: u64, get_block: impl Fn(usize) -> &'a Block) -> Self {
        let blocks = iter_indexes(mask).map(|index| *get_block(index)).collect();
        Self { mask, blocks }
    }

    fn find_block(&self, index: usize) -> Option<&Block> {
        let bit = 1 << index;
        (self.mask & bit != 0).then(|| &self.blocks[(self.mask & (bit - 1)).count_ones() as usize])
    }

    pub fn apply_to(&self, base: &mut Page) {
        let base_blocks = base.as_chunks_mut().0;
        for (index, block) in iter_indexes(self.mask).zip(&self.blocks) {
            base_blocks[index] = *block;
        }
    }

    /// `base_delta` describes the base, whose own base then takes its place.
    pub fn skip_base(&mut self, base_delta: &Self) {
        let mask = self.mask | base_delta.mask;
        if mask != self.mask {
            *self = Self::collect(mask, |index| {
                (self
                    .find_block(index)
                    .or_else(|| base_delta.find_block(index)))
                .expect("one of the masks has the index")
            });
        }
    }
}

/// Unlike `!=`, this does not call `memcmp`.
fn are_different(left: &Block, right: &Block) -> bool {
    let words = left.as_chunks().0.iter().zip(right.as_chunks().0);
    words.fold(0, |bits, (left, right)| {
        bits | u64::from_ne_bytes(*left) ^ u64::from_ne_bytes(*right)
    }) != 0
}

fn iter_indexes(mut mask: u64) -> impl Iterator<Item = usize> {
    (0..mask.count_ones()).map(move |_| {
        let index = mask.trailing_zeros() as usize;
        mask &= mask - 1;
        index
    })
}
