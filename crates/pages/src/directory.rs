//! The cached pages that other threads can read without the writer's thread.
//!
//! The [`PageDirectory`] is a direct-mapped table. A slot has the head version of one page, and superseded versions.
//! Only the writer's thread adds versions, and never blocks on another thread: it spins briefly for a locked slot, and
//! then invalidates the head with an atomic store. A superseded version stays true forever, so any thread may remove it late.

use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{OnceLock, RwLock, RwLockWriteGuard};

use smallvec::SmallVec;
use tenure_protocol::Lsn;
use tenure_protocol::page::PageNumber;
use tenure_runtime::locality::{prefetch_address_for_write, prefetch_for_write};

use crate::stamped_page::{PageStamp, StampedPage};

const SLOTS_PER_CHUNK: usize = 256;
/// No page has this stamp.
const NO_STAMP: u64 = 0;
/// No page has this number.
const NO_PAGE: PageNumber = 0;
/// A reader that is not descheduled holds a slot for less time than this many attempts take.
const MAX_LOCK_ATTEMPT_COUNT: usize = 256;
const MAX_MISS_COUNT: usize = 16;

/// A version that was current at `lsns`.
pub(crate) struct SupersededVersion {
    pub number: PageNumber,
    pub lsns: RangeInclusive<Lsn>,
    pub page: StampedPage,
}

#[derive(Default)]
struct Versions {
    head: Option<StampedPage>,
    /// In ascending order of their last LSNs.
    superseded: SmallVec<[SupersededVersion; 1]>,
}

#[derive(Default)]
#[repr(align(64))]
struct Slot {
    /// The stamp of the head version, or [`NO_STAMP`] while that is invalid. It is set only under the write lock,
    /// and cleared without it. The next two fields change only while it is cleared.
    head_stamp: AtomicU64,
    /// The first LSN at which the head version is known to be current.
    head_first_lsn: AtomicU64,
    head_number: AtomicU32,
    /// Another thread has read the head since the cache last considered evicting it.
    is_used: AtomicBool,
    versions: RwLock<Versions>,
}

/// Has its own cache line, since the fields around it are read for each page.
#[derive(Default)]
#[repr(align(64))]
struct Progress {
    /// The directory knows of every commit through this LSN.
    head_lsn: AtomicU64,
    has_miss: AtomicBool,
}

pub(crate) struct PageDirectory {
    /// Their count is a power of two.
    chunks: Box<[OnceLock<Box<[Slot]>>]>,
    progress: Progress,
    /// Pages that the writer's thread should publish again. A later one can overwrite an earlier one.
    missed_numbers: [AtomicU32; MAX_MISS_COUNT],
}

impl Slot {
    fn is_head(&self, number: PageNumber, lsn: Lsn, stamp: PageStamp) -> bool {
        let has_stamp = || self.head_stamp.load(Acquire) == u64::from(stamp);
        let is_head = has_stamp()
            && self.head_number.load(Acquire) == number
            && self.head_first_lsn.load(Acquire) <= lsn.0
            && has_stamp();
        if is_head && !self.is_used.load(Relaxed) {
            self.is_used.store(true, Relaxed);
        }
        is_head
    }

    fn has_head(&self, number: PageNumber) -> bool {
        self.head_stamp.load(Relaxed) != NO_STAMP && self.head_number.load(Relaxed) == number
    }

    fn try_lock(&self) -> Option<RwLockWriteGuard<'_, Versions>> {
        spin_for_lock(|| self.versions.try_write().ok())
    }
}

fn spin_for_lock<T>(try_lock: impl Fn() -> Option<T>) -> Option<T> {
    (0..MAX_LOCK_ATTEMPT_COUNT).find_map(|_| {
        let guard = try_lock();
        if guard.is_none() {
            std::hint::spin_loop();
        }
        guard
    })
}

impl Versions {
    fn find_superseded(&self, number: PageNumber, lsn: Lsn) -> Option<&SupersededVersion> {
        let start = self.superseded.partition_point(|it| *it.lsns.end() < lsn);
        (self.superseded[start..]
            .iter()
            .find(|it| it.number == number))
        .filter(|it| *it.lsns.start() <= lsn)
    }
}

impl PageDirectory {
    pub fn new(slot_count: usize, head_lsn: Lsn) -> Self {
        let chunk_count = slot_count.div_ceil(SLOTS_PER_CHUNK).next_power_of_two();
        let directory = Self {
            chunks: (0..chunk_count).map(|_| OnceLock::new()).collect(),
            progress: Progress::default(),
            missed_numbers: Default::default(),
        };
        directory.set_head_lsn(head_lsn);
        directory
    }

