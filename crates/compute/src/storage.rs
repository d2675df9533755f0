//! The engine's view of remote storage: pages come from page servers, and records go to the log.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use tenure_consensus::writer::Timestamp;
use tenure_engine::{
    Database, DatabaseConfig, EngineError, Migration, SessionSignal, StandbyCache, Storage,
};
use tenure_node::{FailureTracker, wait_at_failpoint};
use tenure_protocol::messages::activity::SessionActivity;
use tenure_protocol::messages::compute_control::IndexPhase;
use tenure_protocol::messages::page_server::{PageServerRequest, PageServerResponse};
use tenure_protocol::notification::NotificationBatch;
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::page::{PageNumber, StartupImage};
use tenure_protocol::staging::RecordKind;
use tenure_protocol::{ClusterVersion, Lsn, Peer, Revision, SessionId, SqlError};
use tokio::task::spawn_local;

use crate::context::ShardContext;
use crate::load::LoadMeter;
use crate::pacer::Pacer;
use crate::prefetch::Prefetcher;
use crate::staging_window::StagingWindow;
use crate::uploader_progress::UploaderProgress;
use crate::warming::Warming;
use crate::writer_handle::WriterHandle;

/// Writes wait while a majority of acceptors lacks this much of the log.
const MAX_UNCOMMITTED_SIZE: usize = 16 << 20;
const PROGRESS_POLL_TIMEOUT: Duration = Duration::from_secs(1);

/// Receives each record as the engine commits it. It must not call the engine.
pub trait RecordSubscriber {
    fn push_record(&self, record: &Bytes);
}

pub struct WriterStorage {
    pub context: Rc<ShardContext>,
    pub writer: Rc<WriterHandle>,
    pub load_meter: LoadMeter,
    pub subscriber: RefCell<Option<Rc<dyn RecordSubscriber>>>,
    prefetcher: Rc<Prefetcher>,
    pub warming: Rc<Warming>,
    pacer: RefCell<Pacer>,
    staging_window: Cell<StagingWindow>,
    uploader_progress: Cell<UploaderProgress>,
    backlog_failures: RefCell<FailureTracker>,
    /// The commits that wait for the acceptors. One that only notifies has no write lock.
    capacity_waiters: RefCell<Vec<Waker>>,
}

impl WriterStorage {
    pub fn new(context: &Rc<ShardContext>, writer: &Rc<WriterHandle>) -> Self {
        let operator = context.node.get_operator_channel();
        Self {
            context: Rc::clone(context),
            writer: Rc::clone(writer),
            load_meter: LoadMeter::default(),
            pacer: RefCell::default(),
            staging_window: Cell::default(),
            uploader_progress: Cell::default(),
            backlog_failures: operator.track_failures("accept writes").into(),
            subscriber: RefCell::default(),
            prefetcher: Prefetcher::new(context, writer),
            warming: Warming::start(context, writer),
            capacity_waiters: RefCell::default(),
        }
    }

    /// Opens the writer's engine at `image`, unless it has been opened or closed. `cache` must match `image`.
    pub fn open_engine(
        self: &Rc<Self>,
        image: StartupImage,
        cache: Option<StandbyCache>,
    ) -> Result<(), EngineError> {
        self.writer.open_engine(|| {
            let resources = self.context.resources;
            let config = DatabaseConfig {
                writer: self.writer.id,
                concurrency_control: self.writer.get_concurrency_control(),
                ..self.context.engine_config
            };
            (self.prefetcher).set_candidates(&image, resources.cache_size_bytes);
            let storage = Rc::clone(self) as Rc<dyn Storage>;
            match cache {
                Some(cache) => cache.open_database(config, image, storage),
                None => Database::open(config, image, storage),
            }
        })
    }

    pub fn send_new_hints(&self) {
        send_new_hints(&self.writer, &self.context);
    }

    pub fn needs_progress(&self) -> bool {
        self.pacer.borrow().needs_progress() || self.is_uploader_behind()
    }

    fn is_uploader_behind(&self) -> bool {
        let machine = self.writer.get_machine();
        let (revision, commit_lsn) = (machine.get_config().revision, machine.get_commit_lsn());
        commit_lsn > Lsn::ZERO
            && !self.writer.is_engine_closed()
            && !(self.uploader_progress.get()).has_reached(revision, commit_lsn)
    }

    /// Wakes the commits that wait for the acceptors, if they have caught up.
    pub fn release_capacity_waiter(&self) {
        if self.has_log_capacity() {
            self.capacity_waiters
                .take()
                .into_iter()
                .for_each(Waker::wake);
        }
    }

    fn add_capacity_waiter(&self, waker: &Waker) {
        let mut waiters = self.capacity_waiters.borrow_mut();
        if !waiters.iter().any(|it| it.will_wake(waker)) {
            waiters.push(waker.clone());
        }
    }

