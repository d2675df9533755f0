//! Runs a read: waits for ingest and for a turn, and starts over if its index becomes outdated.
//!
//! The first attempt uses only the caches. If that lacks a block, the read gives up its slot and all
//! that it has read, and queues among those that need the store. So a cache hit never waits for the store.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use tenure_node::LoadSource;
use tenure_protocol::messages::page_server::{
    LogSource, MAX_PAGES_PER_REQUEST, PageServerError, ReadClass,
};
use tenure_protocol::messages::probe::NodeLoad;
use tenure_protocol::page::PageNumber;
use tenure_protocol::{DatabaseId, Lsn};
use tokio::time::timeout;

use crate::handler::Handler;
use crate::layer::tree::preload_tree;
use crate::read_ahead::Window;
use crate::registry::{open_database, open_database_at};
use crate::scheduler::{Permit, Scheduler};
use crate::snapshot::Snapshot;
use crate::storage::{Storage, StoreAccess};
use crate::{Config, StorageError};

/// How often one read starts over because garbage collection deleted a layer under it.
const MAX_READ_RETRY_COUNT: usize = 8;
/// A read lasts at most this many wait timeouts, since the progress may be that of others.
const MAX_WAIT_COUNT: usize = 12;
/// A database with this many records that are not in a layer is busy.
const MIN_BUSY_RECORD_COUNT: u64 = 512;
/// A read that needs the store costs one unit, and another for each multiple of this many pages.
const PAGES_PER_COST: usize = 16;
/// It bounds the blocks that those reads hold. A quarter is for one database.
const MAX_UNCACHED_COST: usize = 1024;
/// A read of this many pages gets its own task, since the calls of a connection share one.
const MIN_SPAWNED_PAGE_COUNT: usize = 16;

#[derive(Clone, Debug)]
pub struct ReadSchedulers {
    cached: Scheduler,
    uncached: Scheduler,
}

impl ReadSchedulers {
    pub fn new(config: &Config) -> Self {
        let (slot_count, max_queued_count) =
            (config.max_running_read_count, config.max_queued_read_count);
        let cached = Scheduler::new(slot_count, slot_count.div_ceil(8), max_queued_count);
        if let Some(reads_per_second) = config.max_reads_per_second {
            cached.limit_rate(reads_per_second);
        }
        Self {
            cached,
            uncached: Scheduler::new(MAX_UNCACHED_COST, MAX_UNCACHED_COST / 4, max_queued_count),
        }
    }
}

/// The controller admits wakes against it.
impl LoadSource for ReadSchedulers {
    fn measure_load(&self) -> NodeLoad {
        let count = self
            .cached
            .count_spare_reads()
            .min(self.uncached.count_spare_reads());
        NodeLoad::PageServer {
            spare_read_count: count.try_into().unwrap_or(u32::MAX),
        }
    }
}

/// What a read needs from its snapshot.
#[derive(Debug)]
pub struct ReadTarget {
    pub source: LogSource,
    pub class: ReadClass,
    /// The read may use any LSN from `min_lsn` through `max_lsn`.
    pub min_lsn: Lsn,
    pub max_lsn: Lsn,
    pub page_count: usize,
}

/// The startup image of a busy database is for a failover that many requests wait for.
fn choose_queue(class: ReadClass, unuploaded_record_count: u64) -> ReadClass {
    match class {
        ReadClass::Wake if unuploaded_record_count >= MIN_BUSY_RECORD_COUNT => ReadClass::Miss,
        class => class,
    }
}

impl Handler {
    pub(crate) async fn read_pages(
        &self,
        target: ReadTarget,
        page_numbers: Vec<PageNumber>,
    ) -> Result<Vec<Bytes>, PageServerError> {
        if page_numbers.len() < MIN_SPAWNED_PAGE_COUNT {
            return self.rebuild_pages(target, &page_numbers).await;
        }
        let handler = self.clone();
        let read = tokio::spawn(async move { handler.rebuild_pages(target, &page_numbers).await });
        read.await.map_err(StorageError::from)?
    }

