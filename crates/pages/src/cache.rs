//! The versioned page cache: the database as of its head, and as of every open snapshot.
//!
//! Each cached page is current from its `first_lsn` through the head. A commit moves the version
//! that it replaces to the [`History`]. Nothing here is dirty, because a commit is in the log before
//! anything can evict its pages, so any page can go: one on [`Probation`], or else the least recently used.

use std::cell::Cell;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use hashlink::LinkedHashMap;
use hashlink::linked_hash_map::RawEntryMut;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use tenure_protocol::page::{PAGE_SIZE, Page, PageNumber, ZERO_PAGE};
use tenure_protocol::record::{Base, Record, RecordError};
use tenure_protocol::staging::{PageBitmap, RecordKind};
use tenure_protocol::{Lsn, SqlError, SqlState};
use tenure_runtime::memory::{CacheShare, NodeMemory, free_memory};
use tokio::sync::mpsc::UnboundedReceiver;

use crate::directory::{PageDirectory, SupersededVersion};
use crate::header::{HEADER_PAGE, has_schema_change};
use crate::history::{History, PageVersion};
use crate::last_written::LastWrittenLsns;
use crate::probation::Probation;
use crate::published::{ExpiredPages, PagePublisher, SharedPages, SupersededPage};
use crate::stamped_page::{StampedPage, copy_page};

const MIN_CAPACITY: usize = 8;
const MAX_LOOKAHEAD_COUNT: usize = 2048;
/// A cache that is being filled then grows to its final size, since a rehash cannot yield.
const MAX_REHASHED_PAGE_COUNT: usize = 10_000;
/// Bounds the time of one eviction.
const MAX_SPARED_PAGE_COUNT: usize = 64;
/// The history keeps the further pages of a commit whole, since comparing them cannot yield.
const MAX_COMPARED_PAGE_COUNT: usize = 512;
/// Publishing this many takes about 200 µs.
const MAX_PUBLISHED_PAGE_COUNT: u32 = 4096;

/// The state of the database after one record.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Version {
    pub lsn: Lsn,
    pub page_count: u32,
    /// The last record that may have changed the schema, or anything else on page 1 but its counters.
    pub schema_lsn: Lsn,
    /// The last record that may have changed any page.
    pub content_lsn: Lsn,
}

impl Version {
    /// Fails unless the pages at `base_lsn` are those of this version. Only a bug causes that.
    pub fn check_base(self, base_lsn: Lsn) -> Result<(), SqlError> {
        if (self.content_lsn..=self.lsn).contains(&base_lsn) {
            return Ok(());
        }
        let lsn = self.lsn;
        let message = format!(
            "a transaction at LSN {lsn} holds pages of LSN {base_lsn}, and was rolled back"
        );
        Err(SqlError::new(SqlState::INTERNAL_ERROR, message))
    }
}

struct CachedPage {
    /// At or after the page's last write.
    first_lsn: Lsn,
    data: StampedPage,
    /// How many more reads end its probation.
    probation_read_count: u8,
}

impl CachedPage {
    fn new(first_lsn: Lsn, data: StampedPage) -> Self {
        Self {
            first_lsn,
            data,
            probation_read_count: 0,
        }
    }
}

pub struct PageCache {
    head: Version,
    /// From least to most recently used.
    pages: LinkedHashMap<PageNumber, CachedPage, FxBuildHasher>,
    /// The limit on `pages` and the history's versions together.
    capacity: usize,
    share: CacheShare,
    /// The part of `capacity` that holds spilled pages instead.
    reserved_count: Rc<Cell<usize>>,
    probation: Probation,
    history: History,
    /// For the pages that are not cached.
    last_written_lsns: LastWrittenLsns,
    /// For all pages, since there last was no open snapshot. A candidate extends it with that of its
    /// predecessor, and so knows which of its pages an older snapshot can read.
    recent_writes: LastWrittenLsns,
    /// Present from the first query on a worker thread until the database is idle.
    publisher: Option<Box<PagePublisher>>,
}

