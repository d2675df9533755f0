//! A log and page server in memory, which checks every record and every fetch.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tenure_engine::{Database, Storage};
use tenure_protocol::messages::page_server::MAX_PAGES_PER_REQUEST;
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::page::{Page, PageNumber, StartupImage, ZERO_PAGE};
use tenure_protocol::record::{Base, Record};
use tenure_protocol::staging::RecordKind;
use tenure_protocol::{ClusterVersion, Lsn, SessionId, SqlError, SqlState};
use tokio::sync::watch;

#[derive(Default)]
pub struct MemoryStorage {
    pub records: RefCell<Vec<Bytes>>,
    /// `None` for each record, except that a batch of the commit queue has its sessions instead.
    pub serial_order: RefCell<Vec<Option<SessionId>>>,
    pub origins: RefCell<Vec<RecordOrigin>>,
    pub unlogged_commit_count: Cell<u32>,
    versions: RefCell<BTreeMap<(PageNumber, Lsn), Box<Page>>>,
    page_count: Cell<u32>,
    /// The page count and the `last_written_lsn` of each fetch.
    pub fetches: RefCell<Vec<(usize, Lsn)>>,
    pub are_fetches_paused: watch::Sender<bool>,
    pub fetch_delay: Cell<Option<Duration>>,
    pub do_fetches_fail: Cell<bool>,
    pub is_log_full: Cell<bool>,
    /// Each record sets `is_log_full`.
    pub fills_log: Cell<bool>,
    /// `None` is the head.
    pub durable_lsn: Cell<Option<Lsn>>,
    /// A staged commit waits while the log has at least this many records.
    pub max_staging_lsn: Cell<Option<Lsn>>,
    pub writer_count: Cell<u64>,
    pub migrations: RefCell<Vec<tenure_engine::Migration>>,
    pub statistics_request_count: Cell<u32>,
    /// `None` is the newest.
    pub cluster_version: Cell<Option<ClusterVersion>>,
}

impl MemoryStorage {
    pub fn get_head_lsn(&self) -> Lsn {
        Lsn(self.records.borrow().len() as u64)
    }

    /// Returns what the head's LSN would be if each commit of the queue had a record of its own.
    pub fn get_serial_position(&self) -> Lsn {
        Lsn(self.serial_order.borrow().len() as u64)
    }

    pub fn get_empty_image(&self) -> StartupImage {
        StartupImage {
            lsn: self.get_head_lsn(),
            page_count: self.page_count.get(),
            ..StartupImage::default()
        }
    }

    pub fn get_version(&self, number: PageNumber, lsn: Lsn) -> (Lsn, Page) {
        let versions = self.versions.borrow();
        let version = versions
            .range((number, Lsn::ZERO)..=(number, lsn))
            .next_back();
        let ((_, written_lsn), page) =
            version.unwrap_or_else(|| panic!("no page {number} at LSN {lsn}"));
        (*written_lsn, **page)
    }

    /// Returns the head as a SQLite file.
    pub fn build_file(&self) -> Vec<u8> {
        (1..=self.page_count.get())
            .flat_map(|number| self.get_version(number, self.get_head_lsn()).1)
            .collect()
    }

    pub fn apply_new_records(&self, candidate: &Database) {
        for record in &self.records.borrow()[candidate.get_head_lsn().0 as usize..] {
            candidate.apply_record(record).unwrap();
        }
    }

    pub fn replay(&self) -> Rc<Self> {
        let storage = Rc::new(Self::default());
        self.records
            .borrow()
            .iter()
            .for_each(|record| storage.append_record(record.clone(), RecordOrigin::Internal));
        storage
    }
}

impl Storage for MemoryStorage {
    fn get_durable_lsn(&self) -> Lsn {
        self.durable_lsn.get().unwrap_or(self.get_head_lsn())
    }

