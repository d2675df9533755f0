//! How a query on a worker thread reads the pages of its snapshot.
//!
//! It looks in the [`PageDirectory`], then among the superseded versions that the writer's thread has sent it,
//! and only then asks that thread. The answer also publishes the cached pages around the missing one.
//!
//! A job on an executor has only the directory, and fails at once if that lacks a page.
//!
//! The pages that a query asks for ahead of their use are sent to it. It keeps those of its lookups while memory is
//! spare, so it fetches each only once even if together they exceed the cache.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tenure_protocol::page::{PAGE_SIZE, Page, PageNumber};
use tenure_protocol::{Lsn, SqlError};
use tenure_runtime::coroutine::suspend_until;
use tenure_runtime::memory::{MemoryAccount, Reservation};
use tenure_runtime::task::create_stop_error;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::cache::Version;
use crate::directory::PageDirectory;
use crate::fetch::PageMiss;
use crate::published::{SharedPages, SupersededPage};
use crate::read_ahead::ReadAhead;
use crate::stamped_page::{PageStamp, StampedPage};
use crate::store::PageStore;
use crate::task::PageTask;

/// Publishing this many takes the writer's thread about 10 µs, and longer if it must rebuild superseded versions.
const PAGES_PER_BLOCK: u32 = 256;
/// The limit on the pages that one query keeps until it ends or returns rows.
const MAX_RETAINED_SIZE: usize = 256 << 20;

pub enum PageRequest {
    /// With the minimum of its read-ahead. If the page had to be fetched, the reply has the start of that wait.
    Page(
        PageNumber,
        u32,
        oneshot::Sender<(StampedPage, Option<Instant>)>,
    ),
    /// The reply may omit pages.
    Batch(
        Vec<PageNumber>,
        oneshot::Sender<Vec<(PageNumber, StampedPage)>>,
    ),
}

/// What a batch of pages is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Retention {
    /// They are read once, before the next batch of a scan.
    Scan,
    /// They replace the lookups' previous batches, as far as those are not retained.
    NewLookups,
    FurtherLookups,
}

/// The pages of batches.
#[derive(Default)]
struct ReceivedPages {
    pages: FxHashMap<PageNumber, StampedPage>,
    scan_numbers: Vec<PageNumber>,
    unretained_numbers: Vec<PageNumber>,
    reservation: Option<Reservation>,
}

/// The worker's or executor's side.
pub struct RemotePages {
    lsn: Lsn,
    /// Absent if the cache has dropped it before `lsn`.
    directory: Option<Arc<PageDirectory>>,
    /// Absent on an executor.
    link: Option<Box<ProviderLink>>,
    pub(crate) max_lookahead_count: usize,
    pub hit_count: Cell<u64>,
}

/// How a worker reaches its [`PageProvider`], and what it has got from that.
struct ProviderLink {
    superseded_pages: RefCell<FxHashMap<PageNumber, SupersededPage>>,
    superseded_queue: RefCell<mpsc::UnboundedReceiver<SupersededPage>>,
    requests: mpsc::UnboundedSender<PageRequest>,
    received_pages: RefCell<ReceivedPages>,
}

/// The writer's side. Its owner keeps a snapshot open at its version.
pub struct PageProvider {
    store: Rc<PageStore>,
    version: Version,
    read_ahead: ReadAhead,
    /// The block whose superseded versions the worker has got last.
    last_block: Option<u32>,
    pub requests: mpsc::UnboundedReceiver<PageRequest>,
}

impl ProviderLink {
    fn find_page(&self, number: PageNumber) -> Option<StampedPage> {
        let mut pages = self.superseded_pages.borrow_mut();
        while let Ok(page) = self.superseded_queue.borrow_mut().try_recv() {
            pages.insert(page.number, page);
        }
        let page = pages.get(&number).map(|it| it.page.clone());
        page.or_else(|| self.received_pages.borrow().pages.get(&number).cloned())
    }
}