    async fn rebuild_pages(
        &self,
        target: ReadTarget,
        page_numbers: &[PageNumber],
    ) -> Result<Vec<Bytes>, PageServerError> {
        if page_numbers.len() > MAX_PAGES_PER_REQUEST {
            let message = format!(
                "{} pages exceed the limit of {MAX_PAGES_PER_REQUEST}",
                page_numbers.len()
            );
            return Err(PageServerError::InvalidRequest(message));
        }
        let (source, class) = (&target.source, target.class);
        let read = |snapshot: Arc<Snapshot>, storage: Arc<Storage>, lsn| async move {
            let storage = &storage;
            let page_count = snapshot.read_commit(storage, lsn).await?.page_count;
            if let Some(number) = page_numbers
                .iter()
                .find(|number| !(1..=page_count).contains(number))
            {
                let message = format!(
                    "page {number} does not exist; the database has {page_count} pages at LSN {lsn}"
                );
                return Ok(Err(PageServerError::InvalidRequest(message)));
            }
            // A reader of another class has several requests in flight itself.
            let scan = Window::detect_scan(source.database, lsn, page_numbers);
            let Some(window) = scan.filter(|_| class == ReadClass::Miss) else {
                return snapshot
                    .read_pages(storage, page_numbers, lsn)
                    .await
                    .map(Ok);
            };
            // Only the first attempt lacks access to the store.
            if storage.check_store_access().is_err()
                && let Some(window) = window.find_window_ahead(page_count)
            {
                tokio::spawn(self.clone().read_ahead(source.clone(), window, page_count));
            }
            let read_ahead = &self.context.read_ahead;
            let pages = read_ahead.read_pages(&snapshot, storage, window, page_numbers, page_count);
            pages.await.map(Ok)
        };
        self.run_read(&target, read).await?
    }

    /// Loads the index and the top of each layer, so that a first miss reads only a leaf.
    pub(crate) async fn preload_database(self, source: LogSource) -> Option<()> {
        let wait_timeout = self.context.config.wait_timeout;
        let database = open_database(&self.context, &source);
        let snapshot = database
            .wait_for_snapshot(Lsn::ZERO, wait_timeout)
            .await
            .ok()?;
        (!self.schedulers.cached.is_throttled()).then_some(())?;
        let _permit = (self.schedulers.uncached).try_start_optional_read(database.id)?;
        let store_access = StoreAccess::Scheduled(database.id, ReadClass::Wake);
        let storage = &self.context.storage.with_store_access(store_access);
        let stack = snapshot.index.get_stack().ok()?.into_iter();
        let reads =
            stack.filter_map(|layer| Some(preload_tree(storage, layer.object, layer.page_tree?)));
        timeout(wait_timeout, join_all(Vec::from_iter(reads)))
            .await
            .ok()
            .map(drop)
    }

    /// If it fails, the request that needs `window` reads it.
    async fn read_ahead(self, source: LogSource, window: Window, page_count: u32) {
        let target = ReadTarget {
            source,
            class: ReadClass::Prefetch,
            min_lsn: window.get_lsn(),
            max_lsn: window.get_lsn(),
            page_count: MAX_PAGES_PER_REQUEST,
        };
        let read_ahead = &self.context.read_ahead;
        let read = |snapshot: Arc<Snapshot>, storage: Arc<Storage>, _| async move {
            read_ahead
                .load_window(&snapshot, &storage, window, page_count)
                .await
        };
        let _ = self.run_read(&target, read).await;
    }

    /// Gives up once the object store is silent. On a slow link, cancelling would discard what has
    /// arrived, and the writer's next attempt would fetch it again.
    async fn run_while_receiving<T>(&self, read: impl Future<Output = T>) -> Option<T> {
        let (storage, wait_timeout) = (&self.context.storage, self.context.config.wait_timeout);
        let mut read = std::pin::pin!(read);
        for _ in 0..MAX_WAIT_COUNT {
            let received_size = storage.get_received_size();
            let result = timeout(wait_timeout, &mut read).await;
            if result.is_ok() || storage.get_received_size() == received_size {
                return result.ok();
            }
        }
        None
    }

