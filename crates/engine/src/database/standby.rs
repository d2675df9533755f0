//! A page cache that follows a log without an engine, and then becomes an engine's.
//!
//! Only the pages carry over. Everything else starts as after any other failover.

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use tenure_pages::{PageCache, Storage};
use tenure_protocol::Lsn;
use tenure_protocol::page::{PAGE_SIZE, PageImage, PageNumber, StartupImage};
use tenure_protocol::record::Record;

use super::create_cache;
use crate::{Database, DatabaseConfig, EngineError, Prefetch};

pub struct StandbyCache(PageCache);

impl StandbyCache {
    pub fn new(config: &DatabaseConfig, image: StartupImage) -> Self {
        let mut cache = create_cache(config, &image);
        for PageImage { number, data } in image.pages {
            cache.install_unused_page(number, image.lsn, data);
        }
        Self(cache)
    }

    pub fn get_head_lsn(&self) -> Lsn {
        self.0.get_head().lsn
    }

    pub fn get_used_bytes(&self) -> usize {
        self.0.get_cached_page_count() * PAGE_SIZE
    }

    /// Evicts the excess without yielding, so shrink a large cache in steps.
    pub fn set_size_bytes(&mut self, size_bytes: usize) {
        self.0.set_size_bytes(size_bytes);
    }

    /// Applies the record that follows the head. An error leaves the cache unchanged.
    pub fn apply_record(&mut self, record: &[u8]) -> Result<(), EngineError> {
        Ok(self.0.apply_record(&Record::decode(record)?)?)
    }

    /// See [`Database::plan_prefetch`].
    pub fn plan_prefetch(
        &self,
        candidates: impl Iterator<Item = PageNumber>,
        max_count: usize,
    ) -> Option<Prefetch> {
        Prefetch::plan_read(&self.0, candidates, max_count)
    }

    /// See [`Database::complete_prefetch`].
    pub fn complete_prefetch(
        &mut self,
        prefetch: &Prefetch,
        pages: &[Bytes],
    ) -> Result<(), EngineError> {
        prefetch.install_pages(&mut self.0, pages)
    }

    /// Evicts the pages of `range` that are not in `kept_numbers`, which is sorted, if the cache is
    /// at least three quarters full.
    pub fn evict_other_pages(&mut self, range: Range<PageNumber>, kept_numbers: &[PageNumber]) {
        if self.0.get_free_page_count() * 3 <= self.0.get_cached_page_count() {
            let is_unneeded = |number: &PageNumber| kept_numbers.binary_search(number).is_err();
            (range.filter(is_unneeded)).for_each(|number| self.0.evict_page(number));
        }
    }

    /// Returns whether the head is that of `image`, and each page that both have is equal.
    pub fn matches_image(&self, image: &StartupImage) -> bool {
        let head = self.0.get_head();
        let is_equal = |page: &PageImage| {
            (self.0.get_head_page(page.number)).is_none_or(|cached| cached[..] == page.data[..])
        };
        (head.lsn, head.page_count) == (image.lsn, image.page_count)
            && image.pages.iter().all(is_equal)
    }

    /// Like [`Database::open`], with these pages too.
    ///
    /// # Panics
    /// If the head is not `image.lsn`.
    pub fn open_database(
        self,
        config: DatabaseConfig,
        image: StartupImage,
        storage: Rc<dyn Storage>,
    ) -> Result<Database, EngineError> {
        assert_eq!(self.get_head_lsn(), image.lsn);
        let Self(mut cache) = self;
        cache.stop_following();
        cache.discard_history();
        cache.set_size_bytes(config.cache_size_bytes);
        Database::open_with_cache(config, image, storage, cache)
    }
}

impl Database {
    /// Returns the pages of `range` that are cached, without marking them as used.
    pub fn list_cached_pages(&self, range: impl Iterator<Item = PageNumber>) -> Vec<PageNumber> {
        let cache = self.shared.store.cache.borrow();
        (range.filter(|number| cache.get_head_page(*number).is_some())).collect()
    }
}
