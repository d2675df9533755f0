//! Answers the calls of one catalog's writers and controller.

use std::sync::Arc;
use std::time::Duration;

use tenure_node::get_unix_time_us;
use tenure_protocol::messages::page_server::{
    LogSource, PageServerError, PageServerRequest, PageServerResponse, ReadClass,
};
use tenure_protocol::page::StartupImage;
use tenure_protocol::{DatabaseId, Lsn};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::bundles::{self, BundleWriter, HeaderCache};
use crate::context::{Context, Permits, Shutdown};
use crate::creation::{self, Imports};
use crate::feed::Feed;
use crate::ownership::OwnerObject;
use crate::policy::Cutoff;
use crate::read_ahead::ReadAhead;
use crate::reads::{ReadSchedulers, ReadTarget};
use crate::registry::{DatabaseGuard, Registry, open_database};

use crate::snapshot::Snapshot;
use crate::startup_image::build_startup_image;
use crate::storage::{BundleId, Storage, StoreAccess};
use crate::ticks::run_ticks;
use crate::validator::Validator;
use crate::verifier::Verifier;
use crate::write_exchange::WriteExchange;
use crate::{PageServer, StorageError};

/// A collection may have to delete thousands of objects.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(25);
const TYPICAL_STARTUP_PAGE_COUNT: usize = 32;

/// Clones share their state. Dropping the last one unloads every database.
#[derive(Clone, Debug)]
pub struct Handler {
    pub context: Arc<Context>,
    pub schedulers: ReadSchedulers,
    _shutdown_sender: watch::Sender<()>,
}

impl Handler {
    pub fn start(server: &PageServer, owner_object: OwnerObject) -> Self {
        let owner = owner_object.owner;
        let (node, config) = (&server.node, server.config.clone());
        let storage = server.storage.with_owner(owner_object);
        let (shutdown_sender, shutdown) = Shutdown::create();
        let write_exchange = Arc::new(WriteExchange::new(node, &storage, owner));
        let context = Arc::new(Context {
            feed: Feed::new(node.get_secret().clone()),
            validator: Validator::start(node, &storage, owner, &write_exchange, &shutdown),
            write_exchange,
            verifier: Verifier::new(node, &storage, owner),
            owner,
            cached_storage: storage.with_store_access(StoreAccess::Denied),
            storage,
            shutdown,
            registry: Registry::default(),
            tick_queue: Arc::default(),
            permits: Permits::default(),
            bundle_writer: BundleWriter::default(),
            bundle_headers: HeaderCache::default(),
            node: node.clone(),
            imports: Imports::default(),
            read_ahead: ReadAhead::default(),
            config,
        });
        tokio::spawn(run_ticks(Arc::clone(&context)));
        tokio::spawn(bundles::maintain_bundles(Arc::clone(&context)));
        Self {
            context,
            schedulers: server.schedulers.clone(),
            _shutdown_sender: shutdown_sender,
        }
    }

