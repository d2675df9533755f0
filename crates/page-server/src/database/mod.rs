//! One loaded database.
//!
//! Its [`State`] is behind a lock that is never held across I/O. Requests, the feed and the tick
//! change that state, and one [maintenance] task does the I/O that it calls for.

mod compactor;
mod maintenance;
mod pending_run;
mod releaser;
mod state;
mod subscription;
mod upload_phase;
mod uploader;
mod warmer;

use std::sync::Arc;
use std::time::{Duration, Instant};

use tenure_protocol::messages::log_feed::FeedMessage;
use tenure_protocol::messages::page_server::{
    CollectionReport, LogSource, PageServerError, Progress,
};
use tenure_protocol::page::MAX_WRITER_HINTS_SIZE;
use tenure_protocol::{DatabaseId, Lsn, Peer, Revision};
use tokio::sync::{Notify, oneshot};

use crate::context::Context;
use crate::feed::Link;
use crate::index::IndexVersion;
use crate::log_tail::LogTail;
use crate::memory::MemoryLayer;
use crate::policy::Cutoff;
use crate::snapshot::Snapshot;
use crate::ticks::TickingMutex;
use crate::{Config, StorageError};
pub use state::MemoryUsage;
use state::{CollectionRequest, State, Work};
use warmer::WarmLease;

#[derive(Debug)]
pub struct Database {
    pub id: DatabaseId,
    state: TickingMutex<State>,
    /// Wakes the requests that wait for a change of `state`.
    state_changed: Notify,
    /// Wakes the uploader.
    work_ready: Notify,
    refresh_requested: Notify,
    /// A request waits, so the next load of the index bypasses its queue.
    load_demanded: Notify,
    /// Exists only while ingest is paused.
    tail: tokio::sync::Mutex<Option<Arc<LogTail>>>,
}

#[derive(Clone, Copy, Debug)]
pub struct TickStatus {
    pub memory_size: usize,
    pub is_unused: bool,
    /// When the next tick is due, unless the state changes first.
    pub deadline: Instant,
}

impl Database {
    pub fn load(
        context: &Arc<Context>,
        source: &LogSource,
        generation: Option<Revision>,
        last_version: Option<IndexVersion>,
    ) -> Arc<Self> {
        let state = State::new(source, generation, Instant::now());
        let database = Arc::new(Self {
            id: source.database,
            state: TickingMutex::new(source.database, state, &context.tick_queue),
            state_changed: Notify::new(),
            work_ready: Notify::new(),
            refresh_requested: Notify::new(),
            load_demanded: Notify::new(),
            tail: tokio::sync::Mutex::default(),
        });
        tokio::spawn(maintenance::run_maintenance(
            Arc::clone(context),
            Arc::clone(&database),
            last_version,
        ));
        database
    }

    /// A read whose `read_lsn` is already ingested leaves the acceptors unchanged. It may be a late
    /// read of a former writer, which knows only its own membership.
    pub fn begin_request(&self, acceptors: &[Peer], read_lsn: Option<Lsn>) {
        let mut state = self.state.lock();
        state.request_count += 1;
        state.used_at = Some(Instant::now());
        if read_lsn.is_none_or(|lsn| lsn > state.memory.get_end_lsn()) {
            state.subscription.set_acceptors(acceptors);
        }
    }

    pub fn end_request(&self) {
        self.state.lock().request_count -= 1;
    }

    pub fn get_generation(&self) -> Option<Revision> {
        self.state.lock().get_generation()
    }

    pub fn get_index_version(&self) -> Option<IndexVersion> {
        self.state.lock().get_index_version()
    }

    pub fn has_damaged_index(&self) -> bool {
        let state = self.state.lock();
        state.failure.is_some() && state.is_index_damaged
    }

    /// A poll counts as demand for records, because a writer polls while it is ahead.
    pub fn poll_progress(&self) -> Progress {
        let mut state = self.state.lock();
        state.subscription.record_demand();
        Progress {
            ingested_lsn: state.memory.get_end_lsn(),
            uploaded_lsn: state.memory.get_start_lsn(),
        }
    }

