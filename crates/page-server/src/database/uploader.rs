//! Publishes indexes under one generation.
//!
//! Layers are uploaded before the index that refers to them, and nothing is released until the
//! [releaser](super::releaser) has had the generation validated. A stale uploader may therefore
//! write freely: its indexes sort below its successor's, and it never trims or deletes.
//!
//! A failed step resumes where it stopped, so no retry writes an object that it already has.

use std::sync::Arc;
use std::time::Duration;

use tenure_protocol::{Lsn, Revision};

use super::Database;
use super::compactor::Compactor;
use super::pending_run::PendingRun;
use super::releaser::{Publication, Releaser};
use super::state::CollectionRequest;
use crate::StorageError;
use crate::commit_times::fetch_latest_commit_time_us;
use crate::context::Context;
use crate::index::{Archive, Index, IndexVersion, find_stack};
use crate::index_extension::{add_records, discard_run};
use crate::layer::Commit;
use crate::memory::MemoryLayer;
use crate::policy::{Cutoff, find_oldest_lsn, plan_collection};
use crate::startup_image::read_startup_pages;
use crate::storage::{ObjectId, Storage};

/// A backlog is uploaded in layers of at most this multiple of the upload size.
const MAX_LAYER_SIZE_FACTOR: usize = 4;
const STARTUP_PAGES_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub struct Uploader {
    context: Arc<Context>,
    database: Arc<Database>,
    generation: Revision,
    index: Arc<Index>,
    /// Whether this uploader wrote `index`. It never relies on an index that it only loaded, which
    /// a stale generation may still hide, or a crashed process may have left unsynced.
    has_published: bool,
    /// Whether this uploader wrote `index` at the first attempt, with a layer of its own. No other
    /// write can then have the same contents.
    is_index_unique: bool,
    /// Whether a predecessor or a failed step may have left objects that no index refers to.
    may_have_orphans: bool,
    /// What the last step achieved, if it failed.
    draft: Option<Draft>,
    pending_run: Option<PendingRun>,
    compactor: Compactor,
    releaser: Releaser,
}

/// The merges that an uploader has left, and its last index.
#[derive(Debug)]
pub struct Merges {
    index_version: IndexVersion,
    compactor: Compactor,
}

/// The next index, whose new objects are already in the store.
#[derive(Debug, Default)]
struct Draft {
    index: Index,
    garbage: Vec<ObjectId>,
    collection: Option<CollectionRequest>,
    has_records: bool,
    has_summary: bool,
    /// Whether `index` has dropped the layers of a discarded run. Publishing it then leads to their deletion.
    has_discarded_run: bool,
    is_collected: bool,
    is_written: bool,
    is_retry: bool,
    /// Whether another process may have written `index`.
    may_be_foreign: bool,
}

impl Uploader {
    pub fn start(
        context: &Arc<Context>,
        database: &Arc<Database>,
        generation: Revision,
        index: Arc<Index>,
    ) -> Self {
        Self {
            context: Arc::clone(context),
            database: Arc::clone(database),
            generation,
            index,
            has_published: false,
            is_index_unique: false,
            may_have_orphans: true,
            draft: None,
            pending_run: None,
            compactor: Compactor::new(context, database),
            releaser: Releaser::start(context, database),
        }
    }

    /// Ends this uploader, and returns its merges for a successor.
    pub fn into_merges(self) -> Merges {
        Merges {
            index_version: self.index.version,
            compactor: self.compactor,
        }
    }

    /// Continues a predecessor's merges, so that frequent wakes do not cancel every one. That is safe
    /// only if no other uploader has published since, and so none has deleted their objects as orphans.
    pub fn inherit_merges(&mut self, merges: Merges) {
        if merges.index_version == self.index.version {
            self.compactor = merges.compactor;
        }
    }

    pub fn get_generation(&self) -> Revision {
        self.generation
    }

    pub fn is_busy(&self) -> bool {
        self.draft.is_some() || self.compactor.is_busy() || self.releaser.is_busy()
    }

    /// Publishes an index if one is due, and returns whether it did. After
    /// [`StorageError::IndexConflict`] the uploader is useless, and after any other error it resumes.
    pub async fn run_step(&mut self) -> Result<bool, StorageError> {
        let records = self.take_due_records()?;
        let Some(mut draft) = self.prepare_draft(records.is_some()) else {
            return Ok(false);
        };
        self.database.state.lock().is_busy = true;
        match self.write_draft(&mut draft, records).await {
            Ok(old_indexes) => self.publish_draft(draft, old_indexes).map(|()| true),
            Err(error) => {
                self.may_have_orphans = true;
                self.draft.insert(draft).is_retry = true;
                Err(error)
            }
        }
    }

