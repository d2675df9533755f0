//! Misses, read-ahead, eviction and the bound on memory.

use bytes::Bytes;
use std::time::Duration;

use futures::future::join_all;
use tenure_engine::DatabaseConfig;
use tenure_engine::{Prefetch, Storage};
use tenure_protocol::SqlState;

use crate::support::*;

const SUM: &str = "SELECT sum(value) FROM t";

#[tokio::test]
async fn scan_reads_ahead_and_point_reads_do_not() {
    let fixture = Fixture::create(&format_filled_table("t", 8000))
        .await
        .reopen(4000);
    let [mut client] = fixture.connect();
    client.query("SELECT value FROM t WHERE id = 7000").await;
    let fetch_count = fixture.storage.fetches.borrow().len();
    client.query("SELECT value FROM t WHERE id = 3000").await;
    let fetches = fixture.storage.fetches.borrow().clone();
    assert!(
        matches!(fetches[fetch_count..], [(1, _), (1, _)]),
        "an interior page and a leaf: {fetches:?}"
    );
    client.query(SUM).await;
    let fetches = fixture.storage.fetches.borrow();
    assert!(fetches.len() < 40, "{fetches:?}");
    let fetched_page_count: usize = fetches.iter().map(|(page_count, _)| page_count).sum();
    assert_eq!(
        fetched_page_count,
        fixture.database.get_page_count() as usize
    );
}

#[tokio::test]
async fn concurrent_misses_share_one_fetch() {
    let fixture = Fixture::create(&format_filled_table("t", 100))
        .await
        .reopen(100);
    let mut clients: [Client; 30] = fixture.connect();
    // The pool grows only once it knows the schema's size.
    clients[0].query("SELECT 1").await;
    fixture.storage.are_fetches_paused.send_replace(true);
    let mut reads = std::pin::pin!(join_all(
        clients
            .iter_mut()
            .map(|client| client.query("SELECT value FROM t WHERE id = 90"))
    ));
    assert_blocked(reads.as_mut()).await;
    fixture.storage.are_fetches_paused.send_replace(false);
    reads.await;
    assert!(fixture.storage.fetches.borrow().len() <= 3);
    assert!(fixture.database.get_statistics().miss_count >= 30);
}

#[tokio::test(start_paused = true)]
async fn concurrent_misses_on_different_pages_share_requests_and_keep_their_connections() {
    let config = DatabaseConfig {
        time_slice: Duration::from_hours(1),
        ..DatabaseConfig::default()
    };
    let fixture = Fixture::create(&format_filled_table("t", 400)).await;
    let fixture = Fixture::open(fixture.storage.replay(), config);
    let mut clients: [Client; 30] = fixture.connect();
    clients[0].query("SELECT id FROM t WHERE id = 400").await;
    fixture.storage.fetches.take();
    let reads = (clients.iter_mut().zip(10..)).map(async |(client, index)| {
        // A statement that has slept is not repeated.
        let sql = format!(
            "SELECT id FROM t WHERE id = (SELECT {} FROM pg_sleep(0))",
            index * 8
        );
        assert_eq!(client.query(&sql).await, [(index * 8).to_string()]);
    });
    join_all(reads).await;
    let fetches = fixture.storage.fetches.take();
    assert!(matches!(fetches[..], [(30, _)]), "{fetches:?}");
    let count_connections = || fixture.database.get_statistics().idle_connection_count;
    assert_eq!(count_connections(), 30);
    for _ in 0..5000 {
        clients[0].query("SELECT 1").await;
    }
    assert_eq!(count_connections(), 16);
}

