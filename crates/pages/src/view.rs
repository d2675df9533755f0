//! The database file as one SQLite connection sees it: a snapshot under a private overlay.
//!
//! The engine chooses the snapshot before each statement or transaction. SQLite's writes collect in
//! the overlay, which a commit hands to the [`PageStore`] and anything else discards.
//! A view that writes to a transaction's [`Snapshot`] commits to its private pages instead.
//!
//! SQLite keeps pages for as long as it holds its shared lock. The view records their version, and
//! refuses every read, write and commit at another one.

mod misses;
mod part;
mod size_limit;
mod spill;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use tenure_protocol::page::{PAGE_SIZE, Page, PageNumber, ZERO_PAGE};
use tenure_protocol::{ClusterVersion, Lsn, SqlError, SqlState};
use tenure_runtime::coroutine::check_progress;
use tenure_runtime::limits::{Limits, create_limit_error};
use tenure_runtime::memory::Reservation;
use tenure_sql::schema::FormRecord;

use self::misses::Probe;
use self::size_limit::SizeLimit;
use crate::cache::Version;
use crate::header::{
    COUNTERS, HEADER_PAGE, STORED_FORMS_FIELD, is_equivalent, read_form_record, read_oid_floor,
    restore_change_counter, write_oid_floor,
};
use crate::private_pages::COMMIT_BYTES_PER_PAGE;
use crate::read_ahead::ReadAhead;
use crate::snapshot::Snapshot;
use crate::spilled_pages::SpilledPages;
use crate::stamped_page::{StampedPage, copy_page};
use crate::store::PageStore;
use crate::task::PageTask;
use crate::{BufferStamp, File, PartAllocations};

/// No real header has these counters, since their page count exceeds the size limit.
const STALE_COUNTERS: [u8; 16] = [0xFE; 16];
const READS_PER_PROGRESS_CHECK: u64 = 64;
/// A smaller overlay is not counted, which keeps small commits cheap.
const MIN_RESERVED_PAGE_COUNT: usize = 16;
/// Keeps a commit that cannot be staged below [`MAX_RECORD_SIZE`](tenure_protocol::record::MAX_RECORD_SIZE).
const MAX_UNSTAGED_SIZE: usize = 240 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Access {
    Closed,
    /// Reads a version that the view has registered with the cache.
    Read,
    /// Reads a transaction's snapshot.
    Transaction {
        can_write: bool,
    },
    /// Holds the write lock, so the head cannot change.
    Write,
}

pub struct PageView {
    store: Rc<PageStore>,
    limits: Limits,
    access: Cell<Access>,
    /// The snapshot, with the page count that the overlay gives it.
    version: Cell<Version>,
    overlay: RefCell<BTreeMap<PageNumber, StampedPage>>,
    spilled_overlay: RefCell<Option<SpilledPages>>,
    /// How many pages of the overlay are not among the private pages.
    added_page_count: Cell<usize>,
    /// Present from the first write of an overlay, if its task has a limit.
    size_limit: Cell<Option<SizeLimit>>,
    /// The number of pages in use at [`Self::begin_removal`].
    removal_start: Cell<Option<u64>>,
    overlay_reservation: RefCell<Option<Reservation>>,
    /// Present with [`Access::Transaction`].
    snapshot: RefCell<Option<Rc<Snapshot>>>,
    /// The version of the pages that SQLite uses, while it holds its shared lock.
    base_lsn: Cell<Option<Lsn>>,
    /// The LSN at which the pages in SQLite's own cache are current.
    sqlite_cache_lsn: Cell<Option<Lsn>>,
    /// The header counters as SQLite last read or wrote them.
    sqlite_counters: Cell<[u8; 16]>,
    read_ahead: RefCell<ReadAhead>,
    /// The next leaves of a scan that are not cached, in its order.
    scanned_leaves: RefCell<Vec<PageNumber>>,
    /// Present during [`Self::run_probe`].
    probe: RefCell<Option<Probe>>,
    /// Present from [`Self::begin_part`] on.
    part: RefCell<Option<PartAllocations>>,
    /// The reads of committed pages.
    read_count: Cell<u64>,
}