    /// Returns once a run turns out to be discarded, which the failed step did not know. That frees space.
    pub async fn wait_for_discarded_run(&mut self) {
        let index = self.draft.as_ref().map_or(&*self.index, |it| &it.index);
        self.pending_run = PendingRun::from_index(index, self.pending_run.take());
        if let Some(run) = &mut self.pending_run
            && run.get_discarded_end().is_none()
        {
            run.wait_for_outcome(&self.context, &self.database).await;
            if run.get_discarded_end().is_some() {
                return;
            }
        }
        std::future::pending().await
    }

    /// Returns the draft with all that is waiting for an index, or `None` if nothing is.
    fn prepare_draft(&mut self, are_records_due: bool) -> Option<Draft> {
        if let Some(draft) = self.draft.take_if(|draft| draft.is_written) {
            return Some(draft);
        }
        // A second collection would replace the draft's archive.
        let has_collection = (self.draft.as_ref()).is_some_and(|draft| draft.collection.is_some());
        let collection = (!has_collection)
            .then(|| self.take_collection_request())
            .flatten();
        let is_due = are_records_due || collection.is_some();
        if !is_due && self.draft.is_none() && self.compactor.has_summary() && self.defer_summaries()
        {
            return None;
        }
        let summaries = self.compactor.take_summaries();
        let is_due = is_due || !summaries.is_empty();
        let mut draft = self
            .draft
            .take()
            .or_else(|| is_due.then(|| self.create_draft()))?;
        for summary in summaries {
            draft.index.layers.insert(summary);
            draft.has_summary = true;
        }
        if collection.is_some() {
            (draft.collection, draft.is_collected) = (collection, false);
        }
        Some(draft)
    }

    /// Returns whether an upload will follow, whose index can publish the finished merges too.
    fn defer_summaries(&self) -> bool {
        let mut state = self.database.state.lock();
        let has_records = state.memory.get_size() > 0;
        state
            .get_attachment(self.generation)
            .is_some_and(|attachment| {
                attachment.has_deferred_summary = has_records && !attachment.is_ending;
                attachment.has_deferred_summary
            })
    }

    fn create_draft(&self) -> Draft {
        let index = Index {
            version: self.get_next_version(),
            ..Index::clone(&self.index)
        };
        Draft {
            index,
            ..Draft::default()
        }
    }

    /// Makes `draft` the newest index of the store, and returns the versions of the older ones.
    async fn write_draft(
        &mut self,
        draft: &mut Draft,
        mut records: Option<MemoryLayer>,
    ) -> Result<Vec<IndexVersion>, StorageError> {
        let discarded_end = self.find_discarded_end(&draft.index);
        let (storage, id) = (&self.context.storage, self.database.id);
        // A failed write may have taken effect, and a missing object may mean a newer index.
        if draft.is_retry
            && !draft.is_written
            && storage.list_indexes(id).await?.into_iter().max() >= Some(draft.index.version)
        {
            // Without a new layer, a second process with this generation may have written the same
            // bytes, and would then take the object of a running merge for an orphan.
            let can_adopt = draft.is_collected && (draft.has_records || !self.compactor.is_busy());
            if !can_adopt || !storage.confirm_index(id, &draft.index).await? {
                return Err(StorageError::IndexConflict);
            }
            (draft.is_written, draft.may_be_foreign) = (true, !draft.has_records);
        }
        if !draft.is_written {
            if let Some(end) = discarded_end {
                self.discard_pending_layers(draft, end).await?;
            }
            let storage = &match draft.collection.is_some() || draft.has_discarded_run {
                true => storage.with_reserve(),
                false => Arc::clone(storage),
            };
            // The store may be full, and then only the collection can make space for the records.
            if draft.is_retry && draft.collection.is_some() {
                records = None;
            }
            if let Some(records) = records.filter(|it| !draft.has_records && it.get_size() > 0) {
                self.upload_records(records, draft).await?;
            }
            if !draft.is_collected {
                let cutoff = draft.collection.as_ref().map(|request| request.cutoff);
                let mut index = draft.index.clone();
                draft
                    .garbage
                    .extend(self.collect_garbage(storage, &mut index, cutoff).await?);
                (draft.index, draft.is_collected) = (index, true);
            }
            if !draft.has_discarded_run {
                self.add_startup_pages(&mut draft.index).await;
            }
            storage.write_index(id, &draft.index).await?;
            draft.is_written = true;
        }
        self.find_old_indexes(draft).await
    }

