//! What a page server knows about one database, and the decisions that follow from it.

use std::cmp::Ordering;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tenure_node::get_unix_time_us;
use tenure_protocol::messages::page_server::{CollectionReport, LogSource, PageServerError};
use tenure_protocol::{DatabaseId, Lsn, Revision};
use tokio::sync::{Notify, oneshot};

use super::subscription::Subscription;
use super::upload_phase::UploadPhase;
use super::warmer::WarmLease;
use crate::Config;
use crate::context::Context;
use crate::index::{Index, IndexVersion};
use crate::layer::Layer;
use crate::memory::MemoryLayer;
use crate::policy::Cutoff;
use crate::snapshot::Snapshot;

/// A follower looks for the next index this long after an upload is due, and then ever less often.
const MIN_REFRESH_DELAY: Duration = Duration::from_secs(1);
const MAX_REFRESH_DOUBLING_COUNT: u32 = 3;
/// This many refreshes only try the next index's name, which costs far less than a listing.
const UNLISTED_REFRESH_COUNT: u32 = 2;
/// A database with fewer bytes in memory is quiet. Each bundle repeats all of them.
const MAX_BUNDLED_SIZE: usize = 1 << 20;
const MAX_TICK_DELAY: Duration = Duration::from_hours(1);
const QUIET_IDLE_TIMEOUT_FACTOR: u32 = 10;

/// The records in memory across all databases, as of the previous tick.
#[derive(Clone, Copy, Debug)]
pub struct MemoryUsage {
    pub total_size: usize,
    pub database_count: usize,
}