    /// Follows the changes of the record at `lsn`.
    pub fn set_head_lsn(&self, lsn: Lsn) {
        self.progress.head_lsn.store(lsn.0, Release);
    }

    /// Returns whether pages may be read at `lsn`. It stays false for a directory that the cache has dropped.
    pub fn has_lsn(&self, lsn: Lsn) -> bool {
        self.progress.head_lsn.load(Acquire) >= lsn.0
    }

    /// [`Self::has_lsn`] must have accepted `lsn`.
    pub fn find_page(&self, number: PageNumber, lsn: Lsn) -> Option<StampedPage> {
        let slot = self.find_slot(number)?;
        let versions = slot.versions.read().ok()?;
        (versions.head.as_ref())
            .filter(|page| slot.is_head(number, lsn, page.get_stamp()))
            .or_else(|| Some(&versions.find_superseded(number, lsn)?.page))
            .cloned()
    }

    /// Returns true only if [`Self::find_page`] would return the page with `stamp`. It takes no lock and changes no
    /// reference count, so the threads that read a page share its cache lines.
    pub fn is_head(&self, number: PageNumber, lsn: Lsn, stamp: PageStamp) -> bool {
        (self.find_slot(number)).is_some_and(|slot| slot.is_head(number, lsn, stamp))
    }

    pub fn find_superseded(&self, number: PageNumber, lsn: Lsn) -> Option<SupersededVersion> {
        let slot = self.find_slot(number)?;
        let versions = spin_for_lock(|| slot.versions.try_read().ok())?;
        let version = versions.find_superseded(number, lsn)?;
        Some(SupersededVersion {
            number,
            lsns: version.lsns.clone(),
            page: version.page.clone(),
        })
    }

    /// Returns whether another thread has read the page since the previous call.
    pub fn take_use(&self, number: PageNumber) -> bool {
        (self.find_slot(number))
            .is_some_and(|slot| slot.has_head(number) && slot.is_used.swap(false, Relaxed))
    }

    pub fn record_miss(&self, number: PageNumber) {
        self.missed_numbers[number as usize % MAX_MISS_COUNT].store(number, Relaxed);
        self.progress.has_miss.store(true, Release);
    }

    pub fn take_misses(&self) -> Vec<PageNumber> {
        let has_miss = &self.progress.has_miss;
        if !has_miss.load(Relaxed) || !has_miss.swap(false, Acquire) {
            return Vec::new();
        }
        let numbers = self.missed_numbers.iter();
        Vec::from_iter((numbers.map(|it| it.swap(NO_PAGE, Relaxed))).filter(|it| *it != NO_PAGE))
    }

    fn get_chunk(&self, number: PageNumber) -> &OnceLock<Box<[Slot]>> {
        &self.chunks[(number as usize / SLOTS_PER_CHUNK) & (self.chunks.len() - 1)]
    }

    fn find_slot(&self, number: PageNumber) -> Option<&Slot> {
        Some(&self.get_chunk(number).get()?[number as usize % SLOTS_PER_CHUNK])
    }

    /// Precedes a change of the page's slot.
    pub fn prefetch_slot(&self, number: PageNumber) {
        self.find_slot(number)
            .into_iter()
            .for_each(prefetch_for_write);
    }

    /// Follows [`Self::prefetch_slot`], and precedes the addition of a superseded version.
    pub fn prefetch_versions(&self, number: PageNumber) {
        if let Some(Ok(versions)) = self.find_slot(number).map(|it| it.versions.try_read()) {
            let end = versions.superseded.as_ptr_range().end;
            prefetch_address_for_write(end);
        }
    }

    pub fn has_head(&self, number: PageNumber) -> bool {
        (self.find_slot(number)).is_some_and(|slot| slot.has_head(number))
    }

    /// Must accompany each replacement of a cached page. `page` is its head version from `first_lsn` on. Readers
    /// find `superseded` from the same moment. Returns the slot's previous head, or `superseded` if the slot is locked.
    pub fn set_head(
        &self,
        number: PageNumber,
        (first_lsn, page): (Lsn, &StampedPage),
        superseded: Option<SupersededVersion>,
    ) -> Result<Option<StampedPage>, Option<SupersededVersion>> {
        let create_chunk = || (0..SLOTS_PER_CHUNK).map(|_| Slot::default()).collect();
        let chunk = self.get_chunk(number).get_or_init(create_chunk);
        let slot = &chunk[number as usize % SLOTS_PER_CHUNK];
        let versions = slot.try_lock();
        slot.head_stamp.store(NO_STAMP, Release);
        let Some(mut versions) = versions else {
            return Err(superseded);
        };
        let previous = versions.head.replace(page.clone());
        versions.superseded.extend(superseded);
        slot.head_number.store(number, Release);
        slot.head_first_lsn.store(first_lsn.0, Release);
        slot.head_stamp.store(page.get_stamp().into(), Release);
        Ok(previous)
    }