    /// Returns the last record of the run at the end of `index`, if that is known to be discarded.
    fn find_discarded_end(&mut self, index: &Index) -> Option<(Lsn, Commit)> {
        self.pending_run = PendingRun::from_index(index, self.pending_run.take());
        let run = self.pending_run.as_mut()?;
        run.scan_memory(&self.database);
        run.get_discarded_end()
    }

    /// The later records get the next index, since they may fit only after the deletion.
    async fn discard_pending_layers(
        &self,
        draft: &mut Draft,
        end: (Lsn, Commit),
    ) -> Result<(), StorageError> {
        let mut index = draft.index.clone();
        let storage = self.context.storage.with_reserve();
        let writer = storage.create_writer(self.database.id, index.version);
        let write_layer = move || discard_run(&mut index, end, writer).map(|it| (index, it));
        let (index, garbage) = tokio::task::spawn_blocking(write_layer).await??;
        draft.garbage.extend(garbage);
        (draft.index, draft.has_records, draft.has_discarded_run) = (index, true, true);
        Ok(())
    }

    /// Fails if a second process with the same generation has passed the version of `draft` and
    /// deleted it, which neither the write nor the validation detects. Indexes are deleted in
    /// ascending order, so that has not happened while the previous one exists.
    async fn find_old_indexes(&self, draft: &Draft) -> Result<Vec<IndexVersion>, StorageError> {
        let (storage, id) = (&self.context.storage, self.database.id);
        // A collection also looks for the late indexes of paused predecessors.
        if self.is_index_unique
            && !draft.is_retry
            && draft.collection.is_none()
            && self.is_index_stored().await?
        {
            return Ok(vec![self.index.version]);
        }
        let mut old_indexes = storage.list_indexes(id).await?;
        old_indexes.sort_unstable();
        if old_indexes.pop() != Some(draft.index.version) {
            return Err(StorageError::IndexConflict);
        }
        Ok(old_indexes)
    }

    /// Another process may have reused the name of `index`, but not that of its newest layer.
    async fn is_index_stored(&self) -> Result<bool, StorageError> {
        match self
            .context
            .storage
            .read_index(self.database.id, self.index.version)
            .await
        {
            Err(error) if error.is_not_found() || matches!(error, StorageError::Corrupt(_)) => {
                Ok(false)
            }
            result => Ok(result?.layers.as_slice() == self.index.layers.as_slice()),
        }
    }

    fn publish_draft(
        &mut self,
        draft: Draft,
        old_indexes: Vec<IndexVersion>,
    ) -> Result<(), StorageError> {
        self.index = Arc::new(draft.index);
        self.has_published = true;
        self.is_index_unique = (draft.has_records || draft.has_summary) && !draft.is_retry;
        self.database.update_state(|state| {
            state.install_index(Arc::clone(&self.index), &self.context);
            // The next tick decides afresh, from the records that are left.
            if let Some(attachment) = &mut state.attachment {
                attachment.is_upload_due &= !draft.has_records;
                attachment.has_deferred_summary = false;
            }
        });
        // The object of a running merge would pass for an orphan.
        let is_search_due = !self.compactor.is_busy()
            && !draft.may_be_foreign
            && std::mem::take(&mut self.may_have_orphans);
        self.releaser.add_publication(Publication {
            index: Arc::clone(&self.index),
            old_indexes,
            garbage: draft.garbage,
            orphan_version: is_search_due.then_some(self.index.version),
            report_senders: Vec::from_iter(draft.collection.map(|request| request.report_sender)),
        });
        self.compactor.start_compaction(
            &self.index.get_stack()?,
            self.index.oldest_lsn,
            self.get_next_version(),
        );
        Ok(())
    }

    fn get_next_version(&self) -> IndexVersion {
        IndexVersion {
            generation: self.generation,
            sequence: self.index.version.sequence + 1,
        }
    }

    fn take_collection_request(&self) -> Option<CollectionRequest> {
        let mut state = self.database.state.lock();
        state.get_attachment(self.generation)?.collection.take()
    }

