//! Reads, writes, lists and deletes objects by path, durably and alike on S3 and in a directory.
//!
//! It knows neither databases nor the store's [owner](crate::ownership).

mod durability;
mod files;
mod hedging;
mod location;
mod reserve;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use parking_lot::Mutex;
use tenure_protocol::DatabaseId;
use tenure_protocol::messages::page_server::StoreUsage;

use crate::{Config, StorageError};
#[cfg(test)]
pub use durability::SYNCED_PATHS;
pub use files::delete_staged_files;
use files::{SYNC_CHUNK_SIZE, list_file_names, write_large_file};
use hedging::Hedger;
pub use location::{is_object_store_used, open_object_store};

/// The most names that one request to S3 lists.
const NAMES_PER_LISTING: usize = 1000;
/// About what S3 transfers on one connection.
const SIMULATED_BYTES_PER_SECOND: f64 = 100e6;

/// Clones share their state.
#[derive(Clone, Debug)]
pub struct StoreClient {
    pub object_store: Arc<dyn ObjectStore>,
    pub object_directory: Option<PathBuf>,
    pub usage: Arc<Mutex<StoreUsage>>,
    simulated_delay: Duration,
    hedger: Arc<Hedger>,
    can_use_reserve: bool,
    /// Whether this process has deleted the reserve of a bucket.
    is_reserve_released: Arc<AtomicBool>,
}

impl StoreClient {
    pub fn new(object_store: Arc<dyn ObjectStore>, config: &Config) -> Self {
        Self {
            object_store,
            object_directory: config.object_directory.clone(),
            simulated_delay: config.store_delay,
            hedger: Arc::default(),
            usage: Arc::default(),
            can_use_reserve: false,
            is_reserve_released: Arc::default(),
        }
    }

    /// Returns whether a request takes much longer than a read of the local disk.
    pub fn is_remote(&self) -> bool {
        self.object_directory.is_none() || !self.simulated_delay.is_zero()
    }

    /// Runs a small read, and a second one if a remote store is unusually slow to answer.
    pub async fn run_hedged<F: Future>(&self, read: impl Fn() -> F) -> F::Output {
        match self.is_remote() {
            true => self.hedger.run_request(read).await,
            false => read().await,
        }
    }

    /// Waits for as long as a request that transfers `size` bytes would take on the simulated store.
    pub async fn simulate_request(&self, size: usize) {
        if !self.simulated_delay.is_zero() {
            let transfer_time = Duration::from_secs_f64(size as f64 / SIMULATED_BYTES_PER_SECOND);
            tokio::time::sleep(self.simulated_delay + transfer_time).await;
        }
    }

    pub async fn read_object(&self, path: &Path) -> Result<Bytes, StorageError> {
        self.usage.lock().read_count += 1;
        let result = async { self.object_store.get(path).await?.bytes().await }.await;
        self.simulate_request(result.as_ref().map_or(0, Bytes::len))
            .await;
        Ok(result?)
    }

    pub async fn put_object(
        &self,
        path: &Path,
        contents: Bytes,
        mode: PutMode,
    ) -> Result<(), StorageError> {
        self.simulate_request(contents.len()).await;
        match (&self.object_directory, mode) {
            (Some(root), PutMode::Overwrite) if contents.len() > SYNC_CHUNK_SIZE => {
                write_large_file(root.clone(), path.to_string(), contents).await
            }
            (_, mode) => {
                let put = self
                    .object_store
                    .put_opts(path, contents.into(), mode.into());
                Ok(put.await.map(drop)?)
            }
        }
    }

    pub async fn delete_paths(&self, paths: Vec<Path>) -> Result<(), StorageError> {
        self.usage.lock().deleted_object_count += paths.len() as u64;
        if !paths.is_empty() {
            self.simulate_request(0).await;
        }
        let mut results = self
            .object_store
            .delete_stream(futures::stream::iter(paths.clone()).map(Ok).boxed());
        while let Some(result) = results.next().await {
            match result {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(error.into()),
            }
        }
        self.sync_deletions(&paths).await
    }

    pub async fn list_names<T>(
        &self,
        prefix: String,
        parse: impl Fn(&str) -> Option<T>,
    ) -> Result<Vec<T>, StorageError> {
        self.usage.lock().list_count += 1;
        self.simulate_request(0).await;
        let count_further_requests = |name_count: usize| {
            self.usage.lock().list_count += (name_count / NAMES_PER_LISTING) as u64
        };
        if let Some(root) = &self.object_directory {
            let names = list_file_names(root.join(prefix)).await?;
            count_further_requests(names.len());
            return Ok(names.iter().filter_map(|name| parse(name)).collect());
        }
        let objects: Vec<_> = self
            .object_store
            .list(Some(&prefix.into()))
            .try_collect()
            .await?;
        count_further_requests(objects.len());
        Ok(objects
            .iter()
            .filter_map(|object| parse(object.location.filename()?))
            .collect())
    }

    pub async fn has_object(&self, path: &Path) -> Result<bool, StorageError> {
        self.simulate_request(0).await;
        match self.object_store.head(path).await {
            Ok(_) => Ok(true),
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }
}

pub fn parse_id(name: &str) -> Option<DatabaseId> {
    name.parse().ok().map(DatabaseId)
}
