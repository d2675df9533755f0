mod client;
mod direct;
mod executors;
mod outcome;
mod router;
mod schedule;
mod storage;

use std::pin::Pin;
use std::rc::Rc;
use std::time::Duration;

pub use client::{
    BlockedSink, Client, CollectingSink, GatedSink, create_describe_step, create_execution,
    decode_rows, parse_steps,
};
pub use direct::{CollectingHost, execute_directly};
pub use executors::{create_executors, enable_executors};
pub use outcome::{assert_outcomes, assert_outcomes_equal};
pub use router::{Router, copy_temp_objects, send_ahead};
pub use schedule::run_schedule;
pub use storage::MemoryStorage;
use tenure_engine::{Database, DatabaseConfig, Limits, Worker, WorkerConfig, WorkerPool};
use tenure_protocol::WriterId;
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::statement::TimeZoneId;

pub struct Fixture {
    pub storage: Rc<MemoryStorage>,
    pub database: Database,
}

impl Fixture {
    pub fn open(storage: Rc<MemoryStorage>, mut config: DatabaseConfig) -> Self {
        storage.writer_count.update(|count| count + 1);
        config.writer = WriterId(storage.writer_count.get());
        config.executors = config.executors.or_else(executors::start_enabled_executor);
        let database = Database::open(config, storage.get_empty_image(), storage.clone()).unwrap();
        Self { storage, database }
    }

    pub async fn create_with_config(config: DatabaseConfig, sql: &str) -> Self {
        let fixture = Self::open(Rc::default(), config);
        Client::new(&fixture.database, 0).query(sql).await;
        fixture
    }

    pub async fn create_with_limits(limits: Limits, sql: &str) -> Self {
        Self::create_with_config(
            DatabaseConfig {
                limits,
                ..DatabaseConfig::default()
            },
            sql,
        )
        .await
    }

    pub async fn create(sql: &str) -> Self {
        Self::create_with_limits(Limits::default(), sql).await
    }

    /// Opens the same log with an empty cache of `cache_page_count` pages.
    pub fn reopen(&self, cache_page_count: usize) -> Self {
        let config = DatabaseConfig {
            cache_size_bytes: cache_page_count * PAGE_SIZE,
            ..DatabaseConfig::default()
        };
        Self::open(self.storage.replay(), config)
    }

    pub fn connect<const COUNT: usize>(&self) -> [Client; COUNT] {
        std::array::from_fn(|index| Client::new(&self.database, index as u64 + 1))
    }
}

/// Every query that can run on the returned workers does so.
pub fn create_workers(worker_count: usize) -> (WorkerConfig, Vec<Worker>) {
    let (pool, workers) = WorkerPool::new(worker_count);
    let config = WorkerConfig {
        pool: Box::leak(Box::new(pool)),
        max_worker_count: worker_count,
        min_query_time: Duration::ZERO,
        min_batch_length: 16,
    };
    (config, workers)
}

pub fn spawn_worker(worker: Worker) {
    std::thread::spawn(|| {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().build_local(Default::default());
        runtime.unwrap().block_on(worker.run_queries());
    });
}

pub fn start_workers(worker_count: usize) -> WorkerConfig {
    let (config, workers) = create_workers(worker_count);
    workers.into_iter().for_each(spawn_worker);
    config
}

pub fn find_zone(name: &str) -> TimeZoneId {
    tenure_sql::parse_time_zone(name).unwrap().0
}

/// Returns a query for the integers from 1 through `count`, in the column `i`.
pub fn format_series(count: u64) -> String {
    format!(
        "(WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < {count}) SELECT i FROM s)"
    )
}

/// Returns statements that create `name(id, value)`, with about four rows on each page.
pub fn format_filled_table(name: &str, row_count: u64) -> String {
    format!(
        "CREATE TABLE {name}(id INTEGER PRIMARY KEY, value INTEGER, padding BLOB);;\
         INSERT INTO {name} SELECT i, 0, zeroblob(900) FROM {}",
        format_series(row_count)
    )
}

/// Polls `future` often enough for it to reach its first lasting wait.
pub async fn assert_blocked(mut future: Pin<&mut impl Future>) {
    for _ in 0..1000 {
        assert!(
            futures::poll!(&mut future).is_pending(),
            "the request completed"
        );
        tokio::task::yield_now().await;
    }
}
