//! Warming a candidate and moving temp objects to it.

use tenure_engine::{DatabaseConfig, EngineError, TempExporter, TempImporter, TempPart};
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
        .prepare_statements(old.database.list_hot_statements(10), 4)
        .await;
    client
        .query("INSERT INTO t VALUES (DEFAULT, 5, zeroblob(9000));; UPDATE t SET value = value + 1")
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
        idle.install_unchanged_pages(batch.to_vec(), lsn);
    }
    assert_eq!(idle.list_hot_pages(1000), hot_pages);

    // The candidate caches none of the pages that this record changes.
    client
        .query("UPDATE t SET value = 5 WHERE rowid = 100")
        .await;
    let record = old.storage.records.borrow().last().unwrap().clone();
    active.apply_record(&record).unwrap();
    active.install_unchanged_pages(pages, lsn);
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
    let id = client.state.temp_objects.unwrap();
    let (sessions, mut exporter) = ([(client.id, id)], TempExporter::new(old.database.clone()));
    assert_eq!(exporter.list_blockers(&sessions), [client.id]);
    let (candidate, mut importer) = (open_candidate(&old).database, TempImporter::default());
    while let Some(part) = exporter.export_ahead(&sessions) {
        importer.import_part(&candidate, part).await.unwrap();
        // Neither a read nor a write that is rolled back disturbs the copy.
        client
            .query("SELECT count(*) FROM large;; BEGIN;; DELETE FROM audit;; ROLLBACK")
            .await;
    }
    assert!(exporter.list_blockers(&sessions).is_empty());
    assert!(exporter.export_final(&sessions).unwrap().is_empty());
    client.database = candidate;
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
        ["4", "ok"]
    );
    assert_eq!(client.state.temp_objects.unwrap().writer, WriterId(2));
}

#[tokio::test]
async fn stale_or_corrupt_copy_of_temp_objects_is_refused() {
    let old = Fixture::create("SELECT 1").await;
    let candidate = open_candidate(&old).database;
    let [mut client] = old.connect();
    client.query("CREATE TEMP TABLE u(x)").await;
    let sessions = [(client.id, client.state.temp_objects.unwrap())];
    let export = || TempExporter::new(old.database.clone()).export_final(&sessions);
    let (part, mut importer) = (export().unwrap().remove(0), TempImporter::default());
    let truncated_part = TempPart {
        contents: part.contents.slice(..5000),
        ..part
    };
    assert!(
        importer
            .import_part(&candidate, truncated_part)
            .await
            .is_err()
    );
    importer.import_part(&candidate, part).await.unwrap();
    client.query("BEGIN;; INSERT INTO u VALUES (1)").await;
    assert_eq!(export().err().unwrap().state, SqlState::OBJECT_IN_USE);
    client.query("COMMIT").await;
    client.database = candidate;
    client
        .expect_error("SELECT * FROM u", SqlState::CRASH_SHUTDOWN)
        .await;
}

#[tokio::test(start_paused = true)]
async fn temp_table_that_keeps_changing_postpones_the_freeze_for_a_limited_time() {
    let old = Fixture::create("SELECT 1").await;
    let [mut client] = old.connect();
    client
        .query(&format_filled_table("temp.large", 20_000))
        .await;
    let (candidate, mut importer) = (open_candidate(&old).database, TempImporter::default());
    let (mut exporter, mut update_count) = (TempExporter::new(old.database.clone()), 0);
    let sessions = loop {
        let sessions = [(client.id, client.state.temp_objects.unwrap())];
        if let Some(part) = exporter.export_ahead(&sessions) {
            assert!(part.contents.len() < 300 << 10);
            importer.import_part(&candidate, part).await.unwrap();
        }
        if exporter.list_blockers(&sessions).is_empty() {
            break sessions;
        }
        client
            .query("UPDATE large SET value = value + 1 WHERE id = 1")
            .await;
        update_count += 1;
        tokio::time::advance(std::time::Duration::from_millis(100)).await;
    };
    assert!((10..40).contains(&update_count), "{update_count}");
    for part in exporter.export_final(&sessions).unwrap() {
        importer.import_part(&candidate, part).await.unwrap();
    }
    client.database = candidate;
    let rows = client
        .query("SELECT sum(value) FROM large;; PRAGMA integrity_check")
        .await;
    assert_eq!(rows, [&*update_count.to_string(), "ok"]);
}
