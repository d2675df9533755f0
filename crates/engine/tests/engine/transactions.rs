//! Commits, snapshots, conflicts, the write lock and the output gate.

use std::pin::pin;

use tenure_protocol::record::Record;
use tenure_protocol::statement::Output;
use tenure_protocol::{ConcurrencyControl, Lsn, SqlState};

use crate::support::*;

const TWO_TABLES: &str = "CREATE TABLE a(id INTEGER PRIMARY KEY, value);; INSERT INTO a VALUES (1, 0);;\
                          CREATE TABLE b(id INTEGER PRIMARY KEY, value);; INSERT INTO b VALUES (1, 0)";
const GROW_DATABASE: &str = "INSERT INTO b(value) VALUES (zeroblob(20000))";

#[tokio::test]
async fn update_logs_one_delta_and_survives_a_reopen() {
    let fixture = Fixture::create(TWO_TABLES).await;
    let [mut client] = fixture.connect();
    let completion = client.send_sql("UPDATE a SET value = 7").await;
    assert_eq!(
        completion.reply.outputs.last(),
        Some(&Output::Done { row_count: 1 })
    );
    assert_eq!(completion.gate_lsn, Some(Lsn(5)));
    let record = fixture.storage.records.borrow()[4].clone();
    assert_eq!(Record::decode(&record).unwrap().iter_deltas().count(), 1);
    let [mut client] = fixture.reopen(100).connect();
    assert_eq!(client.query("SELECT value FROM a").await, ["7"]);
}

#[tokio::test]
async fn commit_that_changes_nothing_logs_nothing() {
    let fixture = Fixture::create(TWO_TABLES).await;
    let [mut client] = fixture.connect();
    client.query("UPDATE a SET value = 1 WHERE id = 2;; UPDATE a SET value = 0;; BEGIN IMMEDIATE;; COMMIT").await;
    client
        .query("BEGIN;; SAVEPOINT s;; UPDATE a SET value = 9;; ROLLBACK TO s;; COMMIT")
        .await;
    assert_eq!(fixture.storage.get_head_lsn(), Lsn(4));
}

#[tokio::test]
async fn reader_keeps_its_snapshot_and_ignores_the_lock() {
    let fixture = Fixture::create(TWO_TABLES).await;
    let [mut reader, mut writer, mut late_reader] = fixture.connect();
    reader.query("BEGIN;; SELECT * FROM a").await;
    writer
        .query("UPDATE b SET value = 1;; BEGIN IMMEDIATE;; UPDATE b SET value = 2")
        .await;
    assert!(fixture.database.holds_write_lock(writer.id));
    assert_eq!(reader.query("SELECT value FROM b").await, ["0"]);
    assert_eq!(late_reader.query("SELECT value FROM b").await, ["1"]);
    writer.query("COMMIT").await;
    assert_eq!(
        reader
            .query("SELECT value FROM b;; COMMIT;; SELECT value FROM b")
            .await,
        ["0", "2"]
    );
}

#[tokio::test]
async fn writers_get_the_lock_in_arrival_order() {
    // A statement that yielded would keep its connection, and the next one would open another.
    let config = tenure_engine::DatabaseConfig {
        time_slice: std::time::Duration::MAX,
        ..Default::default()
    };
    let fixture =
        Fixture::create_with_config(config, "CREATE TABLE log AS SELECT 0 AS sessions").await;
    let [mut holder, mut first, mut second, mut third] = fixture.connect();
    holder.query("BEGIN;; UPDATE log SET sessions = 9").await;
    let mut first = pin!(first.query("UPDATE log SET sessions = 10 * sessions + 1"));
    let mut second =
        pin!(second.query("BEGIN;; UPDATE log SET sessions = 10 * sessions + 2;; COMMIT"));
    assert_blocked(first.as_mut()).await;
    assert_blocked(second.as_mut()).await;
    holder.query("COMMIT").await;
    tokio::join!(
        third.query("UPDATE log SET sessions = 10 * sessions + 3"),
        second,
        first
    );
    assert_eq!(holder.query("SELECT sessions FROM log").await, ["9123"]);
    assert_eq!(fixture.database.get_statistics().idle_connection_count, 1);
}

