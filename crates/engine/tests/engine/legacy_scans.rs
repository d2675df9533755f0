//! The snapshot that the scan of a legacy column reads, and the results that the header keeps.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use tenure_engine::{DatabaseConfig, STORED_FORMS_FIELD, Storage};
use tenure_protocol::SqlState;
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::record::RecordBuilder;
use tenure_sql::schema::STORED_FORMS_STAMP;

use crate::support::{Fixture, MemoryStorage, format_series};

const SEARCH: &str = "SELECT count(*) FROM t WHERE n = 0 AND at = '2024-05-06'";
const INSERT_DATE: &str = "INSERT INTO t VALUES (1000000, 0, '2024-05-06')";

/// Runs `sql` on `file` with SQLite, which treats the header as deaca46 does.
pub fn edit_file(file: &[u8], sql: &str) -> Vec<u8> {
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

pub fn open_file(file: &[u8]) -> Fixture {
    let (storage, pages) = (
        Rc::<MemoryStorage>::default(),
        file.as_chunks::<PAGE_SIZE>().0,
    );
    let mut builder = RecordBuilder::new(0, pages.len() as u32);
    for (page, number) in pages.iter().zip(1..) {
        builder.add_page(number, None, page);
    }
    storage.append_record(builder.finish(), RecordOrigin::Internal);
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

#[tokio::test]
async fn legacy_trigger_with_the_name_of_a_stub_fires() {
    for name in [
        "tenure trigger 019 of the audit log",
        "tenure trigger 005 000000001 audit",
    ] {
        let sql = format!(
            r#"CREATE TABLE task (id int); CREATE TABLE log (id int);
            CREATE TRIGGER "{name}" AFTER INSERT ON task BEGIN INSERT INTO log VALUES (NEW.id); END"#
        );
        let [mut client] = open_file(&edit_file(&[], &sql)).connect();
        let sql = "INSERT INTO task VALUES (1);; UPDATE task SET id = 2;; TABLE log";
        assert_eq!(client.query_outcome(sql).await, "1", "{name}");
        let shown_name = client.query_outcome("SELECT tgname FROM pg_trigger").await;
        assert_eq!(
            shown_name,
            name.trim_start_matches("tenure trigger 005 000000001 ")
        );
        let sql = format!(
            r#"DROP TRIGGER "{shown_name}" ON task;; INSERT INTO task VALUES (3);; TABLE log"#
        );
        assert_eq!(client.query_outcome(&sql).await, "1", "{name}");
    }
}

#[tokio::test]
async fn trigger_writes_the_form_of_a_parent_that_its_transaction_sees() {
    let sql = "CREATE TABLE p (at timestamp PRIMARY KEY); CREATE TABLE c (at timestamp REFERENCES p); INSERT INTO p VALUES ('2024-05-06')";
    let [mut client, mut other] = open_file(&edit_file(&[], sql)).connect();
    let sql = "CREATE TABLE e (at timestamp);; CREATE TRIGGER g AFTER INSERT ON e BEGIN INSERT INTO c VALUES (new.at); END;;
        BEGIN;; INSERT INTO p VALUES ('2024-05-07');; INSERT INTO e VALUES ('2024-05-06'), ('2024-05-07')";
    client.query(sql).await;
    other.timeouts.lock_ms = 1;
    assert_eq!(other.query_outcome("DELETE FROM p").await, "55P03");
    let forms = client.query("COMMIT;; SELECT quote(at) FROM c").await;
    assert_eq!(forms, ["'2024-05-06'", "'2024-05-07 00:00:00'"]);
}

/// SQLite's cast yields the year, and the column is described as a date.
#[tokio::test]
#[should_panic(expected = "got <42804>")]
async fn known_issue_legacy_view_returns_its_cast_to_a_date() {
    let sql = "CREATE TABLE t (at timestamp); INSERT INTO t VALUES ('2020-01-31 00:00:00'); CREATE VIEW v AS SELECT CAST(at AS date) AS a FROM t";
    let [mut client] = open_file(&edit_file(&[], sql)).connect();
    crate::support::assert_outcomes_equal(&[client.query_outcome("TABLE v").await], &["2020"]);
}