    pub fn set_writer_hints(&self, hints: &[u8]) {
        if hints.len() <= MAX_WRITER_HINTS_SIZE {
            self.state.lock().writer_hints = Some(hints.to_vec().into());
        }
    }

    pub fn keep_warm(&self, is_busy: bool) {
        let mut state = self.state.lock();
        state.warm_lease = Some(WarmLease::start(is_busy));
        state.warmer_wakeup.notify_one();
    }

    pub fn attach(&self, generation: Revision) -> Result<(), PageServerError> {
        self.state.lock().attach(generation)?;
        self.work_ready.notify_one();
        Ok(())
    }

    pub fn detach(&self, revision: Revision) {
        self.state.lock().detach(revision);
        self.work_ready.notify_one();
    }

    pub fn is_unused(&self, now: Instant, config: &Config) -> bool {
        self.state.lock().is_unused(now, config)
    }

    pub fn get_records(&self) -> MemoryLayer {
        self.state.lock().memory.clone()
    }

    pub fn get_records_to_bundle(&self) -> Option<MemoryLayer> {
        (self.state).read_value(|state| state.is_bundled().then(|| state.memory.clone()))
    }

    pub fn unload(&self) {
        let mut state = self.state.lock();
        state.is_unloaded = true;
        state.subscription.unsubscribe();
        self.work_ready.notify_one();
    }

    pub fn handle_feed_message(&self, link: &Arc<Link>, message: FeedMessage, now: Instant) {
        let mut state = self.state.lock();
        match message {
            FeedMessage::Records { after_lsn, records } => {
                if state.ingest_records(after_lsn, &records, now)
                    && state.subscription.record_progress()
                {
                    self.state_changed.notify_waiters();
                }
            }
            FeedMessage::Trimmed(lsn) => {
                if state.subscription.handle_trimmed(link, lsn) {
                    state.is_listing_required = true;
                    self.refresh_requested.notify_one();
                }
            }
        }
    }

    pub fn handle_tick(
        &self,
        context: &Arc<Context>,
        usage: MemoryUsage,
        now: Instant,
    ) -> TickStatus {
        let mut state = self.state.lock_for_tick();
        match state.plan_maintenance(&context.config, usage, now) {
            Some(Work::Upload) => self.work_ready.notify_one(),
            Some(Work::Refresh) => self.refresh_requested.notify_one(),
            None => {}
        }
        if state.subscription.check_health(&context.config, now) {
            if std::mem::take(&mut state.is_index_unlisted) {
                state.is_listing_required = true;
                self.refresh_requested.notify_one();
            }
            // Requests that still wait renew their demand.
            self.state_changed.notify_waiters();
        }
        if !state.is_ingest_paused
            && let Ok(mut tail) = self.tail.try_lock()
        {
            *tail = None;
        }
        state.update_subscription(context);
        state.subscription.repeat_lost_trim(context, now);
        TickStatus {
            memory_size: state.memory.get_size(),
            is_unused: state.is_unused(now, &context.config),
            deadline: state.find_tick_deadline(&context.config, now),
        }
    }

    /// Returns a snapshot that reaches at least `required_lsn`.
    pub async fn wait_for_snapshot(
        &self,
        required_lsn: Lsn,
        timeout: Duration,
    ) -> Result<Snapshot, PageServerError> {
        let snapshot = self
            .wait_until(timeout, |state| state.take_snapshot(required_lsn))
            .await;
        snapshot.ok_or_else(|| self.state.lock().describe_timeout(required_lsn))
    }