    /// Returns the pacer, once it knows what the election found on the acceptors.
    fn get_pacer(&self) -> RefMut<'_, Pacer> {
        let mut pacer = self.pacer.borrow_mut();
        if let Some(backlog) = self.writer.get_machine().get_inherited_backlog() {
            pacer.inherit_backlog(backlog, || self.context.scheduler.get_time());
        }
        pacer
    }

    /// Returns whether the page servers' progress is of interest.
    fn update_pacer(&self, now: Timestamp) -> bool {
        let commit_lsn = self.writer.get_machine().get_commit_lsn();
        let (mut pacer, mut failures) = (self.get_pacer(), self.backlog_failures.borrow_mut());
        let needs_progress = pacer.update_rate(commit_lsn, now) && !self.writer.is_engine_closed();
        match needs_progress && pacer.is_backlog_full() {
            true => failures.record_failure(format!(
                "database {} has reached the limit on log that is not in the object store",
                self.writer.database
            )),
            false => failures.record_success(),
        }
        needs_progress
    }

    fn has_log_capacity(&self) -> bool {
        self.writer.get_machine().get_uncommitted_size() < MAX_UNCOMMITTED_SIZE
    }
}

/// A failed call is not repeated, since a later writer can learn the same again.
fn send_new_hints(writer: &WriterHandle, context: &Rc<ShardContext>) {
    let Some(hints) = writer.get_engine().and_then(|it| it.take_new_hints()) else {
        return;
    };
    for peer in writer.get_page_servers() {
        let (context, source) = (Rc::clone(context), writer.get_log_source());
        let request = PageServerRequest::SetWriterHints(source, hints.clone());
        spawn_local(async move {
            drop((context.pages.call(&peer, &request, PROGRESS_POLL_TIMEOUT)).await)
        });
    }
}

impl Storage for WriterStorage {
    fn fetch_pages(
        &self,
        page_numbers: Vec<PageNumber>,
        lsn: Lsn,
        last_written_lsn: Lsn,
    ) -> LocalBoxFuture<'static, Result<Vec<Bytes>, SqlError>> {
        self.context.scheduler.coalescing.suspend_coalescing();
        self.load_meter.record_fetch(page_numbers.len());
        self.warming.record_fetch();
        let (context, writer) = (Rc::clone(&self.context), Rc::clone(&self.writer));
        let prefetcher = Rc::clone(&self.prefetcher);
        Box::pin(async move {
            let _fetch = writer.begin_fetch();
            let _waiter = writer.waits.page_fetches.start_wait();
            prefetcher.record_fetch(page_numbers.len());
            let pages = (context.pages).fetch_pages(&writer, &page_numbers, lsn, last_written_lsn);
            let pages = pages.await?;
            writer.record_fetched_pages(pages.len());
            Ok(pages)
        })
    }

    fn append_record(&self, record: Bytes, origin: RecordOrigin) {
        let get_time = || self.context.scheduler.get_time();
        self.get_pacer().record_append(record.len(), get_time);
        self.context
            .scheduler
            .coalescing
            .record_append(self.writer.id);
        self.context.record_counter.increment(1);
        if let Some(subscriber) = &*self.subscriber.borrow() {
            subscriber.push_record(&record);
        }
        (self.writer).update(|machine, _| machine.append_record(record, &origin));
    }

    fn report_unlogged_commit(&self) {
        (self.writer).update(|machine, _| machine.handle_unlogged_commit());
    }

    fn get_durable_lsn(&self) -> Lsn {
        self.writer.get_machine().get_commit_lsn()
    }

    fn get_cluster_version(&self) -> ClusterVersion {
        self.context.node.get_secret().get_cluster_version()
    }

    fn send_notifications(&self, session: SessionId, batch: NotificationBatch, gate_lsn: Lsn) {
        (self.writer).update(|machine, _| machine.handle_notifications(session, batch, gate_lsn));
    }

    fn request_migration(&self, migration: Migration) {
        let writer = Rc::clone(&self.writer);
        spawn_local(async move {
            let may_commit = || writer.get_machine().is_serving_without_handoff();
            if let Some(engine) = writer.get_engine()
                && let Err(error) = engine.migrate(migration.clone(), may_commit).await
            {
                tracing::info!(database = %writer.database, ?migration, %error, "cannot migrate an earlier release's data");
            }
        });
    }

    fn request_statistics(&self) {
        let (writer, context) = (Rc::clone(&self.writer), Rc::clone(&self.context));
        spawn_local(async move {
            if let Some(engine) = writer.get_engine() {
                engine.refresh_statistics().await;
                send_new_hints(&writer, &context);
            }
        });
    }

    fn list_sessions(self: Rc<Self>) -> LocalBoxFuture<'static, Vec<SessionActivity>> {
        Box::pin(async move {
            self.context
                .sessions
                .list_sessions(self.writer.database)
                .await
        })
    }

    fn signal_session(
        self: Rc<Self>,
        process_id: i32,
        signal: SessionSignal,
    ) -> LocalBoxFuture<'static, bool> {
        Box::pin(async move {
            (self.context.sessions)
                .signal_session(self.writer.database, process_id, signal)
                .await
        })
    }

    fn confirm_sessions(&self) -> bool {
        (self.writer).update(|machine, now| machine.confirm_sessions(now))
    }

    fn wait_for_staging_capacity(self: Rc<Self>, kind: RecordKind) -> LocalBoxFuture<'static, ()> {
        let (index, failpoint) = match kind {
            RecordKind::Staged { preceding_count } => (
                preceding_count,
                format!("before-staged-record-{preceding_count}"),
            ),
            _ => (0, "before-commit-record".to_owned()),
        };
        Box::pin(async move {
            wait_at_failpoint(&failpoint).await;
            let poll_durability = |context: &mut Context<'_>| {
                if self.writer.get_machine().get_uncommitted_size() > 0 {
                    self.add_capacity_waiter(context.waker());
                    return Poll::Pending;
                }
                Poll::Ready(())
            };
            if !self.staging_window.get().contains(index) {
                let start = self.context.scheduler.get_time();
                poll_fn(poll_durability).await;
                let wait = self.context.scheduler.get_time().saturating_sub(start);
                self.staging_window.update(|it| it.advance_to(index, wait));
            }
            poll_fn(|context| self.poll_write_capacity(context)).await
        })
    }

    fn wait_for_index_turn(
        self: Rc<Self>,
        lsn: Lsn,
        phase: Option<IndexPhase>,
    ) -> LocalBoxFuture<'static, ()> {
        let poll_durability = move |context: &mut Context<'_>| {
            if self.get_durable_lsn() < lsn {
                self.add_capacity_waiter(context.waker());
                return Poll::Pending;
            }
            Poll::Ready(())
        };
        Box::pin(async move {
            if let Some(phase) = phase {
                wait_at_failpoint(&format!("before-index-commit-{phase:?}")).await;
            }
            poll_fn(poll_durability).await
        })
    }

    /// Holds back the next write while the acceptors or the page servers are behind.
    fn poll_write_capacity(&self, context: &mut Context<'_>) -> Poll<()> {
        if !self.has_log_capacity() {
            self.add_capacity_waiter(context.waker());
            return Poll::Pending;
        }
        let next_write_time = self.get_pacer().get_next_write_time();
        let Some(delay) =
            next_write_time.and_then(|time| time.checked_sub(self.context.scheduler.get_time()))
        else {
            return Poll::Ready(());
        };
        let waker = context.waker().clone();
        spawn_local(async move {
            tokio::time::sleep(delay).await;
            waker.wake();
        });
        Poll::Pending
    }
}