impl PageCache {
    pub fn new(
        lsn: Lsn,
        page_count: u32,
        size_bytes: usize,
        node_memory: &'static NodeMemory,
    ) -> Self {
        let capacity = (size_bytes / PAGE_SIZE).max(MIN_CAPACITY);
        Self {
            head: Version {
                lsn,
                page_count,
                schema_lsn: lsn,
                content_lsn: lsn,
            },
            pages: LinkedHashMap::default(),
            capacity,
            share: CacheShare::new(node_memory),
            reserved_count: Rc::default(),
            probation: Probation::default(),
            history: History::new(capacity / 4),
            last_written_lsns: LastWrittenLsns::new(lsn),
            recent_writes: LastWrittenLsns::new(lsn),
            publisher: None,
        }
    }

    pub fn get_head(&self) -> Version {
        self.head
    }

    pub fn get_capacity(&self) -> usize {
        self.capacity
    }

    pub fn set_size_bytes(&mut self, size_bytes: usize) {
        self.capacity = (size_bytes / PAGE_SIZE).max(MIN_CAPACITY);
        self.evict_excess_pages();
    }

    pub fn get_cached_page_count(&self) -> usize {
        let shared_count = (self.publisher.as_ref()).map_or(0, |it| it.get_version_count());
        self.pages.len() + self.history.get_version_count() + shared_count
    }

    /// Returns how many more pages fit without an eviction.
    pub fn get_free_page_count(&self) -> usize {
        (self.get_max_page_count()).saturating_sub(self.get_cached_page_count())
    }

    /// Returns how many pages one statement may fetch before it reads them.
    pub fn get_max_lookahead_count(&self) -> usize {
        (self.get_max_page_count() / 8).min(MAX_LOOKAHEAD_COUNT)
    }

    fn get_max_page_count(&self) -> usize {
        let total_count = self.share.get_max_page_count().min(self.capacity);
        (total_count.saturating_sub(self.reserved_count.get())).max(MIN_CAPACITY)
    }

    pub(crate) fn get_reserved_count(&self) -> &Rc<Cell<usize>> {
        &self.reserved_count
    }

    pub(crate) fn get_max_reserved_count(&self) -> usize {
        self.share.get_max_page_count().min(self.capacity) / 2
    }

    pub fn get_oldest_snapshot_lsn(&self) -> Option<Lsn> {
        self.history.get_oldest_snapshot_lsn()
    }

    pub fn find_snapshot_lsn_from(&self, min_lsn: Lsn) -> Option<Lsn> {
        self.history.find_snapshot_lsn_from(min_lsn)
    }

    pub fn open_snapshot(&mut self, lsn: Lsn) {
        self.history.add_snapshot(lsn);
    }

    pub fn close_snapshot(&mut self, lsn: Lsn) {
        self.history.remove_snapshot(lsn);
    }

    /// Returns the page as of `lsn`, and marks it as recently used.
    pub fn read_page(&mut self, number: PageNumber, lsn: Lsn) -> Option<&StampedPage> {
        self.find_page(number, lsn, 1)
    }

    /// Like [`Self::read_page`], but it does not count toward the end of the page's probation.
    pub(crate) fn peek_page(&mut self, number: PageNumber, lsn: Lsn) -> Option<&StampedPage> {
        self.find_page(number, lsn, 0)
    }

    fn find_page(&mut self, number: PageNumber, lsn: Lsn, read_count: u8) -> Option<&StampedPage> {
        let head = match self.pages.raw_entry_mut().from_key(&number) {
            RawEntryMut::Occupied(mut entry)
                if entry.get().first_lsn <= lsn || self.recent_writes.get(number) <= lsn =>
            {
                entry.to_back();
                let page = entry.into_mut();
                page.probation_read_count = page.probation_read_count.saturating_sub(read_count);
                return Some(&page.data);
            }
            RawEntryMut::Occupied(entry) => Some(&entry.into_mut().data),
            RawEntryMut::Vacant(_) => None,
        };
        (self.history.read_page(number, lsn, head))
            .or_else(|| self.publisher.as_mut()?.read_version(number, lsn))
    }

    /// Returns what a worker thread needs to read the snapshot at `lsn`.
    pub(crate) fn add_remote_reader(
        &mut self,
        lsn: Lsn,
    ) -> (Arc<PageDirectory>, UnboundedReceiver<SupersededPage>) {
        let publisher = self.get_publisher();
        (publisher.directory.clone(), publisher.add_reader(lsn))
    }