    /// Must accompany each removal of a cached page.
    pub fn remove_head(&self, number: PageNumber) {
        if let Some(slot) = self.find_slot(number).filter(|it| it.has_head(number)) {
            slot.head_stamp.store(NO_STAMP, Release);
            if let Some(mut versions) = slot.try_lock() {
                versions.head = None;
            }
        }
    }

    /// Removes the superseded version that ends at `last_lsn`. Returns `None` if its slot is locked, unless it `may_block`.
    pub fn remove_superseded(
        &self,
        (number, last_lsn): (PageNumber, Lsn),
        may_block: bool,
    ) -> Option<StampedPage> {
        let slot = self.find_slot(number)?;
        let mut versions =
            (slot.try_lock()).or_else(|| may_block.then(|| slot.versions.write().ok())?)?;
        let superseded = &mut versions.superseded;
        let index = (superseded.iter())
            .position(|it| it.number == number && *it.lsns.end() == last_lsn)
            .expect("the slot has each superseded version that the publisher has queued");
        let version = superseded.remove(index);
        if superseded.is_empty() {
            superseded.shrink_to_fit();
        }
        Some(version.page)
    }
}

#[cfg(test)]
mod tests {
    use tenure_protocol::page::ZERO_PAGE;

    use super::*;

    fn create_page(number: PageNumber, lsn: u64) -> StampedPage {
        let mut page = ZERO_PAGE;
        page[..4].copy_from_slice(&number.to_le_bytes());
        page[4..12].copy_from_slice(&lsn.to_le_bytes());
        StampedPage::copy_from(&page)
    }

    /// Each record writes two pages that share a slot, while two threads read them at recent LSNs.
    #[test]
    fn concurrent_readers_find_their_version_or_none() {
        const NUMBERS: [PageNumber; 2] = [7, 7 + SLOTS_PER_CHUNK as PageNumber];
        const LAST_LSN: u64 = 20_000;
        let directory = PageDirectory::new(1, Lsn(0));
        let read_pages = || {
            let (mut head_lsn, mut previous) = (0, create_page(0, 0));
            while head_lsn < LAST_LSN {
                head_lsn = directory.progress.head_lsn.load(Acquire);
                for (number, age) in NUMBERS.into_iter().flat_map(|it| [(it, 2), (it, 0)]) {
                    let lsn = head_lsn.saturating_sub(age);
                    let expected = create_page(number, lsn);
                    if directory.is_head(number, Lsn(lsn), previous.get_stamp()) {
                        assert!(*previous == *expected, "page {number} at {lsn}");
                    }
                    if let Some(page) = directory.find_page(number, Lsn(lsn)) {
                        assert!(*page == *expected, "page {number} at {lsn}");
                        previous = page;
                    }
                }
            }
        };
        std::thread::scope(|scope| {
            let _readers = [scope.spawn(read_pages), scope.spawn(read_pages)];
            let mut keys = std::collections::VecDeque::new();
            for lsn in 1..=LAST_LSN {
                for number in NUMBERS {
                    let superseded = SupersededVersion {
                        number,
                        lsns: Lsn(lsn - 1)..=Lsn(lsn - 1),
                        page: create_page(number, lsn - 1),
                    };
                    let head = (Lsn(lsn), &create_page(number, lsn));
                    if directory.set_head(number, head, Some(superseded)).is_ok() {
                        keys.push_back((number, Lsn(lsn - 1)));
                    }
                }
                directory.set_head_lsn(Lsn(lsn));
                while keys.len() > 8 && directory.remove_superseded(keys[0], false).is_some() {
                    keys.pop_front();
                }
            }
        });
    }

    #[test]
    fn locked_slot_loses_its_head() {
        let directory = PageDirectory::new(1, Lsn(2));
        let _ = directory.set_head(7, (Lsn(1), &create_page(7, 1)), None);
        let reader = directory.find_slot(7).unwrap().versions.read();
        let _ = directory.set_head(7, (Lsn(2), &create_page(7, 2)), None);
        drop(reader);
        assert!(directory.find_page(7, Lsn(2)).is_none());
    }
}
