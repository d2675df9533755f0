//! A committed version of the database, under the private pages of a transaction that writes pages.
//!
//! Each statement of such a transaction commits into the private pages. So SQLite undoes a failed statement
//! by itself, and the next one can run on any connection.

use std::cell::{Ref, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use tenure_protocol::SqlError;
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::page::PageNumber;

use crate::cache::Version;
use crate::private_pages::{PrivatePages, UndoPosition};
use crate::remote::{PageProvider, RemotePages};
use crate::spilled_pages::{SlotFile, SpilledPages};
use crate::stamped_page::StampedPage;
use crate::store::{PageStore, PreparedCommit};

/// It is registered with the cache, which keeps the page versions that it may read.
pub struct Snapshot {
    store: Rc<PageStore>,
    version: Version,
    private_pages: RefCell<PrivatePages>,
}

impl Snapshot {
    pub fn open(store: &Rc<PageStore>, version: Version) -> Rc<Self> {
        store.cache.borrow_mut().open_snapshot(version.lsn);
        Rc::new(Self {
            store: store.clone(),
            version,
            private_pages: RefCell::default(),
        })
    }

    pub fn open_at_head(store: &Rc<PageStore>) -> Rc<Self> {
        Self::open(store, store.get_head())
    }

    pub fn get_version(&self) -> Version {
        self.version
    }

    /// Lets another thread read its committed pages. The result must not outlive it.
    pub fn open_remote_pages(&self) -> (PageProvider, RemotePages) {
        PageProvider::open(&self.store, self.version)
    }

    pub fn has_private_pages(&self) -> bool {
        self.private_pages.borrow().get_page_count().is_some()
    }

    /// Returns the memory that the private pages and their commit need.
    pub fn get_private_size(&self) -> usize {
        self.private_pages.borrow().get_size()
    }

    pub fn get_private_pages(&self) -> Ref<'_, PrivatePages> {
        self.private_pages.borrow()
    }

    /// `pages` must have been derived from this snapshot's version.
    pub fn replace_private_pages(&self, pages: PrivatePages) {
        self.private_pages.replace(pages);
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

    /// Runs on a coroutine, under the write lock.
    pub fn prepare_commit(&self) -> Result<PreparedCommit, SqlError> {
        let pages = self.private_pages.borrow();
        self.store
            .prepare_private_commit(self.version.lsn, &pages, self.get_page_count())
    }

    /// Like [`Self::prepare_commit`], but also undoes the commits after its version. `own_pages` must have its
    /// contents of each page that those changed, unless that is past its end.
    pub fn prepare_overwriting_commit(
        &self,
        own_pages: BTreeMap<PageNumber, StampedPage>,
    ) -> Result<PreparedCommit, SqlError> {
        self.add_private_pages(None, own_pages, self.get_page_count());
        let pages = self.private_pages.borrow();
        self.store
            .prepare_private_commit(self.store.get_head().lsn, &pages, self.get_page_count())
    }

    /// Makes the private pages the new head.
    pub fn publish_commit(
        &self,
        commit: PreparedCommit,
        take_origin: impl FnOnce() -> RecordOrigin,
    ) -> Result<(), SqlError> {
        self.store
            .publish_commit(commit, self.private_pages.take().into_pages(), take_origin)
    }

    pub fn get_store(&self) -> &PageStore {
        &self.store
    }

    pub(crate) fn take_private_pages(&self) -> PrivatePages {
        self.private_pages.take()
    }

    pub(crate) fn get_page_count(&self) -> u32 {
        let private_count = self.private_pages.borrow().get_page_count();
        private_count.unwrap_or(self.version.page_count)
    }

    pub(crate) fn get_private_page(&self, number: PageNumber) -> Option<Ref<'_, StampedPage>> {
        Ref::filter_map(self.private_pages.borrow(), |it| it.get_page(number)).ok()
    }

    pub(crate) fn spill_private_pages(&self, file: &Rc<SlotFile>) {
        self.private_pages.borrow_mut().spill_pages(file);
    }

    /// Takes the pages that a statement has changed.
    pub(crate) fn add_private_pages(
        &self,
        spilled_pages: Option<SpilledPages>,
        pages: BTreeMap<PageNumber, StampedPage>,
        page_count: u32,
    ) {
        self.private_pages
            .borrow_mut()
            .add_pages(spilled_pages, pages, page_count);
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        (self.store.cache.borrow_mut()).close_snapshot(self.version.lsn);
    }
}