impl PageView {
    pub fn new(store: Rc<PageStore>, limits: Limits) -> Self {
        Self {
            store,
            limits,
            access: Cell::new(Access::Closed),
            version: Cell::default(),
            overlay: RefCell::default(),
            spilled_overlay: RefCell::default(),
            added_page_count: Cell::new(0),
            size_limit: Cell::new(None),
            removal_start: Cell::new(None),
            overlay_reservation: RefCell::default(),
            snapshot: RefCell::default(),
            base_lsn: Cell::new(None),
            sqlite_cache_lsn: Cell::new(None),
            sqlite_counters: Cell::new(STALE_COUNTERS),
            read_ahead: RefCell::default(),
            scanned_leaves: RefCell::default(),
            probe: RefCell::default(),
            part: RefCell::default(),
            read_count: Cell::new(0),
        }
    }

    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.store.storage.get_cluster_version()
    }

    pub fn request_migration(&self, migration: tenure_sql::schema::Migration) {
        self.store.storage.request_migration(migration);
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
        self.version.set(self.store.get_head());
        self.store.cache.borrow_mut().open_snapshot(self.get_lsn());
        self.access.set(Access::Read);
    }

    pub fn get_limits(&self) -> &Limits {
        &self.limits
    }

    fn read_header_field(&self, offset: usize) -> Result<[u8; 4], SqlError> {
        let mut field = [0; 4];
        self.read_page(HEADER_PAGE, offset, &mut field, &BufferStamp::default())?;
        Ok(field)
    }

    /// Runs on a coroutine.
    pub fn read_form_record(&self) -> Result<FormRecord, SqlError> {
        let mut header = [0; STORED_FORMS_FIELD.end];
        self.read_page(HEADER_PAGE, 0, &mut header, &BufferStamp::default())?;
        Ok(read_form_record(&header))
    }

    /// Returns the floor of the head, which a transaction that writes pages may lack. Runs on a coroutine.
    pub fn read_oid_floor(&self) -> Result<u32, SqlError> {
        let view = self.open_version(self.store.get_head());
        let pages = view.copy_pages(&[HEADER_PAGE].into());
        view.close();
        Ok(pages?.get(&HEADER_PAGE).map_or(0, |it| read_oid_floor(it)))
    }

    /// Adds page 1 with the floor `first_oid` to the private pages of `snapshot`, which the view has open. Runs on a coroutine.
    pub fn write_oid_floor(&self, snapshot: &Snapshot, first_oid: u32) -> Result<(), SqlError> {
        let mut header = ZERO_PAGE;
        self.read_page(HEADER_PAGE, 0, &mut header, &BufferStamp::default())?;
        write_oid_floor(&mut header, first_oid);
        let pages = [(HEADER_PAGE, StampedPage::copy_from(&header))];
        snapshot.add_private_pages(None, pages.into(), snapshot.get_page_count());
        Ok(())
    }

    /// Opens a second view of this view's version, which must be a committed one.
    pub fn open_copy(&self) -> Self {
        self.open_version(self.version.get())
    }

    fn open_version(&self, version: Version) -> Self {
        let view = Self::new(self.store.clone(), self.limits);
        view.version.set(version);
        self.store.cache.borrow_mut().open_snapshot(version.lsn);
        view.access.set(Access::Read);
        view
    }

    /// The cookie follows the counters. Runs on a coroutine.
    pub fn read_schema_cookie(&self) -> Result<[u8; 4], SqlError> {
        self.read_header_field(COUNTERS.end)
    }

    /// Opens a second view, of the oldest committed state with this view's schema that a snapshot can
    /// read. The caller must close it. Runs on a coroutine.
    pub fn open_oldest_view(&self) -> Result<Self, SqlError> {
        let own = self.version.get();
        let oldest_lsn = (self.store.cache.borrow()).find_snapshot_lsn_from(own.schema_lsn);
        let lsn = oldest_lsn.map_or(own.lsn, |it| it.min(own.lsn));
        let view = self.open_version(Version {
            lsn,
            content_lsn: own.content_lsn.min(lsn),
            page_count: self.get_base_page_count(),
            ..own
        });
        if lsn < own.content_lsn {
            let page_count = view
                .read_header_field(COUNTERS.start + 4)
                .inspect_err(|_| view.close())?;
            view.set_page_count(u32::from_be_bytes(page_count));
        }
        Ok(view)
    }

    /// Moves to a transaction's snapshot. SQLite must not be in a transaction on any other.
    pub fn open_transaction_snapshot(&self, snapshot: &Rc<Snapshot>, can_write: bool) {
        let is_open = (self.snapshot.borrow().as_ref()).is_some_and(|it| Rc::ptr_eq(it, snapshot));
        if !is_open || !self.is_locked() {
            self.close();
            self.version.set(snapshot.get_version());
            self.set_page_count(snapshot.get_page_count());
            self.snapshot.replace(Some(snapshot.clone()));
        }
        self.access.set(Access::Transaction { can_write });
    }

    /// Moves from a transaction's snapshot to a newer one while SQLite reads. SQLite must then reload its pages.
    pub fn replace_snapshot(&self, snapshot: &Rc<Snapshot>) {
        self.open_transaction_snapshot(snapshot, false);
        self.base_lsn.update(|it| it.and(Some(self.get_lsn())));
        self.sqlite_cache_lsn.set(None);
    }

    /// Moves to the head, under the write lock. SQLite must not be in a transaction on this file.
    pub fn allow_writes(&self) {
        if self.access.get() == Access::Write {
            return;
        }
        self.close();
        self.version.set(self.store.get_head());
        self.access.set(Access::Write);
    }

    /// Releases the snapshot. SQLite must not be in a transaction on this file.
    pub fn close(&self) {
        match self.access.replace(Access::Closed) {
            Access::Read => self.store.cache.borrow_mut().close_snapshot(self.get_lsn()),
            Access::Transaction { .. } => drop(self.snapshot.take()),
            Access::Closed | Access::Write => {}
        }
    }

    /// Omits the pages past the end. Runs on a coroutine.
    pub fn copy_pages(
        &self,
        numbers: &BTreeSet<PageNumber>,
    ) -> Result<BTreeMap<PageNumber, StampedPage>, SqlError> {
        let copy_page = |&number: &PageNumber| {
            let mut page = ZERO_PAGE;
            self.read_page(number, 0, &mut page, &BufferStamp::default())?;
            Ok((number, StampedPage::copy_from(&page)))
        };
        numbers
            .range(..=self.version.get().page_count)
            .map(copy_page)
            .collect()
    }

    pub(crate) fn read_page(
        &self,
        number: PageNumber,
        offset: usize,
        target: &mut [u8],
        stamp: &BufferStamp,
    ) -> Result<(), SqlError> {
        let (range, previous_stamp) = (offset..offset + target.len(), stamp.take());
        let mut copy_if_changed = |page: &StampedPage| {
            stamp.set(Some(page.get_stamp()).filter(|_| range.len() == PAGE_SIZE));
            if previous_stamp != Some(page.get_stamp()) {
                target.copy_from_slice(&page[range.clone()]);
            } else if cfg!(debug_assertions) {
                let copy = <&Page>::try_from(&*target).expect("only a whole page has a stamp");
                let is_current =
                    *copy == **page || number == HEADER_PAGE && is_equivalent(page, copy);
                assert!(
                    is_current,
                    "SQLite's copy of page {number} differs from its stamp"
                );
            }
        };
        if let Some(page) = self.overlay.borrow().get(&number) {
            copy_if_changed(page);
            return Ok(());
        }
        if let Some(location) = self.locate_spilled_page(number) {
            match target.try_into() {
                Ok(page) => location.read_into(page)?,
                Err(_) => target.copy_from_slice(&location.read_page()?[range]),
            }
            return Ok(());
        }
        if let Some(snapshot) = self.snapshot.borrow().as_ref()
            && let Some(page) = snapshot.get_private_page(number)
        {
            copy_if_changed(&page);
            return Ok(());
        }
        let version = self.get_base_version();
        if number > version.page_count {
            target.fill(0);
            return Ok(());
        }
        // One instruction, as for `count(*)`, can read a whole table.
        self.read_count.update(|count| count + 1);
        if self
            .read_count
            .get()
            .is_multiple_of(READS_PER_PROGRESS_CHECK)
        {
            self.store
                .with_task(|task| task.add_read_pages(READS_PER_PROGRESS_CHECK));
            check_progress()?;
        }
        if self.probe.borrow().is_some() {
            return self
                .probe_page(number, version.lsn)
                .map(|page| copy_if_changed(&page));
        }
        if (self.store).read_cached(number, version.lsn, &mut copy_if_changed) {
            return Ok(());
        }
        let remote_pages = self.get_remote_pages();
        if let (Some(pages), Some(previous_stamp)) = (&remote_pages, previous_stamp)
            && pages.has_stamp(number, previous_stamp)
        {
            stamp.set(Some(previous_stamp));
        } else {
            copy_if_changed(&self.read_uncached_page(number, version, remote_pages)?);
        }
        Ok(())
    }

    fn get_base_version(&self) -> Version {
        let mut version = self.version.get();
        version.page_count = version.page_count.min(self.get_base_page_count());
        version
    }

    /// Returns the page count without the overlay and any private pages.
    fn get_base_page_count(&self) -> u32 {
        match (self.snapshot.borrow().as_ref(), self.access.get()) {
            (Some(snapshot), _) => snapshot.get_version().page_count,
            (None, Access::Write) => self.store.get_head().page_count,
            (None, _) => self.version.get().page_count,
        }
    }

    fn can_write(&self) -> bool {
        matches!(
            self.access.get(),
            Access::Write | Access::Transaction { can_write: true }
        )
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

    /// Returns `None` if only the change counter of page 1 differs. SQLite's buffer then counts as a
    /// copy of the current version.
    fn copy_changed_header(
        &self,
        header: &Page,
        spilled_header: Option<StampedPage>,
        stamp: &BufferStamp,
    ) -> Option<StampedPage> {
        let (overlay, snapshot) = (self.overlay.borrow(), self.snapshot.borrow());
        let private_header = snapshot
            .as_ref()
            .and_then(|it| it.get_private_page(HEADER_PAGE));
        let mut cache = self.store.cache.borrow_mut();
        let previous = (overlay
            .get(&HEADER_PAGE)
            .or(spilled_header.as_ref())
            .or(private_header.as_deref()))
        .or_else(|| cache.read_page(HEADER_PAGE, self.get_lsn()));
        let Some(previous) = previous else {
            return Some(StampedPage::copy_from(header));
        };
        if is_equivalent(previous, header) {
            stamp.set(Some(previous.get_stamp()));
            return None;
        }
        let mut header = copy_page(header);
        restore_change_counter(previous, &mut header);
        Some(StampedPage::new(header))
    }

    fn check_write(&self, number: PageNumber) -> Result<(), SqlError> {
        let Limits {
            max_database_size_bytes,
            mut max_transaction_size_bytes,
            max_memory_bytes,
            ..
        } = self.limits;
        let snapshot = self.snapshot.borrow();
        let is_new = !self.overlay.borrow().contains_key(&number);
        let is_added = is_new
            && !self.is_in_spilled_overlay(number)
            && (snapshot.as_ref()).is_none_or(|it| !it.get_private_pages().has_page(number));
        let private_count =
            (snapshot.as_ref()).map_or(0, |it| it.get_private_pages().count_pages());
        let overlay_count = self.overlay.borrow().len();
        self.added_page_count
            .update(|count| count + usize::from(is_added));
        let changed_size = (private_count + self.added_page_count.get()) * PAGE_SIZE;
        if overlay_count * PAGE_SIZE >= MAX_UNSTAGED_SIZE {
            max_transaction_size_bytes = max_transaction_size_bytes.min(MAX_UNSTAGED_SIZE);
        }
        if number > self.version.get().page_count
            && u64::from(number) * PAGE_SIZE as u64 > max_database_size_bytes
        {
            Err(create_limit_error(
                SqlState::DISK_FULL,
                "the database",
                max_database_size_bytes,
            ))
        } else if is_added && changed_size > max_transaction_size_bytes {
            let subject = "the set of pages that the transaction changed";
            Err(create_limit_error(
                SqlState::PROGRAM_LIMIT_EXCEEDED,
                subject,
                max_transaction_size_bytes as u64,
            )
            .with_hint("Split the work into several transactions."))
        } else if is_new
            && (snapshot.as_ref())
                .is_some_and(|it| it.get_private_pages().get_size() > max_memory_bytes)
        {
            let subject = "the memory of the transaction's pages and savepoints";
            Err(
                create_limit_error(SqlState::OUT_OF_MEMORY, subject, max_memory_bytes as u64)
                    .with_hint("Release savepoints, or split the work into several transactions."),
            )
        } else if is_new && private_count + overlay_count >= MIN_RESERVED_PAGE_COUNT {
            self.store
                .with_task(|task| {
                    task.set_changed_page_count((changed_size / PAGE_SIZE) as u64);
                    self.reserve_overlay(task, overlay_count + 1)
                })
                .unwrap_or(Ok(()))
        } else {
            Ok(())
        }
    }

    fn reserve_overlay(&self, task: &dyn PageTask, page_count: usize) -> Result<(), SqlError> {
        let account = task.get_resources().memory_account;
        // A rollback to a savepoint must be able to finish.
        if !task.get_resources().failure.has_error() {
            account.check_growth(COMMIT_BYTES_PER_PAGE)?;
        }
        let reservation = Reservation::new(account, page_count * COMMIT_BYTES_PER_PAGE);
        self.overlay_reservation.replace(Some(reservation));
        Ok(())
    }
}

