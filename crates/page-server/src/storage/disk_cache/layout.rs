//! Assigns ranges of the cache file to ranges of parts, and chooses the parts to evict. It does no I/O.
//!
//! Obsolete parts are evicted before the file grows, and then the least recently used ones that are not pinned.

use std::ops::Range;

use hashlink::LinkedHashMap;
use rangemap::{RangeMap, RangeSet};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::storage::PartId;

/// There is at most one part for this many bytes of capacity, which bounds the memory of the index.
const MIN_AVERAGE_PART_SIZE: u64 = 64 << 10;
const MIN_PART_LIMIT: u64 = 1024;

#[derive(Debug)]
pub struct Layout {
    capacity: u64,
    free_ranges: RangeSet<u64>,
    free_size: u64,
    /// In the order of eviction.
    parts: LinkedHashMap<PartId, CachedPart, FxBuildHasher>,
    pin_counts: FxHashMap<PartId, usize>,
    pinned_size: u64,
}

#[derive(Debug, Default)]
struct CachedPart {
    /// Maps offsets in the part to their wrapping difference from the positions in the file.
    shifts: RangeMap<u64, u64>,
    is_complete: bool,
    is_obsolete: bool,
}

fn shift_range(range: &Range<u64>, shift: u64) -> Range<u64> {
    range.start.wrapping_add(shift)..range.end.wrapping_add(shift)
}

impl CachedPart {
    /// Returns the file ranges of the cached bytes of `range`, in the order of the part.
    fn list_file_ranges(&self, range: &Range<u64>) -> Vec<Range<u64>> {
        let to_file_range = |(cached, shift): (&Range<u64>, &u64)| {
            let overlap = cached.start.max(range.start)..cached.end.min(range.end);
            shift_range(&overlap, *shift)
        };
        Vec::from_iter(self.shifts.overlapping(range).map(to_file_range))
    }
}

pub fn sum_range_sizes(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(|range| range.end - range.start).sum()
}

impl Layout {
    pub fn new(capacity: u64) -> Self {
        Self {
            capacity,
            free_ranges: RangeSet::from_iter((capacity > 0).then_some(0..capacity)),
            free_size: capacity,
            parts: LinkedHashMap::default(),
            pin_counts: FxHashMap::default(),
            pinned_size: 0,
        }
    }

    /// Returns the file ranges whose concatenation is `range` of `part`, if all of it is cached.
    pub fn find_range(&mut self, part: PartId, range: &Range<u64>) -> Option<Vec<Range<u64>>> {
        let cached = self.parts.to_back(&part)?;
        cached.is_obsolete = false;
        let file_ranges = cached.list_file_ranges(range);
        (sum_range_sizes(&file_ranges) == range.end - range.start).then_some(file_ranges)
    }

    pub fn is_complete(&self, part: PartId) -> bool {
        self.parts.get(&part).is_some_and(|it| it.is_complete)
    }

    /// Returns file ranges of `size` bytes in total, which the caller must insert or free.
    pub fn allocate_ranges(&mut self, size: u64) -> Option<Vec<Range<u64>>> {
        if size > self.capacity {
            return None;
        }
        self.evict_parts(size);
        if self.free_size < size {
            return None;
        }
        let (mut file_ranges, mut remaining_size) = (Vec::new(), size);
        while remaining_size > 0 {
            let free = self.free_ranges.first()?;
            let range = free.start..free.end.min(free.start + remaining_size);
            remaining_size -= range.end - range.start;
            self.free_ranges.remove(range.clone());
            file_ranges.push(range);
        }
        self.free_size -= size;
        Some(file_ranges)
    }

    pub fn free_ranges(&mut self, file_ranges: Vec<Range<u64>>) {
        self.free_size += sum_range_sizes(&file_ranges);
        self.free_ranges.extend(file_ranges);
    }

    /// Records that `file_ranges` hold `part` from `offset` on, in place of any earlier copy.
    pub fn insert_ranges(
        &mut self,
        part: PartId,
        mut offset: u64,
        file_ranges: Vec<Range<u64>>,
        is_complete: bool,
    ) {
        let mut cached = self.parts.remove(&part).unwrap_or_default();
        let end_offset = offset + sum_range_sizes(&file_ranges);
        self.free_ranges(cached.list_file_ranges(&(offset..end_offset)));
        for range in file_ranges {
            let shift = range.start.wrapping_sub(offset);
            let next_offset = offset + (range.end - range.start);
            cached.shifts.insert(offset..next_offset, shift);
            offset = next_offset;
        }
        cached.is_complete |= is_complete;
        cached.is_obsolete = false;
        self.parts.insert(part, cached);
    }

    pub fn mark_obsolete(&mut self, part: PartId) {
        if let Some(cached) = self.parts.to_front(&part) {
            cached.is_obsolete = true;
        }
    }

