//! Releases what a published index has made unnecessary: acceptors' records and old objects.
//!
//! This is the only place that trims or deletes for a live database, and it does so only after the
//! controller has confirmed the generation *after* the index was durable. Any later generation is
//! then issued later still, lists this index or a descendant, and so needs nothing released here.
//!
//! The same answer lists the objects that branches pin. A branch that it does not mention was begun
//! later, so it too starts from this index or a descendant.
//!
//! It is a task of its own, so uploads keep freeing memory while every controller is down.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tenure_protocol::Lsn;
use tenure_protocol::messages::page_server::{CollectionReport, Pins};
use tokio::sync::{Notify, oneshot};
use tokio::task::AbortHandle;

use super::Database;
use crate::StorageError;
use crate::context::Context;
use crate::index::{Index, IndexVersion};
use crate::policy::{plan_compaction, plan_expired_compaction};
use crate::storage::ObjectId;

/// A durable index and the objects that it replaces.
#[derive(Debug)]
pub struct Publication {
    pub index: Arc<Index>,
    pub old_indexes: Vec<IndexVersion>,
    pub garbage: Vec<ObjectId>,
    /// Asks for a search for orphans. No later index can come to refer to an object of this or an
    /// earlier version that `index` lacks.
    pub orphan_version: Option<IndexVersion>,
    /// The collections that end with this publication's release.
    pub report_senders: Vec<oneshot::Sender<CollectionReport>>,
}

#[derive(Debug)]
pub struct Releaser {
    shared: Arc<Shared>,
    task: AbortHandle,
}

#[derive(Debug)]
struct Shared {
    context: Arc<Context>,
    database: Arc<Database>,
    queue: Mutex<Queue>,
    publication_added: Notify,
}

#[derive(Debug, Default)]
struct Queue {
    /// The newest publication, with the garbage of all that were not yet taken.
    pending: Option<Publication>,
    is_busy: bool,
}

impl Releaser {
    pub fn start(context: &Arc<Context>, database: &Arc<Database>) -> Self {
        let shared = Arc::new(Shared {
            context: Arc::clone(context),
            database: Arc::clone(database),
            queue: Mutex::default(),
            publication_added: Notify::new(),
        });
        let task = tokio::spawn(run_releases(Arc::clone(&shared))).abort_handle();
        Self { shared, task }
    }

    pub fn is_busy(&self) -> bool {
        self.shared.queue.lock().is_busy
    }

    pub fn add_publication(&self, mut publication: Publication) {
        let mut queue = self.shared.queue.lock();
        if let Some(previous) = queue.pending.take() {
            publication.old_indexes.extend(previous.old_indexes);
            publication.garbage.extend(previous.garbage);
            publication.orphan_version = publication.orphan_version.or(previous.orphan_version);
            publication.report_senders.extend(previous.report_senders);
        }
        queue.pending = Some(publication);
        queue.is_busy = true;
        self.shared.publication_added.notify_one();
    }
}

