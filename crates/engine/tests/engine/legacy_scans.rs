//! The snapshot that the scan of a legacy column reads, and the results that the header keeps.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use tenure_engine::{DatabaseConfig, STORED_FORMS_FIELD, Storage};
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::record::RecordBuilder;
use tenure_protocol::{ClusterVersion, SqlState};
use tenure_sql::schema::STORED_FORMS_STAMP;

use crate::support::{Fixture, MemoryStorage, format_series};

const SEARCH: &str = "SELECT count(*) FROM t WHERE n = 0 AND at = '2024-05-06'";
const INSERT_DATE: &str = "INSERT INTO t VALUES (1000000, 0, '2024-05-06')";

/// Runs `sql` on `file` with SQLite, which treats the header as the last release does.
fn edit_file(file: &[u8], sql: &str) -> Vec<u8> {
    tenure_engine::initialize_sqlite().unwrap();
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    std::fs::write(&path, file).unwrap();
    rusqlite::Connection::open(&path)
        .unwrap()
        .execute_batch(sql)
        .unwrap();
    std::fs::read(&path).unwrap()
}

/// The scan of `t.at` has three parts, in the order of `id`.
fn create_file(sql: &str) -> Vec<u8> {
    edit_file(&[], &format!("CREATE TABLE t (id integer PRIMARY KEY, n int, at timestamp); CREATE INDEX i ON t (n, at);
        INSERT INTO t SELECT i, i, datetime(i, 'unixepoch') FROM {}; {sql}", format_series(120_000)))
}

fn open_file(file: &[u8]) -> Fixture {
    let (storage, pages) = (
        Rc::<MemoryStorage>::default(),
        file.as_chunks::<PAGE_SIZE>().0,
    );
    let mut builder = RecordBuilder::new(0, pages.len() as u32);
    for (page, number) in pages.iter().zip(1..) {
        builder.add_page(number, None, page);
    }
    storage.append_record(builder.finish());
    Fixture::open(storage, DatabaseConfig::default())
}

fn count_fetched_pages(fixture: &Fixture) -> usize {
    fixture
        .storage
        .fetches
        .borrow()
        .iter()
        .map(|(count, _)| count)
        .sum()
}

/// Cancels [`SEARCH`] after the first part of `t`, which has half of the pages.
async fn interrupt_scan(fixture: &Fixture) {
    let [mut client] = fixture.connect();
    let id = client.id;
    let mut search = pin!(client.expect_error(SEARCH, SqlState::QUERY_CANCELED));
    while count_fetched_pages(fixture) < fixture.database.get_page_count() as usize * 47 / 100 {
        assert!(futures::poll!(&mut search).is_pending());
        tokio::task::yield_now().await;
    }
    fixture.database.cancel(id);
    search.await;
}

/// Returns the result of [`SEARCH`] on a new writer, and whether that scanned the table.
async fn search_after_wake(fixture: &Fixture) -> (String, bool) {
    let fixture = fixture.reopen(1000);
    let [mut client] = fixture.connect();
    (
        client.query(SEARCH).await.concat(),
        count_fetched_pages(&fixture) > 300,
    )
}

#[tokio::test]
async fn interrupted_scan_finds_a_row_that_moves_into_a_finished_part() {
    let triggers = "CREATE TABLE u (at timestamp);
        CREATE TRIGGER archive AFTER DELETE ON t BEGIN INSERT INTO u VALUES (old.at); END;
        CREATE TRIGGER restore AFTER DELETE ON u BEGIN INSERT INTO t VALUES (1000000, 0, old.at); END";
    for (schema, first_move, second_move) in [
        ("", "UPDATE t SET id = 0 WHERE n = 0", "SELECT 1"),
        (triggers, "DELETE FROM t WHERE n = 0", "DELETE FROM u"),
    ] {
        let fixture = open_file(&create_file(&format!("{INSERT_DATE}; {schema}")));
        interrupt_scan(&fixture).await;
        let [mut client] = fixture.connect();
        for sql in [first_move, SEARCH, second_move] {
            client.query(sql).await;
        }
        assert_eq!(client.query(SEARCH).await, ["1"], "{first_move}");
        assert_eq!(fixture.database.get_oldest_snapshot_lsn(), None);
        assert_eq!(search_after_wake(&fixture).await, ("1".into(), false));
    }
}

#[tokio::test]
async fn abandoned_scan_releases_its_snapshot_and_starts_again() {
    let fixture = open_file(&create_file(INSERT_DATE));
    interrupt_scan(&fixture).await;
    let [mut client] = fixture.connect();
    client.query("UPDATE t SET id = 0 WHERE n = 0").await;
    assert!(fixture.database.get_oldest_snapshot_lsn().is_some());
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(601)).await;
    tokio::time::resume();
    assert_eq!(fixture.database.get_oldest_snapshot_lsn(), None);
    assert_eq!(client.query(SEARCH).await, ["1"]);
}

#[tokio::test]
async fn woken_database_repeats_no_long_scan() {
    for mode in ["BEGIN", "BEGIN IMMEDIATE"] {
        let fixture = open_file(&create_file(""));
        assert_eq!(search_after_wake(&fixture).await, ("0".into(), true));
        let [mut client] = fixture.connect();
        for sql in [
            mode,
            INSERT_DATE,
            SEARCH,
            "COMMIT",
            "CREATE TABLE other (n int)",
            "VACUUM",
        ] {
            client.query(sql).await;
        }
        assert_eq!(
            search_after_wake(&fixture).await,
            ("1".into(), false),
            "{mode}"
        );
    }
}

#[tokio::test]
async fn recorded_result_applies_to_no_other_column() {
    let sql = "CREATE TABLE u (n int, at timestamp UNIQUE); INSERT INTO u VALUES (0, '2024-05-06')";
    let fixture = open_file(&create_file(sql));
    let [mut client] = fixture.connect();
    for sql in [SEARCH, "DROP TABLE t", "ALTER TABLE u RENAME TO t"] {
        client.query(sql).await;
    }
    assert_eq!(search_after_wake(&fixture).await.0, "1");
}

#[tokio::test]
async fn recorded_result_ends_with_the_view_that_a_trigger_copies() {
    let fixture = open_file(&create_file(
        "CREATE TABLE u (at timestamp); CREATE VIEW v AS SELECT at FROM u;
        CREATE TRIGGER g AFTER INSERT ON u BEGIN INSERT INTO t (n, at) SELECT 0, at FROM v; END",
    ));
    let [mut client] = fixture.connect();
    for sql in [
        SEARCH,
        "DROP VIEW v",
        "CREATE VIEW v AS SELECT at::date FROM u",
        "INSERT INTO u VALUES ('2024-05-06')",
    ] {
        client.query(sql).await;
    }
    assert_eq!(client.query(SEARCH).await, ["1"]);
}

#[tokio::test]
async fn commit_of_an_earlier_release_voids_the_results_and_the_stamp() {
    for is_stamped in [false, true] {
        let mut file = create_file("");
        if is_stamped {
            file[STORED_FORMS_FIELD].copy_from_slice(&STORED_FORMS_STAMP);
        }
        let fixture = open_file(&file);
        let [mut client] = fixture.connect();
        client.query(SEARCH).await;
        client.query("DELETE FROM t WHERE id < 1000").await;
        assert_eq!(search_after_wake(&fixture).await, ("0".into(), false));
        let fixture = open_file(&edit_file(&fixture.storage.build_file(), INSERT_DATE));
        assert_eq!(search_after_wake(&fixture).await, ("1".into(), true));
    }
}

/// Commits the pages that `sql` changes as the last release would, and applies them to the fixture's database.
fn commit_as_last_release(fixture: &Fixture, sql: &str) {
    let old_file = fixture.storage.build_file();
    let new_file = edit_file(&old_file, sql);
    let [old_pages, new_pages] = [&old_file, &new_file].map(|it| it.as_chunks::<PAGE_SIZE>().0);
    let mut builder = RecordBuilder::new(0, new_pages.len() as u32);
    for (index, page) in new_pages.iter().enumerate() {
        if old_pages.get(index) != Some(page) {
            builder.add_page(index as u32 + 1, None, page);
        }
    }
    fixture.storage.append_record(builder.finish());
    fixture.storage.apply_new_records(&fixture.database);
}

/// Returns the result of [`SEARCH`] on a candidate whose predecessor ran `sql` after the candidate's scan, and
/// the number of pages that the search fetched.
async fn search_after_handoff(file: &[u8], sql: &str) -> (String, usize) {
    let fixture = open_file(file).reopen(100);
    fixture.storage.cluster_version.set(Some(ClusterVersion(3)));
    let statement = tenure_engine::HotStatement {
        sql: SEARCH.into(),
        parameter_types: Vec::new(),
    };
    fixture
        .database
        .prepare_statements(vec![statement], 1)
        .await;
    commit_as_last_release(&fixture, sql);
    fixture.storage.fetches.take();
    let [mut client] = fixture.connect();
    (
        client.query(SEARCH).await.concat(),
        count_fetched_pages(&fixture),
    )
}

#[tokio::test]
async fn candidate_finds_a_form_that_the_last_release_writes_after_its_scan() {
    let file = create_file("INSERT INTO t SELECT -id << 40, n, at FROM t WHERE id < 2000");
    let updates = [-1999 << 40, -1000 << 40, 1, 60_000, 120_000_i64]
        .map(|id| format!("UPDATE t SET n = 0, at = '2024-05-06' WHERE id = {id}"));
    for sql in updates.iter().map(String::as_str).chain([INSERT_DATE]) {
        let (count, page_count) = search_after_handoff(&file, sql).await;
        assert_eq!(count, "1", "{sql}");
        assert!(page_count < 100, "{sql}: {page_count} pages");
    }
    for (option, row_count) in [("", 1), ("WITHOUT ROWID", 20_000)] {
        let file = edit_file(&[], &format!("CREATE TABLE t (id integer PRIMARY KEY, n int, at timestamp) {option};
            CREATE INDEX i ON t (n, at); INSERT INTO t SELECT i, i, datetime(i, 'unixepoch') FROM {}", format_series(row_count)));
        assert_eq!(search_after_handoff(&file, INSERT_DATE).await.0, "1");
    }
}

#[tokio::test]
async fn scan_at_a_moved_snapshot_finds_a_later_form_of_the_last_release() {
    let writer = open_file(&create_file(""));
    writer.storage.cluster_version.set(Some(ClusterVersion(3)));
    let [mut reader, mut client] = writer.connect();
    reader.query("BEGIN;; SELECT max(id) FROM t").await;
    commit_as_last_release(&writer, INSERT_DATE);
    crate::moves::hand_off(&writer, [&mut reader, &mut client]);
    assert_eq!(reader.query(&format!("{SEARCH};; COMMIT")).await, ["0"]);
    assert_eq!(client.query(SEARCH).await, ["1"]);
    assert_eq!(search_after_wake(&writer).await.0, "1");
}

#[tokio::test]
#[should_panic(expected = "the candidate misses the row")]
async fn known_issue_candidate_finds_a_later_form_in_an_overflow_page() {
    let file = edit_file(&[], &format!("CREATE TABLE t (id integer PRIMARY KEY, n int, data blob, at timestamp);
        CREATE INDEX i ON t (n, at); INSERT INTO t SELECT i, 0, zeroblob(7000), datetime(i, 'unixepoch') FROM {}", format_series(100)));
    let sql = "UPDATE t SET at = '2024-05-06T00:00:00' WHERE id = 50";
    assert_eq!(
        search_after_handoff(&file, sql).await.0,
        "1",
        "the candidate misses the row"
    );
}
