//! The page cache joined to [`Storage`]: misses become fetches, and commits become records.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::{Shared, try_join_all};
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::page::{PAGE_SIZE, Page, PageNumber};
use tenure_protocol::record::RecordBuilder;
use tenure_protocol::{Lsn, SqlError, SqlState};
use tenure_runtime::clock::get_unix_time_us;
use tenure_runtime::coroutine::record_work;
use tenure_runtime::limits::Limits;
use tenure_runtime::memory::free_memory;
use tenure_sql::schema::ScanResult;
use tokio::task::yield_now;

use crate::cache::{PageCache, Version};
use crate::fetch::{FetchFuture, FetchTable, PageMiss, PageRequest};
use crate::header::{HEADER_PAGE, read_form_record, write_form_record};
use crate::index_pages::IndexPages;
use crate::staging::StagedRun;
use crate::stamped_page::{StampedPage, copy_page};
use crate::{ExpiredPages, SharedPages, Storage, TaskAccessor};

/// The record of a smaller commit grows as needed, and is built without yielding.
const MIN_LARGE_COMMIT_PAGE_COUNT: usize = 128;

pub struct PreparedCommit {
    /// The version that the changed pages were derived from.
    pub(crate) base_lsn: Lsn,
    pub(crate) builder: RecordBuilder,
    /// In ascending order. It omits the staged pages that are not in memory.
    pub(crate) changed_pages: Vec<PageNumber>,
    pub(crate) page_count: u32,
    pub(crate) staged_run: Option<Box<StagedRun>>,
}

pub struct PageStore {
    pub cache: RefCell<PageCache>,
    pub storage: Rc<dyn Storage>,
    pub hit_count: Cell<u64>,
    pub miss_count: Cell<u64>,
    /// The holder of the write lock is appending staged records. Closing the database clears it.
    pub is_staging: Cell<bool>,
    pub(crate) last_staged_lsn: Cell<Option<Lsn>>,
    /// A larger commit is staged.
    pub(crate) max_record_size: usize,
    pub index_pages: IndexPages,
    fetches: FetchTable,
    pub(crate) task_accessor: TaskAccessor,
}

impl PageStore {
    pub fn new(
        cache: PageCache,
        storage: Rc<dyn Storage>,
        limits: &Limits,
        task_accessor: TaskAccessor,
    ) -> Self {
        Self {
            cache: RefCell::new(cache),
            storage,
            hit_count: Cell::new(0),
            miss_count: Cell::new(0),
            is_staging: Cell::new(false),
            last_staged_lsn: Cell::new(None),
            max_record_size: limits.spill_threshold_bytes / 8,
            index_pages: IndexPages::default(),
            fetches: FetchTable::default(),
            task_accessor,
        }
    }

    #[inline]
    pub fn get_head(&self) -> Version {
        self.cache.borrow().get_head()
    }

    /// Returns what an executor reads pages from, or `None` while the first calls are still publishing them.
    /// For some time after a call, it also has the superseded versions that open snapshots can read.
    pub fn share_pages(&self) -> Option<SharedPages> {
        self.cache.borrow_mut().share_pages()
    }

    /// The caller should have an executor drop the result.
    pub fn take_expired_pages(&self) -> Option<ExpiredPages> {
        self.cache.borrow_mut().take_expired_pages()
    }

    /// Passes the page as of `lsn` to `read`. Returns false on a miss.
    pub fn read_cached(
        &self,
        number: PageNumber,
        lsn: Lsn,
        read: impl FnOnce(&StampedPage),
    ) -> bool {
        let mut cache = self.cache.borrow_mut();
        let Some(page) = cache.read_page(number, lsn) else {
            return false;
        };
        self.hit_count.update(|count| count + 1);
        read(page);
        true
    }

    /// Like [`Self::read_cached`], for a read that only precedes the page's use.
    pub(crate) fn peek_cached(&self, number: PageNumber, lsn: Lsn) -> Option<StampedPage> {
        self.cache.borrow_mut().peek_page(number, lsn).cloned()
    }

