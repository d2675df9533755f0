//! Moves the overlay and the private pages to disk whenever they exceed the spill threshold together.
//!
//! A page's current version is the first of: the overlay's in memory, the overlay's on disk, the private
//! one in memory, and the private one on disk.

use std::collections::BTreeMap;
use std::rc::Rc;

use tenure_protocol::page::{PAGE_SIZE, Page, PageNumber};
use tenure_protocol::{Lsn, SqlError};

use super::PageView;
use crate::spilled_pages::{PageLocation, SlotFile, SpilledPages};
use crate::task::PageTask;
use crate::{PrivatePages, StampedPage};

/// While memory is scarce, this many pages are worth a spill.
const MIN_SPILLED_PAGE_COUNT: usize = 256;

impl PageView {
    /// Does nothing in a commit or a rollback, which cannot wait for the disk. Runs on a coroutine.
    pub fn spill_excess_pages(&self) -> Result<(), SqlError> {
        let private_count = (self.snapshot.borrow().as_ref())
            .map_or(0, |it| it.get_private_pages().count_resident_versions());
        let resident_count = private_count + self.overlay.borrow().len();
        let is_excessive = resident_count > self.limits.spill_threshold_bytes / PAGE_SIZE;
        if !is_excessive && resident_count < MIN_SPILLED_PAGE_COUNT {
            return Ok(());
        }
        let spill_pages = |task: &dyn PageTask| {
            if !is_excessive && task.get_resources().memory_account.has_spare_memory()
                || task.is_committing()
                || !self.store.can_stage_records()
            {
                return Ok(());
            }
            // A freeze that has accepted the transaction expects its private pages in memory.
            let keeps_private_pages = task.check_interrupt().is_err();
            if !keeps_private_pages {
                task.forbid_move();
            }
            let result = self.spill_pages(task, keeps_private_pages).flush_if_full();
            // The rollback of a failed statement must be able to finish.
            result.or_else(|error| {
                if task.get_resources().failure.has_error() {
                    Ok(())
                } else {
                    Err(error)
                }
            })
        };
        self.store.with_task(spill_pages).unwrap_or(Ok(()))
    }

    fn spill_pages(&self, task: &dyn PageTask, keeps_private_pages: bool) -> Rc<SlotFile> {
        let (snapshot, mut spilled) = (self.snapshot.borrow(), self.spilled_overlay.borrow_mut());
        let file = (spilled.as_ref().map(|it| it.file.clone()))
            .or_else(|| snapshot.as_ref()?.get_private_pages().get_slot_file())
            .unwrap_or_else(|| SlotFile::new(task.get_spill_space(), &self.store));
        file.borrow_cache_space(&self.store, || {
            if let Some(snapshot) = snapshot.as_ref().filter(|_| !keeps_private_pages) {
                snapshot.spill_private_pages(&file);
            }
            for (number, page) in self.overlay.take() {
                (spilled.get_or_insert_with(|| SpilledPages::new(&file)))
                    .store_page(number, page, 0);
            }
        });
        self.overlay_reservation.take();
        file
    }

    /// Returns `None` unless the page's current version is on disk.
    #[inline]
    pub(super) fn locate_spilled_page(&self, number: PageNumber) -> Option<PageLocation> {
        (self
            .spilled_overlay
            .borrow()
            .as_ref()
            .and_then(|it| it.locate_page(number)))
        .or_else(|| {
            self.snapshot
                .borrow()
                .as_ref()?
                .get_private_pages()
                .locate_spilled_page(number)
        })
        .filter(|_| !self.overlay.borrow().contains_key(&number))
    }

    /// No savepoint refers to a version of the overlay, so one in memory can change in place.
    pub(super) fn try_overwrite_spilled_page(&self, number: PageNumber, page: &Page) -> bool {
        (self.spilled_overlay.borrow().as_ref())
            .and_then(|it| it.locate_page(number))
            .is_some_and(|it| {
                !self.overlay.borrow().contains_key(&number) && it.try_overwrite(page)
            })
    }

    pub(super) fn is_in_spilled_overlay(&self, number: PageNumber) -> bool {
        (self.spilled_overlay.borrow().as_ref()).is_some_and(|it| it.get_page(number).is_some())
    }

    /// Commits an overlay of the head that may need several records.
    pub(super) fn commit_large_overlay(
        &self,
        base_lsn: Lsn,
        resident_pages: BTreeMap<PageNumber, StampedPage>,
        page_count: u32,
    ) -> Result<(), SqlError> {
        let mut pages = PrivatePages::default();
        pages.add_pages(self.spilled_overlay.take(), resident_pages, page_count);
        self.store.with_task(|task| task.postpone_commit());
        let commit = self
            .store
            .prepare_private_commit(base_lsn, &pages, page_count)?;
        self.store
            .with_task(|task| task.begin_commit())
            .transpose()?;
        self.store.publish_commit(commit, pages.into_pages(), || {
            self.store.take_record_origin()
        })
    }
}