    fn get_publisher(&mut self) -> &mut PagePublisher {
        let create_publisher = || Box::new(PagePublisher::new(self.capacity, self.head.lsn));
        self.publisher.get_or_insert_with(create_publisher)
    }

    /// Returns `None` until repeated calls have published all cached pages. Also publishes those that a reader has missed.
    pub(crate) fn share_pages(&mut self) -> Option<SharedPages> {
        let head_lsn = self.head.lsn;
        if self.get_publisher().first_unpublished_page < PageNumber::MAX
            && !self.publish_next_pages()
        {
            return None;
        }
        let pages = self.get_publisher().share_pages(head_lsn);
        for number in pages.0.take_misses() {
            self.publish_pages(number..=number, head_lsn);
        }
        Some(pages)
    }

    pub(crate) fn take_expired_pages(&mut self) -> Option<ExpiredPages> {
        self.publisher.as_mut().map(|it| it.take_expired_pages())
    }

    /// Precedes [`Self::advance`] with `changes` of another thread, so that its misses in the processor's cache overlap.
    pub(crate) fn prefetch_changes(&self, changes: &[(PageNumber, StampedPage)]) {
        for (number, page) in changes {
            page.prefetch_count();
            (self.publisher.iter()).for_each(|it| it.directory.prefetch_slot(*number));
        }
        for (number, _) in changes {
            let first_lsn = self.pages.get(number).map(|it| it.first_lsn);
            std::hint::black_box((first_lsn, self.recent_writes.get(*number)));
        }
        if let Some(publisher) = &self.publisher {
            (changes.iter()).for_each(|(number, _)| publisher.directory.prefetch_versions(*number));
        }
    }

    /// Publishes a bounded number of further pages, and returns whether all are published. From then on, so is
    /// each page that joins the cache, and another thread seldom has to ask for one.
    fn publish_next_pages(&mut self) -> bool {
        let (head, publisher) = (self.head, self.get_publisher());
        let first_number = publisher.first_unpublished_page;
        let end = first_number.saturating_add(MAX_PUBLISHED_PAGE_COUNT);
        let is_complete = end > head.page_count;
        publisher.first_unpublished_page = if is_complete { PageNumber::MAX } else { end };
        self.publish_pages(first_number..=head.page_count.min(end - 1), head.lsn);
        is_complete
    }

    /// Follows the insertion of a head page that replaces no published one.
    fn publish_new_page(&self, number: PageNumber) {
        if let Some(publisher) = &self.publisher
            && number < publisher.first_unpublished_page
            && let Some(page) = self.pages.get(&number)
        {
            let first_lsn = page.first_lsn.min(self.recent_writes.get(number));
            let _ = (publisher.directory).set_head(number, (first_lsn, &page.data), None);
        }
    }

    /// Gives the remote readers at `lsn` those of `numbers` that are cached.
    pub(crate) fn publish_pages(&mut self, numbers: RangeInclusive<PageNumber>, lsn: Lsn) {
        let Some(publisher) = &self.publisher else {
            return;
        };
        for number in numbers {
            if let Some(page) = self.pages.get(&number) {
                let first_lsn = page.first_lsn.min(self.recent_writes.get(number));
                let _ = (publisher.directory).set_head(number, (first_lsn, &page.data), None);
                if first_lsn <= lsn {
                    continue;
                }
            }
            let head = self.pages.get(&number).map(|page| &page.data);
            if let Some(page) = self.history.read_page(number, lsn, head) {
                publisher.send_superseded_page(number, lsn..=lsn, page);
            }
        }
    }

    /// Frees the directory of published pages, unless a worker thread is reading it.
    pub fn stop_publishing(&mut self) {
        if let Some(publisher) = self.publisher.take_if(|it| !it.has_readers()) {
            publisher.free(self.pages.len());
            self.evict_excess_pages();
        }
    }

