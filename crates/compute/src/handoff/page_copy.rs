//! Chooses which cached pages move before the switch, and which may follow it.
//!
//! Until a page has arrived, the new writer has to fetch it from a page server. So the colder pages
//! are deferred only if the load is not using them, which the old writer observes while the hottest
//! are copied. See `journal/decisions/handoff/handoff-cache-copy.md`.

use std::ops::RangeInclusive;
use std::time::Duration;

use rustc_hash::FxHashSet;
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
const MAX_LOOKUPS_PER_MESSAGE: usize = 4096;
/// After this long, and this much more for each page, a slow candidate goes without the remaining ones.
const MIN_EARLY_COPY_TIME: Duration = Duration::from_secs(3);
const EARLY_COPY_TIME_PER_PAGE: Duration = Duration::from_micros(100);

#[derive(Default)]
pub struct PageCopy {
    unsent_schema_pages: Vec<PageNumber>,
    /// The cache at the start of the copy, from the most recently used page on.
    hot_pages: Vec<PageNumber>,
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
    hot_pages: FxHashSet<PageNumber>,
    /// What is left of the candidate's cache.
    free_page_count: usize,
}

impl CacheScan {
    fn copy_next_pages(&mut self, engine: &Database) -> Option<Vec<PageImage>> {
        let max_count = PAGES_PER_MESSAGE.min(self.free_page_count);
        (max_count > 0 && !self.page_numbers.is_empty()).then(|| {
            let numbers = self.page_numbers.by_ref().take(MAX_LOOKUPS_PER_MESSAGE);
            let pages: Vec<_> = (numbers.filter(|number| !self.hot_pages.contains(number)))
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
                    hot_pages: hot_pages.iter().copied().collect(),
                    free_page_count: cache_page_capacity - hot_pages.len(),
                },
            ),
            unsent_schema_pages: engine.list_schema_pages(),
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
        if now < self.early_deadline && self.sent_count == MIN_EARLY_PAGE_COUNT {
            let recent_pages = engine.list_hot_pages(PAGES_PER_MESSAGE);
            let miss_count = engine.get_statistics().miss_count - self.initial_miss_count;
            if can_defer_cold_pages(&self.hot_pages, &recent_pages, miss_count) {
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
            return self.scan.as_mut()?.copy_next_pages(engine);
        };
        self.sent_count += page_numbers.len();
        Some(engine.copy_cached_pages(page_numbers))
    }
}

/// `hot_pages` is the cache from the most recently used page on, as of the start of the copy.
/// `recent_pages` are now the most recently used, and `miss_count` misses have occurred since.
///
/// Any use of a page beyond the first message shows a wide working set, even if that page has been
/// copied. Such a load may still defer if it misses as often anyway.
fn can_defer_cold_pages(
    hot_pages: &[PageNumber],
    recent_pages: &[PageNumber],
    miss_count: u64,
) -> bool {
    let recent_pages: FxHashSet<_> = recent_pages.iter().collect();
    let colder_pages = hot_pages.iter().skip(PAGES_PER_MESSAGE);
    let reuse_count = colder_pages.filter(|number| recent_pages.contains(number));
    reuse_count.count() as u64 <= miss_count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cold_pages_are_deferred_unless_they_save_most_fetches() {
        let hot_pages = Vec::from_iter(1..=5000);
        for (recent_pages, miss_count, expected) in [
            (&[1, 2, 64][..], 0, true),
            (&[1, 5001], 0, true),
            (&[1, 65], 0, false),
            (&[1, 4000, 9000, 9001], 2, true),
            (&[1, 4000, 300, 9000], 1, false),
        ] {
            let actual = can_defer_cold_pages(&hot_pages, recent_pages, miss_count);
            assert_eq!(actual, expected, "{recent_pages:?}");
        }
    }
}