    /// Like [`Self::wait_for_snapshot`], but while ingest is paused, the acceptors supply the rest.
    pub async fn wait_for_snapshot_with_tail(
        &self,
        context: &Context,
        source: &LogSource,
        required_lsn: Lsn,
    ) -> Result<Snapshot, PageServerError> {
        // A replaced database has no log whose trim would reveal that the index is outdated.
        if source.acceptors.is_empty() && self.state.lock().memory.get_end_lsn() < required_lsn {
            self.state.lock().is_listing_required = true;
            self.refresh_requested.notify_one();
        }
        let take_snapshot = |state: &mut State| match state.is_ingest_paused {
            true => state.take_snapshot(Lsn::ZERO),
            false => state.take_snapshot(required_lsn),
        };
        let snapshot = self
            .wait_until(context.config.wait_timeout, take_snapshot)
            .await;
        let mut snapshot =
            snapshot.ok_or_else(|| self.state.lock().describe_timeout(required_lsn))?;
        let ingested_lsn = snapshot.memory.get_end_lsn();
        if ingested_lsn < required_lsn {
            let mut tail = self.tail.lock().await;
            tail.take_if(|tail| !tail.can_continue(source, ingested_lsn));
            let tail =
                tail.get_or_insert_with(|| Arc::new(LogTail::new(context, source, ingested_lsn)));
            if tail.get_end_lsn() < required_lsn {
                Arc::make_mut(tail).extend_index(required_lsn).await?;
            }
            snapshot.tail = Some(Arc::clone(tail));
        }
        Ok(snapshot)
    }

    /// Reloads the index, and returns whether it moved past `version`.
    pub async fn wait_for_newer_index(&self, version: IndexVersion, timeout: Duration) -> bool {
        self.state.lock().is_listing_required = true;
        self.refresh_requested.notify_one();
        let is_newer = |state: &mut State| state.get_index_version().filter(|it| *it > version);
        self.wait_until(timeout, is_newer).await.is_some()
    }

    /// Fails unless the object store has an index that reaches `lsn`.
    pub async fn wait_for_index_through(
        &self,
        lsn: Lsn,
        timeout: Duration,
    ) -> Result<(), PageServerError> {
        loop {
            let index = self.wait_for_snapshot(Lsn::ZERO, timeout).await?.index;
            let end_lsn = index.get_end_lsn();
            if end_lsn >= lsn {
                return Ok(());
            }
            if !self.wait_for_newer_index(index.version, timeout).await {
                return Err(PageServerError::Storage(format!(
                    "the newest index ends at LSN {end_lsn}, but LSN {lsn} was uploaded"
                )));
            }
        }
    }

    /// Returns once everything through `lsn` is uploaded and `generation` was validated afterwards.
    pub async fn flush(
        &self,
        generation: Revision,
        lsn: Lsn,
        timeout: Duration,
    ) -> Result<(), PageServerError> {
        self.attach(generation)?;
        let poll_flush = |state: &mut State| {
            self.work_ready.notify_one();
            state.poll_flush(generation, lsn)
        };
        let result = self.wait_until(timeout, poll_flush).await;
        result.unwrap_or_else(|| Err(self.state.lock().describe_timeout(lsn)))
    }

    /// Publishes an index without the states that were superseded by `cutoff`, and returns once
    /// `generation` was validated afterwards and the garbage is deleted.
    pub async fn collect_garbage(
        &self,
        generation: Revision,
        cutoff: Cutoff,
        timeout: Duration,
    ) -> Result<CollectionReport, PageServerError> {
        let (report_sender, report) = oneshot::channel();
        {
            let mut state = self.state.lock();
            state.attach(generation)?;
            if let Some(attachment) = state.get_attachment(generation) {
                attachment.collection = Some(CollectionRequest {
                    cutoff,
                    report_sender,
                });
            }
        }
        self.work_ready.notify_one();
        match tokio::time::timeout(timeout, report).await {
            Ok(Ok(report)) => Ok(report),
            Ok(Err(_)) => Err(StorageError::Cancelled.into()),
            Err(_) => Err(self.state.lock().describe_timeout(Lsn::ZERO)),
        }
    }

    async fn wait_until<T>(
        &self,
        timeout: Duration,
        mut poll: impl FnMut(&mut State) -> Option<T>,
    ) -> Option<T> {
        let wait = async {
            loop {
                let state_changed = self.state_changed.notified();
                if let Some(result) = poll(&mut self.state.lock()) {
                    return result;
                }
                self.load_demanded.notify_one();
                state_changed.await;
            }
        };
        tokio::time::timeout(timeout, wait).await.ok()
    }

    fn describe_error(&self, error: &StorageError) -> String {
        format!("database {}: {error}", self.id)
    }

    /// Changes the state and wakes the requests that wait for a change.
    fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let result = update(&mut self.state.lock());
        self.state_changed.notify_waiters();
        result
    }
}
