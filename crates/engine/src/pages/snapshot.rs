//! The database as one transaction sees it: a version under the transaction's private pages.
//!
//! Each statement commits into the private pages, so the next one can run on any connection.

use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use tenure_protocol::SqlError;
use tenure_protocol::page::PageNumber;

use super::cache::Version;
use super::header::HEADER_PAGE;
use super::history::PageVersion;
use super::private_pages::{PrivatePages, UndoPosition};
use super::read_set::ReadSet;
use super::stamped_page::StampedPage;
use super::store::PageStore;

/// How the head differs from a snapshot, in the pages that were read from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Staleness {
    Current,
    /// Only the page count or the free list changed.
    CountersChanged,
    Conflict,
}

/// All the pages that one query read, none of which was private.
#[derive(Clone, Serialize, Deserialize)]
pub struct QueryPages {
    pub version: Version,
    read_set: ReadSet,
}

impl QueryPages {
    pub fn get_size(&self) -> usize {
        size_of::<Self>() + self.read_set.get_heap_size()
    }
}

/// It is registered with the cache, which keeps the page versions that it may read.
pub struct Snapshot {
    store: Rc<PageStore>,
    version: Cell<Version>,
    read_set: RefCell<ReadSet>,
    /// The part of `read_set` that the current step has read.
    step_read_set: RefCell<ReadSet>,
    private_pages: RefCell<PrivatePages>,
}

impl Snapshot {
    pub fn open(store: &Rc<PageStore>, version: Version, read_set: ReadSet) -> Rc<Self> {
        store.cache.borrow_mut().open_snapshot(version.lsn);
        Rc::new(Self {
            store: store.clone(),
            version: Cell::new(version),
            read_set: RefCell::new(read_set),
            step_read_set: RefCell::default(),
            private_pages: RefCell::default(),
        })
    }

    pub fn open_at_head(store: &Rc<PageStore>) -> Rc<Self> {
        Self::open(store, store.get_head(), ReadSet::default())
    }

    pub fn get_version(&self) -> Version {
        self.version.get()
    }

    pub fn copy_read_set(&self) -> ReadSet {
        self.read_set.borrow().clone()
    }

    /// Returns cached pages that it has read, and of which the head has another version.
    pub fn copy_superseded_pages(&self, max_count: usize) -> Vec<PageVersion> {
        let (cache, read_set) = (self.store.cache.borrow(), self.read_set.borrow());
        let copy_page = |number| cache.copy_superseded_page(number, self.version.get().lsn);
        let numbers = std::iter::once(HEADER_PAGE).chain(
            read_set
                .iter_pages()
                .filter(|number| *number != HEADER_PAGE),
        );
        numbers.filter_map(copy_page).take(max_count).collect()
    }

    pub fn record_header_read(&self) {
        self.read_set.borrow_mut().insert(HEADER_PAGE);
    }

    pub fn has_reads(&self) -> bool {
        !self.read_set.borrow().is_empty()
    }

    pub fn start_step(&self) {
        self.step_read_set.borrow_mut().clear();
    }

    /// Returns `None` if the current step has read a private page.
    pub fn take_step_pages(&self) -> Option<QueryPages> {
        let (version, read_set) = (self.version.get(), self.step_read_set.take());
        (!self.has_private_page_in(&read_set)).then_some(QueryPages { version, read_set })
    }

    /// Returns whether a query would read exactly `pages` again. They must be of an earlier version.
    pub fn has_same_pages(&self, pages: &QueryPages) -> bool {
        self.compare_with_head(pages.version, &pages.read_set) != Staleness::Conflict
            && !self.has_written_any(pages)
    }

    pub fn has_written_any(&self, pages: &QueryPages) -> bool {
        self.has_private_page_in(&pages.read_set)
    }

    /// Records the reads of a query that a replay has skipped.
    pub fn add_reads(&self, pages: &QueryPages) {
        let mut read_set = self.read_set.borrow_mut();
        pages
            .read_set
            .iter_pages()
            .for_each(|number| read_set.insert(number));
    }

    fn has_private_page_in(&self, read_set: &ReadSet) -> bool {
        let private_pages = self.private_pages.borrow();
        (read_set.iter_pages())
            .any(|number| number != HEADER_PAGE && private_pages.get_page(number).is_some())
    }