impl File for PageView {
    fn as_page_view(&self) -> Option<&PageView> {
        Some(self)
    }

    fn read(&self, offset: u64, target: &mut [u8]) -> Result<(), SqlError> {
        self.read_stamped(offset, target, &BufferStamp::default())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), SqlError> {
        self.write_stamped(offset, data, &BufferStamp::default())
    }

    fn read_stamped(
        &self,
        offset: u64,
        target: &mut [u8],
        stamp: &BufferStamp,
    ) -> Result<(), SqlError> {
        let (number, offset) = locate_page(offset);
        if self.access.get() == Access::Closed || offset + target.len() > PAGE_SIZE {
            return Err(create_access_error("read", number));
        }
        self.check_base()?;
        if number == HEADER_PAGE && (offset..offset + target.len()) == COUNTERS {
            // No private page may stay in SQLite's cache.
            let is_committed =
                (self.snapshot.borrow().as_ref()).is_none_or(|it| !it.has_private_pages());
            let cache_lsn = is_committed.then(|| self.get_lsn());
            let is_current =
                self.sqlite_cache_lsn.replace(cache_lsn) == cache_lsn && cache_lsn.is_some();
            let counters = if is_current {
                self.sqlite_counters.get()
            } else {
                STALE_COUNTERS
            };
            target.copy_from_slice(&counters);
            return Ok(());
        }
        self.read_page(number, offset, target, stamp)?;
        if number == HEADER_PAGE && target.len() == PAGE_SIZE {
            self.observe_header(target);
        }
        Ok(())
    }

