//! Batches of commits that several executors apply, each to its own B-trees.

use std::pin::pin;
use std::time::Duration;

use futures::future::{LocalBoxFuture, join_all};
use futures::stream::{LocalBoxStream, select_all};
use futures::{FutureExt, StreamExt};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tenure_engine::{DatabaseConfig, ExecutorConfig, Worker};
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::{IsolationLevel, SqlState};

use crate::differential::list_seeds;
use crate::support::*;

const TABLE_COUNT: usize = 6;
const SESSION_COUNT: usize = 8;

type Jobs = LocalBoxStream<'static, LocalBoxFuture<'static, ()>>;

/// Returns a database with three executors, whose jobs the caller must run.
async fn open_database(configure: impl FnOnce(&mut ExecutorConfig)) -> (Fixture, Vec<Worker>) {
    let define_table = |index| {
        format!(
            "CREATE TABLE t{index}(id bigserial PRIMARY KEY, owner int, token int, note text);;\
             CREATE INDEX ON t{index}(owner, token);;CREATE INDEX ON t{index}(left(note, 300))"
        )
    };
    let schema = Vec::from_iter((0..TABLE_COUNT).map(define_table)).join(";;");
    let (mut executors, threads) = create_executors(3);
    configure(&mut executors);
    let config = DatabaseConfig {
        executors: Some(executors),
        ..DatabaseConfig::default()
    };
    let fixture = Fixture::open(Fixture::create(&schema).await.storage, config);
    // This loads every page.
    (Client::new(&fixture.database, 0).query("PRAGMA integrity_check")).await;
    (fixture, threads)
}

fn merge_jobs(executors: Vec<Worker>) -> Jobs {
    select_all(executors.into_iter().map(|it| it.into_jobs().boxed_local())).boxed_local()
}

/// Inserts a row of `size` bytes into each table.
fn create_inserts(size: usize) -> String {
    let insert = |index| format!("INSERT INTO t{index}(id, note) VALUES (1, repeat('x', {size}))");
    let inserts = Vec::from_iter((0..TABLE_COUNT).map(insert));
    format!("BEGIN;;{};;COMMIT", inserts.join(";;"))
}

/// Pages split, overflow, join the free list and leave it. Returns how many rows each table should have.
async fn write_rows(client: &mut Client, owner: usize, seed: u64) -> [usize; TABLE_COUNT] {
    let random = &mut SmallRng::seed_from_u64(seed << 8 | owner as u64);
    client.state.isolation.database = IsolationLevel::ReadCommitted;
    let mut tokens = [const { Vec::new() }; TABLE_COUNT];
    for token in 0..50 {
        client.query("BEGIN").await;
        for index in [(); 3].map(|()| random.random_range(0..TABLE_COUNT)) {
            let (tokens, size) = (&mut tokens[index], [1, 30, 250][random.random_range(0..3)]);
            let note = format!("repeat(md5('{}'), {size})", random.random::<u32>());
            let sql = match tokens.first() {
                Some(first) if random.random_ratio(1, 4) => format!(
                    "UPDATE t{index} SET note = {note} WHERE owner = {owner} AND token = {first}"
                ),
                Some(&first) if random.random_ratio(1 + token / 12, 6) => {
                    tokens.retain(|it| *it != first);
                    format!("DELETE FROM t{index} WHERE owner = {owner} AND token = {first}")
                }
                _ => {
                    tokens.push(token);
                    format!(
                        "INSERT INTO t{index}(owner, token, note) VALUES ({owner}, {token}, {note})"
                    )
                }
            };
            client.query(&sql).await;
        }
        client.query("COMMIT").await;
    }
    tokens.map(|it| it.len())
}

