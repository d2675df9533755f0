//! Logs a large commit as a [run of staged records](tenure_protocol::staging).
//!
//! The caller holds the write lock throughout, and no freeze is accepted, so the run is consecutive.
//! Each staged record moves the head like an empty one, and queries go on.

use std::collections::BTreeMap;
use std::rc::Rc;

use tenure_protocol::messages::compute_control::CommitProgress;
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::page::{PAGE_SIZE, Page, PageNumber};
use tenure_protocol::record::RecordBuilder;
use tenure_protocol::staging::{PageBitmap, RecordKind};
use tenure_protocol::{Lsn, SqlError, SqlState};
use tenure_runtime::clock::get_unix_time_us;
use tenure_runtime::coroutine::{record_work, suspend_until};

use crate::base_pages::BasePages;
use crate::header::HEADER_PAGE;
use crate::private_pages::PrivatePages;
use crate::stamped_page::StampedPage;
use crate::store::{PageStore, PreparedCommit};

/// The commits of other databases queue behind a record, on its connections and at its sync.
const MAX_STAGED_RECORD_SIZE: usize = 128 << 10;

/// Dropping it before its commit discards its records.
pub(crate) struct StagedRun {
    store: Rc<PageStore>,
    record_count: u32,
    pages: PageBitmap,
    /// A copy of page 1 if that is spilled, since it must stay cached.
    header: Option<StampedPage>,
}

impl PageStore {
    /// Returns whether the current task can wait for the log.
    pub(crate) fn can_stage_records(&self) -> bool {
        self.with_task(|task| task.get_resources().usage.can_yield) == Some(true)
    }

    /// Returns whether any other record would discard this writer's staged ones.
    pub fn is_head_staged(&self) -> bool {
        self.last_staged_lsn.get() == Some(self.get_head().lsn)
    }

    /// Like [`Self::prepare_commit`], but stages the pages if one record would be too large.
    pub(crate) fn prepare_private_commit(
        self: &Rc<Self>,
        base_lsn: Lsn,
        pages: &PrivatePages,
        page_count: u32,
    ) -> Result<PreparedCommit, SqlError> {
        let max_size = match self.can_stage_records() {
            true => self.max_record_size,
            false => usize::MAX,
        };
        if !pages.is_spilled()
            && let Some(commit) =
                self.try_prepare_commit(base_lsn, pages.iter_pages(), page_count, max_size)?
        {
            return Ok(commit);
        }
        self.get_head().check_base(base_lsn)?;
        let (numbers, mut run) = (pages.list_page_numbers(), StagedRun::start(self));
        let mut progress = CommitProgress {
            staged_page_count: 0,
            total_page_count: numbers.count_pages() as u64,
        };
        let report_page = |_: &PageNumber| {
            progress.staged_page_count += 1;
            self.with_task(|task| task.set_commit_progress(Some(progress)));
        };
        // A candidate needs the contents of page 1 to know whether the schema has changed.
        let is_staged = |number: &PageNumber| (HEADER_PAGE + 1..=page_count).contains(number);
        let result = run.stage_pages(
            pages,
            numbers.iter_pages().inspect(report_page).filter(is_staged),
            BasePages::new(self, &numbers),
        );
        self.with_task(|task| task.set_commit_progress(None));
        result?;
        let kind = RecordKind::Commit {
            preceding_count: run.record_count,
        };
        let mut builder = RecordBuilder::with_kind(
            get_unix_time_us(),
            page_count,
            kind,
            run.pages.as_borrowed(),
        );
        let has_header = numbers.contains(HEADER_PAGE)
            && self.add_page(&mut builder, pages, HEADER_PAGE, None)?;
        let spilled_header = pages
            .locate_spilled_page(HEADER_PAGE)
            .map(|it| it.read_page());
        run.header = spilled_header.transpose()?;
        suspend_until(self.storage.clone().wait_for_staging_capacity(kind))?;
        let resident_numbers = pages.iter_pages().map(|(number, _)| *number);
        let changed_pages = (has_header.then_some(HEADER_PAGE).into_iter())
            .chain(resident_numbers.filter(|number| run.pages.contains(*number)))
            .collect();
        Ok(PreparedCommit {
            base_lsn,
            builder,
            changed_pages,
            page_count,
            staged_run: Some(Box::new(run)),
        })
    }

