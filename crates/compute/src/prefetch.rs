//! Warms the cache of a busy new writer in bulk, in proportion to its misses.
//!
//! A busy database that has failed over would otherwise pay a round trip for each page that it
//! uses. Most wakes need only a few pages though, and reading ahead for all of them would saturate
//! the shard. So only a miss among concurrent requests earns pages, about as many as a network
//! carries in one round trip. They come from the hot-page list first, and then from the rest of a
//! small database.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tenure_engine::{Database, Prefetch};
use tenure_protocol::messages::page_server::MAX_PAGES_PER_REQUEST;
use tenure_protocol::page::{PAGE_SIZE, PageNumber, StartupImage};
use tenure_rpc::Backoff;

use crate::context::ShardContext;
use crate::page_client::ReadError;
use crate::writer_handle::WriterHandle;

/// An indexed read and a write need no more.
const FREE_MISS_COUNT: usize = 8;
const MIN_RUNNING_REQUEST_COUNT: usize = 4;
/// A larger fetch is that of a scan or of many lookups, which read ahead by themselves.
const MAX_COUNTED_FETCH_SIZE: usize = 32;
const PAGES_PER_MISS: usize = 128;
/// Limits all prefetches of a shard to 100 MB/s, which takes about a fifth of its thread.
const TIME_PER_PAGE: Duration = Duration::from_micros(40);
/// Half of the reads that a page server runs for one database, so misses always find a slot.
const MAX_RUNNING_READ_COUNT: usize = 4;
/// Arbitrary pages are worth reading only if the database is at most this multiple of the cache.
const MAX_SWEPT_SIZE_FACTOR: usize = 2;
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(10));

pub struct Prefetcher {
    context: Rc<ShardContext>,
    writer: Rc<WriterHandle>,
    /// The pages not yet requested. `None` once they or the room in the cache have run out.
    candidates: RefCell<Option<Box<dyn Iterator<Item = PageNumber>>>>,
    miss_count: Cell<usize>,
    requested_page_count: Cell<usize>,
    running_read_count: Cell<usize>,
}

impl Prefetcher {
    pub fn new(context: &Rc<ShardContext>, writer: &Rc<WriterHandle>) -> Rc<Self> {
        Rc::new(Self {
            context: Rc::clone(context),
            writer: Rc::clone(writer),
            candidates: RefCell::default(),
            miss_count: Cell::new(0),
            requested_page_count: Cell::new(0),
            running_read_count: Cell::new(0),
        })
    }

    pub fn set_candidates(&self, image: &StartupImage, cache_size_bytes: usize) {
        let candidates = iter_candidates(image, cache_size_bytes / PAGE_SIZE);
        self.candidates.replace(Some(Box::new(candidates)));
    }

    pub fn record_fetch(self: &Rc<Self>, page_count: usize) {
        let is_busy =
            |engine: Database| engine.count_running_requests() >= MIN_RUNNING_REQUEST_COUNT;
        if page_count <= MAX_COUNTED_FETCH_SIZE
            && self.candidates.borrow().is_some()
            && self.writer.get_engine().is_some_and(is_busy)
        {
            self.miss_count.update(|count| count + page_count);
            self.start_reads();
        }
    }

    fn start_reads(self: &Rc<Self>) {
        while self.running_read_count.get() < MAX_RUNNING_READ_COUNT
            && let Some(prefetch) = self.plan_read()
        {
            self.running_read_count.update(|count| count + 1);
            tokio::task::spawn_local(run_read(Rc::clone(self), prefetch));
        }
    }

    fn plan_read(&self) -> Option<Prefetch> {
        let earned_count = self.miss_count.get().saturating_sub(FREE_MISS_COUNT) * PAGES_PER_MISS;
        let max_count = (earned_count - self.requested_page_count.get()).min(MAX_PAGES_PER_REQUEST);
        if max_count == 0 {
            return None;
        }
        let mut candidates = self.candidates.borrow_mut();
        let prefetch = (self.writer.get_engine()?).plan_prefetch(candidates.as_mut()?, max_count);
        match &prefetch {
            Some(Prefetch { page_numbers, .. }) => {
                (self.requested_page_count).update(|count| count + page_numbers.len());
            }
            None => *candidates = None,
        }
        prefetch
    }
}

async fn run_read(prefetcher: Rc<Prefetcher>, mut prefetch: Prefetch) {
    let (context, writer) = (&prefetcher.context, &prefetcher.writer);
    let mut backoff = RETRY_BACKOFF;
    while let Err(error) = fetch_and_cache_pages(context, writer, &prefetch).await {
        tracing::debug!(database = %writer.database, %error, "a prefetch failed");
        backoff.wait().await;
        let page_numbers = prefetch.page_numbers.into_iter();
        match (writer.get_engine())
            .and_then(|it| it.plan_prefetch(page_numbers, MAX_PAGES_PER_REQUEST))
        {
            Some(remainder) => prefetch = remainder,
            None => break,
        }
    }
    prefetcher.running_read_count.update(|count| count - 1);
    prefetcher.start_reads();
}

/// Charges `page_count` pages to the shard's rate limit, and waits until the earlier ones are within it.
pub async fn pace_prefetch(context: &ShardContext, page_count: usize) {
    let now = context.scheduler.get_time();
    let start_time = context.next_prefetch_at.get().max(now);
    (context.next_prefetch_at).set(start_time + TIME_PER_PAGE * page_count as u32);
    tokio::time::sleep(start_time - now).await;
}

async fn fetch_and_cache_pages(
    context: &ShardContext,
    writer: &WriterHandle,
    prefetch: &Prefetch,
) -> Result<(), ReadError> {
    pace_prefetch(context, prefetch.page_numbers.len()).await;
    if writer.is_engine_closed() {
        return Ok(());
    }
    let (source, peers) = (writer.get_log_source(), writer.get_page_servers());
    let pages = (context.pages.prefetch_pages(source, peers, prefetch)).await?;
    metrics::counter!("tenure_compute_prefetched_pages_total").increment(pages.len() as u64);
    if let Some(Err(error)) = (writer.get_engine()).map(|it| it.complete_prefetch(prefetch, &pages))
    {
        tracing::warn!(database = %writer.database, %error, "cannot cache prefetched pages");
    }
    Ok(())
}

fn iter_candidates(
    image: &StartupImage,
    cache_page_count: usize,
) -> impl Iterator<Item = PageNumber> + use<> {
    let is_small = image.page_count as usize <= MAX_SWEPT_SIZE_FACTOR * cache_page_count;
    let last_swept_number = if is_small { image.page_count } else { 0 };
    let hot_pages = BTreeSet::from_iter(image.hot_page_numbers.iter().copied());
    let other_pages = (1..=last_swept_number).filter(move |number| !hot_pages.contains(number));
    image
        .hot_page_numbers
        .clone()
        .into_iter()
        .chain(other_pages)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hot_pages_come_first_and_only_a_small_database_is_swept() {
        let image = StartupImage {
            page_count: 6,
            hot_page_numbers: vec![5, 2],
            ..StartupImage::default()
        };
        assert!(iter_candidates(&image, 3).eq([5, 2, 1, 3, 4, 6]));
        assert!(iter_candidates(&image, 2).eq([5, 2]));
    }
}