#[tokio::test]
async fn write_skew_is_refused_even_if_sqlite_had_the_page_cached() {
    let fixture = Fixture::create(TWO_TABLES).await;
    let [mut first, mut second] = fixture.connect();
    first
        .query("SELECT * FROM a;; SELECT * FROM a;; BEGIN;; SAVEPOINT s;; SELECT * FROM a")
        .await;
    second
        .query("BEGIN;; SELECT * FROM b;; UPDATE a SET value = 1;; COMMIT")
        .await;
    first
        .expect_error("UPDATE b SET value = 1", SqlState::SERIALIZATION_FAILURE)
        .await;
    assert_eq!(first.state.transaction, None);
    assert_eq!(
        second
            .query("UPDATE a SET value = 2;; SELECT value FROM b")
            .await,
        ["0"]
    );
}

#[tokio::test]
async fn change_to_other_pages_is_no_conflict() {
    for other_write in ["UPDATE b SET value = 5", GROW_DATABASE] {
        let fixture = Fixture::create(TWO_TABLES).await;
        let [mut client, mut other] = fixture.connect();
        client.query("BEGIN;; SAVEPOINT s;; SELECT * FROM a").await;
        other.query(other_write).await;
        client
            .query("INSERT INTO a VALUES (2, zeroblob(9000));; ROLLBACK TO s")
            .await;
        client
            .query("INSERT INTO a VALUES (3, zeroblob(9000));; COMMIT")
            .await;
        assert_eq!(
            other
                .query("SELECT id FROM a;; PRAGMA integrity_check")
                .await,
            ["1", "3", "ok"]
        );
    }
}

#[tokio::test]
async fn temp_writes_before_the_first_main_write_are_never_lost() {
    let fixture = Fixture::create(TWO_TABLES).await;
    let [mut client, mut other] = fixture.connect();
    client
        .query("CREATE TEMP TABLE t(value INTEGER);; BEGIN;; INSERT INTO t SELECT value FROM a")
        .await;
    other.query("UPDATE b SET value = 5").await;
    assert_eq!(
        client
            .query("UPDATE a SET value = 1;; COMMIT;; SELECT * FROM t")
            .await,
        ["0"]
    );
    client
        .query("BEGIN;; INSERT INTO t SELECT value FROM a")
        .await;
    other.query(GROW_DATABASE).await;
    let sql = "UPDATE a SET value = 2;; COMMIT;; SELECT * FROM t";
    assert_eq!(client.query(sql).await, ["0", "1"]);
    client
        .query("BEGIN;; INSERT INTO t SELECT value FROM a RETURNING value")
        .await;
    other.query("UPDATE a SET value = 5").await;
    client
        .expect_error("UPDATE a SET value = 3", SqlState::SERIALIZATION_FAILURE)
        .await;
    assert_eq!(client.query("SELECT * FROM t").await, ["0", "1"]);
}

#[tokio::test]
async fn schema_change_conflicts_with_a_reader_but_not_with_a_waiting_writer() {
    let fixture = Fixture::create(TWO_TABLES).await;
    let [mut reader, mut writer, mut migration] = fixture.connect();
    reader.query("BEGIN;; SELECT * FROM b").await;
    migration
        .query("BEGIN;; ALTER TABLE b ADD COLUMN extra INTEGER DEFAULT 4")
        .await;
    let mut write = pin!(writer.query("BEGIN;; UPDATE b SET value = 3 RETURNING *;; COMMIT"));
    assert_blocked(write.as_mut()).await;
    migration.query("COMMIT").await;
    assert_eq!(write.await, ["1|3|4"]);
    reader
        .expect_error("UPDATE a SET value = 1", SqlState::SERIALIZATION_FAILURE)
        .await;
}

#[tokio::test]
async fn schema_change_of_another_table_is_no_conflict() {
    for mode in [ConcurrencyControl::Lock, ConcurrencyControl::Hybrid] {
        let fixture = Fixture::create(TWO_TABLES).await;
        fixture.database.set_concurrency_control(mode);
        let [mut reader, mut migration] = fixture.connect();
        reader.query("BEGIN;; SELECT * FROM a").await;
        migration.query("ALTER TABLE b ADD COLUMN extra").await;
        reader.query("UPDATE a SET value = 1;; COMMIT").await;
        assert_eq!(migration.query("SELECT value FROM a").await, ["1"]);
    }
}

