//! How a view gets the committed pages that are not cached, one at a time or many at once.

use std::rc::Rc;

use bytes::Bytes;
use rustc_hash::FxHashSet;
use tenure_protocol::page::PageNumber;
use tenure_protocol::{Lsn, SqlError, SqlState};
use tenure_runtime::coroutine::suspend_until;
use tenure_runtime::task::create_stop_error;
use tokio::time::Instant;

use super::PageView;
use crate::store::check_page_size;
use crate::{PageMiss, RemotePages, Retention, StampedPage, Version};

#[derive(Default)]
pub(super) struct Probe {
    missing_numbers: FxHashSet<PageNumber>,
    is_read_skipped: bool,
}

impl PageView {
    /// Runs `read`, in which a read of a page that is not cached fails at once. Also returns those pages.
    pub fn run_probe<T>(&self, read: impl FnOnce() -> T) -> (T, Vec<PageNumber>) {
        self.probe.replace(Some(Probe::default()));
        let output = read();
        let numbers = self.probe.take().unwrap_or_default().missing_numbers;
        (output, Vec::from_iter(numbers))
    }

    pub fn count_probed_pages(&self) -> usize {
        (self.probe.borrow().as_ref()).map_or(0, |it| it.missing_numbers.len())
    }

    /// Counts those of the pages that are not cached among the results of the running probe.
    pub fn add_to_probe(&self, numbers: impl Iterator<Item = PageNumber>) {
        let numbers = Vec::from_iter(numbers.filter(|number| !self.has_page(*number)));
        if let Some(probe) = &mut *self.probe.borrow_mut() {
            probe.missing_numbers.extend(numbers);
        }
    }

    /// A miss of the first of `leaves` will fetch all of them.
    pub fn set_scanned_leaves(&self, leaves: Vec<PageNumber>) {
        self.scanned_leaves.replace(leaves);
    }

    /// Returns whether the last read failed only because it was part of a probe.
    pub fn take_skipped_read(&self) -> bool {
        (self.probe.borrow_mut().as_mut()).is_some_and(|it| std::mem::take(&mut it.is_read_skipped))
    }

    pub fn get_max_lookahead_count(&self) -> usize {
        match self.get_remote_pages() {
            Some(pages) => pages.max_lookahead_count,
            None => self.store.cache.borrow().get_max_lookahead_count(),
        }
    }

    /// Returns whether a read of the page would not wait.
    pub fn has_page(&self, number: PageNumber) -> bool {
        let version = self.get_base_version();
        !(1..=version.page_count).contains(&number) || self.peek_page(number, version.lsn).is_some()
    }

    /// Fetches those of the pages that are not cached. It fails like a read that misses. Runs on a coroutine.
    pub fn load_pages(
        &self,
        mut numbers: Vec<PageNumber>,
        retention: Retention,
    ) -> Result<(), SqlError> {
        numbers.retain(|number| !self.has_page(*number));
        if let Some(pages) = self.get_remote_pages() {
            let account = self
                .store
                .with_task(|it| it.get_resources().memory_account.clone());
            let started_at = Instant::now();
            pages.load_pages(numbers, retention, &account.ok_or_else(create_stop_error)?)?;
            self.store
                .with_task(|task| task.record_page_wait(started_at));
            return Ok(());
        }
        let miss = PageMiss::from_pages(numbers, self.get_base_version());
        miss.map_or(Ok(()), |miss| self.wait_for_miss(miss).map(drop))
    }

    pub(super) fn get_remote_pages(&self) -> Option<Rc<RemotePages>> {
        self.store.with_task(|it| it.get_remote_pages()).flatten()
    }

    fn peek_page(&self, number: PageNumber, lsn: Lsn) -> Option<StampedPage> {
        (self.store.peek_cached(number, lsn)).or_else(|| self.get_remote_pages()?.find_page(number))
    }

    pub(super) fn probe_page(&self, number: PageNumber, lsn: Lsn) -> Result<StampedPage, SqlError> {
        self.peek_page(number, lsn).ok_or_else(|| {
            if let Some(probe) = &mut *self.probe.borrow_mut() {
                probe.missing_numbers.insert(number);
                probe.is_read_skipped = true;
            }
            SqlError::new(SqlState::INTERNAL_ERROR, "a probe has skipped a page")
        })
    }

    /// Runs on a coroutine.
    pub(super) fn read_uncached_page(
        &self,
        number: PageNumber,
        version: Version,
        remote_pages: Option<Rc<RemotePages>>,
    ) -> Result<StampedPage, SqlError> {
        if let Some(page) = remote_pages.as_ref().and_then(|it| it.find_page(number)) {
            return Ok(page);
        }
        let mut min_read_ahead_count = 0;
        if self.scanned_leaves.borrow().first() == Some(&number) {
            let leaves = self.scanned_leaves.take();
            match measure_dense_run(&leaves) {
                Some(count) => min_read_ahead_count = count,
                None => self.load_pages(leaves, Retention::Scan)?,
            }
            if let Some(page) = self.peek_page(number, version.lsn) {
                return Ok(page);
            }
        }
        if let Some(pages) = remote_pages {
            let (page, wait_start) = pages.request_page(number, min_read_ahead_count)?;
            wait_start.and_then(|time| self.store.with_task(|task| task.record_page_wait(time)));
            return Ok(page);
        }
        let data = self.wait_for_miss(PageMiss {
            read_ahead_count: (self.read_ahead.borrow_mut())
                .record_miss(number, min_read_ahead_count),
            ..PageMiss::new(number, version)
        })?;
        check_page_size(number, &data).map(StampedPage::copy_from)
    }

    /// Fails if the task prefers to wait outside SQLite.
    fn wait_for_miss(&self, miss: PageMiss) -> Result<Bytes, SqlError> {
        if self.store.with_task(|task| task.try_defer_miss(&miss)) == Some(true) {
            return Err(create_stop_error());
        }
        let started_at = Instant::now();
        let page = suspend_until(self.store.load_page(miss))??;
        self.store
            .with_task(|task| task.record_page_wait(started_at));
        Ok(page)
    }
}

/// Returns how far the last of `leaves` is after the first, if they ascend and are most of that range. The page
/// server reads ahead of the requests for such ranges.
fn measure_dense_run(leaves: &[PageNumber]) -> Option<u32> {
    let distance = leaves.last()?.checked_sub(*leaves.first()?)?;
    (leaves.is_sorted() && distance as usize <= 2 * leaves.len()).then_some(distance)
}
