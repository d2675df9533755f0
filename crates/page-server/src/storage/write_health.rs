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
use super::inventory::parse_id;
use super::ownership::get_probe_path;
use crate::StorageError;

/// A write that takes longer may hang.
const SLOW_WRITE_DURATION: Duration = Duration::from_secs(3);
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
            if self.object_directory.is_none() || is_permission_denied(error) {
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
                let is_faulty = self.write_probes(nonce, path.as_ref(), size).await.is_err();
                health.is_faulty.store(is_faulty, Relaxed);
                if !is_faulty {
                    break;
                }
                sleep(get_probe_interval(size)).await;
            }
            if let Err(error) = self.delete_probe(nonce).await {
                tracing::debug!(%error, "cannot delete a probe");
            }
            sleep(get_probe_interval(size)).await;
        }
    }

    /// Writes an empty probe, which is a fault if it is slow, and then one of `size` bytes beside `path`.
    async fn write_probes(
        &self,
        nonce: u64,
        path: Option<&Path>,
        size: usize,
    ) -> Result<(), StorageError> {
        let write = async {
            self.check_owner().await?;
            self.write_probe(nonce).await
        };
        run_write(write, || self.write_health.is_faulty.store(true, Relaxed)).await?;
        let Some(path) = path else {
            return Ok(());
        };
        let is_deleted = |id| self.write_barrier.check_not_deleted(id).is_err();
        let path = match path.parts().find_map(|it| parse_id(it.as_ref())) {
            Some(id) if is_deleted(id) => get_probe_path(nonce),
            // No listing parses this name.
            _ => format!("{path}.tmp").into(),
        };
        self.object_store.put(&path, vec![0; size].into()).await?;
        if let Err(error) = self.delete_paths(vec![path]).await {
            tracing::debug!(%error, "cannot delete a probe");
        }
        Ok(())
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
