//! Fills free room in the page cache with pages that no statement has asked for yet.
//!
//! The host chooses the candidates and reads them, so a prefetch never blocks a statement.

use bytes::Bytes;
use tenure_pages::PageCache;
use tenure_protocol::Lsn;
use tenure_protocol::page::{Page, PageNumber};

use crate::{Database, EngineError};

/// A read with the parameters of [`Storage::fetch_pages`](tenure_pages::Storage::fetch_pages).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Prefetch {
    pub page_numbers: Vec<PageNumber>,
    pub lsn: Lsn,
    pub last_written_lsn: Lsn,
}

impl Prefetch {
    pub(super) fn plan_read(
        cache: &PageCache,
        candidates: impl Iterator<Item = PageNumber>,
        max_count: usize,
    ) -> Option<Self> {
        let head = cache.get_head();
        let page_numbers: Vec<_> = candidates
            .filter(|number| (1..=head.page_count).contains(number))
            .filter(|number| !cache.contains_page(*number, head.lsn))
            .take(max_count.min(cache.get_free_page_count()))
            .collect();
        let get_written_lsn = |number: &PageNumber| cache.get_last_written_lsn(*number);
        Some(Self {
            last_written_lsn: page_numbers.iter().map(get_written_lsn).max()?,
            lsn: head.lsn,
            page_numbers,
        })
    }

    pub(super) fn install_pages(
        &self,
        cache: &mut PageCache,
        pages: &[Bytes],
    ) -> Result<(), EngineError> {
        for (&number, data) in self.page_numbers.iter().zip(pages) {
            <&Page>::try_from(&**data).map_err(|_| EngineError::InvalidPage {
                number,
                size: data.len(),
                page_count: cache.get_head().page_count,
            })?;
            cache.install_unused_page(number, self.lsn, data.clone());
        }
        Ok(())
    }
}

impl Database {
    /// Takes up to `max_count` uncached pages from `candidates`. Returns `None` if there are none,
    /// or if the cache is full.
    pub fn plan_prefetch(
        &self,
        candidates: impl Iterator<Item = PageNumber>,
        max_count: usize,
    ) -> Option<Prefetch> {
        Prefetch::plan_read(&self.shared.store.cache.borrow(), candidates, max_count)
    }

    /// Caches the result of `prefetch`, except for the pages that have changed since it was planned
    /// and those that do not fit.
    pub fn complete_prefetch(
        &self,
        prefetch: &Prefetch,
        pages: &[Bytes],
    ) -> Result<(), EngineError> {
        prefetch.install_pages(&mut self.shared.store.cache.borrow_mut(), pages)
    }
}
