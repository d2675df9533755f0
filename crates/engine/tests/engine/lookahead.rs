//! Statements that fetch many pages at once. Only fetches advance the paused clock, so the elapsed time
//! counts sequential round trips. The same statement on a warm cache gives the expected rows.

use std::pin::pin;
use std::time::Duration;

use tenure_engine::{DatabaseConfig, WorkerConfig};
use tenure_protocol::SqlState;
use tenure_protocol::page::PAGE_SIZE;
use tokio::time::Instant;

use crate::support::*;

const ROUND_TRIP_TIME: Duration = Duration::from_millis(25);
const ROW_COUNT: u64 = 12_000;

/// `t` has about 3,000 leaves, which interleave with those of its indexes. `u` has 1,000.
async fn create_source() -> Fixture {
    let sql = format!(
        "CREATE TABLE t(id INTEGER PRIMARY KEY, value INTEGER, parent INTEGER, name TEXT UNIQUE, padding BLOB);;\
         CREATE INDEX t_parent ON t(parent);;\
         CREATE TABLE u(name TEXT PRIMARY KEY, value INTEGER, padding BLOB) WITHOUT ROWID;;\
         INSERT INTO t SELECT i, i % 7, i * 7919 % 4001, repeat(md5(i::text), 4), zeroblob(800) FROM {};;\
         INSERT INTO u SELECT name, id, zeroblob(600) FROM t WHERE id % 3 = 0",
        format_series(ROW_COUNT)
    );
    Fixture::create(&sql).await
}

async fn open_cold_copy(
    source: &Fixture,
    cache_page_count: usize,
    workers: Option<WorkerConfig>,
) -> Fixture {
    let config = DatabaseConfig {
        cache_size_bytes: cache_page_count * PAGE_SIZE,
        time_slice: Duration::from_hours(1),
        workers,
        ..DatabaseConfig::default()
    };
    let fixture = Fixture::open(source.storage.replay(), config);
    let [mut client] = fixture.connect();
    client.query("SELECT id FROM t WHERE id = 1").await;
    fixture.storage.fetches.take();
    fixture
}

fn count_round_trips(started_at: Instant) -> u128 {
    started_at.elapsed().as_millis() / ROUND_TRIP_TIME.as_millis()
}

/// Returns the number of pages that were fetched since the last call.
fn take_fetched_count(fixture: &Fixture) -> usize {
    fixture.storage.fetches.take().iter().map(|it| it.0).sum()
}

/// Returns the round trips and the fetched pages of `sql` on a cold copy. It also runs on `source`.
async fn measure_statement(source: &Fixture, sql: &str) -> (u128, usize) {
    let fixture = open_cold_copy(source, 8192, None).await;
    let ([mut client], [mut reference]) = (fixture.connect(), source.connect());
    fixture.storage.fetch_delay.set(Some(ROUND_TRIP_TIME));
    let started_at = Instant::now();
    let rows = client.query(sql).await;
    let round_trip_count = count_round_trips(started_at);
    let page_count = take_fetched_count(&fixture);
    assert_eq!(rows, reference.query(sql).await, "{sql}");
    let check = "SELECT count(*), sum(value), sum(parent) FROM t;; PRAGMA integrity_check";
    assert_eq!(
        client.query(check).await,
        reference.query(check).await,
        "{sql}"
    );
    (round_trip_count, page_count)
}

fn format_keys(format_key: impl Fn(u64) -> String) -> String {
    Vec::from_iter((1..=300).map(|index| format_key(index * 2741 % ROW_COUNT + 1))).join(",")
}

