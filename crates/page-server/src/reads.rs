//! Runs a read: waits for ingest and for a turn, and starts over if its index becomes outdated.

use bytes::Bytes;
use futures::future::join_all;
use tenure_protocol::Lsn;
use tenure_protocol::messages::page_server::{
    LogSource, MAX_PAGES_PER_REQUEST, PageServerError, ReadClass,
};
use tenure_protocol::page::PageNumber;
use tokio::time::timeout;

use crate::StorageError;
use crate::handler::Handler;
use crate::layer::tree::preload_tree;
use crate::read_ahead::Window;
use crate::registry::{open_database, open_database_at};
use crate::snapshot::Snapshot;

/// How often one read starts over because garbage collection deleted a layer under it.
const MAX_READ_RETRY_COUNT: usize = 8;
/// A read lasts at most this many wait timeouts, since the progress may be that of others.
const MAX_WAIT_COUNT: usize = 12;
/// A database with this many records that are not in a layer is busy.
const MIN_BUSY_RECORD_COUNT: u64 = 512;

/// What a read needs from its snapshot.
#[derive(Debug)]
pub struct ReadTarget {
    pub source: LogSource,
    pub class: ReadClass,
    /// The read may use any LSN from `min_lsn` through `max_lsn`.
    pub min_lsn: Lsn,
    pub max_lsn: Lsn,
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
        page_numbers: &[PageNumber],
    ) -> Result<Vec<Bytes>, PageServerError> {
        if page_numbers.len() > MAX_PAGES_PER_REQUEST {
            let message = format!(
                "{} pages exceed the limit of {MAX_PAGES_PER_REQUEST}",
                page_numbers.len()
            );
            return Err(PageServerError::InvalidRequest(message));
        }
        let (storage, source, class) = (&self.context.storage, &target.source, target.class);
        let read = |snapshot: Snapshot, lsn| async move {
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
            if let Some(window) = window.find_window_ahead(page_count) {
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
        let (storage, wait_timeout) = (&self.context.storage, self.context.config.wait_timeout);
        let database = open_database(&self.context, &source);
        let snapshot = database
            .wait_for_snapshot(Lsn::ZERO, wait_timeout)
            .await
            .ok()?;
        let _permit = self.scheduler.try_start_optional_read(database.id)?;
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
        };
        let (storage, read_ahead) = (&self.context.storage, &self.context.read_ahead);
        let read = |snapshot, _| async move {
            read_ahead
                .load_window(&snapshot, storage, window, page_count)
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

    /// Waits for ingest and for a turn, then calls `read` with a snapshot and the LSN to read at.
    pub(crate) async fn run_read<T, F: Future<Output = Result<T, StorageError>>>(
        &self,
        target: &ReadTarget,
        read: impl Fn(Snapshot, Lsn) -> F,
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
            let permit = timeout(
                wait_timeout,
                self.scheduler.request_permit(database.id, class)?,
            )
            .await;
            let Ok(Ok(permit)) = permit else {
                return Err(PageServerError::Overloaded);
            };
            permit.wait_for_throttle().await;
            let result = self.run_while_receiving(read(snapshot, lsn)).await;
            drop(permit);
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
