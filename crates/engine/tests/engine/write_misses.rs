//! Statements that miss the cache. Only page fetches advance the paused clock, so the elapsed
//! time counts sequential round trips.

use std::pin::pin;
use std::time::Duration;

use futures::future::join_all;
use tenure_engine::DatabaseConfig;
use tenure_protocol::SqlState;
use tenure_protocol::page::PAGE_SIZE;
use tokio::time::{Instant, timeout};

use crate::support::*;

const ROUND_TRIP_TIME: Duration = Duration::from_millis(25);
const SUM: &str = "SELECT sum(value) FROM t";
const UPDATE_FIRST: &str = "UPDATE t SET value = value + 1 WHERE id = 1";

/// Only the schema and the path to the first row of `t` are cached.
async fn create_cold_fixture(sql: &str, cache_page_count: usize) -> Fixture {
    let config = DatabaseConfig {
        cache_size_bytes: cache_page_count * PAGE_SIZE,
        time_slice: Duration::from_hours(1),
        ..DatabaseConfig::default()
    };
    let fixture = Fixture::open(Fixture::create(sql).await.storage.replay(), config);
    let [mut client] = fixture.connect();
    client.query("SELECT * FROM t LIMIT 1").await;
    fixture.storage.fetch_delay.set(Some(ROUND_TRIP_TIME));
    fixture
}

async fn count_round_trips(future: impl Future) -> u128 {
    let start = Instant::now();
    future.await;
    start.elapsed().as_millis() / ROUND_TRIP_TIME.as_millis()
}

/// The writes queue for the lock before any of them has missed, as they do after a failover.
#[tokio::test(start_paused = true)]
async fn queued_writes_take_one_round_trip_for_each_level_of_the_tree() {
    let fixture = create_cold_fixture(&format_filled_table("t", 15_000), 10_000).await;
    let [mut holder, mut clients @ ..] = fixture.connect::<301>();
    holder.query("BEGIN IMMEDIATE").await;
    let mut writes = Vec::from_iter((clients.iter_mut().zip(1..)).map(|(client, index)| {
        Box::pin(async move {
            let id = index * 131 % 301 * 49;
            let sql = format!(
                "UPDATE t SET value = value + 1 WHERE id = {id} RETURNING value;; SELECT total_changes()"
            );
            assert_eq!(client.query(&sql).await, ["1", "1"]);
        })
    }));
    for write in &mut writes {
        assert!(futures::poll!(write).is_pending());
    }
    holder.query("COMMIT").await;
    assert_eq!(count_round_trips(join_all(writes)).await, 2);
    assert_eq!(holder.query(SUM).await, ["300"]);
}

#[tokio::test(start_paused = true)]
async fn cached_write_does_not_wait_for_a_miss_and_discarded_changes_leave_no_trace() {
    let fixture = create_cold_fixture(&format_filled_table("t", 400), 1000).await;
    let [mut client, mut other] = fixture.connect();
    fixture.storage.are_fetches_paused.send_replace(true);
    let sql =
        "REPLACE INTO t (id, value) VALUES (2, 10), (200, 10), (300, 10);; SELECT total_changes()";
    let mut write = pin!(client.query(sql));
    assert_blocked(write.as_mut()).await;
    let sql = format!("{UPDATE_FIRST};; SELECT value FROM t WHERE id = 2");
    let cached_write = timeout(ROUND_TRIP_TIME, other.query(&sql));
    assert_eq!(cached_write.await.expect("the write lock is free"), ["0"]);
    fixture.storage.are_fetches_paused.send_replace(false);
    assert_eq!(write.await, ["3"]);
    let sql = format!("{SUM};; PRAGMA integrity_check");
    assert_eq!(other.query(&sql).await, ["31", "ok"]);
}

#[tokio::test(start_paused = true)]
async fn write_to_a_random_row_fetches_only_that_rows_page() {
    let fixture = create_cold_fixture(&format_filled_table("t", 1200), 1000).await;
    let [mut client] = fixture.connect();
    let sql = "UPDATE t SET value = 1 WHERE id = (SELECT 100 + (random() * 999)::int)";
    assert_eq!(count_round_trips(client.query(sql)).await, 1);
    assert_eq!(client.query(SUM).await, ["1"]);
}