/// Each case has a statement, and limits on its round trips and its pages.
async fn check_cases(cases: &[(String, u128, usize)]) {
    let (source, mut failures) = (create_source().await, Vec::new());
    for (sql, max_round_trip_count, max_page_count) in cases {
        let (round_trip_count, page_count) = measure_statement(&source, sql).await;
        let summary = format!("{round_trip_count} round trips, {page_count} pages: {sql:.110}");
        println!("{summary}");
        if round_trip_count > *max_round_trip_count || page_count > *max_page_count {
            failures.push(summary);
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[tokio::test(start_paused = true)]
async fn lookups_take_few_round_trips() {
    let ids = format_keys(|id| id.to_string());
    let names = format_keys(|id| format!("repeat(md5('{id}'), 4)"));
    let sum = "SELECT count(*), sum(t.value) FROM t";
    check_cases(&[
        (format!("{sum} WHERE id IN ({ids})"), 5, 340),
        (format!("{sum} WHERE id = ANY ('{{{ids}}}'::int[])"), 5, 340),
        (format!("{sum} WHERE name IN ({names})"), 10, 700),
        (format!("SELECT sum(value) FROM u WHERE name IN ({names})"), 8, 450),
        (format!("{sum} WHERE parent BETWEEN 100 AND 300"), 20, 700),
        (format!("{sum} WHERE parent IN ({ids})"), 10, 400),
        ("SELECT value FROM t WHERE parent < 300 ORDER BY parent DESC".into(), 20, 1000),
        ("SELECT sum(p.value) FROM t JOIN t p ON p.id = t.parent WHERE t.id BETWEEN 6000 AND 6500".into(), 30, 1200),
        ("SELECT sum(u.value) FROM t LEFT JOIN u USING (name) WHERE t.parent < 150".into(), 40, 1100),
        (format!("BEGIN;; UPDATE t SET value = 9 WHERE id = 5;; {sum} WHERE id IN ({ids});; COMMIT"), 8, 340),
        (format!("UPDATE t SET value = value + 1 WHERE id IN ({ids})"), 6, 340),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn an_insert_fetches_the_index_leaves_of_its_rows_together() {
    let rows = format_keys(|id| {
        format!(
            "({}, {}, '{:x}')",
            ROW_COUNT + id,
            id % 4001,
            id * 2_654_435_761 % 65_537
        )
    });
    check_cases(&[(
        format!("INSERT INTO t (id, parent, name) VALUES {rows}"),
        20,
        400,
    )])
    .await;
}

#[tokio::test(start_paused = true)]
async fn scans_read_ahead_in_the_order_of_their_tree() {
    check_cases(&[
        (
            "SELECT value FROM t ORDER BY id DESC LIMIT 6000".into(),
            30,
            2200,
        ),
        ("SELECT sum(value) FROM u".into(), 120, 1400),
        (
            "SELECT length(name) FROM t ORDER BY name DESC".into(),
            60,
            700,
        ),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_commit_fetches_the_evicted_leaves_of_its_entries_together() {
    let fixture = open_cold_copy(&create_source().await, 1000, None).await;
    let [mut client, mut other] = fixture.connect();
    let sql = "BEGIN;; UPDATE t SET value = 100, parent = parent + 1 WHERE id IN";
    client
        .query(&format!("{sql} ({})", format_keys(|id| id.to_string())))
        .await;
    for id in (0..ROW_COUNT)
        .map(|id| id * 2741 % ROW_COUNT + 1)
        .skip(301)
        .take(3000)
    {
        other
            .query(&format!("SELECT value FROM t WHERE id = {id}"))
            .await;
    }
    take_fetched_count(&fixture);
    fixture.storage.fetch_delay.set(Some(ROUND_TRIP_TIME));
    let started_at = Instant::now();
    client.query("COMMIT").await;
    let (round_trip_count, page_count) =
        (count_round_trips(started_at), take_fetched_count(&fixture));
    assert!(
        page_count > 150 && round_trip_count < 30,
        "{round_trip_count} round trips, {page_count} pages"
    );
    let sql = "SELECT count(*) FROM t WHERE value = 100;; PRAGMA integrity_check";
    assert_eq!(other.query(sql).await, ["300", "ok"]);
}

#[tokio::test(start_paused = true)]
async fn a_limit_or_a_selective_filter_fetches_few_pages() {
    check_cases(&[
        ("SELECT value FROM t WHERE id = 7000".into(), 2, 2),
        ("SELECT value FROM t ORDER BY parent LIMIT 1".into(), 4, 4),
        (
            "SELECT value FROM t WHERE parent > 900 ORDER BY parent LIMIT 10".into(),
            8,
            24,
        ),
        ("SELECT value FROM t WHERE parent = 77".into(), 8, 12),
        (
            "SELECT sum(value) FROM t WHERE parent BETWEEN 1 AND 4000 AND parent % 500 = 0".into(),
            70,
            400,
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_worker_fetches_each_page_of_its_lookups_once_although_they_exceed_the_cache() {
    let source = create_source().await;
    let workers = WorkerConfig {
        min_query_time: Duration::ZERO,
        ..start_workers(1)
    };
    let fixture = open_cold_copy(&source, 1000, Some(workers)).await;
    let ([mut client], [mut reference]) = (fixture.connect(), source.connect());
    let sql = "SELECT parent, sum(value) FROM t GROUP BY parent ORDER BY 2 DESC, 1 LIMIT 10";
    assert_eq!(client.query(sql).await, reference.query(sql).await);
    assert!(fixture.database.get_statistics().worker_query_count > 0);
    let fetch_count = fixture.storage.fetches.borrow().len();
    let page_count = take_fetched_count(&fixture);
    assert!(
        fetch_count < 400 && page_count < 4000,
        "{fetch_count} fetches, {page_count} pages"
    );
}

#[tokio::test]
async fn a_scan_spares_the_working_set_and_a_repeated_one_joins_it() {
    let fixture = open_cold_copy(&create_source().await, 2000, None).await;
    let [mut client] = fixture.connect();
    let mut read_rows = async |ids: std::ops::Range<u64>| {
        for id in ids.step_by(4).map(|id| id * 2741 % ROW_COUNT + 1) {
            client
                .query(&format!("SELECT value FROM t WHERE id = {id}"))
                .await;
        }
        take_fetched_count(&fixture)
    };
    assert!(read_rows(0..3000).await > 500);
    let [mut scanner] = fixture.connect();
    scanner
        .query("SELECT sum(value) FROM t;; SELECT sum(value) FROM u")
        .await;
    take_fetched_count(&fixture);
    // A few of its pages were read ahead, and so are on probation too.
    assert!(read_rows(0..3000).await < 10);

    for _ in 0..3 {
        take_fetched_count(&fixture);
        scanner
            .query("SELECT sum(value) FROM t WHERE id < 4000")
            .await;
    }
    assert_eq!(take_fetched_count(&fixture), 0);
}

#[tokio::test(start_paused = true)]
async fn a_failed_or_canceled_batch_fails_only_its_statement() {
    let fixture = open_cold_copy(&create_source().await, 8192, None).await;
    let [mut client] = fixture.connect();
    fixture.storage.fetch_delay.set(Some(ROUND_TRIP_TIME));
    let sql = "SELECT count(value) FROM t WHERE parent >= 0";
    client
        .query("BEGIN;; UPDATE t SET value = 100 WHERE id = 1;; SAVEPOINT s")
        .await;
    for state in [SqlState::IO_ERROR, SqlState::QUERY_CANCELED] {
        let id = client.id;
        {
            let mut query = pin!(client.expect_error(sql, state));
            fixture.storage.fetches.take();
            while fixture.storage.fetches.borrow().iter().all(|it| it.0 < 60) {
                assert!(
                    tokio::time::timeout(ROUND_TRIP_TIME / 5, &mut query)
                        .await
                        .is_err()
                );
            }
            match state == SqlState::IO_ERROR {
                true => fixture.storage.do_fetches_fail.set(true),
                false => fixture.database.cancel(id),
            }
            query.await;
        }
        fixture.storage.do_fetches_fail.set(false);
        client.query("ROLLBACK TO s").await;
    }
    let rows = client
        .query(&format!("{sql};; COMMIT;; SELECT max(value) FROM t"))
        .await;
    assert_eq!(rows, ["12000", "100"]);
}
