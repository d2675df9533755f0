//! Merges the calls that arrive while earlier ones are in progress. It adds no delay to a single call.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

const MAX_CONCURRENT_BATCH_COUNT: usize = 2;

pub(crate) type SharedResult<R> = Shared<BoxFuture<'static, Option<R>>>;

pub(crate) struct Batcher<I, R> {
    /// The batch that has not started yet.
    open_batch: Mutex<Option<(Vec<I>, SharedResult<R>)>>,
    permits: Semaphore,
}

impl<I, R> Default for Batcher<I, R> {
    fn default() -> Self {
        Self {
            open_batch: Mutex::new(None),
            permits: Semaphore::new(MAX_CONCURRENT_BATCH_COUNT),
        }
    }
}

impl<I: Send + 'static, R: Clone + Send + Sync + 'static> Batcher<I, R> {
    /// Adds `item` to a batch that starts after this call, with the `run_batch` of its first item.
    /// The result is `None` if the runtime shuts down.
    pub fn submit_item<F: Future<Output = R> + Send>(
        self: &Arc<Self>,
        item: I,
        run_batch: impl FnOnce(Vec<I>) -> F + Send + 'static,
    ) -> SharedResult<R> {
        let mut open_batch = self.open_batch.lock();
        let (items, result) = open_batch.get_or_insert_with(|| {
            let batcher = Arc::clone(self);
            let task = tokio::spawn(async move {
                let _permit = batcher.permits.acquire().await;
                let (items, _) = batcher.open_batch.lock().take()?;
                Some(run_batch(items).await)
            });
            (Vec::new(), task.map(|it| it.ok()?).boxed().shared())
        });
        items.push(item);
        result.clone()
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn item_never_joins_a_batch_that_has_started() {
        let batcher = Arc::<Batcher<u32, Vec<u32>>>::default();
        let (gate, mut results) = (Arc::new(Semaphore::new(0)), Vec::new());
        for item in 0..4 {
            let gate = Arc::clone(&gate);
            results.push(batcher.submit_item(item, |items| async move {
                drop(gate.acquire().await);
                items
            }));
            tokio::task::yield_now().await;
        }
        gate.close();
        let expected = [vec![0], vec![1], vec![2, 3], vec![2, 3]];
        assert_eq!(join_all(results).await, expected.map(Some));
    }
}
