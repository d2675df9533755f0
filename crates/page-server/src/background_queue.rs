//! Limits the concurrent use of the object store by work that no request waits for.
//!
//! A saturated store serves each kind of work in proportion to its concurrency. After the loss of a page
//! server, thousands of databases each need a load and an upload, which would leave reads almost nothing.

use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::timeout;

/// Half of the default limit on reads.
const MAX_RUNNING_COUNT: usize = 32;
/// Work that takes longer no longer counts, so databases whose requests hang do not stop the others.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub struct BackgroundQueue(Semaphore);

impl Default for BackgroundQueue {
    fn default() -> Self {
        Self(Semaphore::new(MAX_RUNNING_COUNT))
    }
}

impl BackgroundQueue {
    /// Starts `work` in order of arrival, or as soon as `demand` completes.
    pub async fn run_work<T>(&self, demand: impl Future, work: impl Future<Output = T>) -> T {
        let permit = tokio::select! {
            biased;
            _ = demand => None,
            permit = self.0.acquire() => Some(permit),
        };
        let mut work = std::pin::pin!(work);
        if let Ok(output) = timeout(PERMIT_TIMEOUT, &mut work).await {
            return output;
        }
        drop(permit);
        work.await
    }
}
