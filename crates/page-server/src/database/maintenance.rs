//! The task that changes a database's index, by loading a newer one or by uploading.
//!
//! The two run concurrently, so that a read which needs a newer index never waits for an upload.

use std::sync::Arc;
use std::time::Duration;

use tenure_node::FailureTracker;
use tenure_protocol::Revision;
use tenure_rpc::Backoff;

use super::Database;
use super::state::Attachment;
use super::uploader::{Merges, Uploader};
use super::warmer::run_warmer;
use crate::StorageError;
use crate::context::Context;
use crate::index::{Index, IndexVersion};

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(2), Duration::from_secs(4));
const VALIDATION_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn run_maintenance(
    context: Arc<Context>,
    database: Arc<Database>,
    last_version: Option<IndexVersion>,
) {
    let maintenance = Maintenance { context, database };
    tokio::select! {
        () = maintenance.run_refreshes(last_version) => {}
        () = maintenance.run_uploads() => {}
        () = run_warmer(&maintenance.context, &maintenance.database) => {}
    }
}

struct Maintenance {
    context: Arc<Context>,
    database: Arc<Database>,
}

impl Maintenance {
    /// Loads the index, and again whenever a refresh is requested. It does not return.
    async fn run_refreshes(&self, last_version: Option<IndexVersion>) {
        if let Some(version) = last_version
            && let read = self.context.storage.read_index(self.database.id, version)
            && let Ok(index) = self.queue_load(Box::pin(read)).await
        {
            self.database.update_state(|state| {
                state.install_index(Arc::new(index), &self.context);
                state.is_index_unlisted = true;
            });
            self.database.refresh_requested.notified().await;
        }
        let operator = self.context.node.get_operator_channel();
        let mut failures = operator.track_failures("load an index from the object store");
        loop {
            let mut backoff = RETRY_BACKOFF;
            while let Err(error) = self.refresh_index().await {
                self.database.state.lock().is_listing_required = true;
                self.record_failure(&mut failures, &error);
                self.check_for_rollback(&error).await;
                backoff.wait().await;
            }
            failures.record_success();
            self.database.refresh_requested.notified().await;
        }
    }

    async fn queue_load<T>(&self, load: impl Future<Output = T>) -> T {
        let demand = self.database.load_demanded.notified();
        self.context
            .permits
            .index_loads
            .run_work(demand, load)
            .await
    }

    /// Returns the default index unless the object store has a newer one than the current.
    async fn fetch_newer_index(&self) -> Result<Index, StorageError> {
        let (storage, id) = (&self.context.storage, self.database.id);
        let (current_version, is_listing_required) = {
            let mut state = self.database.state.lock();
            (
                state.get_index_version(),
                std::mem::take(&mut state.is_listing_required),
            )
        };
        if let Some(mut version) = current_version
            && version != IndexVersion::default()
            && !is_listing_required
        {
            version.sequence += 1;
            return match storage.read_index(id, version).await {
                Err(error) if error.is_not_found() => Ok(Index::default()),
                result => result,
            };
        }
        match storage.list_indexes(id).await?.into_iter().max() {
            Some(version) if Some(version) > current_version => {
                storage.read_index(id, version).await
            }
            _ => Ok(Index::default()),
        }
    }

    async fn refresh_index(&self) -> Result<(), StorageError> {
        let index = self.queue_load(Box::pin(self.fetch_newer_index())).await?;
        self.database.update_state(|state| {
            state.install_index(Arc::new(index), &self.context);
            match state.subscription.get_trimmed_lsn() {
                lsn if lsn > state.memory.get_end_lsn() => Err(StorageError::MissingIndex(lsn)),
                // A late `Trimmed` may end a subscription whose index was current already.
                _ => {
                    state.subscription.is_awaiting_index = false;
                    state.update_subscription(&self.context);
                    Ok(())
                }
            }
        })
    }

    /// Uploads whenever the database is attached. It returns once the database is unloaded.
    async fn run_uploads(&self) {
        let operator = self.context.node.get_operator_channel();
        let mut failures = operator.track_failures("upload to the object store");
        let (mut uploader, mut merges) = (None, None);
        let mut backoff = RETRY_BACKOFF;
        while !self.database.state.lock().is_unloaded {
            let step = Box::pin(self.run_upload_step(&mut uploader, &mut merges));
            match self.queue_upload_step(step).await {
                Ok(true) => backoff.reset(),
                Ok(false) => {
                    self.record_idleness(&mut uploader);
                    failures.record_success();
                    backoff.reset();
                    self.database.work_ready.notified().await;
                }
                Err(error) => {
                    self.record_failure(&mut failures, &error);
                    self.check_for_rollback(&error).await;
                    uploader.take_if(|_| matches!(error, StorageError::IndexConflict));
                    self.record_idleness(&mut uploader);
                    if matches!(error, StorageError::ObjectStore(_)) {
                        self.fence_stale_generation().await;
                    }
                    match &mut uploader {
                        Some(uploader) => tokio::select! {
                            () = backoff.wait() => {}
                            () = uploader.wait_for_discarded_run() => backoff.reset(),
                        },
                        None => backoff.wait().await,
                    }
                }
            }
        }
    }

