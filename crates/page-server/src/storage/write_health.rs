//! Records whether writes to the object store fail or hang.

use std::convert::Infallible;
use std::error::Error;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::path::Path;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::Storage;
use crate::StorageError;
use crate::ownership::get_probe_path;
use crate::store_client::parse_id;

/// A write that takes longer may hang.
const SLOW_WRITE_DURATION: Duration = Duration::from_secs(3);
/// A probe that is not refused by then passes. On a slow link, its repetitions would time the uploads out.
const SIZED_PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// It exceeds a jumbo frame, so it hangs on a path that drops full-sized packets.
const SMALL_PROBE_SIZE: usize = 12 << 10;
/// With the slow write before it, this exceeds the stalls of a busy server.
const SMALL_PROBE_TIMEOUT: Duration = Duration::from_secs(7);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Each further multiple of this size delays the next probe by one `PROBE_INTERVAL`.
const PROBE_SIZE_PER_INTERVAL: usize = 2 << 20;

#[derive(Debug, Default)]
pub(super) struct WriteHealth {
    probe_requested: Notify,
    /// The size of the largest write that has failed and is not probed yet.
    failed_size: AtomicUsize,
    /// The path of the last write that may have been refused for it, and is not probed yet.
    refused_path: Mutex<Option<Path>>,
    is_faulty: AtomicBool,
}

/// Calls `report_fault` if `write` fails, and once for each `SLOW_WRITE_DURATION` that it takes.
async fn run_write<E>(
    write: impl Future<Output = Result<(), E>>,
    report_fault: impl Fn(),
) -> Result<(), E> {
    let mut write = std::pin::pin!(write);
    loop {
        match timeout(SLOW_WRITE_DURATION, &mut write).await {
            Ok(result) => return result.inspect_err(|_| report_fault()),
            Err(_) => report_fault(),
        }
    }
}

impl Storage {
    /// Runs `write`. Requests an empty probe if it is slow, and also one like it if it fails.
    pub(super) async fn observe_write(
        &self,
        path: &Path,
        size: usize,
        write: impl Future<Output = Result<(), StorageError>>,
    ) -> Result<(), StorageError> {
        let health = &self.write_health;
        let record_failure = |error: &StorageError| {
            // In a full directory, such a probe would take the space that a collection needs.
            if self.client.object_directory.is_none() || is_permission_denied(error) {
                health.failed_size.fetch_max(size, Relaxed);
                *health.refused_path.lock() = Some(path.clone());
            }
        };
        let write = async { write.await.inspect_err(record_failure) };
        run_write(write, || health.probe_requested.notify_one()).await
    }

    pub fn has_write_fault(&self) -> bool {
        self.write_health.is_faulty.load(Relaxed)
    }

    /// Only probes decide. They continue after the uploads have moved, so a fault that recurs on the
    /// other page server does not move the uploads back and forth.
    pub async fn probe_writes(&self) -> Infallible {
        let (health, nonce) = (&self.write_health, rand::random());
        loop {
            if !self.has_write_fault() {
                health.probe_requested.notified().await;
            }
            let (mut size, mut path) = (0, None);
            loop {
                size = size.max(health.failed_size.swap(0, Relaxed));
                path = health.refused_path.lock().take().or(path);
                let probe_path = self.choose_probe_path(nonce, path.as_ref());
                let is_faulty = self.write_probes(probe_path, size).await.is_err();
                health.is_faulty.store(is_faulty, Relaxed);
                if !is_faulty {
                    break;
                }
                sleep(get_probe_interval(size)).await;
            }
            sleep(get_probe_interval(size)).await;
        }
    }

    fn choose_probe_path(&self, nonce: u64, refused_path: Option<&Path>) -> Path {
        let is_deleted = |path: &Path| {
            let id = path.parts().find_map(|part| parse_id(part.as_ref()));
            id.is_some_and(|id| self.write_barrier.check_not_deleted(id).is_err())
        };
        match refused_path {
            // No listing parses this name.
            Some(path) if !is_deleted(path) => format!("{path}.tmp").into(),
            _ => get_probe_path(nonce),
        }
    }

    /// Writes an empty probe, which is a fault if it is slow, then a small one, and then one of `size` bytes.
    async fn write_probes(&self, path: Path, size: usize) -> Result<(), StorageError> {
        let write = async {
            self.ownership.check_owner().await?;
            self.client
                .object_store
                .put(&path, Default::default())
                .await?;
            Ok::<_, StorageError>(())
        };
        run_write(write, || self.write_health.is_faulty.store(true, Relaxed)).await?;
        // In a full directory, it would take the space that a collection needs.
        if self.client.object_directory.is_none() {
            let put = self
                .client
                .object_store
                .put(&path, vec![0; SMALL_PROBE_SIZE].into());
            timeout(SMALL_PROBE_TIMEOUT, put)
                .await
                .map_err(|_| StorageError::Timeout)??;
        }
        let result = match size {
            0 => Ok(()),
            _ => tokio::spawn(self.clone().write_sized_probe(path.clone(), size)).await?,
        };
        if let Err(error) = self.client.delete_paths(vec![path]).await {
            tracing::debug!(%error, "cannot delete a probe");
        }
        Ok(result?)
    }

    /// The caller must not cancel it.
    async fn write_sized_probe(self, path: Path, size: usize) -> object_store::Result<()> {
        let write = async {
            let put = self.client.object_store.put(&path, vec![0; size].into());
            let result = timeout(SIZED_PROBE_TIMEOUT, put).await;
            result.map_or(Ok(()), |result| result.map(drop))
        };
        self.upload_window.run_transfer(size, write).await
    }
}

fn get_probe_interval(size: usize) -> Duration {
    PROBE_INTERVAL * (1 + (size / PROBE_SIZE_PER_INTERVAL) as u32)
}

fn is_permission_denied(error: &StorageError) -> bool {
    std::iter::successors(error.source(), |&error| error.source())
        .filter_map(|error| error.downcast_ref::<io::Error>())
        .any(|error| error.kind() == io::ErrorKind::PermissionDenied)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;
    use crate::Config;
    use crate::storage::PART_SIZE;

    #[tokio::test(start_paused = true)]
    async fn sized_probe_waits_for_an_upload_and_passes_on_a_slow_link() {
        let config = ThrottleConfig {
            wait_put_per_call: Duration::from_hours(1),
            ..ThrottleConfig::default()
        };
        let store = Arc::new(ThrottledStore::new(InMemory::new(), config));
        let directory = tempfile::tempdir().unwrap();
        let storage = Storage::open(store, directory.path(), &Config::default()).unwrap();
        let (started_at, upload_duration) = (tokio::time::Instant::now(), Duration::from_secs(20));
        let upload = storage.upload_window.run_transfer(PART_SIZE, async {
            sleep(upload_duration).await;
            Ok(())
        });
        let probe = Storage::clone(&storage).write_sized_probe(get_probe_path(0), PART_SIZE);
        tokio::try_join!(upload, probe).unwrap();
        assert_eq!(started_at.elapsed(), upload_duration + SIZED_PROBE_TIMEOUT);
    }
}