    /// Follows the replacement of `previous` by `page`, or else its removal, by the record at `lsn`.
    fn supersede_page(
        &mut self,
        mut previous: SupersededVersion,
        lsn: Lsn,
        page: Option<&StampedPage>,
        may_compare: bool,
    ) {
        let number = previous.number;
        if let Some(publisher) = &mut self.publisher {
            if let Some(page) = page
                && publisher.is_sharing(lsn)
                && !self.history.is_following
            {
                self.history.remove_head(number, &previous.page);
                let is_visible = self.history.is_visible(&previous.lsns);
                match publisher.replace_head((lsn, page), previous, is_visible) {
                    Some(version) => previous = version,
                    None => return,
                }
            } else if publisher.is_sharing(lsn) || publisher.directory.has_head(number) {
                publisher.send_superseded_page(number, previous.lsns.clone(), &previous.page);
                match page {
                    Some(page) => drop(publisher.directory.set_head(number, (lsn, page), None)),
                    None => publisher.directory.remove_head(number),
                }
            }
        }
        let base = page.filter(|_| may_compare);
        (self.history).replace_head(number, previous.lsns, previous.page, base);
    }

    fn unpublish_page(&self, number: PageNumber) {
        if let Some(publisher) = &self.publisher {
            publisher.directory.remove_head(number);
        }
    }

    pub fn get_head_page(&self, number: PageNumber) -> Option<&Page> {
        self.get_stamped_head_page(number).map(|page| &**page)
    }

    pub fn get_stamped_head_page(&self, number: PageNumber) -> Option<&StampedPage> {
        let page = self.pages.get(&number)?;
        (number <= self.head.page_count).then_some(&page.data)
    }

    /// Returns an LSN after which the page has not been written.
    pub fn get_last_written_lsn(&self, number: PageNumber) -> Lsn {
        self.pages
            .get(&number)
            .map_or_else(|| self.last_written_lsns.get(number), |page| page.first_lsn)
            .min(self.recent_writes.get(number))
    }

    pub fn get_recent_writes(&self) -> &LastWrittenLsns {
        &self.recent_writes
    }

    /// `writes` are the recent writes of the predecessor as of `lsn`.
    pub fn add_older_writes(&mut self, writes: LastWrittenLsns, lsn: Lsn) {
        self.recent_writes.add_older_writes(writes, lsn);
    }

    /// In ascending order.
    pub fn iter_snapshot_lsns(&self) -> impl Iterator<Item = Lsn> {
        self.history.iter_snapshot_lsns()
    }

    pub fn list_superseded_pages(&self, max_count: usize) -> Vec<(PageNumber, Lsn)> {
        let shared_keys = self.publisher.iter().flat_map(|it| it.iter_version_keys());
        let mut keys = Vec::from_iter(
            (shared_keys.take(max_count))
                .filter(|(_, lsns)| self.history.is_visible(lsns))
                .map(|(number, lsns)| (*number, *lsns.end())),
        );
        keys.extend(self.history.list_visible_versions(max_count - keys.len()));
        keys
    }

    /// Returns `None` unless an open snapshot can read that version.
    pub fn copy_superseded_page(&self, number: PageNumber, lsn: Lsn) -> Option<PageVersion> {
        let head = self.pages.get(&number).map(|page| &page.data);
        self.history.copy_version(number, lsn, head).or_else(|| {
            let SupersededVersion { lsns, page, .. } = self.find_shared_version(number, lsn)?;
            self.history.is_visible(&lsns).then(|| PageVersion {
                number,
                lsns,
                data: Bytes::copy_from_slice(&*page),
            })
        })
    }

    fn find_shared_version(&self, number: PageNumber, lsn: Lsn) -> Option<SupersededVersion> {
        self.publisher.as_ref()?.find_version(number, lsn)
    }

    pub fn install_superseded_page(&mut self, version: PageVersion) {
        if let Ok(page) = <&Page>::try_from(&*version.data) {
            let head = self.pages.get(&version.number).map(|page| &page.data);
            (self.history).insert(
                version.number,
                version.lsns,
                StampedPage::copy_from(page),
                head,
            );
        }
    }

    /// From now on, only the superseded versions that an open snapshot can read are kept.
    pub fn stop_following(&mut self) {
        self.history.is_following = false;
    }

    pub fn discard_history(&mut self) {
        self.history.discard_versions();
    }

    /// Returns the last-written LSN of every page that has not been written lately.
    pub fn get_last_written_floor(&self) -> Lsn {
        self.last_written_lsns.get_floor()
    }

    pub fn contains_page(&self, number: PageNumber, lsn: Lsn) -> bool {
        self.pages.contains_key(&number) && self.get_last_written_lsn(number) <= lsn
            || self.history.mark_used(number, lsn)
            || self.find_shared_version(number, lsn).is_some()
    }