    /// Returns the records to upload if an upload is due. A `Flush` or a trim may need one without any.
    fn take_due_records(&self) -> Result<Option<MemoryLayer>, StorageError> {
        let mut state = self.database.state.lock();
        let (has_records, ingested_lsn) = (state.memory.get_size() > 0, state.memory.get_end_lsn());
        let current_version = state.get_index_version();
        let Some(attachment) = state.get_attachment(self.generation) else {
            return Ok(None);
        };
        if current_version != Some(self.index.version) {
            return Err(StorageError::IndexConflict);
        }
        let is_flush_due = attachment.flush_lsn.is_some_and(|lsn| {
            lsn <= ingested_lsn && (lsn > self.index.get_end_lsn() || !self.has_published)
        });
        let is_upload_due = (has_records && attachment.is_upload_due)
            || (attachment.is_trim_due && !self.has_published);
        let is_due = is_flush_due || (is_upload_due && !attachment.is_ending);
        let max_size = self.context.config.upload_size * MAX_LAYER_SIZE_FACTOR;
        Ok(is_due.then(|| state.memory.seal_prefix(max_size)))
    }

    async fn upload_records(
        &self,
        records: MemoryLayer,
        draft: &mut Draft,
    ) -> Result<(), StorageError> {
        let _permit = self.context.permits.uploads.acquire().await;
        let (storage, id) = (Arc::clone(&self.context.storage), self.database.id);
        let (mut index, version) = (draft.index.clone(), draft.index.version);
        let log_size: usize = records.iter_records().map(<[u8]>::len).sum();
        let write_layers = move || {
            let create_writer = || storage.create_writer(id, version);
            let garbage = add_records(&mut index, records.iter_records(), create_writer);
            (index, garbage)
        };
        let (index, garbage) = tokio::task::spawn_blocking(write_layers).await?;
        // Each retry would otherwise leave another copy of the layers that precede a failure.
        draft.has_records = garbage.is_ok() || index.get_end_lsn() > draft.index.get_end_lsn();
        draft.index = index;
        draft.garbage.extend(garbage?);
        self.context.storage.client.usage.lock().log_size += log_size as u64;
        if let Some(hints) = &self.database.state.lock().writer_hints {
            draft.index.writer_hints = hints.clone();
        }
        Ok(())
    }

    /// The pages are optional. They come from the previous index and the records, and so mostly need no request.
    async fn add_startup_pages(&self, index: &mut Index) {
        let snapshot = (self.database.state.lock()).take_snapshot(index.get_end_lsn());
        if index.startup_pages.is_empty()
            && index.get_pending_layers().is_empty()
            && let Some(snapshot) = snapshot
            && let read = read_startup_pages(&snapshot, &self.context.storage, index)
            && let Ok(Ok(pages)) = tokio::time::timeout(STARTUP_PAGES_TIMEOUT, read).await
        {
            index.startup_pages = pages;
        }
    }

    /// Drops the layers that expired by `cutoff` from `index`, and moves superseded ones to a new
    /// archive if there are too many. Returns the objects that `index` no longer refers to.
    async fn collect_garbage(
        &self,
        storage: &Arc<Storage>,
        index: &mut Index,
        cutoff: Option<Cutoff>,
    ) -> Result<Vec<ObjectId>, StorageError> {
        let config = &self.context.config;
        let superseded_count = index.layers.as_slice().len() - index.get_stack()?.len();
        if superseded_count <= config.max_inline_history_count && cutoff.is_none() {
            return Ok(Vec::new());
        }
        let corrupt =
            || StorageError::Corrupt(format!("the layer list of index {}", self.index.version));
        let layers = index.load_all_layers(storage).await?;
        if let Some(cutoff) = cutoff {
            let fetch_time_us = |layer| fetch_latest_commit_time_us(storage, layer);
            index.oldest_lsn =
                find_oldest_lsn(&layers, index.oldest_lsn, cutoff, fetch_time_us).await?;
        }
        let collection = plan_collection(&layers, index.oldest_lsn).ok_or_else(corrupt)?;
        let mut garbage: Vec<_> = collection
            .garbage
            .iter()
            .map(|layer| layer.object)
            .collect();
        garbage.extend(index.archive.take().map(|archive| archive.object));
        let stack = find_stack(&[&collection.retained], index.get_end_lsn()).ok_or_else(corrupt)?;
        let superseded = collection
            .retained
            .as_slice()
            .iter()
            .filter(|layer| !stack.contains(layer));
        let superseded: Vec<_> = superseded.copied().collect();
        if superseded.len() <= config.max_inline_history_count {
            index.layers = collection.retained;
        } else {
            let writer = storage.create_writer(self.database.id, index.version);
            let write_archive = move || Archive::write(writer, &superseded.into_iter().collect());
            index.archive = Some(tokio::task::spawn_blocking(write_archive).await??);
            index.layers = stack.into_iter().collect();
        }
        Ok(garbage)
    }
}
