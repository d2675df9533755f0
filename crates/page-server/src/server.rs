//! Answers the calls of writers and of the controller.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStore;
use tenure_node::{Node, NodeListener, get_unix_time_us};
use tenure_protocol::DatabaseId;
use tenure_protocol::messages::page_server::{
    LogSource, PageServerError, PageServerRequest, PageServerResponse, PageServerService, ReadClass,
};
use tokio::time::timeout;

use crate::context::{Context, Permits};
use crate::creation::{self, Imports};
use crate::feed::Feed;
use crate::policy::Cutoff;
use crate::read_ahead::ReadAhead;
use crate::reads::ReadTarget;
use crate::registry::{DatabaseGuard, Registry, open_database, run_ticks};
use crate::scheduler::Scheduler;
use crate::snapshot::Snapshot;
use crate::startup_image::build_startup_image;
use crate::storage::Storage;
use crate::validator::Validator;
use crate::{Config, Error};

/// A collection may have to delete thousands of objects.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(25);

/// Clones share their state. Its tasks run until the runtime shuts down.
#[derive(Clone, Debug)]
pub struct PageServer {
    pub(crate) context: Arc<Context>,
    pub(crate) scheduler: Scheduler,
}

impl PageServer {
    /// Starts a page server on the current runtime, with no database loaded.
    pub fn start(
        node: &Node,
        object_store: Arc<dyn ObjectStore>,
        data_directory: &Path,
        config: Config,
    ) -> Result<Self, Error> {
        let scheduler = Scheduler::new(config.max_running_read_count, config.max_queued_read_count);
        if let Some(reads_per_second) = config.max_reads_per_second {
            scheduler.limit_rate(reads_per_second);
        }
        node.set_load_source(Arc::new(scheduler.clone()));
        let context = Arc::new(Context {
            storage: Storage::open(object_store, data_directory, &config)?,
            feed: Feed::new(node.get_secret().clone()),
            validator: Validator::start(node.create_controller_client()),
            registry: Registry::default(),
            permits: Permits::default(),
            node: node.clone(),
            upload_notice: None.into(),
            imports: Imports::default(),
            read_ahead: ReadAhead::default(),
            config,
        });
        tokio::spawn(run_ticks(Arc::clone(&context)));
        Ok(Self { context, scheduler })
    }

    /// Serves the connections of `listener`. It does not return.
    pub async fn serve(self, mut listener: NodeListener) {
        loop {
            let (incoming, server) = (listener.accept().await, self.clone());
            tokio::spawn(async move {
                incoming
                    .serve_calls::<PageServerService, _>(|request| server.handle_request(request))
                    .await;
            });
        }
    }