/// Asks each page server, in one call for the whole shard, about the logs that it may be behind on.
/// The question also makes a restarted page server follow them again.
pub fn request_progress<'a>(
    context: &Rc<ShardContext>,
    storages: impl Iterator<Item = &'a Rc<WriterStorage>>,
) {
    let now = context.scheduler.get_time();
    let mut storages_by_page_server = BTreeMap::<Peer, Vec<_>>::new();
    for storage in storages {
        let peer_count = match storage.update_pacer(now) {
            true => usize::MAX,
            false => storage.is_uploader_behind().into(),
        };
        let machine = storage.writer.get_machine();
        let config = machine.get_config();
        // The uploader is the first.
        for (index, peer) in config.page_servers.iter().take(peer_count).enumerate() {
            let storages = storages_by_page_server.entry(peer.clone()).or_default();
            storages.push((Rc::clone(storage), (index == 0).then_some(config.revision)));
        }
    }
    for (peer, storages) in storages_by_page_server {
        spawn_local(fetch_progress(Rc::clone(context), peer, storages));
    }
}

/// Each of `storages` comes with the revision in which `peer` is its uploader, if it is.
async fn fetch_progress(
    context: Rc<ShardContext>,
    peer: Peer,
    storages: Vec<(Rc<WriterStorage>, Option<Revision>)>,
) {
    wait_at_failpoint(&format!("before-poll-of-{}", peer.id)).await;
    let sources = storages.iter().map(|(it, _)| it.writer.get_log_source());
    let request = PageServerRequest::GetProgress(sources.collect());
    let response = context.pages.call(&peer, &request, PROGRESS_POLL_TIMEOUT);
    if let Ok(PageServerResponse::Progress(reports)) = response.await {
        for ((storage, uploader_revision), progress) in storages.iter().zip(reports) {
            if let Some(config_revision) = *uploader_revision {
                let reported = UploaderProgress {
                    config_revision,
                    ingested_lsn: progress.ingested_lsn,
                };
                storage.uploader_progress.update(|it| it.max(reported));
            }
            storage.pacer.borrow_mut().record_progress(progress);
        }
    }
}