#[tokio::test]
async fn outcome_that_depends_only_on_the_schema_is_a_read() {
    for sql in [
        "SELECT * FROM missing",
        "SELECT x FROM constant",
        "PRAGMA table_info(missing)",
    ] {
        let fixture = Fixture::create(&format!(
            "{TWO_TABLES};; CREATE VIEW constant AS SELECT 1 AS x"
        ))
        .await;
        let [mut client, mut migration] = fixture.connect();
        client
            .send_sql(&format!("BEGIN;; SAVEPOINT s;; {sql}"))
            .await;
        migration
            .query("CREATE TABLE missing(x);; DROP VIEW constant")
            .await;
        client
            .expect_error(
                "ROLLBACK TO s;; DELETE FROM a",
                SqlState::SERIALIZATION_FAILURE,
            )
            .await;
        assert_eq!(client.state.transaction, None);
    }
}

#[tokio::test]
async fn select_for_update_takes_the_write_lock_in_lock_mode() {
    let fixture = Fixture::create(TWO_TABLES).await;
    fixture
        .database
        .set_concurrency_control(ConcurrencyControl::Lock);
    let [mut client] = fixture.connect();
    assert_eq!(client.query("SELECT value FROM a FOR UPDATE").await, ["0"]);
    assert!(!fixture.database.holds_write_lock(client.id));
    client.query("BEGIN;; SELECT value FROM a FOR UPDATE").await;
    assert!(fixture.database.holds_write_lock(client.id));
}

#[tokio::test]
async fn savepoint_is_found_by_its_truncated_name() {
    let fixture = Fixture::create(TWO_TABLES).await;
    let [mut client] = fixture.connect();
    let (name, truncated_name) = ("s".repeat(70), "s".repeat(63));
    let script = format!(
        "BEGIN;; UPDATE b SET value = 1;; SAVEPOINT {name};; UPDATE b SET value = 2;; \
         ROLLBACK TO {truncated_name};; SELECT max(value) FROM b"
    );
    assert_eq!(client.query(&script).await, ["1"]);
}

#[tokio::test]
async fn error_rolls_back_unless_there_is_a_savepoint() {
    let fixture = Fixture::create(TWO_TABLES).await;
    let [mut client] = fixture.connect();
    let duplicate = "INSERT INTO a VALUES (1, 0)";
    client
        .expect_error(
            &format!("BEGIN;; DELETE FROM b;; {duplicate};; COMMIT"),
            SqlState::UNIQUE_VIOLATION,
        )
        .await;
    assert_eq!(client.state.transaction, None);

    client
        .query("BEGIN;; UPDATE b SET value = 1;; SAVEPOINT s;; UPDATE b SET value = 2")
        .await;
    client
        .expect_error(duplicate, SqlState::UNIQUE_VIOLATION)
        .await;
    client
        .expect_error("RELEASE other", SqlState::INVALID_SAVEPOINT_SPECIFICATION)
        .await;
    assert_eq!(
        client
            .query("ROLLBACK TO s;; COMMIT;; SELECT value FROM b")
            .await,
        ["1"]
    );

    client.query("BEGIN;; DELETE FROM b;; SAVEPOINT s").await;
    client
        .expect_error(
            "INSERT OR ROLLBACK INTO a VALUES (1, 0)",
            SqlState::UNIQUE_VIOLATION,
        )
        .await;
    assert_eq!(client.state.transaction, None);
    assert_eq!(client.query("SELECT value FROM b").await, ["1"]);
}

#[tokio::test]
async fn failed_commit_rolls_back() {
    let fixture = Fixture::create(
        "CREATE TABLE p(id INTEGER PRIMARY KEY);; CREATE TABLE c(id INTEGER REFERENCES p)",
    )
    .await;
    let [mut client] = fixture.connect();
    client
        .query("BEGIN;; SAVEPOINT s;; PRAGMA defer_foreign_keys = ON;; INSERT INTO c VALUES (1)")
        .await;
    client
        .expect_error("COMMIT", SqlState::FOREIGN_KEY_VIOLATION)
        .await;
    assert_eq!(client.state.transaction, None);
    client
        .expect_error(
            "BEGIN;; INSERT INTO c VALUES (1)",
            SqlState::FOREIGN_KEY_VIOLATION,
        )
        .await;
    assert_eq!(fixture.storage.get_head_lsn(), Lsn(2));
}