    async fn handle_request(
        &self,
        request: PageServerRequest,
    ) -> Result<PageServerResponse, PageServerError> {
        let context = &self.context;
        let storage = &context.storage;
        match request {
            PageServerRequest::GetStartupImage { source, lsn } => {
                let target = ReadTarget {
                    source,
                    class: ReadClass::Wake,
                    min_lsn: lsn,
                    max_lsn: lsn,
                };
                let read = |snapshot, lsn| async move {
                    build_startup_image(&snapshot, storage, lsn).await
                };
                return self
                    .run_read(&target, read)
                    .await
                    .map(PageServerResponse::StartupImage);
            }
            PageServerRequest::GetPages {
                source,
                lsn,
                last_written_lsn,
                page_numbers,
                class,
            } => {
                metrics::counter!("tenure_page_server_requested_pages_total")
                    .increment(page_numbers.len() as u64);
                let target = ReadTarget {
                    source,
                    class,
                    min_lsn: last_written_lsn.min(lsn),
                    max_lsn: lsn,
                };
                return self
                    .read_pages(target, &page_numbers)
                    .await
                    .map(PageServerResponse::Pages);
            }
            PageServerRequest::FindLsn {
                source,
                timestamp_us,
                max_lsn,
            } => {
                let target = ReadTarget {
                    source,
                    class: ReadClass::Prefetch,
                    min_lsn: max_lsn,
                    max_lsn,
                };
                let read = |snapshot: Snapshot, lsn| async move {
                    snapshot.find_lsn(storage, timestamp_us, lsn).await
                };
                return self
                    .run_read(&target, read)
                    .await
                    .map(PageServerResponse::Lsn);
            }
            PageServerRequest::GetProgress(sources) => {
                let progress = sources
                    .iter()
                    .map(|source| open_database(context, source).poll_progress());
                return Ok(PageServerResponse::Progress(progress.collect()));
            }
            PageServerRequest::Preload(source) => drop(open_database(context, &source)),
            PageServerRequest::Attach { source, generation } => {
                self.open_for_upload(&source)?.attach(generation)?
            }
            PageServerRequest::Flush {
                source,
                generation,
                lsn,
            } => {
                self.open_for_upload(&source)?
                    .flush(generation, lsn, context.config.wait_timeout)
                    .await?;
            }
            PageServerRequest::Detach { database, revision } => {
                context.registry.detach_database(database, revision)
            }
            PageServerRequest::CollectGarbage {
                source,
                generation,
                retention_ms,
                pinned_lsn,
                is_stopped,
            } => {
                let database = self.open_for_upload(&source)?;
                let time_us = get_unix_time_us().saturating_sub(retention_ms.saturating_mul(1000));
                let collection = database.collect_garbage(
                    generation,
                    Cutoff {
                        time_us,
                        pinned_lsn,
                    },
                    COLLECTION_TIMEOUT,
                );
                let report = collection.await;
                if is_stopped {
                    database.detach(generation);
                }
                return report.map(PageServerResponse::Collected);
            }
            PageServerRequest::CreateBranch {
                database,
                ancestor,
                lsn,
            } => {
                let borrowed_objects = creation::create_branch(context, database, ancestor, lsn);
                return borrowed_objects.await.map(PageServerResponse::Branched);
            }
            PageServerRequest::ImportPages {
                database,
                first_page_number,
                pages,
            } => creation::import_pages(context, database, first_page_number, pages).await?,
            PageServerRequest::FinishImport(database) => {
                if !creation::finish_import(context, database, context.config.wait_timeout).await? {
                    return Ok(PageServerResponse::InProgress);
                }
            }
            PageServerRequest::ClaimEpoch { above } => {
                return Ok(PageServerResponse::Epoch(storage.claim_epoch(above).await?));
            }
            PageServerRequest::ListStoredDatabases => {
                return Ok(PageServerResponse::StoredIds(
                    storage.list_databases().await?,
                ));
            }
            PageServerRequest::DescribeStoredDatabase(id) => {
                return Ok(PageServerResponse::Stored(
                    storage.describe_database(id).await?,
                ));
            }
            PageServerRequest::GetStoreUsage => {
                return Ok(PageServerResponse::StoreUsage(*storage.usage.lock()));
            }
            PageServerRequest::Delete {
                database,
                pinned_nonces,
            } => self.delete_database(database, &pinned_nonces).await?,
        }
        Ok(PageServerResponse::Done)
    }

    /// The check follows the load, so a concurrent deletion either fails it or finds the database.
    fn open_for_upload(&self, source: &LogSource) -> Result<DatabaseGuard, PageServerError> {
        let database = open_database(&self.context, source);
        let write_barrier = &self.context.storage.write_barrier;
        write_barrier.check_not_deleted(database.id)?;
        Ok(database)
    }

    async fn delete_database(
        &self,
        id: DatabaseId,
        pinned_nonces: &[u64],
    ) -> Result<(), PageServerError> {
        let context = &self.context;
        let write_barrier = &context.storage.write_barrier;
        write_barrier.mark_deleted(id);
        context.imports.abort_import(id);
        context.registry.remove_database(id);
        timeout(
            context.config.wait_timeout,
            write_barrier.wait_for_writes(id),
        )
        .await
        .map_err(|_| PageServerError::Storage("timed out waiting for an upload to end".into()))?;
        Ok(context.storage.delete_database(id, pinned_nonces).await?)
    }
}