    /// Returns false if all pinned parts would then take more than `max_percent` of the capacity.
    pub fn try_pin(&mut self, part: PartId, size: u64, max_percent: u64) -> bool {
        let total_size = self.pinned_size + size.max(MIN_AVERAGE_PART_SIZE);
        let fits = total_size <= self.capacity / 100 * max_percent;
        if fits {
            self.pinned_size = total_size;
            *self.pin_counts.entry(part).or_default() += 1;
        }
        fits
    }

    pub fn unpin(&mut self, part: PartId, size: u64) {
        self.pinned_size -= size.max(MIN_AVERAGE_PART_SIZE);
        if let Some(count @ 2..) = self.pin_counts.remove(&part) {
            self.pin_counts.insert(part, count - 1);
        }
    }

    pub fn get_pinned_size(&self) -> u64 {
        self.pinned_size
    }

    fn evict_parts(&mut self, required_size: u64) {
        let max_part_count = (self.capacity / MIN_AVERAGE_PART_SIZE).max(MIN_PART_LIMIT) as usize;
        let mut evicted_size = 0;
        for _ in 0..self.parts.len() {
            let Some((&part, cached)) = self.parts.front() else {
                return;
            };
            let is_pinned = self.pin_counts.contains_key(&part);
            let is_full = self.free_size < required_size || self.parts.len() >= max_part_count;
            let is_reusable = cached.is_obsolete && !is_pinned && evicted_size < required_size;
            if !is_full && !is_reusable {
                return;
            }
            if is_pinned {
                self.parts.to_back(&part);
            } else {
                let file_ranges = cached.list_file_ranges(&(0..u64::MAX));
                evicted_size += sum_range_sizes(&file_ranges);
                self.free_ranges(file_ranges);
                self.parts.pop_front();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tenure_protocol::DatabaseId;

    use super::*;
    use crate::storage::ObjectId;

    const UNIT: u64 = MIN_AVERAGE_PART_SIZE;

    fn create_part(nonce: u64) -> PartId {
        let object = ObjectId {
            owner: DatabaseId(1),
            version: Default::default(),
            nonce,
        };
        PartId { object, index: 0 }
    }

    /// Returns the start of the part in the file.
    fn insert_part(layout: &mut Layout, nonce: u64) -> u64 {
        let file_ranges = layout.allocate_ranges(UNIT).unwrap();
        let position = file_ranges[0].start;
        layout.insert_ranges(create_part(nonce), 0, file_ranges, true);
        position
    }

    fn list_complete_parts(layout: &Layout) -> Vec<u64> {
        Vec::from_iter((0..100).filter(|nonce| layout.is_complete(create_part(*nonce))))
    }

    #[test]
    fn eviction_spares_pinned_and_recently_read_parts() {
        let mut layout = Layout::new(4 * UNIT);
        assert!(layout.try_pin(create_part(0), UNIT, 40));
        assert!(!layout.try_pin(create_part(2), UNIT, 40));
        for nonce in 0..20 {
            insert_part(&mut layout, nonce);
            layout.find_range(create_part(1), &(0..1));
        }
        assert_eq!(list_complete_parts(&layout), [0, 1, 18, 19]);
        layout.unpin(create_part(0), UNIT);
        (20..24).for_each(|nonce| _ = insert_part(&mut layout, nonce));
        assert_eq!(list_complete_parts(&layout), [20, 21, 22, 23]);
    }

    #[test]
    fn an_obsolete_part_is_replaced_before_the_file_grows() {
        let mut layout = Layout::new(100 * UNIT);
        (0..3).for_each(|nonce| _ = insert_part(&mut layout, nonce));
        layout.mark_obsolete(create_part(1));
        assert_eq!(insert_part(&mut layout, 3), UNIT);
        assert_eq!(list_complete_parts(&layout), [0, 2, 3]);
    }

    proptest! {
        #[test]
        fn overlapping_inserts_neither_leak_nor_mix_bytes(
            inserts in prop::collection::vec((0..4u64, 0..60u64, 1..40u64), 1..100),
        ) {
            let (mut layout, mut file) = (Layout::new(150), [(0, 0); 150]);
            for (nonce, offset, size) in inserts {
                let file_ranges = layout.allocate_ranges(size).unwrap();
                for (position, offset) in file_ranges.iter().cloned().flatten().zip(offset..) {
                    file[position as usize] = (nonce, offset);
                }
                layout.insert_ranges(create_part(nonce), offset, file_ranges, false);
                prop_assert!(layout.find_range(create_part(nonce), &(offset..offset + size)).is_some());
                let mut cached_size = 0;
                for (nonce, offset) in (0..4).flat_map(|it| (0..100).map(move |offset| (it, offset))) {
                    if let Some(ranges) = layout.find_range(create_part(nonce), &(offset..offset + 1)) {
                        prop_assert_eq!(file[ranges[0].start as usize], (nonce, offset));
                        cached_size += 1;
                    }
                }
                prop_assert_eq!(cached_size + layout.free_size, 150);
            }
        }
    }
}