async fn check_writes(fixture: &Fixture, seed: u64) {
    let mut clients = fixture.connect::<SESSION_COUNT>();
    let sessions = (clients.iter_mut().enumerate()).map(|(owner, it)| write_rows(it, owner, seed));
    let row_counts = join_all(sessions).await;
    let [mut client] = fixture.reopen(10_000).connect();
    for index in 0..TABLE_COUNT {
        let expected: usize = row_counts.iter().map(|counts| counts[index]).sum();
        let sql = format!("SELECT count(*) FROM t{index}");
        assert_eq!(
            client.query(&sql).await,
            [expected.to_string()],
            "seed {seed}"
        );
    }
    assert_eq!(
        client.query("PRAGMA integrity_check").await,
        ["ok"],
        "seed {seed}"
    );
}

#[tokio::test]
async fn batch_in_parts_has_the_rows_of_one_part() {
    for seed in list_seeds(3) {
        let configure =
            |it: &mut ExecutorConfig| (it.can_steal_trees, it.has_shadow_mode) = (false, true);
        let (fixture, executors) = open_database(configure).await;
        tokio::select! {
            () = check_writes(&fixture, seed) => {}
            () = merge_jobs(executors).for_each_concurrent(None, |job| job) => {}
        }
        let split_count = fixture.database.get_statistics().split_batch_count;
        assert!(split_count > 30, "seed {seed}: {split_count} batches");
    }
}

#[tokio::test]
async fn threads_share_the_free_list() {
    for seed in list_seeds(4) {
        let (fixture, executors) = open_database(|it| it.can_steal_trees = seed % 2 == 0).await;
        for executor in executors {
            std::thread::spawn(|| {
                let mut builder = tokio::runtime::Builder::new_current_thread();
                let runtime = builder.enable_time().build().unwrap();
                tokio::task::LocalSet::new().block_on(&runtime, executor.run_jobs());
            });
        }
        check_writes(&fixture, seed).await;
        let batch_count = fixture.database.get_statistics().executor_batch_count;
        assert!(batch_count > 30, "seed {seed}: {batch_count} batches");
    }
}

#[tokio::test(start_paused = true)]
async fn executor_that_does_not_start_delays_no_batch() {
    let (fixture, mut executors) = open_database(|_| {}).await;
    let ([mut client], start) = (fixture.connect(), tokio::time::Instant::now());
    let (sql, jobs) = (create_inserts(5000), merge_jobs(executors.split_off(2)));
    tokio::select! {
        _ = client.query(&sql) => {}
        () = jobs.for_each(|job| job) => {}
    }
    assert!(start.elapsed() < Duration::from_secs(1));
    assert_eq!(fixture.database.get_statistics().executor_batch_count, 1);
}

#[tokio::test(start_paused = true)]
async fn dropped_part_leaves_the_batch_to_the_writer() {
    let (fixture, executors) = open_database(|it| it.can_steal_trees = false).await;
    let ([mut client], sql) = (fixture.connect(), create_inserts(5000));
    let mut jobs = pin!(merge_jobs(executors).enumerate());
    let run_later_jobs = async {
        while let Some((index, job)) = jobs.next().await {
            if index % 3 > 0 {
                job.await;
            }
        }
    };
    futures::select! {
        _ = client.query(&sql).fuse() => {}
        () = run_later_jobs.fuse() => {}
    }
    assert_eq!(fixture.database.get_statistics().split_batch_count, 0);
    let [mut client] = fixture.reopen(1000).connect();
    assert_eq!(client.query("SELECT length(note) FROM t5").await, ["5000"]);
    assert_eq!(client.query("PRAGMA integrity_check").await, ["ok"]);
}

#[tokio::test(start_paused = true)]
async fn parts_obey_the_size_limit_together() {
    let (fixture, executors) = open_database(|it| it.can_steal_trees = false).await;
    let ([mut client], sql) = (fixture.connect(), create_inserts(2 * PAGE_SIZE));
    // Each table fits, and so does each executor's part.
    let max_page_count = u64::from(fixture.database.get_page_count()) + 11;
    (fixture.database).set_max_size_bytes(Some(max_page_count * PAGE_SIZE as u64));
    tokio::select! {
        _ = client.expect_error(&sql, SqlState::DISK_FULL) => {}
        () = merge_jobs(executors).for_each(|job| job) => {}
    }
}
