//! Warming a candidate and moving temp objects to it.

use tenure_engine::{DatabaseConfig, EngineError, TempImage};
use tenure_protocol::page::PageImage;
use tenure_protocol::record::RecordError;
use tenure_protocol::{Lsn, SqlState, WriterId};

use crate::support::*;

const SUM: &str = "SELECT sum(value) FROM t";

fn open_candidate(old_writer: &Fixture) -> Fixture {
    Fixture::open(old_writer.storage.clone(), DatabaseConfig::default())
}

#[tokio::test]
async fn warmed_candidate_serves_without_a_fetch() {
    let old = Fixture::create(&format_filled_table("t", 200)).await;
    let [mut client] = old.connect();
    client.query(SUM).await;
    let candidate = open_candidate(&old).database;
    let hot_pages = old.database.list_hot_pages(1000);
    assert_eq!(hot_pages[0], 1);
    candidate
        .install_pages(old.database.copy_cached_pages(&hot_pages))
        .unwrap();
    candidate
        .prepare_statements(old.database.list_hot_statements(10))
        .await;
    client
        .query("INSERT INTO t VALUES (NULL, 5, zeroblob(9000));; UPDATE t SET value = value + 1")
        .await;
    for record in &old.storage.records.borrow()[2..] {
        candidate.apply_record(record).unwrap();
    }
    assert_eq!(candidate.list_hot_statements(1)[0].sql, SUM);
    client.database = candidate;
    assert_eq!(client.query(SUM).await, ["206"]);
    assert!(old.storage.fetches.borrow().is_empty());
}

#[tokio::test]
async fn deferred_pages_keep_their_order_and_never_replace_a_later_write() {
    let old = Fixture::create(&format_filled_table("t", 200)).await;
    let [mut client] = old.connect();
    client.query(SUM).await;
    let (lsn, hot_pages) = (
        old.database.get_head_lsn(),
        old.database.list_hot_pages(1000),
    );
    let pages = old.database.copy_cached_pages(&hot_pages);
    let [idle, active] = [(); 2].map(|()| open_candidate(&old).database);
    for batch in pages.chunks(7) {
        idle.install_unchanged_pages(batch, lsn);
    }
    assert_eq!(idle.list_hot_pages(1000), hot_pages);

    // The candidate caches none of the pages that this record changes.
    client
        .query("UPDATE t SET value = 5 WHERE rowid = 100")
        .await;
    let record = old.storage.records.borrow().last().unwrap().clone();
    active.apply_record(&record).unwrap();
    active.install_unchanged_pages(&pages, lsn);
    client.database = active;
    assert_eq!(client.query(SUM).await, ["5"]);
    assert_eq!(old.storage.fetches.borrow().len(), 1);
}

#[tokio::test]
async fn invalid_pages_and_records_change_nothing() {
    let old = Fixture::create(&format_filled_table("t", 1)).await;
    let candidate = open_candidate(&old).database;
    for (number, size) in [(1, 100), (0, 4096), (3, 4096)] {
        let result = candidate.install_pages(vec![PageImage {
            number,
            data: vec![0; size].into(),
        }]);
        assert_eq!(
            result,
            Err(EngineError::InvalidPage {
                number,
                size,
                page_count: 2
            })
        );
    }
    candidate
        .install_pages(old.database.copy_cached_pages(&[1, 2]))
        .unwrap();
    let [mut client] = old.connect();
    client
        .query("UPDATE t SET value = 2;; UPDATE t SET padding = NULL")
        .await;
    let result = candidate.apply_record(&old.storage.records.borrow()[3]);
    assert_eq!(result, Err(RecordError::ChecksumMismatch(2).into()));
    assert!(candidate.apply_record(&[]).is_err() && candidate.skip_to(Lsn(1), 2, &[]).is_err());
    assert_eq!(candidate.get_head_lsn(), Lsn(2));
    client.database = candidate;
    assert_eq!(client.query(SUM).await, ["0"]);
}

#[tokio::test]
async fn temp_objects_move_with_their_session() {
    let old = Fixture::create("CREATE TABLE t(value INTEGER)").await;
    let [mut client] = old.connect();
    client.query(&format_filled_table("temp.large", 5000)).await;
    client
        .query(
            "CREATE TEMP TABLE audit(id INTEGER PRIMARY KEY AUTOINCREMENT, value INTEGER);;\
             CREATE UNIQUE INDEX audit_value ON audit(value);;\
             CREATE TEMP VIEW last AS SELECT max(id) FROM audit;;\
             CREATE TEMP TRIGGER on_insert AFTER INSERT ON main.t BEGIN INSERT INTO audit VALUES (NULL, new.value); END;;\
             INSERT INTO t VALUES (1), (2);; DELETE FROM audit WHERE id = 2",
        )
        .await;
    let (id, image) = (
        client.state.temp_objects.unwrap(),
        old.database.export_temp_objects(client.id).unwrap(),
    );
    client.database = open_candidate(&old).database;
    client
        .database
        .import_temp_objects(client.id, id, image)
        .unwrap();
    assert!(client.database.get_statistics().temp_size_bytes > 0);
    assert_eq!(client.query("SELECT count(*) FROM large").await, ["5000"]);
    assert_eq!(client.state.temp_objects, Some(id));
    client
        .expect_error("INSERT INTO t VALUES (1)", SqlState::UNIQUE_VIOLATION)
        .await;
    assert_eq!(
        client
            .query("INSERT INTO t VALUES (7);; SELECT * FROM last;; PRAGMA integrity_check")
            .await,
        ["3", "ok"]
    );
    assert_eq!(client.state.temp_objects.unwrap().writer, WriterId(2));
}

#[tokio::test]
async fn stale_or_corrupt_copy_of_temp_objects_is_refused() {
    let old = Fixture::create("SELECT 1").await;
    let candidate = open_candidate(&old).database;
    let [mut client] = old.connect();
    client.query("CREATE TEMP TABLE u(x)").await;
    let (id, image) = (
        client.state.temp_objects.unwrap(),
        old.database.export_temp_objects(client.id).unwrap(),
    );
    assert!(
        candidate
            .import_temp_objects(
                client.id,
                id,
                TempImage {
                    contents: vec![7; 8192].into()
                }
            )
            .is_err()
    );
    candidate.import_temp_objects(client.id, id, image).unwrap();
    client.query("BEGIN;; INSERT INTO u VALUES (1)").await;
    assert_eq!(
        old.database
            .export_temp_objects(client.id)
            .unwrap_err()
            .state,
        SqlState::OBJECT_IN_USE
    );
    client.query("COMMIT").await;
    client.database = candidate;
    client
        .expect_error("SELECT * FROM u", SqlState::CRASH_SHUTDOWN)
        .await;
}
