//! Fetches the previous versions of a staged commit's pages that are no longer cached.
//!
//! A page without one is logged whole, so a small change to every row would store the table again. That is
//! correct too, so a fetch that fails, is slow or saves little only makes the next ones rarer.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tenure_protocol::SqlError;
use tenure_protocol::messages::page_server::MAX_PAGES_PER_REQUEST;
use tenure_protocol::page::{PAGE_SIZE, Page, PageNumber};
use tenure_protocol::staging::PageBitmap;
use tenure_runtime::coroutine::suspend_until;

use crate::cache::Version;
use crate::store::PageStore;

/// One request covers an aligned window of this many pages, so that the page server reads ahead.
const WINDOW_SIZE: u32 = MAX_PAGES_PER_REQUEST as u32;
/// Fewer pages take less time to log than to fetch.
const MIN_FETCH_PAGE_COUNT: usize = 32;
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_SKIPPED_WINDOW_COUNT: u32 = 127;

pub(crate) struct BasePages<'a> {
    store: &'a PageStore,
    /// The head before the first staged record.
    version: Version,
    changed_pages: &'a PageBitmap,
    /// The pages of the last fetched window.
    pages: BTreeMap<PageNumber, Bytes>,
    /// The total size of the deltas from `pages`.
    delta_size: usize,
    fetched_window: Option<u32>,
    next_window: u32,
    skipped_window_count: u32,
}

impl<'a> BasePages<'a> {
    pub fn new(store: &'a PageStore, changed_pages: &'a PageBitmap) -> Self {
        Self {
            store,
            version: store.get_head(),
            changed_pages,
            pages: BTreeMap::new(),
            delta_size: 0,
            fetched_window: None,
            next_window: 0,
            skipped_window_count: 0,
        }
    }

    /// Returns `None` if the page is cached or was not fetched. The numbers must ascend. Runs on a coroutine.
    pub fn fetch_page(&mut self, number: PageNumber) -> Result<Option<&Page>, SqlError> {
        let window = (number - 1) / WINDOW_SIZE;
        if self.fetched_window.take_if(|it| *it < window).is_some() {
            let image_size = std::mem::take(&mut self.pages).len() * PAGE_SIZE;
            self.skipped_window_count = match std::mem::take(&mut self.delta_size) {
                size if size < image_size / 2 => 0,
                _ => (2 * self.skipped_window_count + 1).min(MAX_SKIPPED_WINDOW_COUNT),
            };
            self.next_window = window + self.skipped_window_count;
        }
        if window >= self.next_window {
            self.next_window = window + 1;
            self.fetch_window(window)?;
        }
        Ok((self.pages.get(&number)).and_then(|page| page[..].try_into().ok()))
    }

    pub fn record_delta(&mut self, number: PageNumber, size: usize) {
        if self.pages.contains_key(&number) {
            self.delta_size += size;
        }
    }

    fn fetch_window(&mut self, window: u32) -> Result<(), SqlError> {
        let (cache, lsn) = (self.store.cache.borrow(), self.version.lsn);
        let numbers = (window * WINDOW_SIZE + 1..=self.version.page_count)
            .take(WINDOW_SIZE as usize)
            .filter(|it| self.changed_pages.contains(*it) && cache.get_head_page(*it).is_none());
        let numbers = Vec::from_iter(numbers);
        if numbers.len() < MIN_FETCH_PAGE_COUNT {
            return Ok(());
        }
        drop(cache);
        let fetch = (self.store.storage).fetch_pages(numbers.clone(), lsn, lsn);
        if let Ok(Ok(pages)) = suspend_until(tokio::time::timeout(FETCH_TIMEOUT, fetch))?
            && pages.len() == numbers.len()
        {
            self.pages = numbers.into_iter().zip(pages).collect();
        }
        self.fetched_window = Some(window);
        Ok(())
    }
}