    /// Returns the cached pages from most to least recently used, after page 1.
    pub fn iter_hot_pages(&self) -> impl Iterator<Item = PageNumber> {
        let others = self.pages.keys().rev().copied();
        std::iter::once(HEADER_PAGE)
            .chain(others.filter(|number| *number != HEADER_PAGE))
            .filter(|number| self.get_head_page(*number).is_some())
    }

    /// Adds a copy of the page as of `lsn`, which commits may have superseded since it was requested.
    pub fn install_page(&mut self, number: PageNumber, lsn: Lsn, data: &Page) {
        if self.contains_page(number, lsn) {
            return;
        }
        let (first_lsn, data) = (
            self.get_last_written_lsn(number),
            StampedPage::copy_from(data),
        );
        if first_lsn <= lsn {
            self.pages.insert(number, CachedPage::new(first_lsn, data));
            self.publish_new_page(number);
        } else {
            let head = self.pages.get(&number).map(|page| &page.data);
            self.history.insert(number, lsn..=lsn, data, head);
        }
        self.evict_excess_pages();
    }

    /// Like [`Self::install_page`], for a page that is read ahead.
    pub(crate) fn install_page_on_probation(&mut self, number: PageNumber, lsn: Lsn, data: &Page) {
        let is_new = !self.pages.contains_key(&number);
        self.install_page(number, lsn, data);
        if let Some(page) = self
            .pages
            .get_mut(&number)
            .filter(|_| is_new && number != HEADER_PAGE)
            && self.probation.try_add_page(number, self.capacity)
        {
            page.probation_read_count = 2;
        }
    }

    /// Adds the page as of `lsn` as the least recently used one, if it is current and there is room.
    /// It takes over the allocation of `data`, unless that is shared.
    pub fn install_unused_page(&mut self, number: PageNumber, lsn: Lsn, data: Bytes) {
        let first_lsn = self.get_last_written_lsn(number);
        if self.get_free_page_count() > 0
            && !self.pages.contains_key(&number)
            && first_lsn <= lsn
            && let Ok(data) = Vec::from(data).try_into()
        {
            if self.pages.len() == MAX_REHASHED_PAGE_COUNT {
                let max_count = self.get_max_page_count().min(self.head.page_count as usize);
                self.pages
                    .reserve(max_count.saturating_sub(self.pages.len()));
            }
            let data = StampedPage::new(data);
            self.pages.insert(number, CachedPage::new(first_lsn, data));
            self.pages.to_front(&number);
            self.publish_new_page(number);
            self.evict_excess_pages();
        }
    }

    /// Makes `lsn` the head. `changes` has each page written since the previous head, with its
    /// contents if they are known.
    pub fn advance(
        &mut self,
        lsn: Lsn,
        page_count: u32,
        changes: impl IntoIterator<Item = (PageNumber, Option<StampedPage>)>,
    ) {
        let has_snapshots = self.history.is_following || self.get_oldest_snapshot_lsn().is_some();
        for (index, (number, data)) in changes.into_iter().enumerate() {
            self.head.content_lsn = lsn;
            if number == HEADER_PAGE {
                let versions = self.get_head_page(number).zip(data.as_deref());
                if versions.is_none_or(|(previous, current)| has_schema_change(previous, current)) {
                    self.head.schema_lsn = lsn;
                }
            }
            let previous = match &data {
                Some(data) => (self.pages).insert(number, CachedPage::new(lsn, data.clone())),
                None => {
                    self.last_written_lsns.insert(number, lsn);
                    self.pages.remove(&number)
                }
            };
            let previous = previous.map(|it| SupersededVersion {
                number,
                lsns: it.first_lsn.min(self.recent_writes.get(number))..=self.head.lsn,
                page: it.data,
            });
            match has_snapshots {
                true => self.recent_writes.insert(number, lsn),
                false => self.recent_writes.reset(lsn),
            }
            match previous {
                Some(previous) => {
                    let may_compare = index < MAX_COMPARED_PAGE_COUNT;
                    self.supersede_page(previous, lsn, data.as_ref(), may_compare);
                }
                None => self.publish_new_page(number),
            }
        }
        if let Some(publisher) = &self.publisher {
            publisher.directory.set_head_lsn(lsn);
        }
        self.head.lsn = lsn;
        self.head.page_count = page_count;
        self.evict_excess_pages();
    }