    fn write_stamped(&self, offset: u64, data: &[u8], stamp: &BufferStamp) -> Result<(), SqlError> {
        let (number, offset) = locate_page(offset);
        let (true, 0, Ok(page)) = (self.can_write(), offset, <&Page>::try_from(data)) else {
            return Err(create_access_error("write", number));
        };
        self.check_base()?;
        self.spill_excess_pages()?;
        self.check_growth(number)?;
        self.check_write(number)?;
        let page = if number == HEADER_PAGE {
            self.observe_header(data);
            let location = self.locate_spilled_page(HEADER_PAGE);
            let spilled_header = location.map(|it| it.read_page()).transpose()?;
            let Some(page) = self.copy_changed_header(page, spilled_header, stamp) else {
                return Ok(());
            };
            page
        } else if self.try_overwrite_spilled_page(number, page) {
            stamp.set(None);
            return Ok(());
        } else {
            StampedPage::copy_from(page)
        };
        stamp.set(Some(page.get_stamp()));
        self.overlay.borrow_mut().insert(number, page);
        self.set_page_count(self.version.get().page_count.max(number));
        Ok(())
    }

    fn truncate(&self, size: u64) {
        let page_count = (size / PAGE_SIZE as u64) as u32;
        self.overlay.borrow_mut().split_off(&(page_count + 1));
        if let Some(spilled) = self.spilled_overlay.borrow_mut().as_mut() {
            spilled.truncate(page_count);
        }
        self.set_page_count(page_count);
    }

