//! Chooses which cached pages move before the switch, and which may follow it.
//!
//! Until a page has arrived, the new writer has to fetch it from a page server. So the colder pages
//! are deferred only from twice the depth that the load reaches in their order of use, which the old
//! writer observes while the hotter ones are copied. See `journal/decisions/handoff/handoff-cache-copy.md`.

use std::ops::{RangeInclusive, RangeToInclusive};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tenure_consensus::writer::Timestamp;
use tenure_engine::Database;
use tenure_protocol::messages::handoff::StatePart;
use tenure_protocol::page::{PageImage, PageNumber};

/// Copying this many pages occupies the shard for about a tenth of a millisecond.
const PAGES_PER_MESSAGE: usize = 64;
/// This many of the hottest pages always move before the switch.
const MIN_EARLY_PAGE_COUNT: usize = 1024;
/// Listing pages in their order of use cannot yield, so any further ones go in order of number.
const MAX_HOT_PAGE_COUNT: usize = 8192;
/// The number of recently used pages that show the load's depth.
const OBSERVED_PAGE_COUNT: usize = 512;
const MAX_LOOKUPS_PER_MESSAGE: usize = 4096;
/// After this long, and this much more for each page, a slow candidate goes without the remaining ones.
const MIN_EARLY_COPY_TIME: Duration = Duration::from_secs(3);
const EARLY_COPY_TIME_PER_PAGE: Duration = Duration::from_micros(100);

#[derive(Default)]
pub struct PageCopy {
    unsent_schema_pages: Vec<PageNumber>,
    /// The cache at the start of the copy, from the most recently used page on.
    hot_pages: Vec<PageNumber>,
    /// The index of each of `hot_pages`.
    depths: FxHashMap<PageNumber, usize>,
    /// The depth of the load is observed again once this many pages have been sent.
    early_count: usize,
    /// Of `hot_pages`.
    pub sent_count: usize,
    /// Present if the cache has more pages than those.
    scan: Option<CacheScan>,
    initial_miss_count: u64,
    /// The pages that have not been sent by this time are deferred.
    early_deadline: Timestamp,
}

/// A pass over all page numbers, for the cached pages that are not among the hottest.
struct CacheScan {
    page_numbers: RangeInclusive<PageNumber>,
    /// What is left of the candidate's cache.
    free_page_count: usize,
}

impl CacheScan {
    fn copy_next_pages(
        &mut self,
        engine: &Database,
        hot_pages: &FxHashMap<PageNumber, usize>,
    ) -> Option<Vec<PageImage>> {
        let max_count = PAGES_PER_MESSAGE.min(self.free_page_count);
        (max_count > 0 && !self.page_numbers.is_empty()).then(|| {
            let numbers = self.page_numbers.by_ref().take(MAX_LOOKUPS_PER_MESSAGE);
            let pages: Vec<_> = (numbers.filter(|number| !hot_pages.contains_key(number)))
                .flat_map(|number| engine.copy_cached_pages(&[number]))
                .take(max_count)
                .collect();
            self.free_page_count -= pages.len();
            pages
        })
    }
}

impl PageCopy {
    pub fn start(engine: &Database, cache_page_capacity: usize, now: Timestamp) -> Self {
        let hot_pages = engine.list_hot_pages(cache_page_capacity.min(MAX_HOT_PAGE_COUNT));
        let statistics = engine.get_statistics();
        let page_count = statistics.cached_page_count.min(cache_page_capacity);
        Self {
            scan: (hot_pages.len() == MAX_HOT_PAGE_COUNT && page_count > MAX_HOT_PAGE_COUNT).then(
                || CacheScan {
                    page_numbers: 1..=engine.get_page_count(),
                    free_page_count: cache_page_capacity - hot_pages.len(),
                },
            ),
            unsent_schema_pages: engine.list_schema_pages(),
            depths: hot_pages.iter().copied().zip(0..).collect(),
            early_count: MIN_EARLY_PAGE_COUNT,
            hot_pages,
            sent_count: 0,
            initial_miss_count: statistics.miss_count,
            early_deadline: now
                + MIN_EARLY_COPY_TIME
                + EARLY_COPY_TIME_PER_PAGE * page_count as u32,
        }
    }

    pub fn defer_all_pages(&mut self) {
        self.early_deadline = Timestamp::ZERO;
    }

