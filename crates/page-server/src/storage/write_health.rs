//! Records whether writes to the object store fail or hang.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use object_store::ObjectStoreExt;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::Storage;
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
    is_faulty: AtomicBool,
}

impl WriteHealth {
    /// Runs `write`. Requests an empty probe if it is slow, and also one of `size` bytes if it fails.
    pub async fn observe_write<E>(
        &self,
        size: usize,
        write: impl Future<Output = Result<(), E>>,
    ) -> Result<(), E> {
        let record_failure = |_: &E| {
            self.failed_size.fetch_max(size, Relaxed);
        };
        let write = async { write.await.inspect_err(record_failure) };
        run_write(write, || self.probe_requested.notify_one()).await
    }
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
    pub fn has_write_fault(&self) -> bool {
        self.write_health.is_faulty.load(Relaxed)
    }

    /// Only probes decide. A large upload on a slow link, or a fault of one database's
    /// objects, would recur on the other page server and move the uploads back and forth.
    pub async fn probe_writes(&self) -> Infallible {
        let (health, nonce) = (&self.write_health, rand::random());
        loop {
            if !self.has_write_fault() {
                health.probe_requested.notified().await;
            }
            let mut size = 0;
            loop {
                size = size.max(health.failed_size.swap(0, Relaxed));
                let is_faulty = self.write_probes(nonce, size).await.is_err();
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

    /// Writes an empty probe, which is a fault if it is slow, and then one of `size` bytes.
    async fn write_probes(&self, nonce: u64, size: usize) -> Result<(), StorageError> {
        let write = async {
            self.check_owner().await?;
            self.write_probe(nonce).await
        };
        run_write(write, || self.write_health.is_faulty.store(true, Relaxed)).await?;
        if size > 0 {
            let path = get_probe_path(nonce);
            self.object_store.put(&path, vec![0; size].into()).await?;
        }
        Ok(())
    }
}

fn get_probe_interval(size: usize) -> Duration {
    PROBE_INTERVAL * (1 + (size / PROBE_SIZE_PER_INTERVAL) as u32)
}