    /// Drops `staged_pages`, which change at `lsn`. [`Self::advance`] must then make that the head.
    pub fn remove_staged_pages(&mut self, lsn: Lsn, staged_pages: PageBitmap<&[u8]>) {
        let numbers: Vec<_> = match staged_pages.count_pages() < self.pages.len() {
            true => staged_pages.iter_pages().collect(),
            false => (self
                .pages
                .keys()
                .copied()
                .filter(|it| staged_pages.contains(*it)))
            .collect(),
        };
        let removed_pages = Vec::from_iter(numbers.iter().filter_map(|it| self.remove_page(*it)));
        let removed_count = removed_pages.len();
        free_memory(removed_pages, removed_count);
        self.last_written_lsns.reset(lsn);
        self.recent_writes.reset(lsn);
        self.head.content_lsn = lsn;
    }

    fn remove_page(&mut self, number: PageNumber) -> Option<CachedPage> {
        let page = self.pages.remove(&number)?;
        self.unpublish_page(number);
        self.history.remove_head(number, &page.data);
        Some(page)
    }

    pub fn evict_page(&mut self, number: PageNumber) {
        if let Some(page) = self.remove_page(number) {
            self.last_written_lsns.insert(number, page.first_lsn);
        }
    }

    /// Applies the record that follows the head. An error leaves the cache unchanged.
    pub fn apply_record(&mut self, record: &Record<'_>) -> Result<(), RecordError> {
        let mut changes = Vec::new();
        for delta in record
            .iter_deltas()
            .take_while(|_| !record.kind.is_staged())
        {
            let delta = delta?;
            let base = match delta.base {
                Base::Zero => Some(&ZERO_PAGE),
                Base::Previous => self.get_head_page(delta.page_number),
            };
            let mut data = base.map(copy_page);
            if let Some(data) = &mut data {
                delta.apply(data)?;
                delta.verify(data)?;
            }
            changes.push((delta.page_number, data.map(StampedPage::new)));
        }
        self.history.is_following = true;
        if let RecordKind::Commit { .. } = record.kind {
            self.remove_staged_pages(self.head.lsn.next(), record.staged_pages);
        }
        self.advance(self.head.lsn.next(), record.page_count, changes);
        Ok(())
    }

    /// Moves the head over records of another writer, which changed `changed_pages`.
    pub fn skip_to(&mut self, lsn: Lsn, page_count: u32, changed_pages: &[PageNumber]) {
        self.history.is_following = true;
        let changes = changed_pages.iter().map(|number| (*number, None));
        self.advance(lsn, page_count, changes);
    }

    /// Page 1 stays, since every transaction reads it and every commit compares it.
    pub fn evict_excess_pages(&mut self) {
        let max_count = self.get_max_page_count();
        self.history.set_capacity(max_count / 4);
        if let Some(publisher) = &mut self.publisher {
            let free_count = (max_count / 4).saturating_sub(self.history.get_version_count());
            publisher.remove_versions(&self.history, free_count);
        }
        while self.get_cached_page_count() > max_count
            && let Some(number) = self.probation.take_victim(max_count, |number| {
                (self.pages.get(&number)).is_some_and(|page| page.probation_read_count > 0)
            })
        {
            self.evict_page(number);
        }
        let mut spared_count = 0;
        while self.get_cached_page_count() > max_count
            && let Some((number, page)) = self.pages.pop_front()
        {
            if number == HEADER_PAGE {
                self.pages.insert(number, page);
            } else if spared_count < MAX_SPARED_PAGE_COUNT.min(max_count / 4)
                && (self.publisher.as_ref()).is_some_and(|it| it.directory.take_use(number))
            {
                spared_count += 1;
                self.pages.insert(number, page);
            } else {
                self.unpublish_page(number);
                self.history.remove_head(number, &page.data);
                self.last_written_lsns.insert(number, page.first_lsn);
            }
        }
        self.share
            .set_page_count(self.get_cached_page_count() + self.reserved_count.get());
    }
}

impl Drop for PageCache {
    fn drop(&mut self) {
        let page_count = self.pages.len();
        free_memory(std::mem::take(&mut self.pages), page_count);
        (self.publisher.take().into_iter()).for_each(|it| it.free(page_count));
    }
}
