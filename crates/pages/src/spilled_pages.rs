//! Changed pages that are on disk. Each takes 8 bytes of memory.
//!
//! A page that is spilled again, as those of an index are when every row changes, takes the place of a
//! cached page instead, while such pages have less than half of the cache.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use tenure_protocol::SqlError;
use tenure_protocol::page::{PAGE_SIZE, Page, PageNumber, ZERO_PAGE};
use tenure_runtime::coroutine::record_uninterruptible_work;
use tenure_runtime::memory::free_memory;
use tenure_runtime::spill_file::{SpillFile, SpillSpace};

use crate::stamped_page::StampedPage;
use crate::store::PageStore;

const CHUNK_LENGTH: usize = 256;

/// The number of a block in a [`SlotFile`], from 1.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Slot(NonZeroU32);

impl Slot {
    fn get_block_index(self) -> u32 {
        self.0.get() - 1
    }
}

/// The versions of one transaction's pages. The disk space is released when it is dropped.
pub(crate) struct SlotFile {
    file: SpillFile,
    next_slot: Cell<NonZeroU32>,
    /// Reusing them in order keeps writes and later reads sequential.
    free_slots: RefCell<VecDeque<Slot>>,
    /// The slots whose blocks are not written.
    cached_pages: RefCell<FxHashMap<Slot, Box<Page>>>,
    /// The number of pages that are reserved in the cache. It includes `cached_pages`.
    reserved_count: Rc<Cell<usize>>,
    max_reserved_count: Cell<usize>,
}

impl SlotFile {
    pub fn new(space: &Rc<SpillSpace>, store: &PageStore) -> Rc<Self> {
        Rc::new(Self {
            file: SpillFile::new(space),
            next_slot: Cell::new(NonZeroU32::MIN),
            free_slots: RefCell::default(),
            cached_pages: RefCell::default(),
            reserved_count: store.cache.borrow().get_reserved_count().clone(),
            max_reserved_count: Cell::new(0),
        })
    }

    /// Runs `store_pages`, and then evicts as many cached pages as it has kept in memory.
    pub fn borrow_cache_space(&self, store: &PageStore, store_pages: impl FnOnce()) {
        let max_count = store.cache.borrow().get_max_reserved_count();
        self.max_reserved_count.set(max_count);
        store_pages();
        store.cache.borrow_mut().evict_excess_pages();
    }

    /// `page` stays in memory until [`Self::flush_if_full`] writes it.
    pub fn store_page(&self, page: StampedPage, epoch: u32, is_rewritten: bool) -> SpilledPage {
        let add_slot = || {
            Slot(
                self.next_slot
                    .replace(self.next_slot.get().saturating_add(1)),
            )
        };
        let slot = self
            .free_slots
            .borrow_mut()
            .pop_front()
            .unwrap_or_else(add_slot);
        if is_rewritten && self.reserved_count.get() < self.max_reserved_count.get() {
            self.reserved_count.update(|count| count + 1);
            self.cached_pages
                .borrow_mut()
                .insert(slot, page.into_data());
        } else {
            (self.file).write_block(slot.get_block_index(), page.into_data());
        }
        SpilledPage { slot, epoch }
    }

    pub fn free_page(&self, page: Option<SpilledPage>) {
        if let Some(SpilledPage { slot, .. }) = page {
            match self.cached_pages.borrow_mut().remove(&slot) {
                Some(_) => self.reserved_count.update(|count| count - 1),
                None => self.file.discard_block(slot.get_block_index()),
            }
            self.free_slots.borrow_mut().push_back(slot);
        }
    }

    /// It may suspend the coroutine.
    pub fn flush_if_full(&self) -> Result<(), SqlError> {
        self.file.flush_if_full()
    }
}

impl Drop for SlotFile {
    fn drop(&mut self) {
        let pages = self.cached_pages.take();
        let page_count = pages.len();
        self.reserved_count.update(|count| count - page_count);
        free_memory(pages, page_count);
    }
}

#[derive(Clone, Copy)]
pub(crate) struct SpilledPage {
    slot: Slot,
    /// The epoch of the private pages when they took this page.
    pub epoch: u32,
}

/// Lets a page be read while nothing is borrowed.
pub(crate) struct PageLocation(Rc<SlotFile>, Slot);

