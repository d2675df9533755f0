//! The pages that an open transaction has changed, with an undo log for its savepoints.
//!
//! A spill moves all that is in memory to disk. Later versions are *resident* again, and hide the spilled ones.

use std::collections::BTreeMap;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use tenure_protocol::page::{PAGE_SIZE, PageNumber};
use tenure_protocol::staging::PageBitmap;

use crate::spilled_pages::{PageLocation, SlotFile, SpilledPage, SpilledPages};
use crate::stamped_page::StampedPage;

/// A commit copies each page into its record, and that into a buffer for each of three acceptors.
pub(crate) const COMMIT_BYTES_PER_PAGE: usize = 5 * PAGE_SIZE;

/// The state of the private pages at a savepoint. The default precedes every write.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct UndoPosition {
    undo_length: usize,
    page_count: Option<u32>,
}

#[derive(Serialize, Deserialize)]
struct PrivatePage<T> {
    data: T,
    /// The `epoch` in which it was written.
    epoch: u32,
}

/// A transfer has the stamp of each page for `T`.
#[derive(Serialize, Deserialize)]
pub struct PrivatePages<T = StampedPage> {
    pages: BTreeMap<PageNumber, PrivatePage<T>>,
    /// The size of the database with `pages`. `None` while there are none.
    page_count: Option<u32>,
    /// What the first write of a page in each epoch replaced.
    undo_log: Vec<(PageNumber, Option<PrivatePage<T>>)>,
    /// Changes at each savepoint and each rollback to one.
    epoch: u32,
    has_savepoint: bool,
    /// A transaction with any does not move.
    #[serde(skip)]
    spilled: Option<SpilledPages>,
    /// The entries that precede those of `undo_log`.
    #[serde(skip)]
    spilled_undo_log: Vec<(PageNumber, Option<SpilledPage>)>,
}

impl Default for PrivatePages {
    fn default() -> Self {
        Self {
            pages: BTreeMap::new(),
            page_count: None,
            undo_log: Vec::new(),
            epoch: 0,
            has_savepoint: false,
            spilled: None,
            spilled_undo_log: Vec::new(),
        }
    }
}

impl<T> PrivatePages<T> {
    /// Includes the versions that are kept for savepoints.
    pub fn iter_versions(&self) -> impl Iterator<Item = &T> {
        let replaced_pages = self.undo_log.iter().flat_map(|(_, page)| page);
        self.pages
            .values()
            .chain(replaced_pages)
            .map(|page| &page.data)
    }

    /// Returns `None` if `convert` does for any version, or if any is spilled.
    pub fn try_map_pages<U>(
        &self,
        mut convert: impl FnMut(&T) -> Option<U>,
    ) -> Option<PrivatePages<U>> {
        if self.spilled.is_some() {
            return None;
        }
        let mut convert_page = |PrivatePage { data, epoch }: &PrivatePage<T>| {
            convert(data).map(|data| PrivatePage {
                data,
                epoch: *epoch,
            })
        };
        let (mut pages, mut undo_log) = (BTreeMap::new(), Vec::new());
        for (number, page) in &self.pages {
            pages.insert(*number, convert_page(page)?);
        }
        for (number, page) in &self.undo_log {
            undo_log.push(match page {
                Some(page) => (*number, Some(convert_page(page)?)),
                None => (*number, None),
            });
        }
        Some(PrivatePages {
            pages,
            page_count: self.page_count,
            undo_log,
            epoch: self.epoch,
            has_savepoint: self.has_savepoint,
            spilled: None,
            spilled_undo_log: Vec::new(),
        })
    }
}

impl PrivatePages {
    /// Returns `None` for a spilled page.
    pub fn get_page(&self, number: PageNumber) -> Option<&StampedPage> {
        Some(&self.pages.get(&number)?.data)
    }

    pub fn get_page_count(&self) -> Option<u32> {
        self.page_count
    }

    pub fn is_spilled(&self) -> bool {
        self.spilled.is_some()
    }

    pub fn has_page(&self, number: PageNumber) -> bool {
        self.pages.contains_key(&number) || self.get_spilled_page(number).is_some()
    }

    fn get_spilled_page(&self, number: PageNumber) -> Option<SpilledPage> {
        self.spilled.as_ref()?.get_page(number)
    }

    /// Returns `None` for a resident page.
    pub(crate) fn locate_spilled_page(&self, number: PageNumber) -> Option<PageLocation> {
        (self.spilled.as_ref()?.locate_page(number)).filter(|_| !self.pages.contains_key(&number))
    }

    pub(crate) fn get_slot_file(&self) -> Option<Rc<SlotFile>> {
        Some(self.spilled.as_ref()?.file.clone())
    }

    /// Includes the versions that are kept for savepoints.
    pub fn count_resident_versions(&self) -> usize {
        self.pages.len() + self.undo_log.len()
    }

    /// A page that has changed since it was spilled counts twice.
    pub fn count_pages(&self) -> usize {
        self.pages.len() + self.spilled.as_ref().map_or(0, SpilledPages::count_pages)
    }

