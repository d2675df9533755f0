//! The writer's side of the [`PageDirectory`].
//!
//! While executors read the directory, it also takes the place of the [`History`] for the versions that commits
//! supersede. Those stay whole, and count against the cache's capacity like the history's.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tenure_protocol::Lsn;
use tenure_protocol::page::PageNumber;
use tenure_runtime::memory::free_memory;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::directory::{PageDirectory, SupersededVersion};
use crate::history::History;
use crate::stamped_page::StampedPage;

const MAX_SLOT_COUNT: usize = 1 << 22;
/// The directory keeps superseded versions until this many records have followed its last use by an executor.
const SHARING_RECORD_COUNT: u64 = 256;
/// With this many visits for each new version, at most a third of the kept ones are visible to no snapshot.
const VISITS_PER_VERSION: usize = 3;
/// Lets the versions expire after the load has ended.
const MIN_VISIT_COUNT: usize = 8;

/// The writer's thread frees the expired pages by itself if no executor has taken this many.
const MAX_EXPIRED_PAGE_COUNT: usize = 4096;

/// Lets another thread read the cached pages at any snapshot, with [`RemotePages::from_shared`](crate::RemotePages::from_shared).
#[derive(Clone)]
pub struct SharedPages(pub(crate) Arc<PageDirectory>);

/// Versions that no snapshot needs. Dropping it frees them, which misses the processor's cache several times for each.
pub struct ExpiredPages {
    directory: Arc<PageDirectory>,
    /// Versions of the directory, by their last LSNs.
    keys: Vec<(PageNumber, Lsn)>,
    pages: Vec<StampedPage>,
}

impl ExpiredPages {
    fn new(directory: &Arc<PageDirectory>) -> Self {
        Self {
            directory: directory.clone(),
            keys: Vec::new(),
            pages: Vec::new(),
        }
    }

    fn free_pages(&mut self, may_block: bool) {
        self.keys.retain(|key| {
            let page = self.directory.remove_superseded(*key, may_block);
            page.map(|page| self.pages.push(page)).is_none()
        });
        let page_count = self.pages.len();
        free_memory(
            std::mem::take(&mut self.pages),
            if may_block { 0 } else { page_count },
        );
    }
}

impl Drop for ExpiredPages {
    fn drop(&mut self) {
        self.free_pages(true);
    }
}

/// A version that one reader's snapshot has, and the head does not.
pub struct SupersededPage {
    pub number: PageNumber,
    pub page: StampedPage,
    _permit: OwnedSemaphorePermit,
}

pub(crate) struct PagePublisher {
    pub directory: Arc<PageDirectory>,
    /// Every cached page below this number has been inserted into the directory.
    pub first_unpublished_page: PageNumber,
    /// The records before this LSN leave the versions that they supersede in the directory.
    sharing_end_lsn: Lsn,
    /// The directory's superseded versions, in the order of their next visits.
    version_keys: VecDeque<(PageNumber, RangeInclusive<Lsn>)>,
    visit_credit: usize,
    expired_pages: ExpiredPages,
    /// An executor has taken the previous `expired_pages`, and will probably take these too.
    is_freeing_deferred: bool,
    /// The version that the writer's thread has read last.
    last_read_page: Option<StampedPage>,
    /// Each with the LSN of its snapshot.
    readers: Vec<(Lsn, mpsc::UnboundedSender<SupersededPage>)>,
    /// Bounds the superseded pages that all readers hold. They ask the writer's thread for any others.
    superseded_budget: Arc<Semaphore>,
}