    /// Fetches the page, and caches it with the others of its request and of `miss`.
    pub fn load_page(
        self: &Rc<Self>,
        miss: PageMiss,
    ) -> impl Future<Output = Result<Bytes, SqlError>> + use<> {
        self.miss_count.update(|count| count + 1);
        let (cache, store) = (self.cache.borrow(), self.clone());
        let number = miss.number;
        let fetches = match miss.other_numbers.is_empty() {
            true => vec![self.fetches.request_page(&cache, &self.storage, &miss)],
            false => self.fetches.request_batch(&cache, &self.storage, miss),
        };
        async move {
            // The yield lets the other requests of this turn add their misses.
            yield_now().await;
            let store = &store;
            let receive = |(request, response): (Rc<PageRequest>, Shared<FetchFuture>)| async move {
                let pages = response.await?;
                store.accept_response(&request, &pages)?;
                let index = (request.page_numbers.borrow().iter()).position(|it| *it == number);
                Ok::<_, SqlError>(index.map(|index| pages[index].clone()))
            };
            let pages = try_join_all(fetches.into_iter().map(receive)).await?;
            Ok((pages.into_iter().flatten().next()).expect("a request has the page"))
        }
    }

    fn accept_response(&self, request: &PageRequest, pages: &[Bytes]) -> Result<(), SqlError> {
        let page_numbers = request.page_numbers.borrow();
        if pages.len() != page_numbers.len() {
            let message = format!(
                "storage returned {} pages for a request of {}",
                pages.len(),
                page_numbers.len()
            );
            return Err(SqlError::new(SqlState::IO_ERROR, message));
        }
        if !request.is_installed.get() {
            let mut cache = self.cache.borrow_mut();
            for (index, (&number, data)) in page_numbers.iter().zip(pages.iter()).enumerate() {
                let (lsn, page) = (request.version.lsn, check_page_size(number, data)?);
                match index < request.demanded_count.get() {
                    true => cache.install_page(number, lsn, page),
                    false => cache.install_page_on_probation(number, lsn, page),
                }
            }
            request.is_installed.set(true);
            self.fetches.record_response(request);
        }
        Ok(())
    }

    /// Commits `pages`, which were derived from the version at `base_lsn`. Runs on a coroutine.
    pub fn commit_pages(
        &self,
        base_lsn: Lsn,
        pages: BTreeMap<PageNumber, StampedPage>,
        page_count: u32,
    ) -> Result<(), SqlError> {
        if pages.len() >= MIN_LARGE_COMMIT_PAGE_COUNT {
            self.with_task(|task| task.postpone_commit());
        }
        let commit = self.prepare_commit(base_lsn, pages.iter(), page_count)?;
        self.with_task(|task| task.begin_commit())
            .unwrap_or_else(|| {
                let message = "SQLite attempted a commit outside a request";
                Err(SqlError::new(SqlState::INTERNAL_ERROR, message))
            })?;
        self.publish_commit(commit, pages, || self.take_record_origin())
    }

    /// Returns the origin of the record that the current task commits.
    pub(crate) fn take_record_origin(&self) -> RecordOrigin {
        self.with_task(|task| task.take_record_origin())
            .unwrap_or_default()
    }

