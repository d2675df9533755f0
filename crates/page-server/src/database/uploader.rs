//! Publishes indexes under one generation.
//!
//! Layers are uploaded before the index that refers to them, and nothing is released until the
//! [releaser](super::releaser) has had the generation validated. A stale uploader may therefore
//! write freely: its indexes sort below its successor's, and it never trims or deletes.

use std::sync::Arc;

use tenure_protocol::Revision;

use super::Database;
use super::compactor::Compactor;
use super::releaser::{Publication, Releaser};
use super::state::CollectionRequest;
use crate::StorageError;
use crate::context::Context;
use crate::index::{Archive, Index, IndexVersion, find_stack};
use crate::layer::history::write_history_layer;
use crate::memory::MemoryLayer;
use crate::policy::{Cutoff, plan_collection};
use crate::storage::ObjectId;

/// A backlog is uploaded in layers of at most this multiple of the upload size.
const MAX_LAYER_SIZE_FACTOR: usize = 4;

#[derive(Debug)]
pub struct Uploader {
    context: Arc<Context>,
    database: Arc<Database>,
    generation: Revision,
    index: Arc<Index>,
    /// Whether this uploader wrote `index`. It never relies on an index that it only loaded, which
    /// a stale generation may still hide, or a crashed process may have left unsynced.
    has_published: bool,
    compactor: Compactor,
    releaser: Releaser,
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
            compactor: Compactor::new(context, database),
            releaser: Releaser::start(context, database),
        }
    }

    pub fn get_generation(&self) -> Revision {
        self.generation
    }

    pub fn is_busy(&self) -> bool {
        self.compactor.is_busy() || self.releaser.is_busy()
    }

    /// Publishes an index if one is due, and returns whether it did.
    pub async fn run_step(&mut self) -> Result<bool, StorageError> {
        let records = self.take_due_records()?;
        let summaries = self.compactor.take_summaries();
        let collection = self.take_collection_request();
        if records.is_none() && summaries.is_empty() && collection.is_none() {
            return Ok(false);
        }
        self.database.state.lock().is_busy = true;
        let mut index = Index {
            version: self.get_next_version(),
            ..Index::clone(&self.index)
        };
        summaries
            .into_iter()
            .for_each(|summary| index.layers.insert(summary));
        if let Some(records) = records.filter(|records| records.get_size() > 0) {
            self.upload_records(records, &mut index).await?;
        }
        let cutoff = collection.as_ref().map(|request| request.cutoff);
        let garbage = self.collect_garbage(&mut index, cutoff).await?;
        let old_indexes = self.publish_index(index).await?;
        self.releaser.add_publication(Publication {
            index: Arc::clone(&self.index),
            old_indexes,
            garbage,
            report_senders: Vec::from_iter(collection.map(|request| request.report_sender)),
        });
        self.compactor
            .start_compaction(&self.index.get_stack()?, self.get_next_version());
        Ok(true)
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

    /// Returns the records to upload if an upload is due. A `Flush` may need one without any.
    fn take_due_records(&self) -> Result<Option<MemoryLayer>, StorageError> {
        let mut state = self.database.state.lock();
        let (has_records, ingested_lsn) = (state.memory.get_size() > 0, state.memory.get_end_lsn());
        let current_version = state.index.as_ref().map(|index| index.version);
        let Some(attachment) = state.get_attachment(self.generation) else {
            return Ok(None);
        };
        if current_version != Some(self.index.version) {
            return Err(StorageError::IndexConflict);
        }
        let is_flush_due = attachment.flush_lsn.is_some_and(|lsn| {
            lsn <= ingested_lsn && (lsn > self.index.get_end_lsn() || !self.has_published)
        });
        let is_due =
            is_flush_due || (has_records && attachment.is_upload_due && !attachment.is_ending);
        let max_size = self.context.config.upload_size * MAX_LAYER_SIZE_FACTOR;
        Ok(is_due.then(|| state.memory.seal_prefix(max_size)))
    }

    async fn upload_records(
        &self,
        records: MemoryLayer,
        index: &mut Index,
    ) -> Result<(), StorageError> {
        let _permit = self.context.permits.uploads.acquire().await;
        let writer = self
            .context
            .storage
            .create_writer(self.database.id, index.version);
        let log_size: usize = records.iter_records().map(<[u8]>::len).sum();
        self.context.storage.usage.lock().log_size += log_size as u64;
        let write_layer =
            move || write_history_layer(writer, records.get_start_lsn(), records.iter_records());
        let (layer, hot_pages) = tokio::task::spawn_blocking(write_layer).await??;
        index.layers.insert(layer);
        index.add_hot_pages(hot_pages);
        Ok(())
    }

    /// Drops the layers that expired by `cutoff` from `index`, and moves superseded ones to a new
    /// archive if there are too many. Returns the objects that `index` no longer refers to.
    async fn collect_garbage(
        &self,
        index: &mut Index,
        cutoff: Option<Cutoff>,
    ) -> Result<Vec<ObjectId>, StorageError> {
        let Context {
            config, storage, ..
        } = &*self.context;
        let superseded_count = index.layers.as_slice().len() - index.get_stack()?.len();
        if superseded_count <= config.max_inline_history_count && cutoff.is_none() {
            return Ok(Vec::new());
        }
        let corrupt =
            || StorageError::Corrupt(format!("the layer list of index {}", self.index.version));
        let layers = index.load_all_layers(storage).await?;
        let collection = plan_collection(&layers, index.oldest_lsn, cutoff).ok_or_else(corrupt)?;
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
        index.oldest_lsn = collection.oldest_lsn;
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

    /// Returns the versions of the older indexes.
    async fn publish_index(&mut self, index: Index) -> Result<Vec<IndexVersion>, StorageError> {
        let (storage, id) = (&self.context.storage, self.database.id);
        storage.write_index(id, &index).await?;
        // The write alone cannot detect a second process with the same generation that has passed
        // this version and deleted it. Validation cannot either, but the listing does.
        let mut old_indexes = storage.list_indexes(id).await?;
        old_indexes.sort_unstable();
        if old_indexes.pop() != Some(index.version) {
            return Err(StorageError::IndexConflict);
        }
        self.index = Arc::new(index);
        self.has_published = true;
        self.database.update_state(|state| {
            state.install_index(Arc::clone(&self.index), &self.context);
            // The next tick decides afresh, from the records that are left.
            if let Some(attachment) = &mut state.attachment {
                attachment.is_upload_due = false;
            }
        });
        Ok(old_indexes)
    }
}