impl PagePublisher {
    /// `capacity` is that of the cache, in pages.
    pub fn new(capacity: usize, head_lsn: Lsn) -> Self {
        let slot_count = capacity.saturating_mul(2).min(MAX_SLOT_COUNT);
        let directory = Arc::new(PageDirectory::new(slot_count, head_lsn));
        Self {
            expired_pages: ExpiredPages::new(&directory),
            is_freeing_deferred: false,
            directory,
            first_unpublished_page: 0,
            sharing_end_lsn: Lsn::ZERO,
            version_keys: VecDeque::new(),
            visit_credit: 0,
            last_read_page: None,
            readers: Vec::new(),
            superseded_budget: Arc::new(Semaphore::new(slot_count / 8)),
        }
    }

    /// Frees it, on another thread if that would stall this one. `page_count` is that of the cache.
    pub fn free(self, page_count: usize) {
        let block_count = page_count + self.get_version_count();
        free_memory((self.expired_pages, self.directory), block_count);
    }

    pub fn share_pages(&mut self, head_lsn: Lsn) -> SharedPages {
        self.sharing_end_lsn = Lsn(head_lsn.0 + SHARING_RECORD_COUNT);
        SharedPages(self.directory.clone())
    }

    /// Returns whether the directory keeps the versions that the record at `lsn` supersedes.
    pub fn is_sharing(&self, lsn: Lsn) -> bool {
        lsn < self.sharing_end_lsn
    }

    pub fn get_version_count(&self) -> usize {
        self.version_keys.len() + self.expired_pages.keys.len()
    }

    pub fn take_expired_pages(&mut self) -> ExpiredPages {
        self.is_freeing_deferred = true;
        std::mem::replace(&mut self.expired_pages, ExpiredPages::new(&self.directory))
    }

    /// Like [`PageDirectory::set_head`]. It keeps `superseded` if that `is_visible`, and returns it if the slot is locked.
    pub fn replace_head(
        &mut self,
        head: (Lsn, &StampedPage),
        superseded: SupersededVersion,
        is_visible: bool,
    ) -> Option<SupersededVersion> {
        let key = (superseded.number, superseded.lsns.clone());
        let (mut superseded, expired_pages) = (Some(superseded), &mut self.expired_pages.pages);
        expired_pages.extend(superseded.take_if(|_| !is_visible).map(|it| it.page));
        match self.directory.set_head(key.0, head, superseded) {
            Ok(previous_head) => expired_pages.extend(previous_head),
            Err(superseded) => return superseded,
        }
        if is_visible {
            self.version_keys.push_back(key);
            self.visit_credit += VISITS_PER_VERSION;
        }
        None
    }

    pub fn find_version(&self, number: PageNumber, lsn: Lsn) -> Option<SupersededVersion> {
        (!self.version_keys.is_empty()).then(|| self.directory.find_superseded(number, lsn))?
    }

    pub fn read_version(&mut self, number: PageNumber, lsn: Lsn) -> Option<&StampedPage> {
        let version = self.find_version(number, lsn)?;
        Some(self.last_read_page.insert(version.page))
    }

    /// Starts with the versions that were added or visited last.
    pub fn iter_version_keys(&self) -> impl Iterator<Item = &(PageNumber, RangeInclusive<Lsn>)> {
        self.version_keys.iter().rev()
    }

