//! The pages that an open transaction has changed, with an undo log for its savepoints.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tenure_protocol::page::{PAGE_SIZE, PageNumber};

use super::stamped_page::StampedPage;

/// A commit copies each page into its record, and that into a buffer for each of three acceptors.
pub(super) const COMMIT_BYTES_PER_PAGE: usize = 5 * PAGE_SIZE;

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
}

impl Default for PrivatePages {
    fn default() -> Self {
        Self {
            pages: BTreeMap::new(),
            page_count: None,
            undo_log: Vec::new(),
            epoch: 0,
            has_savepoint: false,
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

    /// Returns `None` if `convert` does for any version.
    pub fn try_map_pages<U>(
        &self,
        mut convert: impl FnMut(&T) -> Option<U>,
    ) -> Option<PrivatePages<U>> {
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
        })
    }
}

impl PrivatePages {
    pub fn get_page(&self, number: PageNumber) -> Option<&StampedPage> {
        Some(&self.pages.get(&number)?.data)
    }

    pub fn get_page_count(&self) -> Option<u32> {
        self.page_count
    }

    pub fn get_version_count(&self) -> usize {
        self.pages.len() + self.undo_log.len()
    }

    pub fn count_pages(&self) -> usize {
        self.pages.len()
    }

    /// Returns the memory that the pages and their commit need.
    pub fn get_size(&self) -> usize {
        self.pages.len() * COMMIT_BYTES_PER_PAGE + self.undo_log.len() * PAGE_SIZE
    }

    pub fn iter_pages(&self) -> impl ExactSizeIterator<Item = (&PageNumber, &StampedPage)> {
        self.pages.iter().map(|(number, page)| (number, &page.data))
    }

    pub fn add_pages(&mut self, pages: BTreeMap<PageNumber, StampedPage>, page_count: u32) {
        let epoch = self.epoch;
        for (number, data) in pages {
            let previous = self.pages.insert(number, PrivatePage { data, epoch });
            if self.has_savepoint && previous.as_ref().is_none_or(|page| page.epoch != epoch) {
                self.undo_log.push((number, previous));
            }
        }
        // Without pages, the snapshot can still move to a version of another size.
        self.page_count = (!self.pages.is_empty()).then_some(page_count);
    }

    pub fn create_savepoint(&mut self) -> UndoPosition {
        self.epoch += 1;
        self.has_savepoint = self.page_count.is_some();
        UndoPosition {
            undo_length: self.undo_log.len(),
            page_count: self.page_count,
        }
    }

    pub fn has_position(&self, position: UndoPosition) -> bool {
        position.undo_length <= self.undo_log.len()
    }

    pub fn roll_back_to(&mut self, position: UndoPosition) {
        if position.page_count.is_none() {
            *self = Self::default();
            return;
        }
        for (number, previous) in self.undo_log.drain(position.undo_length..).rev() {
            match previous {
                Some(page) => self.pages.insert(number, page),
                None => self.pages.remove(&number),
            };
        }
        self.page_count = position.page_count;
        self.epoch += 1;
    }

    pub fn release_savepoints(&mut self) {
        self.undo_log = Vec::new();
        self.has_savepoint = false;
    }

    pub fn into_pages(self) -> impl Iterator<Item = (PageNumber, StampedPage)> {
        let pages = self.pages.into_iter();
        pages.map(|(number, page)| (number, page.data))
    }
}
