//! The cached pages that worker threads can read without the writer's thread.
//!
//! The [`PageDirectory`] is a direct-mapped table of head versions. Only the writer's thread changes it, and
//! never waits for a reader: it invalidates a slot with an atomic store, and leaves a locked one unfilled.
//! A valid slot always has a page of the cache, so the directory keeps no memory alive by itself.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, OnceLock, RwLock};

use tenure_protocol::Lsn;
use tenure_protocol::page::PageNumber;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::stamped_page::StampedPage;

const SLOTS_PER_CHUNK: usize = 256;
const MAX_SLOT_COUNT: usize = 1 << 22;
/// No page has this number.
const NO_PAGE: PageNumber = 0;

#[derive(Default)]
struct Slot {
    /// The page of which `entry` is the head version. It is set only under the write lock, and cleared without it.
    number: AtomicU32,
    /// A worker has read the page since the cache last considered evicting it.
    is_used: AtomicBool,
    /// With the first LSN at which the page is known to be current.
    entry: RwLock<Option<(Lsn, StampedPage)>>,
}

pub struct PageDirectory {
    /// Their count is a power of two.
    chunks: Box<[OnceLock<Box<[Slot]>>]>,
}

impl PageDirectory {
    /// `lsn` must have been committed before the caller learned of it.
    pub fn find_page(&self, number: PageNumber, lsn: Lsn) -> Option<StampedPage> {
        let slot = self.find_slot(number)?;
        let entry = slot.entry.read().ok()?;
        let (first_lsn, page) = entry.as_ref()?;
        slot.is_used.store(true, Ordering::Relaxed);
        (*first_lsn <= lsn && slot.number.load(Ordering::Acquire) == number).then(|| page.clone())
    }

    /// Returns whether a worker has read the page since the previous call.
    pub(crate) fn take_use(&self, number: PageNumber) -> bool {
        (self.find_slot(number)).is_some_and(|slot| slot.is_used.swap(false, Ordering::Relaxed))
    }

    fn get_chunk(&self, number: PageNumber) -> &OnceLock<Box<[Slot]>> {
        &self.chunks[(number as usize / SLOTS_PER_CHUNK) & (self.chunks.len() - 1)]
    }

    fn find_slot(&self, number: PageNumber) -> Option<&Slot> {
        Some(&self.get_chunk(number).get()?[number as usize % SLOTS_PER_CHUNK])
            .filter(|slot| slot.number.load(Ordering::Acquire) == number)
    }

    /// `page` must be the cached head version.
    pub(crate) fn insert_page(&self, number: PageNumber, first_lsn: Lsn, page: &StampedPage) {
        let create_chunk = || (0..SLOTS_PER_CHUNK).map(|_| Slot::default()).collect();
        let chunk = self.get_chunk(number).get_or_init(create_chunk);
        let slot = &chunk[number as usize % SLOTS_PER_CHUNK];
        if let Ok(mut entry) = slot.entry.try_write() {
            *entry = Some((first_lsn, page.clone()));
            slot.number.store(number, Ordering::Release);
        }
    }

    /// Must accompany each removal or replacement of a cached page. Returns whether it was published.
    pub(crate) fn remove_page(&self, number: PageNumber) -> bool {
        let Some(slot) = self.find_slot(number) else {
            return false;
        };
        slot.number.store(NO_PAGE, Ordering::Release);
        if let Ok(mut entry) = slot.entry.try_write() {
            *entry = None;
        }
        true
    }
}

/// A version that one reader's snapshot has, and the head does not.
pub struct SupersededPage {
    pub number: PageNumber,
    pub page: StampedPage,
    _permit: OwnedSemaphorePermit,
}

/// The writer's side of a [`PageDirectory`].
pub(crate) struct PagePublisher {
    pub directory: Arc<PageDirectory>,
    /// Every cached page below this number has been inserted into the directory.
    pub first_unpublished_page: PageNumber,
    /// Each with the LSN of its snapshot.
    readers: Vec<(Lsn, mpsc::UnboundedSender<SupersededPage>)>,
    /// Bounds the superseded pages that all readers hold. They ask the writer's thread for any others.
    superseded_budget: Arc<Semaphore>,
}

impl PagePublisher {
    /// `capacity` is that of the cache, in pages.
    pub fn new(capacity: usize) -> Self {
        let slot_count = capacity.saturating_mul(2).min(MAX_SLOT_COUNT);
        let chunk_count = slot_count.div_ceil(SLOTS_PER_CHUNK).next_power_of_two();
        let chunks = (0..chunk_count).map(|_| OnceLock::new()).collect();
        Self {
            directory: Arc::new(PageDirectory { chunks }),
            first_unpublished_page: 0,
            readers: Vec::new(),
            superseded_budget: Arc::new(Semaphore::new(slot_count / 8)),
        }
    }

    pub fn has_readers(&self) -> bool {
        self.readers.iter().any(|(_, sender)| !sender.is_closed())
    }

    pub fn add_reader(&mut self, lsn: Lsn) -> mpsc::UnboundedReceiver<SupersededPage> {
        let (sender, receiver) = mpsc::unbounded_channel();
        self.readers.retain(|(_, sender)| !sender.is_closed());
        self.readers.push((lsn, sender));
        receiver
    }

    /// Sends `page` to the readers whose snapshots are in `lsns`.
    pub fn send_superseded_page(
        &self,
        number: PageNumber,
        lsns: RangeInclusive<Lsn>,
        page: &StampedPage,
    ) {
        for (lsn, sender) in &self.readers {
            if lsns.contains(lsn)
                && !sender.is_closed()
                && let Ok(_permit) = self.superseded_budget.clone().try_acquire_owned()
            {
                let page = page.clone();
                let _ = sender.send(SupersededPage {
                    number,
                    page,
                    _permit,
                });
            }
        }
    }
}