    /// After a rollback of the store these errors precede any write, which would otherwise detect it.
    async fn check_for_rollback(&self, error: &StorageError) {
        if matches!(
            error,
            StorageError::MissingIndex(_) | StorageError::IndexConflict
        ) {
            // A lost write replaces the handler.
            let _ = self.context.storage.check_recent_writes().await;
        }
    }

    /// The retries of a replaced uploader would share a slow link with its successor, and time both out.
    async fn fence_stale_generation(&self) {
        if let Some(generation) = self.database.get_generation()
            && let validation =
                (self.context.validator).validate_generation(self.database.id, generation)
            && let Ok(Ok(None)) = tokio::time::timeout(VALIDATION_TIMEOUT, validation).await
        {
            (self.database).update_state(|state| state.fence_generations_before(generation.next()));
        }
    }

    async fn queue_upload_step(
        &self,
        step: impl Future<Output = Result<bool, StorageError>>,
    ) -> Result<bool, StorageError> {
        let state = &self.database.state;
        let demand = async {
            while state.lock().try_queue_upload() {
                self.database.work_ready.notified().await;
            }
        };
        let work = async {
            state.lock().is_upload_queued = false;
            match state.read_value(|state| state.is_unloaded) {
                true => Ok(true),
                false => step.await,
            }
        };
        self.context
            .permits
            .quiet_uploads
            .run_work(demand, work)
            .await
    }

    /// Returns whether it published an index.
    async fn run_upload_step(
        &self,
        uploader: &mut Option<Uploader>,
        merges: &mut Option<Merges>,
    ) -> Result<bool, StorageError> {
        let generation = self.database.get_generation();
        if let Some(previous) = uploader.take_if(|it| Some(it.get_generation()) != generation) {
            *merges = Some(previous.into_merges());
        }
        match (uploader, generation) {
            (_, None) => Ok(false),
            (Some(uploader), _) => uploader.run_step().await,
            // Starting takes requests that would compete with the wake.
            (None, _) if !self.database.state.lock().has_upload_work() => Ok(false),
            (uploader, Some(generation)) => {
                let uploader = uploader.insert(self.start_uploader(generation).await?);
                if let Some(merges) = merges.take() {
                    uploader.inherit_merges(merges);
                }
                uploader.run_step().await
            }
        }
    }

    /// A generation must start from an index that was listed after the generation was issued. Only
    /// that one is sure to include everything that its predecessors let acceptors trim.
    async fn start_uploader(&self, generation: Revision) -> Result<Uploader, StorageError> {
        let (storage, id) = (&self.context.storage, self.database.id);
        let index = Arc::new(storage.read_newest_index(id).await?);
        self.database
            .update_state(|state| state.install_index(Arc::clone(&index), &self.context));
        Ok(Uploader::start(
            &self.context,
            &self.database,
            generation,
            index,
        ))
    }

    /// Ends a detached attachment once its merges and deletions have finished.
    fn record_idleness(&self, uploader: &mut Option<Uploader>) {
        let is_busy = uploader.as_ref().is_some_and(Uploader::is_busy);
        let mut state = self.database.state.lock();
        state.is_busy = is_busy;
        let is_finished = |attachment: &mut Attachment| attachment.is_ending && !is_busy;
        if state.attachment.take_if(is_finished).is_some() {
            *uploader = None;
        }
    }

    fn record_failure(&self, failures: &mut FailureTracker, error: &StorageError) {
        // Reading an index races with its deletion by the uploader of the next one.
        if !error.is_not_found() {
            metrics::counter!("tenure_page_server_maintenance_failures_total").increment(1);
        }
        failures.record_failure(self.database.describe_error(error));
        let mut state = self.database.state.lock();
        state.failure = Some(error.to_string());
        state.is_index_damaged = matches!(
            error,
            StorageError::Corrupt(_) | StorageError::MissingIndex(_)
        );
    }
}
