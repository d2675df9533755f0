//! The page requests in flight.
//!
//! A miss joins a request that already has its page. Otherwise it adds the page to a request that is
//! not sent yet, so the misses of one turn of the event loop share a message and a slot on the page
//! server.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared, WeakShared};
use tenure_protocol::messages::page_server::MAX_PAGES_PER_REQUEST;
use tenure_protocol::page::PageNumber;
use tenure_protocol::{Lsn, SqlError};

use crate::Storage;
use crate::cache::{PageCache, Version};

/// Every miss of a request waits for the slowest of its pages.
const MAX_BATCHED_MISS_COUNT: usize = 32;
/// The requests of a batch run in parallel on the page server, and each takes the writer's thread about 0.1 ms.
const BATCH_REQUEST_SIZE: usize = 64;

pub type FetchFuture = LocalBoxFuture<'static, Result<Rc<[Bytes]>, SqlError>>;

#[derive(Clone)]
pub struct PageMiss {
    pub number: PageNumber,
    pub version: Version,
    /// A new request also covers the missing pages among this many that follow.
    pub read_ahead_count: u32,
    /// Further pages that the statement is about to read, in ascending order.
    pub other_numbers: Vec<PageNumber>,
}

impl PageMiss {
    pub fn new(number: PageNumber, version: Version) -> Self {
        Self {
            number,
            version,
            read_ahead_count: 0,
            other_numbers: Vec::new(),
        }
    }

    /// Returns `None` if there are no `numbers`.
    pub(crate) fn from_pages(mut numbers: Vec<PageNumber>, version: Version) -> Option<Self> {
        numbers.sort_unstable();
        let miss = Self::new(numbers.pop()?, version);
        Some(Self {
            other_numbers: numbers,
            ..miss
        })
    }
}

pub struct PageRequest {
    pub version: Version,
    pub page_numbers: RefCell<Vec<PageNumber>>,
    /// The pages from this index on are read ahead.
    pub demanded_count: Cell<usize>,
    /// Set by the first miss that receives the response.
    pub is_installed: Cell<bool>,
    /// The page server must have ingested the log through this LSN.
    required_lsn: Cell<Lsn>,
    accepts_misses: Cell<bool>,
}

/// It ends with its last waiter.
struct Fetch {
    request: Rc<PageRequest>,
    future: WeakShared<FetchFuture>,
}

#[derive(Default)]
pub struct FetchTable {
    fetches: RefCell<Vec<Fetch>>,
    /// The highest `required_lsn` that a page server has answered.
    ingested_lsn: Cell<Lsn>,
}

impl FetchTable {
    pub fn record_response(&self, request: &PageRequest) {
        (self.ingested_lsn).update(|lsn| lsn.max(request.required_lsn.get()));
    }

    /// Returns a request that has the page, and the future of its response, whose first poll sends it.
    pub fn request_page(
        &self,
        cache: &PageCache,
        storage: &Rc<dyn Storage>,
        miss: &PageMiss,
    ) -> (Rc<PageRequest>, Shared<FetchFuture>) {
        let (number, version, read_ahead_count) =
            (miss.number, miss.version, miss.read_ahead_count);
        let mut fetches = self.fetches.borrow_mut();
        fetches.retain(|fetch| fetch.future.upgrade().is_some());
        let last_written_lsn = cache.get_last_written_lsn(number);
        let floor_lsn = cache.get_last_written_floor();
        let required_lsn = last_written_lsn.max(floor_lsn).min(version.lsn);
        let mut candidates = fetches.iter().filter(|fetch| {
            let Version {
                lsn, page_count, ..
            } = fetch.request.version;
            lsn == version.lsn || last_written_lsn <= lsn.min(version.lsn) && number <= page_count
        });
        let has_page = |fetch: &&Fetch| fetch.request.page_numbers.borrow().contains(&number);
        let fetch = candidates.clone().find(has_page).or_else(|| {
            candidates.find(|fetch| {
                read_ahead_count == 0 && self.try_add_miss(&fetch.request, number, required_lsn)
            })
        });
        if let Some(fetch) = fetch
            && let Some(future) = fetch.future.upgrade()
        {
            return (fetch.request.clone(), future);
        }

        let max_count = (cache.get_capacity() / 8).min(MAX_PAGES_PER_REQUEST - 1) as u32;
        let last_number = (version.page_count).min(number + read_ahead_count.min(max_count));
        // Reading ahead must not make the miss itself wait longer for ingest.
        let required_lsn = match read_ahead_count {
            0 => required_lsn,
            _ => required_lsn.max(self.ingested_lsn.get().min(version.lsn)),
        };
        let following_numbers = (number + 1..=last_number).filter(|&number| {
            !cache.contains_page(number, version.lsn)
                && cache.get_last_written_lsn(number).min(version.lsn) <= required_lsn
        });
        let page_numbers = [number].into_iter().chain(following_numbers).collect();
        let (request, future) =
            add_fetch(&mut fetches, storage, version, page_numbers, required_lsn);
        request.demanded_count.set(1);
        request.accepts_misses.set(read_ahead_count == 0);
        (request, future)
    }