#[tokio::test(start_paused = true)]
async fn write_whose_pages_exceed_the_cache_completes_once() {
    let fixture = create_cold_fixture(&format_filled_table("t", 400), 8).await;
    let [mut client] = fixture.connect();
    let sql = format!("UPDATE t SET value = value + 1;; SELECT total_changes();; {SUM}");
    assert_eq!(client.query(&sql).await, ["400", "400"]);
}

#[tokio::test(start_paused = true)]
async fn write_that_waits_for_a_page_can_be_canceled() {
    let fixture = create_cold_fixture(&format_filled_table("t", 400), 1000).await;
    let [mut client, mut other] = fixture.connect();
    fixture.storage.are_fetches_paused.send_replace(true);
    let (id, sql) = (client.id, "UPDATE t SET value = 1 WHERE id IN (1, 300)");
    let mut write = pin!(client.expect_error(sql, SqlState::QUERY_CANCELED));
    assert_blocked(write.as_mut()).await;
    fixture.database.cancel(id);
    assert!(write.await.message.contains("user request"));
    fixture.storage.are_fetches_paused.send_replace(false);
    assert_eq!(other.query(SUM).await, ["0"]);
}

/// Virtual tables keep pending writes in the connection, which the next execution reuses.
#[tokio::test(start_paused = true)]
async fn discarded_executions_leave_virtual_tables_and_sequences_consistent() {
    let schema = "CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, body TEXT UNIQUE);;\
        CREATE VIRTUAL TABLE text USING fts5(body);;\
        CREATE VIRTUAL TABLE area USING rtree(id, low, high);;\
        CREATE TRIGGER copy_row AFTER INSERT ON t BEGIN \
            INSERT INTO text VALUES (new.body); INSERT INTO area VALUES (new.id, 1, 2); END";
    let fixture = create_cold_fixture(schema, 8).await;
    let mut clients: [_; 5] = fixture.connect();
    let writes = clients.iter_mut().map(async |client| {
        for index in 0..40 {
            let key = format!("{index:0200}{}", client.id.sequence);
            let sql = format!("INSERT INTO t (body) VALUES ('word {key}')");
            client.query(&sql).await;
        }
    });
    let round_trip_count = count_round_trips(join_all(writes)).await;
    assert!(round_trip_count > 40, "{round_trip_count} round trips");
    let sql = "SELECT count(*), max(id) FROM t;; SELECT count(*) FROM text('word');;\
        SELECT count(*) FROM area WHERE low < 5;; PRAGMA integrity_check";
    assert_eq!(clients[0].query(sql).await, ["200|200", "200", "200", "ok"]);
}

#[tokio::test(start_paused = true)]
async fn statements_of_transactions_wait_for_pages_without_a_connection() {
    let fixture = create_cold_fixture(&format_filled_table("t", 400), 1000).await;
    let [mut observer, mut clients @ ..] = fixture.connect::<21>();
    fixture.storage.are_fetches_paused.send_replace(true);
    let run_transaction = async |(client, index): (&mut Client, u64)| {
        let id = index * 19;
        let (sql, expected) = match index % 2 {
            0 => (format!("SELECT value FROM t WHERE id = {id}"), "0"),
            _ => (
                format!("UPDATE t SET value = value + 1 WHERE id = {id} RETURNING value"),
                "1",
            ),
        };
        client.query("BEGIN").await;
        assert_eq!(client.query(&sql).await, [expected]);
        assert_eq!(
            client.query("COMMIT;; SELECT total_changes()").await,
            [expected]
        );
    };
    let mut transactions = pin!(join_all(clients.iter_mut().zip(1..).map(run_transaction)));
    assert_blocked(transactions.as_mut()).await;
    assert_eq!(fixture.database.count_connections(), 1);
    fixture.storage.are_fetches_paused.send_replace(false);
    transactions.await;
    assert_eq!(observer.query(SUM).await, ["10"]);
}