    fn get_size(&self) -> u64 {
        u64::from(self.version.get().page_count) * PAGE_SIZE as u64
    }

    fn is_trunk_reserved(&self, number: PageNumber) -> bool {
        self.store.index_pages.is_trunk_reserved(number)
    }

    fn begin_read(&self) {
        self.base_lsn.set(Some(self.get_lsn()));
    }

    fn end_read(&self) {
        self.base_lsn.set(None);
    }

    fn try_begin_write(&self) -> bool {
        let is_allowed = self.can_write();
        if is_allowed {
            // A rollback does not restore the bytes of free pages in SQLite's cache.
            self.sqlite_cache_lsn.set(None);
        }
        is_allowed
    }

    fn commit(&self) -> Result<(), SqlError> {
        let (true, Some(base_lsn)) = (self.can_write(), self.base_lsn.get()) else {
            return Err(create_access_error("commit", HEADER_PAGE));
        };
        // Every changed page passes this point, whatever statement has written it.
        self.store
            .with_task(|task| task.check_write_access())
            .transpose()?;
        self.check_final_size()?;
        let (mut pages, page_count) = (self.overlay.take(), self.version.get().page_count);
        let snapshot = self.snapshot.borrow().clone();
        let old_page_count =
            (snapshot.as_ref()).map_or(self.store.get_head().page_count, |it| it.get_page_count());
        // SQLite never writes its lock page, nor a page that it adds and frees in one transaction.
        // The gaps of a part belong to the others.
        let is_gap = |it: &_| !self.is_in_spilled_overlay(*it) && self.part.borrow().is_none();
        for number in (old_page_count + 1..=page_count).filter(is_gap) {
            pages
                .entry(number)
                .or_insert_with(|| StampedPage::copy_from(&ZERO_PAGE));
        }
        if let Some(snapshot) = snapshot {
            snapshot.get_version().check_base(base_lsn)?;
            snapshot.add_private_pages(self.spilled_overlay.take(), pages, page_count);
            return Ok(());
        }
        if self.spilled_overlay.borrow().is_some()
            || pages.len() * PAGE_SIZE > self.store.max_record_size
        {
            self.commit_large_overlay(base_lsn, pages, page_count)?;
        } else {
            self.store.commit_pages(base_lsn, pages, page_count)?;
        }
        self.version.set(self.store.get_head());
        self.base_lsn.set(Some(self.get_lsn()));
        self.sqlite_cache_lsn.set(Some(self.version.get().lsn));
        Ok(())
    }

    fn end_write(&self) {
        self.added_page_count.set(0);
        self.size_limit.set(None);
        self.removal_start.set(None);
        self.overlay_reservation.take();
        self.overlay.take();
        if let Some(spilled) = self.spilled_overlay.take() {
            spilled.free_pages();
        }
        if let Some(snapshot) = self.snapshot.borrow().as_ref() {
            self.set_page_count(snapshot.get_page_count());
        } else if self.access.get() == Access::Write {
            self.version.set(self.store.get_head());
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
pub(crate) mod tests;