impl RemotePages {
    /// Reads the pages as of `lsn`. A read of one that `pages` lacks fails with [`create_stop_error`].
    pub fn from_shared(pages: SharedPages, lsn: Lsn) -> Self {
        Self {
            lsn,
            directory: Some(pages.0).filter(|it| it.has_lsn(lsn)),
            link: None,
            max_lookahead_count: 0,
            hit_count: Cell::new(0),
        }
    }

    /// Returns `None` if only the writer's thread can provide the page.
    pub fn find_page(&self, number: PageNumber) -> Option<StampedPage> {
        let page = (self.directory.as_ref()?.find_page(number, self.lsn))
            .or_else(|| self.link.as_ref()?.find_page(number))?;
        self.hit_count.update(|count| count + 1);
        Some(page)
    }

    /// Returns true only if the page has `stamp`. It is cheaper than [`Self::find_page`].
    pub(crate) fn has_stamp(&self, number: PageNumber, stamp: PageStamp) -> bool {
        let has_stamp =
            (self.directory.as_ref()).is_some_and(|it| it.is_head(number, self.lsn, stamp));
        self.hit_count.update(|count| count + u64::from(has_stamp));
        has_stamp
    }

    /// Follows a miss of `numbers`. Fails on an executor.
    fn get_link(&self, numbers: &[PageNumber]) -> Result<&ProviderLink, SqlError> {
        self.link.as_deref().ok_or_else(|| {
            if let Some(directory) = &self.directory {
                numbers.iter().for_each(|it| directory.record_miss(*it));
            }
            create_stop_error()
        })
    }

    /// Runs on a coroutine.
    pub(crate) fn read_page(&self, number: PageNumber) -> Result<StampedPage, SqlError> {
        (self.find_page(number)).map_or_else(|| Ok(self.request_page(number, 0)?.0), Ok)
    }

    /// Also returns the start of the page's fetch, if it needed one. Runs on a coroutine.
    pub(crate) fn request_page(
        &self,
        number: PageNumber,
        min_read_ahead_count: u32,
    ) -> Result<(StampedPage, Option<Instant>), SqlError> {
        let link = self.get_link(&[number])?;
        let (reply, page) = oneshot::channel();
        let _ = link
            .requests
            .send(PageRequest::Page(number, min_read_ahead_count, reply));
        suspend_until(page)?.map_err(|_| create_stop_error())
    }

    /// Runs on a coroutine.
    pub(crate) fn load_pages(
        &self,
        numbers: Vec<PageNumber>,
        retention: Retention,
        account: &Arc<MemoryAccount>,
    ) -> Result<(), SqlError> {
        let link = self.get_link(&numbers)?;
        let (reply, pages) = oneshot::channel();
        let _ = link.requests.send(PageRequest::Batch(numbers, reply));
        let pages = suspend_until(pages)?.map_err(|_| create_stop_error())?;
        link.received_pages
            .borrow_mut()
            .add_batch(pages, retention, account);
        Ok(())
    }
}

impl ReceivedPages {
    fn add_batch(
        &mut self,
        batch: Vec<(PageNumber, StampedPage)>,
        retention: Retention,
        account: &Arc<MemoryAccount>,
    ) {
        let numbers = match retention {
            Retention::Scan => &mut self.scan_numbers,
            _ => &mut self.unretained_numbers,
        };
        if retention != Retention::FurtherLookups {
            numbers
                .drain(..)
                .for_each(|number| drop(self.pages.remove(&number)));
        }
        let size = (self.pages.len() + batch.len()) * PAGE_SIZE;
        if retention == Retention::Scan || size > MAX_RETAINED_SIZE || !account.has_spare_memory() {
            numbers.extend(batch.iter().map(|(number, _)| *number));
        }
        self.pages.extend(batch);
        (self
            .reservation
            .get_or_insert_with(|| Reservation::new(account, 0)))
        .resize(size);
    }
}