/// Reads the 30 rows with `ids` side by side, and returns the page count of each fetch.
async fn read_missing_rows(ids: impl Iterator<Item = u32>) -> Vec<usize> {
    let config = DatabaseConfig {
        time_slice: Duration::from_hours(1),
        ..DatabaseConfig::default()
    };
    let fixture = Fixture::create(&format_filled_table("t", 400)).await;
    let fixture = Fixture::open(fixture.storage.replay(), config);
    let mut clients: [Client; 30] = fixture.connect();
    clients[0].query("SELECT id FROM t WHERE id = 400").await;
    fixture.storage.fetches.take();
    fixture.storage.are_fetches_paused.send_replace(true);
    let reads = (clients.iter_mut().zip(ids)).map(async |(client, id)| {
        let sql = format!("SELECT id FROM t WHERE id = {id}");
        assert_eq!(client.query(&sql).await, [format!("{id}")]);
    });
    let mut reads = std::pin::pin!(join_all(reads));
    let count_idle_connections = || fixture.database.get_statistics().idle_connection_count;
    assert_blocked(reads.as_mut()).await;
    assert_eq!(count_idle_connections(), 1);
    fixture.storage.are_fetches_paused.send_replace(false);
    reads.await;
    assert_eq!(count_idle_connections(), 1);
    Vec::from_iter(fixture.storage.fetches.take().iter().map(|it| it.0))
}

#[tokio::test]
async fn autocommit_reads_hold_no_connection_while_they_wait_for_pages() {
    let ids = (80..320).step_by(8);
    assert_eq!(read_missing_rows(ids.clone().rev()).await, [30]);
    // Ascending misses of one connection look like a scan, so each request reads further ahead.
    assert_eq!(read_missing_rows(ids).await.len(), 4);
}

#[tokio::test(start_paused = true)]
async fn miss_does_not_repeat_a_sleep() {
    let config = DatabaseConfig {
        time_slice: Duration::from_hours(1),
        ..DatabaseConfig::default()
    };
    let original = Fixture::create(&format_filled_table("t", 400)).await;
    for statement in ["SELECT id FROM t", "UPDATE t SET value = 1"] {
        let fixture = Fixture::open(original.storage.replay(), config);
        let ([mut client], started_at) = (fixture.connect(), tokio::time::Instant::now());
        let sql = format!("{statement} WHERE id = (SELECT 200 FROM pg_sleep(10))");
        client.query(&sql).await;
        assert!(fixture.database.get_statistics().miss_count > 0);
        assert_eq!(started_at.elapsed().as_secs(), 10, "{sql}");
    }
}

#[tokio::test]
async fn miss_on_an_unwritten_page_does_not_wait_for_recent_records() {
    let fixture = Fixture::create(&format_filled_table("t", 400))
        .await
        .reopen(8);
    let start_lsn = fixture.storage.get_head_lsn();
    let [mut client] = fixture.connect();
    for id in (1..400).step_by(40) {
        client
            .query(&format!("UPDATE t SET value = 1 WHERE id = {id}"))
            .await;
    }
    assert!(
        fixture
            .storage
            .fetches
            .take()
            .iter()
            .all(|(_, lsn)| *lsn == start_lsn)
    );
    fixture.database.release_memory();
    assert_eq!(
        client.query("SELECT value FROM t WHERE id = 1").await,
        ["1"]
    );
    assert_eq!(
        fixture.storage.fetches.borrow().last().unwrap().1,
        start_lsn.next()
    );
}

#[tokio::test]
async fn long_snapshot_stays_correct_within_the_cache_size() {
    let fixture = Fixture::create(&format_filled_table("t", 1000))
        .await
        .reopen(64);
    let [mut reader, mut writer] = fixture.connect();
    reader
        .query("BEGIN;; SELECT value FROM t WHERE id = 1")
        .await;
    for _ in 0..5 {
        writer.query("UPDATE t SET value = value + 1").await;
        assert!(fixture.database.get_statistics().cached_page_count <= 64);
    }
    writer.query("DELETE FROM t WHERE id > 10;; VACUUM").await;
    assert_eq!(
        reader.query("SELECT count(*), sum(value) FROM t").await,
        ["1000|0"]
    );
    assert!(fixture.database.get_statistics().cached_page_count <= 64);
    reader
        .expect_error("DELETE FROM t", SqlState::SERIALIZATION_FAILURE)
        .await;
    assert_eq!(reader.query(SUM).await, ["50"]);
}

