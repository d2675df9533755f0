//! The database file as one SQLite connection sees it: a snapshot under a private overlay.
//!
//! The engine chooses the snapshot before each statement or transaction. SQLite's writes collect in
//! the overlay, which a commit hands to the [`PageStore`] and anything else discards. SQLite may
//! start writing only after [`PageView::allow_writes`]; until then it gets `SQLITE_BUSY`, before the
//! statement has had any effect, and the engine takes the write lock and runs the statement again.
//! After [`PageView::allow_private_writes`] it may write to the snapshot, but not commit.
//!
//! SQLite keeps pages for as long as it holds its shared lock. The view records their version, and
//! refuses every read, write and commit at another one.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use tenure_protocol::page::{PAGE_SIZE, Page, PageNumber};
use tenure_protocol::{Lsn, SqlError, SqlState};

use super::cache::Version;
use super::fetch::PageMiss;
use super::header::{COUNTERS, HEADER_PAGE};
use super::read_ahead::ReadAhead;
use super::read_set::ReadSet;
use super::store::{MIN_LARGE_COMMIT_PAGE_COUNT, PageStore};
use crate::Limits;
use crate::config::create_limit_error;
use crate::coroutine::{check_progress, suspend_until, with_current_task};
use crate::memory::Reservation;
use crate::sqlite::File;
use crate::task::Task;
use crate::trace::create_stop_error;

/// No real header has these counters, since their page count exceeds the size limit.
const STALE_COUNTERS: [u8; 16] = [0xFE; 16];
/// Many transactions can have a private overlay, besides the dirty pages in SQLite's own cache.
const MAX_PRIVATE_PAGE_COUNT: usize = 64;
const READS_PER_PROGRESS_CHECK: u64 = 64;
/// A commit copies each page into its record, and that into a buffer for each of three acceptors.
const COMMIT_BYTES_PER_PAGE: usize = 5 * PAGE_SIZE;
/// A smaller overlay is not counted, which keeps small commits cheap.
const MIN_RESERVED_PAGE_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Access {
    Closed,
    /// Reads a snapshot that is registered with the cache.
    Read,
    /// Also writes to the overlay. The snapshot itself has `page_count` pages.
    Private {
        page_count: u32,
    },
    /// Holds the write lock, so the head cannot change.
    Write,
}

/// How the head differs from a snapshot, in the pages that were read from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Staleness {
    Current,
    /// Only the page count or the free list changed.
    CountersChanged,
    Conflict,
}

pub struct PageView {
    store: Rc<PageStore>,
    limits: Limits,
    access: Cell<Access>,
    /// The snapshot, with the page count that the overlay gives it.
    version: Cell<Version>,
    overlay: RefCell<BTreeMap<PageNumber, Box<Page>>>,
    overlay_reservation: RefCell<Option<Reservation>>,
    /// Present in a transaction that may write later.
    read_set: RefCell<Option<ReadSet>>,
    /// The version of the pages that SQLite uses, while it holds its shared lock.
    base_lsn: Cell<Option<Lsn>>,
    /// The LSN at which the pages in SQLite's own cache are current.
    sqlite_cache_lsn: Cell<Option<Lsn>>,
    /// The header counters as SQLite last read or wrote them.
    sqlite_counters: Cell<[u8; 16]>,
    read_ahead: RefCell<ReadAhead>,
}

impl PageView {
    pub fn new(store: Rc<PageStore>, limits: Limits) -> Self {
        Self {
            store,
            limits,
            access: Cell::new(Access::Closed),
            version: Cell::default(),
            overlay: RefCell::default(),
            overlay_reservation: RefCell::default(),
            read_set: RefCell::default(),
            base_lsn: Cell::new(None),
            sqlite_cache_lsn: Cell::new(None),
            sqlite_counters: Cell::new(STALE_COUNTERS),
            read_ahead: RefCell::default(),
        }
    }

    pub fn get_schema_lsn(&self) -> Lsn {
        self.version.get().schema_lsn
    }

    pub fn get_lsn(&self) -> Lsn {
        self.version.get().lsn
    }

    /// Returns whether SQLite holds its shared lock, and so pages of one version.
    pub fn is_locked(&self) -> bool {
        self.base_lsn.get().is_some()
    }

    /// Fails if SQLite holds pages of another version than the view's.
    pub fn check_base(&self) -> Result<(), SqlError> {
        (self.base_lsn.get()).map_or(Ok(()), |lsn| self.version.get().check_base(lsn))
    }

    /// Moves to a snapshot of the head. SQLite must not be in a transaction on this file.
    pub fn open_snapshot(&self) {
        self.close();
        self.version
            .set(self.store.cache.borrow_mut().open_snapshot());
        self.access.set(Access::Read);
    }

    /// Records every page that the next transaction reads, for [`Self::check_reads`].
    pub fn track_reads(&self) {
        // A page in SQLite's cache would be read without reaching this file.
        self.sqlite_cache_lsn.set(None);
        self.read_set.replace(Some(ReadSet::default()));
    }