    /// Builds the record that turns the version at `base_lsn` into `pages` and `page_count`. It
    /// changes nothing, so it can yield and be interrupted. The caller holds the write lock.
    pub fn prepare_commit<'a>(
        &self,
        base_lsn: Lsn,
        pages: impl ExactSizeIterator<Item = (&'a PageNumber, &'a StampedPage)>,
        page_count: u32,
    ) -> Result<PreparedCommit, SqlError> {
        let commit = self.try_prepare_commit(base_lsn, pages, page_count, usize::MAX)?;
        Ok(commit.expect("the record has no size limit"))
    }

    /// Returns `None` if the record would exceed `max_size`.
    pub(crate) fn try_prepare_commit<'a>(
        &self,
        base_lsn: Lsn,
        pages: impl ExactSizeIterator<Item = (&'a PageNumber, &'a StampedPage)>,
        page_count: u32,
        max_size: usize,
    ) -> Result<Option<PreparedCommit>, SqlError> {
        let mut builder = RecordBuilder::new(get_unix_time_us(), page_count);
        if pages.len() >= MIN_LARGE_COMMIT_PAGE_COUNT {
            builder.reserve_pages(pages.len().min(max_size / PAGE_SIZE + 1));
        }
        let mut changed_pages = Vec::with_capacity(pages.len());
        for (&number, page) in pages {
            record_work(PAGE_SIZE)?;
            // A page that is not cached is logged whole, which is cheaper than fetching it.
            if builder.add_page(number, self.cache.borrow().get_head_page(number), page) {
                changed_pages.push(number);
            }
            if builder.get_size() > max_size {
                return Ok(None);
            }
        }
        Ok(Some(PreparedCommit {
            base_lsn,
            builder,
            changed_pages,
            page_count,
            staged_run: None,
        }))
    }

    /// Makes `commit` the new head and appends its record, unless it changes nothing. Fails if any
    /// page has changed since its base, which it would undo. `pages` are those from which it was prepared.
    /// `take_origin` is called only for a record.
    pub fn publish_commit(
        &self,
        mut commit: PreparedCommit,
        pages: impl IntoIterator<Item = (PageNumber, StampedPage)>,
        take_origin: impl FnOnce() -> RecordOrigin,
    ) -> Result<(), SqlError> {
        let head = self.get_head();
        head.check_base(commit.base_lsn)?;
        (self.index_pages).record_writes(|| commit.changed_pages.iter().copied());
        if let Some(run) = commit.staged_run.take() {
            return self.publish_staged_commit(commit, *run, pages, take_origin());
        }
        if commit.changed_pages.is_empty() && commit.page_count == head.page_count {
            return Ok(());
        }
        // The cache would evict these at once, and could not yield while it frees them.
        let excess_count =
            (commit.changed_pages.len()).saturating_sub(self.cache.borrow().get_capacity());
        let (mut changes, mut unused_pages) =
            (Vec::with_capacity(commit.changed_pages.len()), Vec::new());
        for (number, page) in pages {
            let mut page = Some(page);
            if commit.changed_pages.get(changes.len()) == Some(&number) {
                changes.push((
                    number,
                    page.take_if(|_| changes.len() >= excess_count || number == HEADER_PAGE),
                ));
            }
            unused_pages.extend(page);
        }
        let unused_count = unused_pages.len();
        free_memory(unused_pages, unused_count);
        self.cache.borrow_mut().stop_following();
        (self.cache.borrow_mut()).advance(head.lsn.next(), commit.page_count, changes);
        self.storage
            .append_record(commit.builder.finish(), take_origin());
        Ok(())
    }

    /// Commits a header that has `results`, if page 1 is cached. No session may hold the write lock.
    pub fn commit_scan_results(&self, results: Vec<ScanResult>) -> Result<(), SqlError> {
        let (head, cache) = (self.get_head(), self.cache.borrow());
        let Some(previous) = cache.get_head_page(HEADER_PAGE) else {
            return Ok(());
        };
        let (mut record, mut header) = (read_form_record(previous), copy_page(previous));
        results.into_iter().for_each(|it| record.add_result(it));
        write_form_record(&mut *header, record);
        drop(cache);
        let header = StampedPage::new(header);
        let commit = self.prepare_commit(
            head.lsn,
            [(&HEADER_PAGE, &header)].into_iter(),
            head.page_count,
        )?;
        self.publish_commit(commit, [(HEADER_PAGE, header)], || RecordOrigin::Internal)
    }

    pub fn append_empty_record(&self, origin: RecordOrigin) {
        let builder = RecordBuilder::new(get_unix_time_us(), self.get_head().page_count);
        self.append_unchanged_state(builder, origin);
    }

    /// Appends a record after which every page is as before.
    pub(crate) fn append_unchanged_state(&self, builder: RecordBuilder, origin: RecordOrigin) {
        let head = self.get_head();
        self.cache
            .borrow_mut()
            .advance(head.lsn.next(), head.page_count, []);
        self.storage.append_record(builder.finish(), origin);
    }
}

pub(crate) fn check_page_size(number: PageNumber, data: &[u8]) -> Result<&Page, SqlError> {
    data.try_into().map_err(|_| {
        let message = format!(
            "page {number} has {} bytes instead of {PAGE_SIZE}",
            data.len()
        );
        SqlError::new(SqlState::DATA_CORRUPTED, message)
    })
}