    /// Removes some of the versions that no snapshot of `history` can read, and any beyond `max_count`.
    pub fn remove_versions(&mut self, history: &History, max_count: usize) {
        let excess_count = self.version_keys.len().saturating_sub(max_count);
        let visit_count = std::mem::take(&mut self.visit_credit).max(MIN_VISIT_COUNT);
        let expired = &mut self.expired_pages;
        for _ in 0..visit_count.max(excess_count).min(self.version_keys.len()) {
            let is_excess = self.version_keys.len() > max_count;
            let (number, lsns) = (self.version_keys.pop_front()).expect("the count is bounded");
            match is_excess || !history.is_visible(&lsns) {
                true => expired.keys.push((number, *lsns.end())),
                false => self.version_keys.push_back((number, lsns)),
            }
        }
        self.is_freeing_deferred &=
            expired.keys.len() + expired.pages.len() <= MAX_EXPIRED_PAGE_COUNT.min(max_count / 4);
        if !self.is_freeing_deferred {
            expired.free_pages(false);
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

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use tenure_protocol::page::PAGE_SIZE;
    use tenure_runtime::memory::NodeMemory;

    use super::*;
    use crate::{PageCache, RemotePages};

    const PAGE_COUNT: u32 = 40;

    fn create_cache(capacity: usize) -> PageCache {
        static NODE_MEMORY: NodeMemory = NodeMemory::new(usize::MAX, usize::MAX);
        PageCache::new(Lsn::ZERO, PAGE_COUNT, capacity * PAGE_SIZE, &NODE_MEMORY)
    }

    /// Commits random pages while snapshots open and close. Returns how many reads of those have missed.
    fn count_misses(seed: u64, capacity: usize) -> usize {
        let (random, mut cache) = (&mut SmallRng::seed_from_u64(seed), create_cache(capacity));
        let create_page = |byte| StampedPage::copy_from(&[byte; PAGE_SIZE]);
        // The first byte of each page at each LSN.
        let mut states = vec![[0; PAGE_COUNT as usize + 1]];
        (1..=PAGE_COUNT).for_each(|it| cache.install_page(it, Lsn::ZERO, &[0; PAGE_SIZE]));
        let (mut snapshots, mut miss_count) = (Vec::new(), 0);
        for lsn in (1..500).map(Lsn) {
            let pages = cache.share_pages().unwrap();
            let _expired_pages = random.random_bool(0.5).then(|| cache.take_expired_pages());
            snapshots.push(cache.get_head().lsn);
            cache.open_snapshot(cache.get_head().lsn);
            while snapshots.len() > random.random_range(0..12) {
                cache.close_snapshot(snapshots.remove(random.random_range(0..snapshots.len())));
            }
            let mut state = states[states.len() - 1];
            let numbers = Vec::from_iter((1..=PAGE_COUNT).filter(|_| random.random_bool(0.1)));
            (numbers.iter()).for_each(|it| state[*it as usize] = random.random());
            let changes = (numbers.iter()).map(|it| (*it, Some(create_page(state[*it as usize]))));
            cache.advance(lsn, PAGE_COUNT, changes);
            states.push(state);
            assert!(cache.get_cached_page_count() <= capacity);
            for lsn in (lsn.0.saturating_sub(20)..=lsn.0).map(Lsn) {
                let reader = RemotePages::from_shared(pages.clone(), lsn);
                for number in 1..=PAGE_COUNT {
                    let expected = states[lsn.0 as usize][number as usize];
                    let own_page = cache.read_page(number, lsn).cloned();
                    for page in [reader.find_page(number), own_page] {
                        miss_count += usize::from(page.is_none() && snapshots.contains(&lsn));
                        assert!(page.is_none_or(|it| it[0] == expected), "seed {seed}");
                    }
                }
            }
        }
        assert!(cache.get_cached_page_count() < 10 * PAGE_COUNT as usize);
        miss_count
    }

    #[test]
    fn open_snapshots_find_their_versions() {
        (0..4).for_each(|seed| assert_eq!(count_misses(seed, 10_000), 0));
    }

    #[test]
    fn small_cache_has_the_right_version_or_none() {
        (0..4).for_each(|seed| assert!(count_misses(seed, 32) > 0));
    }

    #[test]
    fn dropped_directory_has_no_later_version() {
        let mut cache = create_cache(100);
        cache.install_page(2, Lsn::ZERO, &[0; PAGE_SIZE]);
        let pages = cache.share_pages().unwrap();
        cache.stop_publishing();
        let page = StampedPage::copy_from(&[1; PAGE_SIZE]);
        cache.advance(Lsn(1), PAGE_COUNT, [(2, Some(page))]);
        assert!(
            RemotePages::from_shared(pages, Lsn(1))
                .find_page(2)
                .is_none()
        );
    }
}