impl MemoryUsage {
    /// Returns whether [`State::plan_maintenance`] can depend on the usage of other databases.
    pub fn has_pressure(self, config: &Config) -> bool {
        self.total_size >= config.memory_limit / 4 * 2
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Work {
    Upload,
    /// Look for an index that covers the records in memory.
    Refresh,
}

#[derive(Debug)]
pub struct CollectionRequest {
    pub cutoff: Cutoff,
    pub report_sender: oneshot::Sender<CollectionReport>,
}

/// The duty to upload.
#[derive(Debug)]
pub struct Attachment {
    pub generation: Revision,
    /// The highest LSN that a `Flush` has asked for.
    pub flush_lsn: Option<Lsn>,
    /// The end of the last index of this generation that the controller validated.
    pub validated_lsn: Option<Lsn>,
    attached_at: Instant,
    pub is_upload_due: bool,
    /// The generation needs an index although it has no records. See [`State::is_trim_due`].
    pub is_trim_due: bool,
    /// A finished merge waits for the index of the next upload.
    pub has_deferred_summary: bool,
    /// The garbage collection that the uploader has yet to start.
    pub collection: Option<CollectionRequest>,
    /// The attachment ends once the work in progress has.
    pub is_ending: bool,
}

impl Attachment {
    fn new(generation: Revision) -> Self {
        Self {
            generation,
            flush_lsn: None,
            validated_lsn: None,
            attached_at: Instant::now(),
            is_upload_due: false,
            is_trim_due: false,
            has_deferred_summary: false,
            collection: None,
            is_ending: false,
        }
    }
}

#[derive(Debug)]
pub struct State {
    id: DatabaseId,
    /// `None` until the first load. It always ends where `memory` starts.
    pub index: Option<Arc<Index>>,
    pub memory: MemoryLayer,
    pub subscription: Subscription,
    pub attachment: Option<Attachment>,
    /// The newest that a writer has sent to this process.
    pub writer_hints: Option<Bytes>,
    pub warm_lease: Option<WarmLease>,
    /// Follows each change of `warm_lease`, and of `index` under a lease.
    pub warmer_wakeup: Arc<Notify>,
    /// Every lower generation is known to be stale.
    min_generation: Revision,
    /// When `index` last changed.
    installed_at: Instant,
    /// Whether this is a follower, and the uploader should have published a newer index by now.
    is_refresh_due: bool,
    next_refresh_at: Option<Instant>,
    /// The refreshes since `installed_at`.
    refresh_count: u32,
    /// Whether the next refresh must find the newest index, and not just a newer one.
    pub is_listing_required: bool,
    /// The load made no listing, so a newer index may have the records that no acceptor sends.
    pub is_index_unlisted: bool,
    upload_phase: UploadPhase,
    /// The start of `memory` at the last boundary of `upload_phase` that called for an upload.
    boundary_start_lsn: Option<Lsn>,
    /// Whether the upload that is due waits for those of other databases.
    pub is_upload_queued: bool,
    pub is_ingest_paused: bool,
    /// Why ingest or maintenance last failed, until either succeeds.
    pub failure: Option<String>,
    /// Whether maintenance last failed for a corrupt or missing index.
    pub is_index_damaged: bool,
    pub request_count: usize,
    /// The time of the last request or record. `Detach` clears it.
    pub used_at: Option<Instant>,
    /// Whether maintenance has work in progress that unloading would waste.
    pub is_busy: bool,
    pub is_unloaded: bool,
}

impl State {
    pub fn new(source: &LogSource, generation: Option<Revision>, now: Instant) -> Self {
        Self {
            id: source.database,
            index: None,
            memory: MemoryLayer::default(),
            subscription: Subscription::new(source),
            attachment: generation.map(Attachment::new),
            writer_hints: None,
            warm_lease: None,
            warmer_wakeup: Arc::default(),
            min_generation: generation.unwrap_or_default(),
            installed_at: now,
            is_refresh_due: false,
            next_refresh_at: None,
            refresh_count: 0,
            is_listing_required: false,
            is_index_unlisted: false,
            upload_phase: UploadPhase::new(source.database),
            boundary_start_lsn: None,
            is_upload_queued: false,
            is_ingest_paused: false,
            failure: None,
            is_index_damaged: false,
            request_count: 0,
            used_at: Some(now),
            is_busy: false,
            is_unloaded: false,
        }
    }

    pub fn get_generation(&self) -> Option<Revision> {
        self.attachment
            .as_ref()
            .map(|attachment| attachment.generation)
    }

    pub fn get_index_version(&self) -> Option<IndexVersion> {
        self.index.as_ref().map(|index| index.version)
    }

    /// Returns whether bundles take the records in memory.
    pub fn is_bundled(&self) -> bool {
        self.attachment.is_some() && (1..MAX_BUNDLED_SIZE).contains(&self.memory.get_size())
    }

    /// A generation's first layer does not wait, so a restore has an index to extend, and a
    /// predecessor's bundle soon becomes unnecessary.
    fn can_defer_layer(&self) -> bool {
        let index_generation = self.get_index_version().map(|version| version.generation);
        self.is_bundled()
            && self.attachment.as_ref().is_some_and(|attachment| {
                Some(attachment.generation) == index_generation && !attachment.has_deferred_summary
            })
    }

    pub fn has_upload_work(&self) -> bool {
        self.attachment.as_ref().is_some_and(|attachment| {
            attachment.is_upload_due
                || attachment.is_trim_due
                || attachment.flush_lsn.is_some()
                || attachment.collection.is_some()
        })
    }

    /// Returns whether a small upload is due that neither a request nor ingest waits for.
    fn has_quiet_upload(&self) -> bool {
        let is_unawaited =
            |it: &Attachment| it.flush_lsn.is_none() && it.collection.is_none() && !it.is_ending;
        self.has_upload_work()
            && self.attachment.as_ref().is_some_and(is_unawaited)
            && self.memory.get_size() < MAX_BUNDLED_SIZE
            && !self.is_ingest_paused
            && !self.is_unloaded
    }

    pub fn try_queue_upload(&mut self) -> bool {
        self.is_upload_queued = self.has_quiet_upload();
        self.is_upload_queued
    }

    fn needs_uploader_wakeup(&self) -> bool {
        (self.attachment.as_ref()).is_some_and(|it| it.is_upload_due || it.is_trim_due)
            && !(self.is_upload_queued && self.has_quiet_upload())
    }

    pub fn get_attachment(&mut self, generation: Revision) -> Option<&mut Attachment> {
        self.attachment
            .as_mut()
            .filter(|attachment| attachment.generation == generation)
    }

    pub fn attach(&mut self, generation: Revision) -> Result<(), PageServerError> {
        if generation < self.min_generation || self.is_unloaded {
            return Err(PageServerError::StaleGeneration(generation));
        }
        self.fence_generations_before(generation);
        self.attachment
            .get_or_insert(Attachment::new(generation))
            .is_ending = false;
        Ok(())
    }

    pub fn detach(&mut self, revision: Revision) {
        match &mut self.attachment {
            Some(attachment) if attachment.generation > revision => return,
            Some(attachment) => attachment.is_ending = true,
            None => {}
        }
        self.used_at = None;
    }

    pub fn fence_generations_before(&mut self, generation: Revision) {
        self.min_generation = self.min_generation.max(generation);
        self.attachment
            .take_if(|attachment| attachment.generation < generation);
    }

    /// A follower would otherwise load the index again for each write of a quiet database.
    fn get_idle_timeout(&self, config: &Config) -> Duration {
        match self.memory.get_size() {
            1..MAX_BUNDLED_SIZE => config.idle_timeout * QUIET_IDLE_TIMEOUT_FACTOR,
            _ => config.idle_timeout,
        }
    }

    /// Returns when the passing of time alone next changes the result of the tick that ran at `now`.
    pub fn find_tick_deadline(&self, config: &Config, now: Instant) -> Instant {
        let attachment = self.attachment.as_ref();
        if self.is_ingest_paused || self.needs_uploader_wakeup() {
            return now;
        }
        let oldest_time = self.get_oldest_unuploaded_time();
        let thresholds = [
            oldest_time.map(|time| time + config.upload_interval),
            oldest_time.map(|time| time + config.get_layer_interval()),
            attachment.map(|it| it.attached_at + get_trim_delay(config)),
            self.used_at
                .map(|time| time + self.get_idle_timeout(config)),
            self.next_refresh_at,
        ];
        // `poll_refresh` starts its next delay only at the tick after a refresh.
        let is_refresh_unscheduled = self.is_refresh_due && self.next_refresh_at.is_none();
        let backlog_delay = self
            .find_backlog_delay(config)
            .filter(|_| !self.is_upload_queued);
        (thresholds.into_iter().flatten().filter(|time| *time > now))
            .chain(backlog_delay.map(|delay| now + delay))
            .chain(self.subscription.find_deadline(now))
            .chain(is_refresh_unscheduled.then_some(now))
            .fold(now + MAX_TICK_DELAY, Instant::min)
    }

    /// A follower's oldest segment also has records that its index covers.
    fn get_oldest_unuploaded_time(&self) -> Option<Instant> {
        let time = self.memory.get_oldest_time()?;
        Some(match self.attachment {
            Some(_) => time,
            None => time.max(self.installed_at),
        })
    }

    pub fn is_unused(&self, now: Instant, config: &Config) -> bool {
        let idle_timeout = self.get_idle_timeout(config);
        let has_pending_work =
            |attachment: &Attachment| attachment.is_ending || self.memory.get_size() > 0;
        self.request_count == 0
            && !self.is_busy
            && !self.attachment.as_ref().is_some_and(has_pending_work)
            && self
                .used_at
                .is_none_or(|used_at| now.duration_since(used_at) >= idle_timeout)
    }

    /// Appends the new ones of `records`, and returns whether there were any. Committed records are
    /// the same on every acceptor, so it does not matter which subscription delivered them.
    pub fn ingest_records(&mut self, after_lsn: Lsn, records: &[Bytes], now: Instant) -> bool {
        let previous_lsn = self.memory.get_end_lsn();
        if self.index.is_none() || self.is_ingest_paused || after_lsn > previous_lsn {
            return false;
        }
        let previous_size = self.memory.get_size();
        for record in records.iter().skip((previous_lsn.0 - after_lsn.0) as usize) {
            if let Err(error) = self.memory.append(record, now) {
                let failure = format!(
                    "cannot ingest LSN {}: {error}",
                    self.memory.get_end_lsn().next()
                );
                if self.failure.as_ref() != Some(&failure) {
                    tracing::error!(database = %self.id, failure);
                }
                self.failure = Some(failure);
                self.subscription.switch_acceptor();
                break;
            }
            (self.failure, self.is_index_unlisted) = (None, false);
        }
        self.upload_phase
            .record_ingest(self.memory.get_size() - previous_size);
        self.used_at = self.used_at.and(Some(now));
        self.memory.get_end_lsn() > previous_lsn
    }

    /// Makes `index` current unless a newer one is, and drops the records that it covers.
    pub fn install_index(&mut self, index: Arc<Index>, context: &Arc<Context>) {
        match self.get_index_version().cmp(&Some(index.version)) {
            Ordering::Greater => return,
            Ordering::Equal => {}
            Ordering::Less => {
                self.installed_at = Instant::now();
                (self.next_refresh_at, self.refresh_count) = (None, 0);
            }
        }
        self.failure = None;
        let previous_lsn = self.memory.get_end_lsn();
        // A new generation's index may end before a stale generation's last one. Nothing was
        // trimmed for that one, so the records in between are still on the acceptors.
        self.memory.set_start_lsn(index.get_end_lsn());
        if self.memory.get_end_lsn() != previous_lsn {
            self.subscription.unsubscribe();
        }
        self.fence_generations_before(index.version.generation);
        if let Some(previous) = self.index.replace(Arc::clone(&index))
            && let (Ok(mut layers), Ok(stack)) = (previous.get_stack(), index.get_stack())
        {
            layers.retain(|layer| stack.iter().all(|other| other.object != layer.object));
            let parts = layers.iter().flat_map(Layer::iter_parts);
            context.storage.mark_obsolete(parts.map(|(part, _)| part));
        }
        if self.warm_lease.is_some() {
            self.warmer_wakeup.notify_one();
        }
        self.subscription.is_awaiting_index = false;
        self.update_subscription(context);
    }

    pub fn update_subscription(&mut self, context: &Arc<Context>) {
        if self.is_ingest_paused || self.is_unloaded {
            self.subscription.unsubscribe();
        } else if self.index.is_some() && !self.subscription.is_awaiting_index {
            self.subscription
                .subscribe(context, self.memory.get_end_lsn());
        }
    }

    /// Applies the memory limit and the upload triggers. Returns the work that is due.
    ///
    /// A quarter of the limit is divided evenly, and a database within its share is never affected.
    /// The others upload early from half of the limit on, and stop ingesting at three quarters.
    /// Followers stop at half, so they cannot take the memory that uploads need to make progress.
    pub fn plan_maintenance(
        &mut self,
        config: &Config,
        usage: MemoryUsage,
        now: Instant,
    ) -> Option<Work> {
        let quarter = config.memory_limit / 4;
        let size = self.memory.get_size();
        let exceeds = |quarter_count| {
            usage.total_size >= quarter * quarter_count && size > quarter / usage.database_count
        };
        let is_upload_due = |oldest_time: Option<Instant>, is_deferred| {
            let max_age = match is_deferred {
                true => config.get_layer_interval(),
                false => config.upload_interval,
            };
            let age = oldest_time.map(|time| now.duration_since(time));
            exceeds(2) || size >= config.upload_size || age >= Some(max_age)
        };
        let (oldest_time, is_deferred) =
            (self.get_oldest_unuploaded_time(), self.can_defer_layer());
        let is_boundary_passed = self.poll_upload_phase(config, now);
        let is_backlog_due = self.find_backlog_delay(config) == Some(Duration::ZERO);
        let is_trim_due = self.is_trim_due(config, now);
        self.is_refresh_due =
            self.attachment.is_none() && is_upload_due(oldest_time, size < MAX_BUNDLED_SIZE);
        if let Some(attachment) = &mut self.attachment {
            self.is_ingest_paused = exceeds(3);
            attachment.is_upload_due =
                is_boundary_passed || is_backlog_due || is_upload_due(oldest_time, is_deferred);
            attachment.is_trim_due = is_trim_due;
            return self.needs_uploader_wakeup().then_some(Work::Upload);
        }
        self.is_ingest_paused = exceeds(2);
        (self.is_refresh_due && self.poll_refresh(config.upload_size, now)).then_some(Work::Refresh)
    }

    /// The generation that wrote `index` may have ended before its trim. Only an index of the current
    /// generation permits that trim, so an idle database gets one before it is unloaded.
    fn is_trim_due(&self, config: &Config, now: Instant) -> bool {
        let (Some(attachment), Some(index)) = (&self.attachment, &self.index) else {
            return false;
        };
        index.version.generation < attachment.generation
            && index.get_end_lsn() > Lsn::ZERO
            && self.memory.get_size() == 0
            && now.duration_since(attachment.attached_at) >= get_trim_delay(config)
    }

    /// The records that a new uploader finds are older than their ingest shows. A wrong clock of their
    /// writer costs at most one early upload in each generation.
    fn find_backlog_delay(&self, config: &Config) -> Option<Duration> {
        let index_generation = self.get_index_version().map(|version| version.generation);
        if self.get_generation() <= index_generation {
            return None;
        }
        let commit = self
            .memory
            .find_commit(self.memory.get_start_lsn().next())?;
        let age = Duration::from_micros(get_unix_time_us().saturating_sub(commit.timestamp_us));
        Some(config.upload_interval.saturating_sub(age))
    }

    /// Returns whether a boundary has passed since the last upload. Only a database that would reach
    /// the upload size within the interval heeds boundaries, so that they add only one upload.
    fn poll_upload_phase(&mut self, config: &Config, now: Instant) -> bool {
        let size = self.memory.get_size();
        if self.upload_phase.poll_boundary(config.upload_size)
            && size >= MAX_BUNDLED_SIZE
            && let Some(oldest_time) = self.memory.get_oldest_time()
            && now
                .duration_since(oldest_time)
                .div_duration_f64(config.upload_interval)
                < size as f64 / config.upload_size as f64
        {
            self.boundary_start_lsn = Some(self.memory.get_start_lsn());
        }
        self.boundary_start_lsn == Some(self.memory.get_start_lsn())
    }

    fn poll_refresh(&mut self, upload_size: usize, now: Instant) -> bool {
        let delay = MIN_REFRESH_DELAY * (1 << self.refresh_count.min(MAX_REFRESH_DOUBLING_COUNT));
        if now < *self.next_refresh_at.get_or_insert(now + delay) {
            return false;
        }
        self.is_listing_required |= self.refresh_count >= UNLISTED_REFRESH_COUNT
            || self.is_ingest_paused
            || self.memory.get_size() >= 2 * upload_size;
        self.next_refresh_at = None;
        self.refresh_count += 1;
        true
    }

    /// Returns a snapshot if it would reach `required_lsn`, and records the demand otherwise.
    pub fn take_snapshot(&mut self, required_lsn: Lsn) -> Option<Snapshot> {
        let index = Arc::clone(self.index.as_ref()?);
        self.require_lsn(required_lsn)
            .then(|| Snapshot::new(index, self.memory.clone()))
    }

    /// Asks for an upload through `lsn`, and returns its result once there is one.
    pub fn poll_flush(
        &mut self,
        generation: Revision,
        lsn: Lsn,
    ) -> Option<Result<(), PageServerError>> {
        // A concurrent `Detach` must not end the attachment under a `Flush`.
        if let Err(error) = self.attach(generation) {
            return Some(Err(error));
        }
        if self.require_lsn(lsn) {
            let attachment = self.attachment.as_mut()?;
            attachment.flush_lsn = attachment.flush_lsn.max(Some(lsn));
        }
        (self.attachment.as_ref()?.validated_lsn >= Some(lsn)).then_some(Ok(()))
    }

    /// Explains why a request that needs `required_lsn` timed out.
    pub fn describe_timeout(&self, required_lsn: Lsn) -> PageServerError {
        let ingested_lsn = self.memory.get_end_lsn();
        match &self.failure {
            Some(failure) => PageServerError::Storage(failure.clone()),
            None if self.index.is_some() && ingested_lsn < required_lsn => {
                PageServerError::IngestTimeout {
                    required_lsn,
                    ingested_lsn,
                }
            }
            None => PageServerError::Storage(
                "timed out waiting for the object store or the controller".into(),
            ),
        }
    }

    fn require_lsn(&mut self, lsn: Lsn) -> bool {
        let is_ingested = lsn <= self.memory.get_end_lsn();
        if !is_ingested {
            self.subscription.expedite_records();
        }
        is_ingested
    }
}

fn get_trim_delay(config: &Config) -> Duration {
    config.upload_interval.min(config.idle_timeout / 2)
}