    pub fn check_reads(&self) -> Staleness {
        let (cache, lsn) = (self.store.cache.borrow(), self.version.get().lsn);
        let is_changed = |number| cache.get_last_written_lsn(number) > lsn;
        let has_changed_page = self.read_set.borrow().as_ref().is_none_or(|read_set| {
            read_set
                .iter_pages()
                .any(|number| number != HEADER_PAGE && is_changed(number))
        });
        if has_changed_page || cache.get_head().schema_lsn > lsn {
            Staleness::Conflict
        } else if is_changed(HEADER_PAGE) {
            Staleness::CountersChanged
        } else {
            Staleness::Current
        }
    }

    /// Lets SQLite write to the open snapshot, until the view is closed.
    pub fn allow_private_writes(&self) {
        if self.access.get() == Access::Read {
            let page_count = self.version.get().page_count;
            self.access.set(Access::Private { page_count });
        }
    }

    /// Moves to the head, under the write lock. SQLite must not be in a transaction on this file,
    /// unless its reads are [`Staleness::Current`].
    pub fn allow_writes(&self) {
        if self.access.get() != Access::Write {
            let (page_count, has_overlay) = (
                self.version.get().page_count,
                !self.overlay.borrow().is_empty(),
            );
            if self.base_lsn.get() == Some(self.get_lsn())
                && self.check_reads() == Staleness::Current
            {
                self.base_lsn.set(Some(self.store.get_head().lsn));
            }
            self.close();
            self.version.set(self.store.get_head());
            if has_overlay {
                self.set_page_count(page_count);
            }
            self.access.set(Access::Write);
        }
    }

    /// Releases the snapshot. SQLite must not be in a transaction on this file.
    pub fn close(&self) {
        if let Access::Read | Access::Private { .. } = self.access.replace(Access::Closed) {
            self.store
                .cache
                .borrow_mut()
                .close_snapshot(self.version.get().lsn);
            self.read_set.take();
        }
    }

    fn read_page(
        &self,
        number: PageNumber,
        offset: usize,
        target: &mut [u8],
    ) -> Result<(), SqlError> {
        let range = offset..offset + target.len();
        if let Some(page) = self.overlay.borrow().get(&number) {
            target.copy_from_slice(&page[range]);
            return Ok(());
        }
        let mut version = self.version.get();
        version.page_count = version.page_count.min(self.get_base_page_count());
        if number > version.page_count {
            target.fill(0);
            return Ok(());
        }
        if let Some(read_set) = self.read_set.borrow_mut().as_mut()
            && read_set.insert(number)
        {
            with_current_task(|task| task.trace.count_page());
        }
        // One instruction, as for `count(*)`, can read a whole table.
        if self
            .store
            .hit_count
            .get()
            .is_multiple_of(READS_PER_PROGRESS_CHECK)
        {
            check_progress()?;
        }
        if !self.store.read_cached(number, version.lsn, offset, target) {
            let miss = PageMiss {
                number,
                version,
                read_ahead_count: self.read_ahead.borrow_mut().record_miss(number),
            };
            if with_current_task(|task| task.try_defer_miss(miss)) == Some(true) {
                return Err(create_stop_error());
            }
            let page = suspend_until(self.store.load_page(miss))??;
            target.copy_from_slice(&page[range]);
        }
        Ok(())
    }

    /// Returns the page count without the overlay.
    fn get_base_page_count(&self) -> u32 {
        match self.access.get() {
            Access::Closed | Access::Read => self.version.get().page_count,
            Access::Private { page_count } => page_count,
            Access::Write => self.store.get_head().page_count,
        }
    }

    fn set_page_count(&self, page_count: u32) {
        self.version.update(|version| Version {
            page_count,
            ..version
        });
    }

    fn observe_header(&self, page: &[u8]) {
        self.sqlite_counters
            .set(std::array::from_fn(|index| page[COUNTERS.start + index]));
    }

    fn check_write(&self, number: PageNumber) -> Result<(), SqlError> {
        let Limits {
            max_database_size_bytes,
            max_transaction_size_bytes,
            ..
        } = self.limits;
        let overlay = self.overlay.borrow();
        if number > self.version.get().page_count
            && u64::from(number) * PAGE_SIZE as u64 > max_database_size_bytes
        {
            Err(create_limit_error(
                SqlState::DISK_FULL,
                "the database",
                max_database_size_bytes,
            ))
        } else if overlay.len() >= max_transaction_size_bytes / PAGE_SIZE
            && !overlay.contains_key(&number)
        {
            let subject = "the set of pages that the transaction changed";
            Err(create_limit_error(
                SqlState::PROGRAM_LIMIT_EXCEEDED,
                subject,
                max_transaction_size_bytes as u64,
            )
            .with_hint("Split the work into several transactions."))
        } else if overlay.len() >= MIN_RESERVED_PAGE_COUNT && !overlay.contains_key(&number) {
            with_current_task(|task| self.reserve_overlay(task, overlay.len() + 1))
                .unwrap_or(Ok(()))
        } else {
            Ok(())
        }
    }