#[tokio::test]
async fn write_whose_rows_cannot_be_encoded_does_not_commit() {
    let fixture = Fixture::create(TWO_TABLES).await;
    let [mut client] = fixture.connect();
    let sql = "UPDATE a SET value = x'ff' RETURNING printf('%s', value)";
    client
        .expect_error(sql, SqlState::CHARACTER_NOT_IN_REPERTOIRE)
        .await;
    assert_eq!(client.query("SELECT value FROM a").await, ["0"]);
}

#[tokio::test]
async fn read_only_transaction_writes_only_temp_tables() {
    let fixture = Fixture::create(TWO_TABLES).await;
    let [mut client] = fixture.connect();
    client
        .query("CREATE TEMP TABLE t(x);; BEGIN READ ONLY;; INSERT INTO t VALUES (1)")
        .await;
    client
        .expect_error("DELETE FROM a", SqlState::READ_ONLY_SQL_TRANSACTION)
        .await;
    client
        .expect_error(
            "BEGIN READ ONLY;; PRAGMA user_version = 1",
            SqlState::READ_ONLY_SQL_TRANSACTION,
        )
        .await;
}

#[tokio::test]
async fn only_a_reply_that_depends_on_no_data_skips_the_gate() {
    let fixture = Fixture::create(TWO_TABLES).await;
    let [mut client] = fixture.connect();
    for (sql, expected_lsn) in [
        ("SELECT 1", Some(4)),
        ("BEGIN", Some(0)),
        ("UPDATE a SET value = 1;; SAVEPOINT s", Some(4)),
        ("UPDATE a SET value = 1 WHERE id = 9", Some(4)),
        ("SELECT * FROM a WHERE id = 9", Some(4)),
        ("SELECT * FROM a WHERE id = 9 FOR UPDATE", Some(4)),
        ("SAVEPOINT t;; RELEASE t", None),
        ("SELECT * FROM a", Some(4)),
        ("SELECT * FROM missing", Some(4)),
        ("ROLLBACK TO s", None),
        ("COMMIT;; BEGIN;; UPDATE a SET value = 2", Some(5)),
        ("ROLLBACK", Some(5)),
        (
            "UPDATE a SET value = 3 WHERE id = 9;; BEGIN IMMEDIATE",
            Some(5),
        ),
    ] {
        assert_eq!(
            client.send_sql(sql).await.gate_lsn,
            expected_lsn.map(Lsn),
            "{sql}"
        );
    }
}

#[tokio::test]
async fn writer_waits_for_log_capacity() {
    let fixture = Fixture::create(TWO_TABLES).await;
    let [mut writer, mut reader] = fixture.connect();
    fixture.storage.is_log_full.set(true);
    let mut write = pin!(writer.query("UPDATE a SET value = 1"));
    assert_blocked(write.as_mut()).await;
    assert_eq!(reader.query("SELECT value FROM a").await, ["0"]);
    fixture.storage.is_log_full.set(false);
    write.await;
    assert_eq!(reader.query("SELECT value FROM a").await, ["1"]);
}

#[tokio::test]
async fn empty_record_disturbs_no_transaction() {
    let fixture = Fixture::create(TWO_TABLES).await;
    let [mut reader, mut writer] = fixture.connect();
    reader.query("BEGIN;; SELECT * FROM a").await;
    writer.query("BEGIN;; UPDATE b SET value = 1").await;
    assert_eq!(fixture.database.append_empty_record(), Lsn(5));
    assert_eq!(writer.send_sql("COMMIT").await.gate_lsn, Some(Lsn(6)));
    assert_eq!(
        reader
            .query("UPDATE a SET value = 1;; SELECT value FROM b;; COMMIT")
            .await,
        ["1"]
    );
}

#[tokio::test]
async fn script_is_atomic() {
    let fixture = Fixture::create(TWO_TABLES).await;
    let [mut client] = fixture.connect();
    client
        .expect_error("DROP TABLE a, missing", SqlState::UNDEFINED_TABLE)
        .await;
    assert_eq!(
        client
            .query("SELECT id FROM a;; DROP TABLE a, b;; SELECT count(*) FROM sqlite_schema")
            .await,
        ["1", "0"]
    );
    assert_eq!(fixture.storage.get_head_lsn(), Lsn(5));
}