    pub fn take_schema_part(&mut self, engine: &Database, now: Timestamp) -> Option<StatePart> {
        let numbers = &mut self.unsent_schema_pages;
        let numbers = Vec::from_iter(numbers.drain(..numbers.len().min(PAGES_PER_MESSAGE)));
        (!numbers.is_empty() && now < self.early_deadline)
            .then(|| StatePart::Pages(engine.copy_cached_pages(&numbers)))
    }

    pub fn take_early_part(&mut self, engine: &Database, now: Timestamp) -> Option<StatePart> {
        if now < self.early_deadline && self.sent_count >= self.early_count {
            let recent_pages = engine.list_hot_pages(OBSERVED_PAGE_COUNT);
            let miss_count = engine.get_statistics().miss_count - self.initial_miss_count;
            let unlisted_pages = self.scan.as_ref().map(|scan| ..=*scan.page_numbers.end());
            let depth = measure_depth(
                &self.depths,
                unlisted_pages,
                &recent_pages,
                miss_count as usize,
            );
            self.early_count = Some(depth.saturating_mul(2))
                .filter(|count| *count < self.hot_pages.len())
                .unwrap_or(usize::MAX);
            if self.sent_count >= self.early_count {
                self.early_deadline = now;
            }
        }
        if now >= self.early_deadline {
            return None;
        }
        self.copy_next_pages(engine).map(StatePart::Pages)
    }

    pub fn take_deferred_part(&mut self, engine: &Database) -> Option<StatePart> {
        Some(StatePart::DeferredPages {
            lsn: engine.get_head_lsn(),
            pages: self.copy_next_pages(engine)?,
        })
    }

    fn copy_next_pages(&mut self, engine: &Database) -> Option<Vec<PageImage>> {
        let mut chunks = self.hot_pages[self.sent_count..].chunks(PAGES_PER_MESSAGE);
        let Some(page_numbers) = chunks.next() else {
            return self.scan.as_mut()?.copy_next_pages(engine, &self.depths);
        };
        self.sent_count += page_numbers.len();
        Some(engine.copy_cached_pages(page_numbers))
    }
}

/// Returns the greatest of `depths`, the order of use at the start of the copy, that the load has used since.
/// `recent_pages` are now the most recently used. `unlisted_pages` may have been cached below all of `depths`.
///
/// Unused pages keep their order, so a page has been used if it now precedes one that was hotter. A load that has had
/// `miss_count` misses anyway may have as many again.
fn measure_depth(
    depths: &FxHashMap<PageNumber, usize>,
    unlisted_pages: Option<RangeToInclusive<PageNumber>>,
    recent_pages: &[PageNumber],
    miss_count: usize,
) -> usize {
    let (mut used_depths, mut min_later_depth) = (Vec::new(), usize::MAX);
    let mut unlisted_count = 0_usize;
    for number in recent_pages.iter().rev() {
        match depths.get(number) {
            Some(depth) if *depth > min_later_depth => used_depths.push(*depth),
            Some(depth) => min_later_depth = *depth,
            None => {
                unlisted_count += usize::from(unlisted_pages.is_some_and(|it| it.contains(number)))
            }
        }
    }
    // The fetched pages are unlisted too.
    used_depths.extend(std::iter::repeat_n(
        usize::MAX,
        unlisted_count.saturating_sub(miss_count),
    ));
    used_depths.sort_unstable();
    used_depths.into_iter().nth_back(miss_count).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn depth_is_that_of_the_coldest_page_that_was_used() {
        let depths = FxHashMap::from_iter((1..=5000).zip(1..));
        for (recent_pages, has_unlisted_pages, miss_count, expected) in [
            (&[1, 2, 3, 4][..], false, 0, 0),
            (&[1, 700, 65, 2, 3], false, 0, 700),
            // New pages, and fetched ones.
            (&[1, 9001, 9002, 2], true, 0, 0),
            (&[1, 6000, 2], false, 1, 0),
            (&[1, 6000, 2], true, 1, 0),
            (&[1, 6000, 2], true, 0, usize::MAX),
            (&[1, 4000, 6000, 6001, 2], true, 2, 0),
            (&[1, 4000, 300, 6000, 2], false, 1, 300),
        ] {
            let unlisted_pages = has_unlisted_pages.then_some(..=9000);
            let actual = measure_depth(&depths, unlisted_pages, recent_pages, miss_count);
            assert_eq!(actual, expected, "{recent_pages:?}");
        }
    }
}