    /// Returns whether the page differs from the head's, which is `fetched_base` unless it is cached.
    fn add_page(
        &self,
        builder: &mut RecordBuilder,
        pages: &PrivatePages,
        number: PageNumber,
        fetched_base: Option<&Page>,
    ) -> Result<bool, SqlError> {
        record_work(PAGE_SIZE)?;
        let spilled_page = pages
            .locate_spilled_page(number)
            .map(|it| it.read_page())
            .transpose()?;
        let (resident_page, mut cache) = (pages.get_page(number), self.cache.borrow_mut());
        let page = resident_page
            .or(spilled_page.as_ref())
            .expect("the page is private");
        let is_changed =
            builder.add_page(number, cache.get_head_page(number).or(fetched_base), page);
        // The commit would have to free all such pages without yielding.
        if is_changed && resident_page.is_none() && number != HEADER_PAGE {
            cache.evict_page(number);
        }
        Ok(is_changed)
    }

    /// The part of [`Self::publish_commit`] for a commit with staged records.
    pub(crate) fn publish_staged_commit(
        &self,
        commit: PreparedCommit,
        mut run: StagedRun,
        resident_pages: impl IntoIterator<Item = (PageNumber, StampedPage)>,
        origin: RecordOrigin,
    ) -> Result<(), SqlError> {
        run.check_position()?;
        self.index_pages.record_writes(|| run.pages.iter_pages());
        let (record, mut cache) = (commit.builder.finish(), self.cache.borrow_mut());
        let lsn = cache.get_head().lsn.next();
        let mut pages = BTreeMap::from_iter(resident_pages);
        pages.extend(run.header.take().map(|page| (HEADER_PAGE, page)));
        let changes =
            (commit.changed_pages.into_iter()).map(|number| (number, pages.remove(&number)));
        cache.stop_following();
        cache.remove_staged_pages(lsn, run.pages.as_borrowed());
        cache.advance(lsn, commit.page_count, changes);
        drop(cache);
        self.storage.append_record(record, origin);
        Ok(())
    }
}

impl StagedRun {
    fn start(store: &Rc<PageStore>) -> Self {
        store.is_staging.set(true);
        Self {
            store: store.clone(),
            record_count: 0,
            pages: PageBitmap::default(),
            header: None,
        }
    }

    fn stage_pages(
        &mut self,
        pages: &PrivatePages,
        mut numbers: impl Iterator<Item = PageNumber>,
        mut base_pages: BasePages<'_>,
    ) -> Result<(), SqlError> {
        let store = self.store.clone();
        let max_size = MAX_STAGED_RECORD_SIZE.min(store.max_record_size);
        loop {
            let (kind, page_count) = (
                RecordKind::Staged {
                    preceding_count: self.record_count,
                },
                store.get_head().page_count,
            );
            let mut builder = RecordBuilder::with_kind(
                get_unix_time_us(),
                page_count,
                kind,
                PageBitmap::default(),
            );
            let header_size = builder.get_size();
            builder.reserve_pages(max_size / PAGE_SIZE + 1);
            while builder.get_size() <= header_size + max_size
                && let Some(number) = numbers.next()
            {
                let (base, previous_size) = (base_pages.fetch_page(number)?, builder.get_size());
                if store.add_page(&mut builder, pages, number, base)? {
                    self.pages.insert(number);
                }
                base_pages.record_delta(number, builder.get_size() - previous_size);
            }
            if builder.get_size() == header_size {
                return Ok(());
            }
            suspend_until(store.storage.clone().wait_for_staging_capacity(kind))?;
            self.check_position()?;
            store.append_unchanged_state(builder, RecordOrigin::Internal);
            store.last_staged_lsn.set(Some(store.get_head().lsn));
            self.record_count += 1;
        }
    }

    /// Fails if another record has discarded the run. Only a bug causes that.
    fn check_position(&self) -> Result<(), SqlError> {
        if self.record_count == 0 || self.store.is_head_staged() {
            return Ok(());
        }
        let message = format!(
            "another record followed the first {} staged records",
            self.record_count
        );
        Err(SqlError::new(SqlState::INTERNAL_ERROR, message))
    }
}

impl Drop for StagedRun {
    fn drop(&mut self) {
        // The page servers delete the run's layers at this record.
        if self.store.is_staging.take() && self.store.is_head_staged() {
            self.store.append_empty_record(RecordOrigin::Internal);
        }
    }
}