    pub async fn handle_request(
        &self,
        request: PageServerRequest,
    ) -> Result<PageServerResponse, PageServerError> {
        let context = &self.context;
        let storage = &context.storage;
        if !is_read_only(&request) {
            let result = context.verifier.ensure_verified().await;
            result.map_err(|error| PageServerError::Storage(error.to_string()))?;
        }
        match request {
            PageServerRequest::GetStartupImage {
                source,
                lsn,
                is_log_end,
            } => {
                let target = ReadTarget {
                    source,
                    class: ReadClass::Wake,
                    min_lsn: lsn,
                    max_lsn: lsn,
                    page_count: TYPICAL_STARTUP_PAGE_COUNT,
                };
                let read = |snapshot: Arc<Snapshot>, storage: Arc<Storage>, lsn| async move {
                    if is_log_end
                        && let Err(error) = check_log_end(lsn, snapshot.memory.get_end_lsn())
                    {
                        return Ok(Err(error));
                    }
                    if lsn == Lsn::ZERO {
                        return Ok(Ok(StartupImage::default()));
                    }
                    build_startup_image(&snapshot, &storage, lsn).await.map(Ok)
                };
                return self
                    .run_read(&target, read)
                    .await?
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
                    page_count: page_numbers.len(),
                };
                return self
                    .read_pages(target, page_numbers)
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
                    page_count: 0,
                };
                let read = |snapshot: Arc<Snapshot>, storage: Arc<Storage>, lsn| async move {
                    snapshot
                        .find_lsn(&storage, &context.config, timestamp_us, lsn)
                        .await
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
            PageServerRequest::SetWriterHints(source, hints) => {
                open_database(context, &source).set_writer_hints(&hints)
            }
            PageServerRequest::Preload(source) => {
                drop(tokio::spawn(self.clone().preload_database(source)))
            }
            PageServerRequest::KeepWarm((source, is_busy)) => {
                let database = open_database(context, &source);
                if storage.client.is_remote() {
                    database.keep_warm(is_busy);
                }
            }
            PageServerRequest::Attach { source, generation } => {
                self.open_for_upload(&source)?.attach(generation)?
            }
            PageServerRequest::Flush {
                source,
                generation,
                lsn,
                is_log_end,
            } => {
                let database = self.open_for_upload(&source)?;
                let result = (database.flush(generation, lsn, context.config.wait_timeout)).await;
                if result.is_err() && is_log_end && database.has_damaged_index() {
                    return Ok(PageServerResponse::DamagedIndex(()));
                }
                result?;
                if is_log_end {
                    check_log_end(lsn, database.poll_progress().ingested_lsn)?;
                }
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
                released_lsn,
                leader_time_us,
            } => {
                let database = self.open_for_upload(&source)?;
                (database.wait_for_index_through(released_lsn, context.config.wait_timeout))
                    .await?;
                let now_us = get_unix_time_us().min(leader_time_us.unwrap_or(u64::MAX));
                let time_us = now_us.saturating_sub(retention_ms.saturating_mul(1000));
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
                let borrowed_objects =
                    creation::create_branch(context, database, ancestor, lsn).await?;
                context.write_exchange.report_last_write().await;
                return Ok(PageServerResponse::Branched(borrowed_objects));
            }
            PageServerRequest::CreateReplacement(index) => {
                let borrowed_objects = creation::create_replacement(context, index).await?;
                context.write_exchange.report_last_write().await;
                return Ok(PageServerResponse::Branched(borrowed_objects));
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
                storage.ownership.check_owner().await?;
                context.write_exchange.report_last_write().await;
            }
            PageServerRequest::DescribeStore
            | PageServerRequest::TakeOverStore { .. }
            | PageServerRequest::FindIngestedCommit(_)
            | PageServerRequest::FindProbe { .. } => {
                unreachable!("the server answers these for any caller")
            }
            PageServerRequest::ListTombstones => {
                let ids = storage.list_tombstones().await?;
                return Ok(PageServerResponse::StoredIds(ids));
            }
            PageServerRequest::ListBundles => {
                let ids = storage.list_bundles().await?;
                let names = ids.iter().map(BundleId::get_name).collect();
                return Ok(PageServerResponse::BundleNames(names));
            }
            PageServerRequest::RecoverBundle(name) => {
                let id = BundleId::parse(&name).ok_or_else(|| {
                    PageServerError::InvalidRequest(format!("{name:?} is not the name of a bundle"))
                })?;
                bundles::recover_bundle(&storage.with_reserve(), id).await?;
            }
            PageServerRequest::ListStoredDatabases => {
                return Ok(PageServerResponse::StoredIds(
                    storage.list_databases().await?,
                ));
            }
            PageServerRequest::DescribeStoredDatabase(id) => {
                return Ok(PageServerResponse::Stored(
                    storage.describe_database_for_restore(id).await?,
                ));
            }
            PageServerRequest::FenceStoredDatabase { database, version } => {
                let epoch = context.owner.catalog.epoch;
                storage.fence_database(database, version, epoch).await?;
            }
            PageServerRequest::WriteFenceList(ids) => storage.write_fence_list(ids).await?,
            PageServerRequest::ReadFenceList(epoch) => {
                return Ok(match storage.read_fence_list(epoch).await {
                    Err(StorageError::Corrupt(_)) => PageServerResponse::CorruptFenceList(()),
                    result => PageServerResponse::StoredIds(result?.to_vec()),
                });
            }
            PageServerRequest::GetStoreUsage => {
                return Ok(PageServerResponse::StoreUsage(*storage.client.usage.lock()));
            }
            PageServerRequest::WriteAccessRecord(record) => {
                storage.write_access_record(&record).await?
            }
            PageServerRequest::ListAccessRecords(()) => {
                return Ok(PageServerResponse::StoredIds(
                    storage.list_access_records().await?,
                ));
            }
            PageServerRequest::ReadAccessRecord((id, before)) => {
                return Ok(match storage.read_access_record(id, before).await? {
                    Ok(record) => PageServerResponse::AccessRecord(record.map(Box::new)),
                    Err(revision) => PageServerResponse::CorruptAccessRecord(revision),
                });
            }
            PageServerRequest::WriteAcceptorRecord((id, record)) => {
                storage.write_acceptor_record(&id, &record).await?
            }
            PageServerRequest::ListAcceptorRecords(()) => {
                let ids = storage.list_acceptor_records().await?;
                return Ok(PageServerResponse::AcceptorIds(ids));
            }
            PageServerRequest::ReadAcceptorRecord((id, before)) => {
                let record = storage.read_acceptor_record(&id, before).await?;
                return Ok(PageServerResponse::AcceptorRecord(record));
            }
            PageServerRequest::WriteRestoreTestEpochs(epochs) => {
                storage.write_restore_test_epochs(&epochs).await?
            }
            PageServerRequest::ReadRestoreTestEpochs(()) => {
                let epochs = storage.read_restore_test_epochs().await?;
                return Ok(PageServerResponse::RestoreTestEpochs(epochs));
            }
            PageServerRequest::WriteTermRecord((id, history)) => {
                storage.write_term_record(id, history).await?
            }
            PageServerRequest::ReadTermRecord(id) => {
                let history = storage.read_term_record(id).await?;
                return Ok(PageServerResponse::TermRecord(history));
            }
            PageServerRequest::ListBranchRecords(()) => {
                let ids = storage.list_branch_records().await?;
                return Ok(PageServerResponse::StoredIds(Vec::from_iter(ids)));
            }
            PageServerRequest::FindImports(ids) => {
                return Ok(PageServerResponse::StoredIds(
                    storage.find_imports(ids).await?,
                ));
            }
            PageServerRequest::ReadBranchRecord(id) => {
                let objects = storage.read_branch_record(id).await?;
                return Ok(PageServerResponse::Branched(objects));
            }
            PageServerRequest::ListUndeletedNames(()) => {
                let names = storage.list_undeleted_names().await?;
                return Ok(PageServerResponse::UndeletedNames(names));
            }
            PageServerRequest::WriteTombstone {
                database,
                name,
                access_record,
            } => {
                if let Some(record) = &access_record
                    && !storage.has_tombstone(database).await?
                {
                    storage.write_access_record(record).await?;
                }
                storage.ensure_tombstone(database, &name).await?;
                context.write_exchange.report_last_write().await;
            }
            PageServerRequest::Delete {
                database,
                name,
                pinned_nonces,
            } => {
                storage.ensure_tombstone(database, &name).await?;
                self.delete_database(database, &pinned_nonces).await?;
            }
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
        context.storage.delete_database(id, pinned_nonces).await?;
        Ok(bundles::purge_database(context, id).await?)
    }
}

/// Returns whether `request` writes nothing, and has the same result or fails on an outdated store.
fn is_read_only(request: &PageServerRequest) -> bool {
    matches!(
        request,
        PageServerRequest::GetStartupImage { .. }
            | PageServerRequest::GetPages { .. }
            | PageServerRequest::FindLsn { .. }
            | PageServerRequest::GetProgress(_)
            | PageServerRequest::SetWriterHints(..)
            | PageServerRequest::Preload(_)
            | PageServerRequest::KeepWarm(_)
            | PageServerRequest::Detach { .. }
            | PageServerRequest::GetStoreUsage
    )
}

/// Fails if the acceptors' log, which ends at `lsn`, lacks records that the page server has.
fn check_log_end(lsn: Lsn, ingested_lsn: Lsn) -> Result<(), PageServerError> {
    match lsn < ingested_lsn {
        true => Err(PageServerError::Storage(format!(
            "the acceptors' log ends at LSN {lsn}, but LSN {ingested_lsn} was committed"
        ))),
        false => Ok(()),
    }
}