#[tokio::test]
async fn old_versions_are_freed_with_their_last_snapshot() {
    let fixture = Fixture::create(&format_filled_table("t", 100)).await;
    let [mut reader, mut writer] = fixture.connect();
    let count_old_versions = || {
        fixture.database.get_statistics().cached_page_count
            - fixture.database.get_page_count() as usize
    };
    reader
        .query("BEGIN;; SELECT value FROM t WHERE id = 1")
        .await;
    for _ in 0..10 {
        writer
            .query("UPDATE t SET value = value + 1 WHERE id = 50")
            .await;
    }
    assert_eq!(count_old_versions(), 1);
    assert_eq!(reader.query(&format!("{SUM};; COMMIT")).await, ["0"]);
    assert_eq!(count_old_versions(), 0);
    assert!(fixture.storage.fetches.borrow().is_empty());
}

#[tokio::test]
async fn prefetch_replaces_misses_but_no_page_that_changed_meanwhile() {
    let fixture = Fixture::create(&format_filled_table("t", 400)).await;
    let fixture = fixture.reopen(200);
    let (database, storage) = (&fixture.database, &fixture.storage);
    let [mut client] = fixture.connect();
    let prefetch = database.plan_prefetch(1..1000, 256).unwrap();
    let pages = read_prefetch(storage, &prefetch).await;

    client.query("UPDATE t SET value = 7 WHERE id = 200").await;
    // The changed page leaves the cache, so only its last-written LSN shows the copy to be stale.
    let (lsn, page_count) = (database.get_head_lsn(), database.get_page_count());
    let is_changed = |number: &_| storage.get_version(*number, lsn).0 == lsn;
    let changed_pages = Vec::from_iter((1..=page_count).filter(is_changed));
    database.skip_to(lsn, page_count, &changed_pages).unwrap();
    database.append_empty_record();
    database.release_memory();
    database.complete_prefetch(&prefetch, &pages).unwrap();

    let fetch_count = storage.fetches.borrow().len();
    assert_eq!(client.query(SUM).await, ["7"]);
    let miss_count = storage.fetches.borrow().len() - fetch_count;
    assert_eq!(miss_count, changed_pages.len());
    assert_eq!(database.plan_prefetch(1..1000, 256), None);
}

#[tokio::test]
async fn prefetch_evicts_nothing_and_is_evicted_first() {
    let fixture = Fixture::create(&format_filled_table("t", 400)).await;
    let fixture = fixture.reopen(20);
    let (database, storage) = (&fixture.database, &fixture.storage);
    let [mut client] = fixture.connect();
    let prefetch = database.plan_prefetch(10..100, 256).unwrap();
    assert_eq!(prefetch.page_numbers.len(), 20);
    client.query("SELECT value FROM t WHERE id = 400").await;
    let used_pages = database.list_hot_pages(100);

    let pages = read_prefetch(storage, &prefetch).await;
    database.complete_prefetch(&prefetch, &pages).unwrap();
    let cached_pages = database.list_hot_pages(100);
    assert_eq!(cached_pages.len(), 20);
    assert_eq!(cached_pages[..used_pages.len()], used_pages);
    assert_eq!(database.plan_prefetch(10..100, 256), None);
}

async fn read_prefetch(storage: &MemoryStorage, prefetch: &Prefetch) -> Vec<Bytes> {
    let page_numbers = prefetch.page_numbers.clone();
    let pages = storage.fetch_pages(page_numbers, prefetch.lsn, prefetch.last_written_lsn);
    pages.await.unwrap()
}

#[tokio::test]
async fn scan_reads_ahead_over_written_pages_that_are_ingested() {
    let fixture = Fixture::create(&format_filled_table("t", 8000))
        .await
        .reopen(400);
    let [mut client] = fixture.connect();
    for id in (1..8000).step_by(8) {
        client
            .query(&format!("UPDATE t SET value = 1 WHERE id = {id}"))
            .await;
    }
    for _ in 0..2 {
        fixture.storage.fetches.take();
        assert_eq!(client.query("SELECT sum(value) FROM t").await, ["1000"]);
    }
    let fetch_count = fixture.storage.fetches.borrow().len();
    assert!(fetch_count < 100, "{fetch_count}");
}