    /// Returns whether the schema, or a page that the current step has read, has changed.
    pub fn is_step_outdated(&self) -> bool {
        self.compare_with_head(self.version.get(), &self.step_read_set.borrow())
            == Staleness::Conflict
    }

    /// Includes the versions that are kept for savepoints.
    pub fn get_private_page_count(&self) -> usize {
        self.private_pages.borrow().get_version_count()
    }

    pub fn get_private_pages(&self) -> Ref<'_, PrivatePages> {
        self.private_pages.borrow()
    }

    /// `pages` must have been derived from this snapshot's version.
    pub fn replace_private_pages(&self, pages: PrivatePages) {
        self.private_pages.replace(pages);
    }

    pub fn check_reads(&self) -> Staleness {
        self.compare_with_head(self.version.get(), &self.read_set.borrow())
    }

    fn compare_with_head(&self, version: Version, read_set: &ReadSet) -> Staleness {
        let cache = self.store.cache.borrow();
        if cache.get_head().content_lsn <= version.lsn {
            return Staleness::Current;
        }
        let is_changed = |number| cache.is_written_after(number, version.lsn);
        if cache.get_head().schema_lsn != version.schema_lsn
            || (read_set.iter_pages()).any(|number| number != HEADER_PAGE && is_changed(number))
        {
            Staleness::Conflict
        } else if is_changed(HEADER_PAGE) {
            Staleness::CountersChanged
        } else {
            Staleness::Current
        }
    }

    /// Moves to the head, unless that changes a page that was read. No view may have it open.
    pub fn try_advance(&self) -> bool {
        let can_advance = match self.check_reads() {
            Staleness::Current => true,
            Staleness::CountersChanged => self.get_private_page_count() == 0,
            Staleness::Conflict => false,
        };
        if can_advance {
            let head = self.store.get_head();
            let mut cache = self.store.cache.borrow_mut();
            cache.open_snapshot(head.lsn);
            cache.close_snapshot(self.version.replace(head).lsn);
        }
        can_advance
    }

    pub fn create_savepoint(&self) -> UndoPosition {
        self.private_pages.borrow_mut().create_savepoint()
    }

    pub fn roll_back_to(&self, position: UndoPosition) {
        self.private_pages.borrow_mut().roll_back_to(position);
    }

    pub fn release_savepoints(&self) {
        self.private_pages.borrow_mut().release_savepoints();
    }

    /// Makes the private pages the new head, which must still be this snapshot's version. They are
    /// gone afterwards, also if that fails. Runs on a coroutine, under the write lock.
    pub fn commit(&self) -> Result<(), SqlError> {
        let page_count = self.get_page_count();
        let pages = self.private_pages.take().into_pages();
        (self.store).commit_pages(self.version.get().lsn, pages, page_count)
    }

    pub(super) fn get_page_count(&self) -> u32 {
        let private_count = self.private_pages.borrow().get_page_count();
        private_count.unwrap_or(self.version.get().page_count)
    }

    pub(super) fn get_private_page(&self, number: PageNumber) -> Option<Ref<'_, StampedPage>> {
        Ref::filter_map(self.private_pages.borrow(), |it| it.get_page(number)).ok()
    }

    /// Records a read of the page, and passes its private version to `copy` if it has one.
    pub(super) fn read_private_page(
        &self,
        number: PageNumber,
        copy: impl FnOnce(&StampedPage),
    ) -> bool {
        let version = self.version.get();
        if number <= version.page_count {
            self.read_set.borrow_mut().insert(number);
        }
        self.step_read_set.borrow_mut().insert(number);
        let private_pages = self.private_pages.borrow();
        private_pages.get_page(number).map(copy).is_some()
    }

    /// Takes the pages that a statement has changed.
    pub(super) fn add_private_pages(
        &self,
        pages: BTreeMap<PageNumber, StampedPage>,
        page_count: u32,
    ) {
        self.private_pages.borrow_mut().add_pages(pages, page_count);
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        (self.store.cache.borrow_mut()).close_snapshot(self.version.get().lsn);
    }
}