impl PageProvider {
    pub(crate) fn open(store: &Rc<PageStore>, version: Version) -> (Self, RemotePages) {
        let (sender, requests) = mpsc::unbounded_channel();
        let (directory, superseded_queue) = store.cache.borrow_mut().add_remote_reader(version.lsn);
        let provider = Self {
            store: store.clone(),
            version,
            read_ahead: ReadAhead::default(),
            last_block: None,
            requests,
        };
        let link = ProviderLink {
            superseded_pages: RefCell::default(),
            superseded_queue: RefCell::new(superseded_queue),
            requests: sender,
            received_pages: RefCell::default(),
        };
        let pages = RemotePages {
            lsn: version.lsn,
            directory: Some(directory),
            link: Some(Box::new(link)),
            max_lookahead_count: store.cache.borrow().get_max_lookahead_count(),
            hit_count: Cell::new(0),
        };
        (provider, pages)
    }

    /// Fetches the pages that are not cached from storage, and counts that wait for `task`.
    pub async fn answer_request(
        &mut self,
        task: &dyn PageTask,
        request: PageRequest,
    ) -> Result<(), SqlError> {
        match request {
            PageRequest::Page(number, min_read_ahead_count, reply) => drop(
                reply.send(
                    self.provide_page(task, number, min_read_ahead_count)
                        .await?,
                ),
            ),
            PageRequest::Batch(numbers, reply) => {
                drop(reply.send(self.provide_batch(task, numbers).await?))
            }
        }
        Ok(())
    }

    async fn provide_batch(
        &self,
        task: &dyn PageTask,
        mut numbers: Vec<PageNumber>,
    ) -> Result<Vec<(PageNumber, StampedPage)>, SqlError> {
        let find_page =
            |number: &_| Some((*number, self.store.peek_cached(*number, self.version.lsn)?));
        let mut pages = Vec::new();
        numbers.retain(|number| find_page(number).map(|it| pages.push(it)).is_none());
        if let Some(miss) = PageMiss::from_pages(numbers.clone(), self.version) {
            self.wait_for_miss(task, miss).await?;
            pages.extend(numbers.iter().filter_map(find_page));
        }
        Ok(pages)
    }

    async fn wait_for_miss(&self, task: &dyn PageTask, miss: PageMiss) -> Result<Bytes, SqlError> {
        let started_at = Instant::now();
        task.count_wait();
        task.get_resources().usage.run_ticket.take();
        let data = self.store.load_page(miss).await?;
        task.record_page_wait(started_at);
        Ok(data)
    }

    async fn provide_page(
        &mut self,
        task: &dyn PageTask,
        number: PageNumber,
        min_read_ahead_count: u32,
    ) -> Result<(StampedPage, Option<Instant>), SqlError> {
        let (version, mut page, mut wait_start) = (self.version, None, None);
        let block = number / PAGES_PER_BLOCK;
        let mut numbers = block * PAGES_PER_BLOCK..=block * PAGES_PER_BLOCK + (PAGES_PER_BLOCK - 1);
        if !(self.store).read_cached(number, version.lsn, |it| page = Some(it.clone())) {
            let read_ahead_count = self.read_ahead.record_miss(number, min_read_ahead_count);
            let miss = PageMiss {
                read_ahead_count,
                ..PageMiss::new(number, version)
            };
            wait_start = Some(Instant::now());
            let data = self.wait_for_miss(task, miss).await?;
            page = <&Page>::try_from(&*data).ok().map(StampedPage::copy_from);
            numbers = number..=number.saturating_add(read_ahead_count);
        } else if self.last_block.replace(block) == Some(block) {
            // The budget of superseded pages is spent, or the page has lost its slot.
            numbers = number..=number;
        }
        (self.store.cache.borrow_mut()).publish_pages(numbers, version.lsn);
        Ok((
            page.expect("the store has checked the size of the page"),
            wait_start,
        ))
    }
}
