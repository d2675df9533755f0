//! How a query on a worker thread reads the pages of its snapshot.
//!
//! It looks in the [`PageDirectory`], then among the superseded versions that the writer's thread has sent it,
//! and only then asks that thread. The answer also publishes the cached pages around the missing one.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tenure_protocol::page::{Page, PageNumber};
use tenure_protocol::{Lsn, SqlError};
use tenure_runtime::coroutine::suspend_until;
use tenure_runtime::task::create_stop_error;
use tokio::sync::{mpsc, oneshot};

use crate::cache::Version;
use crate::fetch::PageMiss;
use crate::published::{PageDirectory, SupersededPage};
use crate::read_ahead::ReadAhead;
use crate::stamped_page::StampedPage;
use crate::store::PageStore;
use crate::task::PageTask;

/// Publishing this many takes the writer's thread about 10 µs, and longer if it must rebuild superseded versions.
const PAGES_PER_BLOCK: u32 = 256;

pub struct PageRequest {
    number: PageNumber,
    reply: oneshot::Sender<StampedPage>,
}

/// The worker's side.
pub struct RemotePages {
    lsn: Lsn,
    directory: Arc<PageDirectory>,
    superseded_pages: RefCell<FxHashMap<PageNumber, SupersededPage>>,
    superseded_queue: RefCell<mpsc::UnboundedReceiver<SupersededPage>>,
    requests: mpsc::UnboundedSender<PageRequest>,
    pub hit_count: Cell<u64>,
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

impl RemotePages {
    /// Returns `None` if only the writer's thread can provide the page.
    pub fn find_page(&self, number: PageNumber) -> Option<StampedPage> {
        let page = self.directory.find_page(number, self.lsn).or_else(|| {
            let mut pages = self.superseded_pages.borrow_mut();
            while let Ok(page) = self.superseded_queue.borrow_mut().try_recv() {
                pages.insert(page.number, page);
            }
            Some(pages.get(&number)?.page.clone())
        })?;
        self.hit_count.update(|count| count + 1);
        Some(page)
    }

    /// Runs on a coroutine.
    pub fn read_page(&self, number: PageNumber) -> Result<StampedPage, SqlError> {
        if let Some(page) = self.find_page(number) {
            return Ok(page);
        }
        let (reply, page) = oneshot::channel();
        let _ = self.requests.send(PageRequest { number, reply });
        suspend_until(page)?.map_err(|_| create_stop_error())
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
        let pages = RemotePages {
            lsn: version.lsn,
            directory,
            superseded_pages: RefCell::default(),
            superseded_queue: RefCell::new(superseded_queue),
            requests: sender,
            hit_count: Cell::new(0),
        };
        (provider, pages)
    }

    /// Fetches the page from storage if it is not cached, and counts that wait for `task`.
    pub async fn answer_request(
        &mut self,
        task: &dyn PageTask,
        request: PageRequest,
    ) -> Result<(), SqlError> {
        let (number, version, mut page) = (request.number, self.version, None);
        let block = number / PAGES_PER_BLOCK;
        let mut numbers = block * PAGES_PER_BLOCK..=block * PAGES_PER_BLOCK + (PAGES_PER_BLOCK - 1);
        if !(self.store).read_cached(number, version.lsn, |it| page = Some(it.clone())) {
            let read_ahead_count = self.read_ahead.record_miss(number);
            let miss = PageMiss {
                number,
                version,
                read_ahead_count,
            };
            let started_at = tokio::time::Instant::now();
            task.count_wait();
            task.get_resources().usage.run_ticket.take();
            let data = self.store.load_page(miss).await?;
            task.record_page_wait(started_at);
            page = <&Page>::try_from(&*data).ok().map(StampedPage::copy_from);
            numbers = number..=number.saturating_add(read_ahead_count);
        } else if self.last_block.replace(block) == Some(block) {
            // The budget of superseded pages is spent, or the page has lost its slot.
            numbers = number..=number;
        }
        (self.store.cache.borrow_mut()).publish_pages(numbers, version.lsn);
        let _ = (request.reply).send(page.expect("the store has checked the size of the page"));
        Ok(())
    }
}