    async fn wait_for_turn(
        &self,
        scheduler: &Scheduler,
        database: DatabaseId,
        class: ReadClass,
        cost: usize,
    ) -> Result<Permit, PageServerError> {
        let permit = scheduler.request_permit(database, class, cost)?;
        match timeout(self.context.config.wait_timeout, permit).await {
            Ok(Ok(permit)) => Ok(permit),
            _ => Err(PageServerError::Overloaded),
        }
    }

    /// Waits for ingest and for a turn, then calls `read` with a snapshot and the LSN to read at.
    pub(crate) async fn run_read<T, F: Future<Output = Result<T, StorageError>>>(
        &self,
        target: &ReadTarget,
        read: impl Fn(Arc<Snapshot>, Arc<Storage>, Lsn) -> F,
    ) -> Result<T, PageServerError> {
        let wait_timeout = self.context.config.wait_timeout;
        let database = open_database_at(&self.context, &target.source, Some(target.min_lsn));
        let mut retry_count = 0;
        loop {
            let snapshot = match target.class {
                ReadClass::Prefetch => {
                    database
                        .wait_for_snapshot(target.min_lsn, wait_timeout)
                        .await?
                }
                _ => {
                    database
                        .wait_for_snapshot_with_tail(&self.context, &target.source, target.min_lsn)
                        .await?
                }
            };
            let lsn = snapshot
                .memory
                .get_end_lsn()
                .clamp(target.min_lsn, target.max_lsn);
            let (oldest_lsn, version) = (snapshot.index.oldest_lsn, snapshot.index.version);
            if lsn < oldest_lsn {
                return Err(PageServerError::NotRetained { lsn, oldest_lsn });
            }
            let class = choose_queue(
                target.class,
                lsn.0.saturating_sub(snapshot.index.get_end_lsn().0),
            );
            let (snapshot, ReadSchedulers { cached, uncached }) =
                (Arc::new(snapshot), &self.schedulers);
            let permit = self.wait_for_turn(cached, database.id, class, 1).await?;
            permit.wait_for_throttle().await;
            let storage = Arc::clone(&self.context.cached_storage);
            let mut result = match snapshot.tail {
                // It reads from an acceptor.
                Some(_) => Some(Err(StorageError::NotCached)),
                None => Some(read(Arc::clone(&snapshot), storage, lsn).await),
            };
            drop(permit);
            if let Some(Err(StorageError::NotCached)) = result {
                metrics::counter!("tenure_page_server_uncached_reads_total").increment(1);
                let cost = 1 + target.page_count / PAGES_PER_COST;
                let _permit = self
                    .wait_for_turn(uncached, database.id, class, cost)
                    .await?;
                let store_access = StoreAccess::Scheduled(database.id, class);
                let storage = self.context.storage.with_store_access(store_access);
                result = Box::pin(self.run_while_receiving(read(snapshot, storage, lsn))).await;
            }
            let error = match result {
                Some(Ok(value)) => return Ok(value),
                Some(Err(error)) => error,
                None => {
                    return Err(PageServerError::Storage(
                        "timed out reading the object store".into(),
                    ));
                }
            };
            retry_count += 1;
            if !error.is_not_found()
                || retry_count > MAX_READ_RETRY_COUNT
                || !database.wait_for_newer_index(version, wait_timeout).await
            {
                tracing::warn!(database = %database.id, %lsn, %error, "a read failed");
                return Err(error.into());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use ReadClass::{Miss, Prefetch, Wake};

    use super::*;

    #[test]
    fn only_the_startup_image_of_a_busy_database_changes_its_queue() {
        for (record_count, expected) in [
            (100, [Miss, Wake, Prefetch]),
            (1000, [Miss, Miss, Prefetch]),
        ] {
            assert_eq!(
                [Miss, Wake, Prefetch].map(|class| choose_queue(class, record_count)),
                expected
            );
        }
    }
}