    fn reserve_overlay(&self, task: &Task, page_count: usize) -> Result<(), SqlError> {
        let account = &task.context.memory_account;
        // A rollback to a savepoint must be able to finish.
        if !task.has_failure() {
            account.check_growth(COMMIT_BYTES_PER_PAGE)?;
        }
        let reservation = Reservation::new(account, page_count * COMMIT_BYTES_PER_PAGE);
        self.overlay_reservation.replace(Some(reservation));
        Ok(())
    }
}

impl File for PageView {
    fn read(&self, offset: u64, target: &mut [u8]) -> Result<(), SqlError> {
        let (number, offset) = locate_page(offset);
        if self.access.get() == Access::Closed || offset + target.len() > PAGE_SIZE {
            return Err(create_access_error("read", number));
        }
        self.check_base()?;
        if number == HEADER_PAGE && (offset..offset + target.len()) == COUNTERS {
            let is_current = self.sqlite_cache_lsn.get() == Some(self.version.get().lsn);
            let counters = if is_current {
                self.sqlite_counters.get()
            } else {
                STALE_COUNTERS
            };
            target.copy_from_slice(&counters);
            self.sqlite_cache_lsn.set(Some(self.version.get().lsn));
            return Ok(());
        }
        self.read_page(number, offset, target)?;
        if number == HEADER_PAGE && target.len() == PAGE_SIZE {
            self.observe_header(target);
        }
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), SqlError> {
        let (number, offset) = locate_page(offset);
        let (Access::Write | Access::Private { .. }, 0, Ok(page)) = (
            self.access.get(),
            offset,
            Box::<[u8]>::from(data).try_into(),
        ) else {
            return Err(create_access_error("write", number));
        };
        self.check_base()?;
        self.check_write(number)?;
        if self.access.get() != Access::Write
            && self.overlay.borrow().len() >= MAX_PRIVATE_PAGE_COUNT
        {
            with_current_task(|task| task.trace.mark_too_large());
        }
        if number == HEADER_PAGE {
            self.observe_header(data);
        }
        self.overlay.borrow_mut().insert(number, page);
        self.set_page_count(self.version.get().page_count.max(number));
        Ok(())
    }

    fn truncate(&self, size: u64) {
        let page_count = (size / PAGE_SIZE as u64) as u32;
        self.overlay.borrow_mut().split_off(&(page_count + 1));
        self.set_page_count(page_count);
    }

    fn get_size(&self) -> u64 {
        u64::from(self.version.get().page_count) * PAGE_SIZE as u64
    }

    fn begin_read(&self) {
        self.base_lsn.set(Some(self.get_lsn()));
    }

    fn end_read(&self) {
        self.base_lsn.set(None);
    }

    fn try_begin_write(&self) -> bool {
        let is_allowed = matches!(self.access.get(), Access::Write | Access::Private { .. });
        if is_allowed {
            // A rollback does not restore the bytes of free pages in SQLite's cache.
            self.sqlite_cache_lsn.set(None);
        }
        is_allowed
    }

    fn commit(&self) -> Result<(), SqlError> {
        let (Access::Write, Some(base_lsn)) = (self.access.get(), self.base_lsn.get()) else {
            return Err(create_access_error("commit", HEADER_PAGE));
        };
        let pages = self.overlay.take();
        if pages.len() >= MIN_LARGE_COMMIT_PAGE_COUNT {
            with_current_task(Task::postpone_commit);
        }
        let commit = (self.store).prepare_commit(base_lsn, pages, self.version.get().page_count)?;
        with_current_task(Task::begin_commit)
            .unwrap_or_else(|| Err(create_access_error("commit", HEADER_PAGE)))?;
        self.store.publish_commit(commit)?;
        self.version.set(self.store.get_head());
        self.base_lsn.set(Some(self.get_lsn()));
        self.sqlite_cache_lsn.set(Some(self.version.get().lsn));
        Ok(())
    }

    fn end_write(&self) {
        self.overlay_reservation.take();
        self.overlay.take();
        match self.access.get() {
            Access::Closed | Access::Read => {}
            Access::Private { page_count } => self.set_page_count(page_count),
            Access::Write => self.version.set(self.store.get_head()),
        }
    }
}

impl Drop for PageView {
    fn drop(&mut self) {
        self.close();
    }
}

fn locate_page(offset: u64) -> (PageNumber, usize) {
    (
        (offset / PAGE_SIZE as u64) as u32 + 1,
        (offset % PAGE_SIZE as u64) as usize,
    )
}

fn create_access_error(operation: &str, number: PageNumber) -> SqlError {
    let message = format!("SQLite attempted an unexpected {operation} at page {number}");
    SqlError::new(SqlState::INTERNAL_ERROR, message)
}

#[cfg(test)]
mod tests;
