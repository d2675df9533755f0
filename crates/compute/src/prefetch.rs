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

use crate::context::ShardContext;
use crate::writer_handle::WriterHandle;

/// An indexed read and a write need no more.
const FREE_MISS_COUNT: usize = 8;
const MIN_RUNNING_REQUEST_COUNT: usize = 4;
const PAGES_PER_MISS: usize = 128;
/// Limits all prefetches of a shard to 100 MB/s, which takes about a fifth of its thread.
const TIME_PER_PAGE: Duration = Duration::from_micros(40);
/// Half of the reads that a page server runs for one database, so misses always find a slot.
const MAX_RUNNING_READ_COUNT: usize = 4;
/// Arbitrary pages are worth reading only if the database is at most this multiple of the cache.
const MAX_SWEPT_SIZE_FACTOR: usize = 2;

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

    /// Counts a fetch of `page_count` pages. A longer one is a scan, which has its own read-ahead.
    pub fn record_fetch(self: &Rc<Self>, page_count: usize) {
        let is_busy =
            |engine: Database| engine.count_running_requests() >= MIN_RUNNING_REQUEST_COUNT;
        if page_count == 1
            && self.candidates.borrow().is_some()
            && self.writer.get_engine().is_some_and(is_busy)
        {
            self.miss_count.update(|count| count + 1);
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

/// A failed read is not repeated: a statement that needs one of its pages fetches that page.
async fn run_read(prefetcher: Rc<Prefetcher>, prefetch: Prefetch) {
    let (context, writer) = (&prefetcher.context, &prefetcher.writer);
    let page_count = prefetch.page_numbers.len() as u32;
    let now = context.scheduler.get_time();
    let start_time = context.next_prefetch_at.get().max(now);
    (context.next_prefetch_at).set(start_time + TIME_PER_PAGE * page_count);
    tokio::time::sleep(start_time - now).await;
    if writer.is_engine_closed() {
        return;
    }
    match context.pages.prefetch_pages(writer, &prefetch).await {
        Ok(pages) => {
            metrics::counter!("tenure_compute_prefetched_pages_total")
                .increment(pages.len() as u64);
            let engine = writer.get_engine();
            if let Some(Err(error)) = engine.map(|it| it.complete_prefetch(&prefetch, &pages)) {
                tracing::warn!(database = %writer.database, %error, "cannot cache prefetched pages");
            }
        }
        Err(error) => tracing::debug!(database = %writer.database, %error, "a prefetch failed"),
    }

    prefetcher.running_read_count.update(|count| count - 1);
    prefetcher.start_reads();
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
