//! Executors on the test's own thread, which delay, reorder and drop their jobs by a seed.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use futures::stream::select_all;
use futures::{FutureExt, StreamExt};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tenure_engine::{ExecutorConfig, Worker, WorkerPool};

/// Makes every test use executors.
const SEED_VARIABLE: &str = "TENURE_EXECUTOR_SEED";
/// Also makes the writer repeat the jobs of those.
const SHADOW_VARIABLE: &str = "TENURE_EXECUTOR_SHADOW";

thread_local! {
    /// The seed of the next database's executor.
    static NEXT_SEED: Cell<Option<u64>> =
        Cell::new(std::env::var(SEED_VARIABLE).ok().map(|it| it.parse().unwrap()));
    /// The test runs an executor's jobs itself, and so also decides which statements go there.
    static HAS_MANUAL_EXECUTOR: Cell<bool> = const { Cell::new(false) };
    static LOCAL_FUTURES: RefCell<BTreeMap<usize, LocalBoxFuture<'static, ()>>> = RefCell::default();
}

/// Gives each database that this test opens afterwards a seeded executor, to which all small commits go.
pub fn enable_executors() {
    NEXT_SEED.set(Some(NEXT_SEED.get().unwrap_or(0)));
}

pub(super) fn start_enabled_executor() -> Option<ExecutorConfig> {
    let seed = NEXT_SEED.replace(NEXT_SEED.get().map(|seed| seed + 1))?;
    let (mut config, executors) = create_pool([3, 1, 2, 3][seed as usize % 4]);
    config.can_steal_trees = seed % 4 == 3;
    config.has_shadow_mode = std::env::var_os(SHADOW_VARIABLE).is_some();
    let mut random = SmallRng::seed_from_u64(seed);
    let run_job = move |job: LocalBoxFuture<'static, ()>| {
        let (yield_count, is_dropped) = (random.random_range(0..12), random.random_ratio(1, 24));
        async move {
            for _ in 0..yield_count {
                tokio::task::yield_now().await;
            }
            if !is_dropped {
                job.await;
            }
        }
    };
    let jobs = select_all(executors.into_iter().map(|it| it.into_jobs().boxed_local()));
    spawn_on_this_thread(jobs.for_each_concurrent(None, run_job));
    Some(config)
}

/// Every small commit and short autocommit write goes to the returned executors.
pub fn create_executors(executor_count: usize) -> (ExecutorConfig, Vec<Worker>) {
    HAS_MANUAL_EXECUTOR.set(true);
    create_pool(executor_count)
}

pub(super) fn has_manual_executor() -> bool {
    HAS_MANUAL_EXECUTOR.get()
}

fn create_pool(executor_count: usize) -> (ExecutorConfig, Vec<Worker>) {
    let (pool, executors) = WorkerPool::new(executor_count);
    let config = ExecutorConfig {
        min_commit_count: 0,
        min_request_count: 0,
        reply_timeout: Duration::from_secs(30),
        backoff_time: Duration::ZERO,
        statement_timeout: Duration::from_secs(30),
        min_part_write_count: 1,
        ..ExecutorConfig::new(Box::leak(Box::new(pool)))
    };
    (config, executors)
}

/// Like `spawn_local`, on a runtime with one thread that has no `LocalSet`.
fn spawn_on_this_thread(future: impl Future<Output = ()> + 'static) {
    struct Registration(usize);
    impl Drop for Registration {
        fn drop(&mut self) {
            drop(LOCAL_FUTURES.with_borrow_mut(|futures| futures.remove(&self.0)));
        }
    }

    let registration = LOCAL_FUTURES.with_borrow_mut(|futures| {
        let key = futures.last_key_value().map_or(0, |(key, _)| key + 1);
        futures.insert(key, future.boxed_local());
        Registration(key)
    });
    tokio::spawn(poll_fn(move |context| {
        let Registration(key) = &registration;
        LOCAL_FUTURES.with_borrow_mut(|futures| futures.get_mut(key).unwrap().poll_unpin(context))
    }));
}
