//! Records whether writes to the object store fail or hang.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::Storage;

/// A write that takes longer may hang.
const SLOW_WRITE_DURATION: Duration = Duration::from_secs(3);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct WriteHealth {
    probe_requested: Notify,
    is_faulty: AtomicBool,
}

impl WriteHealth {
    /// Runs `write`, and requests a probe if it fails or is slow.
    pub async fn observe_write<E>(
        &self,
        write: impl Future<Output = Result<(), E>>,
    ) -> Result<(), E> {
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

    /// Only an empty probe decides. A large upload on a slow link, or a fault of one database's
    /// objects, would recur on the other page server and move the uploads back and forth.
    pub async fn probe_writes(&self) -> Infallible {
        let (health, nonce) = (&self.write_health, rand::random());
        loop {
            if !self.has_write_fault() {
                health.probe_requested.notified().await;
            }
            let report_fault = || health.is_faulty.store(true, Relaxed);
            let write_probe = async || {
                self.check_owner().await?;
                self.write_probe(nonce).await
            };
            while run_write(write_probe(), report_fault).await.is_err() {
                sleep(PROBE_INTERVAL).await;
            }
            health.is_faulty.store(false, Relaxed);
            if let Err(error) = self.delete_probe(nonce).await {
                tracing::debug!(%error, "cannot delete a probe");
            }
            sleep(PROBE_INTERVAL).await;
        }
    }
}