    /// Returns the memory that the pages and their commit need.
    pub fn get_size(&self) -> usize {
        self.pages.len() * COMMIT_BYTES_PER_PAGE
            + self.undo_log.len() * PAGE_SIZE
            + self.spilled.as_ref().map_or(0, SpilledPages::get_size)
            + size_of_val(&self.spilled_undo_log[..])
    }

    /// Omits the spilled ones.
    pub fn iter_pages(&self) -> impl ExactSizeIterator<Item = (&PageNumber, &StampedPage)> {
        self.pages.iter().map(|(number, page)| (number, &page.data))
    }

    pub(crate) fn list_page_numbers(&self) -> PageBitmap {
        let spilled_pages = self.spilled.iter().flat_map(SpilledPages::iter_pages);
        spilled_pages
            .map(|(number, _)| number)
            .chain(self.pages.keys().copied())
            .collect()
    }

    /// `pages` are later than `spilled_pages`.
    pub(crate) fn add_pages(
        &mut self,
        spilled_pages: Option<SpilledPages>,
        pages: BTreeMap<PageNumber, StampedPage>,
        page_count: u32,
    ) {
        if let Some(spilled_pages) = spilled_pages {
            self.add_spilled_pages(spilled_pages);
        }
        let epoch = self.epoch;
        for (number, data) in pages {
            let previous = self.pages.insert(number, PrivatePage { data, epoch });
            let previous_epoch = (previous.as_ref().map(|page| page.epoch))
                .or_else(|| Some(self.get_spilled_page(number)?.epoch));
            if self.has_savepoint && previous_epoch != Some(epoch) {
                self.undo_log.push((number, previous));
            }
        }
        // Without pages, the snapshot can still move to a version of another size.
        self.page_count = (!self.pages.is_empty() || self.is_spilled()).then_some(page_count);
    }

    fn add_spilled_pages(&mut self, pages: SpilledPages) {
        self.spill_pages(&pages.file);
        let spilled = (self.spilled).get_or_insert_with(|| SpilledPages::new(&pages.file));
        for (number, mut page) in pages.iter_pages() {
            page.epoch = self.epoch;
            let previous = spilled.replace_page(number, Some(page));
            match self.has_savepoint && previous.is_none_or(|it| it.epoch != page.epoch) {
                true => self.spilled_undo_log.push((number, previous)),
                false => spilled.file.free_page(previous),
            }
        }
    }

    /// Moves every resident version to `file`, which must be that of any earlier call.
    pub(crate) fn spill_pages(&mut self, file: &Rc<SlotFile>) {
        if self.pages.is_empty() {
            return;
        }
        let spilled = self.spilled.get_or_insert_with(|| SpilledPages::new(file));
        let store_page =
            |page: PrivatePage<StampedPage>| Some(file.store_page(page.data, page.epoch, false));
        for (number, previous) in std::mem::take(&mut self.undo_log) {
            let previous = previous.map_or_else(|| spilled.replace_page(number, None), store_page);
            self.spilled_undo_log.push((number, previous));
        }
        for (number, page) in std::mem::take(&mut self.pages) {
            spilled.store_page(number, page.data, page.epoch);
        }
    }

    pub fn create_savepoint(&mut self) -> UndoPosition {
        self.epoch += 1;
        self.has_savepoint = self.page_count.is_some();
        UndoPosition {
            undo_length: self.get_undo_length(),
            page_count: self.page_count,
        }
    }

    pub fn has_position(&self, position: UndoPosition) -> bool {
        position.undo_length <= self.get_undo_length()
    }

    fn get_undo_length(&self) -> usize {
        self.spilled_undo_log.len() + self.undo_log.len()
    }

    pub fn roll_back_to(&mut self, position: UndoPosition) {
        if position.page_count.is_none() {
            *self = Self::default();
            return;
        }
        let spilled_length = position.undo_length.min(self.spilled_undo_log.len());
        for (number, previous) in self
            .undo_log
            .drain(position.undo_length - spilled_length..)
            .rev()
        {
            match previous {
                Some(page) => self.pages.insert(number, page),
                None => self.pages.remove(&number),
            };
        }
        if let Some(spilled) = &mut self.spilled {
            for (number, previous) in self.spilled_undo_log.drain(spilled_length..).rev() {
                self.pages.remove(&number);
                spilled.set_page(number, previous);
            }
        }
        self.page_count = position.page_count;
        self.epoch += 1;
    }

    pub fn release_savepoints(&mut self) {
        self.undo_log = Vec::new();
        self.has_savepoint = false;
        if let Some(spilled) = &self.spilled {
            for (_, page) in std::mem::take(&mut self.spilled_undo_log) {
                spilled.file.free_page(page);
            }
        }
    }

    /// Omits the spilled ones.
    pub fn into_pages(self) -> impl Iterator<Item = (PageNumber, StampedPage)> {
        let pages = self.pages.into_iter();
        pages.map(|(number, page)| (number, page.data))
    }
}