/// Its reads may suspend the coroutine.
impl PageLocation {
    #[cold]
    pub fn read_page(&self) -> Result<StampedPage, SqlError> {
        let mut page = Box::new(ZERO_PAGE);
        self.read_into(&mut page)?;
        Ok(StampedPage::new(page))
    }

    #[cold]
    pub fn read_into(&self, target: &mut Page) -> Result<(), SqlError> {
        let Self(file, slot) = self;
        record_uninterruptible_work(PAGE_SIZE);
        if let Some(page) = file.cached_pages.borrow().get(slot) {
            target.copy_from_slice(&page[..]);
            return Ok(());
        }
        file.file.read_block(slot.get_block_index(), target)
    }

    /// Returns false, and changes nothing, if the page is on disk.
    pub fn try_overwrite(&self, source: &Page) -> bool {
        let mut pages = self.0.cached_pages.borrow_mut();
        (pages.get_mut(&self.1))
            .map(|page| page.copy_from_slice(source))
            .is_some()
    }
}

/// At most one version of each page.
pub(crate) struct SpilledPages {
    pub file: Rc<SlotFile>,
    chunks: Vec<Option<Box<[Option<SpilledPage>; CHUNK_LENGTH]>>>,
    chunk_count: usize,
    page_count: usize,
}

impl SpilledPages {
    pub fn new(file: &Rc<SlotFile>) -> Self {
        Self {
            file: file.clone(),
            chunks: Vec::new(),
            chunk_count: 0,
            page_count: 0,
        }
    }

    pub fn count_pages(&self) -> usize {
        self.page_count
    }

    /// Returns its memory.
    pub fn get_size(&self) -> usize {
        self.chunk_count * size_of::<[Option<SpilledPage>; CHUNK_LENGTH]>()
    }

    pub fn get_page(&self, number: PageNumber) -> Option<SpilledPage> {
        let number = number as usize;
        self.chunks.get(number / CHUNK_LENGTH)?.as_ref()?[number % CHUNK_LENGTH]
    }

    pub fn locate_page(&self, number: PageNumber) -> Option<PageLocation> {
        self.get_page(number)
            .map(|page| PageLocation(self.file.clone(), page.slot))
    }

    /// Returns the previous version, which the caller must keep or free.
    #[must_use]
    pub fn replace_page(
        &mut self,
        number: PageNumber,
        page: Option<SpilledPage>,
    ) -> Option<SpilledPage> {
        let chunk_index = number as usize / CHUNK_LENGTH;
        if chunk_index >= self.chunks.len() {
            self.chunks.resize(chunk_index + 1, None);
        }
        let chunk = self.chunks[chunk_index].get_or_insert_with(|| {
            self.chunk_count += 1;
            Box::new([None; CHUNK_LENGTH])
        });
        let previous = std::mem::replace(&mut chunk[number as usize % CHUNK_LENGTH], page);
        self.page_count =
            self.page_count + usize::from(page.is_some()) - usize::from(previous.is_some());
        previous
    }

    /// Frees the previous version.
    pub fn set_page(&mut self, number: PageNumber, page: Option<SpilledPage>) {
        let previous = self.replace_page(number, page);
        self.file.free_page(previous);
    }

    /// Makes `page` the version of `number`, and frees the previous one.
    pub fn store_page(&mut self, number: PageNumber, page: StampedPage, epoch: u32) {
        let is_rewritten = self.get_page(number).is_some();
        let page = self.file.store_page(page, epoch, is_rewritten);
        self.set_page(number, Some(page));
    }

    /// In ascending order.
    pub fn iter_pages(&self) -> impl Iterator<Item = (PageNumber, SpilledPage)> {
        let chunks = (0..).step_by(CHUNK_LENGTH).zip(&self.chunks);
        (chunks.filter_map(|(first_number, chunk)| Some((first_number..).zip(chunk.as_deref()?))))
            .flatten()
            .filter_map(|(number, page)| Some((number, (*page)?)))
    }

    /// Frees the pages after `page_count`.
    pub fn truncate(&mut self, page_count: u32) {
        for number in page_count + 1..(self.chunks.len() * CHUNK_LENGTH) as u32 {
            if self.get_page(number).is_some() {
                self.set_page(number, None);
            }
        }
    }

    /// Makes the slots available to the other pages of the file, if it has any.
    pub fn free_pages(self) {
        if Rc::strong_count(&self.file) > 1 {
            self.iter_pages()
                .for_each(|(_, page)| self.file.free_page(Some(page)));
        }
    }
}