impl Drop for Releaser {
    /// Whatever is left undeleted is an orphan to the next releaser.
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn run_releases(shared: Arc<Shared>) {
    let mut garbage = Garbage::default();
    let operator = shared.context.node.get_operator_channel();
    let mut failures = operator.track_failures("delete from the object store");
    loop {
        shared.publication_added.notified().await;
        let publication = shared.queue.lock().pending.take();
        if let Some(publication) = publication {
            match shared.release_garbage(publication, &mut garbage).await {
                Ok(()) => failures.record_success(),
                Err(error) => failures.record_failure(shared.database.describe_error(&error)),
            }
        }
        let mut queue = shared.queue.lock();
        queue.is_busy = queue.pending.is_some();
        shared.database.work_ready.notify_one();
    }
}

#[derive(Debug, Default)]
struct Garbage {
    indexes: BTreeSet<IndexVersion>,
    /// The unreferenced objects that are not deleted yet. Between releases they are pinned, or
    /// their deletion failed.
    objects: FxHashSet<ObjectId>,
    orphan_version: IndexVersion,
    are_orphans_listed: bool,
}

impl Shared {
    async fn release_garbage(
        &self,
        publication: Publication,
        garbage: &mut Garbage,
    ) -> Result<(), StorageError> {
        let (storage, id, index) = (&self.context.storage, self.database.id, &publication.index);
        garbage.indexes.extend(publication.old_indexes);
        garbage.objects.extend(publication.garbage);
        if let Some(version) = publication.orphan_version {
            (garbage.orphan_version, garbage.are_orphans_listed) = (version, false);
        }
        let Some(pins) = self.validate_and_trim(index).await? else {
            return Ok(());
        };
        // An uploader relies on this order to detect a second process with its generation.
        while let Some(&version) = garbage.indexes.first() {
            storage.delete_index(id, version).await?;
            garbage.indexes.remove(&version);
        }
        // A paused predecessor can add orphans at any time, so every collection looks again.
        let is_search_due = !garbage.are_orphans_listed || !publication.report_senders.is_empty();
        if is_search_due {
            let orphans = self.list_orphans(index, garbage.orphan_version).await?;
            garbage.objects.extend(orphans);
            garbage.are_orphans_listed = true;
            storage
                .delete_staged_files(id, Some(garbage.orphan_version))
                .await?;
        }
        let is_pinned =
            |object: &ObjectId| pins.is_branch_pending || storage.is_pinned(object, &pins.nonces);
        let (pinned, unpinned): (FxHashSet<_>, FxHashSet<_>) =
            garbage.objects.iter().copied().partition(is_pinned);
        storage.delete_objects(id, &unpinned).await?;
        garbage.objects = pinned;
        for sender in publication.report_senders {
            let _ = sender.send(self.build_report(index, &pins).await?);
        }
        Ok(())
    }

    /// Returns `None` if the generation of `index` is stale.
    async fn validate_and_trim(&self, index: &Index) -> Result<Option<Pins>, StorageError> {
        let (id, generation) = (self.database.id, index.version.generation);
        let validator = &self.context.validator;
        let Some(pins) = validator.validate_generation(id, generation).await? else {
            tracing::info!(database = %id, %generation, "the generation is stale");
            self.database
                .update_state(|state| state.fence_generations_before(generation.next()));
            return Ok(None);
        };
        let lsn = index.get_end_lsn();
        self.context.bundle_writer.release_records(id, lsn);
        self.database.update_state(|state| {
            state
                .subscription
                .send_trim(&self.context, lsn, Instant::now());
            if let Some(attachment) = state.get_attachment(generation) {
                attachment.validated_lsn = attachment.validated_lsn.max(Some(lsn));
            }
        });
        Ok(Some(pins))
    }

    /// Returns the objects that earlier uploaders or failed steps left unreferenced.
    async fn list_orphans(
        &self,
        index: &Index,
        max_version: IndexVersion,
    ) -> Result<FxHashSet<ObjectId>, StorageError> {
        let (storage, id) = (&self.context.storage, self.database.id);
        let layers = index.load_all_layers(storage).await?;
        let mut referenced: FxHashSet<_> =
            layers.as_slice().iter().map(|layer| layer.object).collect();
        referenced.extend(index.archive.as_ref().map(|archive| archive.object));
        let mut orphans = storage.list_objects(id).await?;
        orphans.retain(|object| object.version <= max_version && !referenced.contains(object));
        Ok(orphans)
    }

    async fn build_report(
        &self,
        index: &Index,
        pins: &Pins,
    ) -> Result<CollectionReport, StorageError> {
        let layers = index.load_all_layers(&self.context.storage).await?;
        let stack = index.get_stack()?;
        Ok(CollectionReport {
            borrowed_objects: layers.list_borrowed_objects(self.database.id),
            is_complete: !pins.is_branch_pending
                && index.oldest_lsn == index.get_visible_lsn()
                && layers.as_slice() == stack
                && plan_compaction(&stack, Lsn::ZERO).is_none()
                && plan_expired_compaction(&stack, index.oldest_lsn, self.database.id).is_none(),
        })
    }
}