    fn fetch_pages(
        &self,
        page_numbers: Vec<PageNumber>,
        lsn: Lsn,
        last_written_lsn: Lsn,
    ) -> LocalBoxFuture<'static, Result<Vec<Bytes>, SqlError>> {
        assert!(last_written_lsn <= lsn && lsn <= self.get_head_lsn());
        assert!((1..=MAX_PAGES_PER_REQUEST).contains(&page_numbers.len()));
        self.fetches
            .borrow_mut()
            .push((page_numbers.len(), last_written_lsn));
        let read_page = |number| {
            let (written_lsn, page) = self.get_version(number, lsn);
            assert!(
                written_lsn <= last_written_lsn,
                "page {number} changed after LSN {last_written_lsn}"
            );
            Bytes::copy_from_slice(&page)
        };
        let result = match self.do_fetches_fail.get() {
            true => Err(SqlError::new(SqlState::IO_ERROR, "injected fetch failure")),
            false => Ok(page_numbers.into_iter().map(read_page).collect()),
        };
        let mut is_paused = self.are_fetches_paused.subscribe();
        let delay = self.fetch_delay.get();
        async move {
            match delay {
                Some(delay) => tokio::time::sleep(delay).await,
                None => tokio::task::yield_now().await,
            }
            is_paused.wait_for(|is_paused| !is_paused).await.unwrap();
            result
        }
        .boxed_local()
    }

    fn record_queued_commits(&self, base_lsn: Lsn, sessions: &[SessionId]) {
        let origins = self.origins.borrow();
        let record_count = (self.get_head_lsn().0 - base_lsn.0) as usize;
        let expected = [
            RecordOrigin::Commit(sessions.to_vec()),
            RecordOrigin::Internal,
        ];
        assert!((origins.iter().rev().take(record_count)).all(|it| expected.contains(it)));
        let mut order = self.serial_order.borrow_mut();
        let start = order.len() - (self.get_head_lsn().0 - base_lsn.0) as usize;
        order.splice(start.., sessions.iter().copied().map(Some));
    }

    fn report_unlogged_commit(&self) {
        self.unlogged_commit_count.update(|count| count + 1);
    }

    fn append_record(&self, bytes: Bytes, origin: RecordOrigin) {
        (self.is_log_full).update(|is_full| is_full || self.fills_log.get());
        assert_ne!(
            origin,
            RecordOrigin::Unknown,
            "no outcome can be resolved across this record"
        );
        self.origins.borrow_mut().push(origin);
        self.serial_order.borrow_mut().push(None);
        let (record, head_lsn) = (Record::decode(&bytes).unwrap(), self.get_head_lsn());
        if record.kind.is_staged() {
            assert_eq!(record.page_count, self.page_count.get());
            return self.records.borrow_mut().push(bytes);
        }
        let first_index = record.kind.get_first_lsn(head_lsn.next()).0 as usize - 1;
        let staged_records = self.records.borrow()[first_index..].to_vec();
        let mut deltas = Vec::new();
        for (preceding_count, bytes) in (0..).zip(&staged_records) {
            let staged_record = Record::decode(bytes).unwrap();
            assert_eq!(staged_record.kind, RecordKind::Staged { preceding_count });
            deltas.extend(staged_record.iter_deltas().map(Result::unwrap));
        }
        assert!(
            record
                .staged_pages
                .iter_pages()
                .eq(deltas.iter().map(|it| it.page_number))
        );
        deltas.extend(record.iter_deltas().map(Result::unwrap));
        let mut new_page_count = 0;
        for delta in deltas {
            assert!(delta.page_number <= record.page_count);
            if delta.page_number > self.page_count.get() {
                assert_eq!(delta.base, Base::Zero);
                new_page_count += 1;
            }
            let mut page = match delta.base {
                Base::Zero => ZERO_PAGE,
                Base::Previous => self.get_version(delta.page_number, head_lsn).1,
            };
            delta.apply(&mut page).unwrap();
            delta.verify(&page).unwrap();
            self.versions
                .borrow_mut()
                .insert((delta.page_number, head_lsn.next()), Box::new(page));
        }
        assert_eq!(
            new_page_count,
            record.page_count.saturating_sub(self.page_count.get())
        );
        self.page_count.set(record.page_count);
        self.records.borrow_mut().push(bytes);
    }

    fn wait_for_staging_capacity(self: Rc<Self>, _: RecordKind) -> LocalBoxFuture<'static, ()> {
        Box::pin(async move {
            while self
                .max_staging_lsn
                .get()
                .is_some_and(|lsn| self.get_head_lsn() >= lsn)
            {
                tokio::task::yield_now().await;
            }
        })
    }

    fn request_migration(&self, migration: tenure_engine::Migration) {
        self.migrations.borrow_mut().push(migration);
    }

    fn request_statistics(&self) {
        self.statistics_request_count.update(|count| count + 1);
    }

    fn get_cluster_version(&self) -> ClusterVersion {
        self.cluster_version.get().unwrap_or(ClusterVersion::NEWEST)
    }

    fn poll_write_capacity(&self, context: &mut Context<'_>) -> Poll<()> {
        if self.is_log_full.get() {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        Poll::Ready(())
    }
}