    /// Like [`Self::request_page`], for a miss with other pages. All count as read ahead.
    pub fn request_batch(
        &self,
        cache: &PageCache,
        storage: &Rc<dyn Storage>,
        miss: PageMiss,
    ) -> Vec<(Rc<PageRequest>, Shared<FetchFuture>)> {
        let (mut page_numbers, version) = (miss.other_numbers, miss.version);
        page_numbers.push(miss.number);
        Vec::from_iter(page_numbers.chunks(BATCH_REQUEST_SIZE).map(|numbers| {
            let lsns = numbers.iter().map(|it| cache.get_last_written_lsn(*it));
            let required_lsn = lsns
                .fold(cache.get_last_written_floor(), Lsn::max)
                .min(version.lsn);
            add_fetch(
                &mut self.fetches.borrow_mut(),
                storage,
                version,
                numbers.to_vec(),
                required_lsn,
            )
        }))
    }

    /// Refuses a miss if it, or those of `request`, might then wait longer for ingest.
    fn try_add_miss(&self, request: &PageRequest, number: PageNumber, required_lsn: Lsn) -> bool {
        let (other_lsn, ingested_lsn) = (request.required_lsn.get(), self.ingested_lsn.get());
        let mut page_numbers = request.page_numbers.borrow_mut();
        let can_add = request.accepts_misses.get()
            && page_numbers.len() < MAX_BATCHED_MISS_COUNT
            && required_lsn <= request.version.lsn
            && required_lsn.max(ingested_lsn) == other_lsn.max(ingested_lsn);
        if can_add {
            page_numbers.push(number);
            request.demanded_count.set(page_numbers.len());
            request.required_lsn.set(required_lsn.max(other_lsn));
        }
        can_add
    }
}

fn add_fetch(
    fetches: &mut Vec<Fetch>,
    storage: &Rc<dyn Storage>,
    version: Version,
    page_numbers: Vec<PageNumber>,
    required_lsn: Lsn,
) -> (Rc<PageRequest>, Shared<FetchFuture>) {
    let request = Rc::new(PageRequest {
        version,
        page_numbers: RefCell::new(page_numbers),
        demanded_count: Cell::new(0),
        is_installed: Cell::new(false),
        required_lsn: Cell::new(required_lsn),
        accepts_misses: Cell::new(false),
    });
    let future = (send_request(request.clone(), storage.clone()).boxed_local()).shared();
    fetches.extend(future.downgrade().map(|future| Fetch {
        request: request.clone(),
        future,
    }));
    (request, future)
}

async fn send_request(
    request: Rc<PageRequest>,
    storage: Rc<dyn Storage>,
) -> Result<Rc<[Bytes]>, SqlError> {
    request.accepts_misses.set(false);
    let page_numbers = request.page_numbers.borrow().clone();
    let pages = storage.fetch_pages(
        page_numbers,
        request.version.lsn,
        request.required_lsn.get(),
    );
    pages.await.map(Rc::from)
}
